//! A model of the fragments on a server's disk.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use epochstore_placement::locate_target;
use epochstore_protocol::{CopyId, FragmentId, Generation, RetentionPressure, StripeScope, UsageLevel};

use super::exhaustion::Resource;

type FragmentKey = (StripeScope, FragmentId);

#[derive(Clone)]
struct StoredCopy {
    generation: Generation,
    bytes: Bytes,
    is_synced: bool,
}

/// The contents of a disk at one time.
#[derive(Clone, Default)]
pub(super) struct FragmentImage(BTreeMap<FragmentKey, StoredCopy>);

impl From<FragmentImage> for FragmentDisk {
    fn from(FragmentImage(copies): FragmentImage) -> Self {
        Self { copies, ..Self::default() }
    }
}

#[derive(Default)]
pub(super) struct FragmentDisk {
    pub retention_pressure: RetentionPressure,
    /// The injected usage of the server's resources.
    pub usage_levels: BTreeMap<Resource, UsageLevel>,
    copies: BTreeMap<FragmentKey, StoredCopy>,
    /// Deletes are not durable, so a crash can undo those since the last one.
    deleted_copies: BTreeMap<FragmentKey, StoredCopy>,
    /// The fragments that an injected disk fault removed or made older, and that were not stored again.
    lost_fragments: BTreeSet<FragmentKey>,
}

impl FragmentDisk {
    /// Returns false if the fragment is already stored with other bytes.
    pub fn store_copy(&mut self, scope: StripeScope, copy: CopyId, bytes: Bytes, is_synced: bool) -> bool {
        let (key, generation) = ((scope, copy.fragment), copy.generation);
        self.lost_fragments.remove(&key);
        self.deleted_copies.remove(&key);
        let stored = self.copies.entry(key).or_insert(StoredCopy { generation, bytes: bytes.clone(), is_synced });
        stored.generation = stored.generation.max(generation);
        stored.bytes == bytes
    }

    /// Returns whether a copy was deleted.
    pub fn delete_copy(&mut self, scope: StripeScope, copy: CopyId) -> bool {
        let key = (scope, copy.fragment);
        let is_covered = self.copies.get(&key).is_some_and(|stored| stored.generation <= copy.generation);
        if is_covered {
            self.deleted_copies.extend(self.copies.remove_entry(&key));
        }
        is_covered
    }

    pub fn get_bytes(&self, scope: StripeScope, fragment: FragmentId) -> Option<&Bytes> {
        self.copies.get(&(scope, fragment)).map(|stored| &stored.bytes)
    }

    pub fn is_lost(&self, scope: StripeScope, fragment: FragmentId) -> bool {
        self.lost_fragments.contains(&(scope, fragment))
    }

    pub fn get_level(&self, resource: Resource) -> UsageLevel {
        self.usage_levels.get(&resource).copied().unwrap_or_default()
    }

    pub fn list_scopes(&self) -> Vec<StripeScope> {
        let mut scopes: Vec<_> = self.copies.keys().map(|(scope, _)| *scope).collect();
        scopes.dedup();
        scopes
    }

    pub fn list_copies(&self, scope: StripeScope) -> Vec<CopyId> {
        let copies = self.copies.iter().filter(|((owner, _), _)| *owner == scope);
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

    /// Removes and returns the copies on one of `device_count` devices.
    pub fn detach_device(&mut self, device_index: usize, device_count: usize) -> FragmentImage {
        let is_on_device = |key: &FragmentKey| locate_target(key.1.stripe, device_count) == device_index;
        let copies: BTreeMap<_, _> = self.copies.extract_if(.., |key, _| is_on_device(key)).collect();
        self.lost_fragments.extend(copies.keys());
        FragmentImage(copies)
    }

    /// Adds the copies of a returning device to those that have replaced them.
    pub fn attach_device(&mut self, FragmentImage(copies): FragmentImage) {
        for (key, stored) in copies {
            if self.copies.get(&key).is_none_or(|current| current.generation < stored.generation) {
                self.copies.insert(key, stored);
            }
        }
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
