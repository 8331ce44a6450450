//! Reads of files. A read takes the file's existence, size and bytes at one epoch.
//!
//! A read whose last byte is written needs no file size, which would cost a request to many groups. Any other read must
//! tell a hole from the end of the file. A size from an earlier epoch is a lower bound if the record has not been put
//! since, which one group confirms. Without one, the read determines the size and fetches again at that epoch.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use epochstore_client::{CachedRead, Epoch, Error, ReadAhead, ReadPosition, Selection, Versioned};
use parking_lot::MutexGuard;

use crate::metadata::convert_data_error;
use crate::size::FileSize;
use crate::{FILE_BYTES_MAX, File, FileError, Result};

/// A read sees every commit that was acknowledged this long before it began.
pub const CACHE_LIFETIME: Duration = Duration::ZERO;
/// Upper bound of the ranges that are read at one epoch.
const RANGE_COUNT_MAX: usize = 1 << 16;

/// The state of a file's range at one epoch, for a read in several parts. It does not keep that epoch from aggregation.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RangeVersion {
    pub(crate) epoch: Epoch,
    /// The end of the range, or of the file if that is lower.
    pub(crate) end: u64,
}

/// What a handle has learned since its `cache_version` became `version`.
pub(crate) struct ReadCache {
    version: u64,
    size: Option<CachedSize>,
    ahead: Arc<ReadAhead>,
}

#[derive(Clone, Copy)]
struct CachedSize {
    size: FileSize,
    /// The highest epoch at which the record is known to be unchanged.
    confirmed_epoch: Epoch,
}

/// The cache version before a lookup whose result is going to be cached.
#[derive(Clone, Copy)]
pub(crate) struct CacheToken(u64);

impl ReadCache {
    pub(crate) fn new(version: u64, size: Option<FileSize>) -> Self {
        Self { version, size: size.map(CachedSize::new), ahead: create_read_ahead() }
    }
}

fn create_read_ahead() -> Arc<ReadAhead> {
    Arc::new(ReadAhead::new_eager(CACHE_LIFETIME))
}

impl CachedSize {
    fn new(size: FileSize) -> Self {
        Self { size, confirmed_epoch: size.epoch }
    }
}

impl File {
    /// Fills `buffer` from `offset`, and returns the count of bytes before the end of the file. Holes and the rest of
    /// the buffer are zero. Sequential and evenly strided calls are served from data that was read ahead.
    pub async fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<usize> {
        let range = offset..offset.saturating_add(buffer.len() as u64);
        self.read_ranges(std::slice::from_ref(&range), buffer).await
    }

    /// Like [`Self::read_at`] for many ranges in any order, whose bytes are concatenated in `buffer`. Each 65,536
    /// ranges are read at one epoch.
    pub async fn read_ranges(&self, ranges: &[Range<u64>], buffer: &mut [u8]) -> Result<usize> {
        self.continue_read(ranges, buffer, &mut None).await
    }

    /// Like [`Self::read_ranges`] for one part of a longer list. `file_end` starts as `None`. Once a part has reached the
    /// end of the file, later parts end there too, so the total never counts zeros as data if the file grows meanwhile.
    pub async fn continue_read(
        &self,
        ranges: &[Range<u64>],
        mut buffer: &mut [u8],
        file_end: &mut Option<u64>,
    ) -> Result<usize> {
        self.check_ranges(ranges, buffer.len())?;
        self.check_memory(buffer.len())?;
        let mut read_bytes = 0;
        for batch in ranges.chunks(RANGE_COUNT_MAX) {
            let Some(end) = batch.iter().filter(|range| !range.is_empty()).map(|range| range.end).max() else {
                continue;
            };
            let batch_bytes = batch.iter().map(|range| range.end - range.start).sum::<u64>() as usize;
            let size_min = self.read_batch(batch, end, &mut buffer[..batch_bytes]).await?;
            let valid_end = size_min.min(file_end.unwrap_or(u64::MAX));
            if valid_end < end {
                *file_end = Some(valid_end);
            }
            for range in batch {
                let (target, remainder) = buffer.split_at_mut((range.end - range.start) as usize);
                let byte_count = range.end.min(valid_end).saturating_sub(range.start) as usize;
                target[byte_count..].fill(0);
                (read_bytes, buffer) = (read_bytes + byte_count, remainder);
            }
        }
        Ok(read_bytes)
    }

    /// Returns the version of `length` bytes from `offset` that [`Self::read_at`] would read now, at an epoch of at least
    /// `minimum`.
    pub(crate) async fn find_range_version(&self, offset: u64, length: u64, minimum: Epoch) -> Result<RangeVersion> {
        self.wait_for_writes().await?;
        let end = offset.saturating_add(length).min(FILE_BYTES_MAX);
        let (data, position) = (&self.0.data, self.0.file_system.get_position());
        let summary = data.find_written(&[(offset.min(end)..end).into()], &position).await;
        let summary = summary.map_err(|error| convert_data_error(data, error))?;
        if summary.epoch >= minimum && summary.written.iter().any(|written| written.start[0] + written.count[0] >= end)
        {
            return Ok(RangeVersion { epoch: summary.epoch, end });
        }
        let size = self.refresh_size(summary.epoch.max(minimum)).await?;
        Ok(RangeVersion { epoch: size.epoch, end: end.min(size.byte_count) })
    }

    /// Like [`Self::read_at`] for a part of the range of `version`.
    pub(crate) async fn read_version_at(&self, version: RangeVersion, offset: u64, buffer: &mut [u8]) -> Result<usize> {
        let byte_count = version.end.saturating_sub(offset).min(buffer.len() as u64);
        let (target, padding) = buffer.split_at_mut(byte_count as usize);
        padding.fill(0);
        if target.is_empty() {
            return Ok(0);
        }
        let (read_ahead, size) = {
            let cache = self.lock_cache();
            let size = cache.size.map(|cached| cached.size.byte_count).filter(|&size| size >= version.end);
            (cache.ahead.clone(), size.unwrap_or(FILE_BYTES_MAX))
        };
        let selections = [(offset..offset + byte_count).into()];
        match self.0.data.read_recent_into((&read_ahead, size), &selections, version.epoch, target).await {
            Ok(()) => Ok(target.len()),
            Err(error) => Err(convert_data_error(&self.0.data, error)),
        }
    }

    /// Reads `ranges`, whose highest end is `end`. Returns the file's size, or a lower bound of it that is at least `end`.
    pub(crate) async fn read_batch(&self, ranges: &[Range<u64>], end: u64, buffer: &mut [u8]) -> Result<u64> {
        // Each commit increments the cache version before it counts as complete.
        self.wait_for_writes().await?;
        let (cached, read_ahead) = {
            let cache = self.lock_cache();
            (cache.size, cache.ahead.clone())
        };
        let position = self.0.file_system.get_position();
        let read_ahead = (&*read_ahead, cached.map_or(FILE_BYTES_MAX, |cached| cached.size.byte_count));
        let CachedRead { mut data_end, is_lookup_reused } =
            self.read_data(read_ahead, ranges, &position, buffer).await?;
        if is_lookup_reused {
            let earlier_size = cached.filter(|cached| cached.size.epoch <= data_end.epoch);
            if let Some(size) = self.infer_size(&data_end, end, earlier_size).await? {
                return Ok(size);
            }
            data_end = self.fetch_ranges(ranges, &position, buffer).await?;
        }
        if let Some(size) = self.infer_size(&data_end, end, cached).await? {
            return Ok(size);
        }
        let mut size = self.refresh_size(Epoch::ZERO).await?;
        if (size.record_epoch..=size.epoch).contains(&data_end.epoch) && size.byte_count == data_end.value {
            return Ok(size.byte_count);
        }
        let mut restart_count = 0;
        while ranges.iter().any(|range| range.start < size.byte_count) {
            match self.fetch_ranges(ranges, &ReadPosition::Epoch(size.epoch), buffer).await {
                Err(FileError::Store(error @ Error::EpochReclaimed { horizon, .. }))
                    if position.allows_restart(&error, restart_count) =>
                {
                    (size, restart_count) = (self.refresh_size(horizon).await?, restart_count + 1);
                }
                result => return result.and(Ok(size.byte_count)),
            }
        }
        Ok(size.byte_count)
    }

    /// Returns the result of [`Self::read_batch`], if it follows from the fetched data and from an earlier size.
    async fn infer_size(&self, data_end: &Versioned<u64>, end: u64, cached: Option<CachedSize>) -> Result<Option<u64>> {
        let is_outdated = |cached: &CachedSize| cached.size.byte_count < data_end.value;
        self.0.cache.lock().size.take_if(|cached| is_outdated(cached));
        match cached {
            _ if data_end.value >= end => Ok(Some(data_end.value)),
            Some(cached) if cached.size.byte_count < end && self.reads_latest_state() => Ok(None),
            Some(cached) if !is_outdated(&cached) => match self.confirm_size(cached, data_end.epoch).await {
                Err(FileError::Store(Error::EpochReclaimed { .. })) => Ok(None),
                result => Ok(result?.then_some(cached.size.byte_count)),
            },
            _ => Ok(None),
        }
    }

    /// Returns whether the record is unchanged at `epoch`, so that the file is at least as long as `cached`.
    async fn confirm_size(&self, cached: CachedSize, epoch: Epoch) -> Result<bool> {
        if epoch <= cached.confirmed_epoch && !self.reads_latest_state() {
            return Ok(true);
        }
        let file_system = &self.0.file_system;
        let mut record = file_system.read_record(self.get_node()).await?;
        if record.read_epoch < epoch {
            record = file_system.read_record_at(self.get_node(), &ReadPosition::Epoch(epoch)).await?;
        }
        if let Some(current) =
            self.0.cache.lock().size.as_mut().filter(|current| current.size.record_epoch == record.write_epoch)
        {
            current.confirmed_epoch = record.read_epoch;
        }
        Ok(record.write_epoch == cached.size.record_epoch)
    }

    /// Reads with a new lookup. Returns its epoch, and the highest end of the written bytes in `ranges`, or 0.
    async fn fetch_ranges(
        &self,
        ranges: &[Range<u64>],
        position: &ReadPosition,
        buffer: &mut [u8],
    ) -> Result<Versioned<u64>> {
        // A new read-ahead has no windows, and starts none at its first read.
        Ok(self.read_data((&create_read_ahead(), 0), ranges, position, buffer).await?.data_end)
    }

    async fn read_data(
        &self,
        read_ahead: (&ReadAhead, u64),
        ranges: &[Range<u64>],
        position: &ReadPosition,
        buffer: &mut [u8],
    ) -> Result<CachedRead> {
        let (data, selections) = (&self.0.data, Vec::from_iter(ranges.iter().cloned().map(Selection::from)));
        let result = data.read_cached_into(read_ahead, &selections, position, buffer).await;
        result.map_err(|error| convert_data_error(data, error))
    }

    /// Determines the committed size at an epoch of at least `minimum`, and caches it.
    pub(crate) async fn refresh_size(&self, minimum: Epoch) -> Result<FileSize> {
        let (file_system, node, cache_token) = (&self.0.file_system, self.get_node(), self.begin_cache_update());
        let size = file_system.find_size(node, file_system.read_record(node).await?, minimum).await?;
        self.store_size(cache_token, size);
        Ok(size)
    }

    /// Returns a size that the file has had, if this handle knows one.
    pub(crate) fn get_known_size(&self) -> Option<u64> {
        self.lock_cache().size.map(|cached| cached.size.byte_count)
    }

    pub(crate) fn begin_cache_update(&self) -> CacheToken {
        CacheToken(self.lock_cache().version)
    }

    pub(crate) fn store_size(&self, CacheToken(version): CacheToken, size: FileSize) {
        let mut cache = self.lock_cache();
        let previous = cache.size.take();
        // The windows may have truncated bytes.
        if previous.is_some_and(|previous| previous.size.record_epoch != size.record_epoch) {
            cache.ahead = create_read_ahead();
        }
        // Of two concurrent lookups, the one with the lower epoch may end last.
        let newer = previous.filter(|previous| previous.size.epoch > size.epoch);
        cache.size = newer.or((cache.version == version).then(|| CachedSize::new(size)));
    }

    /// A read of the latest state uses no lookup that began before it.
    fn reads_latest_state(&self) -> bool {
        self.0.file_system.snapshot_epoch.is_none()
    }

    fn lock_cache(&self) -> MutexGuard<'_, ReadCache> {
        let mut cache = self.0.cache.lock();
        let version = self.0.shared.cache_version.load(Ordering::SeqCst);
        if cache.version != version {
            *cache = ReadCache::new(version, None);
        }
        cache
    }
}
