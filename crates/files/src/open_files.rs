//! The open files of one file system, so that an operation on a node is ordered after the writes of all its handles.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Weak};

use futures::future::join_all;
use parking_lot::Mutex;

use crate::file::OpenFile;
use crate::{File, FileError, FileSystem, Node, Result};

pub(crate) type LossHandler = Arc<dyn Fn(Node, &FileError) + Send + Sync>;

/// The handles of each node id.
#[derive(Default)]
pub(crate) struct OpenFiles(Mutex<BTreeMap<u128, Handles>>);

#[derive(Default)]
struct Handles {
    files: Vec<Weak<OpenFile>>,
    shared: Arc<SharedState>,
}

/// The state that the handles of one node share.
#[derive(Default)]
pub(crate) struct SharedState {
    /// Incremented whenever their sizes and read-ahead become invalid.
    pub(crate) cache_version: AtomicU64,
    /// Incremented whenever their cached bytes become invalid, which the commit of a queued write does not cause.
    pub(crate) content_version: AtomicU64,
    /// Held during an append, so that only appends of other file systems cause conflicts.
    pub(crate) append_lock: tokio::sync::Mutex<()>,
}

impl OpenFiles {
    pub(crate) fn add_file(&self, node: Node, create_file: impl FnOnce(Arc<SharedState>) -> OpenFile) -> File {
        let mut nodes = self.0.lock();
        let handles = nodes.entry(node.id).or_default();
        let file = Arc::new(create_file(handles.shared.clone()));
        handles.files.push(Arc::downgrade(&file));
        File(file)
    }

    pub(crate) fn remove_closed(&self, node: Node) {
        let mut nodes = self.0.lock();
        let Some(handles) = nodes.get_mut(&node.id) else { return };
        handles.files.retain(|file| file.strong_count() > 0);
        if handles.files.is_empty() {
            nodes.remove(&node.id);
        }
    }

    /// Returns the handles of `node`, or of all nodes.
    fn list_files(&self, node: Option<Node>) -> Vec<File> {
        let (nodes, ids) = (self.0.lock(), node.map_or(0..=u128::MAX, |node| node.id..=node.id));
        nodes.range(ids).flat_map(|(_, handles)| &handles.files).filter_map(Weak::upgrade).map(File).collect()
    }

    async fn wait_for_writes(&self, node: Option<Node>) -> Result<()> {
        join_all(self.list_files(node).iter().map(File::wait_for_writes)).await.into_iter().collect()
    }
}

impl FileSystem {
    /// Returns a file system for the writes of many processes. It passes each failed commit of queued writes to `handler`,
    /// before any call returns that failure. Its renames neither wait for queued writes nor fail for them.
    pub fn with_loss_handler(self, handler: impl Fn(Node, &FileError) + Send + Sync + 'static) -> Self {
        Self { loss_handler: Some(Arc::new(handler)), ..self }
    }

    /// Waits until the writes that all handles have queued are committed or lost.
    pub async fn wait_for_queued_writes(&self) {
        let mut files = self.open_files.list_files(None);
        files.retain(File::has_unsynced_writes);
        join_all(files.iter().map(File::wait_for_writes)).await;
    }

    /// Waits until no failed handle of `node` has a write in flight. The failure of one write does not end the others.
    pub async fn wait_for_failed_handles(&self, node: Node) {
        // The loss handler runs before its handle has failed, and that handle accepts writes until then.
        for _ in 0..2 {
            let _ = self.open_files.wait_for_writes(Some(node)).await;
        }
    }

    /// Commits all queued writes, because the new name of `node` may announce those of any file. It fails for a failed
    /// write of `node`, and for one of another file until that file's handle has returned the failure.
    pub(crate) async fn commit_before_rename(&self, node: Option<Node>) -> Result<()> {
        if self.loss_handler.is_some() {
            return Ok(());
        }
        let mut files = self.open_files.list_files(None);
        files.retain(|file| Some(file.get_node()) == node || file.has_unsynced_writes());
        for (file, result) in files.iter().zip(join_all(files.iter().map(File::wait_for_writes)).await) {
            match result {
                Err(FileError::Removed(_)) if Some(file.get_node()) != node => {}
                result => result?,
            }
        }
        Ok(())
    }
}

impl File {
    /// Waits for the queued writes of all handles of this file in its file system. Returns only this handle's failure.
    pub(crate) async fn wait_for_all_handles(&self) -> Result<()> {
        let _ = self.0.file_system.open_files.wait_for_writes(Some(self.get_node())).await;
        self.wait_for_writes().await
    }
}
