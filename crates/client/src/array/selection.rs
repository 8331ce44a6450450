//! Boxes in array coordinates.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};

/// One number per dimension, slowest dimension first.
pub type Coordinates = SmallVec<[u64; 3]>;

/// A box of array elements. A range converts to the selection of a one-dimensional array.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Selection {
    /// The first element's index in each dimension.
    pub start: Coordinates,
    /// The element count in each dimension. With a zero, the selection is empty.
    pub count: Coordinates,
}

impl Selection {
    /// Returns the box of `count` elements from `start`. The operation that uses it checks it against the array.
    pub fn new(start: &[u64], count: &[u64]) -> Self {
        Self { start: SmallVec::from_slice(start), count: SmallVec::from_slice(count) }
    }

    /// Returns the count of selected elements, or `u64::MAX` if that overflows.
    pub fn get_element_count(&self) -> u64 {
        self.count.iter().fold(1, |product, &count| product.saturating_mul(count))
    }
}

impl From<Range<u64>> for Selection {
    fn from(range: Range<u64>) -> Self {
        Self { start: smallvec![range.start], count: smallvec![range.end.saturating_sub(range.start)] }
    }
}

/// Formats as half-open ranges, such as `[0..8, 16..32]`.
impl fmt::Display for Selection {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let bounds = self.start.iter().zip(&self.count).map(|(&start, &count)| (u128::from(start), u128::from(count)));
        formatter.debug_list().entries(bounds.map(|(start, count)| start..start + count)).finish()
    }
}
