//! Measures the union of patterns that may overlap or leave gaps. The work follows boxes and runs, not elements.

use std::ops::Range;

use epochstore_client::{Coordinates, Selection};
use epochstore_protocol::{Threshold, define_threshold};
use num_integer::gcd;

use super::box_tree::Interval;
use super::runs::ElementRun;
use super::transfer::{intersect_slabs, visit_copies};
use super::{Hyperslab, Pattern, Target, do_boxes_overlap};

/// Upper bound of the runs that are sorted at once.
const SORTED_RUN_COUNT_MAX: Threshold<u64> = define_threshold!(1 << 20, 4..=64);

/// How much of a variable some patterns cover.
#[derive(Clone, Debug, Default)]
pub(crate) struct Union {
    pub(crate) element_count: u64,
    /// A box with no covered element, if there is one.
    pub(crate) gap: Option<Selection>,
}

/// A dimension, and the first index of the second part.
type Cut = (usize, u64);

/// Splits the box `whole` of a variable until each part has only dense patterns, or few enough runs to sort. Of a part
/// in which all patterns are periodic, only one period is measured.
pub(crate) fn measure_union(patterns: &[Pattern], shape: &[u64], whole: Selection) -> Union {
    let mut union = Union::default();
    let bounds = Vec::from_iter(patterns.iter().map(|pattern| pattern.compute_bounds(shape)));
    // Each has a region, the patterns that may overlap it, and the count of equal regions that it stands for.
    let mut stack = Vec::new();
    stack.extend((whole.get_element_count() > 0).then(|| (whole, Vec::from_iter(0..patterns.len()), 1u64)));
    while let Some((region, mut indexes, weight)) = stack.pop() {
        indexes.retain(|&index| do_boxes_overlap(&bounds[index], &region));
        let extent = Hyperslab::from(region.clone()).list_intervals();
        let iter_pattern_cuts = |&index: &usize| {
            iter_cuts(&bounds[index], &extent, move |dimension| patterns[index].find_period(dimension, shape))
        };
        let selected = || indexes.iter().map(|&index| &patterns[index]);
        if indexes.iter().any(|index| patterns[*index].is_box() && iter_pattern_cuts(index).next().is_none()) {
            union.add_elements(region.get_element_count(), weight);
            continue;
        }
        if selected().all(Pattern::is_box) {
            union.add_boxes(indexes.iter().map(|&index| &bounds[index]).collect(), &extent, weight);
            continue;
        }
        let mut cut = choose_cut(indexes.iter().flat_map(iter_pattern_cuts), &extent);
        let find_common_period = |dimension: usize| {
            let period = selected().try_fold(1u64, |common, pattern| {
                let period = pattern.find_period(dimension, shape)?;
                (common / gcd(common, period)).checked_mul(period)
            })?;
            (region.count[dimension] / period > 1).then_some((dimension, period))
        };
        if cut.is_none()
            && let Some((dimension, period)) = (0..shape.len()).find_map(find_common_period)
        {
            let period_count = region.count[dimension] / period;
            let (mut first, remainder) = split_box(region, (dimension, extent[dimension].0 + period_count * period));
            first.count[dimension] = period;
            stack.extend((remainder.count[dimension] > 0).then(|| (remainder, indexes.clone(), weight)));
            stack.push((first, indexes, weight.saturating_mul(period_count)));
            continue;
        }
        if cut.is_none() {
            let slab = Hyperslab::from(region.clone());
            let run_count = selected().map(|pattern| estimate_runs(pattern, &slab, shape)).fold(0, u64::saturating_add);
            if run_count == 0 {
                union.gap.get_or_insert(region);
                continue;
            }
            if SORTED_RUN_COUNT_MAX.is_exceeded_by(run_count) || region.get_element_count() > isize::MAX as u64 {
                let dimension = region.count.iter().position(|&count| count > 1);
                cut = dimension.map(|dimension| (dimension, region.start[dimension] + region.count[dimension] / 2));
            }
        }
        match cut {
            Some(cut) => {
                let (first, second) = split_box(region, cut);
                stack.extend([(second, indexes.clone(), weight), (first, indexes, weight)]);
            }
            None => union.add_runs(selected(), &region, shape, weight),
        }
    }
    union
}

/// Returns whether other patterns have all elements at `positions` of a piece of `pattern`. `find_others` returns those
/// that overlap a box.
pub(crate) fn is_covered(
    pattern: &Pattern,
    positions: Range<u64>,
    shape: &[u64],
    find_others: impl Fn(&[Interval]) -> Vec<Pattern>,
) -> bool {
    let is_box_covered = |region: Selection| {
        let mut patterns = find_others(&Hyperslab::from(region.clone()).list_intervals());
        let other_count = measure_union(&patterns, shape, region.clone()).element_count;
        patterns.push(pattern.clone());
        other_count < u64::MAX && measure_union(&patterns, shape, region).element_count == other_count
    };
    // One element settles most cases. At the golden ratio, it is rarely in a halo.
    let sample =
        pattern.get_index(positions.start + ((positions.end - positions.start) as f64 * 0.618_034) as u64, shape);
    let sample = Hyperslab::from(Selection { start: sample, count: Coordinates::from_elem(1, shape.len()) });
    let (others, sample, mut has_sample) = (find_others(&sample.list_intervals()), Target::Slab(sample), false);
    others.iter().for_each(|other| visit_copies(other, &sample, shape, |_, _, _| has_sample = true));
    if !has_sample {
        return false;
    }
    let (first, last) = (pattern.get_index(positions.start, shape), pattern.get_index(positions.end - 1, shape));
    list_boxes_between(&first, &last, pattern.compute_bounds(shape)).into_iter().all(is_box_covered)
}

/// Returns the elements of `bounds` from `first` to `last`, in row-major order, as boxes.
fn list_boxes_between(first: &[u64], last: &[u64], bounds: Selection) -> Vec<Selection> {
    let (mut boxes, mut stack) = (Vec::new(), vec![bounds]);
    while let Some(region) = stack.pop() {
        let high =
            Coordinates::from_iter(region.start.iter().zip(&region.count).map(|(start, count)| start + count - 1));
        if *first <= *region.start && *high <= *last {
            boxes.push(region);
        } else if *first <= *high && *region.start <= *last {
            let mut cuts = (0..high.len()).flat_map(|dimension| {
                [first[dimension], first[dimension] + 1, last[dimension], last[dimension] + 1]
                    .map(|index| (dimension, index))
            });
            let cut = cuts.find(|&(dimension, index)| region.start[dimension] < index && index <= high[dimension]);
            stack.extend(<[_; 2]>::from(split_box(region, cut.expect("an end of the range is inside the region"))));
        }
    }
    boxes
}

/// Iterates over the cuts of `extent` at which a pattern with `bounds` starts or stops being periodic.
fn iter_cuts(
    bounds: &Selection,
    extent: &[Interval],
    find_period: impl Fn(usize) -> Option<u64>,
) -> impl Iterator<Item = Cut> {
    let periods = (0..extent.len()).filter_map(move |dimension| Some((dimension, find_period(dimension)?)));
    let faces = periods.flat_map(|(dimension, period)| {
        let (start, end) = (bounds.start[dimension], bounds.start[dimension] + bounds.count[dimension]);
        [(dimension, start.saturating_sub(period - 1)), (dimension, end.saturating_add(period - 1))]
    });
    faces.filter(|&(dimension, index)| extent[dimension].0 < index && index < extent[dimension].1)
}

/// Returns the cut that is nearest to the middle of `extent`.
fn choose_cut(cuts: impl Iterator<Item = Cut>, extent: &[Interval]) -> Option<Cut> {
    cuts.max_by_key(|&(dimension, index)| {
        let (start, end) = extent[dimension];
        // The bits of positive floats have the order of their values.
        ((index - start).min(end - index) as f64 / (end - start) as f64).to_bits()
    })
}

fn split_box(region: Selection, (dimension, index): Cut) -> (Selection, Selection) {
    let (mut first, mut second) = (region.clone(), region);
    first.count[dimension] = index - first.start[dimension];
    second.start[dimension] = index;
    second.count[dimension] -= first.count[dimension];
    (first, second)
}

/// Returns an estimate of the runs that `pattern` has in `region`, which is zero only if there are none.
fn estimate_runs(pattern: &Pattern, region: &Hyperslab, shape: &[u64]) -> u64 {
    match pattern {
        Pattern::Slab(slab) => intersect_slabs(slab, region).map_or(0, |(common, _)| common.get_element_count()),
        Pattern::Runs(list) => {
            let range = region.get_flat_range(shape);
            list.iter_repetitions(range.clone()).map(|runs| runs.count_overlapping(range.clone()) as u64).sum()
        }
    }
}

/// Returns the parts of the ascending, disjoint `intervals` that are in none of `removed`.
fn subtract_intervals(intervals: &[Interval], mut removed: Vec<Interval>) -> Vec<Interval> {
    removed.sort_unstable();
    let (mut remaining, mut removed, mut removed_end) = (Vec::new(), removed.into_iter().peekable(), 0);
    for &(start, end) in intervals {
        while let Some((next_start, next_end)) = removed.next_if(|next| next.0 < end) {
            remaining.extend(Some((start.max(removed_end), next_start)).filter(|part| part.0 < part.1));
            removed_end = removed_end.max(next_end);
        }
        remaining.extend((removed_end < end).then_some((start.max(removed_end), end)));
    }
    remaining
}

fn sum_lengths(intervals: &[Interval]) -> u64 {
    intervals.iter().map(|(start, end)| end - start).sum()
}

impl Union {
    fn add_elements(&mut self, element_count: u64, weight: u64) {
        self.element_count = self.element_count.saturating_add(element_count.saturating_mul(weight));
    }

    /// Chan's algorithm for Klee's measure problem. A cell is the product of a set of indexes in each dimension. A box that
    /// spans it in all dimensions but one is subtracted from that one's set, so boxes that cross cause no cuts.
    fn add_boxes(&mut self, boxes: Vec<&Selection>, extent: &[Interval], weight: u64) {
        let mut stack = vec![(Vec::from_iter(extent.iter().map(|&interval| vec![interval])), boxes)];
        while let Some((mut cell, mut boxes)) = stack.pop() {
            let Some(extent) = find_extent(&cell) else { continue };
            let mut removed = vec![Vec::new(); cell.len()];
            boxes.retain(|dense| {
                let (mut partial_count, mut partial_dimension) = (0, 0);
                let get_interval =
                    |dimension: usize| (dense.start[dimension], dense.start[dimension] + dense.count[dimension]);
                for (dimension, &(cell_start, cell_end)) in extent.iter().enumerate() {
                    let (start, end) = get_interval(dimension);
                    if start >= cell_end || end <= cell_start {
                        return false;
                    } else if start > cell_start || end < cell_end {
                        (partial_count, partial_dimension) = (partial_count + 1, dimension);
                    }
                }
                removed[partial_dimension].extend((partial_count <= 1).then(|| get_interval(partial_dimension)));
                partial_count > 1
            });
            for (dimension, removed) in removed.into_iter().enumerate().filter(|(_, removed)| !removed.is_empty()) {
                let remaining = subtract_intervals(&cell[dimension], removed);
                let mut lengths = Vec::from_iter(cell.iter().map(|intervals| sum_lengths(intervals)));
                lengths[dimension] -= sum_lengths(&remaining);
                self.add_elements(lengths.into_iter().fold(1, u64::saturating_mul), weight);
                cell[dimension] = remaining;
            }
            let Some(extent) = find_extent(&cell) else { continue };
            if boxes.is_empty() {
                let (start, count) =
                    cell.iter().map(|intervals| (intervals[0].0, sum_lengths(&intervals[..1]))).unzip();
                self.gap.get_or_insert(Selection { start, count });
                continue;
            }
            // Without a cut, each box contains or misses the smaller cell, so that the next pass removes it.
            if let Some((dimension, index)) =
                choose_cut(boxes.iter().flat_map(|dense| iter_cuts(dense, &extent, |_| Some(1))), &extent)
            {
                let mut second = cell.clone();
                second[dimension] = subtract_intervals(&cell[dimension], vec![(0, index)]);
                cell[dimension] = subtract_intervals(&cell[dimension], vec![(index, u64::MAX)]);
                stack.push((second, boxes.clone()));
            }
            stack.push((cell, boxes));
        }
    }

    fn add_runs<'a>(
        &mut self,
        patterns: impl Iterator<Item = &'a Pattern>,
        region: &Selection,
        shape: &[u64],
        weight: u64,
    ) {
        let (target, mut covered) = (Target::Slab(region.clone().into()), Vec::new());
        for pattern in patterns {
            visit_copies(pattern, &target, shape, |_, position, length| covered.push((position, position + length)));
        }
        let gaps = subtract_intervals(&[(0, region.get_element_count())], covered);
        self.add_elements(region.get_element_count() - sum_lengths(&gaps), weight);
        if let (None, Some(&(start, end))) = (&self.gap, gaps.first()) {
            let gap =
                self.gap.insert(ElementRun { start, position: 0, length: end - start }.convert_to_box(&region.count));
            gap.start.iter_mut().zip(&region.start).for_each(|(start, origin)| *start += origin);
        }
    }
}

/// Returns the bounds of a cell, unless it is empty.
fn find_extent(cell: &[Vec<Interval>]) -> Option<Vec<Interval>> {
    cell.iter().map(|intervals| Some((intervals.first()?.0, intervals.last()?.1))).collect()
}
