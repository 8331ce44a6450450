//! Lists of runs of flat indexes, and their intersections with each other and with hyperslabs.

use std::hash::{Hash, Hasher};
use std::ops::Range;
use std::sync::OnceLock;

use epochstore_client::Coordinates;

use super::Hyperslab;
use super::flat_index::{compute_flat_index, count_elements, split_flat_index};

/// Elements with consecutive flat indexes, which are also consecutive in a buffer or a piece.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ElementRun {
    pub(super) start: u64,
    /// The index of the first element in the buffer or the piece.
    pub(super) position: u64,
    pub(super) length: u64,
}

/// Ascending, disjoint runs whose positions have no gaps, `repeat_count` times.
///
/// If they repeat, `period` is the element count of some last dimensions, a plane. `runs` then lie in one plane, and the
/// planes form a box. So the cells of a mesh are listed once for all levels.
#[derive(Debug)]
pub(crate) struct RunList {
    pub(super) runs: Vec<ElementRun>,
    pub(super) period: u64,
    pub(super) repeat_count: u64,
    /// The shape of the first call of [`Self::get_corners`], and its result.
    pub(super) corners: OnceLock<(Coordinates, (Coordinates, Coordinates))>,
}

impl PartialEq for RunList {
    fn eq(&self, other: &Self) -> bool {
        (self.period, self.repeat_count, &self.runs) == (other.period, other.repeat_count, &other.runs)
    }
}

impl Eq for RunList {}

impl Hash for RunList {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.runs.len(), self.runs[0].start, self.runs[self.runs.len() / 2].start).hash(state);
    }
}

/// Runs in the order of their starts, to each of which `start_offset` and `position_offset` are added.
#[derive(Clone, Copy)]
pub(super) struct SortedRuns<'a> {
    runs: &'a [ElementRun],
    start_offset: u64,
    position_offset: u64,
    /// The length of the longest run if any overlap, and otherwise 0.
    overlap_length: u64,
}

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
        Self { runs, period: 1, repeat_count: 1, corners: OnceLock::new() }
    }

    /// Returns the same elements as repetitions of the smallest possible plane of `shape`.
    pub(super) fn factor_repetitions(self, shape: &[u64]) -> Self {
        let (first, last) = (self.runs[0].start, self.runs[self.runs.len() - 1].get_end() - 1);
        let factor_plane = |period: u64| {
            let plane_end = (first / period + 1) * period;
            let in_plane = self.runs.iter().take_while(|run| run.start < plane_end);
            let plane = Self::from_ranges(in_plane.map(|run| run.start..run.get_end().min(plane_end)));
            let list = Self { period, repeat_count: last / period - first / period + 1, ..plane };
            let is_equal = list.repeat_count > 1
                && list.get_element_count() == self.get_element_count()
                && list.is_valid(shape)
                && Self::from_ranges(list.iter_runs().map(|run| run.start..run.get_end())) == self;
            is_equal.then_some(list)
        };
        iter_plane_sizes(shape).find_map(factor_plane).unwrap_or(self)
    }

    pub(super) fn get_element_count(&self) -> u64 {
        self.count_plane_elements().saturating_mul(self.repeat_count)
    }

    /// Returns whether a decoded list lies within `shape`, and repeats as the type's description requires.
    pub(super) fn is_valid(&self, shape: &[u64]) -> bool {
        let (first, end) = (self.runs[0].start, self.runs[self.runs.len() - 1].get_end());
        let shift = u128::from(self.repeat_count - 1) * u128::from(self.period);
        if count_elements(shape).is_none_or(|element_count| u128::from(end) + shift > element_count.into()) {
            return false;
        }
        let count_box_planes = || {
            let (low, high) = (split_flat_index(first, shape), split_flat_index(first + shift as u64, shape));
            low.iter().zip(high).map(|(&low, high)| (high + 1).saturating_sub(low)).product::<u64>()
        };
        self.repeat_count == 1
            || iter_plane_sizes(shape).any(|size| size == self.period)
                && first / self.period == (end - 1) / self.period
                && count_box_planes() == self.repeat_count
    }

    /// Returns whether every index of `dimension` within the bounds has the same elements.
    pub(super) fn is_repeated_along(&self, dimension: usize, shape: &[u64]) -> bool {
        self.repeat_count > 1 && shape[dimension + 1..].iter().product::<u64>() >= self.period
    }

    /// Returns the flat index of the element at `position`.
    pub(super) fn get_flat_index(&self, position: u64) -> u64 {
        let (repetition, position) = (position / self.count_plane_elements(), position % self.count_plane_elements());
        let run = self.runs[self.runs.partition_point(|run| run.position <= position) - 1];
        run.start + (position - run.position) + repetition * self.period
    }

    pub(super) fn has_element(&self, flat_index: u64) -> bool {
        let repetition = (flat_index.saturating_sub(self.runs[0].start) / self.period).min(self.repeat_count - 1);
        let flat_index = flat_index - repetition * self.period;
        let earlier = &self.runs[..self.runs.partition_point(|run| run.start <= flat_index)];
        earlier.last().is_some_and(|run| flat_index < run.get_end())
    }

    pub(super) fn iter_runs(&self) -> impl Iterator<Item = ElementRun> {
        self.iter_repetitions(0..u64::MAX).flat_map(SortedRuns::iter_runs)
    }

    /// Iterates over the repetitions that reach into a non-empty range of flat indexes.
    pub(super) fn iter_repetitions(&self, range: Range<u64>) -> impl Iterator<Item = SortedRuns<'_>> {
        let (first, last) = (self.runs[0].start, self.runs[self.runs.len() - 1].get_end() - 1);
        let end = range.end.saturating_sub(first).div_ceil(self.period).min(self.repeat_count);
        (range.start.saturating_sub(last).div_ceil(self.period)..end).map(|repetition| SortedRuns {
            start_offset: repetition * self.period,
            position_offset: repetition * self.count_plane_elements(),
            ..SortedRuns::new(&self.runs, 0)
        })
    }

    /// Returns the lowest and the highest index of each dimension.
    pub(super) fn get_corners(&self, shape: &[u64]) -> (Coordinates, Coordinates) {
        let (cached_shape, corners) = self.corners.get_or_init(|| (shape.into(), self.compute_corners(shape)));
        if **cached_shape == *shape { corners.clone() } else { self.compute_corners(shape) }
    }

    fn compute_corners(&self, shape: &[u64]) -> (Coordinates, Coordinates) {
        let (mut low, mut high) = (Coordinates::from_slice(shape), Coordinates::from_elem(0, shape.len()));
        let (row_length, mut remaining) = (shape.last().copied().unwrap_or(1), &self.runs[..]);
        while let Some(run) = remaining.first() {
            // Of the runs that start in one row, only the first start and the last end matter.
            let row_end = (run.start / row_length + 1) * row_length;
            let row;
            (row, remaining) = remaining.split_at(count_leading(remaining, |run| run.start < row_end));
            let (first, last) =
                (split_flat_index(run.start, shape), split_flat_index(row[row.len() - 1].get_end() - 1, shape));
            // Once a run crosses an index of one dimension, it touches both ends of the later ones.
            let mut has_wrapped = false;
            for (dimension, &length) in shape.iter().enumerate() {
                let (first, last) = if has_wrapped { (0, length - 1) } else { (first[dimension], last[dimension]) };
                low[dimension] = low[dimension].min(first);
                high[dimension] = high[dimension].max(last);
                has_wrapped |= first != last;
            }
        }
        let last = split_flat_index(self.get_flat_index(self.get_element_count() - 1), shape);
        (low, high.iter().zip(last).map(|(&high, last)| high.max(last)).collect())
    }

    fn count_plane_elements(&self) -> u64 {
        self.runs.last().map_or(0, |run| run.position + run.length)
    }
}

/// Iterates over the element counts of the last dimension, the last two, and so on, but not over that of all.
fn iter_plane_sizes(shape: &[u64]) -> impl Iterator<Item = u64> {
    (1..shape.len()).rev().map(|dimension| shape[dimension..].iter().product())
}

/// Like `partition_point`, in a time that is logarithmic in the result.
fn count_leading(runs: &[ElementRun], is_leading: impl Fn(&ElementRun) -> bool) -> usize {
    let mut end = 1;
    while runs.get(end - 1).is_some_and(&is_leading) {
        end *= 2;
    }
    end / 2 + runs[end / 2..runs.len().min(end - 1)].partition_point(is_leading)
}

impl<'a> SortedRuns<'a> {
    pub(super) fn new(runs: &'a [ElementRun], overlap_length: u64) -> Self {
        Self { runs, start_offset: 0, position_offset: 0, overlap_length }
    }

    /// Returns the count of the disjoint runs that overlap `range`.
    pub(super) fn count_overlapping(mut self, range: Range<u64>) -> usize {
        self.skip_to(range.start);
        self.runs.partition_point(|run| run.start + self.start_offset < range.end)
    }

    /// Calls `visit(position here, position in other, length)` for the elements in common with the disjoint `other`.
    /// Each side skips to the next run of the other, so the time follows the shorter one.
    pub(super) fn intersect_runs(mut self, mut other: Self, mut visit: impl FnMut(u64, u64, u64)) {
        while let Some(run) = self.iter_runs().next() {
            other.skip_to(run.start);
            let Some(next) = other.iter_runs().next() else { return };
            for common in other.iter_runs().take_while(|common| common.start < run.get_end()) {
                let (start, end) = (run.start.max(common.start), run.get_end().min(common.get_end()));
                visit(run.position + (start - run.start), common.position + (start - common.start), end - start);
            }
            self.runs = &self.runs[1..];
            self.skip_to(next.start);
        }
    }

    /// Like [`Self::intersect_runs`], for the rows of `slab`. No visited run spans two rows.
    pub(super) fn intersect_slab(mut self, slab: &Hyperslab, shape: &[u64], mut visit: impl FnMut(u64, u64, u64)) {
        let (count, step) = (slab.count.last().copied().unwrap_or(1), slab.step.last().copied().unwrap_or(1));
        let mut row_end = 0;
        while let Some(next) = self.iter_runs().next()
            && let Some((row_start, row_position)) = find_row(slab, shape, next.start.max(row_end))
        {
            row_end = row_start + (count - 1) * step + 1;
            self.skip_to(row_start);
            for run in self.iter_runs().take_while(|run| run.start < row_end) {
                let (start, end) = (run.start.max(row_start), run.get_end().min(row_end));
                if step > 1 {
                    for ordinal in (start - row_start).div_ceil(step)..end.saturating_sub(row_start).div_ceil(step) {
                        visit(run.position + (row_start + ordinal * step - run.start), row_position + ordinal, 1);
                    }
                } else if start < end {
                    visit(run.position + (start - run.start), row_position + (start - row_start), end - start);
                }
            }
            self.skip_to(row_end);
        }
    }

    fn iter_runs(self) -> impl Iterator<Item = ElementRun> {
        self.runs.iter().map(move |run| ElementRun {
            start: run.start + self.start_offset,
            position: run.position + self.position_offset,
            length: run.length,
        })
    }

    /// Drops leading runs that end at or before `flat_index`: all such runs, unless some overlap.
    fn skip_to(&mut self, flat_index: u64) {
        let end = flat_index.saturating_sub(self.start_offset);
        let has_ended = |run: &ElementRun| run.start.saturating_add(run.length.max(self.overlap_length)) <= end;
        self.runs = &self.runs[count_leading(self.runs, has_ended)..];
    }
}

/// Returns the flat index and the position of the start of the first row of `slab` that ends after `flat_index`.
fn find_row(slab: &Hyperslab, shape: &[u64], flat_index: u64) -> Option<(u64, u64)> {
    let mut ordinals = Coordinates::from_elem(0, shape.len());
    for (dimension, index) in split_flat_index(flat_index, shape).into_iter().enumerate() {
        let ordinal = index.saturating_sub(slab.start[dimension]).div_ceil(slab.step[dimension]);
        if ordinal >= slab.count[dimension] {
            let carry = (0..dimension).rfind(|&outer| ordinals[outer] + 1 < slab.count[outer])?;
            ordinals[carry] += 1;
            ordinals[carry + 1..].fill(0);
            break;
        }
        if dimension + 1 < shape.len() {
            ordinals[dimension] = ordinal;
        }
        if slab.start[dimension] + ordinal * slab.step[dimension] > index {
            break;
        }
    }
    let start = compute_flat_index(slab.get_index(&ordinals).into_iter(), shape);
    Some((start, compute_flat_index(ordinals.into_iter(), &slab.count)))
}
