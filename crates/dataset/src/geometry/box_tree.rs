//! A static bounding volume hierarchy, which finds the boxes that overlap a query in logarithmic time.

use epochstore_protocol::{Threshold, define_threshold};
use smallvec::SmallVec;

use super::Hyperslab;

const LEAF_BOX_COUNT_MAX: Threshold<usize> = define_threshold!(16, 1..=3);

/// The first index and the end in one dimension. A box has one for each.
pub(crate) type Interval = (u64, u64);
pub(crate) type Intervals = SmallVec<[Interval; 4]>;

/// Non-empty boxes with equal dimension counts.
#[derive(Debug, Default)]
pub(crate) struct BoxArray {
    box_count: usize,
    dimension_count: usize,
    intervals: Vec<Interval>,
}

#[derive(Debug)]
pub(crate) struct BoxTree {
    boxes: BoxArray,
    /// The indexes of the boxes. Each node has one half of its parent's.
    order: Vec<u32>,
    /// The bounds of the nodes, of which the root is first. The children of node i are 2i + 1 and 2i + 2.
    nodes: BoxArray,
}

impl Hyperslab {
    /// Returns the bounds of this valid, non-empty hyperslab.
    pub(crate) fn list_intervals(&self) -> Intervals {
        (0..self.start.len()).map(|dimension| (self.start[dimension], self.get_last_index(dimension) + 1)).collect()
    }
}

fn do_intervals_overlap(left: &[Interval], right: &[Interval]) -> bool {
    left.iter().zip(right).all(|(left, right)| left.0 < right.1 && right.0 < left.1)
}

impl BoxArray {
    pub(crate) fn add_box(&mut self, intervals: &[Interval]) {
        assert!(self.box_count == 0 || self.dimension_count == intervals.len(), "the dimension counts differ");
        (self.box_count, self.dimension_count) = (self.box_count + 1, intervals.len());
        self.intervals.extend_from_slice(intervals);
    }

    pub(crate) fn get_box(&self, index: usize) -> &[Interval] {
        &self.intervals[index * self.dimension_count..][..self.dimension_count]
    }

    /// Returns the bounds of the boxes with `indexes`, and reorders those so that each half is compact.
    pub(crate) fn bisect_boxes(&self, indexes: &mut [u32]) -> Intervals {
        let mut bounds = Intervals::from_elem((u64::MAX, 0), self.dimension_count);
        let mut length_sums = SmallVec::<[f64; 4]>::from_elem(0.0, self.dimension_count);
        for &index in &*indexes {
            for ((bound, sum), &(start, end)) in
                bounds.iter_mut().zip(&mut length_sums).zip(self.get_box(index as usize))
            {
                *bound = (bound.0.min(start), bound.1.max(end));
                *sum += (end - start) as f64;
            }
        }
        // The best dimension has the highest ratio of the bounds' length to that of a box.
        let get_ratio = |dimension: usize| (bounds[dimension].1 - bounds[dimension].0) as f64 / length_sums[dimension];
        if let Some(dimension) = (0..bounds.len()).max_by(|&left, &right| get_ratio(left).total_cmp(&get_ratio(right)))
        {
            indexes.select_nth_unstable_by_key(indexes.len() / 2, |&index| self.get_box(index as usize)[dimension].0);
        }
        bounds
    }
}

impl<T: AsRef<[Interval]>> FromIterator<T> for BoxArray {
    fn from_iter<I: IntoIterator<Item = T>>(boxes: I) -> Self {
        let mut array = Self::default();
        boxes.into_iter().for_each(|intervals| array.add_box(intervals.as_ref()));
        array
    }
}

impl BoxTree {
    pub(crate) fn new(boxes: BoxArray) -> Self {
        let (mut order, mut nodes) = (Vec::from_iter(0..boxes.box_count as u32), BoxArray::default());
        let mut level = vec![&mut order[..]];
        // The first node of a level is its smallest, so none is empty.
        while LEAF_BOX_COUNT_MAX.is_exceeded_by(level[0].len()) {
            level.iter_mut().for_each(|indexes| nodes.add_box(&boxes.bisect_boxes(indexes)));
            level =
                level.into_iter().flat_map(|indexes| <[_; 2]>::from(indexes.split_at_mut(indexes.len() / 2))).collect();
        }
        Self { boxes, order, nodes }
    }

    pub(crate) fn get_box(&self, index: usize) -> &[Interval] {
        self.boxes.get_box(index)
    }

    /// Iterates over the indexes of the boxes that overlap `query`.
    pub(crate) fn iter_overlapping(&self, query: &[Interval]) -> impl Iterator<Item = usize> {
        self.iter_matching(|bounds| do_intervals_overlap(bounds, query))
    }

    /// Iterates over the indexes of the boxes that overlap any box of `other`.
    pub(crate) fn iter_overlapping_tree(&self, other: &Self) -> impl Iterator<Item = usize> {
        self.iter_matching(|bounds| other.iter_overlapping(bounds).next().is_some())
    }

    /// `is_match` must also accept every box that contains an accepted one.
    fn iter_matching(&self, is_match: impl Fn(&[Interval]) -> bool) -> impl Iterator<Item = usize> {
        let mut stack = SmallVec::<[(usize, &[u32]); 16]>::from_elem((0, &self.order), 1);
        let mut leaf = [].iter();
        std::iter::from_fn(move || {
            loop {
                if let Some(&index) = leaf.find(|&&index| is_match(self.get_box(index as usize))) {
                    return Some(index as usize);
                }
                let (node, indexes) = stack.pop()?;
                if node >= self.nodes.box_count {
                    leaf = indexes.iter();
                } else if is_match(self.nodes.get_box(node)) {
                    let (first, second) = indexes.split_at(indexes.len() / 2);
                    stack.extend([(2 * node + 2, second), (2 * node + 1, first)]);
                }
            }
        })
    }
}
