//! Fetches maps over the data connections, where the contact does not deliver them.
//!
//! A contact that is cut off from the pool service answers every poll with its old map, and a leader on its side of the
//! partition holds requests without being silent. So while a request is overdue, the session also asks random servers
//! for their map version. It uses the data connections, because a busy session has those already.
//! While other requests succeed or advance in a queue, the delay is almost certainly load, and checks are rare.
//!
//! In a long wait, one of those servers holds a *backup poll*. The failure of either its fault domain or the contact's then
//! delays no map, so both may hold their requests for seconds.
//!
//! A new contact costs three round trips, which take long on an overloaded host. So the session also asks a server that has
//! refused its map, if the contact is late.

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use epochstore_protocol::{MAP_WAIT_TIMEOUT_MAX, MapVersion, PoolMap, Request, ServerEntry, ServerId};
use epochstore_transport::Payload;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::Session;
use crate::ids::draw_random_number;
use crate::watchdog::SUSPICION_TIMEOUT;

/// A request is overdue after this long, by when a silent server is usually marked down.
const OVERDUE_DURATION: Duration = Duration::from_millis(1200);
/// The interval of the checks while a request is overdue. In a stalled session, it starts at one tick and doubles up to this.
const CHECK_INTERVAL: Duration = Duration::from_secs(3);
/// Behind a queue or a congested link, the checks of all processes would add much to it.
const QUEUED_CHECK_INTERVAL: Duration = Duration::from_secs(12);
/// A check opens no connection in a session that has this many. They are as good a sample as random servers.
const SAMPLE_CONNECTION_COUNT: usize = 16;
/// A backup poll begins once the poller has waited for this long.
const BACKUP_DELAY: Duration = Duration::from_millis(500);
/// A backup poll that is unanswered for this long is replaced.
const BACKUP_TIMEOUT: Duration = MAP_WAIT_TIMEOUT_MAX.saturating_add(Duration::from_secs(2));
/// How long the contact has to deliver a map that a refusal has named.
const CONTACT_TIMEOUT: Duration = Duration::from_millis(500);
/// One refusal per interval causes a request.
const REQUEST_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct MapCheck {
    /// Whether a request was overdue since the last tick.
    is_requested: AtomicBool,
    /// The active times of the first of the consecutive ticks with `is_requested`, and of the last check since then.
    overdue_times: Mutex<Option<(Duration, Option<Duration>)>>,
    /// When a refusal last scheduled a request, and the version that it named.
    last_refusal: Mutex<Option<(Instant, MapVersion)>>,
}

impl MapCheck {
    /// Notes that an operation has made no progress for `duration`.
    pub fn record_wait(&self, duration: Duration) {
        if duration >= OVERDUE_DURATION {
            self.is_requested.store(true, Ordering::Relaxed);
        }
    }

    /// Ends the tick at `now`, and returns whether a check is due.
    fn finish_tick(&self, now: Duration, is_stalled: bool, is_queued: bool) -> bool {
        let mut overdue_times = self.overdue_times.lock();
        if !self.is_requested.swap(false, Ordering::Relaxed) {
            *overdue_times = None;
            return false;
        }
        let (start_time, check_time) = overdue_times.get_or_insert((now, None));
        let last_time = check_time.unwrap_or(*start_time);
        let interval = match (is_queued, is_stalled) {
            (true, _) => QUEUED_CHECK_INTERVAL,
            (false, true) => CHECK_INTERVAL.min(last_time - *start_time),
            (false, false) => CHECK_INTERVAL,
        };
        let is_due = now >= last_time + interval;
        if is_due {
            *check_time = Some(now);
        }
        is_due
    }
}

/// Iterates over `items` from a random index on.
fn iter_rotated<T>(items: &[T]) -> impl Iterator<Item = &T> {
    let (first, second) = items.split_at(draw_random_number() as usize % items.len().max(1));
    second.iter().chain(first)
}

/// Returns the address of the most responsive of `servers` that does not fail together with the server at `contact`.
fn choose_backup<'a>(map: &'a PoolMap, contact: &str, servers: &[(ServerId, Option<Duration>)]) -> Option<&'a str> {
    let domain = &map.find_server(contact)?.1.fault_domain;
    let is_domain_avoided = !domain.is_empty() && map.servers.iter().any(|entry| entry.fault_domain != *domain);
    let is_eligible = |entry: &ServerEntry| {
        let is_independent = entry.address != contact && !(is_domain_avoided && entry.fault_domain == *domain);
        is_independent && entry.is_reachable() && !entry.state.is_slow()
    };
    let entries = iter_rotated(servers).filter_map(|&(server, time)| Some((map.get_server(server)?, time)));
    entries.filter(|(entry, _)| is_eligible(entry)).min_by_key(|&(_, time)| time).map(|(entry, _)| &*entry.address)
}

/// Returns the first reachable server of `entries`. The polled `contact` comes last, since it has just sent its map.
fn choose_checked_server<'a>(
    entries: impl Iterator<Item = &'a ServerEntry>,
    contact: Option<&str>,
) -> Option<&'a ServerEntry> {
    entries.filter(|entry| entry.is_reachable()).min_by_key(|entry| Some(&*entry.address) == contact)
}

impl Session {
    /// Asks a random server for its map if a check is due. `is_queued` says that a server has recently reported progress.
    pub(crate) fn check_map_version(&self, is_queued: bool) {
        let now = self.get_times();
        let is_stalled = now.active_time >= now.progress_time + SUSPICION_TIMEOUT;
        if !self.shared.watchdog.map_check.finish_tick(now.active_time, is_stalled, is_queued) {
            return;
        }
        let placement = self.get_placement();
        let map = placement.get_map();
        let mut servers = self.shared.data_connections.list_servers(map, None);
        servers.retain(|(_, unresponsive_time)| *unresponsive_time < Some(SUSPICION_TIMEOUT));
        let connected = iter_rotated(&servers).filter(|_| is_queued || servers.len() >= SAMPLE_CONNECTION_COUNT);
        let contact = self.shared.maps.get_polled_contact(Duration::ZERO);
        let entry = choose_checked_server(connected.filter_map(|&(id, _)| map.get_server(id)), contact.as_deref())
            .or_else(|| choose_checked_server(iter_rotated(&map.servers), contact.as_deref()));
        let Some(entry) = entry else { return };
        self.shared.runtime.spawn(self.clone().fetch_map_from(entry.address.clone(), map.version));
    }

    /// Keeps a backup poll outstanding while the poller waits. It sends at most one request per tick or new map.
    pub(crate) async fn run_backup_polls(&self) -> Infallible {
        let shared = &*self.shared;
        shared.events.notified().await;
        loop {
            let placement = self.get_placement();
            let (map, contact) = (placement.get_map(), shared.maps.get_polled_contact(BACKUP_DELAY));
            let address = contact
                .as_ref()
                .and_then(|contact| choose_backup(map, contact, &shared.data_connections.list_servers(map, None)));
            shared.maps.set_backed_contact(contact.clone().filter(|_| address.is_some()));
            let Some(address) = address else {
                shared.events.notified().await;
                continue;
            };
            let request = Request::WaitForMap { known_version: map.version, timeout: MAP_WAIT_TIMEOUT_MAX };
            let mut reply = shared.data_connections.main.send_request(address, &request, Payload::new());
            let deadline = self.get_active_time() + BACKUP_TIMEOUT;
            while self.get_active_time() < deadline && shared.maps.get_polled_contact(Duration::ZERO) == contact {
                let reply = tokio::select! {
                    biased;
                    reply = &mut reply => reply,
                    () = shared.events.notified() => continue,
                };
                if async { self.handle_map_reply(None, reply?).await }.await.is_err() {
                    shared.maps.set_backed_contact(None);
                }
                shared.events.notified().await;
                break;
            }
        }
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
        loop {
            let event = self.shared.events.notified();
            if !self.shared.watchdog.is_active()
                || start_time.elapsed() >= self.shared.options.timeout
                || self.shared.maps.get_version() != known_version
            {
                return;
            }
            tokio::select! {
                biased;
                // After an error, the operations that still wait cause another request.
                reply = &mut reply => return drop(async { self.handle_map_reply(None, reply?).await }.await),
                () = event => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use epochstore_protocol::{Incarnation, ServerState};

    use super::*;

    #[test]
    fn check_asks_the_polled_contact_only_if_no_other_server_is_reachable() {
        let entries = [("contact", ServerState::Up), ("down", ServerState::Down), ("other", ServerState::Up)].map(
            |(address, state)| ServerEntry {
                address: address.into(),
                fault_domain: String::new(),
                state,
                incarnation: Incarnation(1),
                changed_version: MapVersion(1),
            },
        );
        for (range, contact, expected_address) in [
            (0..3, Some("contact"), Some("other")),
            (0..3, None, Some("contact")),
            (0..2, Some("contact"), Some("contact")),
            (1..2, None, None),
        ] {
            let entry = choose_checked_server(entries[range].iter(), contact);
            assert_eq!(entry.map(|entry| &*entry.address), expected_address);
        }
    }

    #[test]
    fn checks_back_off_and_are_rare_while_other_requests_succeed_or_advance() {
        for (is_stalled, is_queued, expected_ticks) in [
            (true, false, vec![0, 1, 2, 4, 8, 16, 31, 46, 61]),
            (false, false, vec![15, 30, 45, 60]),
            (true, true, vec![60]),
        ] {
            let (map_check, get_time) = (MapCheck::default(), |tick: u32| tick * Duration::from_millis(200));
            let check_ticks = (0..70).filter(|&tick| {
                map_check.record_wait(OVERDUE_DURATION);
                map_check.finish_tick(get_time(tick), is_stalled, is_queued)
            });
            assert_eq!(Vec::from_iter(check_ticks), expected_ticks);
            assert!(!map_check.finish_tick(get_time(1000), is_stalled, is_queued));
        }
    }
}
