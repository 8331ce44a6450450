//! Regular selections of a variable's elements, and how they are cut into slabs of bounded size.

use epochstore_client::{Coordinates, Error, Result, Selection};
use epochstore_protocol::{Threshold, define_threshold};
use serde::{Deserialize, Serialize};

/// Upper bound of the bytes that one put or get copies at once.
pub(crate) const SLAB_BYTES_MAX: Threshold<u64> = define_threshold!(32 << 20, 64..=2048);
/// Upper bound of the boxes of one write or lookup, cut at chunks, which keeps it within the message limit.
pub(crate) const PIECE_COUNT_MAX: Threshold<u64> = define_threshold!(65_536, 1..=8);

/// In each dimension, `count` indexes from `start`, `step` apart. A scalar's hyperslab has no dimensions.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Hyperslab {
    /// The first index.
    pub start: Coordinates,
    /// The count of indexes. With a zero, the hyperslab is empty.
    pub count: Coordinates,
    /// The distance between indexes, at least 1.
    pub step: Coordinates,
}

impl From<Selection> for Hyperslab {
    fn from(Selection { start, count }: Selection) -> Self {
        Self { step: count.iter().map(|_| 1).collect(), start, count }
    }
}

/// A part of a hyperslab.
#[derive(Clone, Debug)]
pub(crate) struct Slab {
    /// The position of the part's first element in the whole hyperslab.
    pub(crate) origin: Coordinates,
    pub(crate) part: Hyperslab,
}

impl Hyperslab {
    /// Returns the count of selected elements, or `u64::MAX` if that overflows.
    pub fn get_element_count(&self) -> u64 {
        self.count.iter().fold(1, |product, &count| product.saturating_mul(count))
    }

    pub(crate) fn select_all(shape: &[u64]) -> Self {
        Selection { start: Coordinates::from_elem(0, shape.len()), count: shape.into() }.into()
    }

    /// Returns whether this lies within `shape`. An empty hyperslab may start anywhere.
    pub(crate) fn is_inside(&self, shape: &[u64]) -> bool {
        let is_dimension_valid = |dimension: usize| {
            let distance = u128::from(self.count[dimension] - 1) * u128::from(self.step[dimension]);
            self.step[dimension] > 0 && distance + u128::from(self.start[dimension]) < u128::from(shape[dimension])
        };
        let has_all_dimensions = [&self.start, &self.count, &self.step].iter().all(|part| part.len() == shape.len());
        has_all_dimensions && (self.get_element_count() == 0 || (0..shape.len()).all(is_dimension_valid))
    }

    /// Checks that this lies within the variable `name` of `shape`.
    pub(crate) fn validate(&self, name: &str, shape: &[u64]) -> Result<()> {
        if self.is_inside(shape) {
            return Ok(());
        }
        Err(Error::InvalidArgument(format!(
            "start={:?} count={:?} step={:?} is outside variable {name:?} of shape {shape:?}",
            self.start, self.count, self.step
        )))
    }

    /// Returns [`Self::get_box`] in the variable's array, where a scalar has one dimension.
    pub(crate) fn get_bounds(&self) -> Selection {
        convert_scalar_selection(self.get_box())
    }

    /// Returns the same elements with a step of 1 in each dimension of one index, so that equal sets compare equal.
    pub(super) fn normalize(&self) -> Self {
        let step = self.count.iter().zip(&self.step).map(|(&count, &step)| if count == 1 { 1 } else { step }).collect();
        Self { step, ..self.clone() }
    }

    pub(super) fn get_last_index(&self, dimension: usize) -> u64 {
        self.start[dimension] + (self.count[dimension] - 1) * self.step[dimension]
    }

    /// Returns the smallest box that contains this valid, non-empty hyperslab.
    pub(super) fn get_box(&self) -> Selection {
        let count = self.count.iter().zip(&self.step).map(|(count, step)| (count - 1) * step + 1).collect();
        Selection { start: self.start.clone(), count }
    }

    /// Returns whether no unselected element lies within the bounds.
    pub(crate) fn is_dense(&self) -> bool {
        self.find_stepped_dimension().is_none()
    }

    fn find_stepped_dimension(&self) -> Option<usize> {
        self.count.iter().zip(&self.step).position(|(&count, &step)| count != 1 && step != 1)
    }

    /// Cuts this valid hyperslab, in row-major order, into the largest slabs that are single elements or `is_accepted`.
    pub(crate) fn iter_slabs<F: Fn(&Self) -> bool>(&self, is_accepted: F) -> impl Iterator<Item = Slab> + use<F> {
        self.bisect_repeatedly(move |part| {
            part.count.iter().position(|&count| count > 1).filter(|_| !is_accepted(part))
        })
    }

    /// Cuts this valid hyperslab into the fewest dense slabs.
    pub(crate) fn iter_dense_slabs(&self) -> impl Iterator<Item = Slab> + use<> {
        self.bisect_repeatedly(Self::find_stepped_dimension)
    }

    fn bisect_repeatedly<F: Fn(&Self) -> Option<usize>>(
        &self,
        choose_dimension: F,
    ) -> impl Iterator<Item = Slab> + use<F> {
        let whole = Slab { origin: self.count.iter().map(|_| 0).collect(), part: self.clone() };
        let mut stack = Vec::from_iter((self.get_element_count() > 0).then_some(whole));
        std::iter::from_fn(move || {
            let mut slab = stack.pop()?;
            while let Some(dimension) = choose_dimension(&slab.part) {
                stack.push(slab.split_off(dimension, slab.part.count[dimension] / 2));
            }
            Some(slab)
        })
    }
}

impl Slab {
    /// Cuts this dense slab at the chunk boundaries.
    pub(crate) fn split_at_chunks(self, chunk_shape: &[u64]) -> Vec<Self> {
        let dimension_count = self.origin.len();
        let (mut slabs, mut index) = (vec![self], 0);
        while index < slabs.len() {
            for (dimension, chunk_length) in chunk_shape[..dimension_count].iter().enumerate() {
                let slab = &mut slabs[index];
                let first_count = chunk_length - slab.part.start[dimension] % chunk_length;
                if first_count < slab.part.count[dimension] {
                    let second = slab.split_off(dimension, first_count);
                    slabs.push(second);
                }
            }
            index += 1;
        }
        slabs
    }

    /// Keeps `first_count` indexes of `dimension`, and returns the slab of the others.
    fn split_off(&mut self, dimension: usize, first_count: u64) -> Self {
        let mut second = self.clone();
        second.origin[dimension] += first_count;
        second.part.start[dimension] += first_count * self.part.step[dimension];
        second.part.count[dimension] -= first_count;
        self.part.count[dimension] = first_count;
        second
    }
}

/// Returns how many chunks a valid, non-empty box touches.
pub(crate) fn count_chunks(Selection { start, count }: &Selection, chunk_shape: &[u64]) -> u64 {
    let dimensions = start.iter().zip(count).zip(chunk_shape);
    dimensions
        .map(|((start, count), length)| (start + count - 1) / length - start / length + 1)
        .fold(1, u64::saturating_mul)
}

pub(crate) fn do_boxes_overlap(left: &Selection, right: &Selection) -> bool {
    (0..left.start.len()).all(|dimension| {
        left.start[dimension] < right.start[dimension] + right.count[dimension]
            && right.start[dimension] < left.start[dimension] + left.count[dimension]
    })
}

/// Maps the selection of a scalar to the only element of its array, and leaves others as they are.
pub(crate) fn convert_scalar_selection(selection: Selection) -> Selection {
    if selection.start.is_empty() && selection.count.is_empty() { (0..1).into() } else { selection }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dense_slabs_enumerate_a_stepped_hyperslab_in_order() {
        let hyperslab = Hyperslab { start: [1, 2][..].into(), count: [3, 4][..].into(), step: [5, 1][..].into() };
        let boxes: Vec<_> = hyperslab.iter_slabs(Hyperslab::is_dense).map(|slab| slab.part.get_bounds()).collect();
        assert_eq!(boxes, [1, 6, 11].map(|row| Selection::new(&[row, 2], &[1, 4])));
        assert!(hyperslab.validate("v", &[12, 6]).is_ok());
        assert!(hyperslab.validate("v", &[11, 6]).is_err());
        assert!(hyperslab.validate("v", &[12]).is_err());
    }
}
