//! Determines and changes the size of a file.
//!
//! Every commit that shortens a file puts its record. So between two epochs with the same record, the size only grows.

use std::sync::atomic::{AtomicU32, Ordering};

use bytes::Bytes;
use epochstore_client::{Epoch, Error, ReadPosition, Versioned};
use serde::{Deserialize, Serialize};

use crate::error::reject_argument;
use crate::format::{FILE_BYTES_MAX, Record};
use crate::metadata::{StoredRecord, convert_data_error};
use crate::times::NewTime;
use crate::transaction::Transaction;
use crate::{FileError, FileSystem, Node, Result};

/// Later attempts of an append or a truncation have no condition on the modification time, so syncs cannot starve them.
const TIME_CONDITION_ATTEMPT_COUNT: u32 = 3;

/// The size of a file at one epoch.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct FileSize {
    pub(crate) byte_count: u64,
    pub(crate) epoch: Epoch,
    /// The epoch at which the record was put.
    pub(crate) record_epoch: Epoch,
}

/// What an append or a truncation has read.
pub(crate) struct SizeState {
    pub(crate) record: Record,
    /// The epoch of the last append or reservation.
    pub(crate) append_epoch: Option<Epoch>,
    pub(crate) size: FileSize,
    time: Option<Versioned<Bytes>>,
}

/// The count of the attempts of one append or truncation.
#[derive(Default)]
pub(crate) struct AttemptCount(AtomicU32);

impl FileSystem {
    /// Returns the size at an epoch of at least `minimum`. `record` has just been read.
    pub(crate) async fn find_size(&self, node: Node, mut record: StoredRecord, mut minimum: Epoch) -> Result<FileSize> {
        let mut restart_count = 0;
        loop {
            match self.try_find_size(node, record, minimum).await {
                Err(FileError::Store(error @ Error::EpochReclaimed { horizon, .. }))
                    if self.get_position().allows_restart(&error, restart_count) =>
                {
                    // The latest epoch of an idle group can stay below the horizon of another.
                    minimum = minimum.max(horizon);
                    (record, restart_count) = (self.read_record(node).await?, restart_count + 1);
                }
                result => return result,
            }
        }
    }

    /// The groups of the record and of the data apply a commit at different times, so the one that is behind is asked
    /// again at the epoch of the other.
    async fn try_find_size(&self, node: Node, mut record: StoredRecord, minimum: Epoch) -> Result<FileSize> {
        let mut data_end = self.find_data_end(node, &record, &self.get_position()).await?;
        let (epoch, first_write_epoch) = (data_end.epoch.max(record.write_epoch).max(minimum), record.write_epoch);
        if record.read_epoch < epoch {
            record = self.read_record_at(node, &ReadPosition::Epoch(epoch)).await?;
        }
        // Another record may reserve further groups.
        if data_end.epoch < epoch || record.write_epoch != first_write_epoch {
            data_end = self.find_data_end(node, &record, &ReadPosition::Epoch(epoch)).await?;
        }
        debug_assert!(record.read_epoch.min(data_end.epoch) >= epoch, "both parts of a size must cover its epoch");
        Ok(FileSize { byte_count: data_end.value.max(record.value.size_min), epoch, record_epoch: record.write_epoch })
    }

    async fn find_data_end(
        &self,
        node: Node,
        record: &StoredRecord,
        position: &ReadPosition,
    ) -> Result<Versioned<u64>> {
        let data = self.attach_reserved_data(node, &record.value, record.read_epoch)?;
        data.get_size(position).await.map_err(|error| convert_data_error(&data, error))
    }

    /// Sets a file's size, and punches its data beyond in the same commit. A longer file is unchanged unless `may_shrink`.
    pub(crate) async fn truncate_node(&self, node: Node, size: u64, may_shrink: bool) -> Result<()> {
        if size > FILE_BYTES_MAX {
            return Err(reject_argument(format!("size={size} exceeds {FILE_BYTES_MAX}")));
        }
        let attempts = AttemptCount::default();
        self.retry_conflicts(|| self.try_truncate(node, size, may_shrink, &attempts)).await
    }

    async fn try_truncate(&self, node: Node, size: u64, may_shrink: bool, attempts: &AttemptCount) -> Result<()> {
        let mut transaction = self.begin_transaction()?;
        let state = transaction.read_size(node).await?;
        transaction.advance_size_time(node, &state, attempts)?;
        let SizeState { record, append_epoch, size: old_size, .. } = state;
        let data = self.attach_reserved_data(node, &record, Epoch::ZERO)?;
        let is_shortened = size < old_size.byte_count;
        if is_shortened && !may_shrink {
            return Ok(());
        }
        // An extension punches nothing, so that it cannot erase a concurrent write.
        let tail = size..if is_shortened { record.reserved_bytes } else { size };
        if tail.is_empty() {
            // A concurrent write counts as later than this commit, which an append at the old size cannot.
            transaction.require_value(&node.build_append_key(), append_epoch)?;
        } else {
            // A write beyond the reservation puts the record first, which fails this commit.
            transaction.punch_array(&data, tail.into())?;
        }
        let new_record = Record { size_min: size, ..record.clone() };
        if is_shortened || new_record != record {
            transaction.put_value(&node.build_record_key(), &new_record)?;
        }
        transaction.commit().await.map(drop)
    }
}

impl Transaction<'_> {
    /// Only the record becomes a condition.
    pub(crate) async fn read_size(&mut self, node: Node) -> Result<SizeState> {
        let keys = [node.build_record_key(), node.build_append_key(), node.build_time_key()];
        let Versioned { epoch, value: values } = self.file_system.read_values(&keys).await?;
        let record = StoredRecord::decode(node, epoch, values[0].as_ref())?;
        self.require_value(&keys[0], Some(record.write_epoch))?;
        let append_epoch = values[1].as_ref().map(|stored| stored.epoch);
        let size = self.file_system.find_size(node, record.clone(), append_epoch.unwrap_or_default()).await?;
        Ok(SizeState { record: record.value, append_epoch, size, time: values[2].clone() })
    }

    /// Advances the modification time without undoing a concurrent sync's. A reader may have seen that time with the old size,
    /// so every attempt stores a later one.
    pub(crate) fn advance_size_time(&mut self, node: Node, state: &SizeState, attempts: &AttemptCount) -> Result<()> {
        let key = node.build_time_key();
        let time = if attempts.0.fetch_add(1, Ordering::Relaxed) < TIME_CONDITION_ATTEMPT_COUNT {
            self.require_value(&key, state.time.as_ref().map(|stored| stored.epoch))?;
            NewTime::Current
        } else {
            // This may replace marks that have been stored since the read.
            NewTime::Unsynced(None)
        };
        self.put_time_after(&key, time, state.time.as_ref()).map(drop)
    }
}
