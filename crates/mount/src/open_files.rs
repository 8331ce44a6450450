//! The open files of a mount. All descriptors of a file share one handle, so a host's processes see each other's writes.

use std::collections::HashMap;
use std::convert::Infallible;
use std::time::Duration;

use epochstore_client::Error;
use epochstore_files::{File, Node, Result};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::RwLock;

/// Upper bound of the time for which a partly filled block stays in memory.
const SUBMISSION_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct OpenFiles {
    /// Each file with the count of its opens.
    files: Mutex<HashMap<Node, (File, usize)>>,
    is_shut_down: RwLock<bool>,
}

impl OpenFiles {
    /// Counts an open. `file` is used unless the node is already open.
    pub(crate) fn add_open(&self, file: File) {
        let mut files = self.files.lock();
        let (shared_file, open_count) = files.entry(file.get_node()).or_insert((file, 0));
        shared_file.invalidate_cache();
        *open_count += 1;
    }

    pub(crate) fn remove_open(&self, node: Node) {
        let mut files = self.files.lock();
        match files.get_mut(&node) {
            Some((_, open_count @ 2..)) => *open_count -= 1,
            _ => drop(files.remove(&node)),
        }
    }

    pub(crate) fn find_file(&self, node: Node) -> Option<File> {
        self.files.lock().get(&node).map(|(file, _)| file.clone())
    }

    /// Accepts a write only if [`Self::shut_down`] is still going to sync it.
    pub(crate) async fn write_at(&self, file: &File, offset: u64, data: &[u8]) -> Result<()> {
        let is_shut_down = self.is_shut_down.read().await;
        if *is_shut_down {
            return Err(Error::Unavailable("the mount is shutting down".into()).into());
        }
        file.write_at(offset, data).await
    }

    pub(crate) async fn submit_periodically(&self) -> Infallible {
        loop {
            tokio::time::sleep(SUBMISSION_INTERVAL).await;
            join_all(self.list_files().iter().map(File::submit_writes)).await;
        }
    }

    pub(crate) async fn shut_down(&self) -> Result<()> {
        *self.is_shut_down.write().await = true;
        self.sync_files().await
    }

    pub(crate) async fn sync_files(&self) -> Result<()> {
        join_all(self.list_files().iter().map(File::sync_writes)).await.into_iter().collect()
    }

    fn list_files(&self) -> Vec<File> {
        self.files.lock().values().map(|(file, _)| file.clone()).collect()
    }
}
