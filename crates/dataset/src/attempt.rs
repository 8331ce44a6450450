//! The life of an attempt: begin, then commit or abandon.
//!
//! An attempt's serial number is its fence token. A job's first attempt raises the container's write fence to it, which
//! refuses everything from earlier jobs, and a commit raises it past the attempt. An attempt is marked as abandoned
//! before any of its data is removed, and a commit checks that mark inside its snapshot. So a commit that races with a
//! restart either fails or records a checkpoint with all its data.

use std::collections::BTreeSet;
use std::time::Duration;

use epochstore_client::{Container, Epoch, Error, KeyRange, Object, ReadPosition, Result, Snapshot};
use epochstore_protocol::draw_random_id;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio::sync::OwnedRwLockReadGuard;

use crate::names::{ATTEMPTS_DKEY, AttemptId, CHECKPOINT_PREFIX, INCREMENTAL_PREFIX, SETTINGS_DKEY, WRITER_DKEY_COUNT};
use crate::record::{decode_record, encode_record, open_run_object, read_records};
use crate::run::index_checkpoints;
use crate::{CheckpointInfo, CheckpointSelector, CheckpointWriter, Run};

/// The lifetime of the snapshot that a commit verifies before it gives it a permanent name.
const CANDIDATE_LIFETIME: Duration = Duration::from_secs(300);
/// Holds the id of the job that began an attempt last. Its epoch is that attempt's serial number.
const LAST_BEGIN_AKEY: &[u8] = b"last_begin";
/// This many of the latest abandoned attempts stay listed.
const ABANDONED_COUNT_MAX: usize = 64;

/// Exists from the beginning of an attempt until its commit has been cleaned up.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct AttemptRecord {
    pub(crate) attempt: AttemptId,
    status: AttemptStatus,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum AttemptStatus {
    Open,
    Abandoned,
    Reclaimed,
    /// Open, and begun while another attempt was open. The incremental arrays in its snapshot belong to that one.
    OpenOverlapping,
    /// Complete, but late writes may have to be removed. Its snapshot lists it for as long as that exists.
    Committed,
}

impl AttemptRecord {
    pub(crate) fn is_committed(&self) -> bool {
        self.status == AttemptStatus::Committed
    }
}

/// What a [`Run`] knows about the attempts that it began.
#[derive(Default)]
pub(crate) struct JobState {
    /// The random id that this job stores with each beginning, and the epoch at which it last did.
    last_begin: Option<(u64, Epoch)>,
    /// The write fence that this job has raised. `None` before its first attempt.
    fence: Option<u64>,
    /// The serial numbers of the attempts that can still commit.
    open_serials: BTreeSet<u64>,
    /// The checkpoint that the incremental arrays equal, if that is known.
    incremental_base: Option<u64>,
}

/// The right to end an attempt. Dropping it leaves the attempt for the next one to reclaim.
pub(crate) struct Ownership {
    run: Run,
    attempt: AttemptId,
    is_exclusive: bool,
}

impl Run {
    /// Begins a checkpoint. Call it in one process, and give the others [`CheckpointWriter::export_handle`].
    ///
    /// The first call on a [`Run`] takes the container over: unfinished attempts of earlier jobs are reclaimed, and
    /// their writes fail with [`Error::Fenced`]. A step may repeat. Incremental variables continue from `base`.
    pub async fn begin_checkpoint(&self, step: i64, base: CheckpointSelector) -> Result<CheckpointWriter> {
        let _begin_guard = self.shared.begin_lock.lock().await;
        if base != CheckpointSelector::Latest {
            // A mistyped base must not fence the job that is running.
            self.find_checkpoint(base).await?;
        }
        let has_incremental = !self.list_array_names(INCREMENTAL_PREFIX, &ReadPosition::Latest).await?.is_empty();
        if has_incremental {
            // Two attempts cannot share the incremental arrays, so commits in progress end first.
            drop(self.shared.commit_lock.write().await);
        }
        let (fence, is_exclusive) = {
            let job = self.shared.job.lock();
            (job.fence, job.open_serials.is_empty())
        };
        if has_incremental && !is_exclusive {
            return Err(Error::InvalidArgument(format!(
                "step {step} cannot begin: the run has incremental variables, so commit or abort the open checkpoint"
            )));
        }
        let attempt = AttemptId { serial: self.draw_serial().await?, step };
        self.shared.job.lock().open_serials.insert(attempt.serial);
        let ownership = Ownership { run: self.clone(), attempt, is_exclusive };

        let container = self.get_container().with_fence_token(attempt.serial);
        let object = open_run_object(&container);
        let records = load_attempt_records(&object).await?;
        if fence.is_none() || records.iter().any(|record| self.is_leftover(record)) {
            self.advance_fence(attempt.serial, attempt.serial).await?;
            // Read again, since the earlier job could add records until the fence was raised.
            self.reclaim_leftovers(&object).await?;
        }
        if is_exclusive {
            self.restore_incremental_arrays(&container, base).await?;
        }
        let status = if is_exclusive { AttemptStatus::Open } else { AttemptStatus::OpenOverlapping };
        store_record(&object, attempt, status).await?;
        Ok(CheckpointWriter::new(self.get_container(), attempt, is_exclusive, Some(ownership)))
    }

    /// Returns a new serial number, unless another job has drawn one since this job took the run over.
    ///
    /// The fence alone is not enough: between a new job's draw and its raising of the fence, an old job would draw a
    /// higher number, and both would write to the incremental arrays.
    async fn draw_serial(&self) -> Result<u64> {
        let (object, dkey) = (open_run_object(self.get_container()), SETTINGS_DKEY.as_bytes());
        let (fence, last_begin) = {
            let job = self.shared.job.lock();
            (job.fence, job.last_begin)
        };
        let job_id = last_begin.map_or_else(draw_random_id, |(job_id, _)| Ok(job_id))?;
        let value = job_id.to_le_bytes().to_vec();
        let epoch = match fence.zip(last_begin) {
            None => object.put(dkey, LAST_BEGIN_AKEY, value).await?,
            // A condition fails only after another job's draw or a rollback, which the next read sees.
            Some((token, (_, own_epoch))) => loop {
                let stored = object.get(dkey, LAST_BEGIN_AKEY, &ReadPosition::Latest).await?.value;
                if let Some(stored) = stored.as_ref().filter(|stored| stored.value != value) {
                    return Err(Error::Fenced { token, fence: stored.epoch.0 });
                }
                let stored_epoch = stored.map(|stored| stored.epoch);
                if stored_epoch != Some(own_epoch) {
                    // A rollback may have changed the incremental arrays.
                    self.shared.job.lock().incremental_base = None;
                }
                let fenced_object = open_run_object(&self.get_container().with_fence_token(token));
                match fenced_object.put_if(dkey, LAST_BEGIN_AKEY, stored_epoch, value.clone()).await {
                    Err(Error::ConditionFailed(_)) => {}
                    result => break result?,
                }
            },
        };
        self.shared.job.lock().last_begin = Some((job_id, epoch));
        Ok(epoch.0)
    }

    fn is_leftover(&self, record: &AttemptRecord) -> bool {
        record.status != AttemptStatus::Reclaimed
            && !self.shared.job.lock().open_serials.contains(&record.attempt.serial)
    }

    /// Raises the fence to `limit`, or to the oldest open attempt other than `serial` if that is lower.
    async fn advance_fence(&self, serial: u64, limit: u64) -> Result<()> {
        let fence = {
            let mut job = self.shared.job.lock();
            let fence = job.open_serials.iter().filter(|open| **open != serial).fold(limit, |low, open| low.min(*open));
            // Recorded first, so that this job's next attempt is not refused if the outcome is unknown.
            job.fence = job.fence.map(|earlier| earlier.max(fence));
            fence
        };
        self.get_container().with_fence_token(limit).raise_write_fence(fence).await?;
        self.shared.job.lock().fence.get_or_insert(fence);
        Ok(())
    }

    async fn reclaim_leftovers(&self, object: &Object) -> Result<()> {
        let records = load_attempt_records(object).await?;
        let leftovers: Vec<_> = records.iter().filter(|record| self.is_leftover(record)).collect();
        // Listed after the choice of leftovers, so that it includes those of this job that committed meanwhile.
        let complete = index_checkpoints(&self.get_container().list_snapshots().await?);
        for record in leftovers {
            self.remove_attempt(
                object,
                record.attempt,
                record.is_committed() || complete.contains_key(&record.attempt),
            )
            .await?;
        }
        for record in
            records.iter().rev().skip(ABANDONED_COUNT_MAX).filter(|old| old.status == AttemptStatus::Reclaimed)
        {
            remove_record(object, record.attempt).await?;
        }
        Ok(())
    }

    /// Removes an attempt's data from the latest state. While an older open attempt keeps the fence from refusing late
    /// writes, the attempt stays a leftover, so that a later beginning removes those too.
    async fn remove_attempt(&self, object: &Object, attempt: AttemptId, is_complete: bool) -> Result<()> {
        let is_fenced = self.shared.job.lock().fence.is_none_or(|fence| fence > attempt.serial);
        if !is_complete {
            store_record(object, attempt, AttemptStatus::Abandoned).await?;
        }
        remove_attempt_data(object, attempt).await?;
        match (is_fenced, is_complete) {
            (false, false) => Ok(()),
            (false, true) => store_record(object, attempt, AttemptStatus::Committed).await,
            (true, false) => store_record(object, attempt, AttemptStatus::Reclaimed).await,
            (true, true) => remove_record(object, attempt).await,
        }
    }

    /// Makes the incremental arrays equal to those of `base`, or removes them if the run has no checkpoint.
    async fn restore_incremental_arrays(&self, container: &Container, base: CheckpointSelector) -> Result<()> {
        let base = match self.find_checkpoint(base).await {
            Err(Error::NotFound(_)) if base == CheckpointSelector::Latest => None,
            result => Some(result?),
        };
        let known_base = self.shared.job.lock().incremental_base.take();
        if known_base.is_some() && known_base == base.as_ref().map(|(attempt, _)| attempt.serial) {
            return Ok(());
        }
        let mut base_names = Vec::new();
        if let Some((attempt, snapshot)) = &base {
            let position = ReadPosition::Epoch(snapshot.epoch);
            if load_status(&open_run_object(container), *attempt, &position).await? == Some(AttemptStatus::Open) {
                base_names = self.list_array_names(INCREMENTAL_PREFIX, &position).await?;
            }
            if !base_names.is_empty() {
                container.roll_back_arrays(&snapshot.name, &base_names).await?;
            }
        }
        let mut newer_names = self.list_array_names(INCREMENTAL_PREFIX, &ReadPosition::Latest).await?;
        newer_names.retain(|name| base_names.binary_search(name).is_err());
        container.delete_arrays(&newer_names).await.map(drop)
    }

    async fn list_array_names(&self, prefix: &str, position: &ReadPosition) -> Result<Vec<String>> {
        list_array_names(self.get_container(), prefix, position).await
    }
}

impl Ownership {
    /// Returns the guard that tells the job's next attempt that a commit is in progress.
    pub(crate) async fn announce_commit(&self) -> OwnedRwLockReadGuard<()> {
        self.run.shared.commit_lock.clone().read_owned().await
    }

    /// Commits after `flush`. After a failure the attempt is left for an abort or the next attempt to reclaim.
    pub(crate) async fn commit_attempt(
        &self,
        commit_guard: OwnedRwLockReadGuard<()>,
        flush: impl Future<Output = Result<()>>,
    ) -> Result<CheckpointInfo> {
        let result = async {
            flush.await?;
            self.record_checkpoint().await
        };
        let result = result.await;
        if result.is_ok() {
            if self.is_exclusive {
                self.run.shared.job.lock().incremental_base = Some(self.attempt.serial);
            }
            // The checkpoint is complete, so this is no failure of the commit. The next attempt repeats it.
            if let Err(error) = self.clean_up().await {
                tracing::warn!(step = self.attempt.step, %error, "cleaning up after a commit failed");
            }
        }
        self.release();
        drop(commit_guard);
        result.map(|snapshot| CheckpointInfo::new(self.attempt, Some(snapshot)))
    }

    pub(crate) async fn abort_attempt(&self) -> Result<()> {
        self.release();
        let (container, serial) = (self.run.get_container(), self.attempt.serial);
        let object = open_run_object(container);
        if load_status(&object, self.attempt, &ReadPosition::Latest).await?.is_none() {
            return Ok(());
        }
        match self.run.advance_fence(serial, serial + 1).await {
            // A later attempt or job has raised the fence further.
            Ok(()) | Err(Error::Fenced { .. }) => self.run.remove_attempt(&object, self.attempt, false).await,
            Err(error) => Err(error),
        }
    }

    async fn record_checkpoint(&self) -> Result<Snapshot> {
        let (container, serial) = (self.run.get_container(), self.attempt.serial);
        // A later attempt of this job may have raised the fence, but never past an open attempt.
        self.run.advance_fence(serial, serial + 1).await?;
        let candidate_name = self.attempt.format_snapshot_name("candidate-");
        let candidate = container.create_expiring_snapshot(&candidate_name, CANDIDATE_LIFETIME).await?;
        let result = async {
            self.verify_candidate(&ReadPosition::Epoch(candidate.epoch)).await?;
            container.copy_snapshot(&candidate, &self.attempt.format_snapshot_name(CHECKPOINT_PREFIX), None).await
        };
        let result = result.await;
        // If this fails, the candidate expires.
        let _ = container.delete_expiring_snapshot(&candidate_name).await;
        result
    }

    /// Checks that, at `position`, the attempt is open and no rank has unflushed puts.
    async fn verify_candidate(&self, position: &ReadPosition) -> Result<()> {
        let (object, step) = (open_run_object(self.run.get_container()), self.attempt.step);
        let range = KeyRange::default();
        let list_writers =
            async |index| object.list_akeys(self.attempt.format_writer_dkey(index).as_bytes(), &range, position).await;
        let (status, pages) = tokio::try_join!(
            load_status(&object, self.attempt, position),
            try_join_all((0..WRITER_DKEY_COUNT).map(list_writers)),
        )?;
        if !matches!(status, Some(AttemptStatus::Open | AttemptStatus::OpenOverlapping)) {
            return Err(Error::ConditionFailed(format!(
                "step {step} cannot commit: a newer job or a rollback ended it"
            )));
        }
        match pages.iter().map(|page| page.keys.len()).sum::<usize>() {
            0 => Ok(()),
            writer_count => Err(Error::ConditionFailed(format!(
                "step {step} cannot commit: {writer_count} ranks have failed, died or not flushed since their last put"
            ))),
        }
    }

    async fn clean_up(&self) -> Result<()> {
        self.run.remove_attempt(&open_run_object(self.run.get_container()), self.attempt, true).await?;
        self.run.apply_retention().await
    }

    fn release(&self) {
        self.run.shared.job.lock().open_serials.remove(&self.attempt.serial);
    }
}

impl Drop for Ownership {
    fn drop(&mut self) {
        self.release();
    }
}

/// Returns the records in the order in which their attempts began.
pub(crate) async fn load_attempt_records(object: &Object) -> Result<Vec<AttemptRecord>> {
    let records = read_records(object, ATTEMPTS_DKEY, "", &ReadPosition::Latest).await?;
    Ok(records.into_iter().map(|(_, record)| record.value).collect())
}

async fn store_record(object: &Object, attempt: AttemptId, status: AttemptStatus) -> Result<()> {
    let record = encode_record(&AttemptRecord { attempt, status });
    object.put(ATTEMPTS_DKEY.as_bytes(), attempt.format_key().as_bytes(), record).await.map(drop)
}

async fn load_status(object: &Object, attempt: AttemptId, position: &ReadPosition) -> Result<Option<AttemptStatus>> {
    let stored = object.get(ATTEMPTS_DKEY.as_bytes(), attempt.format_key().as_bytes(), position).await?.value;
    stored.map(|stored| Ok(decode_record::<AttemptRecord>(&stored.value)?.status)).transpose()
}

async fn remove_record(object: &Object, attempt: AttemptId) -> Result<()> {
    object.punch_akey(ATTEMPTS_DKEY.as_bytes(), attempt.format_key().as_bytes()).await.map(drop)
}

async fn remove_attempt_data(object: &Object, attempt: AttemptId) -> Result<()> {
    let container = object.get_container();
    let mut batch = container.begin_batch();
    for dkey in
        (0..WRITER_DKEY_COUNT).map(|index| attempt.format_writer_dkey(index)).chain([attempt.format_values_dkey()])
    {
        batch.punch_dkey(object, dkey.as_bytes())?;
    }
    let names = list_array_names(container, &attempt.format_array_prefix(), &ReadPosition::Latest).await?;
    tokio::try_join!(container.delete_arrays(&names), batch.commit()).map(drop)
}

async fn list_array_names(container: &Container, prefix: &str, position: &ReadPosition) -> Result<Vec<String>> {
    Ok(container.list_arrays(prefix, position).await?.value.iter().map(|array| array.get_name().to_owned()).collect())
}
