//! Keeps a directory unchanged while it has a log but names no owner, because it may be another server's.
//!
//! Recovery defers its writes, the writer thread does not start its work, stores are refused, and deletions are ignored.

use std::sync::atomic::{AtomicBool, Ordering};

use epochstore_protocol::Result;
use parking_lot::Mutex;

use crate::Target;
use crate::disk::Disk;
use crate::shared::Shared;

type DeferredWrite = Box<dyn FnOnce(&Disk) -> Result<()> + Send>;

/// Whether a directory may be written, and the writes of recovery that wait for that.
pub struct WritePermission {
    is_read_only: AtomicBool,
    deferred_writes: Mutex<Vec<DeferredWrite>>,
}

impl WritePermission {
    pub fn new(is_read_only: bool) -> Self {
        Self { is_read_only: is_read_only.into(), deferred_writes: Mutex::default() }
    }

    pub fn is_read_only(&self) -> bool {
        self.is_read_only.load(Ordering::Acquire)
    }

    pub fn write_or_defer(&self, disk: &Disk, write: impl FnOnce(&Disk) -> Result<()> + Send + 'static) -> Result<()> {
        if !self.is_read_only() {
            return write(disk);
        }
        self.deferred_writes.lock().push(Box::new(write));
        Ok(())
    }
}

impl Shared {
    /// Blocks the writer thread while the target is read-only. Returns false if it is closed first.
    pub fn wait_until_writable(&self) -> bool {
        let mut queues = self.queues.lock();
        self.work_queued.wait_while(&mut queues, |queues| self.write_permission.is_read_only() && !queues.is_closing);
        !self.write_permission.is_read_only()
    }
}

impl Target {
    /// Returns whether the directory was opened for a server that it does not name, and [`Self::enable_writes`] is pending.
    pub fn is_read_only(&self) -> bool {
        self.shared.write_permission.is_read_only()
    }

    /// Returns whether the target is in service and not read-only.
    pub fn is_writable(&self) -> bool {
        self.is_open() && !self.is_read_only()
    }

    /// Converts a read-only directory to the current disk format, and admits writes. It blocks. An error stops the target.
    pub fn enable_writes(&self) -> Result<()> {
        let Shared { write_permission, disk, failure, .. } = &*self.shared;
        let mut writes = write_permission.deferred_writes.lock();
        if let Err(error) = writes.drain(..).try_for_each(|write| write(disk)) {
            failure.send_replace(Some(error));
        }
        self.get_failure().map_or(Ok(()), Err)?;
        self.shared.signal_writer(|_| write_permission.is_read_only.store(false, Ordering::Release));
        Ok(())
    }
}
