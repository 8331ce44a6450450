//! Divides a row-major array of bytes into the blocks that are compressed independently.
//!
//! Blocks are tiles, so that a reader with another decomposition decodes little beyond its own elements. Runs of whole
//! rows are the special case of a tile that is as wide as the array. `journal/stream-format.md` compares them.

use std::ops::Range;

use epochstore_client::STREAM_UNIT_BYTES;
use epochstore_codec::{BLOCK_BYTES_MAX, is_tile_narrow};
use epochstore_protocol::StridedSpan;
use serde::{Deserialize, Serialize};

/// A block has about this many times fewer planes than rows, because analysts read single levels.
const PLANE_WEIGHT: usize = 3;
/// Narrowing aims at this many blocks along each cut dimension. A restart then decodes up to a quarter too much in each.
const NARROW_BLOCK_COUNT: u32 = 4;
/// Narrowing stops at these edge lengths and this size, below which it costs over 3% of the ratio or of a writer's time.
/// Halving a dimension gains most, so it may leave a shorter edge.
const HALVED_EDGE_LENGTH_MIN: u32 = 4;
const NARROW_EDGE_LENGTH_MIN: u32 = 8;
const NARROW_BLOCK_BYTES_MIN: usize = 4608;
/// [`copy_row`] moves this many bytes for a shorter row, if both buffers have them.
pub(crate) const SHORT_ROW_BYTES: usize = 64;

/// An array of planes, rows and bytes, and the shape of its blocks. Those at the end of a dimension can be shorter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BlockGrid {
    pub(crate) shape: [u32; 3],
    pub(crate) block_shape: [u32; 3],
}

/// The position of a block in its array. Its bytes are in row-major order.
#[derive(Clone, Copy)]
pub(crate) struct Block {
    start: [usize; 3],
    pub(crate) shape: [usize; 3],
}

impl BlockGrid {
    /// Returns a grid of nearly equal blocks of up to `block_bytes_max`, for an array of `shape` elements.
    pub(crate) fn divide_array(shape: [usize; 3], element_bytes: usize, block_bytes_max: usize) -> Self {
        let (mut block_shape, element_count_max) = (shape, (block_bytes_max / element_bytes).max(1));
        while block_shape.iter().product::<usize>() > element_count_max {
            let weigh_length = |&dimension: &usize| match (dimension, block_shape[dimension]) {
                (_, 1) => 0,
                (0, length) => length * PLANE_WEIGHT,
                (_, length) => length,
            };
            // Of equal lengths, the outermost is divided.
            let dimension = (0..3).rev().max_by_key(weigh_length).expect("there are three dimensions");
            let block_count = shape[dimension].div_ceil(block_shape[dimension] - 1);
            block_shape[dimension] = shape[dimension].div_ceil(block_count);
        }
        let convert = |[planes, rows, columns]: [usize; 3]| [planes, rows, columns * element_bytes].map(|n| n as u32);
        Self { shape: convert(shape), block_shape: convert(block_shape) }
    }

    /// Shortens the blocks along the dimensions that the writers have cut, where a restart on other ranks cuts too. In
    /// the others they become up to twice as long. `journal/narrow-tiles.md` has the measurements.
    pub(crate) fn narrow_blocks(self, element_bytes: usize, is_cut: [bool; 3]) -> Self {
        let element_lengths = [1, 1, element_bytes as u32];
        let lengths = [0, 1, 2].map(|dimension| self.shape[dimension] / element_lengths[dimension]);
        let compute_edges = |counts: [u32; 3]| [0, 1, 2].map(|index| lengths[index].div_ceil(counts[index]));
        let count_elements = |counts| compute_edges(counts).iter().product::<u32>() as usize;
        let old_counts = self.count_blocks();
        let mut counts = [0, 1, 2].map(|index| old_counts[index].div_ceil(if is_cut[index] { 1 } else { 2 }));
        let divide_dimension = |mut counts: [u32; 3], dimension: usize| {
            counts[dimension] += 1;
            let edge_length_min = if counts[dimension] == 2 { HALVED_EDGE_LENGTH_MIN } else { NARROW_EDGE_LENGTH_MIN };
            let is_allowed = is_cut[dimension]
                && counts[dimension] <= NARROW_BLOCK_COUNT
                && compute_edges(counts)[dimension] >= edge_length_min
                && count_elements(counts) * element_bytes >= NARROW_BLOCK_BYTES_MIN;
            is_allowed.then_some((counts[dimension], counts))
        };
        // The dimension with the fewest blocks is divided, and of equal ones the outermost.
        while let Some((_, divided)) =
            (0..3).filter_map(|dimension| divide_dimension(counts, dimension)).min_by_key(|&(count, _)| count)
        {
            counts = divided;
        }
        let edges = compute_edges(counts);
        let narrowed = Self { block_shape: [0, 1, 2].map(|index| edges[index] * element_lengths[index]), ..self };
        let is_narrow = is_tile_narrow(element_bytes, (edges[1] * edges[2]) as usize, count_elements(counts));
        let is_divided = (0..3).any(|index| counts[index] > old_counts[index]);
        let has_grown = 4 * count_elements(counts) > 5 * count_elements(old_counts);
        if is_narrow && is_divided && !has_grown { narrowed } else { self }
    }

    /// Divides the array between blocks into consecutive arrays, of up to `byte_count_max` where that is possible.
    pub(crate) fn split_array(self, byte_count_max: usize) -> impl Iterator<Item = Self> {
        let dimension = self.shape.iter().position(|&length| length > 1).unwrap_or(0);
        let (length, block_length) = (self.shape[dimension], self.block_shape[dimension]);
        let layer_bytes = self.get_byte_count() / length as usize * block_length as usize;
        let part_length = block_length as usize * (byte_count_max / layer_bytes).max(1);
        (0..length).step_by(part_length).map(move |start| {
            let mut part = self;
            part.shape[dimension] = (length - start).min(part_length as u32);
            part.block_shape[dimension] = block_length.min(part.shape[dimension]);
            part
        })
    }

    /// Returns whether the other methods may be called for a grid that was read from the pool.
    pub(crate) fn is_valid(&self) -> bool {
        let count_bytes = |shape: [u32; 3]| shape.into_iter().map(u128::from).product::<u128>();
        (0..3).all(|dimension| (1..=self.shape[dimension]).contains(&self.block_shape[dimension]))
            && count_bytes(self.shape) <= STREAM_UNIT_BYTES as u128
            && count_bytes(self.block_shape) <= BLOCK_BYTES_MAX as u128
    }

    pub(crate) fn get_byte_count(&self) -> usize {
        self.shape.iter().product::<u32>() as usize
    }

    pub(crate) fn get_block_count(&self) -> usize {
        self.count_blocks().iter().product::<u32>() as usize
    }

    /// Iterates over the blocks in the order of their indexes, which is row-major.
    pub(crate) fn iter_blocks(&self) -> impl Iterator<Item = Block> + use<> {
        let (shape, block_shape) = (self.shape.map(|n| n as usize), self.block_shape.map(|n| n as usize));
        let iter_starts = move |dimension: usize| (0..shape[dimension]).step_by(block_shape[dimension]);
        let rows = iter_starts(0).flat_map(move |plane| iter_starts(1).map(move |row| (plane, row)));
        rows.flat_map(move |(plane, row)| iter_starts(2).map(move |column| [plane, row, column])).map(move |start| {
            Block {
                start,
                shape: [0, 1, 2].map(|dimension| block_shape[dimension].min(shape[dimension] - start[dimension])),
            }
        })
    }

    /// Returns the bytes of `block`, from `array` if they are contiguous there, and otherwise from `buffer`.
    pub(crate) fn gather_block<'a>(&self, block: Block, array: &'a [u8], buffer: &'a mut Vec<u8>) -> &'a [u8] {
        let [_, row_count, row_bytes] = self.shape.map(|n| n as usize);
        let locate_row =
            |plane, row| ((block.start[0] + plane) * row_count + block.start[1] + row) * row_bytes + block.start[2];
        let (start, byte_count) = (locate_row(0, 0), block.get_byte_count());
        if locate_row(block.shape[0] - 1, block.shape[1] - 1) + block.shape[2] == start + byte_count {
            return &array[start..][..byte_count];
        }
        buffer.resize(buffer.len().max(byte_count + SHORT_ROW_BYTES), 0);
        let mut length = 0;
        for plane in 0..block.shape[0] {
            let plane_start = locate_row(plane, 0);
            for row in 0..block.shape[1] {
                copy_row(&array[plane_start + row * row_bytes..], &mut buffer[length..], block.shape[2]);
                length += block.shape[2];
            }
        }
        &buffer[..byte_count]
    }

    /// Calls `visit(block index, offset in the block, length)` for the consecutive parts of `spans` of the array.
    #[inline]
    pub(crate) fn visit_spans(&self, spans: &[StridedSpan], mut visit: impl FnMut(usize, usize, usize)) {
        let (row_bytes, counts) = (self.shape[2], self.count_blocks());
        for span in spans {
            let (row, column) = (span.start as u32 / row_bytes, span.start as u32 % row_bytes);
            if span.stride == row_bytes.into() && u64::from(column) + span.length <= span.stride {
                self.visit_rows(counts, row..row + span.count as u32, column..column + span.length as u32, &mut visit);
                continue;
            }
            for run in span.iter_runs() {
                let (mut start, end) = (run.start as u32, run.end as u32);
                while start < end {
                    let (row, column) = (start / row_bytes, start % row_bytes);
                    let length = (end - start).min(row_bytes - column);
                    let row_count = if length == row_bytes { (end - start) / row_bytes } else { 1 };
                    self.visit_rows(counts, row..row + row_count, column..column + length, &mut visit);
                    start += row_count * length;
                }
            }
        }
    }

    /// Visits the bytes `columns` of `rows`, which count through all planes. Rows are short, so none takes a division.
    #[inline]
    fn visit_rows(
        &self,
        counts: [u32; 3],
        mut rows: Range<u32>,
        columns: Range<u32>,
        visit: &mut impl FnMut(usize, usize, usize),
    ) {
        let (shape, block_shape) = (self.shape, self.block_shape);
        let first_block_column = columns.start / block_shape[2];
        while !rows.is_empty() {
            let (plane, row) = (rows.start / shape[1], rows.start % shape[1]);
            let (block_row, row_offset) = (row / block_shape[1], row % block_shape[1]);
            let block_row_count = block_shape[1].min(shape[1] - block_row * block_shape[1]);
            let first_row = plane % block_shape[0] * block_row_count + row_offset;
            let first_block = (plane / block_shape[0] * counts[1] + block_row) * counts[2] + first_block_column;
            let row_count = (block_row_count - row_offset).min(rows.end - rows.start);
            for row in first_row..first_row + row_count {
                let (mut block, mut block_start) = (first_block, first_block_column * block_shape[2]);
                while block_start < columns.end {
                    let block_end = shape[2].min(block_start + block_shape[2]);
                    let start = block_start.max(columns.start);
                    let offset = row * (block_end - block_start) + (start - block_start);
                    visit(block as usize, offset as usize, (block_end.min(columns.end) - start) as usize);
                    (block, block_start) = (block + 1, block_end);
                }
            }
            rows.start += row_count;
        }
    }

    fn count_blocks(&self) -> [u32; 3] {
        [0, 1, 2].map(|dimension| self.shape[dimension].div_ceil(self.block_shape[dimension]))
    }
}

impl Block {
    pub(crate) fn get_byte_count(&self) -> usize {
        self.shape.iter().product()
    }
}

/// Copies the first `row_bytes` of `input` to the start of `output`, and may overwrite up to [`SHORT_ROW_BYTES`] there.
#[inline(always)]
pub(crate) fn copy_row(input: &[u8], output: &mut [u8], row_bytes: usize) {
    match (input.first_chunk::<SHORT_ROW_BYTES>(), output.first_chunk_mut()) {
        // A constant length needs no call.
        (Some(input), Some(output)) if row_bytes <= SHORT_ROW_BYTES => *output = *input,
        _ => output[..row_bytes].copy_from_slice(&input[..row_bytes]),
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn every_range_of_an_array_is_found_in_its_gathered_blocks() {
        let mut rng = StdRng::seed_from_u64(1);
        for _ in 0..500 {
            let (shape, element_bytes) = ([(); 3].map(|()| rng.random_range(1..9)), rng.random_range(1..5));
            let block_bytes_max = rng.random_range(element_bytes..200);
            let whole = BlockGrid::divide_array(shape, element_bytes, block_bytes_max);
            let grids = Vec::from_iter(whole.split_array(rng.random_range(1..500)));
            assert_eq!(grids.iter().map(BlockGrid::get_byte_count).sum::<usize>(), whole.get_byte_count());
            assert_eq!(grids.iter().map(BlockGrid::get_block_count).sum::<usize>(), whole.get_block_count());
            for grid in grids {
                assert!(grid.is_valid(), "{grid:?}");
                let array = Vec::from_iter((0..grid.get_byte_count()).map(|_| rng.random::<u8>()));
                let blocks = Vec::from_iter(
                    grid.iter_blocks().map(|block| grid.gather_block(block, &array, &mut Vec::new()).to_vec()),
                );
                assert!(blocks.iter().all(|block| block.len() <= block_bytes_max && block.len() % element_bytes == 0));
                let row_bytes = grid.shape[2] as usize;
                for stride in [row_bytes, rng.random_range(1..=array.len()), array.len()] {
                    let start = rng.random_range(0..array.len());
                    let length = rng.random_range(1..=stride.min(array.len() - start));
                    let count = rng.random_range(1..=(array.len() - start - length) / stride + 1);
                    let [start, length, stride, count] = [start, length, stride, count].map(|value| value as u64);
                    let (span, mut actual) = (StridedSpan { start, length, stride, count }, Vec::new());
                    grid.visit_spans(&[span], |block, offset, length| {
                        actual.extend_from_slice(&blocks[block][offset..][..length]);
                    });
                    let expected = Vec::from_iter(span.iter_runs().flatten().map(|index| array[index as usize]));
                    assert_eq!(actual, expected, "{grid:?} {span:?}");
                }
            }
        }
    }

    #[test]
    fn small_blocks_are_narrowed_along_the_cut_dimensions() {
        const COLUMNS: [bool; 3] = [false, true, true];
        for (shape, element_bytes, is_cut, expected) in [
            ([48, 10, 10], 4, COLUMNS, [48, 5, 5]),
            ([48, 10, 10], 8, COLUMNS, [24, 5, 5]),
            ([48, 16, 16], 4, COLUMNS, [24, 8, 8]),
            ([48, 28, 28], 4, COLUMNS, [16, 10, 10]),
            ([48, 52, 52], 4, COLUMNS, [16, 13, 13]),
            ([10, 10, 48], 4, [true, true, false], [5, 5, 48]),
            ([17, 17, 17], 4, [true; 3], [9, 9, 17]),
            // These keep the blocks of `divide_array`.
            ([48, 10, 10], 4, [false; 3], [24, 10, 10]),
            ([48, 10, 10], 2, COLUMNS, [48, 10, 10]),
            ([1, 70, 70], 4, COLUMNS, [1, 35, 70]),
            ([48, 90, 90], 4, COLUMNS, [7, 18, 23]),
        ] {
            let grid = BlockGrid::divide_array(shape, element_bytes, 12 << 10).narrow_blocks(element_bytes, is_cut);
            let [planes, rows, row_bytes] = grid.block_shape;
            assert!(grid.is_valid(), "{grid:?}");
            assert_eq!([planes, rows, row_bytes / element_bytes as u32], expected, "shape={shape:?}");
        }
    }
}
