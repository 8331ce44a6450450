//! The elements of a stored piece.

use std::ops::Range;
use std::sync::Arc;

use epochstore_client::{Coordinates, Selection};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::Hyperslab;
use super::box_tree::Intervals;
use super::flat_index::{compute_flat_index, split_flat_index};
use super::runs::RunList;

/// A non-empty set of elements, in ascending flat index.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(into = "StoredPattern", try_from = "StoredPattern")]
pub(crate) enum Pattern {
    Slab(Hyperslab),
    Runs(Arc<RunList>),
}

/// Each run is stored as its distance from the last, and its length.
#[derive(Serialize, Deserialize)]
enum StoredPattern {
    Slab(Hyperslab),
    Runs(Vec<(u64, u64)>),
    RepeatedRuns { runs: Vec<(u64, u64)>, period: u64, repeat_count: u64 },
}

impl From<Pattern> for StoredPattern {
    fn from(pattern: Pattern) -> Self {
        let RunList { ref runs, period, repeat_count, .. } = *match pattern {
            Pattern::Slab(slab) => return Self::Slab(slab),
            Pattern::Runs(list) => list,
        };
        let mut end = 0;
        let runs =
            runs.iter().map(|run| (run.start - std::mem::replace(&mut end, run.get_end()), run.length)).collect();
        if repeat_count == 1 { Self::Runs(runs) } else { Self::RepeatedRuns { runs, period, repeat_count } }
    }
}

impl TryFrom<StoredPattern> for Pattern {
    type Error = &'static str;

    fn try_from(stored: StoredPattern) -> Result<Self, Self::Error> {
        let (runs, period, repeat_count) = match stored {
            StoredPattern::Slab(slab) => return Ok(Self::Slab(slab)),
            StoredPattern::Runs(runs) => (runs, 1, 1),
            StoredPattern::RepeatedRuns { runs, period, repeat_count } => (runs, period, repeat_count),
        };
        let add_run =
            |end: u64, &(gap, length): &(u64, u64)| end.checked_add(gap)?.checked_add(length).filter(|_| length > 0);
        if runs.is_empty() || period == 0 || repeat_count == 0 || runs.iter().try_fold(0, add_run).is_none() {
            return Err("a list of runs is empty, has an empty run, or ends beyond 2^64");
        }
        let mut end = 0;
        let list = RunList::from_ranges(runs.into_iter().map(|(gap, length)| {
            end += gap + length;
            end - length..end
        }));
        Ok(Self::Runs(Arc::new(RunList { period, repeat_count, ..list })))
    }
}

impl Pattern {
    /// Calls `visit` with parts of the encoded pattern in `bytes` that have up to `run_count_max` runs each, and so takes no
    /// memory per run. Returns the count of its elements, or `None` unless it is valid for `shape`.
    pub(crate) fn visit_stored_parts(
        bytes: &[u8],
        shape: &[u64],
        run_count_max: usize,
        mut visit: impl FnMut(&Self),
    ) -> Option<u64> {
        fn take_item<T: DeserializeOwned>(bytes: &mut &[u8]) -> Option<T> {
            let (item, remainder) = postcard::take_from_bytes(bytes).ok()?;
            *bytes = remainder;
            Some(item)
        }
        let mut visit_valid = |part: Self| part.is_valid(shape).then(|| (visit(&part), part.get_element_count()).1);
        let mut runs_bytes = bytes;
        // The indexes of the variants of `StoredPattern`.
        let is_repeated = match take_item::<u32>(&mut runs_bytes)? {
            variant @ (1 | 2) => variant == 2,
            _ => return visit_valid(postcard::from_bytes(bytes).ok()?),
        };
        let run_count = take_item::<usize>(&mut runs_bytes).filter(|&run_count| run_count > 0)?;
        let (period, repeat_count) = if is_repeated {
            let mut remainder = runs_bytes;
            (0..run_count).try_for_each(|_| take_item::<(u64, u64)>(&mut remainder).map(drop))?;
            take_item(&mut remainder)?
        } else {
            (1, 1)
        };
        let (mut end, mut element_count) = (0u64, 0u64);
        for first in (0..run_count).step_by(run_count_max) {
            let runs = (0..run_count_max.min(run_count - first)).map(|_| take_item(&mut runs_bytes));
            let mut runs: Vec<(u64, u64)> = runs.collect::<Option<_>>()?;
            runs[0].0 = runs[0].0.checked_add(end)?;
            end = runs.iter().try_fold(0u64, |end, &(gap, length)| end.checked_add(gap)?.checked_add(length))?;
            let part = StoredPattern::RepeatedRuns { runs, period, repeat_count }.try_into().ok()?;
            element_count = element_count.checked_add(visit_valid(part)?)?;
        }
        Some(element_count)
    }

    pub(crate) fn get_element_count(&self) -> u64 {
        match self {
            Self::Slab(slab) => slab.get_element_count(),
            Self::Runs(list) => list.get_element_count(),
        }
    }

    /// Returns the element counts of a row and of a plane of the piece. Dimensions of length 1 do not count.
    pub(crate) fn count_row_and_plane_elements(&self) -> [u64; 2] {
        match self {
            Self::Slab(slab) => {
                let mut lengths = slab.count.iter().rev().filter(|&&length| length > 1);
                let row_length = lengths.next().copied().unwrap_or(1);
                [row_length, row_length * lengths.next().copied().unwrap_or(1)]
            }
            Self::Runs(list) => [list.get_element_count() / list.repeat_count, list.get_element_count()],
        }
    }

    /// Returns whether other pieces adjoin the planes, the rows and the columns of a box in a variable of `shape`.
    pub(crate) fn find_cut_dimensions(&self, shape: &[u64]) -> [bool; 3] {
        let mut is_cut = [false; 3];
        if let Self::Slab(slab) = self
            && slab.is_dense()
        {
            let lengths = slab.count.iter().zip(shape).rev().filter(|&(&length, _)| length > 1);
            for (index, (length, variable_length)) in lengths.enumerate() {
                is_cut[2usize.saturating_sub(index)] |= length < variable_length;
            }
        }
        is_cut
    }

    /// Returns whether the pattern is all the elements of a box.
    pub(crate) fn is_box(&self) -> bool {
        matches!(self, Self::Slab(slab) if slab.is_dense())
    }

    /// Returns the index of the element at `position` in a piece.
    pub(crate) fn get_index(&self, position: u64, shape: &[u64]) -> Coordinates {
        match self {
            Self::Slab(slab) => slab.get_index(&split_flat_index(position, &slab.count)),
            Self::Runs(list) => split_flat_index(list.get_flat_index(position), shape),
        }
    }

    pub(crate) fn get_memory_bytes(&self) -> usize {
        size_of::<Self>() + if let Self::Runs(list) = self { size_of_val(&list.runs[..]) } else { 0 }
    }

    /// Returns whether a decoded pattern is not empty and lies within `shape`. The other methods require that.
    pub(crate) fn is_valid(&self, shape: &[u64]) -> bool {
        match self {
            Self::Slab(slab) => slab.get_element_count() > 0 && slab.is_inside(shape),
            Self::Runs(list) => list.is_valid(shape),
        }
    }

    /// Returns the smallest box that contains the elements.
    pub(crate) fn compute_bounds(&self, shape: &[u64]) -> Selection {
        let (low, high) = match self {
            Self::Slab(slab) => return slab.get_box(),
            Self::Runs(list) => list.get_corners(shape),
        };
        Selection { count: low.iter().zip(&high).map(|(low, high)| high - low + 1).collect(), start: low }
    }

    /// Returns [`Self::compute_bounds`] in the form of a [`BoxTree`](super::BoxTree).
    pub(crate) fn list_intervals(&self, shape: &[u64]) -> Intervals {
        match self {
            Self::Slab(slab) => slab.list_intervals(),
            Self::Runs(_) => Hyperslab::from(self.compute_bounds(shape)).list_intervals(),
        }
    }

    /// Returns the distance at which the elements repeat along `dimension`, within the bounds.
    pub(super) fn find_period(&self, dimension: usize, shape: &[u64]) -> Option<u64> {
        match self {
            Self::Slab(slab) => Some(slab.step[dimension]),
            Self::Runs(list) => list.is_repeated_along(dimension, shape).then_some(1),
        }
    }
}

/// Merges the dense patterns that share a whole face. The multiset of elements stays the same.
pub(crate) fn coalesce_boxes(patterns: Vec<Pattern>) -> Vec<Pattern> {
    let (mut boxes, mut others) = (Vec::new(), Vec::new());
    for pattern in patterns {
        match pattern {
            Pattern::Slab(slab) if slab.is_dense() => boxes.push(slab.list_intervals()),
            other => others.push(other),
        }
    }
    // Each round merges along the last dimension and then rotates the dimensions, which end in their first order.
    for _ in 0..boxes.first().map_or(0, Intervals::len) {
        boxes.sort_unstable();
        boxes.dedup_by(|next, merged| {
            let last = next.len() - 1;
            let is_adjacent = next[..last] == merged[..last] && next[last].0 == merged[last].1;
            if is_adjacent {
                merged[last].1 = next[last].1;
            }
            is_adjacent
        });
        boxes.iter_mut().for_each(|intervals| intervals.rotate_right(1));
    }
    others.extend(boxes.into_iter().map(|intervals| {
        let (start, count) = intervals.into_iter().map(|(start, end)| (start, end - start)).unzip();
        Pattern::Slab(Selection { start, count }.into())
    }));
    others
}

impl Hyperslab {
    /// Returns the flat indexes from the first to the last element of this non-empty hyperslab.
    pub(super) fn get_flat_range(&self, shape: &[u64]) -> Range<u64> {
        let last = (0..shape.len()).map(|dimension| self.get_last_index(dimension));
        compute_flat_index(self.start.iter().copied(), shape)..compute_flat_index(last, shape) + 1
    }

    /// Returns the index of the element with `ordinals`.
    pub(super) fn get_index(&self, ordinals: &[u64]) -> Coordinates {
        ordinals
            .iter()
            .zip(&self.start)
            .zip(&self.step)
            .map(|((ordinal, start), step)| start + ordinal * step)
            .collect()
    }
}
