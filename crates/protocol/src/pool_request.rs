//! Requests to the pool service. Any server accepts them and forwards them to the service's leader.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    CatalogUsage, CatalogVersion, CheckpointId, Claims, Compression, ConfigurationId, ContainerId, ContainerOptions,
    ContainerRecord, CredentialId, CredentialRecord, Epoch, GroupConfiguration, GroupId, Incarnation, LeaseKey,
    MapVersion, PollSet, PoolMap, Quota, RunMarker, ServerId, ServerInstance, Snapshot, UsageReport,
};

/// Count of the pool service's voters. It serves while a majority of this count is alive.
pub const VOTER_COUNT: usize = 5;

/// The circumstances of a `pool recover --accept-loss`. They apply to the groups whose log position is still forgotten.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AcceptedLoss {
    /// The servers that the operator has declared lost.
    pub lost_servers: BTreeSet<ServerId>,
    /// By server, the incarnation of the last process that existed at the command.
    pub incarnations: Vec<Incarnation>,
    /// Containers with higher ids were created later.
    pub last_container: ContainerId,
}

impl AcceptedLoss {
    /// Returns whether `instance` existed at the command. A later process can lack logs that the operator has not given up.
    pub fn covers_instance(&self, instance: ServerInstance) -> bool {
        self.incarnations.get(instance.server.0 as usize).is_some_and(|&last| instance.incarnation <= last)
    }
}

/// Identifies a pool service update across retries. The client draws it at random.
pub type RequestToken = u64;

/// Identifies one transmission of a pool service update. The service refuses it once it has seen a later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UpdateAttempt {
    /// Drawn at random for each call.
    pub call: u64,
    /// The count of the call's earlier attempts.
    pub index: u32,
    /// Drawn before this transmission. The service refuses it after a conflicting update with a higher ticket.
    pub ticket: Option<Ticket>,
}

/// A version of the pool service's state. A pool that was restored from an earlier backup does not continue it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HistoryStamp {
    /// The catalog's version.
    pub catalog_version: CatalogVersion,
    /// Drawn at random by the leader that issued the version.
    pub branch: u64,
    /// The version of the last accepted loss.
    pub restored_version: Option<CatalogVersion>,
    /// The branch of the whole pool's last start, which may have been from a backup.
    pub cold_start_branch: Option<u64>,
}

/// A server to add to the pool map.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewServer {
    /// `host:port`, exactly as the server advertises it.
    pub address: String,
    /// See `ServerEntry::fault_domain`.
    pub fault_domain: String,
}

/// A compare-and-swap of one group's recorded configuration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConfigurationSwap {
    /// The group.
    pub group: GroupId,
    /// The configuration whose log was adopted.
    pub expected: ConfigurationId,
    /// Its successor.
    pub configuration: GroupConfiguration,
}

/// How many records a group has committed. A failover refuses a shorter log, which can only come from an old disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogPositionReport {
    /// The group.
    pub group: GroupId,
    /// The configuration of the leader that reports.
    pub configuration: ConfigurationId,
    /// The count of committed records.
    pub log_position: u64,
}

impl LogPositionReport {
    /// A group's position in `LogPositions` from an accepted loss until its next report.
    pub const FORGOTTEN_POSITION: u64 = u64::MAX;
}

/// What a stored index replica proves about the pool service's log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaSummary {
    /// The group.
    pub group: GroupId,
    /// The replica's newest configuration.
    pub configuration: GroupConfiguration,
    /// Whether it has a record of that configuration, which proves that the pool service has recorded it.
    pub has_served: bool,
    /// The count of its records.
    pub log_position: u64,
    /// The highest container id in its index.
    pub last_container: ContainerId,
}

/// A linearizable operation of the pool service. Each can be retried: a repeated `token` returns the first result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PoolRequest {
    /// Creates the pool service and the first map on servers that belong to no pool service yet. Answered by `Done`.
    Format {
        /// The servers; their order gives their ids.
        servers: Vec<NewServer>,
        /// Count of redundancy groups.
        group_count: u16,
    },
    /// Adds servers, which are `Down` until they register. Answered by `Done`.
    Extend(Vec<NewServer>),
    /// Moves servers to `Draining`. Answered by `Done`.
    Drain(Vec<ServerId>),
    /// Moves servers to `Excluded`. Answered by `Done`.
    Exclude(Vec<ServerId>),
    /// Returns `Draining` or `Excluded` servers to the pool. Answered by `Done`.
    Reintegrate(Vec<ServerId>),
    /// Answered by `Service`.
    GetServiceStatus,
    /// Reports that a request to a server failed or timed out. Probes decide. Answered by `Done` at once.
    ReportUnreachable {
        /// The suspect.
        instance: ServerInstance,
        /// Whether the connection was refused or reset, rather than silent. Then pings alone decide.
        is_refused: bool,
    },
    /// Answered by `Container`.
    CreateContainer {
        /// The retry token.
        token: RequestToken,
        /// The name.
        name: String,
        /// The settings.
        options: ContainerOptions,
    },
    /// Finds a container by name. Each server coalesces concurrent lookups into one request. Answered by `Container`.
    OpenContainer(String),
    /// Finds a container by id, like `OpenContainer`.
    GetContainer(ContainerId),
    /// Answered by `Containers`.
    ListContainers,
    /// Answered by `Done`, also if the container is already deleted.
    DeleteContainer(ContainerId),
    /// Takes an expiring provisional pin, which freezes the horizon. Answered by `Horizon`.
    BeginSnapshot {
        /// Names the pin.
        token: RequestToken,
        /// The container.
        container: ContainerId,
    },
    /// Records a snapshot and releases the pin `token`. The epoch must be at or above the horizon, or already pinned.
    /// Answered by `Snapshot`.
    RecordSnapshot {
        /// The retry token, and the name of the provisional pin if there is one.
        token: RequestToken,
        /// The container.
        container: ContainerId,
        /// The name.
        name: String,
        /// An epoch that is closed in every group.
        epoch: Epoch,
        /// The snapshot expires this long after it was recorded or last renewed.
        lifetime: Option<Duration>,
    },
    /// Extends an expiring snapshot. Answered by `Snapshot`.
    RenewSnapshot {
        /// The container.
        container: ContainerId,
        /// The name.
        name: String,
        /// The new remaining lifetime.
        lifetime: Duration,
    },
    /// A read-only credential can delete only the snapshots that it named. Answered by `Done`.
    DeleteSnapshot {
        /// The retry token.
        token: RequestToken,
        /// The container.
        container: ContainerId,
        /// The name.
        name: String,
        /// Refuses the request unless the snapshot is an expiring one.
        is_expiring_only: bool,
    },
    /// Raises a container's horizon towards `limit`, as far as its history window and provisional pins allow.
    /// Answered by `Container`.
    AdvanceHorizon {
        /// The container.
        container: ContainerId,
        /// An epoch that a server issued.
        limit: Epoch,
        /// Whether space or memory is short, so that the history window is ignored.
        is_urgent: bool,
    },
    /// Answered by `Configurations`.
    GetConfigurations(Vec<GroupId>),
    /// Answered by `Configurations`, with each group's recorded configuration after its swap was tried.
    SwapConfigurations(Vec<ConfigurationSwap>),
    /// Answered by `PollSets`.
    RevokeCredential(CredentialId),
    /// Like `RecordSnapshot`, for a snapshot of the kind `Run`. It succeeds if that exists with the same epoch.
    RecordRunMarker {
        /// The name of the provisional pin, if there is one.
        token: RequestToken,
        /// The container.
        container: ContainerId,
        /// What the snapshot states.
        marker: RunMarker,
        /// The checkpoint.
        id: CheckpointId,
        /// An epoch that is closed in every group.
        epoch: Epoch,
        /// Set only in log entries of disk format 3, whose candidates expire.
        lifetime: Option<Duration>,
    },
    /// Creates a snapshot of the kind `Lease`, or extends it if it exists. Answered by `Snapshot`.
    HoldLease {
        /// The container.
        container: ContainerId,
        /// The lease.
        key: LeaseKey,
        /// The epoch of a new lease.
        epoch: Epoch,
        /// The remaining lifetime.
        lifetime: Duration,
    },
    /// Answered by `Done`, also if the lease does not exist.
    ReleaseLease {
        /// The container.
        container: ContainerId,
        /// The lease.
        key: LeaseKey,
    },
    /// Restarts a pool service that has lost a majority of its voters, from the longest surviving log. Answered by
    /// `Credentials` with those that it has unregistered, or by `ConditionFailed` if that is unnecessary or known to be unsafe.
    Recover {
        /// The addresses of servers that will never return with their state. All others must answer.
        lost_servers: Vec<String>,
        /// Makes the pool service and the groups continue although they may lack acknowledged changes.
        is_loss_accepted: bool,
        /// The credentials that stay registered even if a revocation may be lost.
        retained_credentials: Vec<CredentialId>,
    },
    /// Answered by `Ticket`. Servers merge concurrent requests along a tree, so those may get the same one.
    DrawTicket,
    /// `RegisterCredential` in logs of disk formats 3 to 5. The sender has derived the credential, or holds it.
    RecordCredential {
        /// The credential.
        claims: Claims,
        /// See [`CredentialRecord::label`].
        label: String,
    },
    /// Answered by `Credentials`.
    ListCredentials,
    /// `RecordCandidate` in logs up to disk format 6.
    CreateCandidate {
        /// The retry token.
        token: RequestToken,
        /// The container.
        container: ContainerId,
        /// The checkpoint.
        id: CheckpointId,
        /// The candidate gets this epoch, or the horizon if that is higher.
        minimum_epoch: Epoch,
    },
    /// Replaces a candidate with the checkpoint. Answered by `Snapshot`, or by `NotFound` if the candidate was deleted.
    PromoteCandidate {
        /// The retry token.
        token: RequestToken,
        /// The container.
        container: ContainerId,
        /// The checkpoint.
        id: CheckpointId,
        /// The candidate's epoch, which is now closed in every group.
        epoch: Epoch,
    },
    /// Takes this many consecutive client indexes, which balance placement. They repeat after a change of the leader.
    /// Answered by `ClientIndex` with the first. Servers merge concurrent requests along a tree.
    DrawClientIndexes(u32),
    /// Answered by `Done`.
    SetQuota {
        /// The container.
        container: ContainerId,
        /// `None` removes the quota.
        limit_bytes: Option<u64>,
    },
    /// Answered by `UsageRecorded`. Reports that are out of date are ignored.
    ReportUsage(Vec<UsageReport>),
    /// Answered by `LogPositionsRecorded`. Reports of a configuration that is not the recorded one are ignored.
    ReportLogPositions(Vec<LogPositionReport>),
    /// Answered by `LogPositions`.
    GetLogPositions(Vec<GroupId>),
    /// Makes the receiving server fetch the current catalog, and store it durably. Answered by `Done`.
    StoreCatalog,
    /// Changes a complete checkpoint, depending on its pin and its readers. Answered by `Done`.
    ChangeCheckpoint {
        /// The retry token.
        token: RequestToken,
        /// The container.
        container: ContainerId,
        /// The checkpoint.
        id: CheckpointId,
        /// What to do with it.
        change: CheckpointChange,
    },
    /// Answered by `Times`, by the receiving server itself.
    GetTimes,
    /// Makes the catalog's usage of a container's quota the exact sum of the groups' reports. Answered by `Done`.
    PublishUsage(ContainerId),
    /// Makes the servers accept a credential. Answered by `Done`, also if it is registered already.
    RegisterCredential {
        /// The credential.
        claims: Claims,
        /// See [`CredentialRecord::issuer`].
        issuer: Option<CredentialId>,
        /// See [`CredentialRecord::label`].
        label: String,
    },
    /// Answered by `Done`.
    SetCompression {
        /// The container.
        container: ContainerId,
        /// Its new setting.
        compression: Compression,
    },
    /// Gives the servers a weight, to which the pool service then balances their groups. Answered by `Done`.
    SetWeight(Vec<ServerId>, crate::Weight),
    /// Begins a maintenance window of this duration for servers of one fault domain, or moves the end of theirs. Answered by `Done`.
    BeginMaintenance(Vec<ServerId>, Duration),
    /// Ends the servers' maintenance window. Answered by `Done`, also if there is none.
    EndMaintenance(Vec<ServerId>),
    /// Gives a container a name that is not longer. Answered by `Done`, also if it has that name already.
    RenameContainer(ContainerId, String),
    /// Records the candidate of a commit, which does not expire. Answered by `Snapshot`, with the earlier candidate if
    /// there is one, or by `EpochReclaimed` if the horizon has passed `epoch`.
    RecordCandidate {
        /// The retry token, and the name of the provisional pin if there is one.
        token: RequestToken,
        /// The container.
        container: ContainerId,
        /// The checkpoint.
        id: CheckpointId,
        /// An epoch that a group has issued or closed. The other groups need not have closed it yet.
        epoch: Epoch,
    },
    /// Like `PromoteCandidate`. The entry that completes the checkpoint also pins it, and a repetition does not.
    PromotePinnedCandidate {
        /// The retry token.
        token: RequestToken,
        /// The container.
        container: ContainerId,
        /// The checkpoint.
        id: CheckpointId,
        /// The candidate's epoch, which is now closed in every group.
        epoch: Epoch,
    },
    /// Like `HoldLease`, with the rules of `purpose`.
    HoldCheckpointLease {
        /// The container.
        container: ContainerId,
        /// The lease.
        key: LeaseKey,
        /// The checkpoint's epoch.
        epoch: Epoch,
        /// The remaining lifetime.
        lifetime: Duration,
        /// What the holder does.
        purpose: LeasePurpose,
    },
    /// Makes the pool service skip each `CheckpointChange::ApplyRetention` with a lower `decision_epoch`. Answered by `Done`.
    RaiseRetentionFence(ContainerId, Epoch),
}

/// A change that one log entry both checks and applies. Each fails with `NotFound` if the checkpoint has been deleted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CheckpointChange {
    /// Adds its pin.
    Pin,
    /// Removes its pin, if it has one.
    Unpin,
    /// `Delete` in logs up to disk format 6, which ignores range leases.
    LegacyDelete,
    /// Only in logs up to disk format 6. Deletes it, unless it is pinned or has a reader.
    DeleteIfUnused,
    /// `ApplyRetention` in logs up to disk format 6, which ignores the retention fence.
    DeleteIfSuperseded {
        /// The least count of newer checkpoints with at least its step.
        keep_count: u32,
    },
    /// Deletes it, or fails with `InvalidArgument` if it is pinned. Its epoch stays readable while a lease covers it.
    Delete,
    /// Deletes it if it has no pin and no reader, is superseded, and the retention fence has not passed `decision_epoch`.
    ApplyRetention {
        /// The least count of newer checkpoints with at least its step.
        keep_count: u32,
        /// The epoch of the setting that has `keep_count`, or of the sender's last beginning if that is higher.
        decision_epoch: Epoch,
    },
}

/// Why a process holds the lease of a checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LeasePurpose {
    /// It opens this checkpoint. A new lease fails with `NotFound` if the checkpoint has been deleted.
    Open(CheckpointId),
    /// It exports or copies the checkpoint. The lease may use a reserve that readers cannot fill.
    Transfer,
}

/// Orders events in different groups without a clock. A ticket is above all that were received before it was requested.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ticket {
    /// The term and the voter id of the pool service's leader, which ascend with each change of the leader.
    pub leadership: (u64, u64),
    /// Counts that leader's tickets.
    pub sequence: u64,
}

/// The state of the pool service.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServiceStatus {
    /// The leader.
    pub leader: ServerId,
    /// The voters that are known to have their state. Fewer than [`VOTER_COUNT`] until a lost one is replaced.
    pub voters: Vec<ServerId>,
    /// The latest map version.
    pub map_version: MapVersion,
    /// For each class of the catalog, its usage in the pool and in the container that uses most of it.
    pub catalog_usage: Vec<CatalogUsage>,
    /// The quotas of the containers that have one.
    pub quotas: Arc<BTreeMap<ContainerId, Quota>>,
    /// The servers whose links have repeated outages, in ascending order.
    pub flapping_servers: Vec<ServerId>,
    /// Whether the placement table of `map_version` is yet to be examined or changed.
    pub is_rebalancing: bool,
}

/// A server's values of the times that all servers share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PoolTimes {
    /// The pool time, which counts from 1970.
    pub pool_time: Duration,
    /// The median of the servers' wall clocks, by which credentials expire.
    pub wall_time: Duration,
}

/// The credentials that the pool service knows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CredentialListing {
    /// The registered credentials, oldest first.
    pub records: Vec<CredentialRecord>,
    /// The revoked credentials, registered or not.
    pub revoked: BTreeSet<CredentialId>,
}

/// The answer to a [`PoolRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PoolReply {
    /// Success without a result.
    Done,
    /// The state of the pool service.
    Service(ServiceStatus),
    /// One container.
    Container(Arc<ContainerRecord>),
    /// All containers.
    Containers(Vec<Arc<ContainerRecord>>),
    /// The frozen horizon.
    Horizon(Epoch),
    /// One snapshot.
    Snapshot(Snapshot),
    /// Recorded configurations, in request order.
    Configurations(Vec<(GroupId, GroupConfiguration)>),
    /// A ticket.
    Ticket(Ticket),
    /// All known credentials.
    Credentials(CredentialListing),
    /// A client index. Sums of them wrap around.
    ClientIndex(u32),
    /// The reports of the request.
    UsageRecorded(Vec<UsageReport>),
    /// The reports of the request.
    LogPositionsRecorded(Vec<LogPositionReport>),
    /// The highest reported log position of each group, or 0, in request order, the last accepted loss, and the highest
    /// epoch of any snapshot that every group had logged, even if it is deleted.
    LogPositions(Vec<(GroupId, u64)>, AcceptedLoss, Epoch),
    /// The times.
    Times(PoolTimes),
    /// The current map, and every set of servers that can still renew access leases.
    PollSets(Arc<PoolMap>, Vec<PollSet>),
}
