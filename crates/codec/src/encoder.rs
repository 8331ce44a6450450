//! Compresses blocks.

use crate::element::{Element, ElementType};
use crate::entropy::{Search, SectionWriter, get_section_bound};
use crate::format::{HEADER_BYTES, Header, Method, PREDICTOR_BYTES};
use crate::instruction_set::InstructionSet;
use crate::lengths::LengthCoder;
use crate::packing::{GroupBuffers, count_words, measure_words, pack_groups, write_fields};
use crate::predictor::{Mapping, Predictor};
use crate::sampling::{BATCH_LENGTH, Sampler};
use crate::{BLOCK_BYTES_MAX, BlockLayout, is_tile_narrow, reserve_slice};

/// A block stays raw unless compression saves its length divided by this, because a raw block is cheaper to read.
const SAVING_DIVISOR: usize = 32;

/// How much processor time a block gets, in ascending order. `docs/internals/compression.md` has ratios and speeds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Effort {
    /// Returns every block unchanged.
    Raw,
    /// Compresses only blocks whose elements are all equal.
    Constant,
    /// Packs the residuals of a predictor.
    Fast,
    /// Also uses narrower widths, and codes them with zstd.
    Balanced,
    /// Also tries zstd on byte planes and on the plain bytes, and keeps the shortest result.
    Max,
}

impl Effort {
    /// Every effort, in ascending order.
    pub const ALL: [Self; 5] = [Self::Raw, Self::Constant, Self::Fast, Self::Balanced, Self::Max];
}

/// Compresses blocks. Its buffers grow with the largest block and are reused, so keep one per thread.
#[derive(Default)]
pub struct Encoder {
    pub(crate) instruction_set: InstructionSet,
    residuals: Vec<u64>,
    scratch: Vec<u64>,
    /// The widths of words, or a byte plane.
    section: Vec<u8>,
    group_buffers: GroupBuffers,
    length_coder: LengthCoder,
    section_writer: SectionWriter,
    candidate: Vec<u8>,
    /// Starts with the shortest candidate of the current block.
    shortest: Vec<u8>,
    shortest_length: usize,
    /// The checksum of the current block.
    checksum: u32,
}

impl Encoder {
    /// Creates an encoder, without allocating.
    pub fn new() -> Self {
        Self::default()
    }

    /// Returns the stored form of `block`: either `block` itself, or fewer bytes that include a checksum of `block`.
    ///
    /// `block` needs no alignment, and may end inside an element. Panics if it is longer than [`BLOCK_BYTES_MAX`].
    pub fn encode_block<'a>(&'a mut self, block: &'a [u8], layout: BlockLayout, effort: Effort) -> &'a [u8] {
        assert!(block.len() <= BLOCK_BYTES_MAX, "a block of {} bytes exceeds BLOCK_BYTES_MAX", block.len());
        let element_size = layout.element_type.get_size();
        if effort == Effort::Raw || block.len() <= HEADER_BYTES + element_size {
            return block;
        }
        let length_limit = block.len() - block.len() / SAVING_DIVISOR;
        self.shortest_length = length_limit;
        if block[element_size..] == block[..block.len() - element_size] {
            let length = HEADER_BYTES + element_size;
            reserve_slice(&mut self.candidate, length)[HEADER_BYTES..].copy_from_slice(&block[..element_size]);
            self.checksum = crc_fast::crc32_iscsi(block);
            self.keep_if_shortest(Method::Constant, element_size, length);
        } else if effort > Effort::Constant {
            match element_size {
                1 => self.try_methods::<u8>(block, layout, effort),
                2 => self.try_methods::<u16>(block, layout, effort),
                4 => self.try_methods::<u32>(block, layout, effort),
                _ => self.try_methods::<u64>(block, layout, effort),
            }
        }
        if self.shortest_length < length_limit { &self.shortest[..self.shortest_length] } else { block }
    }

    fn try_methods<E: Element>(&mut self, block: &[u8], layout: BlockLayout, effort: Effort) {
        let elements = bytemuck::cast_slice(&block[..block.len() - block.len() % size_of::<E>()]);
        // Sampling must not dominate the time of a small block.
        let sample_count = match effort {
            Effort::Max => 1024.min(elements.len() / 16),
            Effort::Balanced => 96.min(elements.len() / 32),
            _ => 48.min(elements.len() / 64),
        };
        let batch_count = (sample_count / BATCH_LENGTH).max(1);
        let predictor = self.instruction_set.run_kernel(
            #[inline(always)]
            || {
                let mut sampler = Sampler::<E>::new(elements, layout);
                for batch_index in 0..batch_count {
                    sampler.add_batch();
                    if effort < Effort::Max && !sampler.is_compressible() {
                        return None;
                    }
                    if batch_index == 0 {
                        // This sequential pass also brings the block into the cache, for the scattered samples.
                        self.checksum = crc_fast::crc32_iscsi(block);
                    }
                }
                Some(sampler.choose_predictor())
            },
        );
        let Some(predictor) = predictor else { return };
        let is_narrow = is_tile_narrow(size_of::<E>(), predictor.level_length, elements.len());
        let method = match (effort, is_narrow) {
            (Effort::Fast, false) => Method::Groups,
            (Effort::Fast, true) => Method::PackedLengths,
            (Effort::Balanced, true) => Method::CodedLengths,
            _ => Method::Words,
        };
        self.try_method::<E>(block, &predictor, method);
        if effort == Effort::Max {
            let identity = Predictor { mapping: Mapping::Integer, shift: 0, orders: [0; 3], ..predictor };
            self.try_method::<E>(block, &predictor, Method::Groups);
            if is_narrow {
                self.try_method::<E>(block, &predictor, Method::CodedLengths);
            }
            self.try_method::<E>(block, &predictor, Method::Planes);
            self.try_method::<E>(block, &identity, Method::Planes);
            if layout.element_type != ElementType::Integer8 {
                self.try_method::<u8>(block, &identity, Method::Planes);
            }
        }
    }

    fn try_method<E: Element>(&mut self, block: &[u8], predictor: &Predictor, method: Method) {
        let instruction_set = self.instruction_set;
        let (elements, tail) = block.split_at(block.len() - block.len() % size_of::<E>());
        let words = reserve_slice(&mut self.residuals, count_words(elements.len()));
        let (residual_bytes, padding) = bytemuck::cast_slice_mut::<_, u8>(words).split_at_mut(elements.len());
        padding.fill(0);
        instruction_set.run_kernel(
            #[inline(always)]
            || {
                let residuals = bytemuck::cast_slice_mut(residual_bytes);
                predictor.compute_residuals::<E>(bytemuck::cast_slice(elements), residuals, &mut self.scratch);
            },
        );

        // Widths or lengths add at most a quarter, and the constant covers headers, padding and the framing of eight sections.
        let output = reserve_slice(&mut self.candidate, get_section_bound(block.len() + block.len() / 4) + 1024);
        predictor.write_bytes(&mut output[HEADER_BYTES..]);
        output[HEADER_BYTES + PREDICTOR_BYTES..][..tail.len()].copy_from_slice(tail);
        let mut length = HEADER_BYTES + PREDICTOR_BYTES + tail.len();
        match method {
            Method::Constant => unreachable!("a constant block has no predictor"),
            Method::Groups => {
                length += pack_groups::<E>(instruction_set, words, &mut self.group_buffers, &mut output[length..]);
            }
            Method::Words => {
                let widths = reserve_slice(&mut self.section, words.len());
                measure_words::<E>(instruction_set, words, widths);
                length += self.section_writer.write_section(Search::Runs, widths, &mut output[length..]);
                length += write_fields::<E, true>(instruction_set, words, widths, &mut output[length..]);
            }
            Method::PackedLengths | Method::CodedLengths => {
                let coder = &mut self.length_coder;
                let deltas = coder.compute_deltas::<E>(instruction_set, words, predictor.level_length);
                length += match method {
                    Method::CodedLengths => {
                        self.section_writer.write_section(Search::Runs, deltas, &mut output[length..])
                    }
                    _ => coder.pack_deltas(instruction_set, &mut self.group_buffers, &mut output[length..]),
                };
                length += coder.write_residuals::<E>(instruction_set, words, &mut output[length..]);
            }
            Method::Planes => {
                let plane = reserve_slice(&mut self.section, elements.len() / size_of::<E>());
                for byte_index in 0..size_of::<E>() {
                    for (byte, residual) in plane.iter_mut().zip(residual_bytes.chunks_exact(size_of::<E>())) {
                        *byte = residual[byte_index];
                    }
                    length += self.section_writer.write_section(Search::Matches, plane, &mut output[length..]);
                }
            }
        }
        self.keep_if_shortest(method, size_of::<E>(), length);
    }

    fn keep_if_shortest(&mut self, method: Method, element_size: usize, candidate_length: usize) {
        if candidate_length < self.shortest_length {
            Header { method, element_size, checksum: self.checksum }.write_bytes(&mut self.candidate);
            std::mem::swap(&mut self.candidate, &mut self.shortest);
            self.shortest_length = candidate_length;
        }
    }
}
