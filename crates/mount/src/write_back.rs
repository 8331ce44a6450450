//! Close-to-open consistency: writes are queued until a sync, close or rename, and reads are cached until an open.
//!
//! All descriptors of a file share one queue. Its failure is permanent for those that were open for writing at the time,
//! and later ones get a new queue. `journal/mount-write-back.md` explains the design.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use epochstore_files::{FileError, Node};
use fuser::asynchronous::{RequestContext, Result};
use fuser::{Errno, FileHandle, INodeNo, OpenFlags};
use parking_lot::Mutex;

use crate::inode::Inode;
use crate::interrupts::Repetition;
use crate::permissions::clear_set_id_bits;
use crate::state::{MountState, print_error, report_error};

/// The state of a mount with `--write-back`.
#[derive(Default)]
pub(crate) struct WriteBack {
    /// The files that have lost queued writes. Many programs ignore the result of `close`, and then rename such a file
    /// over their last good one.
    incomplete_files: Mutex<HashMap<Node, IncompleteFile>>,
    /// Set from a lost write to the next committed one. No write is queued meanwhile, so that those programs get errors.
    has_failed: AtomicBool,
}

#[derive(Clone)]
struct IncompleteFile {
    errno: Errno,
    /// The file and the directories above it.
    path_nodes: Vec<Node>,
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
    }

    /// Follows a write that was not queued, and has succeeded.
    pub(crate) fn record_committed_write(&self) {
        self.write_back.as_ref().inspect(|write_back| write_back.has_failed.store(false, Ordering::SeqCst));
    }

    /// Queues `data`. The caller finishes the increase of the kernel's size.
    pub(crate) async fn queue_write(
        self: &Arc<Self>,
        context: &RequestContext,
        (inode, handle): (Arc<Inode>, FileHandle),
        offset: u64,
        data: Bytes,
        clears_set_id_bits: bool,
    ) -> Result<()> {
        let (reader, queue) = (inode.get_reader(handle)?, inode.get_queue(handle)?);
        let (previous_size, end) = (inode.kernel_size.lock().get_latest(), offset + data.len() as u64);
        inode.begin_size_increase(end)?;
        let write = |_| async move {
            if clears_set_id_bits {
                queue.set_mode_update(Some(clear_set_id_bits));
            }
            reader.write_cached_at(&queue, offset, &data).await.map_err(report_error)?;
            // The previous last page is padded with zeros.
            inode.invalidate_pages(previous_size.min(offset)..end).await;
            Ok(())
        };
        self.run_change(context, Repetition::Unsafe, write).await
    }

    /// Commits the queued writes of the file, and fails if one has failed since `handle` was opened for writing.
    pub(crate) async fn commit_queue(&self, inode: &Inode, handle: FileHandle) -> Result<()> {
        let Some(write_back) = &self.write_back else { return Ok(()) };
        let queue = inode.get_queue(handle)?;
        let Err(errno) = queue.wait_for_writes().await.map_err(report_error) else { return Ok(()) };
        write_back
            .incomplete_files
            .lock()
            .insert(inode.node, IncompleteFile { errno, path_nodes: self.list_path_nodes(inode) });
        write_back.has_failed.store(true, Ordering::SeqCst);
        // This ends the refusal of other files' renames.
        let _ = queue.sync_writes().await;
        Err(errno)
    }

    /// Permits renames of a file that has been emptied.
    pub(crate) fn forget_lost_writes(&self, node: Node) {
        if let Some(write_back) = &self.write_back {
            write_back.incomplete_files.lock().remove(&node);
        }
    }

    /// Fails if `name` in `parent` is a file that has lost queued writes, or a directory above one.
    pub(crate) async fn check_rename_source(&self, parent: Node, name: &[u8]) -> Result<()> {
        let files = self.write_back.as_ref().map(|write_back| write_back.incomplete_files.lock().clone());
        let Some(files) = files.filter(|files| !files.is_empty()) else { return Ok(()) };
        let source = self.file_system.look_up_entry(parent, name).await.map_err(report_error)?;
        for (&node, file) in files.iter().filter(|(_, file)| file.path_nodes.contains(&source)) {
            match self.file_system.get_metadata(node).await {
                Err(FileError::Removed(_)) => self.forget_lost_writes(node),
                // It has lost its name, and awaits its destruction.
                _ if self.unlinked_files.lock().contains(&node) => self.forget_lost_writes(node),
                _ => {
                    print_error(format_args!(
                        "\"{}\" is not renamed, because inode {} has lost queued writes; remove that file or truncate it to 0 bytes",
                        name.escape_ascii(),
                        node.get_inode_number()
                    ));
                    return Err(file.errno);
                }
            }
        }
        Ok(())
    }

    fn list_path_nodes(&self, inode: &Inode) -> Vec<Node> {
        let (mut nodes, mut parent) = (vec![inode.node], inode.location.lock().parent);
        // Outdated parents can form a cycle.
        while !nodes.contains(&parent) {
            nodes.push(parent);
            let Ok(directory) = self.get_inode(INodeNo(parent.get_inode_number())) else { break };
            parent = directory.location.lock().parent;
        }
        nodes
    }
}

impl Inode {
    /// Like [`Self::read_bytes`], but it may miss other hosts' writes since the last open or sync of the file.
    pub(crate) async fn read_cached_bytes(&self, handle: FileHandle, offset: u64, buffer: &mut [u8]) -> Result<usize> {
        // The cache of a descriptor whose queue has failed may contain lost bytes.
        self.get_queue(handle)?.check_failure().map_err(report_error)?;
        let (reader, writer) = (self.get_reader(handle)?, self.get_writer().ok_or(Errno::EBADF)?);
        reader.read_cached_at(&writer, offset, buffer).await.map_err(report_error)
    }
}
