//! Hosts, disks, a network and a pool service in memory. Everything random comes from one seed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use epochstore_group::{Action, Event, GroupHost, HostOptions, LeaderView, MaintenanceCommand, Now};
use epochstore_placement::Placement;
use epochstore_pool::{MembershipChange, PoolState};
use epochstore_protocol::{
    ContainerId, ContainerOptions, Error, GroupId, GroupReply, GroupRequest, NewServer, PoolId, PoolReply, PoolRequest,
    RecoveredReplica, ReplicaKey, ReplicaWrite, Result, ServerId, ServerInstance, StripeId,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

pub const SERVER_COUNT: u32 = 8;
pub const GROUP_COUNT: u16 = 8;
pub const CONTAINER: ContainerId = ContainerId(1);
const START_TIME: Duration = Duration::from_secs(1_800_000_000);
const WAIT_TIMEOUT: Duration = Duration::from_secs(300);

pub type Disk = BTreeMap<ReplicaKey, RecoveredReplica>;

#[derive(Default)]
pub struct Server {
    pub host: Option<GroupHost>,
    pub disk: Disk,
    pub clock_skew: Duration,
    /// The server neither reaches the pool service nor receives maps.
    pub is_cut_from_pool: bool,
    pub disk_delay: Duration,
    instance: Option<ServerInstance>,
    unsynced: VecDeque<(u64, Vec<(ReplicaKey, ReplicaWrite)>)>,
    last_sync_time: Duration,
}

enum Delivery {
    /// To whichever process runs on the server.
    Network(ServerId, Event),
    /// To one process.
    Local(ServerInstance, Event),
    PoolRequest(ServerInstance, u64, PoolRequest),
}

pub struct Cluster {
    pub now: Duration,
    pub rng: StdRng,
    pub servers: Vec<Server>,
    pub placement: Arc<Placement>,
    pub loss_probability: f64,
    pub delay_microseconds: Range<u64>,
    /// Messages from the first server to the second are lost.
    pub cut_links: BTreeSet<(ServerId, ServerId)>,
    pub replies: BTreeMap<u64, Result<GroupReply>>,
    pub freed_stripes: Vec<StripeId>,
    pub reported_servers: BTreeSet<ServerId>,
    /// If present, receives every peer message.
    pub message_log: Option<Vec<(ServerId, Event)>>,
    pub message_bytes: usize,
    pub written_bytes: usize,
    pub last_sequence: u32,
    pool: PoolState,
    configure_host: Box<dyn Fn(&mut HostOptions)>,
    queue: BTreeMap<(Duration, u64), Delivery>,
    pending_tokens: BTreeMap<u64, ServerId>,
    maintenance_replies: BTreeMap<u64, Result<Vec<Result<()>>>>,
    last_token: u64,
}

impl Cluster {
    /// Returns a pool that serves all groups and has one container.
    pub fn start(seed: u64) -> Self {
        Self::start_with(seed, |_| {})
    }

    pub fn start_with(seed: u64, configure_host: impl Fn(&mut HostOptions) + 'static) -> Self {
        let mut pool = PoolState::new(PoolId(1));
        let make_server = |index| NewServer { address: format!("server-{index}:1"), fault_domain: String::new() };
        let servers = (0..SERVER_COUNT).map(make_server).collect();
        pool.execute_request(START_TIME, &PoolRequest::Format { servers, group_count: GROUP_COUNT }).unwrap();
        let mut cluster = Self {
            now: Duration::ZERO,
            rng: StdRng::seed_from_u64(seed),
            servers: (0..SERVER_COUNT).map(|_| Server::default()).collect(),
            placement: Arc::new(Placement::new(pool.get_map().unwrap().clone())),
            loss_probability: 0.0,
            delay_microseconds: 1000..1001,
            cut_links: BTreeSet::new(),
            replies: BTreeMap::new(),
            freed_stripes: Vec::new(),
            reported_servers: BTreeSet::new(),
            message_log: None,
            message_bytes: 0,
            written_bytes: 0,
            last_sequence: 0,
            pool,
            configure_host: Box::new(configure_host),
            queue: BTreeMap::new(),
            pending_tokens: BTreeMap::new(),
            maintenance_replies: BTreeMap::new(),
            last_token: 0,
        };
        let (name, options) = ("test".to_owned(), ContainerOptions::default());
        cluster.call_pool(&PoolRequest::CreateContainer { token: 0, name, options }).unwrap();
        cluster.start_servers(&list_servers());
        cluster.run_until_idle();
        cluster
    }

    pub fn get_server(&mut self, server: ServerId) -> &mut Server {
        &mut self.servers[server.0 as usize]
    }

    pub fn get_unix_time(&self) -> Duration {
        START_TIME + self.now
    }

    pub fn get_replicas(&self, group: GroupId) -> Vec<ServerId> {
        self.placement.get_layout(group).replicas.clone()
    }

    pub fn get_leader(&self, group: GroupId) -> ServerId {
        self.get_replicas(group)[0]
    }

    pub fn get_instance(&self, server: ServerId) -> ServerInstance {
        self.placement.get_map().get_instance(server).unwrap()
    }

    pub fn get_view(&self, group: GroupId) -> Option<LeaderView<'_>> {
        self.servers[self.get_leader(group).0 as usize].host.as_ref()?.get_leader_view(group)
    }

    /// Starts a process on each of `servers`, and registers them in one map version.
    pub fn start_servers(&mut self, servers: &[ServerId]) {
        let register = |&server| MembershipChange::Register {
            previous: self.get_instance(server),
            process_token: self.rng.random(),
        };
        let changes: Vec<_> = servers.iter().map(register).collect();
        self.pool.change_membership(&changes);
        for &id in servers {
            let mut options = HostOptions::new(self.pool.get_map().unwrap().get_instance(id).unwrap(), 0, 1);
            (self.configure_host)(&mut options);
            let server = self.get_server(id);
            server.instance = Some(options.instance);
            server.host = Some(GroupHost::new(options, server.disk.values().cloned().collect()));
        }
        self.publish_pool_state();
    }

    /// Ends the server's process, and loses a random suffix of its unsynced writes.
    pub fn crash_server(&mut self, id: ServerId) {
        let server = &mut self.servers[id.0 as usize];
        (server.host, server.instance) = (None, None);
        let writes: Vec<_> = server.unsynced.drain(..).flat_map(|(_, writes)| writes).collect();
        let kept_count = self.rng.random_range(0..=writes.len());
        apply_writes(&mut server.disk, writes.into_iter().take(kept_count));
        for (token, _) in self.pending_tokens.extract_if(.., |_, server| *server == id) {
            self.replies.insert(token, Err(Error::OutcomeUnknown(format!("server {id} crashed"))));
        }
    }

    pub fn mark_down(&mut self, servers: &[ServerId]) {
        let changes: Vec<_> =
            servers.iter().map(|server| MembershipChange::MarkDown(self.get_instance(*server))).collect();
        self.pool.change_membership(&changes);
        self.publish_pool_state();
    }

    pub fn kill_server(&mut self, server: ServerId) {
        self.crash_server(server);
        self.mark_down(&[server]);
    }

    pub fn readmit_server(&mut self, server: ServerId) {
        self.pool.change_membership(&[MembershipChange::Readmit(self.get_instance(server))]);
        self.publish_pool_state();
    }

    /// Cuts `server` off from all others and from the pool service.
    pub fn isolate_server(&mut self, server: ServerId) {
        self.get_server(server).is_cut_from_pool = true;
        for other in list_servers().into_iter().filter(|other| *other != server) {
            self.cut_links.extend([(server, other), (other, server)]);
        }
    }

    pub fn heal_network(&mut self) {
        self.cut_links.clear();
        self.servers.iter_mut().for_each(|server| server.is_cut_from_pool = false);
        self.publish_pool_state();
    }

    pub fn call_pool(&mut self, request: &PoolRequest) -> Result<PoolReply> {
        let catalog_version = self.pool.get_catalog().version;
        let result = self.pool.execute_request(self.get_unix_time(), request);
        if self.pool.get_catalog().version != catalog_version {
            self.publish_pool_state();
        }
        result
    }

    fn publish_pool_state(&mut self) {
        self.placement = Arc::new(Placement::new(self.pool.get_map().unwrap().clone()));
        for server in list_servers() {
            if !self.get_server(server).is_cut_from_pool {
                self.send(Delivery::Network(server, Event::Map(self.placement.clone())));
                self.send(Delivery::Network(server, Event::Catalog(self.pool.get_catalog().clone())));
            }
        }
    }

    /// Passes a request to the group's leader, after the latest map as a server's admission does.
    pub fn submit(&mut self, group: GroupId, request: GroupRequest) -> u64 {
        let leader = self.get_leader(group);
        if !self.get_server(leader).is_cut_from_pool {
            self.deliver(leader, Event::Map(self.placement.clone()));
        }
        self.submit_to(leader, group, request)
    }

    pub fn submit_to(&mut self, server: ServerId, group: GroupId, request: GroupRequest) -> u64 {
        let token = self.create_token();
        if self.get_server(server).host.is_none() {
            self.replies.insert(token, Err(Error::Unavailable(format!("server {server} is not running"))));
        } else {
            self.pending_tokens.insert(token, server);
            self.deliver(server, Event::Request { token, group, request });
        }
        token
    }

    pub fn wait_for_reply(&mut self, token: u64) -> Result<GroupReply> {
        self.run_until(|cluster| cluster.replies.contains_key(&token));
        self.replies.remove(&token).unwrap()
    }

    pub fn call(&mut self, group: GroupId, request: GroupRequest) -> Result<GroupReply> {
        let token = self.submit(group, request);
        self.wait_for_reply(token)
    }

    pub fn call_maintenance(&mut self, group: GroupId, command: MaintenanceCommand) -> Vec<Result<()>> {
        let token = self.create_token();
        self.deliver(self.get_leader(group), Event::Maintenance { token, group, command });
        self.run_until(|cluster| cluster.maintenance_replies.contains_key(&token));
        self.maintenance_replies.remove(&token).unwrap().unwrap()
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.get_next_time().is_some_and(|time| time <= end) {
            self.run_step();
        }
        self.now = end;
    }

    #[track_caller]
    pub fn run_until(&mut self, is_done: impl Fn(&Self) -> bool) {
        let end = self.now + WAIT_TIMEOUT;
        while !is_done(self) {
            assert!(self.get_next_time().is_some_and(|time| time <= end), "the condition never holds");
            self.run_step();
        }
    }

    /// Runs until no message is in flight and no host has a deadline.
    #[track_caller]
    pub fn run_until_idle(&mut self) {
        self.run_until(|cluster| cluster.get_next_time().is_none());
    }

    fn iter_deadlines(&self) -> impl Iterator<Item = (Duration, ServerId)> {
        let hosts = (0..).map(ServerId).zip(&self.servers);
        hosts.filter_map(|(id, server)| Some((server.host.as_ref()?.get_deadline()?, id)))
    }

    fn get_next_time(&self) -> Option<Duration> {
        let delivery_time = self.queue.keys().next().map(|(time, _)| *time);
        self.iter_deadlines().map(|(time, _)| time).chain(delivery_time).min()
    }

    fn run_step(&mut self) {
        self.now = self.now.max(self.get_next_time().unwrap());
        if let Some((_, server)) = self.iter_deadlines().min().filter(|(time, _)| *time <= self.now) {
            return self.flush_host(server, None);
        }
        match self.queue.pop_first().unwrap().1 {
            Delivery::Network(server, event) => self.deliver(server, event),
            Delivery::Local(instance, event) => {
                if self.get_server(instance.server).instance == Some(instance) {
                    self.deliver(instance.server, event);
                }
            }
            Delivery::PoolRequest(instance, token, request) => {
                let mut result = Err(Error::Unavailable("the pool service timed out".into()));
                if !self.get_server(instance.server).is_cut_from_pool && !self.is_lost() {
                    if let PoolRequest::ReportUnreachable { instance, .. } = request {
                        self.reported_servers.insert(instance.server);
                    }
                    let reply = self.call_pool(&request);
                    result = if self.is_lost() { result } else { reply };
                }
                self.send(Delivery::Local(instance, Event::PoolReply { token, result }));
            }
        }
    }

    pub fn deliver(&mut self, id: ServerId, event: Event) {
        let server = self.get_server(id);
        if let Event::Persisted { sequence } = event {
            while let Some((_, writes)) = server.unsynced.pop_front_if(|(pending, _)| *pending <= sequence) {
                apply_writes(&mut server.disk, writes);
            }
        }
        self.flush_host(id, Some(event));
    }

    fn flush_host(&mut self, id: ServerId, event: Option<Event>) {
        let now = Now { monotonic: self.now, unix: self.get_unix_time() + self.get_server(id).clock_skew };
        let Server { host: Some(host), instance: Some(instance), .. } = self.get_server(id) else { return };
        if let Some(event) = event {
            host.handle_event(now, event);
        }
        host.flush(now);
        let (instance, actions) = (*instance, std::iter::from_fn(|| host.poll_action()).collect::<Vec<_>>());
        actions.into_iter().for_each(|action| self.execute_action(instance, action));
    }

    fn execute_action(&mut self, sender: ServerInstance, action: Action) {
        match action {
            Action::Reply { token, result } => {
                assert!(self.pending_tokens.remove(&token).is_some(), "token {token} is answered twice");
                self.replies.insert(token, result);
            }
            Action::MaintenanceReply { token, result } => _ = self.maintenance_replies.insert(token, result),
            Action::Send { server, group, message } => {
                self.message_bytes += message.len();
                let event = Event::Peer { sender, group, message };
                if let Some(log) = &mut self.message_log {
                    log.push((server, event.clone()));
                }
                // Duplication is as likely as loss.
                for _ in 0..1 + u32::from(self.is_lost()) {
                    if !self.cut_links.contains(&(sender.server, server)) && !self.is_lost() {
                        self.send(Delivery::Network(server, event.clone()));
                    }
                }
            }
            Action::Persist { sequence, writes } => {
                for (_, write) in &writes {
                    if let ReplicaWrite::Checkpoint(bytes) | ReplicaWrite::Append(bytes) = write {
                        self.written_bytes += bytes.len();
                    }
                }
                let time = self.now + self.draw_delay();
                let server = self.get_server(sender.server);
                server.unsynced.push_back((sequence, writes));
                server.last_sync_time = server.last_sync_time.max(time + server.disk_delay);
                let key = (server.last_sync_time, self.create_token());
                self.queue.insert(key, Delivery::Local(sender, Event::Persisted { sequence }));
            }
            Action::Pool { token, request } => self.send(Delivery::PoolRequest(sender, token, request)),
            Action::StripesFreed { stripes, .. } => self.freed_stripes.extend(stripes.iter().map(|stripe| stripe.id)),
            Action::GroupChanged(_) | Action::RequireMap(_) => {}
        }
    }

    fn send(&mut self, delivery: Delivery) {
        let key = (self.now + self.draw_delay(), self.create_token());
        self.queue.insert(key, delivery);
    }

    /// On a lossy network, some messages also arrive very late.
    fn draw_delay(&mut self) -> Duration {
        let factor = if self.rng.random_bool(self.loss_probability / 4.0) { 100 } else { 1 };
        Duration::from_micros(self.rng.random_range(self.delay_microseconds.clone()) * factor)
    }

    fn is_lost(&mut self) -> bool {
        self.rng.random_bool(self.loss_probability)
    }

    fn create_token(&mut self) -> u64 {
        self.last_token += 1;
        self.last_token
    }

    /// Asserts that each running server stores exactly one replica of each group that the map assigns to it.
    #[track_caller]
    pub fn assert_no_obsolete_replicas(&self) {
        for (id, server) in (0..).map(ServerId).zip(&self.servers).filter(|(_, server)| server.host.is_some()) {
            let stored: Vec<_> = server.disk.keys().map(|key| key.group).collect();
            assert_eq!(stored, self.placement.list_replicated_groups(id), "server {id}");
        }
    }
}

pub fn list_servers() -> Vec<ServerId> {
    (0..SERVER_COUNT).map(ServerId).collect()
}

fn apply_writes(disk: &mut Disk, writes: impl IntoIterator<Item = (ReplicaKey, ReplicaWrite)>) {
    for (key, write) in writes {
        match write {
            ReplicaWrite::Checkpoint(checkpoint) => {
                disk.insert(key, RecoveredReplica { key, checkpoint, records: Vec::new() });
            }
            ReplicaWrite::Append(record) => disk.get_mut(&key).unwrap().records.push(record),
            ReplicaWrite::Remove => _ = disk.remove(&key),
        }
    }
}
