//! The elements of a stored piece.

use std::ops::Range;
use std::sync::Arc;

use epochstore_client::{Coordinates, Selection};
use serde::{Deserialize, Serialize};

use super::Hyperslab;

/// A non-empty set of elements, in ascending flat index.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Pattern {
    Slab(Hyperslab),
    Runs(Arc<RunList>),
}

/// Elements with consecutive flat indexes, which are also consecutive in a buffer or a piece.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ElementRun {
    pub(super) start: u64,
    /// The index of the first element in the buffer or the piece.
    pub(super) position: u64,
    pub(super) length: u64,
}

/// Ascending, disjoint runs whose positions have no gaps. Each is stored as its distance from the last, and its length.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(into = "Vec<(u64, u64)>", try_from = "Vec<(u64, u64)>")]
pub(crate) struct RunList(pub(super) Vec<ElementRun>);

impl ElementRun {
    pub(super) fn get_end(self) -> u64 {
        self.start + self.length
    }
}

impl RunList {
    /// Merges the adjacent ones of the ascending, disjoint `ranges`.
    pub(super) fn from_ranges(ranges: impl Iterator<Item = Range<u64>>) -> Self {
        let (mut runs, mut position) = (Vec::<ElementRun>::new(), 0);
        for Range { start, end } in ranges {
            match runs.last_mut() {
                Some(last) if last.get_end() == start => last.length += end - start,
                _ => runs.push(ElementRun { start, position, length: end - start }),
            }
            position += end - start;
        }
        Self(runs)
    }

    /// Returns the runs that overlap a non-empty range of flat indexes.
    pub(super) fn find_overlapping(&self, range: Range<u64>) -> &[ElementRun] {
        let later = &self.0[self.0.partition_point(|run| run.get_end() <= range.start)..];
        &later[..later.partition_point(|run| run.start < range.end)]
    }
}

impl From<RunList> for Vec<(u64, u64)> {
    fn from(list: RunList) -> Self {
        let mut end = 0;
        list.0.iter().map(|run| (run.start - std::mem::replace(&mut end, run.get_end()), run.length)).collect()
    }
}

impl TryFrom<Vec<(u64, u64)>> for RunList {
    type Error = &'static str;

    fn try_from(stored: Vec<(u64, u64)>) -> Result<Self, Self::Error> {
        let add_run = |end: u64, &(gap, length): &(u64, u64)| end.checked_add(gap)?.checked_add(length);
        if stored.is_empty() || stored.iter().any(|run| run.1 == 0) || stored.iter().try_fold(0, add_run).is_none() {
            return Err("a list of runs is empty, has an empty run, or ends beyond 2^64");
        }
        let mut end = 0;
        Ok(Self::from_ranges(stored.into_iter().map(|(gap, length)| {
            end += gap + length;
            end - length..end
        })))
    }
}

impl Pattern {
    pub(crate) fn get_element_count(&self) -> u64 {
        match self {
            Self::Slab(slab) => slab.get_element_count(),
            Self::Runs(list) => list.0.last().map_or(0, |run| run.position + run.length),
        }
    }

    /// Returns whether the pattern is all the elements of a box.
    pub(crate) fn is_box(&self) -> bool {
        matches!(self, Self::Slab(slab) if slab.is_dense())
    }

    pub(crate) fn get_first_index(&self, shape: &[u64]) -> Coordinates {
        match self {
            Self::Slab(slab) => slab.start.clone(),
            Self::Runs(list) => split_flat_index(list.0[0].start, shape),
        }
    }

    pub(crate) fn get_memory_bytes(&self) -> usize {
        size_of::<Self>() + if let Self::Runs(list) = self { size_of_val(&list.0[..]) } else { 0 }
    }

    /// Returns whether a decoded pattern is not empty and lies within `shape`. The other methods require that.
    pub(crate) fn is_valid(&self, shape: &[u64]) -> bool {
        match self {
            Self::Slab(slab) => slab.get_element_count() > 0 && slab.is_inside(shape),
            Self::Runs(list) => count_elements(shape) >= list.0.last().map(|run| run.get_end()),
        }
    }

    /// Returns the smallest box that contains the elements.
    pub(super) fn compute_bounds(&self, shape: &[u64]) -> Selection {
        let list = match self {
            Self::Slab(slab) => return slab.get_box(),
            Self::Runs(list) => list,
        };
        let (mut low, mut high) = (Coordinates::from_slice(shape), Coordinates::from_elem(0, shape.len()));
        for run in &list.0 {
            let (first, last) = (split_flat_index(run.start, shape), split_flat_index(run.get_end() - 1, shape));
            // Once the run crosses an index of one dimension, it touches both ends of the later ones.
            let mut has_wrapped = false;
            for (dimension, &length) in shape.iter().enumerate() {
                let (first, last) = if has_wrapped { (0, length - 1) } else { (first[dimension], last[dimension]) };
                low[dimension] = low[dimension].min(first);
                high[dimension] = high[dimension].max(last);
                has_wrapped |= first != last;
            }
        }
        Selection { count: low.iter().zip(&high).map(|(low, high)| high - low + 1).collect(), start: low }
    }
}

/// Returns `None` if the variable is too large for flat indexes.
pub(super) fn count_elements(shape: &[u64]) -> Option<u64> {
    shape.iter().try_fold(1u64, |product, &length| product.checked_mul(length))
}

pub(super) fn compute_flat_index(index: impl Iterator<Item = u64>, shape: &[u64]) -> u64 {
    index.zip(shape).fold(0, |flat_index, (index, length)| flat_index * length + index)
}

/// Reverses [`compute_flat_index`]. The element count of `shape` maps to the end of the first dimension.
pub(super) fn split_flat_index(mut flat_index: u64, shape: &[u64]) -> Coordinates {
    let mut index = Coordinates::from_elem(0, shape.len());
    for dimension in (1..shape.len()).rev() {
        (flat_index, index[dimension]) = (flat_index / shape[dimension], flat_index % shape[dimension]);
    }
    if let Some(first) = index.first_mut() {
        *first = flat_index;
    }
    index
}

impl Hyperslab {
    /// Returns the flat indexes from the first to the last element of this non-empty hyperslab.
    pub(super) fn get_flat_range(&self, shape: &[u64]) -> Range<u64> {
        let last = (0..shape.len()).map(|dimension| self.get_last_index(dimension));
        compute_flat_index(self.start.iter().copied(), shape)..compute_flat_index(last, shape) + 1
    }

    /// Visits, row by row, the elements of this hyperslab that have a flat index in `range`.
    pub(super) fn visit_overlap(&self, shape: &[u64], mut range: Range<u64>, mut visit: impl FnMut(ElementRun)) {
        let Some(last) = shape.len().checked_sub(1) else {
            return visit(ElementRun { start: 0, position: 0, length: 1 });
        };
        let (start, count, step) = (self.start[last], self.count[last], self.step[last]);
        while !range.is_empty() {
            let index = split_flat_index(range.start, shape);
            let row_start = range.start - index[last];
            let end_column = shape[last].min(range.end - row_start);
            range.start = row_start + end_column;
            let row = (0..last).try_fold(0, |row, dimension| {
                Some(row * self.count[dimension] + self.find_ordinal(dimension, index[dimension])?)
            });
            let Some(row) = row else { continue };
            let count_before = |column: u64| column.saturating_sub(start).div_ceil(step).min(count);
            let ordinals = count_before(index[last])..count_before(end_column);
            let length = if step == 1 { ordinals.end - ordinals.start } else { 1 };
            for ordinal in ordinals.step_by(length.max(1) as usize) {
                visit(ElementRun {
                    start: row_start + start + ordinal * step,
                    position: row * count + ordinal,
                    length,
                });
            }
        }
    }

    /// Returns how many selected indexes of `dimension` precede `index`, if that is selected.
    fn find_ordinal(&self, dimension: usize, index: u64) -> Option<u64> {
        let (distance, step) = (index.checked_sub(self.start[dimension])?, self.step[dimension]);
        (distance % step == 0 && distance / step < self.count[dimension]).then_some(distance / step)
    }
}
