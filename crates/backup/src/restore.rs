//! Fills a container under a staging name, and then renames it. So no application sees an unfinished restore.
//!
//! A later delta overwrites an earlier one, so no write of an earlier process may arrive late. Each process that copies
//! deltas therefore replaces the container's [`RestoreRecord`], and raises the write fence to the epoch of that put.

use std::sync::Arc;

use epochstore_archive::{ArchiveId, Progress};
use epochstore_client::run_settings::{KEEP_COUNT_AKEY, RUN_OBJECT, SETTINGS_DKEY};
use epochstore_client::{
    Container, ContainerOptions, DeltaWriter, Epoch, Error, KeyRange, PendingChunks, Pool, ReadPosition, Redundancy,
    Result, Versioned,
};
use epochstore_dataset::{RestoreGuard, RestoredIds, Run, TransferOptions};
use epochstore_protocol::CatalogVersion;
use futures::TryFutureExt;
use serde::{Deserialize, Serialize};

use crate::contents::{decode_versioned, encode_versioned, prepare_record};
use crate::set::{Backup, build_transfer_options};
use crate::{BackupInfo, BackupSet};

/// Separates the container's name from the start of the backup's id.
const STAGING_INFIX: &str = ".restoring-";
/// The dkey and the akey of the [`RestoreRecord`].
const RECORD_KEY: &[u8] = b"record";
/// Has an akey for each data file that is stored: the backup's number and the file's index.
const FILES_DKEY: &[u8] = b"files";

/// The arguments of [`restore_backup`] that have defaults.
#[derive(Clone, Default)]
pub struct RestoreOptions {
    /// Selects a backup other than the last.
    pub number: Option<u32>,
    /// Replaces that of the source.
    pub redundancy: Option<Redundancy>,
    /// Counts the bytes of this call.
    pub progress: Arc<Progress>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct RestoreRecord {
    backup: ArchiveId,
    /// That of the pool at the beginning. An accepted loss can discard data and keep the record of its file.
    restored_version: Option<CatalogVersion>,
    stage: Stage,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Stage {
    Deltas,
    Checkpoints,
    /// Only the renaming follows.
    Complete,
}

/// Creates the container `name` in `pool` from a backup of `set`. It needs an administrator's credential.
///
/// After a failure the container does not exist, and a repetition continues in `NAME.restoring-ID`.
pub async fn restore_backup(set: &BackupSet, pool: &Pool, name: &str, options: RestoreOptions) -> Result<BackupInfo> {
    let chain = set.open_restorable_chain(options.number, &options.progress).await?;
    let backup = &chain[chain.len() - 1];
    let container = open_staging_container(pool, name, backup, options.redundancy).await?;
    let restore = Restore { set, container, chain: &chain, backup, options: build_transfer_options(options.progress) };
    match Box::pin(restore.fill_container()).await {
        Err(Error::Fenced { .. }) => return Err(restore.report_other_process()),
        result => result?,
    }
    pool.rename_container(restore.container.get_id(), name).await?;
    Ok(backup.build_info())
}

/// It refuses an existing container `name` even if that has been restored from `backup`, because it may have changed since.
async fn open_staging_container(
    pool: &Pool,
    name: &str,
    backup: &Backup,
    redundancy: Option<Redundancy>,
) -> Result<Container> {
    let (prefix, source_options) = (format!("{name}{STAGING_INFIX}"), backup.description.options);
    let staging_name = format!("{prefix}{:.8}", backup.get_id().to_string());
    // In this order, a container that an earlier process renames meanwhile is found under one of its names.
    let records = pool.list_containers().await?;
    match pool.open_container(name).await {
        Ok(container) => {
            let is_restored =
                load_record(&container).await?.is_some_and(|stored| stored.value.backup == backup.get_id());
            return Err(Error::AlreadyExists(format!(
                "container {name:?}{}; a restore creates its container, so delete it or choose another name",
                if is_restored { ", which has been restored from this backup" } else { "" }
            )));
        }
        Err(Error::NotFound(_)) => {}
        Err(error) => return Err(error),
    }
    if let Some(other) = records.iter().find(|record| record.name.starts_with(&prefix) && record.name != staging_name) {
        return Err(Error::AlreadyExists(format!(
            "container {:?} is an unfinished restore of another backup; select that with --number, or delete the container",
            other.name
        )));
    }
    let options = ContainerOptions { redundancy: redundancy.unwrap_or(source_options.redundancy), ..source_options };
    let container = match records.iter().find(|record| record.name == staging_name) {
        Some(record) => Container::from_record(pool, record),
        None => pool.open_or_create_container(&staging_name, options).await?,
    };
    match container.get_options().redundancy {
        actual if redundancy.is_none_or(|requested| requested == actual) => Ok(container),
        actual => Err(Error::AlreadyExists(format!(
            "container {staging_name:?} is an unfinished restore with redundancy {actual}; repeat that, or delete the container"
        ))),
    }
}

async fn load_record(container: &Container) -> Result<Option<Versioned<RestoreRecord>>> {
    let stored = container.open_restore_object().get(RECORD_KEY, RECORD_KEY, &ReadPosition::Latest).await?.value;
    stored.map(|Versioned { epoch, value }| Ok(Versioned { epoch, value: decode_versioned(&value)? })).transpose()
}

struct Restore<'a> {
    set: &'a BackupSet,
    container: Container,
    chain: &'a [Backup],
    /// The last of `chain`.
    backup: &'a Backup,
    options: TransferOptions,
}

impl Restore<'_> {
    async fn fill_container(&self) -> Result<()> {
        let stored = load_record(&self.container).await?;
        let record = stored.as_ref().map_or(self.build_record(Stage::Deltas), |stored| stored.value);
        self.verify_record(record)?;
        match stored {
            Some(Versioned { epoch, .. }) if record.stage == Stage::Checkpoints => {
                self.store_checkpoints(record, epoch).await?
            }
            Some(_) if record.stage == Stage::Complete => {}
            stored => {
                let epoch = match self.store_deltas(record, stored.map(|stored| stored.epoch)).await {
                    Err(Error::ConditionFailed(_)) => return Err(self.report_other_process()),
                    result => result?,
                };
                self.store_checkpoints(record, epoch).await?
            }
        }
        self.container.get_pool().get_session().refresh_map().await?;
        self.verify_record(record)
    }

    /// Their snapshots have the arrays, values and files too, so a rollback to one removes none of those.
    async fn store_checkpoints(&self, record: RestoreRecord, record_epoch: Epoch) -> Result<()> {
        let (container, description) = (&self.container, &self.backup.description);
        let (run, mut ids) = (Run::new_on_static_runtime(container.clone()), RestoredIds::default());
        // After another process has finished, an import would recreate a checkpoint that a user has deleted.
        let guard = RestoreGuard { key: RECORD_KEY, epoch: record_epoch };
        for checkpoint in &description.checkpoints {
            let directory = self.set.locate_checkpoint(checkpoint.id.serial)?;
            run.restore_checkpoint(&directory, checkpoint.is_pinned, &mut ids, guard, &self.options).await?;
        }
        let (object, mut batch) = (&container.open_restore_object(), container.begin_batch());
        let next_record = RestoreRecord { stage: Stage::Complete, ..record };
        batch.require_value(object, RECORD_KEY, RECORD_KEY, Some(record_epoch))?;
        batch.put_value(object, RECORD_KEY, RECORD_KEY, encode_versioned(&next_record))?;
        // Each import would apply it.
        if let Some(keep_count) = description.keep_count.clone() {
            batch.put_value(&container.open_object(RUN_OBJECT)?, SETTINGS_DKEY, KEEP_COUNT_AKEY, keep_count)?;
        }
        match batch.commit().await {
            Err(Error::ConditionFailed(_)) => Err(self.report_other_process()),
            result => result.map(drop),
        }
    }

    /// `record_epoch` is that of the stored record, if there is one. Returns that of the next stage's record.
    async fn store_deltas(&self, record: RestoreRecord, record_epoch: Option<Epoch>) -> Result<Epoch> {
        let object = self.container.open_restore_object();
        let record_epoch = object.put_if(RECORD_KEY, RECORD_KEY, record_epoch, encode_versioned(&record)).await?;
        let container = self.container.with_fence_token(record_epoch.0);
        container.raise_write_fence(record_epoch.0).await?;
        let (object, writer) = (&container.open_restore_object(), &DeltaWriter::new(container.clone()));
        let all_keys = KeyRange { limit: usize::MAX, ..KeyRange::default() };
        let stored_akeys = object.list_akeys(FILES_DKEY, &all_keys, &ReadPosition::Latest).await?.keys;
        for backup @ Backup { archive, description, .. } in self.chain {
            let format_akey = |file: u32| [description.number, file].map(u32::to_be_bytes).concat();
            let mut files = backup.list_files();
            files.retain(|&file| stored_akeys.binary_search(&format_akey(file).into()).is_err());
            let store_file = |file, pipeline: &_| {
                let (records, akey) = (archive.read_file(file, pipeline), format_akey(file));
                let prepare = move |mut pending, record| async move {
                    let store = prepare_record(writer.clone(), &mut pending, record).await?;
                    Ok((pending, store.err_into()))
                };
                async move {
                    let pending = PendingChunks::new(description.base.is_none());
                    writer.write_chunks(records.prepare_and_consume_records(pending, prepare).await?).await?;
                    Ok(object.put(FILES_DKEY, &akey, "").await.map(drop)?)
                }
            };
            self.options.transfer_files(files, |file| archive.get_file_bytes(file), store_file).await?;
        }
        writer.finish_state(&self.backup.description.staged_objects).await?;
        let (mut batch, next_record) = (container.begin_batch(), RestoreRecord { stage: Stage::Checkpoints, ..record });
        batch.require_value(object, RECORD_KEY, RECORD_KEY, Some(record_epoch))?;
        batch.put_value(object, RECORD_KEY, RECORD_KEY, encode_versioned(&next_record))?;
        batch.punch_dkey(object, FILES_DKEY)?;
        batch.commit().await
    }

    fn build_record(&self, stage: Stage) -> RestoreRecord {
        let restored_version = self.container.get_pool().get_session().get_restored_version();
        RestoreRecord { backup: self.backup.get_id(), restored_version, stage }
    }

    fn verify_record(&self, record: RestoreRecord) -> Result<()> {
        if record == self.build_record(record.stage) {
            return Ok(());
        }
        Err(Error::ConditionFailed(format!(
            "container {:?} has the data of another backup, or an accepted loss may have discarded its writes; delete it, \
             and repeat the restore",
            self.container.get_name()
        )))
    }

    fn report_other_process(&self) -> Error {
        let name = self.container.get_name();
        Error::ConditionFailed(format!("another process has taken over the restore into container {name:?}"))
    }
}
