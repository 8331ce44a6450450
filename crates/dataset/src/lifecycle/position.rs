//! A job's position: the checkpoint that it last opened, committed or began an attempt from.
//!
//! An attempt that names no base continues from the position, or from an unknown base. It never continues from another
//! checkpoint, so deleting one cannot change which values a variable inherits.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::names::AttemptId;

/// More than the incomplete attempts that a run lists, so that the oldest one never counts as aborted.
const ATTACHED_COUNT_MAX: usize = 128;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Position {
    location: Location,
    /// Of the job's checkpoints, the one that began last.
    last_committed: Option<AttemptId>,
    /// The checkpoints that the job has opened since its last commit, each with the count of commits started before.
    opened: BTreeMap<AttemptId, u64>,
    /// The attempts of other jobs that this one has attached to since its last beginning, each with the count of commits
    /// started before.
    attached: BTreeMap<AttemptId, u64>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
enum Location {
    /// The job has neither opened a checkpoint nor begun an attempt.
    #[default]
    Initial,
    /// Before all checkpoints.
    Start,
    /// The run's latest checkpoint at the job's first beginning. The job may not know it, so its step cannot be repeated.
    Assumed(AttemptId),
    /// Opened, committed or named.
    Explicit(AttemptId),
    /// That of the job from which this one was copied, after an attempt whose outcome the copy does not learn.
    Undecided,
}

/// Why the position is not an attempt's base.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum UnknownBase {
    SeveralOpened { steps: [i64; 2] },
    Missing { position_step: i64 },
    StepNotHigher { position_step: i64 },
    Superseded { newer_step: i64 },
    CopiedDuringAttempt,
}

impl Position {
    /// Returns the position of a copy of the job, which has started no commit.
    pub(super) fn build_copy(&self, has_open_attempt: bool) -> Self {
        if has_open_attempt {
            return Self { location: Location::Undecided, ..Self::default() };
        }
        // Two suffice for an unknown base, and bound the size.
        let opened = self.opened.keys().take(1).chain(self.opened.keys().next_back());
        Self { opened: opened.map(|checkpoint| (*checkpoint, 0)).collect(), attached: BTreeMap::new(), ..*self }
    }

    pub(super) fn is_initial(&self) -> bool {
        matches!(self.location, Location::Initial)
    }

    /// The attempt counts as the job's own commit unless it is listed as incomplete at the job's next beginning.
    pub(super) fn record_attached_attempt(&mut self, attempt: AttemptId, commit_index: u64) {
        self.attached.insert(attempt, commit_index);
        if self.attached.len() > ATTACHED_COUNT_MAX {
            self.attached.pop_first();
        }
    }

    pub(super) fn get_last_attached(&self) -> Option<AttemptId> {
        self.attached.keys().next_back().copied()
    }

    pub(super) fn record_incomplete_attempt(&mut self, attempt: AttemptId) {
        self.attached.remove(&attempt);
    }

    pub(super) fn record_open(&mut self, checkpoint: AttemptId, commit_count: u64) {
        self.opened.insert(checkpoint, commit_count);
        self.location = Location::Explicit(checkpoint);
    }

    pub(super) fn record_named_base(&mut self, base: Option<AttemptId>) {
        self.attached.clear();
        self.location = base.map_or(Location::Start, Location::Explicit);
    }

    /// A commit counts at its start, after `commit_index` others, so the position does not depend on its duration.
    pub(super) fn record_commit(&mut self, checkpoint: AttemptId, commit_index: u64) {
        // Overlapping attempts commit in any order.
        let last_committed = self.last_committed.map_or(checkpoint, |last| last.max(checkpoint));
        self.last_committed = Some(last_committed);
        self.opened.retain(|_, commit_count| *commit_count > commit_index);
        self.location = Location::Explicit(self.opened.keys().copied().next().unwrap_or(last_committed));
    }

    /// Returns the base of an attempt at `step` that names none. `checkpoints` ascend.
    pub(super) fn choose_base(
        &mut self,
        step: i64,
        checkpoints: &[AttemptId],
    ) -> Result<Option<AttemptId>, UnknownBase> {
        // One that is not among `checkpoints` may have been deleted after its commit.
        if let Some((attempt, commit_index)) = std::mem::take(&mut self.attached).pop_last() {
            self.record_commit(attempt, commit_index);
        }
        match self.location {
            Location::Initial => self.location = checkpoints.last().copied().map_or(Location::Start, Location::Assumed),
            Location::Undecided => return Err(UnknownBase::CopiedDuringAttempt),
            _ => {}
        }
        let mut opened_steps = self.opened.keys().map(|checkpoint| checkpoint.step);
        if let (Some(first), Some(last)) = (opened_steps.next(), opened_steps.next_back()) {
            return Err(UnknownBase::SeveralOpened { steps: [first, last] });
        }
        let position = self.get_checkpoint();
        if let Some(checkpoint @ AttemptId { step: position_step, .. }) = position {
            if step < position_step || (step == position_step && matches!(self.location, Location::Assumed(_))) {
                return Err(UnknownBase::StepNotHigher { position_step });
            } else if checkpoints.binary_search(&checkpoint).is_err() {
                return Err(UnknownBase::Missing { position_step });
            }
        }
        match checkpoints.iter().rfind(|checkpoint| Some(**checkpoint) > position && checkpoint.step < step) {
            Some(newer) => Err(UnknownBase::Superseded { newer_step: newer.step }),
            None => Ok(position),
        }
    }

    /// Returns the checkpoints that the job is likely to name when it repeats an attempt at `step` with an unknown base.
    pub(super) fn list_retained(&self, step: i64, checkpoints: &[AttemptId]) -> Vec<AttemptId> {
        let lower = checkpoints.iter().copied().rfind(|checkpoint| checkpoint.step < step);
        self.opened.keys().copied().chain(self.get_checkpoint()).chain(lower).collect()
    }

    fn get_checkpoint(&self) -> Option<AttemptId> {
        match self.location {
            Location::Initial | Location::Start | Location::Undecided => None,
            Location::Assumed(checkpoint) | Location::Explicit(checkpoint) => Some(checkpoint),
        }
    }
}

impl fmt::Display for UnknownBase {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::SeveralOpened { steps: [first, last] } => {
                write!(formatter, "the job has opened both step {first} and step {last}")
            }
            Self::Missing { position_step } => {
                write!(formatter, "the job's position, step {position_step}, was deleted or did not complete")
            }
            Self::StepNotHigher { position_step } => {
                write!(formatter, "the attempt does not follow the job's position, step {position_step}")
            }
            Self::Superseded { newer_step } => write!(formatter, "step {newer_step} is newer than the job's position"),
            Self::CopiedDuringAttempt => formatter.write_str("the run was copied during an attempt, by pickle or fork"),
        }
    }
}
