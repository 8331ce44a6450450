//! Finds out whether this server, or one of its devices, is far slower than its peers. See `journal/slow-members.md`.
//!
//! While a server has load, it probes random peers, whose answers summarize their own measurements. With lasting
//! evidence it asks the pool service's leader to mark it slow, until a probing load shows that it has recovered.
//! Probes and requests are datagrams, because TCP takes seconds on a lossy link.

mod recovery;

use std::os::fd::AsRawFd;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use epochstore_membership::speed::{ProbePlan, ServerCounters, SpeedState, Summary, choose_next_state};
use epochstore_protocol::{MapVersion, Result, ServerId, SlowCause, SlowEvidence};
use epochstore_transport::KernelTimer;
use parking_lot::Mutex;
use rustix::time::{ClockId, Timespec, clock_gettime};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::Instant;

pub(crate) use self::recovery::{LoadRequest, handle_load_request};
use self::recovery::{is_marked_slow, load_link, request_link_load, wait_for_recovery};
use crate::datagram::{Body, send_datagram};
use crate::node::Node;

/// The interval between the repetitions of a request to the leader.
const REPORT_INTERVAL: Duration = Duration::from_millis(600);
/// The `ioctl` that returns when the kernel received a socket's last datagram.
const SIOCGSTAMPNS: libc::Ioctl = 0x8907;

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
    /// One probe of a batch. If `has_suspicion`, the receiver measures itself too, even without load.
    Probe { batch_id: u64, index: u8, has_suspicion: bool },
    /// Answers a `Probe` that waited for `hold_duration` in the socket.
    Answer { batch_id: u64, index: u8, hold_duration: Duration, summary: Box<Summary> },
    /// Asks the receiver for a probing load on the sender's link, towards the sender if `is_upload`.
    LoadLink { is_upload: bool },
    /// Asks the leader to change the sender's entry, if that is still the one of `changed_version`.
    Report { server: ServerId, changed_version: MapVersion, cause: Option<SlowCause> },
}

pub(crate) struct SpeedMonitor {
    source: OnceLock<Arc<dyn SpeedSource>>,
    start_time: Instant,
    state: Mutex<SpeedState>,
    /// Signalled by the failure detector's timer, so that an idle server needs no other.
    pub idle_tick: Notify,
    /// Held during a probing load, so that a server takes part in one at a time.
    probing_lock: tokio::sync::Mutex<()>,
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
            return self.state.lock().get_evidence(device_index);
        }
        let shortage = self.source.get().and_then(|source| source.find_space_shortage());
        shortage.or_else(|| self.state.lock().get_server_evidence())
    }

    /// Makes an idle server probe its peers for a while.
    pub fn extend_activity(&self) {
        self.state.lock().extend_activity(self.get_time());
    }

    /// Returns the time since this server last found the pool busy.
    pub fn get_idle_duration(&self) -> Duration {
        self.state.lock().get_idle_duration(self.get_time())
    }

    fn get_time(&self) -> Duration {
        self.start_time.elapsed()
    }
}

pub(crate) async fn monitor_speed(node: Arc<Node>, source: Arc<dyn SpeedSource>) -> Result<()> {
    let monitor = &node.speed;
    assert!(monitor.source.set(source.clone()).is_ok(), "a server has one data plane");
    let (mut timer_delay, mut last_report) = (None, None);
    let mut timer = KernelTimer::create_timer();
    loop {
        let counters = source.get_counters();
        monitor.state.lock().is_marked_slow = is_marked_slow(&node);
        let (plan, findings) = monitor.state.lock().add_sample(monitor.get_time(), counters, timer_delay);
        for (device_index, evidence) in findings {
            tokio::spawn(hold_evidence(node.clone(), source.clone(), device_index, evidence));
        }
        send_batches(&node, plan);
        let link_test = monitor.state.lock().begin_link_test(monitor.get_time());
        link_test.into_iter().for_each(|cause| request_link_load(&node, cause));
        let is_reporting = report_speed(&node, &mut last_report).is_some();
        timer_delay = if plan == ProbePlan::IDLE && !is_reporting {
            monitor.idle_tick.notified().await;
            None
        } else {
            // A fixed interval could resonate with the period in which a throttled process runs.
            let interval = plan.get_interval().mul_f64(rand::random_range(0.67..1.33));
            let deadline = Instant::now() + interval;
            timer.sleep_until(deadline).await;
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
    let delay = monitor.state.lock().record_failure(monitor.get_time());
    wait_for_recovery(&node, device_index, evidence, delay).await;
    tracing::info!(?device_index, "this server or its device is no longer slow");
    device_index.into_iter().for_each(|index| source.set_device_slow(index, false));
    monitor.state.lock().record_recovery(monitor.get_time(), device_index);
}

fn send_batches(node: &Arc<Node>, plan: ProbePlan) {
    for (peer, address) in choose_fast_peers(node, plan.peer_count) {
        if node.socket.is_congested() {
            return;
        }
        let batch_id = node.speed.state.lock().begin_batch(node.speed.get_time(), peer, plan.batch_length);
        for index in 0..plan.batch_length {
            let probe = SpeedMessage::Probe { batch_id, index, has_suspicion: plan.has_suspicion };
            send_datagram(node, &address, Body::Speed(probe));
        }
    }
}

/// Returns up to `count` servers that are up and not slow, at random. Those of this server's failure unit would share its fault.
fn choose_fast_peers(node: &Node, count: usize) -> Vec<(ServerId, String)> {
    let Some((map, instance)) = node.view.get_map().zip(node.view.get_instance()).filter(|_| count > 0) else {
        return Vec::new();
    };
    let fast =
        map.iter_servers().filter(|(_, entry)| entry.state.is_up() && !entry.state.is_slow()).map(|(peer, _)| peer);
    let peers =
        node.detector.delays.get_units(&map).choose_outside_peers(instance.server, fast, count, &mut rand::rng());
    peers.into_iter().map(|peer| (peer, map.servers[peer.0 as usize].address.clone())).collect()
}

/// Asks the leader for the state that the evidence calls for. Returns the cause, if it asks to be marked slow.
fn report_speed(node: &Arc<Node>, last_report: &mut Option<(Instant, MapVersion, bool)>) -> Option<SlowCause> {
    let (map, server) = (node.view.get_map()?, node.view.get_instance()?.server);
    let entry = map.get_server(server).filter(|entry| entry.state.is_up() && !map.is_in_maintenance(server))?;
    let (cause, changed_version) =
        (node.speed.get_evidence(None).map(|evidence| evidence.cause), entry.changed_version);
    choose_next_state(entry.state, cause.is_some()).filter(|_| cause.is_some() || node.detector.is_link_stable())?;
    let is_repetition = last_report.is_some_and(|(time, version, has_cause)| {
        (version, has_cause) == (changed_version, cause.is_some()) && time.elapsed() < REPORT_INTERVAL
    });
    if !is_repetition && let Some(leader) = node.view.get_leader() {
        *last_report = Some((Instant::now(), changed_version, cause.is_some()));
        let report = Body::Speed(SpeedMessage::Report { server, changed_version, cause });
        // Copies make up for a lossy link.
        let copy_count = if cause.is_some() { 3 } else { 1 };
        crate::datagram::send_to_all(node, std::iter::repeat_n(leader.address.as_str(), copy_count), report);
    }
    cause
}

/// Handles the datagram that `socket` has received last.
pub(crate) fn handle_message(node: &Arc<Node>, socket: &impl AsRawFd, sender: &str, message: SpeedMessage) {
    let monitor = &node.speed;
    match message {
        SpeedMessage::Probe { batch_id, index, has_suspicion } => {
            if has_suspicion {
                monitor.extend_activity();
            }
            let summary = Box::new(monitor.state.lock().get_summary());
            let answer =
                SpeedMessage::Answer { batch_id, index, hold_duration: measure_hold_duration(socket), summary };
            send_datagram(node, sender, Body::Speed(answer));
        }
        SpeedMessage::Answer { batch_id, index, hold_duration, summary } => {
            let hold_duration = hold_duration.saturating_add(measure_hold_duration(socket));
            monitor.state.lock().record_answer(monitor.get_time(), batch_id, index, hold_duration, *summary);
        }
        SpeedMessage::LoadLink { is_upload } => drop(tokio::spawn(load_link(node.clone(), sender.into(), is_upload))),
        SpeedMessage::Report { server, changed_version, cause } => {
            let Some(leader) = node.voter.get_voter().and_then(|voter| voter.get_leader()) else { return };
            leader.handle_speed_report(node, server, changed_version, cause);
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
