//! The payloads of a container's inline stripes.
//!
//! An inline stripe has a slot and extents like any other, so versions, retention and swaps treat it alike. It has no
//! holders, so rebuild, scrub and garbage collection never see it. See `journal/inline-writes.md`.

use std::collections::BTreeMap;

use epochstore_protocol::InlineStripe;

const INLINE_STRIPE_BYTES: usize = 176;

/// Returns what `stripe` takes in addition to a stripe with fragments.
pub fn estimate_inline_memory_bytes(stripe: &InlineStripe) -> usize {
    INLINE_STRIPE_BYTES + stripe.payload.len()
}

#[derive(Clone, Debug, Default)]
pub struct InlinePayloads {
    by_slot: BTreeMap<u32, InlineStripe>,
    memory_bytes: usize,
}

impl InlinePayloads {
    pub fn find_stripe(&self, slot: u32) -> Option<&InlineStripe> {
        self.by_slot.get(&slot)
    }

    /// Returns each inline stripe in `slots`, once, in ascending id order.
    pub fn select_stripes(&self, slots: &[u32]) -> Vec<InlineStripe> {
        let stripes = slots.iter().filter_map(|&slot| self.find_stripe(slot));
        BTreeMap::from_iter(stripes.map(|stripe| (stripe.id, stripe))).into_values().cloned().collect()
    }

    /// Returns all stripes, in ascending slot order.
    pub fn list_stripes(&self) -> Vec<&InlineStripe> {
        self.by_slot.values().collect()
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    pub fn insert_stripe(&mut self, slot: u32, stripe: InlineStripe) {
        self.memory_bytes += estimate_inline_memory_bytes(&stripe);
        assert!(self.by_slot.insert(slot, stripe).is_none(), "slot {slot} has one stripe");
    }

    /// Returns whether `slot` had an inline stripe.
    pub fn remove_stripe(&mut self, slot: u32) -> bool {
        let Some(stripe) = self.by_slot.remove(&slot) else { return false };
        self.memory_bytes -= estimate_inline_memory_bytes(&stripe);
        true
    }
}
