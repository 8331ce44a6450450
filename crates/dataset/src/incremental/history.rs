//! The last ancestor of an attempt that has each variable, so that an incremental variable continues or is refused.
//!
//! A checkpoint's history is its own variables, plus a stored record of those that it omits.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use epochstore_client::{Container, Error, Result, Snapshot};
use serde::{Deserialize, Serialize};

use super::ancestry::{ANCESTRY_AKEY, Ancestry, POSSIBLE_BASES_AKEY};
use super::name_filter::NameFilter;
use crate::CheckpointReader;
use crate::attempt_record::{AttemptStatus, load_attempt_records, load_status};
use crate::format::{Manifest, compress_record, decompress_record};
use crate::names::{AttemptId, INCREMENTAL_PREFIX};
use crate::record::{decode_record, encode_record, list_array_names, open_run_object};

/// Holds the [`OmittedRecord`], among the attempt's values in the run's object.
const OMITTED_AKEY: &[u8] = b"omitted";
/// Holds the [`UnknownSources`], since disk format 5.
const UNKNOWN_SOURCES_AKEY: &[u8] = b"unknown_sources";
/// Up to disk format 3, this holds the source of each omitted incremental array, with serial number 0 if it is deleted.
const LEGACY_OMITTED_AKEY: &[u8] = b"omitted_incremental";
/// Of the omitted variables that were not incremental, this many of the latest stay in the history. It bounds the work of
/// a run that uses new names in every checkpoint.
const OMITTED_COUNT_MAX: usize = 16_384;

/// Attempts that begin before their predecessor has ended share its history, and so learn of its commit.
pub(crate) type SharedHistory = Arc<parking_lot::Mutex<VariableHistory>>;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct VariableHistory {
    sources: BTreeMap<Arc<str>, Source>,
    /// The step of an ancestor whose variables are unknown, because it was deleted, or had lost its manifest or its predecessor.
    unreadable_step: Option<i64>,
    #[serde(skip)]
    unknown_sources: UnknownSources,
    #[serde(skip)]
    ancestry: Ancestry,
    /// The candidates for the parent, if that is uncertain.
    #[serde(skip)]
    possible_bases: Vec<AttemptId>,
}

/// What may have a variable that [`VariableHistory::sources`] lacks.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct UnknownSources {
    /// The names that exceeded [`OMITTED_COUNT_MAX`].
    removed_names: NameFilter,
    /// The serial numbers of older attempts that could commit without adding their variables to the history.
    predecessor_serials: BTreeSet<u64>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Source {
    attempt: AttemptId,
    kind: SourceKind,
}

/// Only [`Self::Array`] can be continued.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum SourceKind {
    Array,
    NotIncremental,
    Deleted,
    /// An array of a checkpoint that may or may not be an ancestor.
    Ambiguous,
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct OmittedRecord {
    history: VariableHistory,
    /// Whether the history may lack the variables of an older attempt that was open at the same time.
    lacks_predecessor: bool,
}

/// The possible parents of a checkpoint.
pub(super) struct Parents {
    pub(super) attempts: Vec<AttemptId>,
    /// Whether the base was uncertain. Otherwise `attempts` has only the base and overlapping predecessors.
    pub(super) is_uncertain: bool,
}

impl VariableHistory {
    /// Loads the history of `base`, which is one of `checkpoints`.
    pub(crate) async fn load(
        container: &Container,
        checkpoints: &BTreeMap<AttemptId, Snapshot>,
        base: AttemptId,
    ) -> Result<Self> {
        let mut history = Self::default();
        for (&attempt, snapshot) in checkpoints.range(..=base).rev() {
            let mut record = load_checkpoint(&CheckpointReader::new(container, attempt, snapshot.clone())).await?;
            let serials = std::mem::take(&mut record.history.unknown_sources.predecessor_serials);
            if record.lacks_predecessor && has_deleted_predecessor(container, checkpoints, attempt, serials).await? {
                record.history.unreadable_step = Some(attempt.step);
            }
            if attempt == base {
                history = record.history;
            } else {
                history.add_possible_ancestor(record.history);
            }
            if !record.lacks_predecessor {
                break;
            }
        }
        // The record of `base` names a newer parent if an overlapping successor committed first.
        history.ancestry.parent = Some(base);
        Ok(history)
    }

    /// Records that the attempts with `serials` may commit without adding their variables.
    pub(crate) fn add_predecessors(&mut self, serials: &[u64]) {
        self.unknown_sources.predecessor_serials.extend(serials);
    }

    /// Returns whether any variable was incremental when it was last stored.
    pub(crate) fn has_incremental_variables(&self) -> bool {
        self.sources.values().any(|source| source.kind != SourceKind::NotIncremental)
    }

    /// Returns a lower bound of the ancestors' steps.
    pub(crate) fn get_lowest_step(&self) -> i64 {
        if self.unreadable_step.is_some() { Ancestry::UNKNOWN.lowest_step } else { self.ancestry.lowest_step }
    }

    /// Returns whether an ancestor may have a lower step than `step`.
    pub(crate) fn may_have_step_below(&self, step: i64) -> bool {
        self.get_lowest_step() < step
    }

    /// Returns whether an ancestor is known to have a lower step than `step`.
    pub(crate) fn has_step_below(&self, step: i64) -> bool {
        self.ancestry.lowest_step != Ancestry::UNKNOWN.lowest_step && self.ancestry.lowest_step < step
    }

    /// Returns the parent of the next checkpoint, or all possible ones if it is uncertain.
    pub(crate) fn list_parents(&self) -> Vec<AttemptId> {
        self.ancestry.parent.map_or_else(|| self.possible_bases.clone(), |parent| vec![parent])
    }

    pub(crate) fn add_possible_base(&mut self, base: AttemptId) {
        self.possible_bases.push(base);
    }

    /// Returns the name of each array that can be continued, with the checkpoint that has its contents.
    pub(crate) fn list_arrays(&self) -> BTreeMap<String, AttemptId> {
        let arrays = self.sources.iter().filter(|(_, source)| source.kind == SourceKind::Array);
        arrays.map(|(name, source)| (format!("{INCREMENTAL_PREFIX}{name}"), source.attempt)).collect()
    }

    /// Returns why `name`, an incremental variable whose array was not inherited, lacks earlier values. `None` means that
    /// no ancestor had any.
    pub(crate) fn describe_loss(&self, name: &str) -> Option<String> {
        let Some(Source { attempt, kind }) = self.sources.get(name) else {
            if self.unknown_sources.removed_names.may_contain_name(name) {
                return Some("an earlier step, from which it may continue, did not store it as incremental".into());
            }
            return self.unreadable_step.map(|step| {
                format!("step {step}, from which it may continue, was deleted, was unreadable or overlapped a deleted checkpoint")
            });
        };
        let cause = match kind {
            SourceKind::Array => "was still being committed, or its array was deleted during this attempt",
            SourceKind::NotIncremental => "did not store it as incremental",
            SourceKind::Deleted => "has been deleted",
            SourceKind::Ambiguous => "is not known to be an ancestor unless it is named as the base",
        };
        Some(format!("step {}, from which it would continue, {cause}", attempt.step))
    }

    /// Adds the variables of a checkpoint that the job may have continued from. None of them can be continued.
    pub(crate) fn add_possible_ancestor(&mut self, other: Self) {
        self.unreadable_step = self.unreadable_step.or(other.unreadable_step);
        self.ancestry.lowest_step = self.ancestry.lowest_step.min(other.ancestry.lowest_step);
        self.unknown_sources.removed_names.merge_filter(&other.unknown_sources.removed_names);
        for (name, mut source) in other.sources {
            if source.kind == SourceKind::Array {
                source.kind = SourceKind::Ambiguous;
            }
            if self.sources.get(&name).is_none_or(|existing| existing.attempt < source.attempt) {
                self.sources.insert(name, source);
            }
        }
    }

    /// Records that the job may have continued from `ancestor`, whose variables are unknown.
    pub(crate) fn add_unreadable_ancestor(&mut self, ancestor: AttemptId) {
        self.unreadable_step = Some(ancestor.step);
    }

    /// Marks the arrays whose sources are not among `checkpoints`.
    pub(crate) fn mark_deleted_arrays(&mut self, checkpoints: &BTreeMap<AttemptId, Snapshot>) {
        for source in self.sources.values_mut() {
            if source.kind == SourceKind::Array && !checkpoints.contains_key(&source.attempt) {
                source.kind = SourceKind::Deleted;
            }
        }
    }

    /// Makes the committed `attempt` the source of its variables.
    pub(crate) fn add_checkpoint(&mut self, attempt: AttemptId, manifest: &Manifest) {
        self.ancestry.add_checkpoint(attempt);
        for variable in &manifest.variables {
            self.add_variable(variable.name.clone(), attempt, variable.definition.is_incremental);
        }
        self.remove_oldest(manifest.variables.len() + OMITTED_COUNT_MAX);
    }

    /// Returns what a checkpoint with `manifest` must store of this history, while the older attempts with
    /// `open_serials` can still commit.
    pub(crate) fn build_record(&self, manifest: &Manifest, open_serials: &[u64]) -> OmittedRecord {
        let mut history = self.clone();
        for variable in &manifest.variables {
            history.sources.remove(&variable.name);
        }
        history.add_predecessors(open_serials);
        let lacks_predecessor = !history.unknown_sources.predecessor_serials.is_empty();
        OmittedRecord { lacks_predecessor, history }
    }

    fn add_variable(&mut self, name: Arc<str>, attempt: AttemptId, is_incremental: bool) {
        let kind = if is_incremental { SourceKind::Array } else { SourceKind::NotIncremental };
        let source = self.sources.entry(name).or_insert(Source { attempt, kind });
        // Overlapping attempts commit in any order.
        if source.attempt <= attempt {
            *source = Source { attempt, kind };
        }
    }

    /// Keeps the latest `count_max` of the variables that are not incremental.
    fn remove_oldest(&mut self, count_max: usize) {
        if self.sources.len() > count_max {
            let removable = self.sources.iter().filter(|(_, source)| source.kind == SourceKind::NotIncremental);
            let mut removable = Vec::from_iter(removable.map(|(name, source)| (source.attempt, name.clone())));
            removable.sort_unstable();
            for (_, name) in removable.iter().rev().skip(count_max) {
                self.sources.remove(name);
                self.unknown_sources.removed_names.insert_name(name);
            }
        }
    }
}

impl OmittedRecord {
    /// Stores the ancestry, and the other fields unless their absence means the same.
    pub(crate) async fn store(mut self, container: &Container, attempt: AttemptId) -> Result<()> {
        let (object, dkey, mut batch) =
            (open_run_object(container), attempt.format_values_dkey(), container.begin_batch());
        let ancestry = std::mem::take(&mut self.history.ancestry);
        batch.put_value(&object, dkey.as_bytes(), ANCESTRY_AKEY, encode_record(&ancestry))?;
        let possible_bases = std::mem::take(&mut self.history.possible_bases);
        if ancestry.parent.is_none() && !possible_bases.is_empty() {
            batch.put_value(&object, dkey.as_bytes(), POSSIBLE_BASES_AKEY, compress_record(&possible_bases))?;
        }
        if self != Self::default() {
            batch.put_value(&object, dkey.as_bytes(), OMITTED_AKEY, compress_record(&self))?;
            batch.put_value(
                &object,
                dkey.as_bytes(),
                UNKNOWN_SOURCES_AKEY,
                compress_record(&self.history.unknown_sources),
            )?;
        }
        batch.commit().await.map(drop)
    }
}

/// Returns the possible parents of `attempt`, which are older. `None` means that they are unknown, because a checkpoint
/// that records them is deleted, is damaged or precedes disk format 5.
pub(super) async fn load_parents(
    container: &Container,
    checkpoints: &BTreeMap<AttemptId, Snapshot>,
    attempt: AttemptId,
) -> Result<Option<Parents>> {
    let (mut parents, mut source) = (Vec::new(), attempt);
    // The bound ends a cycle of invalid records.
    for _ in 0..checkpoints.len() {
        let Some(snapshot) = checkpoints.get(&source) else { break };
        let history = match load_record(&CheckpointReader::new(container, source, snapshot.clone())).await {
            Err(Error::DataUnreadable(_) | Error::Corrupt(_)) => break,
            result => result?.history,
        };
        let (stored_parents, serials) = (history.list_parents(), &history.unknown_sources.predecessor_serials);
        if (stored_parents.is_empty() && history.may_have_step_below(i64::MAX))
            || (!serials.is_empty() && has_deleted_predecessor(container, checkpoints, source, serials.clone()).await?)
        {
            break;
        }
        parents.extend(serials.iter().filter_map(|serial| checkpoints.keys().find(|listed| listed.serial == *serial)));
        match history.ancestry.parent {
            // An overlapping successor committed first, and recorded the ancestors that both have.
            Some(successor) if successor > attempt => source = successor,
            _ => {
                let attempts = parents.into_iter().chain(stored_parents).filter(|parent| *parent < attempt).collect();
                let is_uncertain = history.ancestry.parent.is_none() && !history.possible_bases.is_empty();
                return Ok(Some(Parents { attempts, is_uncertain }));
            }
        }
    }
    Ok(None)
}

/// Returns whether one of the predecessors of `attempt`, which have `serials`, may have committed and been deleted.
async fn has_deleted_predecessor(
    container: &Container,
    checkpoints: &BTreeMap<AttemptId, Snapshot>,
    attempt: AttemptId,
    mut serials: BTreeSet<u64>,
) -> Result<bool> {
    // Disk format 4 does not store them.
    if serials.is_empty() {
        return Ok(checkpoints.range(..attempt).next().is_none());
    }
    let records = load_attempt_records(&open_run_object(container)).await?;
    let incomplete = records.iter().filter(|record| record.status != AttemptStatus::Unlisted);
    for listed in incomplete.map(|record| &record.attempt).chain(checkpoints.keys()) {
        serials.remove(&listed.serial);
    }
    Ok(!serials.is_empty())
}

/// Lists the incremental arrays in the snapshot of `checkpoint`, unless they belong to an older attempt.
pub(crate) async fn list_owned_arrays(checkpoint: &CheckpointReader) -> Result<Vec<String>> {
    let (object, position) = (open_run_object(&checkpoint.container), checkpoint.get_position());
    let (status, names) = tokio::try_join!(
        load_status(&object, checkpoint.attempt, &position),
        list_array_names(&checkpoint.container, INCREMENTAL_PREFIX, &position),
    )?;
    Ok(if status == Some(AttemptStatus::Open) { Vec::from_iter(names) } else { Vec::new() })
}

/// Returns the record of `checkpoint`, with its own variables added.
async fn load_checkpoint(checkpoint: &CheckpointReader) -> Result<OmittedRecord> {
    let (record, definitions, arrays) =
        tokio::join!(load_record(checkpoint), checkpoint.list_definitions(), list_owned_arrays(checkpoint));
    let (mut record, definitions, is_damaged) = match record.and_then(|record| Ok((record, definitions?, false))) {
        // A damaged checkpoint must not keep the job from writing the next one.
        Err(Error::DataUnreadable(_) | Error::Corrupt(_)) => {
            let history = VariableHistory { unreadable_step: Some(checkpoint.get_step()), ..Default::default() };
            (OmittedRecord { history, lacks_predecessor: false }, Vec::new(), true)
        }
        result => result?,
    };
    record.history.ancestry.add_checkpoint(checkpoint.attempt);
    // A manifest names all variables. Any other array is from a refused definition, or from an ended attempt.
    let has_manifest = !is_damaged && checkpoint.load_manifest().await?.is_some();
    for array_name in arrays?.into_iter().filter(|_| !has_manifest) {
        // A definition that was refused may have left an empty array, which must not replace a known source.
        let source = Source { attempt: checkpoint.attempt, kind: SourceKind::Array };
        record.history.sources.entry(array_name[INCREMENTAL_PREFIX.len()..].into()).or_insert(source);
    }
    for (name, definition) in definitions {
        record.history.add_variable(name, checkpoint.attempt, definition.is_incremental);
    }
    Ok(record)
}

async fn load_record(checkpoint: &CheckpointReader) -> Result<OmittedRecord> {
    let (object, dkey) = (open_run_object(&checkpoint.container), checkpoint.attempt.format_values_dkey());
    let keys = [OMITTED_AKEY, LEGACY_OMITTED_AKEY, UNKNOWN_SOURCES_AKEY, POSSIBLE_BASES_AKEY, ANCESTRY_AKEY]
        .map(|akey| (dkey.as_bytes(), akey));
    let values = object.get_many(&keys, &checkpoint.get_position()).await?.value;
    let mut record = match &values[..] {
        [Some(stored), _, unknown_sources, ..] => {
            let mut record: OmittedRecord = decompress_record(&stored.value)?;
            if let Some(stored) = unknown_sources {
                record.history.unknown_sources = decompress_record(&stored.value)?;
            }
            record
        }
        [_, Some(legacy), ..] => decode_legacy_record(&legacy.value)?,
        _ => OmittedRecord::default(),
    };
    record.history.ancestry = match &values[..] {
        [.., Some(stored)] => decode_record(&stored.value)?,
        _ => Ancestry::UNKNOWN,
    };
    if let [.., Some(stored), _] = &values[..] {
        record.history.possible_bases = decompress_record(&stored.value)?;
    }
    Ok(record)
}

fn decode_legacy_record(bytes: &[u8]) -> Result<OmittedRecord> {
    let mut record = OmittedRecord::default();
    for (array_name, source) in decode_record::<BTreeMap<String, AttemptId>>(bytes)? {
        let name = array_name.strip_prefix(INCREMENTAL_PREFIX).unwrap_or(&array_name);
        record.history.add_variable(name.into(), source, true);
    }
    Ok(record)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn record_of_disk_format_3_has_existing_and_deleted_sources() {
        let stored = b"\x01\x02\x0dincremental/a\x07\x02\x0dincremental/b\x00\x04";
        let (mut history, source) = (decode_legacy_record(stored).unwrap().history, AttemptId { serial: 7, step: 1 });
        let snapshot = Snapshot { name: String::new(), epoch: epochstore_client::Epoch(8), expiry_time: None };
        history.mark_deleted_arrays(&[(source, snapshot)].into());
        assert_eq!(history.list_arrays(), [("incremental/a".into(), source)].into());
        assert_eq!(history.describe_loss("b").unwrap(), "step 2, from which it would continue, has been deleted");
    }

    #[test]
    fn only_the_oldest_variables_that_are_not_incremental_are_removed() {
        let mut history = VariableHistory::default();
        for (serial, name) in (0..).zip(["total", "c", "a", "b"]) {
            history.add_variable(name.into(), AttemptId { serial, step: 0 }, name == "total");
        }
        history.remove_oldest(2);
        assert!(history.sources.keys().map(|name| &**name).eq(["a", "b", "total"]));
        let mut descendant = VariableHistory::default();
        descendant.add_possible_ancestor(history);
        assert!(descendant.describe_loss("c").is_some());
        assert_eq!(descendant.describe_loss("new"), None);
    }
}
