//! Converts between elements and residuals.
//!
//! Differences of order `k` along an axis are `k` passes. Pass `p`, from 1, subtracts the predecessor from each element
//! whose coordinate on that axis is at least `p`. The first elements of a row thus get the lower orders, and no element is
//! predicted from the opposite edge. The passes of different axes commute.

use crate::element::Element;
use crate::reserve_slice;

/// The highest order along a row, across rows, and across levels.
pub(crate) const ORDERS_MAX: [usize; 3] = [3, 3, 1];
/// All passes run over this many bytes of whole levels at a time, so that they stay in the first-level cache.
const CHUNK_BYTES: usize = 8 * 1024;

/// How a bit pattern becomes an integer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Mapping {
    /// Unchanged.
    Integer = 0,
    /// The lower bits of a negative float are inverted, which gives signed integers in the order of the floats.
    Ordered = 1,
    /// The sign becomes the lowest bit. This suits floats whose sign changes more often than their exponent.
    Magnitude = 2,
}

/// The parameters of the conversion.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Predictor {
    pub(crate) mapping: Mapping,
    /// The count of low bits that are zero in every element. They are dropped.
    pub(crate) shift: u32,
    /// The orders of the differences along a row, across rows, and across levels.
    pub(crate) orders: [usize; 3],
    pub(crate) row_length: usize,
    /// The elements per level, a multiple of `row_length`.
    pub(crate) level_length: usize,
}

/// Compiles `$body` once for each value of the variable `$mapping`, because a loop that tests it is not vectorized.
macro_rules! specialize_mapping {
    ($mapping:ident, $body:block) => {
        specialize_mapping!($mapping, $body, Integer Ordered Magnitude)
    };
    ($mapping:ident, $body:block, $($variant:ident)*) => {
        match $mapping {
            $(Mapping::$variant => {
                let $mapping = Mapping::$variant;
                $body
            })*
        }
    };
}
pub(crate) use specialize_mapping;

impl Mapping {
    #[inline(always)]
    pub(crate) fn map_element<E: Element>(self, bits: E, shift: u32) -> E {
        match self {
            Self::Integer => bits.shift_right_signed(shift),
            Self::Ordered => invert_negative(bits).shift_right_signed(shift),
            Self::Magnitude => ((bits << 1) >> shift) | (bits >> (E::BITS - 1)),
        }
    }

    #[inline(always)]
    fn unmap_element<E: Element>(self, integer: E, shift: u32) -> E {
        match self {
            Self::Integer => integer << shift,
            Self::Ordered => invert_negative(integer << shift) & (!E::ZERO << shift),
            Self::Magnitude => ((integer >> 1) << shift) | (integer << (E::BITS - 1)),
        }
    }
}

#[inline(always)]
fn invert_negative<E: Element>(bits: E) -> E {
    bits ^ (bits.shift_right_signed(E::BITS - 1) >> 1)
}

impl Predictor {
    #[inline(always)]
    fn get_chunk_length<E>(&self) -> usize {
        (CHUNK_BYTES / size_of::<E>() / self.level_length).max(1) * self.level_length
    }

    /// Writes the zigzag-coded residual of each element of `input` to `residuals`, which has the same length.
    #[inline(always)]
    pub(crate) fn compute_residuals<E: Element>(
        &self,
        input: &[E::Bytes],
        residuals: &mut [E],
        scratch: &mut Vec<u64>,
    ) {
        let Self { mapping, shift, orders, row_length, level_length } = *self;
        let chunk_length = self.get_chunk_length::<E>();
        let scratch: &mut [E] =
            bytemuck::cast_slice_mut(reserve_slice(scratch, (chunk_length * size_of::<E>()).div_ceil(8)));
        for (chunk_index, chunk) in residuals.chunks_mut(chunk_length).enumerate() {
            let start = chunk_index * chunk_length;
            let input_chunk = &input[start..][..chunk.len()];
            // The passes alternate between two buffers, and the last one writes to `chunk`.
            let (mut source, mut target) = (&mut scratch[..chunk.len()], chunk);
            if (orders[0] + orders[1]) % 2 == 0 {
                std::mem::swap(&mut source, &mut target);
            }
            let direct_count =
                if orders[2] == 0 { source.len() } else { level_length.saturating_sub(start).min(source.len()) };
            let (direct, predicted) = source.split_at_mut(direct_count);
            let previous_level = &input[(start + direct_count).saturating_sub(level_length)..];
            specialize_mapping!(mapping, {
                for (integer, &bytes) in direct.iter_mut().zip(input_chunk) {
                    *integer = mapping.map_element(E::from_bytes(bytes), shift);
                }
                let pairs = input_chunk[direct_count..].iter().zip(previous_level);
                for (integer, (&bytes, &previous)) in predicted.iter_mut().zip(pairs) {
                    let prediction = mapping.map_element(E::from_bytes(previous), shift);
                    *integer = mapping.map_element(E::from_bytes(bytes), shift).subtract_wrapping(prediction);
                }
            });
            for pass in 1..orders[1] + 1 {
                // One loop over all levels is vectorized even if they are short.
                subtract_predecessors(source, target, row_length.min(source.len()), row_length);
                for (source, target) in source.chunks(level_length).zip(target.chunks_mut(level_length)) {
                    let edge_length = (pass * row_length).min(source.len());
                    target[..edge_length].copy_from_slice(&source[..edge_length]);
                }
                std::mem::swap(&mut source, &mut target);
            }
            for pass in 1..orders[0] + 1 {
                subtract_predecessors(source, target, 1, 1);
                for column in 0..pass.min(row_length) {
                    let mut index = column;
                    while index < source.len() {
                        target[index] = source[index];
                        index += row_length;
                    }
                }
                std::mem::swap(&mut source, &mut target);
            }
            for residual in source {
                *residual = residual.encode_zigzag();
            }
        }
    }

    /// Reverses [`Self::compute_residuals`], and overwrites `residuals`.
    #[inline(always)]
    pub(crate) fn restore_elements<E: Element>(&self, residuals: &mut [E], output: &mut [E::Bytes]) {
        let Self { mapping, shift, orders, row_length, level_length } = *self;
        let chunk_length = self.get_chunk_length::<E>();
        for (chunk_index, output_chunk) in output.chunks_mut(chunk_length).enumerate() {
            let start = chunk_index * chunk_length;
            let end = start + output_chunk.len();
            let chunk = &mut residuals[start..end];
            for residual in chunk.iter_mut() {
                *residual = residual.decode_zigzag();
            }
            match orders[0] {
                0 => {}
                1 => integrate_rows::<E, 1>(chunk, row_length),
                2 => integrate_rows::<E, 2>(chunk, row_length),
                _ => integrate_rows::<E, 3>(chunk, row_length),
            }
            for pass in (1..orders[1] + 1).rev() {
                for level in chunk.chunks_mut(level_length) {
                    let first_index = ((pass - 1) * row_length).min(level.len());
                    add_predecessors(&mut level[first_index..], row_length);
                }
            }
            if orders[2] == 1 {
                add_predecessors(&mut residuals[start.saturating_sub(level_length)..end], level_length);
            }
            specialize_mapping!(mapping, {
                for (bytes, &integer) in output_chunk.iter_mut().zip(&residuals[start..end]) {
                    *bytes = bytemuck::cast(mapping.unmap_element(integer, shift));
                }
            });
        }
    }
}

/// Sets `target[index]` to `source[index] - source[index - stride]`, from `first_index` on.
#[inline(always)]
fn subtract_predecessors<E: Element>(source: &[E], target: &mut [E], first_index: usize, stride: usize) {
    let predecessors = &source[first_index.saturating_sub(stride)..];
    for ((difference, value), &predecessor) in
        target[first_index..].iter_mut().zip(&source[first_index..]).zip(predecessors)
    {
        *difference = value.subtract_wrapping(predecessor);
    }
}

/// Adds `values[index - stride]` to `values[index]`, in ascending order.
#[inline(always)]
pub(crate) fn add_predecessors<E: Element>(values: &mut [E], stride: usize) {
    let mut rows = values.chunks_mut(stride);
    let Some(mut previous_row) = rows.next() else { return };
    for row in rows {
        for (value, &predecessor) in row.iter_mut().zip(previous_row.iter()) {
            *value = value.add_wrapping(predecessor);
        }
        previous_row = row;
    }
}

/// Reverses `ORDER` passes along each row in one traversal.
#[inline(always)]
fn integrate_rows<E: Element, const ORDER: usize>(values: &mut [E], row_length: usize) {
    for row in values.chunks_mut(row_length) {
        // `sums[order]` is the difference of that order at the previous element.
        let mut sums = [E::ZERO; ORDER];
        let mut integrate = |value: &mut E, pass_count: usize| {
            for sum in sums[..pass_count].iter_mut().rev() {
                *sum = sum.add_wrapping(*value);
                *value = *sum;
            }
        };
        for column in 0..ORDER - 1 {
            if let Some(value) = row.get_mut(column) {
                integrate(value, column + 1);
            }
        }
        for value in row.get_mut(ORDER - 1..).unwrap_or_default() {
            integrate(value, ORDER);
        }
    }
}
