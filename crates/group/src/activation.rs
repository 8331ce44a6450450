//! Failover: how the leader under a new map takes over a group.
//!
//! 1. **Seal** replicas of the recorded configuration, the predecessor, so that it commits nothing more.
//! 2. **Fetch** a log that is certain to contain every committed record.
//! 3. **Install** it on all new replicas, under a new configuration id.
//! 4. **Record** the new configuration at the pool service, by compare-and-swap against the predecessor.
//!
//! A wrong guess of the predecessor fails in step 4 and harms nothing. A surviving replica therefore starts from the
//! configuration that it knows, adopts its own log, and serves after one round trip and one swap.
//!
//! With a large index and two survivors, steps 1 to 3 copy no state; see [`linking`].

mod linking;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use epochstore_protocol::{
    AcceptedLoss, ConfigurationId, ConfigurationSwap, Epoch, GroupConfiguration, GroupId, ReplicaKey, Result, Rope,
    ServerId, ServerInstance,
};

use self::linking::{AdoptedLogs, Comparison};
use crate::adoption::{Adoption, LogEnd, NewestSnapshot, Source, Sources};
use crate::context::Context;
use crate::entry::LogPosition;
use crate::message::PeerMessage;
use crate::replica::Replica;
use crate::state::GroupState;
use crate::timer::Backoff;
use crate::transfer::{ImageBuffer, ImageChunk, TransferStep};

/// Bounds of the interval at which an unanswered step is repeated.
const RETRY_INTERVAL_MIN: Duration = Duration::from_millis(100);
const RETRY_INTERVAL_MAX: Duration = Duration::from_millis(800);
/// A fetch that makes no progress over this many retries chooses its source again.
const FETCH_RETRY_COUNT_MAX: u32 = 5;

/// The replicas that this host stores for a group, each under its newest configuration.
pub(crate) type ReplicaSet = BTreeMap<ConfigurationId, Replica>;

/// Returns the replica that has the log of `configuration`, which may be linked to a later one.
pub(crate) fn find_log(replicas: &mut ReplicaSet, configuration: ConfigurationId) -> Option<&mut Replica> {
    replicas.values_mut().find(|replica| replica.has_log_of(configuration))
}

/// One attempt to activate `configuration`.
pub(crate) struct Activation {
    group: GroupId,
    pub configuration: GroupConfiguration,
    /// `None` until the pool service has answered. The group then starts another attempt.
    pub predecessor: Option<GroupConfiguration>,
    /// The backups that get no state before the group serves.
    pub witnesses: Vec<ServerInstance>,
    /// That of the last [`Sources`].
    required_epoch: Epoch,
    /// That of the last [`Sources`].
    is_loss_accepted: bool,
    /// Whether the last [`Sources`] have their logs from disks, and not from a surviving process.
    has_restarted_sources: bool,
    /// The clock when the reported position first arrived. Replicas had restarted by then, so every lost write is earlier.
    /// A candidate that is created while the group waits for the operator is later.
    pub restart_epoch: Option<Epoch>,
    /// The position and last epoch of a collected state that was below `required_epoch`.
    refused_end: Option<(LogPosition, Epoch)>,
    /// The highest epoch of a snapshot that the pool service has named. Every group had logged it, even if it is deleted now.
    logged_epoch: Epoch,
    step: Step,
    retry: Backoff,
}

enum Step {
    Seal(Adoption),
    Compare(Comparison),
    /// `earlier` is the state from the source before this one, and `later_sources` follow it.
    Fetch {
        source: Source,
        earlier: Option<Box<GroupState>>,
        later_sources: VecDeque<Source>,
        buffer: ImageBuffer,
        retry_count: u32,
    },
    /// `pending` has the received bytes of each replica that is not yet durable, this host's included. Those in
    /// `links` get that message instead of `image`.
    Install {
        image: Rope,
        links: BTreeMap<ServerInstance, PeerMessage>,
        pending: BTreeMap<ServerInstance, u64>,
    },
    Record,
}

impl Activation {
    /// Starts an attempt. The caller has sealed this host's replicas.
    pub fn start(
        group: GroupId,
        configuration: GroupConfiguration,
        predecessor: Option<GroupConfiguration>,
        replicas: &mut ReplicaSet,
        context: &mut Context,
    ) -> Self {
        let retry = Backoff::new(context.now.monotonic, RETRY_INTERVAL_MIN, RETRY_INTERVAL_MAX);
        let mut activation = Self {
            group,
            configuration,
            predecessor,
            witnesses: Vec::new(),
            required_epoch: Epoch::ZERO,
            is_loss_accepted: false,
            has_restarted_sources: false,
            restart_epoch: None,
            refused_end: None,
            logged_epoch: Epoch::ZERO,
            step: Step::Record,
            retry,
        };
        activation.begin_seal(replicas, context);
        activation
    }

    pub fn get_deadline(&self) -> Duration {
        self.retry.get_deadline()
    }

    pub fn handle_timeout(&mut self, replicas: &mut ReplicaSet, context: &mut Context) {
        if !self.retry.advance_if_due(context.now.monotonic) {
            return;
        }
        for server in self.list_awaited_servers() {
            if let Some(peer) = context.get_reachable_instance(server).filter(|peer| *peer != context.options.instance)
            {
                context.record_retransmission(peer);
            }
        }
        if let Step::Fetch { retry_count, .. } = &mut self.step {
            *retry_count += 1;
            if *retry_count > FETCH_RETRY_COUNT_MAX {
                return self.begin_seal(replicas, context);
            }
        }
        if matches!(self.step, Step::Seal(_)) {
            // The wait for a slow replica may have ended.
            self.try_adoption(replicas, context);
            if !matches!(self.step, Step::Seal(_)) {
                return;
            }
        }
        self.send_requests(true, context);
    }

    /// Reconsiders whom to wait for, under a map that keeps the new replicas.
    pub fn handle_map(&mut self, replicas: &mut ReplicaSet, context: &mut Context) {
        match &self.step {
            Step::Seal(_) => {
                self.try_adoption(replicas, context);
                if matches!(self.step, Step::Seal(_)) {
                    self.send_requests(false, context);
                }
            }
            Step::Fetch { source, .. }
                if context.get_reachable_instance(source.instance.server) != Some(source.instance) =>
            {
                self.begin_seal(replicas, context);
            }
            _ => {}
        }
    }

    /// Returns what the group waits for, to tell a client.
    pub fn describe_wait(&self) -> String {
        let servers = format_servers(self.list_awaited_servers());
        match (&self.step, &self.predecessor) {
            (Step::Seal(adoption), Some(predecessor)) => format!(
                "its index is stored on servers [{}]; {}; waiting for servers [{servers}]",
                format_servers(predecessor.replicas.iter().map(|replica| replica.server)),
                adoption.describe_requirement(),
            ),
            (Step::Seal(_), None) | (Step::Record, _) => "waiting for the pool service".to_owned(),
            (Step::Fetch { .. }, _) => format!("copying its index from server {servers}"),
            (Step::Compare(_) | Step::Install { .. }, _) => {
                format!("waiting for servers [{servers}] to store its index")
            }
        }
    }

    fn list_awaited_servers(&self) -> Vec<ServerId> {
        match &self.step {
            Step::Seal(adoption) => self
                .list_missing_answers(adoption)
                .into_iter()
                .map(|(server, _)| server)
                .collect::<BTreeSet<_>>()
                .into_iter()
                .collect(),
            Step::Compare(comparison) => comparison.pending.iter().map(|backup| backup.server).collect(),
            Step::Fetch { source, .. } => vec![source.instance.server],
            Step::Install { pending, .. } => pending.keys().map(|replica| replica.server).collect(),
            Step::Record => Vec::new(),
        }
    }

    /// Returns the servers whose log of the predecessor or of an origin `adoption` still lacks an answer about.
    fn list_missing_answers(&self, adoption: &Adoption) -> Vec<(ServerId, ConfigurationId)> {
        let old_replicas = self.predecessor.iter().flat_map(|predecessor| &predecessor.replicas);
        let logs = old_replicas.map(|old| (old.server, self.get_predecessor_id())).chain(adoption.iter_origin_logs());
        logs.filter(|&(server, configuration)| !adoption.has_answer(server, configuration)).collect()
    }

    /// Returns whether the backups may have received an image, and the pool service certainly no swap.
    pub fn is_installing(&self) -> bool {
        matches!(self.step, Step::Install { .. })
    }

    pub fn get_predecessor_id(&self) -> ConfigurationId {
        self.predecessor.as_ref().map(|predecessor| predecessor.id).unwrap_or_default()
    }

    fn enter_step(&mut self, step: Step, context: &mut Context) {
        self.step = step;
        self.restart_timer(context);
        self.send_requests(false, context);
    }

    fn restart_timer(&mut self, context: &Context) {
        self.retry = Backoff::new(context.now.monotonic, RETRY_INTERVAL_MIN, RETRY_INTERVAL_MAX);
    }

    fn send_requests(&self, is_retry: bool, context: &mut Context) {
        let predecessor = self.get_predecessor_id();
        match &self.step {
            Step::Seal(adoption) => {
                adoption.repeat_pool_requests(context);
                // The known predecessor may have been replaced, and its replicas removed.
                context.pool.request_lookup(self.group);
                for (server, configuration) in self.list_missing_answers(adoption) {
                    let message = PeerMessage::Seal { configuration, map_version: context.get_map_version() };
                    // A server that the map has given up may still be alive, and may have the only copy.
                    if is_retry || context.get_reachable_instance(server).is_some() {
                        context.send_message(server, self.group, &message);
                    }
                }
            }
            Step::Compare(comparison) => self.send_comparison(comparison, context),
            Step::Fetch { source, buffer, .. } => {
                let message =
                    PeerMessage::Fetch { configuration: source.configuration, offset: buffer.get_received_bytes() };
                context.send_message(source.instance.server, self.group, &message);
            }
            Step::Install { image, links, pending } => {
                for (replica, offset) in pending {
                    match links.get(replica) {
                        Some(link) => context.send_message(replica.server, self.group, link),
                        None => self.send_chunk(*replica, image, *offset, context),
                    }
                }
            }
            Step::Record => context.pool.request_swap(ConfigurationSwap {
                group: self.group,
                expected: predecessor,
                configuration: self.configuration.clone(),
            }),
        }
    }

    fn send_chunk(&self, replica: ServerInstance, image: &Rope, offset: u64, context: &mut Context) {
        if replica != context.options.instance {
            let chunk = ImageChunk::new(image, offset, context.options.transfer_chunk_bytes);
            let message = PeerMessage::Install { configuration: self.configuration.clone(), chunk };
            context.send_message(replica.server, self.group, &message);
        }
    }

    fn begin_seal(&mut self, replicas: &mut ReplicaSet, context: &mut Context) {
        if self.predecessor.as_ref().is_some_and(|predecessor| predecessor.replicas.is_empty()) {
            return self.begin_install(GroupState::new(self.group), replicas, context);
        }
        if let Some(comparison) = self.plan_comparison(None, replicas, context) {
            return self.enter_step(Step::Compare(comparison), context);
        }
        let mut adoption = Adoption::new(self.group, context.now.monotonic, self.refused_end);
        let own_end = find_log(replicas, self.get_predecessor_id()).map(|replica| replica.get_log_end());
        adoption.add_answer(context.options.instance, self.get_predecessor_id(), own_end);
        self.step = Step::Seal(adoption);
        self.try_adoption(replicas, context);
        if matches!(self.step, Step::Seal(_)) {
            self.restart_timer(context);
            self.send_requests(false, context);
        }
    }

    pub fn handle_seal_reply(
        &mut self,
        sender: ServerInstance,
        configuration: ConfigurationId,
        end: Option<LogEnd>,
        replicas: &mut ReplicaSet,
        context: &mut Context,
    ) {
        match &mut self.step {
            Step::Seal(adoption) => {
                adoption.add_answer(sender, configuration, end);
                self.try_adoption(replicas, context);
            }
            // The source has removed its replica, so a successor is recorded.
            Step::Fetch { source, .. }
                if (source.instance, source.configuration) == (sender, configuration) && end.is_none() =>
            {
                context.pool.request_lookup(self.group);
            }
            _ => {}
        }
    }

    pub fn handle_newest_snapshot(
        &mut self,
        snapshot: &NewestSnapshot,
        replicas: &mut ReplicaSet,
        context: &mut Context,
    ) {
        if let Step::Seal(adoption) = &mut self.step {
            self.logged_epoch = self.logged_epoch.max(snapshot.epoch);
            adoption.newest_snapshot = Some(snapshot.clone());
            self.try_adoption(replicas, context);
        }
    }

    pub fn handle_reported_position(
        &mut self,
        position: LogPosition,
        loss: &AcceptedLoss,
        logged_epoch: Epoch,
        replicas: &mut ReplicaSet,
        context: &mut Context,
    ) {
        if let Step::Seal(adoption) = &mut self.step
            && adoption.record_reported_position(position, loss)
        {
            self.logged_epoch = self.logged_epoch.max(logged_epoch);
            self.restart_epoch.get_or_insert(Epoch::ZERO.compute_successor(self.group, context.get_pool_time()));
            self.try_adoption(replicas, context);
        }
    }

    fn try_adoption(&mut self, replicas: &mut ReplicaSet, context: &mut Context) {
        let (Step::Seal(adoption), Some(predecessor)) = (&mut self.step, &self.predecessor) else { return };
        let had_origins = adoption.iter_origin_logs().next().is_some();
        let Some(Sources { logs: sources, end, has_survivor, required_epoch, is_loss_accepted }) =
            adoption.choose_sources(predecessor, context)
        else {
            if !had_origins && adoption.iter_origin_logs().next().is_some() {
                self.send_requests(false, context);
            }
            return;
        };
        if sources.is_empty() {
            let last_container = adoption.accepted_loss.as_ref().map(|loss| loss.last_container);
            tracing::error!(group = %self.group, "all index replicas are lost: refusing the existing containers");
            context.count_rare_event("group restarted without a log");
            let mut state = GroupState::new(self.group);
            state.last_lost_container = last_container;
            state.record_restart(required_epoch.max(self.restart_epoch.unwrap_or_default()), is_loss_accepted);
            return self.begin_install(state, replicas, context);
        }
        (self.required_epoch, self.is_loss_accepted) = (required_epoch, is_loss_accepted);
        self.has_restarted_sources = !has_survivor;
        if sources[0].configuration != predecessor.id {
            context.count_rare_event("log of an origin adopted");
        }
        if self.has_restarted_sources {
            context.count_rare_event("log of a restarted replica adopted");
        }
        if sources.len() > 1 {
            context.count_rare_event("adopted log continued by a witness");
        }
        if !has_survivor
            && !is_loss_accepted
            && let Some(comparison) =
                self.plan_comparison(Some(AdoptedLogs { sources: sources.clone(), end }), replicas, context)
        {
            return self.enter_step(Step::Compare(comparison), context);
        }
        if let Err(error) = self.collect_logs(None, sources, replicas, context) {
            tracing::error!(group = %self.group, %error, "cannot adopt this server's log");
        }
    }

    /// Continues `state` with the logs of `sources` in turn, and installs the result.
    fn collect_logs(
        &mut self,
        mut state: Option<GroupState>,
        mut sources: VecDeque<Source>,
        replicas: &mut ReplicaSet,
        context: &mut Context,
    ) -> Result<()> {
        while let Some(source) = sources.pop_front() {
            let own_log =
                find_log(replicas, source.configuration).filter(|_| source.instance == context.options.instance);
            let Some(own_log) = own_log else {
                let (earlier, buffer) = (state.map(Box::new), ImageBuffer::default());
                self.enter_step(
                    Step::Fetch { source, earlier, later_sources: sources, buffer, retry_count: 0 },
                    context,
                );
                return Ok(());
            };
            state = Some(own_log.continue_state(state, source.end, &context.options)?);
        }
        match state {
            Some(state) if state.last_epoch < self.required_epoch => {
                self.refused_end = Some((state.position, state.last_epoch));
                self.begin_seal(replicas, context);
            }
            Some(mut state) => {
                if let Some(restart_epoch) = self.restart_epoch.filter(|_| self.has_restarted_sources) {
                    // The deletion of a snapshot that the logs lack accepts the loss too.
                    let has_lost_writes = state.last_epoch < self.logged_epoch;
                    state.record_restart(restart_epoch, self.is_loss_accepted || has_lost_writes);
                }
                self.begin_install(state, replicas, context);
            }
            None => {}
        }
        Ok(())
    }

    pub fn handle_fetch_reply(
        &mut self,
        sender: ServerInstance,
        configuration: ConfigurationId,
        chunk: &ImageChunk,
        replicas: &mut ReplicaSet,
        context: &mut Context,
    ) -> Result<()> {
        let key = ReplicaKey { group: self.group, configuration };
        let Step::Fetch { source, earlier, later_sources, buffer, retry_count } = &mut self.step else { return Ok(()) };
        // One instance has one sealed log, so its image has every committed record of the log that it reported.
        if (sender, configuration) != (source.instance, source.configuration) {
            return Ok(());
        }
        match buffer.add_chunk(chunk) {
            TransferStep::Ignored => {}
            TransferStep::Advanced => {
                *retry_count = 0;
                self.restart_timer(context);
                self.send_requests(false, context);
            }
            TransferStep::Complete(image) => {
                context.count_rare_event("log fetched from another server");
                let fetched = Replica::decode_image(key, image, &context.options)?;
                let state = match earlier.as_deref() {
                    None => fetched.into_state(source.end, &context.options)?,
                    earlier => fetched.continue_state(earlier.cloned(), source.end, &context.options)?,
                };
                let sources = later_sources.clone();
                self.collect_logs(Some(state), sources, replicas, context)?;
            }
        }
        Ok(())
    }

    fn begin_install(&mut self, mut state: GroupState, replicas: &mut ReplicaSet, context: &mut Context) {
        state.members = context.list_members(self.group);
        let mut replica = Replica::new(self.configuration.clone(), state);
        let image = replica.write_checkpoint(&[], context);
        replicas.insert(self.configuration.id, replica);
        self.enter_install(image, BTreeMap::new(), context);
    }

    fn enter_install(&mut self, image: Rope, links: BTreeMap<ServerInstance, PeerMessage>, context: &mut Context) {
        let pending = self.configuration.replicas.iter().map(|replica| (*replica, 0)).collect();
        self.enter_step(Step::Install { image, links, pending }, context);
    }

    /// Notes that `replica` has `received_bytes` of the image, or all of it durably.
    pub fn handle_install_progress(
        &mut self,
        replica: ServerInstance,
        received_bytes: u64,
        is_durable: bool,
        context: &mut Context,
    ) {
        let Step::Install { image, pending, .. } = &mut self.step else { return };
        let Some(offset) = pending.get_mut(&replica) else { return };
        if is_durable {
            pending.remove(&replica);
            if pending.is_empty() {
                self.enter_step(Step::Record, context);
            }
        } else if received_bytes > std::mem::replace(offset, received_bytes)
            && received_bytes < image.get_length() as u64
        {
            let image = image.clone();
            self.restart_timer(context);
            self.send_chunk(replica, &image, received_bytes, context);
        }
    }
}

/// Returns a comma-separated list of server ids.
pub(crate) fn format_servers(servers: impl IntoIterator<Item = ServerId>) -> String {
    servers.into_iter().map(|server| server.to_string()).collect::<Vec<_>>().join(", ")
}
