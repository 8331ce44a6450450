//! Interned holder lists. Stripes rotate over a group's members, so millions of stripes share a few dozen lists.

use std::collections::BTreeMap;
use std::sync::Arc;

use epochstore_protocol::{MEMBER_COUNT_MAX, PARITY_FRAGMENT_COUNT, Result, ServerId};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::consistency::ensure_consistent;
use crate::records::HolderChange;
use crate::slab::Slab;

#[derive(Clone, Debug, Serialize, Deserialize)]
struct HolderList {
    holders: Arc<[ServerId]>,
    #[serde(skip)]
    stripe_count: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HolderLists {
    slab: Slab<HolderList>,
    #[serde(skip)]
    slots: BTreeMap<Arc<[ServerId]>, u32>,
}

impl HolderLists {
    /// Returns the slot of `holders`, and counts one more stripe for it.
    pub fn acquire_list(&mut self, holders: &[ServerId]) -> u32 {
        let slot = self.slots.get(holders).copied().unwrap_or_else(|| {
            let holders = Arc::<[ServerId]>::from(holders);
            let slot = self.slab.insert(HolderList { holders: holders.clone(), stripe_count: 0 });
            self.slots.insert(holders, slot);
            slot
        });
        self.slab[slot].stripe_count += 1;
        slot
    }

    pub fn release_list(&mut self, slot: u32) {
        let list = &mut self.slab[slot];
        list.stripe_count -= 1;
        if list.stripe_count == 0 {
            self.slots.remove(&list.holders);
            self.slab.remove(slot);
        }
    }

    /// Moves one stripe from the list in `slot` to that after `change`, unless its holder is not `old_holder`, or
    /// `new_holder` holds another of its fragments. Returns whether `new_holder` holds the fragment afterwards.
    pub fn change_holder(&mut self, slot: &mut u32, change: &HolderChange) -> bool {
        let (index, mut holders) = (usize::from(change.fragment.index), self.get_holders(*slot).to_vec());
        if holders.get(index) == Some(&change.old_holder) && !holders.contains(&change.new_holder) {
            holders[index] = change.new_holder;
            let old_slot = std::mem::replace(slot, self.acquire_list(&holders));
            self.release_list(old_slot);
        }
        holders.get(index) == Some(&change.new_holder)
    }

    /// Checks that each list can be that of a stripe with fragments.
    pub fn validate_widths(&self) -> Result<()> {
        let widths = PARITY_FRAGMENT_COUNT + 1..=MEMBER_COUNT_MAX;
        let is_valid = |list: &HolderList| widths.contains(&list.holders.len()) && list.holders.iter().all_unique();
        ensure_consistent(self.slab.iter_from(0).all(|(_, list)| is_valid(list)), "a holder list fits no stripe")
    }

    pub fn get_holders(&self, slot: u32) -> &[ServerId] {
        &self.slab[slot].holders
    }

    /// Returns the slot, holders and stripe count of each list, in ascending slot order. It omits the empty list,
    /// which is that of inline stripes.
    pub fn iter_lists(&self) -> impl Iterator<Item = (u32, &[ServerId], u64)> {
        self.slab
            .iter_from(0)
            .filter(|(_, list)| !list.holders.is_empty())
            .map(|(slot, list)| (slot, &list.holders[..], list.stripe_count))
    }

    /// Rebuilds what an image omits, from the list slot of each stripe.
    pub fn restore(&mut self, mut references: impl Iterator<Item = u32>) -> Result<()> {
        let is_complete = references.all(|slot| self.slab.get_mut(slot).map(|list| list.stripe_count += 1).is_some());
        ensure_consistent(is_complete, "a stripe's holder list is missing")?;
        self.slab.iter_from(0).try_for_each(|(slot, list)| {
            let is_distinct = self.slots.insert(list.holders.clone(), slot).is_none();
            ensure_consistent(is_distinct && list.stripe_count > 0, "a holder list is repeated or unused")
        })
    }
}
