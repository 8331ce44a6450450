//! The maintenance state of one group that this server leads.

use std::collections::BTreeSet;
use std::sync::Arc;

use epochstore_group::LeaderView;
use epochstore_placement::{GroupLayout, Placement, SubstitutePolicy};
use epochstore_protocol::{ContainerId, FragmentId, GroupId, ServerId, ServerInstance};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

use crate::damage::{DamageTable, StripeKey};
use crate::plan::{is_misplaced, is_reachable};

/// The last policy, and the layout under which it was chosen.
pub(crate) struct PolicyState {
    policy: SubstitutePolicy,
    layout: GroupLayout,
    /// Whether a slot may have been reassigned before this term as leader.
    is_history_unknown: bool,
}

pub(crate) struct LedGroup {
    pub id: GroupId,
    /// Never locked while a host's lock is being acquired.
    pub damage: Mutex<DamageTable>,
    /// Wakes rebuild for a new report or damage record.
    pub new_damage: Notify,
    /// Makes rebuild start over, because a holder has lost or regained a device.
    pub inventory_changed: Notify,
    /// `None` in a new term as leader.
    pub policy: Mutex<Option<PolicyState>>,
    /// When a holder or a quota was last reported to be short of space.
    pub pressure_report_time: Mutex<Option<Instant>>,
    /// One channel per task, because a channel wakes its receivers in a random order.
    changes: Mutex<Vec<watch::Sender<()>>>,
}

impl LedGroup {
    pub fn new(id: GroupId) -> Self {
        Self {
            id,
            damage: Mutex::default(),
            new_damage: Notify::new(),
            inventory_changed: Notify::new(),
            policy: Mutex::default(),
            pressure_report_time: Mutex::default(),
            changes: Mutex::default(),
        }
    }

    pub fn notify_change(&self) {
        self.changes.lock().iter().for_each(|sender| sender.send_replace(()));
    }

    pub fn watch_changes(&self) -> watch::Receiver<()> {
        let (sender, receiver) = watch::channel(());
        self.changes.lock().push(sender);
        receiver
    }

    /// Returns the policy for the stripes of `view`. The substitutes give up all their fragments once a member can take
    /// back its share, or one of them is overloaded. A new leader has to assume the former, unless it only stands in for
    /// an avoided member or returns from that state.
    pub fn update_policy(&self, placement: &Placement, view: LeaderView<'_>) -> SubstitutePolicy {
        let iter_lists = || view.index.iter_holder_lists().map(|(_, list)| (&list.holders[..], list.stripe_count));
        let (mut state, layout) = (self.policy.lock(), placement.get_layout(self.id));
        let map = placement.get_map();
        let was_avoided = |server| map.get_server(server).is_some_and(|entry| entry.state.has_substitutes());
        let has_avoided_slot = || {
            layout.get_regular_members().iter().any(|&member| map.is_slow(member))
                || map.iter_servers().any(|(server, _)| map.is_stopped_for_maintenance(server))
        };
        let state = state.get_or_insert_with(|| PolicyState {
            policy: SubstitutePolicy::Keep,
            layout: layout.clone(),
            is_history_unknown: !layout.get_leader().is_some_and(was_avoided),
        });
        let is_first_pass = state.is_history_unknown && !has_avoided_slot();
        state.is_history_unknown &= !is_first_pass;
        let is_due =
            is_first_pass || state.policy == SubstitutePolicy::Vacate || layout.has_reassigned_slot(&state.layout);
        let is_vacating = (is_due || placement.has_overloaded_substitute(self.id, iter_lists()))
            && iter_lists().any(|(holders, _)| is_misplaced(placement, self.id, SubstitutePolicy::Vacate, holders));
        state.policy = if is_vacating { SubstitutePolicy::Vacate } else { SubstitutePolicy::Keep };
        state.layout.clone_from(layout);
        state.policy
    }

    /// Queues an unchecked claim that a fragment is missing or corrupt.
    pub fn insert_report(&self, container: ContainerId, fragment: FragmentId) {
        self.damage.lock().insert_report(container, fragment);
        self.new_damage.notify_one();
    }

    /// Records that `holder` has no intact copy of its fragment of `stripe`.
    pub fn record_damage(&self, stripe: StripeKey, holder: ServerId) {
        if self.damage.lock().record_damage(stripe, holder) {
            self.new_damage.notify_one();
        }
    }
}

/// The servers that matter to a group, once its log and the pool map agree on the members.
///
/// From then on every commit has receipts from these members' current instances. So one scan of the index finds all
/// stripes on former members, however many writes run concurrently.
pub(crate) struct GroupServers {
    pub placement: Arc<Placement>,
    group: GroupId,
    /// The members, and the other holders of fragments.
    servers: BTreeSet<ServerId>,
}

impl GroupServers {
    /// Returns `None` while the logged members are not those of `placement`.
    pub fn new(placement: Arc<Placement>, group: GroupId, view: LeaderView<'_>) -> Option<Self> {
        let members = &placement.get_layout(group).members;
        let is_current = |logged: &ServerInstance| {
            members.contains(&logged.server) && placement.get_map().get_instance(logged.server) == Some(*logged)
        };
        if !view.are_members_current || view.members.len() != members.len() || !view.members.iter().all(is_current) {
            return None;
        }
        let mut servers: BTreeSet<_> = members.iter().copied().collect();
        servers.extend(view.index.iter_holder_lists().flat_map(|(_, list)| list.holders.iter()));
        Some(Self { placement, group, servers })
    }

    pub fn get_members(&self) -> &[ServerId] {
        &self.placement.get_layout(self.group).members
    }

    /// Iterates over the former members that had fragments when this was created.
    pub fn iter_former_members(&self) -> impl Iterator<Item = ServerId> {
        self.servers.iter().copied().filter(|&server| self.is_former_member(server))
    }

    /// Returns whether the group has substitutes, whose fragments can be misplaced although they are members.
    pub fn has_substitutes(&self) -> bool {
        !self.placement.get_layout(self.group).get_substitutes().is_empty()
    }

    /// Returns whether all fragments of `holder` must move. A server that is stopped for maintenance keeps its own.
    pub fn is_former_member(&self, holder: ServerId) -> bool {
        !self.get_members().contains(&holder) && !self.placement.get_map().is_stopped_for_maintenance(holder)
    }

    /// Returns the reachable servers whose current instance has not been compared with the index.
    pub fn list_unverified(&self, damage: &DamageTable) -> Vec<ServerInstance> {
        let map = self.placement.get_map();
        let instances = self
            .servers
            .iter()
            .filter(|&&server| is_reachable(map, server))
            .filter_map(|&server| map.get_instance(server));
        instances.filter(|&instance| !damage.is_verified(instance)).collect()
    }

    /// Returns whether `placement` has the same layout for the group, and the same entries for its servers.
    pub fn is_valid_under(&self, placement: &Placement) -> bool {
        let is_unchanged =
            |&server| placement.get_map().get_server(server) == self.placement.get_map().get_server(server);
        placement.get_layout(self.group) == self.placement.get_layout(self.group)
            && self.servers.iter().all(is_unchanged)
    }

    /// Returns whether the index names a holder that was unknown here: a member under a map that this server skipped.
    pub fn has_new_holder(&self, view: LeaderView<'_>) -> bool {
        view.index
            .iter_holder_lists()
            .flat_map(|(_, list)| list.holders.iter())
            .any(|holder| !self.servers.contains(holder))
    }
}
