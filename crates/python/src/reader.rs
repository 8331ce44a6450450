//! Complete checkpoints and their variables.

use epochstore_client::Epoch;
use epochstore_dataset::{CheckpointReader, VariableReader};
use pyo3::prelude::*;

use crate::buffer::Memory;
use crate::convert::{
    AttributeTuple, DefinitionTuple, HyperslabTuple, export_attribute, export_definition, import_hyperslab,
};
use crate::decomposition::Boxes;
use crate::runtime::{NativeTask, ProcessLocal, block_on};

#[pyclass(frozen, name = "Reader")]
pub(crate) struct NativeReader(ProcessLocal<CheckpointReader>);

impl NativeReader {
    pub(crate) fn new(reader: CheckpointReader) -> Self {
        Self(reader.into())
    }
}

#[pymethods]
impl NativeReader {
    fn export_handle(&self) -> Vec<u8> {
        self.0.export_handle().encode()
    }

    /// Returns the id, the step and the epoch.
    fn get_identity(&self) -> (u64, i64, u64) {
        (self.0.get_id(), self.0.get_step(), self.0.get_epoch().0)
    }

    fn compute_source_digest(&self) -> Vec<u8> {
        self.0.compute_source_digest()
    }

    fn compute_container_digest(&self) -> u64 {
        self.0.compute_container_digest()
    }

    fn retain_for_transfer(&self, py: Python<'_>, transfer_id: &[u8]) -> PyResult<()> {
        block_on(py, async || self.0.retain_for_transfer(transfer_id).await)
    }

    fn release_transfer(&self, py: Python<'_>, transfer_id: &[u8]) -> PyResult<()> {
        block_on(py, async || self.0.release_transfer(transfer_id).await)
    }

    fn protect(&self, py: Python<'_>) -> PyResult<Self> {
        block_on(py, async || CheckpointReader::clone(&self.0).protect().await).map(Self::new)
    }

    fn get_lease_warning(&self) -> Option<String> {
        self.0.get_lease_warning()
    }

    fn protect_range(&self, py: Python<'_>, first_epoch: u64) -> PyResult<Self> {
        block_on(py, async || CheckpointReader::clone(&self.0).protect_range(Epoch(first_epoch)).await).map(Self::new)
    }

    fn start_close(&self, py: Python<'_>) -> PyResult<NativeTask> {
        let reader = CheckpointReader::clone(&self.0);
        NativeTask::spawn(py, async move {
            reader.close().await;
            Ok(())
        })
    }

    fn start_wait_for_gets(&self, py: Python<'_>) -> PyResult<NativeTask> {
        let reader = CheckpointReader::clone(&self.0);
        NativeTask::spawn(py, async move { reader.wait_for_gets().await })
    }

    fn list_variables(&self, py: Python<'_>) -> PyResult<Vec<NativeVariableReader>> {
        let variables = block_on(py, async || self.0.list_variables().await)?;
        Ok(variables.into_iter().map(|variable| NativeVariableReader(variable.into())).collect())
    }

    fn load_stored_sizes(&self, py: Python<'_>) -> PyResult<std::collections::BTreeMap<String, u64>> {
        block_on(py, async || self.0.load_stored_sizes().await)
    }

    fn open_variable(&self, py: Python<'_>, name: &str) -> PyResult<NativeVariableReader> {
        Ok(NativeVariableReader(block_on(py, async || self.0.open_variable(name).await)?.into()))
    }

    fn list_attributes(&self, py: Python<'_>) -> PyResult<Vec<AttributeTuple>> {
        Ok(block_on(py, async || self.0.list_attributes().await)?.into_iter().map(export_attribute).collect())
    }
}

#[pyclass(frozen, name = "VariableReader")]
pub(crate) struct NativeVariableReader(ProcessLocal<VariableReader>);

#[pymethods]
impl NativeVariableReader {
    fn get_name(&self) -> &str {
        self.0.get_name()
    }

    fn get_definition(&self) -> DefinitionTuple {
        export_definition(self.0.get_definition())
    }

    fn get_chunk_shape(&self) -> Vec<u64> {
        self.0.get_chunk_shape().to_vec()
    }

    fn get(&self, hyperslab: HyperslabTuple, output: &Bound<'_, PyAny>) -> PyResult<()> {
        let (hyperslab, memory) = (import_hyperslab(hyperslab), Memory::export_strided(output)?);
        let (layout, mut memory) = (memory.get_layout(hyperslab.count.len()), memory.require_writable()?);
        block_on(output.py(), async || self.0.get(&hyperslab, memory.as_mut(), &layout).await)
    }

    fn start_get(&self, hyperslab: HyperslabTuple, output: &Bound<'_, PyAny>) -> PyResult<()> {
        let (hyperslab, memory) = (import_hyperslab(hyperslab), Memory::export_strided(output)?);
        let (layout, memory) = (memory.get_layout(hyperslab.count.len()), memory.require_writable()?);
        block_on(output.py(), async || self.0.start_get(&hyperslab, memory, &layout).map(drop))
    }

    fn get_many(&self, boxes: &Bound<'_, PyAny>, output: &Bound<'_, PyAny>) -> PyResult<()> {
        let (boxes, mut memory) = (Boxes::import(boxes)?, Memory::export_contiguous(output)?.require_writable()?);
        block_on(output.py(), async || {
            let decomposition = boxes.prepare_with(|list| self.0.prepare_boxes(list))?;
            self.0.get_decomposed(&decomposition, memory.as_mut()).await
        })
    }

    fn start_get_many(&self, boxes: &Bound<'_, PyAny>, output: &Bound<'_, PyAny>) -> PyResult<()> {
        let (boxes, memory) = (Boxes::import(boxes)?, Memory::export_contiguous(output)?.require_writable()?);
        block_on(output.py(), async || {
            let decomposition = boxes.prepare_with(|list| self.0.prepare_boxes(list))?;
            self.0.start_get_decomposed(&decomposition, memory).map(drop)
        })
    }

    fn get_strings(&self, py: Python<'_>, hyperslab: HyperslabTuple) -> PyResult<Vec<String>> {
        block_on(py, async || self.0.get_strings(&import_hyperslab(hyperslab)).await)
    }

    /// Returns the counts of all elements and of the unwritten ones.
    fn check_coverage(&self, py: Python<'_>) -> PyResult<(u64, u64)> {
        let coverage = block_on(py, async || self.0.check_coverage().await)?;
        Ok((coverage.element_count, coverage.unwritten_count))
    }
}
