//! Measures the union of patterns that have too many runs to hold at once, with one bit per element.

use epochstore_client::Selection;

use super::runs::ElementRun;
use super::transfer::visit_copies;
use super::{Hyperslab, Pattern, Target, Union};

/// The elements of one box of a variable that some pattern has.
pub(crate) struct CoverageBitmap {
    region: Selection,
    words: Vec<u64>,
}

impl CoverageBitmap {
    /// Divides a variable into empty bitmaps of up to `element_count_max` elements.
    pub(crate) fn iter_regions(shape: &[u64], element_count_max: u64) -> impl Iterator<Item = Self> + use<> {
        let slabs = Hyperslab::select_all(shape).iter_slabs(move |part| part.get_element_count() <= element_count_max);
        slabs.map(|slab| Self {
            region: slab.part.get_bounds(),
            words: vec![0; slab.part.get_element_count().div_ceil(64) as usize],
        })
    }

    pub(crate) fn add_pattern(&mut self, pattern: &Pattern, shape: &[u64]) {
        visit_copies(pattern, &Target::Slab(self.region.clone().into()), shape, |_, mut position, length| {
            let end = position + length;
            while position < end {
                let bit_count = (end - position).min(64 - position % 64);
                self.words[(position / 64) as usize] |= (u64::MAX >> (64 - bit_count)) << (position % 64);
                position += bit_count;
            }
        });
    }

    /// Adds this box's elements to `union`, and its first gap unless that has one.
    pub(crate) fn add_to_union(&self, union: &mut Union) {
        let covered_count: u64 = self.words.iter().map(|word| u64::from(word.count_ones())).sum();
        union.element_count += covered_count;
        let element_count = self.region.get_element_count();
        if union.gap.is_some() || covered_count == element_count {
            return;
        }
        let is_covered = |position: &u64| self.words[(position / 64) as usize] >> (position % 64) & 1 == 1;
        let start = (0..element_count).take_while(is_covered).count() as u64;
        let length = (start..element_count).take_while(|position| !is_covered(position)).count() as u64;
        let gap = union.gap.insert(ElementRun { start, position: 0, length }.convert_to_box(&self.region.count));
        gap.start.iter_mut().zip(&self.region.start).for_each(|(start, origin)| *start += origin);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use epochstore_protocol::encode;
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::super::measure_union;
    use super::super::runs::RunList;
    use super::*;

    #[test]
    fn bitmaps_of_divided_lists_measure_the_same_union() {
        let shape = [3, 7, 50];
        let whole = Hyperslab::select_all(&shape).get_bounds();
        for seed in 0..200 {
            let mut random = StdRng::seed_from_u64(seed);
            let mut patterns = vec![Pattern::Slab(Selection::new(&[0, 0, 0], &[3, 1 + seed % 3, 50]).into())];
            for _ in 0..random.random_range(1..12) {
                let (period, probability) = ([350, 1050][random.random_range(0..2)], random.random_range(0.2..0.99));
                let is_selected = Vec::from_iter((0..period).map(|_| random.random_bool(probability)));
                let indexes = (0..1050).filter(|&index| is_selected[index as usize % period]);
                let list = RunList::from_ranges(indexes.map(|index| index..index + 1)).factor_repetitions(&shape);
                patterns.push(Pattern::Runs(Arc::new(list)));
            }
            let mut union = Union::default();
            for mut bitmap in CoverageBitmap::iter_regions(&shape, random.random_range(30..1500)) {
                for pattern in &patterns {
                    let add_part = |part: &Pattern| bitmap.add_pattern(part, &shape);
                    let element_count = Pattern::visit_stored_parts(&encode(pattern), &shape, 5, add_part);
                    assert_eq!(element_count, Some(pattern.get_element_count()), "seed={seed}");
                }
                bitmap.add_to_union(&mut union);
            }
            let expected = measure_union(&patterns, &shape, whole.clone());
            assert_eq!((union.element_count, union.gap.is_some()), (expected.element_count, expected.gap.is_some()));
            let gap_count = union.gap.map_or(0, |gap| measure_union(&patterns, &shape, gap).element_count);
            assert_eq!(gap_count, 0, "seed={seed}");
        }
    }
}
