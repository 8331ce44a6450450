//! A failover whose duration does not depend on the size of the index.
//!
//! The new leader compares its log with those of the other survivors, and takes the records that it lacks. Each survivor
//! then gets those that it lacks itself, and links its log to the new configuration. The other replicas start as
//! witnesses. If fewer than two replicas can be linked, the leader installs images after all.
//!
//! The replicas that are not linked keep their logs until the backfill ends, so the state stays on three servers. Records
//! beyond the link exist only if the former leader is among them, and that has not applied them.
//!
//! If all replicas have restarted, adoption first proves which logs are complete. Three of them are then linked in the
//! same way, and the leader logs the restart before it serves.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use epochstore_protocol::{Result, ServerInstance};

use super::{Activation, ReplicaSet, Step};
use crate::adoption::Source;
use crate::context::Context;
use crate::entry::LogPosition;
use crate::group::REPLICA_COUNT_MIN;
use crate::message::{LinkRequest, LogTail, PeerMessage};

/// With one, a backup that has applied records beyond the link could be the only state that two more failures leave.
const LINKED_COUNT_MIN: usize = 2;

pub(super) struct Comparison {
    /// The end of this host's log when the comparison began.
    position: LogPosition,
    /// The backups that have not answered. Future witnesses are asked too: a log cannot be linked a second time, so a
    /// link that a failed witness leaves unrecorded makes the next attempt install images.
    pub pending: BTreeSet<ServerInstance>,
    /// The backups that were replicas of the predecessor.
    survivors: BTreeSet<ServerInstance>,
    /// The ends of the logs that can be linked.
    ends: BTreeMap<ServerInstance, LogPosition>,
    /// Present if all replicas have restarted.
    adopted: Option<AdoptedLogs>,
}

/// The logs that a failover installs as images unless it can link logs that reach their `end`.
pub(super) struct AdoptedLogs {
    pub sources: VecDeque<Source>,
    pub end: LogPosition,
}

/// A restarted replica has forgotten its origins, and its image may have records that another's disk lacks.
fn get_linked_count_min(is_restart: bool) -> usize {
    if is_restart { REPLICA_COUNT_MIN } else { LINKED_COUNT_MIN }
}

impl Activation {
    /// Returns `None` if images are to be installed.
    pub(super) fn plan_comparison(
        &self,
        adopted: Option<AdoptedLogs>,
        replicas: &ReplicaSet,
        context: &Context,
    ) -> Option<Comparison> {
        let (predecessor, is_restart) = (self.predecessor.as_ref()?, adopted.is_some());
        let own_replica = replicas.get(&predecessor.id)?;
        let has_log = |backup: &ServerInstance| {
            predecessor.replicas.iter().any(|old| old == backup || is_restart && old.server == backup.server)
        };
        let pending: BTreeSet<_> = self.configuration.replicas.iter().skip(1).copied().collect();
        let survivors: BTreeSet<_> = pending.iter().copied().filter(has_log).collect();
        let is_possible =
            own_replica.is_linkable(is_restart) && survivors.len() + 1 >= get_linked_count_min(is_restart);
        (is_possible && own_replica.is_large(&context.options)).then(|| Comparison {
            position: own_replica.get_end(),
            pending,
            survivors,
            ends: BTreeMap::new(),
            adopted,
        })
    }

    pub(super) fn send_comparison(&self, comparison: &Comparison, context: &mut Context) {
        let (configuration, predecessor) = (self.configuration.id, self.get_predecessor_id());
        let message = PeerMessage::Compare {
            configuration,
            predecessor,
            position: comparison.position,
            is_restart: comparison.adopted.is_some(),
        };
        for backup in &comparison.pending {
            context.send_message(backup.server, self.group, &message);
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
        if let Some(LogTail { end, records }) = tail.filter(|_| comparison.survivors.contains(&sender)) {
            own_replica.extend_log(records, context)?;
            comparison.ends.insert(sender, end);
        }
        if comparison.pending.is_empty() {
            let (ends, adopted) = (std::mem::take(&mut comparison.ends), comparison.adopted.take());
            self.begin_link(ends, adopted, replicas, context)?;
        }
        Ok(())
    }

    fn begin_link(
        &mut self,
        ends: BTreeMap<ServerInstance, LogPosition>,
        adopted: Option<AdoptedLogs>,
        replicas: &mut ReplicaSet,
        context: &mut Context,
    ) -> Result<()> {
        let predecessor = self.get_predecessor_id();
        let Some(replica) = replicas.get_mut(&predecessor) else { return Ok(()) };
        let find_tail = |(survivor, end): (ServerInstance, LogPosition)| {
            Some((survivor, replica.get_tail(end).filter(|tail| tail.end >= end)?))
        };
        let tails: BTreeMap<_, _> = ends.into_iter().filter_map(find_tail).collect();
        let backups = self.configuration.replicas.iter().skip(1).copied();
        let witnesses = Vec::from_iter(backups.filter(|backup| !tails.contains_key(backup)));
        let (has_witness, is_restart) = (!witnesses.is_empty(), adopted.is_some());
        let is_possible =
            tails.len() + 1 >= get_linked_count_min(is_restart) && (!has_witness || replica.can_add_origin());
        if let Some(AdoptedLogs { sources, end }) = adopted {
            if is_possible {
                replica.apply_records(replica.get_end(), &context.options)?;
            }
            if !is_possible
                || replica.get_end() < end
                || replica.state.last_epoch < self.required_epoch.max(self.logged_epoch)
            {
                return self.collect_logs(None, sources, replicas, context);
            }
            context.count_rare_event("restarted replicas linked");
        } else if !is_possible {
            context.count_rare_event("too few survivors to link");
            let state = replica.continue_state(None, replica.get_end(), &context.options)?;
            self.begin_install(state, replicas, context);
            return Ok(());
        }
        let Some(mut replica) = replicas.remove(&predecessor) else { return Ok(()) };
        let restarted_state = is_restart.then(|| replica.state.compute_fingerprint());
        context.count_rare_event("survivors linked");
        if tails.len() + 1 == LINKED_COUNT_MIN {
            context.count_rare_event("two survivors linked");
        }
        let build_link = |(survivor, tail)| {
            (
                survivor,
                PeerMessage::Link(LinkRequest {
                    configuration: self.configuration.clone(),
                    predecessor,
                    tail,
                    has_witness,
                    restarted_state,
                }),
            )
        };
        let links = tails.into_iter().map(build_link).collect();
        replica.link_configuration(self.configuration.clone(), has_witness, is_restart, context);
        self.witnesses = witnesses;
        let witness_image = replica.encode_witness_image(&[]);
        replicas.insert(self.configuration.id, replica);
        self.enter_install(witness_image, links, context);
        Ok(())
    }
}
