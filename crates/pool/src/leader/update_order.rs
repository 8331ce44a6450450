//! Refuses an update that arrives after a conflicting one that was sent later, as when its caller has timed out or died.
//!
//! Each transmission has a new ticket, so a caller that still waits repeats the update, and nobody repeats an abandoned
//! one. The table is not replicated: a leader refuses the tickets of its predecessors. See `journal/update-order.md`.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::atomic::Ordering;
use std::time::Duration;

use epochstore_protocol::{
    Catalog, CheckpointId, ContainerId, Error, PoolRequest, Result, ServerId, Ticket, UpdateAttempt, encode,
};
use tokio::time::Instant;

use super::Leader;

/// Upper bound of the remembered subjects.
const SUBJECT_COUNT_MAX: usize = 65_536;
/// A subject is reserved for this many intervals between the last two refusals of a caller, which backs off.
const RESERVATION_INTERVAL_COUNT: u32 = 4;
/// Bounds the delay of other updates if that caller is paused or has died.
const RESERVATION_DURATION_MAX: Duration = Duration::from_millis(2500);
/// A refusal counts as the second one if it follows the first within this time.
const REFUSAL_LIFETIME: Duration = Duration::from_secs(8);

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
    refusal: Option<Refusal>,
}

/// The last refusal of the effect that has waited longest. A caller whose round trip exceeds the interval of conflicting
/// updates would never pass, so its second refusal reserves the subject for its next attempt.
#[derive(Clone, Copy)]
struct Refusal {
    sequence: u64,
    effect: u64,
    time: Instant,
    reservation_end: Instant,
}

impl SubjectState {
    fn record_refusal(&mut self, sequence: u64, effect: u64, now: Instant) {
        let duration = match self.refusal.filter(|last| now < last.time + REFUSAL_LIFETIME) {
            Some(last) if last.effect != effect || last.sequence >= sequence => return,
            Some(last) => ((now - last.time) * RESERVATION_INTERVAL_COUNT).min(RESERVATION_DURATION_MAX),
            None => Duration::ZERO,
        };
        self.refusal = Some(Refusal { sequence, effect, time: now, reservation_end: now + duration });
    }

    fn is_reserved_against(&self, effect: u64, now: Instant) -> bool {
        self.refusal.is_some_and(|refusal| refusal.effect != effect && now < refusal.reservation_end)
    }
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

    /// Records `update` and returns true, unless a conflicting update with a higher ticket has been admitted, or one has
    /// reserved a subject.
    fn try_admit_update(&mut self, update: &OrderedUpdate, now: Instant) -> bool {
        let (sequence, effect) = (update.ticket.sequence, update.effect);
        let is_superseded = |state: &SubjectState| {
            sequence < if state.effect == effect { state.conflict_sequence } else { state.sequence }
        };
        let iter_states = || update.subjects.iter().filter_map(|subject| self.subjects.get(subject));
        if sequence < self.evicted_sequence || iter_states().any(|state| state.is_reserved_against(effect, now)) {
            return false;
        } else if iter_states().any(is_superseded) {
            for &subject in &update.subjects {
                self.subjects.entry(subject).and_modify(|state| state.record_refusal(sequence, effect, now));
            }
            return false;
        }
        if self.subjects.len() >= SUBJECT_COUNT_MAX {
            self.evicted_sequence =
                self.subjects.drain().fold(self.evicted_sequence, |highest, (_, state)| highest.max(state.sequence));
        }
        for &subject in &update.subjects {
            let state = self.subjects.entry(subject).or_default();
            state.refusal.take_if(|refusal| refusal.effect == effect);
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
        if is_issued && self.update_order.lock().try_admit_update(update, Instant::now()) {
            return Ok(());
        }
        Err(Error::OutcomeUnknown(format!(
            "the update with {ticket:?} arrived after a later update of its subject, during a reservation for another, or after a change of the leader"
        )))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn try_admit(order: &mut UpdateOrder, sequence: u64, subject: u64, effect: u64) -> bool {
        let ticket = Ticket { sequence, ..Ticket::default() };
        order.try_admit_update(&OrderedUpdate { ticket, subjects: vec![subject], effect }, Instant::now())
    }

    #[test]
    fn a_repeated_refusal_reserves_the_subject_until_the_next_attempt_or_for_a_bounded_time() {
        for is_repeated in [true, false] {
            let (mut order, start_time) = (UpdateOrder::default(), Instant::now());
            let mut try_admit_at = |sequence, effect, milliseconds| {
                let update =
                    OrderedUpdate { ticket: Ticket { sequence, ..Ticket::default() }, subjects: vec![1], effect };
                order.try_admit_update(&update, start_time + Duration::from_millis(milliseconds))
            };
            assert!(try_admit_at(2, 1, 0) && !try_admit_at(1, 2, 250) && !try_admit_at(1, 2, 300));
            assert!(try_admit_at(4, 1, 500) && !try_admit_at(3, 2, 750));
            assert!(!try_admit_at(6, 1, 1000));
            if is_repeated {
                assert!(try_admit_at(5, 2, 1250) && try_admit_at(7, 1, 1260));
            } else {
                assert!(try_admit_at(7, 1, 2750) && !try_admit_at(5, 2, 2760));
            }
        }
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
