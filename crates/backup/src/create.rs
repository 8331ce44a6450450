//! Begins, resumes and completes backups.
//!
//! A backup takes its snapshots, stores its header, writes its files and the archives of its checkpoints, and then its
//! manifest. The header fixes the contents, so a repetition writes only the files that are missing.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;

use epochstore_archive::{
    Archive, ArchiveHeader, ArchiveId, Part, Pipeline, Progress, RecordLoad, RecordStream, run_blocking, sync_directory,
};
use epochstore_client::run_settings::{KEEP_COUNT_AKEY, RUN_OBJECT, SETTINGS_DKEY};
use epochstore_client::{Container, DeltaReader, Epoch, Error, PendingBatch, ReadPosition, Result, Snapshot};
use epochstore_dataset::{Run, TransferOptions};
use epochstore_protocol::{CatalogVersion, CheckpointId, draw_random_bytes};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};

use crate::contents::{BACKUP_KIND, Base, Checkpoint, Description, build_record, encode_versioned};
use crate::plan::plan_files;
use crate::prune::omit_unidentified;
use crate::set::{Backup, build_transfer_options};
use crate::snapshots::SetSnapshots;
use crate::{BackupInfo, BackupSet};

/// Adds a backup of `container` to the set in `directory`, which it creates if necessary. The backup has every write and
/// every checkpoint that was acknowledged before the call.
///
/// It first completes an unfinished backup. Unless `is_full`, it copies only what has changed since the last one, if the
/// snapshot of that still exists.
pub async fn create_backup(
    container: &Container,
    directory: &Path,
    is_full: bool,
    progress: Arc<Progress>,
) -> Result<BackupInfo> {
    let set = BackupSet::create(directory, container).await?;
    let (_lock, snapshots) = (set.lock_set()?, SetSnapshots::new(container, set.get_id()));
    let writer = BackupWriter { container, set, snapshots, options: build_transfer_options(progress) };
    let has_resumed_full_backup = Box::pin(writer.resume_last_backup()).await?;
    let backup = Box::pin(writer.begin_backup(is_full && !has_resumed_full_backup)).await?;
    let work = writer.list_remaining_work(&backup).await?;
    Box::pin(writer.complete_backup(&backup, work)).await?;
    Ok(writer.set.open_backup(backup.description.number, true).await?.build_info())
}

struct BackupWriter<'a> {
    container: &'a Container,
    set: BackupSet,
    snapshots: SetSnapshots<'a>,
    options: TransferOptions,
}

/// What a backup lacks.
struct RemainingWork {
    files: Vec<u32>,
    checkpoints: Vec<Checkpoint>,
}

impl RemainingWork {
    /// Returns the epochs that it reads.
    fn list_epochs(&self, description: &Description) -> Vec<Epoch> {
        let delta_epochs = description.base.map(|base| base.epoch).into_iter().chain([description.epoch]);
        let checkpoint_epochs = self.checkpoints.iter().map(|checkpoint| checkpoint.epoch);
        delta_epochs.filter(|_| !self.files.is_empty()).chain(checkpoint_epochs).collect()
    }
}

impl BackupWriter<'_> {
    /// Completes an unfinished backup, or removes it if it is damaged or its source is gone. Returns whether it has completed a full one.
    async fn resume_last_backup(&self) -> Result<bool> {
        let Some(number) = self.set.list_numbers()?.pop_last() else { return Ok(false) };
        let path = self.set.locate_backup(number)?;
        if Archive::has_manifest(&path)? {
            // Its process may have been killed before its last sync, and the next step releases the snapshot of its base.
            run_blocking(move || sync_directory(&path)).await?;
            return Ok(false);
        }
        let Some(backup) = omit_unidentified(self.set.open_backup(number, false).await)? else {
            // Any other directory stays, and the next backup needs `--full`.
            run_blocking(move || Archive::remove_unstarted(&path)).await?;
            return Ok(false);
        };
        let (work, snapshots) = (self.list_remaining_work(&backup).await?, self.snapshots.list_snapshots().await?);
        let is_available = |epoch| snapshots.contains_key(epoch) && self.has_same_history(&backup.description);
        let mut stored_files = backup.list_files();
        stored_files.retain(|file| work.files.binary_search(file).is_err());
        let is_intact =
            omit_unidentified(backup.archive.check_files(stored_files).await.map_err(Error::from))?.is_some();
        if is_intact && work.list_epochs(&backup.description).iter().all(is_available) {
            self.complete_backup(&backup, work).await?;
            return Ok(backup.description.base.is_none());
        }
        run_blocking(move || backup.archive.remove()).await?;
        Ok(false)
    }

    async fn begin_backup(&self, is_full: bool) -> Result<Backup> {
        let last_number = self.set.list_numbers()?.pop_last();
        let number = last_number.unwrap_or(0).checked_add(1);
        let number = number.ok_or_else(|| Error::InvalidArgument("the last backup has the highest number".into()))?;
        let previous = match last_number.filter(|_| !is_full) {
            Some(last_number) => self.find_base(last_number).await?,
            None => None,
        };
        // A process may have been killed between its snapshots and its header.
        let base_epochs = Vec::from_iter(previous.iter().map(|base| base.description.epoch));
        self.snapshots.release_snapshots(&base_epochs).await?;
        let result = Box::pin(self.create_header(number, previous, &base_epochs)).await;
        // No repetition continues a backup without a header. After an outage, the next one releases the snapshots.
        if matches!(&result, Err(error) if !matches!(error, Error::Unavailable(_) | Error::OutcomeUnknown(_))) {
            let _ = self.snapshots.release_snapshots(&base_epochs).await;
        }
        result
    }

    /// Takes the snapshots of a new backup. While the catalog has no room for all, it copies the oldest checkpoints first.
    async fn take_snapshots(&self, base_epochs: &[Epoch]) -> Result<(Vec<Checkpoint>, Snapshot)> {
        loop {
            // In this order, the backup has all that a job wrote before one of these checkpoints.
            let attempt = async {
                Ok((self.snapshots.hold_checkpoints(&self.set).await?, self.snapshots.create_snapshot().await?))
            };
            match attempt.await {
                Err(Error::NoSpace(_)) if Box::pin(self.export_held_checkpoints(base_epochs)).await? > 0 => {}
                result => return result,
            }
        }
    }

    /// Copies the run's checkpoints that have a snapshot of the set, and returns their count. It releases all snapshots
    /// but those at `base_epochs`.
    async fn export_held_checkpoints(&self, base_epochs: &[Epoch]) -> Result<usize> {
        let (run, mut exported_count) = (Run::new_on_static_runtime(self.container.clone()), 0);
        let mut snapshots = self.snapshots.list_snapshots().await?;
        snapshots.retain(|epoch, _| !base_epochs.contains(epoch));
        for info in run.list_checkpoints().await? {
            let Some(snapshot) = info.snapshot.and_then(|own| snapshots.remove(&own.epoch)) else { continue };
            let (id, name) = (CheckpointId { serial: info.id, step: info.step }, snapshot.name.clone());
            run.export_snapshot((id, snapshot), &self.set.locate_checkpoint(id.serial)?, &self.options).await?;
            self.snapshots.release_snapshot(&name).await?;
            exported_count += 1;
        }
        self.snapshots.release_snapshots(base_epochs).await?;
        Ok(exported_count)
    }

    async fn create_header(&self, number: u32, previous: Option<Backup>, base_epochs: &[Epoch]) -> Result<Backup> {
        let (checkpoints, snapshot) = self.take_snapshots(base_epochs).await?;
        let (epoch, restored_version) = (snapshot.epoch, self.get_restored_version());
        let (run_object, position) = (self.container.open_object(RUN_OBJECT)?, ReadPosition::Epoch(epoch));
        let keep_count = run_object.get(SETTINGS_DKEY, KEEP_COUNT_AKEY, &position).await?.value;
        // A rollback by an earlier release may have removed all records of a run with checkpoints, except its setting.
        let is_run = (keep_count.is_some() && !checkpoints.is_empty())
            || Run::new_on_static_runtime(self.container.clone()).has_records(epoch).await?;
        // The snapshot may have waited for an accepted loss.
        let can_continue = |base: &Description| (base.is_run, base.restored_version) == (is_run, restored_version);
        let base = previous.filter(|base| can_continue(&base.description)).map(|base| Base {
            number: base.description.number,
            id: base.get_id(),
            epoch: base.description.epoch,
        });
        let mut description = Description {
            set_id: self.set.get_id(),
            number,
            base,
            time: snapshot.get_creation_time(),
            epoch,
            restored_version,
            options: self.container.fetch_options().await?,
            is_run,
            keep_count: keep_count.map(|stored| stored.value),
            checkpoints,
            staged_objects: Vec::new(),
            files: Vec::new(),
        };
        let reader = self.open_delta(&description).await?;
        description.staged_objects = reader.list_staged_objects().await?;
        description.files = plan_files(&reader, self.container.get_pool().list_groups()).await?;
        let header = ArchiveHeader {
            id: ArchiveId(draw_random_bytes()?),
            file_count: description.files.len() as u32,
            kind: BACKUP_KIND.to_owned(),
            title: format!("backup {number} of container {} at epoch {epoch}", self.container.get_name()),
            description: encode_versioned(&description),
        };
        let archive = Archive::create(&self.set.locate_backup(number)?, header).await?;
        Ok(Backup { archive, description, is_complete: false })
    }

    /// Returns the backup with `number` if a delta can continue it.
    async fn find_base(&self, number: u32) -> Result<Option<Backup>> {
        let add_remedy = |error| match error {
            Error::NotFound(cause) | Error::Corrupt(cause) | Error::Malformed(cause) => Error::Corrupt(format!(
                "an incremental backup would depend on backup {number}, so pass --full unless this can be repaired: {cause}"
            )),
            error => error,
        };
        let backup = self.set.open_chain(number).await.map_err(add_remedy)?.pop();
        let snapshots = self.snapshots.list_snapshots().await?;
        Ok(backup.filter(|Backup { description, .. }| {
            snapshots.contains_key(&description.epoch) && self.has_same_history(description)
        }))
    }

    async fn list_remaining_work(&self, backup: &Backup) -> Result<RemainingWork> {
        let mut checkpoints = Vec::new();
        for &checkpoint in &backup.description.checkpoints {
            if !self.set.has_checkpoint(checkpoint.id).await? {
                checkpoints.push(checkpoint);
            }
        }
        Ok(RemainingWork { files: backup.archive.prepare_part(Part::WHOLE).await?, checkpoints })
    }

    async fn complete_backup(&self, backup: &Backup, mut work: RemainingWork) -> Result<()> {
        let Backup { archive, description, .. } = backup;
        self.options.progress.expect_bytes(self.estimate_bytes(description, &work).await?);
        if !work.files.is_empty() {
            let (reader, plans) = (self.open_delta(description).await?, &description.files);
            let write_file =
                |file, pipeline: &_| archive.write_file(file, self.load_file(&reader, description, file, pipeline));
            let files = std::mem::take(&mut work.files);
            self.options.transfer_files(files, |file| plans[file as usize].byte_count, write_file).await?;
        }
        // The newest checkpoint goes first.
        let (run, snapshots) =
            (Run::new_on_static_runtime(self.container.clone()), self.snapshots.list_snapshots().await?);
        while let Some(Checkpoint { id, epoch, .. }) = work.checkpoints.pop() {
            let snapshot = snapshots.get(&epoch).cloned().ok_or_else(|| {
                Error::NotFound(format!(
                    "the backup's snapshot of step {} has been deleted; repeat the backup",
                    id.step
                ))
            })?;
            run.export_snapshot((id, snapshot), &self.set.locate_checkpoint(id.serial)?, &self.options).await?;
            let mut needed_epochs = work.list_epochs(description);
            needed_epochs.push(description.epoch);
            self.snapshots.release_snapshots(&needed_epochs).await?;
        }
        let numbers = self.set.list_chain_numbers(description.number).await?;
        self.set.sync_archives(&numbers, &backup.iter_serials().collect()).await?;
        match archive.complete().await? {
            0 => self.snapshots.release_snapshots(&[description.epoch]).await,
            count => {
                Err(Error::NotFound(format!("{count} files of backup {}, which were just written", description.number)))
            }
        }
    }

    async fn open_delta(&self, description: &Description) -> Result<DeltaReader> {
        let &Description { base, epoch, restored_version, is_run, .. } = description;
        let (container, exclusions) = (
            self.container.with_required_snapshot(epoch, restored_version),
            if is_run { Run::OWN_DATA } else { Run::OWN_SETTINGS },
        );
        DeltaReader::open(&container, base.map_or(Epoch::ZERO, |base| base.epoch), epoch, exclusions).await
    }

    fn load_file(
        &self,
        reader: &DeltaReader,
        description: &Description,
        file: u32,
        pipeline: &Pipeline,
    ) -> RecordStream {
        let (reader, plan, epoch) = (reader.clone(), &description.files[file as usize], description.epoch);
        let container = self.container.with_required_snapshot(epoch, description.restored_version);
        let batches = stream::iter(plan.iter_slices()).flat_map(move |slice| reader.list_batches(slice));
        let build_load = move |PendingBatch { byte_count, load }| {
            let container = container.clone();
            let future = async move { Ok(build_record(load.await?, &container, epoch).await?) }.boxed();
            RecordLoad { memory_bytes: byte_count, progress_bytes: byte_count, future }
        };
        pipeline.load_records(batches.map_ok(build_load).err_into())
    }

    /// The size of a checkpoint is an estimate, without its incremental variables and strings.
    async fn estimate_bytes(&self, description: &Description, work: &RemainingWork) -> Result<u64> {
        let mut byte_count = work.files.iter().map(|&file| description.files[file as usize].byte_count).sum();
        if work.checkpoints.len() + usize::from(!work.files.is_empty()) > 1 {
            let serials = BTreeSet::from_iter(work.checkpoints.iter().map(|checkpoint| checkpoint.id.serial));
            let infos = Run::new_on_static_runtime(self.container.clone()).list_checkpoints_with_sizes().await;
            // A checkpoint that the set already has may be unreadable.
            let infos = infos.into_iter().flatten().filter(|info| serials.contains(&info.id));
            byte_count += infos.filter_map(|info| info.stored_bytes).sum::<u64>();
        }
        Ok(byte_count)
    }

    fn has_same_history(&self, description: &Description) -> bool {
        description.restored_version == self.get_restored_version()
    }

    fn get_restored_version(&self) -> Option<CatalogVersion> {
        self.container.get_pool().get_session().get_restored_version()
    }
}
