//! Finds out whether this server, or one of its devices, is far slower than its peers. See `journal/slow-members.md`.
//!
//! While a server has load, it probes random peers, whose answers summarize their own measurements. With lasting
//! evidence it asks the pool service's leader to mark it slow, until a probing load shows that it has recovered.
//! Probes and requests are datagrams, because TCP takes seconds on a lossy link.

mod congestion;
mod judge;
mod quartiles;
mod rates;
mod recovery;
#[cfg(test)]
mod tests;
mod trains;

use std::collections::BTreeMap;
use std::os::fd::AsRawFd;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use epochstore_protocol::{DeviceCounters, MapVersion, Result, ServerId, SlowCause, SlowEvidence, TransferCounters};
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use rustix::time::{ClockId, Timespec, clock_gettime};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use self::judge::{Judge, Summary};
pub(crate) use self::recovery::{LoadRequest, handle_load_request};
use self::recovery::{RelapseHistory, load_link, request_link_load, wait_for_recovery};
use crate::datagram::{Body, send_datagram};
use crate::node::Node;

/// The intervals between samples on a loaded server, and on one with a suspicion. Each varies by a third.
const SAMPLE_INTERVALS: [Duration; 2] = [Duration::from_millis(150), Duration::from_millis(80)];
/// For how long a server keeps probing after its last load.
const ACTIVITY_DURATION: Duration = Duration::from_secs(2);
/// The interval between requests to the leader, once the map has the server as slow or returning.
const REPORT_INTERVAL: Duration = Duration::from_millis(300);
/// Bounds the traffic that suspicions cause.
const LINK_TEST_INTERVAL: Duration = Duration::from_millis(1200);
/// The `ioctl` that returns when the kernel received a socket's last datagram.
const SIOCGSTAMPNS: libc::Ioctl = 0x8907;

/// The totals of a server's link and devices.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ServerCounters {
    /// The payloads that it has received.
    pub received: TransferCounters,
    /// The payloads that it has sent.
    pub sent: TransferCounters,
    /// Its active devices.
    pub devices: Vec<DeviceCounters>,
    /// Equal for servers that share the file system of their first device.
    pub file_system: u64,
}

/// The data plane of a server, as far as its speed is concerned.
pub trait SpeedSource: Send + Sync {
    /// Returns the current totals. It must not block.
    fn get_counters(&self) -> ServerCounters;
    /// Returns evidence while the server lacks the space for its share. It must not block.
    fn find_space_shortage(&self) -> Option<SlowEvidence>;
    /// Steers new fragments away from a device, or back to it.
    fn set_device_slow(&self, device_index: usize, is_slow: bool);
    /// Repeats the operation that `cause` concerns until `on_transfer`, which gets the length of each, returns false.
    fn run_probing_load(
        &self,
        device_index: usize,
        cause: SlowCause,
        on_transfer: &mut dyn FnMut(usize) -> bool,
    ) -> Result<()>;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum SpeedMessage {
    /// One probe of a train. If `has_suspicion`, the receiver measures itself too, even without load.
    Probe { train_id: u64, index: u8, has_suspicion: bool },
    /// Answers a `Probe` that waited for `hold_duration` in the socket.
    Answer { train_id: u64, index: u8, hold_duration: Duration, summary: Box<Summary> },
    /// Asks the receiver for a probing load on the sender's link, towards the sender if `is_upload`.
    LoadLink { is_upload: bool },
    /// Asks the leader to change the sender's entry, if that is still the one of `changed_version`.
    Report { server: ServerId, changed_version: MapVersion, cause: Option<SlowCause> },
}

pub(crate) struct SpeedMonitor {
    source: OnceLock<Arc<dyn SpeedSource>>,
    start_time: Instant,
    state: Mutex<MonitorState>,
    /// Signalled by the failure detector's timer, so that an idle server needs no other.
    pub idle_tick: Notify,
    /// Held during a probing load, so that a server takes part in one at a time.
    probing_lock: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct MonitorState {
    judge: Judge,
    /// By the index of the device, or `None` for the link and the processor.
    evidence: BTreeMap<Option<usize>, SlowEvidence>,
    relapses: RelapseHistory,
    counters: ServerCounters,
    sample_time: Duration,
    activity_deadline: Duration,
    /// Until then, the server probes as if it suspected packet loss.
    loss_test_deadline: Duration,
    /// The earliest time at which a suspicion starts another probing load.
    link_test_time: Duration,
}

/// How many peers get a train of how many probes.
#[derive(Clone, Copy, Debug, PartialEq)]
struct ProbePlan {
    peer_count: usize,
    train_length: u8,
}

impl ProbePlan {
    const IDLE: Self = Self { peer_count: 0, train_length: 0 };
    const LOADED: Self = Self { peer_count: 1, train_length: 4 };
    const SUSPICION: Self = Self { peer_count: 3, train_length: 3 };
    const LOSS_TEST: Self = Self { peer_count: 8, train_length: 6 };

    fn has_suspicion(self) -> bool {
        self.peer_count > Self::LOADED.peer_count
    }
}

impl MonitorState {
    /// Returns the probes to send, and the new evidence.
    fn add_sample(
        &mut self,
        now: Duration,
        counters: ServerCounters,
        timer_delay: Option<Duration>,
    ) -> (ProbePlan, Vec<(Option<usize>, SlowEvidence)>) {
        self.judge.add_sample(now, &counters, timer_delay);
        if counters != self.counters {
            (self.counters, self.activity_deadline) = (counters, now + ACTIVITY_DURATION);
        }
        let mut findings = self.judge.find_evidence(now, now - self.sample_time);
        findings.retain(|&(device_index, evidence)| {
            !self.evidence.contains_key(&device_index) && self.evidence.insert(device_index, evidence).is_none()
        });
        let is_loss_suspected = self.judge.trains.has_partial_train(std::mem::replace(&mut self.sample_time, now))
            || self.judge.iter_suspected_causes().any(|cause| cause == SlowCause::PacketLoss);
        let is_test_useful = !self.evidence.contains_key(&None) && !self.judge.congestion.is_congested();
        let plan = if now < self.loss_test_deadline || is_loss_suspected && is_test_useful {
            ProbePlan::LOSS_TEST
        } else if now >= self.activity_deadline {
            ProbePlan::IDLE
        } else if self.judge.iter_suspected_causes().next().is_some() || self.judge.find_doubtful_rate().is_some() {
            ProbePlan::SUSPICION
        } else {
            ProbePlan::LOADED
        };
        (plan, findings)
    }

    /// Returns the direction in which a probing load should test a suspicion now.
    fn begin_link_test(&mut self, now: Duration) -> Option<SlowCause> {
        let cause = self
            .judge
            .find_doubtful_rate()
            .filter(|cause| matches!(cause, SlowCause::ReceiveRate | SlowCause::SendRate));
        let is_due = now >= self.link_test_time && !self.evidence.contains_key(&None);
        cause
            .filter(|&cause| is_due && self.judge.is_link_test_allowed(cause))
            .inspect(|_| self.link_test_time = now + LINK_TEST_INTERVAL)
    }

    /// Slow devices make their server slow only if they are the majority.
    fn get_server_evidence(&self) -> Option<SlowEvidence> {
        let (device_index, evidence) = self.evidence.first_key_value()?;
        (device_index.is_none() || 2 * self.evidence.len() > self.counters.devices.len()).then_some(*evidence)
    }
}

impl Default for SpeedMonitor {
    fn default() -> Self {
        Self {
            source: OnceLock::new(),
            start_time: Instant::now(),
            state: Mutex::default(),
            idle_tick: Notify::new(),
            probing_lock: tokio::sync::Mutex::default(),
        }
    }
}

impl SpeedMonitor {
    /// Returns the bytes of the payloads that this server has received, or sent.
    pub(crate) fn get_payload_bytes(&self, is_received: bool) -> u64 {
        let counters = self.source.get().map(|source| source.get_counters());
        counters.map_or(0, |counters| if is_received { counters.received } else { counters.sent }.byte_count)
    }

    /// Returns why the device of `device_index`, or with `None` the whole server, is slow.
    pub fn get_evidence(&self, device_index: Option<usize>) -> Option<SlowEvidence> {
        if device_index.is_some() {
            return self.state.lock().evidence.get(&device_index).copied();
        }
        let shortage = self.source.get().and_then(|source| source.find_space_shortage());
        shortage.or_else(|| self.state.lock().get_server_evidence())
    }

    /// Makes an idle server probe its peers for a while.
    pub fn extend_activity(&self) {
        self.state.lock().activity_deadline = self.get_time() + ACTIVITY_DURATION;
    }

    fn get_time(&self) -> Duration {
        self.start_time.elapsed()
    }
}

pub(crate) async fn monitor_speed(node: Arc<Node>, source: Arc<dyn SpeedSource>) -> Result<()> {
    let monitor = &node.speed;
    assert!(monitor.source.set(source.clone()).is_ok(), "a server has one data plane");
    let (mut timer_delay, mut report_time) = (None, Instant::now());
    loop {
        let counters = source.get_counters();
        let (plan, findings) = monitor.state.lock().add_sample(monitor.get_time(), counters, timer_delay);
        for (device_index, evidence) in findings {
            tokio::spawn(hold_evidence(node.clone(), source.clone(), device_index, evidence));
        }
        send_trains(&node, plan);
        let link_test = monitor.state.lock().begin_link_test(monitor.get_time());
        link_test.into_iter().for_each(|cause| request_link_load(&node, cause));
        let is_reporting = report_speed(&node, &mut report_time).is_some();
        timer_delay = if plan == ProbePlan::IDLE && !is_reporting {
            monitor.idle_tick.notified().await;
            None
        } else {
            // A fixed interval could resonate with the period in which a throttled process runs.
            let interval = SAMPLE_INTERVALS[usize::from(plan.has_suspicion())].mul_f64(rand::random_range(0.67..1.33));
            let deadline = Instant::now() + interval;
            sleep(interval).await;
            Some(deadline.elapsed())
        };
    }
}

/// Withdraws `evidence` once its subject has recovered.
async fn hold_evidence(
    node: Arc<Node>,
    source: Arc<dyn SpeedSource>,
    device_index: Option<usize>,
    evidence: SlowEvidence,
) {
    let monitor = &node.speed;
    tracing::warn!(?device_index, %evidence, "this server or its device is slow");
    device_index.into_iter().for_each(|index| source.set_device_slow(index, true));
    let delay = monitor.state.lock().relapses.record_relapse(monitor.get_time());
    wait_for_recovery(&node, device_index, evidence, delay).await;
    tracing::info!(?device_index, "this server or its device is no longer slow");
    device_index.into_iter().for_each(|index| source.set_device_slow(index, false));
    let mut state = monitor.state.lock();
    state.evidence.remove(&device_index);
    state.relapses.record_recovery(monitor.get_time());
}

fn send_trains(node: &Arc<Node>, plan: ProbePlan) {
    for (peer, address) in choose_fast_peers(node, plan.peer_count) {
        let train_id = node.speed.state.lock().judge.trains.begin_train(node.speed.get_time(), peer, plan.train_length);
        for index in 0..plan.train_length {
            let probe = SpeedMessage::Probe { train_id, index, has_suspicion: plan.has_suspicion() };
            send_datagram(node, &address, Body::Speed(probe));
        }
    }
}

/// Returns up to `count` other servers that are up and not slow, at random.
fn choose_fast_peers(node: &Node, count: usize) -> Vec<(ServerId, String)> {
    let Some(map) = node.view.get_map().filter(|_| count > 0) else { return Vec::new() };
    let peers = (map.iter_servers())
        .filter(|(_, entry)| entry.state.is_up() && !entry.state.is_slow() && entry.address != node.get_address());
    let peers = peers.choose_multiple(&mut rand::rng(), count);
    peers.into_iter().map(|(peer, entry)| (peer, entry.address.clone())).collect()
}

/// Asks the leader for the state that the evidence calls for. Returns `None` if there is nothing to ask.
fn report_speed(node: &Arc<Node>, report_time: &mut Instant) -> Option<()> {
    let (map, server) = (node.view.get_map()?, node.view.get_instance()?.server);
    let entry = map.get_server(server).filter(|entry| entry.state.is_up())?;
    let cause = node.speed.get_evidence(None).map(|evidence| evidence.cause);
    crate::leader::choose_next_state(entry.state, cause.is_some())?;
    if !entry.state.avoids_leadership() || report_time.elapsed() >= REPORT_INTERVAL {
        *report_time = Instant::now();
        let report = Body::Speed(SpeedMessage::Report { server, changed_version: entry.changed_version, cause });
        let leader = node.view.get_leader()?;
        // Copies make up for a lossy link.
        crate::datagram::send_to_all(node, [leader.address.as_str(); 3], report);
    }
    Some(())
}

/// Handles the datagram that `socket` has received last.
pub(crate) fn handle_message(node: &Arc<Node>, socket: &impl AsRawFd, sender: &str, message: SpeedMessage) {
    let monitor = &node.speed;
    match message {
        SpeedMessage::Probe { train_id, index, has_suspicion } => {
            if has_suspicion {
                monitor.extend_activity();
            }
            let summary = Box::new(monitor.state.lock().judge.summary);
            let answer =
                SpeedMessage::Answer { train_id, index, hold_duration: measure_hold_duration(socket), summary };
            send_datagram(node, sender, Body::Speed(answer));
        }
        SpeedMessage::Answer { train_id, index, hold_duration, summary } => {
            let (now, judge) = (monitor.get_time(), &mut monitor.state.lock().judge);
            let hold_duration = hold_duration.saturating_add(measure_hold_duration(socket));
            if let Some(peer) = judge.trains.record_answer(now, train_id, index, hold_duration) {
                judge.record_summary(now, peer, *summary);
            }
        }
        SpeedMessage::LoadLink { is_upload } => drop(tokio::spawn(load_link(node.clone(), sender.into(), is_upload))),
        SpeedMessage::Report { server, changed_version, cause } => {
            let Some(leader) = node.voter.get_voter().and_then(|voter| voter.get_leader()) else { return };
            let node = node.clone();
            tokio::spawn(async move { leader.handle_speed_report(&node, server, changed_version, cause).await });
        }
    }
}

/// Returns how long ago the kernel received the last datagram of `socket`, or zero if it does not say.
fn measure_hold_duration(socket: &impl AsRawFd) -> Duration {
    let mut arrival = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the descriptor is open while `socket` is borrowed, and the kernel writes one `timespec`.
    if unsafe { libc::ioctl(socket.as_raw_fd(), SIOCGSTAMPNS, &raw mut arrival) } != 0 {
        return Duration::ZERO;
    }
    let age =
        clock_gettime(ClockId::Realtime).checked_sub(Timespec { tv_sec: arrival.tv_sec, tv_nsec: arrival.tv_nsec });
    age.and_then(|age| age.try_into().ok()).unwrap_or_default()
}
