//! Conversions between coordinates and flat indexes.

use epochstore_client::Coordinates;

/// Returns `None` if the variable is too large for flat indexes.
pub(super) fn count_elements(shape: &[u64]) -> Option<u64> {
    shape.iter().try_fold(1u64, |product, &length| product.checked_mul(length))
}

pub(super) fn compute_flat_index(index: impl Iterator<Item = u64>, shape: &[u64]) -> u64 {
    index.zip(shape).fold(0, |flat_index, (index, length)| flat_index * length + index)
}

/// Reverses [`compute_flat_index`]. The element count of `shape` maps to the end of the first dimension.
pub(super) fn split_flat_index(mut flat_index: u64, shape: &[u64]) -> Coordinates {
    let mut index = Coordinates::from_elem(0, shape.len());
    for dimension in (1..shape.len()).rev() {
        (flat_index, index[dimension]) = (flat_index / shape[dimension], flat_index % shape[dimension]);
    }
    if let Some(first) = index.first_mut() {
        *first = flat_index;
    }
    index
}
