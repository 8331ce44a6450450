//! Keeps a change that has failed with `EIO` from taking effect after a later call on the same file or directory.
//!
//! Its commit may still be in the network. The next call first aborts it, so that call finds the final outcome.

use std::collections::HashMap;

use epochstore_files::Node;
use fuser::asynchronous::Result;
use parking_lot::Mutex;

use crate::state::{MountState, report_error};

/// The nodes with such a change. Each has a number that differs after another failure.
#[derive(Default)]
pub(crate) struct FailedChanges(Mutex<HashMap<Node, u64>>);

impl MountState {
    pub(crate) fn record_failed_change(&self, node: Node) {
        self.failed_changes.0.lock().insert(node, self.allocate_handle().0);
    }

    /// Precedes each read or change of `node`. It sends no request unless a change of `node` has failed.
    pub(crate) async fn fence_failed_changes(&self, node: Node) -> Result<()> {
        let Some(number) = self.failed_changes.0.lock().get(&node).copied() else { return Ok(()) };
        self.file_system.wait_for_failed_handles(node).await;
        let session = self.file_system.get_container().get_pool().get_session();
        session.fence_unknown_commits().await.map_err(|error| report_error(error.into()))?;
        let mut nodes = self.failed_changes.0.lock();
        if nodes.get(&node) == Some(&number) {
            nodes.remove(&node);
        }
        Ok(())
    }
}
