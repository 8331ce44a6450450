//! A container's stripes and the extents in them, with reference counts and live bytes.

use std::hash::BuildHasher;

use epochstore_protocol::{
    ChunkRegion, Epoch, Extent, InlineStripe, Redundancy, Result, ServerId, StripeId, StripeLocation,
};
use foldhash::fast::RandomState;
use hashbrown::HashTable;
use serde::{Deserialize, Serialize};

use crate::bounds::Bounds;
use crate::consistency::ensure_consistent;
use crate::holder_lists::HolderLists;
use crate::inline::InlinePayloads;
use crate::records::HolderChange;
use crate::slab::Slab;
use crate::stripe::{ExtentList, ExtentRef, Origin, StoredExtent, Stripe};
use crate::update::validate_location;
use crate::waste::WasteTracker;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StripeTable {
    slab: Slab<Stripe>,
    pub holder_lists: HolderLists,
    pub waste: WasteTracker,
    /// Slots by stripe id. It is never iterated, so its random seed affects no result.
    #[serde(skip)]
    slots: HashTable<u32>,
    #[serde(skip)]
    hasher: RandomState,
    /// The stripes that the current call has freed.
    #[serde(skip)]
    pub freed: Vec<StripeLocation>,
    #[serde(skip)]
    pub extent_memory_bytes: usize,
    /// An image stores these in a section of their own.
    #[serde(skip)]
    pub inline: InlinePayloads,
}

/// Lookups.
impl StripeTable {
    pub fn get_stripe_count(&self) -> usize {
        self.slab.get_item_count()
    }

    pub fn find_slot(&self, id: StripeId) -> Option<u32> {
        self.slots.find(self.hasher.hash_one(id), |&slot| self.slab[slot].id == id).copied()
    }

    pub fn get_stripe(&self, slot: u32) -> &Stripe {
        &self.slab[slot]
    }

    pub fn find_extent(&self, extent: ExtentRef) -> Option<&StoredExtent> {
        self.slab.get(extent.slot)?.extents.get(extent.index as usize)
    }

    pub fn get_extent(&self, extent: ExtentRef) -> &StoredExtent {
        &self.slab[extent.slot].extents[extent.index as usize]
    }

    /// Returns the descriptor that the writer of `extent` sent, given the index of its chunk.
    pub fn get_descriptor(&self, extent: ExtentRef, chunk: u64) -> Extent {
        let StoredExtent { bounds, offset, checksum, .. } = self.get_extent(extent);
        let region = ChunkRegion { chunk, bounds: bounds.to_box() };
        Extent { region, stripe: self.slab[extent.slot].id, offset: *offset, checksum: *checksum }
    }

    pub fn get_location(&self, slot: u32) -> StripeLocation {
        let stripe = &self.slab[slot];
        let holders = self.holder_lists.get_holders(stripe.holder_list).to_vec();
        StripeLocation { id: stripe.id, shape: stripe.get_shape(), holders }
    }

    /// Returns the location of each stripe in `slots` that has fragments, once, in ascending id order.
    pub fn get_locations(&self, mut slots: Vec<u32>) -> Vec<StripeLocation> {
        slots.sort_unstable();
        slots.dedup();
        slots.retain(|&slot| self.slab[slot].origin != Origin::InlineCommit);
        let mut locations: Vec<_> = slots.into_iter().map(|slot| self.get_location(slot)).collect();
        locations.sort_unstable_by_key(|location| location.id);
        locations
    }

    pub fn find_holders(&self, id: StripeId) -> Option<&[ServerId]> {
        Some(self.holder_lists.get_holders(self.slab[self.find_slot(id)?].holder_list))
    }

    /// Returns the stripes from `first_slot` on, with their slots.
    pub fn iter_stripes(&self, first_slot: u32) -> impl Iterator<Item = (u32, &Stripe)> {
        self.slab.iter_from(first_slot)
    }
}

/// Changes.
impl StripeTable {
    /// Adds a held stripe without extents. Returns `None` if the id exists.
    pub fn hold_stripe(&mut self, location: &StripeLocation, origin: Origin) -> Option<u32> {
        if self.find_slot(location.id).is_some() {
            return None;
        }
        let slot = self.slab.insert(Stripe {
            id: location.id,
            epoch: Epoch::ZERO,
            extents: ExtentList::Many(Vec::new()),
            payload_bytes: location.shape.payload_bytes,
            redundancy: location.shape.get_redundancy(),
            holder_list: self.holder_lists.acquire_list(&location.holders, location.shape.parity_count),
            live_bytes: 0,
            is_held: true,
            origin,
        });
        self.register_stripe(slot);
        Some(slot)
    }

    /// Like [`Self::hold_stripe`].
    pub fn hold_inline_stripe(&mut self, stripe: &InlineStripe) -> Option<u32> {
        let slot = self.hold_stripe(&stripe.get_location(), Origin::InlineCommit)?;
        self.inline.insert_stripe(slot, stripe.clone());
        Some(slot)
    }

    /// Ends the hold, which frees the stripe if it has no live bytes.
    pub fn release_stripe(&mut self, slot: u32) {
        self.modify_stripe(slot, |stripe| {
            assert!(std::mem::take(&mut stripe.is_held), "stripe {} is released once", stripe.id);
            if let ExtentList::Many(extents) = &mut stripe.extents {
                extents.shrink_to_fit();
            }
        });
    }

    /// Adds an extent to a held stripe. The caller adds a reference to it.
    pub fn add_extent(&mut self, slot: u32, extent: StoredExtent) -> ExtentRef {
        assert!(self.slab[slot].is_held, "the stripe in slot {slot} is held while it gains extents");
        let index = self.slab[slot].extents.len() as u32;
        self.extent_memory_bytes += extent.estimate_memory_bytes();
        self.modify_stripe(slot, |stripe| {
            stripe.live_bytes += extent.live_bytes;
            stripe.extents.push(extent);
        });
        ExtentRef { slot, index }
    }

    pub fn add_reference(&mut self, extent: ExtentRef, write_epoch: Epoch) {
        let stripe = &mut self.slab[extent.slot];
        stripe.extents[extent.index as usize].reference_count += 1;
        if write_epoch > stripe.epoch {
            self.modify_stripe(extent.slot, |stripe| stripe.epoch = write_epoch);
        }
    }

    /// Returns whether references remain. The last reference of its last live extent frees a stripe.
    pub fn remove_reference(&mut self, extent: ExtentRef) -> bool {
        let reference_count = &mut self.slab[extent.slot].extents[extent.index as usize].reference_count;
        *reference_count = reference_count.checked_sub(1).expect("a removed reference was added before");
        let is_referenced = *reference_count > 0;
        if !is_referenced {
            self.set_live_bytes(extent, 0);
        }
        is_referenced
    }

    /// A referenced extent keeps at least one live byte, so only [`Self::remove_reference`] can free a stripe.
    pub fn set_live_bytes(&mut self, extent: ExtentRef, live_bytes: u64) {
        self.modify_stripe(extent.slot, |stripe| {
            let stored = &mut stripe.extents[extent.index as usize];
            stripe.live_bytes -= stored.live_bytes;
            stored.live_bytes =
                live_bytes.clamp(stored.reference_count.min(1).into(), stored.bounds.get_byte_count()) as u32;
            stripe.live_bytes += stored.live_bytes;
        });
    }

    /// Accounts for bytes that a swap moved out of `extent`, unless that left it unreferenced.
    pub fn subtract_live_bytes(&mut self, extent: ExtentRef, moved_bytes: u64) {
        if let Some(stored) = self.find_extent(extent).filter(|stored| stored.reference_count > 0) {
            self.set_live_bytes(extent, u64::from(stored.live_bytes).saturating_sub(moved_bytes));
        }
    }

    /// Returns the stripes that were freed since the last call, in ascending id order.
    pub fn take_freed(&mut self) -> Vec<StripeLocation> {
        if self.slots.len() < self.slots.capacity() / 8 {
            self.slots.shrink_to_fit(|&slot| self.hasher.hash_one(self.slab[slot].id));
        }
        self.freed.sort_unstable_by_key(|location| location.id);
        std::mem::take(&mut self.freed)
    }

    /// Classifies every stripe again, against another full width.
    pub fn set_redundancy(&mut self, redundancy: Redundancy) {
        self.waste = WasteTracker::new(redundancy);
        self.slab.iter_from(0).for_each(|(slot, stripe)| self.waste.add_stripe(slot, stripe));
    }

    pub fn relocate(&mut self, relocation: &HolderChange) -> bool {
        let Some(slot) = self.find_slot(relocation.fragment.stripe) else { return false };
        self.holder_lists.change_holder(&mut self.slab[slot].holder_list, relocation)
    }

    fn register_stripe(&mut self, slot: u32) {
        let hash_slot = |&slot: &u32| self.hasher.hash_one(self.slab[slot].id);
        self.slots.insert_unique(hash_slot(&slot), slot, hash_slot);
        self.waste.add_stripe(slot, &self.slab[slot]);
    }

    /// Keeps the waste tracker in step with a change, and frees the stripe if nothing needs it afterwards.
    fn modify_stripe(&mut self, slot: u32, modify: impl FnOnce(&mut Stripe)) {
        let stripe = &mut self.slab[slot];
        self.waste.remove_stripe(slot, stripe);
        modify(stripe);
        if stripe.is_held || stripe.live_bytes > 0 {
            return self.waste.add_stripe(slot, stripe);
        }
        let (hash, holder_list) = (self.hasher.hash_one(stripe.id), stripe.holder_list);
        self.extent_memory_bytes -= stripe.estimate_extent_memory_bytes();
        if !self.inline.remove_stripe(slot) {
            self.freed.push(self.get_location(slot));
        }
        if let Ok(entry) = self.slots.find_entry(hash, |&other| other == slot) {
            entry.remove();
        }
        self.holder_lists.release_list(holder_list);
        self.slab.remove(slot);
    }
}

/// Rebuilding what an image omits: first the holds and references, then everything else.
impl StripeTable {
    pub fn restore_hold(&mut self, slot: u32, location: &StripeLocation) -> Result<()> {
        let is_valid = self.slab.get(slot).is_some_and(|stripe| {
            (stripe.id, stripe.get_shape()) == (location.id, location.shape)
                && !stripe.is_held
                && stripe.extents.is_empty()
        });
        ensure_consistent(is_valid, "an intent's stripe is missing or shared")?;
        self.slab[slot].is_held = true;
        Ok(())
    }

    /// `chunk_slot` is `None` for a reference from a single value.
    pub fn restore_reference(
        &mut self,
        extent: ExtentRef,
        chunk_slot: Option<u32>,
        bounds: &Bounds,
        epoch: Epoch,
    ) -> Result<()> {
        let is_valid = self.find_extent(extent).is_some_and(|stored| {
            let owner = (!stored.is_value).then_some(stored.chunk_slot);
            owner == chunk_slot && stored.bounds.contains(bounds) && epoch <= self.slab[extent.slot].epoch
        });
        ensure_consistent(is_valid, "a reference does not match its extent")?;
        self.slab[extent.slot].extents[extent.index as usize].reference_count += 1;
        Ok(())
    }

    /// `inline_stripes` are in ascending slot order.
    pub fn finish_restore(&mut self, inline_stripes: Vec<InlineStripe>) -> Result<()> {
        let mut inline_stripes = inline_stripes.into_iter();
        self.waste = WasteTracker::new(self.waste.get_redundancy());
        self.holder_lists.restore(self.slab.iter_from(0).map(|(_, stripe)| stripe.holder_list))?;
        self.slots = HashTable::with_capacity(self.get_stripe_count());
        let mut checked_lists = std::collections::BTreeSet::new();
        for slot in self.slab.list_slots() {
            let stripe = &self.slab[slot];
            stripe.get_shape().validate()?;
            let has_same_parities =
                self.holder_lists.get_parity_count(stripe.holder_list) == stripe.redundancy.parity_count;
            ensure_consistent(has_same_parities, "a stripe and its holder list differ in their parity counts")?;
            if stripe.origin == Origin::InlineCommit {
                let inline = inline_stripes.next().filter(|inline| inline.get_location() == self.get_location(slot));
                let inline = inline.filter(|inline| inline.verify_payload().is_ok());
                ensure_consistent(inline.is_some(), "the payload of an inline stripe is missing or corrupt")?;
                inline.into_iter().for_each(|inline| self.inline.insert_stripe(slot, inline));
            } else if checked_lists.insert((stripe.holder_list, stripe.redundancy)) {
                validate_location(&self.get_location(slot))?;
            }
            ensure_consistent(self.find_slot(stripe.id).is_none(), "a stripe id is repeated")?;
            self.extent_memory_bytes += stripe.estimate_extent_memory_bytes();
            self.slab[slot].live_bytes = sum_live_bytes(stripe)?;
            self.register_stripe(slot);
        }
        ensure_consistent(inline_stripes.len() == 0, "an inline payload has no stripe")
    }
}

/// Checks the extents of a decoded stripe.
fn sum_live_bytes(stripe: &Stripe) -> Result<u32> {
    let (mut extent_bytes, mut live_bytes) = (0, 0);
    for extent in stripe.extents.iter() {
        let byte_count = extent.bounds.get_byte_count();
        extent_bytes += byte_count;
        let is_inside = extent_bytes.max(u64::from(extent.offset) + byte_count) <= stripe.payload_bytes.into();
        let is_counted =
            u64::from(extent.live_bytes) <= byte_count && (extent.live_bytes > 0) == (extent.reference_count > 0);
        ensure_consistent(is_inside && is_counted, "an extent's offset or live_bytes is out of range")?;
        live_bytes += extent.live_bytes;
    }
    ensure_consistent(stripe.is_held || live_bytes > 0, "a stripe is unreferenced")?;
    Ok(live_bytes)
}
