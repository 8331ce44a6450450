//! Keeps a file's data below the `reserved_bytes` of its record, where its size, truncation and removal find them.
//!
//! Only a rollback lowers a reservation, and groups then refuse every write that was validated before it. So writes use an
//! array of the reserved length, whose validation fails if the record reserves less.

use epochstore_client::{Array, ArrayDefinition, Epoch};

use crate::format::{Record, decode_dated_record};
use crate::{File, FileSystem, Node, Result};

/// The part of a file's array that its record reserved at `epoch`.
#[derive(Clone)]
pub(crate) struct ReservedRange {
    pub(crate) data: Array,
    pub(crate) epoch: Epoch,
}

impl ReservedRange {
    pub(crate) fn get_length(&self) -> u64 {
        self.data.get_definition().get_shape()[0]
    }
}

impl FileSystem {
    pub(crate) fn attach_reserved_range(
        &self,
        node: Node,
        label: String,
        chunk_bytes: u64,
        length: u64,
        epoch: Epoch,
    ) -> Result<ReservedRange> {
        let array = self.describe_data(node, label, chunk_bytes, length, epoch)?;
        Ok(ReservedRange { data: self.get_container().attach_owned_array_if(array, is_reserved), epoch })
    }
}

fn is_reserved(record: &[u8], definition: &ArrayDefinition) -> bool {
    decode_dated_record(record).is_ok_and(|(record, _)| record.reserved_bytes >= definition.get_shape()[0])
}

impl File {
    /// Records that the file may have data below `end`. This precedes the data, so a removal frees all of it. With
    /// `must_renew`, the handle's earlier reservation is checked against the record, and restored if necessary.
    pub(crate) async fn reserve_bytes(&self, end: u64, must_renew: bool) -> Result<ReservedRange> {
        let (file_system, node) = (&self.0.file_system, self.get_node());
        let mut reserved = self.0.reserved_range.lock().await;
        let previous_length = reserved.get_length();
        if !must_renew && previous_length >= end {
            return Ok(reserved.clone());
        }
        // The ranks of a shared file restore the same length, so their updates do not conflict.
        let update = |record: &mut Record| {
            record.reserved_bytes = record.reserved_bytes.max(previous_length);
            record.reserve_bytes(end);
        };
        let record = file_system.update_record(node, None, update).await?;
        let (label, Record { chunk_bytes, reserved_bytes, .. }) = (self.0.data.get_name().into(), record.value);
        *reserved = file_system.attach_reserved_range(node, label, chunk_bytes, reserved_bytes, record.epoch)?;
        Ok(reserved.clone())
    }
}
