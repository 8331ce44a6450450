//! The measured delays from which the detector derives its timeouts. See `journal/overload.md`.
//!
//! Overload is not failure. A timeout grows with this thread's scheduling delay, and with the time that live servers
//! have recently taken to answer anybody's pings. Every datagram carries its sender's highest samples, so the whole
//! pool learns of a late answer within a few probes.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use epochstore_protocol::{MapVersion, PoolMap, ServerId};

use crate::FailureUnits;

/// The bounds of the time for which a server must answer nobody before it is reported.
pub const RESPONSE_TIMEOUT_MIN: Duration = Duration::from_millis(500);
const RESPONSE_TIMEOUT_MAX: Duration = Duration::from_secs(6);
/// A longer timeout spreads this count of pings out, so that congestion reduces the detector's traffic.
const PING_COUNT_PER_TIMEOUT: u32 = 20;
const ANSWER_DELAY_FACTOR: u32 = 3;
const SCHEDULING_DELAY_FACTOR: u32 = 4;
/// A longer scheduling delay means that this process was paused, which says nothing about its peers.
const SCHEDULING_DELAY_MAX: Duration = Duration::from_secs(1);
/// Bounds for how long the highest timeout outlasts the congestion.
pub const ANSWER_DELAY_MAX: Duration = Duration::from_secs(4);
const HALF_LIFE: Duration = Duration::from_secs(4);
/// Once this many failure units are late, the timeouts of all servers grow. Fewer raise only their own.
const SAMPLE_COUNT_MAX: usize = 3;
/// The delays of and from slow units raise no other timeouts, and have this many samples of their own.
const SLOW_SAMPLE_COUNT_MAX: usize = 6;
const CONGESTED_DELAY_MIN: Duration = Duration::from_millis(800);

/// The latest failure units, each with the unit that has measured it and its answer delay in milliseconds.
pub type DelaySamples = Vec<(ServerId, ServerId, u16)>;

#[derive(Clone, Copy)]
struct AnswerDelay {
    unit: ServerId,
    /// The cause of the delay may be in this unit instead.
    observer_unit: ServerId,
    peak: DecayingDelay,
}

impl AnswerDelay {
    fn has_end_in(&self, units: &BTreeSet<ServerId>) -> bool {
        units.contains(&self.unit) || units.contains(&self.observer_unit)
    }
}

#[derive(Clone, Copy)]
struct DecayingDelay {
    initial_value: Duration,
    start_time: Duration,
}

impl DecayingDelay {
    fn get_value(self, now: Duration) -> Duration {
        self.initial_value.mul_f64(0.5_f64.powf(now.saturating_sub(self.start_time).div_duration_f64(HALF_LIFE)))
    }
}

fn get_peak(peak: Option<DecayingDelay>, now: Duration) -> Duration {
    peak.map_or(Duration::ZERO, |peak| peak.get_value(now))
}

fn raise_peak(peak: &mut Option<DecayingDelay>, now: Duration, delay: Duration) {
    *peak = Some(DecayingDelay { initial_value: get_peak(*peak, now).max(delay), start_time: now });
}

/// The delays that one server knows of.
#[derive(Default)]
pub struct DelayTable {
    /// The peak of how late this thread's timers fire.
    scheduling_delay: Option<DecayingDelay>,
    /// The peak of how late all peers have answered this server at once, which shows the delay of its own link.
    own_delay: Option<DecayingDelay>,
    /// The highest peaks of distinct failure units, in descending order.
    answer_delays: Vec<AnswerDelay>,
    units: Arc<FailureUnits>,
    /// The units whose reachable servers are all slow, in the map of `map_version`.
    slow_units: BTreeSet<ServerId>,
    /// The servers that are slow or down in that map.
    avoided_servers: BTreeSet<ServerId>,
    map_version: MapVersion,
}

fn is_significant(answer_delay: Duration) -> bool {
    answer_delay > RESPONSE_TIMEOUT_MIN / ANSWER_DELAY_FACTOR
}

impl DelayTable {
    /// Returns the failure units of `map`, and uses them from now on.
    pub fn get_units(&mut self, map: &PoolMap) -> Arc<FailureUnits> {
        if self.units.get_server_count() != map.servers.len() {
            self.units = Arc::new(FailureUnits::new(map));
        }
        if map.version > self.map_version {
            let list_units = |is_slow| {
                let servers = map.iter_servers().filter(|(_, it)| it.is_reachable() && it.state.is_slow() == is_slow);
                BTreeSet::from_iter(servers.map(|(server, _)| self.units.get_unit(server)))
            };
            (self.slow_units, self.map_version) = (&list_units(true) - &list_units(false), map.version);
            let avoided_servers = map.iter_servers().filter(|(_, it)| it.state.is_slow() || !it.is_reachable());
            self.avoided_servers = avoided_servers.map(|(server, _)| server).collect();
        }
        self.units.clone()
    }

    /// Returns the samples that may show a congestion of the pool, in descending order.
    fn iter_common_samples(&self) -> impl Iterator<Item = &AnswerDelay> {
        self.answer_delays.iter().filter(|sample| !sample.has_end_in(&self.slow_units)).take(SAMPLE_COUNT_MAX)
    }

    /// Records the time from the first ping of `observer` to `server` until its first answer, which includes lost pings.
    pub fn record_answer_delay(&mut self, now: Duration, observer: ServerId, server: ServerId, delay: Duration) {
        let (peaks, delay) = (&mut self.answer_delays, delay.min(ANSWER_DELAY_MAX));
        let [unit, observer_unit] = [server, observer].map(|server| self.units.get_unit(server));
        if !is_significant(delay) || peaks.iter().any(|it| it.unit == unit && it.peak.get_value(now) >= delay) {
            return;
        }
        peaks.retain(|sample| sample.unit != unit);
        let index = peaks.partition_point(|sample| sample.peak.get_value(now) >= delay);
        let peak = DecayingDelay { initial_value: delay, start_time: now };
        peaks.insert(index, AnswerDelay { unit, observer_unit, peak });
        let mut remaining_counts = [SAMPLE_COUNT_MAX, SLOW_SAMPLE_COUNT_MAX];
        peaks.retain(|sample| {
            let count = &mut remaining_counts[usize::from(sample.has_end_in(&self.slow_units))];
            std::mem::replace(count, count.saturating_sub(1)) > 0
        });
    }

    /// Like [`Self::record_answer_delay`], for this server's own measurement. The log shows how close a healthy server came
    /// to its timeout.
    pub(crate) fn record_answer(
        &mut self,
        now: Duration,
        own_server: ServerId,
        server: ServerId,
        unresponsive_time: Duration,
    ) {
        let timeout = self.get_response_timeout(now, Some(server));
        if unresponsive_time >= timeout * 2 / 3 {
            tracing::info!(%server, ?unresponsive_time, ?timeout, "a server answered pings late");
        }
        self.record_answer_delay(now, own_server, server, unresponsive_time);
    }

    /// Records a delay that the relays had too. It extends all timeouts of this server, which would otherwise accuse its peers.
    pub(crate) fn record_own_delay(&mut self, now: Duration, delay: Duration) {
        raise_peak(&mut self.own_delay, now, delay.min(ANSWER_DELAY_MAX));
    }

    /// Returns the samples that a datagram carries.
    pub fn list_samples(&mut self, now: Duration) -> DelaySamples {
        let peaks = &mut self.answer_delays;
        peaks.retain(|sample| is_significant(sample.peak.get_value(now)));
        peaks.iter().map(|it| (it.unit, it.observer_unit, it.peak.get_value(now).as_millis() as u16)).collect()
    }

    /// Samples decay on every server, but not in transit, so a late link renews those that it returns. A `sender` that is slow
    /// or down therefore contributes only those of its own unit and of slow ones.
    pub fn merge_samples(&mut self, now: Duration, sender: Option<ServerId>, samples: DelaySamples) {
        let avoided_unit = sender.filter(|it| self.avoided_servers.contains(it)).map(|it| self.units.get_unit(it));
        for (server, observer, milliseconds) in samples {
            let is_accepted = avoided_unit
                .is_none_or(|unit| [server, observer].iter().any(|end| *end == unit || self.slow_units.contains(end)));
            if is_accepted {
                self.record_answer_delay(now, observer, server, Duration::from_millis(milliseconds.into()));
            }
        }
    }

    /// Records how late a timer of this thread has fired.
    pub fn record_scheduling_delay(&mut self, now: Duration, delay: Duration) {
        raise_peak(&mut self.scheduling_delay, now, delay.min(SCHEDULING_DELAY_MAX));
    }

    /// Returns for how long `server` may be silent. `None` stands for the server with the longest timeout.
    pub fn get_response_timeout(&self, now: Duration, server: Option<ServerId>) -> Duration {
        let peaks = &self.answer_delays;
        let unit_peak = peaks.iter().find(|it| server.is_none_or(|server| self.units.get_unit(server) == it.unit));
        self.compute_timeout(now, unit_peak.map(|sample| sample.peak))
    }

    /// Returns the timeout of a server that is no later than the others.
    pub fn get_common_timeout(&self, now: Duration) -> Duration {
        self.compute_timeout(now, None)
    }

    fn compute_timeout(&self, now: Duration, unit_peak: Option<DecayingDelay>) -> Duration {
        let answer_peak = unit_peak.or(self.iter_common_samples().nth(SAMPLE_COUNT_MAX - 1).map(|sample| sample.peak));
        let answer_delay = get_peak(answer_peak, now).max(get_peak(self.own_delay, now));
        let timeout = RESPONSE_TIMEOUT_MIN + get_peak(self.scheduling_delay, now) * SCHEDULING_DELAY_FACTOR;
        timeout.max(answer_delay * ANSWER_DELAY_FACTOR).min(RESPONSE_TIMEOUT_MAX)
    }

    /// Returns whether several failure units answer very late, and no single unit's fault explains that. This server's own
    /// scheduling delay says nothing about it.
    pub fn is_pool_congested(&self, now: Duration) -> bool {
        let is_common =
            |unit| self.iter_common_samples().all(|sample| sample.unit == unit || sample.observer_unit == unit);
        self.iter_common_samples().nth(SAMPLE_COUNT_MAX - 1).is_some_and(|last| {
            last.peak.get_value(now) > CONGESTED_DELAY_MIN && !is_common(last.unit) && !is_common(last.observer_unit)
        })
    }

    /// Returns the interval between the pings of an investigation of `server`.
    pub fn get_ping_interval(&self, now: Duration, server: Option<ServerId>) -> Duration {
        self.get_response_timeout(now, server) / PING_COUNT_PER_TIMEOUT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn timeout_grows_with_the_scheduling_delay_and_decays() {
        let (mut delays, now) = (DelayTable::default(), Duration::ZERO);
        delays.record_scheduling_delay(now, SECOND / 2);
        delays.record_scheduling_delay(now, Duration::ZERO);
        let increases =
            [now, now + HALF_LIFE].map(|time| delays.get_response_timeout(time, None) - RESPONSE_TIMEOUT_MIN);
        assert_eq!(increases, [SECOND * 2, SECOND]);
    }

    #[test]
    fn two_late_servers_raise_their_own_timeouts_and_three_raise_all() {
        let (mut delays, now) = (DelayTable::default(), Duration::ZERO);
        let get_timeouts =
            |delays: &DelayTable| [0, 1, 9].map(|server| delays.get_response_timeout(now, Some(ServerId(server))));
        for (server, delay) in [(0, SECOND), (1, SECOND * 60), (0, SECOND / 2)] {
            delays.record_answer_delay(now, ServerId(server), ServerId(server), delay);
        }
        assert_eq!(get_timeouts(&delays), [SECOND * 3, RESPONSE_TIMEOUT_MAX, RESPONSE_TIMEOUT_MIN]);
        delays.record_answer_delay(now, ServerId(2), ServerId(2), SECOND / 2);
        assert_eq!(get_timeouts(&delays), [SECOND * 3, RESPONSE_TIMEOUT_MAX, SECOND * 3 / 2]);
    }

    #[test]
    fn three_late_servers_make_the_pool_congested_for_a_while_and_an_overloaded_observer_does_not() {
        let (mut delays, now) = (DelayTable::default(), Duration::ZERO);
        delays.record_scheduling_delay(now, SECOND);
        for (server, expected) in [(0, false), (1, false), (2, true)] {
            delays.record_answer_delay(now, ServerId(server), ServerId(server), SECOND);
            assert_eq!(delays.is_pool_congested(now), expected, "server={server}");
        }
        assert!(!delays.is_pool_congested(now + HALF_LIFE));
    }

    #[test]
    fn delays_of_one_unit_to_many_others_are_no_congestion() {
        let ([mut first, mut second], now) = (<[DelayTable; 2]>::default(), Duration::ZERO);
        for (observer, server) in [(9, 0), (9, 1), (2, 9)] {
            first.record_answer_delay(now, ServerId(observer), ServerId(server), SECOND);
        }
        second.merge_samples(now, None, first.list_samples(now));
        assert!(!second.is_pool_congested(now));
        second.record_answer_delay(now, ServerId(3), ServerId(4), SECOND * 2);
        assert!(second.is_pool_congested(now));
    }

    #[test]
    fn slow_units_raise_only_their_own_timeouts() {
        let (mut delays, now, mut map) =
            (DelayTable::default(), Duration::ZERO, crate::failure_units::tests::build_map(20, 20));
        map.servers[..4].iter_mut().for_each(|entry| entry.state = epochstore_protocol::ServerState::Slow);
        map.version = map.get_next_version();
        delays.get_units(&map);
        (0..4).for_each(|server| delays.record_answer_delay(now, ServerId(server + 10), ServerId(server), SECOND));
        let timeouts = [0, 3, 9].map(|server| delays.get_response_timeout(now, Some(ServerId(server))));
        assert_eq!(timeouts, [SECOND * 3, SECOND * 3, RESPONSE_TIMEOUT_MIN]);
        assert!(!delays.is_pool_congested(now));
        (4..7).for_each(|server| delays.record_answer_delay(now, ServerId(server + 10), ServerId(server), SECOND / 2));
        assert_eq!(delays.get_common_timeout(now), SECOND * 3 / 2);
    }

    #[test]
    fn samples_spread_between_servers_and_still_expire() {
        let ([mut first, mut second], start_time) = (<[DelayTable; 2]>::default(), Duration::ZERO);
        first.record_answer_delay(start_time, ServerId(6), ServerId(7), SECOND);
        second.merge_samples(start_time, None, first.list_samples(start_time));
        assert_eq!(second.get_response_timeout(start_time, Some(ServerId(7))), SECOND * 3);
        for now in (0..12).map(|seconds| start_time + SECOND * seconds) {
            first.merge_samples(now, None, second.list_samples(now));
            second.merge_samples(now, None, first.list_samples(now));
        }
        assert_eq!(second.list_samples(start_time + SECOND * 12), []);
    }

    #[test]
    fn slow_server_returns_only_the_samples_of_slow_units() {
        let (mut delays, now, mut map) =
            (DelayTable::default(), Duration::ZERO, crate::failure_units::tests::build_map(20, 20));
        map.servers[..2].iter_mut().for_each(|entry| entry.state = epochstore_protocol::ServerState::Slow);
        map.version = map.get_next_version();
        delays.get_units(&map);
        let samples = Vec::from_iter([0, 1, 7].map(|server| (ServerId(server), ServerId(8), 1000)));
        delays.merge_samples(now, Some(ServerId(0)), samples.clone());
        assert_eq!(delays.list_samples(now), samples[..2]);
        delays.merge_samples(now, Some(ServerId(2)), samples.clone());
        assert_eq!(delays.list_samples(now), samples);
    }

    #[test]
    fn late_servers_of_one_fault_domain_raise_only_its_timeouts() {
        let (mut delays, now) = (DelayTable::default(), Duration::ZERO);
        delays.get_units(&crate::failure_units::tests::build_map(40, 10));
        [0, 10, 20]
            .into_iter()
            .for_each(|server| delays.record_answer_delay(now, ServerId(server), ServerId(server), SECOND));
        let timeouts = [30, 1].map(|server| delays.get_response_timeout(now, Some(ServerId(server))));
        assert_eq!(timeouts, [SECOND * 3, RESPONSE_TIMEOUT_MIN]);
        assert!(!delays.is_pool_congested(now));
    }
}
