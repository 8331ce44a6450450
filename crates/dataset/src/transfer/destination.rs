//! Stores the records of a checkpoint in an import's attempt. Each can be stored again, by any process.

use bytes::Bytes;
use epochstore_archive::Record;
use epochstore_client::{Array, Error, Object, Result};
use epochstore_protocol::decode;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};

use super::RestoredIds;
use super::arrays::store_boxes;
use super::contents::{ArrayName, AttemptValues, Description, RecordKey, StreamName};
use crate::attempt::ImportAttempt;
use crate::format::{
    MANIFEST_AKEY, ManifestHead, ManifestStream, WRITER_DKEY_PREFIX, WriterState, get_stored_item, open_attempt_object,
};
use crate::incremental::create_recorded_array;
use crate::incremental::history::renumber_ancestors;
use crate::names::INCREMENTAL_PREFIX;
use crate::record::{decode_record, encode_record, open_run_object};
use crate::write::write_streams;

const CONCURRENT_CREATION_COUNT: usize = 64;

pub(super) struct Destination {
    /// The attempt's object.
    object: Object,
    run_object: Object,
    serial: u64,
    values_dkey: String,
    has_manifest: bool,
    arrays: Vec<Array>,
    restored_ids: Option<RestoredIds>,
}

impl Destination {
    /// Creates the arrays, unless another part has.
    pub(super) async fn open(
        attempt: &ImportAttempt,
        description: &Description,
        restored_ids: Option<RestoredIds>,
    ) -> Result<Self> {
        let (container, attempt) = (attempt.open_data_container(), attempt.get_id());
        let (object, has_manifest) = (open_attempt_object(&container, attempt), description.has_manifest);
        let mut creations = Vec::new();
        for (name, definition) in &description.arrays {
            let name = match name {
                ArrayName::Incremental(name) => format!("{INCREMENTAL_PREFIX}{name}"),
                ArrayName::Variable(name) => attempt.format_array_prefix() + name,
            };
            let object = &object;
            creations.push(async move { create_recorded_array(object, &name, definition.clone()).await }.boxed());
        }
        // Without a manifest, the order of the creations is that of the variables.
        let concurrent_count = if has_manifest { CONCURRENT_CREATION_COUNT } else { 1 };
        let arrays = stream::iter(creations).buffered(concurrent_count).try_collect().await?;
        let (run_object, values_dkey) = (open_run_object(&container), attempt.format_values_dkey());
        Ok(Self { object, run_object, serial: attempt.serial, values_dkey, has_manifest, arrays, restored_ids })
    }

    pub(super) async fn store_record(&self, record: Record) -> Result<()> {
        match RecordKey::decode(&record)? {
            RecordKey::Unit { index, .. } if index > u32::MAX.into() => {
                Err(Error::Malformed(format!("a record has unit {index} of a stream")))
            }
            RecordKey::Unit { stream, index } => {
                let stream = match stream {
                    StreamName::Rank(id) => self.object.open_stream(id),
                    StreamName::Pages(stream_index) => ManifestStream::Pages(stream_index).open(&self.object),
                    StreamName::Attributes => ManifestStream::Attributes.open(&self.object),
                };
                stream.write_unit(index, record.payload).await
            }
            RecordKey::Manifest { head } => Box::pin(self.store_manifest(&head, record.join_payload())).await,
            RecordKey::FlushRecords => Box::pin(self.store_flush_records(decode(&record.join_payload())?)).await,
            RecordKey::AttemptValues => Box::pin(self.store_values(decode(&record.join_payload())?)).await,
            RecordKey::Texts { akey } => {
                let (object, dkey) = match self.has_manifest {
                    true => (&self.object, &akey[..]),
                    false => (&self.run_object, self.values_dkey.as_bytes()),
                };
                Box::pin(object.put(dkey, &akey, record.join_payload())).await.map(drop)
            }
            RecordKey::Boxes { array, boxes } => {
                Box::pin(store_boxes(get_stored_item(&self.arrays, array, "array")?, boxes, record.join_payload()))
                    .await
            }
        }
    }

    async fn store_manifest(&self, head: &[u8], root: Bytes) -> Result<()> {
        let (mut head, placement) =
            (ManifestHead::decode(head)?, self.object.get_container().get_pool().get_session().get_placement());
        head.copy_count = head.copy_count.clamp(1, placement.get_map().parameters.group_count.into());
        // The times count from the beginning of the source's attempt, and refer to the servers of its pool.
        head.timing = None;
        let copies = (0..head.copy_count).map(|index| (ManifestStream::Copy(index).open(&self.object), root.clone()));
        write_streams(copies.collect()).await?;
        self.run_object.put(self.values_dkey.as_bytes(), MANIFEST_AKEY, encode_record(&head)).await.map(drop)
    }

    /// Readers list the states of all groups, so one group can have all of these.
    async fn store_flush_records(&self, states: Vec<Bytes>) -> Result<()> {
        let (mut batch, mut dkey) = (self.object.get_container().begin_batch(), None);
        for state in states {
            let WriterState::Flushed(record) = decode_record(&state)? else {
                return Err(Error::Malformed("a record of flush records has another state".into()));
            };
            let id = record.stream.id;
            let dkey = dkey.get_or_insert_with(|| self.object.open_stream(id).find_colocated_dkey(WRITER_DKEY_PREFIX));
            batch.put_value(&self.object, dkey, &id.name.to_be_bytes(), state)?;
        }
        batch.commit().await.map(drop)
    }

    /// Returns the serial number that an ancestor of the source has in this run.
    fn convert_serial(&self, serial: u64) -> u64 {
        match &self.restored_ids {
            Some(ids) => ids.convert_serial(serial),
            // Another pool's time can be ahead, and its checkpoint would then outrank the later ones of this run.
            None if serial >= self.serial => 0,
            None => serial,
        }
    }

    async fn store_values(&self, values: AttemptValues) -> Result<()> {
        for values in values {
            let mut batch = self.run_object.get_container().begin_batch();
            for (akey, value) in values {
                let value = renumber_ancestors(&akey, value, |serial| self.convert_serial(serial))?;
                batch.put_value(&self.run_object, self.values_dkey.as_bytes(), &akey, value)?;
            }
            batch.commit().await?;
        }
        Ok(())
    }
}
