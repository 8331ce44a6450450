//! Decides when a fragment is overdue, from the receipts of the rest of its stripe. No I/O.
//!
//! A further announcement is useful only once a typical server has drained its queue, which the grants predict. Until then
//! it would wait behind all others. So a saturated pool of equal servers gets few. See `journal/moving-fragments.md`.

use std::time::Duration;

use epochstore_protocol::MEMBER_COUNT_MAX;
use epochstore_transport::PayloadTimes;
use smallvec::SmallVec;
use tokio::time::Instant;

/// Covers the scheduling delays of a healthy server.
const GRANT_TIMEOUT_MIN: Duration = Duration::from_millis(20);
/// The grant timeout also has one typical transfer, or the typical latency divided by this. Fast servers are idle meanwhile.
const LATENCY_DIVISOR: u32 = 32;
/// The queues count as drained once one in this many has ended.
const QUEUE_DIVISOR: usize = 3;
/// A second payload costs bytes, so it waits for this long and for [`TRANSFER_FACTOR`] typical transfers.
const RECEIPT_TIMEOUT_MIN: Duration = Duration::from_millis(800);
const TRANSFER_FACTOR: u32 = 4;
/// A new connection costs as many packets as a fragment, so it waits for this long, or for a part of the typical latency.
pub(super) const DIAL_DELAY_MIN: Duration = Duration::from_millis(500);
const DIAL_DELAY_DIVISOR: u32 = 16;
/// A shorter transfer is never slow, whatever the others take.
const SLOW_TRANSFER_DURATION_MIN: Duration = Duration::from_millis(50);
/// A predicted end of the queues extends a stripe's wait by at most this factor, because the rates can rise.
const PREDICTION_FACTOR_MAX: u32 = 3;

/// What the requests for one fragment have achieved.
#[derive(Clone, Copy, Debug)]
pub(super) struct FragmentProgress {
    /// At least one.
    pub request_count: usize,
    /// When the latest request began.
    pub request_time: Instant,
    /// When the latest payload left. `None` while a request waits for its grant.
    pub send_time: Option<Instant>,
}

/// The typical times of a stripe's fragments.
#[derive(Clone, Copy, Debug)]
pub(super) struct Deadlines {
    start_time: Instant,
    /// When half of the stripe had receipts.
    median_time: Instant,
    queue_end_time: Instant,
    grant_timeout: Duration,
    receipt_timeout: Duration,
}

impl Deadlines {
    /// `samples` are the receipts since `start_time`. Returns `None` while more than half of `width` fragments are missing.
    pub fn new(start_time: Instant, width: usize, missing_count: usize, samples: &[PayloadTimes]) -> Option<Self> {
        let required_count = (width / 2).max(1);
        if width - missing_count < required_count {
            return None;
        }
        let Some(last_index) = samples.len().checked_sub(1) else {
            // The receipts precede a new map, and tell nothing about the present queues.
            let (grant_timeout, receipt_timeout) = (RECEIPT_TIMEOUT_MIN, RECEIPT_TIMEOUT_MIN);
            let (median_time, queue_end_time) = (start_time, start_time);
            return Some(Self { start_time, median_time, queue_end_time, grant_timeout, receipt_timeout });
        };
        let median_time = select_value(samples, last_index.min(required_count - 1), |times| times.reply_time);
        let transfer_duration = select_value(samples, samples.len() / 2, get_transfer_duration);
        Some(Self {
            start_time,
            median_time,
            queue_end_time: select_value(samples, samples.len() / QUEUE_DIVISOR, |times| times.queue_end_time),
            grant_timeout: GRANT_TIMEOUT_MIN + transfer_duration.max((median_time - start_time) / LATENCY_DIVISOR),
            receipt_timeout: RECEIPT_TIMEOUT_MIN.max(transfer_duration * TRANSFER_FACTOR),
        })
    }

    /// Returns when a fragment should be offered to one more server. Each request doubles the timeouts.
    pub fn compute_deadline(&self, progress: FragmentProgress) -> Instant {
        let factor = 1 << (progress.request_count - 1);
        let wait_start_time = self.median_time.max(progress.request_time);
        let predicted_time_max = self.start_time + (wait_start_time - self.start_time) * PREDICTION_FACTOR_MAX;
        let idle_time = self.queue_end_time.min(predicted_time_max).max(wait_start_time);
        let grant_deadline = idle_time + self.grant_timeout * factor;
        progress.send_time.map_or(grant_deadline, |time| grant_deadline.max(time + self.receipt_timeout * factor))
    }

    /// Returns the earliest time for an offer to a server to which the session has no connection.
    pub fn compute_dial_time(&self, progress: FragmentProgress) -> Instant {
        let delay = DIAL_DELAY_MIN.max((self.median_time - self.start_time) / DIAL_DELAY_DIVISOR);
        progress.request_time + delay * (1 << (progress.request_count - 1))
    }
}

/// Returns the indexes of the `samples` of one stripe that took far longer than most from their payload to their receipt.
/// This finds the queue of a server whose senders need no grants.
pub(super) fn list_slow_transfers(samples: &[PayloadTimes]) -> Vec<usize> {
    if samples.iter().all(|times| get_transfer_duration(times) <= SLOW_TRANSFER_DURATION_MIN) {
        return Vec::new();
    }
    let typical_duration = select_value(samples, samples.len() / 2, get_transfer_duration);
    let duration_max = SLOW_TRANSFER_DURATION_MIN + typical_duration * TRANSFER_FACTOR;
    (0..samples.len()).filter(|&index| get_transfer_duration(&samples[index]) > duration_max).collect()
}

fn get_transfer_duration(times: &PayloadTimes) -> Duration {
    times.reply_time - times.send_time
}

/// Returns the value that has `index` in ascending order.
fn select_value<T: Ord + Copy>(samples: &[PayloadTimes], index: usize, get_value: impl Fn(&PayloadTimes) -> T) -> T {
    *SmallVec::<[T; MEMBER_COUNT_MAX]>::from_iter(samples.iter().map(get_value)).select_nth_unstable(index).1
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRANSFER_MILLISECONDS: u64 = 30;

    /// Returns the milliseconds until the deadline of one of 18 fragments, nine of which got receipts at `reply_milliseconds`.
    fn compute_milliseconds(
        reply_milliseconds: u64,
        queue_end_milliseconds: u64,
        requests: &[u64],
        is_sent: bool,
    ) -> u128 {
        let start_time = Instant::now();
        let get_time = |milliseconds| start_time + Duration::from_millis(milliseconds);
        let samples = [PayloadTimes {
            send_time: get_time(reply_milliseconds - TRANSFER_MILLISECONDS),
            queue_end_time: get_time(queue_end_milliseconds),
            reply_time: get_time(reply_milliseconds),
        }; 9];
        assert!(Deadlines::new(start_time, 18, 10, &samples[..8]).is_none());
        let request_time = get_time(*requests.last().unwrap());
        let progress = FragmentProgress {
            request_count: requests.len(),
            request_time,
            send_time: is_sent.then_some(request_time),
        };
        (Deadlines::new(start_time, 18, 9, &samples).unwrap().compute_deadline(progress) - start_time).as_millis()
    }

    #[test]
    fn a_fragment_is_overdue_only_once_the_other_queues_have_drained() {
        assert_eq!(compute_milliseconds(8000, 0, &[0], false), 8270);
        assert_eq!(compute_milliseconds(8000, 11_000, &[0], false), 11_270);
        assert_eq!(compute_milliseconds(8000, u32::MAX.into(), &[0], false), 24_270);
    }

    #[test]
    fn a_sent_payload_and_each_further_request_wait_longer() {
        assert_eq!(compute_milliseconds(32, 0, &[0], false), 82);
        assert_eq!(compute_milliseconds(32, 0, &[0, 82], false), 182);
        assert_eq!(compute_milliseconds(32, 0, &[0], true), 800);
        assert_eq!(compute_milliseconds(32, 0, &[0, 800], true), 2400);
    }
}
