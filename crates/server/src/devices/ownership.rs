//! Verifies that all data directories belong to this server in one pool, before a replica moves or a file is deleted.
//!
//! A target refuses another server's address by itself. This module compares what needs several directories, or the pool:
//! the lineage, which tells apart two pools with the same key, the history, which a restored backup discards, and the
//! owner of a directory that names none.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::Duration;

use epochstore_group::DecodedReplica;
use epochstore_maintenance::Maintenance;
use epochstore_pool::{DirectoryHistory, PoolNode, PoolNodeOptions, StoredData, find_foreign_entry, has_node_files};
use epochstore_protocol::{Error, RecoveredReplica, Result, ServerId, ServerState};
use epochstore_storage::{DirectoryOwner, TargetOptions, read_directory_format};
use futures::future::try_join_all;

use super::provisional_use::ProvisionalUse;
use super::{Device, Devices, Failure};
use crate::config::POOL_DIRECTORY_NAME;

/// An owner names this many of the last branches of the pool's history. They take half of the superblock.
const OWNER_BRANCH_COUNT: usize = 128;
/// A server that has run for this long is not being restarted after each refusal of a disk.
const STABLE_UPTIME: Duration = Duration::from_secs(60);

/// What the open directories say about their owner.
pub(crate) struct Ownership {
    pub(crate) stored_data: StoredData,
    address: String,
    has_stored_map: bool,
    /// For each directory that names no owner, the servers that all of its index replicas name.
    possible_owners: Vec<(PathBuf, BTreeSet<ServerId>)>,
    /// The open devices with fragments whose owner neither a file nor their index replicas identify.
    pub(super) unverified_indexes: Vec<usize>,
    /// The open devices that can still prove to be another server's: the unverified ones, and those whose index replicas can
    /// be checked only after the registration.
    pub(super) provisional_indexes: Vec<usize>,
    /// [`ProvisionalUse::suspected_owners`] by the index of the device.
    suspected_owners: BTreeMap<usize, BTreeSet<ServerId>>,
}

impl Ownership {
    /// Compares the open devices, given with their `replicas`, and records the [`ProvisionalUse`] of each that needs it.
    pub(super) fn verify_devices(
        devices: &Devices,
        replicas: &[Vec<RecoveredReplica>],
        address: String,
        create_node_options: impl Fn(&Device) -> PoolNodeOptions,
    ) -> Result<Self, Failure> {
        let (mut lineages, mut possible_owners) = (Vec::new(), Vec::new());
        let mut format_obstacle = devices.failed.first().map(|failed| format!("{} has failed", failed.directory));
        let (mut stored_server, mut histories) = (None, BTreeSet::new());
        let (mut unverified_indexes, mut unnamed_devices) = (Vec::new(), Vec::new());
        let mut suspected_owners = BTreeMap::new();
        for (index, (device, replicas)) in devices.iter_open().zip(replicas).enumerate() {
            let Device { directory, target } = device;
            let record = ProvisionalUse::recover_record(device, &address)?;
            suspected_owners.extend(record.as_ref().map(|record| (index, record.suspected_owners.clone())));
            let identity = create_node_options(device).read_stored_identity();
            let identity = identity.map_err(|error| device.attribute_error(error))?;
            if let Some((lineage, server)) = identity {
                lineages.push((directory.as_path(), lineage));
                stored_server = Some(server);
            }
            match target.get_owner() {
                Some(DirectoryOwner { pool_lineage, map_version, map_branch, ancestors, .. }) => {
                    lineages.push((directory, pool_lineage));
                    histories.insert(DirectoryHistory { map_version, map_branch, ancestors });
                }
                None if replicas.is_empty() && target.get_status().fragment_count == 0 => continue,
                None => {
                    let is_named = identity.is_some() && record.is_none() || target.was_server_named();
                    let needs_record = record.is_none() && !has_node_files(&device.get_pool_directory());
                    let servers = record.map_or_else(|| find_common_servers(replicas), |record| record.possible_owners);
                    if !is_named {
                        if servers.len() != 1 && target.get_status().fragment_count > 0 {
                            unverified_indexes.push(index);
                        }
                        unnamed_devices.push((index, device, needs_record.then(|| servers.clone())));
                    }
                    possible_owners.push((directory.clone(), servers));
                }
            }
            format_obstacle = Some(format!("{} has the data of a pool", directory.display()));
        }
        let lineage = find_common_lineage(lineages)?;
        let mut ownership = Self {
            stored_data: StoredData { lineage, format_obstacle, histories },
            address,
            has_stored_map: stored_server.is_some(),
            possible_owners,
            unverified_indexes,
            provisional_indexes: Vec::new(),
            suspected_owners,
        };
        stored_server.map_or(Ok(()), |server| ownership.check_server(server))?;
        for (index, device, unrecorded_owners) in unnamed_devices {
            if !ownership.has_stored_map || ownership.unverified_indexes.contains(&index) {
                ownership.provisional_indexes.push(index);
                if let Some(possible_owners) = unrecorded_owners {
                    let address = ownership.address.clone();
                    ProvisionalUse { address, possible_owners, suspected_owners: [].into() }.create_record(device)?;
                }
            }
        }
        Ok(ownership)
    }

    /// Continues the verification once `node` has registered as `server`, and then names the owner in the verified directories.
    pub(crate) fn confirm_owner(&self, devices: &Devices, node: &PoolNode, server: ServerId) -> Result<()> {
        self.check_server(server)?;
        // By deleting the stored map, an operator accepts the pool's history.
        for Device { directory, target } in devices.iter_open().filter(|_| self.has_stored_map) {
            if let Some(owner) =
                target.get_owner().filter(|owner| !node.descends_from_map(owner.map_version, owner.map_branch))
            {
                return Err(Error::InvalidArgument(format!(
                    "data directory {} was last used under map_version={}, in a history that this pool has discarded, for \
                     example by the restoration of a backup; empty it, or remove it from the configuration",
                    directory.display(),
                    owner.map_version
                )));
            }
        }
        let owner = self.create_owner(node);
        for (index, device) in devices.iter_open().enumerate() {
            match self.unverified_indexes.contains(&index) {
                true => devices.selector.set_unverified(index, true),
                false => device.target.assign_owner(&owner),
            }
        }
        Ok(())
    }

    /// Names the owner in the remaining directories, once the groups' indexes show that their fragments are no other server's.
    pub(crate) async fn verify_fragments(
        &self,
        devices: &Devices,
        node: &PoolNode,
        maintenance: &Maintenance,
    ) -> Result<()> {
        let unverified = devices.iter_open().enumerate().filter(|(index, _)| self.unverified_indexes.contains(index));
        let verifications = unverified.map(async |(index, device @ Device { directory, target })| {
            if let Some(holders) = maintenance.find_foreign_holders(target).await {
                // This blocks a thread of the runtime, which ends next.
                if let Err(error) = ProvisionalUse::record_refusal(device, &holders) {
                    tracing::warn!(%error, "cannot record the refusal of a directory");
                }
                return Err(Error::InvalidArgument(format!(
                    "data directory {} has the fragments of servers {:?}, which lack them or do not answer; return it to its \
                     server, or start those servers first if it is this server's",
                    directory.display(),
                    Vec::from_iter(holders.iter().map(|holder| holder.0))
                )));
            }
            // Rebuild removes the evidence for a refusal, and the operator may be about to return the disk.
            if let Some(servers) = self.suspected_owners.get(&index).filter(|servers| !servers.is_empty()) {
                tracing::warn!(
                    directory = %directory.display(),
                    ?servers,
                    "a refused directory remains unverified until its suspected owners run or are excluded"
                );
                wait_for_stable_servers(node, servers).await;
            }
            target.assign_owner(&self.create_owner(node));
            devices.selector.set_unverified(index, false);
            maintenance.handle_owner_assigned();
            Ok(())
        });
        try_join_all(verifications).await.map(drop)
    }

    fn create_owner(&self, node: &PoolNode) -> DirectoryOwner {
        let DirectoryHistory { map_version, map_branch, ancestors } = node.get_map_origin(OWNER_BRANCH_COUNT);
        DirectoryOwner {
            pool_lineage: node.get_lineage(),
            map_version,
            map_branch,
            ancestors,
            address: self.address.clone(),
        }
    }

    fn check_server(&self, server: ServerId) -> Result<()> {
        let foreign = self.possible_owners.iter().find(|(_, owners)| !owners.is_empty() && !owners.contains(&server));
        let Some((directory, owners)) = foreign else { return Ok(()) };
        Err(Error::InvalidArgument(format!(
            "data directory {} has the index replicas of one of servers {:?}, but this is server {server}",
            directory.display(),
            Vec::from_iter(owners.iter().map(|owner| owner.0))
        )))
    }
}

/// Returns once each of `servers` is excluded, or has been reachable in one incarnation across [`STABLE_UPTIME`].
async fn wait_for_stable_servers(node: &PoolNode, servers: &BTreeSet<ServerId>) {
    let list_incarnations = || -> Option<Vec<_>> {
        let map = node.watch_map().borrow().clone()?;
        let entries = servers.iter().filter_map(|&server| map.get_server(server));
        let included = entries.filter(|entry| entry.state != ServerState::Excluded);
        included.map(|entry| entry.is_reachable().then_some(entry.incarnation)).collect()
    };
    loop {
        let incarnations = list_incarnations();
        tokio::time::sleep(STABLE_UPTIME).await;
        if incarnations.is_some() && incarnations == list_incarnations() {
            return;
        }
    }
}

fn find_common_servers(replicas: &[RecoveredReplica]) -> BTreeSet<ServerId> {
    let list_servers = |replica| {
        BTreeSet::from_iter(DecodedReplica::new(replica).list_replica_servers().iter().map(|instance| instance.server))
    };
    let server_sets = replicas.iter().map(list_servers).filter(|servers| !servers.is_empty());
    server_sets.reduce(|left, right| &left & &right).unwrap_or_default()
}

/// Returns the pool lineage that the directories name, and fails if they name several.
pub(crate) fn find_common_lineage<'a>(lineages: impl IntoIterator<Item = (&'a Path, u64)>) -> Result<Option<u64>> {
    let mut lineages = lineages.into_iter();
    let Some((directory, lineage)) = lineages.next() else { return Ok(None) };
    let Some((other_directory, other)) = lineages.find(|&(_, other)| other != lineage) else {
        return Ok(Some(lineage));
    };
    Err(Error::InvalidArgument(format!(
        "data directories {} (lineage={lineage:016x}) and {} (lineage={other:016x}) belong to different pools that were \
         formatted with the same key; remove that of the other pool from the configuration",
        directory.display(),
        other_directory.display()
    )))
}

/// Refuses a directory that is not a target yet, and whose entry `pool` is not the pool service's.
pub(super) fn check_pool_entry(options: &TargetOptions) -> Result<()> {
    match find_foreign_entry(&options.directory.join(POOL_DIRECTORY_NAME)) {
        Some(path) if read_directory_format(&options.directory, options.pool).is_none() => {
            Err(Error::InvalidArgument(format!(
                "data directory {} is not empty and is not a directory of this pool: it contains {}",
                options.directory.display(),
                path.display()
            )))
        }
        _ => Ok(()),
    }
}
