//! Reads of files.
//!
//! A read whose last byte is written needs no file size, which would cost a request to many groups. Any other read must
//! tell a hole from the end of the file. It uses a size that was determined before the data was fetched, so bytes that
//! another host has appended since never read as zeros.

use std::ops::Range;
use std::sync::atomic::Ordering;

use epochstore_client::Selection;
use parking_lot::MutexGuard;

use crate::metadata::convert_data_error;
use crate::read_ahead::{ReadAhead, copy_from_windows};
use crate::{File, Result};

/// Upper bound of the ranges of one array read.
const RANGE_COUNT_MAX: usize = 1 << 16;

/// What a handle has learned since its `cache_version` became `version`.
pub(crate) struct ReadCache {
    version: u64,
    size: Option<u64>,
    ahead: ReadAhead,
}

impl ReadCache {
    pub(crate) fn new(version: u64, size: Option<u64>) -> Self {
        Self { version, size, ahead: ReadAhead::default() }
    }
}

impl File {
    /// Fills `buffer` from `offset`, and returns the count of bytes before the end of the file. Holes and the rest of
    /// the buffer are zero. Sequential and evenly strided calls are served from data that was read ahead.
    pub async fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<usize> {
        let range = offset..offset.saturating_add(buffer.len() as u64);
        self.read_ranges(std::slice::from_ref(&range), buffer).await
    }

    /// Like [`Self::read_at`] for many ranges in any order, whose bytes are concatenated in `buffer`.
    pub async fn read_ranges(&self, ranges: &[Range<u64>], buffer: &mut [u8]) -> Result<usize> {
        self.check_ranges(ranges, buffer.len())?;
        let Some(end) = ranges.iter().filter(|range| !range.is_empty()).map(|range| range.end).max() else {
            return Ok(0);
        };
        // A write is queued before it increments the version, so the wait covers every write of this version.
        let version = self.0.cache_version.load(Ordering::SeqCst);
        self.wait_for_writes().await?;
        let (mut size, windows) = {
            let cache = &mut *self.lock_cache(version);
            (cache.size, if let [range] = ranges { cache.ahead.plan_read(self, range, cache.size) } else { None })
        };
        // After a failure the direct read below tries again, and reports the cause.
        if let Some(windows) = windows
            && let Ok(written_bytes) = copy_from_windows(&windows, ranges[0].start, buffer).await
            && (written_bytes == buffer.len() || Some(end) <= size)
        {
            return Ok(buffer.len());
        }
        let mut data_end = self.fetch_ranges(ranges, buffer).await?;
        if data_end < end && size.is_none() {
            size = Some(self.0.file_system.get_metadata(self.get_node()).await?.size);
            *self.0.cache.lock() = ReadCache::new(version, size);
            if size > Some(data_end) && ranges.iter().any(|range| Some(range.start) < size) {
                data_end = self.fetch_ranges(ranges, buffer).await?;
            }
        }
        let file_end = data_end.max(size.unwrap_or(0));
        Ok(ranges.iter().map(|range| range.end.min(file_end).saturating_sub(range.start) as usize).sum())
    }

    /// Returns the highest end of the written bytes in `ranges`, or 0.
    async fn fetch_ranges(&self, ranges: &[Range<u64>], mut buffer: &mut [u8]) -> Result<u64> {
        let (data, position, mut data_end) = (&self.0.data, self.0.file_system.get_position(), 0);
        for batch in ranges.chunks(RANGE_COUNT_MAX) {
            let selections = Vec::from_iter(batch.iter().cloned().map(Selection::from));
            let byte_count = selections.iter().map(Selection::get_element_count).sum::<u64>();
            let (target, remainder) = buffer.split_at_mut(byte_count as usize);
            let result = data.read_into(&selections, &position, target, &[0]).await;
            for written in result.map_err(|error| convert_data_error(data, error))?.written {
                data_end = data_end.max(written.start[0] + written.count[0]);
            }
            buffer = remainder;
        }
        Ok(data_end)
    }

    fn lock_cache(&self, version: u64) -> MutexGuard<'_, ReadCache> {
        let mut cache = self.0.cache.lock();
        if cache.version != version {
            *cache = ReadCache::new(version, None);
        }
        cache
    }
}
