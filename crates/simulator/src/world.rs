//! The state that all simulated tasks share, and the loop that runs them on the cluster's virtual clock.
//!
//! Tasks run on one thread in the order in which they are woken, and wait only for timers, signals and replies, so a
//! run is a function of its seed. No task holds a borrow across an `await`.

use std::cell::{Cell, RefCell, RefMut};
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use epochstore_group::MaintenanceCommand;
use epochstore_protocol::{GroupId, GroupReply, GroupRequest, Result, ServerId};
use futures::channel::oneshot;
use futures::executor::{LocalPool, LocalSpawner};
use futures::task::LocalSpawnExt;
use rand::Rng;
use rand::distr::uniform::{SampleRange, SampleUniform};

use crate::Cluster;
use crate::audit::describe_pending_work;
use crate::history::History;
use crate::holder::FragmentStore;
use crate::maintenance::Maintenance;
use crate::scenario::Parameters;

type PendingReplies<T> = RefCell<BTreeMap<u64, oneshot::Sender<Result<T>>>>;

pub(crate) struct World {
    pub parameters: Parameters,
    pub history: RefCell<History>,
    /// The background work of each server's latest process.
    pub maintenance: RefCell<BTreeMap<ServerId, Rc<Maintenance>>>,
    /// Whether faults are still being injected. Afterwards every operation must succeed.
    pub is_fault_phase: Cell<bool>,
    cluster: RefCell<Cluster>,
    stores: Vec<RefCell<FragmentStore>>,
    violation: RefCell<Option<String>>,
    spawner: LocalSpawner,
    timers: RefCell<BTreeMap<(Duration, u64), oneshot::Sender<()>>>,
    pending_requests: PendingReplies<GroupReply>,
    pending_commands: PendingReplies<Vec<Result<()>>>,
}

impl World {
    pub fn new(parameters: Parameters, cluster: Cluster, executor: &LocalPool) -> Rc<Self> {
        Rc::new(Self {
            parameters,
            history: RefCell::default(),
            maintenance: RefCell::default(),
            is_fault_phase: Cell::new(true),
            stores: cluster.servers.iter().map(|_| RefCell::default()).collect(),
            cluster: RefCell::new(cluster),
            violation: RefCell::default(),
            spawner: executor.spawner(),
            timers: RefCell::default(),
            pending_requests: RefCell::default(),
            pending_commands: RefCell::default(),
        })
    }

    pub fn get_cluster(&self) -> RefMut<'_, Cluster> {
        self.cluster.borrow_mut()
    }

    pub fn get_store(&self, server: ServerId) -> RefMut<'_, FragmentStore> {
        self.stores[server.0 as usize].borrow_mut()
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

    /// Passes a request to the group host of `server`.
    pub async fn execute_request(&self, server: ServerId, group: GroupId, request: GroupRequest) -> Result<GroupReply> {
        let token = self.get_cluster().submit_to(server, group, request);
        wait_for_reply(&self.pending_requests, token).await
    }

    /// Passes a command to the group host of `server`. It never returns if that process crashes.
    pub async fn execute_command(&self, server: ServerId, group: GroupId, command: MaintenanceCommand) -> Result<()> {
        let token = self.get_cluster().submit_command(server, group, command);
        wait_for_reply(&self.pending_commands, token).await?.into_iter().collect()
    }

    /// Runs until no task has a timer, no message is in flight and no host has a deadline. Fails on the first
    /// violation, or if `timeout` passes first.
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
            let Some(time) = cluster.get_next_time().into_iter().chain(timer_time).min() else { return Ok(()) };
            if time > end {
                drop(cluster);
                return Err(format!("the pool is not idle after timeout={timeout:?}: {}", describe_pending_work(self)));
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
            if let Some(maintenance) = self.maintenance.borrow().get(&server) {
                maintenance.handle_notification(notification);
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
