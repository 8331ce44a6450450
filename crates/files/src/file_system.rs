//! The handle of a container's tree.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochstore_client::{Container, Epoch, Object, ReadPosition, Versioned, WriteBudget};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::format::Key;
use crate::open_files::{LossHandler, OpenFiles};
use crate::sticky::OwnerCheck;
use crate::write_queue::BLOCK_COST_MAX;
use crate::{FileError, Result};

/// Bounds the memory of all open files of a [`FileSystem`].
#[derive(Clone, Copy, Debug)]
pub struct BufferLimits {
    /// Upper bound of the written bytes in flight, at which writers wait. The blocks that files are still filling have
    /// the same bound.
    pub write_bytes: usize,
}

impl Default for BufferLimits {
    fn default() -> Self {
        Self { write_bytes: 32 << 20 }
    }
}

/// The directories and files of a container, in its latest state or in a snapshot. Clones share their buffers.
#[derive(Clone)]
pub struct FileSystem {
    pub(crate) tree: Object,
    pub(crate) snapshot_epoch: Option<Epoch>,
    pub(crate) filling_budget: Arc<Semaphore>,
    pub(crate) in_flight_budget: Arc<WriteBudget>,
    pub(crate) open_files: Arc<OpenFiles>,
    pub(crate) owner_check: Option<OwnerCheck>,
    pub(crate) loss_handler: Option<LossHandler>,
    /// The last result of [`Container::find_rollback_time`].
    pub(crate) last_rollback: Arc<Mutex<Option<Versioned<Duration>>>>,
}

impl FileSystem {
    /// Opens the latest state, which needs no request, or a snapshot, which is read-only.
    pub async fn open(container: Container, snapshot: Option<&str>, limits: BufferLimits) -> Result<Self> {
        let Some(name) = snapshot else { return Ok(Self::new(&container, None, limits)) };
        let epoch = container.get_snapshot(name).await?.epoch;
        let restored_version = container.get_pool().get_session().get_restored_version();
        Ok(Self::new(&container.with_required_snapshot(epoch, restored_version), Some(epoch), limits))
    }

    pub(crate) fn new(container: &Container, snapshot_epoch: Option<Epoch>, limits: BufferLimits) -> Self {
        let create_budget = |byte_count: usize| Arc::new(Semaphore::new(byte_count.min(Semaphore::MAX_PERMITS)));
        Self {
            tree: container.open_file_tree_object(),
            snapshot_epoch,
            filling_budget: create_budget(limits.write_bytes),
            in_flight_budget: WriteBudget::new(limits.write_bytes.max(BLOCK_COST_MAX)),
            open_files: Arc::default(),
            owner_check: None,
            loss_handler: None,
            last_rollback: Arc::default(),
        }
    }

    /// Returns the container.
    pub fn get_container(&self) -> &Container {
        self.tree.get_container()
    }

    /// Returns the epoch of the snapshot, or `None` for the latest state.
    pub fn get_snapshot_epoch(&self) -> Option<Epoch> {
        self.snapshot_epoch
    }

    pub(crate) fn get_position(&self) -> ReadPosition {
        self.snapshot_epoch.map_or(ReadPosition::Latest, ReadPosition::Epoch)
    }

    /// Returns `false` for a snapshot, and for a read-only credential.
    pub fn is_writable(&self) -> bool {
        self.snapshot_epoch.is_none() && !self.get_container().get_pool().is_read_only()
    }

    /// Refuses at once what the servers would refuse only at a sync, whose result many programs ignore.
    pub(crate) fn check_writable(&self) -> Result<()> {
        if self.is_writable() {
            return Ok(());
        }
        let subject = if self.snapshot_epoch.is_some() { "a snapshot of" } else { "the credential for" };
        Err(FileError::ReadOnly(format!("{subject} container {:?}", self.get_container().get_name())))
    }

    /// Reads values at one epoch.
    pub(crate) async fn read_values(&self, keys: &[Key]) -> Result<Versioned<Vec<Option<Versioned<Bytes>>>>> {
        Ok(self.tree.get_many_at_object_epoch(keys, &self.get_position()).await?)
    }
}
