//! Spreads the map, the catalog and the leader's address to all servers.
//!
//! A server whose view changes announces the delta to its four successors in a de Bruijn graph over the reachable
//! servers. That reaches 1,000 servers in five hops, and each server has four predecessors, so a lost datagram or an
//! undetected failure delays nobody. A server that cannot apply an announcement fetches the update from its sender.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use epochstore_protocol::timeouts::ACCESS_LEASE_DURATION;
use epochstore_protocol::{Error, PoolMap, Result, Threshold, define_threshold};
use tokio::task::JoinHandle;

use crate::datagram::{Body, send_to_all};
use crate::message::{PeerRequest, call_peer};
use crate::node::Node;
use crate::view::LeaderHint;

const SUCCESSOR_COUNT: usize = 4;
/// Two failures can disconnect the de Bruijn graphs of 6, 8 and 12 servers, so in a small pool each tells all.
const COMPLETE_GRAPH_SERVER_COUNT_MAX: Threshold<usize> = define_threshold!(12, 4..=4);
/// A fetch moves on to the next peer after this long.
const FETCH_TIMEOUT: Duration = Duration::from_secs(1);
/// One further fetch then continues beside the others. It covers three round trips of the latest server that can serve.
const LATE_FETCH_TIMEOUT: Duration = ACCESS_LEASE_DURATION.saturating_mul(3);
/// Upper bound of the connections that stay open for fetching.
const SOURCE_COUNT_MAX: usize = SUCCESSOR_COUNT;

pub(crate) async fn announce_changes(node: Arc<Node>) -> Result<()> {
    let mut states = node.view.watch_state();
    let mut announced = (node.view.get_versions(), None);
    while states.changed().await.is_ok() {
        let state = states.borrow_and_update().clone();
        let current = (state.publication.get_versions(), state.leader.as_ref().map(LeaderHint::get_rank));
        if let Some(map) = &state.publication.map
            && current != announced
        {
            let update = state.publication.compute_update(announced.0);
            send_to_all(&node, list_successors(map, node.get_address()), Body::Announcement(update));
            announced = current;
        }
    }
    Ok(())
}

/// A server that is not reachable itself, such as a voter that is `Down`, takes the first server's successors.
pub(crate) fn list_successors<'a>(map: &'a PoolMap, own_address: &str) -> Vec<&'a str> {
    let reachable = map.servers.iter().filter(|entry| entry.is_reachable());
    let addresses: Vec<_> = reachable.map(|entry| entry.address.as_str()).collect();
    let rank = addresses.iter().position(|address| *address == own_address).unwrap_or_default();
    let successors = compute_successors(rank, addresses.len()).map(|successor| addresses[successor]);
    successors.filter(|address| *address != own_address).collect()
}

fn compute_successors(rank: usize, server_count: usize) -> impl Iterator<Item = usize> {
    let successor_count =
        if COMPLETE_GRAPH_SERVER_COUNT_MAX.is_exceeded_by(server_count) { SUCCESSOR_COUNT } else { server_count };
    (0..successor_count).map(move |digit| (rank * SUCCESSOR_COUNT + digit) % server_count)
}

pub(crate) async fn fetch_updates(node: Arc<Node>) -> Result<()> {
    let connector = node.create_connector();
    let mut sources = VecDeque::<String>::new();
    let mut newer_peers = node.newer_peer.subscribe();
    let mut late_fetch: Option<JoinHandle<()>> = None;
    while newer_peers.changed().await.is_ok() {
        let (address, versions) = newer_peers.borrow_and_update().clone();
        let known = node.view.get_versions();
        // A registration brings its own update. A restarted voter needs the latest map before there is a leader.
        let is_needed = node.view.get_instance().is_some() || node.voter.get_voter().is_some();
        if !is_needed || !versions.has_newer_part(known) {
            continue;
        }
        sources.retain(|source| *source != address);
        sources.push_back(address.clone());
        if sources.len() > SOURCE_COUNT_MAX
            && let Some(oldest) = sources.pop_front()
        {
            connector.close_connection(&oldest);
        }
        match call_peer(&connector, &address, &PeerRequest::GetUpdate(known), FETCH_TIMEOUT).await {
            Ok(update) => node.view.offer_update(update, &address),
            Err(Error::Unavailable(_)) if late_fetch.as_ref().is_none_or(JoinHandle::is_finished) => {
                late_fetch = Some(tokio::spawn(fetch_late_update(node.clone(), address)));
            }
            Err(error) => tracing::debug!(address, %error, "cannot fetch an update"),
        }
    }
    Ok(())
}

async fn fetch_late_update(node: Arc<Node>, address: String) {
    let request = PeerRequest::GetUpdate(node.view.get_versions());
    match call_peer(&node.create_connector(), &address, &request, LATE_FETCH_TIMEOUT).await {
        Ok(update) => node.view.offer_update(update, &address),
        Err(error) => tracing::debug!(address, %error, "cannot fetch an update"),
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// Returns the count of hops after which all servers but `failed` have the announcement.
    fn count_hops(server_count: usize, source: usize, failed: &[usize]) -> Option<usize> {
        let mut informed = BTreeSet::from([source]);
        (1..=server_count).find(|_| {
            let successors = informed.iter().flat_map(|&rank| compute_successors(rank, server_count));
            let successors: Vec<_> = successors.filter(|rank| !failed.contains(rank)).collect();
            informed.extend(successors);
            informed.len() == server_count - failed.len()
        })
    }

    #[test]
    fn announcement_reaches_all_servers_in_few_hops() {
        for source in [0, 333, 999] {
            assert_eq!(count_hops(1000, source, &[]), Some(5));
        }
    }

    #[test]
    fn announcement_bypasses_any_two_undetected_failures() {
        for server_count in 5..=40 {
            for (first, second) in (1..server_count).flat_map(|first| (1..first).map(move |second| (first, second))) {
                let hop_count = count_hops(server_count, 0, &[first, second]);
                assert!(hop_count.is_some(), "server_count={server_count} failed={first},{second}");
            }
        }
    }
}
