//! Small helpers shared by the modules of this crate.

use std::fmt::Debug;
use std::time::Duration;

use crate::directory::STAGING_PREFIX;

use epochstore_protocol::{Backoff, Epoch, NAME_BYTES_MAX, draw_random_id};
use epochstore_session::{ProgressTimer, Session};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::Instant;

use crate::{Error, Result};

/// Upper bound of the metadata requests that one operation has outstanding.
const REQUEST_CONCURRENCY_MAX: usize = 4096;
const RETRY_DELAY_MIN: Duration = Duration::from_millis(2);
const RETRY_DELAY_MAX: Duration = Duration::from_millis(250);

/// Exponential delays between the attempts of an operation with a timeout.
#[derive(Clone)]
pub struct RetryTimer {
    clock: TimerClock,
    timeout: Duration,
    backoff: Backoff,
}

#[derive(Clone)]
enum TimerClock {
    /// The time since this instant.
    Elapsed(Instant),
    /// The session's rule for timeouts. The timer is `None` until the first failure, if the timeout starts there.
    Session(Session, Option<ProgressTimer>),
}

impl RetryTimer {
    /// Starts a timer of elapsed time.
    pub fn new(timeout: Duration) -> Self {
        Self::from_clock(TimerClock::Elapsed(Instant::now()), timeout)
    }

    /// Returns a timer with the timeout of `session`, which starts at the first failure and excludes suspensions and queues.
    pub fn for_session(session: &Session) -> Self {
        Self::from_clock(TimerClock::Session(session.clone(), None), session.get_options().timeout)
    }

    fn from_clock(clock: TimerClock, timeout: Duration) -> Self {
        Self { clock, timeout, backoff: Backoff::new(RETRY_DELAY_MIN, RETRY_DELAY_MAX) }
    }

    /// Starts the timeout now: before the first attempt, so that it counts, or after progress.
    pub(crate) fn start_timeout(&mut self) {
        match &mut self.clock {
            TimerClock::Elapsed(start_time) => *start_time = Instant::now(),
            TimerClock::Session(session, timer) => *timer = Some(session.start_timer()),
        }
    }

    pub(crate) fn get_used_duration(&self) -> Duration {
        match &self.clock {
            TimerClock::Elapsed(start_time) => start_time.elapsed(),
            TimerClock::Session(session, timer) => {
                timer.map_or(Duration::ZERO, |timer| timer.get_used_duration(session.get_times(), Duration::MAX))
            }
        }
    }

    pub(crate) fn has_time_for(&self, duration: Duration) -> bool {
        self.get_used_duration() + duration < self.timeout
    }

    /// Sleeps until the next attempt and returns `true`, or returns `false` if it would start after the timeout.
    pub async fn wait_for_retry(&mut self) -> bool {
        if matches!(self.clock, TimerClock::Session(_, None)) {
            self.start_timeout();
        }
        let delay = self.backoff.take_delay(draw_random_id().unwrap_or_default());
        if !self.has_time_for(delay) {
            return false;
        }
        match &self.clock {
            TimerClock::Elapsed(_) => tokio::time::sleep(delay).await,
            TimerClock::Session(session, _) => session.sleep_in_active_time(delay).await,
        }
        true
    }
}

/// Runs `requests` with bounded concurrency. Returns their results in order, or the first error.
pub(crate) async fn run_requests<T>(requests: Vec<impl Future<Output = Result<T>>>) -> Result<Vec<T>> {
    stream::iter(requests).buffered(REQUEST_CONCURRENCY_MAX).try_collect().await
}

/// Returns an epoch at the pool time that groups may be asked to close. It asks a server, because the session's estimate
/// follows a step of the local monotonic clock.
pub(crate) async fn fetch_current_epoch(session: &Session) -> Result<Epoch> {
    Box::pin(session.refresh_map()).await?;
    Ok(session.get_clock().max(session.get_seen_epoch()))
}

/// Checks the name of a container, snapshot or array.
pub(crate) fn validate_name(kind: &str, name: &str) -> Result<()> {
    if name.starts_with(STAGING_PREFIX) {
        return Err(Error::InvalidArgument(format!("{kind} names that start with {STAGING_PREFIX:?} are reserved")));
    }
    if (1..=NAME_BYTES_MAX).contains(&name.len()) {
        return Ok(());
    }
    Err(Error::InvalidArgument(format!("{kind} names need 1 to {NAME_BYTES_MAX} bytes, got {}", name.len())))
}

/// Returns the error for a reply that does not fit its request.
pub(crate) fn reject_reply(reply: impl Debug) -> Error {
    Error::Malformed(format!("unexpected reply from a server: {:.200}", format!("{reply:?}")))
}

/// Returns the error of a call that `error` has ended after an attempt that may have been applied.
pub(crate) fn report_unknown_outcome(error: Error) -> Error {
    match error {
        Error::OutcomeUnknown(_) => error,
        _ => Error::OutcomeUnknown(format!("an earlier attempt may have been applied, and its retry failed: {error}")),
    }
}

/// Prefixes the message of an availability or integrity error with the item that was being accessed.
pub(crate) fn add_context(error: Error, context: &str) -> Error {
    match error {
        Error::DataUnreadable(message) => Error::DataUnreadable(format!("{context}: {message}")),
        Error::Unavailable(message) => Error::Unavailable(format!("{context}: {message}")),
        Error::Corrupt(message) => Error::Corrupt(format!("{context}: {message}")),
        other => other,
    }
}
