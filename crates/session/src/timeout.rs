//! Measures *queue time*: the active time in which some request of the session waited, and then made progress.
//!
//! A saturated link loses packets at random, so of 100,000 connections a few stay silent for far longer than the others.
//! Silence during queue time therefore does not count towards a timeout. A failed server or group causes no queue time.

use std::time::Duration;

use epochstore_protocol::timeouts::RECONNECT_TIMEOUT;

/// A shorter wait is no sign of a queue.
pub(crate) const QUEUE_WAIT_MIN: Duration = Duration::from_secs(1);
/// The queue time that one operation may deduct is at most this many timeouts, because other operations can keep a session
/// in queues while this one waits for a failed server.
const DEDUCTED_TIMEOUT_COUNT_MAX: u32 = 3;

/// Returns by how much a wait of `wait_duration` increases the queue time, if the previous one ended `gap` earlier.
pub(crate) fn compute_added_queue_time(wait_duration: Duration, gap: Duration) -> Duration {
    // A longer wait without any progress is a suspension of this process, or a request such as a scrub.
    wait_duration.min(gap).min(RECONNECT_TIMEOUT)
}

/// Returns how much of an operation's `queue_duration` does not count towards its `timeout`.
pub(crate) fn limit_deduction(queue_duration: Duration, timeout: Duration) -> Duration {
    queue_duration.min(timeout.saturating_mul(DEDUCTED_TIMEOUT_COUNT_MAX))
}
