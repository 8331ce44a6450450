//! Registration, and the batching of membership changes into map versions.
//!
//! Every version makes groups reconfigure. A failure is committed at once, because writes wait for it; arrivals wait
//! until no more come, so that a whole pool starts with few versions.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use epochstore_protocol::{Error, Incarnation, PoolMap, Result, ServerId, ServerInstance, ServerState};
use rand::seq::IteratorRandom;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, timeout, timeout_at};

use super::Leader;
use crate::MembershipChange;
use crate::datagram::{Body, send_to_all};
use crate::message::Registration;
use crate::node::Node;
use crate::raft::{Operation, convert_raft_error};
use crate::view::Update;

/// A batch of arrivals closes after this long without another: the first value if it has one change, else the second.
const BATCH_IDLE_TIMEOUTS: [Duration; 2] = [Duration::from_millis(50), Duration::from_millis(300)];
const BATCH_DELAY_MAX: Duration = Duration::from_secs(2);
/// The interval between versions starts at the minimum, and doubles while changes keep coming.
const VERSION_INTERVAL_MIN: Duration = Duration::from_millis(25);
const VERSION_INTERVAL_MAX: Duration = Duration::from_millis(200);
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(1);
/// Upper bound of the absent servers that are contacted in one interval.
const ANNOUNCEMENT_COUNT_MAX: usize = 1024;
/// With this much index memory per server, an arrival is a backup before it leads. That costs a second map version, and
/// spares its groups the pause in which a leader without an index copies one.
const DEFERRING_INDEX_BYTES_MIN: u64 = 16 << 20;

pub(crate) type QueuedChange = (MembershipChange, oneshot::Sender<Result<()>>);

impl Leader {
    pub(super) async fn register_server(&self, registration: Registration) -> Result<Option<ServerInstance>> {
        let Registration { address, previous, process_token, known_map, known_versions, evidence } = registration;
        self.wait_for_all_voters().await?;
        let map = self.read_latest_map().await?;
        let issued = self.machine.get_publication();
        if known_map
            .is_some_and(|(_, stamp)| stamp.lineage != issued.stamp.lineage || !issued.descends_from(known_versions))
        {
            let (known, current) = (known_versions.versions, issued.get_versions());
            return Err(Error::Corrupt(format!(
                "server {address} has map_version={} and catalog_version={}, which the pool service at map_version={} \
                 and catalog_version={} has not issued; either the pool was formatted again, or most voters have lost \
                 state: restore their disks, or erase this server's directories to accept the loss",
                known.map, known.catalog, current.map, current.catalog
            )));
        }
        let (server, entry) = map.find_server(&address).ok_or_else(|| {
            Error::NotFound(format!("address {address} in the pool map; extend the pool with this server"))
        })?;
        if let Some(incarnation) = evidence.leftover_incarnation.filter(|&it| it > entry.incarnation) {
            return Err(Error::Corrupt(format!(
                "server {address} has index replicas of its incarnation {incarnation} beside files of an earlier one, and the \
                 pool service has issued only {}; a backup was copied into directories that were not empty: empty them, and \
                 restore this server again or let it be rebuilt",
                entry.incarnation
            )));
        }
        let find_registration = || self.machine.read_state(|state| state.find_registration(&address, process_token));
        if entry.incarnation == previous && find_registration().is_none() {
            self.restore_failovers(&evidence).await?;
            let previous = ServerInstance { server, incarnation: previous };
            self.change_membership(MembershipChange::Register { previous, process_token }).await?;
        }
        Ok(find_registration())
    }

    /// Returns once the batch with `change` is applied.
    pub(super) async fn change_membership(&self, change: MembershipChange) -> Result<()> {
        let (sender, receiver) = oneshot::channel();
        self.changes.send((change, sender)).await.map_err(|_| convert_raft_error("the leader has changed"))?;
        receiver.await.map_err(|_| convert_raft_error("the leader has changed"))?
    }

    pub(super) async fn commit_changes(&self, node: &Node, mut queue: mpsc::Receiver<QueuedChange>) {
        let mut interval = Duration::ZERO;
        let mut commit_time = None::<Instant>;
        while let Some(first) = queue.recv().await {
            let is_burst = commit_time.is_some_and(|time| time.elapsed() < VERSION_INTERVAL_MAX);
            interval = if is_burst { interval * 2 } else { Duration::ZERO };
            interval = interval.clamp(VERSION_INTERVAL_MIN, VERSION_INTERVAL_MAX);
            let earliest_time = commit_time.map_or_else(Instant::now, |time| time + interval);
            let batch = self.collect_batch(node, first, &mut queue, earliest_time).await;
            let (mut changes, senders): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
            if let Ok(map) = self.get_map() {
                let arrivals = Vec::from_iter(changes.iter().filter_map(|change| find_arrival(&map, change)));
                let is_late = |arrival: &&ServerInstance| {
                    map.get_instance(arrival.server) == Some(**arrival)
                        && self.speed_policy.lock().is_held_as_late(&map, arrival.server)
                };
                changes.extend(
                    arrivals.iter().filter(is_late).map(|&it| MembershipChange::MarkSlow(it, ServerState::Slow)),
                );
                if has_large_indexes(node) {
                    changes.extend(arrivals.into_iter().map(MembershipChange::DeferLeadership));
                }
            }
            let result = self.commit_membership(changes).await;
            commit_time = Some(Instant::now());
            senders.into_iter().for_each(|sender| drop(sender.send(result.clone())));
        }
    }

    /// Commits `changes` as one map version.
    pub(super) async fn commit_membership(&self, changes: Vec<MembershipChange>) -> Result<()> {
        let change_count = changes.len();
        self.commit_operation(Operation::ChangeMembership(changes)).await?;
        tracing::info!(map_version = %self.get_map()?.version, change_count, "changed the pool map");
        Ok(())
    }

    async fn collect_batch(
        &self,
        node: &Node,
        first: QueuedChange,
        queue: &mut mpsc::Receiver<QueuedChange>,
        earliest_time: Instant,
    ) -> Vec<QueuedChange> {
        let (latest_time, map) = (Instant::now() + BATCH_DELAY_MAX, self.get_map().ok());
        let server_count = map.as_ref().map_or(0, |map| map.servers.len());
        let (mut batch, mut registered, mut has_failure) = (Vec::new(), BTreeSet::new(), false);
        let (mut readmitted, mut down_siblings) = (BTreeSet::new(), BTreeSet::new());
        let mut next = Some(first);
        while let Some(queued) = next {
            match queued.0 {
                MembershipChange::Register { previous, .. } => drop(registered.insert(previous.server)),
                MembershipChange::Readmit(instance) => {
                    readmitted.insert(instance.server);
                    down_siblings.extend(map.iter().flat_map(|map| list_down_siblings(node, map, instance.server)));
                }
                MembershipChange::MarkDown(_)
                | MembershipChange::MarkDownWithinFraction(_)
                | MembershipChange::SetSpeed(..)
                | MembershipChange::MarkSlow(..) => has_failure = true,
                MembershipChange::DeferLeadership(_) => {}
            }
            batch.push(queued);
            let deadline = if has_failure || registered.len() == server_count {
                earliest_time
            } else if registered.is_empty() && !down_siblings.is_subset(&readmitted) {
                latest_time
            } else {
                (Instant::now() + BATCH_IDLE_TIMEOUTS[usize::from(batch.len() > 1)]).min(latest_time).max(earliest_time)
            };
            next = timeout_at(deadline, queue.recv()).await.ok().flatten();
        }
        batch
    }

    /// Tells servers that are `Down` where the leader is, because their seeds and stored maps may all be out of date.
    pub(super) async fn announce_to_absent_servers(&self, node: &Arc<Node>) {
        let count_servers = |map: Option<&Arc<PoolMap>>| map.map_or(0, |map| map.servers.len());
        loop {
            let map = node.view.get_map();
            let absent = map.iter().flat_map(|map| &map.servers).filter(|entry| entry.state == ServerState::Down);
            let absent = absent.choose_multiple(&mut rand::rng(), ANNOUNCEMENT_COUNT_MAX);
            send_to_all(node, absent.iter().map(|entry| entry.address.as_str()), Body::Announcement(Update::default()));
            let extension = node.view.wait_for_state(|state| {
                (count_servers(state.publication.map.as_ref()) > count_servers(map.as_ref())).then_some(())
            });
            let _ = timeout(ANNOUNCEMENT_INTERVAL, extension).await;
        }
    }
}

/// Returns whether copying an index would pause its group noticeably. Placement gives every server about as much of the
/// indexes as this one has.
pub(super) fn has_large_indexes(node: &Node) -> bool {
    node.get_index_bytes.get().is_some_and(|get_bytes| get_bytes() >= DEFERRING_INDEX_BYTES_MIN)
}

/// Returns the down servers of the failure unit of `server`. A readmission waits for theirs.
fn list_down_siblings(node: &Node, map: &PoolMap, server: ServerId) -> Vec<ServerId> {
    let units = node.detector.delays.get_units(map);
    let down_servers = map.iter_servers().filter(|(_, entry)| entry.state == ServerState::Down && entry.has_started());
    down_servers.map(|(other, _)| other).filter(|&other| units.get_unit(other) == units.get_unit(server)).collect()
}

/// Returns the instance that `change` adds to `map`. A repeated request adds none.
fn find_arrival(map: &PoolMap, change: &MembershipChange) -> Option<ServerInstance> {
    match *change {
        MembershipChange::Register { previous, .. } if map.get_instance(previous.server)? == previous => {
            Some(ServerInstance { incarnation: Incarnation(previous.incarnation.0.saturating_add(1)), ..previous })
        }
        MembershipChange::Readmit(instance) if map.get_server(instance.server)?.state == ServerState::Down => {
            Some(instance)
        }
        _ => None,
    }
}
