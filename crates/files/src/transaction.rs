//! Optimistic transactions: a commit is conditional on every value that was read for it.

use bytes::Bytes;
use epochstore_client::{Array, Batch, Epoch, Error, RetryTimer, Selection, Versioned};
use serde::Serialize;

use crate::format::{Key, Node, Record, encode_value};
use crate::metadata::decode_record;
use crate::{FileError, FileSystem, Result};

pub(crate) struct Transaction<'a> {
    pub(crate) file_system: &'a FileSystem,
    batch: Batch<'a>,
}

impl FileSystem {
    pub(crate) fn begin_transaction(&self) -> Result<Transaction<'_>> {
        self.check_writable()?;
        Ok(Transaction { file_system: self, batch: self.get_container().begin_batch() })
    }

    /// Repeats `attempt`, which runs one transaction, until it has no conflict.
    pub(crate) async fn retry_conflicts<T, F: Future<Output = Result<T>>>(&self, attempt: impl Fn() -> F) -> Result<T> {
        // Modification times come from this estimate.
        self.get_container().get_pool().get_session().refresh_stale_clock().await?;
        let mut timer = RetryTimer::for_session(self.get_container().get_pool().get_session());
        loop {
            match attempt().await {
                Err(FileError::Store(Error::ConditionFailed(_))) if timer.wait_for_retry().await => {}
                result => return result,
            }
        }
    }
}

impl Transaction<'_> {
    /// Reads values, and makes the commit fail if one of them changes.
    pub(crate) async fn read_values(&mut self, keys: &[Key]) -> Result<Vec<Option<Versioned<Bytes>>>> {
        let values = self.file_system.read_values(keys).await?.value;
        for (key, value) in keys.iter().zip(&values) {
            self.require_value(key, value.as_ref().map(|value| value.epoch))?;
        }
        Ok(values)
    }

    /// Makes the commit fail unless the key's value was put at `epoch`, or, for `None`, there is none.
    pub(crate) fn require_value(&mut self, (dkey, akey): &Key, epoch: Option<Epoch>) -> Result<()> {
        self.batch.require_value_of_any_dkey(&self.file_system.tree, dkey, akey, epoch)?;
        Ok(())
    }

    /// Makes the group of a key that has been read coordinate the commit, so that no intent guards that key.
    pub(crate) fn set_coordinating_key(&mut self, (dkey, _): &Key) {
        self.batch.set_coordinating_dkey(dkey);
    }

    pub(crate) async fn read_record(&mut self, node: Node) -> Result<Record> {
        decode_record(node, self.read_values(&[node.build_record_key()]).await?[0].as_ref())
    }

    pub(crate) fn put_value(&mut self, (dkey, akey): &Key, value: &impl Serialize) -> Result<()> {
        self.batch.put_value(&self.file_system.tree, dkey, akey, encode_value(value))?;
        Ok(())
    }

    pub(crate) fn remove_values(&mut self, keys: &[Key]) -> Result<()> {
        for (dkey, akey) in keys {
            self.batch.punch_akey(&self.file_system.tree, dkey, akey)?;
        }
        Ok(())
    }

    pub(crate) fn write_array(&mut self, array: &Array, selection: Selection, bytes: Bytes) -> Result<()> {
        self.batch.write_array(array, &[selection], bytes)?;
        Ok(())
    }

    pub(crate) fn punch_array(&mut self, array: &Array, selection: Selection) -> Result<()> {
        self.batch.punch_array(array, &[selection])?;
        Ok(())
    }

    pub(crate) fn destroy_array(&mut self, array: &Array) -> Result<()> {
        self.batch.destroy_array(array)?;
        Ok(())
    }

    pub(crate) async fn commit(self) -> Result<Epoch> {
        Ok(self.batch.commit().await?)
    }
}
