//! Small helpers shared by the modules of this crate.

use std::fmt::Debug;
use std::time::Duration;

use crate::directory::STAGING_PREFIX;

use epochstore_protocol::{Backoff, Epoch, NAME_BYTES_MAX, draw_random_id};
use epochstore_session::Session;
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
    /// `None` until the first failure, if the timeout starts there.
    start_time: Option<Duration>,
    timeout: Duration,
    backoff: Backoff,
}

#[derive(Clone)]
enum TimerClock {
    /// The time since this instant.
    Elapsed(Instant),
    /// The session's active time, which excludes a suspension of the process.
    Active(Session),
}

impl RetryTimer {
    /// Starts a timer of elapsed time.
    pub fn new(timeout: Duration) -> Self {
        Self::from_clock(TimerClock::Elapsed(Instant::now()), timeout).start_timeout()
    }

    /// Returns a timer with the timeout of `session`, which starts at the first failure and excludes suspensions.
    pub fn for_session(session: &Session) -> Self {
        Self::from_clock(TimerClock::Active(session.clone()), session.get_options().timeout)
    }

    fn from_clock(clock: TimerClock, timeout: Duration) -> Self {
        Self { clock, start_time: None, timeout, backoff: Backoff::new(RETRY_DELAY_MIN, RETRY_DELAY_MAX) }
    }

    /// Makes the first attempt count towards the timeout.
    pub(crate) fn start_timeout(self) -> Self {
        Self { start_time: Some(self.get_time()), ..self }
    }

    fn get_time(&self) -> Duration {
        match &self.clock {
            TimerClock::Elapsed(origin) => origin.elapsed(),
            TimerClock::Active(session) => session.get_active_time(),
        }
    }

    pub(crate) fn has_time_for(&self, duration: Duration) -> bool {
        self.start_time.map_or(Duration::ZERO, |start_time| self.get_time() - start_time) + duration < self.timeout
    }

    /// Sleeps until the next attempt and returns `true`, or returns `false` if it would start after the timeout.
    pub async fn wait_for_retry(&mut self) -> bool {
        self.start_time = self.start_time.or(Some(self.get_time()));
        let delay = self.backoff.take_delay(draw_random_id().unwrap_or_default());
        if !self.has_time_for(delay) {
            return false;
        }
        match &self.clock {
            TimerClock::Elapsed(_) => tokio::time::sleep(delay).await,
            TimerClock::Active(session) => session.sleep_in_active_time(delay).await,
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
