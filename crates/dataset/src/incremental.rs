//! The checkpoint that incremental variables continue from, and the arrays that carry them across attempts.
//!
//! A checkpoint's snapshot has the arrays of only those variables that it defines, so deleting the last checkpoint with
//! a variable frees it. For each variable that it omits, it records the ancestor from which a later attempt restores it.

use std::collections::{BTreeMap, BTreeSet};

use epochstore_client::{Container, Error, ReadPosition, Result, Snapshot};
use serde::{Deserialize, Serialize};

use crate::attempt_record::{AttemptStatus, load_status};
use crate::format::Manifest;
use crate::names::{AttemptId, INCREMENTAL_PREFIX};
use crate::record::{decode_record, encode_record, list_array_names, open_run_object};

/// Holds the [`ArraySources`] of the incremental variables that a checkpoint inherited and did not define.
const OMITTED_AKEY: &[u8] = b"omitted_incremental";

/// Replaces the serial number of a source that has been deleted.
pub(crate) const DELETED_SERIAL: u64 = 0;

/// For each incremental array's name, the checkpoint that has its contents.
pub(crate) type ArraySources = BTreeMap<String, AttemptId>;

/// Whether an attempt may define incremental variables.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum IncrementalAccess {
    Allowed,
    /// Another attempt was open at the beginning, and owns the arrays.
    Overlapping,
    /// The job may have restarted from another checkpoint than the default base.
    AmbiguousBase,
}

/// What shows which checkpoint a job continues from.
#[derive(Clone, Default)]
pub(crate) struct Lineage {
    /// The job's last checkpoint.
    committed: Option<AttemptId>,
    /// Whether the base of that checkpoint was ambiguous, so that it passes on no arrays.
    is_ambiguous: bool,
    /// The checkpoints that the job has opened since then.
    opened: BTreeSet<AttemptId>,
}

impl IncrementalAccess {
    /// Returns whether the attempt owns the incremental arrays.
    pub(crate) fn is_exclusive(self) -> bool {
        self != Self::Overlapping
    }

    pub(crate) fn check_definition(self, name: &str, step: i64) -> Result<()> {
        let reason = match self {
            Self::Allowed => return Ok(()),
            Self::Overlapping => "began while another checkpoint was open",
            Self::AmbiguousBase => {
                "may not continue from the checkpoint that the job last opened or committed; begin it with the intended \
                 one as its base"
            }
        };
        Err(Error::InvalidArgument(format!("variable {name:?} is incremental, but step {step} {reason}")))
    }
}

impl Lineage {
    pub(crate) fn record_open(&mut self, checkpoint: AttemptId) {
        self.opened.insert(checkpoint);
    }

    pub(crate) fn record_commit(&mut self, checkpoint: AttemptId, access: IncrementalAccess) {
        *self = Self {
            committed: Some(checkpoint),
            is_ambiguous: access == IncrementalAccess::AmbiguousBase,
            opened: BTreeSet::new(),
        };
    }

    /// Returns the default base of `step`. An ambiguity counts only if a possible base has incremental variables.
    pub(crate) async fn find_base(
        &self,
        container: &Container,
        step: i64,
        checkpoints: &BTreeMap<AttemptId, Snapshot>,
    ) -> Result<(Option<AttemptId>, IncrementalAccess)> {
        let ids = Vec::from_iter(checkpoints.keys().copied());
        let (base, access) = self.choose_base(step, &ids);
        if self.is_ambiguous && base == self.committed {
            return Ok((base, IncrementalAccess::AmbiguousBase));
        }
        let mut current =
            if self.opened.is_empty() { BTreeSet::from_iter(self.committed) } else { self.opened.clone() };
        current.retain(|checkpoint| checkpoint.step < step || checkpoints.contains_key(checkpoint));
        if !current.is_empty() && !current.iter().any(|checkpoint| checkpoints.contains_key(checkpoint)) {
            // The checkpoint that the job continues from has been deleted.
            return Ok((base, IncrementalAccess::AmbiguousBase));
        }
        if access == IncrementalAccess::AmbiguousBase {
            for (id, snapshot) in checkpoints {
                let is_possible = base == Some(*id) || ids.last() == Some(id) || self.opened.contains(id);
                if is_possible && !load_sources(container, *id, &ReadPosition::Epoch(snapshot.epoch)).await?.is_empty()
                {
                    return Ok((base, access));
                }
            }
        }
        Ok((base, IncrementalAccess::Allowed))
    }

    /// Returns the default base of `step` among `checkpoints`, which ascend: the latest with a lower step, or the one of
    /// the same step that the job has just opened or committed.
    fn choose_base(&self, step: i64, checkpoints: &[AttemptId]) -> (Option<AttemptId>, IncrementalAccess) {
        let (has_opened, has_committed) = (!self.opened.is_empty(), self.committed.is_some());
        let is_current = |checkpoint| {
            if has_opened { self.opened.contains(&checkpoint) } else { self.committed == Some(checkpoint) }
        };
        let base = checkpoints.iter().copied().rfind(|&old| old.step < step || (old.step == step && is_current(old)));
        let is_certain = match (base, checkpoints.last()) {
            (Some(base), _) if is_current(base) => true,
            // The job may have restarted from one of the other checkpoints that it has opened.
            _ if has_opened => false,
            // The run advances.
            (Some(base), Some(&latest)) if base == latest => true,
            // The run goes back, and only a job that repeats its own steps is known to have passed the base.
            (Some(_), _) => has_committed,
            // The run starts again, unless it repeats its latest step.
            (None, latest) => latest.is_none_or(|latest| latest.step != step),
        };
        (base, if is_certain { IncrementalAccess::Allowed } else { IncrementalAccess::AmbiguousBase })
    }
}

/// Makes the incremental arrays equal to those that `base` has or inherits from one of `checkpoints`, and removes all
/// others. With `is_base_current`, those that exist are known to equal `base` already.
pub(crate) async fn restore_arrays(
    container: &Container,
    checkpoints: &BTreeMap<AttemptId, Snapshot>,
    base: Option<AttemptId>,
    is_base_current: bool,
) -> Result<ArraySources> {
    let mut sources = match base {
        Some(base) => load_sources(container, base, &ReadPosition::Epoch(checkpoints[&base].epoch)).await?,
        None => ArraySources::new(),
    };
    sources
        .values_mut()
        .filter(|source| !checkpoints.contains_key(source))
        .for_each(|source| source.serial = DELETED_SERIAL);
    let is_restored = |name: &String| sources.get(name).is_some_and(|source| source.serial != DELETED_SERIAL);
    let existing_names = list_array_names(container, INCREMENTAL_PREFIX, &ReadPosition::Latest).await?;
    let mut names_by_source = BTreeMap::<_, Vec<_>>::new();
    for (name, source) in
        sources.iter().filter(|(name, _)| is_restored(name) && !(is_base_current && existing_names.contains(*name)))
    {
        names_by_source.entry(source).or_default().push(name.clone());
    }
    for (source, names) in names_by_source {
        container.roll_back_arrays(&checkpoints[source].name, &names).await?;
    }
    let other_names: Vec<_> = existing_names.into_iter().filter(|name| !is_restored(name)).collect();
    container.delete_arrays(&other_names).await?;
    Ok(sources)
}

/// Removes those arrays of `sources` whose variables `attempt` has not defined, and records where they remain.
pub(crate) async fn remove_omitted_arrays(
    container: &Container,
    attempt: AttemptId,
    manifest: &Manifest,
    sources: &ArraySources,
) -> Result<()> {
    let (mut omitted, mut removed_names) = (sources.clone(), Vec::new());
    for variable in &manifest.variables {
        // A variable that is no longer incremental ends the history of its name.
        let source = omitted.remove_entry(&format!("{INCREMENTAL_PREFIX}{}", variable.name));
        removed_names.extend(source.filter(|_| !variable.definition.is_incremental).map(|(name, _)| name));
    }
    if !omitted.is_empty() {
        let dkey = attempt.format_values_dkey();
        open_run_object(container).put(dkey.as_bytes(), OMITTED_AKEY, encode_record(&omitted)).await?;
    }
    removed_names.extend(omitted.into_keys());
    container.delete_arrays(&removed_names).await.map(drop)
}

/// Frees what the failed `attempt` wrote to the incremental arrays, by removing them from the latest state.
pub(crate) async fn discard_arrays(container: &Container, attempt: AttemptId) -> Result<()> {
    let names = Vec::from_iter(list_array_names(container, INCREMENTAL_PREFIX, &ReadPosition::Latest).await?);
    match container.with_fence_token(attempt.serial.saturating_add(1)).delete_arrays(&names).await {
        // A later attempt raises the fence before it restores the arrays, which then belong to it.
        Ok(_) | Err(Error::Fenced { .. }) => Ok(()),
        Err(error) => Err(error),
    }
}

async fn load_sources(container: &Container, base: AttemptId, position: &ReadPosition) -> Result<ArraySources> {
    let (object, dkey) = (open_run_object(container), base.format_values_dkey());
    let (status, omitted, names) = tokio::try_join!(
        load_status(&object, base, position),
        object.get(dkey.as_bytes(), OMITTED_AKEY, position),
        list_array_names(container, INCREMENTAL_PREFIX, position),
    )?;
    let mut sources = omitted.value.map_or(Ok(ArraySources::new()), |stored| decode_record(&stored.value))?;
    if status == Some(AttemptStatus::Open) {
        sources.extend(names.into_iter().map(|name| (name, base)));
    }
    Ok(sources)
}

#[cfg(test)]
mod tests {
    use super::IncrementalAccess::{Allowed, AmbiguousBase};
    use super::*;

    #[test]
    fn default_base_is_never_a_later_step_and_is_refused_if_ambiguous() {
        let build_id = |step: i64| AttemptId { serial: step as u64, step };
        for (committed, opened, step, expected_base, expected_access) in [
            (None, None, 40, Some(30), Allowed),
            (None, Some(30), 40, Some(30), Allowed),
            (None, Some(10), 20, Some(10), Allowed),
            (None, Some(20), 20, Some(20), Allowed),
            (None, None, 0, None, Allowed),
            (Some(30), None, 30, Some(30), Allowed),
            (Some(30), None, 20, Some(10), Allowed),
            (Some(30), Some(10), 40, Some(30), AmbiguousBase),
            (None, Some(30), 1, None, AmbiguousBase),
            (None, Some(10), 25, Some(20), AmbiguousBase),
            (None, Some(10), 40, Some(30), AmbiguousBase),
            (None, None, 30, Some(20), AmbiguousBase),
            (Some(30), Some(10), 25, Some(20), AmbiguousBase),
        ] {
            let lineage = Lineage {
                committed: committed.map(build_id),
                is_ambiguous: false,
                opened: opened.map(build_id).into_iter().collect(),
            };
            assert_eq!(
                lineage.choose_base(step, &[10, 20, 30].map(build_id)),
                (expected_base.map(build_id), expected_access),
                "committed={committed:?} opened={opened:?} step={step}"
            );
        }
    }
}
