//! The one rule for timeouts, without I/O. See `journal/one-timeout-rule.md`.
//!
//! Only evidence uses up a timeout: the silence of the awaited server, refusals, or a session in which nothing advances.
//!
//! *Queue time* is the active time in which some request of the session waited, and then made progress. A saturated link
//! loses packets at random, so of 100,000 connections a few stay silent for far longer than the others. Silence during queue
//! time is therefore no evidence. A failed server or group causes no queue time.
//!
//! Nor is a wait evidence while restarted servers advance towards service. See [`crate::pool_start`].

use std::time::Duration;

use epochstore_protocol::timeouts::RECONNECT_TIMEOUT;

/// A shorter wait is no sign of a queue.
pub(crate) const QUEUE_WAIT_MIN: Duration = Duration::from_secs(1);
/// The queue time that one wait may deduct is at most this many timeouts, because other operations can keep a session in
/// queues while this one waits for a failed server.
pub(crate) const DEDUCTED_TIMEOUT_COUNT_MAX: u32 = 3;

/// Returns by how much a wait of `wait_duration` increases the queue time, if the previous one ended `gap` earlier.
pub(crate) fn compute_added_queue_time(wait_duration: Duration, gap: Duration) -> Duration {
    // A longer wait without any progress is a suspension of this process, or a request such as a scrub.
    wait_duration.min(gap).min(RECONNECT_TIMEOUT)
}

/// A reading of a session's clocks.
#[derive(Clone, Copy, Debug, Default)]
pub struct SessionTimes {
    /// Advances only while the process runs and an operation of the session is active.
    pub active_time: Duration,
    /// The part of `active_time` in which a request waited in a queue that advanced.
    pub queue_time: Duration,
    /// The `active_time` at which any request last advanced.
    pub progress_time: Duration,
    /// The `active_time` at which a start of servers last advanced.
    pub pool_start_time: Duration,
}

/// Decides when one wait has used up its timeout. After progress, its owner starts a new one.
#[derive(Clone, Copy, Debug)]
pub struct ProgressTimer {
    timeout: Duration,
    start_time: Duration,
    /// The session's queue time that is not deducted: that before the start, and between refusals.
    counted_queue_time: Duration,
    /// The session's queue time at the last failure, if that was a refusal.
    refusal_queue_time: Option<Duration>,
}

impl ProgressTimer {
    /// Starts a wait at `now`.
    pub fn new(timeout: Duration, now: SessionTimes) -> Self {
        Self { timeout, start_time: now.active_time, counted_queue_time: now.queue_time, refusal_queue_time: None }
    }

    /// Notes a failed attempt. The time between two refusals counts in full, because their cause has lasted.
    pub fn record_failure(&mut self, now: SessionTimes, is_refusal: bool) {
        if let Some(queue_time) = self.refusal_queue_time.filter(|_| is_refusal) {
            self.counted_queue_time += now.queue_time.saturating_sub(queue_time);
        }
        self.refusal_queue_time = is_refusal.then_some(now.queue_time);
    }

    /// Omits the time from `start` until `now`, which was spent on other work.
    pub fn exclude_period(&mut self, start: SessionTimes, now: SessionTimes) {
        let queue_duration = now.queue_time.saturating_sub(start.queue_time);
        self.start_time += now.active_time.saturating_sub(start.active_time);
        self.counted_queue_time += queue_duration;
        self.refusal_queue_time = self.refusal_queue_time.map(|time| time + queue_duration);
    }

    /// Returns the time since the start.
    pub fn get_wait_duration(&self, now: SessionTimes) -> Duration {
        now.active_time.saturating_sub(self.start_time)
    }

    /// Returns the queue time that does not count towards the timeout.
    pub fn get_deducted_duration(&self, now: SessionTimes) -> Duration {
        now.queue_time.saturating_sub(self.counted_queue_time).min(self.get_deduction_max())
    }

    fn get_deduction_max(&self) -> Duration {
        self.timeout.saturating_mul(DEDUCTED_TIMEOUT_COUNT_MAX)
    }

    /// Returns how much of the timeout is used up. `silence` is the time since the awaited work last showed that it advances:
    /// `Duration::MAX` if only its end shows that, and zero if it has a timer of its own.
    pub fn get_used_duration(&self, now: SessionTimes, silence: Duration) -> Duration {
        let wait_duration = self.get_wait_duration(now);
        let stall_duration = wait_duration.min(now.active_time.saturating_sub(now.progress_time));
        let used_duration =
            stall_duration.max(wait_duration.min(silence).saturating_sub(self.get_deducted_duration(now)));
        let start_duration = now.pool_start_time.saturating_sub(self.start_time).min(self.get_deduction_max());
        used_duration.min(wait_duration.saturating_sub(start_duration))
    }

    /// Returns the silence after which the awaited connection is replaced. Queue time extends it, because a new connection
    /// would add to the queue. A stall of the session ends that extension, so that the replacement precedes the expiry.
    pub(crate) fn get_reconnect_timeout(&self, now: SessionTimes) -> Duration {
        match self.get_used_duration(now, Duration::ZERO) >= RECONNECT_TIMEOUT {
            true => RECONNECT_TIMEOUT,
            false => RECONNECT_TIMEOUT + self.get_deducted_duration(now).min(2 * RECONNECT_TIMEOUT),
        }
    }

    /// Returns whether the wait must end. See [`Self::get_used_duration`].
    pub fn is_expired(&self, now: SessionTimes, silence: Duration) -> bool {
        self.get_used_duration(now, silence) > self.timeout
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(30);

    fn make_times(active: u64, queue: u64, progress: u64) -> SessionTimes {
        let [active_time, queue_time, progress_time] = [active, queue, progress].map(Duration::from_secs);
        SessionTimes { active_time, queue_time, progress_time, ..SessionTimes::default() }
    }

    /// Returns the second in which the timer expires. `is_refusal` describes a failure in each second.
    fn find_expiry(get_times: fn(u64) -> SessionTimes, silence: Duration, is_refusal: bool) -> Option<u64> {
        let mut timer = ProgressTimer::new(TIMEOUT, get_times(0));
        (1..1000).find(|&second| {
            timer.record_failure(get_times(second), is_refusal);
            timer.is_expired(get_times(second), silence)
        })
    }

    #[test]
    fn only_evidence_expires_a_timer() {
        let stalled = |second| make_times(second, 0, 0);
        let prompt = |second| make_times(second, 0, second);
        let queued = |second| make_times(second, second, second);
        assert_eq!(find_expiry(stalled, Duration::ZERO, false), Some(31));
        assert_eq!(find_expiry(prompt, Duration::MAX, false), Some(31));
        assert_eq!(find_expiry(queued, Duration::MAX, true), Some(32));
        assert_eq!(find_expiry(queued, Duration::MAX, false), Some(121));
        assert_eq!([prompt, queued].map(|get_times| find_expiry(get_times, TIMEOUT, false)), [None, None]);
    }

    #[test]
    fn a_connection_that_falls_silent_after_a_queue_is_replaced_before_the_timer_expires() {
        let timer = ProgressTimer::new(TIMEOUT, make_times(0, 0, 0));
        // The connection is silent from second 60 on, and the session's other requests advance until `end_second`.
        let find_replacement = |end_second: u64| {
            (60..1000).find(|&second| {
                let now = make_times(second, second.min(end_second), second.min(end_second));
                let silence = Duration::from_secs(second - 60);
                assert!(!timer.is_expired(now, silence), "end_second={end_second} second={second}");
                silence >= timer.get_reconnect_timeout(now)
            })
        };
        assert_eq!([60, 70, 1000].map(find_replacement), [Some(72), Some(82), Some(96)]);
    }

    #[test]
    fn a_late_first_refusal_and_other_work_use_up_nothing() {
        let (mut timer, refusal_times) = (ProgressTimer::new(TIMEOUT, make_times(0, 0, 0)), make_times(40, 40, 40));
        timer.record_failure(refusal_times, true);
        assert_eq!(timer.get_used_duration(refusal_times, Duration::MAX), Duration::ZERO);
        timer.exclude_period(refusal_times, make_times(140, 90, 140));
        timer.record_failure(make_times(150, 100, 150), true);
        assert_eq!(timer.get_used_duration(make_times(150, 100, 150), Duration::MAX), Duration::from_secs(10));
    }
}
