//! Which errors are retried, after what delay, and for how long.

use std::pin::pin;
use std::time::Duration;

use epochstore_protocol::timeouts::NO_SPACE_TIMEOUT;
use epochstore_protocol::{Backoff, Error, MapVersion, Result, add_jitter};
use tokio::time::Instant;

use crate::Session;
use crate::call::TimedOut;
use crate::ids::draw_random_number;
use crate::timeout::{ProgressTimer, SessionTimes};
use crate::watchdog::Activity;

const DELAY_MIN: Duration = Duration::from_millis(4);
/// The mean delay stays at most this for as long as a failover takes, so that operations resume soon after one.
const FAILOVER_DELAY_MAX: Duration = Duration::from_millis(100);
/// In a longer outage, the mean delay is the time since the first failure or the last new map, divided by this.
const OUTAGE_DELAY_DIVISOR: u32 = 16;
const OUTAGE_DELAY_MAX: Duration = Duration::from_secs(2);
/// Each retry after `NoSpace` sends the data again, so it waits longer than others.
const NO_SPACE_DELAY: Duration = Duration::from_millis(400);

/// The retry decisions of one operation, without I/O. Times may have any origin.
#[derive(Debug)]
pub struct RetrySchedule {
    operation: &'static str,
    timeout: Duration,
    backoff: Backoff,
    /// The first failure since `backoff` was reset.
    backoff_start_time: Option<Duration>,
    /// The start of the last attempt.
    attempt_start: Option<SessionTimes>,
    /// Runs from the start of the first failed attempt since the last progress.
    timer: Option<ProgressTimer>,
}

impl RetrySchedule {
    /// `operation` names the work in the timeout error.
    pub fn new(operation: &'static str, timeout: Duration) -> Self {
        let backoff = Backoff::new(DELAY_MIN, FAILOVER_DELAY_MAX);
        Self { operation, timeout, backoff, backoff_start_time: None, attempt_start: None, timer: None }
    }

    /// Returns the timer, which starts with the attempt that has failed with `error`.
    fn acquire_timer(&mut self, now: SessionTimes, error: &Error) -> &mut ProgressTimer {
        let start = self.attempt_start.filter(|_| is_transient(error)).unwrap_or(now);
        self.timer.get_or_insert(ProgressTimer::new(self.timeout, start))
    }

    /// Returns the delay before the next attempt, or the error for the application. `random_number` sets the jitter.
    pub fn handle_failure(&mut self, now: SessionTimes, error: &Error, random_number: u64) -> Result<Duration> {
        let failure_duration = self.acquire_timer(now, error).get_used_duration(now, Duration::MAX);
        if matches!(error, Error::NoSpace(_))
            && let Some(remaining_duration) = NO_SPACE_TIMEOUT.min(self.timeout).checked_sub(failure_duration)
        {
            return Ok(add_jitter(NO_SPACE_DELAY, random_number).min(remaining_duration.max(FAILOVER_DELAY_MAX)));
        }
        if let Error::ReclaimingSpace(message) = error {
            let is_retried = failure_duration <= self.timeout;
            return is_retried
                .then(|| add_jitter(NO_SPACE_DELAY, random_number))
                .ok_or(Error::NoSpace(message.clone()));
        }
        if !is_transient(error) {
            return Err(error.clone());
        }
        let Some(remaining_duration) = self.timeout.checked_sub(failure_duration) else {
            return Err(self.describe_timeout(error).into());
        };
        let backoff_start_time = *self.backoff_start_time.get_or_insert(now.active_time);
        let outage_delay = now.active_time.saturating_sub(backoff_start_time) / OUTAGE_DELAY_DIVISOR;
        self.backoff.set_mean_delay_max(outage_delay.clamp(FAILOVER_DELAY_MAX, OUTAGE_DELAY_MAX));
        Ok(self.backoff.take_delay(random_number).min(remaining_duration.saturating_add(FAILOVER_DELAY_MAX)))
    }

    /// Returns to the shortest delay, and keeps the deadline.
    fn reset_backoff(&mut self) {
        *self = Self { timer: self.timer, ..Self::new(self.operation, self.timeout) };
    }

    fn describe_timeout(&self, last_error: &Error) -> TimedOut {
        let Self { operation, timeout, .. } = self;
        TimedOut(format!("{operation} made no progress within timeout={timeout:?}; last error: {last_error}"))
    }
}

pub(crate) fn is_transient(error: &Error) -> bool {
    matches!(
        error,
        Error::StaleMap { .. }
            | Error::GroupNotReady { .. }
            | Error::Disconnected { .. }
            | Error::Unavailable(_)
            | Error::OutcomeUnknown(_)
            | Error::Expired { .. }
            | Error::Aborted
    )
}

/// Returns whether a request that ended with `error` may have taken effect, or may still do so. A server's `Unavailable`
/// is no verdict: it may have passed the request on. The application then gets `OutcomeUnknown`.
pub(crate) fn is_ambiguous(error: &Error) -> bool {
    matches!(error, Error::Disconnected { was_sent: true, .. } | Error::Unavailable(_) | Error::OutcomeUnknown(_))
}

/// Waits between the attempts of one operation, and keeps the watchdog ticking for it.
pub(crate) struct Retrier<'a> {
    session: &'a Session,
    schedule: RetrySchedule,
    last_error: Option<Error>,
    /// When the last repetition of the attempt began.
    retry_time: Option<Instant>,
    /// Whether `Unavailable` means that a server has waited for another, and so counts like an unanswered attempt.
    pub is_forwarded: bool,
    _activity: Activity<'a>,
}

impl<'a> Retrier<'a> {
    /// `operation` names the work in the timeout error.
    pub fn new(session: &'a Session, operation: &'static str) -> Self {
        let mut schedule = RetrySchedule::new(operation, session.shared.options.timeout);
        schedule.attempt_start = Some(session.get_times());
        let _activity = session.begin_activity();
        Self { session, schedule, last_error: None, retry_time: None, is_forwarded: false, _activity }
    }

    /// Restarts the timeout and the backoff.
    pub fn record_progress(&mut self) {
        self.schedule = RetrySchedule::new(self.schedule.operation, self.schedule.timeout);
    }

    /// Runs one attempt. A repeated attempt gets only the rest of the operation's timeout, unless the pool progresses.
    pub async fn run_attempt<T>(&mut self, attempt: impl Future<Output = Result<T, TimedOut>>) -> Result<T, TimedOut> {
        let mut attempt = pin!(attempt);
        self.schedule.attempt_start = Some(self.session.get_times());
        let Some((last_error, timer)) = self.last_error.as_ref().zip(self.schedule.timer) else { return attempt.await };
        loop {
            tokio::select! {
                biased;
                result = &mut attempt => return result,
                () = self.session.shared.events.notified() => if timer.is_expired(self.session.get_times(), Duration::ZERO) {
                    return Err(self.schedule.describe_timeout(last_error));
                },
            }
        }
    }

    /// Does not count the time since `start`, which was spent on other work, towards the timeout.
    pub fn exclude_time_since(&mut self, start: SessionTimes) {
        if let Some(timer) = &mut self.schedule.timer {
            timer.exclude_period(start, self.session.get_times());
        }
        self.schedule.attempt_start = None;
    }

    /// Returns when an attempt that failed under `attempt_version` should be repeated, or fails if it should not.
    pub async fn back_off(&mut self, attempt_version: MapVersion, error: Error) -> Result<()> {
        let shared = &*self.session.shared;
        let required_version = if let Error::StaleMap { current } = error { current } else { MapVersion(0) };
        let is_refusal = match error {
            // It says nothing about the cause of the other failures.
            Error::StaleMap { .. } => None,
            Error::Unavailable(_) => Some(!self.is_forwarded && shared.maps.get_version() == attempt_version),
            _ => Some(matches!(error, Error::GroupNotReady { .. }) || !is_transient(&error)),
        };
        if let Some(is_refusal) = is_refusal {
            let now = self.session.get_times();
            self.schedule.acquire_timer(now, &error).record_failure(now, is_refusal);
        }
        // An unrelated new map must not replace the cause in the timeout error.
        let cause = self.last_error.take().filter(|last| is_transient(last) && matches!(error, Error::StaleMap { .. }));
        let error = cause.unwrap_or(error);
        loop {
            let now = self.session.get_times();
            let mut delay = self.schedule.handle_failure(now, &error, draw_random_number())?;
            if is_transient(&error) {
                // Without maps, the operation would repeat its attempt at a failed server.
                shared.maps.check_permission()?;
                // The delay only bounds the rate of attempts. After one that took long to fail, as in a partition, it
                // would be a gap in which the end of the partition goes unnoticed.
                let attempt_duration = self.retry_time.take().map_or(Duration::ZERO, |time| time.elapsed());
                delay = delay.saturating_sub(attempt_duration).max(delay.min(FAILOVER_DELAY_MAX));
            } else {
                // `NoSpace` is an answer, and must not end as a timeout of the next attempt.
                shared.watchdog.record_progress();
            }
            let used_duration = self.schedule.acquire_timer(now, &error).get_used_duration(now, Duration::MAX);
            shared.watchdog.map_check.record_wait(used_duration);
            let new_map = async {
                loop {
                    let event = shared.events.notified();
                    let version = shared.maps.get_version();
                    if version > attempt_version && version >= required_version {
                        return;
                    }
                    event.await;
                }
            };
            // Any `timeout` polls its future first, so a map that has already arrived costs no delay.
            if tokio::time::timeout(delay, new_map).await.is_ok() {
                self.schedule.reset_backoff();
            }
            if shared.maps.get_version() >= required_version {
                (self.last_error, self.retry_time) = (Some(error), Some(Instant::now()));
                shared.waits.record_retry();
                return Ok(());
            }
            self.session.request_map(required_version);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(30);
    const NO_JITTER: u64 = 1 << 15;

    fn make_times(active_time: Duration) -> SessionTimes {
        SessionTimes { active_time, ..SessionTimes::default() }
    }

    #[test]
    fn retries_become_rare_in_an_outage_and_frequent_after_a_new_map() {
        let (mut schedule, error) = (RetrySchedule::new("a write", TIMEOUT), Error::Aborted);
        let (mut now, mut attempt_times) = (Duration::ZERO, Vec::new());
        while let Ok(delay) = schedule.handle_failure(make_times(now), &error, NO_JITTER) {
            assert!(delay <= FAILOVER_DELAY_MAX.max(now / 10), "delay={delay:?} at {now:?}");
            now += delay;
            attempt_times.push(now.as_secs());
        }
        assert!(now <= TIMEOUT + FAILOVER_DELAY_MAX);
        assert!(attempt_times.iter().filter(|&&seconds| seconds >= 20).count() <= 8, "{attempt_times:?}");
        schedule.reset_backoff();
        assert_eq!(schedule.handle_failure(make_times(TIMEOUT), &error, NO_JITTER), Ok(DELAY_MIN));
        assert!(schedule.handle_failure(make_times(now), &error, NO_JITTER).is_err());
    }

    #[test]
    fn the_timeout_starts_at_the_first_failure_and_hides_internal_errors() {
        let mut schedule = RetrySchedule::new("a read", TIMEOUT);
        let error = Error::StaleMap { current: MapVersion(9) };
        let start = Duration::from_secs(600);
        let delays: Vec<_> =
            (0..8).map(|_| schedule.handle_failure(make_times(start), &error, NO_JITTER).unwrap()).collect();
        assert!(delays.is_sorted());
        assert_eq!((delays[0], delays[7]), (DELAY_MIN, FAILOVER_DELAY_MAX));
        assert!(schedule.handle_failure(make_times(start + TIMEOUT), &error, NO_JITTER).is_ok());
        let result = schedule.handle_failure(make_times(start + TIMEOUT * 2), &error, NO_JITTER);
        assert!(matches!(&result, Err(Error::Unavailable(message)) if message.contains("map_version=9")), "{result:?}");
    }

    #[test]
    fn no_space_is_retried_briefly_and_keeps_its_kind() {
        let mut schedule = RetrySchedule::new("a write", TIMEOUT);
        let error = Error::NoSpace("server 3".into());
        assert_eq!(schedule.handle_failure(make_times(Duration::ZERO), &error, NO_JITTER), Ok(NO_SPACE_DELAY));
        let last_delay = NO_SPACE_DELAY / 2;
        assert_eq!(
            schedule.handle_failure(make_times(NO_SPACE_TIMEOUT - last_delay), &error, NO_JITTER),
            Ok(last_delay)
        );
        assert_eq!(schedule.handle_failure(make_times(NO_SPACE_TIMEOUT), &error, NO_JITTER), Ok(FAILOVER_DELAY_MAX));
        assert_eq!(schedule.handle_failure(make_times(NO_SPACE_TIMEOUT * 2), &error, NO_JITTER), Err(error));
    }

    #[test]
    fn a_write_waits_for_reclaimed_space_until_its_timeout() {
        let mut schedule = RetrySchedule::new("a write", TIMEOUT);
        let error = Error::ReclaimingSpace("server 3".into());
        for now in [Duration::ZERO, TIMEOUT] {
            assert_eq!(schedule.handle_failure(make_times(now), &error, NO_JITTER), Ok(NO_SPACE_DELAY));
        }
        assert_eq!(
            schedule.handle_failure(make_times(TIMEOUT * 2), &error, NO_JITTER),
            Err(Error::NoSpace("server 3".into()))
        );
    }

    #[test]
    fn application_errors_are_not_retried() {
        let error = Error::PermissionDenied("read-only".into());
        assert_eq!(
            RetrySchedule::new("a write", TIMEOUT).handle_failure(make_times(Duration::ZERO), &error, NO_JITTER),
            Err(error)
        );
    }
}
