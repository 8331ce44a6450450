//! Close-to-open consistency: writes are queued until a sync, close or rename, and reads are cached until an open.
//!
//! All descriptors of a file share one queue. Its failure is permanent for those that were open for writing at the time,
//! and later ones get a new queue. `journal/mount-write-back.md` explains the design.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use fuser::asynchronous::{RequestContext, Result};
use fuser::{Errno, FileHandle, OpenFlags};

use crate::exit_lock::ExitGuard;
use crate::inode::Inode;
use crate::interrupts::Repetition;
use crate::permissions::clear_set_id_bits;
use crate::state::{MountState, TRANSFER_BYTES, report_error};

/// The state of a mount with `--write-back`.
#[derive(Default)]
pub(crate) struct WriteBack {
    /// Set from a lost write to the next committed one. No write is queued meanwhile, so that programs which ignore the
    /// result of `close` get errors.
    has_failed: AtomicBool,
}

impl WriteBack {
    pub(crate) fn suspend_queueing(&self) {
        self.has_failed.store(true, Ordering::SeqCst);
    }
}

impl MountState {
    /// Returns whether a read with `open_flags` may use the cache.
    pub(crate) fn is_cached_read(&self, open_flags: OpenFlags) -> bool {
        self.write_back.is_some() && open_flags.0 & libc::O_DIRECT == 0
    }

    /// Returns whether a write with `open_flags` is queued. A queued append could overwrite another host's.
    pub(crate) fn is_queued_write(&self, open_flags: OpenFlags) -> bool {
        self.write_back.as_ref().is_some_and(|write_back| !write_back.has_failed.load(Ordering::SeqCst))
            && open_flags.0 & (libc::O_APPEND | libc::O_DSYNC | libc::O_DIRECT) == 0
            && self.free_space.has_room()
    }

    /// Follows a write that was not queued, and has succeeded.
    pub(crate) fn record_committed_write(&self, byte_count: usize) {
        if let Some(write_back) = &self.write_back {
            write_back.has_failed.store(false, Ordering::SeqCst);
            self.free_space.record_write(byte_count);
        }
    }

    /// Queues `data`, of which each [`TRANSFER_BYTES`] stay in one commit. The caller finishes the increase of the
    /// kernel's size.
    pub(crate) async fn queue_write(
        self: &Arc<Self>,
        context: &RequestContext,
        (inode, handle): (Arc<Inode>, FileHandle),
        offset: u64,
        data: Bytes,
        clears_set_id_bits: bool,
    ) -> Result<ExitGuard> {
        let (reader, queue, node) = (inode.get_reader(handle)?, inode.get_queue(handle)?, inode.node);
        let (previous_size, end) = (inode.kernel_size.lock().get_latest(), offset + data.len() as u64);
        inode.begin_size_increase(end)?;
        self.free_space.record_write(data.len());
        let write = |state: Arc<Self>| async move {
            if clears_set_id_bits {
                queue.set_mode_update(Some(clear_set_id_bits));
            }
            let part_bytes = TRANSFER_BYTES as usize;
            for (part_offset, part) in (offset..end).step_by(part_bytes).zip(data.chunks(part_bytes)) {
                reader.write_cached_at(&queue, part_offset, part).await.map_err(report_error)?;
            }
            // The previous last page is padded with zeros.
            inode.invalidate_pages(previous_size.min(offset)..end).await;
            // After `stop_changes`, the exit may already have sent the queue.
            state.write_reply_lock.acquire_guard()
        };
        self.run_change(context, Repetition::Unsafe, &[node], write).await
    }

    /// Commits the queued writes of the file, and fails if one has failed since `handle` was opened for writing.
    pub(crate) async fn commit_queue(&self, inode: &Inode, handle: FileHandle) -> Result<()> {
        if self.write_back.is_none() {
            return Ok(());
        }
        inode.wait_for_writes().await;
        inode.check_queue(handle)
    }

    /// Like [`Self::commit_queue`], but a loss then counts as reported. A flush must not use this: the kernel also sends
    /// one for a descriptor that a child has inherited, and discards its result.
    pub(crate) async fn sync_queue(&self, inode: &Inode, handle: FileHandle) -> Result<()> {
        let Err(errno) = self.commit_queue(inode, handle).await else { return Ok(()) };
        let _ = inode.get_queue(handle)?.sync_writes().await;
        Err(errno)
    }
}

impl Inode {
    /// Like [`Self::read_bytes`], but it may miss other hosts' writes since the cache last expired.
    pub(crate) async fn read_cached_bytes(&self, handle: FileHandle, offset: u64, buffer: &mut [u8]) -> Result<usize> {
        loop {
            // The cache of a descriptor whose queue has failed may contain lost bytes.
            self.check_queue(handle)?;
            let (reader, writer) = (self.get_reader(handle)?, self.get_writer().ok_or(Errno::EBADF)?);
            self.expire_old_bytes();
            match reader.read_cached_at(&writer, offset, buffer).await {
                // The read has waited for a write that is lost. The next attempt has a new writer, and an empty cache.
                Err(error) if writer.check_failure().is_err_and(|failure| failure == error) => {}
                result => return result.map_err(report_error),
            }
        }
    }
}
