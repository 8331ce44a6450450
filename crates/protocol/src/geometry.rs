//! Boxes inside a chunk.

use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};

use crate::{Error, Result};

/// Upper bound of an array's dimension count.
pub const DIMENSION_COUNT_MAX: usize = 8;
/// Upper bound of a chunk's size in bytes.
pub const CHUNK_BYTES_MAX: u64 = 1 << 31;

/// A half-open interval.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Span {
    /// First coordinate.
    pub start: u32,
    /// Coordinate count.
    pub length: u32,
}

impl Span {
    /// Returns the shortest span that contains both.
    pub fn join(self, other: Self) -> Self {
        Self::from_bounds(self.start.min(other.start), self.get_end().max(other.get_end()))
    }

    /// Returns whether two boxes overlap in all dimensions that both have.
    pub fn are_overlapping(left: &[Self], right: &[Self]) -> bool {
        left.iter().zip(right).all(|(left, right)| left.start < right.get_end() && right.start < left.get_end())
    }

    /// Returns the interval from `start` up to, but excluding, `end`.
    #[inline]
    pub fn from_bounds(start: u32, end: u32) -> Self {
        Self { start, length: end.saturating_sub(start) }
    }

    /// Returns the first coordinate after the interval.
    #[inline]
    pub fn get_end(self) -> u32 {
        self.start.saturating_add(self.length)
    }

    /// Returns the common part, if it is not empty.
    #[inline]
    pub fn intersect(self, other: Self) -> Option<Self> {
        let span = Self::from_bounds(self.start.max(other.start), self.get_end().min(other.get_end()));
        (span.length > 0).then_some(span)
    }
}

/// A non-empty box relative to the origin of its chunk, slowest dimension first.
///
/// The last dimension counts bytes, not elements, so servers need no array definition.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ChunkBox(pub SmallVec<[Span; 3]>);

impl ChunkBox {
    /// Returns the one-dimensional box of `length` bytes at `start`.
    pub fn from_byte_range(start: u32, length: u32) -> Self {
        Self(smallvec![Span { start, length }])
    }

    /// Checks a box that came from a peer. The other methods are meaningful only for valid boxes.
    pub fn validate(&self) -> Result<()> {
        let bounding_bytes = self.0.iter().try_fold(1u64, |product, span| {
            product.checked_mul(u64::from(span.start) + u64::from(span.length)).filter(|_| span.length > 0)
        });
        if (1..=DIMENSION_COUNT_MAX).contains(&self.0.len()) && bounding_bytes.is_some_and(|n| n <= CHUNK_BYTES_MAX) {
            return Ok(());
        }
        Err(Error::InvalidArgument(format!(
            "a box needs 1 to {DIMENSION_COUNT_MAX} non-empty spans within {CHUNK_BYTES_MAX} bytes, got {:?}",
            &self.0[..self.0.len().min(DIMENSION_COUNT_MAX + 1)]
        )))
    }

    /// Returns the size of the box's dense row-major payload.
    pub fn get_byte_count(&self) -> u64 {
        self.0.iter().fold(1u64, |product, span| product.saturating_mul(u64::from(span.length)))
    }

    /// Returns the common part, if it is not empty and the dimension counts agree.
    pub fn intersect(&self, other: &Self) -> Option<Self> {
        if self.0.len() != other.0.len() {
            return None;
        }
        self.0.iter().zip(&other.0).map(|(left, right)| left.intersect(*right)).collect::<Option<_>>().map(Self)
    }

    /// Appends to `output` disjoint boxes that cover `self` minus `other`.
    pub fn subtract_into(&self, other: &Self, output: &mut Vec<Self>) {
        let Some(common) = self.intersect(other) else {
            output.push(self.clone());
            return;
        };
        let mut remainder = self.clone();
        for (dimension, (outer, inner)) in self.0.iter().zip(&common.0).enumerate() {
            for side in
                [Span::from_bounds(outer.start, inner.start), Span::from_bounds(inner.get_end(), outer.get_end())]
            {
                if side.length > 0 {
                    remainder.0[dimension] = side;
                    output.push(remainder.clone());
                }
            }
            remainder.0[dimension] = *inner;
        }
    }

    /// Returns disjoint boxes that cover `self` minus all `holes`, which overlap it. The result does not depend on their order.
    ///
    /// Each step cuts around the median hole and passes every remainder only the holes that it overlaps, so many small
    /// holes in one large box cost O(n log n) rather than O(n^2).
    pub fn subtract_holes(self, mut holes: Vec<&[Span]>) -> Vec<Self> {
        holes.sort_unstable();
        let mut uncovered = Vec::new();
        let mut stack = vec![(self, holes)];
        let mut remainders = Vec::new();
        while let Some((bounds, holes)) = stack.pop() {
            let Some(&median) = holes.get(holes.len() / 2) else {
                uncovered.push(bounds);
                continue;
            };
            bounds.subtract_into(&Self(median.into()), &mut remainders);
            for remainder in remainders.drain(..) {
                let overlapping =
                    holes.iter().copied().filter(|hole| Span::are_overlapping(hole, &remainder.0)).collect();
                stack.push((remainder, overlapping));
            }
        }
        uncovered
    }

    /// Calls `visit` with each maximal contiguous byte range of `self` within the dense payload of `outer`, in
    /// ascending order. `outer` must contain `self`.
    pub fn visit_runs(&self, outer: &Self, mut visit: impl FnMut(Span)) {
        visit_runs_from(&self.0, &outer.0, 0, &mut visit);
    }
}

fn visit_runs_from(inner: &[Span], outer: &[Span], base_offset: u32, visit: &mut impl FnMut(Span)) {
    let stride: u32 = outer[1..].iter().map(|span| span.length).product();
    let start = base_offset + (inner[0].start - outer[0].start) * stride;
    if inner[1..] == outer[1..] {
        return visit(Span { start, length: inner[0].length * stride });
    }
    for row in 0..inner[0].length {
        visit_runs_from(&inner[1..], &outer[1..], start + row * stride, visit);
    }
}

/// A box inside one chunk of an array.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ChunkRegion {
    /// Row-major index of the chunk, which is the array's dkey.
    pub chunk: u64,
    /// The box inside that chunk.
    pub bounds: ChunkBox,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn make_box(spans: &[(u32, u32)]) -> ChunkBox {
        ChunkBox(spans.iter().map(|&(start, length)| Span { start, length }).collect())
    }

    #[test]
    fn subtraction_and_intersection_partition_a_box() {
        let outer = make_box(&[(1, 4), (2, 5), (0, 6)]);
        let hole = make_box(&[(2, 9), (3, 2), (1, 2)]);
        let mut parts = vec![outer.intersect(&hole).unwrap()];
        outer.subtract_into(&hole, &mut parts);
        let mut cover_counts = vec![0; 120];
        for part in &parts {
            part.visit_runs(&outer, |run| (run.start..run.get_end()).for_each(|i| cover_counts[i as usize] += 1));
        }
        assert_eq!(cover_counts, vec![1; 120]);
    }

    #[test]
    fn empty_and_oversized_boxes_are_refused() {
        for spans in [&[][..], &[(0, 0)], &[(u32::MAX, 2)], &[(0, 1 << 16), (0, 1 << 16)], &[(0, 1); 9]] {
            assert!(make_box(spans).validate().is_err(), "{spans:?}");
        }
    }
}
