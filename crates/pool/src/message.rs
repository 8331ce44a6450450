//! The requests inside `Request::PoolPeer`. A reply is the postcard encoding of the type that its request names.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use epochstore_protocol::{
    Error, GroupConfiguration, GroupId, Incarnation, MapVersion, PoolRequest, Request, Response, Result, ServerId,
    ServerInstance, UpdateAttempt, decode, encode,
};
use epochstore_transport::{Connector, Payload};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::detector::PaddedPing;
use crate::leader::HorizonLimits;
use crate::raft::{LogId, RecoveryPlan, VoterId, VoterRequest};
use crate::relay::MergeableRequest;
use crate::speed::LoadRequest;
use crate::view::{BranchedVersions, MapStamp, Update, Versions};
use crate::{DirectoryHistory, Sender};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum PeerRequest {
    /// Tests the path through the server's TCP listener. Answered by `()`.
    Ping,
    /// Answered by `Update`.
    GetUpdate(Versions),
    /// Answered by the `Duration` of one small durable write.
    MeasureDisk,
    /// Refused unless the server advertises `address`. Answered by whether it belongs to a formatted pool.
    Inspect { address: String },
    /// Starts a pool service with this server as its only voter, unless it belongs to one. Answered by `()`.
    Bootstrap(ServerId),
    /// Replaces the server's Raft state, unless the service may need it. Answered by the new `VoterId`.
    Join { leader_log: Option<LogId>, member_ids: Vec<VoterId> },
    /// Refused with `NotFound` if the server does not have that voter's state.
    Voter(VoterId, VoterRequest),
    /// Refused unless the server leads the pool service. Answered by `LeaderResponse`.
    Leader { known: Versions, request: LeaderRequest },
    /// Asks the sender's parent to merge the request with others. Answered by `(Update, Ticket, u32)`.
    Relay { child: ServerId, known: Versions, request: MergeableRequest },
    /// Answered by `Survey`.
    Survey,
    /// Makes the server's voter the only one of a new Raft group. Answered by `()`.
    Recover(Box<RecoveryPlan>),
    /// A step of a probing load.
    Load(LoadRequest),
    /// Answered by `StoredState`.
    DescribeStoredState,
    /// Lets the server's voter start with any majority of the voters. Answered by `()`.
    ForceStart,
    /// Refused unless the server waits for an upgrade. Answered by `StoredMembers`, without a map of up to this version.
    GetStoredMembers(MapVersion),
    /// Like `Ping`, but refused unless the process has registered as this instance.
    PingInstance(ServerInstance),
    /// Answered by the `u64` that identifies the server's process.
    GetProcessToken,
    /// Tests whether full-sized packets pass.
    PingPadded(PaddedPing),
    /// Asks for such a test of the sender, whose own large packets reach no peer. Answered at once by `()`.
    CheckLargePackets(ServerInstance),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum LeaderRequest {
    /// Answered by `PoolReply`.
    Execute(Sender, PoolRequest),
    /// Makes the response's update include every change that completed before the request. Answered by `()`.
    Synchronize,
    /// Answered by `()`.
    AdvanceHorizons(HorizonLimits),
    /// Answered by `Option<ServerInstance>`: `None` if `previous` is not the map's incarnation.
    Register(Registration),
    /// Asks to return a live instance that is `Down`. Answered by `()`, whether or not it is granted.
    Readmit(ServerInstance),
    /// Answered by whether the id is in the Raft membership.
    IsMember(VoterId),
    /// Lets each group adopt a log that is shorter than it has reported. Answered by `()`.
    ForgetLogPositions(crate::LossScope),
    /// Like `Execute`, but refused after a later attempt.
    ExecuteAttempt(Sender, PoolRequest, UpdateAttempt),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Registration {
    pub address: String,
    pub previous: Incarnation,
    pub process_token: u64,
    /// The latest map that the server has.
    pub known_map: Option<(MapVersion, MapStamp)>,
    pub known_versions: BranchedVersions,
    pub evidence: ReplicaEvidence,
}

/// What a server's stored index replicas show about the pool service's log.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ReplicaEvidence {
    /// See [`find_leftover_incarnation`](crate::stored_position::find_leftover_incarnation).
    pub leftover_incarnation: Option<Incarnation>,
    /// Those under which a group has logged records, which it does only once they are recorded.
    pub recorded_configurations: Vec<(GroupId, GroupConfiguration)>,
    pub directory_histories: BTreeSet<DirectoryHistory>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct LeaderResponse {
    pub result: Result<Bytes>,
    pub update: Update,
}

pub(crate) fn encode_reply(reply: &impl Serialize) -> Bytes {
    encode(reply).into()
}

/// Sends one request over TCP. A connection that was silent for the whole `timeout` is closed, because a new one
/// recovers from a partition sooner.
pub(crate) async fn call_peer<T: DeserializeOwned>(
    connector: &Connector,
    address: &str,
    request: &PeerRequest,
    timeout: Duration,
) -> Result<T> {
    let reply = connector.send_request(address, &Request::PoolPeer(encode_reply(request)), Payload::new());
    let mut reply = std::pin::pin!(reply);
    let Ok(reply) = tokio::time::timeout(timeout, &mut reply).await else {
        if connector.get_unresponsive_time(address).is_some_and(|unresponsive_time| unresponsive_time >= timeout) {
            connector.close_connection(address);
        }
        return Err(Error::Unavailable(format!("server {address} did not answer within {timeout:?}")));
    };
    match reply?.response {
        Response::PoolPeer(bytes) => decode(&bytes),
        _ => Err(Error::Malformed(format!("server {address} answered PoolPeer with another kind of response"))),
    }
}
