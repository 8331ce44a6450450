//! The format version of the records that this crate stores, and access to groups of them.

use std::collections::BTreeSet;

use bytes::Bytes;
use epochstore_client::run_settings::RUN_OBJECT;
use epochstore_client::{Batch, Container, Error, Object, ReadPosition, Result, Versioned};
use epochstore_protocol::{INLINE_VALUE_BYTES_MAX, Threshold, decode, define_threshold, encode_into};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// The first byte of every record and handle.
const FORMAT_VERSION: u8 = 1;

/// Up to this many bytes are cut into values that the index stores, so that writing or reading them takes one server.
pub(crate) const INLINE_PARTS_BYTES_MAX: Threshold<usize> = define_threshold!(64 << 10, 100..=400);
const INLINE_PART_BYTES: Threshold<usize> = define_threshold!(INLINE_VALUE_BYTES_MAX - 8, 16..=128);

pub(crate) fn encode_record(record: &impl Serialize) -> Vec<u8> {
    encode_into(record, vec![FORMAT_VERSION])
}

pub(crate) fn decode_record<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    match bytes {
        [FORMAT_VERSION, body @ ..] => Ok(decode(body)?),
        _ => Err(Error::Malformed(format!(
            "a checkpoint record or handle has format version {:?}; this client reads version {FORMAT_VERSION}",
            bytes.first()
        ))),
    }
}

pub(crate) fn open_run_object(container: &Container) -> Object {
    container.open_object(RUN_OBJECT).expect("the id is not reserved for arrays")
}

pub(crate) async fn list_array_names(
    container: &Container,
    prefix: &str,
    position: &ReadPosition,
) -> Result<BTreeSet<String>> {
    container.list_array_names(prefix, position).await
}

/// Reads the values of `dkey` whose akeys start with `prefix`, at one epoch and in akey order.
pub(crate) async fn read_records<T: DeserializeOwned>(
    object: &Object,
    dkey: impl AsRef<[u8]>,
    prefix: impl AsRef<[u8]>,
    position: &ReadPosition,
) -> Result<Vec<(Bytes, Versioned<T>)>> {
    read_selected_records(object, dkey, prefix, position, |_| true).await
}

/// Like [`read_records`], for the akeys that satisfy `is_selected`.
pub(crate) async fn read_selected_records<T: DeserializeOwned>(
    object: &Object,
    dkey: impl AsRef<[u8]>,
    prefix: impl AsRef<[u8]>,
    position: &ReadPosition,
    is_selected: impl Fn(&Bytes) -> bool,
) -> Result<Vec<(Bytes, Versioned<T>)>> {
    let values = object.list_values(dkey.as_ref(), prefix.as_ref(), position, is_selected).await?.into_iter();
    values
        .map(|(akey, found)| Ok((akey, Versioned { epoch: found.epoch, value: decode_record(&found.value)? })))
        .collect()
}

/// Adds `bytes` to `batch`, as values of `dkey` whose akeys start with `prefix`.
pub(crate) fn put_parts(
    batch: &mut Batch<'_>,
    object: &Object,
    dkey: &[u8],
    prefix: &[u8],
    bytes: &[u8],
) -> Result<()> {
    let part_bytes = if INLINE_PARTS_BYTES_MAX.is_exceeded_by(bytes.len()) {
        bytes.len()
    } else {
        INLINE_PART_BYTES.get_value_for(bytes.len())
    };
    for (index, part) in (0u32..).zip(bytes.chunks(part_bytes)) {
        batch.put_value(object, dkey, &[prefix, &index.to_be_bytes()].concat(), encode_record(&part))?;
    }
    Ok(())
}

/// Reverses [`put_parts`]. The result is empty if there are no such values.
pub(crate) async fn read_parts(object: &Object, dkey: &[u8], prefix: &[u8]) -> Result<Vec<u8>> {
    let parts = read_records::<Vec<u8>>(object, dkey, prefix, &ReadPosition::Latest).await?;
    Ok(parts.into_iter().flat_map(|(_, part)| part.value).collect())
}
