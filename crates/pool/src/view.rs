//! One server's copy of what the pool service has published: the map, the catalog and the leader's address.
//!
//! The copy only moves forward, whichever of Raft, a datagram or a reply delivers a change first.

use std::collections::BTreeMap;
use std::sync::Arc;

use epochstore_protocol::{
    Catalog, CatalogVersion, ContainerId, Error, MapDelta, MapVersion, PoolMap, Quota, Result, ServerId,
    ServerInstance, compute_crc32c, encode,
};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::raft::{LogId, VoterId};
use crate::state::{AccessDelta, BranchId, CatalogDelta, History, RecordEdit, VersionedCatalog};

/// The versions that a server has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Versions {
    pub map: MapVersion,
    pub catalog: CatalogVersion,
}

impl Versions {
    pub fn has_newer_part(self, other: Self) -> bool {
        self.map > other.map || self.catalog > other.catalog
    }
}

/// Ties a map to the history that produced it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct MapStamp {
    /// Differs between pools that were formatted with the same credential.
    pub lineage: u64,
    /// Index of the Raft entry that created the map, which is therefore committed.
    pub log_index: u64,
    /// Checksum of the whole map. A delta from another history does not reproduce it.
    pub digest: u32,
}

pub(crate) fn compute_map_digest(map: &PoolMap) -> u32 {
    compute_crc32c(&encode(map))
}

/// Where the pool service's leader was last known to be.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LeaderHint {
    /// See [`MapStamp::lineage`]. Terms of different lineages are not comparable.
    pub lineage: u64,
    /// The Raft term and leader, which orders leaders.
    pub leadership: (u64, VoterId),
    /// Orders the hints of one leader.
    pub membership_index: u64,
    pub address: String,
    pub voters: Vec<ServerId>,
}

impl LeaderHint {
    pub fn get_rank(&self) -> ((u64, VoterId), u64) {
        (self.leadership, self.membership_index)
    }
}

/// The committed log entries that a map and a catalog prove. A log that ends below one of them has lost it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Origin {
    pub map_branch: BranchId,
    pub map_entry: Option<LogId>,
    /// The last entry that has changed more of the catalog than leases, horizons and usages.
    pub catalog_entry: Option<LogId>,
}

impl Origin {
    pub fn get_last_entry(&self) -> Option<LogId> {
        self.map_entry.max(self.catalog_entry)
    }
}

/// What the receiver lacks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Update {
    map: Option<(MapDelta, MapStamp)>,
    catalog: Option<CatalogUpdate>,
    /// Present unless the update is empty. The history begins at the branches of the receiver's versions.
    source: Option<Box<(Origin, History)>>,
}

impl Update {
    pub fn get_history(&self) -> Option<&History> {
        self.source.as_deref().map(|(_, history)| history)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum CatalogUpdate {
    Delta(Box<CatalogDelta>, Arc<BTreeMap<ContainerId, Quota>>, Box<AccessDelta>),
    /// For a receiver that lacks only recent changes of snapshots and horizons.
    Edits(Vec<Arc<RecordEdit>>),
}

/// A server's versions, with the branches that issued them.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct BranchedVersions {
    pub versions: Versions,
    pub map_branch: BranchId,
    pub catalog_branch: BranchId,
}

/// A map and a catalog, from which updates are computed.
#[derive(Clone, Debug, Default)]
pub(crate) struct Publication {
    pub map: Option<Arc<PoolMap>>,
    pub stamp: MapStamp,
    pub catalog: VersionedCatalog,
    pub origin: Origin,
}

impl Publication {
    /// Returns the contents of an update from version 0.
    pub fn from_update(update: Update) -> Result<Self> {
        let mut publication = Self::default();
        publication.apply_update(update).map(|_| publication)
    }

    pub fn get_versions(&self) -> Versions {
        let map = self.map.as_ref().map_or(MapVersion::default(), |map| map.version);
        Versions { map, catalog: self.catalog.get_catalog().version }
    }

    pub fn get_branched_versions(&self) -> BranchedVersions {
        let catalog_branch = self.get_history().get_last_branch().id;
        BranchedVersions { versions: self.get_versions(), map_branch: self.origin.map_branch, catalog_branch }
    }

    pub fn get_history(&self) -> &History {
        self.catalog.get_history()
    }

    /// Returns whether this publication equals or continues one with the versions `known`.
    pub fn descends_from(&self, known: BranchedVersions) -> bool {
        !known.versions.has_newer_part(self.get_versions())
            && self.get_history().contains_map(known.versions.map, known.map_branch)
            && self.get_history().contains_catalog(known.versions.catalog, known.catalog_branch)
    }

    pub fn compute_update(&self, known: Versions) -> Update {
        if !self.get_versions().has_newer_part(known) {
            return Update::default();
        }
        let map = self.map.as_ref().filter(|map| map.version > known.map);
        let catalog = match self.catalog.list_edits(known.catalog) {
            Some(edits) => Some(CatalogUpdate::Edits(edits)),
            None => (self.catalog.compute_delta(known.catalog)).map(|delta| {
                let access = self.catalog.compute_access_delta(known.catalog);
                CatalogUpdate::Delta(delta.into(), self.catalog.get_catalog().quotas.clone(), access.into())
            }),
        };
        let history = self.get_history().copy_suffix(map.map_or(MapVersion(u64::MAX), |_| known.map), known.catalog);
        let source = Some(Box::new((self.origin, history)));
        Update { map: map.map(|map| (map.compute_delta(known.map), self.stamp)), catalog, source }
    }

    /// Returns whether anything changed. Skips the parts that are older or that start after this version.
    fn apply_update(&mut self, update: Update) -> Result<bool> {
        let Some((origin, history)) = update.source.map(|source| *source) else { return Ok(false) };
        let BranchedVersions { versions, map_branch, catalog_branch } = self.get_branched_versions();
        let mut new_map = None;
        if let Some((delta, stamp)) = update.map.filter(|(delta, _)| delta.base_version <= versions.map) {
            let current = self.map.clone().unwrap_or_else(|| Arc::new(PoolMap::new(delta.parameters)));
            let is_same_lineage = self.map.is_none() || stamp.lineage == self.stamp.lineage;
            let map = current.apply_delta(&delta)?;
            let is_diverged =
                |map| compute_map_digest(map) != stamp.digest || !history.contains_map(versions.map, map_branch);
            if !is_same_lineage || map.as_ref().is_some_and(is_diverged) {
                return Err(Error::Corrupt(format!(
                    "map_version={} does not descend from this server's map_version={}",
                    delta.version, versions.map
                )));
            }
            new_map = map.map(|map| (map, stamp));
        }
        let new_version = match &update.catalog {
            Some(CatalogUpdate::Delta(delta, ..)) => (delta.base_version <= versions.catalog).then_some(delta.version),
            Some(CatalogUpdate::Edits(edits)) => edits
                .iter()
                .map(|edit| edit.version)
                .find(|version| version.0.checked_sub(1) == Some(versions.catalog.0)),
            None => None,
        };
        if let Some(version) = new_version.filter(|&version| version > versions.catalog)
            && !history.contains_catalog(versions.catalog, catalog_branch)
        {
            return Err(Error::Corrupt(format!(
                "catalog_version={version} does not descend from this server's catalog_version={}",
                versions.catalog
            )));
        }
        // A map from a branch that this history lacks would be passed on without its proof. The next fetch brings both.
        let has_new_catalog = new_version.is_some_and(|version| version > versions.catalog);
        new_map.take_if(|_| !has_new_catalog && history.begins_after(origin.map_branch, versions.catalog));
        if let Some((map, stamp)) = new_map {
            (self.map, self.stamp) = (Some(Arc::new(map)), stamp);
            self.origin = Origin { catalog_entry: self.origin.catalog_entry, ..origin };
        }
        match update.catalog {
            Some(CatalogUpdate::Delta(delta, quotas, access)) => {
                let is_applied = self.catalog.apply_delta(*delta);
                if is_applied {
                    self.catalog.replace_quotas(quotas);
                    self.catalog.apply_access_delta(*access);
                    self.catalog.extend_history(history);
                }
            }
            Some(CatalogUpdate::Edits(edits)) => edits.iter().for_each(|edit| _ = self.catalog.apply_edit(edit)),
            None => {}
        }
        if self.get_versions().catalog != versions.catalog {
            self.origin.catalog_entry = origin.catalog_entry;
        }
        Ok(self.get_versions() != versions)
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct ViewState {
    pub publication: Publication,
    pub leader: Option<LeaderHint>,
    /// This process, once it is registered.
    pub instance: Option<ServerInstance>,
}

pub(crate) struct View {
    state: watch::Sender<ViewState>,
    /// Empty until the registration, so that the rest of the server never acts on a map from its own disk.
    map: watch::Sender<Option<Arc<PoolMap>>>,
    catalog: watch::Sender<Arc<Catalog>>,
    /// See [`History::find_loss_version`].
    loss_version: watch::Sender<Option<CatalogVersion>>,
}

impl View {
    pub fn new(publication: Publication) -> Self {
        let loss_version = watch::Sender::new(publication.get_history().find_loss_version());
        let state = watch::Sender::new(ViewState { publication, ..ViewState::default() });
        Self { state, map: watch::Sender::default(), catalog: watch::Sender::default(), loss_version }
    }

    /// Returns the state, which is locked until the result is dropped.
    pub fn get_state(&self) -> watch::Ref<'_, ViewState> {
        self.state.borrow()
    }

    pub fn get_versions(&self) -> Versions {
        self.get_state().publication.get_versions()
    }

    pub fn get_map(&self) -> Option<Arc<PoolMap>> {
        self.get_state().publication.map.clone()
    }

    pub fn get_instance(&self) -> Option<ServerInstance> {
        self.get_state().instance
    }

    pub fn get_leader(&self) -> Option<LeaderHint> {
        self.get_state().leader.clone()
    }

    /// Returns the address of `instance` if it is the current one and is expected to answer.
    pub fn get_reachable_address(&self, instance: ServerInstance) -> Option<String> {
        let map = self.get_map()?;
        let entry = map.get_server(instance.server)?;
        (entry.incarnation == instance.incarnation && entry.is_reachable()).then(|| entry.address.clone())
    }

    /// Returns once another leadership than that of `known` is announced.
    pub async fn wait_for_leader_change(&self, known: &LeaderHint) {
        let is_changed = |leader: &LeaderHint| leader.leadership != known.leadership;
        self.wait_for_state(|state| state.leader.as_ref().is_some_and(is_changed).then_some(())).await;
    }

    pub fn watch_state(&self) -> watch::Receiver<ViewState> {
        self.state.subscribe()
    }

    pub fn watch_map(&self) -> watch::Receiver<Option<Arc<PoolMap>>> {
        self.map.subscribe()
    }

    pub fn watch_catalog(&self) -> watch::Receiver<Arc<Catalog>> {
        self.catalog.subscribe()
    }

    pub fn watch_loss_version(&self) -> watch::Receiver<Option<CatalogVersion>> {
        self.loss_version.subscribe()
    }

    /// Waits until `select` returns a value for the state.
    pub async fn wait_for_state<T>(&self, select: impl Fn(&ViewState) -> Option<T>) -> T {
        let mut receiver = self.watch_state();
        loop {
            if let Some(value) = select(&receiver.borrow_and_update()) {
                return value;
            }
            receiver.changed().await.expect("the sender is a field of self");
        }
    }

    /// Fails, and changes nothing, if the update's map belongs to another history.
    pub fn apply_update(&self, update: Update) -> Result<()> {
        let mut result = Ok(false);
        self.state.send_if_modified(|state| {
            let previous = state.publication.get_versions();
            result = state.publication.apply_update(update);
            debug_assert!(!previous.has_newer_part(state.publication.get_versions()), "a view only moves forward");
            self.publish_state(state);
            result == Ok(true)
        });
        result.map(drop)
    }

    /// Like `apply_update`, for updates that nobody waits for.
    pub fn offer_update(&self, update: Update, source: &str) {
        if let Err(error) = self.apply_update(update) {
            tracing::error!(source, %error, "refused a pool map");
        }
    }

    pub fn offer_leader(&self, hint: LeaderHint) {
        self.state.send_if_modified(|state| {
            let Publication { map, stamp, .. } = &state.publication;
            let is_newer = state.leader.as_ref().is_none_or(|current| match current.lineage == hint.lineage {
                true => hint.get_rank() > current.get_rank(),
                false => map.is_none() || current.lineage != stamp.lineage,
            });
            if is_newer {
                state.leader = Some(hint);
            }
            is_newer
        });
    }

    pub fn forget_leader(&self) {
        self.state.send_if_modified(|state| state.leader.take().is_some());
    }

    pub fn set_instance(&self, instance: ServerInstance) {
        self.state.send_modify(|state| {
            state.instance = Some(instance);
            self.publish_state(state);
        });
    }

    fn publish_state(&self, ViewState { publication, instance, .. }: &ViewState) {
        let versions = publication.get_versions();
        if self.catalog.borrow().version < versions.catalog {
            let loss_version = publication.get_history().find_loss_version();
            self.loss_version.send_if_modified(|known| std::mem::replace(known, loss_version) < loss_version);
            self.catalog.send_replace(publication.catalog.get_catalog().clone());
        }
        if instance.is_some() && self.map.borrow().as_ref().is_none_or(|map| map.version < versions.map) {
            self.map.send_replace(publication.map.clone());
        }
    }
}

#[cfg(test)]
mod tests {
    use epochstore_protocol::{Incarnation, NewServer, PoolId, PoolParameters, PoolRequest, ServerEntry, ServerState};

    use super::*;

    /// Returns a map in which server `i` last changed at `changed_versions[i]`.
    fn make_publication(lineage: u64, changed_versions: [u64; 3]) -> Publication {
        let make_entry = |version| ServerEntry {
            address: "host:1".into(),
            fault_domain: String::new(),
            state: ServerState::Up,
            incarnation: Incarnation(1),
            changed_version: MapVersion(version),
        };
        let map = PoolMap {
            table: None,
            parameters: PoolParameters { pool: PoolId(1), group_count: 1, initial_server_count: 3 },
            version: MapVersion(changed_versions.into_iter().max().unwrap()),
            servers: changed_versions.map(make_entry).to_vec(),
        };
        let stamp = MapStamp { lineage, log_index: 0, digest: compute_map_digest(&map) };
        Publication { map: Some(Arc::new(map)), stamp, ..Publication::default() }
    }

    #[test]
    fn a_leader_of_another_lineage_never_outranks_the_own() {
        let view = View::new(make_publication(7, [1, 1, 1]));
        let lineages = [(8, 9), (7, 1), (8, 10)].map(|(lineage, term)| {
            let (address, voters) = Default::default();
            view.offer_leader(LeaderHint { lineage, leadership: (term, 1), membership_index: 0, address, voters });
            view.get_leader().unwrap().lineage
        });
        assert_eq!(lineages, [8, 7, 7]);
    }

    #[test]
    fn relay_installs_no_map_without_its_branch() {
        let mut state = crate::PoolState::new(PoolId(1));
        state.begin_branch(5);
        let make_server = |index| NewServer { address: format!("host-{index}:1"), fault_domain: String::new() };
        let request = PoolRequest::Format { servers: (0..5).map(make_server).collect(), group_count: 1 };
        state.execute_request(std::time::Duration::ZERO, &request).unwrap();
        let mut publish = |branch, map_version| {
            state.begin_branch(branch);
            let catalog = state.get_versioned_catalog().clone();
            let origin = Origin { map_branch: branch, ..Origin::default() };
            Publication { catalog, origin, ..make_publication(7, [1, 1, map_version]) }
        };
        let (old, first, second) = (publish(5, 1), publish(6, 2), publish(6, 3));
        let (relay, peer) = (View::new(old), View::new(first.clone()));
        // The relay has missed the first catalog version of the new leader.
        relay.apply_update(second.compute_update(Versions { map: MapVersion(1), ..first.get_versions() })).unwrap();
        let update = relay.get_state().publication.compute_update(peer.get_versions());
        peer.apply_update(update).unwrap();
        relay.apply_update(second.compute_update(relay.get_versions())).unwrap();
        assert_eq!(relay.get_versions(), second.get_versions());
    }

    #[test]
    fn older_and_diverging_maps_are_refused() {
        let view = View::new(make_publication(7, [2, 1, 1]));
        let apply = |source: Publication| view.apply_update(source.compute_update(view.get_versions()));
        assert!(matches!(apply(make_publication(7, [1, 2, 3])), Err(Error::Corrupt(_))));
        assert!(matches!(apply(make_publication(8, [2, 1, 3])), Err(Error::Corrupt(_))));
        view.apply_update(make_publication(7, [1, 1, 1]).compute_update(Versions::default())).unwrap();
        assert_eq!(view.get_versions().map, MapVersion(2));
        apply(make_publication(7, [2, 1, 3])).unwrap();
        assert_eq!(view.get_versions().map, MapVersion(3));
    }
}
