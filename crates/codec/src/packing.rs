//! Packs residuals with a bit width that changes every few values.
//!
//! A *word* is 8 bytes of residuals, and its *width* is at least the bit length of each of them. A word's *field* is its
//! residuals with that many bits each, the first one lowest. Fields follow each other from the lowest bit of the first
//! byte on.

use crate::decoder::DecodeError;
use crate::element::Element;
use crate::instruction_set::InstructionSet;
use crate::reserve_slice;

/// The count of words is a multiple of this, and a span of that many zero widths is skipped at once.
const SPAN_WORD_COUNT: usize = 8;
/// [`pack_groups`] stores up to this many widths as plain bytes.
const PLAIN_WIDTH_COUNT_MAX: usize = 16;
/// The bytes after the last field that an unaligned load or store can touch.
pub(crate) const PADDING_BYTES: usize = 16;

/// Returns the words that hold `byte_count` bytes of residuals.
pub(crate) fn count_words(byte_count: usize) -> usize {
    byte_count.div_ceil(8).next_multiple_of(SPAN_WORD_COUNT)
}

/// The buffers of one recursion depth of [`pack_groups`] and [`unpack_groups`].
#[derive(Default)]
pub(crate) struct GroupBuffers {
    widths: Vec<u8>,
    group_widths: Vec<u64>,
    next: Option<Box<GroupBuffers>>,
}

/// The words that share a width in [`pack_groups`]: at least two, and at least four residuals.
const fn get_group_length<E: Element>() -> usize {
    if E::BITS == 64 { 4 } else { 2 }
}

/// Writes one width per group of words, then the fields, and returns the length. The widths are bytes, which are packed
/// in the same way if there are many. Overwrites `words`.
pub(crate) fn pack_groups<E: Element>(
    instruction_set: InstructionSet,
    words: &mut [u64],
    buffers: &mut GroupBuffers,
    output: &mut [u8],
) -> usize {
    let group_count = words.len() / get_group_length::<E>();
    let widths = reserve_slice(&mut buffers.widths, words.len());
    let width_words = reserve_slice(&mut buffers.group_widths, count_words(group_count));
    let (group_widths, padding) = bytemuck::cast_slice_mut::<_, u8>(width_words).split_at_mut(group_count);
    padding.fill(0);
    instruction_set.run_kernel(
        #[inline(always)]
        || {
            for (width, group) in group_widths.iter_mut().zip(words.chunks_exact(get_group_length::<E>())) {
                *width = measure_word::<E>(group.iter().fold(0, |union, word| union | word));
            }
            repeat_widths::<E>(group_widths, widths);
        },
    );
    let widths_length = if group_count <= PLAIN_WIDTH_COUNT_MAX {
        output[..group_count].copy_from_slice(group_widths);
        group_count
    } else {
        pack_groups::<u8>(instruction_set, width_words, buffers.next.get_or_insert_default(), output)
    };
    widths_length + write_fields::<E, false>(instruction_set, words, widths, &mut output[widths_length..])
}

/// Reverses [`pack_groups`], and returns the length that it has read. `input` ends with [`PADDING_BYTES`].
pub(crate) fn unpack_groups<E: Element>(
    instruction_set: InstructionSet,
    input: &[u8],
    buffers: &mut GroupBuffers,
    words: &mut [u64],
) -> Result<usize, DecodeError> {
    let group_count = words.len() / get_group_length::<E>();
    let (group_widths, widths_length) = if group_count <= PLAIN_WIDTH_COUNT_MAX {
        (input.get(..group_count).ok_or(DecodeError::Truncated)?, group_count)
    } else {
        let width_words = reserve_slice(&mut buffers.group_widths, count_words(group_count));
        let length = unpack_groups::<u8>(instruction_set, input, buffers.next.get_or_insert_default(), width_words)?;
        (&bytemuck::cast_slice(width_words)[..group_count], length)
    };
    let widths = reserve_slice(&mut buffers.widths, words.len());
    repeat_widths::<E>(group_widths, widths);
    Ok(widths_length + read_fields::<E, false>(instruction_set, &input[widths_length..], widths, words)?)
}

#[inline(always)]
fn repeat_widths<E: Element>(group_widths: &[u8], widths: &mut [u8]) {
    for (group, &width) in widths.chunks_exact_mut(get_group_length::<E>()).zip(group_widths) {
        group.fill(width);
    }
}

/// Sets each of `widths` to the smallest width of its word.
pub(crate) fn measure_words<E: Element>(instruction_set: InstructionSet, words: &[u64], widths: &mut [u8]) {
    instruction_set.run_kernel(
        #[inline(always)]
        || {
            for (width, &word) in widths.iter_mut().zip(words) {
                *width = measure_word::<E>(word);
            }
        },
    );
}

#[inline(always)]
fn measure_word<E: Element>(mut word: u64) -> u8 {
    let mut bit_count = 64;
    while bit_count > E::BITS {
        bit_count /= 2;
        word |= word >> bit_count;
    }
    bytemuck::cast_slice::<u64, E>(&[word])[0].get_bit_length() as u8
}

/// Returns the bits of a field. With `IS_EXACT` widths, a word of one residual omits its highest bit, which is 1.
#[inline(always)]
fn get_field_length<E: Element, const IS_EXACT: bool>(width: u8) -> usize {
    if IS_EXACT && E::BITS == 64 { width.saturating_sub(1).into() } else { usize::from(width) * (8 / size_of::<E>()) }
}

#[inline(always)]
pub(crate) fn get_low_mask(bit_count: u32) -> u64 {
    !u64::MAX.unbounded_shl(bit_count)
}

/// Writes the fields of `words`, and returns their length. Overwrites `words`, and up to [`PADDING_BYTES`] after the fields.
pub(crate) fn write_fields<E: Element, const IS_EXACT: bool>(
    instruction_set: InstructionSet,
    words: &mut [u64],
    widths: &[u8],
    output: &mut [u8],
) -> usize {
    instruction_set.run_kernel(
        #[inline(always)]
        || {
            for (word, &width) in words.iter_mut().zip(widths) {
                let mut field = 0;
                for lane in 0..64 / E::BITS {
                    field |=
                        ((*word >> (lane * E::BITS)) & get_low_mask(E::BITS)).wrapping_shl(lane * u32::from(width));
                }
                if IS_EXACT && E::BITS == 64 {
                    field &= get_low_mask(width.into()) >> 1;
                }
                *word = field;
            }
            concatenate_fields(words, widths, get_field_length::<E, IS_EXACT>, output)
        },
    )
}

/// Reverses [`write_fields`], and returns the length that it has read. `input` ends with [`PADDING_BYTES`].
pub(crate) fn read_fields<E: Element, const IS_EXACT: bool>(
    instruction_set: InstructionSet,
    input: &[u8],
    widths: &[u8],
    words: &mut [u64],
) -> Result<usize, DecodeError> {
    instruction_set.run_kernel(
        #[inline(always)]
        || {
            let width_max = widths.iter().fold(0, |width_max, &width| width.max(width_max));
            if u32::from(width_max) > E::BITS {
                return Err(DecodeError::InvalidField { name: "width", value: width_max.into() });
            }
            let length = split_fields(input, widths, get_field_length::<E, IS_EXACT>, words)?;
            // The masks remove the bits of later fields, and the stale contents of skipped spans.
            for (word, &width) in words.iter_mut().zip(widths) {
                let (field, mask) = (*word, get_low_mask(width.into()));
                *word = if IS_EXACT && E::BITS == 64 { mask ^ (mask >> 1) } else { 0 };
                for lane in 0..64 / E::BITS {
                    *word |= (field.wrapping_shr(lane * u32::from(width)) & mask) << (lane * E::BITS);
                }
            }
            Ok(length)
        },
    )
}

/// Writes `fields` without gaps, and returns their length. `get_length` maps a width to the bits of its field, and 0 to 0.
#[inline(always)]
pub(crate) fn concatenate_fields(
    fields: &[u64],
    widths: &[u8],
    get_length: impl Fn(u8) -> usize,
    output: &mut [u8],
) -> usize {
    let (output, _) = output.as_chunks_mut::<8>();
    // `pending` has the bits before `position` in its word of `output`.
    let (mut pending, mut position) = (0u64, 0usize);
    let spans = fields.as_chunks::<SPAN_WORD_COUNT>().0.iter().zip(widths.as_chunks::<SPAN_WORD_COUNT>().0);
    for (fields, widths) in spans {
        if *widths == [0; SPAN_WORD_COUNT] {
            continue;
        }
        for (&field, &width) in fields.iter().zip(widths) {
            let (index, offset) = (position / 64, position % 64);
            pending |= field << offset;
            output[index] = pending.to_le_bytes();
            position += get_length(width);
            let overflow = (field >> 1) >> (63 - offset);
            pending = std::hint::select_unpredictable(position / 64 == index, pending, overflow);
        }
    }
    output[position / 64] = pending.to_le_bytes();
    position.div_ceil(8)
}

/// Reverses [`concatenate_fields`], except that the bits above each field's length are unspecified. `input` ends with
/// [`PADDING_BYTES`].
#[inline(always)]
pub(crate) fn split_fields(
    input: &[u8],
    widths: &[u8],
    get_length: impl Fn(u8) -> usize,
    fields: &mut [u64],
) -> Result<usize, DecodeError> {
    let mut position = 0;
    let spans = fields.as_chunks_mut::<SPAN_WORD_COUNT>().0.iter_mut().zip(widths.as_chunks::<SPAN_WORD_COUNT>().0);
    for (fields, widths) in spans {
        if *widths == [0; SPAN_WORD_COUNT] {
            continue;
        }
        for (field, &width) in fields.iter_mut().zip(widths) {
            let Some(bytes) = input.get(position / 8..position / 8 + 16) else {
                return Err(DecodeError::Truncated);
            };
            *field = (bytemuck::pod_read_unaligned::<u128>(bytes) >> (position % 8)) as u64;
            position += get_length(width);
        }
    }
    let length = position.div_ceil(8);
    if length + PADDING_BYTES > input.len() { Err(DecodeError::Truncated) } else { Ok(length) }
}
