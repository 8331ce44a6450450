//! The description and the records of a backup. They are a stored format: see `docs/internals/archive-format.md`.

use std::time::Duration;

use bytes::Bytes;
use epochstore_archive::{ArchiveId, RECORD_BYTES_MAX, Record};
use epochstore_client::{
    Container, ContainerOptions, DeltaBatch, DeltaWriter, Epoch, Error, ObjectId, PendingChunks, RegionContents,
    Result, ValueKey,
};
use epochstore_files::{FileError, embed_attached_write_time, embed_value_time};
use epochstore_protocol::{CatalogVersion, CheckpointId, decode, encode_into};
use futures::future::BoxFuture;
use futures::{FutureExt, TryStreamExt, stream};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::plan::FilePlan;

pub(crate) const SET_KIND: &str = "backup set";
pub(crate) const BACKUP_KIND: &str = "backup";
/// The first byte of descriptions and keys. Since version 2, written boxes can overlap a punched one.
const FORMAT_VERSION: u8 = 2;
/// A large value has a record of its own, which also contains its key.
const VALUE_BYTES_MAX: usize = RECORD_BYTES_MAX - (1 << 20);
const TIME_LOOKUP_CONCURRENCY_MAX: usize = 16;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Description {
    /// The instance id of the set's header.
    pub(crate) set_id: u64,
    pub(crate) number: u32,
    pub(crate) base: Option<Base>,
    /// When the snapshot was taken, since 1970.
    pub(crate) time: Duration,
    pub(crate) epoch: Epoch,
    /// That of the source's pool. An accepted loss changes it, and may change the state at `epoch`.
    pub(crate) restored_version: Option<CatalogVersion>,
    pub(crate) options: ContainerOptions,
    /// Whether the delta omits the values and arrays of a run. It always omits the run's retention.
    pub(crate) is_run: bool,
    /// The stored value of the run's retention.
    pub(crate) keep_count: Option<Bytes>,
    /// In the order of their ids.
    pub(crate) checkpoints: Vec<Checkpoint>,
    /// The arrays of unfinished replacements. The delta has their data, which only a later backup can give a name.
    pub(crate) staged_objects: Vec<ObjectId>,
    pub(crate) files: Vec<FilePlan>,
}

/// The backup to which a delta applies.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Base {
    pub(crate) number: u32,
    pub(crate) id: ArchiveId,
    pub(crate) epoch: Epoch,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Checkpoint {
    pub(crate) id: CheckpointId,
    pub(crate) epoch: Epoch,
    pub(crate) is_pinned: bool,
}

/// States what the payload of a record is.
#[derive(Serialize, Deserialize)]
pub(crate) enum RecordKey {
    /// The concatenation of values with these lengths. A key without a length has been removed.
    Values(Vec<(ValueKey, Option<u64>)>),
    /// The concatenation of the written bytes of boxes.
    Regions(Vec<RegionContents>),
}

pub(crate) fn encode_versioned(value: &impl Serialize) -> Bytes {
    encode_into(value, vec![FORMAT_VERSION]).into()
}

pub(crate) fn decode_versioned<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    match bytes {
        [1..=FORMAT_VERSION, body @ ..] => Ok(decode(body)?),
        _ => Err(Error::Malformed(format!(
            "a record of a backup has format version {:?}; this release reads versions 1 to {FORMAT_VERSION}",
            bytes.first()
        ))),
    }
}

/// `batch` is from the state of `container` at `epoch`.
pub(crate) async fn build_record(batch: DeltaBatch, container: &Container, epoch: Epoch) -> Result<Record> {
    let mut values = match batch {
        DeltaBatch::Regions(regions, payload) => {
            return Ok(Record { key: encode_versioned(&RecordKey::Regions(regions)), payload });
        }
        DeltaBatch::Values(values) => values,
    };
    let (file_tree, mut lookups) = (container.open_file_tree_object().get_id(), Vec::new());
    for (key, stored) in values.iter_mut().filter(|(key, _)| key.object == file_tree) {
        lookups.extend(stored.as_mut().map(|stored| Ok((&*key, stored))));
    }
    let embed_time = |(key, stored)| embed_attached_write_time(container, epoch, key, stored);
    stream::iter(lookups)
        .try_for_each_concurrent(TIME_LOOKUP_CONCURRENCY_MAX, embed_time)
        .await
        .map_err(convert_file_error)?;
    let (mut keys, mut payload) = (Vec::new(), Vec::new());
    for (key, stored) in values {
        let value = match stored {
            Some(stored) if key.object == file_tree => {
                Some(embed_value_time(&key.akey, stored).map_err(convert_file_error)?)
            }
            stored => stored.map(|stored| stored.value),
        };
        if let Some(value) = value.as_ref().filter(|value| value.len() > VALUE_BYTES_MAX) {
            return Err(Error::InvalidArgument(format!(
                "the value at dkey={:?} akey={:?} of object {} has {} bytes, and a backup takes at most \
                 {VALUE_BYTES_MAX}; remove the value, and the directory of the unfinished backup",
                key.dkey,
                key.akey,
                key.object,
                value.len()
            )));
        }
        keys.push((key, value.as_ref().map(|value| value.len() as u64)));
        payload.extend(value);
    }
    Ok(Record { key: encode_versioned(&RecordKey::Values(keys)), payload })
}

fn convert_file_error(error: FileError) -> Error {
    match error {
        FileError::Store(error) => error,
        error => Error::Malformed(error.to_string()),
    }
}

/// Takes a file's next record, and returns the future that stores it. `pending` keeps a chunk that the next one may continue.
pub(crate) async fn prepare_record(
    writer: DeltaWriter,
    pending: &mut PendingChunks,
    record: Record,
) -> Result<BoxFuture<'static, Result<()>>> {
    let mut payload = record.join_payload();
    match decode_versioned(&record.key)? {
        RecordKey::Regions(regions) => {
            let earlier_count = pending.count_chunks();
            pending.add_regions(regions, payload)?;
            // The bytes of earlier records are no longer within the pipeline's memory bound, so they must not accumulate.
            writer.write_chunks(pending.take_complete_chunks(earlier_count)).await?;
            let chunks = pending.take_complete_chunks(usize::MAX);
            Ok(async move { writer.write_chunks(chunks).await }.boxed())
        }
        RecordKey::Values(keys) => {
            let take_value = |(key, length): (ValueKey, Option<u64>)| match length {
                Some(length) if length > payload.len() as u64 => {
                    Err(Error::Malformed("a record of a backup has fewer bytes than its values".into()))
                }
                _ => Ok((key, length.map(|length| payload.split_to(length as usize)))),
            };
            let values = keys.into_iter().map(take_value).collect::<Result<_>>()?;
            Ok(async move { writer.write_values(values).await }.boxed())
        }
    }
}
