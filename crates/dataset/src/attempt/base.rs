//! Loads what an attempt inherits from its base.

use epochstore_client::run_settings::{LAST_BEGIN_AKEY, SETTINGS_DKEY};
use epochstore_client::{Error, Object, ReadPosition, Result};

use super::job_identity::JobKind;
use crate::attempt_record::{AttemptStatus, load_attempt_records};
use crate::commit::Ownership;
use crate::incremental::history::VariableHistory;
use crate::incremental::{ArraySources, IncrementalAccess, InheritedVariables, restore_arrays};
use crate::lifecycle::Lifecycle;
use crate::names::AttemptId;
use crate::{CheckpointSelector, Run};

/// How often a beginning loads its base again when a checkpoint that it needs is deleted in between.
const BASE_RETRY_COUNT_MAX: usize = 8;

/// What the incremental variables of an attempt continue from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum CheckpointBase {
    /// The checkpoint that the job last opened, committed or began an attempt from, and at first the run's latest.
    ///
    /// The base is unknown if that checkpoint does not exist, if the attempt goes back from it, if a newer checkpoint has
    /// a lower step than the attempt, or if the job has opened several since its last commit. The commit then fails
    /// unless it writes every element of its incremental variables.
    #[default]
    Position,
    /// No checkpoint: the run starts again, and unwritten elements read as the fill value.
    None,
    /// The latest checkpoint with this step.
    Step(i64),
    /// The checkpoint with this [`CheckpointInfo::id`](crate::CheckpointInfo::id).
    Id(u64),
}

impl CheckpointBase {
    /// Returns the selector of the checkpoint that it names.
    pub(super) fn get_selector(self) -> Option<CheckpointSelector> {
        match self {
            Self::Position | Self::None => None,
            Self::Step(step) => Some(CheckpointSelector::Step(step)),
            Self::Id(id) => Some(CheckpointSelector::Id(id)),
        }
    }
}

/// The default selector becomes the default base.
impl From<CheckpointSelector> for CheckpointBase {
    fn from(selector: CheckpointSelector) -> Self {
        match selector {
            CheckpointSelector::Latest => Self::Position,
            CheckpointSelector::Step(step) => Self::Step(step),
            CheckpointSelector::Id(id) => Self::Id(id),
        }
    }
}

impl Run {
    /// Loads the history of an attempt's base. If no other attempt is open, it also restores the incremental arrays.
    /// Returns the checkpoints that a repetition of the attempt may need as its base. `has_arrays` says whether the
    /// beginning has found an incremental array.
    pub(super) async fn inherit_variables(
        &self,
        object: &Object,
        ownership: &mut Ownership,
        base: CheckpointBase,
        kind: JobKind,
        has_arrays: bool,
    ) -> Result<Vec<AttemptId>> {
        let mut retry_count = 0;
        loop {
            match self.try_inherit_variables(object, ownership, base, kind, has_arrays).await {
                Err(Error::EpochReclaimed { .. } | Error::NotFound(_)) if retry_count < BASE_RETRY_COUNT_MAX => {
                    retry_count += 1
                }
                result => return result,
            }
        }
    }

    async fn try_inherit_variables(
        &self,
        object: &Object,
        ownership: &mut Ownership,
        base: CheckpointBase,
        kind: JobKind,
        has_arrays: bool,
    ) -> Result<Vec<AttemptId>> {
        let (container, lifecycle, attempt) = (object.get_container(), self.get_lifecycle(), ownership.attempt);
        let (checkpoints, last_begin) = tokio::try_join!(
            self.load_checkpoints(),
            object.get(SETTINGS_DKEY, LAST_BEGIN_AKEY, &ReadPosition::Latest)
        )?;
        let ids = Vec::from_iter(checkpoints.keys().copied());
        let choice = if base == CheckpointBase::Position {
            if lifecycle.read_state(Lifecycle::get_last_attached).is_some_and(|last| !checkpoints.contains_key(&last)) {
                for record in load_attempt_records(object).await? {
                    if record.status != AttemptStatus::Unlisted && !checkpoints.contains_key(&record.attempt) {
                        lifecycle.update_state(|state| state.record_incomplete_attempt(record.attempt));
                    }
                }
            }
            lifecycle.update_state(|state| state.choose_base(attempt.step, &ids))
        } else {
            let named = match base.get_selector() {
                Some(selector) => Some(self.select_checkpoint(&checkpoints, selector).await?),
                None => None,
            };
            lifecycle.update_state(|state| state.record_named_base(named));
            Ok(named)
        };
        let mut history = match choice {
            Ok(Some(base)) => match lifecycle.read_state(|state| state.find_history(base)) {
                Some(cached) => cached.lock().clone(),
                None => Box::pin(VariableHistory::load(container, &checkpoints, base)).await?,
            },
            Ok(None) => VariableHistory::default(),
            Err(cause) => VariableHistory::new_unknown(attempt.step, cause),
        };
        history.mark_deleted_arrays(&ids);
        let sources = if kind == JobKind::Application { history.list_arrays() } else { ArraySources::new() };
        *ownership.history.lock() = history;
        if ownership.access == IncrementalAccess::Allowed {
            // An accepted loss can discard another job's beginning, and keep some of its writes.
            let is_rolled_back = last_begin.value.is_none_or(|stored| stored.epoch.0 != attempt.serial);
            let expected_contents = choice.unwrap_or(None).map(|base| (base, ownership.restored_version));
            let is_base_current =
                lifecycle.update_state(Lifecycle::take_array_contents) == expected_contents && !is_rolled_back;
            if has_arrays || !is_base_current || !sources.is_empty() {
                restore_arrays(container, &checkpoints, &sources, is_base_current).await?;
            }
            ownership.inherited_variables =
                Box::pin(InheritedVariables::load_restored(container, &checkpoints, &sources)).await?;
            ownership.inherited_arrays = sources;
        }
        Ok(match choice {
            Ok(base) => Vec::from_iter(base),
            Err(_) => lifecycle.read_state(|state| state.list_retained(attempt.step, &ids)),
        })
    }
}
