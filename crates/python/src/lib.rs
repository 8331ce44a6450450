//! The extension module `epochstore._native`: blocking calls of the client and dataset crates, with the GIL released.
//!
//! It exchanges only tuples, bytes and buffers. The public classes, NumPy indexing and pickling are in
//! `python/epochstore`, and `_native.pyi` there declares these signatures.

#![cfg(feature = "extension")]

mod array;
mod backup;
mod blob;
mod buffer;
mod container;
mod convert;
mod decomposition;
mod files;
mod fork;
mod object;
mod pool;
mod reader;
mod runtime;
mod transfer;
mod writer;

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use crate::{
        array::NativeArray,
        backup::{create_backup, list_backups, prune_backups, restore_backup, verify_backup},
        blob::NativeBlobStore,
        container::NativeContainer,
        decomposition::NativeDecomposition,
        files::{NativeFile, NativeFileSystem},
        object::NativeObject,
        pool::NativePool,
        reader::{NativeReader, NativeVariableReader},
        runtime::{NativeTask, fail_exit, finish_commits, set_thread_count},
        transfer::{copy_checkpoint, export_checkpoint, import_checkpoint, verify_archive, verify_checkpoint},
        writer::{NativeHandleGroup, NativeVariableWriter, NativeWriter},
    };

    #[pymodule_export]
    const VERSION: &str = env!("CARGO_PKG_VERSION");

    #[pymodule_init]
    fn initialize_module(module: &pyo3::Bound<'_, pyo3::types::PyModule>) -> pyo3::PyResult<()> {
        crate::convert::import_errors(module.py()).map(drop)
    }
}
