//! Runs one target's [`GroupHost`]: feeds it events in batches and carries out its actions.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use epochstore_group::{Action, Event, GroupHost, MaintenanceCommand, MemoryBudget, Now, find_image_bytes};
use epochstore_maintenance::Maintenance;
use epochstore_placement::Placement;
use epochstore_pool::REPEATED_MESSAGE_BYTES_MAX;
use epochstore_protocol::{
    Error, GroupId, GroupReply, GroupRequest, MapVersion, PoolMap, Request, Resource, Response, Result, ServerEntry,
    ServerId, ServerInstance, ServerState, Threshold, UsageLevel, define_threshold, encode,
};
use epochstore_transport::{Connector, Responder};
use foldhash::HashMap;
use parking_lot::{Mutex, MutexGuard};
use tokio::runtime::{Builder, Handle, RuntimeFlavor};
use tokio::sync::{mpsc, oneshot};

use crate::devices::{ReplicaStore, TargetSelector};
use crate::group_hosts::LocalHosts;
use crate::rollback_audit::RollbackRecord;
use crate::view::PoolView;

/// Inputs that are handled between two flushes. Larger batches share more log appends, but hold the host longer.
const BATCH_INPUT_COUNT_MAX: usize = 1024;
/// A notification is sent once it has this many bytes, so that one more message cannot exceed the frame limit.
const NOTIFICATION_BYTES_MAX: Threshold<usize> = define_threshold!(4 << 20, 1..=512);
/// How often an idle driver checks whether exhausted log space has been freed.
const LOG_LEVEL_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// With indexes or an incoming image of this size, whose decoding takes about 0.3 s, a driver leaves the network thread.
const DEDICATED_THREAD_BYTES_MIN: u64 = 32 << 20;
/// Smaller peer messages are not examined for an image, whose chunks have 1 MiB.
const CHUNK_MESSAGE_BYTES_MIN: usize = 64 << 10;
/// A network thread waits for the host only until the driver's batch has lasted this long.
const BATCH_WAIT_TIMEOUT: Duration = Duration::from_secs(2);

/// Work for a driver.
pub(crate) enum Input {
    Event(Event),
    Request { group: GroupId, request: GroupRequest, responder: Responder, rollback: Option<Box<RollbackRecord>> },
    Command { group: GroupId, command: MaintenanceCommand, reply: oneshot::Sender<Result<Vec<Result<()>>>> },
    ReplicasMoved { move_id: u64 },
}

/// The shared end of a driver.
pub(crate) struct DriverHandle {
    /// A network thread must use [`Self::lock_host`].
    pub(crate) host: Mutex<GroupHost>,
    pub(crate) memory_budget: Arc<MemoryBudget>,
    batch: Mutex<BatchState>,
    /// Bounded by its producers: the transport limits outstanding requests, each peer limits its unacknowledged
    /// messages, and every other input answers an action of the host.
    inputs: mpsc::UnboundedSender<Input>,
}

/// What readers need while the driver holds the host.
#[derive(Default)]
struct BatchState {
    /// `None` between batches.
    start_time: Option<Instant>,
    has_refused_reader: bool,
    /// The groups that have had an [`Action::GroupChanged`], which include the served ones.
    changed_groups: BTreeSet<GroupId>,
}

impl DriverHandle {
    pub(crate) fn new(host: GroupHost) -> (Self, mpsc::UnboundedReceiver<Input>) {
        let (inputs, receiver) = mpsc::unbounded_channel();
        let memory_budget = host.get_memory_budget().clone();
        (Self { host: Mutex::new(host), memory_budget, batch: Mutex::default(), inputs }, receiver)
    }

    /// Returns `None` during a long batch, as for a large image, in which the groups serve nothing. The caller's thread
    /// must keep answering connections. The driver then reports a change of each served group.
    pub(crate) fn lock_host(&self) -> Option<MutexGuard<'_, GroupHost>> {
        self.host.try_lock().or_else(|| {
            loop {
                let mut batch = self.batch.lock();
                let batch_duration = batch.start_time.map_or(Duration::ZERO, |time| time.elapsed());
                let Some(timeout) = BATCH_WAIT_TIMEOUT.checked_sub(batch_duration) else {
                    batch.has_refused_reader = true;
                    return None;
                };
                drop(batch);
                if let Some(host) = self.host.try_lock_for(timeout) {
                    return Some(host);
                }
            }
        })
    }

    /// During a long batch, the result can include groups that are not served.
    pub(crate) fn list_served_groups(&self) -> Vec<GroupId> {
        match self.lock_host() {
            Some(host) => host.list_served_groups(),
            None => self.batch.lock().changed_groups.iter().copied().collect(),
        }
    }

    pub(crate) fn submit(&self, input: Input) {
        // The receiver is gone only while the process exits.
        let _ = self.inputs.send(input);
    }
}

/// What the drivers of all targets share.
#[derive(Clone)]
pub(crate) struct DriverContext {
    pub(crate) instance: ServerInstance,
    pub(crate) hosts: Arc<LocalHosts>,
    pub(crate) view: PoolView,
    pub(crate) connector: Connector,
    /// The newest map version for which [`Self::close_outdated_connections`] has run.
    pub(crate) connection_version: Arc<Mutex<MapVersion>>,
    pub(crate) maintenance: Maintenance,
    pub(crate) selector: Arc<TargetSelector>,
}

impl DriverContext {
    /// Closes the connections to the servers whose map entry has changed, or to all if this server's has. After a
    /// partition, TCP would resume those only at its next retransmission, up to as long again as the partition lasted.
    fn close_outdated_connections(&self, map: &PoolMap) {
        let mut version = self.connection_version.lock();
        let is_changed = |entry: &ServerEntry| entry.changed_version > *version;
        let is_own_changed = map.get_server(self.instance.server).is_some_and(is_changed);
        for entry in map.servers.iter().filter(|entry| is_own_changed || is_changed(entry)) {
            self.connector.close_connection(&entry.address);
        }
        *version = map.version.max(*version);
    }
}

/// The task that owns the I/O of one [`GroupHost`].
pub(crate) struct GroupDriver {
    context: DriverContext,
    handle: Arc<DriverHandle>,
    replicas: ReplicaStore,
    start_time: Instant,
    /// Whether the driver runs on the only network thread, and is to leave it for a large index.
    is_on_network_thread: bool,
    has_large_image: bool,
    last_token: u64,
    responders: HashMap<u64, (Responder, Option<Box<RollbackRecord>>)>,
    command_replies: HashMap<u64, oneshot::Sender<Result<Vec<Result<()>>>>>,
    outboxes: HashMap<ServerId, Vec<(GroupId, Bytes)>>,
    #[cfg(feature = "fault-injection")]
    write_back_cache: crate::injection::WriteBackCache,
}

impl GroupDriver {
    pub(crate) fn new(context: DriverContext, handle: Arc<DriverHandle>, replicas: ReplicaStore) -> Self {
        Self {
            context,
            handle,
            replicas,
            start_time: Instant::now(),
            is_on_network_thread: false,
            has_large_image: false,
            last_token: 0,
            responders: HashMap::default(),
            command_replies: HashMap::default(),
            outboxes: HashMap::default(),
            #[cfg(feature = "fault-injection")]
            write_back_cache: Default::default(),
        }
    }

    /// On a server with several data threads the driver gets a thread of its own. Encoding a large index then delays no
    /// connection, and no commit waits in a run queue behind fragments.
    /// With one data thread it gets that only for a large index, because each commit then passes between two threads.
    pub(crate) fn start(mut self, mut receiver: mpsc::UnboundedReceiver<Input>) -> Result<()> {
        if Handle::current().runtime_flavor() != RuntimeFlavor::CurrentThread {
            let _ = spawn_driver_thread()?.send((self, receiver));
            return Ok(());
        }
        tokio::spawn(async move {
            self.is_on_network_thread = true;
            self.run(&mut receiver).await;
            self.is_on_network_thread = false;
            match spawn_driver_thread() {
                Ok(sender) => drop(sender.send((self, receiver))),
                Err(error) => {
                    tracing::warn!(%error, "a large index stays on the network thread");
                    self.run(&mut receiver).await;
                }
            }
        });
        Ok(())
    }

    fn needs_dedicated_thread(&self) -> bool {
        self.is_on_network_thread
            && (self.has_large_image || self.handle.memory_budget.get_replica_bytes() >= DEDICATED_THREAD_BYTES_MIN)
    }

    /// Returns between two batches, once the driver needs a dedicated thread.
    async fn run(&mut self, receiver: &mut mpsc::UnboundedReceiver<Input>) {
        let mut placements = self.context.view.watch_placement();
        let mut catalogs = self.context.view.node.watch_catalog();
        let mut conditions = self.context.selector.watch_conditions();
        conditions.mark_changed();
        placements.mark_changed();
        catalogs.mark_changed();
        let mut inputs = Vec::new();
        let mut timer = std::pin::pin!(tokio::time::sleep_until(self.start_time.into()));
        let mut is_timer_set = false;
        while !self.needs_dedicated_thread() {
            tokio::select! {
                biased;
                _ = receiver.recv_many(&mut inputs, BATCH_INPUT_COUNT_MAX) => {}
                Ok(()) = placements.changed() => placements.mark_changed(),
                Ok(()) = catalogs.changed() => catalogs.mark_changed(),
                Ok(()) = conditions.changed() => conditions.mark_changed(),
                () = &mut timer, if is_timer_set => {}
            }
            if conditions.has_changed().unwrap_or(false) || self.replicas.is_on_fuller_device() {
                conditions.mark_unchanged();
                self.move_replicas();
            }
            // The views are read after the inputs were received, so the host has every map that admitted one of them.
            let (placement, map_event) = {
                let placement = placements.borrow_and_update();
                (placement.clone(), placement.has_changed().then(|| Event::Map(placement.clone())))
            };
            let catalog_event = {
                let catalog = catalogs.borrow_and_update();
                catalog.has_changed().then(|| Event::Catalog(catalog.clone()))
            };
            if map_event.is_some() {
                self.context.close_outdated_connections(placement.get_map());
            }
            let view_inputs = catalog_event.into_iter().chain(map_event).map(Input::Event);
            let deadline = self.process_batch(view_inputs.chain(inputs.drain(..)));
            self.send_outboxes(&placement);
            is_timer_set = deadline.is_some();
            if let Some(deadline) = deadline.filter(|&deadline| deadline != timer.deadline().into_std()) {
                timer.as_mut().reset(deadline.into());
            }
            // Lets connections run, and so gives the next batch more than one input.
            tokio::task::yield_now().await;
        }
    }

    /// Writes all replicas from memory to a more suitable device, if there is one. That also completes the writes that
    /// the previous device holds up.
    fn move_replicas(&mut self) {
        let Some(move_id) = self.replicas.begin_move() else { return };
        self.process_batch([Input::Event(Event::RewriteAllReplicas)].into_iter());
        let handle = self.handle.clone();
        self.replicas.write_replicas(Vec::new(), move || handle.submit(Input::ReplicasMoved { move_id }));
    }

    /// Returns the host's next deadline.
    fn process_batch(&mut self, inputs: impl Iterator<Item = Input>) -> Option<Instant> {
        let now = Now { monotonic: self.start_time.elapsed(), unix: self.context.view.node.get_clock().get_time() };
        let handle = self.handle.clone();
        let log_level = self.replicas.get_log_level();
        let mut host = handle.host.lock();
        handle.batch.lock().start_time = Some(Instant::now());
        host.handle_event(now, Event::Usage(Resource::LogSpace, log_level));
        inputs.filter_map(|input| self.register_input(input)).for_each(|event| host.handle_event(now, event));
        host.flush(now);
        while let Some(action) = host.poll_action() {
            self.execute_action(action);
        }
        let has_refused_reader = {
            let mut batch = handle.batch.lock();
            batch.start_time = None;
            std::mem::take(&mut batch.has_refused_reader)
        };
        if has_refused_reader {
            host.list_served_groups()
                .into_iter()
                .for_each(|group| self.context.maintenance.handle_group_changed(group));
        }
        let poll_deadline = (log_level > UsageLevel::Available).then(|| now.monotonic + LOG_LEVEL_POLL_INTERVAL);
        host.get_deadline().into_iter().chain(poll_deadline).min().map(|deadline| self.start_time + deadline)
    }

    /// Keeps the reply channel of `input` under a new token, and returns its event if it has one.
    fn register_input(&mut self, input: Input) -> Option<Event> {
        self.last_token += 1;
        let token = self.last_token;
        Some(match input {
            Input::Event(event) => {
                if let Event::Peer { message, .. } = &event
                    && self.is_on_network_thread
                    && message.len() >= CHUNK_MESSAGE_BYTES_MIN
                {
                    self.has_large_image |= find_image_bytes(message) >= Some(DEDICATED_THREAD_BYTES_MIN);
                }
                event
            }
            Input::Request { group, request, responder, rollback } => {
                self.responders.insert(token, (responder, rollback));
                Event::Request { token, group, request }
            }
            Input::Command { group, command, reply } => {
                self.command_replies.insert(token, reply);
                Event::Maintenance { token, group, command }
            }
            Input::ReplicasMoved { move_id } => {
                self.replicas.finish_move(move_id);
                return None;
            }
        })
    }

    fn execute_action(&mut self, action: Action) {
        match action {
            Action::Reply { token, result } => {
                if let Some((responder, rollback)) = self.responders.remove(&token) {
                    if let (Some(record), Ok(GroupReply::Epoch(epoch))) = (rollback, &result) {
                        record.write_to_log(*epoch);
                    }
                    responder.send(result.map(Response::Group));
                }
            }
            Action::MaintenanceReply { token, result } => {
                if let Some(reply) = self.command_replies.remove(&token) {
                    // Maintenance drops its receiver when it abandons the work.
                    let _ = reply.send(result);
                }
            }
            Action::Send { server, group, message } => self.outboxes.entry(server).or_default().push((group, message)),
            Action::Persist { sequence, writes } => {
                #[cfg(feature = "fault-injection")]
                let writes = self.write_back_cache.exchange_writes(writes);
                self.context.maintenance.handle_replica_write();
                let handle = self.handle.clone();
                self.replicas
                    .write_replicas(writes, move || handle.submit(Input::Event(Event::Persisted { sequence })));
            }
            Action::Pool { token, request } => {
                let (node, handle) = (self.context.view.node.clone(), self.handle.clone());
                tokio::spawn(async move {
                    let result = node.execute_request(request).await;
                    handle.submit(Input::Event(Event::PoolReply { token, result }));
                });
            }
            Action::RequireMap(version) => {
                let view = self.context.view.clone();
                // The host asks again if the map does not arrive.
                tokio::spawn(async move { view.catch_up(version).await });
            }
            Action::DecodeImage(decoder) => drop(tokio::task::spawn_blocking(move || decoder.decode_image())),
            Action::RaisePoolTime(time) => self.context.view.node.raise_time(time),
            Action::StripesFreed { scope, stripes } => self.context.maintenance.handle_stripes_freed(scope, stripes),
            Action::GroupChanged(group) => {
                self.handle.batch.lock().changed_groups.insert(group);
                self.context.maintenance.handle_group_changed(group);
            }
            Action::QuotaRefused { container, write_bytes } => {
                self.context.maintenance.handle_quota_refusal(container, write_bytes);
            }
        }
    }

    fn send_outboxes(&mut self, placement: &Placement) {
        let DriverContext { instance: sender, hosts, connector, view, .. } = &self.context;
        let is_slow = |entry: &ServerEntry| entry.state == ServerState::Slow;
        let is_sender_slow = placement.get_map().get_server(sender.server).is_some_and(is_slow);
        for (server, mut messages) in self.outboxes.drain() {
            if server == sender.server {
                hosts.deliver_messages(*sender, messages);
                continue;
            }
            let Some(entry) = placement.get_map().get_server(server) else { continue };
            // Such a server is a replica only if the group has no other, and every commit then waits for its lossy link.
            if is_sender_slow || is_slow(entry) {
                for (group, message) in
                    messages.iter().filter(|(_, message)| message.len() <= REPEATED_MESSAGE_BYTES_MAX)
                {
                    view.node.send_repeated_message(&entry.address, &encode(&(sender, group, message)).into());
                }
            }
            while !messages.is_empty() {
                let mut byte_count = 0;
                let last_index = messages.iter().position(|(_, message)| {
                    byte_count += message.len();
                    NOTIFICATION_BYTES_MAX.is_reached_by(byte_count)
                });
                let rest = last_index.map(|index| messages.split_off(index + 1)).unwrap_or_default();
                connector.send_notification(&entry.address, &Request::GroupPeer { sender: *sender, messages });
                messages = rest;
            }
        }
    }
}

/// Starts a thread that runs the driver which it receives.
fn spawn_driver_thread() -> Result<oneshot::Sender<(GroupDriver, mpsc::UnboundedReceiver<Input>)>> {
    let (sender, receiver) = oneshot::channel::<(GroupDriver, _)>();
    let (result_sender, result_receiver) = std::sync::mpsc::channel();
    // The thread owns its runtime, because a task must not drop one.
    let run_thread = move || match Builder::new_current_thread().enable_all().build() {
        Err(error) => drop(result_sender.send(error)),
        Ok(runtime) => {
            drop(result_sender);
            if let Ok((mut driver, mut inputs)) = receiver.blocking_recv() {
                runtime.block_on(driver.run(&mut inputs));
            }
        }
    };
    let thread = thread::Builder::new().name("group-driver".to_owned()).spawn(run_thread);
    match thread.err().or_else(|| result_receiver.recv().ok()) {
        Some(error) => Err(Error::Io(format!("cannot start a group driver thread: {error}"))),
        None => Ok(sender),
    }
}
