//! The format version of the records that this crate stores, and access to groups of them.

use std::collections::BTreeSet;

use bytes::Bytes;
use epochstore_client::run_settings::RUN_OBJECT;
use epochstore_client::{Container, Error, KeyRange, Object, ReadPosition, Result, Versioned};
use epochstore_protocol::{decode, encode_into};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// The first byte of every record and handle.
const FORMAT_VERSION: u8 = 1;

pub(crate) fn encode_record(record: &impl Serialize) -> Vec<u8> {
    encode_into(record, vec![FORMAT_VERSION])
}

pub(crate) fn decode_record<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    match bytes {
        [FORMAT_VERSION, body @ ..] => decode(body),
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
    Ok(container.list_arrays(prefix, position).await?.value.iter().map(|array| array.get_name().to_owned()).collect())
}

/// Reads the values of `dkey` whose akeys start with `prefix`, at one epoch and in akey order.
pub(crate) async fn read_records<T: DeserializeOwned>(
    object: &Object,
    dkey: impl AsRef<[u8]>,
    prefix: &str,
    position: &ReadPosition,
) -> Result<Vec<(Bytes, Versioned<T>)>> {
    let range = KeyRange { prefix: Bytes::copy_from_slice(prefix.as_bytes()), after: None, limit: usize::MAX };
    let (dkey, mut restart_count) = (dkey.as_ref(), 0);
    let (page, values) = loop {
        let page = object.list_akeys(dkey, &range, position).await?;
        let keys: Vec<_> = page.keys.iter().map(|akey| (dkey, akey)).collect();
        match object.get_many(&keys, &ReadPosition::Epoch(page.epoch)).await {
            Err(error) if position.allows_restart(&error, restart_count) => restart_count += 1,
            result => break (page, result?.value),
        }
    };
    let found = page.keys.iter().zip(values).filter_map(|(akey, value)| Some((akey.clone(), value?)));
    found
        .map(|(akey, found)| Ok((akey, Versioned { epoch: found.epoch, value: decode_record(&found.value)? })))
        .collect()
}
