//! What a server reports about itself and the groups that it leads.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{ContainerId, Epoch, GroupId, MapVersion, ServerId, ServerInstance, SlowEvidence};

/// The space and I/O counters of a server's targets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StorageStatus {
    /// Count of stored fragments.
    pub fragment_count: u64,
    /// Bytes of stored fragments, checksums included.
    pub stored_bytes: u64,
    /// Bytes of segments in use, dead records included.
    pub used_bytes: u64,
    /// Bytes that can still be used.
    pub available_bytes: u64,
    /// Bytes of the index replicas' images and logs.
    pub log_bytes: u64,
    /// The highest level of log space among the targets.
    pub log_level: crate::UsageLevel,
    /// Count of the targets that refuse clients' fragments or commits.
    pub full_target_count: u32,
    /// Bytes written to the device since the process started.
    pub device_write_bytes: u64,
    /// Bytes read from the device since the process started.
    pub device_read_bytes: u64,
    /// Count of the requests in which they were read.
    pub device_read_count: u64,
    /// Count of `fdatasync` calls since the process started.
    pub sync_count: u64,
    /// Moving average of the duration of one group commit.
    pub commit_latency_microseconds: u64,
}

/// What a server does with one of its devices.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum DeviceState {
    /// It stores new data.
    Active,
    /// Its fragments are being copied to the server's active devices.
    Draining {
        /// Upper bound of the fragments that are not copied yet.
        remaining_fragment_count: u64,
    },
    /// It can be removed.
    Drained {
        /// Always 0, because a drain ends only once the unreadable fragments are rebuilt.
        unreadable_fragment_count: u64,
    },
    /// The server runs without it.
    Failed {
        /// The error of the failed operation.
        cause: String,
    },
    /// It serves its fragments and index replicas, but new fragments go to the server's other devices.
    Slow(SlowEvidence),
    /// It may be another server's, so it only serves reads.
    Unverified,
}

/// One of a server's devices.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeviceStatus {
    /// The path of its data directory.
    pub directory: String,
    /// What the server does with it.
    pub state: DeviceState,
    /// Its space and I/O counters, which are zero if it has failed.
    pub storage: StorageStatus,
}

/// The space of one target, which other targets and servers on its file system compete for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TargetSpace {
    /// Equal for the targets that share a file system.
    pub file_system: u64,
    /// The free bytes of that file system.
    pub file_system_free_bytes: u64,
    /// Bytes that this target could still use if it were alone.
    pub available_bytes: u64,
}

impl TargetSpace {
    /// Returns the bytes that `targets` can still use together, counting each file system's free space once.
    pub fn sum_available_bytes<'a>(targets: impl IntoIterator<Item = &'a Self>) -> u64 {
        let mut file_systems = std::collections::BTreeMap::<u64, (u64, u64)>::new();
        for target in targets {
            let (sum, limit) = file_systems.entry(target.file_system).or_default();
            *sum = sum.saturating_add(target.available_bytes);
            // A target's own free segments can take it above the file system's free space.
            *limit = (*limit).max(target.file_system_free_bytes).max(target.available_bytes);
        }
        file_systems.into_values().fold(0, |total, (sum, limit)| total.saturating_add(sum.min(limit)))
    }
}

/// The answer to `Request::GetSpace`. It says nothing about another container.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpaceReport {
    /// See [`StorageStatus::used_bytes`].
    pub used_bytes: u64,
    /// The free space of each target.
    pub target_spaces: Vec<TargetSpace>,
    /// The version of the catalog that has `quota`.
    pub catalog_version: crate::CatalogVersion,
    /// The container's quota, if it has one.
    pub quota: Option<crate::Quota>,
}

/// One container's share of a group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ContainerUsage {
    /// The container.
    pub container: ContainerId,
    /// Count of extents, values and punches.
    pub index_entry_count: u64,
    /// Count of stripes.
    pub stripe_count: u64,
    /// Payload bytes that index entries reference.
    pub live_bytes: u64,
    /// Bytes of all fragments of the stripes.
    pub stored_bytes: u64,
    /// The lowest epoch of a write for which aggregation still has work, now or when the horizon passes it.
    pub pending_aggregation_epoch: Option<Epoch>,
}

/// How many more failures at once leave all stripes of a container in one group readable, once the servers of the
/// maintenance window have stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StripeTolerance {
    /// Failures of servers.
    pub server_count: u8,
    /// Failures of whole fault domains, whichever they are.
    pub domain_count: u8,
}

/// The state of a group, as its serving leader reports it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupStatus {
    /// The group.
    pub group: GroupId,
    /// The group's last epoch.
    pub last_epoch: Epoch,
    /// Count of stripes with a fragment that is missing or on an unreachable server.
    pub degraded_stripe_count: u64,
    /// Count of the degraded stripes that lack only fragments of servers that are stopped for maintenance.
    pub deferred_stripe_count: u64,
    /// Count of stripes with a readable fragment that rebuild has to move.
    pub misplaced_stripe_count: u64,
    /// Count of the misplaced stripes that survive the loss of fewer fault domains than they will after that.
    pub concentrated_stripe_count: u64,
    /// The most fragments that any one stripe lacks.
    pub missing_fragment_count_max: u8,
    /// Whether a stripe lacks more fragments than it has parities.
    pub has_unreadable_stripes: bool,
    /// The tolerance of each container that has stripes.
    pub tolerances: BTreeMap<ContainerId, StripeTolerance>,
    /// Count of holders whose inventory has not been compared with the index since they or the leader started,
    /// and of index replicas that have yet to receive the index.
    pub unverified_holder_count: u32,
    /// Count of reachable holders that are known to lack a fragment.
    pub damaged_holder_count: u32,
    /// Whether an index replica has yet to receive the index.
    pub has_witness: bool,
    /// If the group has lost all its logs, it refuses the containers up to this one.
    pub last_lost_container: Option<ContainerId>,
    /// Count of unreferenced fragments whose holders have not yet confirmed the delete.
    pub pending_delete_count: u64,
    /// The servers with an index replica, or with a fragment that the index references.
    pub holders: BTreeSet<ServerId>,
    /// Why rebuild waits, if it does.
    pub rebuild_obstacle: Option<String>,
    /// The containers with entries or stripes.
    pub containers: Vec<ContainerUsage>,
}

/// The counters of a server's background work since the process started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MaintenanceStatus {
    /// Count of stripes that rebuild repaired or moved.
    pub rebuilt_stripe_count: u64,
    /// Recent rebuild rate.
    pub rebuilt_stripes_per_second: u64,
    /// Payload bytes that aggregation rewrote.
    pub rewritten_bytes: u64,
    /// Bytes that the scrub verified.
    pub scrubbed_bytes: u64,
    /// Count of the scrubs that verified everything.
    pub complete_scrub_count: u64,
    /// The time since the last of them ended, or without one, since the process started.
    pub scrub_age_seconds: u64,
    /// Count of fragments that failed verification.
    pub corrupt_fragment_count: u64,
}

/// The answer to `Request::GetStatus`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerStatus {
    /// The server.
    pub instance: ServerInstance,
    /// `host:port` of its Prometheus endpoint, or empty if it has none.
    pub metrics_address: String,
    /// Its map version.
    pub map_version: MapVersion,
    /// The sum over its active targets.
    pub storage: StorageStatus,
    /// The space of each target.
    pub target_spaces: Vec<TargetSpace>,
    /// Its active, draining and failed devices.
    pub devices: Vec<DeviceStatus>,
    /// For how long the leaders of its groups have known of its last lost or regained device. Zero until they do.
    pub inventory_report_age: Option<std::time::Duration>,
    /// The estimated memory of its index replicas and fragment indexes.
    pub index_memory_bytes: u64,
    /// The index memory from which it refuses new data.
    pub index_memory_limit_bytes: u64,
    /// Its wall clock minus the median of the servers' clocks.
    pub clock_offset_seconds: i64,
    /// Why it considers itself slow, if it does.
    pub slow_evidence: Option<SlowEvidence>,
    /// Its background work.
    pub maintenance: MaintenanceStatus,
    /// The groups that it leads and serves under `map_version`.
    pub groups: Vec<GroupStatus>,
}
