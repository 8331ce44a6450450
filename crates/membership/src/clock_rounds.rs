//! The rounds of samples that start and correct a server's [`PoolClock`].

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochstore_protocol::{
    CLOCK_PEER_COUNT, CLOCK_PEER_COUNT_MIN, ClockReading, ClockSample, LocalTime, PoolClock, PoolMap,
};
use rand::Rng;
use rand::seq::IteratorRandom;

/// The delay between attempts to start the clock.
pub const CLOCK_START_DELAY: Duration = Duration::from_millis(100);
/// The timeout of an attempt to start the clock doubles from the minimum to the maximum. Later rounds have the maximum.
const SAMPLE_TIMEOUT_MIN: Duration = Duration::from_millis(100);
const SAMPLE_TIMEOUT_MAX: Duration = Duration::from_secs(2);
/// The count of random servers that a starting clock asks, beside the voters.
const START_PEER_COUNT: usize = 12;

/// The requests of one round.
pub struct ClockRequests {
    /// The replies repeat it.
    pub nonce: u64,
    /// The addresses to ask.
    pub peers: BTreeSet<String>,
    /// The round ends after this long, unless it is complete earlier.
    pub timeout: Duration,
}

/// One server's current round, and the results of the earlier ones. One round runs at a time.
#[derive(Default)]
pub struct ClockRounds {
    nonce: u64,
    request_time: Duration,
    peer_count: usize,
    /// This many confirmed times complete the round.
    confirmed_count: usize,
    /// By sender, so that a duplicated datagram counts once.
    samples: BTreeMap<String, ClockSample>,
    /// The count of consecutive rounds that had too few samples.
    failure_count: u32,
}

impl ClockRounds {
    /// `voters` are asked too if the map's states may be wrong: while a pool starts, most of them run.
    pub fn begin_round(
        &mut self,
        clock: &PoolClock,
        now: LocalTime,
        map: &PoolMap,
        own_address: &str,
        voters: impl IntoIterator<Item = String>,
        rng: &mut impl Rng,
    ) -> ClockRequests {
        let is_confirmed = clock.is_started() && self.failure_count == 0;
        let others = map.servers.iter().filter(|entry| entry.address != own_address);
        let entries = (others.filter(|entry| entry.is_reachable() || !is_confirmed))
            .choose_multiple(rng, if is_confirmed { CLOCK_PEER_COUNT } else { START_PEER_COUNT });
        let voters = voters.into_iter().filter(|voter| !is_confirmed && voter != own_address);
        let peers = BTreeSet::from_iter(entries.into_iter().map(|entry| entry.address.clone()).chain(voters));
        let (timeout, confirmed_count) = match clock.is_started() {
            true => (SAMPLE_TIMEOUT_MAX, CLOCK_PEER_COUNT),
            false => (self.compute_start_timeout(), CLOCK_PEER_COUNT_MIN),
        };
        let (nonce, request_time, peer_count) = (rng.random(), now.monotonic, peers.len());
        *self = Self { nonce, request_time, peer_count, confirmed_count, samples: BTreeMap::new(), ..*self };
        ClockRequests { nonce, peers, timeout }
    }

    fn compute_start_timeout(&self) -> Duration {
        SAMPLE_TIMEOUT_MAX.min(SAMPLE_TIMEOUT_MIN * 2_u32.saturating_pow(self.failure_count))
    }

    /// Returns whether the attempts to start the clock have reached their longest timeout.
    pub fn is_start_overdue(&self) -> bool {
        self.compute_start_timeout() == SAMPLE_TIMEOUT_MAX
    }

    /// Adds the reply of `sender`, which arrived at the monotonic time `reply_time`, unless it answers another round.
    pub fn record_reading(&mut self, reply_time: Duration, sender: &str, nonce: u64, reading: ClockReading) {
        if nonce == self.nonce {
            self.samples.insert(sender.into(), ClockSample { reading, request_time: self.request_time, reply_time });
        }
    }

    /// Returns whether all peers have answered, or enough of them with a confirmed time.
    pub fn is_round_complete(&self) -> bool {
        self.samples.len() >= self.peer_count
            || self.samples.values().filter(|sample| sample.reading.is_confirmed).count() >= self.confirmed_count
    }

    /// Starts or corrects `clock`. Only the pool service's leader derives the pool time from the wall clocks, and only if
    /// no peer has it, so that a pool starts with one time.
    pub fn finish_round(&mut self, clock: &mut PoolClock, now: LocalTime, is_leader: bool) {
        let samples = Vec::from_iter(self.samples.values().copied());
        let is_applied = match clock.is_started() {
            true => clock.apply_round(now, &samples),
            false => clock.start_from_peers(now, &samples) || is_leader && clock.start_from_wall_clocks(now, &samples),
        };
        self.failure_count = if is_applied { 0 } else { self.failure_count.saturating_add(1) };
    }
}
