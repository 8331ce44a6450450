//! A container: its checkpoints, snapshots, arrays and objects.

use std::num::NonZeroU32;
use std::time::Duration;

use epochstore_client::{Container, Difference, Epoch, ObjectId};
use epochstore_dataset::{BeginOptions, CheckpointBase, Run};
use epochstore_protocol::{decode, encode};
use pyo3::prelude::*;

use crate::array::NativeArray;
use crate::blob::NativeBlobStore;
use crate::convert::{
    InfoTuple, Position, SelectorTuple, SnapshotTuple, export_info, export_snapshot, import_selector,
};
use crate::object::NativeObject;
use crate::reader::NativeReader;
use crate::runtime::{ProcessLocal, block_on};
use crate::writer::NativeWriter;

/// A [`Difference`]: the name of its class in the Python layer, then that class's fields.
#[derive(IntoPyObject)]
enum DifferenceTuple {
    Array(&'static str, String),
    Region(&'static str, String, Vec<u64>, Vec<u64>),
    Value(&'static str, u128, Vec<u8>, Vec<u8>),
}

impl From<Difference> for DifferenceTuple {
    fn from(difference: Difference) -> Self {
        match difference {
            Difference::ArrayCreated(name) => Self::Array("ArrayCreated", name),
            Difference::ArrayDeleted(name) => Self::Array("ArrayDeleted", name),
            Difference::Region { array, selection } => {
                Self::Region("RegionChanged", array, selection.start.to_vec(), selection.count.to_vec())
            }
            Difference::Value(key) => Self::Value("ValueChanged", key.object.0, key.dkey.into(), key.akey.into()),
        }
    }
}

#[pyclass(frozen, name = "Container")]
pub(crate) struct NativeContainer(ProcessLocal<Run>);

impl NativeContainer {
    pub(crate) fn new(container: Container) -> Self {
        Self(Run::new_on_static_runtime(container).into())
    }

    pub(crate) fn get_run(&self) -> &Run {
        &self.0
    }

    pub(crate) fn get_container(&self) -> &Container {
        self.0.get_container()
    }
}

#[pymethods]
impl NativeContainer {
    fn export_handle(&self) -> Vec<u8> {
        encode(&self.get_container().export_handle())
    }

    fn compute_digest(&self) -> u64 {
        epochstore_dataset::compute_container_digest(self.get_container())
    }

    fn export_position(&self) -> Vec<u8> {
        self.0.export_position()
    }

    fn import_position(&self, py: Python<'_>, position: &[u8]) -> PyResult<()> {
        block_on(py, async || self.0.import_position(position))
    }

    fn record_attached_readers(&self, py: Python<'_>, handles: Vec<(Vec<u8>, bool)>) -> PyResult<Vec<usize>> {
        block_on(py, async || {
            let handles = handles.iter().map(|(handle, is_continued)| {
                epochstore_dataset::ReaderHandle::decode(handle).map(|handle| (handle, *is_continued))
            });
            handles.collect::<Result<Vec<_>, _>>().map(|handles| self.0.record_attached_readers(&handles))
        })
    }

    fn get_compression(&self) -> &'static str {
        self.get_container().get_options().compression.get_name()
    }

    /// Without `base`, the attempt has none.
    fn begin_checkpoint(
        &self,
        py: Python<'_>,
        step: i64,
        base: Option<SelectorTuple>,
        all_ranks_define: bool,
    ) -> PyResult<NativeWriter> {
        let begin = async || {
            let base = base.map(import_selector).transpose()?.map_or(CheckpointBase::None, CheckpointBase::from);
            self.0.begin_checkpoint(step, BeginOptions { base, all_ranks_define }).await
        };
        block_on(py, begin).map(NativeWriter::new)
    }

    fn begin_import(&self, py: Python<'_>, step: i64, may_take_over: bool) -> PyResult<NativeWriter> {
        block_on(py, async || self.0.begin_import(step, may_take_over).await).map(NativeWriter::new)
    }

    fn open_checkpoint(&self, py: Python<'_>, selector: SelectorTuple) -> PyResult<NativeReader> {
        block_on(py, async || self.0.open_checkpoint(import_selector(selector)?).await).map(NativeReader::new)
    }

    fn list_checkpoints(&self, py: Python<'_>) -> PyResult<Vec<InfoTuple>> {
        Ok(block_on(py, async || self.0.list_checkpoints_with_sizes().await)?.into_iter().map(export_info).collect())
    }

    fn delete_checkpoint(&self, py: Python<'_>, selector: SelectorTuple) -> PyResult<()> {
        block_on(py, async || self.0.delete_checkpoint(import_selector(selector)?).await)
    }

    fn set_pinned(&self, py: Python<'_>, selector: SelectorTuple, is_pinned: bool) -> PyResult<()> {
        block_on(py, async || self.0.set_pinned(import_selector(selector)?, is_pinned).await)
    }

    fn set_retention(&self, py: Python<'_>, keep_count: Option<NonZeroU32>) -> PyResult<()> {
        block_on(py, async || self.0.set_retention(keep_count).await)
    }

    fn get_retention(&self, py: Python<'_>) -> PyResult<Option<NonZeroU32>> {
        block_on(py, async || self.0.get_retention().await)
    }

    fn create_snapshot(&self, py: Python<'_>, name: &str, lifetime: Option<Duration>) -> PyResult<SnapshotTuple> {
        let snapshot = block_on(py, async || match lifetime {
            Some(lifetime) => self.get_container().create_expiring_snapshot(name, lifetime).await,
            None => self.get_container().create_snapshot(name).await,
        });
        snapshot.map(export_snapshot)
    }

    fn renew_snapshot(&self, py: Python<'_>, name: &str, lifetime: Duration) -> PyResult<SnapshotTuple> {
        block_on(py, async || self.get_container().renew_snapshot(name, lifetime).await).map(export_snapshot)
    }

    fn get_snapshot(&self, py: Python<'_>, name: &str) -> PyResult<SnapshotTuple> {
        block_on(py, async || self.get_container().get_snapshot(name).await).map(export_snapshot)
    }

    fn list_snapshots(&self, py: Python<'_>) -> PyResult<Vec<SnapshotTuple>> {
        let snapshots = block_on(py, async || self.get_container().list_snapshots().await)?;
        Ok(snapshots.into_iter().map(export_snapshot).collect())
    }

    fn delete_snapshot(&self, py: Python<'_>, name: &str) -> PyResult<()> {
        block_on(py, async || self.get_container().delete_snapshot(name).await)
    }

    fn roll_back(&self, py: Python<'_>, snapshot: &str) -> PyResult<u64> {
        Ok(block_on(py, async || self.get_container().roll_back(snapshot).await)?.0)
    }

    fn diff(&self, py: Python<'_>, base: u64, target: Position) -> PyResult<Vec<DifferenceTuple>> {
        let differences = block_on(py, async || self.get_container().diff(Epoch(base), &target.into()).await)?;
        Ok(differences.value.into_iter().map(Into::into).collect())
    }

    fn open_array(&self, py: Python<'_>, name: &str, position: Position) -> PyResult<NativeArray> {
        block_on(py, async || NativeArray::new(self.get_container().open_array(name, &position.into()).await?))
    }

    fn open_or_create_array(&self, py: Python<'_>, name: &str) -> PyResult<NativeArray> {
        block_on(py, async || NativeArray::new(self.get_container().open_or_create_byte_array(name).await?))
    }

    fn attach_array(&self, py: Python<'_>, handle: &[u8]) -> PyResult<NativeArray> {
        block_on(py, async || NativeArray::new(self.get_container().attach_array(decode(handle)?)?))
    }

    fn list_arrays(&self, py: Python<'_>, prefix: &str, position: Position) -> PyResult<Vec<String>> {
        let arrays = block_on(py, async || self.get_container().list_arrays(prefix, &position.into()).await)?;
        Ok(arrays.value.iter().map(|array| array.get_name().to_owned()).collect())
    }

    fn delete_array(&self, py: Python<'_>, name: &str) -> PyResult<u64> {
        Ok(block_on(py, async || self.get_container().delete_array(name).await)?.0)
    }

    fn open_object(&self, py: Python<'_>, id: u128) -> PyResult<NativeObject> {
        block_on(py, async || self.get_container().open_object(ObjectId(id))).map(NativeObject::new)
    }

    fn open_blob_store(&self, py: Python<'_>, id: u128) -> PyResult<NativeBlobStore> {
        block_on(py, async || self.get_container().open_object(ObjectId(id))).map(NativeBlobStore::new)
    }
}
