//! Decides when a server lacks the space for its share of the pool, because it has lost a device or has fewer than its peers.
//!
//! Such a server asks to be marked slow, so that writers and rebuild use the others. Fullness alone is no reason: servers
//! of equal size fill up together.

use std::convert::Infallible;
use std::time::Duration;

use epochstore_pool::PoolNode;
use epochstore_protocol::{Request, Response, ServerId, ServerStatus, SlowCause, SlowEvidence};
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
/// A nearly full server compares its size with this many peers, once per interval.
const PEER_COUNT: usize = 5;
const PEER_QUERY_INTERVAL: Duration = Duration::from_secs(3);
const PEER_QUERY_TIMEOUT: Duration = Duration::from_secs(1);

impl Devices {
    /// Keeps `space_shortage` current.
    pub(crate) async fn monitor_space(&self, node: &PoolNode, credential: &Credential) -> Infallible {
        // The caller ends the process after a failed registration.
        let Ok(instance) = node.wait_for_registration().await else { return std::future::pending().await };
        let connector = Connector::new(credential.clone());
        let mut conditions = self.selector.watch_conditions();
        let is_detached = |condition: &DeviceCondition| condition.health.get_access() == Access::Detached;
        let (mut peers, mut query_time) = (Vec::new(), Instant::now());
        loop {
            let has_lost_device =
                conditions.borrow_and_update()[..self.active.len()].iter().any(is_detached) || !self.failed.is_empty();
            let (mut available_bytes, mut used_bytes) = (0, 0);
            // A device that is only suspended does not make its server smaller.
            for device in self.active.iter().filter(|device| device.target.is_open() || !has_lost_device) {
                let status = device.target.get_status();
                available_bytes += status.available_bytes;
                used_bytes += status.used_bytes;
            }
            let had_shortage = self.space_shortage.lock().is_some();
            let required_bytes = used_bytes / USED_BYTES_DIVISORS[usize::from(had_shortage)];
            let is_nearly_full = available_bytes < required_bytes;
            if is_nearly_full && !has_lost_device && Instant::now() >= query_time {
                let answers = fetch_peer_statuses(node, &connector, instance.server).await;
                peers = if answers.is_empty() { peers } else { answers };
                query_time = Instant::now() + PEER_QUERY_INTERVAL;
            }
            // A peer on the same file system can store more, but has no more room.
            let is_larger = |&ServerStatus { storage: peer, ref target_spaces, .. }: &ServerStatus| {
                let size_bytes = available_bytes + used_bytes;
                target_spaces.len() > self.active.len()
                    && peer.available_bytes.saturating_add(peer.used_bytes)
                        > size_bytes + size_bytes / SIZE_MARGIN_DIVISOR
                    && (had_shortage || peer.available_bytes > available_bytes + required_bytes)
            };
            let is_undersized =
                has_lost_device || 2 * peers.iter().filter(|peer| is_larger(peer)).count() > peers.len();
            let evidence =
                SlowEvidence { cause: SlowCause::AvailableSpace, value: available_bytes, peer_value: required_bytes };
            *self.space_shortage.lock() = (is_nearly_full && is_undersized).then_some(evidence);
            _ = timeout(CHECK_INTERVALS[usize::from(is_undersized)], conditions.changed()).await;
        }
    }
}

/// Returns the answers of the servers that follow `server` in the map and are up.
async fn fetch_peer_statuses(node: &PoolNode, connector: &Connector, server: ServerId) -> Vec<ServerStatus> {
    let Some(map) = node.watch_map().borrow().clone() else { return Vec::new() };
    let others = map.servers.iter().cycle().skip(server.0 as usize).take(map.servers.len()).skip(1);
    let requests = others.filter(|entry| entry.state.is_up()).take(PEER_COUNT).map(async |entry| {
        let reply = connector.send_request(&entry.address, &Request::GetStatus, Payload::new());
        match timeout(PEER_QUERY_TIMEOUT, reply).await.ok()?.ok()?.response {
            Response::Status(status) => Some(*status),
            _ => None,
        }
    });
    join_all(requests).await.into_iter().flatten().collect()
}
