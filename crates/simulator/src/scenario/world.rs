//! The state that all simulated tasks share, and the loop that runs them on the cluster's virtual clock.
//!
//! Tasks run on one thread in the order in which they are woken, and wait only for timers, signals and replies, so a
//! run is a function of its seed. No task holds a borrow across an `await`.

use std::cell::{Cell, OnceCell, Ref, RefCell, RefMut};
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use epochstore_group::{GroupHost, MaintenanceCommand};
use epochstore_maintenance::Maintenance;
use epochstore_placement::Placement;
use epochstore_protocol::{
    CopyId, Epoch, GroupId, GroupReply, GroupRequest, Result, ServerId, ServerInstance, SimulatedSystem, StripeScope,
    set_simulated_system,
};
use epochstore_transport::{Credential, set_simulated_network};
use futures::channel::oneshot;
use futures::executor::{LocalPool, LocalSpawner};
use futures::task::LocalSpawnExt;
use rand::Rng;
use rand::distr::uniform::{SampleRange, SampleUniform};

use super::Parameters;
use super::audit::describe_pending_work;
use super::checkpoints::Ledger;
use super::exhaustion::Resource;
use super::files::FileEntry;
use super::history::History;
use super::holder::FragmentDisk;
use super::items::ItemHandles;
use super::link::Link;
use super::network::{build_reset_error, open_connection};
use super::observer::Observer;
use super::process::Process;
use super::server::ServerProcess;
use crate::Cluster;

thread_local! {
    /// Production code reaches the world through this, because everything that it holds must be `Send`.
    static CURRENT_WORLD: RefCell<Option<Rc<World>>> = const { RefCell::new(None) };
}

type PendingReplies<T> = RefCell<BTreeMap<u64, oneshot::Sender<Result<T>>>>;

pub(super) struct World {
    pub parameters: Parameters,
    pub history: RefCell<History>,
    pub ledger: RefCell<Ledger>,
    pub files: RefCell<Vec<FileEntry>>,
    pub observer: RefCell<Observer>,
    /// No handshake is simulated, so only its pool id has an effect.
    pub credential: Credential,
    pub item_handles: OnceCell<ItemHandles>,
    /// The running server processes.
    pub server_processes: RefCell<BTreeMap<ServerId, Rc<ServerProcess>>>,
    /// The processes that are not idle, by the time of their next run and their id.
    pub process_queue: RefCell<BTreeMap<(Duration, u64), Rc<Process>>>,
    /// When the injected usage of each resource last changed on any server.
    pub usage_change_times: RefCell<BTreeMap<Resource, Duration>>,
    /// The count of client processes that are alive.
    pub client_count: Cell<usize>,
    /// Whether the clients of the items start further operations.
    pub has_load: Cell<bool>,
    /// Whether faults are still being injected. Afterwards every operation must succeed.
    pub is_fault_phase: Cell<bool>,
    cluster: RefCell<Cluster>,
    running_process: RefCell<Option<Rc<Process>>>,
    stores: Vec<RefCell<FragmentDisk>>,
    links: RefCell<BTreeMap<ServerInstance, Rc<Link>>>,
    violation: RefCell<Option<String>>,
    spawner: LocalSpawner,
    timers: RefCell<BTreeMap<(Duration, u64), oneshot::Sender<()>>>,
    pending_requests: PendingReplies<GroupReply>,
    pending_commands: PendingReplies<Vec<Result<()>>>,
}

impl World {
    /// Returns a world that replaces this thread's clock, random source and network until [`Self::shut_down`].
    pub fn new(parameters: Parameters, cluster: Cluster, executor: &LocalPool) -> Rc<Self> {
        let mut credential = Credential::generate_pool();
        credential.claims.pool = cluster.placement.get_map().parameters.pool;
        let world = Rc::new(Self {
            parameters,
            history: RefCell::default(),
            ledger: RefCell::default(),
            files: RefCell::default(),
            observer: RefCell::default(),
            credential,
            item_handles: OnceCell::new(),
            server_processes: RefCell::default(),
            process_queue: RefCell::default(),
            usage_change_times: RefCell::default(),
            client_count: Cell::new(0),
            has_load: Cell::new(false),
            running_process: RefCell::default(),
            is_fault_phase: Cell::new(false),
            stores: cluster.servers.iter().map(|_| RefCell::default()).collect(),
            cluster: RefCell::new(cluster),
            links: RefCell::default(),
            violation: RefCell::default(),
            spawner: executor.spawner(),
            timers: RefCell::default(),
            pending_requests: RefCell::default(),
            pending_commands: RefCell::default(),
        });
        CURRENT_WORLD.set(Some(world.clone()));
        set_simulated_network(Some(open_connection));
        set_simulated_system(Some(SimulatedSystem {
            get_monotonic_time: || Self::get_current().get_time(),
            fill_random_bytes: |bytes| Self::get_current().get_cluster().rng.fill(bytes),
        }));
        world
    }

    /// Ends the processes, which refer to the world and would keep it from being dropped.
    pub fn shut_down(&self) {
        self.server_processes.take().values().for_each(|server| server.process.kill());
        self.process_queue.take().values().chain(&self.running_process.take()).for_each(|process| process.kill());
        set_simulated_system(None);
        set_simulated_network(None);
        CURRENT_WORLD.take();
    }

    pub fn get_current() -> Rc<Self> {
        CURRENT_WORLD.with_borrow(Clone::clone).expect("a scenario runs on this thread")
    }

    /// Returns the process whose task calls this.
    pub fn get_running_process(&self) -> Rc<Process> {
        self.running_process.borrow().clone().expect("a task of a process is running")
    }

    pub fn read_cluster(&self) -> Ref<'_, Cluster> {
        self.cluster.borrow()
    }

    /// Returns the group host of a running server.
    pub fn read_host(&self, server: ServerId) -> Ref<'_, GroupHost> {
        Ref::map(self.read_cluster(), |cluster| {
            cluster.servers[server.0 as usize].host.as_ref().expect("the server runs")
        })
    }

    /// Returns the placement of a server that has received a map.
    pub fn get_placement(&self, server: ServerId) -> Arc<Placement> {
        self.get_cluster().get_server(server).placement.clone().expect("the server has a map")
    }

    /// Calls `notify` in the process that runs on `server`, if any.
    pub fn call_maintenance(&self, server: ServerId, notify: impl FnOnce(&Maintenance)) {
        if let Some(server) = self.server_processes.borrow().get(&server) {
            server.process.call_function(|| notify(&server.maintenance));
        }
    }

    /// Returns whether the group's latest state references `copy`, or false while no server has that state.
    pub fn is_copy_referenced(&self, holder: ServerId, scope: StripeScope, copy: CopyId) -> bool {
        let cluster = self.read_cluster();
        let view = cluster.get_recorded_view(scope.group);
        // A group drops a deleted container's index only after the deletion, which has already made all its copies garbage.
        !cluster.get_pool().get_catalog().is_deleted(scope.container)
            && view.is_some_and(|view| view.index.is_copy_referenced(scope.container, copy.fragment, holder))
    }

    pub fn verify_inclusion(&self, operation: &str, epoch: Epoch, acknowledged_epoch: Epoch) {
        if epoch < acknowledged_epoch {
            self.report_violation(format!(
                "I6: {operation} has epoch {epoch}, but {acknowledged_epoch} was acknowledged before"
            ));
        }
    }

    pub fn get_cluster(&self) -> RefMut<'_, Cluster> {
        self.cluster.borrow_mut()
    }

    pub fn get_store(&self, server: ServerId) -> RefMut<'_, FragmentDisk> {
        self.stores[server.0 as usize].borrow_mut()
    }

    /// Returns `None` in a run without limited links.
    pub fn get_link(&self, instance: ServerInstance) -> Option<Rc<Link>> {
        let get_link = || self.links.borrow_mut().entry(instance).or_insert_with(|| Rc::new(Link::new(self))).clone();
        self.parameters.has_limited_links.then(get_link)
    }

    pub fn get_time(&self) -> Duration {
        self.cluster.borrow().now
    }

    pub fn draw_number<T: SampleUniform>(&self, range: impl SampleRange<T>) -> T {
        self.get_cluster().rng.random_range(range)
    }

    pub fn draw_bool(&self, probability: f64) -> bool {
        self.get_cluster().rng.random_bool(probability)
    }

    pub fn draw_item<T: Clone>(&self, items: &[T]) -> Option<T> {
        items.get(self.draw_number(0..items.len().max(1))).cloned()
    }

    pub fn draw_duration(&self, milliseconds: Range<u64>) -> Duration {
        Duration::from_micros(self.draw_number(milliseconds.start * 1000..milliseconds.end * 1000))
    }

    pub fn count_event(&self, name: &'static str) {
        *self.get_cluster().counters.entry(name).or_default() += 1;
    }

    /// Ends the run with `message`, unless an earlier violation has ended it.
    pub fn report_violation(&self, message: String) {
        self.violation.borrow_mut().get_or_insert(message);
    }

    pub fn spawn_task(&self, task: impl Future<Output = ()> + 'static) {
        self.spawner.spawn_local(task).expect("the executor outlives the run");
    }

    pub async fn sleep_for(&self, duration: Duration) {
        let (sender, receiver) = oneshot::channel();
        let key = (self.get_time() + duration, self.get_cluster().create_token());
        self.timers.borrow_mut().insert(key, sender);
        let _ = receiver.await;
    }

    /// Waits while the process on `server` is paused.
    pub async fn wait_for_resumption(&self, server: ServerId) {
        loop {
            let resume_time = self.get_cluster().get_server(server).resume_time;
            match resume_time.checked_sub(self.get_time()).filter(|duration| !duration.is_zero()) {
                Some(duration) => self.sleep_for(duration).await,
                None => return,
            }
        }
    }

    /// Waits while `instance` is paused, and fails if it has ended.
    pub async fn wait_for_instance(&self, instance: ServerInstance) -> Result<()> {
        self.wait_for_resumption(instance.server).await;
        let is_running = self.get_cluster().get_server(instance.server).instance == Some(instance);
        if is_running { Ok(()) } else { Err(build_reset_error()) }
    }

    /// Passes a request to the group host of `server`.
    pub async fn execute_request(&self, server: ServerId, group: GroupId, request: GroupRequest) -> Result<GroupReply> {
        let token = self.get_cluster().submit_to(server, group, request);
        wait_for_reply(&self.pending_requests, token).await
    }

    /// Passes a command to the group host of `server`. It never returns if that process crashes.
    pub async fn execute_command(
        &self,
        server: ServerId,
        group: GroupId,
        command: MaintenanceCommand,
    ) -> Result<Vec<Result<()>>> {
        let token = self.get_cluster().submit_command(server, group, command);
        wait_for_reply(&self.pending_commands, token).await
    }

    /// Runs until no task has a timer, no message is in flight, no host has a deadline and every process is idle.
    /// Fails on the first violation, or if `timeout` passes first.
    pub fn run_until_idle(&self, executor: &mut LocalPool, timeout: Duration) -> Result<(), String> {
        let end = self.get_time() + timeout;
        loop {
            executor.run_until_stalled();
            if let Some(message) = self.violation.take() {
                return Err(message);
            }
            if self.forward_outputs() {
                continue;
            }
            let (mut cluster, mut timers) = (self.get_cluster(), self.timers.borrow_mut());
            let timer_time = timers.keys().next().map(|(time, _)| *time);
            let event_time = cluster.get_next_time().into_iter().chain(timer_time).min();
            let process_time = self.process_queue.borrow().keys().next().map(|(time, _)| *time);
            let Some(time) = event_time.into_iter().chain(process_time).min() else {
                return match self.client_count.get() {
                    0 => Ok(()),
                    count => Err(format!("the pool is idle, but the calls of {count} clients have not returned")),
                };
            };
            if time > end {
                drop(cluster);
                return Err(format!("the pool is not idle after timeout={timeout:?}: {}", describe_pending_work(self)));
            }
            if event_time != Some(time) {
                cluster.now = cluster.now.max(time);
                drop((cluster, timers));
                self.run_next_process();
                continue;
            }
            match timers.first_entry().filter(|entry| entry.key().0 == time) {
                Some(timer) => {
                    cluster.now = cluster.now.max(time);
                    let _ = timer.remove().send(());
                }
                None => cluster.run_step(),
            }
        }
    }

    fn run_next_process(&self) {
        let (_, process) = self.process_queue.borrow_mut().pop_first().expect("a process is due");
        self.running_process.replace(Some(process.clone()));
        process.run_until_stalled();
        self.running_process.take();
    }

    /// Passes the cluster's replies and notifications to the tasks. Returns whether there were any.
    fn forward_outputs(&self) -> bool {
        let mut cluster = self.get_cluster();
        if cluster.replies.is_empty() && cluster.maintenance_replies.is_empty() && cluster.notifications.is_empty() {
            return false;
        }
        forward_replies(&mut cluster.replies, &self.pending_requests);
        forward_replies(&mut cluster.maintenance_replies, &self.pending_commands);
        let notifications = std::mem::take(&mut cluster.notifications);
        drop(cluster);
        for (server, notification) in notifications {
            if let Some(process) = self.server_processes.borrow().get(&server) {
                process.handle_notification(self, notification);
            }
        }
        true
    }
}

async fn wait_for_reply<T>(pending: &PendingReplies<T>, token: u64) -> Result<T> {
    let (sender, receiver) = oneshot::channel();
    pending.borrow_mut().insert(token, sender);
    receiver.await.expect("the world outlives its tasks")
}

fn forward_replies<T>(replies: &mut BTreeMap<u64, Result<T>>, pending: &PendingReplies<T>) {
    for (token, result) in std::mem::take(replies) {
        if let Some(sender) = pending.borrow_mut().remove(&token) {
            let _ = sender.send(result);
        }
    }
}
