//! Access to the memory of Python objects while the GIL is released.
//!
//! An export of the buffer protocol keeps the memory allocated. As with NumPy's own functions, the caller must not
//! modify a buffer from another thread during a call.

use std::ptr::NonNull;

use epochstore_client::Bytes;
use epochstore_dataset::MemoryLayout;
use pyo3::buffer::PyUntypedBuffer;
use pyo3::exceptions::PyBufferError;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::PyMemoryView;

/// The bytes from the lowest to the highest element of an exported buffer.
pub(crate) struct Memory {
    /// Holds the export. Any thread can drop it without waiting for the GIL, which is not true of a `PyBuffer`.
    _view: Py<PyMemoryView>,
    bytes: NonNull<[u8]>,
    /// The offset of the element whose indexes are all 0.
    offset: usize,
    strides: Vec<isize>,
    is_contiguous: bool,
    is_writable: bool,
}

// SAFETY: `bytes` stays valid in any thread for as long as `_view` exists.
unsafe impl Send for Memory {}
// SAFETY: shared references only read.
unsafe impl Sync for Memory {}

impl Memory {
    /// Exports a buffer with any strides.
    pub(crate) fn export_strided(object: &Bound<'_, PyAny>) -> PyResult<Self> {
        let mut view = PyMemoryView::from(object)?;
        // PyO3 refuses a buffer without dimensions.
        if view.getattr(intern!(object.py(), "ndim"))?.extract::<usize>()? == 0 {
            view = PyMemoryView::from(&view.call_method1("cast", ("B",))?)?;
        }
        let buffer = PyUntypedBuffer::get(&view)?;
        if buffer.suboffsets().is_some() {
            return Err(PyBufferError::new_err("a buffer with suboffsets is not supported"));
        }
        let (mut offset, mut byte_count) = (0, buffer.item_size());
        for (&length, &stride) in buffer.shape().iter().zip(buffer.strides()) {
            let distance = length.saturating_sub(1) * stride.unsigned_abs();
            byte_count += distance;
            offset += if stride < 0 { distance } else { 0 };
        }
        let bytes = match NonNull::new(buffer.buf_ptr().cast::<u8>().wrapping_sub(offset)) {
            Some(start) if buffer.len_bytes() > 0 => NonNull::slice_from_raw_parts(start, byte_count),
            _ => NonNull::slice_from_raw_parts(NonNull::dangling(), 0),
        };
        let (is_contiguous, is_writable) = (buffer.is_c_contiguous(), !buffer.readonly());
        Ok(Self { _view: view.unbind(), bytes, offset, strides: buffer.strides().to_vec(), is_contiguous, is_writable })
    }

    /// Exports a buffer that is contiguous in row-major order.
    pub(crate) fn export_contiguous(object: &Bound<'_, PyAny>) -> PyResult<Self> {
        let memory = Self::export_strided(object)?;
        if memory.is_contiguous { Ok(memory) } else { Err(PyBufferError::new_err("the buffer must be C-contiguous")) }
    }

    /// Returns the layout of the first `dimension_count` dimensions. A scalar arrives with one dimension of length 1.
    pub(crate) fn get_layout(&self, dimension_count: usize) -> MemoryLayout {
        MemoryLayout::Strided {
            offset: self.offset,
            strides: self.strides.iter().copied().take(dimension_count).collect(),
        }
    }

    pub(crate) fn require_writable(self) -> PyResult<WritableMemory> {
        if !self.is_writable {
            return Err(PyBufferError::new_err("the buffer must be writable"));
        }
        Ok(WritableMemory(self))
    }
}

impl AsRef<[u8]> for Memory {
    fn as_ref(&self) -> &[u8] {
        // SAFETY: the export outlives the slice.
        unsafe { self.bytes.as_ref() }
    }
}

/// Returns the bytes of a contiguous buffer without a copy.
pub(crate) fn share_bytes(object: &Bound<'_, PyAny>) -> PyResult<Bytes> {
    Memory::export_contiguous(object).map(Bytes::from_owner)
}

/// An export that is known to be writable.
pub(crate) struct WritableMemory(Memory);

impl AsMut<[u8]> for WritableMemory {
    fn as_mut(&mut self) -> &mut [u8] {
        // SAFETY: the export is writable, and outlives the slice.
        unsafe { self.0.bytes.as_mut() }
    }
}
