//! Checkpoints that are being written, and their variables.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use epochstore_client::{Bytes, Error, Result};
use epochstore_dataset::{CheckpointWriter, HandleGroup, VariableWriter};
use pyo3::prelude::*;

use crate::buffer::{Memory, share_bytes};
use crate::convert::{
    AttributeTuple, DefinitionTuple, HyperslabTuple, InfoTuple, export_definition, export_info, import_attribute,
    import_definition, import_hyperslab,
};
use crate::decomposition::Boxes;
use crate::fork::exclude_fork;
use crate::runtime::{NativeTask, ProcessLocal, block_on};

/// Counts the zero-copy buffers that a writer's puts still refer to, as the references to the inner `Arc`.
#[derive(Clone, Default)]
struct BufferCounter(Arc<BufferToken>);

#[derive(Clone, Default)]
struct BufferToken(Arc<()>);

struct CountedBuffer {
    data: Bytes,
    _token: BufferToken,
}

impl BufferCounter {
    fn track_buffer(&self, data: Bytes) -> Bytes {
        Bytes::from_owner(CountedBuffer { data, _token: BufferToken::clone(&self.0) })
    }

    fn has_buffers(&self) -> bool {
        Arc::strong_count(&self.0.0) > 1
    }
}

impl AsRef<[u8]> for CountedBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}

/// This process's handles of one attempt.
#[pyclass(frozen, name = "HandleGroup")]
pub(crate) struct NativeHandleGroup(pub(crate) ProcessLocal<Arc<HandleGroup>>);

#[pymethods]
impl NativeHandleGroup {
    #[new]
    fn new() -> Self {
        Self(Arc::new(HandleGroup::with_final_close()).into())
    }

    fn record_failure(&self, message: String) {
        self.0.record_failure(&Error::ConditionFailed(message));
    }
}

#[pyclass(frozen, name = "Writer")]
pub(crate) struct NativeWriter(ProcessLocal<CheckpointWriter>, BufferCounter);

impl NativeWriter {
    pub(crate) fn new(writer: CheckpointWriter) -> Self {
        Self(writer.into(), BufferCounter::default())
    }

    fn wrap_variable(&self, variable: VariableWriter) -> NativeVariableWriter {
        NativeVariableWriter(variable.into(), self.1.clone())
    }
}

#[pymethods]
impl NativeWriter {
    fn prepare_handle(&self) -> Vec<u8> {
        self.0.prepare_handle().encode()
    }

    fn get_id(&self) -> u64 {
        self.0.get_id()
    }

    fn get_group(&self) -> NativeHandleGroup {
        NativeHandleGroup(self.0.get_group().clone().into())
    }

    fn get_timeout(&self) -> Duration {
        self.0.get_timeout()
    }

    fn fail_call(&self, py: Python<'_>, message: String) -> PyResult<()> {
        block_on(py, async || {
            if self.0.check_failure().is_ok() {
                self.0.fail_call(&Error::ConditionFailed(message)).await;
            }
            Ok(())
        })
    }

    fn fail_block(&self, py: Python<'_>, reason: &str) {
        py.detach(|| exclude_fork(|| self.0.fail_block(reason)));
    }

    fn publish_handle(&self, py: Python<'_>) -> PyResult<()> {
        block_on(py, async || self.0.publish_handle().await).map(drop)
    }

    fn set_writer_count(&self, py: Python<'_>, writer_count: NonZeroU32) -> PyResult<()> {
        block_on(py, async || self.0.set_writer_count(writer_count))
    }

    fn define_variables(
        &self,
        py: Python<'_>,
        definitions: Vec<(String, DefinitionTuple)>,
        attributes: Vec<AttributeTuple>,
    ) -> PyResult<Vec<NativeVariableWriter>> {
        let (names, definitions): (Vec<_>, Vec<_>) = definitions.into_iter().unzip();
        let variables = block_on(py, async || {
            let definitions = definitions.into_iter().map(import_definition).collect::<Result<Vec<_>>>()?;
            let attributes = attributes.into_iter().map(import_attribute).collect::<Result<Vec<_>>>()?;
            self.0.define_with_attributes(names.iter().map(String::as_str).zip(definitions).collect(), attributes).await
        })?;
        Ok(variables.into_iter().map(|variable| self.wrap_variable(variable)).collect())
    }

    fn attach_variable(
        &self,
        py: Python<'_>,
        name: &str,
        definition: DefinitionTuple,
    ) -> PyResult<NativeVariableWriter> {
        let variable = block_on(py, async || self.0.attach_variable(name, import_definition(definition)?).await)?;
        Ok(self.wrap_variable(variable))
    }

    fn open_variable(&self, py: Python<'_>, name: &str) -> PyResult<NativeVariableWriter> {
        Ok(self.wrap_variable(block_on(py, async || self.0.open_variable(name).await)?))
    }

    fn set_attributes(&self, py: Python<'_>, attributes: Vec<AttributeTuple>) -> PyResult<()> {
        block_on(py, async || {
            self.0.set_attributes(&attributes.into_iter().map(import_attribute).collect::<Result<Vec<_>>>()?).await
        })
    }

    fn announce_puts(&self, py: Python<'_>) -> PyResult<()> {
        block_on(py, async || self.0.announce_puts().await)
    }

    fn has_zero_copy_buffers(&self) -> bool {
        self.1.has_buffers()
    }

    fn record_interruption(&self, py: Python<'_>) {
        py.detach(|| exclude_fork(|| self.0.record_interruption()));
    }

    fn enter_block(&self) {
        self.0.enter_block();
    }

    fn exit_block(&self) {
        self.0.exit_block();
    }

    fn flush(&self, py: Python<'_>) -> PyResult<()> {
        block_on(py, async || self.0.flush().await)
    }

    fn close_as(&self, py: Python<'_>, writer_id: Option<u64>) -> PyResult<()> {
        block_on(py, async || self.0.close_as(writer_id).await)
    }

    fn start_commit(&self, py: Python<'_>) -> PyResult<()> {
        block_on(py, async || self.0.start_commit().await)
    }

    fn start_shared_commit(&self, py: Python<'_>, writer_id: Option<u64>) -> PyResult<()> {
        block_on(py, async || self.0.start_shared_commit_as(writer_id, None).await)
    }

    fn test_commit(&self, py: Python<'_>, timeout: Duration) -> PyResult<bool> {
        block_on(py, async || self.0.test_commit(timeout).await)
    }

    fn commit(&self, py: Python<'_>) -> PyResult<InfoTuple> {
        block_on(py, async || self.0.commit().await).map(export_info)
    }

    fn start_failure_report(&self, py: Python<'_>, reason: String) -> PyResult<NativeTask> {
        let writer = CheckpointWriter::clone(&self.0);
        NativeTask::spawn(py, async move { writer.report_failure(&reason).await })
    }

    fn start_abort(&self, py: Python<'_>) -> PyResult<NativeTask> {
        let writer = CheckpointWriter::clone(&self.0);
        NativeTask::spawn(py, async move { writer.abort().await })
    }
}

#[pyclass(frozen, name = "VariableWriter")]
pub(crate) struct NativeVariableWriter(ProcessLocal<VariableWriter>, BufferCounter);

#[pymethods]
impl NativeVariableWriter {
    fn get_definition(&self) -> DefinitionTuple {
        export_definition(self.0.get_definition())
    }

    fn load_fill_value(&self, py: Python<'_>) -> PyResult<Option<Vec<u8>>> {
        block_on(py, async || self.0.load_fill_value().await)
    }

    fn put(&self, hyperslab: HyperslabTuple, values: &Bound<'_, PyAny>) -> PyResult<()> {
        let (hyperslab, memory) = (import_hyperslab(hyperslab), Memory::export_strided(values)?);
        let layout = memory.get_layout(hyperslab.count.len());
        block_on(values.py(), async || self.0.put(&hyperslab, memory.as_ref(), &layout).await)
    }

    fn put_zero_copy(&self, hyperslab: HyperslabTuple, values: &Bound<'_, PyAny>) -> PyResult<()> {
        let (hyperslab, memory) = (import_hyperslab(hyperslab), Memory::export_strided(values)?);
        let layout = memory.get_layout(hyperslab.count.len());
        let data = self.1.track_buffer(Bytes::from_owner(memory));
        block_on(values.py(), async || self.0.put_zero_copy(&hyperslab, data, &layout).await)
    }

    fn put_many(&self, boxes: &Bound<'_, PyAny>, values: &Bound<'_, PyAny>) -> PyResult<()> {
        let (boxes, memory) = (Boxes::import(boxes)?, Memory::export_contiguous(values)?);
        block_on(values.py(), async || {
            self.0.put_decomposed(&boxes.prepare_with(|list| self.0.prepare_boxes(list))?, memory.as_ref()).await
        })
    }

    fn put_shared(&self, boxes: &Bound<'_, PyAny>, values: &Bound<'_, PyAny>) -> PyResult<()> {
        let (boxes, data) = (Boxes::import(boxes)?, self.1.track_buffer(share_bytes(values)?));
        block_on(values.py(), async || {
            self.0.put_decomposed_shared(&boxes.prepare_with(|list| self.0.prepare_boxes(list))?, data).await
        })
    }

    fn put_strings(&self, py: Python<'_>, hyperslab: HyperslabTuple, texts: Vec<String>) -> PyResult<()> {
        block_on(py, async || self.0.put_strings(&import_hyperslab(hyperslab), &texts).await)
    }
}
