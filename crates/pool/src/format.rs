//! Pool creation.
//!
//! The server that receives `Format` asks every listed server whether it belongs to a pool. Only if all are empty, one of
//! them founds a Raft group with itself as the only voter. From there the ordinary paths apply: the leader commits
//! `Format`, or compares it with the existing pool, and adds voters until there are five. Each step can be
//! repeated after a crash.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use epochstore_protocol::{Error, MapVersion, NewServer, PoolReply, PoolRequest, Result, ServerId};
use epochstore_transport::Connector;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::datagram::{Body, Probe, send_datagram};
use crate::leader_call::call_leader;
use crate::message::{LeaderRequest, PeerRequest, call_peer};
use crate::node::Node;
use crate::{PoolState, Sender};

/// Upper bound of the connections that are open at once.
const INSPECTION_COUNT_MAX: usize = 128;
const STEP_TIMEOUT: Duration = Duration::from_secs(10);
const PING_INTERVAL: Duration = Duration::from_millis(100);
const PING_COUNT: usize = 50;

/// What a server's data directories say about its pool, apart from the node's own files.
#[derive(Clone, Debug, Default)]
pub struct StoredData {
    /// The lineage that they name. A pool with another one refuses the registration.
    pub lineage: Option<u64>,
    /// Why they may hold the data of a pool. The server then takes part in no new one.
    pub format_obstacle: Option<String>,
    /// The distinct histories in which they were last used.
    pub histories: BTreeSet<DirectoryHistory>,
}

/// The map of a server's last registration with one data directory.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DirectoryHistory {
    /// Its version.
    pub map_version: MapVersion,
    /// The branch of the pool's history that has issued it.
    pub map_branch: u64,
    /// The last branches of that history, oldest first: the map version before each, and its id.
    pub ancestors: Vec<(MapVersion, u64)>,
}

pub(crate) async fn format_pool(
    node: &Arc<Node>,
    sender: Sender,
    servers: Vec<NewServer>,
    group_count: u16,
) -> Result<PoolReply> {
    let addresses: Vec<_> = servers.iter().map(|server| server.address.clone()).collect();
    let request = PoolRequest::Format { servers, group_count };
    PoolState::new(node.options.credential.claims.pool).execute_request(Duration::ZERO, &request)?;
    if !is_formatted(node) {
        let member = match find_formatted_server(node, &addresses).await? {
            Some(address) => address,
            None => {
                // The other voters are chosen at the greatest distance from this one.
                let first_voter = addresses.len() / 3;
                let request = PeerRequest::Bootstrap(ServerId(first_voter as u32));
                node.call_server::<()>(&addresses[first_voter], request, STEP_TIMEOUT).await.map_err(convert_error)?;
                addresses[first_voter].clone()
            }
        };
        // The acknowledgment names the leader.
        send_datagram(node, &member, Body::LeaderQuery);
        node.detector.set_contact(member);
    }
    call_leader(node, LeaderRequest::Execute(sender, request)).await
}

/// Returns `None` only if every server has answered, because a silent one may hold an existing pool.
async fn find_formatted_server(node: &Arc<Node>, addresses: &[String]) -> Result<Option<String>> {
    let inspect_server = |address: String| async move {
        let request = PeerRequest::Inspect { address: address.clone() };
        // Unlike a refused handshake, the answer of a server with another address is a final error.
        let connector = Connector::for_any_server(node.options.credential.clone());
        let is_formatted: bool = call_peer(&connector, &address, &request, STEP_TIMEOUT).await?;
        if !is_formatted {
            check_datagrams(node, &address).await?;
        }
        Ok(is_formatted.then_some(address))
    };
    let mut inspections = stream::iter(addresses.to_vec()).map(inspect_server).buffer_unordered(INSPECTION_COUNT_MAX);
    let mut result = Ok(None);
    let deadline = tokio::time::Instant::now() + STEP_TIMEOUT;
    while let Some(inspection) = inspections.next().await {
        match inspection {
            Ok(None) => {}
            Ok(Some(address)) => return Ok(Some(address)),
            Err(error) => result = result.and(Err(convert_error(error))),
        }
        if result.is_err() && tokio::time::Instant::now() >= deadline {
            break;
        }
    }
    result
}

/// Fails if the server at `address`, which accepts connections, answers no ping. The pool would never serve.
async fn check_datagrams(node: &Arc<Node>, address: &str) -> Result<()> {
    let probe = Probe::new(node);
    for _ in 0..PING_COUNT {
        probe.send_ping(address);
        if tokio::time::timeout(PING_INTERVAL, probe.wait_for_acknowledgment()).await.is_ok() {
            return Ok(());
        }
    }
    Err(Error::InvalidArgument(format!(
        "server {address} accepts TCP connections from server {}, but has answered none of its {PING_COUNT} UDP pings; \
         allow UDP on the servers' port in every firewall between them",
        node.get_address()
    )))
}

fn convert_error(error: Error) -> Error {
    match error {
        Error::Disconnected { .. } => Error::Unavailable(format!("formatting needs every listed server: {error}")),
        error => error,
    }
}

pub(crate) fn handle_inspect(node: &Node, address: &str) -> Result<bool> {
    if address != node.get_address() {
        let advertised_address = node.get_address();
        return Err(Error::InvalidArgument(format!("the server at {address} advertises {advertised_address}")));
    }
    match (is_formatted(node), &node.options.stored_data.format_obstacle) {
        (false, Some(obstacle)) => Err(Error::InvalidArgument(format!(
            "server {address} cannot be part of a new pool, because {obstacle}; a new pool needs empty, working directories"
        ))),
        (is_formatted, _) => Ok(is_formatted),
    }
}

pub(crate) fn is_formatted(node: &Node) -> bool {
    has_pool_state(node) || node.view.get_leader().is_some()
}

/// A server without state neither passes a leader hint on nor keeps it for long, because the hint's pool may be erased.
pub(crate) fn has_pool_state(node: &Node) -> bool {
    node.view.get_map().is_some() || node.voter.get_voter().is_some()
}
