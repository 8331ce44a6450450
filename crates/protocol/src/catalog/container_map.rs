//! A map by container id whose copies share their unchanged parts.

use std::collections::BTreeMap;
use std::ops::Index;
use std::sync::Arc;

use serde::ser::SerializeMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::ContainerId;

/// The count of consecutive ids that share a page.
const PAGE_ID_COUNT: u32 = 64;

/// Every catalog version is a copy of the previous one. Copying and changing this map visits each page, but only the
/// entries of the changed one. It is encoded like a `BTreeMap`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ContainerMap<V> {
    /// No page is empty.
    pages: BTreeMap<u32, Arc<BTreeMap<ContainerId, V>>>,
}

fn compute_page_number(container: ContainerId) -> u32 {
    container.0 / PAGE_ID_COUNT
}

impl<V> Default for ContainerMap<V> {
    fn default() -> Self {
        Self { pages: BTreeMap::new() }
    }
}

impl<V> ContainerMap<V> {
    /// Returns the value of `container`.
    pub fn get(&self, container: &ContainerId) -> Option<&V> {
        self.pages.get(&compute_page_number(*container))?.get(container)
    }

    /// Returns whether `container` has a value.
    pub fn contains_key(&self, container: &ContainerId) -> bool {
        self.get(container).is_some()
    }

    /// Returns the entry count.
    pub fn len(&self) -> usize {
        self.pages.values().map(|page| page.len()).sum()
    }

    /// Returns whether there is no entry.
    pub fn is_empty(&self) -> bool {
        self.pages.is_empty()
    }

    /// Iterates in ascending order of id.
    pub fn iter(&self) -> impl Iterator<Item = (&ContainerId, &V)> {
        self.pages.values().flat_map(|page| page.iter())
    }

    /// Iterates over the ids in ascending order.
    pub fn keys(&self) -> impl Iterator<Item = &ContainerId> {
        self.iter().map(|(container, _)| container)
    }

    /// Iterates over the values in ascending order of id.
    pub fn values(&self) -> impl Iterator<Item = &V> {
        self.iter().map(|(_, value)| value)
    }

    /// Iterates over a superset of the entries that `other` lacks or has with another value.
    pub fn iter_unshared(&self, other: &Self) -> impl Iterator<Item = (&ContainerId, &V)> {
        let is_shared = |number, page| other.pages.get(number).is_some_and(|other_page| Arc::ptr_eq(page, other_page));
        self.pages.iter().filter(move |&(number, page)| !is_shared(number, page)).flat_map(|(_, page)| page.iter())
    }
}

impl<V: Clone> ContainerMap<V> {
    /// Returns the previous value.
    pub fn insert(&mut self, container: ContainerId, value: V) -> Option<V> {
        Arc::make_mut(self.pages.entry(compute_page_number(container)).or_default()).insert(container, value)
    }

    /// Returns the removed value.
    pub fn remove(&mut self, container: &ContainerId) -> Option<V> {
        let page_number = compute_page_number(*container);
        let page = Arc::make_mut(self.pages.get_mut(&page_number)?);
        let value = page.remove(container);
        if page.is_empty() {
            self.pages.remove(&page_number);
        }
        value
    }

    /// Removes the containers that do not satisfy `is_kept`.
    pub fn retain_keys(&mut self, is_kept: impl Fn(&ContainerId) -> bool) {
        for container in Vec::from_iter(self.keys().copied().filter(|container| !is_kept(container))) {
            self.remove(&container);
        }
    }
}

impl<V> Index<&ContainerId> for ContainerMap<V> {
    type Output = V;

    fn index(&self, container: &ContainerId) -> &V {
        self.get(container).unwrap_or_else(|| panic!("container {container} is not in the map"))
    }
}

impl<V: Clone> FromIterator<(ContainerId, V)> for ContainerMap<V> {
    fn from_iter<I: IntoIterator<Item = (ContainerId, V)>>(entries: I) -> Self {
        let mut map = Self::default();
        entries.into_iter().for_each(|(container, value)| _ = map.insert(container, value));
        map
    }
}

impl<V: Serialize> Serialize for ContainerMap<V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut entries = serializer.serialize_map(Some(self.len()))?;
        self.iter().try_for_each(|(container, value)| entries.serialize_entry(container, value))?;
        entries.end()
    }
}

impl<'de, V: Clone + Deserialize<'de>> Deserialize<'de> for ContainerMap<V> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        BTreeMap::deserialize(deserializer).map(Self::from_iter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn changes_match_a_btree_map_and_leave_the_other_pages_shared() {
        let (mut map, mut expected) = (ContainerMap::default(), BTreeMap::new());
        // The first 500 steps insert every id, and the next 500 remove it.
        for step in 0..1000u32 {
            let (container, previous) = (ContainerId(step * 37 % 500), map.clone());
            if step < 500 {
                assert_eq!(map.insert(container, step), expected.insert(container, step));
            } else {
                assert_eq!(map.remove(&container), expected.remove(&container));
            }
            let unshared = Vec::from_iter(map.iter_unshared(&previous).chain(previous.iter_unshared(&map)));
            assert!(unshared.iter().any(|(id, _)| **id == container) && unshared.len() <= 2 * PAGE_ID_COUNT as usize);
            let encoded = postcard::to_allocvec(&map).unwrap();
            assert_eq!(encoded, postcard::to_allocvec(&expected).unwrap());
            assert_eq!(map, postcard::from_bytes(&encoded).unwrap());
        }
        assert!(map.is_empty());
    }
}
