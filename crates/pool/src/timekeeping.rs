//! The socket and the timers of the `ClockRounds` that start and correct this server's value of the pool time.

use std::sync::Arc;
use std::time::Duration;

use epochstore_membership::{CLOCK_START_DELAY, ClockRequests, ClockRounds};
use epochstore_protocol::{CLOCK_ROUND_INTERVAL, ClockReading, Result, SharedClock, get_monotonic_time};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::datagram::{Body, send_to_all};
use crate::dissemination::list_successors;
use crate::node::Node;
use crate::view::Update;

/// A wall clock that differs from the median by more than this is logged.
const WARNING_OFFSET_SECONDS: f64 = 5.0;

#[derive(Default)]
pub(crate) struct Timekeeper {
    pub clock: SharedClock,
    /// Held during a round.
    round_lock: tokio::sync::Mutex<()>,
    rounds: Mutex<ClockRounds>,
    reading_received: Notify,
    floor_raised: Notify,
}

impl Timekeeper {
    pub fn raise_floor(&self, floor: Duration) {
        if self.clock.update_clock(|clock, now| clock.raise_floor(now.monotonic, floor)) {
            self.floor_raised.notify_one();
        }
    }

    pub fn record_reading(&self, sender: &str, nonce: u64, reading: ClockReading) {
        self.rounds.lock().record_reading(get_monotonic_time(), sender, nonce, reading);
        self.reading_received.notify_one();
    }
}

/// Returns once this server has the pool time.
pub(crate) async fn start_clock(node: &Arc<Node>) {
    let Timekeeper { clock, round_lock, rounds, .. } = &node.timekeeper;
    node.view.wait_for_state(|state| state.publication.map.is_some().then_some(())).await;
    while !clock.is_started() {
        let _exclusive = round_lock.lock().await;
        if clock.is_started() {
            return;
        }
        let is_overdue = rounds.lock().is_start_overdue();
        run_round(node).await;
        if !clock.is_started() {
            if is_overdue {
                tracing::warn!("waiting for the pool time from other servers over UDP");
            }
            sleep(CLOCK_START_DELAY).await;
        }
    }
}

pub(crate) async fn run_rounds(node: Arc<Node>) -> Result<()> {
    let clock = &node.timekeeper.clock;
    let mut was_wall_clock_wrong = false;
    loop {
        sleep(CLOCK_ROUND_INTERVAL).await;
        if !clock.is_started() {
            continue;
        }
        let _exclusive = node.timekeeper.round_lock.lock().await;
        run_round(&node).await;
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

/// The caller holds `round_lock`.
async fn run_round(node: &Arc<Node>) {
    let (Timekeeper { clock, rounds, .. }, Some(map)) = (&node.timekeeper, node.view.get_map()) else { return };
    let voters = node.view.get_leader().into_iter().flat_map(|leader| {
        let entries = leader.voters.into_iter().filter_map(|server| map.get_server(server));
        entries.map(|entry| entry.address.clone()).chain([leader.address])
    });
    let ClockRequests { nonce, peers, timeout: round_timeout } = clock.update_clock(|clock, now| {
        rounds.lock().begin_round(clock, now, &map, node.get_address(), voters, &mut rand::rng())
    });
    send_to_all(node, peers.iter().map(String::as_str), Body::ClockRequest { nonce });
    let wait_for_samples = async {
        while !rounds.lock().is_round_complete() {
            node.timekeeper.reading_received.notified().await;
        }
    };
    let _ = timeout(round_timeout, wait_for_samples).await;
    let is_leader = node.voter.get_voter().is_some_and(|voter| voter.get_leader().is_some());
    clock.update_clock(|clock, now| rounds.lock().finish_round(clock, now, is_leader));
}
