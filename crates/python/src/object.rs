//! Single values, with the epoch of every operation.

use epochstore_client::{Bytes, Epoch, KeyRange, Object};
use pyo3::prelude::*;
use pyo3::types::PyBytes;

use crate::buffer::share_bytes;
use crate::convert::Position;
use crate::runtime::{ProcessLocal, block_on};

/// The epoch of a value's write, and its bytes.
type StoredValue = (u64, Py<PyBytes>);

#[pyclass(frozen, name = "Object")]
pub(crate) struct NativeObject(ProcessLocal<Object>);

impl NativeObject {
    pub(crate) fn new(object: Object) -> Self {
        Self(object.into())
    }
}

#[pymethods]
impl NativeObject {
    fn put(&self, dkey: &[u8], akey: &[u8], value: &Bound<'_, PyAny>) -> PyResult<u64> {
        let bytes = share_bytes(value)?;
        Ok(block_on(value.py(), async || self.0.put(dkey, akey, bytes).await)?.0)
    }

    fn put_if(&self, dkey: &[u8], akey: &[u8], value: &Bound<'_, PyAny>, expected_epoch: Option<u64>) -> PyResult<u64> {
        let bytes = share_bytes(value)?;
        Ok(block_on(value.py(), async || self.0.put_if(dkey, akey, expected_epoch.map(Epoch), bytes).await)?.0)
    }

    fn get(
        &self,
        py: Python<'_>,
        dkey: &[u8],
        akey: &[u8],
        position: Position,
    ) -> PyResult<(u64, Option<StoredValue>)> {
        let read = block_on(py, async || self.0.get(dkey, akey, &position.into()).await)?;
        Ok((read.epoch.0, read.value.map(|stored| (stored.epoch.0, PyBytes::new(py, &stored.value).unbind()))))
    }

    fn punch(&self, py: Python<'_>, dkey: Option<&[u8]>, akey: Option<&[u8]>) -> PyResult<u64> {
        let epoch = block_on(py, async || match (dkey, akey) {
            (Some(dkey), Some(akey)) => self.0.punch_akey(dkey, akey).await,
            (Some(dkey), None) => self.0.punch_dkey(dkey).await,
            (None, _) => self.0.punch_all().await,
        });
        Ok(epoch?.0)
    }

    /// Lists the akeys of `dkey`, or the dkeys for `None`.
    fn list_keys(
        &self,
        py: Python<'_>,
        dkey: Option<&[u8]>,
        prefix: Vec<u8>,
        after: Option<Vec<u8>>,
        limit: Option<usize>,
        position: Position,
    ) -> PyResult<(u64, Vec<Vec<u8>>)> {
        let range =
            KeyRange { prefix: prefix.into(), after: after.map(Bytes::from), limit: limit.unwrap_or(usize::MAX) };
        let page = block_on(py, async || match dkey {
            Some(dkey) => self.0.list_akeys(dkey, &range, &position.into()).await,
            None => self.0.list_dkeys(&range, &position.into()).await,
        })?;
        Ok((page.epoch.0, page.keys.into_iter().map(Vec::from).collect()))
    }
}
