//! The bounds of TCP's retransmission timeout.
//!
//! A low upper bound lets a connection resume soon after a partition. But behind a queue whose delay exceeds the bound, each
//! connection repeats packets that are not lost, and enough of them keep the queue full. Late acknowledgments tell the two
//! apart: a partition has none. A connection has too few packets to learn that in time, so the connections of a server or a
//! session share their measurements. See `journal/retransmission-bounds.md`.

use std::convert::Infallible;
use std::future::poll_fn;
use std::ops::Range;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::Poll;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use socket2::SockRef;
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use crate::dial::UNACKNOWLEDGED_TIMEOUT;
use crate::socket::{
    HANDSHAKE_RETRANSMISSION_TIMEOUT_MAX, measure_round_trip, measure_shortest_round_trip, set_retransmission_bounds,
};

/// The ranges of the bounds without a queue. The lowest minimum exceeds a delayed acknowledgment.
const TIMEOUT_MIN_RANGE: Range<Duration> = Duration::from_millis(50)..Duration::from_millis(200);
const TIMEOUT_MAX_RANGE: Range<Duration> = Duration::from_secs(1)..HANDSHAKE_RETRANSMISSION_TIMEOUT_MAX;
/// Those bounds are these multiples of the handshake's duration.
const TIMEOUT_MIN_FACTOR: u32 = 4;
const TIMEOUT_MAX_FACTOR: u32 = 40;
const HANDSHAKE_ROUND_TRIP_COUNT_MAX: u32 = 4;
/// A round trip with its variation shows a queue once it reaches half of the lowest upper bound.
const QUEUE_DELAY_MIN: Duration = Duration::from_millis(500);
/// The upper bound is at least this multiple of a queue's delay, because a pending timer keeps its old bound while the queue
/// grows. It is a power of two, so that few measurements change it.
const QUEUE_DELAY_FACTOR: u32 = 8;
const QUEUE_TIMEOUT_MAX: Duration = Duration::from_secs(64);
/// A raised bound ends once no measurement has needed it for this long, or for its own duration if that is shorter.
const QUEUE_LIFETIME_MAX: Duration = Duration::from_secs(20);
/// Bounds the system calls of all connections together.
const SAMPLE_INTERVAL_MILLISECONDS: u64 = 2;

#[derive(Clone, Copy)]
struct RaisedBound {
    timeout: Duration,
    expiry_time: Instant,
}

/// The upper bound that the measured queues need.
pub(crate) struct RetransmissionBounds {
    /// Its receivers are notified only of a higher timeout.
    raised: watch::Sender<RaisedBound>,
    start_time: Instant,
    /// Since `start_time`.
    next_sample_milliseconds: AtomicU64,
}

impl Default for RetransmissionBounds {
    fn default() -> Self {
        let start_time = Instant::now();
        let raised = watch::Sender::new(RaisedBound { timeout: Duration::ZERO, expiry_time: start_time });
        Self { raised, start_time, next_sample_milliseconds: AtomicU64::new(0) }
    }
}

impl RetransmissionBounds {
    fn get_raised_bound(&self) -> Option<RaisedBound> {
        Some(*self.raised.borrow()).filter(|bound| bound.expiry_time > Instant::now())
    }

    fn record_delay(&self, delay: Duration) {
        if delay < QUEUE_DELAY_MIN {
            return;
        }
        let seconds = delay.saturating_mul(QUEUE_DELAY_FACTOR).as_secs().next_power_of_two();
        let (timeout, now) = (Duration::from_secs(seconds).min(QUEUE_TIMEOUT_MAX), Instant::now());
        self.raised.send_if_modified(|bound| {
            let is_raised = timeout > bound.timeout || bound.expiry_time <= now;
            if is_raised || timeout == bound.timeout {
                *bound = RaisedBound { timeout, expiry_time: now + timeout.min(QUEUE_LIFETIME_MAX) };
            }
            is_raised
        });
    }

    fn try_begin_sample(&self) -> bool {
        let now = self.start_time.elapsed().as_millis() as u64;
        let is_due = now >= self.next_sample_milliseconds.load(Ordering::Relaxed);
        if is_due {
            self.next_sample_milliseconds.store(now + SAMPLE_INTERVAL_MILLISECONDS, Ordering::Relaxed);
        }
        is_due
    }

    /// Applies a raised bound to a connection whose handshake is about to begin. Its first round trip may show the queue.
    pub fn prepare_handshake(&self, stream: &TcpStream) {
        self.record_delay(measure_round_trip(stream).0);
        if let Some(bound) = self.get_raised_bound() {
            set_retransmission_bounds(stream, TIMEOUT_MIN_RANGE.end..bound.timeout);
            extend_user_timeout(stream, bound.timeout);
        }
    }

    /// Keeps the bounds of `stream` current. It measures when its task is polled for another reason, and has a timer only
    /// while the bound is raised.
    pub async fn maintain_bounds(&self, stream: &TcpStream, handshake_duration: Duration) -> Infallible {
        // The set polls it only after a wakeup, which avoids a lock that all connections share.
        let apply_bounds = self.apply_bounds(stream, compute_calm_bounds(stream, handshake_duration));
        let mut application = pin!(FuturesUnordered::from_iter([apply_bounds]));
        let mut last_round_trip = Duration::ZERO;
        poll_fn(|context| {
            if self.try_begin_sample() {
                let (round_trip, variation) = measure_round_trip(stream);
                // The average remembers a queue long after its end. Only a rise shows a late acknowledgment.
                if round_trip > std::mem::replace(&mut last_round_trip, round_trip) {
                    self.record_delay(round_trip + 2 * variation);
                }
            }
            let _ = application.poll_next_unpin(context);
            Poll::Pending
        })
        .await
    }

    async fn apply_bounds(&self, stream: &TcpStream, calm_bounds: Range<Duration>) -> Infallible {
        let (mut changes, mut was_raised) = (self.raised.subscribe(), false);
        loop {
            let raised = self.get_raised_bound();
            let bounds = raised.map_or(calm_bounds.clone(), |bound| TIMEOUT_MIN_RANGE.end..bound.timeout);
            set_retransmission_bounds(stream, bounds.clone());
            if std::mem::replace(&mut was_raised, raised.is_some()) || raised.is_some() {
                extend_user_timeout(stream, bounds.end);
            }
            // The sender is a field of `self`.
            match raised {
                Some(bound) => drop(timeout_at(bound.expiry_time, changes.changed()).await),
                None => drop(changes.changed().await),
            }
        }
    }
}

/// Returns lower bounds than the kernel's, unless the handshake showed a congested network.
fn compute_calm_bounds(stream: &TcpStream, handshake_duration: Duration) -> Range<Duration> {
    // A lost packet lengthens the handshake, but not its shortest round trip.
    let duration = handshake_duration.min(measure_shortest_round_trip(stream) * HANDSHAKE_ROUND_TRIP_COUNT_MAX);
    let scale = |factor, range: Range<Duration>| duration.saturating_mul(factor).clamp(range.start, range.end);
    scale(TIMEOUT_MIN_FACTOR, TIMEOUT_MIN_RANGE)..scale(TIMEOUT_MAX_FACTOR, TIMEOUT_MAX_RANGE)
}

/// Keeps a connection between servers open while its packets are in the queue that `timeout_max` was raised for.
fn extend_user_timeout(stream: &TcpStream, timeout_max: Duration) {
    let socket = SockRef::from(stream);
    if socket.tcp_user_timeout().is_ok_and(|timeout| timeout.is_some()) {
        // The same option was set on this socket before.
        let _ = socket.set_tcp_user_timeout(Some(UNACKNOWLEDGED_TIMEOUT.max(timeout_max / 2)));
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn bound_rises_with_the_delay_and_expires_without_it() {
        let bounds = RetransmissionBounds::default();
        // The elapsed seconds, a measured delay in milliseconds, and the expected bound in seconds.
        for (seconds, delay, expected) in [
            (0, 400, 0),
            (0, 600, 4),
            (3, 1500, 16),
            (15, 1500, 16),
            (15, 600, 16),
            (2, 600, 4),
            (5, 0, 0),
            (0, 99_000, 64),
        ] {
            advance(Duration::from_secs(seconds)).await;
            bounds.record_delay(Duration::from_millis(delay));
            assert_eq!(bounds.get_raised_bound().map_or(0, |bound| bound.timeout.as_secs()), expected, "delay={delay}");
        }
    }
}
