//! Measures the union of patterns that may overlap or leave gaps.

use epochstore_client::Selection;
use epochstore_protocol::{Threshold, define_threshold};

use super::pattern::ElementRun;
use super::transfer::{intersect_slabs, list_copies};
use super::{Hyperslab, Pattern, Target, do_boxes_overlap};

/// Upper bound of the runs that are sorted at once.
const SORTED_RUN_COUNT_MAX: Threshold<u64> = define_threshold!(1 << 22, 4..=64);

/// How much of a variable some patterns cover.
#[derive(Clone, Debug, Default)]
pub(crate) struct Union {
    pub(crate) element_count: u64,
    /// A box with no covered element, if there is one.
    pub(crate) gap: Option<Selection>,
}

/// Splits the box `whole` of a variable until each part is inside one dense pattern, or has few enough runs to sort.
pub(crate) fn measure_union(patterns: &[Pattern], shape: &[u64], whole: Selection) -> Union {
    let mut union = Union::default();
    let bounds = Vec::from_iter(patterns.iter().map(|pattern| pattern.compute_bounds(shape)));
    let mut stack = Vec::from_iter((whole.get_element_count() > 0).then(|| (whole, Vec::from_iter(0..patterns.len()))));
    while let Some((region, mut indexes)) = stack.pop() {
        indexes.retain(|&index| do_boxes_overlap(&bounds[index], &region));
        let dense_boxes = || indexes.iter().filter(|&&index| patterns[index].is_box()).map(|&index| &bounds[index]);
        let selected = || indexes.iter().map(|&index| &patterns[index]);
        if dense_boxes().any(|dense| iter_cuts(dense, &region).next().is_none()) {
            union.element_count = union.element_count.saturating_add(region.get_element_count());
            continue;
        }
        let measure_balance = |&(dimension, length): &(usize, u64)| {
            (u128::from(length.min(region.count[dimension] - length)) << 32) / u128::from(region.count[dimension])
        };
        let mut cut = dense_boxes().flat_map(|dense| iter_cuts(dense, &region)).max_by_key(measure_balance);
        if cut.is_none() {
            let run_count =
                selected().map(|pattern| estimate_runs(pattern, &region, shape)).fold(0, u64::saturating_add);
            if run_count == 0 {
                union.gap.get_or_insert(region);
                continue;
            }
            if SORTED_RUN_COUNT_MAX.is_exceeded_by(run_count) || region.get_element_count() > isize::MAX as u64 {
                let dimension = region.count.iter().position(|&count| count > 1);
                cut = dimension.map(|dimension| (dimension, region.count[dimension] / 2));
            }
        }
        let Some((dimension, length)) = cut else {
            union.add_runs(selected(), &region, shape);
            continue;
        };
        let (mut first, mut second) = (region.clone(), region);
        first.count[dimension] = length;
        second.start[dimension] += length;
        second.count[dimension] -= length;
        stack.extend([(second, indexes.clone()), (first, indexes)]);
    }
    union
}

/// Iterates over the faces of `dense` that cut `region`, each as a dimension and a distance from the region's start.
fn iter_cuts(dense: &Selection, region: &Selection) -> impl Iterator<Item = (usize, u64)> {
    (0..region.start.len()).flat_map(move |dimension| {
        let faces = [dense.start[dimension], dense.start[dimension] + dense.count[dimension]];
        let cuts = faces.into_iter().map(move |face| (dimension, face.saturating_sub(region.start[dimension])));
        cuts.filter(move |(_, length)| (1..region.count[dimension]).contains(length))
    })
}

/// Returns an estimate of the runs that `pattern` has in `region`, which is zero only if there are none.
fn estimate_runs(pattern: &Pattern, region: &Selection, shape: &[u64]) -> u64 {
    let region = Hyperslab::from(region.clone());
    match pattern {
        Pattern::Slab(slab) => intersect_slabs(slab, &region).map_or(0, |(common, _)| common.get_element_count()),
        Pattern::Runs(list) => list.find_overlapping(region.get_flat_range(shape)).len() as u64,
    }
}

impl Union {
    fn add_runs<'a>(&mut self, patterns: impl Iterator<Item = &'a Pattern>, region: &Selection, shape: &[u64]) {
        let target = Target::Slab(region.clone().into());
        let copies = patterns.flat_map(|pattern| list_copies(pattern, &target, shape));
        let mut ranges = Vec::from_iter(copies.map(|copy| (copy.position, copy.position + copy.length)));
        ranges.sort_unstable();
        ranges.push((region.get_element_count(), region.get_element_count()));
        let mut covered_end = 0;
        for (start, end) in ranges {
            if start > covered_end && self.gap.is_none() {
                let run = ElementRun { start: covered_end, position: 0, length: start - covered_end };
                let gap = self.gap.insert(run.convert_to_box(&region.count));
                gap.start.iter_mut().zip(&region.start).for_each(|(start, origin)| *start += origin);
            }
            self.element_count = self.element_count.saturating_add(end.saturating_sub(start.max(covered_end)));
            covered_end = covered_end.max(end);
        }
    }
}
