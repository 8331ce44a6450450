//! Where the selected elements are in an application's buffer.

use std::borrow::Cow;
use std::collections::VecDeque;

use bytes::Bytes;
use epochstore_client::{Coordinates, Error, Result};
use epochstore_protocol::StridedSpan;
use smallvec::SmallVec;

use super::runs::ElementRun;

/// Where the elements of a hyperslab are in a buffer.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum MemoryLayout {
    /// The buffer holds exactly the elements, in row-major order.
    #[default]
    Dense,
    /// The buffer is a row-major array of `shape`, and the elements are the box at `start`. This skips halo cells.
    Interior {
        /// The length of each dimension of the buffer.
        shape: Vec<u64>,
        /// The index of the first element.
        start: Vec<u64>,
    },
    /// Element `(i, j, ...)` is at byte `offset + i * strides[0] + j * strides[1] + ...`.
    Strided {
        /// The byte offset of the first element.
        offset: usize,
        /// The distance in bytes between neighbours in each dimension. It may be zero or negative.
        strides: Vec<isize>,
    },
}

/// A layout that is known to keep every element inside its buffer.
#[derive(Clone, Debug)]
pub(crate) struct Strides {
    offset: usize,
    /// Inline, because each transfer of a get derives several layouts.
    strides: SmallVec<[isize; 4]>,
    element_bytes: usize,
}

impl MemoryLayout {
    /// Checks that a buffer of `buffer_bytes` holds `count` elements, none of which is zero, in this layout.
    pub(crate) fn resolve(&self, count: &[u64], element_bytes: usize, buffer_bytes: usize) -> Result<Strides> {
        let has_buffer_size = |shape: &[u64]| {
            shape.iter().try_fold(element_bytes as u64, |product, &length| product.checked_mul(length))
                == Some(buffer_bytes as u64)
        };
        let strides = match self {
            Self::Dense => has_buffer_size(count).then(|| Strides::new_dense(count, element_bytes)),
            Self::Interior { shape, start } => {
                let fits = |dimension: usize| start[dimension].saturating_add(count[dimension]) <= shape[dimension];
                let is_inside = shape.len() == count.len() && start.len() == count.len() && (0..count.len()).all(fits);
                (is_inside && has_buffer_size(shape)).then(|| Strides::new_dense(shape, element_bytes).move_to(start))
            }
            Self::Strided { offset, strides } => {
                let strides = Strides { offset: *offset, strides: strides[..].into(), element_bytes };
                strides.is_inside(count, buffer_bytes).then_some(strides)
            }
        };
        strides.ok_or_else(|| {
            Error::InvalidArgument(format!(
                "a buffer of {buffer_bytes} bytes with layout {self:?} does not match count={count:?} elements of \
                 {element_bytes} bytes"
            ))
        })
    }
}

impl Strides {
    /// Returns the layout of a row-major array that fits in memory.
    pub(crate) fn new_dense(shape: &[u64], element_bytes: usize) -> Self {
        let get_stride =
            |dimension: usize| shape[dimension + 1..].iter().product::<u64>() as isize * element_bytes as isize;
        Self { offset: 0, strides: (0..shape.len()).map(get_stride).collect(), element_bytes }
    }

    /// Returns the layout of the elements from `origin` on.
    pub(crate) fn move_to(&self, origin: &[u64]) -> Self {
        let distance: isize = origin.iter().zip(&self.strides).map(|(&index, stride)| index as isize * stride).sum();
        Self { offset: self.offset.wrapping_add_signed(distance), ..self.clone() }
    }

    pub(super) fn add_offset(self, byte_count: usize) -> Self {
        Self { offset: self.offset + byte_count, ..self }
    }

    /// Returns the layout of every `step`th element.
    pub(crate) fn apply_step(mut self, step: &[u64]) -> Self {
        self.strides.iter_mut().zip(step).for_each(|(stride, &step)| *stride = stride.wrapping_mul(step as isize));
        self
    }

    /// Returns the byte range of `count` elements, if they are contiguous and in row-major order.
    pub(crate) fn find_contiguous_range(&self, count: &[u64]) -> Option<std::ops::Range<usize>> {
        let (outer_count, run_bytes) = self.find_run(count);
        (outer_count == 0).then(|| self.offset..self.offset + run_bytes)
    }

    /// Stores `count` elements of `buffer` at the start of `output`, in row-major order, and advances `output`.
    pub(crate) fn gather(&self, count: &[u64], buffer: &[u8], output: &mut &mut [u8]) {
        self.visit_runs(count, |offset, length| {
            let run = output.split_off_mut(..length).expect("the output has room for all elements");
            run.copy_from_slice(&buffer[offset..][..length]);
        });
    }

    /// Fills `output` with the bytes from `start` on of the result of [`Self::gather`]. They may divide elements.
    pub(super) fn gather_range(&self, count: &[u64], buffer: &[u8], mut start: usize, mut output: &mut [u8]) {
        if let Some(range) = self.find_contiguous_range(count) {
            return output.copy_from_slice(&buffer[range][start..][..output.len()]);
        }
        // A slice is one index of the first dimension that has several. Only the first and the last can be partial.
        let dimension = count.iter().position(|&length| length > 1).expect("one element is contiguous");
        let slice_bytes = count[dimension + 1..].iter().product::<u64>() as usize * self.element_bytes;
        let mut count = Coordinates::from_slice(count);
        while !output.is_empty() {
            let offset = self.offset.wrapping_add_signed((start / slice_bytes) as isize * self.strides[dimension]);
            let (slices, skipped_bytes) = (Self { offset, ..self.clone() }, start % slice_bytes);
            let missing_bytes = output.len();
            if skipped_bytes == 0 && missing_bytes >= slice_bytes {
                count[dimension] = (missing_bytes / slice_bytes) as u64;
                slices.gather(&count, buffer, &mut output);
            } else {
                count[dimension] = 1;
                let (part, rest) = output.split_at_mut(missing_bytes.min(slice_bytes - skipped_bytes));
                slices.gather_range(&count, buffer, skipped_bytes, part);
                output = rest;
            }
            start += missing_bytes - output.len();
        }
    }

    pub(super) fn get_element_bytes(&self) -> usize {
        self.element_bytes
    }

    /// Stores the next `count` row-major elements of `input` in `buffer`.
    pub(crate) fn scatter(&self, count: &[u64], input: &mut ByteCursor<'_>, buffer: &mut [u8]) {
        self.visit_runs(count, |offset, length| input.copy_into(&mut buffer[offset..][..length]));
    }

    /// Sets `count` elements of `buffer` to repetitions of `pattern`.
    pub(crate) fn fill(&self, count: &[u64], pattern: &[u8], buffer: &mut [u8]) {
        self.visit_runs(count, |offset, length| {
            let (run, mut filled_bytes) = (&mut buffer[offset..][..length], pattern.len());
            run[..filled_bytes].copy_from_slice(pattern);
            while filled_bytes < length {
                run.copy_within(..filled_bytes.min(length - filled_bytes), filled_bytes);
                filled_bytes *= 2;
            }
        });
    }

    /// Appends the bytes of `count` elements as spans that start `address` later. The strides must be positive and descend.
    pub(super) fn append_spans(&self, count: &[u64], address: u64, spans: &mut Vec<StridedSpan>) {
        let (outer_count, run_bytes) = self.find_run(count);
        let mut span = StridedSpan::new_contiguous(address, run_bytes as u64);
        if let Some(dimension) = outer_count.checked_sub(1) {
            (span.stride, span.count) = (self.strides[dimension] as u64, count[dimension]);
        }
        visit_offsets(self.offset, &count[..outer_count.saturating_sub(1)], &self.strides, &mut |offset| {
            spans.push(StridedSpan { start: address + offset as u64, ..span });
        });
    }

    fn is_inside(&self, count: &[u64], buffer_bytes: usize) -> bool {
        let distances =
            || count.iter().zip(&self.strides).map(|(&count, &stride)| i128::from(count - 1) * stride as i128);
        let first = distances().filter(|distance| *distance < 0).fold(self.offset as i128, i128::saturating_add);
        let last = distances().filter(|distance| *distance > 0).fold(self.offset as i128, i128::saturating_add);
        self.strides.len() == count.len() && first >= 0 && last <= buffer_bytes as i128 - self.element_bytes as i128
    }

    /// Returns how many leading dimensions lie outside the longest contiguous run, and that run's length in bytes.
    fn find_run(&self, count: &[u64]) -> (usize, usize) {
        let (mut outer_count, mut run_bytes) = (count.len(), self.element_bytes);
        while outer_count > 0 && (count[outer_count - 1] == 1 || self.strides[outer_count - 1] == run_bytes as isize) {
            outer_count -= 1;
            run_bytes *= count[outer_count] as usize;
        }
        (outer_count, run_bytes)
    }

    pub(super) fn visit_runs(&self, count: &[u64], mut visit: impl FnMut(usize, usize)) {
        let (outer_count, run_bytes) = self.find_run(count);
        let (count, strides) = (&count[..outer_count], &self.strides[..]);
        // A constant length lets the compiler turn the copy of a transposed element into one move.
        match run_bytes {
            4 => visit_offsets(self.offset, count, strides, &mut |offset| visit(offset, 4)),
            8 => visit_offsets(self.offset, count, strides, &mut |offset| visit(offset, 8)),
            _ => visit_offsets(self.offset, count, strides, &mut |offset| visit(offset, run_bytes)),
        }
    }
}

/// Reads the concatenation of some buffers. Reading past their end panics.
pub(crate) struct ByteCursor<'a> {
    current: &'a [u8],
    later: &'a [Bytes],
}

impl<'a> ByteCursor<'a> {
    pub(crate) fn from_slice(bytes: &'a [u8]) -> Self {
        Self { current: bytes, later: &[] }
    }

    pub(crate) fn from_parts(parts: &'a [Bytes]) -> Self {
        Self { current: &parts[0], later: &parts[1..] }
    }

    pub(super) fn take_contiguous(&mut self, byte_count: usize) -> Cow<'a, [u8]> {
        self.current.split_off(..byte_count).map(Cow::Borrowed).unwrap_or_else(|| {
            let mut bytes = vec![0; byte_count];
            self.copy_across_parts(&mut bytes);
            bytes.into()
        })
    }

    #[inline(always)]
    fn copy_into(&mut self, output: &mut [u8]) {
        match self.current.split_off(..output.len()) {
            Some(bytes) => output.copy_from_slice(bytes),
            None => self.copy_across_parts(output),
        }
    }

    fn copy_across_parts(&mut self, mut output: &mut [u8]) {
        while output.len() > self.current.len() {
            let (filled, rest) = output.split_at_mut(self.current.len());
            filled.copy_from_slice(self.current);
            (output, *self) = (rest, Self::from_parts(self.later));
        }
        self.copy_into(output);
    }
}

/// Divides the concatenation of some buffers without a copy. Taking more than they have panics.
pub(crate) struct PartQueue(VecDeque<Bytes>);

impl PartQueue {
    pub(crate) fn new(parts: Vec<Bytes>) -> Self {
        Self(parts.into())
    }

    pub(crate) fn take_parts(&mut self, mut byte_count: usize) -> SmallVec<[Bytes; 2]> {
        let mut parts = SmallVec::<[Bytes; 2]>::new();
        while byte_count > 0 {
            let part = self.0.front_mut().expect("the queue has all the bytes that are taken");
            parts.push(part.split_to(byte_count.min(part.len())));
            byte_count -= parts[parts.len() - 1].len();
            self.0.pop_front_if(|part| part.is_empty());
        }
        parts
    }

    /// Copies the bytes if they are in several buffers.
    pub(crate) fn take_contiguous(&mut self, byte_count: usize) -> Bytes {
        let mut parts = self.take_parts(byte_count);
        if parts.len() == 1 { parts.remove(0) } else { parts.concat().into() }
    }

    pub(crate) fn take_rest(self) -> impl Iterator<Item = Bytes> {
        self.0.into_iter()
    }
}

/// Copies each run from its start in `input` to its position in `output`.
pub(super) fn copy_elements(
    runs: impl Iterator<Item = ElementRun>,
    element_bytes: usize,
    input: &[u8],
    output: &mut [u8],
) {
    for ElementRun { start, position, length } in runs {
        let (input, output) =
            (&input[start as usize * element_bytes..], &mut output[position as usize * element_bytes..]);
        copy_run(input, output, length as usize * element_bytes);
    }
}

/// Copies the first `run_bytes` of `input` to the start of `output`.
#[inline(always)]
pub(super) fn copy_run(input: &[u8], output: &mut [u8], run_bytes: usize) {
    // A constant length lets the compiler turn the copy of one element into one move.
    match run_bytes {
        4 => output[..4].copy_from_slice(&input[..4]),
        8 => output[..8].copy_from_slice(&input[..8]),
        _ => output[..run_bytes].copy_from_slice(&input[..run_bytes]),
    }
}

fn visit_offsets(offset: usize, count: &[u64], strides: &[isize], visit: &mut impl FnMut(usize)) {
    let get_offset = |index: u64| offset.wrapping_add_signed(index as isize * strides[0]);
    match count {
        [] => visit(offset),
        [length] => (0..*length).for_each(|index| visit(get_offset(index))),
        [length, inner @ ..] => {
            (0..*length).for_each(|index| visit_offsets(get_offset(index), inner, &strides[1..], visit))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn gather(layout: MemoryLayout, count: &[u64]) -> Result<Vec<u8>> {
        let buffer = Vec::from_iter(0..12);
        let strides = layout.resolve(count, 1, buffer.len())?;
        let mut output = vec![0; count.iter().product::<u64>() as usize];
        strides.gather(count, &buffer, &mut &mut output[..]);
        Ok(output)
    }

    #[test]
    fn gather_skips_halos_transposes_and_reverses() {
        assert_eq!(
            gather(MemoryLayout::Interior { shape: vec![3, 4], start: vec![1, 1] }, &[2, 2]).unwrap(),
            [5, 6, 9, 10]
        );
        assert_eq!(
            gather(MemoryLayout::Strided { offset: 0, strides: vec![1, 4] }, &[2, 3]).unwrap(),
            [0, 4, 8, 1, 5, 9]
        );
        assert_eq!(gather(MemoryLayout::Strided { offset: 2, strides: vec![0, -1] }, &[2, 2]).unwrap(), [2, 1, 2, 1]);
    }

    #[test]
    fn every_byte_range_of_a_gather_equals_that_part_of_the_whole() {
        let (buffer, count) = (Vec::from_iter(0..240), [3, 1, 2, 4]);
        for layout in [
            MemoryLayout::Interior { shape: vec![4, 1, 4, 5], start: vec![1, 0, 1, 1] },
            MemoryLayout::Interior { shape: vec![5, 1, 4, 4], start: vec![1, 0, 1, 0] },
            MemoryLayout::Strided { offset: 100, strides: vec![3, 7, -40, 9] },
        ] {
            let (strides, mut expected) = (layout.resolve(&count, 3, buffer.len()).unwrap(), [0; 72]);
            strides.gather(&count, &buffer, &mut &mut expected[..]);
            for (start, end) in (0..72).flat_map(|start| (start..=72).map(move |end| (start, end))) {
                let mut actual = vec![0; end - start];
                strides.gather_range(&count, &buffer, start, &mut actual);
                assert_eq!(actual, expected[start..end], "layout={layout:?} start={start}");
            }
        }
    }

    #[test]
    fn layouts_that_leave_the_buffer_are_refused() {
        assert!(gather(MemoryLayout::Dense, &[13]).is_err());
        assert!(gather(MemoryLayout::Interior { shape: vec![3, 4], start: vec![2, 1] }, &[2, 2]).is_err());
        assert!(gather(MemoryLayout::Strided { offset: 0, strides: vec![-1] }, &[2]).is_err());
        assert!(gather(MemoryLayout::Strided { offset: 0, strides: vec![isize::MAX] }, &[u64::MAX]).is_err());
    }
}
