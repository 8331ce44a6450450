//! Decides when a server lacks the space for its share of the pool, because it has lost a device, has fewer than its peers,
//! or got a larger share than it can hold from an extension or from the limit per fault domain.
//!
//! Such a server asks to be marked slow, so that writers and rebuild use the others. Fullness alone is no reason: servers
//! of equal size fill up together. A rebuild can use the last space sooner than that is decided, so it has to wait.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::atomic::Ordering;
use std::time::Duration;

use epochstore_placement::Placement;
use epochstore_pool::PoolNode;
use epochstore_protocol::{Error, MapVersion, Request, Response, Result, ServerId, SlowCause, SlowEvidence};
use epochstore_storage::Access;
use epochstore_transport::{Connector, Credential, Payload};
use futures::future::join_all;
use tokio::time::{Instant, timeout};

use super::Devices;
use super::condition::DeviceCondition;

/// The intervals between checks without and with a reason to expect a shortage.
const CHECK_INTERVALS: [Duration; 2] = [Duration::from_secs(1), Duration::from_millis(100)];
/// A shortage begins when the available bytes fall below the used ones divided by the first value. It ends at the second.
const USED_BYTES_DIVISORS: [u64; 2] = [8, 4];
/// A peer is larger if it has more devices, and its size exceeds this server's by the latter divided by this value.
const SIZE_MARGIN_DIVISOR: u64 = 4;
/// A nearly full server asks this many peers for their size per interval, until it has asked all, and then repeats.
const PEER_COUNT: usize = 5;
const PEER_QUERY_INTERVAL: Duration = Duration::from_secs(3);
const PEER_QUERY_TIMEOUT: Duration = Duration::from_secs(1);
/// If the pool has not avoided a server after this long a shortage, redundancy takes precedence over new writes.
const AVOIDANCE_TIMEOUT: Duration = Duration::from_secs(15);

impl Devices {
    /// Refuses a repaired or moved fragment while this server is nearly full and may be about to be avoided.
    pub(crate) fn check_repair_space(&self) -> Result<()> {
        if self.may_repairs_fill.load(Ordering::Relaxed) {
            return Ok(());
        }
        let (available_bytes, used_bytes) = self.sum_space(self.has_lost_device());
        if available_bytes >= used_bytes / USED_BYTES_DIVISORS[0] {
            return Ok(());
        }
        Err(Error::NoSpace(format!(
            "a nearly full server keeps available_bytes={available_bytes} for writes until it is decided whether the \
             pool avoids it"
        )))
    }

    fn has_lost_device(&self) -> bool {
        let is_detached = |condition: &DeviceCondition| condition.health.get_access() == Access::Detached;
        self.selector.watch_conditions().borrow()[..self.active.len()].iter().any(is_detached)
            || !self.failed.is_empty()
    }

    /// Returns the available and the used bytes. A device that is only suspended does not make its server smaller.
    fn sum_space(&self, has_lost_device: bool) -> (u64, u64) {
        let devices = self.active.iter().filter(|device| device.target.is_open() || !has_lost_device);
        let statuses = devices.map(|device| device.target.get_status());
        statuses.fold((0, 0), |sums, status| (sums.0 + status.available_bytes, sums.1 + status.used_bytes))
    }

    /// Keeps `space_shortage` current.
    pub(crate) async fn monitor_space(&self, node: &PoolNode, credential: &Credential) -> Infallible {
        // The caller ends the process after a failed registration.
        let Ok(instance) = node.wait_for_registration().await else { return std::future::pending().await };
        let connector = Connector::new(credential.clone());
        let mut conditions = self.selector.watch_conditions();
        let (mut peers, mut query_time) = (PeerSample::default(), Instant::now());
        let (mut share, mut shortage_time) = (ShareCheck::default(), None);
        loop {
            conditions.mark_unchanged();
            let has_lost_device = self.has_lost_device();
            let (available_bytes, used_bytes) = self.sum_space(has_lost_device);
            let had_shortage = self.space_shortage.lock().is_some();
            let required_bytes = used_bytes / USED_BYTES_DIVISORS[usize::from(had_shortage)];
            let is_nearly_full = available_bytes < required_bytes;
            if is_nearly_full && !has_lost_device && Instant::now() >= query_time {
                share.apply_current_map(node, instance.server).await;
                peers.query_next_peers(node, &connector, instance.server).await;
                query_time = Instant::now() + PEER_QUERY_INTERVAL;
            } else if Instant::now() >= query_time + PEER_QUERY_INTERVAL {
                // Answers from an earlier period of fullness must not outvote current ones.
                peers.spaces.clear();
            }
            // A peer on the same file system can store more, but has no more room.
            let is_larger = |peer: &PeerSpace| {
                let size_bytes = available_bytes + used_bytes;
                let has_more_devices = peer.device_count > self.active.len()
                    && peer.available_bytes.saturating_add(peer.used_bytes)
                        > size_bytes + size_bytes / SIZE_MARGIN_DIVISOR;
                let is_share_smaller =
                    share.may_exceed_capacity && peer.available_bytes >= peer.used_bytes / USED_BYTES_DIVISORS[0];
                (has_more_devices || is_share_smaller)
                    && (had_shortage || peer.available_bytes > available_bytes + required_bytes)
            };
            let is_undersized = has_lost_device
                || 2 * peers.spaces.values().filter(|peer| is_larger(peer)).count() > peers.spaces.len();
            let evidence =
                SlowEvidence { cause: SlowCause::AvailableSpace, value: available_bytes, peer_value: required_bytes };
            *self.space_shortage.lock() = (is_nearly_full && is_undersized).then_some(evidence);
            shortage_time = (is_nearly_full && is_undersized).then(|| shortage_time.unwrap_or_else(Instant::now));
            let may_fill = is_nearly_full && shortage_time.is_none_or(|time| time.elapsed() >= AVOIDANCE_TIMEOUT);
            self.may_repairs_fill.store(may_fill, Ordering::Relaxed);
            _ = timeout(CHECK_INTERVALS[usize::from(is_undersized)], conditions.changed()).await;
        }
    }
}

/// Whether this server can fill up before its peers although no operator has chosen its share.
#[derive(Default)]
struct ShareCheck {
    map_version: Option<MapVersion>,
    may_exceed_capacity: bool,
}

impl ShareCheck {
    async fn apply_current_map(&mut self, node: &PoolNode, server: ServerId) {
        let map = node.watch_map().borrow().clone();
        let Some(map) = map.filter(|map| Some(map.version) != self.map_version) else { return };
        self.map_version = Some(map.version);
        // An extension cannot check the capacity of servers that have not started, and the tolerance of a fault domain
        // is kept and restored at any imbalance.
        let check_share = move || {
            server.0 >= map.parameters.initial_server_count
                || Placement::new(map).compute_balance().overloaded_servers.contains(&server)
        };
        self.may_exceed_capacity = tokio::task::spawn_blocking(check_share).await.unwrap_or(false);
    }
}

struct PeerSpace {
    device_count: usize,
    available_bytes: u64,
    used_bytes: u64,
}

#[derive(Default)]
struct PeerSample {
    /// The last answer of each peer that is up, by its index in the map.
    spaces: BTreeMap<usize, PeerSpace>,
    query_count: usize,
}

impl PeerSample {
    async fn query_next_peers(&mut self, node: &PoolNode, connector: &Connector, server: ServerId) {
        let Some(map) = node.watch_map().borrow().clone() else { return };
        let is_up = |index: &usize| map.servers.get(*index).is_some_and(|entry| entry.state.is_up());
        let server_count = map.servers.len();
        let indexes: Vec<_> =
            (1..server_count).map(|offset| (server.0 as usize + offset) % server_count).filter(is_up).collect();
        // Consecutive servers often share a rack or a maintenance step, so each query is spread over the map.
        let request_count = PEER_COUNT.min(indexes.len());
        let requests = (0..request_count).map(async |request_index| {
            let index = indexes[(self.query_count + request_index * indexes.len() / request_count) % indexes.len()];
            let reply = connector.send_request(&map.servers[index].address, &Request::GetStatus, Payload::new());
            let Response::Status(status) = timeout(PEER_QUERY_TIMEOUT, reply).await.ok()?.ok()?.response else {
                return None;
            };
            let (available_bytes, used_bytes) = (status.storage.available_bytes, status.storage.used_bytes);
            Some((index, PeerSpace { device_count: status.target_spaces.len(), available_bytes, used_bytes }))
        });
        let answers = join_all(requests).await;
        self.spaces.retain(|index, _| is_up(index));
        self.spaces.extend(answers.into_iter().flatten());
        self.query_count += 1;
    }
}
