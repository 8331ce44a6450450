//! Reports of failures, and the check that their receiver makes before it acts.
//!
//! A report is a datagram that is repeated briefly. Unlike a request, it waits for no handshake and no retransmission,
//! and cannot arrive long after the partition that caused it has healed.

use std::sync::Arc;
use std::time::Duration;

use epochstore_membership::{Confirmation, ConfirmationEvidence, ProbeStep, RESPONSE_TIMEOUT_MIN};
use epochstore_protocol::{ServerId, ServerInstance};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use super::investigation::wait_for_refusal;
use super::lateness::record_late_report;
use super::probe_set::ProbeSet;
use super::{Check, FailureKind, start_check, suspect_address};
use crate::datagram::{Body, send_to_all};
use crate::node::Node;

const REPORT_COUNT_MAX: u32 = 8;
const REPORT_INTERVAL: Duration = Duration::from_millis(100);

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
    let response_timeout = node.detector.delays.get_response_timeout(Some(suspect.server));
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

/// Asks for this server's own exclusion. A flapping leader asks the other voters to replace it, too.
pub(super) fn send_flapping_report(node: &Arc<Node>, instance: ServerInstance) {
    let report = Report {
        reporter: instance,
        suspect: instance,
        failure_kind: FailureKind::Flapping,
        unresponsive_milliseconds: 0,
    };
    let receivers = list_deciding_addresses(node, node.get_address());
    send_to_all(node, receivers.iter().map(String::as_str), Body::Report(report));
    receive_report(node, report);
}

/// Asks all voters to measure `suspect`, because the leader may be late too.
pub(super) fn send_late_report(node: &Arc<Node>, reporter: ServerInstance, suspect: ServerInstance) {
    let Some((leader, map)) = node.view.get_leader().zip(node.view.get_map()) else { return };
    let report = Report { reporter, suspect, failure_kind: FailureKind::Late, unresponsive_milliseconds: 0 };
    let voters = leader.voters.iter().filter(|&&voter| voter != suspect.server);
    send_to_all(node, voters.filter_map(|&voter| Some(map.get_server(voter)?.address.as_str())), Body::Report(report));
}

pub(crate) fn receive_report(node: &Arc<Node>, report: Report) {
    let Some(voter) = node.voter.get_voter() else { return };
    if report.failure_kind == FailureKind::Late {
        return record_late_report(node, report.suspect.server);
    }
    if let Some(leader) = voter.get_leader() {
        return leader.handle_report(node, report);
    }
    let suspect_address = node.view.get_reachable_address(report.suspect);
    if let Some(leader) = node.view.get_leader().filter(|leader| Some(&leader.address) == suspect_address.as_ref()) {
        start_check(node, Check::Leadership, report.suspect, |node, address| async move {
            let Report { suspect, failure_kind, .. } = report;
            let is_failed = if failure_kind == FailureKind::Flapping {
                !voter.is_leader_protected()
            } else {
                let unresponsive_time = report.get_unresponsive_time();
                let failed_servers = confirm_failure(&node, suspect, &address, failure_kind, unresponsive_time).await;
                let is_failed = !failed_servers.is_empty();
                if failure_kind == FailureKind::Silent {
                    *node.detector.failed_leader_unit.lock() = Some((failed_servers, Instant::now()));
                }
                is_failed
            };
            if is_failed {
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

/// Returns the failed servers: none, or a suspect that refuses connections or stays silent, and its silent siblings.
pub(crate) async fn confirm_failure(
    node: &Arc<Node>,
    suspect: ServerInstance,
    address: &str,
    failure_kind: FailureKind,
    reported_unresponsive_time: Duration,
) -> Vec<ServerInstance> {
    let (detector, server) = (&node.detector, suspect.server);
    let Some(map) = node.view.get_map() else { return Vec::new() };
    let Some((own_server, _)) = map.find_server(node.get_address()) else { return Vec::new() };
    // A new leader need not repeat the confirmation that led to its election.
    if failure_kind == FailureKind::Silent
        && let Some((failed_servers, time)) =
            detector.failed_leader_unit.lock().take_if(|(servers, _)| servers.contains(&suspect))
        && time.elapsed() < RESPONSE_TIMEOUT_MIN + detector.delays.get_response_timeout(Some(server))
    {
        return failed_servers;
    }
    let (units, report) = (detector.delays.get_units(&map), (server, failure_kind));
    let mut confirmation =
        Confirmation::new(&map, units, own_server, report, reported_unresponsive_time, &mut rand::rng());
    let (token, mut probes) = (detector.confirmation_token.clone(), ProbeSet::new(node, &map));
    let (mut refusal, mut is_refused) = (std::pin::pin!(wait_for_refusal(address)), false);
    loop {
        let heartbeat_age = detector.heartbeat_times.lock().get(&server).map(Instant::elapsed);
        let evidence =
            ConfirmationEvidence { confirmation_count: Arc::strong_count(&token) - 1, heartbeat_age, is_refused };
        let step = probes.run_step(|context| confirmation.poll_step(evidence, context));
        for witness in confirmation.take_new_suspects() {
            suspect_address(node, &map.servers[witness.0 as usize].address);
        }
        match step {
            ProbeStep::Wait(duration) => tokio::select! {
                biased;
                () = probes.wait_for_next_step(duration) => {}
                () = &mut refusal, if !is_refused => is_refused = true,
            },
            ProbeStep::Done(failed_servers) => {
                // The map may have a later instance than the reported one.
                let get_instance = |failed| if failed == server { Some(suspect) } else { map.get_instance(failed) };
                return failed_servers.into_iter().filter_map(get_instance).collect();
            }
        }
    }
}
