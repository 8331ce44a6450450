//! Expires the kernel's cached pages of one file, and keeps their padding out of reads.
//!
//! The kernel pads a short reply to a read with zeros, and returns them as data if its own file size is larger. The
//! short reply lowers that size, but only if no *size event* happens between the request and the reply's application.
//! Size events are invalidations, and the replies to attribute requests, writes and other short reads. Hence the rules:
//!
//! 1. A short reply that may have to lower the size is sent only in a period without size events that leave a larger one.
//! 2. Padded pages are invalidated before the kernel learns a larger size.
//! 3. The new last page is invalidated before the kernel learns a smaller size, because it would zero that page's tail
//!    while a process copies it. The page may be read again before that, so it counts as padded from then on.
//!
//! `journal/mount.md` has the alternatives.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, Instant};

use epochstore_files::{FILE_BYTES_MAX, File};
use fuser::asynchronous::Result;
use fuser::{Errno, INodeNo, Notifier};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::state::report_error;

/// A page expires after one to two of these intervals.
pub(crate) const EXPIRY_INTERVAL: Duration = Duration::from_millis(500);
/// The time allowed for a request to arrive, and for the kernel to apply a reply.
pub(crate) const DELIVERY_TIME: Duration = Duration::from_millis(200);
/// Upper bound of the suspension of size events for a repeated read, which includes its requests to the pool.
const REPETITION_TIMEOUT: Duration = Duration::from_millis(1300);
/// One attempt can have a stale cache, and two more can each lose to one larger size.
const READ_ATTEMPT_COUNT_MAX: usize = 4;
const SIZE_EVENT_COUNT_MAX: usize = 64;

pub(crate) struct PageCache {
    notifier: Notifier,
    number: INodeNo,
    state: Mutex<State>,
    /// Held while the kernel is about to learn a size.
    announcement: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct State {
    /// Upper bound of the kernel's size. A reply with attributes does not lower it, because the kernel may ignore that.
    size_max: u64,
    announced_size: u64,
    /// What `size_max` becomes once the kernel is known to have applied this mount's last truncation.
    truncated_size_max: Option<u64>,
    /// Times ascend and sizes descend, because an event subsumes earlier ones with smaller sizes.
    ended_events: VecDeque<(Instant, u64)>,
    /// The sizes of the events in progress.
    active_events: Vec<u64>,
    /// Until this time no event begins that leaves more than this size.
    event_limit: Option<(Instant, u64)>,
    /// The lowest offset from which a cached page may be padded.
    padding_start: Option<u64>,
    /// The ranges that were read in this expiry interval, and in the previous one.
    cached_ranges: [Vec<Range<u64>>; 2],
}

/// A size event in progress, after which the kernel's size is at most `size`.
struct SizeEvent<'a> {
    state: &'a Mutex<State>,
    size: u64,
}

impl Drop for SizeEvent<'_> {
    fn drop(&mut self) {
        let mut state = self.state.lock();
        let index = state.active_events.iter().position(|&size| size == self.size).expect("the event is active");
        state.active_events.swap_remove(index);
        state.record_event(self.size);
    }
}

impl State {
    fn record_event(&mut self, size: u64) {
        while self.ended_events.back().is_some_and(|&(_, earlier_size)| earlier_size <= size) {
            self.ended_events.pop_back();
        }
        if self.ended_events.len() == SIZE_EVENT_COUNT_MAX {
            self.ended_events[1].1 = self.ended_events[0].1;
            self.ended_events.pop_front();
        }
        self.ended_events.push_back((Instant::now(), size));
    }

    /// Applies rule 1 to a short reply that ends at `end`, and returns whether it may be sent.
    fn try_lower_size(&mut self, end: u64, arrival_time: Instant) -> bool {
        let recent_events = self.ended_events.iter().filter(|&&(time, _)| time + DELIVERY_TIME > arrival_time);
        if recent_events.map(|(_, size)| size).chain(&self.active_events).any(|&size| size > end) {
            return false;
        }
        self.record_event(end);
        // This also ends the longer limit that awaited this request.
        self.event_limit = Some((Instant::now() + DELIVERY_TIME, end));
        self.size_max = end;
        true
    }

    fn get_event_limit(&self) -> Option<(Instant, u64)> {
        self.event_limit.filter(|&(end_time, _)| end_time > Instant::now())
    }

    fn limit_events(&mut self, size: u64, duration: Duration) {
        let end_time = Instant::now() + duration;
        let (previous_end_time, previous_size) = self.get_event_limit().unwrap_or((end_time, size));
        self.event_limit = Some((end_time.max(previous_end_time), size.min(previous_size)));
    }

    /// Returns the size that an invalidation leaves. During a limit, the kernel may not have applied `size_max` yet.
    fn get_invalidation_size(&self) -> u64 {
        self.get_event_limit().map_or(self.size_max, |_| u64::MAX)
    }

    /// Returns what rules 2 and 3 invalidate before the kernel learns `size`.
    fn find_unsafe_ranges(&self, size: u64) -> Vec<Range<u64>> {
        let padding = self.padding_start.filter(|&start| start < size).map(|start| start..FILE_BYTES_MAX);
        let is_page_cut = size < self.announced_size
            && self.cached_ranges.iter().flatten().any(|range| range.start < size && size < range.end);
        padding.into_iter().chain(is_page_cut.then(|| size..size + 1)).collect()
    }

    /// Records that the kernel is about to learn `size`, and returns the previous one. The kernel then pads the last page
    /// without a read if the file shrinks, or if a stored last byte is the first of its page.
    fn replace_size(&mut self, size: u64) -> u64 {
        self.record_padding(size);
        std::mem::replace(&mut self.announced_size, size)
    }

    fn record_padding(&mut self, start: u64) {
        self.padding_start = Some(self.padding_start.map_or(start, |previous| previous.min(start)));
    }

    fn record_range(&mut self, range: Range<u64>) {
        match self.cached_ranges[0].last_mut() {
            Some(last) if last.end == range.start => last.end = range.end,
            _ => self.cached_ranges[0].push(range),
        }
    }
}

impl PageCache {
    pub(crate) fn new(notifier: Notifier, number: INodeNo) -> Self {
        Self { notifier, number, state: Mutex::default(), announcement: Default::default() }
    }

    /// Reads bytes that the kernel is going to cache. If rule 1 forbids the reply, this suspends size events and then fails
    /// with `ESTALE`. The kernel repeats the request once, so a program gets that error only if the file shrinks again.
    pub(crate) async fn read_pages(&self, file: &File, offset: u64, buffer: &mut [u8]) -> Result<usize> {
        let (arrival_time, range, mut end) = (Instant::now(), offset..offset + buffer.len() as u64, offset);
        for attempt_index in 0..READ_ATTEMPT_COUNT_MAX {
            let byte_count = file.read_at(offset, buffer).await.map_err(report_error)?;
            end = offset + byte_count as u64;
            let retry_time = {
                let mut state = self.state.lock();
                let (is_short, limit) = (end < range.end, state.get_event_limit());
                if is_short {
                    // The next larger size now waits for this request's pages, so appends cannot starve it.
                    state.record_padding(end);
                }
                if is_short && end < state.size_max && (attempt_index == 0 || !state.try_lower_size(end, arrival_time))
                {
                    Instant::now()
                } else if let Some((end_time, _)) = limit.filter(|_| is_short && end > state.size_max) {
                    // During a limit, this reply could overtake the one that lowers the size further.
                    end_time
                } else {
                    state.record_range(range);
                    return Ok(byte_count);
                }
            };
            tokio::time::sleep_until(retry_time.into()).await;
            file.invalidate_cache();
        }
        self.state.lock().limit_events(end, REPETITION_TIMEOUT);
        sleep(DELIVERY_TIME * 3 / 2).await;
        Err(Errno::ESTALE)
    }

    /// Precedes a reply with attributes. `reader` exists if a descriptor uses the page cache.
    pub(crate) async fn announce_size(&self, size: u64, reader: Option<File>) -> Result<()> {
        let _guard = self.announcement.lock().await;
        let mut ranges = Vec::new();
        let compute_size = |state: &State| {
            ranges = if reader.is_some() { state.find_unsafe_ranges(size) } else { Vec::new() };
            if ranges.is_empty() { size } else { state.get_invalidation_size().max(size) }
        };
        let event = self.begin_event(compute_size).await;
        self.invalidate_ranges(&event, ranges).await;
        let previous_size = self.state.lock().replace_size(size);
        if let Some(reader) = reader.filter(|_| size > previous_size) {
            // After an invalidation the kernel ignores the size in the reply. Storing the last byte raises it.
            let mut last_byte = [0];
            if reader.read_at(size - 1, &mut last_byte).await.map_err(report_error)? == 1 {
                self.notify_kernel(move |notifier, number| drop(notifier.store(number, size - 1, &last_byte))).await;
                // The kernel would send only one request for this partly filled page, and rule 1 may need two.
                let range = size - 1..size;
                self.invalidate_ranges(&event, vec![range]).await;
            }
        }
        Ok(())
    }

    /// Precedes the reply to a write of `range`, which ends at `kernel_end` for the kernel. They differ for an append.
    pub(crate) async fn announce_write(&self, range: Range<u64>, kernel_end: u64, has_reader: bool) {
        let _guard = self.announcement.lock().await;
        // A truncation excludes writes until the kernel has applied it.
        self.confirm_truncation();
        let event = self.begin_event(|state| state.get_invalidation_size().max(kernel_end)).await;
        let size = self.state.lock().announced_size.max(kernel_end);
        if has_reader {
            let ranges = [self.state.lock().find_unsafe_ranges(size), vec![range]].concat();
            self.invalidate_ranges(&event, ranges).await;
        }
        self.state.lock().announced_size = size;
    }

    /// Runs `truncation`, which the reply must follow directly. Until then the kernel ignores every other size.
    pub(crate) async fn run_truncation<T>(
        &self,
        size: u64,
        truncation: impl Future<Output = Result<T>>,
        has_reader: impl Fn() -> bool,
    ) -> Result<T> {
        // The kernel has ignored sizes since it sent the request, so this event cannot wait for a limit.
        let _pending_event = {
            let state = &mut *self.state.lock();
            state.active_events.push(state.size_max);
            SizeEvent { state: &self.state, size: state.size_max }
        };
        let _guard = self.announcement.lock().await;
        let event = self.begin_event(|state| state.get_invalidation_size().max(size)).await;
        let output = truncation.await?;
        self.state.lock().truncated_size_max = Some(size);
        if has_reader() {
            let ranges = self.state.lock().find_unsafe_ranges(size);
            self.invalidate_ranges(&event, ranges).await;
        } else {
            self.confirm_truncation();
        }
        self.state.lock().replace_size(size);
        Ok(output)
    }

    fn confirm_truncation(&self) {
        let mut state = self.state.lock();
        state.size_max = state.truncated_size_max.take().unwrap_or(state.size_max);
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
        if !ranges.is_empty() {
            self.invalidate_ranges(&self.begin_event(State::get_invalidation_size).await, ranges).await;
        }
    }

    pub(crate) async fn invalidate_pages(&self) {
        let range = 0..FILE_BYTES_MAX;
        self.invalidate_ranges(&self.begin_event(State::get_invalidation_size).await, vec![range]).await;
    }

    async fn invalidate_ranges(&self, _: &SizeEvent<'_>, ranges: Vec<Range<u64>>) {
        if ranges.is_empty() {
            return;
        }
        let is_covered =
            |start: &mut u64| ranges.iter().any(|range| range.start <= *start && range.end == FILE_BYTES_MAX);
        self.state.lock().padding_start.take_if(is_covered);
        self.notify_kernel(move |notifier, number| {
            for range in ranges {
                // This fails only if the kernel has dropped the inode, and its pages with it.
                let _ = notifier.inval_inode(number, range.start as i64, (range.end - range.start) as i64);
            }
        })
        .await;
    }

    /// Waits until the event limit admits the result of `compute_size`.
    async fn begin_event(&self, mut compute_size: impl FnMut(&State) -> u64) -> SizeEvent<'_> {
        loop {
            let end_time = {
                let mut state = self.state.lock();
                let (limit, size) = (state.get_event_limit(), compute_size(&state));
                match limit {
                    Some((end_time, size_limit)) if size > size_limit => end_time,
                    _ => {
                        state.size_max = state.size_max.max(size);
                        state.truncated_size_max = state.truncated_size_max.map(|size_max| size_max.max(size));
                        state.active_events.push(size);
                        return SizeEvent { state: &self.state, size };
                    }
                }
            };
            tokio::time::sleep_until(end_time.into()).await;
        }
    }

    /// A notification blocks its thread while one of its pages is being read.
    async fn notify_kernel(&self, notify: impl FnOnce(Notifier, INodeNo) + Send + 'static) {
        let (notifier, number) = (self.notifier.clone(), self.number);
        let _ = tokio::task::spawn_blocking(move || notify(notifier, number)).await;
    }
}
