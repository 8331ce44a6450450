//! One commit across two groups, with a reader of both, client retries, failovers and forgotten decisions.
//!
//! Each group's log is atomic here, which the failover model justifies. A failover drops what a leader keeps in memory.
//! The participant's deposed leader still receives messages, with its old state and no way to log anything. A message
//! stays deliverable for ever, which covers loss, delay, reordering and duplication.

use std::collections::BTreeSet;

use stateright::{Model, Property};

use crate::{assert_counterexample, assert_properties};

type Epoch = u8;

const ATOMIC: &str = "a participant discards only an aborted commit, and applies a commit once at its epoch";
const REPEATABLE: &str = "a read shows the commit exactly if that has an epoch at or below the read's";
const ACKNOWLEDGED: &str = "an acknowledged commit is applied by the participant";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    DecideAboveProposal,
    CloseBeforeRead,
    ReadWaitsForIntent,
    CloseBeforeUndecided,
    LogAbortBeforeAnswer,
    KeepDecisionUntilResolved,
    AcknowledgeAfterResolved,
    LogDecisionBeforeResolved,
    LogDecisionBeforeRead,
    ParticipantRecordsDecision,
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct CommitModel {
    removed_rule: Option<Rule>,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq, PartialOrd, Ord)]
enum Message {
    Prepare,
    Vote(Epoch),
    /// `None` is an abort.
    Resolve(Option<Epoch>),
    Resolved,
    /// Asks for an abort.
    InquireAbort,
    /// Asks to close the read's epoch.
    InquireClose,
    Undecided(Epoch),
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Coordinator {
    last_epoch: Epoch,
    /// The deduplication table's entry, which stays a refusal after it expires. `Some(None)` is an abort.
    outcome: Option<Option<Epoch>>,
    /// Whether the decision is still kept for the participant.
    has_decision: bool,
    // The rest is lost in a failover.
    is_preparing: bool,
    is_resolved: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Participant {
    last_epoch: Epoch,
    /// The proposed epoch.
    intent: Option<Epoch>,
    has_outcome: bool,
    applied_epoch: Option<Epoch>,
    /// The coordinator has promised a higher epoch than this. It is lost in a failover.
    closed_epoch: Epoch,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct State {
    coordinator: Coordinator,
    participant: Participant,
    deposed_participant: Option<Participant>,
    messages: BTreeSet<Message>,
    read_epoch: Epoch,
    /// Whether some read has shown the state without the commit, and with it.
    has_read_old_state: bool,
    has_read_new_state: bool,
    is_acknowledged: bool,
    has_discarded_intent: bool,
    is_applied_twice: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    /// The client sends the commit, or repeats it.
    Submit,
    Acknowledge,
    Deliver(Message),
    DeliverToDeposedParticipant(Message),
    ResendDecision,
    ForgetDecision,
    ExpireIntent,
    ReadCoordinator,
    ReadParticipant,
    ReadDeposedParticipant,
    ReplaceCoordinator,
    ReplaceParticipant,
}

impl State {
    fn get_commit_epoch(&self) -> Option<Epoch> {
        self.coordinator.outcome.flatten()
    }

    fn record_read(&mut self, applied_epoch: Option<Epoch>) {
        match applied_epoch.is_some_and(|epoch| epoch <= self.read_epoch) {
            true => self.has_read_new_state = true,
            false => self.has_read_old_state = true,
        }
    }
}

impl CommitModel {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    /// Returns a group's last epoch after a read at `read_epoch`.
    fn close_for_read(&self, last_epoch: Epoch, read_epoch: Epoch) -> Epoch {
        if self.has_rule(Rule::CloseBeforeRead) { last_epoch.max(read_epoch) } else { last_epoch }
    }

    /// Returns the reply to `message`, if any.
    fn deliver_message(&self, state: &mut State, message: Message) -> Option<Message> {
        let State { coordinator, participant, .. } = state;
        match message {
            Message::Prepare => {
                if participant.intent.is_none() && !participant.has_outcome {
                    participant.last_epoch += 1;
                    (participant.intent, participant.closed_epoch) = (Some(participant.last_epoch), 0);
                }
                participant.intent.or(participant.applied_epoch).map(Message::Vote)
            }
            Message::Vote(proposal) => {
                if std::mem::take(&mut coordinator.is_preparing) && coordinator.outcome.is_none() {
                    let minimum_epoch = if self.has_rule(Rule::DecideAboveProposal) { proposal } else { 0 };
                    coordinator.last_epoch = coordinator.last_epoch.max(minimum_epoch) + 1;
                    (coordinator.outcome, coordinator.has_decision) = (Some(Some(coordinator.last_epoch)), true);
                }
                None
            }
            Message::Resolve(decision) => {
                if participant.intent.take().is_some() {
                    participant.has_outcome = self.has_rule(Rule::ParticipantRecordsDecision);
                    participant.last_epoch = participant.last_epoch.max(decision.unwrap_or(0));
                    state.has_discarded_intent |= decision.is_none() && participant.applied_epoch.is_none();
                    state.is_applied_twice |= decision.is_some() && participant.applied_epoch.is_some();
                    participant.applied_epoch = participant.applied_epoch.or(decision);
                }
                decision.map(|_| Message::Resolved)
            }
            Message::Resolved => {
                coordinator.is_resolved = coordinator.has_decision;
                None
            }
            Message::InquireAbort | Message::InquireClose if coordinator.outcome.is_some() => {
                Some(Message::Resolve(coordinator.outcome.flatten().filter(|_| coordinator.has_decision)))
            }
            Message::InquireAbort => {
                coordinator.outcome = self.has_rule(Rule::LogAbortBeforeAnswer).then_some(None);
                Some(Message::Resolve(None))
            }
            Message::InquireClose => {
                let closed_epoch = coordinator.last_epoch.max(state.read_epoch);
                if self.has_rule(Rule::CloseBeforeUndecided) {
                    coordinator.last_epoch = closed_epoch;
                }
                Some(Message::Undecided(closed_epoch))
            }
            Message::Undecided(closed_epoch) => {
                participant.closed_epoch = participant.closed_epoch.max(closed_epoch);
                None
            }
        }
    }

    /// A deposed leader can act only on what it does not log first.
    fn deliver_to_deposed_participant(&self, state: &mut State, message: Message) -> Option<()> {
        let deposed = state.deposed_participant.as_mut()?;
        match message {
            Message::Undecided(closed_epoch) => deposed.closed_epoch = deposed.closed_epoch.max(closed_epoch),
            Message::Resolve(Some(_))
                if deposed.intent.is_none() && !self.has_rule(Rule::LogDecisionBeforeResolved) =>
            {
                state.messages.insert(Message::Resolved);
            }
            Message::Resolve(decision) if !self.has_rule(Rule::LogDecisionBeforeRead) => {
                deposed.intent.take()?;
                deposed.applied_epoch = decision;
            }
            _ => return None,
        }
        Some(())
    }

    fn read_participant(&self, state: &mut State, participant: Participant) {
        let is_blocked =
            participant.intent.is_some_and(|proposal| proposal.max(participant.closed_epoch) < state.read_epoch);
        if is_blocked && self.has_rule(Rule::ReadWaitsForIntent) {
            state.messages.insert(Message::InquireClose);
        } else {
            state.record_read(participant.applied_epoch);
        }
    }
}

impl Model for CommitModel {
    type State = State;
    type Action = Action;

    /// Either group's clock can be ahead, and the read can fall anywhere among the epochs that they assign.
    fn init_states(&self) -> Vec<State> {
        let create_state = |(coordinator_epoch, participant_epoch), read_epoch| State {
            coordinator: Coordinator { last_epoch: coordinator_epoch, ..Coordinator::default() },
            participant: Participant { last_epoch: participant_epoch, ..Participant::default() },
            read_epoch,
            ..State::default()
        };
        (1..=5).flat_map(|read_epoch| [(0, 0), (0, 2), (2, 0)].map(|epochs| create_state(epochs, read_epoch))).collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Submit, Acknowledge, ResendDecision, ForgetDecision, ExpireIntent]);
        actions.extend([
            ReadCoordinator,
            ReadParticipant,
            ReadDeposedParticipant,
            ReplaceCoordinator,
            ReplaceParticipant,
        ]);
        actions.extend(
            state.messages.iter().flat_map(|&message| [Deliver(message), DeliverToDeposedParticipant(message)]),
        );
    }

    fn next_state(&self, last_state: &State, action: Action) -> Option<State> {
        let mut state = last_state.clone();
        let State { coordinator, participant, messages, .. } = &mut state;
        match action {
            Action::Submit => {
                coordinator.is_preparing = coordinator.outcome.is_none();
                messages.insert(Message::Prepare);
            }
            Action::Acknowledge => {
                coordinator.outcome.flatten()?;
                let is_finished = coordinator.is_resolved || !coordinator.has_decision;
                state.is_acknowledged |= is_finished || !self.has_rule(Rule::AcknowledgeAfterResolved);
            }
            Action::Deliver(message) => {
                let reply = self.deliver_message(&mut state, message);
                state.messages.extend(reply);
            }
            Action::DeliverToDeposedParticipant(message) => self.deliver_to_deposed_participant(&mut state, message)?,
            Action::ResendDecision => {
                messages.insert(Message::Resolve(coordinator.outcome.filter(|_| coordinator.has_decision)?));
            }
            Action::ForgetDecision => {
                coordinator.has_decision &= !coordinator.is_resolved && self.has_rule(Rule::KeepDecisionUntilResolved);
            }
            Action::ExpireIntent => messages.extend(participant.intent.map(|_| Message::InquireAbort)),
            Action::ReadCoordinator => {
                coordinator.last_epoch = self.close_for_read(coordinator.last_epoch, last_state.read_epoch);
                state.record_read(last_state.get_commit_epoch());
            }
            Action::ReadParticipant => {
                participant.last_epoch = self.close_for_read(participant.last_epoch, last_state.read_epoch);
                self.read_participant(&mut state, last_state.participant);
            }
            Action::ReadDeposedParticipant => {
                let deposed = state.deposed_participant.filter(|deposed| deposed.last_epoch >= state.read_epoch)?;
                self.read_participant(&mut state, deposed);
            }
            Action::ReplaceCoordinator => (coordinator.is_preparing, coordinator.is_resolved) = (false, false),
            Action::ReplaceParticipant => {
                participant.closed_epoch = 0;
                state.deposed_participant = Some(last_state.participant);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ATOMIC, |_, state: &State| {
                let (commit_epoch, applied_epoch) = (state.get_commit_epoch(), state.participant.applied_epoch);
                let is_partial = state.has_discarded_intent && commit_epoch.is_some();
                !is_partial && !state.is_applied_twice && (applied_epoch.is_none() || applied_epoch == commit_epoch)
            }),
            Property::always(REPEATABLE, |_, state: &State| {
                let is_visible = state.get_commit_epoch().is_some_and(|epoch| epoch <= state.read_epoch);
                if is_visible { !state.has_read_old_state } else { !state.has_read_new_state }
            }),
            Property::always(ACKNOWLEDGED, |_, state: &State| {
                !state.is_acknowledged || state.participant.applied_epoch.is_some()
            }),
            Property::sometimes("an abort answers an inquiry about a forgotten commit", |_, state: &State| {
                state.is_acknowledged && state.messages.contains(&Message::Resolve(None))
            }),
            Property::sometimes("a read pushes the commit above its epoch", |_, state: &State| {
                state.is_acknowledged && state.has_read_old_state && state.participant.closed_epoch > 0
            }),
            Property::sometimes("an intent is aborted", |_, state: &State| state.has_discarded_intent),
        ]
    }
}

#[test]
fn a_commit_is_atomic_and_reads_are_repeatable() {
    assert_properties(CommitModel { removed_rule: None });
}

#[test]
fn removing_any_rule_yields_a_counterexample() {
    for (rule, property) in [
        (Rule::DecideAboveProposal, REPEATABLE),
        (Rule::CloseBeforeRead, REPEATABLE),
        (Rule::ReadWaitsForIntent, REPEATABLE),
        (Rule::CloseBeforeUndecided, REPEATABLE),
        (Rule::LogDecisionBeforeRead, REPEATABLE),
        (Rule::LogAbortBeforeAnswer, ATOMIC),
        (Rule::KeepDecisionUntilResolved, ATOMIC),
        (Rule::LogDecisionBeforeResolved, ATOMIC),
        (Rule::ParticipantRecordsDecision, ATOMIC),
        (Rule::AcknowledgeAfterResolved, ACKNOWLEDGED),
    ] {
        assert_counterexample(CommitModel { removed_rule: Some(rule) }, property);
    }
}
