//! Verifies that all data directories belong to this server in one pool, before a replica moves or a file is deleted.
//!
//! A target refuses another server's address by itself. This module compares what needs several directories, or the pool:
//! the lineage, which tells apart two pools with the same key, the history, which a restored backup discards, and the
//! owner of a directory that names none. Such a directory is *unverified* and read-only until its pool files, its index
//! replicas or its indexed fragments prove that it is this server's, or the operator declares it.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use epochstore_group::DecodedReplica;
use epochstore_maintenance::Maintenance;
use epochstore_pool::{DirectoryHistory, PoolNode, PoolNodeOptions, StoredData, find_foreign_entry};
use epochstore_protocol::{Error, RecoveredReplica, Result, ServerId};
use epochstore_session::{Session, SessionOptions};
use epochstore_storage::{DirectoryOwner, TargetOptions, read_directory_format};
use epochstore_transport::PoolFile;
use futures::future::try_join_all;
use tokio::sync::oneshot;

use super::stored_indexes::StoredIndexes;
use super::{Device, Devices, Failure};
use crate::config::{POOL_DIRECTORY_NAME, ServerConfig};

/// An owner names this many of the last branches of the pool's history. They take half of the superblock.
const OWNER_BRANCH_COUNT: usize = 128;
/// Release 0.5.0 created this file before it stored pool files or replicas in an unverified directory. They then prove nothing.
const PROVISIONAL_USE_FILE_NAME: &str = "provisional-use";
/// How long a server without a verified directory waits for an answer of the pool.
const QUERY_TIMEOUT: Duration = Duration::from_secs(20);
const QUERY_RETRY_DELAY: Duration = Duration::from_millis(100);

/// What the open directories say about their owner.
pub(crate) struct Ownership {
    pub(crate) stored_data: StoredData,
    address: String,
    has_stored_map: bool,
    /// For each directory that names no owner, the servers that all of its index replicas name.
    possible_owners: Vec<(PathBuf, BTreeSet<ServerId>)>,
}

impl Ownership {
    /// Compares the open devices, given with their `replicas`, and enables writes to those that are proven to be this server's.
    /// Fails unless that leaves a writable active device.
    pub(super) fn verify_devices(
        devices: &Devices,
        replicas: &[Vec<RecoveredReplica>],
        config: &ServerConfig,
        key: &PoolFile,
        create_node_options: impl Fn(&Device) -> PoolNodeOptions,
    ) -> Result<Self, Failure> {
        let (mut lineages, mut possible_owners) = (Vec::new(), Vec::new());
        let mut format_obstacle = devices.failed.first().map(|failed| format!("{} has failed", failed.directory));
        let (mut stored_map, mut histories) = (None, BTreeSet::new());
        let (mut unverified, mut decoded_replicas) = (Vec::new(), Vec::new());
        for (device, replicas) in devices.iter_open().zip(replicas) {
            let Device { directory, target } = device;
            let identity = create_node_options(device).read_stored_map();
            let identity = identity.map_err(|error| device.attribute_error(error))?;
            if let Some((lineage, map)) = &identity {
                lineages.push((directory.as_path(), *lineage));
                stored_map = Some(map.clone());
            }
            match target.get_owner() {
                Some(DirectoryOwner { pool_lineage, map_version, map_branch, ancestors, .. }) => {
                    lineages.push((directory, pool_lineage));
                    histories.insert(DirectoryHistory { map_version, map_branch, ancestors });
                }
                None if replicas.is_empty() && target.get_status().fragment_count == 0 => continue,
                None => {
                    let has_original_files = !directory.join(PROVISIONAL_USE_FILE_NAME).exists();
                    let is_named = !target.is_read_only() || identity.is_some() && has_original_files;
                    unverified.extend((!is_named && !config.is_adopted(directory)).then_some(device));
                    let replicas = Vec::from_iter(replicas.iter().map(DecodedReplica::new));
                    if has_original_files {
                        possible_owners.push((directory.clone(), find_common_servers(&replicas)));
                    }
                    decoded_replicas.extend(replicas);
                }
            }
            format_obstacle = Some(format!("{} has the data of a pool", directory.display()));
        }
        let ownership = Self {
            stored_data: StoredData { lineage: find_common_lineage(lineages)?, format_obstacle, histories },
            address: config.get_advertised_address(),
            has_stored_map: stored_map.is_some(),
            possible_owners,
        };
        let needs_pool = |unverified: &[&Device]| devices.active.iter().all(|device| is_among(device, unverified));
        let fetch_map = async |session: &Session| Ok(session.get_placement().get_map().clone());
        let map = stored_map.or_else(|| needs_pool(&unverified).then(|| query_pool(config, key, fetch_map))?);
        if let Some(map) = &map
            && let Some((server, _)) = map.find_server(&ownership.address)
        {
            ownership.check_server(server)?;
            if !unverified.is_empty() {
                let indexes = StoredIndexes::new(server, map, decoded_replicas);
                unverified.retain(|Device { directory, target }| {
                    !ownership.possible_owners.contains(&(directory.clone(), [server].into()))
                        && !indexes.proves_ownership(target)
                });
            }
            if needs_pool(&unverified) {
                let targets = devices.list_active_targets();
                let check = async |session: &Session| Maintenance::check_ownership(session, server, &targets).await;
                // `unverified` starts with all active devices.
                let mut proofs = query_pool(config, key, check).into_iter().flatten();
                unverified.retain(|_| proofs.next() != Some(true));
            }
        }
        if needs_pool(&unverified) {
            return Err(Error::InvalidArgument(format!(
                "data directories {:?} name no owner, and {} that they are this server's; add an empty directory, which \
                 lets the pool verify them, or pass --adopt DIR for each that is certainly this server's",
                Vec::from_iter(unverified.iter().map(|device| &device.directory)),
                if map.is_some() { "their contents do not prove" } else { "no server has sent the pool map to check" }
            ))
            .into());
        }
        for (index, device) in devices.iter_open().enumerate() {
            if is_among(device, &unverified) {
                tracing::warn!(directory = %device.directory.display(), "a directory is read-only until its owner is verified");
                devices.selector.set_unverified(index, true);
            } else if device.target.is_read_only() {
                device.target.enable_writes().map_err(|error| device.attribute_error(error))?;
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
        for Device { target, .. } in devices.iter_open().filter(|device| !device.target.is_read_only()) {
            target.assign_owner(&owner);
        }
        Ok(())
    }

    /// Names the owner in each remaining directory once the groups' indexes prove it. Fails if they prove another one.
    pub(crate) async fn verify_fragments(
        &self,
        devices: &Devices,
        node: &PoolNode,
        maintenance: &Maintenance,
    ) -> Result<()> {
        let unverified = devices.iter_open().enumerate().filter(|(_, device)| device.target.is_read_only());
        let verifications = unverified.map(async |(index, Device { directory, target })| {
            if let Some(holders) = maintenance.find_foreign_holders(target).await {
                return Err(Error::InvalidArgument(format!(
                    "data directory {} has the fragments of servers {:?}, which lack them; return it to its server, or pass \
                     --adopt DIR if it is certainly this server's",
                    directory.display(),
                    Vec::from_iter(holders.iter().map(|holder| holder.0))
                )));
            }
            target.assign_owner(&self.create_owner(node));
            let ((sender, receiver), moved_target) = (oneshot::channel(), target.clone());
            std::thread::spawn(move || sender.send(moved_target.enable_writes()));
            // After an error, the monitor takes the device out of service.
            if let Ok(Ok(())) = receiver.await {
                tracing::info!(directory = %directory.display(), "verified the owner of a directory");
                devices.selector.set_unverified(index, false);
                maintenance.handle_owner_assigned();
            }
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

fn is_among(device: &Device, devices: &[&Device]) -> bool {
    devices.iter().any(|other| other.directory == device.directory)
}

/// Repeats `query` until it succeeds, for up to [`QUERY_TIMEOUT`]. It blocks.
fn query_pool<T>(config: &ServerConfig, key: &PoolFile, query: impl AsyncFn(&Session) -> Result<T>) -> Option<T> {
    let run_query = async || query(&Session::connect(config.add_seeds(key), SessionOptions::default()).await?).await;
    let repeat_query = async {
        loop {
            match run_query().await {
                Ok(value) => return value,
                Err(_) => tokio::time::sleep(QUERY_RETRY_DELAY).await,
            }
        }
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().ok()?;
    let value = runtime.block_on(async { tokio::time::timeout(QUERY_TIMEOUT, repeat_query).await });
    runtime.shutdown_background();
    value.ok()
}

fn find_common_servers(replicas: &[DecodedReplica]) -> BTreeSet<ServerId> {
    let list_servers = |replica: &DecodedReplica| {
        BTreeSet::from_iter(replica.list_replica_servers().iter().map(|instance| instance.server))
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
