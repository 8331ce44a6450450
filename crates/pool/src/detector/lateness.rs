//! The socket and the timer of a voter's `LatenessMonitor`.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use epochstore_membership::{LATENESS_ROUND_INTERVAL, LatenessOutput};
use epochstore_protocol::{Result, ServerId};
use tokio::time::{Instant, sleep};

use crate::datagram::send_ping;
use crate::node::Node;

pub(crate) async fn monitor_lateness(node: Arc<Node>) -> Result<()> {
    loop {
        match run_round(&node) {
            Some(()) => sleep(LATENESS_ROUND_INTERVAL).await,
            None => node.detector.lateness_wakeup.notified().await,
        }
    }
}

/// Returns `None` if no further round is needed.
fn run_round(node: &Arc<Node>) -> Option<()> {
    let (map, instance) = (node.view.get_map()?, node.view.get_instance()?);
    let units = node.detector.delays.get_units(&map);
    let output = node.detector.lateness.lock().poll_round(&map, &units, instance.server, &mut rand::rng());
    let has_verdict = output.as_ref().is_some_and(|output| !output.late_servers.is_empty());
    node.voter.get_voter().inspect(|voter| voter.has_lateness_verdict.store(has_verdict, Ordering::Relaxed));
    let LatenessOutput { pings, late_servers } = output?;
    for ping in pings {
        send_ping(node, &map, node.process_token ^ ping.probe_index as u64, ping);
    }
    let Some(voter) = node.voter.get_voter().filter(|_| has_verdict) else { return Some(()) };
    if let Some(leader) = voter.get_leader() {
        leader.handle_late_servers(node, &late_servers);
    } else if let Some(leader) = node.view.get_leader()
        && map.find_server(&leader.address).is_some_and(|(server, _)| late_servers.contains(&server))
        && !voter.is_leader_protected()
    {
        // The rounds continue, so the successor needs no measurement of its own.
        voter.suspect_leader(leader.leadership);
    }
    Some(())
}

pub(super) fn record_late_report(node: &Node, suspect: ServerId) {
    if let Some(map) = node.view.get_map() {
        let units = node.detector.delays.get_units(&map);
        node.detector.lateness.lock().record_report(&map, &units, suspect);
        node.detector.lateness_wakeup.notify_one();
    }
}

/// Handles an acknowledgment whose `nonce` belongs to no `Probe`.
pub(crate) fn record_round_acknowledgment(node: &Node, sender: &str, nonce: u64) {
    if node.voter.get_voter().is_some() {
        node.detector.late_answer_times.lock().insert(sender.to_owned(), Instant::now());
    }
    node.detector.lateness.lock().record_acknowledgment((node.process_token ^ nonce) as usize);
}
