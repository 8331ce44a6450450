//! Reports of failures, and the check that their receiver makes before it acts.
//!
//! A report is a datagram that is repeated briefly. Unlike a request, it waits for no handshake and no retransmission,
//! and cannot arrive long after the partition that caused it has healed.

use std::sync::Arc;
use std::time::Duration;

use epochstore_membership::{
    RESPONSE_TIMEOUT_MIN, compute_confirmation_timeout, compute_extension, compute_sibling_timeout,
};
use epochstore_protocol::{ServerId, ServerInstance};
use futures::future::join_all;
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::investigation::{ping_until_answered, record_answer, wait_for_refusal};
use super::{Check, FailureKind, start_check, suspect_address};
use crate::datagram::{Body, Probe, send_to_all};
use crate::node::Node;

const REPORT_COUNT_MAX: u32 = 8;
const REPORT_INTERVAL: Duration = Duration::from_millis(100);
/// The witnesses are the servers within this distance of the suspect's id, which often share its link, and random ones.
const NEIGHBOUR_DISTANCE_MAX: u32 = 3;
const RANDOM_WITNESS_COUNT: usize = 8;
/// More concurrent confirmations share the ping rate of this many. They are all extended, so each suspect still gets as many
/// pings as in one response timeout.
const FULL_RATE_CONFIRMATION_COUNT: u32 = 16;
const PING_STRIDE_MAX: u32 = 5;
/// More silent siblings of a suspect share the ping rate of this many, and each gets half as many pings in total.
const FULL_RATE_SIBLING_COUNT: usize = 32;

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

pub(crate) fn receive_report(node: &Arc<Node>, report: Report) {
    let Some(voter) = node.voter.get_voter() else { return };
    if let Some(leader) = voter.get_leader() {
        return leader.handle_report(node, report);
    }
    let suspect_address = node.view.get_reachable_address(report.suspect);
    if let Some(leader) = node.view.get_leader().filter(|leader| Some(&leader.address) == suspect_address.as_ref()) {
        start_check(node, Check::Leadership, report.suspect, |node, address| async move {
            let Report { suspect, failure_kind, .. } = report;
            let unresponsive_time = report.get_unresponsive_time();
            let is_failed = match failure_kind {
                FailureKind::Flapping => true,
                FailureKind::Silent => {
                    let failed_servers = confirm_unit_failure(&node, suspect, &address, unresponsive_time).await;
                    let is_failed = !failed_servers.is_empty();
                    *node.detector.failed_leader_unit.lock() = Some((failed_servers, Instant::now()));
                    is_failed
                }
                _ => confirm_failure(&node, suspect, &address, unresponsive_time).await,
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

/// Returns whether a server that has been silent for `reported_unresponsive_time` refuses connections or stays silent.
pub(crate) async fn confirm_failure(
    node: &Arc<Node>,
    suspect: ServerInstance,
    address: &str,
    reported_unresponsive_time: Duration,
) -> bool {
    let server = suspect.server;
    let (probe, witnesses) = (Probe::new(node), choose_witnesses(node, server));
    let mut relays = witnesses.iter().cycle();
    let answer = ping_until_answered(node, Some(server), &probe, |interval_index| {
        if interval_index.is_multiple_of(get_ping_stride(node)) {
            probe.send_ping(address);
            relays.next().inspect(|(_, relay)| probe.send_indirect_ping(relay, address));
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

fn get_ping_stride(node: &Node) -> u32 {
    let confirmation_count = Arc::strong_count(&node.detector.confirmation_token) as u32;
    confirmation_count.div_ceil(FULL_RATE_CONFIRMATION_COUNT).min(PING_STRIDE_MAX)
}

/// Like [`confirm_failure`], but also tests the other servers of the suspect's failure unit, so that a silent rack costs one
/// confirmation and one map version. Returns the failed servers.
pub(crate) async fn confirm_unit_failure(
    node: &Arc<Node>,
    suspect: ServerInstance,
    address: &str,
    reported_unresponsive_time: Duration,
) -> Vec<ServerInstance> {
    let (Some(map), delays) = (node.view.get_map(), &node.detector.delays) else { return Vec::new() };
    // A new leader need not repeat the confirmation that led to its election.
    if let Some((failed_servers, time)) =
        node.detector.failed_leader_unit.lock().take_if(|(servers, _)| servers.contains(&suspect))
        && time.elapsed() < RESPONSE_TIMEOUT_MIN + delays.get_response_timeout(Some(suspect.server))
    {
        return failed_servers;
    }
    let siblings = delays.get_units(&map).list_siblings(&map, suspect.server);
    let probes = Vec::from_iter(siblings.into_iter().filter_map(|sibling| {
        Some((map.get_instance(sibling)?, map.get_server(sibling)?.address.as_str(), Probe::new(node)))
    }));
    let iter_unanswered = || probes.iter().filter(|(.., probe)| probe.get_acknowledgment_count() == 0);
    let get_stride = || iter_unanswered().count().div_ceil(FULL_RATE_SIBLING_COUNT).max(1);
    let ping_siblings = async {
        let witnesses = choose_witnesses(node, suspect.server);
        for interval_index in 0.. {
            let stride = get_stride();
            for (index, (_, address, probe)) in
                iter_unanswered().enumerate().skip(interval_index % stride).step_by(stride)
            {
                probe.send_ping(address);
                let relay =
                    witnesses.get((index + interval_index) % witnesses.len().max(1)).filter(|_| interval_index > 0);
                relay.inspect(|(_, relay)| probe.send_indirect_ping(relay, address));
            }
            sleep(delays.get_ping_interval(Some(suspect.server))).await;
        }
    };
    let compute_duration = |timeout| {
        compute_sibling_timeout(timeout, iter_unanswered().count(), probes.len()) * get_stride().div_ceil(2) as u32
    };
    let wait_for_siblings = async {
        tokio::select! {
            _ = join_all(probes.iter().map(|(.., probe)| probe.wait_for_acknowledgment())) => {}
            () = delays.wait_for_timeout(Some(suspect.server), compute_duration) => {}
        }
        Ok(())
    };
    let confirmation =
        async { confirm_failure(node, suspect, address, reported_unresponsive_time).await.then_some(()).ok_or(()) };
    tokio::select! {
        () = ping_siblings => unreachable!("the pings do not end"),
        result = futures::future::try_join(confirmation, wait_for_siblings) => match result {
            Ok(_) => iter_unanswered().map(|(sibling, ..)| *sibling).chain([suspect]).collect(),
            Err(()) => Vec::new(),
        },
    }
}

/// Waits for as long as `server` may still answer. Returns whether witnesses answered at the end, which shows that this
/// server's own link works.
async fn wait_for_confirmation(
    node: &Arc<Node>,
    server: ServerId,
    witnesses: &[(ServerId, String)],
    reported_unresponsive_time: Duration,
) -> bool {
    let (delays, confirmation) = (&node.detector.delays, node.detector.confirmation_token.clone());
    // The reporter's timeout may have been shorter than this server's.
    let compute_remainder =
        |timeout: Duration| timeout.saturating_sub(reported_unresponsive_time) + compute_confirmation_timeout(timeout);
    let mut silent_witnesses = list_silent_witnesses(node, server, witnesses, compute_remainder).await;

    let silent_servers = silent_witnesses.iter().map(|(witness, _)| *witness).chain([server]);
    let silent_unit_count = node.view.get_map().map_or(0, |map| delays.get_units(&map).count_units(silent_servers));
    let silent_unit_count = silent_unit_count.max(Arc::strong_count(&confirmation) - 1);
    let heartbeat_age = node.detector.heartbeat_times.lock().get(&server).map(Instant::elapsed);
    let is_sending = heartbeat_age.is_some_and(|age| age < delays.get_response_timeout(Some(server)));
    // Their predecessors, which would probe them, may be silent too.
    silent_witnesses.iter().for_each(|(_, witness)| suspect_address(node, witness));
    if !compute_extension(RESPONSE_TIMEOUT_MIN, silent_unit_count, is_sending).is_zero() {
        delays
            .wait_for_timeout(Some(server), |timeout| compute_extension(timeout, silent_unit_count, is_sending))
            .await;
        silent_witnesses = list_silent_witnesses(node, server, witnesses, compute_confirmation_timeout).await;
    }
    witnesses.is_empty() || silent_witnesses.len() < witnesses.len()
}

/// Pings each witness until it answers, for `compute_duration` of the response timeout of `server`.
async fn list_silent_witnesses<'a>(
    node: &Arc<Node>,
    server: ServerId,
    witnesses: &'a [(ServerId, String)],
    compute_duration: impl Fn(Duration) -> Duration,
) -> Vec<&'a (ServerId, String)> {
    let probes = Vec::from_iter(witnesses.iter().map(|witness| (witness, Probe::new(node))));
    let iter_unanswered = || probes.iter().filter(|(_, probe)| probe.get_acknowledgment_count() == 0);
    let mut deadline = std::pin::pin!(node.detector.delays.wait_for_timeout(Some(server), compute_duration));
    loop {
        iter_unanswered().for_each(|((_, witness), probe)| probe.send_ping(witness));
        let interval = node.detector.delays.get_ping_interval(Some(server)) * get_ping_stride(node);
        if timeout(interval, &mut deadline).await.is_ok() {
            return iter_unanswered().map(|(witness, _)| *witness).collect();
        }
    }
}

/// The siblings of `suspect` are no witnesses, because they may have failed with it.
fn choose_witnesses(node: &Node, suspect: ServerId) -> Vec<(ServerId, String)> {
    let Some(map) = node.view.get_map() else { return Vec::new() };
    let units = node.detector.delays.get_units(&map);
    let iter_candidates = || {
        map.iter_servers().filter(|(server, entry)| {
            entry.is_reachable()
                && units.get_unit(*server) != units.get_unit(suspect)
                && entry.address != node.get_address()
        })
    };
    let is_neighbour = |server: ServerId| server.0.abs_diff(suspect.0) <= NEIGHBOUR_DISTANCE_MAX;
    let distant = iter_candidates().filter(|(server, _)| !is_neighbour(*server));
    let mut witnesses = distant.choose_multiple(&mut rand::rng(), RANDOM_WITNESS_COUNT);
    witnesses.extend(iter_candidates().filter(|(server, _)| is_neighbour(*server)));
    witnesses.into_iter().map(|(server, entry)| (server, entry.address.clone())).collect()
}
