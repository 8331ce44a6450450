//! Failure detection.
//!
//! Each server pings its successor in id order and a random server in turn. A missed ping, or a report from a client
//! or a group, starts an investigation with more pings, indirect pings and TCP connects. Its finding goes to the pool
//! service's leader, which checks it again before the map changes. See `journal/failure-detection.md`.

mod congestion;
mod disk;
mod investigation;
mod timer;

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use epochstore_protocol::{MapVersion, PoolMap, Result, ServerId, ServerInstance};
use parking_lot::Mutex;
use rand::seq::{IndexedRandom, IteratorRandom};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use congestion::Congestion;
pub(crate) use disk::measure_disk;
use investigation::SchedulingDelay;
pub(crate) use investigation::{examine_link, examine_server, is_reachable_through, is_serving_requests};
use timer::KernelTimer;

use crate::datagram::{Body, Probe, send_to_all};
use crate::leader_call::call_leader;
use crate::message::LeaderRequest;
use crate::node::Node;

const PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// A voter probes the leader once per this many intervals, in case the leader's predecessor is cut off with it.
const LEADER_PROBE_TICK_COUNT: u64 = 8;
/// How long a server must answer nobody before it is reported, on a host that is not overloaded.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(1100);
/// For this long after its own start, a server does not suspect the instances from before: the whole pool may be
/// starting, and they are about to be replaced.
const STARTUP_GRACE_PERIOD: Duration = Duration::from_secs(3);
/// The count of servers that relay indirect pings, beside the leader.
const RELAY_COUNT: usize = 2;
/// The minimum time between two service checks of one suspect, or between two reports of one finding.
const REPEAT_DELAY: Duration = Duration::from_millis(500);
/// More simultaneous suspects than this in a busy pool are a sign of saturation.
const PLAUSIBLE_SUSPECT_COUNT_MAX: usize = 2;
/// Times the highest load factor, this still ends within the timeout of a report.
const SECOND_CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(300);

/// Why a server should be marked `Down`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Finding {
    /// Its host refuses connections.
    Crashed,
    /// It answers neither direct nor indirect pings.
    Silent,
    /// It answers only indirect pings.
    Unreachable,
    /// It answers pings, but no requests.
    NotServing,
    /// Its disk makes no progress, while those of its peers do.
    DiskHung,
}

/// The kinds of work on one suspect, each of which runs at most once at a time.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Check {
    Liveness,
    Service,
    Disk,
}

impl Check {
    /// The bounds are separate, so that slow service checks cannot delay the detection of a crash.
    fn get_concurrency_max(self, slowdown: u32) -> usize {
        match self {
            Self::Liveness => 64 / slowdown as usize,
            Self::Service | Self::Disk => 4,
        }
    }
}

#[derive(Default)]
pub(crate) struct Detector {
    scheduling_delay: SchedulingDelay,
    pub congestion: Congestion,
    running_checks: Mutex<HashSet<(Check, ServerInstance)>>,
    /// A member of the pool that is not among the seeds.
    contact: Mutex<Option<String>>,
    /// Held during a disk measurement.
    disk_measurement: tokio::sync::Mutex<()>,
}

impl Detector {
    fn get_slowdown(&self) -> u32 {
        self.congestion.get_slowdown(Instant::now())
    }

    pub fn set_contact(&self, address: String) {
        *self.contact.lock() = Some(address);
    }
}

/// Returns the fraction of a value that is left after `age`.
fn compute_decay_factor(age: Duration, half_life: Duration) -> f64 {
    0.5_f64.powf(age.div_duration_f64(half_life))
}

pub(crate) async fn probe_servers(node: Arc<Node>) -> Result<()> {
    let start_time = Instant::now();
    let stored_version = node.view.get_versions().map;
    let timer = KernelTimer::new()?;
    for tick in 0_u64.. {
        let (map, instance) = (node.view.get_map(), node.view.get_instance());
        let mut targets = Vec::new();
        if let Some(map) = &map {
            let own_server = instance.map(|instance| instance.server).filter(|_| tick % 2 == 0);
            targets.extend(choose_target(&node, map, own_server));
            // The voters watch the leader, because they can replace it sooner than Raft's election timeout does.
            let is_due = tick % LEADER_PROBE_TICK_COUNT == 0 && node.voter.get_voter().is_some();
            let leader = node.view.get_leader().filter(|_| is_due);
            targets.extend(leader.and_then(|leader| Some(map.find_server(&leader.address)?.0)));
        }
        let entries = targets.iter().filter_map(|&server| Some((server, map.as_ref()?.get_server(server)?)));
        let probes = entries.filter(|(_, entry)| entry.address != node.get_address()).map(|(server, entry)| {
            let probe = Probe::new(&node);
            probe.send_ping(&entry.address);
            (ServerInstance { server, incarnation: entry.incarnation }, entry.changed_version, probe)
        });
        let probes: Vec<_> = probes.collect();
        match instance {
            Some(instance) => disk::check_stall(&node, instance),
            None => ping_seeds(&node),
        }
        node.detector.scheduling_delay.measure_sleep(PROBE_INTERVAL, timer.sleep(PROBE_INTERVAL)).await?;

        let is_starting = start_time.elapsed() < STARTUP_GRACE_PERIOD;
        let exempt_version = if is_starting { stored_version } else { MapVersion::default() };
        for (suspect, changed_version, probe) in probes {
            if probe.get_acknowledgment_count() == 0 && changed_version > exempt_version {
                start_investigation(&node, suspect);
                // This server's map may be so old that it lists no live server.
                ping_seeds(&node);
            }
        }
    }
    Ok(())
}

/// Returns the first reachable server after `predecessor` that is not under investigation, or a random one.
fn choose_target(node: &Node, map: &PoolMap, predecessor: Option<ServerId>) -> Option<ServerId> {
    let server_count = map.servers.len() as u32;
    let first = predecessor.map_or_else(|| rand::random_range(0..server_count.max(1)), |server| server.0 + 1);
    let running_checks = node.detector.running_checks.lock();
    (0..server_count).map(|offset| ServerId((first + offset) % server_count)).find(|&server| {
        let entry = &map.servers[server.0 as usize];
        let instance = ServerInstance { server, incarnation: entry.incarnation };
        entry.is_reachable() && !running_checks.contains(&(Check::Liveness, instance))
    })
}

/// The acknowledgments name the leader.
fn ping_seeds(node: &Arc<Node>) {
    let seeds = node.options.seeds.choose_multiple(&mut rand::rng(), 2);
    let contact = node.detector.contact.lock().clone();
    send_to_all(node, seeds.chain(&contact).map(String::as_str), Body::Ping { nonce: 0, origin: None });
}

/// Answers `ReportUnreachable`.
pub(crate) fn handle_report(node: &Arc<Node>, suspect: ServerInstance, is_refused: bool) {
    start_investigation(node, suspect);
    if !is_refused {
        start_check(node, Check::Service, suspect, |node, address| async move {
            // A server that answers no ping is left to the liveness check, which ends sooner.
            let is_alive = examine_server(&node, &address, SILENCE_TIMEOUT, &[]).await.is_none();
            if is_alive && !is_serving_requests(&node, &address).await {
                return Some(Finding::NotServing);
            }
            sleep(REPEAT_DELAY).await;
            None
        });
    }
}

pub(crate) fn suspect_address(node: &Arc<Node>, address: &str) {
    if let Some(suspect) = node.view.get_map().and_then(|map| map.get_instance(map.find_server(address)?.0)) {
        start_investigation(node, suspect);
    }
}

pub(crate) fn start_investigation(node: &Arc<Node>, suspect: ServerInstance) {
    start_check(node, Check::Liveness, suspect, move |node, address| async move {
        let finding = examine_server(&node, &address, SILENCE_TIMEOUT, &choose_relays(&node, &address)).await?;
        if finding != Finding::Unreachable
            && let Some((leader, map)) = node.view.get_leader().zip(node.view.get_map())
            && leader.address == address
        {
            // A voter tells the others too, because it may have been replaced without knowing it.
            let voters = leader.voters.iter().filter_map(|&server| map.get_server(server));
            send_to_all(&node, voters.map(|entry| entry.address.as_str()), Body::Suspicion(suspect));
            node.voter.get_voter().inspect(|voter| voter.suspect_leader(leader.leadership));
        }
        Some(finding)
    });
}

/// Returns whether the leader can trust its own short test of a silent server, one of `suspect_count`. With signs of
/// saturation it tests again for longer, with relays whose answers show that its own link works.
pub(crate) async fn confirm_silence(node: &Arc<Node>, address: &str, suspect_count: usize) -> bool {
    let (load_factor, slowdown) =
        (node.detector.congestion.get_load_factor().get_value(), node.detector.get_slowdown());
    if slowdown == 1 && (load_factor == 1 || suspect_count <= PLAUSIBLE_SUSPECT_COUNT_MAX) {
        return true;
    }
    // `examine_server` multiplies by the slowdown.
    let timeout = SECOND_CONFIRMATION_TIMEOUT * load_factor / slowdown;
    let finding = examine_server(node, address, timeout, &choose_relays(node, address)).await;
    matches!(finding, Some(Finding::Silent | Finding::Crashed))
}

/// The leader is a relay, so a server that it reaches is never reported as silent. In a saturated network it is not,
/// because the investigations of all servers together would saturate its link.
fn choose_relays(node: &Node, suspect: &str) -> Vec<String> {
    let mut relays = choose_peers(node, RELAY_COUNT + 1);
    relays.retain(|relay| relay != suspect);
    relays.truncate(RELAY_COUNT);
    let leader = node.view.get_leader().map(|leader| leader.address).filter(|_| node.detector.get_slowdown() == 1);
    relays
        .extend(leader.filter(|leader| leader != suspect && leader != node.get_address() && !relays.contains(leader)));
    relays
}

/// Returns the addresses of up to `count` other reachable servers, at random.
fn choose_peers(node: &Node, count: usize) -> Vec<String> {
    let map = node.view.get_map();
    let entries = map.iter().flat_map(|map| &map.servers);
    let peers = entries.filter(|entry| entry.is_reachable() && entry.address != node.get_address());
    peers.choose_multiple(&mut rand::rng(), count).into_iter().map(|entry| entry.address.clone()).collect()
}

/// Runs a check in the background, unless the same one is running or the map has dealt with the suspect, and reports
/// its finding to the leader. A server that is `Down` itself reports nobody.
fn start_check<Task: Future<Output = Option<Finding>> + Send + 'static>(
    node: &Arc<Node>,
    check: Check,
    suspect: ServerInstance,
    create_task: impl FnOnce(Arc<Node>, String) -> Task,
) {
    let reporter = node.view.get_instance().filter(|&instance| node.view.get_reachable_address(instance).is_some());
    let Some((reporter, address)) = reporter.zip(node.view.get_reachable_address(suspect)) else { return };
    let mut running_checks = node.detector.running_checks.lock();
    let running_count = running_checks.iter().filter(|(kind, _)| *kind == check).count();
    if running_count >= check.get_concurrency_max(node.detector.get_slowdown())
        || !running_checks.insert((check, suspect))
    {
        return;
    }
    let task = create_task(node.clone(), address);
    let node = node.clone();
    tokio::spawn(async move {
        if let Some(finding) = task.await
            && node.view.get_reachable_address(suspect).is_some()
        {
            tracing::info!(server = %suspect.server, ?finding, "reporting a server");
            if let Err(error) = call_leader::<()>(&node, LeaderRequest::Report { reporter, suspect, finding }).await {
                tracing::warn!(server = %suspect.server, %error, "cannot report a server");
            }
            if finding != Finding::Unreachable {
                sleep(REPEAT_DELAY).await;
            }
        }
        node.detector.running_checks.lock().remove(&(check, suspect));
    });
}
