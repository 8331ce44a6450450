//! Lists of boxes: registered ones, and those that a call passes as an array.

use epochstore_client::Result;
use epochstore_dataset::{BoxList, Decomposition};
use pyo3::buffer::PyBuffer;
use pyo3::exceptions::PyBufferError;
use pyo3::prelude::*;

use crate::convert::convert_error;

/// It holds no lock and no connection, so a forked child may drop it.
#[pyclass(frozen, name = "Decomposition")]
pub(crate) struct NativeDecomposition(Decomposition);

#[pymethods]
impl NativeDecomposition {
    #[new]
    fn new(py: Python<'_>, shape: Vec<u64>, boxes: &Bound<'_, PyAny>) -> PyResult<Self> {
        let boxes = Boxes::import(boxes)?;
        let result = py.detach(|| boxes.prepare_with(|list| Decomposition::new(&shape, list)));
        result.map(Self).map_err(|error| convert_error(py, error))
    }
}

pub(crate) enum Boxes {
    Registered(Decomposition),
    /// `numbers` has all starts, and then all counts.
    Listed {
        box_count: usize,
        numbers: Vec<u64>,
    },
}

impl Boxes {
    /// Accepts a decomposition, or a `uint64` array of shape `(2, box_count, dimension_count)`.
    pub(crate) fn import(boxes: &Bound<'_, PyAny>) -> PyResult<Self> {
        if let Ok(registered) = boxes.cast::<NativeDecomposition>() {
            return Ok(Self::Registered(registered.get().0.clone()));
        }
        let buffer = PyBuffer::<u64>::get(boxes)?;
        match *buffer.shape() {
            [2, box_count, _] => Ok(Self::Listed { box_count, numbers: buffer.to_vec(boxes.py())? }),
            ref shape => Err(PyBufferError::new_err(format!("boxes have shape {shape:?}, not (2, n, ndim)"))),
        }
    }

    /// Calls `prepare` unless the boxes are registered.
    pub(crate) fn prepare_with(
        self,
        prepare: impl FnOnce(BoxList<'_>) -> Result<Decomposition>,
    ) -> Result<Decomposition> {
        match self {
            Self::Registered(decomposition) => Ok(decomposition),
            Self::Listed { box_count, numbers } => {
                let (starts, counts) = numbers.split_at(numbers.len() / 2);
                prepare(BoxList { box_count, starts, counts: Some(counts) })
            }
        }
    }
}
