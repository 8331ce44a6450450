//! Directories and files.

use std::time::{Duration, UNIX_EPOCH};

use epochstore_client::Epoch;
use epochstore_files::{
    AttributeChanges, BufferLimits, Creation, File, FileError, FileSystem, ItemSlice, Metadata, Node, NodeKind,
    OpenOptions, TreeItem,
};
use pyo3::exceptions::PyOSError;
use pyo3::prelude::*;

use crate::blob::{BlobSlices, BlobTuple, Bounds};
use crate::buffer::{Memory, share_bytes};
use crate::container::NativeContainer;
use crate::convert::convert_error;
use crate::runtime::{ProcessLocal, block_on};

/// The kind, size, permission bits and modification time in seconds.
type MetadataTuple = (&'static str, u64, u16, f64);

/// The path of a file and `None`, or that of a directory and the index of its marker.
type ItemTuple = (Vec<u8>, Option<usize>);

fn import_item((path, marker_index): ItemTuple) -> TreeItem {
    match marker_index {
        Some(index) => TreeItem::Marker(path, index),
        None => TreeItem::File(path),
    }
}

/// Like [`block_on`]. An error about a name becomes an `OSError`, and a failure of the pool never does.
fn run_file_call<T: Send>(
    py: Python<'_>,
    call: impl Future<Output = epochstore_files::Result<T>> + Send,
) -> PyResult<T> {
    block_on(py, async || Ok(call.await))?.map_err(|error| match error {
        FileError::Store(cause) => convert_error(py, cause),
        _ => PyOSError::new_err((error.get_errno(), error.to_string())),
    })
}

fn export_kind(node: Node) -> &'static str {
    match node.get_kind() {
        NodeKind::File => "file",
        NodeKind::Directory => "directory",
        NodeKind::SymbolicLink => "link",
    }
}

fn export_metadata(Metadata { node, size, mode, modification_time, .. }: Metadata) -> MetadataTuple {
    (export_kind(node), size, mode, modification_time.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64())
}

#[pyclass(frozen, name = "FileSystem")]
pub(crate) struct NativeFileSystem(ProcessLocal<FileSystem>);

impl NativeFileSystem {
    fn select_epoch(&self, epoch: Option<u64>) -> FileSystem {
        epoch.map_or_else(|| self.0.clone(), |epoch| self.0.with_epoch(Epoch(epoch)))
    }
}

#[pymethods]
impl NativeFileSystem {
    #[new]
    fn new(py: Python<'_>, container: &NativeContainer, snapshot: Option<&str>) -> PyResult<Self> {
        let opening = FileSystem::open(container.get_container().clone(), snapshot, BufferLimits::default());
        Ok(Self(run_file_call(py, opening)?.into()))
    }

    fn get_snapshot_epoch(&self) -> Option<u64> {
        self.0.get_snapshot_epoch().map(|epoch| epoch.0)
    }

    fn open_file(&self, py: Python<'_>, path: &[u8], flags: (bool, bool, bool, bool)) -> PyResult<NativeFile> {
        let (is_writable, may_create, is_exclusive, is_truncated) = flags;
        let creation = match (may_create, is_exclusive) {
            (false, _) => Creation::Never,
            (true, false) => Creation::IfMissing,
            (true, true) => Creation::Exclusive,
        };
        let options = OpenOptions { is_writable, creation, is_truncated, ..OpenOptions::READ };
        Ok(NativeFile(run_file_call(py, self.0.open_path(path, options))?.into()))
    }

    fn get_kind(&self, py: Python<'_>, path: &[u8]) -> PyResult<&'static str> {
        run_file_call(py, self.0.resolve_path(path)).map(export_kind)
    }

    fn get_metadata(&self, py: Python<'_>, path: &[u8]) -> PyResult<MetadataTuple> {
        run_file_call(py, self.0.get_path_metadata(path)).map(export_metadata)
    }

    fn list_names(&self, py: Python<'_>, path: &[u8]) -> PyResult<Vec<Vec<u8>>> {
        Ok(run_file_call(py, self.0.list_path(path))?.into_iter().map(|entry| entry.name.into()).collect())
    }

    fn list_entries(&self, py: Python<'_>, path: &[u8], epoch: Option<u64>) -> PyResult<Vec<(Vec<u8>, &'static str)>> {
        let entries = run_file_call(py, self.select_epoch(epoch).list_path(path))?;
        Ok(entries.into_iter().map(|entry| (entry.name.into(), export_kind(entry.node))).collect())
    }

    fn list_metadata(&self, py: Python<'_>, path: &[u8]) -> PyResult<Vec<(Vec<u8>, MetadataTuple)>> {
        let entries = run_file_call(py, self.0.list_path_metadata(path))?;
        Ok(entries.into_iter().map(|(name, metadata)| (name.into(), export_metadata(metadata))).collect())
    }

    /// Returns the inode number and the contents.
    fn read_short_file(&self, py: Python<'_>, path: &[u8]) -> PyResult<Option<(u64, Vec<u8>)>> {
        Ok(run_file_call(py, self.0.read_short_file(path))?.map(|(node, bytes)| (node.get_inode_number(), bytes)))
    }

    fn read_short_files(&self, py: Python<'_>, paths: Vec<Vec<u8>>) -> PyResult<Vec<Option<Vec<u8>>>> {
        run_file_call(py, self.0.read_short_files(paths))
    }

    fn write_files(&self, py: Python<'_>, files: Vec<(Vec<u8>, Vec<u8>)>) -> PyResult<()> {
        run_file_call(py, self.0.write_files(files.into_iter().map(|(path, bytes)| (path, bytes.into())).collect()))
    }

    fn read_versions(&self, py: Python<'_>, items: Vec<ItemTuple>) -> PyResult<Vec<Option<u64>>> {
        let items = Vec::from_iter(items.into_iter().map(import_item));
        let versions = run_file_call(py, self.0.read_versions(&items))?;
        Ok(versions.into_iter().map(|version| version.map(|epoch| epoch.0)).collect())
    }

    fn free_detached_trees(&self, py: Python<'_>, path: Option<&[u8]>, age_seconds_min: u64) -> PyResult<()> {
        run_file_call(py, self.0.free_detached_trees(path, Duration::from_secs(age_seconds_min)))
    }

    fn read_item(
        &self,
        py: Python<'_>,
        item: ItemTuple,
        start: isize,
        stop: Option<usize>,
        epoch: Option<u64>,
        probed_items: Vec<ItemTuple>,
    ) -> PyResult<Option<BlobTuple>> {
        let (item, probed_items) = (import_item(item), Vec::from_iter(probed_items.into_iter().map(import_item)));
        let select_range = |length| Bounds { start, stop }.resolve(length);
        let blob = run_file_call(py, self.select_epoch(epoch).read_item(&item, &probed_items, select_range))?;
        blob.map(|ItemSlice { epoch, length, bytes, probed_versions }| {
            BlobSlices { epoch, length, slices: vec![bytes], probed_versions }.export_tuple(py)
        })
        .transpose()
    }

    #[pyo3(signature = (conditions, updates, removed_trees, retries_conflicts = true))]
    fn replace_items(
        &self,
        py: Python<'_>,
        conditions: Vec<(ItemTuple, Option<u64>)>,
        updates: Vec<(ItemTuple, Option<Bound<'_, PyAny>>)>,
        removed_trees: Vec<Vec<u8>>,
        retries_conflicts: bool,
    ) -> PyResult<u64> {
        let conditions = conditions.into_iter().map(|(item, epoch)| (import_item(item), epoch.map(Epoch)));
        let updates = updates
            .into_iter()
            .map(|(item, value)| Ok((import_item(item), value.as_ref().map(share_bytes).transpose()?)))
            .chain(removed_trees.into_iter().map(|path| Ok((TreeItem::Tree(path), None))))
            .collect::<PyResult<Vec<_>>>()?;
        let conditions = Vec::from_iter(conditions);
        let epoch = if retries_conflicts {
            run_file_call(py, self.0.replace_items(&conditions, &updates))?
        } else {
            run_file_call(py, self.0.replace_items_once(&conditions, &updates))?
        };
        Ok(epoch.0)
    }

    fn create_directory(&self, py: Python<'_>, path: &[u8]) -> PyResult<()> {
        run_file_call(py, self.0.create_directory(path)).map(drop)
    }

    fn create_directories(&self, py: Python<'_>, path: &[u8]) -> PyResult<()> {
        run_file_call(py, self.0.create_directories(path)).map(drop)
    }

    fn remove_path(&self, py: Python<'_>, path: &[u8], is_directory: bool) -> PyResult<()> {
        run_file_call(py, self.0.remove_path(path, is_directory))
    }

    fn rename_path(&self, py: Python<'_>, source: &[u8], target: &[u8]) -> PyResult<()> {
        run_file_call(py, self.0.rename_path(source, target))
    }

    #[staticmethod]
    fn is_same_shard(name: &[u8], other_name: &[u8]) -> bool {
        epochstore_files::is_same_shard(name, other_name)
    }

    /// Renames an entry of `directory` atomically. Fails if `target_name` exists.
    fn rename_exclusively(
        &self,
        py: Python<'_>,
        directory: &[u8],
        source_name: &[u8],
        target_name: &[u8],
    ) -> PyResult<()> {
        run_file_call(py, async {
            let directory = self.0.resolve_path(directory).await?;
            self.0.rename_entry((directory, source_name), (directory, target_name), false, |_| false).await.map(drop)
        })
    }

    /// Gives `target` the permission bits, owner and group of the node at `source`.
    fn copy_permissions(&self, py: Python<'_>, source: &[u8], target: &NativeFile) -> PyResult<()> {
        run_file_call(py, async {
            let Metadata { mode, user_id, group_id, .. } = self.0.get_path_metadata(source).await?;
            let changes =
                AttributeChanges { mode: Some(mode & 0o777), user_id, group_id, ..AttributeChanges::default() };
            self.0.set_attributes(target.0.get_node(), changes).await
        })
    }
}

#[pyclass(frozen, name = "File")]
pub(crate) struct NativeFile(ProcessLocal<File>);

#[pymethods]
impl NativeFile {
    fn write_at(&self, py: Python<'_>, offset: u64, data: &Bound<'_, PyAny>) -> PyResult<usize> {
        let bytes = share_bytes(data)?;
        let (byte_count, range) = (bytes.len(), offset..offset.saturating_add(bytes.len() as u64));
        run_file_call(py, self.0.write_ranges_zero_copy(std::slice::from_ref(&range), bytes)).and(Ok(byte_count))
    }

    fn append(&self, py: Python<'_>, data: &Bound<'_, PyAny>) -> PyResult<u64> {
        let memory = Memory::export_contiguous(data)?;
        run_file_call(py, self.0.append(memory.as_ref()))
    }

    fn read_at(&self, py: Python<'_>, offset: u64, buffer: &Bound<'_, PyAny>) -> PyResult<usize> {
        let mut memory = Memory::export_contiguous(buffer)?.require_writable()?;
        run_file_call(py, self.0.read_at(offset, memory.as_mut()))
    }

    fn get_inode_number(&self) -> u64 {
        self.0.get_node().get_inode_number()
    }

    fn get_size(&self, py: Python<'_>) -> PyResult<u64> {
        run_file_call(py, self.0.get_size())
    }

    fn set_size(&self, py: Python<'_>, size: u64) -> PyResult<()> {
        run_file_call(py, self.0.set_size(size))
    }

    fn sync_writes(&self, py: Python<'_>) -> PyResult<()> {
        run_file_call(py, self.0.sync_writes())
    }
}
