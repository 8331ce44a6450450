//! A new job takes a run over from an old one that may still be running, while an operator deletes and rolls back.
//!
//! The new job raises the write fence in the group of the attempts' records. It raises it in all groups only if what it
//! then reads shows that an attempt may still have writers. The fence is not versioned, so a rollback leaves it.

use stateright::{Model, Property};

use crate::{assert_counterexample, assert_properties};

const FENCED: &str = "after a takeover, every group refuses the old job's ranks";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    FenceRecordsBeforeReading,
    LeftoverNeedsFullFence,
    EndFencesEveryGroup,
    DeletionKeepsRecord,
    RollbackKeepsRecord,
    RollbackRequiresNoNewRecord,
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct TakeoverModel {
    removed_rule: Option<Rule>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct State {
    /// Per group, whether it refuses the old attempt. Group 0 has the records.
    fences: [bool; 2],
    has_record: bool,
    /// What a rollback has read: whether the old attempt had begun, and whether it had a record.
    prepared_rollback: Option<(bool, bool)>,
    /// The old attempt has begun, so its ranks can write at any later time.
    has_ranks: bool,
    /// What the new job has read.
    seen_record: Option<bool>,
    is_taken_over: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    CreateRecord,
    /// A step of the old attempt's commit or abort.
    CloseGroup(usize),
    RemoveRecord,
    Delete,
    /// To a snapshot from before the old attempt.
    RollBack,
    FenceRecords,
    ReadRecord,
    PrepareRollback,
    FinishTakeover,
}

impl TakeoverModel {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }
}

impl Model for TakeoverModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        actions.extend([Action::CreateRecord, Action::CloseGroup(0), Action::CloseGroup(1), Action::RemoveRecord]);
        actions.extend([Action::Delete, Action::RollBack]);
        actions.extend([Action::FenceRecords, Action::ReadRecord, Action::PrepareRollback, Action::FinishTakeover]);
    }

    fn next_state(&self, last_state: &State, action: Action) -> Option<State> {
        let mut state = *last_state;
        match action {
            Action::CreateRecord if !state.has_ranks && !state.fences[0] => {
                (state.has_record, state.has_ranks) = (true, true)
            }
            Action::CloseGroup(group) if state.has_ranks => state.fences[group] = true,
            Action::RemoveRecord if state.fences == [true; 2] || !self.has_rule(Rule::EndFencesEveryGroup) => {
                state.has_record = false;
            }
            Action::Delete => state.has_record &= self.has_rule(Rule::DeletionKeepsRecord),
            Action::PrepareRollback => state.prepared_rollback = Some((state.has_ranks, state.has_record)),
            Action::RollBack => {
                let (had_ranks, had_record) = state.prepared_rollback.take()?;
                (had_ranks == state.has_ranks || !self.has_rule(Rule::RollbackRequiresNoNewRecord)).then_some(())?;
                state.has_record = had_record && self.has_rule(Rule::RollbackKeepsRecord);
            }
            Action::FenceRecords => state.fences[0] = true,
            Action::ReadRecord if state.fences[0] || !self.has_rule(Rule::FenceRecordsBeforeReading) => {
                state.seen_record.get_or_insert(state.has_record);
            }
            Action::FinishTakeover if state.fences[0] => {
                state.fences[1] |= state.seen_record? && self.has_rule(Rule::LeftoverNeedsFullFence);
                state.is_taken_over = true;
            }
            _ => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(FENCED, |_, state: &State| {
                !(state.is_taken_over && state.has_ranks) || state.fences == [true; 2]
            }),
            Property::sometimes("a takeover leaves a group unfenced", |_, state: &State| {
                state.is_taken_over && !state.fences[1]
            }),
        ]
    }
}

#[test]
fn a_takeover_fences_every_earlier_attempt() {
    assert_properties(TakeoverModel { removed_rule: None });
}

#[test]
fn removing_any_rule_yields_a_counterexample() {
    for rule in [
        Rule::FenceRecordsBeforeReading,
        Rule::LeftoverNeedsFullFence,
        Rule::EndFencesEveryGroup,
        Rule::DeletionKeepsRecord,
        Rule::RollbackKeepsRecord,
        Rule::RollbackRequiresNoNewRecord,
    ] {
        assert_counterexample(TakeoverModel { removed_rule: Some(rule) }, FENCED);
    }
}
