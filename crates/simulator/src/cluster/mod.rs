//! Group hosts, disks, a network and a pool service in memory. Everything random comes from one seed.

mod backup;
mod clocks;
mod events;
mod outages;
mod server;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use epochstore_group::{DecodedReplica, Event, GroupHost, HostOptions, LeaderView, MaintenanceCommand};
use epochstore_placement::Placement;
use epochstore_pool::{MembershipChange, PoolState};
use epochstore_protocol::{
    Catalog, ContainerId, ContainerOptions, Error, GroupId, GroupReply, GroupRequest, NewServer, PoolId, PoolReply,
    PoolRequest, Result, ServerId, ServerInstance, StripeId, StripeLocation, StripeScope,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

pub use self::backup::Backup;
use self::events::Delivery;
use self::outages::Outages;
pub use self::server::{Disk, Server};

/// The only container of a new cluster.
pub const CONTAINER: ContainerId = ContainerId(1);
pub(crate) const CONTAINER_NAME: &str = "test";
const START_TIME: Duration = Duration::from_secs(1_800_000_000);

/// How often each named event happened.
pub type Counters = BTreeMap<&'static str, u64>;

/// Adjusts the settings of each host that starts.
pub type HostConfigurator = Rc<dyn Fn(&mut HostOptions)>;

/// The settings of a cluster.
#[derive(Clone)]
pub struct ClusterOptions {
    /// Count of servers.
    pub server_count: u32,
    /// Count of groups.
    pub group_count: u16,
    /// The settings of [`CONTAINER`].
    pub container: ContainerOptions,
    /// The changes to the default settings of hosts.
    pub configure_host: HostConfigurator,
}

impl Default for ClusterOptions {
    fn default() -> Self {
        let container = ContainerOptions::default();
        Self { server_count: 8, group_count: 8, container, configure_host: Rc::new(|_| {}) }
    }
}

/// What a server's group host tells its background work.
pub enum Notification {
    /// The process has received a newer map.
    MapChanged(Arc<Placement>),
    /// The process has received a catalog, perhaps an old one.
    CatalogReceived(Arc<Catalog>),
    /// See `Action::GroupChanged`.
    GroupChanged(GroupId),
    /// See `Action::StripesFreed`.
    StripesFreed(StripeScope, Vec<StripeLocation>),
}

/// A pool on a virtual clock.
pub struct Cluster {
    /// The virtual time since the start.
    pub now: Duration,
    /// The source of all randomness.
    pub rng: StdRng,
    /// The servers, by id.
    pub servers: Vec<Server>,
    /// The placement under the pool service's newest map.
    pub placement: Arc<Placement>,
    /// The probability that a message is lost. Duplicates and long delays are proportional to it.
    pub loss_probability: f64,
    /// The range of a message's usual delay.
    pub delay_microseconds: Range<u64>,
    /// How long a host collects events before it flushes.
    pub batch_duration: Duration,
    /// Messages from the first server to the second are lost.
    pub cut_links: BTreeSet<(ServerId, ServerId)>,
    /// Whether the pool service answers hosts.
    pub is_pool_available: bool,
    /// How far the pool service's value of the pool time is ahead.
    pub pool_clock_skew: Duration,
    /// Uncollected answers to group requests, by token.
    pub replies: BTreeMap<u64, Result<GroupReply>>,
    /// Uncollected answers to maintenance commands, by token.
    pub maintenance_replies: BTreeMap<u64, Result<Vec<Result<()>>>>,
    /// Uncollected notifications.
    pub notifications: Vec<(ServerId, Notification)>,
    /// Every stripe that a leader reported as freed.
    pub freed_stripes: Vec<StripeId>,
    /// Every server that a host reported as unreachable.
    pub reported_servers: BTreeSet<ServerId>,
    /// If present, receives every peer message.
    pub message_log: Option<Vec<(ServerId, Event)>>,
    /// The total size of all peer messages.
    pub message_bytes: usize,
    /// The total size of all replica writes.
    pub written_bytes: usize,
    /// How often each rare event has happened.
    pub counters: Counters,
    pool: PoolState,
    outages: Outages,
    /// The pool service's time and the virtual time when the service was last called.
    last_pool_call: (Duration, Duration),
    configure_host: HostConfigurator,
    queue: BTreeMap<(Duration, u64), Delivery>,
    pending_tokens: BTreeMap<u64, ServerId>,
    last_token: u64,
}

impl Cluster {
    /// Returns an idle pool with the default settings.
    pub fn start(seed: u64) -> Self {
        Self::new(seed, ClusterOptions::default())
    }

    /// Returns an idle pool whose hosts have other settings.
    pub fn start_with(seed: u64, configure_host: impl Fn(&mut HostOptions) + 'static) -> Self {
        Self::new(seed, ClusterOptions { configure_host: Rc::new(configure_host), ..ClusterOptions::default() })
    }

    /// Returns an idle pool that serves all groups.
    pub fn new(seed: u64, options: ClusterOptions) -> Self {
        let ClusterOptions { server_count, group_count, container, configure_host } = options;
        let mut pool = PoolState::new(PoolId(1));
        // A numeric address keeps sessions from asking a name server. No socket is opened.
        let make_server = |index: u32| NewServer {
            address: format!("127.1.{}.{}:1", index / 256, index % 256),
            fault_domain: String::new(),
        };
        let format = PoolRequest::Format { servers: (0..server_count).map(make_server).collect(), group_count };
        for request in
            [format, PoolRequest::CreateContainer { token: 0, name: CONTAINER_NAME.into(), options: container }]
        {
            pool.execute_request(START_TIME, &request).expect("the cluster options are valid");
        }
        let mut cluster = Self {
            now: Duration::ZERO,
            rng: StdRng::seed_from_u64(seed),
            servers: (0..server_count).map(|_| Server::default()).collect(),
            placement: compute_placement(&pool),
            loss_probability: 0.0,
            delay_microseconds: 1000..1001,
            batch_duration: Duration::ZERO,
            cut_links: BTreeSet::new(),
            is_pool_available: true,
            pool_clock_skew: Duration::ZERO,
            replies: BTreeMap::new(),
            maintenance_replies: BTreeMap::new(),
            notifications: Vec::new(),
            freed_stripes: Vec::new(),
            reported_servers: BTreeSet::new(),
            message_log: None,
            message_bytes: 0,
            written_bytes: 0,
            counters: Counters::new(),
            pool,
            outages: Outages::default(),
            last_pool_call: (START_TIME, Duration::ZERO),
            configure_host,
            queue: BTreeMap::new(),
            pending_tokens: BTreeMap::new(),
            last_token: 0,
        };
        cluster.start_servers(&cluster.list_servers());
        cluster.run_until_idle();
        cluster
    }

    /// Returns the ids of all servers.
    pub fn list_servers(&self) -> Vec<ServerId> {
        (0..self.servers.len() as u32).map(ServerId).collect()
    }

    /// Returns the ids of all groups.
    pub fn list_groups(&self) -> Vec<GroupId> {
        (0..self.placement.get_map().parameters.group_count).map(GroupId).collect()
    }

    /// Returns a server.
    pub fn get_server(&mut self, server: ServerId) -> &mut Server {
        &mut self.servers[server.0 as usize]
    }

    /// Returns the time since 1970 on a clock without skew.
    pub fn get_unix_time(&self) -> Duration {
        START_TIME + self.now
    }

    /// Returns the index replicas of `group` under the newest map.
    pub fn get_replicas(&self, group: GroupId) -> Vec<ServerId> {
        self.placement.get_layout(group).replicas.clone()
    }

    /// Returns the leader of `group` under the newest map.
    pub fn get_leader(&self, group: GroupId) -> ServerId {
        self.placement.get_layout(group).replicas[0]
    }

    /// Returns the instance of `server` in the newest map.
    pub fn get_instance(&self, server: ServerId) -> ServerInstance {
        self.placement.get_map().get_instance(server).expect("the server is in the map")
    }

    /// Returns the state of `group` if its leader under the newest map serves it.
    pub fn get_view(&self, group: GroupId) -> Option<LeaderView<'_>> {
        self.get_server_view(self.get_leader(group), group)
    }

    /// Returns the state of `group` if `server` serves it, perhaps as a deposed leader.
    pub fn get_server_view(&self, server: ServerId, group: GroupId) -> Option<LeaderView<'_>> {
        self.servers[server.0 as usize].host.as_ref()?.get_leader_view(group)
    }

    /// Returns the state of `group` if the leader of its recorded configuration serves it. No other server has
    /// applied a later entry.
    pub fn get_recorded_view(&self, group: GroupId) -> Option<LeaderView<'_>> {
        let Ok(PoolReply::Configurations(recorded)) = self.pool.get_configurations([group]) else { return None };
        self.get_server_view(recorded[0].1.replicas.first()?.server, group)
    }

    /// Returns the state of the pool service.
    pub fn get_pool(&self) -> &PoolState {
        &self.pool
    }

    /// Starts a process on each of `servers`, and registers them in one map version.
    pub fn start_servers(&mut self, servers: &[ServerId]) {
        let register = |&server| MembershipChange::Register {
            previous: self.get_instance(server),
            process_token: self.create_token(),
        };
        let changes: Vec<_> = servers.iter().map(register).collect();
        self.update_pool(|pool, _| pool.change_membership(&changes));
        for &id in servers {
            self.start_clock(id);
            let mut options = HostOptions::new(self.get_instance(id), 0, 1);
            (self.configure_host)(&mut options);
            let server = self.get_server(id);
            server.instance = Some(options.instance);
            server.host = Some(GroupHost::new(options, server.disk.values().map(DecodedReplica::new).collect()));
        }
    }

    /// Ends the server's process, and loses a random suffix of its unsynced writes.
    pub fn crash_server(&mut self, id: ServerId) {
        self.servers[id.0 as usize].end_process(&mut self.rng);
        self.record_stopped_groups();
        for (token, _) in self.pending_tokens.extract_if(.., |_, server| *server == id) {
            self.replies.insert(token, Err(Error::OutcomeUnknown(format!("server {id} crashed"))));
        }
    }

    /// Marks `servers` down in one map version, as far as automatic exclusion allows.
    pub fn mark_down(&mut self, servers: &[ServerId]) {
        let changes: Vec<_> =
            servers.iter().map(|server| MembershipChange::MarkDown(self.get_instance(*server))).collect();
        self.update_pool(|pool, _| pool.change_membership(&changes));
    }

    /// Crashes `server` and marks it down.
    pub fn kill_server(&mut self, server: ServerId) {
        self.crash_server(server);
        self.mark_down(&[server]);
    }

    /// Returns a running server that is marked down to the pool.
    pub fn readmit_server(&mut self, server: ServerId) {
        let change = MembershipChange::Readmit(self.get_instance(server));
        self.update_pool(|pool, _| pool.change_membership(&[change]));
    }

    /// Cuts `server` off from all others and from the pool service.
    pub fn isolate_server(&mut self, server: ServerId) {
        self.get_server(server).is_cut_from_pool = true;
        for other in self.list_servers().into_iter().filter(|other| *other != server) {
            self.cut_links.extend([(server, other), (other, server)]);
        }
    }

    /// Ends all partitions.
    pub fn heal_network(&mut self) {
        self.cut_links.clear();
        self.servers.iter_mut().for_each(|server| server.is_cut_from_pool = false);
        self.publish_pool_state();
    }

    /// Executes `request` at the pool service, without delay.
    pub fn call_pool(&mut self, request: &PoolRequest) -> Result<PoolReply> {
        self.update_pool(|pool, now| pool.execute_request(now, request))
    }

    /// Calls `update` with the pool service and its time, and publishes any new map or catalog.
    pub fn update_pool<T>(&mut self, update: impl FnOnce(&mut PoolState, Duration) -> T) -> T {
        let (catalog_version, now) = (self.pool.get_catalog().version, self.get_pool_time() + self.pool_clock_skew);
        let expected_time = self.last_pool_call.0 + (self.now - self.last_pool_call.1);
        if now.abs_diff(expected_time) > Duration::from_secs(1) {
            self.pool.rebase_clock(expected_time, now);
        }
        self.last_pool_call = (now, self.now);
        let result = update(&mut self.pool, now);
        let is_map_new = self.pool.get_map().is_some_and(|map| map.version > self.placement.get_map().version);
        if is_map_new {
            self.placement = compute_placement(&self.pool);
        }
        if is_map_new || self.pool.get_catalog().version > catalog_version {
            self.publish_pool_state();
        }
        result
    }

    /// Sends the newest map and catalog to every server that the pool service reaches.
    pub fn publish_pool_state(&mut self) {
        self.list_servers().into_iter().for_each(|server| self.send_pool_state(server));
    }

    /// Passes a request to the group's leader, after the latest map as a server's admission does. Returns its token.
    pub fn submit_request(&mut self, group: GroupId, request: GroupRequest) -> u64 {
        let leader = self.get_leader(group);
        self.fetch_map(leader);
        self.submit_to(leader, group, request)
    }

    /// Gives `server` the newest map at once, unless it is cut off from the pool service.
    pub fn fetch_map(&mut self, server: ServerId) {
        if !self.get_server(server).is_cut_from_pool {
            self.deliver_event(server, Event::Map(self.placement.clone()));
        }
    }

    /// Passes a request to `server`, and returns its token.
    pub fn submit_to(&mut self, server: ServerId, group: GroupId, request: GroupRequest) -> u64 {
        let token = self.create_token();
        if self.get_server(server).host.is_none() {
            self.replies.insert(token, Err(Error::Unavailable(format!("server {server} is not running"))));
        } else {
            self.pending_tokens.insert(token, server);
            self.deliver_event(server, Event::Request { token, group, request });
        }
        token
    }

    /// Passes a maintenance command to `server`, and returns its token.
    pub fn submit_command(&mut self, server: ServerId, group: GroupId, command: MaintenanceCommand) -> u64 {
        let token = self.create_token();
        self.deliver_event(server, Event::Maintenance { token, group, command });
        token
    }

    /// Runs until the request `token` is answered.
    pub fn wait_for_reply(&mut self, token: u64) -> Result<GroupReply> {
        self.run_until(|cluster| cluster.replies.contains_key(&token));
        self.replies.remove(&token).expect("the reply has arrived")
    }

    /// Submits a request to the group's leader, and runs until it is answered.
    pub fn call_group(&mut self, group: GroupId, request: GroupRequest) -> Result<GroupReply> {
        let token = self.submit_request(group, request);
        self.wait_for_reply(token)
    }

    /// Submits a command to the group's leader, and runs until it is answered.
    pub fn call_maintenance(&mut self, group: GroupId, command: MaintenanceCommand) -> Result<Vec<Result<()>>> {
        let token = self.submit_command(self.get_leader(group), group, command);
        self.run_until(|cluster| cluster.maintenance_replies.contains_key(&token));
        self.maintenance_replies.remove(&token).expect("the reply has arrived")
    }

    /// Returns a number that is higher than all earlier ones.
    pub fn create_token(&mut self) -> u64 {
        self.last_token += 1;
        self.last_token
    }

    /// Returns the delay of one message. On a lossy network, some messages arrive very late.
    pub fn draw_delay(&mut self) -> Duration {
        let factor = match self.rng.random::<f64>() {
            sample if sample < self.loss_probability / 32.0 => 2000,
            sample if sample < self.loss_probability / 4.0 => 100,
            _ => 1,
        };
        Duration::from_micros(self.rng.random_range(self.delay_microseconds.clone()) * factor)
    }

    /// Decides whether one message is lost.
    pub fn draw_loss(&mut self) -> bool {
        self.rng.random_bool(self.loss_probability)
    }

    /// Asserts that each running server stores exactly one replica of each group that the map assigns to it.
    #[track_caller]
    pub fn assert_no_obsolete_replicas(&self) {
        for (id, server) in (0..).map(ServerId).zip(&self.servers).filter(|(_, server)| server.host.is_some()) {
            let stored: Vec<_> = server.disk.keys().map(|key| key.group).collect();
            assert_eq!(stored, self.placement.list_replicated_groups(id), "the replicas of server {id}");
        }
    }
}

fn compute_placement(pool: &PoolState) -> Arc<Placement> {
    Arc::new(Placement::new(pool.get_map().expect("the pool is formatted").clone()))
}
