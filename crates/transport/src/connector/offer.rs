//! A payload that several servers are offered, and that only the first one to grant it receives.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// One transmission of a payload. Of the requests that share it, the first that may send does so. The others keep their
/// positions in their servers' queues, and withdraw if they are granted too.
#[derive(Clone, Default)]
pub struct PayloadOffer(Arc<Mutex<Option<(u64, PayloadTimes)>>>);

/// The progress of a payload that has been queued for its socket.
#[derive(Clone, Copy, Debug)]
pub struct PayloadTimes {
    /// When it was granted, or else requested.
    pub send_time: Instant,
    /// When the server expected to have granted all payloads that were waiting at `send_time`.
    pub queue_end_time: Instant,
    /// When the reply arrived. It equals `send_time` until then.
    pub reply_time: Instant,
}

impl PayloadOffer {
    /// Returns `None` while all requests wait for their grants.
    pub fn get_times(&self) -> Option<PayloadTimes> {
        self.0.lock().map(|(_, times)| times)
    }

    /// Returns whether `request_id` may send the payload.
    pub(super) fn try_claim(&self, request_id: u64, queue_duration: Duration) -> bool {
        let now = Instant::now();
        let times = PayloadTimes { send_time: now, queue_end_time: now + queue_duration, reply_time: now };
        self.0.lock().get_or_insert((request_id, times)).0 == request_id
    }

    pub(super) fn record_reply(&self, request_id: u64) {
        if let Some((_, times)) = self.0.lock().as_mut().filter(|(sender, _)| *sender == request_id) {
            times.reply_time = Instant::now();
        }
    }

    /// Lets another request send the payload, because `request_id` has failed or is cancelled.
    pub(super) fn release_claim(&self, request_id: u64) {
        self.0.lock().take_if(|(sender, _)| *sender == request_id);
    }
}
