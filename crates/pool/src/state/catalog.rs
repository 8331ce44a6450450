//! The catalog together with the version of each part's last change, from which any holder computes deltas.

mod access;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use epochstore_protocol::{
    Catalog, CatalogVersion, ContainerId, ContainerMap, ContainerRecord, CredentialId, Error, MapVersion, PoolReply,
    Quota, Result, ServerId, Threshold, define_threshold,
};
use serde::{Deserialize, Serialize};

pub(crate) use self::access::AccessDelta;
use super::caller::OwnerTable;
use super::history::{Branch, BranchId, History};
use super::{Cache, RecordEdit};

/// A holder that lacks more versions receives whole records.
const RECENT_EDIT_COUNT_MAX: Threshold<usize> = define_threshold!(32, 1..=3);
/// How many catalog versions and container ids a recovery takes for used by the log entries that were lost.
const LOST_VERSION_COUNT: u64 = 1 << 32;
const LOST_CONTAINER_COUNT: u32 = 1 << 16;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "EncodedCatalog")]
pub(crate) struct VersionedCatalog {
    catalog: Arc<Catalog>,
    changed_versions: ContainerMap<CatalogVersion>,
    deletion_version: CatalogVersion,
    /// The last change of the revoked or the registered credentials.
    revocation_version: CatalogVersion,
    /// Ascending. A version that changed anything else has none.
    #[serde(skip)]
    recent_edits: Cache<VecDeque<Arc<RecordEdit>>>,
    /// See [`StoredCatalog`].
    #[serde(skip)]
    history: Arc<History>,
    #[serde(skip)]
    owners: Arc<OwnerTable>,
}

type EncodedCatalog = (Arc<Catalog>, ContainerMap<CatalogVersion>, CatalogVersion, CatalogVersion);

impl TryFrom<EncodedCatalog> for VersionedCatalog {
    type Error = Error;

    fn try_from((catalog, changed_versions, deletion_version, revocation_version): EncodedCatalog) -> Result<Self> {
        let containers = &catalog.containers;
        if !containers.keys().eq(changed_versions.keys()) || containers.iter().any(|(id, record)| record.id != *id) {
            return Err(Error::Malformed("the catalog's tables have different container ids".into()));
        }
        Ok(Self { catalog, changed_versions, deletion_version, revocation_version, ..Self::default() })
    }
}

/// A catalog with the parts that its own encoding omits, because disk format 3 has none.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct StoredCatalog(VersionedCatalog, Arc<BTreeMap<ContainerId, Quota>>, Arc<History>, Box<AccessDelta>);

impl From<VersionedCatalog> for StoredCatalog {
    fn from(catalog: VersionedCatalog) -> Self {
        let (quotas, history) = (catalog.catalog.quotas.clone(), catalog.history.clone());
        let access = catalog.compute_access_delta(CatalogVersion::default());
        Self(catalog, quotas, history, access.into())
    }
}

impl From<StoredCatalog> for VersionedCatalog {
    fn from(StoredCatalog(mut catalog, quotas, history, access): StoredCatalog) -> Self {
        catalog.replace_quotas(quotas);
        catalog.apply_access_delta(*access);
        Self { history, recent_edits: Cache::default(), ..catalog }
    }
}

/// The parts of a catalog that changed after `base_version`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct CatalogDelta {
    pub base_version: CatalogVersion,
    pub version: CatalogVersion,
    last_container: ContainerId,
    containers: Vec<(CatalogVersion, Arc<ContainerRecord>)>,
    /// After a deletion, the containers that remain. Tombstones would need a table without a bound.
    remaining_containers: Option<(CatalogVersion, BTreeSet<ContainerId>)>,
    revoked_credentials: Option<(CatalogVersion, BTreeSet<CredentialId>)>,
}

impl VersionedCatalog {
    pub fn get_catalog(&self) -> &Arc<Catalog> {
        &self.catalog
    }

    pub fn get_history(&self) -> &History {
        &self.history
    }

    pub fn get_record(&self, container: ContainerId) -> Result<&Arc<ContainerRecord>> {
        self.catalog.containers.get(&container).ok_or_else(|| Error::NotFound(format!("container with id {container}")))
    }

    pub fn find_record(&self, name: &str) -> Option<&Arc<ContainerRecord>> {
        self.catalog.containers.values().find(|record| record.name == name)
    }

    /// Answers `GetContainer`.
    pub fn get_container(&self, container: ContainerId) -> Result<PoolReply> {
        self.get_record(container).cloned().map(PoolReply::Container)
    }

    /// Answers `OpenContainer`.
    pub fn open_container(&self, name: &str) -> Result<PoolReply> {
        let record = self.find_record(name).ok_or_else(|| Error::NotFound(format!("container {name:?}")))?;
        Ok(PoolReply::Container(record.clone()))
    }

    /// Answers `ListContainers`.
    pub fn list_containers(&self) -> PoolReply {
        PoolReply::Containers(self.catalog.containers.values().cloned().collect())
    }

    /// Inserts or replaces `record` as a new version, and derives its pins from its snapshots.
    pub(super) fn put_record(&mut self, record: ContainerRecord) -> Arc<ContainerRecord> {
        let quota = self.catalog.quotas.get(&record.id).copied();
        self.put_record_and_quota(record, quota)
    }

    pub(super) fn put_record_and_quota(
        &mut self,
        mut record: ContainerRecord,
        quota: Option<Quota>,
    ) -> Arc<ContainerRecord> {
        let catalog = self.begin_version();
        let old_quota = catalog.quotas.get(&record.id).copied();
        if quota != old_quota {
            let quotas = Arc::make_mut(&mut catalog.quotas);
            quotas.remove(&record.id);
            quotas.extend(quota.map(|quota| (record.id, quota)));
        }
        if quota.is_some() != old_quota.is_some() {
            // This makes the groups examine the container.
            record.retention.version = catalog.version;
        }
        record.retention.pins = record.snapshots.iter().map(|snapshot| snapshot.epoch).collect();
        record.retention.pins.sort();
        record.retention.pins.dedup();
        if catalog.containers.get(&record.id).is_none_or(|previous| previous.retention != record.retention) {
            record.retention.version = catalog.version;
        }
        let record = Arc::new(record);
        catalog.last_container = catalog.last_container.max(record.id);
        let previous = catalog.containers.insert(record.id, record.clone());
        if previous.as_ref().is_some_and(|old| old.snapshots.len() > record.snapshots.len()) {
            self.prune_owners(&record);
        }
        if let Some(edit) =
            previous.and_then(|old| RecordEdit::compare_records(self.catalog.version, &old, &record, quota))
        {
            let edits = &mut self.recent_edits.0;
            if RECENT_EDIT_COUNT_MAX.is_reached_by(edits.len()) {
                edits.pop_front();
            }
            edits.push_back(Arc::new(edit));
        }
        self.changed_versions.insert(record.id, self.catalog.version);
        // A record without a version would be missing from every delta.
        debug_assert_eq!(self.changed_versions.len(), self.catalog.containers.len());
        record
    }

    pub(super) fn remove_record(&mut self, container: ContainerId) {
        let catalog = self.begin_version();
        catalog.containers.remove(&container);
        Arc::make_mut(&mut catalog.quotas).remove(&container);
        self.changed_versions.remove(&container);
        self.prune_access_tables();
        self.deletion_version = self.catalog.version;
        debug_assert_eq!(self.changed_versions.len(), self.catalog.containers.len());
    }

    pub(super) fn add_revocation(&mut self, credential: CredentialId) {
        self.begin_version().revoked_credentials.insert(credential);
        self.revocation_version = self.catalog.version;
    }

    /// Does nothing if `id` is the last branch already.
    pub(super) fn begin_branch(&mut self, id: BranchId, base_map_version: MapVersion) {
        if self.history.get_last_branch().id != id {
            let (base_catalog_version, base_container) = (self.catalog.version, self.catalog.last_container);
            self.change_history().add_branch(Branch { id, base_map_version, base_catalog_version, base_container });
        }
    }

    pub(super) fn mark_voters(&mut self, servers: &BTreeSet<ServerId>, is_lagging: bool) {
        let marked = &mut self.change_history().lagging_voters;
        *marked = if is_lagging { &*marked | servers } else { &*marked - servers };
    }

    /// Accepts the versions of all branches, and deletes the containers up to `last_container` that have no record.
    pub(super) fn forget_history(&mut self, last_container: ContainerId) {
        self.change_history().forget_branches();
        self.begin_version().last_container = last_container.max(self.catalog.last_container);
    }

    fn change_history(&mut self) -> &mut History {
        self.begin_version();
        Arc::make_mut(&mut self.history)
    }

    /// Completes a catalog that was decoded or has applied a delta, neither of which has the history.
    pub fn extend_history(&mut self, suffix: History) {
        Arc::make_mut(&mut self.history).apply_suffix(suffix);
    }

    /// Takes the contents of `other`. The version does not descend, although uncommitted entries may have raised it.
    pub(super) fn replace_contents(&mut self, other: Self) {
        let previous = std::mem::replace(self, other).catalog;
        let catalog = Arc::make_mut(&mut self.catalog);
        catalog.version = previous.version.max(catalog.version);
        // A server's copy can lack the credentials of disk format 4.
        Arc::make_mut(&mut catalog.credentials).extend(BTreeMap::clone(&previous.credentials));
    }

    /// Moves past every version and container id that lost entries can have assigned, because groups and credentials
    /// still refer to those. Every part counts as changed, so the next delta replaces a copy from the lost history.
    pub(super) fn skip_lost_history(&mut self) {
        let catalog = self.begin_version();
        catalog.version.0 = catalog.version.0.saturating_add(LOST_VERSION_COUNT);
        catalog.last_container.0 = catalog.last_container.0.saturating_add(LOST_CONTAINER_COUNT);
        let version = catalog.version;
        for mut record in catalog.containers.clone().values().cloned() {
            Arc::make_mut(&mut record).retention.version = version;
            catalog.containers.insert(record.id, record);
        }
        self.changed_versions = self.changed_versions.keys().map(|&container| (container, version)).collect();
        (self.deletion_version, self.revocation_version) = (version, version);
        self.catalog.clone().containers.values().for_each(|record| self.prune_owners(record));
        self.prune_access_tables();
        let quotas = self.catalog.quotas.iter().filter(|(id, _)| self.catalog.containers.contains_key(id));
        let quotas = quotas.map(|(&id, &quota)| (id, Quota { used_bytes: 0, accounting_version: version, ..quota }));
        self.replace_quotas(Arc::new(quotas.collect()));
    }

    /// Completes a catalog that was decoded or has applied a delta, neither of which has the quotas.
    pub fn replace_quotas(&mut self, quotas: Arc<BTreeMap<ContainerId, Quota>>) {
        Arc::make_mut(&mut self.catalog).quotas = quotas;
    }

    fn begin_version(&mut self) -> &mut Catalog {
        let catalog = Arc::make_mut(&mut self.catalog);
        catalog.version.0 = catalog.version.0.saturating_add(1);
        catalog
    }

    /// Returns the edits of all versions after `base_version`, or `None` if one of them has no recent edit.
    pub fn list_edits(&self, base_version: CatalogVersion) -> Option<Vec<Arc<RecordEdit>>> {
        let edits: Vec<_> = self.recent_edits.0.iter().filter(|edit| edit.version > base_version).cloned().collect();
        (edits.len() as u64 == self.catalog.version.0.saturating_sub(base_version.0)).then_some(edits)
    }

    /// Returns `false`, and changes nothing, unless `edit` is that of the next version. All copies of one version are
    /// equal, also across a recovery, so the result equals the sender's.
    pub fn apply_edit(&mut self, edit: &RecordEdit) -> bool {
        if self.catalog.version.0.checked_add(1) != Some(edit.version.0) {
            return false;
        }
        let Some(old) = self.catalog.containers.get(&edit.container) else { return false };
        let Some(record) = edit.edit_record(old) else { return false };
        self.put_record_and_quota(record, edit.quota);
        edit.last_owner.into_iter().for_each(|owner| self.set_last_owner(edit.container, owner));
        debug_assert_eq!(self.catalog.version, edit.version);
        true
    }

    /// Returns what a holder of `base_version` lacks, if anything.
    pub fn compute_delta(&self, base_version: CatalogVersion) -> Option<CatalogDelta> {
        let Catalog { version, last_container, containers, revoked_credentials, .. } = &*self.catalog;
        let changed = self.changed_versions.iter().filter(|(_, version)| **version > base_version);
        (*version > base_version).then(|| CatalogDelta {
            base_version,
            version: *version,
            last_container: *last_container,
            containers: changed.filter_map(|(id, version)| Some((*version, containers.get(id)?.clone()))).collect(),
            remaining_containers: (self.deletion_version > base_version)
                .then(|| (self.deletion_version, containers.keys().copied().collect())),
            revoked_credentials: (self.revocation_version > base_version)
                .then(|| (self.revocation_version, revoked_credentials.clone())),
        })
    }

    /// Returns `false`, and changes nothing, if `delta` is not newer or starts after this version.
    pub fn apply_delta(&mut self, delta: CatalogDelta) -> bool {
        if !(delta.base_version..delta.version).contains(&self.catalog.version) {
            return false;
        }
        let catalog = Arc::make_mut(&mut self.catalog);
        catalog.version = delta.version;
        catalog.last_container = delta.last_container;
        for (version, record) in delta.containers {
            self.changed_versions.insert(record.id, version);
            catalog.containers.insert(record.id, record);
        }
        if let Some((version, remaining)) = delta.remaining_containers {
            self.deletion_version = version;
            self.changed_versions.retain_keys(|container| remaining.contains(container));
            catalog.containers.retain_keys(|container| remaining.contains(container));
        }
        if let Some((version, credentials)) = delta.revoked_credentials {
            self.revocation_version = version;
            catalog.revoked_credentials = credentials;
        }
        true
    }
}
