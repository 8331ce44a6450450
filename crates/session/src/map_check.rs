//! Fetches maps over the data connections, where the contact does not deliver them.
//!
//! A contact that is cut off from the pool service answers every poll with its old map, and a leader on its side of the
//! partition holds requests without being silent. So while a request is overdue, the session also asks random servers
//! for their map version. It uses the data connections, because a busy session has those already.
//! While other requests succeed, the delay is almost certainly load, and checks are rare.
//!
//! A new contact costs three round trips, which take long on an overloaded host. So the session also asks a server that has
//! refused its map, if the contact is late.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use epochstore_protocol::{MapVersion, Request, ServerId};
use epochstore_transport::Payload;
use tokio::time::{Instant, sleep, timeout};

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
/// How long the contact has to deliver a map that a refusal has named.
const CONTACT_TIMEOUT: Duration = Duration::from_millis(500);
/// A request is checked at this interval for whether it is still needed. One refusal per interval causes a request.
const REQUEST_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct MapCheck {
    /// Whether a request was overdue since the last tick.
    is_requested: AtomicBool,
    /// The count of consecutive ticks with `is_requested`.
    overdue_tick_count: AtomicU64,
    /// When a refusal last scheduled a request, and the version that it named.
    last_refusal: parking_lot::Mutex<Option<(Instant, MapVersion)>>,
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
    /// Asks a random server for its map if a check is due.
    pub(crate) fn check_map_version(&self) {
        let is_stalled = self.shared.watchdog.get_stall_duration(Duration::ZERO) >= SUSPICION_TIMEOUT;
        if !self.shared.watchdog.map_check.finish_tick(is_stalled, self.shared.control_connector.is_host_congested()) {
            return;
        }
        let placement = self.get_placement();
        let map = placement.get_map();
        let (first, second) = map.servers.split_at(draw_random_number() as usize % map.servers.len().max(1));
        let Some(entry) = second.iter().chain(first).find(|entry| entry.is_reachable()) else { return };
        self.shared.runtime.spawn(self.clone().fetch_map_from(entry.address.clone(), map.version));
    }

    /// Makes the poller fetch `version`, which `server` has named in a refusal, and asks that server if the poller is late.
    pub(crate) fn handle_stale_map(&self, server: ServerId, version: MapVersion) {
        self.request_map(version);
        let mut last_refusal = self.shared.watchdog.map_check.last_refusal.lock();
        let is_pending =
            |(time, named): (Instant, _)| time.elapsed() < REQUEST_INTERVAL && named > self.shared.maps.get_version();
        if self.shared.maps.is_following_server() || last_refusal.is_some_and(is_pending) {
            return;
        }
        *last_refusal = Some((Instant::now(), version));
        let session = self.clone();
        self.shared.runtime.spawn(async move {
            sleep(CONTACT_TIMEOUT).await;
            let map = session.get_placement().get_map().clone();
            if let Some(entry) = map.get_server(server).filter(|_| map.version < version) {
                session.fetch_map_from(entry.address.clone(), map.version).await;
            }
        });
    }

    /// Installs the map of the server at `address`, unless the session meanwhile gets another one or becomes idle.
    async fn fetch_map_from(self, address: String, known_version: MapVersion) {
        let request = Request::GetMap { known_version, minimum_version: MapVersion(0) };
        let mut reply = self.shared.data_connections.main.send_request(&address, &request, Payload::new());
        let start_time = Instant::now();
        while start_time.elapsed() < self.shared.options.timeout && self.shared.maps.get_version() == known_version {
            match timeout(REQUEST_INTERVAL, &mut reply).await {
                // After an error, the operations that still wait cause another request.
                Ok(Ok(reply)) => return drop(self.handle_map_reply(None, reply).await),
                Err(_) if self.shared.watchdog.is_active() => {}
                _ => return,
            }
        }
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
