//! What the requests of a mount share, and the conversions between FUSE's types and those of the files crate.

use std::collections::{HashMap, HashSet};
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use epochstore_client::{Space, WriteBudget};
use epochstore_files::{DirectoryEntry, File, FileError, FileSystem, Node, NodeKind, ObservedNode};
use fuser::asynchronous::{RequestContext, Result};
use fuser::{Errno, FileAttr, FileHandle, FileType, INodeNo, OpenFlags};
use futures::FutureExt;
use futures::future::OptionFuture;
use parking_lot::Mutex;
use rustix::process::{getegid, geteuid};
use tokio::sync::OwnedRwLockWriteGuard;

use crate::backing_files::BackingFiles;
use crate::blocking_calls::BlockingCalls;
use crate::directory_attributes::DIRECTORY_ATTRIBUTE_LIFETIME;
use crate::exit_lock::ExitLock;
use crate::failed_changes::FailedChanges;
use crate::free_space::FreeSpace;
use crate::inode::Inode;
use crate::interrupts::{DetachedChanges, Repetition, wait_for_interruption};
use crate::local_locks::LocalLocks;
use crate::lookups::LookupHistory;
use crate::lost_writes::IncompleteFiles;
use crate::notifications::KernelNotifier;
use crate::page_cache::PageCache;
use crate::write_back::WriteBack;

/// The transfer size that `stat` recommends, which is the kernel's default limit of one request.
pub(crate) const TRANSFER_BYTES: u32 = 1 << 20;
/// The recommendation while a file is open only for writing. A library that also reads would fetch this much at each seek.
const WRITE_ONLY_TRANSFER_BYTES: u32 = 16 << 20;
/// Upper bound of the copies of whole calls. A longer call runs alone.
const CALL_BUDGET_BYTES: usize = 256 << 20;
/// A snapshot's names and attributes outlast its deletion by up to this time.
const SNAPSHOT_LIFETIME: Duration = Duration::from_secs(1);
/// `statfs` asks every server, so its result is reused for this long.
pub(crate) const SPACE_LIFETIME: Duration = Duration::from_secs(10);
/// Inode numbers have 63 bits.
const REPLACEMENT_ID_MIN: u64 = 1 << 63;

pub(crate) struct MountState {
    pub(crate) file_system: FileSystem,
    pub(crate) mount_directory: PathBuf,
    /// Set before the first request, except for a snapshot, whose pages never change.
    pub(crate) notifier: OnceLock<KernelNotifier>,
    /// `None` if this mount may not use passthrough.
    pub(crate) backing_files: Mutex<Option<Arc<BackingFiles>>>,
    pub(crate) open_files: Mutex<HashMap<Node, Arc<Inode>>>,
    /// The files that have lost their names, and that this mount destroys once it no longer uses them.
    pub(crate) unlinked_files: Mutex<HashSet<Node>>,
    /// The listing of each open directory handle that has been read.
    pub(crate) listings: Mutex<HashMap<FileHandle, Arc<[DirectoryEntry]>>>,
    pub(crate) detached_changes: DetachedChanges,
    /// Held during every call that changes the pool.
    pub(crate) change_lock: ExitLock,
    /// Held from the end of a write's commit to the reply to its last request.
    pub(crate) write_reply_lock: ExitLock,
    pub(crate) call_budget: Arc<WriteBudget>,
    pub(crate) blocking_calls: BlockingCalls,
    pub(crate) lookup_history: LookupHistory,
    pub(crate) write_back: Option<WriteBack>,
    pub(crate) incomplete_files: IncompleteFiles,
    pub(crate) free_space: FreeSpace,
    pub(crate) failed_changes: FailedChanges,
    /// Set before the first request of a writable mount with `--local-locks`.
    pub(crate) local_locks: OnceLock<LocalLocks>,
    next_handle: AtomicU64,
    /// Each inode with the count of its references. Those to a replacement id also count for the inode number.
    inodes: Mutex<HashMap<INodeNo, (Arc<Inode>, u64)>>,
    /// The directories of `inodes`, except the root.
    subdirectories: Mutex<HashMap<INodeNo, Arc<Inode>>>,
    space: tokio::sync::Mutex<Option<(Instant, Result<Space>)>>,
}

/// One counted reference to an inode, which is removed again if its request fails or is interrupted.
pub(crate) struct InodeReference<'a> {
    pub(crate) state: &'a MountState,
    pub(crate) inode: Arc<Inode>,
    /// The id under which the kernel gets the reference.
    pub(crate) id: INodeNo,
    is_transferred: bool,
}

impl InodeReference<'_> {
    pub(crate) fn transfer_to_kernel(mut self) -> INodeNo {
        self.is_transferred = true;
        if self.id != self.inode.get_number() {
            self.state.inodes.lock().entry(self.id).or_insert_with(|| (self.inode.clone(), 0)).1 += 1;
        }
        self.id
    }
}

impl Drop for InodeReference<'_> {
    fn drop(&mut self) {
        if !self.is_transferred {
            self.state.remove_references(INodeNo(self.inode.node.get_inode_number()), 1);
        }
    }
}

impl MountState {
    pub(crate) fn new(file_system: FileSystem, mount_directory: PathBuf, has_write_back: bool) -> Arc<Self> {
        let attach_handler = |state: Weak<Self>| {
            file_system.with_loss_handler(move |node, error| {
                state.upgrade().inspect(|state| state.record_lost_write(node, error));
            })
        };
        Arc::new_cyclic(|state| Self {
            file_system: attach_handler(state.clone()),
            mount_directory,
            notifier: OnceLock::new(),
            backing_files: Mutex::default(),
            open_files: Mutex::default(),
            unlinked_files: Mutex::default(),
            listings: Mutex::default(),
            detached_changes: DetachedChanges::default(),
            change_lock: ExitLock::default(),
            write_reply_lock: ExitLock::default(),
            call_budget: WriteBudget::new(CALL_BUDGET_BYTES),
            blocking_calls: BlockingCalls::default(),
            lookup_history: LookupHistory::default(),
            write_back: has_write_back.then(WriteBack::default),
            incomplete_files: IncompleteFiles::default(),
            free_space: FreeSpace::default(),
            failed_changes: FailedChanges::default(),
            local_locks: OnceLock::new(),
            next_handle: AtomicU64::new(0),
            inodes: Mutex::new([(INodeNo::ROOT, (Arc::new(Inode::new(Node::ROOT, None)), 1))].into()),
            subdirectories: Mutex::default(),
            space: Default::default(),
        })
    }

    pub(crate) fn is_snapshot(&self) -> bool {
        self.notifier.get().is_none()
    }

    pub(crate) fn allocate_handle(&self) -> FileHandle {
        FileHandle(self.next_handle.fetch_add(1, Ordering::Relaxed))
    }

    pub(crate) fn get_inode(&self, number: INodeNo) -> Result<Arc<Inode>> {
        self.inodes.lock().get(&number).map(|(inode, _)| inode.clone()).ok_or(Errno::ESTALE)
    }

    pub(crate) fn get_node(&self, number: INodeNo) -> Result<Node> {
        Ok(self.get_inode(number)?.node)
    }

    pub(crate) fn add_reference(&self, node: Node) -> Result<InodeReference<'_>> {
        let number = INodeNo(node.get_inode_number());
        let mut inodes = self.inodes.lock();
        let (inode, reference_count) = inodes.entry(number).or_insert_with(|| {
            let notifier = self.notifier.get().filter(|_| node.get_kind() == NodeKind::File);
            let inode = Arc::new(Inode::new(node, notifier.cloned()));
            if node.get_kind() == NodeKind::Directory {
                self.subdirectories.lock().insert(number, inode.clone());
            }
            (inode, 0)
        });
        if inode.node != node {
            // Two random 63-bit inode numbers are equal.
            return Err(Errno::EOVERFLOW);
        }
        *reference_count += 1;
        Ok(InodeReference { state: self, inode: inode.clone(), id: number, is_transferred: false })
    }

    /// Returns the node if these were its last references.
    pub(crate) fn remove_references(&self, number: INodeNo, count: u64) -> Option<Node> {
        let mut inodes = self.inodes.lock();
        let inode = inodes.get(&number)?.0.clone();
        for id in [Some(number), Some(inode.get_number()).filter(|&id| id != number)].into_iter().flatten() {
            let (_, reference_count) = inodes.get_mut(&id)?;
            *reference_count = reference_count.saturating_sub(count);
            if *reference_count == 0 {
                inodes.remove(&id);
                self.subdirectories.lock().remove(&id);
            }
        }
        (!inodes.contains_key(&inode.get_number())).then_some(inode.node)
    }

    /// If `node` is a directory, makes its next lookup create a new inode in the kernel. The kernel treats a directory as
    /// empty for good once it has seen its removal, although a rollback may restore it, or another host have moved it first.
    pub(crate) fn replace_directory_id(&self, node: Node) {
        if let (NodeKind::Directory, Ok(inode)) = (node.get_kind(), self.get_inode(INodeNo(node.get_inode_number()))) {
            inode.location.lock().replacement_id = Some(self.allocate_replacement_id());
        }
    }

    pub(crate) fn allocate_replacement_id(&self) -> INodeNo {
        INodeNo(REPLACEMENT_ID_MIN + self.allocate_handle().0)
    }

    /// Returns the ids under which the kernel may have `inode`.
    pub(crate) fn list_ids(&self, inode: &Inode) -> Vec<INodeNo> {
        self.inodes.lock().iter().filter(|(_, (other, _))| other.node == inode.node).map(|(&id, _)| id).collect()
    }

    pub(crate) fn has_subdirectories(&self) -> bool {
        !self.subdirectories.lock().is_empty()
    }

    pub(crate) fn list_subdirectories(&self) -> Vec<Arc<Inode>> {
        self.subdirectories.lock().values().cloned().collect()
    }

    /// Returns guards that delay opens of `node`, or `None` if it is open or being opened.
    pub(crate) fn exclude_opens(&self, node: Node) -> Option<(OwnedRwLockWriteGuard<()>, InodeReference<'_>)> {
        let reference = self.add_reference(node).ok()?;
        let guard = reference.inode.destruction_lock.clone().try_write_owned().ok()?;
        (!self.open_files.lock().contains_key(&node)).then_some((guard, reference))
    }

    /// Runs a call that changes `nodes` or their entries, until it ends or a signal interrupts it. Fails with `ENOTCONN` during the exit.
    pub(crate) async fn run_change<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        self: &Arc<Self>,
        context: &RequestContext,
        repetition: Repetition,
        nodes: &[Node],
        change: impl FnOnce(Arc<Self>) -> F,
    ) -> Result<T> {
        let _guard = self.change_lock.acquire_guard()?;
        let interruption = wait_for_interruption(context, repetition);
        let (state, nodes, change) = (self.clone(), nodes.to_vec(), change(self.clone()).boxed());
        let change = async move {
            for &node in &nodes {
                state.prepare_access(node).await?;
            }
            let result = change.await;
            if result.as_ref().is_err_and(|&errno| errno == Errno::EIO) {
                nodes.into_iter().for_each(|node| state.record_failed_change(node));
            }
            result
        };
        self.detached_changes.run_change(interruption, change).await
    }

    /// Precedes each change of `node`, and each read of its bytes.
    pub(crate) async fn prepare_access(&self, node: Node) -> Result<()> {
        self.fence_failed_changes(node).await?;
        OptionFuture::from(self.local_locks.get().map(LocalLocks::wait_for_lease)).await.unwrap_or(Ok(()))
    }

    /// Returns the page cache for a new descriptor of `inode`, or `None` in a snapshot.
    pub(crate) async fn find_page_cache(
        &self,
        context: &RequestContext,
        inode: &Arc<Inode>,
    ) -> Result<Option<Arc<PageCache>>> {
        let (page_cache, backing_files) = (inode.get_page_cache(), self.backing_files.lock().clone());
        let (None, Some(notifier)) = (&page_cache, &inode.notifier) else { return Ok(page_cache) };
        if let Some(backing_files) = backing_files {
            match backing_files.assign_file(context, inode).await? {
                Some(page_cache) => return Ok(Some(page_cache.into())),
                None => *self.backing_files.lock() = None,
            }
        }
        Ok(Some(PageCache::new(notifier.clone(), inode.get_number(), None).into()))
    }

    /// Returns the new handle, and the result of [`Inode::add_descriptor`].
    pub(crate) fn add_descriptor(
        &self,
        inode: &Arc<Inode>,
        (file, flags): (File, OpenFlags),
        page_cache: Option<Arc<PageCache>>,
    ) -> Result<(FileHandle, Option<Arc<PageCache>>)> {
        // The task of the kernel's last `forget` can overtake that of `release`.
        let (handle, reader) = (self.allocate_handle(), file.duplicate_handle().map_err(report_error)?);
        self.add_reference(inode.node)?.transfer_to_kernel();
        let mut open_files = self.open_files.lock();
        open_files.insert(inode.node, inode.clone());
        Ok((handle, inode.add_descriptor(handle, (reader, file), flags, page_cache)))
    }

    pub(crate) async fn remove_descriptor(&self, inode: &Inode, handle: FileHandle) {
        {
            let mut open_files = self.open_files.lock();
            if inode.remove_descriptor(handle) {
                open_files.remove(&inode.node);
            }
        }
        // Until the kernel forgets the inode, a process may be between its lookup and its open.
        if let Some(node) = self.remove_references(inode.get_number(), 1) {
            self.destroy_if_unused(node).await;
        }
    }

    /// Returns how long the kernel caches attributes. A file's stale size would be a false end of file, and a directory
    /// that can move needs a request before each `..`.
    pub(crate) fn get_lifetime(&self, attributes: &FileAttr) -> Duration {
        if attributes.ino == INodeNo::ROOT { DIRECTORY_ATTRIBUTE_LIFETIME } else { self.get_name_lifetime() }
    }

    /// Returns how long the kernel caches a name. Only its deletion changes a snapshot.
    pub(crate) fn get_name_lifetime(&self) -> Duration {
        if self.is_snapshot() { SNAPSHOT_LIFETIME } else { Duration::ZERO }
    }

    /// Returns the current attributes for a reply.
    pub(crate) async fn read_attributes(&self, inode: &Inode) -> Result<FileAttr> {
        let read_time = Instant::now();
        self.prepare_attributes(inode, read_time, self.fetch_attributes(inode).await?).await
    }

    /// Returns the attributes for a reply, given those whose read began at `read_time`.
    pub(crate) async fn prepare_attributes(
        &self,
        inode: &Inode,
        read_time: Instant,
        attributes: FileAttr,
    ) -> Result<FileAttr> {
        let attributes =
            inode.announce_attributes(inode.lock_notifications().await, read_time, attributes, false).await?;
        let blksize = if inode.is_write_only() { WRITE_ONLY_TRANSFER_BYTES } else { attributes.blksize };
        Ok(FileAttr { blksize, ..attributes })
    }

    pub(crate) async fn truncate_file(&self, inode: &Inode, size: u64) -> Result<()> {
        inode.wait_for_writes().await;
        self.fence_failed_changes(inode.node).await?;
        let file = match inode.get_writer() {
            Some(file) => file,
            None => self.file_system.open_node(inode.node, true).await.map_err(report_error)?,
        };
        file.set_size(size).await.map_err(report_error)?;
        if size == 0 {
            self.forget_lost_writes(inode.node);
        }
        Ok(())
    }

    /// Updates the kernel's size, at which `copy_file_range` ends without asking for a current one.
    pub(crate) async fn refresh_size(&self, inode: &Inode) -> Result<()> {
        self.read_attributes(inode).await?;
        inode.store_size(|| false).await;
        Ok(())
    }

    pub(crate) async fn fetch_attributes(&self, inode: &Inode) -> Result<FileAttr> {
        self.fence_failed_changes(inode.node).await?;
        if inode.node.get_kind() == NodeKind::Directory {
            return Ok(self.record_observation(inode, self.observe_directory(inode).await?));
        }
        // A write leaves the queue only after its commit, so this order misses none.
        let writer = inode.get_writer();
        let queued_end = OptionFuture::from(writer.as_ref().map(File::find_queued_end)).await;
        if let Some(writer) = writer.filter(|_| queued_end > Some(0)) {
            // This host already reads the queued bytes.
            writer.store_queued_time().await;
        }
        let mut observed = self.file_system.observe_node(inode.node).await.map_err(report_error)?;
        observed.metadata.size = observed.metadata.size.max(queued_end.unwrap_or(0));
        Ok(self.record_observation(inode, observed))
    }

    /// Keeps `observed` for an open, and returns its attributes.
    pub(crate) fn record_observation(&self, inode: &Inode, observed: ObservedNode) -> FileAttr {
        let (node, metadata) = (inode.node, observed.metadata.clone());
        *inode.observed_node.lock() = Some(observed);
        FileAttr {
            ino: INodeNo(node.get_inode_number()),
            size: metadata.size,
            blocks: metadata.size.div_ceil(512),
            atime: metadata.modification_time,
            mtime: metadata.modification_time,
            ctime: metadata.change_time,
            crtime: metadata.change_time,
            kind: convert_kind(node.get_kind()),
            perm: metadata.mode,
            // For a directory, 1 tells `find` that the count of subdirectories is unknown.
            nlink: u32::from(!self.unlinked_files.lock().contains(&node)),
            uid: metadata.user_id.unwrap_or_else(|| geteuid().as_raw()),
            gid: metadata.group_id.unwrap_or_else(|| getegid().as_raw()),
            rdev: 0,
            blksize: TRANSFER_BYTES,
            flags: 0,
        }
    }

    /// Concurrent calls share one result, even a failure, so that their timeouts do not add up.
    pub(crate) async fn get_space(&self) -> Result<Space> {
        let start_time = Instant::now();
        let mut cached = self.space.lock().await;
        if let Some((time, result)) = *cached
            && (time >= start_time || (result.is_ok() && time.elapsed() < SPACE_LIFETIME))
        {
            return result;
        }
        let result = self.file_system.get_container().get_space().await.map_err(|error| report_error(error.into()));
        *cached = Some((Instant::now(), result));
        result
    }
}

pub(crate) fn is_subdirectory(node: Node) -> bool {
    node.get_kind() == NodeKind::Directory && node != Node::ROOT
}

/// Converts `error`. A failure of the pool is also printed, because an error number cannot name its cause.
pub(crate) fn report_error(error: FileError) -> Errno {
    if let FileError::Store(cause) = &error {
        print_error(cause);
    }
    Errno::from_i32(error.get_errno())
}

/// Unlike `eprintln`, this survives a closed terminal.
pub(crate) fn print_error(cause: impl std::fmt::Display) {
    let _ = std::io::Write::write_fmt(&mut std::io::stderr(), format_args!("error: {cause}\n"));
}

pub(crate) fn convert_kind(kind: NodeKind) -> FileType {
    match kind {
        NodeKind::File => FileType::RegularFile,
        NodeKind::Directory => FileType::Directory,
        NodeKind::SymbolicLink => FileType::Symlink,
    }
}
