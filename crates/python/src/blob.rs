//! Values of any size with range reads, for the Zarr store.
//!
//! A blob is one dkey: a header with its length, and parts of a fixed size as single values. So replacing it is one
//! atomic commit in one group, a range read fetches only its parts, and the dkeys are the listing.

use std::ops::Range;

use epochstore_client::{Batch, Bytes, Epoch, Error, Object, ReadPosition, Result};
use epochstore_protocol::{decode, encode};
use pyo3::prelude::*;
use pyo3::types::PyBytes;

use crate::buffer::share_bytes;
use crate::convert::Position;
use crate::runtime::{ProcessLocal, block_on};

/// The first field of the header. It determines `PART_BYTES`.
const FORMAT_VERSION: u8 = 1;
/// The unit of a range read. Each part costs an index entry. See `journal/python-binding.md`.
const PART_BYTES: usize = 256 << 10;
/// Upper bound of a blob's length, which also bounds what a stored header can make a reader allocate.
const BLOB_BYTES_MAX: usize = 64 << 30;
/// The akey of a part is its index, in 8 big-endian bytes.
const HEADER_AKEY: &[u8] = b"header";
/// Upper bound of the parts that a read requests before it knows the length.
const SPECULATIVE_PART_COUNT_MAX: usize = 64;
/// Upper bound of the lookups of one read, which repeats when a concurrent writer changes the length.
const LOOKUP_COUNT_MAX: usize = 64;

/// A key, and the epoch of its blob's last write, or `None` if the blob must not exist.
type Condition = (String, Option<u64>);

/// The fields of [`BlobSlices`].
pub(crate) type BlobTuple = (u64, usize, Py<PyBytes>, Vec<Option<u64>>);

/// The bounds of a Python slice: a negative `start` counts from the end, and both are clipped to the length.
#[derive(Clone, Copy)]
pub(crate) struct Bounds {
    pub(crate) start: isize,
    pub(crate) stop: Option<usize>,
}

impl Bounds {
    pub(crate) fn resolve(self, length: usize) -> Range<usize> {
        let start = usize::try_from(self.start).unwrap_or(length.saturating_add_signed(self.start)).min(length);
        start..self.stop.unwrap_or(length).clamp(start, length)
    }
}

/// The result of a read.
pub(crate) struct BlobSlices {
    /// The epoch of the blob's write.
    pub(crate) epoch: Epoch,
    /// The length of the whole blob.
    pub(crate) length: usize,
    /// The requested bytes.
    pub(crate) slices: Vec<Bytes>,
    /// The epoch of the last write of each probed key.
    pub(crate) probed_versions: Vec<Option<Epoch>>,
}

impl BlobSlices {
    pub(crate) fn export_tuple(self, py: Python<'_>) -> PyResult<BlobTuple> {
        let Self { epoch, length, slices, probed_versions } = self;
        let bytes = PyBytes::new_with(py, slices.iter().map(Bytes::len).sum(), |mut buffer| {
            py.detach(|| {
                for slice in &slices {
                    buffer.split_off_mut(..slice.len()).expect("the lengths add up").copy_from_slice(slice);
                }
            });
            Ok(())
        })?;
        let probed_epochs = probed_versions.into_iter().map(|version| version.map(|epoch| epoch.0)).collect();
        Ok((epoch.0, length, bytes.unbind(), probed_epochs))
    }
}

fn find_parts(range: &Range<usize>) -> Range<usize> {
    if range.is_empty() { 0..0 } else { range.start / PART_BYTES..range.end.div_ceil(PART_BYTES) }
}

fn format_part_akey(index: usize) -> [u8; 8] {
    (index as u64).to_be_bytes()
}

#[pyclass(frozen, name = "BlobStore")]
pub(crate) struct NativeBlobStore(ProcessLocal<Object>);

impl NativeBlobStore {
    pub(crate) fn new(object: Object) -> Self {
        Self(object.into())
    }

    /// Adds the replacement of a blob to `batch`, or its removal for `None`.
    fn add_update(&self, batch: &mut Batch<'_>, key: &[u8], value: Option<&Bytes>) -> Result<()> {
        batch.punch_dkey(&self.0, key)?;
        let Some(bytes) = value else { return Ok(()) };
        let length = bytes.len();
        if length > BLOB_BYTES_MAX {
            return Err(Error::InvalidArgument(format!("a Zarr value of {length} bytes exceeds {BLOB_BYTES_MAX}")));
        }
        batch.put_value(&self.0, key, HEADER_AKEY, encode(&(FORMAT_VERSION, length)))?;
        for (index, part) in bytes.chunks(PART_BYTES).enumerate() {
            batch.put_value(&self.0, key, &format_part_akey(index), bytes.slice_ref(part))?;
        }
        Ok(())
    }

    /// Reads the bytes within `bounds`. Each lookup reads the header, the parts and the headers of `probed_keys` at one
    /// epoch. The blob counts as missing if one of `tombstone_keys` then has a non-empty value.
    async fn read_blob(
        &self,
        key: &[u8],
        tombstone_keys: &[String],
        probed_keys: &[String],
        bounds: Bounds,
        position: &ReadPosition,
    ) -> Result<Option<BlobSlices>> {
        let report_malformed =
            |cause: &str| Error::Malformed(format!("Zarr key {:?} {cause}", String::from_utf8_lossy(key)));
        let mut parts = if bounds.start < 0 { 0..0 } else { find_parts(&bounds.resolve(isize::MAX as usize)) };
        parts.end = parts.end.min(parts.start + SPECULATIVE_PART_COUNT_MAX);
        for _ in 0..LOOKUP_COUNT_MAX {
            let part_akeys: Vec<_> = parts.clone().map(format_part_akey).collect();
            let mut keys: Vec<_> = part_akeys.iter().map(|akey| (key, &akey[..])).chain([(key, HEADER_AKEY)]).collect();
            keys.extend(tombstone_keys.iter().chain(probed_keys).map(|key| (key.as_bytes(), HEADER_AKEY)));
            let mut values = self.0.get_many(&keys, position).await?.value;
            let probed_headers = values.split_off(keys.len() - probed_keys.len());
            for tombstone in values.split_off(parts.len() + 1).into_iter().flatten() {
                if decode::<(u8, usize)>(&tombstone.value)?.1 > 0 {
                    return Ok(None);
                }
            }
            let Some(header) = values.pop().flatten() else { return Ok(None) };
            let (FORMAT_VERSION, length) = decode::<(u8, usize)>(&header.value)? else {
                return Err(report_malformed("has an unknown format version"));
            };
            if length > BLOB_BYTES_MAX {
                return Err(report_malformed(&format!("claims {length} bytes, but the limit is {BLOB_BYTES_MAX}")));
            }
            let range = bounds.resolve(length);
            let required_parts = find_parts(&range);
            if !required_parts.is_empty() && (required_parts.start < parts.start || required_parts.end > parts.end) {
                parts = required_parts;
                continue;
            }
            let slice_part = |index: usize| {
                let (offset, part) = (index * PART_BYTES, values[index - parts.start].as_ref());
                let part = part.filter(|part| part.value.len() == PART_BYTES.min(length - offset));
                let part = part.ok_or_else(|| report_malformed(&format!("lacks part {index} of {length} bytes")))?;
                Ok(part.value.slice(range.start.saturating_sub(offset)..PART_BYTES.min(range.end - offset)))
            };
            let slices = required_parts.map(slice_part).collect::<Result<_>>()?;
            let probed_versions = probed_headers.into_iter().map(|header| header.map(|header| header.epoch)).collect();
            return Ok(Some(BlobSlices { epoch: header.epoch, length, slices, probed_versions }));
        }
        Err(Error::Unavailable(format!(
            "Zarr key {:?} changes its length during every read",
            String::from_utf8_lossy(key)
        )))
    }
}

#[pymethods]
impl NativeBlobStore {
    /// Replaces or removes blobs atomically if all `conditions` hold, and returns the epoch.
    fn commit_updates(
        &self,
        py: Python<'_>,
        conditions: Vec<Condition>,
        updates: Vec<(String, Option<Bound<'_, PyAny>>)>,
    ) -> PyResult<u64> {
        let updates = updates
            .into_iter()
            .map(|(key, value)| Ok((key, value.as_ref().map(share_bytes).transpose()?)))
            .collect::<PyResult<Vec<_>>>()?;
        block_on(py, async || {
            let mut batch = self.0.get_container().begin_batch();
            for (key, expected_epoch) in &conditions {
                batch.require_value_of_any_dkey(&self.0, key.as_bytes(), HEADER_AKEY, expected_epoch.map(Epoch))?;
            }
            for (key, value) in &updates {
                self.add_update(&mut batch, key.as_bytes(), value.as_ref())?;
            }
            Ok(batch.commit().await?.0)
        })
    }

    /// Returns the epoch of each blob's last write.
    fn get_epochs(&self, py: Python<'_>, keys: Vec<String>, position: Position) -> PyResult<Vec<Option<u64>>> {
        let keys: Vec<_> = keys.iter().map(|key| (key.as_bytes(), HEADER_AKEY)).collect();
        let headers = block_on(py, async || self.0.get_many(&keys, &position.into()).await)?.value;
        Ok(headers.into_iter().map(|header| header.map(|header| header.epoch.0)).collect())
    }

    /// Reads the bytes `[start:stop]` of a blob. See `read_blob`.
    fn get(
        &self,
        py: Python<'_>,
        key: &[u8],
        bounds: (isize, Option<usize>),
        position: Position,
        tombstone_keys: Vec<String>,
        probed_keys: Vec<String>,
    ) -> PyResult<Option<BlobTuple>> {
        let bounds = Bounds { start: bounds.0, stop: bounds.1 };
        let blob =
            block_on(py, async || self.read_blob(key, &tombstone_keys, &probed_keys, bounds, &position.into()).await)?;
        blob.map(|blob| blob.export_tuple(py)).transpose()
    }
}
