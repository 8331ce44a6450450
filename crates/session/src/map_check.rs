//! Detects a newer map that the contact does not have.
//!
//! A contact that is cut off from the pool service answers every poll with its old map, and a leader on its side of the
//! partition holds requests without being silent. So while a request is overdue, the session also asks random servers
//! for their map version. It uses the data connections, because a busy session has those already.
//! While other requests succeed, the delay is almost certainly load, and checks are rare.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use epochstore_protocol::{MapVersion, Request, Response};
use epochstore_transport::{Payload, Reply};

use crate::Session;
use crate::ids::draw_random_number;
use crate::watchdog::SUSPICION_TIMEOUT;

/// A request is overdue after this long, by when a silent server is usually marked down.
const OVERDUE_DURATION: Duration = Duration::from_millis(1200);
/// A check runs once per this many consecutive ticks with an overdue request. In a stalled session, the interval starts
/// at one tick and doubles up to this.
const CHECK_INTERVAL_TICK_COUNT: u64 = 16;
/// While the link of this host is congested, the checks of all its processes would take much of it.
const CONGESTED_CHECK_INTERVAL_TICK_COUNT: u64 = 4 * CHECK_INTERVAL_TICK_COUNT;
const CHECK_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct MapCheck {
    /// Whether a request was overdue since the last tick.
    is_requested: AtomicBool,
    /// The count of consecutive ticks with `is_requested`.
    overdue_tick_count: AtomicU64,
}

impl MapCheck {
    /// Notes that an operation has made no progress for `duration`.
    pub fn record_wait(&self, duration: Duration) {
        if duration >= OVERDUE_DURATION {
            self.is_requested.store(true, Ordering::Relaxed);
        }
    }

    /// Ends a tick, and returns whether a check is due.
    fn finish_tick(&self, is_stalled: bool, is_congested: bool) -> bool {
        if !self.is_requested.swap(false, Ordering::Relaxed) {
            self.overdue_tick_count.store(0, Ordering::Relaxed);
            return false;
        }
        let tick_count = self.overdue_tick_count.fetch_add(1, Ordering::Relaxed) + 1;
        let interval = if is_congested { CONGESTED_CHECK_INTERVAL_TICK_COUNT } else { CHECK_INTERVAL_TICK_COUNT };
        is_stalled && tick_count.is_power_of_two() || tick_count.is_multiple_of(interval)
    }
}

impl Session {
    /// Asks a random server for its map version if a check is due, and makes the poller fetch a newer one.
    pub(crate) fn check_map_version(&self) {
        let is_stalled = self.shared.watchdog.get_stall_duration(Duration::ZERO) >= SUSPICION_TIMEOUT;
        if !self.shared.watchdog.map_check.finish_tick(is_stalled, self.shared.control_connector.is_host_congested()) {
            return;
        }
        let placement = self.get_placement();
        let map = placement.get_map();
        let (first, second) = map.servers.split_at(draw_random_number() as usize % map.servers.len().max(1));
        let Some(entry) = second.iter().chain(first).find(|entry| entry.is_reachable()) else { return };
        let request = Request::GetMap { known_version: map.version, minimum_version: MapVersion(0) };
        let reply = self.shared.data_connections.main.send_request(&entry.address, &request, Payload::new());
        let session = self.clone();
        self.shared.runtime.spawn(async move {
            if let Ok(Ok(Reply { response: Response::Map { delta, .. }, .. })) =
                tokio::time::timeout(CHECK_TIMEOUT, reply).await
                && delta.version > session.shared.maps.get_version()
            {
                session.request_map(delta.version);
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn checks_back_off_and_are_rare_while_other_requests_succeed() {
        for (is_stalled, expected_ticks) in [(true, vec![1, 2, 4, 8, 16, 32, 48]), (false, vec![16, 32, 48])] {
            let map_check = MapCheck::default();
            let check_ticks = (1..50).filter(|_| {
                map_check.record_wait(OVERDUE_DURATION);
                map_check.finish_tick(is_stalled, false)
            });
            assert_eq!(Vec::from_iter(check_ticks), expected_ticks);
            assert!(!map_check.finish_tick(is_stalled, false));
        }
    }
}
