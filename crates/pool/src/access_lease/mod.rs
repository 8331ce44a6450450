//! The lease without which a server serves no client, so that a revocation also holds on a server that is cut off.
//!
//! A linearizable read of the catalog starts a lease. The pool service's leader makes one every second, and the
//! acknowledgments of the failure detector's probes pass the lease on. Without the pool service, a poll starts one if most
//! servers have the same revocations, because a revocation waits for half of them. See `journal/access-lease.md`.

mod former_sets;
#[cfg(test)]
mod simulation;
mod state;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use epochstore_protocol::timeouts::ACCESS_LEASE_DURATION;
use epochstore_protocol::{CatalogVersion, Error, PollSet, Result, get_monotonic_time};
use rand::seq::IteratorRandom;
use tokio::time::{sleep, timeout};

pub(crate) use self::former_sets::FormerPollSets;
use self::former_sets::is_poll_successful;
pub(crate) use self::state::{AccessLease, LeaseGrant};
use crate::datagram::Probe;
use crate::forwarding::synchronize_catalog;
use crate::node::Node;
use crate::state::make_unformatted_error;
use crate::view::ViewState;

/// The delay after a renewal, which bounds the rate of failed ones.
const RETRY_DELAY: Duration = Duration::from_millis(250);
/// A poll repeats its unanswered pings after this long.
const POLL_ROUND_DURATION: Duration = Duration::from_secs(1);
const POLL_ROUND_COUNT_MAX: usize = 4;
const PING_INTERVAL: Duration = Duration::from_millis(500);
/// The answer to an earlier ping would grant a lease that has expired.
const PENDING_PING_COUNT_MAX: usize = (ACCESS_LEASE_DURATION.as_millis() / PING_INTERVAL.as_millis()) as usize;

pub(crate) fn check_lease(node: &Node) -> Result<()> {
    if node.access_lease.read().is_valid(get_monotonic_time()) {
        return Ok(());
    }
    Err(Error::Unavailable(format!(
        "server {} may lack a revocation, because it has not heard from the pool service for {ACCESS_LEASE_DURATION:?}",
        node.get_address()
    )))
}

/// Returns `None` until the registration has shown that this server has the pool's current history.
pub(crate) fn create_grant(node: &Node) -> Option<LeaseGrant> {
    let lease = *node.access_lease.read();
    node.view.get_instance().map(|_| lease.create_grant(get_monotonic_time(), get_revocation_version(node)))
}

/// Returns whether the sender has the same revocations as this server.
pub(crate) fn handle_grant(node: &Node, request_time: Duration, grant: LeaseGrant) -> bool {
    let revocation_version = get_revocation_version(node);
    node.access_lease.write().handle_grant(get_monotonic_time(), request_time, grant, revocation_version);
    grant.revocation_version == revocation_version
}

/// Renews the lease if `request` succeeds, which must bring all changes of the catalog from before its start.
pub(crate) async fn renew_with_request<T>(node: &Node, request: impl Future<Output = Result<T>>) -> Result<T> {
    let request_time = get_monotonic_time();
    request.await.inspect(|_| node.access_lease.write().handle_confirmation(get_monotonic_time(), request_time))
}

/// `start_time` must precede this process's registration, whose reply has the leader's catalog.
pub(crate) async fn maintain_lease(node: Arc<Node>, start_time: Duration) -> Result<()> {
    node.view.wait_for_state(|state| state.instance).await;
    node.access_lease.write().handle_confirmation(get_monotonic_time(), start_time);
    let is_leader = |state: &ViewState| state.leader.as_ref().is_some_and(|hint| hint.address == node.get_address());
    let mut was_expired = false;
    loop {
        let was_leader = is_leader(&node.view.get_state());
        let delay = node.access_lease.read().get_renewal_delay(get_monotonic_time(), was_leader);
        if !delay.is_zero() {
            was_expired = false;
            let role_change = node.view.wait_for_state(|state| (is_leader(state) != was_leader).then_some(()));
            let _ = timeout(delay, role_change).await;
            continue;
        }
        if let Err(error) = synchronize_catalog(&node).await
            && check_lease(&node).is_err()
            && !std::mem::replace(&mut was_expired, true)
        {
            tracing::warn!(%error, "the access lease has expired: refusing clients until the pool service answers");
        }
        sleep(RETRY_DELAY).await;
    }
}

/// Renews the lease of a server whose round trip outlasts its probes and its requests to the pool service.
async fn repeat_pings(node: &Arc<Node>) {
    let mut probes = VecDeque::new();
    for round_index in 0_u64.. {
        let delay = node.access_lease.read().get_ping_delay(get_monotonic_time());
        if delay.is_zero() {
            // The leader has the longest lease, but may have failed.
            let leader = node.view.get_leader().filter(|_| round_index % 2 == 0).map(|leader| leader.address);
            let probe = Probe::new(node);
            leader.or_else(|| choose_prompt_server(node)).inspect(|address| probe.send_reserved_ping(address));
            probes.truncate(PENDING_PING_COUNT_MAX);
            probes.push_front(probe);
        }
        sleep(delay.max(PING_INTERVAL)).await;
    }
}

fn choose_prompt_server(node: &Node) -> Option<String> {
    let map = node.view.get_map()?;
    let entries = map.servers.iter().filter(|entry| entry.is_reachable() && !entry.state.is_slow());
    entries.choose(&mut rand::rng()).map(|entry| entry.address.clone())
}

/// Renews the lease while the pool service does not.
pub(crate) async fn run_polls(node: Arc<Node>) -> Result<()> {
    node.view.wait_for_state(|state| state.instance).await;
    tokio::join!(repeat_pings(&node), repeat_polls(&node));
    Ok(())
}

async fn repeat_polls(node: &Arc<Node>) {
    loop {
        sleep(POLL_ROUND_DURATION).await;
        let is_voter = node.voter.get_voter().is_some();
        let delay = node.access_lease.read().get_poll_delay(get_monotonic_time(), is_voter);
        if delay.is_zero() {
            let _ = renew_with_request(node, poll_servers(node)).await;
        }
    }
}

/// Succeeds if over half of the servers that are not excluded answer with this server's revocations, and no later map.
async fn poll_servers(node: &Arc<Node>) -> Result<()> {
    let (map, probe) = (node.view.get_map().ok_or_else(make_unformatted_error)?, Probe::new(node));
    let set = PollSet::from_map(&map);
    let get_address = |server| map.get_server(server).map(|entry| entry.address.as_str());
    let get_map_version = |server| match get_address(server)? {
        address if address == node.get_address() => Some(node.view.get_versions().map),
        address => {
            probe.get_answer(address).filter(|answer| answer.has_same_revocations).map(|answer| answer.map_version)
        }
    };
    for _ in 0..POLL_ROUND_COUNT_MAX {
        let pending = set.0.iter().filter(|&&server| get_map_version(server).is_none());
        pending.filter_map(|&server| get_address(server)).for_each(|address| probe.send_ping(address));
        sleep(POLL_ROUND_DURATION).await;
        if is_poll_successful(&set, map.version, get_map_version) {
            return Ok(());
        } else if node.view.get_versions().map != map.version {
            break;
        }
    }
    Err(Error::Unavailable("half of the servers have not confirmed the revocations".into()))
}

fn get_revocation_version(node: &Node) -> CatalogVersion {
    node.view.get_state().publication.catalog.get_revocation_version()
}
