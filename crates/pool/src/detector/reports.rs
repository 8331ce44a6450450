//! Reports of failures, and the check that their receiver makes before it acts.
//!
//! A report is a datagram that is repeated briefly. Unlike a request, it waits for no handshake and no retransmission,
//! and cannot arrive long after the partition that caused it has healed.

use std::sync::Arc;
use std::time::Duration;

use epochstore_protocol::{ServerId, ServerInstance};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use super::delays::RESPONSE_TIMEOUT_MIN;
use super::investigation::{ping_until_answered, record_answer, wait_for_refusal};
use super::{Check, FailureKind, choose_peers, start_check, suspect_address};
use crate::datagram::{Body, Probe, send_to_all};
use crate::node::Node;

const REPORT_COUNT_MAX: u32 = 8;
const REPORT_INTERVAL: Duration = Duration::from_millis(100);
/// More servers than this rarely fail together, but a saturated link silences all servers behind it.
const PLAUSIBLE_FAILURE_COUNT_MAX: usize = 2;
/// By how many response timeouts a confirmation is extended if too many servers are silent, or if the suspect still sends.
const MASS_FAILURE_TIMEOUT_COUNT: u32 = 5;
const HEARTBEAT_TIMEOUT_COUNT: u32 = 2;
const EXTENSION_MAX: Duration = Duration::from_secs(6);
/// The witnesses are the servers within this distance of the suspect's id, which often share its link, and random ones.
const NEIGHBOUR_DISTANCE_MAX: u32 = 3;
const RANDOM_WITNESS_COUNT: usize = 8;
/// More concurrent confirmations share the ping rate of this many. They are all extended, so each suspect still gets as many
/// pings as in one response timeout.
const FULL_RATE_CONFIRMATION_COUNT: u32 = 16;
const PING_STRIDE_MAX: u32 = MASS_FAILURE_TIMEOUT_COUNT;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    pub reporter: ServerInstance,
    pub suspect: ServerInstance,
    pub failure_kind: FailureKind,
    /// For how long the suspect has answered nobody.
    pub unresponsive_milliseconds: u16,
}

impl Report {
    pub fn get_unresponsive_time(&self) -> Duration {
        Duration::from_millis(self.unresponsive_milliseconds.into())
    }
}

/// Returns the addresses that decide whether the server at `address` has failed: the leader's, or if it is the leader,
/// the other voters'.
fn list_deciding_addresses(node: &Node, address: &str) -> Vec<String> {
    let Some((leader, map)) = node.view.get_leader().zip(node.view.get_map()) else { return Vec::new() };
    if leader.address != address {
        return vec![leader.address];
    }
    let voters = leader.voters.iter().filter_map(|&server| map.get_server(server));
    voters.map(|entry| entry.address.clone()).filter(|voter| voter != address).collect()
}

/// Repeats a report until the map excludes the suspect, at most `REPORT_COUNT_MAX` times.
pub(super) async fn send_reports(
    node: &Arc<Node>,
    reporter: ServerInstance,
    suspect: ServerInstance,
    failure_kind: FailureKind,
) {
    let response_timeout = node.detector.delays.get_response_timeout(Instant::now(), Some(suspect.server));
    let unresponsive_milliseconds =
        if failure_kind == FailureKind::Silent { response_timeout.as_millis() as u16 } else { 0 };
    let report = Report { reporter, suspect, failure_kind, unresponsive_milliseconds };
    for report_index in 0..REPORT_COUNT_MAX {
        let Some((address, leader)) = node.view.get_reachable_address(suspect).zip(node.view.get_leader()) else {
            return;
        };
        if report_index == 0 {
            tracing::info!(server = %suspect.server, ?failure_kind, "reporting a server");
            // The leader may have failed together with the suspect.
            suspect_address(node, &leader.address);
        }
        let mut receivers = match failure_kind {
            FailureKind::Crashed | FailureKind::Silent => list_deciding_addresses(node, &address),
            _ => vec![leader.address.clone()],
        };
        if receivers.extract_if(.., |receiver| receiver == node.get_address()).count() > 0 {
            receive_report(node, report);
        }
        send_to_all(node, receivers.iter().map(String::as_str), Body::Report(report));
        let _ = timeout(REPORT_INTERVAL, node.view.wait_for_leader_change(&leader)).await;
    }
}

pub(crate) fn receive_report(node: &Arc<Node>, report: Report) {
    let Some(voter) = node.voter.get_voter() else { return };
    if let Some(leader) = voter.get_leader() {
        return leader.handle_report(node, report);
    }
    let suspect_address = node.view.get_reachable_address(report.suspect);
    if let Some(leader) = node.view.get_leader().filter(|leader| Some(&leader.address) == suspect_address.as_ref()) {
        start_check(node, Check::Leadership, report.suspect, |node, address| async move {
            if confirm_failure(&node, report.suspect, &address, report.get_unresponsive_time()).await {
                *node.detector.failed_leader.lock() = Some((report.suspect, Instant::now()));
                voter.suspect_leader(leader.leadership);
            }
            None
        });
    }
}

/// Announces that this server runs, although its probe was not answered. Congestion often affects only one direction.
pub(super) fn send_heartbeat(node: &Arc<Node>, server: ServerId) {
    let receivers = list_deciding_addresses(node, node.get_address());
    send_to_all(node, receivers.iter().map(String::as_str), Body::Heartbeat(server));
}

pub(crate) fn receive_heartbeat(node: &Node, server: ServerId) {
    if node.view.get_map().is_some_and(|map| map.get_server(server).is_some()) {
        node.detector.heartbeat_times.lock().insert(server, Instant::now());
    }
}

/// A confirmation continues the reporter's response timeout by this long.
fn compute_confirmation_timeout(response_timeout: Duration) -> Duration {
    response_timeout * 2 / 5
}

/// Returns whether a server that has been silent for `reported_unresponsive_time` refuses connections or stays silent.
pub(crate) async fn confirm_failure(
    node: &Arc<Node>,
    suspect: ServerInstance,
    address: &str,
    reported_unresponsive_time: Duration,
) -> bool {
    // A new leader need not repeat the confirmation that led to its election.
    let failed_leader = *node.detector.failed_leader.lock();
    if failed_leader.is_some_and(|(leader, time)| leader == suspect && time.elapsed() < RESPONSE_TIMEOUT_MIN) {
        return true;
    }
    let server = suspect.server;
    let (probe, witnesses) = (Probe::new(node), choose_witnesses(node, server, address));
    let mut relays = witnesses.iter().cycle();
    let answer = ping_until_answered(node, Some(server), &probe, |interval_index| {
        let confirmation_count = Arc::strong_count(&node.detector.confirmation_token) as u32;
        let stride = confirmation_count.div_ceil(FULL_RATE_CONFIRMATION_COUNT).min(PING_STRIDE_MAX);
        if interval_index.is_multiple_of(stride) {
            probe.send_ping(address);
            relays.next().inspect(|relay| probe.send_indirect_ping(relay, address));
        }
    });
    tokio::select! {
        biased;
        unresponsive_time = answer => {
            record_answer(node, server, reported_unresponsive_time + unresponsive_time);
            false
        }
        () = wait_for_refusal(address) => true,
        is_connected = wait_for_confirmation(node, server, &witnesses, reported_unresponsive_time) => is_connected,
    }
}

/// Waits for as long as `server` may still answer. Returns whether witnesses answered at the end, which shows that this
/// server's own link works.
async fn wait_for_confirmation(
    node: &Arc<Node>,
    server: ServerId,
    witnesses: &[String],
    reported_unresponsive_time: Duration,
) -> bool {
    let (delays, confirmation) = (&node.detector.delays, node.detector.confirmation_token.clone());
    // The reporter's timeout may have been shorter than this server's.
    let compute_remainder =
        |timeout: Duration| timeout.saturating_sub(reported_unresponsive_time) + compute_confirmation_timeout(timeout);
    let mut silent_witnesses = list_silent_witnesses(node, server, witnesses, compute_remainder).await;

    let silent_count = (silent_witnesses.len() + 1).max(Arc::strong_count(&confirmation) - 1);
    let heartbeat_age = node.detector.heartbeat_times.lock().get(&server).map(Instant::elapsed);
    let timeout_count = if silent_count > PLAUSIBLE_FAILURE_COUNT_MAX {
        MASS_FAILURE_TIMEOUT_COUNT
    } else if heartbeat_age.is_some_and(|age| age < delays.get_response_timeout(Instant::now(), Some(server))) {
        HEARTBEAT_TIMEOUT_COUNT
    } else {
        0
    };
    // Their predecessors, which would probe them, may be silent too.
    silent_witnesses.iter().for_each(|witness| suspect_address(node, witness));
    if timeout_count > 0 {
        delays.wait_for_timeout(Some(server), |timeout| (timeout * timeout_count).min(EXTENSION_MAX)).await;
        silent_witnesses = list_silent_witnesses(node, server, witnesses, compute_confirmation_timeout).await;
    }
    witnesses.is_empty() || silent_witnesses.len() < witnesses.len()
}

/// Pings each witness until it answers, for `compute_duration` of the response timeout of `server`.
async fn list_silent_witnesses<'a>(
    node: &Arc<Node>,
    server: ServerId,
    witnesses: &'a [String],
    compute_duration: impl Fn(Duration) -> Duration,
) -> Vec<&'a str> {
    let probes = Vec::from_iter(witnesses.iter().map(|witness| (witness.as_str(), Probe::new(node))));
    let iter_unanswered = || probes.iter().filter(|(_, probe)| probe.get_acknowledgment_count() == 0);
    let mut deadline = std::pin::pin!(node.detector.delays.wait_for_timeout(Some(server), compute_duration));
    loop {
        iter_unanswered().for_each(|(witness, probe)| probe.send_ping(witness));
        if timeout(node.detector.delays.get_ping_interval(Some(server)), &mut deadline).await.is_ok() {
            return iter_unanswered().map(|(witness, _)| *witness).collect();
        }
    }
}

fn choose_witnesses(node: &Node, suspect: ServerId, suspect_address: &str) -> Vec<String> {
    let mut witnesses = choose_peers(node, RANDOM_WITNESS_COUNT);
    for (server, entry) in node.view.get_map().iter().flat_map(|map| map.iter_servers()) {
        let is_neighbour = server.0.abs_diff(suspect.0) <= NEIGHBOUR_DISTANCE_MAX;
        if is_neighbour && entry.is_reachable() && !witnesses.contains(&entry.address) {
            witnesses.push(entry.address.clone());
        }
    }
    witnesses.retain(|witness| witness != suspect_address && witness != node.get_address());
    witnesses
}
