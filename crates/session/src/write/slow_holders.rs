//! Remembers the servers that were far slower than the rest of a stripe, so that the next stripes begin without them. No I/O.
//!
//! An entry expires after a multiple of the wait that it saw. A slow server so gets fragments again whenever its queue has
//! become short, and takes the share that its rate allows.

use std::time::Duration;

use epochstore_protocol::ServerId;
use parking_lot::Mutex;
use tokio::time::Instant;

/// The first avoidance lasts for this many times the wait. Each further one doubles, until the server gives a receipt.
const WAIT_FACTOR: u32 = 2;
const AVOIDANCE_DURATION_MAX: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct SlowHolders(Mutex<Vec<Entry>>);

struct Entry {
    server: ServerId,
    start_time: Instant,
    duration: Duration,
}

impl SlowHolders {
    /// Returns the servers that should get no new fragment.
    pub(super) fn list_avoided_servers(&self, now: Instant) -> Vec<ServerId> {
        let mut entries = self.0.lock();
        entries.retain(|entry| now < entry.start_time + entry.duration + AVOIDANCE_DURATION_MAX);
        entries.iter().filter(|entry| now < entry.start_time + entry.duration).map(|entry| entry.server).collect()
    }

    /// Records that the request to `server` from `request_time` was overtaken, or has got a late receipt.
    pub(super) fn record_delay(&self, server: ServerId, request_time: Instant, now: Instant) {
        self.avoid_server(server, request_time, now, (now - request_time) * WAIT_FACTOR);
    }

    /// Records that a substitute has failed the request from `request_time`, for example because it is full.
    pub(super) fn record_refusal(&self, server: ServerId, request_time: Instant, now: Instant) {
        self.avoid_server(server, request_time, now, AVOIDANCE_DURATION_MAX);
    }

    /// Forgets `server`, unless the request from `request_time` is older than its entry.
    pub(super) fn record_receipt(&self, server: ServerId, request_time: Instant) {
        self.0.lock().retain(|entry| entry.server != server || request_time < entry.start_time);
    }

    fn avoid_server(&self, server: ServerId, request_time: Instant, now: Instant, mut duration: Duration) {
        let mut entries = self.0.lock();
        if let Some(index) = entries.iter().position(|entry| entry.server == server) {
            let old = entries.swap_remove(index);
            // Concurrent stripes report the same delay.
            duration = duration.max(if request_time < old.start_time { old.duration } else { 2 * old.duration });
        }
        entries.push(Entry { server, start_time: now, duration: duration.min(AVOIDANCE_DURATION_MAX) });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_avoidance_expires_and_doubles_until_a_later_request_gets_a_receipt() {
        let (holders, server, start_time) = (SlowHolders::default(), ServerId(3), Instant::now());
        let get_time = |seconds| start_time + Duration::from_secs(seconds);
        let is_avoided = |seconds| holders.list_avoided_servers(get_time(seconds)) == [server];
        holders.record_delay(server, get_time(0), get_time(1));
        holders.record_delay(server, get_time(0), get_time(1));
        holders.record_receipt(server, get_time(0));
        assert_eq!([is_avoided(2), is_avoided(3)], [true, false]);
        holders.record_delay(server, get_time(3), get_time(4));
        assert_eq!([is_avoided(7), is_avoided(8)], [true, false]);
        holders.record_receipt(server, get_time(8));
        holders.record_delay(server, get_time(9), get_time(10));
        assert_eq!([is_avoided(11), is_avoided(12)], [true, false]);
        holders.record_delay(server, get_time(12), get_time(100));
        assert_eq!([is_avoided(109), is_avoided(110)], [true, false]);
    }
}
