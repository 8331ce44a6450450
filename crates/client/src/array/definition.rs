//! An array's shape and its tiling into chunks.

use std::fmt;

use bytes::Bytes;
use epochstore_protocol::{CHUNK_BYTES_MAX, ChunkBox, DIMENSION_COUNT_MAX};
use serde::{Deserialize, Serialize};
use smallvec::smallvec;

use super::{Coordinates, Selection};
use crate::support::reject_reply;
use crate::{Error, Result};

/// Upper bound of a default chunk's size. It is much larger than a typical write, so that few writes span two groups.
pub const DEFAULT_CHUNK_BYTES: u64 = 16 << 20;

/// The immutable properties of an array. Every value of this type is valid.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "Fields", into = "Fields")]
pub struct ArrayDefinition(Fields);

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Fields {
    shape: Coordinates,
    element_bytes: u32,
    chunk_shape: Coordinates,
    metadata: Bytes,
}

impl ArrayDefinition {
    /// Defines a row-major array of `shape` elements, slowest dimension first, with the default chunk size.
    pub fn new(shape: &[u64], element_bytes: u32) -> Result<Self> {
        let chunk_shape = choose_chunk_shape(shape, element_bytes, DEFAULT_CHUNK_BYTES);
        Fields { shape: shape.into(), element_bytes, chunk_shape, metadata: Bytes::new() }.try_into()
    }

    /// Defines a sparse one-dimensional array of bytes with 64-bit offsets.
    pub fn new_byte_array() -> Self {
        let chunk_shape = smallvec![DEFAULT_CHUNK_BYTES];
        Self(Fields { shape: smallvec![u64::MAX], element_bytes: 1, chunk_shape, metadata: Bytes::new() })
    }

    /// Chooses a balanced chunk shape of at most `chunk_bytes`, or of one element if that is larger.
    pub fn with_chunk_bytes(self, chunk_bytes: u64) -> Result<Self> {
        let chunk_shape = choose_chunk_shape(&self.0.shape, self.0.element_bytes, chunk_bytes);
        self.with_chunk_shape(&chunk_shape)
    }

    /// Sets the chunk shape, in elements.
    pub fn with_chunk_shape(self, chunk_shape: &[u64]) -> Result<Self> {
        Fields { chunk_shape: chunk_shape.into(), ..self.0 }.try_into()
    }

    /// Attaches bytes that only the application interprets, such as a data type. They are part of the definition.
    pub fn with_metadata(self, metadata: impl Into<Bytes>) -> Self {
        Self(Fields { metadata: metadata.into(), ..self.0 })
    }

    /// Returns the element count of each dimension. That of an unbounded byte array is `u64::MAX`.
    pub fn get_shape(&self) -> &[u64] {
        &self.0.shape
    }

    /// Returns the size of one element.
    pub fn get_element_bytes(&self) -> u32 {
        self.0.element_bytes
    }

    /// Returns the element count of each dimension of a chunk.
    pub fn get_chunk_shape(&self) -> &[u64] {
        &self.0.chunk_shape
    }

    /// Returns the application's bytes.
    pub fn get_metadata(&self) -> &Bytes {
        &self.0.metadata
    }

    /// Returns the selection of the whole array.
    pub fn select_all(&self) -> Selection {
        Selection { start: smallvec![0; self.0.shape.len()], count: self.0.shape.clone() }
    }

    pub(crate) fn get_chunk_count(&self) -> u64 {
        self.0.iter_grid().fold(1, u64::saturating_mul)
    }

    /// Returns the chunk count of each dimension.
    pub(super) fn get_grid(&self) -> Coordinates {
        self.0.iter_grid().collect()
    }

    /// Returns the elements whose first byte is in a box that a server reported, if there are any. A write that spans
    /// stripes may be cut inside an element, and this rule assigns each element to exactly one of its parts.
    pub(crate) fn convert_to_selection(&self, chunk: u64, bounds: &ChunkBox) -> Result<Option<Selection>> {
        let dimension_count = self.0.shape.len();
        if chunk >= self.get_chunk_count() || bounds.0.len() != dimension_count {
            return Err(reject_reply((chunk, bounds)));
        }
        let mut selection = self.select_all();
        let mut outer_chunk = chunk;
        for (dimension, grid_length) in self.0.iter_grid().enumerate().rev() {
            let unit_bytes = if dimension + 1 == dimension_count { self.0.element_bytes } else { 1 };
            let span = bounds.0[dimension];
            let (start, end) = (span.start.div_ceil(unit_bytes), span.get_end().div_ceil(unit_bytes));
            let origin = outer_chunk % grid_length * self.0.chunk_shape[dimension];
            selection.start[dimension] = origin.saturating_add(start.into());
            selection.count[dimension] = (end - start).into();
            outer_chunk /= grid_length;
        }
        Ok((selection.get_element_count() > 0).then_some(selection))
    }
}

impl Fields {
    fn iter_grid(&self) -> impl DoubleEndedIterator<Item = u64> + ExactSizeIterator {
        self.shape.iter().zip(&self.chunk_shape).map(|(length, &chunk_length)| length.div_ceil(chunk_length))
    }

    fn find_defect(&self) -> Option<String> {
        let chunk_bytes = compute_chunk_bytes(&self.chunk_shape, self.element_bytes);
        if !(1..=DIMENSION_COUNT_MAX).contains(&self.shape.len()) {
            Some(format!("it needs 1 to {DIMENSION_COUNT_MAX} dimensions"))
        } else if self.chunk_shape.len() != self.shape.len() {
            Some("shape and chunk_shape need the same dimension count".into())
        } else if !(1..=CHUNK_BYTES_MAX).contains(&chunk_bytes) {
            Some(format!("a chunk needs 1 to {CHUNK_BYTES_MAX} bytes"))
        } else if self.iter_grid().try_fold(1u64, |product, length| product.checked_mul(length.max(1))).is_none() {
            Some("it has 2^64 or more chunks".into())
        } else {
            None
        }
    }
}

impl TryFrom<Fields> for ArrayDefinition {
    type Error = Error;

    fn try_from(fields: Fields) -> Result<Self> {
        match fields.find_defect() {
            None => Ok(Self(fields)),
            Some(defect) => Err(Error::InvalidArgument(format!("array definition with {}: {defect}", Self(fields)))),
        }
    }
}

impl From<ArrayDefinition> for Fields {
    fn from(definition: ArrayDefinition) -> Self {
        definition.0
    }
}

impl fmt::Display for ArrayDefinition {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Fields { shape, element_bytes, chunk_shape, metadata } = &self.0;
        write!(formatter, "shape={shape:?} element_bytes={element_bytes} chunk_shape={chunk_shape:?}")?;
        if !metadata.is_empty() {
            write!(formatter, " metadata={:.200}", format!("{metadata:?}"))?;
        }
        Ok(())
    }
}

fn compute_chunk_bytes(chunk_shape: &[u64], element_bytes: u32) -> u64 {
    chunk_shape.iter().fold(element_bytes.into(), |product, &length| product.saturating_mul(length))
}

/// Halves the longest dimension until the chunk fits. Near-cubic chunks minimize how many of them a block touches, and
/// halving puts their boundaries on those of the usual power-of-two domain decompositions.
fn choose_chunk_shape(shape: &[u64], element_bytes: u32, chunk_bytes: u64) -> Coordinates {
    if shape == [u64::MAX] {
        return smallvec![(chunk_bytes / u64::from(element_bytes.max(1))).max(1)];
    }
    let mut chunk_shape: Coordinates = shape.iter().map(|&length| length.max(1)).collect();
    while compute_chunk_bytes(&chunk_shape, element_bytes) > chunk_bytes {
        // Among equals the slowest dimension is cut, which keeps rows long.
        match chunk_shape.iter_mut().rev().max_by_key(|length| **length) {
            Some(longest) if *longest > 1 => *longest = longest.div_ceil(2),
            _ => break,
        }
    }
    chunk_shape
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn default_chunks_are_balanced_and_within_the_size_limit() {
        let choose = |shape: &[u64], element_bytes| ArrayDefinition::new(shape, element_bytes).unwrap().0.chunk_shape;
        assert_eq!(choose(&[1024, 1024, 1024], 4)[..], [128, 128, 256]);
        assert_eq!(choose(&[3, 1 << 30], 8)[..], [3, 1 << 19]);
        assert_eq!(choose(&[10, 0, 10], 4)[..], [10, 1, 10]);
        assert_eq!(choose(&[5], 1 << 30)[..], [1]);
        assert_eq!(ArrayDefinition::new(&[u64::MAX], 1), Ok(ArrayDefinition::new_byte_array()));
    }

    #[test]
    fn invalid_definitions_are_refused() {
        let matrix = || ArrayDefinition::new(&[1 << 40, 1 << 40], 1).unwrap();
        for result in [
            ArrayDefinition::new(&[], 1),
            ArrayDefinition::new(&[1; 9], 1),
            ArrayDefinition::new(&[4], 0),
            ArrayDefinition::new(&[u64::MAX; 2], 1),
            matrix().with_chunk_shape(&[4]),
            matrix().with_chunk_shape(&[0, 4]),
            matrix().with_chunk_shape(&[1, 1]),
            matrix().with_chunk_shape(&[1 << 16, 1 << 16]),
        ] {
            assert!(matches!(result, Err(Error::InvalidArgument(_))), "{result:?}");
        }
    }
}
