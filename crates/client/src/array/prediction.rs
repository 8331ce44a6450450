//! Recognizes sequential and regularly strided reads of arrays and files, and predicts the next ones. No I/O.

use std::ops::Range;

use epochstore_protocol::{Threshold, define_threshold};
use epochstore_stripe::BLOCK_BYTES;

use super::{Coordinates, Selection};

/// Upper bound of one prediction, unless it is a single read.
const PREDICTION_BYTES_MAX: Threshold<u64> = define_threshold!(4 << 20, 1024..=65_536);
/// A conservative sequence is predicted from its read with this number on.
const CONSERVATIVE_READ_COUNT_MIN: u64 = 4;
/// A larger read gains little, because its bytes cost more than its round trips.
const CONSERVATIVE_READ_BYTES_MAX: u64 = 2 << 20;
/// The multiple of its length so far by which a new eager sequence is read ahead, and the upper bound of that distance.
/// Ranks that read adjacent parts of a file each waste the sequential distance, so it is small.
const SEQUENTIAL_START: (u64, u64) = (8, 2 << 20);
const STRIDED_START: (u64, u64) = (64, 8 << 20);

/// How the distance of the predictions grows with a sequence. That distance is wasted when the sequence ends.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Ramp {
    /// Half of the sequence so far, up to 2 predictions.
    Conservative,
    /// A few MiB almost at once, then an eighth of the sequence so far, up to 12 predictions.
    Eager,
}

#[derive(Debug, PartialEq)]
enum Pattern {
    Unknown,
    /// In one dimension, each read starts at the end of the previous one. Their lengths may differ.
    Sequential,
    /// Disjoint boxes of one shape, whose starts differ by this, modulo 2^64.
    Strided(Coordinates),
}

/// Reads that follow a pattern. Offsets in it count the elements of the pattern.
pub(super) struct Sequence {
    pattern: Pattern,
    ramp: Ramp,
    first_read: Selection,
    /// The read that ends at `read_offset`.
    last_read: Selection,
    read_count: u64,
    element_count: u64,
    read_offset: u64,
    /// The end of the accepted predictions, at least `read_offset`.
    predicted_offset: u64,
}

/// Disjoint boxes that are expected to be read.
pub(super) struct Prediction {
    pub(super) selections: Vec<Selection>,
    pub(super) offsets: Range<u64>,
    pub(super) estimated_bytes: u64,
}

impl Sequence {
    /// Starts a sequence with a valid, non-empty `read`. Its distance from the last read of `previous` is the stride to try.
    pub(super) fn new(read: &Selection, previous: Option<&Self>, ramp: Ramp) -> Self {
        let is_apart = |other: &&Selection| other.count == read.count && count_common_elements(other, read) == 0;
        let pattern = match previous.map(|previous| &previous.last_read).filter(is_apart) {
            Some(other) => Pattern::Strided(compute_stride(other, read)),
            None => Pattern::Unknown,
        };
        let element_count = read.get_element_count();
        Self {
            pattern,
            ramp,
            first_read: read.clone(),
            last_read: read.clone(),
            read_count: 1,
            element_count,
            read_offset: element_count,
            predicted_offset: element_count,
        }
    }

    pub(super) fn get_read_offset(&self) -> u64 {
        self.read_offset
    }

    /// Makes an eager sequence conservative and withdraws its predictions. Returns whether it was eager.
    pub(super) fn end_eager_ramp(&mut self) -> bool {
        let was_eager = std::mem::replace(&mut self.ramp, Ramp::Conservative) == Ramp::Eager;
        if was_eager {
            self.predicted_offset = self.read_offset;
        }
        was_eager
    }

    /// Adds `read` and returns its offsets, if it is the next of the pattern or `is_predicted`. Concurrent reads, such as
    /// the kernel's of a mounted file, arrive in any order.
    pub(super) fn try_append(
        &mut self,
        read: &Selection,
        is_predicted: impl FnOnce(&Range<u64>) -> bool,
    ) -> Option<Range<u64>> {
        if self.read_count == 1 && read.start[..] == [self.last_read.start[0] + self.last_read.count[0]] {
            self.pattern = Pattern::Sequential;
        }
        let start = self.locate_read(read)?;
        let offsets = start..start.checked_add(read.get_element_count())?;
        if start != self.read_offset && !is_predicted(&offsets) {
            return None;
        }
        self.read_count += 1;
        self.element_count += read.get_element_count();
        if offsets.end > self.read_offset {
            self.last_read.clone_from(read);
            (self.read_offset, self.predicted_offset) = (offsets.end, self.predicted_offset.max(offsets.end));
        }
        Some(offsets)
    }

    /// Returns the next prediction inside `shape`, unless enough is predicted already. It overlaps no accepted one.
    pub(super) fn predict_reads(&self, shape: &[u64], element_bytes: u32) -> Option<Prediction> {
        let (read_length, element_bytes) = (self.last_read.get_element_count(), u64::from(element_bytes));
        let (read_bytes, history_bytes) = match self.pattern {
            Pattern::Unknown => return None,
            Pattern::Sequential => (read_length * element_bytes, self.element_count.saturating_mul(element_bytes)),
            Pattern::Strided(_) => {
                // Each of these reads may cost a checksum block.
                let read_bytes = (read_length * element_bytes).max(BLOCK_BYTES as u64);
                (read_bytes, self.read_count.saturating_mul(read_bytes))
            }
        };
        let distance_bytes = self.compute_distance(read_bytes, history_bytes);
        let read_count = (PREDICTION_BYTES_MAX.limit_size(distance_bytes / 2) / read_bytes).max(1);
        // Predictions consist of whole reads, so that reads of equal length do not straddle two.
        let lead_count = (self.predicted_offset - self.read_offset) / read_length;
        if lead_count + read_count > distance_bytes / read_bytes {
            return None;
        }
        let selections: Vec<Selection> = match &self.pattern {
            Pattern::Strided(stride) => (self.predicted_offset / read_length..)
                .take(read_count as usize)
                .map_while(|index| shift_selection(&self.first_read, stride, index))
                .take_while(|read| (0..shape.len()).all(|index| read.start[index] + read.count[index] <= shape[index]))
                .collect(),
            _ => {
                let start = self.first_read.start[0] + self.predicted_offset;
                vec![(start..start.saturating_add(read_count * read_length).min(shape[0]).max(start)).into()]
            }
        };
        let element_count: u64 = selections.iter().map(Selection::get_element_count).sum();
        let offsets = self.predicted_offset..self.predicted_offset + element_count;
        let estimated_bytes = element_count.div_ceil(read_length) * read_bytes;
        (element_count > 0).then_some(Prediction { selections, offsets, estimated_bytes })
    }

    /// Records that the last prediction, of `offsets`, is being fetched.
    pub(super) fn accept_prediction(&mut self, offsets: &Range<u64>) {
        assert_eq!(offsets.start, self.predicted_offset, "predictions are accepted in order");
        self.predicted_offset = offsets.end;
    }

    /// Returns the offset of `read`, if it is a part of the pattern.
    fn locate_read(&self, read: &Selection) -> Option<u64> {
        match &self.pattern {
            Pattern::Unknown => None,
            Pattern::Sequential => read.start[0].checked_sub(self.first_read.start[0]),
            Pattern::Strided(stride) => {
                let dimension = stride.iter().position(|&step| step != 0)?;
                let distance = read.start[dimension].abs_diff(self.first_read.start[dimension]);
                let index = distance / (stride[dimension] as i64).unsigned_abs();
                let is_member = shift_selection(&self.first_read, stride, index)? == *read;
                index.checked_mul(read.get_element_count()).filter(|_| is_member)
            }
        }
    }

    /// Returns how many bytes may be predicted beyond the last read.
    fn compute_distance(&self, read_bytes: u64, history_bytes: u64) -> u64 {
        let prediction_bytes = PREDICTION_BYTES_MAX.get_value();
        if self.ramp == Ramp::Conservative {
            let is_due = self.read_count >= CONSERVATIVE_READ_COUNT_MIN && read_bytes <= CONSERVATIVE_READ_BYTES_MAX;
            return if is_due { (history_bytes / 2).min(2 * prediction_bytes) } else { 0 };
        }
        let (factor, start_bytes) = if self.pattern == Pattern::Sequential { SEQUENTIAL_START } else { STRIDED_START };
        let ramp_bytes = (history_bytes - read_bytes).saturating_mul(factor).min(start_bytes);
        ramp_bytes.max(history_bytes / 8).min(12 * prediction_bytes)
    }
}

fn compute_stride(first: &Selection, second: &Selection) -> Coordinates {
    first.start.iter().zip(&second.start).map(|(first, second)| second.wrapping_sub(*first)).collect()
}

/// Returns `selection` moved by `step_count` strides, unless its start or its end would overflow.
fn shift_selection(selection: &Selection, stride: &[u64], step_count: u64) -> Option<Selection> {
    let (mut shifted, step_count) = (selection.clone(), i64::try_from(step_count).ok()?);
    for (dimension, start) in shifted.start.iter_mut().enumerate() {
        *start = start.checked_add_signed((stride[dimension] as i64).checked_mul(step_count)?)?;
        start.checked_add(selection.count[dimension])?;
    }
    Some(shifted)
}

/// Returns the size of the intersection of two valid selections of one array.
fn count_common_elements(left: &Selection, right: &Selection) -> u64 {
    let count_common = |dimension: usize| {
        let get_end = |selection: &Selection| selection.start[dimension] + selection.count[dimension];
        get_end(left).min(get_end(right)).saturating_sub(left.start[dimension].max(right.start[dimension]))
    };
    (0..left.start.len()).map(count_common).product()
}

#[cfg(test)]
mod tests {
    use super::Ramp::{Conservative, Eager};
    use super::*;

    /// Returns the count of reads that were not predicted entirely, and of predicted elements that were not read.
    fn replay_reads(ramp: Ramp, shape: &[u64], reads: impl IntoIterator<Item = Selection>) -> (usize, u64) {
        let (mut sequence, mut predicted) = (None::<Sequence>, Vec::<Selection>::new());
        let (mut miss_count, mut used_count) = (0, 0);
        for read in reads {
            let common_count: u64 = predicted.iter().map(|selection| count_common_elements(selection, &read)).sum();
            assert!(common_count <= read.get_element_count(), "predictions overlap in {read}");
            let is_predicted = common_count == read.get_element_count();
            miss_count += usize::from(!is_predicted);
            used_count += common_count;
            if sequence.as_mut().and_then(|sequence| sequence.try_append(&read, |_| is_predicted)).is_none() {
                sequence = Some(Sequence::new(&read, sequence.as_ref(), ramp));
            }
            let sequence = sequence.as_mut().unwrap();
            while let Some(prediction) = sequence.predict_reads(shape, 1) {
                sequence.accept_prediction(&prediction.offsets);
                predicted.extend(prediction.selections);
            }
        }
        (miss_count, predicted.iter().map(Selection::get_element_count).sum::<u64>() - used_count)
    }

    #[test]
    fn sequential_reads_are_predicted_with_bounded_waste() {
        for read_count in [3, 4, 16, 1000] {
            let reads = (0..read_count).map(|index| Selection::new(&[index * 47_008], &[47_008]));
            let (miss_count, wasted_count) = replay_reads(Conservative, &[u64::MAX], reads.clone());
            assert_eq!(miss_count as u64, CONSERVATIVE_READ_COUNT_MIN.min(read_count));
            assert!(wasted_count <= (read_count * 47_008 / 2).min(8 << 20), "read_count={read_count}");
            let (miss_count, wasted_count) = replay_reads(Eager, &[u64::MAX], reads);
            assert_eq!(miss_count, 2);
            assert!(wasted_count <= (read_count * 47_008 / 8).max(2 << 20), "read_count={read_count}");
        }
    }

    #[test]
    fn predictions_end_at_the_bounds_of_the_array() {
        let near_end = (0..50).map(|index| Selection::new(&[u64::MAX - 500 + index * 10], &[10]));
        assert_eq!(replay_reads(Conservative, &[u64::MAX], near_end), (4, 0));
        let columns = (0..100).map(|index| Selection::new(&[2, index * 3], &[5, 2]));
        assert_eq!(replay_reads(Conservative, &[7, 300], columns.clone()), (5, 0));
        assert_eq!(replay_reads(Eager, &[7, 300], columns.rev()), (3, 0));
        let past_end = (0..50).map(|index| Selection::new(&[index * 10], &[10]));
        assert_eq!(replay_reads(Eager, &[300], past_end), (22, 0));
    }

    #[test]
    fn reordered_reads_continue_their_sequence() {
        for stride in [4096, 100_000] {
            let indexes = (0..200).map(|index| if index < 4 { index } else { index ^ 3 });
            let reads = indexes.map(|index| Selection::new(&[index * stride], &[4096]));
            let (miss_count, wasted_count) = replay_reads(Eager, &[200 * stride], reads);
            assert!(miss_count <= 3 && wasted_count == 0, "stride={stride} miss_count={miss_count}");
        }
    }

    #[test]
    fn irregular_repeated_and_overlapping_reads_are_not_predicted() {
        for get_start in [|index| index * index * 100, |_| 7, |index| index * 3] {
            let reads = (0..50).map(|index: u64| Selection::new(&[get_start(index)], &[10]));
            assert_eq!([Conservative, Eager].map(|ramp| replay_reads(ramp, &[u64::MAX], reads.clone())), [(50, 0); 2]);
        }
    }
}
