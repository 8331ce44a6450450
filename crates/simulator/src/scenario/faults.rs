//! Fault injection within the failure model, and a model of failure detection.
//!
//! Any server can crash, pause or be cut off at any time, all at once too. Only the scenario's unreliable servers, at
//! most two, ever lose data: both can lose a device, or return empty or never, and the first also with an old disk.
//! With three parities, a third one loses fragments but no index replica, since all four replicas can restart at once.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use epochstore_maintenance::RepairPlan;
use epochstore_pool::MembershipChange;
use epochstore_protocol::{PoolRequest, RetentionPressure, ServerId, ServerState, UsageLevel};
use futures::future::join_all;

use super::audit::{count_repairs, verify_durability};
use super::checkpoints;
use super::client::Client;
use super::devices::{DEVICE_COUNT, detach_device};
use super::exhaustion::{Resource, set_usage_level};
use super::holder::FragmentImage;
use super::maintenance_window::{advance_window, inject_window};
use super::process::Process;
use super::server::ServerProcess;
use super::table;
use super::world::World;
use crate::{Disk, Server};

const CLOCK_SKEW_MAX: Duration = Duration::from_secs(3600);
const WALL_CLOCK_STEP_SECONDS_MAX: i64 = 100 * 365 * 24 * 3600;
/// The probability of a step of a wall clock, about every 50 ms.
const WALL_CLOCK_STEP_PROBABILITY: f64 = 0.03;
/// The same for the exhaustion of a resource.
const EXHAUSTION_PROBABILITY: f64 = 0.01;
/// The same for the failure of a device.
const DEVICE_FAILURE_PROBABILITY: f64 = 0.01;
/// The same without a restart, and for a move of any server's replicas to another device.
const LIVE_DEVICE_FAILURE_PROBABILITY: f64 = 0.04;
const REPLICA_MOVE_PROBABILITY: f64 = 0.5;
/// The same for a server that becomes slow.
const SLOWNESS_PROBABILITY: f64 = 0.02;
/// The same for a requested sweep. Scheduled sweeps are too rare to race with the faults.
const SWEEP_PROBABILITY: f64 = 0.1;
/// The same for a change of weights or a drain of several servers, and for the next change of the placement table.
const ADMINISTRATION_PROBABILITY: f64 = 0.05;
const TABLE_CHANGE_PROBABILITY: f64 = 0.15;
/// The same for a maintenance window, and for the next step of its end.
const WINDOW_PROBABILITY: f64 = 0.05;
const WINDOW_STEP_PROBABILITY: f64 = 0.2;
const CLIENT_COUNT: usize = 3;
/// Longer than the lifetime of a provisional pin.
const PIN_EXPIRY_DELAY: Duration = Duration::from_secs(60);

pub(super) struct FaultInjector {
    world: Rc<World>,
    clients: RefCell<Vec<Rc<Process>>>,
    /// An earlier state of the first unreliable server.
    old_disk: RefCell<(Disk, FragmentImage)>,
    destroyed_servers: RefCell<BTreeSet<ServerId>>,
    is_draining: Cell<bool>,
    active_fault_count: Cell<usize>,
}

impl FaultInjector {
    pub fn new(world: Rc<World>) -> Self {
        Self {
            world,
            clients: RefCell::default(),
            old_disk: RefCell::default(),
            destroyed_servers: RefCell::default(),
            is_draining: Cell::new(false),
            active_fault_count: Cell::new(0),
        }
    }

    fn start_clients(world: &Rc<World>) -> Rc<Self> {
        let clients = (0..CLIENT_COUNT).map(|_| Client::start_process(world)).collect();
        Rc::new(Self { clients: RefCell::new(clients), ..Self::new(world.clone()) })
    }

    /// Destroys three servers of a recovered pool under load. They are often three index replicas of one group.
    pub async fn run_triple_failure(world: Rc<World>) {
        world.is_fault_phase.set(true);
        world.has_load.set(true);
        let injector = Self::start_clients(&world);
        world.sleep_for(world.draw_duration(100..1000)).await;
        let groups = world.get_cluster().list_groups();
        let group = groups[world.draw_number(0..groups.len())];
        let replicas = world.get_cluster().get_replicas(group);
        let are_replicas = world.draw_bool(0.5);
        let mut candidates = if are_replicas { replicas } else { world.get_cluster().list_servers() };
        let delay_milliseconds_max = if world.draw_bool(0.5) { 1 } else { 200 };
        for _ in 0..3 {
            injector.crash_server(candidates.swap_remove(world.draw_number(0..candidates.len())));
            world.sleep_for(world.draw_duration(0..delay_milliseconds_max)).await;
        }
        world.count_event(if are_replicas {
            "fault: three replicas destroyed"
        } else {
            "fault: three servers destroyed"
        });
        for _ in 0..10 {
            world.sleep_for(world.draw_duration(0..400)).await;
            injector.update_membership();
        }
        injector.end_faults().await;
    }

    /// Returns whether `server` may lose index replicas, if it is unreliable.
    fn may_lose_replicas(&self, server: ServerId) -> bool {
        self.world.parameters.unreliable_servers.get(2) != Some(&server)
    }

    /// Runs the workload under faults, then ends every fault that can end.
    pub async fn run_fault_phase(world: Rc<World>) {
        world.is_fault_phase.set(true);
        world.has_load.set(true);
        world.get_cluster().loss_probability = world.parameters.loss_probability;
        if world.parameters.has_checkpoints {
            world.spawn_task(checkpoints::run_workload(world.clone()));
        }
        let injector = Self::start_clients(&world);
        let end_time = world.get_time() + world.parameters.fault_phase_duration;
        while world.get_time() < end_time || injector.active_fault_count.get() > 0 {
            world.sleep_for(world.draw_duration(0..100)).await;
            if world.get_time() < end_time && world.draw_bool(world.parameters.fault_probability) {
                injector.spawn_fault(Self::inject_fault);
            }
            if world.draw_bool(WALL_CLOCK_STEP_PROBABILITY) {
                injector.step_wall_clocks();
            }
            if world.get_time() < end_time && world.draw_bool(EXHAUSTION_PROBABILITY) {
                injector.spawn_fault(Self::exhaust_resource);
            }
            if world.get_time() < end_time && world.draw_bool(DEVICE_FAILURE_PROBABILITY) {
                injector.spawn_fault(Self::fail_device);
            }
            if world.parameters.has_live_device_faults && world.get_time() < end_time {
                if world.draw_bool(REPLICA_MOVE_PROBABILITY) {
                    let server = injector.draw_server();
                    world.get_cluster().move_replicas(server);
                }
                if world.draw_bool(LIVE_DEVICE_FAILURE_PROBABILITY) {
                    injector.spawn_fault(async |injector| {
                        detach_device(&injector.world, injector.draw_fault_duration()).await;
                    });
                }
            }
            if world.get_time() < end_time && world.draw_bool(SLOWNESS_PROBABILITY) {
                injector.spawn_fault(Self::flap_speed);
            }
            if world.parameters.has_table_changes {
                if world.get_time() < end_time && world.draw_bool(ADMINISTRATION_PROBABILITY) {
                    injector.spawn_fault(Self::administer_servers);
                }
                if world.draw_bool(TABLE_CHANGE_PROBABILITY) {
                    table::advance_table(&world);
                }
            }
            if world.parameters.has_maintenance_windows {
                if world.get_time() < end_time && world.draw_bool(WINDOW_PROBABILITY) {
                    injector.spawn_fault(async |injector| inject_window(&injector.world, injector).await);
                }
                if world.read_cluster().is_pool_available && world.draw_bool(WINDOW_STEP_PROBABILITY) {
                    advance_window(&world);
                }
            }
            if world.draw_bool(SWEEP_PROBABILITY) {
                world.call_maintenance(injector.draw_server(), |maintenance| {
                    let maintenance = maintenance.clone();
                    tokio::spawn(async move { maintenance.run_sweep().await });
                });
            }
            if world.draw_bool(0.3) {
                injector.update_membership();
                let groups = world.get_cluster().list_groups();
                if groups.into_iter().any(|group| count_repairs(&world, group, |plan| *plan == RepairPlan::Blocked) > 0)
                {
                    world.count_event("repair blocked");
                }
                verify_durability(&world).unwrap_or_else(|message| world.report_violation(message));
            }
        }
        injector.end_faults().await;
    }

    /// The fault phase lasts until `inject` returns.
    fn spawn_fault(self: &Rc<Self>, inject: impl AsyncFnOnce(&Self) + 'static) {
        let injector = self.clone();
        self.active_fault_count.update(|count| count + 1);
        self.world.spawn_task(async move {
            inject(&injector).await;
            injector.active_fault_count.update(|count| count - 1);
        });
    }

    async fn administer_servers(&self) {
        if self.world.draw_bool(0.3) && !self.is_draining.replace(true) {
            table::drain_servers(&self.world).await;
            self.is_draining.set(false);
        } else {
            table::change_weights(&self.world);
        }
    }

    /// Some exhaustions outlast the retries of clients.
    async fn exhaust_resource(&self) {
        let (world, server) = (&*self.world, self.draw_server());
        let resource = Resource::OF_SERVERS[world.draw_number(0..Resource::OF_SERVERS.len())];
        let level = if world.draw_bool(0.5) { UsageLevel::Exhausted } else { UsageLevel::ReserveExhausted };
        set_usage_level(world, server, resource, level).await;
        world.sleep_for(world.draw_duration(if world.draw_bool(0.1) { 6000..8000 } else { 0..600 })).await;
        set_usage_level(world, server, resource, UsageLevel::Available).await;
        world.count_event("fault: exhausted resource");
    }

    /// Changes a server's speed in any order and at any time, which the pool service's leader avoids only to spare groups
    /// a pause. The last state remains after the fault phase.
    async fn flap_speed(&self) {
        const STATES: [ServerState; 3] = [ServerState::Slow, ServerState::SlowBackup, ServerState::Recovered];
        let (world, server) = (&*self.world, self.draw_server());
        for _ in 0..world.draw_number(1..6) {
            let map = world.get_cluster().placement.get_map().clone();
            if let Some(instance) = map.get_instance(server).filter(|_| world.get_cluster().is_pool_available) {
                let change = MembershipChange::SetSpeed(instance, STATES[world.draw_number(0..STATES.len())]);
                world.get_cluster().update_pool(|pool, _| pool.change_membership(&[change]));
                let is_slow = world.get_cluster().placement.get_map().is_slow(server);
                if is_slow != map.is_slow(server) {
                    world.count_event(if is_slow { "fault: slow server" } else { "slow server recovered" });
                }
            }
            world.sleep_for(world.draw_duration(0..500)).await;
        }
    }

    /// Restarts a server without one device. Half of the devices return later, beside what has replaced their contents.
    async fn fail_device(&self) {
        let (world, servers) = (&*self.world, &self.world.parameters.unreliable_servers);
        let (server, device_index) = (servers[world.draw_number(0..servers.len())], world.draw_number(0..DEVICE_COUNT));
        self.crash_server(server);
        let replicas: Disk = (world.get_cluster().get_server(server).disk)
            .extract_if(.., |key, _| {
                self.may_lose_replicas(server) && usize::from(key.group.0) % DEVICE_COUNT == device_index
            })
            .collect();
        let fragments = world.get_store(server).detach_device(device_index, DEVICE_COUNT);
        self.restart_server(server, world.draw_duration(0..100)).await;
        world.count_event("fault: failed device");
        if world.draw_bool(0.5) {
            return;
        }
        world.sleep_for(self.draw_fault_duration()).await;
        if !self.destroyed_servers.borrow().contains(&server) {
            self.crash_server(server);
            for (key, replica) in replicas {
                world.get_cluster().get_server(server).disk.entry(key).or_insert(replica);
            }
            world.get_store(server).attach_device(fragments);
            self.restart_server(server, world.draw_duration(0..100)).await;
            world.count_event("fault: returning device");
        }
    }

    pub async fn end_faults(&self) {
        self.world.has_load.set(false);
        self.world.is_fault_phase.set(false);
        self.world.get_cluster().loss_probability = 0.0;
        self.world.get_cluster().heal_network();
        // The first round can find automatic exclusion paused by servers that it then readmits.
        self.update_membership();
        self.update_membership();
        // In production, the pool service's leader makes up for a slow clock by timing how long a horizon request waits.
        self.set_pool_clock_skew(CLOCK_SKEW_MAX);
        self.world.sleep_for(PIN_EXPIRY_DELAY).await;
        self.update_membership();
        if self.world.parameters.has_maintenance_windows {
            // One step ends the last window, and the next removes it.
            (0..2).for_each(|_| advance_window(&self.world));
        }
    }

    /// Does the periodic work of the pool service's leader.
    fn update_membership(&self) {
        let mut cluster = self.world.get_cluster();
        if !cluster.is_pool_available {
            return;
        }
        let (now, reported) = (cluster.now, std::mem::take(&mut cluster.reported_servers));
        let (failed, healthy): (Vec<_>, Vec<_>) = cluster.list_servers().into_iter().partition(|id| {
            let Server { instance, is_cut_from_pool, resume_time, .. } = cluster.servers[id.0 as usize];
            let is_link_cut = reported.contains(id) && cluster.cut_links.iter().any(|link| link.1 == *id);
            instance.is_none() || is_cut_from_pool || resume_time > now || is_link_cut
        });
        for server in healthy {
            if cluster.placement.get_map().servers[server.0 as usize].state == ServerState::Down {
                cluster.readmit_server(server);
            }
        }
        cluster.mark_down(&failed);
        cluster.update_pool(|pool, now| pool.expire_pins(now));
    }

    fn draw_fault_duration(&self) -> Duration {
        self.world.draw_duration(match self.world.draw_number(0..40) {
            0..16 => 0..100,
            16..39 => 100..1500,
            _ => 5000..12_000,
        })
    }

    pub fn draw_server(&self) -> ServerId {
        // Only some servers of a large pool are index replicas, and their faults reach the most code.
        let groups = self.world.get_cluster().list_groups();
        let servers = match self.world.draw_item(&groups).filter(|_| self.world.draw_bool(0.5)) {
            Some(group) => self.world.get_cluster().get_replicas(group),
            None => self.world.get_cluster().list_servers(),
        };
        servers[self.world.draw_number(0..servers.len())]
    }

    /// Injects one fault, and returns when it has ended.
    async fn inject_fault(&self) {
        let (world, server, duration) = (&*self.world, self.draw_server(), self.draw_fault_duration());
        let unreliable_servers = &world.parameters.unreliable_servers;
        let name = match world.draw_number(0..100) {
            0..15 => {
                self.crash_server(server);
                self.restart_server(server, duration).await;
                "fault: crash"
            }
            15..19 => {
                self.cut_power(&[]).await;
                "fault: power loss"
            }
            19 if world.parameters.has_three_parities => return,
            19 => {
                self.cut_power(unreliable_servers).await;
                "fault: power loss with servers that never return"
            }
            20..28 => {
                let disk = world.get_cluster().get_server(unreliable_servers[0]).disk.clone();
                self.old_disk.replace((disk, world.get_store(unreliable_servers[0]).create_image()));
                return;
            }
            28..38 => {
                let old_disk = self.old_disk.borrow().clone();
                self.replace_disk(unreliable_servers[0], old_disk, duration).await;
                "fault: old disk"
            }
            38..42 => {
                let server = unreliable_servers[world.draw_number(0..unreliable_servers.len())];
                self.replace_disk(server, Default::default(), duration).await;
                "fault: empty disk"
            }
            42..50 => {
                let resume_time = world.get_time() + duration;
                world.get_cluster().get_server(server).resume_time = resume_time;
                world.sleep_for(duration).await;
                "fault: server pause"
            }
            50..60 => {
                world.get_cluster().isolate_server(server);
                self.heal_server(server, duration).await;
                "fault: partition"
            }
            60..65 => {
                let link = (self.draw_server(), server);
                world.get_cluster().cut_links.insert(link);
                self.heal_server(server, duration).await;
                "fault: one-way partition"
            }
            65..70 => {
                world.get_cluster().get_server(server).is_cut_from_pool = true;
                self.heal_server(server, duration).await;
                "fault: server without maps"
            }
            70..74 => {
                world.get_cluster().is_pool_available = false;
                world.sleep_for(duration).await;
                world.get_cluster().is_pool_available = true;
                "fault: pool service outage"
            }
            // One drain in a pool of eight leaves four replicas however many servers are marked down.
            74..78 if world.get_cluster().servers.len() >= 8 && !self.is_draining.replace(true) => {
                let _ = world.get_cluster().call_pool(&PoolRequest::Drain(vec![server]));
                world.sleep_for(2 * duration).await;
                let _ = world.get_cluster().call_pool(&PoolRequest::Reintegrate(vec![server]));
                self.is_draining.set(false);
                "fault: drain"
            }
            78..84 if world.parameters.has_clock_skew => {
                let skew = world.draw_number(Duration::ZERO..=CLOCK_SKEW_MAX);
                match world.draw_bool(0.7) {
                    true => world.get_cluster().get_server(server).clock_skew = skew,
                    false => self.set_pool_clock_skew(skew),
                }
                "fault: clock step"
            }
            74..90 => {
                let is_under_pressure = world.draw_bool(0.7);
                world.get_store(server).retention_pressure =
                    if is_under_pressure { RetentionPressure::Severe } else { RetentionPressure::None };
                world.call_maintenance(server, |maintenance| maintenance.handle_replica_write());
                "fault: space pressure"
            }
            _ => self.interrupt_client(duration),
        };
        world.count_event(name);
    }

    fn interrupt_client(&self, duration: Duration) -> &'static str {
        let client = &mut self.clients.borrow_mut()[self.world.draw_number(0..CLIENT_COUNT)];
        if self.world.draw_bool(0.5) {
            client.resume_time.set(self.world.get_time() + 3 * duration);
            return "fault: client pause";
        }
        std::mem::replace(client, Client::start_process(&self.world)).kill();
        "fault: client death"
    }

    /// Corrects all wall clocks, and sets up to two others decades ahead or behind. The last ones stay wrong.
    fn step_wall_clocks(&self) {
        self.world.get_cluster().servers.iter_mut().for_each(|server| server.wall_clock_offset_seconds = 0);
        for server in [self.draw_server(), self.draw_server()] {
            let offset_seconds = self.world.draw_number(-WALL_CLOCK_STEP_SECONDS_MAX..WALL_CLOCK_STEP_SECONDS_MAX);
            self.world.get_cluster().get_server(server).wall_clock_offset_seconds = offset_seconds;
        }
        self.world.count_event("fault: wall clock step of decades");
    }

    fn set_pool_clock_skew(&self, skew: Duration) {
        self.world.get_cluster().pool_clock_skew = skew;
    }

    async fn heal_server(&self, server: ServerId, delay: Duration) {
        self.world.sleep_for(delay).await;
        let mut cluster = self.world.get_cluster();
        cluster.cut_links.retain(|link| link.0 != server && link.1 != server);
        cluster.get_server(server).is_cut_from_pool = false;
        cluster.publish_pool_state();
    }

    pub fn crash_server(&self, server: ServerId) {
        if let Some(server) = self.world.server_processes.borrow_mut().remove(&server) {
            server.process.kill();
        }
        self.world.get_cluster().crash_server(server);
        self.world.get_store(server).handle_crash(self.world.draw_bool(0.3));
    }

    /// Crashes all servers at once, and restarts all but `destroyed_servers` at different times. Half of the power
    /// losses are the worst case, which loses all unsynced writes just after an acknowledgment.
    async fn cut_power(&self, destroyed_servers: &[ServerId]) {
        if self.world.draw_bool(0.5) {
            self.wait_for_acknowledgment().await;
            self.world.get_cluster().servers.iter_mut().for_each(|server| server.unsynced.clear());
        }
        let servers = self.world.get_cluster().list_servers();
        servers.iter().for_each(|server| self.crash_server(*server));
        self.destroyed_servers.borrow_mut().extend(destroyed_servers);
        join_all(servers.iter().map(|server| self.restart_server(*server, self.world.draw_duration(0..600)))).await;
    }

    /// Returns just after the next acknowledgment of a write, when an unsynced record would be lost, or after a second.
    async fn wait_for_acknowledgment(&self) {
        let (groups, deadline) =
            (self.world.read_cluster().list_groups(), self.world.get_time() + Duration::from_secs(1));
        let get_epoch = || self.world.history.borrow().get_acknowledged_epoch(&groups);
        let initial_epoch = get_epoch();
        while get_epoch() == initial_epoch && self.world.get_time() < deadline {
            self.world.sleep_for(Duration::from_millis(1)).await;
        }
    }

    async fn replace_disk(&self, server: ServerId, (disk, fragments): (Disk, FragmentImage), delay: Duration) {
        self.crash_server(server);
        if self.may_lose_replicas(server) {
            self.world.get_cluster().get_server(server).disk = disk;
        }
        self.world.get_store(server).restore_image(fragments);
        self.restart_server(server, delay).await;
    }

    pub async fn restart_server(&self, server: ServerId, delay: Duration) {
        self.world.sleep_for(delay).await;
        while !self.world.get_cluster().is_pool_available {
            self.world.sleep_for(self.world.draw_duration(1..200)).await;
        }
        let is_running = self.world.get_cluster().get_server(server).instance.is_some();
        if !is_running && !self.destroyed_servers.borrow().contains(&server) {
            self.world.get_cluster().start_servers(&[server]);
            ServerProcess::start(&self.world, server);
        }
    }
}
