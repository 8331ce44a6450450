//! The sockets and timers of failure detection. The `membership` crate has its decisions.
//!
//! Each server pings its successor in id order, and less often a random server. A late ping, or a report from a client
//! or a group, starts an investigation with more pings, indirect pings and TCP connects. Its result goes to the pool
//! service's leader, which checks it again before the map changes. A late ping also makes the server measure
//! the outages of its own link, and a very late one makes the voters measure the suspect. See `journal/failure-detection.md`.

mod delays;
mod disk;
mod investigation;
mod large_packets;
mod late_answers;
mod lateness;
mod outages;
mod probe_set;
mod reports;

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use epochstore_membership::{
    FailureKind, LatenessMonitor, OutageMonitor, PROBE_TIMEOUT, RANDOM_PROBE_TICK_COUNT, choose_probe_target,
    draw_probe_interval, is_investigator,
};
use epochstore_protocol::{Incarnation, MapVersion, PoolMap, Result, ServerId, ServerInstance};
use epochstore_transport::KernelTimer;
use futures::future::join_all;
use parking_lot::Mutex;
use rand::seq::{IndexedRandom, IteratorRandom};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use delays::Delays;
pub(crate) use disk::measure_disk;
use investigation::investigate_server;
pub(crate) use investigation::{
    examine_link, is_answering_pings, is_answering_within, is_reachable_through, is_serving_requests,
};
pub(crate) use large_packets::{PaddedPing, answer_padded_ping, is_dropping_large_packets, start_large_packet_check};
pub(crate) use late_answers::{find_down_address, is_answering_only_late, receive_own_report, repeat_pings};
pub(crate) use lateness::{monitor_lateness, record_round_acknowledgment};
pub(crate) use outages::{handle_outage_message, monitor_outages};
pub(crate) use reports::{Report, confirm_failure, receive_heartbeat, receive_report};

use crate::datagram::{Body, Probe, send_to_all};
use crate::format::has_pool_state;
use crate::node::Node;

/// A voter probes the leader once per this many intervals, in case the leader's predecessor is cut off with it.
const LEADER_PROBE_TICK_COUNT: u64 = 8;
/// For this long after its own start, a server does not suspect the instances from before: the whole pool may be
/// starting, and they are about to be replaced.
const STARTUP_GRACE_PERIOD: Duration = Duration::from_secs(3);
/// A server without state forgets a leader hint that is not repeated within this time.
const LEADER_HINT_LIFETIME: Duration = Duration::from_secs(3);
/// A confirmation pings for longer than this, so a running server has an answer within it.
const LATE_ANSWER_LIFETIME: Duration = Duration::from_secs(3);
/// The minimum time between two service checks of one suspect.
const REPEAT_DELAY: Duration = Duration::from_millis(500);
/// In a congested pool most suspects are only late, and their checks would sustain the congestion. Reports and random probes
/// then start none while this many run. The successor and the leader are always probed.
const CONGESTED_CHECK_COUNT_MAX: usize = 2;

/// The kinds of work on one suspect, each of which runs at most once at a time.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Check {
    Liveness,
    /// A voter's confirmation that the leader has failed.
    Leadership,
    Service,
    LargePackets,
    Disk,
}

impl Check {
    /// The bounds are separate, so that slow service checks cannot delay the detection of a crash.
    fn get_concurrency_max(self) -> usize {
        match self {
            Self::Liveness => 32,
            Self::LargePackets => 8,
            Self::Leadership | Self::Service | Self::Disk => 4,
        }
    }
}

#[derive(Default)]
pub(crate) struct Detector {
    pub delays: Delays,
    outages: Mutex<OutageMonitor>,
    outage_wakeup: Notify,
    lateness: Mutex<LatenessMonitor>,
    lateness_wakeup: Notify,
    /// When each server last sent a `Heartbeat` to this one.
    heartbeat_times: Mutex<HashMap<ServerId, Instant>>,
    /// When each address last answered this voter's round, or a probe that had ended.
    late_answer_times: Mutex<HashMap<String, Instant>>,
    /// Each running confirmation of a failure holds a clone.
    confirmation_token: Arc<()>,
    /// The last leader whose silence this voter has confirmed, with its silent siblings, and when.
    failed_leader_unit: Mutex<Option<(Vec<ServerInstance>, Instant)>>,
    running_checks: Mutex<HashSet<(Check, ServerInstance)>>,
    /// When a datagram last named a leader.
    leader_hint_time: Mutex<Option<Instant>>,
    /// A member of the pool that is not among the seeds.
    contact: Mutex<Option<String>>,
    /// Held during a disk measurement.
    disk_measurement: tokio::sync::Mutex<()>,
}

impl Detector {
    /// Returns whether this server may ask for readmission.
    pub fn is_link_stable(&self) -> bool {
        self.outages.lock().is_link_stable(self.delays.get_time())
    }

    /// Returns whether answers from `address` still arrive, however late they are.
    pub fn is_answering_late(&self, address: &str) -> bool {
        self.late_answer_times.lock().get(address).is_some_and(|time| time.elapsed() < LATE_ANSWER_LIFETIME)
    }

    fn is_check_budget_exhausted(&self) -> bool {
        self.delays.is_pool_congested() && self.running_checks.lock().len() >= CONGESTED_CHECK_COUNT_MAX
    }

    pub fn record_leader_hint(&self) {
        *self.leader_hint_time.lock() = Some(Instant::now());
    }

    pub fn set_contact(&self, address: String) {
        *self.contact.lock() = Some(address);
    }
}

pub(crate) async fn probe_servers(node: Arc<Node>) -> Result<()> {
    node.spawn_critical_task(late_answers::keep_late_servers(node.clone()));
    let start_time = Instant::now();
    let stored_version = node.view.get_versions().map;
    let mut timer = KernelTimer::create_timer();
    for tick in 0_u64.. {
        let (map, instance) = (node.view.get_map(), node.view.get_instance());
        let hint_time = *node.detector.leader_hint_time.lock();
        if !has_pool_state(&node) && hint_time.is_some_and(|time| time.elapsed() > LEADER_HINT_LIFETIME) {
            node.view.forget_leader();
        }
        let mut targets = Vec::new();
        if let Some(map) = &map {
            // The timeouts follow an extension of the pool.
            node.detector.delays.get_units(map);
            targets.extend(choose_target(&node, map, instance.map(|instance| instance.server)));
            if tick % RANDOM_PROBE_TICK_COUNT == 0 && !node.detector.is_check_budget_exhausted() {
                targets.extend(choose_target(&node, map, None));
            }
            // The voters watch the leader, because they can replace it sooner than Raft's election timeout does.
            let is_due = tick % LEADER_PROBE_TICK_COUNT == 0 && node.voter.get_voter().is_some();
            let leader = node.view.get_leader().filter(|_| is_due);
            targets.extend(leader.and_then(|leader| Some(map.find_server(&leader.address)?.0)));
        }
        let is_starting = start_time.elapsed() < STARTUP_GRACE_PERIOD;
        let exempt_version = if is_starting { stored_version } else { MapVersion::default() };
        let entries = targets.iter().filter_map(|&server| Some((server, map.as_ref()?.get_server(server)?)));
        let probes = entries.filter(|(_, entry)| entry.address != node.get_address()).map(|(server, entry)| {
            let probe = Probe::new(&node);
            probe.send_ping(&entry.address);
            (ServerInstance { server, incarnation: entry.incarnation }, entry.changed_version, probe)
        });
        let probes: Vec<_> = probes.filter(|(_, changed_version, _)| *changed_version > exempt_version).collect();
        match instance {
            Some(instance) => disk::check_stall(&node, instance),
            None => ping_seeds(&node),
        }
        let investigate_late_probes = join_all(probes.iter().map(async |(suspect, _, probe)| {
            if timeout(PROBE_TIMEOUT, probe.wait_for_acknowledgment()).await.is_err() {
                outages::record_late_probe(&node);
                start_investigation(&node, *suspect, PROBE_TIMEOUT);
            }
        }));
        let interval = draw_probe_interval(&mut rand::rng());
        let interval = node.detector.delays.measure_sleep(interval, timer.sleep_until(Instant::now() + interval));
        tokio::join!(interval, investigate_late_probes);

        if probes.iter().any(|(_, _, probe)| probe.get_acknowledgment_count() == 0) {
            node.speed.extend_activity();
            instance.inspect(|instance| reports::send_heartbeat(&node, instance.server));
            // This server's map may be so old that it lists no live server.
            ping_seeds(&node);
        }
    }
    Ok(())
}

fn choose_target(node: &Node, map: &PoolMap, predecessor: Option<ServerId>) -> Option<ServerId> {
    let running_checks = node.detector.running_checks.lock();
    let is_investigated =
        |server| map.get_instance(server).is_some_and(|suspect| running_checks.contains(&(Check::Liveness, suspect)));
    choose_probe_target(map, predecessor, is_investigated, &mut rand::rng())
}

/// The acknowledgments name the leader.
fn ping_seeds(node: &Arc<Node>) {
    let seeds = node.options.seeds.choose_multiple(&mut rand::rng(), 2);
    let contact = node.detector.contact.lock().clone();
    send_to_all(node, seeds.chain(&contact).map(String::as_str), Body::LeaderQuery);
}

/// Answers `ReportUnreachable`.
pub(crate) fn handle_report(node: &Arc<Node>, suspect: ServerInstance, is_refused: bool) {
    let own_entry = node.view.get_map().zip(node.view.get_instance());
    if !is_refused && own_entry.is_some_and(|(map, own)| !is_investigator(&map, own.server, suspect.server)) {
        return;
    }
    if node.detector.is_check_budget_exhausted() {
        return;
    }
    start_investigation(node, suspect, Duration::ZERO);
    if !is_refused {
        start_service_check(node, suspect);
        // A congested pool discards its finding.
        if !node.detector.delays.is_pool_congested() {
            start_large_packet_check(node, suspect);
        }
    }
}

/// Suspects the map's instance at `address` if a process that is not that instance has answered a ping. The process may be
/// about to register, for which the service checks of this server and of the leader leave it time.
pub(crate) fn check_incarnation(node: &Arc<Node>, address: &str, incarnation: Option<Incarnation>) {
    if let Some(suspect) = find_instance(node, address).filter(|instance| incarnation < Some(instance.incarnation)) {
        start_service_check(node, suspect);
    }
}

fn start_service_check(node: &Arc<Node>, suspect: ServerInstance) {
    start_check(node, Check::Service, suspect, |node, address| async move {
        // A server that answers no ping is left to the liveness check, which ends sooner.
        if is_answering_pings(&node, &address).await && !is_serving_requests(&node, &address).await {
            return Some(FailureKind::NotServing);
        }
        sleep(REPEAT_DELAY).await;
        None
    });
}

fn find_instance(node: &Node, address: &str) -> Option<ServerInstance> {
    let map = node.view.get_map()?;
    map.get_instance(map.find_server(address)?.0)
}

pub(crate) fn suspect_address(node: &Arc<Node>, address: &str) {
    if let Some(suspect) = find_instance(node, address) {
        start_investigation(node, suspect, Duration::ZERO);
    }
}

fn start_investigation(node: &Arc<Node>, suspect: ServerInstance, prior_unresponsive_time: Duration) {
    start_check(node, Check::Liveness, suspect, move |node, address| async move {
        let (sender, failure_kind) = tokio::sync::oneshot::channel();
        tokio::spawn(investigate_server(node, suspect, address, prior_unresponsive_time, sender));
        failure_kind.await.ok().flatten()
    });
}

/// Returns the addresses of up to `count` other reachable servers, at random.
fn choose_peers(node: &Node, count: usize) -> Vec<String> {
    let map = node.view.get_map();
    let entries = map.iter().flat_map(|map| &map.servers);
    let peers = entries.filter(|entry| entry.is_reachable() && entry.address != node.get_address());
    peers.choose_multiple(&mut rand::rng(), count).into_iter().map(|entry| entry.address.clone()).collect()
}

/// Runs a check in the background, unless the same one is running or the map has dealt with the suspect, and reports
/// its result to the leader. A server that is `Down` itself reports nobody.
fn start_check<Task: Future<Output = Option<FailureKind>> + Send + 'static>(
    node: &Arc<Node>,
    check: Check,
    suspect: ServerInstance,
    create_task: impl FnOnce(Arc<Node>, String) -> Task,
) {
    let reporter = node.view.get_instance().filter(|&instance| node.view.get_reachable_address(instance).is_some());
    let Some((reporter, address)) = reporter.zip(node.view.get_reachable_address(suspect)) else { return };
    let mut running_checks = node.detector.running_checks.lock();
    let running_count = running_checks.iter().filter(|(kind, _)| *kind == check).count();
    if running_count >= check.get_concurrency_max() || !running_checks.insert((check, suspect)) {
        return;
    }
    let task = create_task(node.clone(), address);
    let node = node.clone();
    tokio::spawn(async move {
        if let Some(failure_kind) = task.await {
            reports::send_reports(&node, reporter, suspect, failure_kind).await;
        }
        node.detector.running_checks.lock().remove(&(check, suspect));
    });
}
