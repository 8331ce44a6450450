//! A small superset of the elements of some patterns, by which readers choose the writers to ask.

use epochstore_client::Selection;
use num_integer::gcd;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::box_tree::{BoxArray, Interval, Intervals};
use super::{Hyperslab, Pattern};

/// A bounding box that also records a period in each dimension, so that it tells interleaved writers apart.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Hull(SmallVec<[PeriodicInterval; 4]>);

/// The indexes from `start` up to `start + length` that lie in the first `block` of each `period`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct PeriodicInterval {
    start: u64,
    length: u64,
    period: u64,
    block: u64,
}

impl PeriodicInterval {
    fn get_end(self) -> u64 {
        self.start.saturating_add(self.length)
    }

    /// Returns false only if none of the indexes from `first` to `last`, `step` apart, is in the interval.
    fn may_contain_any(self, first: u64, last: u64, step: u64) -> bool {
        let skipped_count = self.start.saturating_sub(first).div_ceil(step);
        let (low, high) = (first.saturating_add(skipped_count.saturating_mul(step)), (last + 1).min(self.get_end()));
        if low >= high || self.block >= self.period {
            return low < high;
        }
        let (phase, common_period) = ((low - self.start) % self.period, gcd(step, self.period));
        let residue = (i128::from(first) - i128::from(self.start)).rem_euclid(common_period.into());
        (phase < self.block || self.period - phase < high - low) && residue < self.block.into()
    }
}

impl Hull {
    /// Returns the hull of at least one pattern.
    pub(crate) fn enclose_patterns<'a>(patterns: impl Iterator<Item = &'a Pattern>, shape: &[u64]) -> Self {
        let convert_pattern = |pattern: &Pattern| match pattern {
            Pattern::Slab(slab) => slab.clone(),
            Pattern::Runs(_) => pattern.compute_bounds(shape).into(),
        };
        Self::enclose_slabs(&Vec::from_iter(patterns.map(convert_pattern)))
    }

    /// Returns the hull of at least one valid hull.
    pub(crate) fn enclose_hulls<'a>(hulls: impl ExactSizeIterator<Item = &'a Self>) -> Self {
        let indexes = 0..hulls.len() as u32;
        Self::from_intervals(&BoxArray::from_iter(hulls.map(Self::list_intervals)).enclose_boxes(indexes))
    }

    pub(crate) fn from_intervals(intervals: &[Interval]) -> Self {
        Self(
            intervals
                .iter()
                .map(|&(start, end)| PeriodicInterval { start, length: end - start, period: 1, block: 1 })
                .collect(),
        )
    }

    /// Returns the element count of a hull that [`Self::enclose_patterns`] has returned.
    pub(crate) fn count_elements(&self) -> u64 {
        let count_indexes = |&PeriodicInterval { length, period, block, .. }| {
            length / period * block + u64::min(block, length % period)
        };
        self.0.iter().map(count_indexes).fold(1, u64::saturating_mul)
    }

    fn enclose_slabs(slabs: &[Hyperslab]) -> Self {
        let enclose_dimension = |dimension: usize| {
            let start = slabs.iter().fold(u64::MAX, |start, slab| start.min(slab.start[dimension]));
            let mut interval = PeriodicInterval { start, length: 0, period: 0, block: 1 };
            for slab in slabs {
                interval.length = interval.length.max(slab.get_last_index(dimension) + 1 - start);
                interval.period = gcd(interval.period, slab.start[dimension] - start);
                match slab.step[dimension] {
                    1 => interval.block = interval.block.max(slab.count[dimension]),
                    step => interval.period = gcd(interval.period, step),
                }
            }
            if interval.block >= interval.period {
                PeriodicInterval { period: 1, block: 1, ..interval }
            } else {
                interval
            }
        };
        Self((0..slabs[0].start.len()).map(enclose_dimension).collect())
    }

    /// Returns whether a decoded hull is not empty and lies within `shape`.
    pub(crate) fn is_valid(&self, shape: &[u64]) -> bool {
        let is_inside = |(interval, &length): (&PeriodicInterval, &u64)| {
            interval.length > 0 && length.checked_sub(interval.length) >= Some(interval.start)
        };
        self.0.len() == shape.len() && self.0.iter().zip(shape).all(is_inside)
    }

    /// Returns false only if the hull has no element of the valid, non-empty `slab`.
    pub(crate) fn may_intersect(&self, slab: &Hyperslab) -> bool {
        self.0.iter().zip(0..slab.start.len()).all(|(interval, dimension)| {
            interval.may_contain_any(slab.start[dimension], slab.get_last_index(dimension), slab.step[dimension])
        })
    }

    pub(crate) fn get_box(&self) -> Selection {
        let (start, count) = self.0.iter().map(|interval| (interval.start, interval.length)).unzip();
        Selection { start, count }
    }

    pub(crate) fn list_intervals(&self) -> Intervals {
        self.0.iter().map(|interval| (interval.start, interval.get_end())).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stepped_selection_matches_dense_intervals_exactly_and_misses_no_periodic_one() {
        for (start, length, period, block) in [(5, 1, 1, 1), (5, 3, 1, 1), (3, 14, 6, 2), (2, 17, 4, 1)] {
            let interval = PeriodicInterval { start, length, period, block };
            let is_member = |index| (start..start + length).contains(&index) && (index - start) % period < block;
            for (first, step) in (0..24).flat_map(|first| (1..12).map(move |step| (first, step))) {
                for count in 1..6 {
                    let expected = (0..count).any(|ordinal| is_member(first + ordinal * step));
                    if expected || period == 1 {
                        let actual = interval.may_contain_any(first, first + (count - 1) * step, step);
                        assert_eq!(actual, expected, "{interval:?} first={first} step={step} count={count}");
                    }
                }
            }
        }
    }
}
