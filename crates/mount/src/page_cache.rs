//! Expires the kernel's cached pages of one file, and raises the kernel's size. Only mappings use those pages.

use std::ops::Range;
use std::time::Duration;

use epochstore_files::File;
use fuser::asynchronous::Result;
use fuser::{INodeNo, Notifier};
use parking_lot::Mutex;

use crate::state::report_error;

/// A page expires after one to two of these intervals.
pub(crate) const EXPIRY_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) struct PageCache {
    notifier: Notifier,
    number: INodeNo,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    size: u64,
    /// Whether the kernel's size has been raised to `size`. A reply does not ensure that, because the kernel ignores one
    /// that another reply or an invalidation has overtaken.
    is_size_stored: bool,
    /// The ranges that were read in this expiry interval, and in the previous one.
    cached_ranges: [Vec<Range<u64>>; 2],
}

impl PageCache {
    pub(crate) fn new(notifier: Notifier, number: INodeNo) -> Self {
        Self { notifier, number, state: Mutex::default() }
    }

    pub(crate) fn record_range(&self, range: Range<u64>) {
        let ranges = &mut self.state.lock().cached_ranges[0];
        match ranges.last_mut() {
            Some(last) if last.end == range.start => last.end = range.end,
            _ => ranges.push(range),
        }
    }

    /// Records the size that the kernel is about to learn, and returns the previous one.
    pub(crate) fn update_size(&self, compute_size: impl FnOnce(u64) -> u64) -> u64 {
        let mut state = self.state.lock();
        let size = compute_size(state.size);
        state.is_size_stored &= size == state.size;
        std::mem::replace(&mut state.size, size)
    }

    /// Raises the kernel's size to the recorded one. Storing the last byte is the only notification that does so.
    pub(crate) async fn store_size(&self, reader: &File) -> Result<()> {
        let State { size, is_size_stored, .. } = *self.state.lock();
        if is_size_stored || size == 0 {
            return Ok(());
        }
        let mut last_byte = [0];
        if reader.read_at(size - 1, &mut last_byte).await.map_err(report_error)? == 1 {
            self.notify_kernel(move |notifier, number| {
                let _ = notifier.store(number, size - 1, &last_byte);
                // That page would never expire.
                let _ = notifier.inval_inode(number, size as i64 - 1, 1);
            })
            .await;
            let mut state = self.state.lock();
            state.is_size_stored = state.size == size;
        }
        Ok(())
    }

    /// Invalidates the pages that were read before the previous call. Newer pages are left out, because invalidating a
    /// page waits for its read.
    pub(crate) async fn expire_pages(&self) {
        let mut ranges = {
            let mut state = self.state.lock();
            state.cached_ranges.swap(0, 1);
            std::mem::take(&mut state.cached_ranges[0])
        };
        ranges.sort_unstable_by_key(|range| range.start);
        ranges.dedup_by(|next, merged| {
            let is_adjacent = next.start <= merged.end;
            if is_adjacent {
                merged.end = merged.end.max(next.end);
            }
            is_adjacent
        });
        self.invalidate_ranges(ranges).await;
    }

    pub(crate) async fn invalidate_range(&self, range: Range<u64>) {
        self.invalidate_ranges(vec![range]).await;
    }

    async fn invalidate_ranges(&self, ranges: Vec<Range<u64>>) {
        if ranges.is_empty() {
            return;
        }
        self.notify_kernel(move |notifier, number| {
            for range in ranges {
                // This fails only if the kernel has dropped the inode, and its pages with it.
                let _ = notifier.inval_inode(number, range.start as i64, (range.end - range.start) as i64);
            }
        })
        .await;
    }

    /// A notification blocks its thread while one of its pages is being read.
    async fn notify_kernel(&self, notify: impl FnOnce(Notifier, INodeNo) + Send + 'static) {
        let (notifier, number) = (self.notifier.clone(), self.number);
        let _ = tokio::task::spawn_blocking(move || notify(notifier, number)).await;
    }
}
