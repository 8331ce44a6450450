//! The Raft group of the pool service, built on openraft.
//!
//! A voter's id is random and belongs to its log file: a server that loses the file can only return under a new id.

mod attempts;
mod clean_stop;
mod divergence;
mod election;
mod log_file;
mod log_store;
mod loss_evidence;
mod network;
mod quorum_loss;
mod recovery;
mod state_machine;
mod status_poll;
mod survey;
mod tenure;
#[cfg(test)]
mod tests;
mod voter;

use std::collections::BTreeMap;
use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use epochstore_protocol::{
    ContainerId, CredentialId, Error, GroupConfiguration, GroupId, MapVersion, PoolReply, PoolRequest, RequestToken,
    ServerId,
};
use openraft::{SnapshotPolicy, alias};
use serde::{Deserialize, Serialize};

pub(crate) use attempts::LoggedAttempt;
pub(crate) use log_file::LOG_FILE_NAME;
pub(crate) use log_store::read_membership;
pub(crate) use loss_evidence::describe_stored_state;
pub(crate) use network::{PeerHealth, VoterRequest};
pub(crate) use quorum_loss::{RecoveryPlan, follows_recovery, recover_service};
pub(crate) use state_machine::StateMachine;
pub(crate) use survey::{Survey, describe_server, has_diverged_directory, note_unlisted_server};
pub(crate) use voter::{Voter, VoterSlot};

use crate::state::{BranchId, CatalogDelta, Reconstruction, ServerChange, StoredCatalog};
use crate::{Caller, MembershipChange, Sender};

pub(crate) type VoterId = u64;

/// The server on which a voter runs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct VoterHost {
    pub server: ServerId,
    pub address: String,
}

/// The content of a log entry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Command {
    /// The leader's pool time.
    pub time: Duration,
    pub operation: Operation,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Operation {
    /// A request of the leader itself, or any request before disk format 3.
    Execute(PoolRequest),
    ChangeMembership(Vec<MembershipChange>),
    ExpirePins,
    ExecuteAs(Caller, PoolRequest),
    /// Each pin keeps at this command's time the lifetime that it had at the previous command's.
    RebaseClock,
    /// Before disk format 5, the first entry after a loss of the quorum, with the newest catalog that a server had cached.
    Recover(Option<CatalogDelta>),
    /// `ServerChange::ExcludeUnused` before disk format 6.
    ExcludeUnused(Vec<epochstore_protocol::ServerId>),
    /// Like `RebaseClock`. The first one of a leader begins its branch of the history.
    BeginBranch(BranchId),
    /// Records whether the voters on `servers` may lack acknowledged changes.
    MarkVoters {
        servers: BTreeSet<ServerId>,
        is_lagging: bool,
    },
    /// The first entry after a loss of the quorum, with a server's catalog if that is newer than the log's.
    RecoverState(Option<StoredCatalog>, Option<Reconstruction>),
    /// Before disk format 6, the operator accepts that groups lose the records that their remaining index replicas lack.
    ForgetLogPositions,
    /// Refused after a later attempt of the same call.
    BeginAttempt(LoggedAttempt),
    /// `BeginAttempt`, and if that succeeds, `ExecuteAs`.
    ExecuteAttempt(Caller, PoolRequest, LoggedAttempt),
    ChangeServers(ServerChange),
    /// `RecoverState` with these arguments, or else `ForgetLogPositions`. Unlike those, it deletes all commit candidates,
    /// and records which logs are given up.
    AcceptLoss(Option<Box<(Option<StoredCatalog>, Reconstruction)>>, crate::LossScope),
    /// Every request that a server has received, from disk format 6 on.
    ExecuteRequest(Box<LoggedRequest>),
    /// Later changes of the map record the former poll sets. No server polled before disk format 6.
    TrackPollSets,
    /// Removes the former poll sets with these keys.
    RemovePollSets(Vec<MapVersion>),
    /// Releases provisional pins that their clients have not renewed.
    ReleasePins(ContainerId, Vec<RequestToken>),
    /// Follows the entry of a recovery. It restores the failovers that only the lost voters had recorded.
    AdoptConfigurations(BTreeMap<GroupId, GroupConfiguration>),
    /// Follows the entry of a recovery that may have lost a revocation. It unregisters all other credentials.
    RetainCredentials(Vec<CredentialId>),
}

/// A request with all that its execution and its audit record need.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LoggedRequest {
    pub sender: Sender,
    pub request: PoolRequest,
    /// The request is refused after a later attempt of the same call.
    pub attempt: Option<LoggedAttempt>,
    /// What the leader's checks have made of the request. It is applied instead.
    pub change: Option<ServerChange>,
    /// The median of the servers' wall clocks.
    pub wall_time_seconds: u64,
}

impl Operation {
    /// Returns whether its loss would undo an acknowledged change. Other operations are repeated, or their effects expire.
    pub fn has_lasting_effect(&self) -> bool {
        let request = match self {
            Self::ExecuteAs(_, request) | Self::ExecuteAttempt(_, request, _) => request,
            Self::ExecuteRequest(logged) => &logged.request,
            other => {
                return matches!(other, Self::ExcludeUnused(_) | Self::ChangeServers(ServerChange::Replace { .. }));
            }
        };
        !matches!(
            request,
            PoolRequest::BeginSnapshot { .. }
                | PoolRequest::HoldLease { .. }
                | PoolRequest::HoldCheckpointLease { .. }
                | PoolRequest::ReleaseLease { .. }
                | PoolRequest::AdvanceHorizon { .. }
                | PoolRequest::ReportUsage(_)
                | PoolRequest::PublishUsage(_)
                | PoolRequest::ReportLogPositions(_)
        )
    }
}

impl fmt::Display for Command {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}", self.operation)
    }
}

openraft::declare_raft_types!(
    pub(crate) Types: D = Command, R = epochstore_protocol::Result<PoolReply>, NodeId = VoterId, Node = VoterHost
);

pub(crate) type Raft = openraft::Raft<Types, StateMachine>;
pub(crate) type LogId = alias::LogIdOf<Types>;
pub(crate) type Membership = alias::StoredMembershipOf<Types>;
type Vote = alias::VoteOf<Types>;
type Entry = alias::EntryOf<Types>;
type SnapshotMeta = alias::SnapshotMetaOf<Types>;

fn create_config() -> openraft::Config {
    openraft::Config {
        // The timers are slow, which costs an idle pool little and survives overload. The failure detector starts the
        // elections that matter; see `election`.
        heartbeat_interval: 1500,
        election_timeout_min: 2000,
        election_timeout_max: 3500,
        enable_pre_vote: Some(true),
        // Enabled once the voter has caught up; see `recovery`.
        enable_elect: false,
        enable_leader_restore: Some(false),
        // Safe only together with `recovery`, which keeps a reverted voter from voting for a shorter log.
        allow_log_reversion: Some(true),
        install_snapshot_timeout: 30_000,
        snapshot_policy: SnapshotPolicy::LogsSinceLast(2048),
        max_in_snapshot_log_to_keep: 256,
        api_channel_size: Some(4096),
        notification_channel_size: Some(4096),
        ..openraft::Config::default()
    }
}

/// Converts a failure after which the request can be repeated at the next leader.
pub(crate) fn convert_raft_error(error: impl fmt::Display) -> Error {
    Error::Unavailable(format!("pool service: {error}"))
}

/// Returns whether the voters that satisfy `is_counted` are a majority of every configuration in `membership`.
pub(crate) fn is_quorum(membership: &Membership, is_counted: impl Fn(VoterId) -> bool) -> bool {
    let configurations = membership.get_joint_config();
    !configurations.is_empty()
        && configurations.iter().all(|voters| voters.iter().filter(|&&id| is_counted(id)).count() * 2 > voters.len())
}
