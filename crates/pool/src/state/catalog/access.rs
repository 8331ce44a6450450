//! The parts of the catalog that concern credentials: their register and the owners of snapshots.
//!
//! Every server has them, so a recovery from its catalog keeps them. Owners hold secrets, and never reach a client.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use epochstore_protocol::{CatalogVersion, ContainerId, ContainerRecord};
use serde::{Deserialize, Serialize};

use super::VersionedCatalog;
use crate::state::UNKNOWN_BRANCH;
use crate::state::caller::{Owner, OwnerTable};
use crate::state::credentials::CredentialTable;

/// Completes a `CatalogDelta`, whose encoding is fixed by disk format 4.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct AccessDelta {
    /// Has an entry for each changed container.
    pub(in crate::state) owners: OwnerTable,
    /// Part of the stored layout. Only disk format 5 has entries, which are ignored.
    pub(in crate::state) unused_nonces: BTreeMap<ContainerId, u64>,
    pub(in crate::state) credentials: Option<Arc<CredentialTable>>,
}

impl VersionedCatalog {
    pub(in crate::state) fn get_owners(&self) -> &OwnerTable {
        &self.owners
    }

    /// Records the owner of the snapshot that the current version has appended to `container`.
    pub(in crate::state) fn set_last_owner(&mut self, container: ContainerId, owner: Owner) {
        let Some(snapshot) = self.catalog.containers.get(&container).and_then(|record| record.snapshots.last()) else {
            return;
        };
        Arc::make_mut(&mut self.owners).entry(container).or_default().insert(snapshot.name.clone(), owner);
        if let Some(edit) = self.recent_edits.0.back_mut().filter(|edit| edit.version == self.catalog.version) {
            Arc::make_mut(edit).last_owner = Some(owner);
        }
    }

    /// Drops the owners of the snapshots that `record` lacks.
    pub(super) fn prune_owners(&mut self, record: &ContainerRecord) {
        if self.owners.contains_key(&record.id) {
            let names: BTreeSet<_> =
                record.snapshots.iter().filter_map(|entry| entry.expiry_time.and(Some(&entry.name))).collect();
            let table = Arc::make_mut(&mut self.owners);
            table.entry(record.id).or_default().retain(|name, _| names.contains(name));
            table.retain(|_, owners| !owners.is_empty());
        }
    }

    /// Drops the entries of deleted containers.
    pub(super) fn prune_access_tables(&mut self) {
        let catalog = &self.catalog;
        Arc::make_mut(&mut self.owners)
            .retain(|container, owners| !owners.is_empty() && catalog.containers.contains_key(container));
    }

    /// Returns the version of the last registration or revocation.
    pub fn get_revocation_version(&self) -> CatalogVersion {
        self.revocation_version
    }

    pub(in crate::state) fn change_credentials(&mut self) -> &mut CredentialTable {
        // Log entries of disk format 4 precede the first branch, and must give their original versions.
        if self.history.get_last_branch().id != UNKNOWN_BRANCH {
            self.revocation_version = self.begin_version().version;
        }
        Arc::make_mut(&mut Arc::make_mut(&mut self.catalog).credentials)
    }

    /// Returns what a holder of `base_version` lacks.
    pub fn compute_access_delta(&self, base_version: CatalogVersion) -> AccessDelta {
        let iter_changed =
            || self.changed_versions.iter().filter(|(_, version)| **version > base_version).map(|(id, _)| *id);
        let has_credentials = base_version >= self.revocation_version && base_version != CatalogVersion::default();
        AccessDelta {
            owners: iter_changed().map(|id| (id, self.owners.get(&id).cloned().unwrap_or_default())).collect(),
            unused_nonces: BTreeMap::new(),
            credentials: (!has_credentials).then(|| self.catalog.credentials.clone()),
        }
    }

    /// Completes a catalog that was decoded or has applied a delta.
    pub fn apply_access_delta(&mut self, AccessDelta { owners, credentials, .. }: AccessDelta) {
        let catalog = Arc::make_mut(&mut self.catalog);
        Arc::make_mut(&mut self.owners).extend(owners);
        if let Some(credentials) = credentials {
            catalog.credentials = credentials;
        }
        self.prune_access_tables();
    }
}
