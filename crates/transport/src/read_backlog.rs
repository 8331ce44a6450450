//! The *read backlog* of a server: how long its unanswered reads will take at its recent rate. No I/O.
//!
//! It covers the waits for a device, for memory and for the link. Readers compare the backlogs of a stripe's holders to
//! decide whether to decode around one.

use std::time::Duration;

use tokio::time::Instant;

/// The rate is a mean over about this much of the time with unanswered reads.
const RATE_PERIOD: Duration = Duration::from_secs(1);
const BACKLOG_MAX: Duration = Duration::from_secs(600);
/// The least errors that a report corrects: in the packet of another frame, and in its own when a read arrives.
pub(crate) const ATTACHED_REPORT_ERROR_MIN: Duration = Duration::from_millis(100);
pub(crate) const SEPARATE_REPORT_ERROR_MIN: Duration = Duration::from_millis(400);

/// The reads of all connections of one class of peers.
#[derive(Default)]
pub(crate) struct ReadQueue {
    unanswered_bytes: u64,
    update_time: Option<Instant>,
    busy_duration: Duration,
    /// The bytes that were sent in `busy_duration`.
    sent_bytes: f64,
}

impl ReadQueue {
    /// Records the arrival of a read whose reply will have `byte_count` bytes.
    pub fn add_read(&mut self, now: Instant, byte_count: usize) {
        self.advance_time(now);
        self.unanswered_bytes += byte_count as u64;
    }

    /// Records the end of such a read. A cancelled or failed one is not `is_sent`.
    pub fn remove_read(&mut self, now: Instant, byte_count: usize, is_sent: bool) {
        self.advance_time(now);
        self.unanswered_bytes -= byte_count as u64;
        self.sent_bytes += if is_sent { byte_count as f64 } else { 0.0 };
    }

    /// Returns zero until a reply has been sent.
    pub fn estimate_backlog(&mut self, now: Instant) -> Duration {
        self.advance_time(now);
        if self.sent_bytes == 0.0 {
            return Duration::ZERO;
        }
        let seconds = self.busy_duration.as_secs_f64() * self.unanswered_bytes as f64 / self.sent_bytes;
        Duration::from_secs_f64(seconds.min(BACKLOG_MAX.as_secs_f64()))
    }

    fn advance_time(&mut self, now: Instant) {
        if let Some(time) = self.update_time.replace(now).filter(|_| self.unanswered_bytes > 0) {
            self.busy_duration += now - time;
        }
        if self.busy_duration >= 2 * RATE_PERIOD {
            self.sent_bytes *= RATE_PERIOD.div_duration_f64(self.busy_duration);
            self.busy_duration = RATE_PERIOD;
        }
    }
}

/// What a reader knows of a server's read backlog.
#[derive(Clone, Copy, Debug, Default)]
pub struct ReadBacklog {
    /// The latest report, or zero.
    pub reported: Duration,
    /// The time since then.
    pub age: Duration,
}

impl ReadBacklog {
    /// Returns what remains if no further read has arrived.
    pub fn get_remainder(self) -> Duration {
        self.reported.saturating_sub(self.age)
    }
}

/// The latest report on one connection, and its time.
#[derive(Clone, Copy, Default)]
pub(crate) struct ReportedBacklog(Option<(Duration, Instant)>);

impl ReportedBacklog {
    pub fn record_report(&mut self, now: Instant, backlog: Duration) {
        self.0 = Some((backlog.min(BACKLOG_MAX), now));
    }

    pub fn get_backlog(self, now: Instant) -> ReadBacklog {
        self.0.map_or_else(ReadBacklog::default, |(reported, time)| ReadBacklog { reported, age: now - time })
    }

    /// Returns whether the peer must be told `backlog`, and if so records that. Its estimate must be wrong by a quarter and
    /// by `error_min`.
    pub fn try_report(&mut self, now: Instant, backlog: Duration, error_min: Duration) -> bool {
        let is_needed = self.get_backlog(now).get_remainder().abs_diff(backlog) >= error_min.max(backlog / 4);
        if is_needed {
            self.record_report(now, backlog);
        }
        is_needed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_backlog_follows_the_recent_rate_and_ignores_idle_time_and_cancellations() {
        let (mut queue, start_time) = (ReadQueue::default(), Instant::now());
        let get_time = |seconds| start_time + Duration::from_secs(seconds);
        queue.add_read(get_time(0), 100);
        assert_eq!(queue.estimate_backlog(get_time(1)), Duration::ZERO);
        queue.remove_read(get_time(1), 100, true);
        queue.add_read(get_time(60), 1000);
        assert_eq!(queue.estimate_backlog(get_time(60)).as_secs(), 10);
        queue.remove_read(get_time(60), 500, false);
        assert_eq!(queue.estimate_backlog(get_time(60)).as_secs(), 5);
        assert_eq!(queue.estimate_backlog(get_time(61)).as_secs(), 10);
        assert_eq!(queue.estimate_backlog(get_time(10_000)), BACKLOG_MAX);
    }

    #[test]
    fn only_a_backlog_that_the_peer_cannot_predict_is_reported() {
        let (mut reported, start_time) = (ReportedBacklog::default(), Instant::now());
        let samples = [(0, 50), (0, 8000), (3000, 5500), (4000, 8000), (5000, 0), (6000, 0)];
        let results = samples.map(|(time, backlog)| {
            reported.try_report(
                start_time + Duration::from_millis(time),
                Duration::from_millis(backlog),
                ATTACHED_REPORT_ERROR_MIN,
            )
        });
        assert_eq!(results, [false, true, false, true, true, false]);
    }
}
