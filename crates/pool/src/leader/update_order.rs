//! Refuses an update that arrives after a conflicting one that was sent later, as when its caller has timed out or died.
//!
//! Each transmission has a new ticket, so a caller that still waits repeats the update, and nobody repeats an abandoned
//! one. The table is not replicated: a leader refuses the tickets of its predecessors. See `journal/update-order.md`.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::atomic::Ordering;

use epochstore_protocol::{
    Catalog, CheckpointId, ContainerId, Error, PoolRequest, Result, ServerId, Ticket, UpdateAttempt, encode,
};

use super::Leader;

/// Upper bound of the remembered subjects.
const SUBJECT_COUNT_MAX: usize = 65_536;

/// What an update changes.
#[derive(Hash)]
enum Subject<'a> {
    Server(ServerId),
    Container(ContainerId),
    ContainerName(&'a str),
    Snapshot(ContainerId, &'a str),
    Checkpoint(ContainerId, CheckpointId),
}

/// An update with a ticket. Subjects and effects are hashes.
pub(super) struct OrderedUpdate {
    ticket: Ticket,
    subjects: Vec<u64>,
    /// Updates with equal effects do not conflict, so all ranks can create one container at once.
    effect: u64,
}

#[derive(Default)]
struct SubjectState {
    /// The highest admitted ticket.
    sequence: u64,
    /// The effect of the update with `sequence`.
    effect: u64,
    /// At least the highest admitted ticket of an update with another effect.
    conflict_sequence: u64,
}

#[derive(Default)]
pub(super) struct UpdateOrder {
    subjects: HashMap<u64, SubjectState>,
    /// The highest ticket of the evicted subjects.
    evicted_sequence: u64,
    hasher: RandomState,
}

impl UpdateOrder {
    fn describe_update(&self, request: &PoolRequest, ticket: Ticket, catalog: &Catalog) -> OrderedUpdate {
        let list_container_subjects = |container| {
            let name = catalog.containers.get(&container).map(|record| Subject::ContainerName(&record.name));
            Vec::from_iter(name.into_iter().chain([Subject::Container(container)]))
        };
        let subjects = match request {
            PoolRequest::Drain(servers)
            | PoolRequest::Exclude(servers)
            | PoolRequest::Reintegrate(servers)
            | PoolRequest::SetWeight(servers, _)
            | PoolRequest::BeginMaintenance(servers, _)
            | PoolRequest::EndMaintenance(servers) => servers.iter().copied().map(Subject::Server).collect(),
            PoolRequest::CreateContainer { name, .. } => vec![Subject::ContainerName(name)],
            PoolRequest::DeleteContainer(container) => list_container_subjects(*container),
            PoolRequest::RenameContainer(container, name) => {
                list_container_subjects(*container).into_iter().chain([Subject::ContainerName(name)]).collect()
            }
            PoolRequest::SetQuota { container, .. } | PoolRequest::SetCompression { container, .. } => {
                vec![Subject::Container(*container)]
            }
            PoolRequest::RecordSnapshot { container, name, .. }
            | PoolRequest::RenewSnapshot { container, name, .. }
            | PoolRequest::DeleteSnapshot { container, name, .. } => vec![Subject::Snapshot(*container, name)],
            PoolRequest::ChangeCheckpoint { container, id, .. } => vec![Subject::Checkpoint(*container, *id)],
            _ => Vec::new(),
        };
        let kind = std::mem::discriminant(request);
        let effect = match request {
            // Of several such updates, all but the first fail.
            PoolRequest::CreateContainer { .. }
            | PoolRequest::RecordSnapshot { .. }
            | PoolRequest::DeleteSnapshot { .. } => self.hasher.hash_one(kind),
            PoolRequest::ChangeCheckpoint { change, .. } => self.hasher.hash_one((kind, encode(change))),
            _ => self.hasher.hash_one(encode(request)),
        };
        OrderedUpdate {
            ticket,
            subjects: subjects.iter().map(|subject| self.hasher.hash_one(subject)).collect(),
            effect,
        }
    }

    /// Records `update` and returns true, unless a conflicting update with a higher ticket has been admitted.
    fn try_admit_update(&mut self, update: &OrderedUpdate) -> bool {
        let (sequence, effect) = (update.ticket.sequence, update.effect);
        let is_superseded = |state: &SubjectState| {
            sequence < if state.effect == effect { state.conflict_sequence } else { state.sequence }
        };
        if sequence < self.evicted_sequence
            || update.subjects.iter().filter_map(|subject| self.subjects.get(subject)).any(is_superseded)
        {
            return false;
        }
        if self.subjects.len() >= SUBJECT_COUNT_MAX {
            self.evicted_sequence =
                self.subjects.drain().fold(self.evicted_sequence, |highest, (_, state)| highest.max(state.sequence));
        }
        for &subject in &update.subjects {
            let state = self.subjects.entry(subject).or_default();
            if state.effect != effect {
                state.conflict_sequence = state.sequence;
            }
            (state.sequence, state.effect) = (state.sequence.max(sequence), effect);
        }
        true
    }
}

impl Leader {
    /// Returns `None` if `attempt` has no ticket. An update that is then refused for another cause also supersedes others.
    pub(super) fn order_update(
        &self,
        request: &PoolRequest,
        attempt: Option<UpdateAttempt>,
    ) -> Result<Option<OrderedUpdate>> {
        let Some(ticket) = attempt.and_then(|attempt| attempt.ticket) else { return Ok(None) };
        let catalog = self.machine.read_state(|state| state.get_catalog().clone());
        let update = self.update_order.lock().describe_update(request, ticket, &catalog);
        self.admit_update(&update).map(|()| Some(update))
    }

    /// Fails with `OutcomeUnknown`, which clients retry, because a server may have forwarded the update twice.
    pub(super) fn admit_update(&self, update: &OrderedUpdate) -> Result<()> {
        let ticket = update.ticket;
        let is_issued =
            ticket.leadership == self.leadership && ticket.sequence < self.ticket_count.load(Ordering::Relaxed);
        if is_issued && self.update_order.lock().try_admit_update(update) {
            return Ok(());
        }
        Err(Error::OutcomeUnknown(format!(
            "the update with {ticket:?} arrived after a later update of its subject, or after a change of the leader"
        )))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn try_admit(order: &mut UpdateOrder, sequence: u64, subject: u64, effect: u64) -> bool {
        let ticket = Ticket { sequence, ..Ticket::default() };
        order.try_admit_update(&OrderedUpdate { ticket, subjects: vec![subject], effect })
    }

    #[test]
    fn only_a_later_update_with_another_effect_supersedes_an_update() {
        let order = &mut UpdateOrder::default();
        assert!(try_admit(order, 5, 1, 1));
        assert!(try_admit(order, 3, 1, 1));
        assert!(try_admit(order, 3, 2, 2));
        assert!(!try_admit(order, 4, 1, 2));
        assert!(try_admit(order, 6, 1, 2));
        assert!(try_admit(order, 7, 1, 1));
        assert!(!try_admit(order, 5, 1, 1));
    }

    #[test]
    fn an_evicted_subject_still_supersedes_earlier_updates() {
        let order = &mut UpdateOrder::default();
        assert!((1..=SUBJECT_COUNT_MAX as u64 + 1).all(|index| try_admit(order, index, index, 1)));
        assert_eq!(order.subjects.len(), 1);
        assert!(!try_admit(order, 1, 2, 2));
    }
}
