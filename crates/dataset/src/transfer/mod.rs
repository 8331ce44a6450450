//! Moves a checkpoint between runs and archives, as it is stored. `docs/use/archives.md` has the rules.
//!
//! | module | job |
//! |---|---|
//! | `contents` | the records of a checkpoint |
//! | `source` | plans and loads them from a run |
//! | `manifest` | the source's streams and manifest, with a placement that suits any pool |
//! | `arrays` | the written boxes of arrays |
//! | `destination` | stores records in an import's attempt |
//! | `repetition` | finds the result of a complete transfer without its source |
//! | `backup` | the checkpoints in the backup of a whole container |
//!
//! An export writes the source's records to files, an import gives those to the destination, and a copy skips the files.

mod arrays;
mod backup;
mod contents;
mod destination;
mod manifest;
mod repetition;
mod source;

use std::path::Path;
use std::sync::Arc;

use epochstore_archive::{Archive, ArchiveId, Part, Pipeline, Progress, RecordStream};
use epochstore_client::{Container, Error, Result};
use epochstore_protocol::encode;

pub use self::backup::{RestoredIds, check_archive};
use self::contents::{ARCHIVE_KIND, Description, RecordKey};
use self::destination::Destination;
use self::manifest::verify_manifest_copies;
pub use self::repetition::compute_container_digest;
use self::repetition::identifies_result;
use self::source::Source;
use crate::attempt::{CopySource, ImportAttempt, ImportRequest, RestoreGuard};
use crate::names::AttemptId;
use crate::{CheckpointReader, CheckpointSelector, Run};

/// What all transfers share.
#[derive(Clone)]
pub struct TransferOptions {
    /// This process's share of the work.
    pub part: Part,
    /// Lets an import or a copy fence the job that last wrote to its destination.
    pub may_take_over: bool,
    /// Counts the bytes of this process.
    pub progress: Arc<Progress>,
}

/// The state of a transfer after one part.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TransferOutcome {
    /// The checkpoint's step.
    pub step: i64,
    /// The id of the checkpoint: in the destination of an import or a copy, and otherwise in the source.
    pub id: u64,
    /// The count of data files, which are also the units of work of a copy. It is 0 for a complete copy without its source.
    pub file_count: u32,
    /// The count of those that other parts have yet to transfer. With 0, the transfer is complete.
    pub missing_file_count: u32,
    /// The step of the destination's latest checkpoint, if the result of an import or a copy is an older one. A repetition
    /// finds the earlier result, and does not make it the latest again.
    pub latest_step: Option<i64>,
}

impl TransferOutcome {
    /// Returns the message for the user if the result is not its run's latest checkpoint.
    pub fn describe_newer_checkpoint(&self) -> Option<String> {
        let (latest_step, id) = (self.latest_step?, self.id);
        Some(format!(
            "the run's latest checkpoint is step {latest_step}, not this one; to return to it, restart from id {id}, or \
             delete the newer checkpoints"
        ))
    }
}

impl Default for TransferOptions {
    fn default() -> Self {
        Self { part: Part::WHOLE, may_take_over: false, progress: Arc::default() }
    }
}

impl TransferOptions {
    /// Transfers `files`, whose sizes `count_bytes` returns.
    pub async fn transfer_files<F: Future<Output = epochstore_protocol::Result<()>>>(
        &self,
        files: Vec<u32>,
        count_bytes: impl Fn(u32) -> u64,
        transfer_file: impl Fn(u32, &Pipeline) -> F,
    ) -> Result<()> {
        self.progress.add_total_bytes(files.iter().copied().map(count_bytes).sum());
        let pipeline = Pipeline::new(self.progress.clone())?;
        Ok(pipeline.transfer_files(files, |file| transfer_file(file, &pipeline)).await?)
    }
}

impl Run {
    /// Writes one part of a checkpoint to the archive in `directory`. It skips the files that exist.
    pub async fn export_checkpoint(
        &self,
        selector: CheckpointSelector,
        directory: &Path,
        options: &TransferOptions,
    ) -> Result<TransferOutcome> {
        let export = self.use_source(selector, options.part, async |source, checkpoint| {
            // The key of the parts' lease needs the header, so another lease keeps the source until a disk has room for that.
            let early_transfer_id = encode(&source.id);
            let result = Archive::create(directory, source.build_header()).await.map_err(Error::from);
            if let Err(Error::NoSpace(_)) = result {
                checkpoint.retain_for_transfer(&early_transfer_id).await?;
            }
            let archive = result?;
            let outcome =
                source.retain_until_complete(archive.get_instance_id(), source.write_part(&archive, options)).await?;
            if outcome.missing_file_count == 0
                && let Err(error) = checkpoint.release_transfer(&early_transfer_id).await
            {
                tracing::warn!(%error, "cannot delete the snapshot of an export to a full disk");
            }
            Ok(outcome)
        });
        match export.await {
            Err(error @ Error::NotFound(_)) if identifies_result(selector, options.part) => {
                Box::pin(self.find_complete_export(selector, directory)).await?.ok_or(error)
            }
            result => result,
        }
    }

    /// Stores one part of the archive in `directory` in this run. The part that finds all others finished commits.
    ///
    /// Like [`Self::begin_import`], it fails with [`Error::ConditionFailed`] if it would fence another job.
    pub async fn import_checkpoint(&self, directory: &Path, options: &TransferOptions) -> Result<TransferOutcome> {
        let (archive, description) = open_archive(directory).await?;
        let header = archive.get_header();
        // A takeover must not precede a refusal that needs no reading.
        archive.check_files(options.part.select_files(header.file_count).collect()).await?;
        let import =
            Import::begin(self.get_container(), (header.id, header.file_count), &description, options, None, None)
                .await?;
        import.read_archive(&archive).await.map_err(|error| report_begun_import(self.get_container(), error))
    }

    /// Like [`Self::export_checkpoint`] and then [`Self::import_checkpoint`] of `destination`, without an archive.
    pub async fn copy_checkpoint(
        &self,
        selector: CheckpointSelector,
        destination: &Run,
        options: &TransferOptions,
    ) -> Result<TransferOutcome> {
        let container = destination.get_container();
        let [container_digest, destination_digest] = [self.get_container(), container].map(compute_container_digest);
        let selector = match container_digest == destination_digest {
            true => Box::pin(self.resolve_own_copy(selector)).await?,
            false => selector,
        };
        let transfer = self.use_source(selector, options.part, async |source, _| {
            let (plan, description) = (&source.plan, &source.description);
            let copy_source = Some(CopySource { container_digest, id: description.source_id });
            let import =
                Import::begin(container, (source.id, plan.get_file_count()), description, options, None, copy_source)
                    .await?;
            let copy =
                import.run_part(|file| plan.count_file_bytes(file), |file, pipeline| plan.load_file(file, pipeline));
            // All attempts in one destination share the lease, so the one that completes also releases that of an ended one.
            let outcome = source
                .retain_until_complete(destination_digest, copy)
                .await
                .map_err(|error| report_begun_import(container, error))?;
            // Release 0.6 named the lease after the attempt.
            source.release_if_complete(import.attempt.get_id().serial, &outcome).await;
            Ok(outcome)
        });
        match transfer.await {
            Err(error @ Error::NotFound(_)) if identifies_result(selector, options.part) => {
                Box::pin(self.find_complete_copy(selector, destination)).await?.ok_or(error)
            }
            result => result,
        }
    }

    /// Reads one part of a checkpoint's stored bytes, and checks them against their writers' checksums.
    pub async fn verify_checkpoint(
        &self,
        selector: CheckpointSelector,
        options: &TransferOptions,
    ) -> Result<TransferOutcome> {
        self.use_source(selector, options.part, async |source, checkpoint| {
            let (plan, files) = (&source.plan, options.part.select_files(source.plan.get_file_count()));
            let verify_file = |file, pipeline: &_| plan.load_file(file, pipeline).consume_records(|_| async { Ok(()) });
            options.transfer_files(files.collect(), |file| plan.count_file_bytes(file), verify_file).await?;
            if options.part.select_files(plan.get_file_count()).contains(&0) {
                verify_manifest_copies(checkpoint).await?;
            }
            Ok(source.build_outcome(0))
        })
        .await
    }

    async fn use_source(
        &self,
        selector: CheckpointSelector,
        part: Part,
        transfer: impl AsyncFnOnce(&Source, &CheckpointReader) -> Result<TransferOutcome>,
    ) -> Result<TransferOutcome> {
        self.check_background_commits()?;
        if part != Part::WHOLE && selector == CheckpointSelector::Latest {
            return Err(Error::InvalidArgument(format!(
                "part {part} needs a step or an id (--step or --id), because the latest checkpoint can differ between parts"
            )));
        }
        // An open through this handle would move its job's position.
        let checkpoint = Self::new_on_static_runtime(self.get_container().clone()).open_checkpoint(selector).await?;
        let result = match Box::pin(Source::load(&checkpoint)).await {
            Ok(source) => transfer(&source, &checkpoint).await,
            Err(error) => Err(error),
        };
        checkpoint.close().await;
        result
    }
}

/// Returns the error of an import into `container` that may have fenced a job, or committed.
fn report_begun_import(container: &Container, error: Error) -> Error {
    if container.get_pool().is_read_only() { error } else { error.mark_possibly_applied() }
}

/// Reads one part of the archive of a checkpoint in `directory`, and checks every byte. It needs no pool.
pub async fn verify_archive(directory: &Path, options: &TransferOptions) -> Result<TransferOutcome> {
    let (archive, description) = open_archive(directory).await?;
    let file_count = archive.get_header().file_count;
    let verify_file = |file, pipeline: &_| {
        archive
            .read_file(file, pipeline)
            .consume_records(|record| async move { Ok(RecordKey::decode(&record).map(drop)?) })
    };
    let files = options.part.select_files(file_count).collect();
    options.transfer_files(files, |file| archive.get_file_bytes(file), verify_file).await?;
    Ok(TransferOutcome {
        step: description.step,
        id: description.source_id,
        file_count,
        missing_file_count: 0,
        latest_step: None,
    })
}

async fn open_archive(directory: &Path) -> Result<(Archive, Description)> {
    let archive = Archive::open(directory, ARCHIVE_KIND).await?;
    let description = Description::decode(&archive.get_header().description)?;
    Ok((archive, description))
}

/// One part of an import or of a copy.
struct Import<'a> {
    attempt: ImportAttempt,
    file_count: u32,
    description: &'a Description,
    options: &'a TransferOptions,
    /// Present in the restore of a backup.
    restored_ids: Option<RestoredIds>,
}

impl<'a> Import<'a> {
    async fn begin(
        container: &Container,
        (archive, file_count): (ArchiveId, u32),
        description: &'a Description,
        options: &'a TransferOptions,
        guard: Option<RestoreGuard>,
        source: Option<CopySource>,
    ) -> Result<Self> {
        let &Description { step, begin_time, is_pinned, .. } = description;
        let (may_take_over, has_parts) = (options.may_take_over, options.part != Part::WHOLE);
        let request =
            ImportRequest { archive, file_count, step, begin_time, is_pinned, may_take_over, has_parts, guard, source };
        let attempt = Box::pin(ImportAttempt::join(container, request)).await?;
        Ok(Self { attempt, file_count, description, options, restored_ids: None })
    }

    async fn read_archive(&self, archive: &Archive) -> Result<TransferOutcome> {
        self.run_part(|file| archive.get_file_bytes(file), |file, pipeline| archive.read_file(file, pipeline)).await
    }

    async fn run_part(
        &self,
        count_bytes: impl Fn(u32) -> u64,
        open_file: impl Fn(u32, &Pipeline) -> RecordStream,
    ) -> Result<TransferOutcome> {
        let result = self.store_files(count_bytes, open_file).await;
        let missing_file_count = match result {
            // A process with the same files may have stored them first, and started the commit.
            Ok(()) | Err(Error::Fenced { .. }) => self.attempt.list_missing_files().await?.len() as u32,
            Err(error) => return Err(error),
        };
        let mut latest_step = None;
        if missing_file_count == 0 {
            Box::pin(self.attempt.commit()).await?;
            latest_step = self.attempt.find_newer_step().await?;
        } else {
            Box::pin(self.attempt.verify_not_ended()).await.and(result)?;
        }
        let AttemptId { serial: id, step } = self.attempt.get_id();
        Ok(TransferOutcome { step, id, file_count: self.file_count, missing_file_count, latest_step })
    }

    async fn store_files(
        &self,
        count_bytes: impl Fn(u32) -> u64,
        open_file: impl Fn(u32, &Pipeline) -> RecordStream,
    ) -> Result<()> {
        let (own_files, mut files) =
            (self.options.part.select_files(self.file_count), self.attempt.list_missing_files().await?);
        files.retain(|file| own_files.contains(file));
        if files.is_empty() {
            return Ok(());
        }
        let destination =
            &Arc::new(Destination::open(&self.attempt, self.description, self.restored_ids.clone()).await?);
        let store_file = |file, pipeline: &_| {
            let records = open_file(file, pipeline);
            async move {
                let store_record = |record| {
                    let destination = destination.clone();
                    async move { Ok(destination.store_record(record).await?) }
                };
                records.consume_records(store_record).await?;
                Ok(self.attempt.record_file(file).await?)
            }
        };
        self.options.transfer_files(files, count_bytes, store_file).await
    }
}
