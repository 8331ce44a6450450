//! Interned holder lists. Stripes rotate over a group's members, so millions of stripes share a few dozen lists.

use std::collections::BTreeMap;
use std::sync::Arc;

use epochstore_protocol::{Result, ServerId};
use serde::{Deserialize, Serialize};

use crate::consistency::ensure_consistent;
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
    pub fn restore(&mut self, references: impl Iterator<Item = u32>) -> Result<()> {
        for slot in references {
            ensure_consistent(self.slab.get(slot).is_some(), "a stripe's holder list is missing")?;
            self.slab[slot].stripe_count += 1;
        }
        self.slab.iter_from(0).try_for_each(|(slot, list)| {
            let is_distinct = self.slots.insert(list.holders.clone(), slot).is_none();
            ensure_consistent(is_distinct && list.stripe_count > 0, "a holder list is repeated or unused")
        })
    }
}
