//! Expires the kernel's cached pages of one open file, which its mappings use.

use std::ops::Range;
use std::time::Duration;

use fuser::INodeNo;
use parking_lot::Mutex;

use crate::backing_files::BackingFile;
use crate::notifications::KernelNotifier;

/// A page expires after one to two of these intervals.
pub(crate) const EXPIRY_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) struct PageCache {
    notifier: KernelNotifier,
    number: INodeNo,
    /// `None` if the pages belong to the file's own inode.
    pub(crate) backing_file: Option<BackingFile>,
    /// The ranges that were read in this expiry interval, and in the previous one.
    cached_ranges: Mutex<[Vec<Range<u64>>; 2]>,
}

impl PageCache {
    pub(crate) fn new(notifier: KernelNotifier, number: INodeNo, backing_file: Option<BackingFile>) -> Self {
        Self { notifier, number, backing_file, cached_ranges: Mutex::default() }
    }

    pub(crate) fn record_range(&self, range: Range<u64>) {
        let ranges = &mut self.cached_ranges.lock()[0];
        match ranges.last_mut() {
            Some(last) if last.end == range.start => last.end = range.end,
            _ => ranges.push(range),
        }
    }

    /// Invalidates the pages that were read before the previous call. Newer pages are left out, because invalidating a
    /// page waits for its read.
    pub(crate) async fn expire_pages(&self) {
        let mut ranges = {
            let mut cached_ranges = self.cached_ranges.lock();
            cached_ranges.swap(0, 1);
            std::mem::take(&mut cached_ranges[0])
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
        let number = self.number;
        self.notifier
            .send_notifications(move |notifier| {
                for range in ranges {
                    // This fails only if the kernel has dropped the inode, and its pages with it.
                    let _ = notifier.inval_inode(number, range.start as i64, (range.end - range.start) as i64);
                }
            })
            .await;
    }
}
