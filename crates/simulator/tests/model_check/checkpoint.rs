//! The commit of a checkpoint, which races with a rank, another writer, and a deletion, rollback or takeover.
//!
//! Each of three groups has a log with epochs of its own, and one clock may be ahead. Writes across groups are atomic,
//! which the commit model justifies. A process that crashes takes no further step, which every state allows.

use stateright::{Model, Property};

use crate::{assert_counterexample, assert_properties};

type Epoch = u8;

const GROUP_COUNT: usize = 3;
/// Has the attempt's record and the manifest.
const RUN_GROUP: usize = 0;
/// Has the rank's registration and flush record.
const WRITER_GROUP: usize = 1;
/// Has the rank's data.
const DATA_GROUP: usize = 2;
const ALL_GROUPS: [usize; GROUP_COUNT] = [RUN_GROUP, WRITER_GROUP, DATA_GROUP];
const CLOCK_LEAD: Epoch = 90;

const COMPLETE: &str = "a checkpoint has its manifest, and the data of every rank that registered";
const STABLE: &str = "a checkpoint never differs from what its commit verified";
const ACKNOWLEDGED: &str = "a checkpoint has every acknowledged flush";
const FENCED: &str = "a commit that starts after a takeover fails";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    RegisterBeforePut,
    RecordAfterData,
    CloseRefusesStates,
    OpenStreamFailsCommit,
    RemovalAboveSnapshot,
    RemovalBeforeVerification,
    RollbackInvalidatesMarker,
    DeletionEndsAttempt,
    RollbackEndsAttempt,
    TakeoverRaisesFence,
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct CheckpointModel {
    removed_rule: Option<Rule>,
    /// With an older attempt open, the commit closes a group by removing a marker instead of raising the write fence.
    is_overlapping: bool,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum WriterState {
    Open,
    Flushed,
}

/// What a group stores at one epoch.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Contents {
    /// Whether the attempt's `intact` key is gone, or has lost the epoch of its creation.
    is_attempt_ended: bool,
    /// The manifest, as whether it lists the rank's stream.
    manifest: Option<bool>,
    writer: Option<WriterState>,
    /// Whether the marker that a rank's states require is gone, or has lost the epoch of its creation.
    lacks_marker: bool,
    has_data: bool,
    /// A write of an application that does not belong to the attempt.
    has_other_write: bool,
}

#[derive(Clone, Debug, Hash, PartialEq)]
struct Group {
    versions: Vec<(Epoch, Contents)>,
    refuses_rank: bool,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Phase {
    /// Per group, whether it is closed.
    Closing([bool; GROUP_COUNT]),
    /// The snapshot's epoch is chosen. Per group, whether the attempt's object is removed.
    Removing(Epoch, [bool; GROUP_COUNT]),
    /// The candidate can be promoted, which the candidate model covers.
    Verified(Epoch, [Contents; GROUP_COUNT]),
}

#[derive(Clone, Debug, Hash, PartialEq)]
struct State {
    groups: [Group; GROUP_COUNT],
    phase: Phase,
    /// The highest epochs that the committer and the rank have seen.
    committer_epoch: Epoch,
    rank_epoch: Epoch,
    closed_writer: Option<WriterState>,
    rank: Option<WriterState>,
    has_put: bool,
    /// Whether the rank registered before any deletion, rollback or takeover.
    is_data_required: bool,
    disturbance: Option<Action>,
    is_commit_forbidden: bool,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Action {
    Register,
    PutData,
    StoreRecord,
    Close(usize),
    StoreManifest,
    Remove(usize),
    Verify,
    WriteOtherData,
    Delete,
    /// To the state before the rank's first call.
    RollBack,
    TakeOver,
}

impl State {
    fn get_latest(&self, group: usize) -> (Epoch, Contents) {
        *self.groups[group].versions.last().expect("a group has a version")
    }

    fn read_snapshot(&self, epoch: Epoch) -> [Contents; GROUP_COUNT] {
        let read = |group: &Group| group.versions.iter().rfind(|version| version.0 <= epoch).map(|version| version.1);
        self.groups.each_ref().map(|group| read(group).unwrap_or_default())
    }

    /// Applies `update` in `groups` at one epoch above `minimum`, whose remainder names the coordinator.
    fn commit(&mut self, groups: &[usize], minimum: Epoch, update: impl Fn(&mut Contents)) -> Epoch {
        let highest = groups.iter().map(|&group| self.get_latest(group).0).fold(minimum, Epoch::max);
        let epoch = (highest + 1).next_multiple_of(GROUP_COUNT as Epoch) + groups[0] as Epoch;
        for &group in groups {
            let mut contents = self.get_latest(group).1;
            update(&mut contents);
            self.groups[group].versions.push((epoch, contents));
        }
        epoch
    }
}

impl Contents {
    fn remove_object(&mut self) {
        *self = Self { manifest: None, writer: None, lacks_marker: true, has_data: false, ..*self };
    }
}

impl CheckpointModel {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    fn store_writer_state(&self, state: &mut State, writer: WriterState) -> Option<()> {
        let is_closed = state.groups[WRITER_GROUP].refuses_rank
            || (self.is_overlapping && state.get_latest(WRITER_GROUP).1.lacks_marker);
        (!is_closed).then_some(())?;
        if writer == WriterState::Flushed || self.has_rule(Rule::RegisterBeforePut) {
            state.rank_epoch =
                state.commit(&[WRITER_GROUP], state.rank_epoch, |contents| contents.writer = Some(writer));
        }
        state.rank = Some(writer);
        Some(())
    }

    fn run_rank_step(&self, state: &mut State, action: Action) -> Option<()> {
        match (action, state.rank) {
            (Action::Register, None) => {
                state.is_data_required = state.disturbance.is_none();
                self.store_writer_state(state, WriterState::Open)
            }
            (Action::PutData, Some(_)) if !state.has_put && !state.groups[DATA_GROUP].refuses_rank => {
                state.rank_epoch = state.commit(&[DATA_GROUP], state.rank_epoch, |contents| contents.has_data = true);
                state.has_put = true;
                Some(())
            }
            (Action::StoreRecord, Some(WriterState::Open))
                if state.has_put || !self.has_rule(Rule::RecordAfterData) =>
            {
                self.store_writer_state(state, WriterState::Flushed)
            }
            _ => None,
        }
    }

    fn run_committer_step(&self, state: &mut State, action: Action) -> Option<()> {
        let is_fenced = state.disturbance == Some(Action::TakeOver) && self.has_rule(Rule::TakeoverRaisesFence);
        state.phase = match (action, state.phase) {
            (Action::Verify, Phase::Removing(epoch, removed)) => {
                let snapshot = state.read_snapshot(epoch);
                let is_closed = removed == [true; GROUP_COUNT] || !self.has_rule(Rule::RemovalBeforeVerification);
                (is_closed && !snapshot[RUN_GROUP].is_attempt_ended).then_some(Phase::Verified(epoch, snapshot))?
            }
            _ if is_fenced => return None,
            (Action::Close(group), Phase::Closing(mut closed)) if !closed[group] => {
                let is_refusing = self.has_rule(Rule::CloseRefusesStates);
                // The requests of a round are sent together, so none knows the epoch of another.
                let epoch = state.commit(&[group], 0, |contents| contents.lacks_marker |= is_refusing);
                state.groups[group].refuses_rank |= is_refusing && !self.is_overlapping;
                state.committer_epoch = state.committer_epoch.max(epoch);
                state.closed_writer = state.closed_writer.or(state.get_latest(group).1.writer);
                closed[group] = true;
                Phase::Closing(closed)
            }
            (Action::StoreManifest, Phase::Closing([true, true, true])) => {
                let is_open = state.closed_writer == Some(WriterState::Open);
                (!is_open || !self.has_rule(Rule::OpenStreamFailsCommit)).then_some(())?;
                let manifest = Some(state.closed_writer == Some(WriterState::Flushed));
                let epoch = state.commit(&[RUN_GROUP], state.committer_epoch, |contents| contents.manifest = manifest);
                Phase::Removing(epoch, [false; GROUP_COUNT])
            }
            (Action::Remove(group), Phase::Removing(epoch, mut removed)) if !removed[group] => {
                let minimum = if self.has_rule(Rule::RemovalAboveSnapshot) { epoch } else { 0 };
                state.commit(&[group], minimum, Contents::remove_object);
                removed[group] = true;
                Phase::Removing(epoch, removed)
            }
            _ => return None,
        };
        Some(())
    }

    fn end_attempt(&self, state: &mut State, rule: Rule) {
        state.commit(&ALL_GROUPS, 0, |contents| {
            contents.remove_object();
            contents.is_attempt_ended = self.has_rule(rule);
            contents.lacks_marker = rule != Rule::RollbackEndsAttempt || self.has_rule(Rule::RollbackInvalidatesMarker);
        });
    }
}

impl Model for CheckpointModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let build_state = |fast_group| State {
            groups: ALL_GROUPS.map(|group| Group {
                versions: vec![(if group == fast_group { CLOCK_LEAD } else { 0 }, Contents::default())],
                refuses_rank: false,
            }),
            phase: Phase::Closing([false; GROUP_COUNT]),
            committer_epoch: 0,
            rank_epoch: 0,
            closed_writer: None,
            rank: None,
            has_put: false,
            is_data_required: false,
            disturbance: None,
            is_commit_forbidden: false,
        };
        (0..=GROUP_COUNT).map(build_state).collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend([Action::Register, Action::PutData, Action::StoreRecord, Action::StoreManifest, Action::Verify]);
        actions.extend(ALL_GROUPS.into_iter().flat_map(|group| [Action::Close(group), Action::Remove(group)]));
        if !state.get_latest(DATA_GROUP).1.has_other_write {
            actions.push(Action::WriteOtherData);
        }
        if state.disturbance.is_none() {
            actions.extend([Action::Delete, Action::RollBack, Action::TakeOver]);
        }
    }

    fn next_state(&self, last_state: &State, action: Action) -> Option<State> {
        let mut state = last_state.clone();
        match action {
            Action::Register | Action::PutData | Action::StoreRecord => self.run_rank_step(&mut state, action)?,
            Action::Close(_) | Action::StoreManifest | Action::Remove(_) | Action::Verify => {
                self.run_committer_step(&mut state, action)?;
            }
            Action::WriteOtherData => _ = state.commit(&[DATA_GROUP], 0, |contents| contents.has_other_write = true),
            Action::Delete => self.end_attempt(&mut state, Rule::DeletionEndsAttempt),
            Action::RollBack => self.end_attempt(&mut state, Rule::RollbackEndsAttempt),
            Action::TakeOver => {
                state.is_commit_forbidden = state.phase == Phase::Closing([false; GROUP_COUNT]);
                state
                    .groups
                    .iter_mut()
                    .for_each(|group| group.refuses_rank |= self.has_rule(Rule::TakeoverRaisesFence));
            }
        }
        if matches!(action, Action::Delete | Action::RollBack | Action::TakeOver) {
            state.disturbance = Some(action);
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(COMPLETE, |_, state: &State| {
                let Phase::Verified(_, snapshot) = state.phase else { return true };
                snapshot[RUN_GROUP].manifest.is_some_and(|has_stream| match has_stream {
                    true => snapshot[DATA_GROUP].has_data,
                    false => !state.is_data_required,
                })
            }),
            Property::always(
                STABLE,
                |_, state: &State| !matches!(state.phase, Phase::Verified(epoch, verified) if state.read_snapshot(epoch) != verified),
            ),
            Property::always(ACKNOWLEDGED, |_, state: &State| {
                let Phase::Verified(_, snapshot) = state.phase else { return true };
                state.rank != Some(WriterState::Flushed) || snapshot[RUN_GROUP].manifest == Some(true)
            }),
            Property::always(FENCED, |_, state: &State| {
                !(state.is_commit_forbidden && matches!(state.phase, Phase::Verified(..)))
            }),
            Property::sometimes("a rollback follows the snapshot of a complete checkpoint", |_, state: &State| {
                matches!(state.phase, Phase::Verified(_, snapshot) if snapshot[DATA_GROUP].has_data)
                    && state.disturbance == Some(Action::RollBack)
            }),
        ]
    }
}

#[test]
fn a_checkpoint_is_complete_and_stable() {
    for is_overlapping in [false, true] {
        assert_properties(CheckpointModel { removed_rule: None, is_overlapping });
    }
}

#[test]
fn removing_any_rule_yields_a_counterexample() {
    for (rule, property) in [
        (Rule::RegisterBeforePut, COMPLETE),
        (Rule::RecordAfterData, COMPLETE),
        (Rule::CloseRefusesStates, COMPLETE),
        (Rule::OpenStreamFailsCommit, COMPLETE),
        (Rule::RemovalAboveSnapshot, COMPLETE),
        (Rule::RemovalBeforeVerification, STABLE),
        (Rule::RollbackInvalidatesMarker, ACKNOWLEDGED),
        (Rule::DeletionEndsAttempt, COMPLETE),
        (Rule::RollbackEndsAttempt, COMPLETE),
        (Rule::TakeoverRaisesFence, FENCED),
    ] {
        let is_overlapping = rule == Rule::RollbackInvalidatesMarker;
        assert_counterexample(CheckpointModel { removed_rule: Some(rule), is_overlapping }, property);
    }
}
