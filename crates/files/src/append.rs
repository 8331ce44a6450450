//! Atomic appends. Each one puts the file's append key and is conditional on it, so of two that have read the same size
//! only one commits. The condition on the record orders it with truncations.

use bytes::Bytes;

use crate::metadata::convert_data_error;
use crate::size::{AttemptCount, SizeState};
use crate::write_queue::copy_bytes;
use crate::{File, Result};

impl File {
    /// Writes `data` at the end of the file in one commit, and returns the offset after it. It overwrites no other
    /// append, no committed write, and no write that this file system has queued.
    pub async fn append(&self, data: &[u8]) -> Result<u64> {
        self.check_memory(data.len())?;
        let (Ok(end) | Err(end)) = self.append_at_size(None, copy_bytes(data)).await?;
        Ok(end)
    }

    /// Like [`Self::append`], without a copy. If the size differs from `expected_size`, it writes nothing, and the inner
    /// error is the size.
    pub async fn append_at_size(&self, expected_size: Option<u64>, data: Bytes) -> Result<Result<u64, u64>> {
        self.check_writable()?;
        self.check_memory(data.len())?;
        self.wait_for_all_handles().await?;
        if data.is_empty() {
            return self.get_size().await.map(Ok);
        }
        let _guard = self.0.shared.append_lock.lock().await;
        let attempts = AttemptCount::default();
        let result =
            self.0.file_system.retry_conflicts(|| self.try_append(expected_size, data.clone(), &attempts)).await;
        // The append's time covers no later write.
        *self.0.time_update.lock() = None;
        self.invalidate_cache();
        result
    }

    async fn try_append(
        &self,
        expected_size: Option<u64>,
        bytes: Bytes,
        attempts: &AttemptCount,
    ) -> Result<Result<u64, u64>> {
        let (node, data) = (self.get_node(), &self.0.data);
        let mut transaction = self.0.file_system.begin_transaction()?;
        let state = transaction.read_size(node).await?;
        transaction.advance_size_time(node, &state, attempts)?;
        let SizeState { record: old_record, append_epoch, size, .. } = state;
        if expected_size.is_some_and(|expected_size| expected_size != size.byte_count) {
            return Ok(Err(size.byte_count));
        }
        let range = size.byte_count..size.byte_count.saturating_add(bytes.len() as u64);
        self.check_ranges(std::slice::from_ref(&range), bytes.len())?;
        transaction.require_value(&node.build_append_key(), append_epoch)?;
        transaction.put_value(&node.build_append_key(), &())?;
        let mut record = old_record.clone();
        record.reserve_bytes(range.end);
        self.apply_set_id_policy(&mut record);
        if record != old_record {
            transaction.put_value(&node.build_record_key(), &record)?;
        }
        transaction.write_array(data, range.clone().into(), bytes)?;
        match transaction.commit().await {
            Err(crate::FileError::Store(error)) => Err(convert_data_error(data, error)),
            result => result.and(Ok(Ok(range.end))),
        }
    }
}
