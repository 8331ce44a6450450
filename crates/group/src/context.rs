//! What the groups of a host share: settings, clocks, the map, the catalog, and the outputs.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochstore_placement::Placement;
use epochstore_protocol::{
    Catalog, ContainerId, ContainerRecord, Epoch, Error, GroupId, GroupReply, MapVersion, Redundancy, ReplicaKey,
    ReplicaWrite, Result, RetentionPressure, Rope, ServerId, ServerInstance, ServerState, UsageLevels, encode,
};

use crate::entry::LogPosition;
use crate::message::PeerMessage;
use crate::pool_client::PoolClient;
use crate::{Action, HostOptions, Now};

/// A peer that answers nothing for this long after a retransmission is reported to the pool service.
const RESPONSE_TIMEOUT: Duration = Duration::from_millis(750);
/// At most this much of the time between two retransmissions counts as silence, so that a host whose own process was
/// stalled does not report its peers.
const UNRESPONSIVE_STEP_MAX: Duration = Duration::from_millis(400);
/// Lower bound of the interval between requests for the same map version.
const MAP_REQUEST_INTERVAL: Duration = Duration::from_secs(1);

/// How long a peer has left retransmissions unanswered.
struct UnresponsivePeer {
    duration: Duration,
    last_retransmission_time: Duration,
}

/// A write that waits for [`Event::Persisted`](crate::Event::Persisted).
pub(crate) struct PendingWrite {
    sequence: u64,
    pub key: ReplicaKey,
    pub position: LogPosition,
}

pub(crate) struct Context {
    pub options: HostOptions,
    pub now: Now,
    pub catalog: Arc<Catalog>,
    pub retention_pressure: RetentionPressure,
    pub usage_levels: UsageLevels,
    pub pool: PoolClient,
    pub actions: VecDeque<Action>,
    /// See [`GroupHost::take_rare_events`](crate::GroupHost::take_rare_events).
    pub rare_events: BTreeMap<&'static str, u64>,
    placement: Option<Arc<Placement>>,
    /// The monotonic time of the first placement.
    start_time: Option<Duration>,
    /// The time of the last `Action::RaisePoolTime`, which applies here before the driver has executed it.
    pool_time_floor: Duration,
    /// The version and the time of the last `Action::RequireMap`.
    last_map_request: (MapVersion, Duration),
    /// The writes of the next `Action::Persist`.
    writes: Vec<(ReplicaKey, ReplicaWrite)>,
    last_write_sequence: u64,
    pending_writes: VecDeque<PendingWrite>,
    /// Bounded by the pool map.
    silent_peers: BTreeMap<ServerInstance, UnresponsivePeer>,
}

impl Context {
    pub fn new(options: HostOptions) -> Self {
        Self {
            options,
            now: Now::default(),
            catalog: Arc::default(),
            retention_pressure: RetentionPressure::None,
            usage_levels: UsageLevels::default(),
            pool: PoolClient::default(),
            actions: VecDeque::new(),
            rare_events: BTreeMap::new(),
            placement: None,
            start_time: None,
            pool_time_floor: Duration::ZERO,
            last_map_request: (MapVersion(0), Duration::ZERO),
            writes: Vec::new(),
            last_write_sequence: 0,
            pending_writes: VecDeque::new(),
            silent_peers: BTreeMap::new(),
        }
    }

    pub fn set_placement(&mut self, placement: Arc<Placement>) {
        self.placement = Some(placement);
        self.start_time.get_or_insert(self.now.monotonic);
        let mut silent_peers = std::mem::take(&mut self.silent_peers);
        silent_peers.retain(|instance, _| self.get_reachable_instance(instance.server) == Some(*instance));
        self.silent_peers = silent_peers;
    }

    pub fn get_map_version(&self) -> MapVersion {
        self.placement.as_ref().map_or(MapVersion(0), |placement| placement.get_map().version)
    }

    pub fn get_server_count(&self) -> usize {
        self.placement.as_ref().map_or(0, |placement| placement.get_map().servers.len())
    }

    /// Returns whether `container` has a quota, and the pool has another container.
    pub fn has_share(&self, container: ContainerId) -> bool {
        self.catalog.quotas.contains_key(&container) && self.catalog.containers.len() > 1
    }

    pub fn get_group_count(&self) -> usize {
        self.placement.as_ref().map_or(0, |placement| placement.get_map().parameters.group_count.into())
    }

    /// Returns whether `group` is below the map's group count.
    pub fn is_group_known(&self, group: GroupId) -> bool {
        self.get_placement(group).is_some()
    }

    fn get_placement(&self, group: GroupId) -> Option<&Placement> {
        self.placement.as_deref().filter(|placement| group.0 < placement.get_map().parameters.group_count)
    }

    pub fn get_leader(&self, group: GroupId) -> Option<ServerId> {
        self.get_placement(group)?.get_layout(group).get_leader()
    }

    /// Returns the index replicas of `group` under the map, the leader first.
    pub fn list_replicas(&self, group: GroupId) -> Vec<ServerInstance> {
        self.get_placement(group)
            .map_or_else(Vec::new, |placement| list_instances(placement, &placement.get_layout(group).replicas))
    }

    /// Returns the members of `group` under the map.
    pub fn list_members(&self, group: GroupId) -> Vec<ServerInstance> {
        self.get_placement(group)
            .map_or_else(Vec::new, |placement| list_instances(placement, &placement.get_layout(group).members))
    }

    /// Returns the most fragments that a new stripe of `group` can have under the map.
    pub fn limit_redundancy(&self, group: GroupId, redundancy: Redundancy) -> Redundancy {
        let layout = self.get_placement(group).map(|placement| placement.get_layout(group));
        layout.map_or(redundancy.limit_data_count(1), |layout| layout.limit_redundancy(redundancy))
    }

    /// Returns whether the map says that `server` is too slow for an index role.
    pub fn is_slow(&self, server: ServerId) -> bool {
        let entry = self.placement.as_ref().and_then(|placement| placement.get_map().get_server(server));
        entry.is_some_and(|entry| entry.state == ServerState::Slow)
    }

    /// Returns the current instance of `server` if the map expects it to answer.
    pub fn get_reachable_instance(&self, server: ServerId) -> Option<ServerInstance> {
        let map = self.placement.as_ref()?.get_map();
        map.get_server(server).filter(|entry| entry.is_reachable()).and(map.get_instance(server))
    }

    pub fn require_map(&mut self, version: MapVersion) {
        let (requested_version, request_time) = self.last_map_request;
        let is_due = version > requested_version || self.now.monotonic >= request_time + MAP_REQUEST_INTERVAL;
        if version > self.get_map_version() && is_due {
            self.last_map_request = (version, self.now.monotonic);
            self.actions.push_back(Action::RequireMap(version));
        }
    }

    /// Returns the newest known record of a container, from the catalog or from the pool service's last reply.
    pub fn get_container(&self, container: ContainerId) -> Option<&Arc<ContainerRecord>> {
        let records = [self.catalog.containers.get(&container), self.pool.get_container(container)];
        records.into_iter().flatten().max_by_key(|record| record.retention.version)
    }

    pub fn count_rare_event(&mut self, name: &'static str) {
        tracing::debug!(name, "rare event");
        *self.rare_events.entry(name).or_default() += 1;
    }

    pub fn get_pool_time(&self) -> Duration {
        self.now.unix.max(self.pool_time_floor)
    }

    pub fn get_clock(&self) -> Epoch {
        Epoch::from_unix_time(self.get_pool_time())
    }

    /// Returns the pool time at which this host got its first map.
    pub fn get_start_epoch(&self) -> Epoch {
        let uptime = self.start_time.map_or(Duration::ZERO, |start_time| self.now.monotonic.saturating_sub(start_time));
        Epoch::from_unix_time(self.get_pool_time().saturating_sub(uptime))
    }

    pub fn raise_pool_time(&mut self, time: Duration) {
        assert!(time > self.pool_time_floor, "the floor of the pool time only rises");
        self.count_rare_event("pool time raised to stored state");
        self.pool_time_floor = time;
        self.actions.push_back(Action::RaisePoolTime(time));
    }

    pub fn send_reply(&mut self, token: u64, result: Result<GroupReply>) {
        self.actions.push_back(Action::Reply { token, result });
    }

    /// Answers a request that had no effect and can be retried.
    pub fn send_not_ready(&mut self, token: u64, group: GroupId, reason: impl Into<String>) {
        self.send_reply(token, Err(Error::GroupNotReady { group, reason: reason.into() }));
    }

    pub fn send_message(&mut self, server: ServerId, group: GroupId, message: &PeerMessage) {
        self.send_encoded(server, group, encode(message).into());
    }

    pub fn send_encoded(&mut self, server: ServerId, group: GroupId, message: Bytes) {
        self.actions.push_back(Action::Send { server, group, message });
    }

    /// Notes a retransmission to `peer`, and reports the peer if it has been silent for too long.
    pub fn record_retransmission(&mut self, peer: ServerInstance) {
        let now = self.now.monotonic;
        let unresponsive_peer = self
            .silent_peers
            .entry(peer)
            .or_insert(UnresponsivePeer { duration: Duration::ZERO, last_retransmission_time: now });
        unresponsive_peer.duration +=
            now.saturating_sub(unresponsive_peer.last_retransmission_time).min(UNRESPONSIVE_STEP_MAX);
        unresponsive_peer.last_retransmission_time = now;
        if unresponsive_peer.duration >= RESPONSE_TIMEOUT {
            unresponsive_peer.duration = Duration::ZERO;
            self.pool.report_unreachable(peer);
        }
    }

    pub fn record_reply(&mut self, peer: ServerInstance) {
        self.silent_peers.remove(&peer);
    }

    /// Queues a write to `stored_key` that makes the replica `key` durable up to `position`.
    pub fn write_replica(
        &mut self,
        key: ReplicaKey,
        stored_key: ReplicaKey,
        write: ReplicaWrite,
        position: LogPosition,
    ) {
        self.writes.push((stored_key, write));
        self.pending_writes.push_back(PendingWrite { sequence: self.last_write_sequence + 1, key, position });
    }

    pub fn compact_replica(&mut self, stored_key: ReplicaKey, image: Rope) {
        self.writes.push((stored_key, ReplicaWrite::Compact(image)));
    }

    pub fn remove_replica(&mut self, key: ReplicaKey) {
        self.writes.push((key, ReplicaWrite::Remove));
    }

    /// Returns the next write that is durable once `sequence` is.
    pub fn take_durable_write(&mut self, sequence: u64) -> Option<PendingWrite> {
        self.pending_writes.pop_front_if(|write| write.sequence <= sequence)
    }

    /// Emits the queued writes and pool service requests of all groups.
    pub fn flush_outputs(&mut self) {
        if !self.writes.is_empty() {
            self.last_write_sequence += 1;
            let writes = std::mem::take(&mut self.writes);
            self.actions.push_back(Action::Persist { sequence: self.last_write_sequence, writes });
        }
        self.pool.flush_requests(&mut self.actions);
    }
}

fn list_instances(placement: &Placement, servers: &[ServerId]) -> Vec<ServerInstance> {
    servers.iter().filter_map(|server| placement.get_map().get_instance(*server)).collect()
}
