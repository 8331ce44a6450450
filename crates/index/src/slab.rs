//! A vector with reusable slots, so that a reference to an item takes four bytes.

use std::collections::BTreeSet;
use std::ops::{Index, IndexMut};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Always fills the lowest vacant slot, so slot numbers do not depend on the order of removals.
#[derive(Clone, Debug)]
pub struct Slab<T> {
    items: Vec<Option<T>>,
    vacant_slots: BTreeSet<u32>,
}

impl<T> Slab<T> {
    pub fn insert(&mut self, item: T) -> u32 {
        if let Some(slot) = self.vacant_slots.pop_first() {
            self.items[slot as usize] = Some(item);
            return slot;
        }
        if self.items.len() == self.items.capacity() {
            // Doubling would leave up to half of the index's largest allocation unused.
            self.items.reserve_exact(self.items.len() / 8 + 1);
        }
        self.items.push(Some(item));
        self.items.len() as u32 - 1
    }

    pub fn remove(&mut self, slot: u32) {
        self.items[slot as usize] = None;
        self.vacant_slots.insert(slot);
        while let Some(None) = self.items.last() {
            self.items.pop();
            self.vacant_slots.pop_last();
        }
        if self.items.len() < self.items.capacity() / 4 {
            self.items.shrink_to_fit();
        }
    }

    pub fn get(&self, slot: u32) -> Option<&T> {
        self.items.get(slot as usize)?.as_ref()
    }

    pub fn get_mut(&mut self, slot: u32) -> Option<&mut T> {
        self.items.get_mut(slot as usize)?.as_mut()
    }

    pub fn get_item_count(&self) -> usize {
        self.items.len() - self.vacant_slots.len()
    }

    /// Returns the occupied slots from `first_slot` on, in ascending order.
    pub fn iter_from(&self, first_slot: u32) -> impl Iterator<Item = (u32, &T)> {
        let items = self.items.iter().enumerate().skip(first_slot as usize);
        items.filter_map(|(slot, item)| Some((slot as u32, item.as_ref()?)))
    }

    pub fn list_slots(&self) -> Vec<u32> {
        self.iter_from(0).map(|(slot, _)| slot).collect()
    }
}

impl<T> Default for Slab<T> {
    fn default() -> Self {
        Self { items: Vec::new(), vacant_slots: BTreeSet::new() }
    }
}

impl<T> Index<u32> for Slab<T> {
    type Output = T;

    fn index(&self, slot: u32) -> &T {
        self.get(slot).expect("a referenced slot is occupied")
    }
}

impl<T> IndexMut<u32> for Slab<T> {
    fn index_mut(&mut self, slot: u32) -> &mut T {
        self.get_mut(slot).expect("a referenced slot is occupied")
    }
}

impl<T: Serialize> Serialize for Slab<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.items.serialize(serializer)
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Slab<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut items = Vec::<Option<T>>::deserialize(deserializer)?;
        items.shrink_to_fit();
        let vacant_slots = (0..).zip(&items).filter(|(_, item)| item.is_none()).map(|(slot, _)| slot).collect();
        Ok(Self { items, vacant_slots })
    }
}
