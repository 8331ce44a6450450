//! Byte arrays, with the epoch of every operation.

use epochstore_client::{Array, Error, Result, Selection};
use epochstore_protocol::encode;
use pyo3::prelude::*;
use pyo3::types::PyBytes;

use crate::buffer::{Memory, share_bytes};
use crate::convert::Position;
use crate::runtime::{ProcessLocal, block_on};

#[pyclass(frozen, name = "Array")]
pub(crate) struct NativeArray(ProcessLocal<Array>);

fn select_range(offset: u64, length: u64) -> Selection {
    Selection::new(&[offset], &[length])
}

impl NativeArray {
    pub(crate) fn new(array: Array) -> Result<Self> {
        let definition = array.get_definition();
        if definition.get_shape().len() == 1 && definition.get_element_bytes() == 1 {
            return Ok(Self(array.into()));
        }
        Err(Error::InvalidArgument(format!("array {:?} is not a byte array: it has {definition}", array.get_name())))
    }

    fn fill_buffer(&self, py: Python<'_>, offset: u64, buffer: &mut [u8], position: Position) -> PyResult<u64> {
        let selections = [select_range(offset, buffer.len() as u64)];
        Ok(block_on(py, async || self.0.read_into(&selections, &position.into(), buffer, &[0]).await)?.epoch.0)
    }
}

#[pymethods]
impl NativeArray {
    fn export_handle(&self) -> Vec<u8> {
        encode(&self.0.export_handle())
    }

    fn write(&self, py: Python<'_>, extents: Vec<(u64, Bound<'_, PyAny>)>) -> PyResult<u64> {
        let extents: Vec<_> =
            extents.iter().map(|(offset, data)| Ok((*offset, share_bytes(data)?))).collect::<PyResult<_>>()?;
        let epoch = block_on(py, async || {
            let mut batch = self.0.get_container().begin_batch();
            for (offset, data) in extents {
                batch.write_array(&self.0, &[select_range(offset, data.len() as u64)], data)?;
            }
            batch.commit().await
        });
        Ok(epoch?.0)
    }

    fn punch(&self, py: Python<'_>, offset: u64, length: u64) -> PyResult<u64> {
        Ok(block_on(py, async || self.0.punch(select_range(offset, length)).await)?.0)
    }

    fn read(&self, py: Python<'_>, offset: u64, length: usize, position: Position) -> PyResult<(u64, Py<PyBytes>)> {
        let mut epoch = 0;
        let bytes = PyBytes::new_with(py, length, |buffer| {
            epoch = self.fill_buffer(py, offset, buffer, position)?;
            Ok(())
        })?;
        Ok((epoch, bytes.unbind()))
    }

    fn read_into(&self, offset: u64, buffer: &Bound<'_, PyAny>, position: Position) -> PyResult<u64> {
        self.fill_buffer(buffer.py(), offset, Memory::export_contiguous(buffer)?.require_writable()?.as_mut(), position)
    }

    fn get_size(&self, py: Python<'_>, position: Position) -> PyResult<(u64, u64)> {
        let size = block_on(py, async || self.0.get_size(&position.into()).await)?;
        Ok((size.epoch.0, size.value))
    }
}
