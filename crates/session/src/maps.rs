//! The cached pool map and its refresh.
//!
//! Maps come from the *contact*: one server, chosen at random, that also receives this session's pool service requests
//! and failure reports. An operation that suspects a newer map calls [`Session::request_map`], and one poller task
//! serves all such requests, so the polling rate does not depend on how many operations wait. The intervals
//! below grow with the contact's [`LoadFactor`], so it hardly depends on how many clients wait either.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use epochstore_placement::Placement;
use epochstore_protocol::{
    Error, LoadFactor, MapDelta, MapVersion, PoolId, PoolMap, PoolParameters, Request, Response, Result, add_jitter,
};
use epochstore_transport::{Payload, Reply};
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::{Mutex, RwLock};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use crate::Session;
use crate::call::make_unexpected_reply_error;
use crate::ids::draw_random_number;
use crate::retry::Retrier;
use crate::session::Shared;

/// The poller waits for a quarter of the time for which it has been polling, within these bounds.
const POLL_INTERVAL_MIN: Duration = Duration::from_millis(10);
const POLL_INTERVAL_MAX: Duration = Duration::from_millis(250);
/// After this many polls without a new map the contact is replaced, because it may be partitioned from the pool.
const UNCHANGED_POLL_COUNT_MAX: u32 = 20;
/// A fetch asks one more server whenever all have been silent for this long times their count, up to the maximum.
const STAGGER_INTERVAL: Duration = Duration::from_millis(200);
const STAGGER_INTERVAL_MAX: Duration = Duration::from_secs(1);
/// A fetch fails if no server answers for this long, or for the session's timeout if that is shorter.
const FETCH_TIMEOUT: Duration = Duration::from_secs(10);
/// A fetch fails once this many servers have answered with an error.
const REFUSAL_COUNT_MAX: usize = 3;
/// A fetch tries at most this many servers of the cached map before it tries the seeds.
const MAPPED_CANDIDATE_COUNT_MAX: usize = 64;
/// A seed remains the contact only if that concentrates the clients by less than this factor.
const SEED_CONCENTRATION_MAX: usize = 4;

pub(crate) struct MapCache {
    placement: RwLock<Arc<Placement>>,
    /// The version in `placement`, readable without the lock.
    version: AtomicU64,
    seeds: Vec<String>,
    contact: Mutex<Option<String>>,
    /// From the last reply of a contact.
    load_factor: Mutex<LoadFactor>,
    poller: Mutex<PollerState>,
    /// Ends the poller's sleep when a newer map is known to exist.
    newer_map_exists: Notify,
    started_fetch_count: AtomicU64,
    /// Locked during a fetch. Holds the index and the result of the last completed one.
    last_fetch: tokio::sync::Mutex<Option<(u64, Result<()>)>>,
}

#[derive(Default)]
struct PollerState {
    is_running: bool,
    is_requested: bool,
    /// The highest version that a server has named in a refusal.
    minimum_version: MapVersion,
    unchanged_poll_count: u32,
}

impl MapCache {
    pub fn new(pool: PoolId, seeds: Vec<String>) -> Self {
        let empty_map = PoolMap::new(PoolParameters { pool, group_count: 0, initial_server_count: 0 });
        Self {
            placement: RwLock::new(Arc::new(Placement::new(Arc::new(empty_map)))),
            version: AtomicU64::new(0),
            seeds,
            contact: Mutex::default(),
            load_factor: Mutex::default(),
            poller: Mutex::default(),
            newer_map_exists: Notify::new(),
            started_fetch_count: AtomicU64::new(0),
            last_fetch: tokio::sync::Mutex::default(),
        }
    }

    pub fn get_placement(&self) -> Arc<Placement> {
        self.placement.read().clone()
    }

    pub fn get_version(&self) -> MapVersion {
        MapVersion(self.version.load(Ordering::Acquire))
    }

    pub fn get_load_factor(&self) -> u32 {
        self.load_factor.lock().get_value()
    }

    /// Draws whether this client takes an action that every other client of its contact would take too.
    pub fn draw_participation(&self) -> bool {
        let load_factor = u64::from(self.get_load_factor());
        load_factor == 1 || draw_random_number().is_multiple_of(load_factor * load_factor)
    }

    /// Returns the contact's address. If there is none, or it is `excluded_address`, another server becomes the contact.
    pub fn choose_contact(&self, excluded_address: Option<&str>) -> Option<String> {
        let placement = self.get_placement();
        let is_allowed = |address: &&str| Some(*address) != excluded_address;
        let mut contact = self.contact.lock();
        if contact.as_deref().filter(is_allowed).is_none() {
            *contact = self.iter_candidates(placement.get_map()).find(is_allowed).map(str::to_owned);
        }
        contact.clone()
    }

    /// Stops using `address` as the contact.
    pub fn abandon_contact(&self, address: &str) {
        self.contact.lock().take_if(|contact| contact == address);
    }

    /// Iterates over the servers that can be asked for a map, in random order.
    fn iter_candidates<'a>(&'a self, map: &'a PoolMap) -> impl Iterator<Item = &'a str> + Send {
        let reachable = iter_shuffled(&map.servers).filter(|entry| entry.is_reachable() && !entry.state.is_slow());
        let mapped = reachable.map(|entry| &entry.address).take(MAPPED_CANDIDATE_COUNT_MAX);
        mapped.chain(iter_shuffled(&self.seeds)).map(String::as_str)
    }
}

/// Visits each item once, from a random start. The stride separates neighbours, which often share a fault domain.
fn iter_shuffled<T>(items: &[T]) -> impl Iterator<Item = &T> {
    const PRIME_STRIDE: u64 = 1_000_003;
    let (start, item_count) = (draw_random_number() >> 1, items.len() as u64);
    (0..item_count).map(move |step| &items[((start + step * PRIME_STRIDE) % item_count) as usize])
}

impl Session {
    /// Asks a server for its map, and returns the newest known placement. Concurrent calls share one request.
    pub async fn refresh_map(&self) -> Result<Arc<Placement>> {
        let mut retrier = Retrier::new(self, "refreshing the pool map");
        while let Err(error) = self.fetch_map().await {
            retrier.back_off(self.shared.maps.get_version(), error).await?;
        }
        Ok(self.get_placement())
    }

    /// Returns a placement of at least `version`, which a server has reported.
    pub async fn wait_for_map(&self, version: MapVersion) -> Result<Arc<Placement>> {
        if self.shared.maps.get_version() >= version {
            return Ok(self.get_placement());
        }
        self.request_map(version);
        self.refresh_map().await
    }

    /// Fetches the map from the seeds. Only a seed that answers, but has no map yet, is worth waiting for.
    pub(crate) async fn fetch_first_map(&self) -> Result<()> {
        let maps = &self.shared.maps;
        if maps.seeds.is_empty() {
            return Err(Error::InvalidArgument("the pool file lists no servers".into()));
        }
        let mut retrier = Retrier::new(self, "connecting to the pool");
        loop {
            match self.fetch_map().await {
                Ok(()) => break,
                Err(Error::Disconnected { address, reason, .. }) => {
                    return Err(Error::Unavailable(format!(
                        "none of the {} servers in the pool file answers (for example {address}: {reason}); \
                         check that the pool is running",
                        maps.seeds.len()
                    )));
                }
                Err(error) => retrier.back_off(MapVersion(0), error).await?,
            }
        }
        if maps.seeds.len() * SEED_CONCENTRATION_MAX <= self.get_placement().get_map().servers.len()
            && let Some(seed) = maps.contact.lock().take()
        {
            self.shared.control_connector.close_connection(&seed);
        }
        Ok(())
    }

    /// Makes the poller fetch the map soon. `minimum_version` is a version that is known to exist.
    pub(crate) fn request_map(&self, minimum_version: MapVersion) {
        let maps = &self.shared.maps;
        let mut poller = maps.poller.lock();
        poller.is_requested = true;
        if minimum_version > poller.minimum_version {
            poller.minimum_version = minimum_version;
            maps.newer_map_exists.notify_waiters();
        }
        if !std::mem::replace(&mut poller.is_running, true) {
            self.shared.runtime.spawn(self.clone().run_map_poller());
        }
    }

    /// Caches `map` if it is newer, and fails the requests to servers that have stopped or restarted.
    pub(crate) fn install_map(&self, map: Arc<PoolMap>) {
        let Shared { maps, data_connections, control_connector, events, .. } = &*self.shared;
        let mut placement = maps.placement.write();
        if map.version <= placement.get_map().version {
            return;
        }
        for (old, new) in placement.get_map().servers.iter().zip(&map.servers) {
            if new.state.is_slow() {
                maps.abandon_contact(&new.address);
            }
            if old.is_reachable() && (!new.is_reachable() || new.incarnation != old.incarnation) {
                maps.abandon_contact(&old.address);
                data_connections.close_connections(&old.address);
                control_connector.close_connection(&old.address);
            }
        }
        maps.version.store(map.version.0, Ordering::Release);
        *placement = Arc::new(Placement::new(map));
        drop(placement);
        events.notify_waiters();
    }

    async fn run_map_poller(self) {
        let maps = &self.shared.maps;
        let start_time = Instant::now();
        loop {
            {
                let mut poller = maps.poller.lock();
                poller.is_running = std::mem::take(&mut poller.is_requested);
                if !poller.is_running {
                    return;
                }
            }
            let newer_map_exists = maps.newer_map_exists.notified();
            let old_version = maps.get_version();
            let is_unchanged = self.fetch_map().await.is_err() || maps.get_version() == old_version;
            self.count_poll(is_unchanged);
            let load_factor = maps.get_load_factor();
            let interval_min = POLL_INTERVAL_MIN * load_factor * load_factor;
            let interval = (start_time.elapsed() / 4).clamp(interval_min, POLL_INTERVAL_MAX * load_factor);
            let _ = timeout(add_jitter(interval, draw_random_number()), newer_map_exists).await;
        }
    }

    fn count_poll(&self, is_unchanged: bool) {
        let maps = &self.shared.maps;
        let mut poller = maps.poller.lock();
        poller.unchanged_poll_count =
            if is_unchanged { (poller.unchanged_poll_count + 1) % UNCHANGED_POLL_COUNT_MAX } else { 0 };
        if is_unchanged && poller.unchanged_poll_count == 0 {
            *maps.contact.lock() = None;
        }
    }

    /// Returns the result of a fetch that started after this call.
    async fn fetch_map(&self) -> Result<()> {
        let maps = &self.shared.maps;
        let first_usable_index = maps.started_fetch_count.load(Ordering::SeqCst);
        let mut last_fetch = maps.last_fetch.lock().await;
        if let Some((_, result)) = last_fetch.as_ref().filter(|(index, _)| *index >= first_usable_index) {
            return result.clone();
        }
        let index = maps.started_fetch_count.fetch_add(1, Ordering::SeqCst);
        let result = self.race_map_requests().await;
        *last_fetch = Some((index, result.clone()));
        result
    }

    /// Asks the contact, and further servers after each failure or interval of silence. The first to answer becomes
    /// the contact. The error is `Disconnected` only if no server answered at all.
    async fn race_map_requests(&self) -> Result<()> {
        let Shared { maps, control_connector, options, .. } = &*self.shared;
        let placement = self.get_placement();
        let minimum_version = maps.poller.lock().minimum_version;
        let request = Request::GetMap { known_version: placement.get_map().version, minimum_version };
        let contact = maps.choose_contact(None);
        let mut candidates = contact.as_deref().into_iter().chain(maps.iter_candidates(placement.get_map()));

        let mut replies = FuturesUnordered::new();
        let mut asked_addresses = Vec::new();
        let mut silent_addresses = Vec::new();
        let mut refusals = Vec::new();
        let mut last_error = Error::Unavailable("this server has no pool map yet".into());
        // A sum of intervals rather than a deadline, so that suspending the process does not expire it.
        let mut silence = Duration::ZERO;
        let result = loop {
            if let Some(address) = find_new_address(&mut candidates, &asked_addresses) {
                asked_addresses.push(address);
                silent_addresses.push(address);
                let reply = control_connector.send_request(address, &request, Payload::new());
                replies.push(async move { (address, reply.await) });
            }
            let interval = (STAGGER_INTERVAL * silent_addresses.len() as u32).min(STAGGER_INTERVAL_MAX);
            let interval = (interval * maps.get_load_factor().pow(2)).min(FETCH_TIMEOUT / 2);
            let (address, reply) = tokio::select! {
                biased;
                next = replies.next() => match next {
                    Some(next) => next,
                    None => break Err(refusals.pop().unwrap_or(last_error)),
                },
                () = sleep(interval) => {
                    silence += interval;
                    if silence < FETCH_TIMEOUT.min(options.timeout) {
                        continue;
                    }
                    let (address, reason) = (silent_addresses[0].to_owned(), format!("no answer within {silence:?}"));
                    break Err(refusals.pop().unwrap_or(Error::Disconnected { address, reason, was_sent: true }));
                }
            };
            silent_addresses.retain(|silent_address| *silent_address != address);
            match reply.and_then(|reply| self.handle_map_reply(address, reply)) {
                Ok(()) => break Ok(()),
                Err(error @ Error::Disconnected { .. }) => last_error = error,
                Err(error) if refusals.len() + 1 == REFUSAL_COUNT_MAX => break Err(error),
                Err(error) => refusals.push(error),
            }
            maps.abandon_contact(address);
        };
        // This also fails the pool service requests that wait for a paused contact, so that they move to the new one.
        for address in silent_addresses {
            maps.abandon_contact(address);
            control_connector.close_connection(address);
        }
        result
    }

    fn handle_map_reply(&self, address: &str, reply: Reply) -> Result<()> {
        let Response::Map { delta, clock, load_factor } = reply.response else {
            return Err(make_unexpected_reply_error("GetMap", &reply.response));
        };
        self.shared.clock.observe_time(clock.to_unix_time());
        *self.shared.maps.load_factor.lock() = load_factor;
        *self.shared.maps.contact.lock() = Some(address.to_owned());
        if let Some(map) = apply_delta(self.get_placement().get_map(), &delta)? {
            self.install_map(Arc::new(map));
        }
        Ok(())
    }
}

fn find_new_address<'a>(candidates: &mut impl Iterator<Item = &'a str>, asked: &[&str]) -> Option<&'a str> {
    candidates.find(|address| !asked.contains(address))
}

fn apply_delta(map: &PoolMap, delta: &MapDelta) -> Result<Option<PoolMap>> {
    match (map.version, delta.version) {
        (MapVersion(0), MapVersion(0)) => Err(Error::Unavailable("the pool is not formatted yet".into())),
        (MapVersion(0), _) => PoolMap::new(delta.parameters).apply_delta(delta),
        _ => map.apply_delta(delta),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shuffled_iteration_visits_each_item_once() {
        for item_count in [0, 1, 2, 36, 1000] {
            let items: Vec<u32> = (0..item_count).collect();
            let mut visited: Vec<u32> = iter_shuffled(&items).copied().collect();
            visited.sort_unstable();
            assert_eq!(visited, items);
        }
    }
}
