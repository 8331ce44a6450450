//! The groups of one target: routing of events, timers and batching.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochstore_placement::Placement;
use epochstore_protocol::{
    Catalog, ContainerId, Error, GroupConfiguration, GroupId, LogPositionReport, Resource, Result, ServerInstance,
    UsageLevel,
};

use crate::context::Context;
use crate::fault::InjectedFault;
use crate::group::Group;
use crate::memory::MemoryCharge;
use crate::message::PeerMessage;
use crate::pool_client::PoolUpdate;
use crate::timer::find_earliest;
use crate::{Action, DecodedReplica, Event, HostOptions, LeaderView, MemoryBudget, Now};

/// The state machine of all groups on one target.
///
/// The driver calls [`handle_event`](Self::handle_event) for each available event, then [`flush`](Self::flush), then
/// [`poll_action`](Self::poll_action) until it returns `None`. It also calls `flush` at
/// [`get_deadline`](Self::get_deadline). The entries that a group receives between two flushes form one log record.
pub struct GroupHost {
    context: Context,
    /// A group is never removed, because it remembers which configurations this process has sealed.
    groups: BTreeMap<GroupId, HostedGroup>,
    /// The groups that received an event since the last flush.
    dirty_groups: Vec<GroupId>,
    deadlines: BTreeSet<(Duration, GroupId)>,
}

struct HostedGroup {
    group: Group,
    is_dirty: bool,
    deadline: Option<Duration>,
    charge: MemoryCharge,
}

impl HostedGroup {
    fn update_charge(&mut self, id: GroupId, context: &mut Context) {
        let memory = &context.options.memory;
        let current = MemoryCharge {
            replica_bytes: self.group.estimate_memory_bytes(),
            inline_bytes: self.group.get_inline_bytes(),
            deletion_bytes: self.group.sum_deletion_bytes(context),
            pending_bytes: self.group.get_leader().map_or(0, |leader| leader.estimate_pending_bytes()),
        };
        if current != self.charge {
            let previous_pressure = memory.get_retention_pressure();
            memory.update_charge(&mut self.charge, current);
            if memory.get_retention_pressure() > previous_pressure {
                context.actions.push_back(Action::GroupChanged(id));
            }
        }
    }
}

impl GroupHost {
    /// Returns a host with the replicas that its target recovered. It serves nothing before its first map.
    pub fn new(options: HostOptions, recovered: Vec<DecodedReplica>) -> Self {
        let context = Context::new(options);
        let mut host = Self { context, groups: BTreeMap::new(), dirty_groups: Vec::new(), deadlines: BTreeSet::new() };
        for replica in recovered {
            host.update_group(replica.key.group, |group, context| group.recover_replica(replica, context));
        }
        host
    }

    /// Processes one input.
    pub fn handle_event(&mut self, now: Now, event: Event) {
        self.context.now = now;
        match event {
            Event::Map(placement) => self.handle_map(placement),
            Event::Catalog(catalog) => {
                if catalog.version > self.context.catalog.version {
                    let changed_containers = list_changed_containers(&self.context.catalog, &catalog);
                    self.context.pool.drop_deleted_containers(&catalog, &changed_containers);
                    self.context.catalog = catalog;
                    self.schedule_retention_checks(&changed_containers);
                }
            }
            Event::Request { token, group, request } => match self.check_group(group) {
                Ok(()) => self.update_group(group, |group, context| group.handle_request(token, request, context)),
                Err(error) => self.context.send_reply(token, Err(error)),
            },
            Event::Maintenance { token, group, command } => match self.check_group(group) {
                Ok(()) => self.update_group(group, |group, context| group.handle_maintenance(token, command, context)),
                Err(error) => self.context.actions.push_back(Action::MaintenanceReply { token, result: Err(error) }),
            },
            Event::Peer { sender, group, message } => {
                if let Err(error) = self.handle_peer_message(sender, group, &message) {
                    tracing::warn!(%group, sender = %sender.server, %error, "dropped a peer message");
                }
            }
            Event::Persisted { sequence } => self.handle_persisted(sequence),
            Event::PoolReply { token, result } => match self.context.pool.handle_reply(token, result) {
                PoolUpdate::Configurations(configurations) => {
                    for (group, recorded) in configurations {
                        self.update_group(group, |group, context| group.handle_recorded(recorded, context));
                    }
                }
                PoolUpdate::NewestSnapshot(snapshot) => {
                    for group in self.groups.keys().copied().collect::<Vec<_>>() {
                        self.update_group(group, |group, context| group.handle_newest_snapshot(&snapshot, context));
                    }
                }
                PoolUpdate::LogPositions(positions, loss, logged_epoch) => {
                    for (group, position) in positions {
                        self.update_group(group, |group, context| {
                            group.handle_reported_position(position, &loss, logged_epoch, context)
                        });
                    }
                }
                PoolUpdate::Retention(container) => self.schedule_retention_checks(&[container]),
                PoolUpdate::UsageRecorded(reports) => {
                    for report in reports {
                        self.update_group(report.group, |group, _| group.handle_recorded_usage(report));
                    }
                }
                PoolUpdate::Nothing => {}
            },
            Event::RewriteReplica(key) => {
                self.update_group(key.group, |group, context| group.rewrite_replica(key, context));
            }
            Event::RewriteAllReplicas => {
                for group in self.groups.keys().copied().collect::<Vec<_>>() {
                    self.update_group(group, Group::rewrite_all_replicas);
                }
            }
            Event::Pressure(retention_pressure) => {
                self.context.retention_pressure = retention_pressure;
                // The flush of an idle group may now find a checkpoint due.
                for group in self.groups.keys().copied().collect::<Vec<_>>() {
                    self.update_group(group, |_, _| ());
                }
            }
            Event::Usage(resource, level) => self.set_usage_level(resource, level),
        }
    }

    /// Runs the timers that are due, and emits each group's pending entries as one record.
    pub fn flush(&mut self, now: Now) {
        self.context.now = now;
        while let Some(&(deadline, group)) = self.deadlines.first()
            && deadline <= now.monotonic
        {
            self.deadlines.pop_first();
            self.update_group(group, |group, context| group.handle_timeout(context));
        }
        self.flush_groups();
        // A leader applies records during its flush, and a backup announces a new level during the next.
        self.set_usage_level(Resource::IndexMemory, self.context.options.memory.get_level());
        self.flush_groups();
        if self.context.options.has_fault(InjectedFault::AcknowledgeBeforePersistence) {
            self.handle_persisted(u64::MAX);
            self.flush_groups();
        }
        self.context.pool.report_due_positions(now.monotonic);
        self.context.flush_outputs();
    }

    /// Returns the next output.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.context.actions.pop_front()
    }

    /// Returns the monotonic time of the next [`flush`](Self::flush), as of the last one. `None` means idle.
    pub fn get_deadline(&self) -> Option<Duration> {
        let group_deadline = self.deadlines.first().map(|(deadline, _)| *deadline);
        find_earliest([group_deadline, self.context.pool.position_reports.get_deadline()])
    }

    /// Returns the applied state of `group`, if this host serves it.
    pub fn get_leader_view(&self, group: GroupId) -> Option<LeaderView<'_>> {
        Some(self.groups.get(&group)?.group.get_leader().filter(|leader| leader.is_ready())?.get_view())
    }

    /// Returns the groups that this host serves, in ascending order.
    pub fn list_served_groups(&self) -> Vec<GroupId> {
        self.groups.keys().copied().filter(|group| self.get_leader_view(*group).is_some()).collect()
    }

    /// Returns each group's latest configuration that the pool service is known to have recorded. That is at least the
    /// last one under which this process has logged a record.
    pub fn list_recorded_configurations(&self) -> Vec<(GroupId, GroupConfiguration)> {
        let groups = self.groups.iter();
        groups.filter_map(|(id, hosted)| Some((*id, hosted.group.get_recorded_configuration()?.clone()))).collect()
    }

    /// Returns the index memory that this host shares with the others of its server.
    pub fn get_memory_budget(&self) -> &Arc<MemoryBudget> {
        &self.context.options.memory
    }

    /// Returns how often each rare branch of the protocol was taken since the last call, by name. Tests use it to show
    /// that they reach those branches.
    pub fn take_rare_events(&mut self) -> BTreeMap<&'static str, u64> {
        std::mem::take(&mut self.context.rare_events)
    }

    fn is_hosted(&self, group: GroupId) -> bool {
        group.0 % self.context.options.target_count.max(1) == self.context.options.target_index
    }

    fn check_group(&self, group: GroupId) -> Result<()> {
        let has_map = self.context.get_server_count() > 0;
        if self.is_hosted(group) && (!has_map || self.context.is_group_known(group)) {
            return Ok(());
        }
        let target_index = self.context.options.target_index;
        Err(Error::InvalidArgument(format!("group {group} does not exist on target {target_index}")))
    }

    fn update_group(&mut self, id: GroupId, update: impl FnOnce(&mut Group, &mut Context)) {
        let create_group =
            || HostedGroup { group: Group::new(id), is_dirty: false, deadline: None, charge: MemoryCharge::default() };
        let hosted = self.groups.entry(id).or_insert_with(create_group);
        if !std::mem::replace(&mut hosted.is_dirty, true) {
            self.dirty_groups.push(id);
        }
        update(&mut hosted.group, &mut self.context);
        hosted.update_charge(id, &mut self.context);
    }

    fn flush_groups(&mut self) {
        for id in self.dirty_groups.drain(..) {
            let Some(hosted) = self.groups.get_mut(&id) else { continue };
            hosted.is_dirty = false;
            hosted.group.flush(&mut self.context);
            hosted.update_charge(id, &mut self.context);
            // A report would turn the loss that this fault must cause into a refusal.
            let is_reporting = !self.context.options.has_fault(InjectedFault::AcknowledgeBeforePersistence);
            if let Some(leader) = hosted.group.get_leader().filter(|_| is_reporting) {
                let (configuration, log_position) = (leader.get_configuration().id, leader.get_committed_position().0);
                let (now, server_count) = (self.context.now.monotonic, self.context.get_server_count());
                let report = LogPositionReport { group: id, configuration, log_position };
                self.context.pool.position_reports.update_position(report, now, server_count);
            }
            let deadline = hosted.group.get_deadline();
            if let Some(previous) = hosted.deadline.filter(|previous| Some(*previous) != deadline) {
                self.deadlines.remove(&(previous, id));
            }
            self.deadlines.extend(deadline.map(|deadline| (deadline, id)));
            hosted.deadline = deadline;
        }
    }

    fn handle_map(&mut self, placement: Arc<Placement>) {
        if placement.get_map().version <= self.context.get_map_version() {
            return;
        }
        let replicated = placement.list_replicated_groups(self.context.options.instance.server);
        self.context.set_placement(placement);
        // The map may follow `pool recover --accept-loss`, which clears the log positions of idle groups too.
        self.context.pool.invalidate_position_reports();
        let mut groups: BTreeSet<GroupId> = replicated.into_iter().filter(|group| self.is_hosted(*group)).collect();
        groups.extend(self.groups.keys());
        for group in groups {
            self.update_group(group, |group, context| group.handle_map(context));
        }
    }

    fn handle_peer_message(&mut self, sender: ServerInstance, group: GroupId, bytes: &Bytes) -> Result<()> {
        self.check_group(group)?;
        let (message, trailer) = PeerMessage::decode(bytes)?;
        if message.is_reply() {
            self.context.record_reply(sender);
        }
        let mut result = Ok(());
        self.update_group(group, |group, context| result = group.handle_message(sender, message, trailer, context));
        result
    }

    fn handle_persisted(&mut self, sequence: u64) {
        while let Some(write) = self.context.take_durable_write(sequence) {
            self.update_group(write.key.group, |group, context| {
                group.handle_durable(write.key.configuration, write.position, context);
            });
        }
    }

    fn set_usage_level(&mut self, resource: Resource, level: UsageLevel) {
        if self.context.usage_levels.set_level(resource, level) {
            tracing::info!(%resource, ?level, "the usage level of a resource changed");
            for group in self.groups.keys().copied().collect::<Vec<_>>() {
                self.update_group(group, |group, _| group.announce_usage_levels());
            }
        }
    }

    fn schedule_retention_checks(&mut self, changed_containers: &[ContainerId]) {
        let led_groups = self.groups.iter().filter(|(_, hosted)| hosted.group.get_leader().is_some());
        for group in Vec::from_iter(led_groups.map(|(id, _)| *id)) {
            self.update_group(group, |group, context| group.schedule_retention_check(changed_containers, context));
        }
    }
}

/// Returns the containers that were created or deleted after `old`, or whose retention has changed.
fn list_changed_containers(old: &Catalog, new: &Catalog) -> Vec<ContainerId> {
    let changed =
        new.containers.iter_unshared(&old.containers).filter(|(_, record)| record.retention.version > old.version);
    let deleted = old.containers.iter_unshared(&new.containers).filter(|(container, _)| new.is_deleted(**container));
    changed.chain(deleted).map(|(container, _)| *container).collect()
}
