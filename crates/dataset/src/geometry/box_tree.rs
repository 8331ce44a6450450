//! A static bounding volume hierarchy, which finds the boxes that overlap a query in logarithmic time.

use epochstore_protocol::{Threshold, define_threshold, mix_bits};
use smallvec::SmallVec;

use super::Hyperslab;

const LEAF_BOX_COUNT_MAX: Threshold<usize> = define_threshold!(16, 1..=3);
/// A bisection chooses its dimension from about this many boxes.
const SAMPLE_BOX_COUNT: usize = 64;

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

    #[inline]
    pub(crate) fn get_box(&self, index: usize) -> &[Interval] {
        &self.intervals[index * self.dimension_count..][..self.dimension_count]
    }

    /// Returns the bounds of the boxes with `indexes`.
    pub(crate) fn enclose_boxes(&self, indexes: impl Iterator<Item = u32>) -> Intervals {
        let mut bounds = Intervals::from_elem((u64::MAX, 0), self.dimension_count);
        for index in indexes {
            for (bound, &(start, end)) in bounds.iter_mut().zip(self.get_box(index as usize)) {
                *bound = (bound.0.min(start), bound.1.max(end));
            }
        }
        bounds
    }

    /// Reorders `indexes`, which is not empty, so that the boxes of each half are compact.
    pub(crate) fn bisect_boxes(&self, indexes: &mut [u32]) {
        // A regular sample could have the period of a process grid.
        let chunks = (0..).zip(indexes.chunks(indexes.len().div_ceil(SAMPLE_BOX_COUNT)));
        let sample = Vec::from_iter(chunks.map(|(seed, chunk)| chunk[mix_bits(seed) as usize % chunk.len()]));
        let bounds = self.enclose_boxes(sample.iter().copied());
        // The best dimension has the highest ratio of the bounds' length to that of a box.
        let ratios = bounds.iter().enumerate().map(|(dimension, &bound)| {
            let get_length = |(start, end): Interval| (end - start) as f64;
            let length_sum: f64 = sample.iter().map(|&index| get_length(self.get_box(index as usize)[dimension])).sum();
            (dimension, get_length(bound) / length_sum)
        });
        let Some((dimension, _)) = ratios.max_by(|left, right| left.1.total_cmp(&right.1)) else { return };
        let mut keys = Vec::from_iter(indexes.iter().map(|&index| (self.get_box(index as usize)[dimension].0, index)));
        keys.select_nth_unstable_by_key(indexes.len() / 2, |&(start, _)| start);
        indexes.iter_mut().zip(keys).for_each(|(index, key)| *index = key.1);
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
            for indexes in &mut level {
                nodes.add_box(&boxes.enclose_boxes(indexes.iter().copied()));
                boxes.bisect_boxes(indexes);
            }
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

    /// Iterates over the indexes of the accepted boxes. `is_match` must also accept every box that contains such a one.
    pub(crate) fn iter_matching(&self, is_match: impl Fn(&[Interval]) -> bool) -> impl Iterator<Item = usize> {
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
