//! A node that the kernel references, and the transfers through its descriptors.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use epochstore_files::{AttributeChanges, File, FileSystem, Node};
use fuser::asynchronous::Result;
use fuser::{Errno, FileAttr, FileHandle, OpenFlags, WriteFlags};
use parking_lot::Mutex;

use crate::page_cache::{DELIVERY_TIME, PageCache};
use crate::state::report_error;

pub(crate) struct Inode {
    pub(crate) node: Node,
    /// The directory in which it was last found.
    pub(crate) parent: Mutex<Node>,
    /// The latest attributes, with the time of their read.
    pub(crate) attributes: Mutex<Option<(Instant, FileAttr)>>,
    /// `None` for directories, links and snapshots, which have no pages that change.
    pub(crate) page_cache: Option<PageCache>,
    open_state: Mutex<OpenState>,
    is_expiring: AtomicBool,
}

#[derive(Default)]
struct OpenState {
    descriptors: HashMap<FileHandle, Descriptor>,
    cached_descriptor_count: usize,
    /// All descriptors write through this, so that they share their updates of the file's record.
    writer: Option<File>,
}

#[derive(Clone)]
struct Descriptor {
    /// Each descriptor has its own read-ahead.
    reader: File,
    uses_page_cache: bool,
    /// The kernel repeats a failed read of pages at once, which would double the timeout.
    read_failure: Option<(Instant, Range<u64>, Errno)>,
}

impl Inode {
    pub(crate) fn new(node: Node, page_cache: Option<PageCache>) -> Self {
        Self {
            node,
            parent: Node::ROOT.into(),
            attributes: Mutex::default(),
            page_cache,
            open_state: Mutex::default(),
            is_expiring: AtomicBool::new(false),
        }
    }

    pub(crate) fn add_descriptor(&self, handle: FileHandle, reader: File, uses_page_cache: bool) {
        // An older descriptor's read-ahead could otherwise refill the pages that this open drops.
        reader.invalidate_cache();
        let mut state = self.open_state.lock();
        state.writer.get_or_insert_with(|| reader.clone());
        state.cached_descriptor_count += usize::from(uses_page_cache);
        state.descriptors.insert(handle, Descriptor { reader, uses_page_cache, read_failure: None });
    }

    /// Returns whether no descriptor remains.
    pub(crate) fn remove_descriptor(&self, handle: FileHandle) -> bool {
        let mut state = self.open_state.lock();
        if let Some(descriptor) = state.descriptors.remove(&handle) {
            state.cached_descriptor_count -= usize::from(descriptor.uses_page_cache);
        }
        if state.descriptors.is_empty() {
            *state = OpenState::default();
        }
        state.descriptors.is_empty()
    }

    fn get_writer(&self) -> Option<File> {
        self.open_state.lock().writer.clone()
    }

    /// Without such a descriptor no page is accessible, and the next open drops them all.
    pub(crate) fn has_cached_descriptor(&self) -> bool {
        self.open_state.lock().cached_descriptor_count > 0
    }

    /// The handles of one file drop their caches together.
    fn invalidate_readers(&self) {
        self.get_writer().inspect(File::invalidate_cache);
    }

    /// Precedes every reply with `attributes`.
    pub(crate) async fn announce_attributes(&self, read_time: Instant, attributes: FileAttr) -> Result<()> {
        let previous = self.attributes.lock().replace((read_time, attributes));
        let Some(page_cache) = &self.page_cache else { return Ok(()) };
        if previous.is_none_or(|(_, previous)| previous != attributes) {
            self.invalidate_readers();
        }
        page_cache.announce_size(attributes.size, self.get_writer().filter(|_| self.has_cached_descriptor())).await
    }

    /// `is_page_read` is true if the kernel is going to cache the bytes. A private mapping and `posix_fadvise` cause such
    /// reads through any descriptor, which uses the page cache from then on.
    pub(crate) async fn read_bytes(
        &self,
        handle: FileHandle,
        offset: u64,
        buffer: &mut [u8],
        is_page_read: bool,
    ) -> Result<usize> {
        let descriptor = {
            let OpenState { descriptors, cached_descriptor_count, .. } = &mut *self.open_state.lock();
            let descriptor = descriptors.get_mut(&handle).ok_or(Errno::EBADF)?;
            *cached_descriptor_count += usize::from(is_page_read && !descriptor.uses_page_cache);
            descriptor.uses_page_cache |= is_page_read;
            Descriptor { read_failure: descriptor.read_failure.take(), ..descriptor.clone() }
        };
        if let Some((time, range, errno)) = descriptor.read_failure
            && time.elapsed() < DELIVERY_TIME
            && range.contains(&offset)
        {
            return Err(errno);
        }
        let result = match self.page_cache.as_ref().filter(|_| is_page_read) {
            Some(page_cache) => page_cache.read_pages(&descriptor.reader, offset, buffer).await,
            None => descriptor.reader.read_at(offset, buffer).await.map_err(report_error),
        };
        if let Err(errno) = result
            && errno != Errno::ESTALE
            && is_page_read
            && let Some(descriptor) = self.open_state.lock().descriptors.get_mut(&handle)
        {
            descriptor.read_failure = Some((Instant::now(), offset..offset + buffer.len() as u64, errno));
        }
        result
    }

    /// Commits `data`. The kernel's `offset` is ignored for an append, because it misses other hosts' writes.
    pub(crate) async fn write_bytes(
        &self,
        file_system: &FileSystem,
        offset: u64,
        data: &[u8],
        write_flags: WriteFlags,
        open_flags: OpenFlags,
    ) -> Result<()> {
        let (writer, length) = (self.get_writer().ok_or(Errno::EBADF)?, data.len() as u64);
        if write_flags.contains(WriteFlags::FUSE_WRITE_KILL_SUIDGID) {
            self.clear_set_id_bits(file_system).await.map_err(report_error)?;
        }
        let result = match open_flags.0 & libc::O_APPEND {
            0 => writer.write_through(offset, data).await.and(Ok(offset + length)),
            _ => writer.append(data).await,
        };
        let end = result.map_err(report_error)?;
        if let Some(page_cache) = &self.page_cache {
            page_cache.announce_write(end - length..end, offset + length, self.has_cached_descriptor()).await;
        }
        Ok(())
    }

    async fn clear_set_id_bits(&self, file_system: &FileSystem) -> epochstore_files::Result<()> {
        // Without execute permission for the group, set-group-ID grants nothing.
        let clear_bits = |mode: u16| mode & if mode & 0o010 == 0 { !0o4000 } else { !0o6000 };
        if self.attributes.lock().is_some_and(|(_, attributes)| attributes.perm == clear_bits(attributes.perm)) {
            return Ok(());
        }
        let mode = clear_bits(file_system.get_metadata(self.node).await?.mode);
        file_system.set_attributes(self.node, AttributeChanges { mode: Some(mode), ..Default::default() }).await?;
        if let Some((_, attributes)) = &mut *self.attributes.lock() {
            attributes.perm = mode;
        }
        Ok(())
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
        if let Some(page_cache) = self.page_cache.as_ref().filter(|_| self.has_cached_descriptor()) {
            page_cache.invalidate_pages().await;
        }
    }

    /// Does nothing while the previous call is blocked, so that an outage does not accumulate threads.
    pub(crate) async fn expire_pages(&self) {
        if let Some(page_cache) = &self.page_cache
            && !self.is_expiring.swap(true, Ordering::SeqCst)
        {
            page_cache.expire_pages().await;
            self.is_expiring.store(false, Ordering::SeqCst);
        }
    }
}
