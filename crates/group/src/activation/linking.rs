//! A failover whose duration does not depend on the size of the index.
//!
//! The new leader compares its log with those of the other survivors, and takes the records that it lacks. Each survivor
//! then gets those that it lacks itself, and links its log to the new configuration. A fourth replica starts as a
//! witness. If fewer than three replicas can be linked, the leader installs images after all. It also does so instead
//! of adding a witness if all former replicas run and the index has a stripe with three parities.

use std::collections::{BTreeMap, BTreeSet};

use epochstore_protocol::{INDEX_REPLICA_COUNT, Result, ServerInstance};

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

impl Activation {
    /// Returns `None` if images are to be installed.
    pub(super) fn plan_comparison(&self, replicas: &ReplicaSet, context: &Context) -> Option<Comparison> {
        let (predecessor, options) = (self.predecessor.as_ref()?, &context.options);
        let own_replica = replicas.get(&predecessor.id)?;
        let backups = self.configuration.replicas.iter().skip(1).copied();
        let pending: BTreeSet<_> = backups.filter(|backup| predecessor.replicas.contains(backup)).collect();
        let is_possible = own_replica.is_linkable(options.instance) && pending.len() + 1 >= REPLICA_COUNT_MIN;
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
        // A witness leaves the state on three disks, which stripes with three parities may lose. A planned change
        // therefore installs images, although the group does not serve meanwhile.
        let is_running = |instance: &ServerInstance| context.get_reachable_instance(instance.server) == Some(*instance);
        let needs_copy = links.len() + 1 < self.configuration.replicas.len()
            && replica.configuration.replicas.iter().all(is_running)
            && replica.state.index.iter_holder_lists().any(|(_, list)| list.parity_count > 2);
        if links.len() + 1 < REPLICA_COUNT_MIN || needs_copy {
            context.count_rare_event("too few survivors to link");
            let state = replica.state.clone();
            replicas.insert(predecessor, replica);
            return self.begin_install(state, replicas, context);
        }
        context.count_rare_event("survivors linked");
        replica.link_configuration(self.configuration.clone(), context);
        self.witness = self.configuration.replicas.iter().skip(1).find(|backup| !links.contains_key(backup)).copied();
        let witness_image = replica.encode_witness_image();
        replicas.insert(self.configuration.id, replica);
        self.enter_install(witness_image, links, context);
    }
}

// A configuration has at most one witness.
const _: () = assert!(INDEX_REPLICA_COUNT <= REPLICA_COUNT_MIN + 1);
