//! Which errors are retried, after what delay, and for how long.

use std::time::Duration;

use epochstore_protocol::{Error, MapVersion, Result};

use crate::Session;
use crate::watchdog::Activity;

const DELAY_MIN: Duration = Duration::from_millis(4);
/// Bounds the time between the end of a failover and the next attempt.
const DELAY_MAX: Duration = Duration::from_millis(100);
/// Aggregation may be freeing space, so `NoSpace` is retried for this long.
const NO_SPACE_TIMEOUT: Duration = Duration::from_secs(5);
/// Each retry after `NoSpace` sends the data again, so it waits longer than others.
const NO_SPACE_DELAY: Duration = Duration::from_millis(400);

/// The retry decisions of one operation, without I/O. Times may have any origin.
#[derive(Debug)]
pub struct RetrySchedule {
    operation: &'static str,
    timeout: Duration,
    next_delay: Duration,
    /// The first failure since the last progress.
    first_failure_time: Option<Duration>,
}

impl RetrySchedule {
    /// `operation` names the work in the timeout error.
    pub fn new(operation: &'static str, timeout: Duration) -> Self {
        Self { operation, timeout, next_delay: DELAY_MIN, first_failure_time: None }
    }

    /// Returns the delay before the next attempt, or the error for the application.
    pub fn handle_failure(&mut self, now: Duration, error: &Error) -> Result<Duration> {
        let failure_duration = now.saturating_sub(*self.first_failure_time.get_or_insert(now));
        match error {
            Error::NoSpace(_) if failure_duration <= NO_SPACE_TIMEOUT.min(self.timeout) => Ok(NO_SPACE_DELAY),
            _ if !is_transient(error) => Err(error.clone()),
            _ if failure_duration > self.timeout => Err(Error::Unavailable(format!(
                "{} made no progress within timeout={:?}; last error: {error}",
                self.operation, self.timeout
            ))),
            _ => {
                let delay = self.next_delay;
                self.next_delay = (delay * 2).min(DELAY_MAX);
                Ok(delay)
            }
        }
    }
}

fn is_transient(error: &Error) -> bool {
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

/// Returns whether a request that ended with `error` may have taken effect, or may still do so. `Unavailable` is
/// included because a server answers with it when it drops a request unfinished.
pub(crate) fn is_ambiguous(error: &Error) -> bool {
    matches!(error, Error::Disconnected { was_sent: true, .. } | Error::Unavailable(_) | Error::OutcomeUnknown(_))
}

/// Waits between the attempts of one operation, and keeps the watchdog ticking for it.
pub(crate) struct Retrier<'a> {
    session: &'a Session,
    schedule: RetrySchedule,
    _activity: Activity<'a>,
}

impl<'a> Retrier<'a> {
    /// `operation` names the work in the timeout error.
    pub fn new(session: &'a Session, operation: &'static str) -> Self {
        let schedule = RetrySchedule::new(operation, session.shared.options.timeout);
        Self { session, schedule, _activity: session.begin_activity() }
    }

    /// Restarts the timeout and the backoff.
    pub fn record_progress(&mut self) {
        self.schedule = RetrySchedule::new(self.schedule.operation, self.schedule.timeout);
    }

    /// Does not count `duration`, which was spent on other work, towards the timeout.
    pub fn exclude_duration(&mut self, duration: Duration) {
        if let Some(first_failure_time) = &mut self.schedule.first_failure_time {
            *first_failure_time += duration;
        }
    }

    /// Returns when an attempt that failed under `attempt_version` should be repeated, or fails if it should not.
    pub async fn back_off(&mut self, attempt_version: MapVersion, error: Error) -> Result<()> {
        let shared = &*self.session.shared;
        let required_version = if let Error::StaleMap { current } = error { current } else { MapVersion(0) };
        loop {
            let now = shared.watchdog.get_active_time();
            let delay = self.schedule.handle_failure(now, &error)?;
            shared.watchdog.map_check.record_wait(now.saturating_sub(self.schedule.first_failure_time.unwrap_or(now)));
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
            let _ = tokio::time::timeout(delay, new_map).await;
            if shared.maps.get_version() >= required_version {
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

    #[test]
    fn the_timeout_starts_at_the_first_failure_and_hides_internal_errors() {
        let mut schedule = RetrySchedule::new("a read", TIMEOUT);
        let error = Error::StaleMap { current: MapVersion(9) };
        let start = Duration::from_secs(600);
        let delays: Vec<_> = (0..8).map(|_| schedule.handle_failure(start, &error).unwrap()).collect();
        assert!(delays.is_sorted());
        assert_eq!((delays[0], delays[7]), (DELAY_MIN, DELAY_MAX));
        assert!(schedule.handle_failure(start + TIMEOUT, &error).is_ok());
        let result = schedule.handle_failure(start + TIMEOUT * 2, &error);
        assert!(matches!(&result, Err(Error::Unavailable(message)) if message.contains("map_version=9")), "{result:?}");
    }

    #[test]
    fn no_space_is_retried_briefly_and_keeps_its_kind() {
        let mut schedule = RetrySchedule::new("a write", TIMEOUT);
        let error = Error::NoSpace("server 3".into());
        assert_eq!(schedule.handle_failure(Duration::ZERO, &error), Ok(NO_SPACE_DELAY));
        assert_eq!(schedule.handle_failure(NO_SPACE_TIMEOUT * 2, &error), Err(error));
    }

    #[test]
    fn application_errors_are_not_retried() {
        let error = Error::PermissionDenied("read-only".into());
        assert_eq!(RetrySchedule::new("a write", TIMEOUT).handle_failure(Duration::ZERO, &error), Err(error));
    }
}
