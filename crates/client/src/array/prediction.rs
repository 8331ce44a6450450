//! Recognizes sequential and regularly strided reads, and predicts the next ones. No I/O.

use super::{Coordinates, Selection};

/// A sequence is predicted from its read with this number on.
const READ_COUNT_MIN: u64 = 4;
/// Upper bounds of one prediction. Two are outstanding at most.
const PREDICTION_BYTES_MAX: u64 = 4 << 20;
const PREDICTION_READ_COUNT_MAX: u64 = 128;
/// One prediction is at most the sequence so far divided by this, which bounds what is wasted when the sequence ends.
const HISTORY_DIVISOR: u64 = 4;

#[derive(Debug, PartialEq)]
enum Pattern {
    Unknown,
    /// In one dimension, each read starts at the end of the previous one. Their lengths may differ.
    Sequential,
    /// Disjoint boxes of one shape, whose starts differ by this, modulo 2^64.
    Strided(Coordinates),
}

/// Reads that follow a pattern. Offsets in it count the elements of its reads.
#[derive(Debug)]
pub(super) struct Sequence {
    pattern: Pattern,
    last_read: Selection,
    read_count: u64,
    read_offset: u64,
    /// The end of the predictions, at least `read_offset`.
    predicted_offset: u64,
}

/// Disjoint boxes that are expected to be read.
pub(super) struct Prediction {
    pub(super) selections: Vec<Selection>,
    /// The offset in the sequence from which they are no longer needed.
    pub(super) end_offset: u64,
}

impl Sequence {
    /// Starts a sequence with a valid, non-empty `read`. Its distance from the last read of `previous` is the stride to try.
    pub(super) fn new(read: &Selection, previous: Option<&Self>) -> Self {
        let is_apart = |other: &&Selection| other.count == read.count && count_common_elements(other, read) == 0;
        let pattern = match previous.map(|previous| &previous.last_read).filter(is_apart) {
            Some(other) => Pattern::Strided(compute_stride(other, read)),
            None => Pattern::Unknown,
        };
        let read_offset = read.get_element_count();
        Self { pattern, last_read: read.clone(), read_count: 1, read_offset, predicted_offset: read_offset }
    }

    pub(super) fn get_read_offset(&self) -> u64 {
        self.read_offset
    }

    /// Appends `read` if it continues the sequence, and returns whether it does.
    pub(super) fn try_append(&mut self, read: &Selection) -> bool {
        let last = &self.last_read;
        let is_adjacent = read.start[..] == [last.start[0] + last.count[0]];
        match &self.pattern {
            pattern if is_adjacent && (self.read_count == 1 || *pattern == Pattern::Sequential) => {
                self.pattern = Pattern::Sequential
            }
            Pattern::Strided(stride) if read.count == last.count && *stride == compute_stride(last, read) => {}
            _ => return false,
        }
        self.last_read.clone_from(read);
        self.read_count += 1;
        self.read_offset += read.get_element_count();
        self.predicted_offset = self.predicted_offset.max(self.read_offset);
        true
    }

    /// Returns the next prediction inside `shape`, unless enough is predicted already. It overlaps no earlier one.
    pub(super) fn predict_reads(&mut self, shape: &[u64], element_bytes: u32) -> Option<Prediction> {
        let (last, lead) = (&self.last_read, self.predicted_offset - self.read_offset);
        // The mean is the exact length if all are equal, so that no such read straddles two predictions.
        let read_length = self.read_offset / self.read_count;
        let read_count = (PREDICTION_BYTES_MAX / u64::from(element_bytes) / read_length)
            .min(PREDICTION_READ_COUNT_MAX)
            .min(self.read_count / HISTORY_DIVISOR);
        if self.read_count < READ_COUNT_MIN || read_count == 0 || lead > read_count * read_length {
            return None;
        }
        let selections: Vec<Selection> = match &self.pattern {
            Pattern::Unknown => return None,
            Pattern::Sequential => {
                let start = last.start[0] + last.count[0] + lead;
                vec![(start..start.saturating_add(read_count * read_length).min(shape[0])).into()]
            }
            Pattern::Strided(stride) => (1..=read_count)
                .map_while(|index| shift_selection(last, stride, lead / read_length + index, shape))
                .collect(),
        };
        let element_count: u64 = selections.iter().map(Selection::get_element_count).sum();
        self.predicted_offset += element_count;
        (element_count > 0).then_some(Prediction { selections, end_offset: self.predicted_offset })
    }
}

fn compute_stride(first: &Selection, second: &Selection) -> Coordinates {
    first.start.iter().zip(&second.start).map(|(first, second)| second.wrapping_sub(*first)).collect()
}

/// Returns `selection` moved by `step_count` strides, if that is inside `shape`.
fn shift_selection(selection: &Selection, stride: &[u64], step_count: u64, shape: &[u64]) -> Option<Selection> {
    let mut shifted = selection.clone();
    for (dimension, start) in shifted.start.iter_mut().enumerate() {
        *start = start.checked_add_signed((stride[dimension] as i64).checked_mul(step_count as i64)?)?;
        start.checked_add(selection.count[dimension]).filter(|&end| end <= shape[dimension])?;
    }
    Some(shifted)
}

/// Returns the size of the intersection of two valid selections of one array.
pub(super) fn count_common_elements(left: &Selection, right: &Selection) -> u64 {
    let count_common = |dimension: usize| {
        let get_end = |selection: &Selection| selection.start[dimension] + selection.count[dimension];
        get_end(left).min(get_end(right)).saturating_sub(left.start[dimension].max(right.start[dimension]))
    };
    (0..left.start.len()).map(count_common).product()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the count of reads that were not predicted entirely, and of predicted elements that were not read.
    fn replay_reads(shape: &[u64], reads: impl IntoIterator<Item = Selection>) -> (usize, u64) {
        let (mut sequence, mut predicted) = (None::<Sequence>, Vec::<Selection>::new());
        let (mut miss_count, mut used_count) = (0, 0);
        for read in reads {
            let common_count: u64 = predicted.iter().map(|selection| count_common_elements(selection, &read)).sum();
            assert!(common_count <= read.get_element_count(), "predictions overlap in {read}");
            miss_count += usize::from(common_count < read.get_element_count());
            used_count += common_count;
            if !sequence.as_mut().is_some_and(|sequence| sequence.try_append(&read)) {
                sequence = Some(Sequence::new(&read, sequence.as_ref()));
            }
            let prediction = sequence.as_mut().unwrap().predict_reads(shape, 1);
            predicted.extend(prediction.into_iter().flat_map(|prediction| prediction.selections));
        }
        (miss_count, predicted.iter().map(Selection::get_element_count).sum::<u64>() - used_count)
    }

    #[test]
    fn sequential_reads_are_predicted_with_bounded_waste() {
        for read_count in [3, 4, 16, 1000] {
            let reads = (0..read_count).map(|index| Selection::new(&[index * 47_008], &[47_008]));
            let (miss_count, wasted_count) = replay_reads(&[u64::MAX], reads);
            assert_eq!(miss_count as u64, READ_COUNT_MIN.min(read_count));
            assert!(wasted_count <= (read_count * 47_008 / 2).min(2 * PREDICTION_BYTES_MAX), "read_count={read_count}");
        }
    }

    #[test]
    fn predictions_end_at_the_bounds_of_the_array() {
        let near_end = (0..50).map(|index| Selection::new(&[u64::MAX - 500 + index * 10], &[10]));
        assert_eq!(replay_reads(&[u64::MAX], near_end), (4, 0));
        let columns = (0..100).map(|index| Selection::new(&[2, index * 3], &[5, 2]));
        assert_eq!(replay_reads(&[7, 300], columns.clone()), (5, 0));
        assert_eq!(replay_reads(&[7, 300], columns.rev()), (5, 0));
    }

    #[test]
    fn irregular_repeated_and_overlapping_reads_are_not_predicted() {
        for get_start in [|index| index * index * 100, |_| 7, |index| index * 3] {
            let reads = (0..50).map(|index: u64| Selection::new(&[get_start(index)], &[10]));
            assert_eq!(replay_reads(&[u64::MAX], reads), (50, 0));
        }
    }
}
