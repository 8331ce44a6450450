//! Merges the requests that all servers make at once along a tree, so that no server receives them from more than
//! [`CHILD_COUNT_MAX`] others. `journal/pool-leader-load.md` has the measurements.
//!
//! The tree spans the reachable servers, and its root is the pool service's leader. A relay answers after a round of its
//! own that started after the request arrived, so a read stays linearizable. Servers may disagree about the tree, and a
//! relay may fail or be late: the leader is then asked directly, and the first answer counts.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use epochstore_protocol::timeouts::POOL_REQUEST_TIMEOUT;
use epochstore_protocol::{
    Error, PoolMap, PoolReply, PoolRequest, Result, ServerId, Threshold, Ticket, define_threshold,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until, timeout};

use crate::Sender;
use crate::coalescer::Coalescer;
use crate::leader::HorizonLimits;
use crate::leader_call::call_leader;
use crate::message::{LeaderRequest, PeerRequest};
use crate::node::Node;
use crate::view::{Update, Versions, ViewState};

const CHILD_COUNT_MAX: Threshold<usize> = define_threshold!(8, 1..=2);
/// The leader is also asked directly if the parent has not answered a ticket draw or a lookup within this time.
const URGENT_PARENT_TIMEOUT: Duration = Duration::from_millis(200);
/// The same for client indexes, for which nothing waits, and whose duplicate draws leave gaps.
pub(crate) const PARENT_TIMEOUT: Duration = Duration::from_millis(500);
/// The same for horizons, which the leader delays on purpose.
const HORIZON_PARENT_TIMEOUT: Duration = Duration::from_secs(2);
/// A late parent gets no urgent request for this long, while the leader answers within [`URGENT_PARENT_TIMEOUT`].
const BYPASS_DURATION: Duration = Duration::from_secs(2);
/// While several children are active, a relay passes their requests on once per this interval.
const MERGE_INTERVAL: Duration = Duration::from_millis(40);
/// After an idle period, this many further requests pass at once, so that a job's ranks do not wait an interval per level.
const BURST_REQUEST_COUNT: u32 = 24;

/// In a pool of up to this many servers, each asks the leader for draws directly: a small job's flush waits for one.
const DIRECT_TICKET_SERVER_COUNT_MAX: Threshold<usize> = define_threshold!(40, 0..=4);

/// A request whose only result is a current view, a new ticket or a range of client indexes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum MergeableRequest {
    Synchronize,
    AdvanceHorizons(HorizonLimits),
    DrawTicket,
    DrawClientIndexes(u32),
}

#[derive(Default)]
pub(crate) struct Relay {
    synchronization: Coalescer<(), u32>,
    horizon_advances: Coalescer<HorizonLimits, u32>,
    ticket_draws: Coalescer<(), u32>,
    /// From the total count of client indexes to the first.
    index_draws: Coalescer<u32, u32>,
    highest_ticket: Mutex<Ticket>,
    last_release: Mutex<Option<Release>>,
    /// The end of the last [`BYPASS_DURATION`].
    bypass_end_time: Mutex<Option<Instant>>,
}

/// The last relayed request.
#[derive(Clone, Copy)]
struct Release {
    child: ServerId,
    /// When it is or was passed on.
    time: Instant,
    /// When it would be passed on without bursts.
    paced_time: Instant,
}

impl Relay {
    /// Returns the highest ticket that this server has received.
    pub(crate) fn get_ticket(&self) -> Ticket {
        *self.highest_ticket.lock()
    }

    fn record_ticket(&self, ticket: Ticket) {
        let mut highest_ticket = self.highest_ticket.lock();
        *highest_ticket = ticket.max(*highest_ticket);
    }

    /// Returns the first of `count` indexes. Concurrent callers divide the range that one call of `draw_total` returns.
    async fn draw_client_indexes<F: Future<Output = Result<u32>> + Send>(
        &self,
        count: u32,
        draw_total: impl FnOnce(u32) -> F + Send + 'static,
    ) -> Result<u32> {
        let mut offset = 0;
        let add_count = |total: &mut u32| offset = std::mem::replace(total, total.wrapping_add(count));
        let first_index = self.index_draws.join_round(add_count, draw_total).await?;
        Ok(first_index.wrapping_add(offset))
    }

    /// Returns when to pass on a request. A child that is the only active one is not delayed.
    fn schedule_release(&self, now: Instant, child: ServerId) -> Instant {
        let mut last_release = self.last_release.lock();
        let paced_time = match *last_release {
            Some(last) if last.time > now => return last_release.insert(Release { child, ..last }).time,
            Some(last) if last.child != child => now.max(last.paced_time + MERGE_INTERVAL),
            Some(last) => now.max(last.paced_time),
            None => now,
        };
        let time = now + (paced_time - now).saturating_sub(MERGE_INTERVAL * BURST_REQUEST_COUNT);
        last_release.insert(Release { child, time, paced_time }).time
    }
}

/// Returns once the leader has executed `request` in a round that started after this call, and the view has its update.
/// The result is the first of the client indexes that `request` draws, or 0.
pub(crate) async fn merge_request(node: &Arc<Node>, request: MergeableRequest) -> Result<u32> {
    let (relay, node) = (&node.relay, node.clone());
    let send_request = move |request| async move { send_to_parent(&node, request).await };
    match request {
        MergeableRequest::Synchronize => relay.synchronization.join_round(|()| (), |()| send_request(request)).await,
        MergeableRequest::DrawTicket => relay.ticket_draws.join_round(|()| (), |()| send_request(request)).await,
        MergeableRequest::AdvanceHorizons(limits) => {
            let run_round = |batch| send_request(MergeableRequest::AdvanceHorizons(batch));
            relay.horizon_advances.join_round(|batch| batch.add_limits(&limits), run_round).await
        }
        MergeableRequest::DrawClientIndexes(count) => {
            relay.draw_client_indexes(count, |total| send_request(MergeableRequest::DrawClientIndexes(total))).await
        }
    }
}

/// Answers `PeerRequest::Relay`.
pub(crate) async fn relay_request(
    node: &Arc<Node>,
    child: ServerId,
    known: Versions,
    request: MergeableRequest,
) -> Result<(Update, Ticket, u32)> {
    if node.view.get_instance().is_none() {
        return Err(Error::Unavailable(format!("server {} is not registered in a pool yet", node.get_address())));
    }
    let now = Instant::now();
    let release_time = node.relay.schedule_release(now, child);
    if release_time > now {
        sleep_until(release_time).await;
    }
    let client_index = merge_request(node, request).await?;
    Ok((node.view.get_state().publication.compute_update(known), node.relay.get_ticket(), client_index))
}

async fn send_to_parent(node: &Arc<Node>, request: MergeableRequest) -> Result<u32> {
    let Some((child, parent, address)) = find_relay(node, &request) else { return send_to_leader(node, request).await };
    let (parent_timeout, is_urgent) = match request {
        MergeableRequest::Synchronize | MergeableRequest::DrawTicket => (URGENT_PARENT_TIMEOUT, true),
        MergeableRequest::DrawClientIndexes(_) => (PARENT_TIMEOUT, false),
        MergeableRequest::AdvanceHorizons(_) => (HORIZON_PARENT_TIMEOUT, false),
    };
    let bypass_end_time = &node.relay.bypass_end_time;
    if is_urgent && bypass_end_time.lock().is_some_and(|time| Instant::now() < time) {
        let start_time = Instant::now();
        let result = send_to_leader(node, request).await;
        // A leader that is late itself must not get every server's requests.
        bypass_end_time.lock().take_if(|_| start_time.elapsed() > URGENT_PARENT_TIMEOUT);
        return result;
    }
    let mut relayed = pin!(call_parent(node, (child, parent, &address), request.clone()));
    match timeout(parent_timeout, &mut relayed).await {
        Ok(Ok(client_index)) => return Ok(client_index),
        Ok(Err(error)) => {
            tracing::debug!(parent = address, %error, "bypassing a relay");
            return send_to_leader(node, request).await;
        }
        Err(_) => tracing::debug!(parent = address, "bypassing a late relay"),
    }
    let start_time = Instant::now();
    tokio::select! {
        Ok(client_index) = relayed => Ok(client_index),
        result = send_to_leader(node, request) => {
            if is_urgent && result.is_ok() && start_time.elapsed() <= URGENT_PARENT_TIMEOUT {
                *bypass_end_time.lock() = Some(Instant::now() + BYPASS_DURATION);
            }
            result
        }
    }
}

/// Fails as soon as the parent's map entry or the leader changes. The parent handles the failures of the servers above it.
async fn call_parent(
    node: &Arc<Node>,
    (child, parent, address): (ServerId, ServerId, &str),
    request: MergeableRequest,
) -> Result<u32> {
    let get_edge_version = |state: &ViewState| {
        let entry = state.publication.map.as_ref().and_then(|map| map.get_server(parent));
        (entry.map(|entry| entry.changed_version), state.leader.as_ref().map(|leader| leader.leadership))
    };
    let known_version = get_edge_version(&node.view.get_state());
    let edge_change = node.view.wait_for_state(|state| (get_edge_version(state) != known_version).then_some(()));
    let relayed = PeerRequest::Relay { child, known: node.view.get_versions(), request };
    let (update, ticket, client_index) = tokio::select! {
        result = node.call_server(address, relayed, POOL_REQUEST_TIMEOUT) => result?,
        () = edge_change => return Err(Error::Unavailable("the parent's state or the leader has changed".into())),
    };
    node.relay.record_ticket(ticket);
    node.view.apply_update(update).map(|()| client_index)
}

async fn send_to_leader(node: &Arc<Node>, request: MergeableRequest) -> Result<u32> {
    let request = match request {
        MergeableRequest::DrawTicket => PoolRequest::DrawTicket,
        MergeableRequest::DrawClientIndexes(count) => PoolRequest::DrawClientIndexes(count),
        MergeableRequest::Synchronize => return call_leader(node, LeaderRequest::Synchronize).await.map(|()| 0),
        MergeableRequest::AdvanceHorizons(limits) => {
            return call_leader(node, LeaderRequest::AdvanceHorizons(limits)).await.map(|()| 0);
        }
    };
    match call_leader(node, LeaderRequest::Execute(Sender::SERVER, request)).await? {
        PoolReply::Ticket(ticket) => {
            node.relay.record_ticket(ticket);
            Ok(0)
        }
        PoolReply::ClientIndex(index) => Ok(index),
        reply => Err(Error::Malformed(format!("the leader answered a draw with {reply:?}"))),
    }
}

/// Returns this server's id, and its parent's id and address, unless the parent is the leader.
fn find_relay(node: &Node, request: &MergeableRequest) -> Option<(ServerId, ServerId, String)> {
    let (map, server) = (node.view.get_map()?, node.view.get_instance()?.server);
    if matches!(request, MergeableRequest::DrawTicket | MergeableRequest::DrawClientIndexes(_))
        && !DIRECT_TICKET_SERVER_COUNT_MAX.is_exceeded_by(map.servers.len())
    {
        return None;
    }
    let leader = map.find_server(&node.view.get_leader()?.address)?.0;
    let parent = find_parent(&map, leader, server).filter(|&parent| parent != leader)?;
    Some((server, parent, map.get_server(parent)?.address.clone()))
}

/// Ranks start at the leader and ascend with the ids. Returns `None` for the leader and for an unreachable server.
fn find_parent(map: &PoolMap, leader: ServerId, server: ServerId) -> Option<ServerId> {
    let reachable = map.iter_servers().filter(|(id, entry)| *id == leader || entry.is_reachable());
    let mut ranking: Vec<_> = reachable.map(|(id, _)| id).collect();
    let leader_index = ranking.binary_search(&leader).ok()?;
    ranking.rotate_left(leader_index);
    // The last ranks have no children.
    ranking[1..].sort_by_key(|&id| map.is_slow(id));
    let rank = ranking.iter().position(|&id| id == server)?;
    Some(ranking[rank.checked_sub(1)? / CHILD_COUNT_MAX.get_value_for(rank)])
}

#[cfg(test)]
mod tests {
    use epochstore_protocol::{Incarnation, MapVersion, PoolId, PoolParameters, ServerEntry, ServerState};

    use super::*;

    #[test]
    fn tree_has_bounded_degree_and_depth_and_no_unreachable_server() {
        let make_entry = |index| ServerEntry {
            address: format!("host-{index}:1"),
            fault_domain: String::new(),
            state: if index % 10 == 4 { ServerState::Down } else { ServerState::Up },
            incarnation: Incarnation(1),
            changed_version: MapVersion(1),
        };
        let mut map = PoolMap::new(PoolParameters { pool: PoolId(1), group_count: 1, initial_server_count: 1000 });
        map.servers = (0..1000).map(make_entry).collect();
        let (leader, mut child_counts) = (ServerId(333), [0; 1000]);
        for (server, _) in map.iter_servers().filter(|(_, entry)| entry.is_reachable()) {
            let path = std::iter::successors(Some(server), |&server| find_parent(&map, leader, server));
            let path: Vec<_> = path.take(5).collect();
            assert_eq!(path.last(), Some(&leader), "path={path:?}");
            assert!(path.iter().all(|server| server.0 % 10 != 4), "path={path:?}");
            path.get(1).into_iter().for_each(|parent| child_counts[parent.0 as usize] += 1);
        }
        assert_eq!(child_counts.into_iter().max(), Some(CHILD_COUNT_MAX.get_value()));
    }

    #[tokio::test]
    async fn concurrent_draws_get_consecutive_ranges_and_survive_a_failed_round() {
        let (relay, leader) = (Relay::default(), Arc::new(Mutex::new((0, u32::MAX - 1))));
        let draw_total = async move |count| {
            let (round_count, next_index) = &mut *leader.lock();
            *round_count += 1;
            if *round_count == 2 {
                return Err(Error::Aborted);
            }
            Ok(std::mem::replace(next_index, next_index.wrapping_add(count)))
        };
        let mut indexes = Vec::new();
        for counts in [&[1][..], &[2], &[3, 4, 5]] {
            let draws = counts.iter().map(|&count| {
                let draw_total = draw_total.clone();
                relay.draw_client_indexes(count, move |total| async move { draw_total(total).await })
            });
            indexes.extend(futures::future::join_all(draws).await);
        }
        assert_eq!(indexes, [Ok(u32::MAX - 1), Err(Error::Aborted), Ok(u32::MAX), Ok(2), Ok(6)]);
    }

    #[test]
    fn only_requests_of_different_children_beyond_a_burst_are_delayed() {
        let (relay, start) = (Relay::default(), Instant::now());
        let get_delay = |milliseconds, child| {
            let now = start + Duration::from_millis(milliseconds);
            (relay.schedule_release(now, ServerId(child)) - now).as_millis()
        };
        assert!((0..BURST_REQUEST_COUNT).all(|index| get_delay(0, 10 + index) == 0));
        let requests = [(0, 1), (1, 1), (2, 2), (5, 2), (6, 3), (100, 1)];
        assert_eq!(requests.map(|(milliseconds, child)| get_delay(milliseconds, child)), [0, 0, 38, 35, 34, 0]);
    }
}
