//! A model of the fragments on a server's disk.

use std::collections::{BTreeMap, BTreeSet};

use epochstore_protocol::{CopyId, FragmentId, Generation, GroupId};

use crate::data::Payload;

type FragmentKey = (GroupId, FragmentId);

/// A copy refers to its stripe's whole payload. A reader may use that only if it could have decoded it.
#[derive(Clone)]
struct StoredCopy {
    generation: Generation,
    payload: Payload,
    is_synced: bool,
}

/// The contents of a disk at one time.
#[derive(Clone, Default)]
pub(crate) struct FragmentImage(BTreeMap<FragmentKey, StoredCopy>);

#[derive(Default)]
pub(crate) struct FragmentStore {
    copies: BTreeMap<FragmentKey, StoredCopy>,
    /// Deletes are not durable, so a crash can undo those since the last one.
    deleted_copies: BTreeMap<FragmentKey, StoredCopy>,
    /// The fragments that an injected disk fault removed or made older, and that were not stored again.
    lost_fragments: BTreeSet<FragmentKey>,
}

impl FragmentStore {
    /// Returns false if the fragment is already stored with other bytes.
    pub fn store_copy(&mut self, group: GroupId, copy: CopyId, payload: Payload, is_synced: bool) -> bool {
        let (key, generation) = ((group, copy.fragment), copy.generation);
        self.lost_fragments.remove(&key);
        self.deleted_copies.remove(&key);
        let stored = self.copies.entry(key).or_insert(StoredCopy { generation, payload: payload.clone(), is_synced });
        stored.generation = stored.generation.max(generation);
        stored.payload == payload
    }

    /// Returns whether a copy was deleted.
    pub fn delete_copy(&mut self, group: GroupId, copy: CopyId) -> bool {
        let key = (group, copy.fragment);
        let is_covered = self.copies.get(&key).is_some_and(|stored| stored.generation <= copy.generation);
        if is_covered {
            self.deleted_copies.extend(self.copies.remove_entry(&key));
        }
        is_covered
    }

    pub fn get_payload(&self, group: GroupId, fragment: FragmentId) -> Option<&Payload> {
        self.copies.get(&(group, fragment)).map(|stored| &stored.payload)
    }

    pub fn is_lost(&self, group: GroupId, fragment: FragmentId) -> bool {
        self.lost_fragments.contains(&(group, fragment))
    }

    pub fn list_copies(&self, group: GroupId) -> Vec<CopyId> {
        let copies = self.copies.iter().filter(|((owner, _), _)| *owner == group);
        copies.map(|(&(_, fragment), stored)| CopyId { fragment, generation: stored.generation }).collect()
    }

    pub fn handle_crash(&mut self, are_deletes_lost: bool) {
        let deleted_copies = std::mem::take(&mut self.deleted_copies);
        self.copies.extend(deleted_copies.into_iter().filter(|_| are_deletes_lost));
        self.copies.retain(|_, stored| stored.is_synced);
    }

    pub fn create_image(&self) -> FragmentImage {
        FragmentImage(self.copies.clone())
    }

    /// Replaces the disk with an old or empty one.
    pub fn restore_image(&mut self, FragmentImage(copies): FragmentImage) {
        for (key, stored) in std::mem::replace(&mut self.copies, copies) {
            if self.copies.get(&key).is_none_or(|restored| restored.generation < stored.generation) {
                self.lost_fragments.insert(key);
            }
        }
    }
}
