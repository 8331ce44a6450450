//! The connection to a pool.

use std::path::PathBuf;
use std::time::Duration;

use epochstore_client::{ContainerOptions, Pool, PoolFile, SessionOptions};
use epochstore_dataset::{CheckpointReader, CheckpointWriter, ReaderHandle, WriterHandle};
use epochstore_protocol::decode;
use pyo3::prelude::*;

use crate::container::NativeContainer;
use crate::reader::NativeReader;
use crate::runtime::{ProcessLocal, block_on};
use crate::writer::{NativeHandleGroup, NativeWriter};

#[pyclass(frozen, name = "Pool")]
pub(crate) struct NativePool(ProcessLocal<Pool>);

impl NativePool {
    pub(crate) fn get_pool(&self) -> &Pool {
        &self.0
    }
}

#[pymethods]
impl NativePool {
    #[new]
    fn connect(
        py: Python<'_>,
        path: PathBuf,
        timeout: Option<Duration>,
        put_buffer_bytes: Option<usize>,
        get_buffer_bytes: Option<usize>,
    ) -> PyResult<Self> {
        let mut options = SessionOptions::default();
        options.timeout = timeout.unwrap_or(options.timeout);
        options.put_buffer_bytes = put_buffer_bytes.unwrap_or(options.put_buffer_bytes);
        options.get_buffer_bytes = get_buffer_bytes.unwrap_or(options.get_buffer_bytes);
        let pool = block_on(py, async || Pool::connect_with(PoolFile::load(&path)?, options).await)?;
        Ok(Self(pool.into()))
    }

    fn open_container(&self, py: Python<'_>, name: &str) -> PyResult<NativeContainer> {
        block_on(py, async || self.0.open_container(name).await).map(NativeContainer::new)
    }

    fn open_or_create_container(
        &self,
        py: Python<'_>,
        name: &str,
        redundancy: Option<&str>,
        history_window: Option<Duration>,
        compression: Option<&str>,
    ) -> PyResult<NativeContainer> {
        let container = block_on(py, async || {
            let defaults = ContainerOptions::default();
            let options = ContainerOptions {
                redundancy: redundancy.map_or(Ok(defaults.redundancy), str::parse)?,
                history_window: history_window.unwrap_or(defaults.history_window),
                compression: compression.map_or(Ok(defaults.compression), str::parse)?,
                ..defaults
            };
            self.0.open_or_create_container(name, options).await
        });
        container.map(NativeContainer::new)
    }

    fn set_compression(&self, py: Python<'_>, name: &str, compression: &str) -> PyResult<()> {
        block_on(py, async || self.0.set_compression(name, compression.parse()?).await)
    }

    fn list_containers(&self, py: Python<'_>) -> PyResult<Vec<String>> {
        Ok(block_on(py, async || self.0.list_containers().await)?.iter().map(|record| record.name.clone()).collect())
    }

    fn delete_container(&self, py: Python<'_>, name: &str) -> PyResult<()> {
        block_on(py, async || self.0.delete_container(name).await)
    }

    fn attach_container(&self, py: Python<'_>, handle: &[u8]) -> PyResult<NativeContainer> {
        block_on(py, async || self.0.attach_container(decode(handle)?)).map(NativeContainer::new)
    }

    fn attach_reader(&self, py: Python<'_>, handle: &[u8]) -> PyResult<NativeReader> {
        block_on(py, async || CheckpointReader::attach(&self.0, ReaderHandle::decode(handle)?)).map(NativeReader::new)
    }

    fn attach_writer(&self, py: Python<'_>, handle: &[u8], group: &NativeHandleGroup) -> PyResult<NativeWriter> {
        let attach =
            async || CheckpointWriter::attach_to_group(&self.0, WriterHandle::decode(handle)?, group.0.clone());
        block_on(py, attach).map(NativeWriter::new)
    }
}
