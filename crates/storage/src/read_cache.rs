//! A target's read buffers, which are also its cache.
//!
//! The device fills consecutive ranges of huge pages, and an entry only points into one, so caching copies nothing. A
//! fragment's readers arrive within seconds, and each says how many bytes it consumes. A range is reused as soon as
//! its fragments are consumed, so the cache grows only while readers are still expected. `journal/holder-cache.md` has the
//! measurements.

use std::collections::VecDeque;
use std::ops::Range;
use std::slice;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use epochstore_protocol::Span;
use foldhash::HashMap;

use crate::buffer::{BUFFER_RETENTION, HUGE_PAGE_BYTES, IoBuffer};
use crate::format::{align_down, align_up};

/// Bounds of the *capacity*: the pages that are kept for their entries in any case.
const PAGE_COUNT_MAX: usize = 64;
const PAGE_COUNT_MIN: usize = 16;
/// A fast device's capacity exceeds that bound, up to this fraction of the requested one. Otherwise its unsent replies
/// would exceed the busy pages, and the one reader thread would copy them.
const FAST_CAPACITY_DIVISOR: usize = 4;
/// For how many further fragments one overlapping read makes the cache expect others, and the bound of their sum.
const OVERLAP_FRAGMENT_COUNT: u32 = 16;
const OVERLAP_FRAGMENT_COUNT_MAX: u32 = 1024;
/// Beyond its capacity, the cache grows by one page in this time, which bounds the processor time for first touches, and by
/// one for each fragment that it has evicted too early.
const GROWTH_INTERVAL: Duration = Duration::from_millis(60);
const GROWTH_BURST_DURATION: Duration = Duration::from_millis(250);
/// Bounds the time of one search for an expired or consumed page. The next search continues behind them.
const SCANNED_PAGE_COUNT_MAX: usize = 256;
/// A page whose other fragments still have expected readers is reopened for a range of at least this size.
const REUSED_RANGE_BYTES_MIN: usize = 512 << 10;
/// How many of the oldest pages are searched for such a range.
const SEARCHED_PAGE_COUNT_MAX: usize = 32;
/// How long a fragment waits for its expected readers.
const EXPECTED_READER_TIMEOUT: Duration = Duration::from_secs(60);
const EVICTED_KEY_COUNT_MAX: usize = 16 << 10;
/// While this fraction of the capacity is in use, replies are copies, so that slow clients cannot hold many pages.
const BUSY_PAGE_DIVISOR: usize = 4;

/// Names a stored fragment for good: each use of a segment file has a new salt, and stored bytes never change.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct CacheKey {
    pub salt: u64,
    pub fragment: Span,
}

/// What the leases of one page share.
struct LeasedPage {
    buffer: Arc<IoBuffer>,
    /// See [`ReadCache::busy_page_counter`].
    _counter: Arc<()>,
}

/// A range of a page, which is not reused while a lease of it exists.
#[derive(Clone)]
pub struct BufferLease {
    page: Arc<LeasedPage>,
    page_id: u64,
    start: usize,
    length: usize,
}

impl BufferLease {
    /// Only the receiver of [`ReadCache::lease_range`] may write through it, and only before it shares the lease.
    pub fn get_pointer(&self) -> *mut u8 {
        self.page.buffer.get_pointer().wrapping_add(self.start)
    }

    pub fn slice_range(&self, offset: usize, length: usize) -> Self {
        assert!(offset + length <= self.length, "offset={offset} length={length} exceeds {} bytes", self.length);
        Self { start: self.start + offset, length, ..self.clone() }
    }
}

impl AsRef<[u8]> for BufferLease {
    fn as_ref(&self) -> &[u8] {
        // SAFETY: the range is inside the page, and nothing writes to it: see `get_pointer`.
        unsafe { slice::from_raw_parts(self.get_pointer(), self.length) }
    }
}

struct CachePage {
    id: u64,
    buffer: Arc<IoBuffer>,
    leased: Weak<LeasedPage>,
    /// No lease or entry covers it.
    unleased: Range<usize>,
    open_time: Instant,
    /// Includes those of all entries that point into this page.
    keys: Vec<CacheKey>,
}

impl CachePage {
    fn is_expired(&self, now: Instant, has_expected_readers: impl FnOnce() -> bool) -> bool {
        let age = now.saturating_duration_since(self.open_time);
        age >= EXPECTED_READER_TIMEOUT || age >= BUFFER_RETENTION && !has_expected_readers()
    }

    fn create_lease(&mut self, start: usize, length: usize, busy_page_counter: &Arc<()>) -> BufferLease {
        let page = self.leased.upgrade().unwrap_or_else(|| {
            let page =
                Arc::new(LeasedPage { buffer: Arc::clone(&self.buffer), _counter: Arc::clone(busy_page_counter) });
            self.leased = Arc::downgrade(&page);
            page
        });
        BufferLease { page, page_id: self.id, start, length }
    }

    fn is_busy(&self) -> bool {
        Arc::strong_count(&self.buffer) > 1
    }
}

struct Entry {
    page_id: u64,
    page_offset: usize,
    /// The cached part of the fragment, as offsets in its segment.
    span: Span,
    consumed_bytes: u32,
}

impl Entry {
    fn get_page_range(&self) -> Range<usize> {
        self.page_offset..self.page_offset + self.span.length as usize
    }
}

pub struct ReadCache {
    /// In ascending order of id. New leases come from the last.
    pages: VecDeque<CachePage>,
    next_page_id: u64,
    /// Has one further reference for each page with leases.
    busy_page_counter: Arc<()>,
    scan_offset: usize,
    page_count_limit: usize,
    /// The bound of `page_count_limit` that the memory limit sets.
    capacity_page_count_max: usize,
    grown_page_count_limit: usize,
    next_growth_time: Instant,
    /// The consumed bytes of the fragments that were evicted while readers were expected.
    evicted_keys: HashMap<CacheKey, u32>,
    /// How many of those have been read again, and have not added a page yet.
    repeated_read_count: usize,
    entries: HashMap<CacheKey, Entry>,
    /// Positive while readers decode, or consume more than a fragment has. The counts then do not tell when the last has
    /// come. Each new entry subtracts one, so that a few hedged reads do not make the cache fill up.
    overlap_fragment_count: u32,
}

impl ReadCache {
    pub fn new() -> Self {
        Self {
            pages: VecDeque::new(),
            next_page_id: 0,
            busy_page_counter: Arc::default(),
            scan_offset: 0,
            page_count_limit: PAGE_COUNT_MIN,
            capacity_page_count_max: usize::MAX,
            grown_page_count_limit: 0,
            next_growth_time: Instant::now(),
            evicted_keys: HashMap::default(),
            repeated_read_count: 0,
            entries: HashMap::default(),
            overlap_fragment_count: 0,
        }
    }

    /// Sets the size up to which the cache may grow. It also bounds the capacity, down to the pages that one busy page needs.
    pub fn set_memory_limit(&mut self, byte_count: usize) {
        self.grown_page_count_limit = byte_count / HUGE_PAGE_BYTES;
        self.capacity_page_count_max = self.grown_page_count_limit.max(BUSY_PAGE_DIVISOR);
        self.page_count_limit = self.page_count_limit.min(self.capacity_page_count_max);
    }

    /// Sets how many bytes are kept for expected readers in any case, within fixed bounds.
    pub fn set_capacity(&mut self, byte_count: usize) {
        let page_count = byte_count / HUGE_PAGE_BYTES;
        let fast_page_count = (page_count / FAST_CAPACITY_DIVISOR).min(self.grown_page_count_limit);
        let page_count = page_count.clamp(PAGE_COUNT_MIN, PAGE_COUNT_MAX).max(fast_page_count);
        self.page_count_limit = page_count.min(self.capacity_page_count_max);
    }

    /// Returns the length of the longest lease that needs no other page.
    pub fn get_unleased_bytes(&self) -> usize {
        self.pages.back().map_or(0, |page| page.unleased.len())
    }

    /// Returns whether a reply may keep a lease until it has been sent.
    pub fn may_retain_lease(&self) -> bool {
        Arc::strong_count(&self.busy_page_counter) - 1 < self.page_count_limit / BUSY_PAGE_DIVISOR
    }

    /// Returns a range that no other lease or entry covers. `length` is block-aligned and fits in a page.
    pub fn lease_range(&mut self, length: usize, now: Instant) -> BufferLease {
        assert!(length <= HUGE_PAGE_BYTES, "length={length} exceeds a page");
        if length > self.get_unleased_bytes()
            || self.pages.back().is_none_or(|page| page.open_time + BUFFER_RETENTION <= now)
        {
            self.open_page(length, now);
        }
        let page = self.pages.back_mut().expect("a page is open");
        page.unleased.start += length;
        page.create_lease(page.unleased.start - length, length, &self.busy_page_counter)
    }

    /// Records that `lease` has the bytes of `span`, unless as many bytes of the fragment are cached already.
    pub fn insert_entry(&mut self, key: CacheKey, span: Span, lease: &BufferLease, consumed_bytes: u32) {
        let evicted_consumed_bytes = self.evicted_keys.remove(&key);
        self.repeated_read_count += usize::from(evicted_consumed_bytes.is_some());
        let old = self.entries.get(&key);
        if old.is_none_or(|old| old.span.length < span.length) {
            let consumed_bytes = old.map(|old| old.consumed_bytes).or(evicted_consumed_bytes).unwrap_or(0);
            self.entries.insert(key, Entry { page_id: lease.page_id, page_offset: lease.start, span, consumed_bytes });
            let index = self.locate_page(lease.page_id);
            self.pages[index].keys.push(key);
            self.overlap_fragment_count = self.overlap_fragment_count.saturating_sub(1);
        }
        self.record_consumption(key, consumed_bytes);
    }

    /// Returns whether any part of the fragment is cached.
    pub fn contains_entry(&self, key: CacheKey) -> bool {
        self.entries.contains_key(&key)
    }

    /// Returns the bytes of `span` if all are cached.
    pub fn look_up_span(
        &mut self,
        key: CacheKey,
        span: Span,
        consumed_bytes: u32,
        now: Instant,
    ) -> Option<BufferLease> {
        let entry = self.entries.get(&key)?;
        let index = self.locate_page(entry.page_id);
        if self.pages[index].is_expired(now, || self.is_reader_expected(key, entry)) {
            self.entries.remove(&key);
            return None;
        } else if entry.span.intersect(span) != Some(span) {
            return None;
        }
        let (start, length) = (entry.page_offset + (span.start - entry.span.start) as usize, span.length as usize);
        let lease = self.pages[index].create_lease(start, length, &self.busy_page_counter);
        self.record_consumption(key, consumed_bytes);
        Some(lease)
    }

    fn record_consumption(&mut self, key: CacheKey, consumed_bytes: u32) {
        let entry = self.entries.get_mut(&key).expect("the caller has found the entry");
        // The margin is for the table at the end of a stream, which each of its readers needs.
        let consumed_bytes_max = key.fragment.length + (16 << 10);
        let was_exceeded = entry.consumed_bytes > consumed_bytes_max;
        entry.consumed_bytes = entry.consumed_bytes.saturating_add(consumed_bytes);
        // A fragment counts once, because all ranks read the manifest, whatever else they share.
        if consumed_bytes == 0 || entry.consumed_bytes > consumed_bytes_max && !was_exceeded {
            self.overlap_fragment_count =
                OVERLAP_FRAGMENT_COUNT_MAX.min(self.overlap_fragment_count + OVERLAP_FRAGMENT_COUNT);
        }
    }

    fn locate_page(&self, id: u64) -> usize {
        self.pages.binary_search_by_key(&id, |page| page.id).expect("a page outlives its leases and its entries")
    }

    fn is_reader_expected(&self, key: CacheKey, entry: &Entry) -> bool {
        // Nobody consumes the checksums and the padding.
        let payload_bytes = key.fragment.length.saturating_sub(key.fragment.length / 2048 + 32);
        entry.span == key.fragment && (self.overlap_fragment_count > 0 || entry.consumed_bytes < payload_bytes)
    }

    fn iter_expected_keys(&self, page: &CachePage) -> impl Iterator<Item = CacheKey> {
        let is_expected = |key: &CacheKey| {
            self.entries.get(key).is_some_and(|entry| entry.page_id == page.id && self.is_reader_expected(*key, entry))
        };
        page.keys.iter().copied().filter(is_expected)
    }

    fn has_expected_readers(&self, page: &CachePage) -> bool {
        self.iter_expected_keys(page).next().is_some()
    }

    /// Returns whether a page may be added instead of evicting one, and accounts for it.
    fn try_grow(&mut self, now: Instant) -> bool {
        if self.pages.len() < self.page_count_limit {
            return true;
        } else if self.pages.len() >= self.grown_page_count_limit {
            return false;
        }
        if self.next_growth_time <= now + GROWTH_BURST_DURATION {
            self.next_growth_time = self.next_growth_time.max(now) + GROWTH_INTERVAL;
            return true;
        }
        self.repeated_read_count.checked_sub(1).inspect(|&count| self.repeated_read_count = count).is_some()
    }

    /// Removes the oldest page that is not busy.
    fn evict_page(&mut self) -> Option<IoBuffer> {
        let index = self.pages.iter().position(|page| !page.is_busy())?;
        if self.evicted_keys.len() >= EVICTED_KEY_COUNT_MAX {
            self.evicted_keys.clear();
        }
        let keys = self.iter_expected_keys(&self.pages[index]);
        let evicted = Vec::from_iter(keys.map(|key| (key, self.entries[&key].consumed_bytes)));
        self.evicted_keys.extend(evicted);
        Some(self.remove_page(index))
    }

    /// Returns the longest range of `page` that has no fragment with expected readers.
    fn find_consumed_range(&self, page: &CachePage) -> Range<usize> {
        let mut ranges = Vec::from_iter(self.iter_expected_keys(page).map(|key| self.entries[&key].get_page_range()));
        ranges.extend([0..0, HUGE_PAGE_BYTES..HUGE_PAGE_BYTES]);
        ranges.sort_unstable_by_key(|range| (range.start, range.end));
        let gaps = ranges.windows(2).map(|pair| align_up(pair[0].end)..align_down(pair[1].start));
        gaps.max_by_key(Range::len).unwrap_or_default()
    }

    /// Makes the page with the longest consumed range the last one, and returns false unless that has `length` bytes.
    fn try_reopen_page(&mut self, length: usize, now: Instant) -> bool {
        let pages = self.pages.iter().enumerate().filter(|(_, page)| !page.is_busy()).take(SEARCHED_PAGE_COUNT_MAX);
        let longest =
            pages.map(|(index, page)| (index, self.find_consumed_range(page))).max_by_key(|(_, range)| range.len());
        let Some((index, unleased)) = longest.filter(|(_, range)| range.len() >= length.max(REUSED_RANGE_BYTES_MIN))
        else {
            return false;
        };
        let mut page = self.pages.remove(index).expect("the index is that of a page");
        // The page has no lease, so only these entries have its id, or can give access to the range.
        page.keys.retain(|key| {
            let Some(entry) = self.entries.get_mut(key).filter(|entry| entry.page_id == page.id) else { return false };
            entry.page_id = self.next_page_id;
            let range = entry.get_page_range();
            let is_kept = range.end <= unleased.start || unleased.end <= range.start;
            if !is_kept {
                self.entries.remove(key);
            }
            is_kept
        });
        self.pages.push_back(CachePage { id: self.next_page_id, unleased, open_time: now, ..page });
        self.next_page_id += 1;
        true
    }

    /// Returns the index of a page without leases that `is_selected` accepts. A large cache is searched only in part.
    fn find_idle_page(&self, is_selected: impl Fn(&CachePage) -> bool) -> Option<usize> {
        let page_count = self.pages.len();
        let offset = if page_count > SCANNED_PAGE_COUNT_MAX { self.scan_offset } else { 0 };
        let mut indexes = (0..page_count.min(SCANNED_PAGE_COUNT_MAX)).map(|index| (offset + index) % page_count);
        indexes.find(|&index| !self.pages[index].is_busy() && is_selected(&self.pages[index]))
    }

    /// Appends a page with `length` unleased bytes. The page count exceeds its limit only by busy pages, which the callers
    /// bound.
    fn open_page(&mut self, length: usize, now: Instant) {
        let mut buffer = None;
        while let Some(index) = self.find_idle_page(|page| page.is_expired(now, || self.has_expected_readers(page))) {
            buffer = Some(self.remove_page(index));
            self.overlap_fragment_count = 0;
        }
        if buffer.is_none() {
            let index = self.find_idle_page(|page| !self.has_expected_readers(page));
            self.scan_offset = index.unwrap_or(self.scan_offset + SCANNED_PAGE_COUNT_MAX) % self.pages.len().max(1);
            buffer = index.map(|index| self.remove_page(index));
        }
        if buffer.is_none() && self.try_reopen_page(length, now) {
            return;
        }
        if buffer.is_none() && !self.try_grow(now) {
            buffer = self.evict_page();
        }
        let buffer = Arc::new(buffer.unwrap_or_else(|| IoBuffer::new(HUGE_PAGE_BYTES)));
        self.pages.push_back(CachePage {
            id: self.next_page_id,
            buffer,
            leased: Weak::new(),
            unleased: 0..HUGE_PAGE_BYTES,
            open_time: now,
            keys: Vec::new(),
        });
        self.next_page_id += 1;
    }

    /// Unmaps the pages that are not busy, and returns whether any remain.
    pub fn release_pages(&mut self) -> bool {
        while let Some(index) = self.pages.iter().position(|page| !page.is_busy()) {
            self.remove_page(index);
        }
        self.entries.shrink_to_fit();
        (self.evicted_keys, self.repeated_read_count) = Default::default();
        self.overlap_fragment_count = 0;
        !self.pages.is_empty()
    }

    fn remove_page(&mut self, index: usize) -> IoBuffer {
        let page = self.pages.remove(index).expect("the index is that of a page");
        for key in page.keys {
            if self.entries.get(&key).is_some_and(|entry| entry.page_id == page.id) {
                self.entries.remove(&key);
            }
        }
        Arc::into_inner(page.buffer).expect("a page without leases gets new ones only from the cache")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SPAN: Span = Span { start: 4096, length: HUGE_PAGE_BYTES as u32 };
    const HALF_BYTES: u32 = SPAN.length / 2;

    /// Caches a fragment that fills a page.
    fn insert_page(cache: &mut ReadCache, salt: u64, consumed_bytes: u32, now: Instant) -> BufferLease {
        let lease = cache.lease_range(HUGE_PAGE_BYTES, now);
        cache.insert_entry(CacheKey { salt, fragment: SPAN }, SPAN, &lease, consumed_bytes);
        lease
    }

    fn consume_half(cache: &mut ReadCache, salt: u64, now: Instant) -> bool {
        cache.look_up_span(CacheKey { salt, fragment: SPAN }, SPAN, HALF_BYTES, now).is_some()
    }

    #[test]
    fn consumed_pages_are_reused_first_unless_readers_overlap() {
        let (mut cache, now) = (ReadCache::new(), Instant::now());
        insert_page(&mut cache, 0, HALF_BYTES, now);
        for salt in 1..20 {
            insert_page(&mut cache, salt, HALF_BYTES, now);
            assert!(consume_half(&mut cache, salt, now));
        }
        assert_eq!(cache.pages.len(), 2);
        assert!(consume_half(&mut cache, 0, now) && consume_half(&mut cache, 0, now));
        insert_page(&mut cache, 20, SPAN.length, now);
        assert!(consume_half(&mut cache, 0, now) && consume_half(&mut cache, 19, now));
    }

    #[test]
    fn one_fragment_that_all_ranks_read_does_not_fill_the_cache() {
        let (mut cache, now) = (ReadCache::new(), Instant::now());
        cache.set_capacity(PAGE_COUNT_MAX * HUGE_PAGE_BYTES);
        insert_page(&mut cache, 0, HALF_BYTES, now);
        (0..1000).for_each(|_| assert!(consume_half(&mut cache, 0, now)));
        (1..100).for_each(|salt| drop(insert_page(&mut cache, salt, SPAN.length, now)));
        assert!(cache.pages.len() <= OVERLAP_FRAGMENT_COUNT as usize + 1);
    }

    #[test]
    fn pages_are_bounded_and_expire_but_are_never_reused_under_a_lease() {
        let (mut cache, now) = (ReadCache::new(), Instant::now());
        let lease = insert_page(&mut cache, 0, 0, now);
        for salt in 1..20 {
            assert_ne!(insert_page(&mut cache, salt, 0, now).get_pointer(), lease.get_pointer());
        }
        assert_eq!((cache.pages.len(), cache.entries.len()), (PAGE_COUNT_MIN, PAGE_COUNT_MIN));
        assert!(!consume_half(&mut cache, 1, now) && consume_half(&mut cache, 19, now));
        assert!(!consume_half(&mut cache, 19, now + EXPECTED_READER_TIMEOUT));
        insert_page(&mut cache, 20, 0, now + EXPECTED_READER_TIMEOUT);
        assert_eq!(cache.pages.len(), 2);
        assert!(cache.release_pages());
        drop(lease);
        assert!(!cache.release_pages() && cache.entries.is_empty());
    }

    #[test]
    fn consumed_ranges_are_reused_around_the_fragments_with_expected_readers() {
        let (mut cache, now) = (ReadCache::new(), Instant::now());
        let make_key =
            |salt: u64| CacheKey { salt, fragment: Span { start: 100, length: 200_000 + salt as u32 * 7919 % 60_000 } };
        // Every eighth fragment has a second reader, which comes 160 fragments later.
        for salt in 0..1000 {
            let key @ CacheKey { fragment, .. } = make_key(salt);
            let lease = cache.lease_range(align_up(fragment.get_end() as usize), now);
            // SAFETY: the lease is not shared yet.
            unsafe { lease.get_pointer().write_bytes(salt as u8, lease.length) };
            let consumed_bytes = if salt % 8 == 0 { 1000 } else { fragment.length };
            cache.insert_entry(key, fragment, &lease.slice_range(100, fragment.length as usize), consumed_bytes);
            if salt % 8 == 0
                && let Some(key) = salt.checked_sub(160).map(make_key)
            {
                let lease = cache.look_up_span(key, key.fragment, key.fragment.length - 1000, now).unwrap();
                assert!(lease.as_ref() == vec![key.salt as u8; lease.length], "fragment {} was overwritten", key.salt);
            }
        }
        assert!(cache.pages.len() <= 10, "page_count={} for 20 expected fragments", cache.pages.len());
    }

    /// Returns the count of misses of a reader that follows the first by `distance` of ten times as many pages.
    fn count_misses(cache: &mut ReadCache, distance: u64, page_interval: Duration) -> usize {
        let (start_time, mut miss_count) = (Instant::now(), 0);
        for index in 0..10 * distance as u32 {
            let (salt, now) = (u64::from(index), start_time + page_interval * index);
            insert_page(cache, salt, HALF_BYTES, now);
            if salt >= distance && !consume_half(cache, salt - distance, now) {
                insert_page(cache, salt - distance, HALF_BYTES, now);
                miss_count += 1;
            }
        }
        miss_count
    }

    #[test]
    fn the_memory_limit_bounds_the_capacity() {
        let (mut cache, now) = (ReadCache::new(), Instant::now());
        cache.set_memory_limit(6 * HUGE_PAGE_BYTES);
        cache.set_capacity(PAGE_COUNT_MAX * HUGE_PAGE_BYTES);
        (0..100).for_each(|salt| drop(insert_page(&mut cache, salt, HALF_BYTES, now)));
        assert_eq!(cache.pages.len(), 6);
    }

    #[test]
    fn the_cache_grows_for_readers_that_are_seconds_apart_within_its_memory_limit() {
        for (page_count_limit, distance, milliseconds, expected_miss_counts) in
            [(300, 100, 100, 0..=0), (300, 100, 1, 1..=200), (40, 100, 100, 900..=900), (3000, 1000, 1, 1..=2000)]
        {
            let mut cache = ReadCache::new();
            cache.set_memory_limit(page_count_limit * HUGE_PAGE_BYTES);
            let miss_count = count_misses(&mut cache, distance, Duration::from_millis(milliseconds));
            assert!(
                expected_miss_counts.contains(&miss_count),
                "miss_count={miss_count} at {milliseconds} ms per page"
            );
            assert!(cache.pages.len() <= page_count_limit);
        }
    }
}
