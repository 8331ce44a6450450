//! Open files.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use bytes::Bytes;
use epochstore_client::{Array, ContainerHandle, Epoch, Pool};
use epochstore_protocol::draw_random_id;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::byte_cache::ByteCache;
use crate::directory::convert_removal_to_conflict;
use crate::error::{quote_name, reject_argument};
use crate::format::{FILE_BYTES_MAX, Record, SET_ID_BITS, decode_value, encode_value};
use crate::metadata::StoredRecord;
use crate::open_files::SharedState;
use crate::read::ReadCache;
use crate::reservation::ReservedRange;
use crate::size::FileSize;
use crate::times::NewTime;
use crate::write_queue::{BlockBuilder, FileWrites, copy_bytes, create_write_buffer};
use crate::write_time::TimeUpdate;
use crate::{BufferLimits, Creator, FileError, FileSystem, Metadata, NewNode, Node, NodeKind, ObservedNode, Result};

/// Whether opening a file creates it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Creation {
    /// The file must exist.
    Never,
    /// Any number of processes may do this at once, and all get the same file.
    IfMissing,
    /// The file must not exist.
    Exclusive,
}

/// How to open a file.
#[derive(Clone, Copy, Debug)]
pub struct OpenOptions {
    /// Whether the handle may write. Every handle may read.
    pub is_writable: bool,
    /// Whether the file is created.
    pub creation: Creation,
    /// Whether an existing file is truncated to 0 bytes.
    pub is_truncated: bool,
    /// The permission bits of a new file, before the umask of the process is applied.
    pub mode: u16,
    /// The chunk size of a new file; see [`NewNode::File`].
    pub chunk_bytes: Option<u64>,
}

impl OpenOptions {
    /// Opens an existing file for reading.
    pub const READ: Self =
        Self { is_writable: false, creation: Creation::Never, is_truncated: false, mode: 0o666, chunk_bytes: None };
    /// Opens a file for reading and writing, and creates it if it does not exist.
    pub const CREATE: Self = Self { is_writable: true, creation: Creation::IfMissing, ..Self::READ };
}

/// An open file. Clones share one write queue, and may be used concurrently.
///
/// It reads its own writes, and those that other handles synced before the read began. Queued writes are lost if it is
/// dropped without [`Self::sync_writes`].
#[derive(Clone)]
pub struct File(pub(crate) Arc<OpenFile>);

pub(crate) struct OpenFile {
    pub(crate) file_system: FileSystem,
    pub(crate) data: Array,
    pub(crate) queue: tokio::sync::Mutex<BlockBuilder>,
    /// The blocks in flight, and their first failure, which every later call returns.
    pub(crate) writes: Arc<FileWrites>,
    pub(crate) cache: parking_lot::Mutex<ReadCache>,
    pub(crate) byte_cache: parking_lot::Mutex<ByteCache>,
    pub(crate) cached_write_lock: tokio::sync::Mutex<()>,
    pub(crate) shared: Arc<SharedState>,
    pub(crate) handle: FileHandle,
    pub(crate) reserved_range: tokio::sync::Mutex<ReservedRange>,
    /// An attached handle stores no modification time, so that ranks do not all update one key. Readers derive it from the data.
    pub(crate) is_attached: bool,
    is_exported: AtomicBool,
    /// The count of successful write calls.
    write_count: AtomicU64,
    /// The count of those that are synced, or whose failure a write or a sync has returned.
    synced_count: AtomicU64,
    /// `None` after an open or a sync.
    pub(crate) time_update: parking_lot::Mutex<Option<TimeUpdate>>,
    /// Identifies the marks of this handle's writes since its last sync.
    pub(crate) writer_id: AtomicU64,
    /// Whether the next write must first clear the set-ID bits that the file had when it was opened.
    has_set_id_bits: AtomicBool,
    pub(crate) mode_update: parking_lot::Mutex<Option<ModeUpdate>>,
}

/// Returns the new permission bits.
type ModeUpdate = fn(u16) -> u16;

impl Drop for OpenFile {
    fn drop(&mut self) {
        self.file_system.open_files.remove_closed(self.handle.node);
    }
}

/// Discards the read-ahead data when it is dropped, because a cancelled write may have changed the file.
struct CancellationGuard<'a>(&'a File);

impl Drop for CancellationGuard<'_> {
    fn drop(&mut self) {
        self.0.invalidate_cache();
    }
}

/// What another process needs for [`File::attach`]. It contains no secret.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FileHandle {
    container: ContainerHandle,
    snapshot_epoch: Option<Epoch>,
    node: Node,
    label: String,
    is_writable: bool,
    chunk_bytes: u64,
    reserved_bytes: u64,
    /// An epoch at which the record had `reserved_bytes`.
    reservation_epoch: Epoch,
    validated_epoch: Epoch,
    size: Option<FileSize>,
    clears_set_id_bits: bool,
    has_set_id_bits: bool,
}

impl FileHandle {
    /// Serializes the handle.
    pub fn encode(&self) -> Vec<u8> {
        encode_value(self)
    }

    /// Reverses [`Self::encode`].
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        decode_value(bytes)
            .map_err(|_| reject_argument(format!("these {} bytes are not an exported file", bytes.len())))
    }
}

impl FileSystem {
    /// Opens the file that has `name` in `directory`.
    pub async fn open_entry(&self, directory: Node, name: &[u8], options: OpenOptions) -> Result<File> {
        let OpenOptions { is_writable, creation, is_truncated, mode, chunk_bytes } = options;
        let open_or_create = || async {
            let start_time = Instant::now();
            let (node, is_new) = loop {
                match (self.look_up_entry(directory, name).await, creation) {
                    (Ok(_), Creation::Exclusive) => return Err(FileError::AlreadyExists(quote_name(name))),
                    (Err(FileError::NotFound(_)), Creation::IfMissing | Creation::Exclusive) => {}
                    (result, _) => break (result?, false),
                }
                match self
                    .create_entry(directory, name, NewNode::File { chunk_bytes }, Creator::from_process(mode))
                    .await
                {
                    Err(FileError::AlreadyExists(_)) => {}
                    result => break (result?, true),
                }
            };
            if !is_new {
                self.check_unfinished_resize(directory, name, is_writable).await?;
            }
            let label = format!("file {}", quote_name(name));
            let file = self.open_labelled(node, label, is_writable, true).await.map_err(convert_removal_to_conflict)?;
            if is_new {
                file.record_empty_state(start_time);
            } else if is_truncated {
                file.set_size(0).await.map_err(convert_removal_to_conflict)?;
            }
            Ok(file)
        };
        self.retry_conflicts(open_or_create).await
    }

    /// Opens a file that has been looked up. Its writes keep the set-ID bits, because a mount learns from the kernel
    /// which writers are privileged.
    pub async fn open_node(&self, node: Node, is_writable: bool) -> Result<File> {
        self.open_labelled(node, node.describe(), is_writable, false).await
    }

    async fn open_labelled(
        &self,
        node: Node,
        label: String,
        is_writable: bool,
        clears_set_id_bits: bool,
    ) -> Result<File> {
        self.check_open(node, &label, is_writable)?;
        self.open_record(node, label, is_writable, clears_set_id_bits, &self.read_record(node).await?)
    }

    pub(crate) fn check_open(&self, node: Node, label: &str, is_writable: bool) -> Result<()> {
        match node.kind {
            NodeKind::File if is_writable => self.check_writable(),
            NodeKind::File => Ok(()),
            NodeKind::Directory => Err(FileError::IsDirectory(label.into())),
            NodeKind::SymbolicLink => Err(FileError::IsSymbolicLink(label.into())),
        }
    }

    pub(crate) fn open_record(
        &self,
        node: Node,
        label: String,
        is_writable: bool,
        clears_set_id_bits: bool,
        record: &StoredRecord,
    ) -> Result<File> {
        let handle = FileHandle {
            container: self.get_container().export_handle(),
            snapshot_epoch: self.snapshot_epoch,
            node,
            label,
            is_writable,
            chunk_bytes: record.value.chunk_bytes,
            reserved_bytes: record.value.reserved_bytes,
            reservation_epoch: record.read_epoch,
            validated_epoch: record.read_epoch,
            size: None,
            clears_set_id_bits,
            has_set_id_bits: clears_set_id_bits && record.value.mode & SET_ID_BITS != 0,
        };
        File::new(self.clone(), handle, false)
    }

    /// Like [`File::attach`], but the file shares the buffers of this file system. It may be of any container.
    pub fn attach_file(&self, handle: FileHandle) -> Result<File> {
        let tree = self.get_container().get_pool().attach_container(handle.container.clone())?.open_file_tree_object();
        File::new(Self { tree, snapshot_epoch: handle.snapshot_epoch, ..self.clone() }, handle, true)
    }
}

impl File {
    fn new(file_system: FileSystem, handle: FileHandle, is_attached: bool) -> Result<Self> {
        let FileHandle { node, ref label, chunk_bytes, reserved_bytes, reservation_epoch, validated_epoch, .. } =
            handle;
        let reserved_range =
            file_system.attach_reserved_range(node, label.clone(), chunk_bytes, reserved_bytes, reservation_epoch)?;
        let data = file_system.attach_data(node, label.clone(), chunk_bytes, FILE_BYTES_MAX, validated_epoch)?;
        let writer_id = draw_random_id()?.into();
        Ok(file_system.open_files.clone().add_file(node, |shared| OpenFile {
            data,
            writes: create_write_buffer(file_system.in_flight_budget.clone()),
            file_system,
            queue: Default::default(),
            cache: ReadCache::new(shared.cache_version.load(Ordering::SeqCst), handle.size).into(),
            byte_cache: Default::default(),
            cached_write_lock: Default::default(),
            shared,
            has_set_id_bits: handle.has_set_id_bits.into(),
            reserved_range: reserved_range.into(),
            handle,
            is_attached,
            is_exported: AtomicBool::new(false),
            write_count: AtomicU64::new(0),
            synced_count: AtomicU64::new(0),
            time_update: Default::default(),
            writer_id,
            mode_update: Default::default(),
        }))
    }

    /// Opens a file that another process exported, with the same access, without any request.
    pub fn attach(pool: &Pool, handle: FileHandle, limits: BufferLimits) -> Result<Self> {
        FileSystem::new(&pool.attach_container(handle.container.clone())?, None, limits).attach_file(handle)
    }

    /// Returns a handle for other processes. This call and every later sync update the modification time.
    pub async fn export_handle(&self) -> Result<FileHandle> {
        if self.0.handle.is_writable {
            self.reserve_bytes(FILE_BYTES_MAX, true).await?;
            if !self.0.is_attached {
                self.0.file_system.update_record(self.get_node(), Some(NewTime::Exported), |_| {}).await?;
            }
            self.0.is_exported.store(true, Ordering::SeqCst);
        }
        self.wait_for_writes().await?;
        let (size, reserved) = (self.refresh_size(Epoch::ZERO).await?, self.0.reserved_range.lock().await);
        let (reserved_bytes, reservation_epoch) = (reserved.get_length(), reserved.epoch);
        let validated_epoch = size.epoch.max(self.0.handle.validated_epoch);
        Ok(FileHandle { size: Some(size), reserved_bytes, reservation_epoch, validated_epoch, ..self.0.handle.clone() })
    }

    /// Returns another handle with the same access, without any request. It has its own queue and caches.
    pub fn duplicate_handle(&self) -> Result<Self> {
        Self::new(self.0.file_system.clone(), self.0.handle.clone(), self.0.is_attached)
    }

    /// Makes each later commit of queued writes first apply `update` to the permission bits.
    pub fn set_mode_update(&self, update: Option<ModeUpdate>) {
        *self.0.mode_update.lock() = update;
    }

    /// Returns a read-only handle of the file's state at `epoch`, without any request. Nothing keeps that epoch readable.
    pub fn open_at_epoch(&self, epoch: Epoch) -> Result<Self> {
        let handle =
            FileHandle { snapshot_epoch: Some(epoch), is_writable: false, size: None, ..self.0.handle.clone() };
        self.0.file_system.attach_file(handle)
    }

    /// Makes this connection's later commits follow `minimum`, which the pool has issued. Returns an epoch that is at least
    /// that of each commit which this connection has completed.
    pub fn advance_epoch(&self, minimum: Epoch) -> Epoch {
        let session = self.0.file_system.get_container().get_pool().get_session();
        session.observe_epoch(minimum);
        session.get_seen_epoch()
    }

    /// Returns the node.
    pub fn get_node(&self) -> Node {
        self.0.handle.node
    }

    /// Like [`FileSystem::get_metadata`], but the size includes this handle's queued writes. Later reads agree
    /// with that size.
    pub async fn get_metadata(&self) -> Result<Metadata> {
        self.load_metadata(true).await
    }

    async fn load_metadata(&self, needs_times: bool) -> Result<Metadata> {
        // A write leaves the queue only after its commit, so this order misses none.
        let queued_end = self.find_queued_end().await;
        let cache_token = self.begin_cache_update();
        let (ObservedNode { metadata, .. }, size) =
            self.0.file_system.read_metadata(self.get_node(), needs_times, |_| None).await?;
        if let Some(size) = size {
            self.store_size(cache_token, size);
        }
        Ok(Metadata { size: metadata.size.max(queued_end), ..metadata })
    }

    /// Returns the size of [`Self::get_metadata`]. It may ask every group, so one rank should broadcast it.
    pub async fn get_size(&self) -> Result<u64> {
        Ok(self.load_metadata(false).await?.size)
    }

    /// Truncates the file, or extends it with zeros, after the writes that this file system has queued for it.
    pub async fn set_size(&self, size: u64) -> Result<()> {
        self.change_size(size, true).await
    }

    /// Like [`Self::set_size`], but leaves a longer file unchanged, and erases no concurrent write.
    pub async fn extend_size(&self, size: u64) -> Result<()> {
        self.change_size(size, false).await
    }

    async fn change_size(&self, size: u64, may_shrink: bool) -> Result<()> {
        self.check_writable()?;
        // Another process may have set the bits since the open.
        self.0.has_set_id_bits.fetch_or(self.0.handle.clears_set_id_bits, Ordering::SeqCst);
        self.wait_for_all_handles().await?;
        self.clear_set_id_bits().await?;
        let start_time = Instant::now();
        let result = self.0.file_system.truncate_node(self.get_node(), size, may_shrink).await;
        match result {
            Ok(()) if size == 0 && may_shrink => self.record_empty_state(start_time),
            // The next write may leave the size unchanged.
            _ => *self.0.time_update.lock() = None,
        }
        self.invalidate_cache();
        result
    }

    /// Queues a copy of `data` for `offset`. It waits while the buffers are full, and for the commit of more than
    /// [`QUEUED_WRITE_BYTES_MAX`](crate::QUEUED_WRITE_BYTES_MAX) bytes.
    pub async fn write_at(&self, offset: u64, data: &[u8]) -> Result<()> {
        let range = offset..offset.saturating_add(data.len() as u64);
        self.write_ranges(std::slice::from_ref(&range), data).await
    }

    /// Like [`Self::write_at`] for many ranges, whose bytes are concatenated in `data`. Of overlapping ones the later wins.
    pub async fn write_ranges(&self, ranges: &[Range<u64>], data: &[u8]) -> Result<()> {
        self.write_source(ranges, data, copy_bytes).await
    }

    /// Like [`Self::write_ranges`], but a range that is too long for the queue is sent from `data` itself. No reference
    /// to `data` remains when this returns.
    pub async fn write_ranges_zero_copy(&self, ranges: &[Range<u64>], data: Bytes) -> Result<()> {
        self.write_source(ranges, &data, |part| data.slice_ref(part)).await
    }

    async fn write_source(
        &self,
        ranges: &[Range<u64>],
        data: &[u8],
        share_bytes: impl Fn(&[u8]) -> Bytes,
    ) -> Result<()> {
        self.check_writable()?;
        self.check_ranges(ranges, data.len())?;
        if data.is_empty() {
            return Ok(());
        }
        self.check_memory(data.len())?;
        let result = self.track_cancellation(pin!(self.queue_writes(ranges, data, share_bytes))).await;
        match result {
            Ok(()) => self.0.write_count.fetch_add(1, Ordering::SeqCst),
            Err(_) => self.0.synced_count.fetch_max(self.0.write_count.load(Ordering::SeqCst), Ordering::SeqCst),
        };
        result
    }

    /// Runs `write`, which the caller pins so that its future does not contain it twice.
    async fn track_cancellation(&self, write: impl Future<Output = Result<()>> + Unpin) -> Result<()> {
        let guard = CancellationGuard(self);
        let result = write.await;
        std::mem::forget(guard);
        result
    }

    /// Returns whether a write has succeeded that no finished sync covers, and no later write has returned its failure.
    pub fn has_unsynced_writes(&self) -> bool {
        self.0.synced_count.load(Ordering::SeqCst) < self.0.write_count.load(Ordering::SeqCst)
    }

    /// Writes `data` at `offset` in one commit, which is durable and visible when this returns. Unlike that of a queued
    /// write, a failure does not affect later calls.
    pub async fn write_through(&self, offset: u64, data: &[u8]) -> Result<()> {
        self.check_memory(data.len())?;
        self.write_through_zero_copy(offset, copy_bytes(data)).await
    }

    /// Like [`Self::write_through`], without a copy.
    pub async fn write_through_zero_copy(&self, offset: u64, data: Bytes) -> Result<()> {
        let range = offset..offset.saturating_add(data.len() as u64);
        self.check_writable()?;
        self.check_ranges(std::slice::from_ref(&range), data.len())?;
        if data.is_empty() {
            return Ok(());
        }
        self.check_memory(data.len())?;
        self.wait_for_writes().await?;
        self.clear_set_id_bits().await?;
        let result = self.track_cancellation(pin!(self.commit_pieces(vec![(offset, data)], None))).await;
        self.expire_cached_bytes();
        self.0.write_count.fetch_add(result.is_ok().into(), Ordering::SeqCst);
        result
    }

    /// Makes all earlier writes durable, or returns the first failure among them. Call it before the handle is dropped.
    pub async fn sync_writes(&self) -> Result<()> {
        let write_count = self.0.write_count.load(Ordering::SeqCst);
        let is_modified = self.0.synced_count.load(Ordering::SeqCst) < write_count;
        let record_sync = || {
            self.0.synced_count.fetch_max(write_count, Ordering::SeqCst);
        };
        self.wait_for_writes().await.inspect_err(|_| record_sync())?;
        let writer_id = self.end_time_update().await;
        self.invalidate_cache();
        if (is_modified || self.0.is_exported.load(Ordering::SeqCst)) && !self.0.is_attached {
            let update = |record: &mut Record| {
                if is_modified {
                    self.apply_set_id_policy(record);
                }
            };
            self.0.file_system.update_record(self.get_node(), Some(NewTime::Synced(writer_id)), update).await?;
        }
        record_sync();
        Ok(())
    }

    /// Discards the data that this file system has cached or read ahead for the file.
    pub fn invalidate_cache(&self) {
        self.invalidate_read_ahead();
        self.expire_cached_bytes();
    }

    pub(crate) fn invalidate_read_ahead(&self) {
        self.0.shared.cache_version.fetch_add(1, Ordering::SeqCst);
    }

    /// Clears the set-ID bits of `record`, unless this handle's writes keep them.
    pub(crate) fn apply_set_id_policy(&self, record: &mut Record) {
        if self.0.handle.clears_set_id_bits {
            record.mode &= !SET_ID_BITS;
        }
    }

    pub(crate) async fn clear_set_id_bits(&self) -> Result<()> {
        if self.0.has_set_id_bits.load(Ordering::SeqCst) {
            self.0.file_system.update_record(self.get_node(), None, |record| record.mode &= !SET_ID_BITS).await?;
            self.0.has_set_id_bits.store(false, Ordering::SeqCst);
        }
        Ok(())
    }

    pub(crate) fn check_ranges(&self, ranges: &[Range<u64>], buffer_bytes: usize) -> Result<()> {
        let label = &self.0.handle.label;
        if let Some(range) = ranges.iter().find(|range| range.start > range.end || range.end > FILE_BYTES_MAX) {
            return Err(reject_argument(format!(
                "range {range:?} of {label} is reversed or ends above {FILE_BYTES_MAX}"
            )));
        }
        match ranges.iter().map(|range| u128::from(range.end - range.start)).sum::<u128>() {
            total if total == buffer_bytes as u128 => Ok(()),
            total => Err(reject_argument(format!(
                "the ranges of {label} have {total} bytes, but the buffer has {buffer_bytes}"
            ))),
        }
    }

    /// Refuses a transfer of `byte_count` bytes whose buffers could exceed a resource limit, which would abort the process.
    pub(crate) fn check_memory(&self, byte_count: usize) -> Result<()> {
        Ok(self.0.file_system.get_container().get_pool().get_session().check_memory_for(byte_count)?)
    }

    pub(crate) fn check_writable(&self) -> Result<()> {
        match self.0.handle.is_writable {
            true => Ok(()),
            false => Err(reject_argument(format!("{} is not open for writing", self.0.handle.label))),
        }
    }
}
