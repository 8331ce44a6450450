//! Serves short reads from memory, for callers that decide when other processes' writes must become visible.
//!
//! A read that follows another closely fetches a *window*, which is longer each time. Any other read fetches only its own
//! bytes, so frequent expiry and random access cost nothing. `journal/file-byte-cache.md` has the measurements.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use epochstore_client::{ReadExecutor, ReadWindow, WindowPlan};
use parking_lot::{Mutex, MutexGuard};

use crate::{FILE_BYTES_MAX, File, Result};

const WINDOW_BYTES_MIN: u64 = 64 << 10;
const WINDOW_BYTES_MAX: u64 = 1 << 20;
const WINDOW_GROWTH_FACTOR: u64 = 4;
const WINDOW_COUNT_MAX: usize = 8;
/// A read that is further from the previous one starts no window.
const GAP_BYTES_MAX: u64 = 32 << 10;
/// A read of this length gains nothing from a window.
const DIRECT_READ_BYTES_MIN: u64 = 256 << 10;
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// What a handle has read since the `content_version` of its file became `version`.
#[derive(Default)]
pub(crate) struct ByteCache {
    version: u64,
    /// The size of the file, once a read has reached its end. The windows have zeros from there on.
    size: Option<u64>,
    /// The most recently used is first. Writes keep overlapping ones equal.
    windows: VecDeque<Window>,
    /// The last read that started no window.
    direct_range: Range<u64>,
    executor: Option<Arc<ReadExecutor>>,
}

struct Window {
    range: Range<u64>,
    /// The connection's read budget frees them if the reader is idle.
    bytes: Weak<Mutex<Vec<u8>>>,
    _reservation: Arc<ReadWindow<WindowBytes>>,
}

struct WindowBytes {
    _bytes: Arc<Mutex<Vec<u8>>>,
    byte_count: u64,
}

impl WindowPlan for WindowBytes {
    fn count_memory_bytes(&self) -> u64 {
        self.byte_count
    }

    /// The read that has started the window fetches them.
    async fn fetch_bytes(&self) -> epochstore_client::Result<()> {
        Ok(())
    }
}

impl ByteCache {
    /// Copies the cached prefix of the bytes from `offset`, and returns its length.
    fn copy_prefix(&mut self, offset: u64, buffer: &mut [u8]) -> usize {
        let end = self.size.unwrap_or(u64::MAX).min(offset + buffer.len() as u64);
        let mut position = offset;
        while position < end
            && let Some(index) = self.windows.iter().position(|window| window.range.contains(&position))
            && let Some(bytes) = self.windows[index].bytes.upgrade()
        {
            let range = &self.windows[index].range;
            let part = position..end.min(range.end);
            buffer[shift_range(&part, offset)].copy_from_slice(&bytes.lock()[shift_range(&part, range.start)]);
            position = part.end;
            self.windows.make_contiguous()[..=index].rotate_right(1);
        }
        (position - offset) as usize
    }

    /// Returns the range of the window that a read of `missing` is to start. It ends at `size_hint` if the read does.
    fn plan_window(&self, missing: &Range<u64>, size_hint: Option<u64>) -> Option<Range<u64>> {
        if missing.end - missing.start >= DIRECT_READ_BYTES_MIN {
            return None;
        }
        let mut ranges = self.windows.iter().map(|window| &window.range).chain([&self.direct_range]);
        let previous = ranges.find(|range| {
            !range.is_empty()
                && missing.start <= range.end + GAP_BYTES_MAX
                && range.start <= missing.end + GAP_BYTES_MAX
        })?;
        let length = (previous.end - previous.start).saturating_mul(WINDOW_GROWTH_FACTOR);
        let length = length.clamp(WINDOW_BYTES_MIN, WINDOW_BYTES_MAX);
        if missing.start < previous.start {
            // NetCDF moves its variables from the end of the file backwards when the header grows.
            let end = missing.end.max(previous.start);
            return Some(end.saturating_sub(length).min(missing.start)..end);
        }
        // Adjacent windows are a sequence for the read-ahead.
        let start = missing.start.min(previous.end);
        // Finding the end of the file can involve every group.
        let end_max = size_hint.filter(|&size| size >= missing.end && self.size.is_none()).unwrap_or(FILE_BYTES_MAX);
        Some(start..(start + length).clamp(missing.end, end_max))
    }

    fn record_size(&mut self, size: u64) {
        self.size = Some(size);
        self.windows.retain(|window| window.range.end <= size);
    }

    fn insert_window(&mut self, window: Window) {
        self.windows.retain(|other| other.bytes.strong_count() > 0);
        self.windows.truncate(WINDOW_COUNT_MAX - 1);
        self.windows.push_front(window);
    }

    fn apply_write(&mut self, offset: u64, data: &[u8]) {
        let range = offset..offset + data.len() as u64;
        self.size = self.size.map(|size| size.max(range.end));
        for window in &self.windows {
            let part = intersect_ranges(&window.range, &range);
            if !part.is_empty()
                && let Some(bytes) = window.bytes.upgrade()
            {
                bytes.lock()[shift_range(&part, window.range.start)].copy_from_slice(&data[shift_range(&part, offset)]);
            }
        }
    }
}

impl File {
    /// Like [`Self::read_at`], but it may miss the commits since the last [`Self::expire_cached_bytes`], or see parts of
    /// them. It sees all writes that [`Self::write_cached_at`] has queued in `writer`, which is a handle of the same file.
    pub async fn read_cached_at(&self, writer: &File, offset: u64, buffer: &mut [u8]) -> Result<usize> {
        let range = offset..offset.saturating_add(buffer.len() as u64);
        self.check_ranges(std::slice::from_ref(&range), buffer.len())?;
        let (cached_bytes, version, size, window) = {
            let mut cache = self.lock_byte_cache();
            let cached_bytes = cache.copy_prefix(offset, buffer);
            let missing = offset + cached_bytes as u64..range.end;
            if missing.start >= range.end.min(cache.size.unwrap_or(u64::MAX)) {
                buffer[cached_bytes..].fill(0);
                return Ok(cached_bytes);
            }
            let window = cache.plan_window(&missing, self.get_known_size());
            let window = window.and_then(|range| self.reserve_window(&mut cache, range));
            if window.is_none() {
                cache.direct_range = missing;
            }
            (cached_bytes, cache.version, cache.size, window)
        };
        let (missing, target) = (offset + cached_bytes as u64..range.end, &mut buffer[cached_bytes..]);
        let (new_size, window) = match window {
            None => (self.fetch_bytes(writer, missing.start, target, size).await?, None),
            Some((window, storage)) => {
                let mut bytes = vec![0; (window.range.end - window.range.start) as usize];
                let new_size = self.fetch_bytes(writer, window.range.start, &mut bytes, size).await?;
                target.copy_from_slice(&bytes[shift_range(&missing, window.range.start)]);
                *storage.lock() = bytes;
                (new_size, Some(window))
            }
        };
        let mut cache = self.lock_byte_cache();
        // A concurrent read may have found another size.
        if (cache.version, cache.size) == (version, size) {
            new_size.inspect(|&size| cache.record_size(size));
            window.into_iter().for_each(|window| cache.insert_window(window));
        }
        Ok((new_size.or(size).unwrap_or(u64::MAX).clamp(missing.start, missing.end) - offset) as usize)
    }

    /// Like [`Self::continue_read`] for a handle without queued writes. A single range is read by [`Self::read_cached_at`].
    pub async fn continue_cached_read(
        &self,
        ranges: &[Range<u64>],
        buffer: &mut [u8],
        file_end: &mut Option<u64>,
    ) -> Result<usize> {
        // A list already shares one lookup, and a window would also fetch the extents in its gaps.
        let ([range], None) = (ranges, *file_end) else { return self.continue_read(ranges, buffer, file_end).await };
        self.check_ranges(ranges, buffer.len())?;
        let byte_count = self.read_cached_at(self, range.start, buffer).await?;
        *file_end = (byte_count < buffer.len()).then_some(range.start + byte_count as u64);
        Ok(byte_count)
    }

    /// Queues a write in `writer`, which is a handle of the same file. This handle keeps its cached bytes, and the file
    /// system's other handles drop theirs.
    pub async fn write_cached_at(&self, writer: &File, offset: u64, data: &[u8]) -> Result<()> {
        debug_assert_eq!(self.get_node(), writer.get_node(), "both handles must belong to one file");
        // The cache must apply concurrent writes in the order of the queue.
        let _guard = self.0.cached_write_lock.lock().await;
        writer.write_at(offset, data).await.inspect_err(|_| self.expire_cached_bytes())?;
        let mut cache = self.0.byte_cache.lock();
        if self.0.shared.content_version.fetch_add(1, Ordering::SeqCst) == cache.version {
            cache.version += 1;
            cache.apply_write(offset, data);
        }
        Ok(())
    }

    /// Makes the later reads of all handles of this file in its file system see every commit that has been acknowledged.
    pub fn expire_cached_bytes(&self) {
        self.0.shared.content_version.fetch_add(1, Ordering::SeqCst);
    }

    /// Fills `buffer` from `offset`, with zeros from `known_size` on. Returns the file's size if it has ended earlier.
    async fn fetch_bytes(
        &self,
        writer: &File,
        offset: u64,
        buffer: &mut [u8],
        known_size: Option<u64>,
    ) -> Result<Option<u64>> {
        let range = offset..known_size.unwrap_or(u64::MAX).min(offset + buffer.len() as u64);
        // A write leaves the queue only after its commit, so this order misses none.
        let queued_end = writer.find_queued_end().await;
        if writer.has_queued_write(&range).await {
            writer.wait_for_writes().await?;
        }
        let target = &mut buffer[shift_range(&range, offset)];
        let committed_end = self.read_batch(std::slice::from_ref(&range), range.end, target).await?;
        buffer[(committed_end.clamp(offset, range.end) - offset) as usize..].fill(0);
        Ok(Some(committed_end.max(queued_end)).filter(|&size| size < range.end))
    }

    /// Returns `None` if the connection's read budget has no room.
    fn reserve_window(&self, cache: &mut ByteCache, range: Range<u64>) -> Option<(Window, Arc<Mutex<Vec<u8>>>)> {
        let pool = self.0.file_system.get_container().get_pool();
        let executor = cache.executor.get_or_insert_with(|| pool.create_read_executor(IDLE_TIMEOUT));
        let (storage, byte_count) = (Arc::<Mutex<Vec<u8>>>::default(), range.end - range.start);
        let plan = WindowBytes { _bytes: storage.clone(), byte_count };
        let reservation = executor.try_start_window(byte_count, std::future::ready(Ok(plan)))?;
        Some((Window { range, bytes: Arc::downgrade(&storage), _reservation: reservation }, storage))
    }

    fn lock_byte_cache(&self) -> MutexGuard<'_, ByteCache> {
        let mut cache = self.0.byte_cache.lock();
        let version = self.0.shared.content_version.load(Ordering::SeqCst);
        if cache.version != version {
            *cache = ByteCache { version, ..Default::default() };
        }
        cache.executor.as_deref().inspect(|executor| executor.record_read());
        cache
    }
}

fn intersect_ranges(left: &Range<u64>, right: &Range<u64>) -> Range<u64> {
    left.start.max(right.start)..left.end.min(right.end)
}

/// Returns the indexes of `range` in a buffer that begins at the file offset `start`.
fn shift_range(range: &Range<u64>, start: u64) -> Range<usize> {
    (range.start - start) as usize..(range.end - start) as usize
}
