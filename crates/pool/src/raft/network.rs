//! Raft messages between voters.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochstore_protocol::Error;
use epochstore_transport::Connector;
use openraft::alias::SnapshotOf;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{RaftNetworkFactory, RaftNetworkV2};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::Instant;

use super::{LogId, SnapshotMeta, Types, Vote, VoterHost, VoterId};
use crate::message::{PeerRequest, call_peer};

/// Far above the heartbeat interval, because an answer can wait for an `fdatasync` on a saturated disk.
pub(super) const CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// A voter that has answered nothing for this long is replaced, whatever the map says about its server.
pub(super) const FAILURE_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum VoterRequest {
    /// Answered by `AppendReply`.
    Append(AppendEntriesRequest<Types>),
    /// Answered by `VoteResponse`.
    Vote { request: VoteRequest<Types>, is_pre_vote: bool },
    /// Answered by `SnapshotResponse`.
    InstallSnapshot { vote: Vote, meta: SnapshotMeta, state: Bytes },
    /// Answered by `TransferLeaderResponse`.
    TransferLeader(TransferLeaderRequest<Types>),
    /// Answered by `VoterStatus`, also during recovery. `failed_leader` is a leader that the sender knows to be gone.
    GetStatus { failed_leader: Option<Vote> },
}

/// The serializable form of `AppendResult`.
#[derive(Serialize, Deserialize)]
pub(super) enum AppendReply {
    Matched(Option<LogId>),
    Conflict { log_id: LogId, hint: Option<Vec<LogId>> },
    HigherVote(Vote),
}

impl From<AppendResult<Types>> for AppendReply {
    fn from(result: AppendResult<Types>) -> Self {
        match result {
            Ok(log_id) => Self::Matched(log_id),
            Err(AppendError::Conflict { log_id, hint }) => {
                Self::Conflict { log_id, hint: hint.map(|hint| hint.log_ids) }
            }
            Err(AppendError::HigherVote(vote)) => Self::HigherVote(vote),
        }
    }
}

/// The voters whose last call failed, each with the time from which it counts as lost.
#[derive(Default)]
pub(crate) struct PeerHealth {
    loss_times: Mutex<HashMap<VoterId, Instant>>,
    /// The voters whose connection has failed since their last answer. They may have restarted without their state.
    disconnected_voters: Mutex<HashSet<VoterId>>,
    state_lost: Notify,
}

impl PeerHealth {
    pub fn is_lost(&self, id: VoterId) -> bool {
        self.loss_times.lock().get(&id).is_some_and(|&time| time <= Instant::now())
    }

    pub fn is_disconnected(&self, id: VoterId) -> bool {
        self.disconnected_voters.lock().contains(&id)
    }

    /// Returns once another voter has answered that it no longer has its state.
    pub async fn wait_for_loss(&self) {
        self.state_lost.notified().await;
    }

    pub fn retain_voters(&self, is_retained: impl Fn(VoterId) -> bool) {
        self.loss_times.lock().retain(|&id, _| is_retained(id));
        self.disconnected_voters.lock().retain(|&id| is_retained(id));
    }

    fn record_result(&self, id: VoterId, error: Option<&Error>) {
        match error {
            None => drop(self.disconnected_voters.lock().remove(&id)),
            Some(Error::Disconnected { .. }) => drop(self.disconnected_voters.lock().insert(id)),
            Some(_) => {}
        }
        let mut loss_times = self.loss_times.lock();
        match error {
            None => drop(loss_times.remove(&id)),
            Some(Error::NotFound(_)) => {
                let now = Instant::now();
                if loss_times.insert(id, now).is_none_or(|time| time > now) {
                    self.state_lost.notify_one();
                }
            }
            Some(_) => drop(loss_times.entry(id).or_insert(Instant::now() + FAILURE_TIMEOUT)),
        }
    }
}

#[derive(Clone)]
pub(super) struct Network {
    pub connector: Connector,
    pub health: Arc<PeerHealth>,
    /// Raft names the old leader only in the first campaign of a transfer. Its followers would refuse a repeated one.
    pub deposed_leader: Arc<Mutex<Option<Vote>>>,
}

pub(super) struct VoterClient {
    network: Network,
    id: VoterId,
    address: String,
}

impl RaftNetworkFactory<Types> for Network {
    type Network = VoterClient;

    async fn new_client(&mut self, id: VoterId, host: &VoterHost) -> VoterClient {
        VoterClient { network: self.clone(), id, address: host.address.clone() }
    }
}

impl VoterClient {
    async fn call_voter<T: DeserializeOwned>(&self, request: VoterRequest) -> Result<T, Unreachable<Types>> {
        let request = PeerRequest::Voter(self.id, request);
        let result = call_peer(&self.network.connector, &self.address, &request, CALL_TIMEOUT).await;
        self.network.health.record_result(self.id, result.as_ref().err());
        result.map_err(|error| Unreachable::new(&error))
    }
}

impl RaftNetworkV2<Types> for VoterClient {
    type SnapshotData = Bytes;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        Ok(match self.call_voter(VoterRequest::Append(request)).await? {
            AppendReply::Matched(log_id) => Ok(log_id),
            AppendReply::Conflict { log_id, hint } => {
                Err(AppendError::Conflict { log_id, hint: hint.map(ConflictHint::new) })
            }
            AppendReply::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
        })
    }

    async fn vote(
        &mut self,
        mut request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        request.leadership_transfer_from = request.leadership_transfer_from.or(*self.network.deposed_leader.lock());
        Ok(self.call_voter(VoterRequest::Vote { request, is_pre_vote: false }).await?)
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        Ok(self.call_voter(VoterRequest::Vote { request, is_pre_vote: true }).await?)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: SnapshotOf<Types, Bytes>,
        cancellation: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let request = VoterRequest::InstallSnapshot { vote, meta: snapshot.meta, state: snapshot.snapshot };
        tokio::select! {
            result = self.call_voter(request) => Ok(result?),
            closed = cancellation => Err(closed.into()),
        }
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        Ok(self.call_voter(VoterRequest::TransferLeader(request)).await?)
    }
}
