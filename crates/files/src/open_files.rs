//! The open files of one file system, so that an operation on a node is ordered after the writes of all its handles.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use futures::future::join_all;
use parking_lot::Mutex;

use crate::file::OpenFile;
use crate::{File, FileSystem, Node, NodeKind, Result};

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
    /// Incremented whenever their caches become invalid.
    pub(crate) cache_version: AtomicU64,
    /// Whether this file system has opened the node, or has attached to it and written at its end.
    pub(crate) has_sequential_commits: AtomicBool,
    /// Held during an append, so that only appends of other file systems cause conflicts.
    pub(crate) append_lock: tokio::sync::Mutex<()>,
}

impl OpenFiles {
    pub(crate) fn add_file(&self, node: Node, create_file: impl FnOnce(Arc<SharedState>) -> OpenFile) -> File {
        let mut nodes = self.0.lock();
        let handles = nodes.entry(node.id).or_default();
        let file = Arc::new(create_file(handles.shared.clone()));
        handles.shared.has_sequential_commits.fetch_or(!file.is_attached, Ordering::SeqCst);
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
    /// Commits the queued writes that a rename of `node` would publish.
    pub(crate) async fn commit_before_rename(&self, node: Node) -> Result<()> {
        match node.kind {
            // Any open file may be below the directory. A failure may concern another one, so only its handle reports it.
            NodeKind::Directory => self.open_files.wait_for_writes(None).await.or(Ok(())),
            NodeKind::File | NodeKind::SymbolicLink => self.open_files.wait_for_writes(Some(node)).await,
        }
    }
}

impl File {
    /// Waits for the queued writes of all handles of this file in its file system. Returns only this handle's failure.
    pub(crate) async fn wait_for_all_handles(&self) -> Result<()> {
        let _ = self.0.file_system.open_files.wait_for_writes(Some(self.get_node())).await;
        self.wait_for_writes().await
    }
}
