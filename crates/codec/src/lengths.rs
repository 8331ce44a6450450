//! Stores the bit length of every residual, which suits narrow tiles.
//!
//! The residuals at a tile's edges have lower orders and are longer. In a narrow tile nearly every word has one, so a
//! shared width wastes bits. The pattern of lengths repeats in each level, however. So each length is stored as a
//! *delta*: its zigzag-coded difference from that one level earlier, or in the first level from its predecessor. A word's
//! field has each of its residuals without its highest bit, the first one lowest.

use crate::decoder::DecodeError;
use crate::element::Element;
use crate::format::check_field;
use crate::instruction_set::InstructionSet;
use crate::packing::{
    GroupBuffers, concatenate_fields, count_words, get_low_mask, measure_words, pack_groups, read_fields, split_fields,
    unpack_groups, write_fields,
};
use crate::predictor::add_predecessors;
use crate::reserve_slice;

/// The lengths of one block. They include those of the padding of its words, which are 0.
#[derive(Default)]
pub(crate) struct LengthCoder {
    lengths: Vec<u8>,
    length_count: usize,
    deltas: Vec<u64>,
    delta_widths: Vec<u64>,
    field_lengths: Vec<u8>,
}

impl LengthCoder {
    /// Starts a block of `word_count` words, and returns its deltas, whose values are unspecified.
    pub(crate) fn reserve_deltas<E: Element>(&mut self, word_count: usize) -> &mut [u8] {
        self.length_count = word_count * 8 / size_of::<E>();
        let deltas = bytemuck::cast_slice_mut(reserve_slice(&mut self.deltas, count_words(self.length_count)));
        let (deltas, padding) = deltas.split_at_mut(self.length_count);
        padding.fill(0);
        deltas
    }

    /// Starts a block with the residuals in `words`, and returns their deltas.
    pub(crate) fn compute_deltas<E: Element>(
        &mut self,
        instruction_set: InstructionSet,
        words: &[u64],
        level_length: usize,
    ) -> &[u8] {
        self.reserve_deltas::<E>(words.len());
        let lengths = reserve_slice(&mut self.lengths, self.length_count);
        let deltas: &mut [u8] = &mut bytemuck::cast_slice_mut(&mut self.deltas)[..self.length_count];
        instruction_set.run_kernel(
            #[inline(always)]
            || {
                for (length, residual) in lengths.iter_mut().zip(bytemuck::cast_slice::<_, E>(words)) {
                    *length = residual.get_bit_length() as u8;
                }
                deltas[0] = lengths[0].encode_zigzag();
                for (range, distance) in [(1..level_length, 1), (level_length..lengths.len(), level_length)] {
                    let pairs = lengths[range.clone()].iter().zip(&lengths[range.start - distance..]);
                    for (delta, (length, &earlier)) in deltas[range].iter_mut().zip(pairs) {
                        *delta = length.wrapping_sub(earlier).encode_zigzag();
                    }
                }
            },
        );
        deltas
    }

    /// Writes the packed widths of the words of deltas and then their fields, and returns the length. Overwrites the deltas.
    pub(crate) fn pack_deltas(
        &mut self,
        instruction_set: InstructionSet,
        buffers: &mut GroupBuffers,
        output: &mut [u8],
    ) -> usize {
        let deltas = &mut self.deltas[..count_words(self.length_count)];
        let widths = reserve_slice(&mut self.field_lengths, deltas.len());
        measure_words::<u8>(instruction_set, deltas, widths);
        let width_words = reserve_slice(&mut self.delta_widths, count_words(widths.len()));
        let (copy, padding) = bytemuck::cast_slice_mut::<_, u8>(width_words).split_at_mut(widths.len());
        copy.copy_from_slice(widths);
        padding.fill(0);
        let length = pack_groups::<u8>(instruction_set, width_words, buffers, output);
        length + write_fields::<u8, false>(instruction_set, deltas, widths, &mut output[length..])
    }

    /// Reverses [`Self::pack_deltas`] after [`Self::reserve_deltas`], and returns the length that it has read.
    pub(crate) fn unpack_deltas(
        &mut self,
        instruction_set: InstructionSet,
        input: &[u8],
        buffers: &mut GroupBuffers,
    ) -> Result<usize, DecodeError> {
        let deltas = &mut self.deltas[..count_words(self.length_count)];
        let width_words = reserve_slice(&mut self.delta_widths, count_words(deltas.len()));
        let length = unpack_groups::<u8>(instruction_set, input, buffers, width_words)?;
        let widths = &bytemuck::cast_slice(width_words)[..deltas.len()];
        Ok(length + read_fields::<u8, false>(instruction_set, &input[length..], widths, deltas)?)
    }

    /// Writes the fields of the `words` of [`Self::compute_deltas`], like [`write_fields`].
    pub(crate) fn write_residuals<E: Element>(
        &mut self,
        instruction_set: InstructionSet,
        words: &mut [u64],
        output: &mut [u8],
    ) -> usize {
        let lengths = &self.lengths[..self.length_count];
        let field_lengths = reserve_slice(&mut self.field_lengths, words.len());
        instruction_set.run_kernel(
            #[inline(always)]
            || {
                let fields = words.iter_mut().zip(field_lengths.iter_mut());
                for ((word, field_length), lengths) in fields.zip(lengths.chunks_exact(8 / size_of::<E>())) {
                    let (mut field, mut position) = (0, 0);
                    for (lane, length) in (0..).zip(lengths) {
                        let bit_count = u32::from(length.saturating_sub(1));
                        field |= (*word >> (lane * E::BITS) & !u64::MAX.wrapping_shl(bit_count)).wrapping_shl(position);
                        position = position.wrapping_add(bit_count);
                    }
                    (*word, *field_length) = (field, position as u8);
                }
                concatenate_fields(words, field_lengths, usize::from, output)
            },
        )
    }

    /// Restores the lengths from the deltas, and reverses [`Self::write_residuals`], like [`read_fields`].
    pub(crate) fn read_residuals<E: Element>(
        &mut self,
        instruction_set: InstructionSet,
        input: &[u8],
        level_length: usize,
        words: &mut [u64],
    ) -> Result<usize, DecodeError> {
        let lengths: &mut [u8] = &mut bytemuck::cast_slice_mut(&mut self.deltas)[..self.length_count];
        let field_lengths = reserve_slice(&mut self.field_lengths, words.len());
        instruction_set.run_kernel(
            #[inline(always)]
            || {
                lengths.iter_mut().for_each(|delta| *delta = delta.decode_zigzag());
                add_predecessors(&mut lengths[..level_length], 1);
                add_predecessors(lengths, level_length);
                let length_max = lengths.iter().fold(0, |length_max, &length| length.max(length_max));
                check_field("bit length", length_max.into(), |length| length <= E::BITS as usize)?;
                let word_lengths = lengths.chunks_exact(8 / size_of::<E>());
                for (field_length, lengths) in field_lengths.iter_mut().zip(word_lengths.clone()) {
                    *field_length = lengths.iter().fold(0, |sum, length| length.saturating_sub(1).wrapping_add(sum));
                }
                let input_length = split_fields(input, field_lengths, usize::from, words)?;
                for (word, lengths) in words.iter_mut().zip(word_lengths) {
                    let mut field = std::mem::take(word);
                    for (lane, &length) in (0..).zip(lengths) {
                        let mask = get_low_mask(length.into());
                        *word |= (field & mask >> 1 | mask ^ mask >> 1) << (lane * E::BITS);
                        field = field.wrapping_shr(length.saturating_sub(1).into());
                    }
                }
                Ok(input_length)
            },
        )
    }
}
