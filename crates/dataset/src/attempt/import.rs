//! The attempt of an import or a copy. Its parts share it without a coordinator, and any of them can die at any time.
//!
//! The archive's id is the job's identity, so one compare-and-swap of the last beginning gives all parts one serial
//! number S. Every later step can be repeated, and a fence refuses the repetitions that come too late:
//!
//! | fence token | step |
//! |---|---|
//! | S - 1 | free earlier attempts and their incremental arrays |
//! | S | create the attempt's record; store each file's data, and then its completion record |
//! | S + 1 | create the candidate, remove the data from the latest state, verify and promote |
//!
//! Serial numbers are epochs of one group, so S - 1 is above the tokens of all earlier attempts.

use std::time::Duration;

use epochstore_archive::ArchiveId;
use epochstore_client::run_settings::{IMPORTS_DKEY, LAST_BEGIN_AKEY, LAST_RECORD_AKEY, SETTINGS_DKEY};
use epochstore_client::{Container, Epoch, Error, KeyRange, Object, ReadPosition, Result, Snapshot, Versioned};
use epochstore_protocol::{CatalogVersion, CheckpointChange, RunMarker, SnapshotKind};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use super::job_identity::{JobIdentity, load_last_begin, verify_no_ordinary_arrays, verify_no_running_job};
use crate::attempt_record::{
    ArrayRemoval, AttemptRecord, AttemptStatus, INTACT_AKEY, load_attempt_records, load_begin_time, load_status,
    remove_attempt,
};
use crate::format::open_attempt_object;
use crate::incremental::verify_created_arrays;
use crate::names::{ATTEMPTS_DKEY, AttemptId, INCREMENTAL_PREFIX};
use crate::readability::verify_readable;
use crate::record::{decode_record, encode_record, list_array_names, open_run_object};
use crate::write::WriterTable;
use crate::{CheckpointReader, Run};

/// The completion records of the files are spread over this many dkeys of the attempt's object.
const COMPLETION_DKEY_COUNT: u32 = 8;
/// Upper bound of the beginnings of other processes that one join can lose to.
const JOIN_RETRY_COUNT_MAX: u32 = 32;

/// What a part knows of its import.
#[derive(Clone, Copy)]
pub(crate) struct ImportRequest {
    pub(crate) archive: ArchiveId,
    pub(crate) file_count: u32,
    pub(crate) step: i64,
    pub(crate) begin_time: Duration,
    pub(crate) is_pinned: bool,
    pub(crate) may_take_over: bool,
    pub(crate) has_parts: bool,
    pub(crate) guard: Option<RestoreGuard>,
    /// Present in a copy.
    pub(crate) source: Option<CopySource>,
}

/// The checkpoint that a copy reads. The step is that of the copy's attempt.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct CopySource {
    /// Identifies its pool and container.
    pub(crate) container_digest: u64,
    pub(crate) id: u64,
}

/// A value of [`Container::open_restore_object`]. The restore of a backup replaces it after its last import, and no import
/// with this guard begins or joins an attempt afterwards. The fence refuses the writes of the earlier attempts.
#[derive(Clone, Copy)]
pub struct RestoreGuard {
    /// The value's dkey and akey.
    pub key: &'static [u8],
    /// The value's epoch.
    pub epoch: Epoch,
}

impl RestoreGuard {
    async fn verify_epoch(self, container: &Container) -> Result<()> {
        let stored = container.open_restore_object().get(self.key, self.key, &ReadPosition::Latest).await?.value;
        if stored.is_some_and(|stored| stored.epoch == self.epoch) {
            return Ok(());
        }
        let name = container.get_name();
        Err(Error::ConditionFailed(format!("another process has taken over the restore into container {name:?}")))
    }
}

/// The last attempt of an archive, under the archive's id in [`IMPORTS_DKEY`]. It outlives the attempt, so that a late part finds the checkpoint.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct ImportRecord {
    attempt: AttemptId,
    /// That of the pool at the beginning. A restore or an accepted loss can discard data and keep its completion record.
    restored_version: Option<CatalogVersion>,
    /// Whether the steps after the promotion have run.
    is_finished: bool,
    /// Follows the other fields if it exists, because release 0.6 stored only those.
    #[serde(skip)]
    source: Option<CopySource>,
    /// False in a record of release 0.6, which pinned after the promotion. It follows the other fields without a `source`.
    #[serde(skip)]
    pins_at_promotion: bool,
}

impl ImportRecord {
    fn encode_value(self) -> Vec<u8> {
        match self.source {
            Some(source) => encode_record(&(self, source)),
            None => encode_record(&(self, self.pins_at_promotion)),
        }
    }

    fn decode_value(bytes: &[u8]) -> Result<Self> {
        decode_record(bytes)
            .map(|(record, source)| Self { source: Some(source), pins_at_promotion: true, ..record })
            .or_else(|_| decode_record(bytes).map(|(record, pins_at_promotion)| Self { pins_at_promotion, ..record }))
            .or_else(|_| decode_record(bytes))
    }
}

pub(crate) struct ImportAttempt {
    /// A job of its own, which begins nothing.
    run: Run,
    request: ImportRequest,
    attempt: AttemptId,
}

fn format_completion_dkey(file: u32) -> String {
    format!("imported/{}", file % COMPLETION_DKEY_COUNT)
}

async fn load_import_record(object: &Object, archive: ArchiveId) -> Result<Option<Versioned<ImportRecord>>> {
    let stored = object.get(IMPORTS_DKEY, &archive.0, &ReadPosition::Latest).await?.value;
    stored
        .map(|Versioned { epoch, value }| Ok(Versioned { epoch, value: ImportRecord::decode_value(&value)? }))
        .transpose()
}

impl ImportAttempt {
    /// Returns the archive's attempt in `container`, which may have committed. It begins one if none can continue.
    pub(crate) async fn join(container: &Container, request: ImportRequest) -> Result<Self> {
        let mut has_taken_over = false;
        let result = Self::try_join(container, request, &mut has_taken_over).await;
        // A restore changes only its hidden container.
        result.map_err(
            |error| if has_taken_over && request.guard.is_none() { error.mark_possibly_applied() } else { error },
        )
    }

    async fn try_join(container: &Container, request: ImportRequest, has_taken_over: &mut bool) -> Result<Self> {
        let (run, object) = (Run::new_on_static_runtime(container.clone()), open_run_object(container));
        let identity = JobIdentity::new_import(*request.archive.0.first_chunk().expect("an id has 16 bytes"));
        Box::pin(verify_no_ordinary_arrays(&object)).await?;
        for _ in 0..JOIN_RETRY_COUNT_MAX {
            let last_begin = load_last_begin(&object).await?;
            // In this order, `last_begin` is not that of a rollback in the finished container.
            if let Some(guard) = request.guard {
                guard.verify_epoch(container).await?;
            }
            let own_epoch = last_begin.filter(|(last, _)| *last == identity).map(|(_, epoch)| epoch);
            if let Some(Epoch(serial)) = own_epoch {
                let joined = Self { run: run.clone(), request, attempt: AttemptId { serial, step: request.step } };
                // A rollback stores the last beginning again, also that of a complete import.
                if find_imported_checkpoint(&run, request.archive).await?.is_none() && joined.try_continue().await? {
                    return Ok(joined);
                }
            }
            if let Some(attempt) = find_imported_checkpoint(&run, request.archive).await? {
                return Ok(Self { run, request, attempt });
            }
            if own_epoch.is_none()
                && let Err(error) = verify_takeover(&object, request, last_begin).await
            {
                // The job may be this import, which another part has just begun.
                match load_last_begin(&object).await? == last_begin {
                    true => return Err(error),
                    false => continue,
                }
            }
            let mut batch = container.begin_batch();
            batch.require_value(&object, SETTINGS_DKEY, LAST_BEGIN_AKEY, last_begin.map(|(_, epoch)| epoch))?;
            if let Some(RestoreGuard { key, epoch }) = request.guard {
                batch.require_value_of_any_dkey(&container.open_restore_object(), key, key, Some(epoch))?;
            }
            batch.put_value(&object, SETTINGS_DKEY, LAST_BEGIN_AKEY, identity.encode_value())?;
            match batch.commit().await {
                Ok(_) => *has_taken_over = true,
                Err(Error::ConditionFailed(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Err(Error::ConditionFailed(format!(
            "other jobs took run {:?} over {JOIN_RETRY_COUNT_MAX} times during the beginning of this import",
            container.get_name()
        )))
    }

    pub(crate) fn get_id(&self) -> AttemptId {
        self.attempt
    }

    /// Returns the container for the attempt's data.
    pub(crate) fn open_data_container(&self) -> Container {
        self.open_container(self.attempt.serial)
    }

    fn open_container(&self, fence_token: u64) -> Container {
        self.run.get_container().with_fence_token(fence_token).with_idempotent_writes()
    }

    /// Finishes the beginning of the attempt, and returns whether it can still commit.
    async fn try_continue(&self) -> Result<bool> {
        let (container, serial) = (self.open_data_container(), self.attempt.serial);
        let object = open_run_object(&container);
        let result = if load_status(&object, self.attempt, &ReadPosition::Latest).await?.is_none() {
            self.begin_attempt().await
        } else {
            // This changes nothing, and fails if the data can no longer be written.
            let mut batch = container.begin_batch();
            batch.raise_dkey_fence(&object, ATTEMPTS_DKEY.as_bytes(), serial);
            batch.commit().await.map(drop)
        };
        match result {
            Ok(()) => self.is_open().await,
            Err(Error::Fenced { .. }) => Ok(self.is_open().await? && self.list_missing_files().await?.is_empty()),
            Err(error) => Err(error),
        }
    }

    async fn begin_attempt(&self) -> Result<()> {
        match self.free_earlier_attempts().await {
            // Another part has finished this step, or the next one fails too.
            Ok(()) | Err(Error::Fenced { .. }) => {}
            Err(error) => return Err(error),
        }
        let (container, attempt) = (self.open_data_container(), self.attempt);
        container.raise_write_fence(attempt.serial).await?;
        let (object, akey, mut batch) = (open_run_object(&container), attempt.format_key(), container.begin_batch());
        let restored_version = container.get_pool().get_session().get_restored_version();
        let record = encode_record(&AttemptRecord { attempt, status: AttemptStatus::Open });
        let import_record = ImportRecord {
            attempt,
            restored_version,
            is_finished: false,
            source: self.request.source,
            pins_at_promotion: true,
        }
        .encode_value();
        let begin_time = encode_record(&self.request.begin_time);
        batch.require_value(&object, ATTEMPTS_DKEY.as_bytes(), akey.as_bytes(), None)?;
        batch.put_value(&object, ATTEMPTS_DKEY.as_bytes(), akey.as_bytes(), record)?;
        batch.put_value(&object, attempt.format_values_dkey().as_bytes(), INTACT_AKEY, begin_time)?;
        batch.put_value(&object, SETTINGS_DKEY, LAST_RECORD_AKEY, "")?;
        batch.put_value(&object, IMPORTS_DKEY, &self.request.archive.0, import_record)?;
        match batch.commit().await {
            Ok(_) | Err(Error::ConditionFailed(_)) => Ok(()),
            Err(error) => Err(error),
        }
    }

    async fn free_earlier_attempts(&self) -> Result<()> {
        let (serial, container) = (self.attempt.serial, self.open_container(self.attempt.serial - 1));
        container.raise_write_fence(serial - 1).await?;
        self.run.reclaim_abandoned_attempts(&open_run_object(&container), serial).await?;
        let names = list_array_names(&container, INCREMENTAL_PREFIX, &ReadPosition::Latest).await?;
        container.delete_arrays(&Vec::from_iter(names)).await.map(drop)
    }

    /// Returns false once a takeover, a rollback, a deletion, an accepted loss or the commit's cleanup has ended the attempt.
    async fn is_open(&self) -> Result<bool> {
        let (container, attempt, position) = (self.run.get_container(), self.attempt, &ReadPosition::Latest);
        let object = &open_run_object(container);
        let (last_begin, record, status, begin_time) = tokio::try_join!(
            load_last_begin(object),
            load_import_record(object, self.request.archive),
            load_status(object, attempt, position),
            load_begin_time(object, attempt, position)
        )?;
        let expected = (attempt, container.get_pool().get_session().get_restored_version());
        Ok(last_begin.is_some_and(|(_, epoch)| epoch.0 == attempt.serial)
            && record.is_some_and(|record| (record.value.attempt, record.value.restored_version) == expected)
            && status == Some(AttemptStatus::Open)
            && begin_time.is_some())
    }

    async fn is_complete(&self) -> Result<bool> {
        Ok(self.run.load_checkpoints().await?.contains_key(&self.attempt))
    }

    /// Returns the step of the run's latest checkpoint, if that began after this attempt.
    pub(crate) async fn find_newer_step(&self) -> Result<Option<i64>> {
        let latest = self.run.load_checkpoints().await?.into_keys().next_back();
        Ok(latest.filter(|latest| *latest > self.attempt).map(|latest| latest.step))
    }

    /// Fails unless the attempt can commit or has committed.
    pub(crate) async fn verify_not_ended(&self) -> Result<()> {
        if self.is_open().await? || self.is_complete().await? { Ok(()) } else { Err(self.report_end()) }
    }

    fn report_end(&self) -> Error {
        Error::ConditionFailed(format!(
            "the import of step {} into run {:?} was ended by another job, a rollback, a deletion, a restart of the pool \
             or an accepted loss; repeat all its parts",
            self.attempt.step,
            self.run.get_container().get_name()
        ))
    }

    /// Records that all data of `file` is durable.
    pub(crate) async fn record_file(&self, file: u32) -> Result<()> {
        let object = open_attempt_object(&self.open_data_container(), self.attempt);
        object.put(format_completion_dkey(file).as_bytes(), &file.to_be_bytes(), "").await.map(drop)
    }

    /// Returns the files that no part has stored yet.
    pub(crate) async fn list_missing_files(&self) -> Result<Vec<u32>> {
        let files = self.list_unrecorded_files(&ReadPosition::Latest).await?;
        // A commit creates its snapshot before it removes the completion records.
        let is_own =
            |snapshot: &Snapshot| matches!(snapshot.get_kind(), SnapshotKind::Run(_, id) if id == self.attempt.into());
        let is_committing = !files.is_empty() && self.run.get_container().list_snapshots().await?.iter().any(is_own);
        Ok(if is_committing { Vec::new() } else { files })
    }

    async fn list_unrecorded_files(&self, position: &ReadPosition) -> Result<Vec<u32>> {
        let object = open_attempt_object(self.run.get_container(), self.attempt);
        let range = KeyRange { limit: usize::MAX, ..KeyRange::default() };
        let (dkeys, mut listings) =
            (Vec::from_iter((0..COMPLETION_DKEY_COUNT).map(format_completion_dkey)), Vec::new());
        for dkey in &dkeys {
            listings.push(object.list_akeys(dkey.as_bytes(), &range, position));
        }
        let pages = try_join_all(listings).await?;
        let is_missing = |file: &u32| {
            let akeys = &pages[(file % COMPLETION_DKEY_COUNT) as usize].keys;
            akeys.binary_search_by(|akey| akey[..].cmp(&file.to_be_bytes())).is_err()
        };
        Ok((0..self.request.file_count).filter(is_missing).collect())
    }

    /// Completes the checkpoint, whose files are all stored. After a failure, a repetition continues.
    pub(crate) async fn commit(&self) -> Result<()> {
        if !self.is_complete().await?
            && let Err(error) = self.record_checkpoint().await
        {
            let is_open = self.is_open().await?;
            // Another part's commit can cause any failure of this one.
            if !self.is_complete().await? {
                if !is_open {
                    self.run.remove_marker(RunMarker::Candidate, self.attempt).await?;
                }
                return Err(if is_open { error } else { self.report_end() });
            }
        }
        self.finish_commit().await
    }

    async fn record_checkpoint(&self) -> Result<()> {
        let (attempt, container) = (self.attempt, self.open_container(self.attempt.serial + 1));
        let object = open_attempt_object(&container, attempt);
        // This commits in every group, so the candidate's epoch is above the writes of all parts.
        WriterTable::new(object.clone()).close(attempt.serial + 1, true).await?;
        let candidate = container.create_candidate(attempt.into()).await?;
        // It closes the candidate's epoch. It is atomic, so a later part's candidate has all data or no completion record.
        object.punch_all().await?;
        let has_all_files = match self.list_unrecorded_files(&ReadPosition::Epoch(candidate.epoch)).await {
            // Groups refuse an epoch that a restore or an accepted loss has discarded. Every repetition would find it.
            Err(Error::EpochReclaimed { .. }) => false,
            result => result?.is_empty(),
        };
        if !has_all_files {
            self.run.remove_marker(RunMarker::Candidate, attempt).await?;
            return Err(self.report_end());
        }
        let checkpoint = CheckpointReader::new(&container, attempt, candidate.clone());
        let verify_data = async {
            let variables = checkpoint.list_variables().await?;
            verify_created_arrays(&checkpoint, &Vec::from_iter(&variables)).await?;
            verify_readable(&container, attempt, None, &candidate).await
        };
        Box::pin(verify_data).await.map_err(|error| match error {
            Error::DataUnreadable(cause) | Error::NotFound(cause) => Error::DataUnreadable(format!(
                "{cause}. To import all files again, first run `checkpoint delete --id {}`",
                attempt.serial
            )),
            error => error,
        })?;
        // Whatever ends the attempt either precedes this check, or cannot change the candidate, or deletes it.
        if !self.is_open().await? {
            return Err(self.report_end());
        }
        match self.request.is_pinned {
            true => container.promote_pinned_candidate(&candidate, attempt.into()).await.map(drop),
            false => container.promote_candidate(&candidate, attempt.into()).await.map(drop),
        }
    }

    async fn finish_commit(&self) -> Result<()> {
        let (container, attempt) = (self.run.get_container(), self.attempt);
        // A part that was slower than the commit may have created another one.
        let remove_candidate = || self.run.remove_marker(RunMarker::Candidate, attempt);
        let (object, akey) = (open_run_object(container), &self.request.archive.0);
        let record = load_import_record(&object, self.request.archive).await?;
        let Some(record) = record.filter(|record| record.value.attempt == attempt && !record.value.is_finished) else {
            return remove_candidate().await;
        };
        if self.request.is_pinned && !record.value.pins_at_promotion {
            container.change_checkpoint(attempt.into(), CheckpointChange::Pin).await?;
        }
        let fenced_object = open_run_object(&self.open_container(attempt.serial + 1));
        match remove_attempt(&fenced_object, attempt, ArrayRemoval::Never, None).await {
            // The job that has taken over removes it.
            Ok(()) | Err(Error::Fenced { .. }) => {}
            Err(error) => return Err(error),
        }
        // The attempt is no longer open, so no part promotes a later candidate, which could recreate a deleted checkpoint.
        remove_candidate().await?;
        // A restore stores the setting after its last import, and keeps all of its checkpoints.
        if self.request.guard.is_none() {
            self.run.apply_verified_retention(Epoch(attempt.serial), &[]).await?;
        }
        let finished = ImportRecord { is_finished: true, ..record.value }.encode_value();
        match object.put_if(IMPORTS_DKEY, akey, Some(record.epoch), finished).await {
            Ok(_) | Err(Error::ConditionFailed(_) | Error::NoSpace(_)) => Ok(()),
            Err(error) => Err(error),
        }
    }
}

async fn find_imported_checkpoint(run: &Run, archive: ArchiveId) -> Result<Option<AttemptId>> {
    let Some(record) = load_import_record(&open_run_object(run.get_container()), archive).await? else {
        return Ok(None);
    };
    Ok(run.load_checkpoints().await?.contains_key(&record.value.attempt).then_some(record.value.attempt))
}

/// Lists the complete checkpoints of `run` that are copies from the container with `container_digest`, each with the id
/// of its source.
pub(crate) async fn list_copies(run: &Run, container_digest: u64) -> Result<Vec<(AttemptId, u64)>> {
    let (object, position) = (open_run_object(run.get_container()), &ReadPosition::Latest);
    let range = KeyRange { limit: usize::MAX, ..KeyRange::default() };
    let akeys = object.list_akeys(IMPORTS_DKEY, &range, position).await?.keys;
    let keys = Vec::from_iter(akeys.iter().map(|akey| (IMPORTS_DKEY, akey)));
    let (values, mut copies) = (object.get_many(&keys, position).await?.value, Vec::new());
    let checkpoints = run.load_checkpoints().await?;
    for stored in values.into_iter().flatten() {
        let ImportRecord { attempt, source, .. } = ImportRecord::decode_value(&stored.value)?;
        let source = source.filter(|source| source.container_digest == container_digest);
        copies.extend(source.filter(|_| checkpoints.contains_key(&attempt)).map(|source| (attempt, source.id)));
    }
    Ok(copies)
}

/// Fails unless `request` may fence the job of `last_begin`.
async fn verify_takeover(
    object: &Object,
    request: ImportRequest,
    last_begin: Option<(JobIdentity, Epoch)>,
) -> Result<()> {
    if !request.may_take_over {
        return verify_no_running_job(object).await.map(drop);
    }
    // Parts that have resolved different checkpoints would otherwise end each other's attempts, and all succeed.
    let Some((_, Epoch(serial))) = last_begin.filter(|(last, _)| request.has_parts && last.is_import()) else {
        return Ok(());
    };
    let is_open = |record: &&AttemptRecord| record.attempt.serial == serial && record.status == AttemptStatus::Open;
    match load_attempt_records(object).await?.iter().find(is_open) {
        Some(record) => Err(Error::ConditionFailed(format!(
            "run {:?} has an unfinished import of another checkpoint, with step={}; finish it, or end it with \
             `checkpoint delete --id {serial}`",
            object.get_container().get_name(),
            record.attempt.step
        ))),
        None => Ok(()),
    }
}
