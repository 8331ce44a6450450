//! Compresses one logical unit of a stream. No I/O.

use std::cell::RefCell;
use std::ops::Range;

use bytes::Bytes;
use epochstore_client::STREAM_UNIT_BYTES;
use epochstore_codec::{BlockLayout, Effort, ElementType, Encoder};
use epochstore_protocol::{Compression, Threshold, define_threshold};
use epochstore_stripe::Buffer;

use crate::format::BlockGroup;
use crate::geometry::{Block, BlockGrid, PartQueue, Pattern};
use crate::{DataType, VariableDefinition};

/// A shorter array stays raw, because its description would cost about what it saves.
const ENCODED_BYTES_MIN: Threshold<usize> = define_threshold!(256, 1..=32);
/// Consecutive pieces of one variable share their blocks if they are shorter than this.
const SEPARATE_PIECE_BYTES_MIN: Threshold<usize> = define_threshold!(2 << 10, 1..=64);
/// A piece has about this many blocks, so that a reader of a part of it decodes little else.
const PIECE_BLOCK_COUNT: usize = 48;
/// The bounds of the size limit of a block. Smaller blocks compress less and more slowly.
const BLOCK_BYTES_MIN: usize = 12 << 10;
const BLOCK_BYTES_MAX: Threshold<usize> = define_threshold!(32 << 10, 48..=600);
/// A group's decoded blocks fit the processor's second cache, and encoding it delays no transfer for long.
const GROUP_BYTES_MAX: Threshold<usize> = define_threshold!(512 << 10, 100..=2000);
/// After a raw group, one in this many blocks is tried before any other is copied.
const PROBE_INTERVAL: usize = 24;

thread_local! {
    /// With the buffer of one gathered block.
    static ENCODER: RefCell<(Encoder, Vec<u8>)> = RefCell::default();
}

/// What the encoder knows about a piece.
#[derive(Clone, Copy, Debug)]
pub(super) struct PieceShape {
    /// The index in the stream's schema.
    variable: u32,
    compression: Compression,
    element_type: ElementType,
    /// The size of a number, which no block divides.
    number_bytes: usize,
    row_bytes: usize,
    plane_bytes: usize,
    byte_count: usize,
    /// Whether the writers' decomposition cuts the variable across the planes, the rows and the columns.
    is_cut: [bool; 3],
}

/// The bytes of a logical unit, in terms of its pieces.
#[derive(Default)]
pub(super) struct UnitContents(Vec<(PieceShape, Range<usize>)>);

/// Consecutive bytes of one variable, with their blocks unless they stay raw.
struct PlannedGroup {
    piece: PieceShape,
    byte_count: usize,
    grid: Option<BlockGrid>,
}

/// Encodes a logical unit, one group at a time.
pub(super) struct UnitEncoder {
    /// The rest of the unit's bytes, and their groups. Those after the last group stay raw.
    input: PartQueue,
    planned: std::vec::IntoIter<PlannedGroup>,
    remaining_bytes: usize,
    /// The encoded groups.
    output: Option<Buffer>,
    output_bytes: usize,
    parts: Vec<StoredPart>,
    groups: Vec<BlockGroup>,
}

enum StoredPart {
    Raw(Bytes),
    Output(Range<usize>),
}

impl PieceShape {
    pub(super) fn new(
        variable: u32,
        definition: &VariableDefinition,
        pattern: &Pattern,
        compression: Compression,
    ) -> Self {
        let data_type = definition.data_type;
        let (element_type, component_count) = match data_type {
            DataType::Bool | DataType::Int8 | DataType::UInt8 | DataType::FixedBytes(_) => (ElementType::Integer8, 1),
            DataType::Int16 | DataType::UInt16 => (ElementType::Integer16, 1),
            DataType::Int32 | DataType::UInt32 | DataType::FixedUnicode(_) => (ElementType::Integer32, 1),
            DataType::Int64 | DataType::UInt64 | DataType::String => (ElementType::Integer64, 1),
            DataType::Float16 => (ElementType::Float16, 1),
            DataType::Float32 => (ElementType::Float32, 1),
            DataType::Float64 => (ElementType::Float64, 1),
            DataType::Complex64 => (ElementType::Float32, 2),
            DataType::Complex128 => (ElementType::Float64, 2),
        };
        let element_bytes = data_type.get_element_bytes() as usize;
        let [row_bytes, plane_bytes] =
            pattern.count_row_and_plane_elements().map(|count| count as usize * element_bytes);
        Self {
            variable,
            compression,
            element_type,
            number_bytes: element_type.get_size() * component_count,
            row_bytes,
            plane_bytes,
            byte_count: pattern.get_element_count() as usize * element_bytes,
            is_cut: pattern.find_cut_dimensions(&definition.shape),
        }
    }

    pub(super) fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Appends the groups of a `range` of the piece: its whole planes, and before and after them rows and numbers.
    fn plan_groups(self, mut range: Range<usize>, groups: &mut Vec<PlannedGroup>) {
        let block_bytes = BLOCK_BYTES_MAX.limit_size((self.byte_count / PIECE_BLOCK_COUNT).max(BLOCK_BYTES_MIN));
        let sizes = [usize::MAX, self.plane_bytes, self.row_bytes, self.number_bytes, 1];
        while !range.is_empty() {
            let is_whole = |&level: &usize| range.start.is_multiple_of(sizes[level]) && range.len() >= sizes[level];
            let level = (1..sizes.len()).find(is_whole).expect("the last size is 1");
            let length_max = range.len().min(sizes[level - 1] - range.start % sizes[level - 1]);
            let byte_count = length_max - length_max % sizes[level];
            range.start += byte_count;
            if self.compression == Compression::None || level == 4 || !ENCODED_BYTES_MIN.is_reached_by(byte_count) {
                groups.push(PlannedGroup { piece: self, byte_count, grid: None });
                continue;
            }
            // Dimensions of length 1 move to the front.
            let mut shape = [1, 2, 3].map(|inner| (byte_count.min(sizes[inner - 1]) / sizes[inner]).max(1));
            shape.sort_by_key(|&length| length > 1);
            let mut grid = BlockGrid::divide_array(shape, self.number_bytes, block_bytes);
            // The codec's levels are the tile's only for real numbers.
            if self.number_bytes == self.element_type.get_size() {
                grid = grid.narrow_blocks(self.number_bytes, self.is_cut);
            }
            groups.extend(grid.split_array(GROUP_BYTES_MAX.get_value_for(byte_count)).map(|grid| PlannedGroup {
                piece: self,
                byte_count: grid.get_byte_count(),
                grid: Some(grid),
            }));
        }
    }
}

impl UnitContents {
    /// Adds a `range` of the bytes of `piece`.
    pub(super) fn add_range(&mut self, piece: PieceShape, range: Range<usize>) {
        if let Some((last, last_range)) = self.0.last_mut()
            && (last.variable, last.compression) == (piece.variable, piece.compression)
            && (last_range.end, range.start) == (last.byte_count, 0)
            && !SEPARATE_PIECE_BYTES_MIN.is_reached_by(piece.byte_count)
        {
            let is_alike = (last.row_bytes, last.plane_bytes) == (piece.row_bytes, piece.plane_bytes);
            if is_alike || !SEPARATE_PIECE_BYTES_MIN.is_reached_by(last.plane_bytes) {
                if !is_alike {
                    (last.row_bytes, last.plane_bytes) = (last.number_bytes, last.number_bytes);
                }
                (last.byte_count, last_range.end) = (last.byte_count + piece.byte_count, last_range.end + range.end);
                return;
            }
        }
        self.0.push((piece, range));
    }

    /// Returns whether any block may be encoded.
    pub(super) fn is_compressible(&self) -> bool {
        self.0.iter().any(|(piece, _)| piece.compression != Compression::None)
    }
}

impl UnitEncoder {
    /// `contents` describes a prefix of the concatenation of `input`.
    pub(super) fn new(input: Vec<Bytes>, contents: UnitContents) -> Self {
        let mut planned = Vec::new();
        contents.0.into_iter().for_each(|(piece, range)| piece.plan_groups(range, &mut planned));
        Self {
            remaining_bytes: input.iter().map(Bytes::len).sum(),
            input: PartQueue::new(input),
            planned: planned.into_iter(),
            output: None,
            output_bytes: 0,
            parts: Vec::new(),
            groups: Vec::new(),
        }
    }

    /// Encodes the next group, and returns its variable and its description. `effort` applies to [`Compression::Auto`].
    /// `is_raw_likely` saves most of the work for bytes that do not compress, and costs one block otherwise.
    pub(super) fn encode_group(&mut self, effort: Effort, is_raw_likely: bool) -> Option<(u32, &BlockGroup)> {
        let PlannedGroup { piece, byte_count, grid } = self.planned.next()?;
        let effort = if piece.compression == Compression::Max { Effort::Max } else { effort };
        let (inputs, start) = (self.input.take_parts(byte_count), self.output_bytes);
        let encoded = grid.filter(|_| effort != Effort::Raw).and_then(|grid| {
            let concatenation = (inputs.len() > 1).then(|| inputs.concat());
            let array = concatenation.as_deref().unwrap_or(&inputs[0]);
            let is_probed = is_raw_likely && effort != Effort::Max;
            Some(BlockGroup::Encoded {
                grid,
                stored_lengths: self.encode_blocks(&piece, &grid, array, effort, is_probed)?,
            })
        });
        match encoded {
            Some(_) => self.parts.push(StoredPart::Output(start..self.output_bytes)),
            None => self.parts.extend(inputs.into_iter().map(StoredPart::Raw)),
        }
        self.remaining_bytes -= byte_count;
        self.groups.push(encoded.unwrap_or(BlockGroup::Raw(byte_count as u64)));
        Some((piece.variable, &self.groups[self.groups.len() - 1]))
    }

    /// Returns the stored bytes and the groups of the whole unit, after the last [`Self::encode_group`].
    pub(super) fn finish(mut self) -> (Vec<Bytes>, Vec<BlockGroup>) {
        assert_eq!(self.planned.len(), 0, "a group has not been encoded");
        self.groups.extend((self.remaining_bytes > 0).then_some(BlockGroup::Raw(self.remaining_bytes as u64)));
        let output = self.output.map(Buffer::freeze).unwrap_or_default();
        let resolve_part = |part| match part {
            StoredPart::Raw(bytes) => bytes,
            StoredPart::Output(range) => output.slice(range),
        };
        (self.parts.into_iter().map(resolve_part).chain(self.input.take_rest()).collect(), self.groups)
    }

    /// Appends the blocks to the output and returns their lengths, unless all stay raw.
    fn encode_blocks(
        &mut self,
        piece: &PieceShape,
        grid: &BlockGrid,
        array: &[u8],
        effort: Effort,
        is_probed: bool,
    ) -> Option<Vec<u32>> {
        let get_layout = |block: Block| {
            let (element_type, component_count) =
                (piece.element_type, piece.number_bytes / piece.element_type.get_size());
            let row_length = block.shape[2] / piece.number_bytes;
            match component_count {
                1 => BlockLayout { element_type, row_length, row_count: block.shape[1] },
                _ => BlockLayout { element_type, row_length: component_count, row_count: row_length },
            }
        };
        ENCODER.with_borrow_mut(|(encoder, buffer)| {
            let block_count = grid.get_block_count();
            let mut probes = grid.iter_blocks().skip(block_count.min(PROBE_INTERVAL) / 2).step_by(PROBE_INTERVAL);
            let is_block_raw = |block: Block| {
                let bytes = grid.gather_block(block, array, buffer);
                encoder.encode_block(bytes, get_layout(block), effort).len() == bytes.len()
            };
            if is_probed && probes.all(is_block_raw) {
                return None;
            }
            // With the full length, a stream's last unit reuses the pages of the one before.
            let is_long = self.remaining_bytes > STREAM_UNIT_BYTES / 2;
            let output_bytes = self.remaining_bytes.max(if is_long { STREAM_UNIT_BYTES } else { 0 });
            let output = self.output.get_or_insert_with(|| Buffer::allocate(output_bytes)).as_mut();
            let (mut end, mut stored_lengths) = (self.output_bytes, Vec::with_capacity(block_count));
            for block in grid.iter_blocks() {
                let stored = encoder.encode_block(grid.gather_block(block, array, buffer), get_layout(block), effort);
                output[end..][..stored.len()].copy_from_slice(stored);
                end += stored.len();
                stored_lengths.push(stored.len() as u32);
            }
            (end - self.output_bytes < array.len()).then(|| {
                self.output_bytes = end;
                stored_lengths
            })
        })
    }
}
