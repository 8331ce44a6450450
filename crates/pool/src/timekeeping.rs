//! Samples other servers' clocks, and with them starts and corrects this server's value of the pool time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use epochstore_protocol::{
    CLOCK_PEER_COUNT, CLOCK_PEER_COUNT_MIN, CLOCK_ROUND_INTERVAL, ClockReading, ClockSample, Result, SharedClock,
    get_monotonic_time,
};
use rand::seq::IteratorRandom;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use crate::datagram::{Body, send_to_all};
use crate::dissemination::list_successors;
use crate::node::Node;
use crate::view::Update;

/// The timeout of an attempt to start the clock doubles from the minimum to the maximum. Later rounds have the maximum.
const SAMPLE_TIMEOUT_MIN: Duration = Duration::from_millis(100);
const SAMPLE_TIMEOUT_MAX: Duration = Duration::from_secs(2);
/// The count of random servers that a starting clock asks, beside the voters.
const START_PEER_COUNT: usize = 12;
/// A wall clock that differs from the median by more than this is logged.
const WARNING_OFFSET_SECONDS: f64 = 5.0;

#[derive(Default)]
pub(crate) struct Timekeeper {
    pub clock: SharedClock,
    /// Held during a round.
    round_lock: tokio::sync::Mutex<()>,
    round: watch::Sender<Round>,
    floor_raised: Notify,
}

#[derive(Default)]
struct Round {
    nonce: u64,
    request_time: Duration,
    /// By sender, so that a duplicated datagram counts once.
    samples: BTreeMap<String, ClockSample>,
}

impl Timekeeper {
    pub fn raise_floor(&self, floor: Duration) {
        if self.clock.update_clock(|clock, now| clock.raise_floor(now.monotonic, floor)) {
            self.floor_raised.notify_one();
        }
    }

    pub fn record_reading(&self, sender: &str, nonce: u64, reading: ClockReading) {
        self.round.send_if_modified(|round| {
            let sample = ClockSample { reading, request_time: round.request_time, reply_time: get_monotonic_time() };
            round.nonce == nonce && round.samples.insert(sender.into(), sample).is_none()
        });
    }
}

/// Returns once this server has the pool time. Only the pool service's leader derives it from the wall clocks, and only
/// if no peer has it, so that a pool starts with one time.
pub(crate) async fn start_clock(node: &Arc<Node>) {
    let clock = &node.timekeeper.clock;
    let mut sample_timeout = SAMPLE_TIMEOUT_MIN;
    node.view.wait_for_state(|state| state.publication.map.is_some().then_some(())).await;
    while !clock.is_started() {
        let _exclusive = node.timekeeper.round_lock.lock().await;
        if clock.is_started() {
            return;
        }
        let samples = collect_samples(node, choose_start_peers(node), sample_timeout, CLOCK_PEER_COUNT_MIN).await;
        let is_leader = node.voter.get_voter().is_some_and(|voter| voter.get_leader().is_some());
        clock.update_clock(|clock, now| {
            clock.start_from_peers(now, &samples) || is_leader && clock.start_from_wall_clocks(now, &samples)
        });
        if !clock.is_started() {
            if sample_timeout == SAMPLE_TIMEOUT_MAX {
                tracing::warn!(reply_count = samples.len(), "waiting for the pool time from other servers over UDP");
            }
            sleep(SAMPLE_TIMEOUT_MIN).await;
            sample_timeout = SAMPLE_TIMEOUT_MAX.min(2 * sample_timeout);
        }
    }
}

pub(crate) async fn run_rounds(node: Arc<Node>) -> Result<()> {
    let clock = &node.timekeeper.clock;
    let (mut is_confirmed, mut was_wall_clock_wrong) = (true, false);
    loop {
        sleep(CLOCK_ROUND_INTERVAL).await;
        if !clock.is_started() {
            continue;
        }
        let _exclusive = node.timekeeper.round_lock.lock().await;
        let peers = if is_confirmed { choose_peers(&node, CLOCK_PEER_COUNT, true) } else { choose_start_peers(&node) };
        let samples = collect_samples(&node, peers, SAMPLE_TIMEOUT_MAX, CLOCK_PEER_COUNT).await;
        is_confirmed = clock.update_clock(|clock, now| clock.apply_round(now, &samples));
        let offset_seconds = clock.get_wall_clock_offset_seconds();
        let is_wall_clock_wrong = offset_seconds.abs() > WARNING_OFFSET_SECONDS;
        if is_wall_clock_wrong && !was_wall_clock_wrong {
            tracing::warn!(offset_seconds, "ignoring this host's clock, which differs from those of the other servers");
        }
        was_wall_clock_wrong = is_wall_clock_wrong;
    }
}

/// Spreads a new floor as fast as a new map. Every datagram carries the floor, so the probes repair any loss.
pub(crate) async fn announce_floors(node: Arc<Node>) -> Result<()> {
    loop {
        node.timekeeper.floor_raised.notified().await;
        if let Some(map) = node.view.get_map() {
            send_to_all(&node, list_successors(&map, node.get_address()), Body::Announcement(Update::default()));
        }
    }
}

/// Waits until all `peers` have answered, or `confirmed_count` of them with a confirmed time, or for `sample_timeout`.
async fn collect_samples(
    node: &Arc<Node>,
    peers: BTreeSet<String>,
    sample_timeout: Duration,
    confirmed_count: usize,
) -> Vec<ClockSample> {
    let (round, nonce) = (&node.timekeeper.round, rand::random());
    round.send_replace(Round { nonce, request_time: get_monotonic_time(), samples: BTreeMap::new() });
    send_to_all(node, peers.iter().map(String::as_str), Body::ClockRequest { nonce });
    let is_complete = |Round { samples, .. }: &Round| {
        samples.len() >= peers.len()
            || samples.values().filter(|sample| sample.reading.is_confirmed).count() >= confirmed_count
    };
    let _ = timeout(sample_timeout, round.subscribe().wait_for(is_complete)).await;
    round.borrow().samples.values().copied().collect()
}

/// Returns the addresses of up to `count` other servers, at random.
fn choose_peers(node: &Node, count: usize, is_reachable_only: bool) -> BTreeSet<String> {
    let map = node.view.get_map();
    let entries = map.iter().flat_map(|map| &map.servers).filter(|entry| entry.address != node.get_address());
    let peers = entries.filter(|entry| entry.is_reachable() || !is_reachable_only);
    peers.choose_multiple(&mut rand::rng(), count).into_iter().map(|entry| entry.address.clone()).collect()
}

/// The map does not say which servers run while a pool starts, but most voters do.
fn choose_start_peers(node: &Node) -> BTreeSet<String> {
    let mut peers = choose_peers(node, START_PEER_COUNT, false);
    if let Some((leader, map)) = node.view.get_leader().zip(node.view.get_map()) {
        let voters = leader.voters.iter().filter_map(|&server| map.get_server(server));
        peers.extend(voters.map(|entry| entry.address.clone()).chain([leader.address]));
    }
    peers.remove(node.get_address());
    peers
}
