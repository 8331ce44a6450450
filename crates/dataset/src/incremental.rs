//! The checkpoint that incremental variables continue from, and the arrays that carry them across attempts.
//!
//! A checkpoint's snapshot has the arrays of only those variables that it defines, so deleting the last checkpoint with
//! a variable frees it. The attempt's [`VariableHistory`] names the ancestor from which each array is restored.

mod acquisition;
mod ancestry;
mod creation;
pub(crate) mod history;
mod inheritance;
mod name_filter;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use epochstore_client::{Container, Error, ReadPosition, Result, Snapshot};
use serde::{Deserialize, Serialize};

pub(crate) use self::acquisition::acquire_arrays;
pub(crate) use self::creation::{create_recorded_array, verify_created_arrays};
pub(crate) use self::inheritance::InheritedVariables;
use crate::format::Manifest;
use crate::incremental::history::{SharedHistory, VariableHistory, load_parents};
use crate::names::{AttemptId, INCREMENTAL_PREFIX};
use crate::record::list_array_names;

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
    /// The job may have restarted from another checkpoint than the default base.
    AmbiguousBase,
    /// Allowed once the commits that were running at the beginning have ended. There are no arrays to inherit.
    AfterCommits,
}

/// What shows which checkpoint a job continues from.
#[derive(Clone, Default)]
pub(crate) struct Lineage {
    /// Of the job's checkpoints, the one that began last.
    committed: Option<AttemptId>,
    /// The checkpoints that the job has committed or continued from, deleted ones included, except those that it has
    /// bypassed by continuing from an older one.
    ancestors: Arc<BTreeSet<AttemptId>>,
    /// The latest of `ancestors` whose own ancestors may be missing there, usually another job's checkpoint.
    restart_base: Option<AttemptId>,
    /// The base of the last attempt that has chosen one, until the attempt commits.
    pending_base: Option<PendingBase>,
    /// Whether the base of `committed` was ambiguous, so that it passes on no arrays.
    is_ambiguous: bool,
    /// The checkpoints that the job has opened since then.
    opened: BTreeSet<AttemptId>,
    /// Those that it has opened since it last started a commit. The end of that commit does not forget them.
    opened_during_commit: BTreeSet<AttemptId>,
    /// The history of one of the job's checkpoints, which spares the next beginning from loading it.
    cached_history: Option<(AttemptId, SharedHistory)>,
}

#[derive(Clone, Copy)]
struct PendingBase {
    attempt: AttemptId,
    base: AttemptId,
    /// A lower bound of the steps of `base` and its ancestors, which cannot be loaded once `base` is deleted.
    lowest_step: i64,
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
        let reason = match self {
            Self::Allowed | Self::AfterCommits => return Ok(()),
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
        self.opened_during_commit.insert(checkpoint);
    }

    pub(crate) fn record_commit_start(&mut self) {
        self.opened_during_commit.clear();
    }

    /// `history` is that of `base`.
    pub(crate) fn record_base(&mut self, attempt: AttemptId, base: AttemptId, history: &VariableHistory) {
        self.pending_base = Some(PendingBase { attempt, base, lowest_step: history.get_lowest_step() });
    }

    /// `history` is that of `checkpoint`, or `None` if it lacks a predecessor.
    pub(crate) fn record_commit(
        &mut self,
        checkpoint: AttemptId,
        parents: &[AttemptId],
        access: IncrementalAccess,
        history: Option<&SharedHistory>,
    ) {
        self.opened = self.opened_during_commit.clone();
        let ancestors = Arc::make_mut(&mut self.ancestors);
        if let Some(PendingBase { attempt, base, .. }) =
            self.pending_base.take_if(|pending| pending.attempt <= checkpoint)
            && attempt == checkpoint
        {
            self.restart_base = if ancestors.insert(base) { Some(base) } else { self.restart_base.min(Some(base)) };
            ancestors.extract_if(base..checkpoint, |ancestor| *ancestor != base).for_each(drop);
        }
        // The base was uncertain, or an overlapping attempt chose it.
        if parents.iter().any(|parent| !ancestors.contains(parent)) {
            self.restart_base = self.restart_base.max(Some(checkpoint));
        }
        ancestors.insert(checkpoint);
        // Overlapping attempts commit in any order.
        if self.committed > Some(checkpoint) {
            return;
        }
        self.committed = Some(checkpoint);
        self.is_ambiguous = access == IncrementalAccess::AmbiguousBase;
        self.cached_history = history.map(|history| (checkpoint, history.clone()));
    }

    /// Returns the default base of `step`. If `access` asks for a named base, it adds those that the job has opened.
    pub(crate) fn list_possible_bases(
        &self,
        step: i64,
        checkpoints: &BTreeMap<AttemptId, Snapshot>,
        access: IncrementalAccess,
    ) -> Vec<AttemptId> {
        let (base, _) = self.choose_base(step, &Vec::from_iter(checkpoints.keys().copied()));
        self.opened.iter().copied().filter(|_| access == IncrementalAccess::AmbiguousBase).chain(base).collect()
    }

    /// Returns the history of `base`, which is empty if that is neither among `checkpoints` nor cached.
    pub(crate) async fn load_history(
        &self,
        container: &Container,
        checkpoints: &BTreeMap<AttemptId, Snapshot>,
        base: AttemptId,
    ) -> Result<VariableHistory> {
        match &self.cached_history {
            Some((checkpoint, history)) if *checkpoint == base => Ok(history.lock().clone()),
            _ if checkpoints.contains_key(&base) => Box::pin(VariableHistory::load(container, checkpoints, base)).await,
            _ => Ok(VariableHistory::default()),
        }
    }

    /// Returns the default base of `step` if it is certain, and the history that the attempt continues. An ambiguity
    /// restricts the access only if a possible base has incremental variables.
    pub(crate) async fn find_base(
        &self,
        container: &Container,
        step: i64,
        checkpoints: &BTreeMap<AttemptId, Snapshot>,
    ) -> Result<(Option<AttemptId>, VariableHistory, IncrementalAccess)> {
        let ids = Vec::from_iter(checkpoints.keys().copied());
        let (base, access) = self.choose_base(step, &ids);
        let current = if self.opened.is_empty() { BTreeSet::from_iter(self.committed) } else { self.opened.clone() };
        let is_current_deleted = current.iter().any(|checkpoint| checkpoint.step <= step)
            && !current.iter().any(|checkpoint| checkpoints.contains_key(checkpoint));
        let pending_base = self.pending_base.map(|pending| pending.base).filter(|_| self.opened.is_empty());
        let deleted_base = pending_base.filter(|&pending| pending.step < step && Some(pending) > base);
        let is_refused = is_current_deleted || deleted_base.is_some() || (self.is_ambiguous && base == self.committed);
        let pending_restart_base = pending_base.filter(|pending| !self.ancestors.contains(pending));
        // A job without a lineage either starts the run again, or continues from a lower step that has been deleted.
        let has_no_lineage = base.is_none() && current.is_empty() && pending_base.is_none();
        let may_continue_deleted = match ids.last().filter(|_| has_no_lineage) {
            Some(&latest) => self.load_history(container, checkpoints, latest).await?.may_have_step_below(step),
            None => false,
        };
        let mut history = VariableHistory::default();
        if access == IncrementalAccess::Allowed
            && !is_refused
            && !may_continue_deleted
            && !Box::pin(self.may_skip_ancestor(container, checkpoints, step, base, pending_restart_base)).await?
        {
            if let Some(base) = base {
                history = self.load_history(container, checkpoints, base).await?;
            }
            return Ok((base, history, access));
        }
        // A base that is only a guess must not reach later attempts through this one, but its variables' names must.
        let possible_bases = current.into_iter().chain(deleted_base).chain(base).chain(ids.last().copied());
        for possible_base in BTreeSet::from_iter(possible_bases.chain(pending_restart_base)) {
            history.add_possible_base(possible_base);
            match self.find_history_source(checkpoints, possible_base) {
                Some(source) => history.add_possible_ancestor(self.load_history(container, checkpoints, source).await?),
                None => history.add_unreadable_ancestor(possible_base),
            }
        }
        // The run's first step has no base to name, so its commit refuses a partial write instead.
        let may_be_first_step = base.is_none()
            && access == IncrementalAccess::Allowed
            && self.ancestors.iter().all(|ancestor| ancestor.step >= step)
            && (may_continue_deleted || !history.has_step_below(step));
        let is_ambiguous = is_refused || (history.has_incremental_variables() && !may_be_first_step);
        Ok((None, history, if is_ambiguous { IncrementalAccess::AmbiguousBase } else { IncrementalAccess::Allowed }))
    }

    /// Returns `checkpoint` or a descendant whose history can be loaded, and so names all variables of `checkpoint`.
    fn find_history_source(
        &self,
        checkpoints: &BTreeMap<AttemptId, Snapshot>,
        checkpoint: AttemptId,
    ) -> Option<AttemptId> {
        let descendant = self.committed.filter(|_| self.ancestors.contains(&checkpoint));
        let cached = self.cached_history.as_ref().map(|(cached, _)| *cached);
        [checkpoint]
            .into_iter()
            .chain(descendant)
            .find(|source| checkpoints.contains_key(source) || Some(*source) == cached)
    }

    /// Returns whether the job's own base of `step` may not be `base`, because it is deleted or `base` is no ancestor.
    /// `pending_restart_base` is the base of an uncommitted attempt, if it is not among `ancestors`.
    async fn may_skip_ancestor(
        &self,
        container: &Container,
        checkpoints: &BTreeMap<AttemptId, Snapshot>,
        step: i64,
        base: Option<AttemptId>,
        pending_restart_base: Option<AttemptId>,
    ) -> Result<bool> {
        if !self.opened.is_empty() {
            return Ok(false);
        }
        let is_possible_base = |ancestor: &AttemptId| ancestor.step < step || Some(*ancestor) == base;
        if self.ancestors.iter().copied().rfind(is_possible_base) > base {
            return Ok(true);
        }
        // All ancestors that the job does not know are those of a restart base.
        let mut unvisited_ancestors = BTreeSet::new();
        let pending_origin =
            pending_restart_base.filter(|_| self.pending_base.is_some_and(|pending| pending.lowest_step < step));
        let origins = [self.restart_base.zip(self.committed), pending_origin.zip(pending_origin)];
        for (origin, descendant) in origins.into_iter().flatten().filter(|(origin, _)| Some(*origin) > base) {
            if self.find_history_source(checkpoints, descendant).is_none()
                || self.load_history(container, checkpoints, descendant).await?.may_have_step_below(step)
            {
                unvisited_ancestors.insert(origin);
            }
        }
        let (mut has_uncertain_parent, mut has_reached_root) = (false, false);
        while let Some(ancestor) = unvisited_ancestors.pop_last().filter(|ancestor| Some(*ancestor) >= base) {
            if is_possible_base(&ancestor) {
                // The remaining ancestors are older than `base`, so their paths bypass it.
                let has_other_path = has_reached_root || !unvisited_ancestors.is_empty();
                if Some(ancestor) == base && has_uncertain_parent && has_other_path {
                    unvisited_ancestors.insert(ancestor);
                    return self.may_have_incremental_variables(container, checkpoints, unvisited_ancestors).await;
                }
                return Ok(Some(ancestor) != base);
            }
            let Some(parents) = load_parents(container, checkpoints, ancestor).await? else { return Ok(true) };
            has_uncertain_parent |= parents.is_uncertain;
            has_reached_root |= parents.attempts.is_empty();
            unvisited_ancestors.extend(parents.attempts);
        }
        Ok(base != pending_restart_base && base.is_some_and(|base| self.may_have_bypassed(base)))
    }

    /// Returns whether one of `possible_bases` is deleted, or has an incremental variable in its history.
    async fn may_have_incremental_variables(
        &self,
        container: &Container,
        checkpoints: &BTreeMap<AttemptId, Snapshot>,
        possible_bases: BTreeSet<AttemptId>,
    ) -> Result<bool> {
        for base in possible_bases {
            if !checkpoints.contains_key(&base)
                || self.load_history(container, checkpoints, base).await?.has_incremental_variables()
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns whether the job's last confirmed commit is newer than `checkpoint`, and not known to descend from it.
    /// A checkpoint that is newer than that commit is from a commit of the job that reported an unknown outcome.
    fn may_have_bypassed(&self, checkpoint: AttemptId) -> bool {
        // Entries below `restart_base` may be from a branch that the job has left.
        let is_ancestor = self.ancestors.contains(&checkpoint) && Some(checkpoint) >= self.restart_base;
        Some(checkpoint) < self.committed && !is_ancestor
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
            (Some(base), _) if is_current(base) && self.opened.len() <= 1 => true,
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

/// Removes the incremental arrays `names` from the latest state, if `attempt` is the last that has owned them.
pub(crate) async fn discard_arrays(container: &Container, attempt: AttemptId, names: &[String]) -> Result<()> {
    match container.with_fence_token(attempt.serial.saturating_add(1)).delete_arrays(names).await {
        // A later attempt raises the fence before it restores the arrays, which then belong to it.
        Ok(_) | Err(Error::Fenced { .. }) => Ok(()),
        Err(error) => Err(error),
    }
}

#[cfg(test)]
mod tests {
    use super::IncrementalAccess::{Allowed, AmbiguousBase};
    use super::*;

    #[test]
    fn commit_with_an_unknown_outcome_is_bypassed_only_by_a_later_commit() {
        let [first, unconfirmed, third] = [1, 2, 3].map(|step| AttemptId { serial: step as u64, step });
        let mut lineage = Lineage::default();
        lineage.record_commit(first, &[], Allowed, None);
        lineage.record_base(unconfirmed, first, &VariableHistory::default());
        lineage.record_commit_start();
        assert!(!lineage.may_have_bypassed(unconfirmed));
        lineage.record_base(third, first, &VariableHistory::default());
        lineage.record_commit(third, &[first], Allowed, None);
        assert!(lineage.may_have_bypassed(unconfirmed));
    }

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
                opened: opened.map(build_id).into_iter().collect(),
                ..Lineage::default()
            };
            assert_eq!(
                lineage.choose_base(step, &[10, 20, 30].map(build_id)),
                (expected_base.map(build_id), expected_access),
                "committed={committed:?} opened={opened:?} step={step}"
            );
        }
    }
}
