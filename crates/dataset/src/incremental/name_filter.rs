//! A Bloom filter of variable names, which is part of the stored format.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::format::compute_digest;

/// False positives have a probability of 5e-6 with 100,000 names, and of 2% with a million.
const FILTER_BYTES: usize = 1 << 20;
const HASH_COUNT: usize = 4;

/// It has no bytes until the first insertion.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct NameFilter(Arc<Vec<u8>>);

impl NameFilter {
    pub(super) fn insert_name(&mut self, name: &str) {
        let bytes = self.allocate_bytes();
        locate_bits(name).into_iter().for_each(|(index, mask)| bytes[index] |= mask);
    }

    pub(super) fn merge_filter(&mut self, other: &Self) {
        if !other.0.is_empty() {
            self.allocate_bytes().iter_mut().zip(other.0.iter()).for_each(|(byte, other_byte)| *byte |= other_byte);
        }
    }

    pub(super) fn may_contain_name(&self, name: &str) -> bool {
        locate_bits(name).into_iter().all(|(index, mask)| self.0.get(index).is_some_and(|byte| byte & mask != 0))
    }

    fn allocate_bytes(&mut self) -> &mut [u8] {
        let bytes = Arc::make_mut(&mut self.0);
        bytes.resize(FILTER_BYTES, 0);
        bytes
    }
}

/// Returns the byte index and the mask of each bit of `name`.
fn locate_bits(name: &str) -> [(usize, u8); HASH_COUNT] {
    let digest = compute_digest(name.as_bytes());
    std::array::from_fn(|index| {
        let hash = u32::from_le_bytes(digest.as_chunks().0[index]) as usize;
        (hash / 8 % FILTER_BYTES, 1 << (hash % 8))
    })
}
