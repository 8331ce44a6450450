//! A node that the kernel references, and the transfers through its descriptors.

use std::collections::HashMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use epochstore_files::{AttributeChanges, FILE_BYTES_MAX, File, FileSystem, Node};
use fuser::asynchronous::Result;
use fuser::{Errno, FileAttr, FileHandle};
use parking_lot::Mutex;

use crate::page_cache::PageCache;
use crate::state::report_error;

/// A read of pages that arrives within this time of a failed one is taken for its repetition, and fails too.
const REPETITION_INTERVAL: Duration = Duration::from_millis(200);

pub(crate) struct Inode {
    pub(crate) node: Node,
    /// The directory in which it was last found.
    pub(crate) parent: Mutex<Node>,
    /// The latest attributes, with the time of their read.
    pub(crate) attributes: Mutex<Option<(Instant, FileAttr)>>,
    /// `None` for directories, links and snapshots, which have no pages that change.
    page_cache: Option<PageCache>,
    open_state: Mutex<OpenState>,
    /// Held during the periodic tasks, so that an outage does not accumulate them.
    expiry_lock: tokio::sync::Mutex<()>,
    pub(crate) size_refresh_lock: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct OpenState {
    descriptors: HashMap<FileHandle, Descriptor>,
    /// Whether pages have been read. After the last close none is accessible, and the next open drops them all.
    has_pages: bool,
    /// Whether there has been an open since the last read of pages.
    has_new_descriptor: bool,
    /// All descriptors write through this, so that they share their updates of the file's record.
    writer: Option<File>,
}

struct Descriptor {
    /// Each descriptor has its own read-ahead.
    reader: File,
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
            expiry_lock: Default::default(),
            size_refresh_lock: Default::default(),
        }
    }

    pub(crate) fn add_descriptor(&self, handle: FileHandle, reader: File) {
        let mut state = self.open_state.lock();
        state.writer.get_or_insert_with(|| reader.clone());
        state.has_new_descriptor = true;
        state.descriptors.insert(handle, Descriptor { reader, read_failure: None });
    }

    /// Returns whether no descriptor remains.
    pub(crate) fn remove_descriptor(&self, handle: FileHandle) -> bool {
        let mut state = self.open_state.lock();
        state.descriptors.remove(&handle);
        if state.descriptors.is_empty() {
            *state = OpenState::default();
        }
        state.descriptors.is_empty()
    }

    fn get_writer(&self) -> Option<File> {
        self.open_state.lock().writer.clone()
    }

    /// Returns the page cache if it may have accessible pages.
    fn get_used_page_cache(&self) -> Option<&PageCache> {
        self.page_cache.as_ref().filter(|_| self.open_state.lock().has_pages)
    }

    /// The handles of one file drop their caches together.
    fn invalidate_readers(&self) {
        self.get_writer().inspect(File::invalidate_cache);
    }

    /// Precedes every reply with `attributes`.
    pub(crate) async fn announce_attributes(&self, read_time: Instant, attributes: FileAttr) -> Result<()> {
        let previous = match &mut *self.attributes.lock() {
            // Of two concurrent reads, the earlier may end last.
            Some(later) if later.0 > read_time => Some(*later),
            latest => latest.replace((read_time, attributes)),
        };
        let Some(page_cache) = &self.page_cache else { return Ok(()) };
        if previous.is_none_or(|(_, previous)| previous != attributes) {
            self.invalidate_readers();
        }
        let previous_size = page_cache.update_size(|_| attributes.size);
        if attributes.size > previous_size && self.get_used_page_cache().is_some() {
            // The previous last page is padded with zeros. After this invalidation the kernel ignores the reply's size.
            page_cache.invalidate_range(previous_size..FILE_BYTES_MAX).await;
            self.store_size().await?;
        }
        Ok(())
    }

    /// Raises the kernel's size of an open file to that of the latest attributes.
    pub(crate) async fn store_size(&self) -> Result<()> {
        let (Some(page_cache), Some(reader)) = (&self.page_cache, self.get_writer()) else { return Ok(()) };
        page_cache.store_size(&reader).await
    }

    /// Returns a short count only at the current end of the file.
    pub(crate) async fn read_bytes(&self, handle: FileHandle, offset: u64, buffer: &mut [u8]) -> Result<usize> {
        let reader = self.open_state.lock().descriptors.get(&handle).ok_or(Errno::EBADF)?.reader.clone();
        let byte_count = reader.read_at(offset, buffer).await.map_err(report_error)?;
        if byte_count < buffer.len() && reader.get_size().await.map_err(report_error)? > offset + byte_count as u64 {
            return reader.read_at(offset, buffer).await.map_err(report_error);
        }
        Ok(byte_count)
    }

    /// Like [`Self::read_bytes`] for bytes that the kernel is going to cache.
    pub(crate) async fn read_pages(&self, handle: FileHandle, offset: u64, buffer: &mut [u8]) -> Result<usize> {
        let read_failure = {
            let state = &mut *self.open_state.lock();
            let descriptor = state.descriptors.get_mut(&handle).ok_or(Errno::EBADF)?;
            state.has_pages = true;
            if std::mem::take(&mut state.has_new_descriptor) && self.page_cache.is_some() {
                // An older descriptor's read-ahead could otherwise refill the pages that the open has dropped.
                descriptor.reader.invalidate_cache();
            }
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
        if let Some(page_cache) = &self.page_cache {
            if buffer.len() - byte_count >= rustix::param::page_size() {
                // The kernel would map zeros for truncated pages. It now reads single pages, and raises SIGBUS for those.
                return Err(Errno::ESTALE);
            }
            page_cache.record_range(range);
        }
        Ok(byte_count)
    }

    /// Commits `data` at `offset`, or for `None` at the end of the file.
    pub(crate) async fn write_bytes(
        &self,
        file_system: &FileSystem,
        offset: Option<u64>,
        data: &[u8],
        clears_set_id_bits: bool,
    ) -> Result<()> {
        let (writer, length) = (self.get_writer().ok_or(Errno::EBADF)?, data.len() as u64);
        if clears_set_id_bits {
            self.clear_set_id_bits(file_system).await.map_err(report_error)?;
        }
        let result = match offset {
            Some(offset) => writer.write_through(offset, data).await.and(Ok(offset + length)),
            None => writer.append(data).await,
        };
        let end = result.map_err(report_error)?;
        let Some(page_cache) = &self.page_cache else { return Ok(()) };
        let previous_size = page_cache.update_size(|size| size.max(end));
        if self.get_used_page_cache().is_some() {
            page_cache.invalidate_range(previous_size.min(end - length)..end).await;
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
        if let Some(page_cache) = self.get_used_page_cache() {
            page_cache.invalidate_range(0..FILE_BYTES_MAX).await;
        }
    }

    pub(crate) async fn expire_pages(&self) {
        if let (Some(page_cache), Ok(_guard)) = (&self.page_cache, self.expiry_lock.try_lock()) {
            page_cache.expire_pages().await;
        }
    }
}
