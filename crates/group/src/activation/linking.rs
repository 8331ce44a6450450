//! A failover whose duration does not depend on the size of the index.
//!
//! The new leader compares its log with those of the other survivors, and takes the records that it lacks. Each survivor
//! then gets those that it lacks itself, and links its log to the new configuration. The other replicas start as
//! witnesses. If fewer than three replicas can be linked, or two in a provisional configuration, the leader installs images.

use std::collections::{BTreeMap, BTreeSet};

use epochstore_protocol::{GroupConfiguration, INDEX_REPLICA_COUNT, Result, ServerInstance};

use super::{Activation, ReplicaSet, Step};
use crate::context::Context;
use crate::entry::LogPosition;
use crate::group::REPLICA_COUNT_MIN;
use crate::message::{LogTail, PeerMessage};

pub(super) struct Comparison {
    /// The end of this host's log when the comparison began.
    position: LogPosition,
    /// The other survivors that have not answered.
    pub pending: BTreeSet<ServerInstance>,
    /// The ends of the logs that can be linked.
    ends: BTreeMap<ServerInstance, LogPosition>,
}

/// Returns whether this host and one other replica of `predecessor` remain in `new_replicas`, and the other two are down.
/// The new configuration is then provisional. Its predecessor must not be, because only one earlier log is kept.
pub(crate) fn needs_two_witnesses(
    predecessor: &GroupConfiguration,
    new_replicas: &[ServerInstance],
    replicas: &ReplicaSet,
    context: &Context,
) -> bool {
    let (survivors, others): (Vec<&ServerInstance>, _) =
        predecessor.replicas.iter().partition(|old| new_replicas.contains(old));
    let options = &context.options;
    !predecessor.id.is_provisional()
        && (survivors.len(), others.len(), new_replicas.len()) == (2, 2, INDEX_REPLICA_COUNT)
        && others.iter().all(|old| context.get_reachable_instance(old.server).is_none())
        && replicas.get(&predecessor.id).is_some_and(|own| own.is_linkable(options.instance) && own.is_large(options))
}

impl Activation {
    fn get_linked_count_min(&self) -> usize {
        REPLICA_COUNT_MIN - usize::from(self.configuration.id.is_provisional())
    }

    /// Returns `None` if images are to be installed.
    pub(super) fn plan_comparison(&self, replicas: &ReplicaSet, context: &Context) -> Option<Comparison> {
        let (predecessor, options) = (self.predecessor.as_ref()?, &context.options);
        let own_replica = replicas.get(&predecessor.id)?;
        let backups = self.configuration.replicas.iter().skip(1).copied();
        let pending: BTreeSet<_> = backups.filter(|backup| predecessor.replicas.contains(backup)).collect();
        let is_possible = own_replica.is_linkable(options.instance) && pending.len() + 1 >= self.get_linked_count_min();
        (is_possible && own_replica.is_large(options)).then(|| Comparison {
            position: own_replica.state.position,
            pending,
            ends: BTreeMap::new(),
        })
    }

    pub(super) fn send_comparison(&self, comparison: &Comparison, context: &mut Context) {
        let (configuration, predecessor) = (self.configuration.id, self.get_predecessor_id());
        let message = PeerMessage::Compare { configuration, predecessor, position: comparison.position };
        for survivor in &comparison.pending {
            context.send_message(survivor.server, self.group, &message);
        }
    }

    /// After an error, this host's replica of the predecessor must be discarded.
    pub fn handle_compare_reply(
        &mut self,
        sender: ServerInstance,
        tail: Option<LogTail>,
        replicas: &mut ReplicaSet,
        context: &mut Context,
    ) -> Result<()> {
        let own_replica = replicas.get_mut(&self.get_predecessor_id());
        let (Step::Compare(comparison), Some(own_replica)) = (&mut self.step, own_replica) else { return Ok(()) };
        if !comparison.pending.remove(&sender) {
            return Ok(());
        }
        if let Some(LogTail { end, records }) = tail {
            own_replica.extend_log(records, context)?;
            comparison.ends.insert(sender, end);
        }
        if comparison.pending.is_empty() {
            let ends = std::mem::take(&mut comparison.ends);
            self.begin_link(ends, replicas, context);
        }
        Ok(())
    }

    fn begin_link(
        &mut self,
        ends: BTreeMap<ServerInstance, LogPosition>,
        replicas: &mut ReplicaSet,
        context: &mut Context,
    ) {
        let predecessor = self.get_predecessor_id();
        let Some(mut replica) = replicas.remove(&predecessor) else { return };
        let build_link = |(survivor, end): (ServerInstance, LogPosition)| {
            let tail = replica.get_tail(end).filter(|tail| tail.end >= end)?;
            Some((survivor, PeerMessage::Link { configuration: self.configuration.clone(), predecessor, tail }))
        };
        let links: BTreeMap<_, _> = ends.into_iter().filter_map(build_link).collect();
        let origin = self
            .predecessor
            .as_ref()
            .filter(|_| links.len() + 1 < REPLICA_COUNT_MIN)
            .map(|old| replica.describe_origin(old));
        if links.len() + 1 < self.get_linked_count_min() || matches!(origin, Some(None)) {
            context.count_rare_event("too few survivors to link");
            let state = (!self.configuration.id.is_provisional()).then(|| replica.state.clone());
            replicas.insert(predecessor, replica);
            return match state {
                Some(state) => self.begin_install(state, replicas, context),
                None => self.has_failed_link = true,
            };
        }
        context.count_rare_event("survivors linked");
        replica.link_configuration(self.configuration.clone(), context);
        let backups = self.configuration.replicas.iter().skip(1).copied();
        self.witnesses = backups.filter(|backup| !links.contains_key(backup)).collect();
        if origin.is_some() {
            context.count_rare_event("two survivors linked");
        }
        let witness_image = replica.encode_witness_image(origin.flatten());
        replicas.insert(self.configuration.id, replica);
        self.enter_install(witness_image, links, context);
    }
}
