//! A map from disjoint byte ranges to values.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ExtentMap<T> {
    /// From the start of each range to its end and value.
    extents: BTreeMap<u64, (u64, T)>,
}

impl<T> Default for ExtentMap<T> {
    fn default() -> Self {
        Self { extents: BTreeMap::new() }
    }
}

impl<T: Copy> ExtentMap<T> {
    /// Sets the value of a non-empty range, replacing what it overlaps.
    pub(crate) fn insert(&mut self, range: Range<u64>, value: T) {
        while let Some((&start, extent)) = self.extents.range_mut(..range.end).next_back()
            && extent.0 > range.start
        {
            let (end, old_value) = *extent;
            if start < range.start {
                extent.0 = range.start;
            } else {
                self.extents.remove(&start);
            }
            if end > range.end {
                self.extents.insert(range.end, (end, old_value));
            }
        }
        self.extents.insert(range.start, (range.end, value));
    }

    /// Iterates in ascending order over the parts of `range` that have a value.
    pub(crate) fn iter_overlaps(&self, range: Range<u64>) -> impl Iterator<Item = (Range<u64>, T)> {
        let first_start = self.extents.range(..=range.start).next_back().map_or(range.start, |(&start, _)| start);
        let extents = self.extents.range(first_start..range.end);
        let clipped = extents.map(move |(&start, &(end, value))| (start.max(range.start)..end.min(range.end), value));
        clipped.filter(|(overlap, _)| !overlap.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn map_equals_a_value_per_byte(
            inserts in prop::collection::vec((0..40usize, 1..20usize), 0..20),
            (start, length) in (0..40usize, 1..20usize),
        ) {
            let (mut map, mut expected) = (ExtentMap::default(), [None; 60]);
            for (value, (start, length)) in inserts.into_iter().enumerate() {
                map.insert(start as u64..(start + length) as u64, value);
                expected[start..start + length].fill(Some(value));
            }
            let mut actual = vec![None; length];
            for (range, value) in map.iter_overlaps(start as u64..(start + length) as u64) {
                for offset in range {
                    prop_assert_eq!(actual[offset as usize - start].replace(value), None);
                }
            }
            prop_assert_eq!(&actual[..], &expected[start..start + length]);
        }
    }
}
