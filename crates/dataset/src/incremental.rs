//! The arrays that carry incremental variables across attempts.
//!
//! A checkpoint's snapshot has the arrays of only those variables that it defines, so deleting the last checkpoint with
//! a variable frees it. The attempt's [`VariableHistory`] names the ancestor from which each array is restored.

mod acquisition;
mod creation;
pub(crate) mod history;
mod inheritance;
mod name_filter;

use std::collections::BTreeMap;

use epochstore_client::{Container, Error, ReadPosition, Result, Snapshot};
use serde::{Deserialize, Serialize};

pub(crate) use self::acquisition::acquire_arrays;
pub(crate) use self::creation::{create_recorded_array, verify_created_arrays};
pub(crate) use self::inheritance::InheritedVariables;
use crate::attempt_record::{AttemptRecord, AttemptStatus, load_attempt_records};
use crate::format::Manifest;
use crate::names::{AttemptId, INCREMENTAL_PREFIX};
use crate::record::{list_array_names, open_run_object};
use crate::{CheckpointReader, Run};

/// Upper bounds of the arrays in one restoring commit, and of their pairs of an array and a group.
const RESTORED_ARRAY_COUNT_MAX: usize = 256;
const RESTORED_PAIR_COUNT_MAX: usize = 1 << 16;

/// For each incremental array's name, the checkpoint that has its contents.
pub(crate) type ArraySources = BTreeMap<String, AttemptId>;

/// Whether an attempt may define incremental variables.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum IncrementalAccess {
    Allowed,
    /// Another attempt was open at the beginning, and owns the arrays.
    Overlapping,
    /// Allowed once the commits that were running at the beginning have ended. There are no arrays to inherit.
    AfterCommits,
}

impl IncrementalAccess {
    /// Returns whether the attempt owns the incremental arrays.
    pub(crate) fn is_exclusive(self) -> bool {
        self != Self::Overlapping
    }

    /// Returns whether another attempt of the job had not ended when this one began.
    pub(crate) fn has_predecessor(self) -> bool {
        matches!(self, Self::Overlapping | Self::AfterCommits)
    }

    pub(crate) fn check_definition(self, name: &str, step: i64) -> Result<()> {
        if self.is_exclusive() {
            return Ok(());
        }
        Err(Error::InvalidArgument(format!(
            "variable {name:?} is incremental, but step {step} began while another checkpoint was open"
        )))
    }
}

/// Makes the incremental arrays equal to their `sources` among `checkpoints`, and removes all others. With
/// `is_base_current`, those that exist are known to be equal already.
pub(crate) async fn restore_arrays(
    container: &Container,
    checkpoints: &BTreeMap<AttemptId, Snapshot>,
    sources: &ArraySources,
    is_base_current: bool,
) -> Result<()> {
    let existing_names = list_array_names(container, INCREMENTAL_PREFIX, &ReadPosition::Latest).await?;
    let mut names_by_source = BTreeMap::<_, Vec<_>>::new();
    for (name, source) in sources.iter().filter(|(name, _)| !(is_base_current && existing_names.contains(*name))) {
        names_by_source.entry(source).or_default().push(name.clone());
    }
    let group_count = container.get_pool().get_session().get_placement().get_map().parameters.group_count;
    let batch_length = (RESTORED_PAIR_COUNT_MAX / usize::from(group_count)).min(RESTORED_ARRAY_COUNT_MAX);
    for (source, names) in names_by_source {
        for names in names.chunks(batch_length) {
            container.roll_back_arrays(&checkpoints[source].name, names).await?;
        }
    }
    let other_names: Vec<_> = existing_names.into_iter().filter(|name| !sources.contains_key(name)).collect();
    container.delete_arrays(&other_names).await.map(drop)
}

/// Removes those of the `inherited` arrays whose variables `manifest` lacks, or has as not incremental.
pub(crate) async fn remove_omitted_arrays(
    container: &Container,
    manifest: &Manifest,
    inherited: &ArraySources,
) -> Result<()> {
    let mut omitted = inherited.clone();
    for variable in manifest.variables.iter().filter(|variable| variable.definition.is_incremental) {
        omitted.remove(&format!("{INCREMENTAL_PREFIX}{}", variable.name));
    }
    container.delete_arrays(&Vec::from_iter(omitted.into_keys())).await.map(drop)
}

/// Removes the incremental arrays that a rollback has restored: those of the latest state that belong neither to an attempt
/// nor to the latest checkpoint, unless that is `deleted`.
pub(crate) async fn discard_restored_arrays(run: &Run, deleted: AttemptId) -> Result<()> {
    let container = run.get_container();
    let mut names = list_array_names(container, INCREMENTAL_PREFIX, &ReadPosition::Latest).await?;
    if names.is_empty() {
        return Ok(());
    }
    // An attempt's record precedes its arrays, and its checkpoint the removal of that record. Any later beginning finds these
    // arrays, and so raises the fence.
    let records = load_attempt_records(&open_run_object(container)).await?;
    let checkpoints = run.load_checkpoints().await?;
    let Some((&latest, snapshot)) = checkpoints.last_key_value() else { return Ok(()) };
    let is_open = |&AttemptRecord { attempt, status }: &AttemptRecord| {
        matches!(status, AttemptStatus::Open | AttemptStatus::OpenOverlapping) && !checkpoints.contains_key(&attempt)
    };
    if records.iter().any(is_open) {
        return Ok(());
    }
    if latest != deleted {
        match history::list_owned_arrays(&CheckpointReader::new(container, latest, snapshot.clone())).await {
            Err(Error::EpochReclaimed { .. }) => return Ok(()),
            owned_names => owned_names?.iter().for_each(|name| _ = names.remove(name)),
        }
    }
    let last_attempt = records.iter().map(|record| record.attempt).fold(latest, AttemptId::max);
    discard_arrays(container, last_attempt, &Vec::from_iter(names)).await
}

/// Removes the incremental arrays `names` from the latest state, if `attempt` is the last that has owned them.
pub(crate) async fn discard_arrays(container: &Container, attempt: AttemptId, names: &[String]) -> Result<()> {
    match container.with_fence_token(attempt.serial.saturating_add(1)).delete_arrays(names).await {
        // A later attempt raises the fence before it restores the arrays, which then belong to it.
        Ok(_) | Err(Error::Fenced { .. }) => Ok(()),
        Err(error) => Err(error),
    }
}
