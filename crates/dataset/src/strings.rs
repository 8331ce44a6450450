//! Variable-length strings. A put stores its texts in single values, and the elements are references into them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use epochstore_client::{Container, Error, KeyRange, Object, ReadPosition, Result};
use epochstore_protocol::{Threshold, define_threshold, draw_random_id};

use crate::names::AttemptId;
use crate::read::run_loads;
use crate::record::open_run_object;

/// A reference is a little-endian 64-bit blob id, 32-bit offset and 32-bit length. Blob 0 means unwritten.
pub(crate) const REFERENCE_BYTES: usize = 16;
/// A blob is closed at this size, which bounds what the read of one string fetches besides it.
pub(crate) const BLOB_BYTES_TARGET: Threshold<usize> = define_threshold!(1 << 20, 8..=128);
/// A blob's akey is this, followed by its id.
pub(crate) const BLOB_AKEY_PREFIX: &str = "strings/";
/// Upper bound of the length of one string.
const STRING_BYTES_MAX: usize = 32 << 20;

/// Where the blobs of one attempt are.
pub(crate) struct StringStore {
    object: Object,
    /// The dkey of all blobs. Without one each blob has its own, so that they spread over the groups.
    shared_dkey: Option<String>,
}

pub(crate) struct StoredBlob {
    pub(crate) id: u64,
    /// The indexes of its strings among those of its put.
    pub(crate) positions: Range<u64>,
    pub(crate) byte_count: usize,
}

pub(crate) fn validate_strings(texts: &[impl AsRef<str>]) -> Result<()> {
    match texts.iter().map(|text| text.as_ref().len()).find(|&length| length > STRING_BYTES_MAX) {
        Some(length) => Err(Error::InvalidArgument(format!("a string of {length} bytes exceeds {STRING_BYTES_MAX}"))),
        None => Ok(()),
    }
}

/// Iterates over the blob id, the offset and the length of each of the concatenated `references`.
pub(crate) fn iter_references(references: &[u8]) -> impl Iterator<Item = (u64, usize, usize)> {
    let references = references.as_chunks::<REFERENCE_BYTES>().0.iter().map(|bytes| u128::from_le_bytes(*bytes));
    references.map(|reference| (reference as u64, (reference >> 64) as u32 as usize, (reference >> 96) as usize))
}

impl StringStore {
    pub(crate) fn new(attempt_object: Object) -> Self {
        Self { object: attempt_object, shared_dkey: None }
    }

    /// Returns the store of a checkpoint that has no manifest.
    pub(crate) fn new_for_arrays(container: &Container, attempt: AttemptId) -> Self {
        Self { object: open_run_object(container), shared_dkey: Some(attempt.format_values_dkey()) }
    }

    /// Returns a blob's dkey and akey.
    fn format_key(&self, blob: u64) -> (String, String) {
        let akey = format!("{BLOB_AKEY_PREFIX}{blob:016x}");
        (self.shared_dkey.as_ref().unwrap_or(&akey).clone(), akey)
    }

    /// Stores valid `texts` and returns their concatenated references, and the new blobs.
    pub(crate) async fn store_strings(&self, texts: &[impl AsRef<str>]) -> Result<(Vec<u8>, Vec<StoredBlob>)> {
        let mut references = Vec::with_capacity(texts.len() * REFERENCE_BYTES);
        let (mut texts, mut blobs) = (texts.iter().peekable(), Vec::new());
        while texts.peek().is_some() {
            let (blob_id, mut blob) = (draw_random_id()? | 1, Vec::new());
            let first_position = (references.len() / REFERENCE_BYTES) as u64;
            while let Some(text) = texts.next_if(|_| !BLOB_BYTES_TARGET.is_reached_by(blob.len())) {
                let text = text.as_ref().as_bytes();
                let reference = u128::from(blob_id) | (blob.len() as u128) << 64 | (text.len() as u128) << 96;
                references.extend(reference.to_le_bytes());
                blob.extend(text);
            }
            let positions = first_position..(references.len() / REFERENCE_BYTES) as u64;
            blobs.push(StoredBlob { id: blob_id, positions, byte_count: blob.len() });
            let (dkey, akey) = self.format_key(blob_id);
            // The condition turns a repeated random id into an error instead of another put's text.
            self.object.put_if(dkey.as_bytes(), akey.as_bytes(), None, blob).await?;
        }
        Ok((references, blobs))
    }

    /// Returns the ids of the blobs that have dkeys of their own.
    pub(crate) async fn list_blobs(&self) -> Result<Vec<u64>> {
        let range = KeyRange { prefix: BLOB_AKEY_PREFIX.into(), limit: usize::MAX, ..KeyRange::default() };
        let parse_id =
            |dkey: &[u8]| u64::from_str_radix(str::from_utf8(&dkey[BLOB_AKEY_PREFIX.len()..]).ok()?, 16).ok();
        Ok(self
            .object
            .list_dkeys(&range, &ReadPosition::Latest)
            .await?
            .keys
            .iter()
            .filter_map(|dkey| parse_id(dkey))
            .collect())
    }

    pub(crate) async fn remove_blobs(&self, blob_ids: &[u64]) -> Result<()> {
        let removals = blob_ids.iter().map(|&blob_id| async move {
            let ((dkey, _), mut batch) = (self.format_key(blob_id), self.object.get_container().begin_batch());
            batch.punch_dkey(&self.object, dkey.as_bytes())?;
            batch.commit().await
        });
        run_loads(removals.collect()).await.map(drop)
    }

    /// Returns the text of each of the concatenated `references`.
    pub(crate) async fn load_strings(
        &self,
        position: &ReadPosition,
        references: &[u8],
        fill: &[u8],
    ) -> Result<Vec<String>> {
        let blob_ids: BTreeSet<u64> =
            iter_references(references).map(|(blob, ..)| blob).filter(|&blob| blob != 0).collect();
        let keys: Vec<_> = blob_ids.iter().map(|&blob| self.format_key(blob)).collect();
        let blobs: BTreeMap<_, _> =
            blob_ids.into_iter().zip(self.object.get_many(&keys, position).await?.value).collect();
        let resolve = |(blob_id, offset, length): (u64, usize, usize)| {
            let bytes = match blobs.get(&blob_id) {
                Some(blob) => blob.as_ref()?.value.get(offset..offset + length)?,
                None => fill,
            };
            str::from_utf8(bytes).ok().map(str::to_owned)
        };
        let reject = |reference| Error::Corrupt(format!("string reference {reference:x?} names no stored UTF-8 text"));
        iter_references(references).map(|reference| resolve(reference).ok_or_else(|| reject(reference))).collect()
    }
}
