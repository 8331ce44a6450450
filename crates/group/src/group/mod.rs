//! One group on this host: its stored replicas, and its role under the current map.
//!
//! The whole sealing rule is one number, `minimum_open`: this process accepts no install, record or probe for a lower
//! configuration id. It is never stored. A restarted process starts with every recovered replica sealed, and refuses
//! installs that name its earlier incarnations, so not even an old disk can undo a seal.

mod peers;
mod requests;

use std::collections::VecDeque;
use std::time::Duration;

use epochstore_index::GroupIndex;
use epochstore_protocol::{
    AcceptedLoss, ConfigurationId, ContainerId, Epoch, GroupConfiguration, GroupId, MapVersion, PARITY_COUNT_MIN,
    ReplicaKey, ServerInstance, UsageReport,
};

use self::requests::HeldInput;
use crate::Action;
use crate::activation::{Activation, ReplicaSet};
use crate::adoption::NewestSnapshot;
use crate::context::Context;
use crate::decoded_replica::DecodedReplica;
use crate::entry::LogPosition;
use crate::leader::Leader;
use crate::message::PeerMessage;
use crate::replica::Replica;
use crate::timer::{Backoff, find_earliest};
use crate::transfer::ImageBuffer;

/// A configuration with fewer replicas would not survive two failures.
pub(crate) const REPLICA_COUNT_MIN: usize = PARITY_COUNT_MIN + 1;
/// Bounds of the interval at which the pool service is asked about replicas that are not known to be current.
const CLEANUP_INTERVAL_MIN: Duration = Duration::from_secs(1);
const CLEANUP_INTERVAL_MAX: Duration = Duration::from_secs(8);

pub(crate) struct Group {
    id: GroupId,
    role: Role,
    /// All replicas but the one that a serving leader owns.
    replicas: ReplicaSet,
    /// Stored replicas that could not be decoded. They count as empty, and are removed like the others.
    undecodable_replicas: Vec<ConfigurationId>,
    /// The image of `minimum_open`, while it arrives.
    incoming_image: Option<ImageBuffer>,
    minimum_open: ConfigurationId,
    /// The highest map version that a peer or a configuration has revealed. This host does not lead under an older one.
    known_map_version: MapVersion,
    /// The latest configuration that the pool service is known to have recorded.
    recorded: Option<GroupConfiguration>,
    /// A serving leader has announced that the group needs no log of a lower configuration.
    first_retained: ConfigurationId,
    held_inputs: VecDeque<HeldInput>,
    cleanup: Option<Backoff>,
    is_acknowledgment_due: bool,
}

enum Role {
    /// A backup, or no replica at all.
    Passive,
    Activating(Box<Activation>),
    Serving(Box<Leader>),
}

impl Group {
    pub fn new(id: GroupId) -> Self {
        Self {
            id,
            role: Role::Passive,
            replicas: ReplicaSet::new(),
            undecodable_replicas: Vec::new(),
            incoming_image: None,
            minimum_open: ConfigurationId::default(),
            known_map_version: MapVersion(0),
            recorded: None,
            first_retained: ConfigurationId::default(),
            held_inputs: VecDeque::new(),
            cleanup: None,
            is_acknowledgment_due: false,
        }
    }

    pub fn recover_replica(&mut self, recovered: DecodedReplica, context: &mut Context) {
        let mut configuration = recovered.key.configuration;
        match recovered.result {
            Ok(replica) => {
                if replica.is_witness() {
                    context.count_rare_event("witness restarted before its backfill");
                }
                configuration = replica.configuration.id;
                self.replicas.insert(configuration, replica);
            }
            Err(error) => {
                tracing::error!(group = %self.id, ?configuration, %error, "an index replica is unreadable");
                self.undecodable_replicas.push(configuration);
            }
        }
        self.seal_below(get_successor(configuration), context);
    }

    pub fn get_leader(&self) -> Option<&Leader> {
        match &self.role {
            Role::Serving(leader) => Some(leader),
            _ => None,
        }
    }

    pub fn get_recorded_configuration(&self) -> Option<&GroupConfiguration> {
        self.recorded.as_ref()
    }

    /// Returns the estimated memory of the largest replica. Others exist only during a failover, which has headroom.
    pub fn estimate_memory_bytes(&self) -> u64 {
        let leader_bytes = self.get_leader().map_or(0, Leader::estimate_memory_bytes);
        self.replicas.values().map(|replica| replica.state.estimate_memory_bytes()).fold(leader_bytes, u64::max)
    }

    /// Returns the memory that records the deletions of the containers with a share, in the replica that has most.
    pub fn sum_deletion_bytes(&self, context: &Context) -> u64 {
        let sum_bytes = |index: &GroupIndex| index.sum_deletion_bytes(|container| context.has_share(container));
        let leader_bytes = self.get_leader().map_or(0, |leader| sum_bytes(leader.get_index()));
        self.replicas.values().map(|replica| sum_bytes(&replica.state.index)).fold(leader_bytes, usize::max) as u64
    }

    pub fn get_inline_bytes(&self) -> u64 {
        let leader_bytes = self.get_leader().map_or(0, Leader::get_inline_bytes);
        self.replicas.values().map(|replica| replica.state.index.get_inline_bytes()).fold(leader_bytes, usize::max)
            as u64
    }

    pub fn handle_map(&mut self, context: &mut Context) {
        self.update_role(context);
        match &mut self.role {
            Role::Passive => {}
            Role::Activating(activation) => activation.handle_map(&mut self.replicas, context),
            Role::Serving(leader) => leader.handle_map(context),
        }
        self.release_held_inputs(context);
    }

    /// Learns that the pool service has recorded `recorded`, which seals all lower configurations.
    pub fn handle_recorded(&mut self, recorded: GroupConfiguration, context: &mut Context) {
        if self.recorded.as_ref().is_some_and(|known| known.id >= recorded.id) {
            return;
        }
        let recorded_id = recorded.id;
        self.recorded = Some(recorded);
        self.seal_below(recorded_id, context);
        self.update_role(context);
        self.remove_obsolete_replicas(context);
        self.release_held_inputs(context);
    }

    /// Removes the replicas below the recorded configuration, except for states that its witnesses may need as an origin.
    fn remove_obsolete_replicas(&mut self, context: &mut Context) {
        let Some(recorded_id) = self.recorded.as_ref().map(|recorded| recorded.id) else { return };
        let has_state =
            self.get_leader().is_some() || self.replicas.get(&recorded_id).is_some_and(|own| !own.is_witness());
        let is_obsolete = |id: &ConfigurationId, replica: &mut Replica| {
            has_state || replica.is_witness() || *id < self.first_retained
        };
        let obsolete = self.replicas.extract_if(..recorded_id, is_obsolete);
        let obsolete = obsolete.map(|(_, replica)| replica.get_stored_key().configuration);
        for configuration in obsolete.chain(self.undecodable_replicas.extract_if(.., |id| *id < recorded_id)) {
            context.remove_replica(ReplicaKey { group: self.id, configuration });
        }
    }

    /// Removes the image of an attempt that will never be recorded. A linked log is still its predecessor's.
    fn remove_abandoned_replica(&mut self, configuration: ConfigurationId, context: &mut Context) {
        let key = ReplicaKey { group: self.id, configuration };
        if self.replicas.get(&configuration).is_some_and(|replica| replica.get_stored_key() == key) {
            context.count_rare_event("image of an abandoned attempt removed");
            self.replicas.remove(&configuration);
            context.remove_replica(key);
        }
    }

    pub fn handle_newest_snapshot(&mut self, snapshot: &NewestSnapshot, context: &mut Context) {
        if let Role::Activating(activation) = &mut self.role {
            activation.handle_newest_snapshot(snapshot, &mut self.replicas, context);
        }
    }

    pub fn handle_reported_position(
        &mut self,
        position: u64,
        loss: &AcceptedLoss,
        logged_epoch: Epoch,
        context: &mut Context,
    ) {
        if let Role::Activating(activation) = &mut self.role {
            activation.handle_reported_position(LogPosition(position), loss, logged_epoch, &mut self.replicas, context);
        }
    }

    pub fn handle_recorded_usage(&mut self, report: UsageReport) {
        if let Role::Serving(leader) = &mut self.role {
            leader.handle_recorded_usage(report);
        }
    }

    pub fn handle_durable(&mut self, configuration: ConfigurationId, position: LogPosition, context: &mut Context) {
        if let Role::Serving(leader) = &mut self.role
            && leader.get_configuration().id == configuration
        {
            return leader.handle_durable(position);
        }
        let Some(replica) = self.replicas.get_mut(&configuration) else { return };
        let is_first_image = replica.durable_position.replace(position).is_none();
        match &mut self.role {
            _ if configuration < self.minimum_open => {}
            Role::Activating(activation) => {
                activation.handle_install_progress(context.options.instance, 0, true, context);
            }
            _ if is_first_image => self.send_install_reply(configuration, context),
            _ => self.is_acknowledgment_due = true,
        }
    }

    pub fn rewrite_replica(&mut self, stored_key: ReplicaKey, context: &mut Context) {
        match (&mut self.role, self.replicas.values_mut().find(|replica| replica.get_stored_key() == stored_key)) {
            (_, Some(replica)) => _ = replica.write_checkpoint(&[], context),
            (Role::Serving(leader), None) => leader.write_checkpoint(context),
            _ => {}
        }
    }

    pub fn rewrite_all_replicas(&mut self, context: &mut Context) {
        self.replicas.values_mut().for_each(|replica| _ = replica.write_checkpoint(&[], context));
        if let Role::Serving(leader) = &mut self.role {
            leader.write_checkpoint(context);
        }
    }

    pub fn schedule_retention_check(&mut self, changed_containers: &[ContainerId], context: &Context) {
        if let Role::Serving(leader) = &mut self.role {
            leader.schedule_retention_check(context.now.monotonic, changed_containers);
        }
    }

    /// Makes a backup send its host's usage levels to its leader.
    pub fn announce_usage_levels(&mut self) {
        self.is_acknowledgment_due |= matches!(self.role, Role::Passive);
    }

    pub fn handle_timeout(&mut self, context: &mut Context) {
        match &mut self.role {
            Role::Passive => {}
            Role::Activating(activation) => activation.handle_timeout(&mut self.replicas, context),
            Role::Serving(leader) if leader.is_stalled(context.now.monotonic) => {
                context.count_rare_event("stalled leader stepped down");
                // A new attempt answers the waiting requests, and tells later ones which servers it waits for.
                self.seal_below(get_successor(self.minimum_open), context);
                self.update_role(context);
            }
            Role::Serving(leader) => leader.handle_timeout(context),
        }
        self.expire_held_inputs(context);
        if self.cleanup.as_mut().is_some_and(|cleanup| cleanup.advance_if_due(context.now.monotonic)) {
            context.pool.request_lookup(self.id);
            context.require_map(self.known_map_version);
            // An idle leader that skipped a map version has no other way to learn that it was sealed under it.
            if let Some(leader) = context.get_leader(self.id).filter(|_| matches!(self.role, Role::Passive)) {
                self.send_sealed(leader, context);
            }
        }
    }

    pub fn flush(&mut self, context: &mut Context) {
        if let Role::Serving(leader) = &mut self.role {
            let was_ready = leader.is_ready();
            leader.flush(context);
            if !was_ready && leader.is_ready() {
                context.actions.push_back(Action::GroupChanged(self.id));
                self.release_held_inputs(context);
                return self.flush(context);
            }
        }
        if let Some(replica) = self.replicas.get_mut(&self.minimum_open)
            && matches!(self.role, Role::Passive)
        {
            replica.compact_if_due([], context);
        }
        if std::mem::take(&mut self.is_acknowledgment_due)
            && let Some(replica) = self.replicas.get(&self.minimum_open)
        {
            replica.send_acknowledgment(context);
        }
        if !self.has_unconfirmed_replica() {
            self.cleanup = None;
        } else if self.cleanup.is_none() {
            self.cleanup = Some(Backoff::new(context.now.monotonic, CLEANUP_INTERVAL_MIN, CLEANUP_INTERVAL_MAX));
        }
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        let role_deadline = match &self.role {
            Role::Passive => None,
            Role::Activating(activation) => Some(activation.get_deadline()),
            Role::Serving(leader) => leader.get_deadline(),
        };
        let held_deadline = self.held_inputs.front().map(|held| held.deadline);
        find_earliest([role_deadline, held_deadline, self.cleanup.as_ref().map(Backoff::get_deadline)])
    }

    /// Returns whether this host stores anything but an open replica of the recorded configuration.
    fn has_unconfirmed_replica(&self) -> bool {
        let current = self.recorded.as_ref().map(|recorded| recorded.id).filter(|id| *id == self.minimum_open);
        let is_unconfirmed = |id: &ConfigurationId| Some(*id) != current;
        self.incoming_image.is_some() || self.replicas.keys().chain(&self.undecodable_replicas).any(is_unconfirmed)
    }

    /// Raises `minimum_open`. The caller then calls [`Self::update_role`], unless it has no role to lose.
    fn seal_below(&mut self, minimum_open: ConfigurationId, context: &mut Context) {
        if minimum_open > self.minimum_open {
            self.minimum_open = minimum_open;
            self.incoming_image = None;
            self.is_acknowledgment_due = false;
            self.observe_map_version(minimum_open.map_version, context);
        }
    }

    fn observe_map_version(&mut self, version: MapVersion, context: &mut Context) {
        self.known_map_version = self.known_map_version.max(version);
        context.require_map(version);
    }

    /// Brings the role in line with the map, the seal and the recorded configuration.
    ///
    /// Afterwards, the configuration of an activating or serving role is `minimum_open`.
    fn update_role(&mut self, context: &mut Context) {
        let expected_replicas = context.list_replicas(self.id);
        if self.is_open_configuration_obsolete(&expected_replicas, context) {
            self.seal_below(get_successor(self.minimum_open), context);
        }
        self.role = match std::mem::replace(&mut self.role, Role::Passive) {
            Role::Serving(leader) if leader.get_configuration().id < self.minimum_open => {
                let replica = leader.step_down(context);
                self.replicas.insert(replica.configuration.id, replica);
                context.actions.push_back(Action::GroupChanged(self.id));
                Role::Passive
            }
            Role::Activating(activation) if activation.configuration.id < self.minimum_open => {
                self.abandon_activation(&activation, context)
            }
            Role::Activating(activation) if activation.predecessor != self.recorded => {
                self.finish_activation(&activation, context)
            }
            role => role,
        };
        let map_version = context.get_map_version();
        let is_leader = expected_replicas.first() == Some(&context.options.instance)
            && expected_replicas.len() >= REPLICA_COUNT_MIN
            && map_version >= self.known_map_version;
        if is_leader && matches!(self.role, Role::Passive) {
            // Only this process creates ids with this map version, and it has sealed each that it used.
            self.seal_below(ConfigurationId { map_version, attempt: 0 }, context);
            let configuration = GroupConfiguration { id: self.minimum_open, replicas: expected_replicas };
            let activation =
                Activation::start(self.id, configuration, self.recorded.clone(), &mut self.replicas, context);
            self.role = Role::Activating(Box::new(activation));
        }
    }

    /// Returns whether the map has replaced the replicas of the configuration that is open here.
    fn is_open_configuration_obsolete(&self, expected_replicas: &[ServerInstance], context: &Context) -> bool {
        let open = match &self.role {
            Role::Passive => self.replicas.get(&self.minimum_open).map(|replica| &replica.configuration),
            Role::Activating(activation) => Some(&activation.configuration),
            Role::Serving(leader) => Some(leader.get_configuration()),
        };
        open.is_some_and(|open| {
            open.id == self.minimum_open
                && open.id.map_version <= context.get_map_version()
                && open.replicas != expected_replicas
        })
    }

    /// Ends an attempt whose predecessor is not the recorded configuration: either it has won, or it never can.
    fn finish_activation(&mut self, activation: &Activation, context: &mut Context) -> Role {
        let configuration = &activation.configuration;
        if self.recorded.as_ref() == Some(configuration)
            && let Some(replica) = self.replicas.remove(&configuration.id)
        {
            tracing::debug!(group = %self.id, ?configuration, "serving");
            context.actions.push_back(Action::GroupChanged(self.id));
            let leader = Leader::new(replica, activation.witnesses.clone(), activation.restart_epoch, context);
            let old_replicas = activation.predecessor.iter().flat_map(|predecessor| &predecessor.replicas);
            leader.announce_configuration(old_replicas.map(|old| old.server), context);
            return Role::Serving(Box::new(leader));
        }
        if activation.predecessor.is_some() {
            context.count_rare_event("failover started from a replaced configuration");
        }
        self.seal_below(get_successor(configuration.id), context);
        self.abandon_activation(activation, context)
    }

    fn abandon_activation(&mut self, activation: &Activation, context: &mut Context) -> Role {
        if activation.is_installing() {
            let GroupConfiguration { id, replicas } = &activation.configuration;
            self.remove_abandoned_replica(*id, context);
            for backup in replicas.iter().skip(1) {
                context.send_message(backup.server, self.id, &PeerMessage::Abandoned(*id));
            }
        }
        Role::Passive
    }
}

/// Returns the lowest id above `configuration`.
fn get_successor(configuration: ConfigurationId) -> ConfigurationId {
    ConfigurationId { attempt: configuration.attempt.saturating_add(1), ..configuration }
}
