//! A node that the kernel references, and the transfers through its descriptors.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use epochstore_files::{AttributeChanges, FILE_BYTES_MAX, File, FileSystem, Node, ObservedNode};
use fuser::asynchronous::Result;
use fuser::{Errno, FileAttr, FileHandle, INodeNo, OpenAccMode, OpenFlags};
use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;

use crate::caller::reject_writable_mapping;
use crate::directory_attributes::DirectoryCache;
use crate::kernel_size::KernelSize;
use crate::locations::Location;
use crate::notifications::KernelNotifier;
use crate::page_cache::PageCache;
use crate::permission_checks::FileOrigin;
use crate::permissions::{OTHER_BITS, clear_set_id_bits};
use crate::read_calls::PartialRead;
use crate::state::{print_error, report_error};
use crate::transfers::{PartialAppend, ReadTarget, WriteTarget};
use crate::write_calls::PartialCall;

/// A read of pages that arrives within this time of a failed one is taken for its repetition, and fails too.
const REPETITION_INTERVAL: Duration = Duration::from_millis(200);

/// With `--write-back`, a read uses no bytes that were fetched longer ago.
const BYTE_CACHE_LIFETIME: Duration = Duration::from_secs(2);

/// A truncation that has waited this long for a notification may be the cause of that delay.
const NOTIFICATION_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) struct Inode {
    pub(crate) node: Node,
    pub(crate) location: Mutex<Location>,
    /// The result of the last creation or read of attributes.
    pub(crate) observed_node: Mutex<Option<ObservedNode>>,
    /// The threads, by id, that have found this file and have not requested its attributes since.
    pub(crate) pending_checks: Mutex<HashMap<u32, FileOrigin>>,
    /// Shared during an open, and exclusive during a commit that destroys the file.
    pub(crate) destruction_lock: Arc<tokio::sync::RwLock<()>>,
    /// The latest attributes, with the time of their read.
    pub(crate) attributes: Mutex<Option<(Instant, FileAttr)>>,
    pub(crate) directory_cache: Mutex<DirectoryCache>,
    /// `None` for directories, links and snapshots, which have no pages that change.
    pub(crate) notifier: Option<KernelNotifier>,
    pub(crate) kernel_size: Mutex<KernelSize>,
    /// Held from a change of `kernel_size` to the end of its notifications, so that no reply overtakes those.
    notification_lock: Arc<tokio::sync::Mutex<()>>,
    /// Once replies have had different modes, owners or groups: each bit that the kernel may grant without membership of
    /// the current group.
    earlier_other_bits: Mutex<Option<u16>>,
    /// Shared while a close or sync stores the modification time, and exclusive while a call sets one.
    pub(crate) time_lock: tokio::sync::RwLock<()>,
    /// Concurrent reloads of the kernel's size would make it ignore each other's replies.
    pub(crate) size_reload_lock: tokio::sync::Mutex<()>,
    /// The node's alias resolves while a reload holds a clone of this.
    pub(crate) alias_token: Arc<()>,
    open_state: Mutex<OpenState>,
    /// Held during the periodic tasks, so that an outage does not accumulate them.
    expiry_lock: tokio::sync::Mutex<()>,
    pub(crate) size_refresh_lock: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct OpenState {
    descriptors: HashMap<FileHandle, Descriptor>,
    page_cache: Option<Arc<PageCache>>,
    /// Whether pages have been read. After the last close none is accessible, and the next open drops them all.
    has_pages: bool,
    /// All descriptors write through this, so that they share their updates of the file's record.
    writer: Option<File>,
    partial_append: Option<PartialAppend>,
    /// When [`Inode::expire_old_bytes`] last emptied the readers' caches.
    cache_expiry_time: Option<Instant>,
}

impl OpenState {
    /// Replaces a writer whose queue has failed. The descriptors that may have used it keep it.
    fn get_writer(&mut self) -> Option<File> {
        let writer = self.writer.as_mut()?;
        if writer.check_failure().is_err()
            && let Ok(replacement) = writer.duplicate_handle()
        {
            replacement.invalidate_cache();
            *writer = replacement;
        }
        Some(writer.clone())
    }
}

struct Descriptor {
    /// Each descriptor has its own read-ahead.
    reader: File,
    /// The file's writer at the time of the open, unless the descriptor is read-only.
    queue: Option<File>,
    access_mode: OpenAccMode,
    /// Whether a store to a mapping, which may be of this descriptor, has been discarded. It stays set, because the
    /// process that closes an inherited copy may be another one.
    has_rejected_pages: bool,
    /// By thread id.
    partial_calls: HashMap<u32, PartialCall>,
    /// By thread id.
    partial_reads: HashMap<u32, PartialRead>,
    /// The kernel repeats a failed read of pages at once, which would double the timeout.
    read_failure: Option<(Instant, Range<u64>, Errno)>,
}

impl Inode {
    pub(crate) fn new(node: Node, notifier: Option<KernelNotifier>) -> Self {
        Self {
            node,
            location: Mutex::default(),
            observed_node: Mutex::default(),
            pending_checks: Mutex::default(),
            destruction_lock: Arc::default(),
            attributes: Mutex::default(),
            directory_cache: Mutex::default(),
            notifier,
            kernel_size: Mutex::default(),
            notification_lock: Default::default(),
            earlier_other_bits: Mutex::default(),
            time_lock: Default::default(),
            size_reload_lock: Default::default(),
            alias_token: Arc::default(),
            open_state: Mutex::default(),
            expiry_lock: Default::default(),
            size_refresh_lock: Default::default(),
        }
    }

    pub(crate) fn get_number(&self) -> INodeNo {
        INodeNo(self.node.get_inode_number())
    }

    /// Records that the kernel needs no further lookup of this directory, unless its location is no longer `expected`.
    pub(crate) fn confirm_location(&self, expected: &Location) {
        let mut location = self.location.lock();
        location.has_unconfirmed_move &= *location != *expected;
    }

    pub(crate) fn is_immutable(&self) -> bool {
        self.notifier.is_none()
    }

    /// Returns the page cache of all descriptors, which is the `page_cache` of the first.
    pub(crate) fn add_descriptor(
        &self,
        handle: FileHandle,
        (reader, writer): (File, File),
        flags: OpenFlags,
        page_cache: Option<Arc<PageCache>>,
    ) -> Option<Arc<PageCache>> {
        let mut state = self.open_state.lock();
        if state.descriptors.is_empty() {
            (state.writer, state.page_cache) = (Some(writer), page_cache);
        }
        reader.expire_cached_bytes();
        let descriptor = Descriptor {
            reader,
            queue: state.get_writer().filter(|_| flags.acc_mode() != OpenAccMode::O_RDONLY),
            access_mode: flags.acc_mode(),
            has_rejected_pages: false,
            partial_calls: HashMap::new(),
            partial_reads: HashMap::new(),
            read_failure: None,
        };
        state.descriptors.insert(handle, descriptor);
        state.page_cache.clone()
    }

    /// Returns whether no descriptor remains.
    pub(crate) fn remove_descriptor(&self, handle: FileHandle) -> bool {
        let mut state = self.open_state.lock();
        state.descriptors.remove(&handle);
        if !state.descriptors.is_empty() {
            return false;
        }
        *state = OpenState::default();
        self.kernel_size.lock().permit_all_sizes();
        true
    }

    pub(crate) fn is_write_only(&self) -> bool {
        let descriptors = &self.open_state.lock().descriptors;
        !descriptors.is_empty()
            && descriptors.values().all(|descriptor| descriptor.access_mode == OpenAccMode::O_WRONLY)
    }

    /// Sets a thread's call in progress, and returns the previous one.
    pub(crate) fn replace_partial_call(
        &self,
        handle: FileHandle,
        thread_id: u32,
        call: Option<PartialCall>,
    ) -> Option<PartialCall> {
        let mut state = self.open_state.lock();
        let calls = &mut state.descriptors.get_mut(&handle)?.partial_calls;
        match call {
            Some(call) => calls.insert(thread_id, call),
            None => calls.remove(&thread_id),
        }
    }

    /// Sets the append in progress, and returns the previous one. The kernel runs one at a time.
    pub(crate) fn replace_partial_append(&self, append: Option<PartialAppend>) -> Option<PartialAppend> {
        std::mem::replace(&mut self.open_state.lock().partial_append, append)
    }

    /// Removes a thread's read in progress.
    pub(crate) fn take_partial_read(&self, handle: FileHandle, thread_id: u32) -> Option<PartialRead> {
        self.open_state.lock().descriptors.get_mut(&handle)?.partial_reads.remove(&thread_id)
    }

    pub(crate) fn store_partial_read(&self, handle: FileHandle, thread_id: u32, read: PartialRead) {
        if let Some(descriptor) = self.open_state.lock().descriptors.get_mut(&handle) {
            descriptor.partial_reads.insert(thread_id, read);
        }
    }

    pub(crate) fn get_reader(&self, handle: FileHandle) -> Result<File> {
        Ok(self.open_state.lock().descriptors.get(&handle).ok_or(Errno::EBADF)?.reader.clone())
    }

    pub(crate) fn get_writer(&self) -> Option<File> {
        self.open_state.lock().get_writer()
    }

    /// Returns the writer whose failures `handle` reports.
    pub(crate) fn get_queue(&self, handle: FileHandle) -> Result<File> {
        let mut state = self.open_state.lock();
        let queue = state.descriptors.get(&handle).ok_or(Errno::EBADF)?.queue.clone();
        queue.or_else(|| state.get_writer()).ok_or(Errno::EBADF)
    }

    /// Fails if a queued write has been lost since `handle` was opened for writing.
    pub(crate) fn check_queue(&self, handle: FileHandle) -> Result<()> {
        let queue = self.open_state.lock().descriptors.get(&handle).ok_or(Errno::EBADF)?.queue.clone();
        queue.map_or(Ok(()), |queue| queue.check_failure().map_err(report_error))
    }

    /// Returns whether a descriptor's queue has failed, and no write or sync has returned that.
    pub(crate) fn has_unreported_loss(&self) -> bool {
        let state = self.open_state.lock();
        let mut queues = state.descriptors.values().filter_map(|descriptor| descriptor.queue.as_ref());
        queues.any(|queue| queue.check_failure().is_err() && queue.has_unsynced_writes())
    }

    pub(crate) fn has_writable_descriptor(&self) -> bool {
        self.open_state.lock().descriptors.values().any(|descriptor| descriptor.queue.is_some())
    }

    /// Waits until the queued writes are committed or lost. [`Self::check_queue`] reports a loss to their writers.
    pub(crate) async fn wait_for_writes(&self) {
        if let Some(writer) = self.get_writer() {
            let _ = writer.wait_for_writes().await;
        }
    }

    /// Precedes each cached read, so that the expiry depends on no timer, reply or attribute.
    pub(crate) fn expire_old_bytes(&self) {
        let mut state = self.open_state.lock();
        if !self.is_immutable() && state.cache_expiry_time.is_none_or(|time| time.elapsed() >= BYTE_CACHE_LIFETIME) {
            state.cache_expiry_time = Some(Instant::now());
            state.writer.as_ref().inspect(|writer| writer.expire_cached_bytes());
        }
    }

    pub(crate) fn get_page_cache(&self) -> Option<Arc<PageCache>> {
        self.open_state.lock().page_cache.clone()
    }

    pub(crate) fn has_backing_file(&self) -> bool {
        self.get_page_cache().is_some_and(|page_cache| page_cache.backing_file.is_some())
    }

    /// Returns the page cache if it may have accessible pages.
    fn get_used_page_cache(&self) -> Option<Arc<PageCache>> {
        let state = self.open_state.lock();
        state.page_cache.clone().filter(|_| state.has_pages)
    }

    /// The handles of one file drop their caches together.
    fn invalidate_readers(&self) {
        self.get_writer().inspect(File::invalidate_cache);
    }

    fn has_own_pages(&self) -> bool {
        self.get_used_page_cache().is_some_and(|page_cache| page_cache.backing_file.is_none())
    }

    /// Runs a part of a truncation that waits for notifications. The kernel writes none of the inode's pages back until
    /// the reply, so the invalidation of a changed page cannot end before it.
    pub(crate) async fn limit_truncation_wait<T>(&self, operation: impl Future<Output = Result<T>>) -> Result<T> {
        let mut operation = std::pin::pin!(operation);
        loop {
            match tokio::time::timeout(NOTIFICATION_TIMEOUT, &mut operation).await {
                Ok(result) => return result,
                Err(_) if self.has_own_pages() => return Err(self.reject_size_change(Errno::ETXTBSY)),
                Err(_) => {}
            }
        }
    }

    pub(crate) async fn lock_notifications(&self) -> OwnedMutexGuard<()> {
        self.notification_lock.clone().lock_owned().await
    }

    /// Precedes every reply with attributes, and returns those to send. `_guard` is from [`Self::lock_notifications`].
    pub(crate) async fn announce_attributes(
        &self,
        _guard: OwnedMutexGuard<()>,
        read_time: Instant,
        attributes: FileAttr,
        is_truncation: bool,
    ) -> Result<FileAttr> {
        let previous = *self.attributes.lock();
        // Of two concurrent reads, the earlier may end last.
        let (read_time, attributes) = previous.filter(|later| later.0 > read_time).unwrap_or((read_time, attributes));
        let previous_size = self.kernel_size.lock().get_latest();
        if !self.kernel_size.lock().record_reply(read_time, attributes.size) {
            return Err(self.reject_size_change(Errno::ESTALE));
        }
        if is_truncation {
            self.kernel_size.lock().record_truncation(attributes.size);
        }
        let is_changed =
            previous_size != attributes.size || previous.is_none_or(|(_, previous)| previous != attributes);
        // The kernel drops the inode's own pages after a truncation.
        if is_changed && !self.is_immutable() && !(is_truncation && self.has_own_pages()) {
            self.invalidate_caches().await;
        }
        let get_permissions = |attributes: FileAttr| (attributes.perm, attributes.uid, attributes.gid);
        if let Some((_, previous)) =
            previous.filter(|&(_, previous)| get_permissions(previous) != get_permissions(attributes))
        {
            let has_same_owners = (previous.uid, previous.gid) == (attributes.uid, attributes.gid);
            *self.earlier_other_bits.lock().get_or_insert(0) |=
                if has_same_owners { previous.perm & OTHER_BITS } else { OTHER_BITS };
        }
        *self.attributes.lock() = Some((read_time, attributes));
        Ok(attributes)
    }

    /// Precedes [`Self::announce_attributes`] for the reply to this mount's `changes`, which the kernel always applies.
    pub(crate) fn record_own_permissions(&self, read_time: Instant, changes: AttributeChanges) {
        if let Some((_, attributes)) = self.attributes.lock().as_mut().filter(|(time, _)| *time <= read_time) {
            attributes.perm = changes.mode.unwrap_or(attributes.perm);
            attributes.uid = changes.user_id.unwrap_or(attributes.uid);
            attributes.gid = changes.group_id.unwrap_or(attributes.gid);
        }
    }

    /// Returns the latest attributes and `earlier_other_bits`, if the kernel may still have another mode, owner or group.
    pub(crate) fn get_changed_permissions(&self) -> Option<(FileAttr, u16)> {
        let (_, attributes) = (*self.attributes.lock())?;
        Some((attributes, (*self.earlier_other_bits.lock())?))
    }

    /// Raises the kernel's size to that of the latest attributes. `excludes_writes` returns whether no write of this
    /// host can be in progress.
    pub(crate) async fn store_size(&self, excludes_writes: impl Fn() -> bool) {
        let _guard = self.notification_lock.lock().await;
        let size = self.kernel_size.lock().take_unstored_size();
        if let (Some(notifier), Some(size)) = (&self.notifier, size) {
            notifier.raise_size(self.get_number(), size).await;
        }
        if excludes_writes() {
            self.kernel_size.lock().remove_raised_candidates();
        }
    }

    pub(crate) async fn raise_size_during_write(&self, size: u64) -> Result<()> {
        let (_guard, notifier) = (self.notification_lock.lock().await, self.notifier.as_ref().ok_or(Errno::EROFS)?);
        self.begin_size_increase(size)?;
        self.invalidate_caches().await;
        notifier.raise_size(self.get_number(), size).await;
        self.kernel_size.lock().finish_increase(size);
        Ok(())
    }

    pub(crate) fn begin_size_increase(&self, end: u64) -> Result<()> {
        if self.kernel_size.lock().begin_increase(end) { Ok(()) } else { Err(self.reject_size_change(Errno::ETXTBSY)) }
    }

    pub(crate) fn check_truncation(&self, size: u64) -> Result<()> {
        if self.kernel_size.lock().is_permitted(size) { Ok(()) } else { Err(self.reject_size_change(Errno::ETXTBSY)) }
    }

    fn reject_size_change(&self, errno: Errno) -> Errno {
        print_error(format_args!(
            "inode {} cannot be mapped while its size changes, because this mount lacks CAP_SYS_ADMIN or FUSE passthrough; \
             close the file and open it again",
            self.get_number().0
        ));
        errno
    }

    /// Refuses the write of a mapped page. The kernel reports that reliably only to `msync`, so each descriptor that
    /// permits such a mapping keeps it too.
    pub(crate) fn reject_page_write(&self) -> Errno {
        for descriptor in self.open_state.lock().descriptors.values_mut() {
            descriptor.has_rejected_pages |= descriptor.access_mode == OpenAccMode::O_RDWR;
        }
        reject_writable_mapping(self.get_number())
    }

    /// Drops the cached pages, and fails if a mapping of `handle` may have changed one.
    pub(crate) async fn check_mappings(&self, handle: FileHandle) -> Result<()> {
        self.invalidate_pages(0..FILE_BYTES_MAX).await;
        let has_failed =
            self.open_state.lock().descriptors.get(&handle).is_some_and(|descriptor| descriptor.has_rejected_pages);
        if has_failed { Err(Errno::EIO) } else { Ok(()) }
    }

    /// Returns a short count only at the current end of the file.
    pub(crate) async fn read_bytes(&self, handle: FileHandle, offset: u64, buffer: &mut [u8]) -> Result<usize> {
        if self.is_immutable() {
            return self.read_cached_bytes(handle, offset, buffer).await;
        }
        self.wait_for_writes().await;
        self.check_queue(handle)?;
        self.get_reader(handle)?.read_at(offset, buffer).await.map_err(report_error)
    }

    /// Like [`Self::read_bytes`] for bytes that the kernel is going to cache.
    pub(crate) async fn read_pages(
        &self,
        handle: FileHandle,
        offset: u64,
        buffer: &mut [u8],
        target: ReadTarget,
    ) -> Result<usize> {
        let read_failure = {
            let state = &mut *self.open_state.lock();
            let descriptor = state.descriptors.get_mut(&handle).ok_or(Errno::EBADF)?;
            state.has_pages = true;
            descriptor.read_failure.take()
        };
        if let Some((time, range, errno)) = read_failure
            && time.elapsed() < REPETITION_INTERVAL
            && range.contains(&offset)
        {
            return Err(errno);
        }
        let range = offset..offset + buffer.len() as u64;
        let byte_count = self.read_bytes(handle, offset, buffer).await.inspect_err(|&errno| {
            if let Some(descriptor) = self.open_state.lock().descriptors.get_mut(&handle) {
                descriptor.read_failure = Some((Instant::now(), range.clone(), errno));
            }
        })?;
        let Some(page_cache) = self.get_page_cache() else { return Ok(byte_count) };
        if buffer.len() - byte_count >= rustix::param::page_size() {
            // The kernel would map zeros beyond the end. It now reads single pages, and raises SIGBUS for those.
            return Err(Errno::ESTALE);
        }
        page_cache.record_range(range);
        if target == ReadTarget::BackingPages {
            // The rest is zero. A short count would lower the backing file's size.
            return Ok(buffer.len());
        }
        let padding_start = (byte_count < buffer.len()).then_some(offset + byte_count as u64);
        let is_admitted = self.kernel_size.lock().admit_pages(padding_start);
        if is_admitted { Ok(byte_count) } else { Err(self.reject_size_change(Errno::ESTALE)) }
    }

    /// Commits `data`, and returns its end. The inner error is the file's size, if `target` expects another.
    pub(crate) async fn write_bytes(
        &self,
        file_system: &FileSystem,
        (target, offset): (WriteTarget, u64),
        data: Bytes,
        clears_set_id_bits: bool,
    ) -> Result<std::result::Result<u64, u64>> {
        let (writer, length) = (self.get_writer().ok_or(Errno::EBADF)?, data.len() as u64);
        if clears_set_id_bits {
            file_system.update_mode(self.node, clear_set_id_bits).await.map_err(report_error)?;
        }
        let previous_size = self.kernel_size.lock().get_latest();
        let result = match target {
            WriteTarget::Offset => writer.write_through_zero_copy(offset, data).await.and(Ok(Ok(offset + length))),
            WriteTarget::End => writer.append_at_size(None, data).await,
            WriteTarget::ExpectedEnd(size) => writer.append_at_size(Some(size), data).await,
        };
        let end = result.map_err(report_error)?;
        if let Ok(end) = end {
            // The previous last page is padded with zeros.
            self.invalidate_pages(previous_size.min(end - length)..end).await;
        }
        Ok(end)
    }

    /// Stores the modification time, if there have been writes since the previous call.
    pub(crate) fn store_modification_time(&self) -> impl Future<Output = Result<()>> + use<> {
        let writer = self.get_writer();
        async move {
            let Some(writer) = writer else { return Ok(()) };
            writer.sync_writes().await.map_err(report_error)
        }
    }

    pub(crate) async fn invalidate_caches(&self) {
        self.invalidate_readers();
        self.invalidate_pages(0..FILE_BYTES_MAX).await;
    }

    pub(crate) async fn invalidate_pages(&self, range: Range<u64>) {
        if let Some(page_cache) = self.get_used_page_cache() {
            page_cache.invalidate_range(range).await;
        }
    }

    pub(crate) async fn expire_pages(&self) {
        if let (Some(page_cache), Ok(_guard)) = (self.get_page_cache(), self.expiry_lock.try_lock()) {
            page_cache.expire_pages().await;
        }
    }
}
