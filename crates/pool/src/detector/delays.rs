//! The measured delays from which the detector derives its timeouts. See `journal/overload.md`.
//!
//! Overload is not failure. A timeout grows with this thread's scheduling delay, and with the time that live servers
//! have recently taken to answer anybody's pings. Every datagram carries its sender's highest samples, so the whole
//! pool learns of a late answer within a few probes.

use std::time::Duration;

use epochstore_protocol::ServerId;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// The bounds of the time for which a server must answer nobody before it is reported.
pub(super) const RESPONSE_TIMEOUT_MIN: Duration = Duration::from_millis(500);
const RESPONSE_TIMEOUT_MAX: Duration = Duration::from_secs(6);
/// A longer timeout spreads this count of pings out, so that congestion reduces the detector's traffic.
const PING_COUNT_PER_TIMEOUT: u32 = 20;
const ANSWER_DELAY_FACTOR: u32 = 3;
const SCHEDULING_DELAY_FACTOR: u32 = 4;
/// A longer scheduling delay means that this process was paused, which says nothing about its peers.
const SCHEDULING_DELAY_MAX: Duration = Duration::from_secs(1);
/// Bounds for how long the highest timeout outlasts the congestion.
pub(super) const ANSWER_DELAY_MAX: Duration = Duration::from_secs(4);
const HALF_LIFE: Duration = Duration::from_secs(4);
/// Once this many servers are late, the timeouts of all servers grow. Fewer raise only their own.
const SAMPLE_COUNT_MAX: usize = 3;
const CONGESTED_DELAY_MIN: Duration = Duration::from_millis(800);

/// The latest servers, each with its answer delay in milliseconds.
pub(crate) type DelaySamples = Vec<(ServerId, u16)>;

#[derive(Clone, Copy)]
struct DecayingDelay {
    initial_value: Duration,
    start_time: Instant,
}

impl DecayingDelay {
    fn get_value(self, now: Instant) -> Duration {
        self.initial_value.mul_f64(0.5_f64.powf((now - self.start_time).div_duration_f64(HALF_LIFE)))
    }
}

#[derive(Default)]
pub(crate) struct Delays {
    /// The peak of how late this thread's timers fire.
    scheduling_delay: Mutex<Option<DecayingDelay>>,
    /// The highest peaks of distinct servers, in descending order.
    answer_delays: Mutex<Vec<(ServerId, DecayingDelay)>>,
}

fn is_significant(answer_delay: Duration) -> bool {
    answer_delay > RESPONSE_TIMEOUT_MIN / ANSWER_DELAY_FACTOR
}

impl Delays {
    /// Records the time from the first ping to `server` until its first answer, which includes lost pings.
    pub(super) fn record_answer_delay(&self, now: Instant, server: ServerId, delay: Duration) {
        if !is_significant(delay) {
            return;
        }
        let mut peaks = self.answer_delays.lock();
        let previous = peaks.extract_if(.., |(id, _)| *id == server).next().map(|(_, peak)| peak.get_value(now));
        let initial_value = delay.min(ANSWER_DELAY_MAX).max(previous.unwrap_or_default());
        let index = peaks.partition_point(|(_, peak)| peak.get_value(now) >= initial_value);
        peaks.insert(index, (server, DecayingDelay { initial_value, start_time: now }));
        peaks.truncate(SAMPLE_COUNT_MAX);
    }

    pub fn list_samples(&self, now: Instant) -> DelaySamples {
        let mut peaks = self.answer_delays.lock();
        peaks.retain(|(_, peak)| is_significant(peak.get_value(now)));
        peaks.iter().map(|&(server, peak)| (server, peak.get_value(now).as_millis() as u16)).collect()
    }

    /// Samples decay on every server, so passing them around never renews them.
    pub fn merge_samples(&self, now: Instant, samples: DelaySamples) {
        for (server, milliseconds) in samples {
            self.record_answer_delay(now, server, Duration::from_millis(milliseconds.into()));
        }
    }

    fn record_scheduling_delay(&self, now: Instant, delay: Duration) {
        let initial_value = self.get_scheduling_delay(now).max(delay.min(SCHEDULING_DELAY_MAX));
        *self.scheduling_delay.lock() = Some(DecayingDelay { initial_value, start_time: now });
    }

    fn get_scheduling_delay(&self, now: Instant) -> Duration {
        self.scheduling_delay.lock().map_or(Duration::ZERO, |peak| peak.get_value(now))
    }

    /// Returns for how long `server` may be silent. `None` stands for the server with the longest timeout.
    pub(super) fn get_response_timeout(&self, now: Instant, server: Option<ServerId>) -> Duration {
        let peaks = self.answer_delays.lock();
        let own_peak = peaks.iter().find(|(id, _)| server.is_none_or(|server| server == *id));
        let answer_delay = own_peak.or(peaks.get(SAMPLE_COUNT_MAX - 1)).map(|(_, peak)| peak.get_value(now));
        let timeout = RESPONSE_TIMEOUT_MIN + self.get_scheduling_delay(now) * SCHEDULING_DELAY_FACTOR;
        timeout.max(answer_delay.unwrap_or_default() * ANSWER_DELAY_FACTOR).min(RESPONSE_TIMEOUT_MAX)
    }

    /// Returns whether several servers answer very late. This server's own scheduling delay says nothing about that.
    pub fn is_pool_congested(&self, now: Instant) -> bool {
        let peaks = self.answer_delays.lock();
        peaks.get(SAMPLE_COUNT_MAX - 1).is_some_and(|(_, peak)| peak.get_value(now) > CONGESTED_DELAY_MIN)
    }

    pub(super) fn get_ping_interval(&self, server: Option<ServerId>) -> Duration {
        self.get_response_timeout(Instant::now(), server) / PING_COUNT_PER_TIMEOUT
    }

    /// Awaits `timer`, which is to end after `duration`, and records how late it ends.
    pub(super) async fn measure_sleep<T>(&self, duration: Duration, timer: impl Future<Output = T>) -> T {
        let deadline = Instant::now() + duration;
        let output = timer.await;
        self.record_scheduling_delay(Instant::now(), deadline.elapsed());
        output
    }

    /// Sleeps for `compute_duration` of the response timeout of `server`, which can change meanwhile. Time in which this
    /// thread did not run is not counted.
    pub(super) async fn wait_for_timeout(
        &self,
        server: Option<ServerId>,
        compute_duration: impl Fn(Duration) -> Duration,
    ) {
        let mut elapsed = Duration::ZERO;
        loop {
            let duration = compute_duration(self.get_response_timeout(Instant::now(), server));
            let step = duration.saturating_sub(elapsed).min(self.get_ping_interval(server));
            if step.is_zero() {
                return;
            }
            self.measure_sleep(step, sleep(step)).await;
            elapsed += step;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn timeout_grows_with_the_scheduling_delay_and_decays() {
        let (delays, now) = (Delays::default(), Instant::now());
        delays.record_scheduling_delay(now, SECOND / 2);
        delays.record_scheduling_delay(now, Duration::ZERO);
        let increases =
            [now, now + HALF_LIFE].map(|time| delays.get_response_timeout(time, None) - RESPONSE_TIMEOUT_MIN);
        assert_eq!(increases, [SECOND * 2, SECOND]);
    }

    #[test]
    fn two_late_servers_raise_their_own_timeouts_and_three_raise_all() {
        let (delays, now) = (Delays::default(), Instant::now());
        let get_timeouts = || [0, 1, 9].map(|server| delays.get_response_timeout(now, Some(ServerId(server))));
        for (server, delay) in [(0, SECOND), (1, SECOND * 60), (0, SECOND / 2)] {
            delays.record_answer_delay(now, ServerId(server), delay);
        }
        assert_eq!(get_timeouts(), [SECOND * 3, RESPONSE_TIMEOUT_MAX, RESPONSE_TIMEOUT_MIN]);
        delays.record_answer_delay(now, ServerId(2), SECOND / 2);
        assert_eq!(get_timeouts(), [SECOND * 3, RESPONSE_TIMEOUT_MAX, SECOND * 3 / 2]);
    }

    #[test]
    fn three_late_servers_make_the_pool_congested_for_a_while_and_an_overloaded_observer_does_not() {
        let (delays, now) = (Delays::default(), Instant::now());
        delays.record_scheduling_delay(now, SECOND);
        for (server, expected) in [(0, false), (1, false), (2, true)] {
            delays.record_answer_delay(now, ServerId(server), SECOND);
            assert_eq!(delays.is_pool_congested(now), expected, "server={server}");
        }
        assert!(!delays.is_pool_congested(now + HALF_LIFE));
    }

    #[test]
    fn samples_spread_between_servers_and_still_expire() {
        let ([first, second], start_time) = (<[Delays; 2]>::default(), Instant::now());
        first.record_answer_delay(start_time, ServerId(7), SECOND);
        second.merge_samples(start_time, first.list_samples(start_time));
        assert_eq!(second.get_response_timeout(start_time, Some(ServerId(7))), SECOND * 3);
        for now in (0..12).map(|seconds| start_time + SECOND * seconds) {
            first.merge_samples(now, second.list_samples(now));
            second.merge_samples(now, first.list_samples(now));
        }
        assert_eq!(second.list_samples(start_time + SECOND * 12), []);
    }
}
