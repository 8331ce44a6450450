//! The pings of failure detection, and the timer that its state machines share.

use std::time::Duration;

use epochstore_protocol::{PoolMap, ServerId};
use rand::Rng;

use crate::DelayTable;

/// The mean interval at which a server pings its successor.
pub const PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// A periodic ping that is unanswered for this long starts an investigation.
pub const PROBE_TIMEOUT: Duration = Duration::from_millis(50);
/// A random server is pinged once per this many intervals.
pub const RANDOM_PROBE_TICK_COUNT: u64 = 4;
/// At most this many servers investigate the clients' reports of one slow server.
const SLOW_INVESTIGATOR_COUNT_MAX: usize = 32;
/// The index of the probe whose first acknowledgment refutes the failure. The caller polls again as soon as it arrives.
pub const SUSPECT_PROBE_INDEX: usize = 0;

/// A datagram to send. A *probe* is the set of pings whose acknowledgments are counted together.
#[derive(Clone, Copy, Debug)]
pub struct Ping {
    /// The probe, within the state machine that sends it.
    pub probe_index: usize,
    /// The server that is to answer.
    pub target: ServerId,
    /// The server that forwards the ping and its acknowledgment.
    pub relay: Option<ServerId>,
}

/// The inputs and outputs of one poll.
pub struct ProbeContext<'a> {
    /// The current time.
    pub now: Duration,
    /// This server's delays.
    pub delays: &'a mut DelayTable,
    /// By probe index. A missing count is zero.
    pub acknowledgment_counts: &'a [u32],
    /// The caller sends these afterwards.
    pub pings: Vec<Ping>,
}

impl ProbeContext<'_> {
    pub(crate) fn get_acknowledgment_count(&self, probe_index: usize) -> u32 {
        self.acknowledgment_counts.get(probe_index).copied().unwrap_or_default()
    }

    pub(crate) fn send_ping(&mut self, probe_index: usize, target: ServerId, relay: Option<ServerId>) {
        self.pings.push(Ping { probe_index, target, relay });
    }
}

/// The outcome of one poll.
#[derive(Debug, PartialEq, Eq)]
pub enum ProbeStep<T> {
    /// Poll again after this long.
    Wait(Duration),
    /// The state machine has ended.
    Done(T),
}

/// Measures time without the periods in which this thread did not run, and divides it into rounds of pings.
#[derive(Default)]
pub(crate) struct PingTimer {
    pub elapsed: Duration,
    /// The start and the planned duration of the current wait.
    wait: Option<(Duration, Duration)>,
    next_round_time: Duration,
    round_count: usize,
}

impl PingTimer {
    /// Ends the current wait, and records by how much it was exceeded.
    pub fn end_wait(&mut self, context: &mut ProbeContext) {
        let Some((start_time, planned)) = self.wait.take() else { return };
        let actual = context.now.saturating_sub(start_time);
        self.elapsed += actual.min(planned);
        context.delays.record_scheduling_delay(context.now, actual.saturating_sub(planned));
    }

    /// Returns the index of the round of pings that is due, if any.
    pub fn take_due_round(&mut self, context: &ProbeContext, suspect: ServerId) -> Option<usize> {
        (self.elapsed >= self.next_round_time).then(|| {
            self.next_round_time = self.elapsed + context.delays.get_ping_interval(context.now, Some(suspect));
            self.round_count += 1;
            self.round_count - 1
        })
    }

    /// Waits for the next round, or until `elapsed` reaches `deadline`.
    pub fn begin_wait<T>(&mut self, now: Duration, deadline: Duration) -> ProbeStep<T> {
        let end = deadline.min(self.next_round_time);
        assert!(end > self.elapsed, "a wait until end={end:?} begins at elapsed={:?}", self.elapsed);
        self.wait = Some((now, end - self.elapsed));
        ProbeStep::Wait(end - self.elapsed)
    }
}

/// Returns the time until the next periodic ping. A fixed one could miss every outage of a link that flaps with a multiple of it.
pub fn draw_probe_interval(rng: &mut impl Rng) -> Duration {
    PROBE_INTERVAL.mul_f64(rng.random_range(0.85..1.15))
}

/// Returns the first reachable server that is not under investigation, after `predecessor` or else from a random one.
/// A random one is not slow: each late answer would start an investigation, and its predecessor suffices.
pub fn choose_probe_target(
    map: &PoolMap,
    predecessor: Option<ServerId>,
    is_investigated: impl Fn(ServerId) -> bool,
    rng: &mut impl Rng,
) -> Option<ServerId> {
    let server_count = map.servers.len() as u32;
    let first = predecessor.map_or_else(|| rng.random_range(0..server_count.max(1)), |server| server.0 + 1);
    (0..server_count)
        .map(|offset| ServerId((first + offset) % server_count))
        .filter(|&server| predecessor.is_some() || !map.is_slow(server))
        .find(|&server| map.servers[server.0 as usize].is_reachable() && !is_investigated(server))
}

/// Returns whether `own_server` investigates a client's report that `suspect` does not answer. Thousands of clients report a
/// late server, and the pings and connects of all their contacts would keep it overloaded.
pub fn is_investigator(map: &PoolMap, own_server: ServerId, suspect: ServerId) -> bool {
    let stride = map.servers.len().div_ceil(SLOW_INVESTIGATOR_COUNT_MAX).max(1);
    !map.is_slow(suspect) || (own_server.0 as usize + suspect.0 as usize).is_multiple_of(stride)
}

#[cfg(test)]
mod tests {
    use epochstore_protocol::ServerState;
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;
    use crate::failure_units::tests::build_map;

    #[test]
    fn slow_server_has_its_predecessor_and_few_investigators() {
        let (mut map, slow, rng) = (build_map(512, 32), ServerId(7), &mut StdRng::seed_from_u64(1));
        map.servers[7].state = ServerState::Slow;
        let count_investigators =
            |suspect| (0..512).filter(|&own| is_investigator(&map, ServerId(own), suspect)).count();
        assert_eq!([slow, ServerId(8)].map(count_investigators), [SLOW_INVESTIGATOR_COUNT_MAX, 512]);
        assert_eq!(choose_probe_target(&map, Some(ServerId(6)), |_| false, rng), Some(slow));
        assert!((0..5000).all(|_| choose_probe_target(&map, None, |_| false, rng) != Some(slow)));
    }
}
