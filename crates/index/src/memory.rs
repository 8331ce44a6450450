//! Estimates of heap usage, from counters that cost a constant per change.
//!
//! Each constant includes the item's share of tree nodes, spare capacity and allocator headers. `tests/memory.rs`
//! compares the sum with the allocator's count.

use epochstore_protocol::{ChunkRegion, Extent, Mutation, StripeLocation, ValueData, ValueKey};

use crate::bounds::Bounds;
use crate::container::Container;
use crate::expiry::PunchScope;
use crate::inline::estimate_inline_memory_bytes;
use crate::intent::Intent;
use crate::piece::Footprint;
use crate::stripe::StoredExtent;
use crate::update::IndexUpdate;
use crate::value_table::{StoredData, Version};

const ALLOCATION_OVERHEAD_BYTES: usize = 32;
const CONTAINER_BYTES: usize = 4096;
const CHUNK_BYTES: usize = 352;
pub const PIECE_BYTES: usize = 64;
pub const STRIPE_BYTES: usize = 112;
pub const EXPIRY_BYTES: usize = 96;
pub const KEY_BYTES: usize = 176;
pub const VERSION_BYTES: usize = 336;
const PUNCH_BYTES: usize = 304;
const INTENT_BYTES: usize = 384;
/// A cut adds the expiry of the piece, and typically two remainders with bounds of their own.
pub const SPLIT_BYTES: usize = EXPIRY_BYTES + 2 * (PIECE_BYTES + 2 * ALLOCATION_OVERHEAD_BYTES);

impl Container {
    pub fn estimate_memory_bytes(&self) -> usize {
        CONTAINER_BYTES
            + self.chunks.slots.len() * CHUNK_BYTES
            + self.piece_memory_bytes
            + self.archive.totals.memory_bytes as usize
            + self.punch_memory_bytes
            + self.stripes.get_stripe_count() * STRIPE_BYTES
            + self.stripes.extent_memory_bytes
            + self.stripes.inline.get_memory_bytes()
            + self.expiries.len() * EXPIRY_BYTES
            + (self.values.versions.len() + self.values.extent_keys.len()) * KEY_BYTES
            + self.values.version_memory_bytes
    }

    /// Returns the part of [`Self::estimate_memory_bytes`] that records the end of values and extents.
    pub fn estimate_deletion_bytes(&self) -> usize {
        self.expiries.len() * EXPIRY_BYTES + self.values.tombstone_count * VERSION_BYTES
    }

    pub fn has_many_deletions(&self) -> bool {
        self.estimate_deletion_bytes() >= CONTAINER_BYTES
    }
}

impl Bounds {
    fn estimate_heap_bytes(&self) -> usize {
        match self {
            Self::Linear(_) => 0,
            Self::Multidimensional(spans) => ALLOCATION_OVERHEAD_BYTES + size_of_val(&**spans),
        }
    }
}

impl Footprint {
    /// A piece that was never cut shares its bounds with its extent.
    pub fn estimate_memory_bytes(&self) -> usize {
        let has_own_bounds = self.start != self.write_epoch || self.start == self.end;
        PIECE_BYTES + if has_own_bounds { self.bounds.estimate_heap_bytes() } else { 0 }
    }
}

impl StoredExtent {
    pub fn estimate_memory_bytes(&self) -> usize {
        size_of::<Self>() + self.bounds.estimate_heap_bytes()
    }
}

impl PunchScope {
    pub fn estimate_memory_bytes(&self) -> usize {
        PUNCH_BYTES + if let Self::Dkey(_, dkey) = self { dkey.len() } else { 0 }
    }
}

impl Version {
    /// Slices are counted with their extents, because a swap changes their count in place.
    pub fn estimate_memory_bytes(&self, key: &ValueKey) -> usize {
        let inline_bytes = match self.value.as_ref().map(|value| &value.data) {
            Some(StoredData::Inline(bytes)) => bytes.len(),
            _ => 0,
        };
        VERSION_BYTES + key.dkey.len() + key.akey.len() + inline_bytes
    }
}

impl Intent {
    pub fn estimate_memory_bytes(&self) -> usize {
        INTENT_BYTES + self.update.estimate_memory_bytes()
    }
}

impl IndexUpdate {
    /// Returns an estimate of the update's heap usage, which is also about what applying it adds to the index.
    pub fn estimate_memory_bytes(&self) -> usize {
        let count_key_bytes = |key: &ValueKey| key.dkey.len() + key.akey.len();
        let count_heap_bytes = |mutation: &Mutation| match mutation {
            Mutation::WriteExtents { extents, .. } => extents.len() * size_of::<Extent>(),
            Mutation::PunchExtents { regions, .. } => regions.len() * size_of::<ChunkRegion>(),
            Mutation::PutValue { key, value } => match &value.data {
                ValueData::Inline(bytes) => count_key_bytes(key) + bytes.len(),
                ValueData::Striped(slices) => count_key_bytes(key) + size_of_val(&slices[..]),
            },
            Mutation::PunchValue(key) | Mutation::Require { key, .. } => count_key_bytes(key),
            Mutation::PunchDkey { dkey, .. } => dkey.len(),
            Mutation::AddInlineStripe(stripe) => estimate_inline_memory_bytes(stripe),
            _ => 0,
        };
        let mutation_bytes = self
            .iter_mutations()
            .map(|mutation| size_of::<Mutation>() + ALLOCATION_OVERHEAD_BYTES + count_heap_bytes(mutation));
        self.stripes.len() * size_of::<StripeLocation>() + mutation_bytes.sum::<usize>()
    }
}
