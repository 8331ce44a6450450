//! The last ancestor of an attempt that has each variable, so that an incremental variable continues or is refused.
//!
//! A checkpoint's history is its own variables, plus a stored record of those that it omits.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use epochstore_client::{Container, Error, Result, Snapshot};
use serde::{Deserialize, Serialize};

use super::name_filter::NameFilter;
use crate::CheckpointReader;
use crate::attempt_record::{AttemptStatus, load_attempt_records, load_status};
use crate::format::{Manifest, compress_record, decompress_record};
use crate::lifecycle::UnknownBase;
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
    /// The step of a checkpoint before which the variables are unknown, because its base was unknown, or it had lost its
    /// manifest or its predecessor.
    unknown_step: Option<i64>,
    #[serde(skip)]
    unknown_sources: UnknownSources,
    /// Set until the attempt whose base is unknown has committed.
    #[serde(skip)]
    unknown_base: Option<UnknownBase>,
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

impl VariableHistory {
    /// Returns the history of an attempt at `step` whose base is unknown.
    pub(crate) fn new_unknown(step: i64, cause: UnknownBase) -> Self {
        Self { unknown_step: Some(step), unknown_base: Some(cause), ..Self::default() }
    }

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
                record.history.unknown_step = Some(attempt.step);
            }
            if attempt == base {
                history = record.history;
            } else {
                history.add_overlapping_history(record.history);
            }
            if !record.lacks_predecessor {
                break;
            }
        }
        Ok(history)
    }

    /// Records that the attempts with `serials` may commit without adding their variables.
    pub(crate) fn add_predecessors(&mut self, serials: &[u64]) {
        self.unknown_sources.predecessor_serials.extend(serials);
    }

    /// Returns the name of each array that can be continued, with the checkpoint that has its contents.
    pub(crate) fn list_arrays(&self) -> BTreeMap<String, AttemptId> {
        let arrays = self.sources.iter().filter(|(_, source)| source.kind == SourceKind::Array);
        arrays.map(|(name, source)| (format!("{INCREMENTAL_PREFIX}{name}"), source.attempt)).collect()
    }

    /// Returns why `name`, an incremental variable whose array was not inherited, lacks earlier values, and the remedy.
    /// `None` means that no ancestor had any.
    pub(crate) fn describe_loss(&self, name: &str) -> Option<String> {
        let Some(Source { attempt, kind }) = self.sources.get(name) else {
            if self.unknown_sources.removed_names.may_contain_name(name) {
                return Some(
                    "an earlier step, from which it may continue, did not store it as incremental; write every element"
                        .into(),
                );
            }
            return self.unknown_step.map(|step| match self.unknown_base {
                Some(cause) => format!(
                    "its base is unknown, because {cause}; begin the step with its base (base_step or base_id), reset \
                     all incremental variables (no_base), or write every element"
                ),
                // Naming the base of this attempt would not help, and `no_base` would reset the other variables.
                None => format!(
                    "step {step}, from which it may continue, had an unknown base, was unreadable or overlapped a \
                     deleted checkpoint; write every element, or repeat step {step} with a named base"
                ),
            });
        };
        let cause = match kind {
            SourceKind::Array => "was still being committed, or its array was deleted during this attempt",
            SourceKind::NotIncremental => "did not store it as incremental",
            SourceKind::Deleted => "has been deleted",
            SourceKind::Ambiguous => "is not known to be an ancestor unless it is named as the base",
        };
        Some(format!("step {}, from which it would continue, {cause}; write every element", attempt.step))
    }

    /// Adds the variables of an older checkpoint whose attempt may have overlapped. None of them can be continued.
    fn add_overlapping_history(&mut self, other: Self) {
        self.unknown_step = self.unknown_step.or(other.unknown_step);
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

    /// Marks the arrays whose sources are not among `checkpoints`, which ascend.
    pub(crate) fn mark_deleted_arrays(&mut self, checkpoints: &[AttemptId]) {
        for source in self.sources.values_mut() {
            if source.kind == SourceKind::Array && checkpoints.binary_search(&source.attempt).is_err() {
                source.kind = SourceKind::Deleted;
            }
        }
    }

    /// Makes the committed `attempt` the source of its `variables`: names, each with whether it is incremental.
    pub(crate) fn add_checkpoint(
        &mut self,
        attempt: AttemptId,
        variables: impl ExactSizeIterator<Item = (Arc<str>, bool)>,
    ) {
        let variable_count = variables.len();
        variables.for_each(|(name, is_incremental)| self.add_variable(name, attempt, is_incremental));
        self.remove_oldest(variable_count + OMITTED_COUNT_MAX);
        self.unknown_base = None;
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
    /// Stores the record, unless its absence means the same.
    pub(crate) async fn store(self, container: &Container, attempt: AttemptId) -> Result<()> {
        if self == Self::default() {
            return Ok(());
        }
        let (object, dkey, mut batch) =
            (open_run_object(container), attempt.format_values_dkey(), container.begin_batch());
        let unknown_sources = compress_record(&self.history.unknown_sources);
        batch.put_value(&object, dkey.as_bytes(), OMITTED_AKEY, compress_record(&self))?;
        batch.put_value(&object, dkey.as_bytes(), UNKNOWN_SOURCES_AKEY, unknown_sources)?;
        batch.commit().await.map(drop)
    }
}

/// Returns the attempt's value at `akey` for a run in which `convert_serial` gives the serial numbers of its ancestors.
pub(crate) fn renumber_ancestors(akey: &[u8], value: Bytes, convert_serial: impl Fn(u64) -> u64) -> Result<Bytes> {
    let convert_attempt = |attempt: &mut AttemptId| attempt.serial = convert_serial(attempt.serial);
    Ok(match akey {
        OMITTED_AKEY => {
            let mut record: OmittedRecord = decompress_record(&value)?;
            record.history.sources.values_mut().for_each(|source| convert_attempt(&mut source.attempt));
            compress_record(&record).into()
        }
        UNKNOWN_SOURCES_AKEY => {
            let sources: UnknownSources = decompress_record(&value)?;
            let predecessor_serials = sources.predecessor_serials.iter().copied().map(&convert_serial).collect();
            compress_record(&UnknownSources { predecessor_serials, ..sources }).into()
        }
        LEGACY_OMITTED_AKEY => {
            let mut sources: BTreeMap<String, AttemptId> = decode_record(&value)?;
            sources.values_mut().for_each(convert_attempt);
            encode_record(&sources).into()
        }
        _ => value,
    })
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
            let history = VariableHistory { unknown_step: Some(checkpoint.get_step()), ..Default::default() };
            (OmittedRecord { history, lacks_predecessor: false }, Vec::new(), true)
        }
        result => result?,
    };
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
    let keys = [OMITTED_AKEY, LEGACY_OMITTED_AKEY, UNKNOWN_SOURCES_AKEY].map(|akey| (dkey.as_bytes(), akey));
    let values = object.get_many(&keys, &checkpoint.get_position()).await?.value;
    Ok(match &values[..] {
        [Some(stored), _, unknown_sources, ..] => {
            let mut record: OmittedRecord = decompress_record(&stored.value)?;
            if let Some(stored) = unknown_sources {
                record.history.unknown_sources = decompress_record(&stored.value)?;
            }
            record
        }
        [_, Some(legacy), ..] => decode_legacy_record(&legacy.value)?,
        _ => OmittedRecord::default(),
    })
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
        history.mark_deleted_arrays(&[source]);
        assert_eq!(history.list_arrays(), [("incremental/a".into(), source)].into());
        assert_eq!(
            history.describe_loss("b").unwrap(),
            "step 2, from which it would continue, has been deleted; write every element"
        );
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
        descendant.add_overlapping_history(history);
        assert!(descendant.describe_loss("c").is_some());
        assert_eq!(descendant.describe_loss("new"), None);
    }
}
