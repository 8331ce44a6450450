//! Interned holder lists. Stripes rotate over a group's members, so millions of stripes share a few dozen lists.

use std::collections::BTreeMap;
use std::sync::Arc;

use epochstore_protocol::{MEMBER_COUNT_MAX, PARITY_COUNT_MAX, PARITY_COUNT_MIN, Result, ServerId};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::consistency::ensure_consistent;
use crate::records::HolderChange;
use crate::slab::Slab;

/// Follows the holders of an encoded list whose stripes have a third parity. No server has this id.
const THIRD_PARITY_MARKER: ServerId = ServerId(u32::MAX);

/// The holders that some stripes share.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Vec<ServerId>", into = "Vec<ServerId>")]
pub struct HolderList {
    /// By fragment index.
    pub holders: Arc<[ServerId]>,
    /// The parity count of each of the stripes.
    pub parity_count: u8,
    /// The count of the stripes.
    pub stripe_count: u64,
}

impl From<Vec<ServerId>> for HolderList {
    fn from(mut holders: Vec<ServerId>) -> Self {
        let has_marker = holders.pop_if(|last| *last == THIRD_PARITY_MARKER).is_some();
        Self { holders: holders.into(), parity_count: PARITY_COUNT_MIN as u8 + u8::from(has_marker), stripe_count: 0 }
    }
}

impl From<HolderList> for Vec<ServerId> {
    fn from(list: HolderList) -> Self {
        let marker = (usize::from(list.parity_count) > PARITY_COUNT_MIN).then_some(THIRD_PARITY_MARKER);
        list.holders.iter().copied().chain(marker).collect()
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HolderLists {
    slab: Slab<HolderList>,
    /// A table for each parity count.
    #[serde(skip)]
    slots: [BTreeMap<Arc<[ServerId]>, u32>; PARITY_COUNT_MAX - PARITY_COUNT_MIN + 1],
}

fn get_table_index(parity_count: u8) -> usize {
    usize::from(parity_count) - PARITY_COUNT_MIN
}

impl HolderLists {
    /// Returns the slot of `holders`, and counts one more stripe for it. `parity_count` is that of a valid shape.
    pub fn acquire_list(&mut self, holders: &[ServerId], parity_count: u8) -> u32 {
        let slots = &mut self.slots[get_table_index(parity_count)];
        let slot = slots.get(holders).copied().unwrap_or_else(|| {
            let holders = Arc::<[ServerId]>::from(holders);
            let slot = self.slab.insert(HolderList { holders: holders.clone(), parity_count, stripe_count: 0 });
            slots.insert(holders, slot);
            slot
        });
        self.slab[slot].stripe_count += 1;
        slot
    }

    pub fn release_list(&mut self, slot: u32) {
        let list = &mut self.slab[slot];
        list.stripe_count -= 1;
        if list.stripe_count == 0 {
            self.slots[get_table_index(list.parity_count)].remove(&list.holders);
            self.slab.remove(slot);
        }
    }

    /// Moves one stripe from the list in `slot` to that after `change`, unless its holder is not `old_holder`, or
    /// `new_holder` holds another of its fragments. Returns whether `new_holder` holds the fragment afterwards.
    pub fn change_holder(&mut self, slot: &mut u32, change: &HolderChange) -> bool {
        let (index, mut holders) = (usize::from(change.fragment.index), self.get_holders(*slot).to_vec());
        if holders.get(index) == Some(&change.old_holder) && !holders.contains(&change.new_holder) {
            holders[index] = change.new_holder;
            let new_slot = self.acquire_list(&holders, self.get_parity_count(*slot));
            self.release_list(std::mem::replace(slot, new_slot));
        }
        holders.get(index) == Some(&change.new_holder)
    }

    /// Checks that each list can be that of a stripe with fragments.
    pub fn validate_widths(&self) -> Result<()> {
        let is_valid = |list: &HolderList| {
            (usize::from(list.parity_count) + 1..=MEMBER_COUNT_MAX).contains(&list.holders.len())
                && list.holders.iter().all_unique()
        };
        ensure_consistent(self.slab.iter_from(0).all(|(_, list)| is_valid(list)), "a holder list fits no stripe")
    }

    pub fn get_holders(&self, slot: u32) -> &[ServerId] {
        &self.slab[slot].holders
    }

    pub fn get_parity_count(&self, slot: u32) -> u8 {
        self.slab[slot].parity_count
    }

    /// Returns each list with its slot, in ascending slot order. It omits the empty list, which is that of inline stripes.
    pub fn iter_lists(&self) -> impl Iterator<Item = (u32, &HolderList)> {
        self.slab.iter_from(0).filter(|(_, list)| !list.holders.is_empty())
    }

    /// Rebuilds what an image omits, from the list slot of each stripe.
    pub fn restore(&mut self, mut references: impl Iterator<Item = u32>) -> Result<()> {
        let is_complete = references.all(|slot| self.slab.get_mut(slot).map(|list| list.stripe_count += 1).is_some());
        ensure_consistent(is_complete, "a stripe's holder list is missing")?;
        self.slab.iter_from(0).try_for_each(|(slot, list)| {
            let is_distinct =
                self.slots[get_table_index(list.parity_count)].insert(list.holders.clone(), slot).is_none();
            ensure_consistent(is_distinct && list.stripe_count > 0, "a holder list is repeated or unused")
        })
    }
}
