//! Finds a server whose link passes small packets but no full-sized ones, as after an MTU mismatch.
//!
//! Overload and loss must not look like that. So a finding needs *bursts*, which fill whole packets, to make no progress on
//! several connections while three controls hold: the suspect answers small requests promptly, it transfers no payloads in
//! that direction, and this server's bursts reach another peer.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use bytes::Bytes;
use epochstore_protocol::timeouts::LEADER_TIMEOUT;
use epochstore_protocol::{Result, ServerId, ServerInstance};
use epochstore_transport::{Connector, LARGE_PACKET_BYTES};
use futures::future::{join_all, join3, select_all, try_join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::{Check, FailureKind, choose_peers, start_check};
use crate::message::{PeerRequest, call_peer};
use crate::node::Node;

/// A burst to the suspect is split into requests with this much padding, which leave in one system call. Each fits a
/// reader's small buffer, so it never waits for a memory budget. The first is answered if one full-sized packet passes.
const REQUEST_PADDING_BYTES: usize = 1024;
/// Each round adds a burst on a new connection.
const ROUND_COUNT: u32 = 4;
/// A round lasts longer, up to two response timeouts, while its controls are unfinished.
const ROUND_DURATION_MIN: Duration = Duration::from_secs(1);
/// A control makes this many consecutive exchanges within a round.
const CONTROL_EXCHANGE_COUNT: u32 = 8;
const CONTROL_PEER_COUNT: usize = 3;
/// A suspect that transfers more payload bytes during the test is only busy.
const PAYLOAD_BYTES_MAX: u64 = 64 << 10;
/// The minimum time between two tests of a suspect that has passed.
const REPEAT_DELAY: Duration = Duration::from_secs(4);
/// A suspect that has failed is tested again after its report, unless it is down by then. A leader whose own test passes, as
/// it can if it is the suspect, acts only on a second report.
const RETEST_DELAY: Duration = Duration::from_millis(1500);

/// The direction of a burst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Direction {
    ToSuspect,
    FromSuspect,
}

/// Answered by `(u64, Bytes)`: the payload bytes that the receiver has ever transferred in `direction`, and padding.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PaddedPing {
    direction: Direction,
    padding: Bytes,
    is_reply_padded: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum FaultyEnd {
    Suspect,
    Local,
}

fn make_padding(is_padded: bool, byte_count: usize) -> Bytes {
    vec![0; if is_padded { byte_count } else { 0 }].into()
}

pub(crate) fn answer_padded_ping(node: &Node, ping: &PaddedPing) -> (u64, Bytes) {
    (
        node.speed.get_payload_bytes(ping.direction == Direction::ToSuspect),
        make_padding(ping.is_reply_padded, LARGE_PACKET_BYTES),
    )
}

pub(crate) fn start_large_packet_check(node: &Arc<Node>, suspect: ServerInstance) {
    start_check(node, Check::LargePackets, suspect, move |node, address| async move {
        match find_faulty_end(&node, suspect.server, &address).await {
            Some(FaultyEnd::Suspect) => {
                tracing::warn!(server = %suspect.server, "a server's link passes only small packets; check its MTU");
                tokio::spawn(sleep(RETEST_DELAY).map(move |()| start_large_packet_check(&node, suspect)));
                return Some(FailureKind::NotServing);
            }
            Some(FaultyEnd::Local) => {
                let (request, peers) = (
                    PeerRequest::CheckLargePackets(node.view.get_instance()?),
                    choose_peers(&node, CONTROL_PEER_COUNT),
                );
                join_all(peers.iter().map(|peer| node.call_server::<()>(peer, request.clone(), LEADER_TIMEOUT))).await;
            }
            None => sleep(REPEAT_DELAY).await,
        }
        None
    });
}

pub(crate) async fn is_dropping_large_packets(node: &Node, server: ServerId, address: &str) -> bool {
    let faulty_end = find_faulty_end(node, server, address).await;
    faulty_end.is_some_and(|end| end == FaultyEnd::Suspect || address == node.get_address())
}

async fn find_faulty_end(node: &Node, server: ServerId, address: &str) -> Option<FaultyEnd> {
    let directions = [Direction::ToSuspect, Direction::FromSuspect];
    let findings = join_all(directions.map(|direction| examine_direction(node, server, address, direction))).await;
    findings.into_iter().flatten().next().filter(|_| !node.detector.delays.is_pool_congested())
}

/// Returns `None` as soon as a burst is answered, or if the controls are inconclusive.
async fn examine_direction(node: &Node, server: ServerId, address: &str, direction: Direction) -> Option<FaultyEnd> {
    let mut peers = choose_peers(node, CONTROL_PEER_COUNT + 1);
    peers.retain(|peer| peer != address);
    peers.truncate(CONTROL_PEER_COUNT);
    let (control_connector, sent_burst_count) = (&node.create_connector(), &AtomicU32::new(0));
    let connectors = Vec::from_iter((0..ROUND_COUNT).map(|_| node.create_connector()));
    let (mut bursts, mut first_payload_bytes, mut reached_round_count) = (FuturesUnordered::new(), None, 0);
    for (round_index, connector) in connectors.iter().enumerate() {
        bursts.push(async move {
            send_ping(connector, address, direction, false).await?;
            sent_burst_count.fetch_add(1, Ordering::Relaxed);
            select_all(iter_burst_pings(connector, address, direction).map(Box::pin)).await.0
        });
        let (mut is_suspect_idle, mut is_peer_reached) = (false, false);
        let suspect_control = async {
            for _ in 0..CONTROL_EXCHANGE_COUNT {
                let Ok(payload_bytes) = send_ping(control_connector, address, direction, false).await else { return };
                if payload_bytes.abs_diff(*first_payload_bytes.get_or_insert(payload_bytes)) > PAYLOAD_BYTES_MAX {
                    return;
                }
            }
            is_suspect_idle = true;
        };
        let peer_control = async {
            // Most tests end in the first round, which therefore loads no other server.
            let peers = if round_index == 0 { &[][..] } else { &peers };
            let exchanges = FuturesUnordered::new();
            for peer in peers {
                exchanges.push(send_control_bursts(control_connector, peer, direction));
            }
            is_peer_reached = exchanges.any(|result| std::future::ready(result.is_ok())).await;
        };
        let delays = &node.detector.delays;
        tokio::select! {
            biased;
            true = bursts.by_ref().any(|result| std::future::ready(result.is_ok())) => return None,
            _ = join3(suspect_control, peer_control, delays.wait_for_timeout(Some(server), |_| ROUND_DURATION_MIN)) => {}
            () = delays.wait_for_timeout(Some(server), |timeout| timeout * 2) => {}
        }
        if !is_suspect_idle || connectors.iter().any(|connector| connector.has_partial_frame(address)) {
            return None;
        }
        reached_round_count += u32::from(is_peer_reached);
    }
    match reached_round_count {
        _ if sent_burst_count.load(Ordering::Relaxed) < ROUND_COUNT => None,
        0 => Some(FaultyEnd::Local),
        _ => (reached_round_count == ROUND_COUNT - 1).then_some(FaultyEnd::Suspect),
    }
}

/// Returns the payload bytes that the server at `address` has transferred in `direction`.
async fn send_ping(connector: &Connector, address: &str, direction: Direction, is_padded: bool) -> Result<u64> {
    let request = PeerRequest::PingPadded(PaddedPing {
        direction,
        padding: make_padding(is_padded && direction == Direction::ToSuspect, REQUEST_PADDING_BYTES),
        is_reply_padded: is_padded && direction == Direction::FromSuspect,
    });
    Ok(call_peer::<(u64, Bytes)>(connector, address, &request, Duration::MAX).await?.0)
}

fn iter_burst_pings(
    connector: &Connector,
    address: &str,
    direction: Direction,
) -> impl Iterator<Item = impl Future<Output = Result<u64>>> {
    let request_count = match direction {
        Direction::ToSuspect => LARGE_PACKET_BYTES.div_ceil(REQUEST_PADDING_BYTES),
        Direction::FromSuspect => 1,
    };
    (0..request_count).map(move |_| send_ping(connector, address, direction, true))
}

async fn send_control_bursts(connector: &Connector, address: &str, direction: Direction) -> Result<()> {
    for _ in 0..CONTROL_EXCHANGE_COUNT {
        try_join_all(iter_burst_pings(connector, address, direction)).await?;
    }
    Ok(())
}
