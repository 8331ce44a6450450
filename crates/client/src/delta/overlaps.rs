//! Plans the changes of a multidimensional chunk so that they cut few boxes. N columns that are written over N rows cut
//! those into N^2 pieces, even if nothing remains of the rows.

use bytes::Bytes;
use epochstore_protocol::{ChunkBox, Span};

/// A box that this many others overlap costs the index little, however they cut it.
pub(super) const CUT_COUNT_MAX: usize = 8;

/// All changes of one chunk in one delta. A byte that is both punched and written is written.
#[derive(Default)]
pub(super) struct ChunkChanges {
    pub(super) punched: Vec<ChunkBox>,
    /// The parts of each written box, and their payload.
    pub(super) written: Vec<(Vec<ChunkBox>, Bytes)>,
}

impl ChunkChanges {
    /// Removes boxes of many parts that the others repeat. Backups of version 1 have each row that columns have replaced.
    pub(super) fn remove_repetitions(&mut self) {
        let (divided, whole) = self.written.drain(..).partition::<Vec<_>, _>(|(parts, _)| parts.len() > CUT_COUNT_MAX);
        let hulls = Vec::from_iter(divided.iter().filter_map(|(parts, _)| compute_hull(parts)));
        let mut is_repeated = vec![false; hulls.len()];
        visit_overlaps(&hulls, whole.iter().flat_map(|(parts, _)| parts).collect(), &mut |index, others| {
            is_repeated[index] = subtract_boxes(&hulls[index], others).is_empty();
        });
        let kept = divided.into_iter().zip(is_repeated).filter(|(_, is_repeated)| !is_repeated);
        self.written = whole.into_iter().chain(kept.map(|(written, _)| written)).collect();
    }

    pub(super) fn iter_boxes(&self) -> impl Iterator<Item = &ChunkBox> {
        self.punched.iter().chain(self.written.iter().flat_map(|(parts, _)| parts))
    }

    /// Returns boxes that remove all punched bytes from the disjoint `stored` boxes, and the overwritten ones where that
    /// spares the writes many cuts. They contain no unchanged byte.
    pub(super) fn plan_punches(&self, stored: &[ChunkBox]) -> Vec<ChunkBox> {
        let (mut punches, mut is_planned) = (Vec::new(), vec![false; stored.len()]);
        visit_overlaps(stored, self.iter_boxes().collect(), &mut |index, changed| {
            if changed.len() > CUT_COUNT_MAX {
                let unchanged = subtract_boxes(&stored[index], changed);
                // Otherwise the later state itself has that many pieces.
                if 2 * unchanged.len() < changed.len() {
                    punches.extend(subtract_boxes(&stored[index], &Vec::from_iter(&unchanged)));
                    is_planned[index] = true;
                }
            }
        });
        visit_overlaps(stored, self.punched.iter().collect(), &mut |index, punched| {
            if !is_planned[index] {
                punches.extend(punched.iter().filter_map(|bounds| bounds.intersect(&stored[index])));
            }
        });
        punches
    }
}

/// Returns the smallest box that contains `boxes`, which have one count of dimensions.
pub(super) fn compute_hull<'a>(boxes: impl IntoIterator<Item = &'a ChunkBox>) -> Option<ChunkBox> {
    let mut boxes = boxes.into_iter();
    let mut hull = boxes.next()?.clone();
    for bounds in boxes {
        hull.0.iter_mut().zip(&bounds.0).for_each(|(own, other)| *own = own.join(*other));
    }
    Some(hull)
}

fn subtract_boxes(bounds: &ChunkBox, holes: &[&ChunkBox]) -> Vec<ChunkBox> {
    if holes.iter().any(|hole| hole.intersect(bounds).as_ref() == Some(bounds)) {
        return Vec::new();
    }
    bounds.clone().subtract_holes(holes.iter().map(|hole| &hole.0[..]).collect())
}

/// Calls `visit` with the index of each of `boxes` that any of `others` overlap, and with those.
fn visit_overlaps(boxes: &[ChunkBox], others: Vec<&ChunkBox>, visit: &mut impl FnMut(usize, &[&ChunkBox])) {
    let mut indexes = Vec::from_iter(0..boxes.len());
    let mut stack = vec![(&mut indexes[..], others)];
    while let Some((indexes, mut others)) = stack.pop() {
        let Some(hull) = compute_hull(indexes.iter().map(|&index| &boxes[index])) else { continue };
        others.retain(|other| Span::are_overlapping(&hull.0, &other.0));
        match indexes {
            _ if others.is_empty() => {}
            [index] => visit(*index, &others),
            _ => {
                // The dimension in which the boxes are thinnest, relative to their hull, separates the halves best.
                let sum_lengths = |dimension: usize| {
                    let total: u64 = indexes.iter().map(|&index| u64::from(boxes[index].0[dimension].length)).sum();
                    total / u64::from(hull.0[dimension].length)
                };
                let dimension = (0..hull.0.len()).min_by_key(|&dimension| sum_lengths(dimension)).unwrap_or(0);
                let middle = indexes.len() / 2;
                indexes.select_nth_unstable_by_key(middle, |&index| boxes[index].0[dimension].start);
                let (lower, upper) = indexes.split_at_mut(middle);
                stack.extend([(lower, others.clone()), (upper, others)]);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use epochstore_protocol::compute_crc32c;

    use super::*;

    const LENGTH: u32 = 48;

    fn make_box([top, bottom]: [u32; 2], [left, right]: [u32; 2]) -> ChunkBox {
        ChunkBox([Span::from_bounds(top, bottom), Span::from_bounds(left, right)][..].into())
    }

    fn make_rows(stride: usize) -> Vec<ChunkBox> {
        (0..LENGTH).step_by(stride).map(|row| make_box([row, row + 1], [0, LENGTH])).collect()
    }

    fn make_columns(columns: impl Iterator<Item = u32>) -> Vec<ChunkBox> {
        columns.map(|column| make_box([0, LENGTH], [column, column + 1])).collect()
    }

    fn make_changes(punched: Vec<ChunkBox>, written: Vec<ChunkBox>) -> ChunkChanges {
        ChunkChanges { punched, written: written.into_iter().map(|bounds| (vec![bounds], Bytes::new())).collect() }
    }

    fn list_bytes<'a>(boxes: impl IntoIterator<Item = &'a ChunkBox>) -> BTreeSet<u32> {
        let (whole, mut bytes) = (make_box([0, LENGTH], [0, LENGTH]), BTreeSet::new());
        boxes.into_iter().for_each(|bounds| bounds.visit_runs(&whole, |run| bytes.extend(run.start..run.get_end())));
        bytes
    }

    #[test]
    fn crossed_boxes_are_punched_without_cuts() {
        let sort = |boxes| BTreeSet::from_iter(Vec::into_iter(boxes));
        let (rows, columns) = (make_rows(2), make_columns((0..LENGTH).step_by(2)));
        assert_eq!(sort(make_changes(vec![], make_columns(0..LENGTH)).plan_punches(&rows)), sort(rows.clone()));
        assert_eq!(make_changes(vec![], make_columns(4..40)).plan_punches(&rows).len(), rows.len());
        let changes = make_changes(rows.clone(), columns.clone());
        assert_eq!(sort(changes.plan_punches(&rows)), sort(rows));
        // A repeated restore finds the later state.
        assert_eq!(sort(changes.plan_punches(&columns)), sort(columns));
    }

    #[test]
    fn only_repeated_boxes_are_removed() {
        let mut changes = make_changes(vec![], make_columns(0..20));
        for (row, end) in [(0, 20), (1, 21)] {
            let parts = (0..end).map(|column| make_box([row, row + 1], [column, column + 1]));
            changes.written.push((parts.collect(), Bytes::new()));
        }
        changes.remove_repetitions();
        assert_eq!(changes.iter_boxes().count(), 20 + 21);
    }

    #[test]
    fn punches_remove_all_punched_bytes_and_no_unchanged_one() {
        for seed in 0..300u32 {
            let mut counter = 0u32;
            let mut draw = |end: u32| {
                counter += 1;
                compute_crc32c(&[seed, counter.wrapping_mul(0x9e37_79b9)].map(u32::to_le_bytes).concat()) % end
            };
            let mut draw_boxes = |count_max| {
                let count = draw(count_max);
                let mut draw_bounds = || {
                    let start = draw(LENGTH);
                    [start, start + 1 + draw(LENGTH - start)]
                };
                Vec::from_iter((0..count).map(|_| make_box(draw_bounds(), draw_bounds())))
            };
            let stored = subtract_boxes(&make_box([0, LENGTH], [0, LENGTH]), &Vec::from_iter(&draw_boxes(4)));
            let changes = make_changes(draw_boxes(20), draw_boxes(60));
            let punched_bytes = list_bytes(&changes.plan_punches(&stored));
            assert!(punched_bytes.is_subset(&list_bytes(changes.iter_boxes())), "{seed}");
            assert!(punched_bytes.is_superset(&(&list_bytes(&changes.punched) & &list_bytes(&stored))), "{seed}");
        }
    }
}
