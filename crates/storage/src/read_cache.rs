//! A target's read buffers, which are also its cache.
//!
//! The device fills consecutive ranges of huge pages, and an entry only points into one, so caching copies nothing. A
//! fragment's readers arrive within seconds, and each says how many bytes it consumes. A page is reused as soon as
//! its fragments are consumed, so the cache grows only while readers are still expected. `journal/holder-cache.md` has the
//! measurements.

use std::collections::VecDeque;
use std::slice;
use std::sync::Arc;
use std::time::{Duration, Instant};

use epochstore_protocol::Span;
use foldhash::HashMap;

use crate::buffer::{BUFFER_RETENTION, HUGE_PAGE_BYTES, IoBuffer};

/// Bounds of the *capacity*: the pages that are kept for their entries in any case.
const PAGE_COUNT_MAX: usize = 64;
const PAGE_COUNT_MIN: usize = 16;
/// Beyond its capacity, the cache grows by one page in this time, which bounds the processor time for first touches, and by
/// one for each fragment that it has evicted too early.
const GROWTH_INTERVAL: Duration = Duration::from_millis(60);
const GROWTH_BURST_DURATION: Duration = Duration::from_millis(250);
/// Bounds the time for a scan of the pages.
const GROWN_PAGE_COUNT_MAX: usize = 512;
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

/// A range of a page, which is not reused while a lease of it exists.
#[derive(Clone)]
pub struct BufferLease {
    buffer: Arc<IoBuffer>,
    page_id: u64,
    start: usize,
    length: usize,
}

impl BufferLease {
    /// Only the receiver of [`ReadCache::lease_range`] may write through it, and only before it shares the lease.
    pub fn get_pointer(&self) -> *mut u8 {
        self.buffer.get_pointer().wrapping_add(self.start)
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
    leased_bytes: usize,
    open_time: Instant,
    /// Includes those of all entries that point into this page.
    keys: Vec<CacheKey>,
}

impl CachePage {
    fn is_expired(&self, now: Instant, has_expected_readers: impl FnOnce() -> bool) -> bool {
        let age = now.saturating_duration_since(self.open_time);
        age >= EXPECTED_READER_TIMEOUT || age >= BUFFER_RETENTION && !has_expected_readers()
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

pub struct ReadCache {
    /// In ascending order of id. New leases come from the last.
    pages: VecDeque<CachePage>,
    next_page_id: u64,
    page_count_limit: usize,
    grown_page_count_limit: usize,
    next_growth_time: Instant,
    /// The consumed bytes of the fragments that were evicted while readers were expected.
    evicted_keys: HashMap<CacheKey, u32>,
    /// How many of those have been read again, and have not added a page yet.
    repeated_read_count: usize,
    entries: HashMap<CacheKey, Entry>,
    /// Whether readers decode, or have consumed more than a fragment has. The counts then do not tell when the last has come.
    do_readers_overlap: bool,
}

impl ReadCache {
    pub fn new() -> Self {
        Self {
            pages: VecDeque::new(),
            next_page_id: 0,
            page_count_limit: PAGE_COUNT_MIN,
            grown_page_count_limit: 0,
            next_growth_time: Instant::now(),
            evicted_keys: HashMap::default(),
            repeated_read_count: 0,
            entries: HashMap::default(),
            do_readers_overlap: false,
        }
    }

    /// Sets the size up to which the cache may grow beyond its capacity.
    pub fn set_memory_limit(&mut self, byte_count: usize) {
        self.grown_page_count_limit = (byte_count / HUGE_PAGE_BYTES).min(GROWN_PAGE_COUNT_MAX);
    }

    /// Sets how many bytes are kept for expected readers in any case, within fixed bounds.
    pub fn set_capacity(&mut self, byte_count: usize) {
        self.page_count_limit = (byte_count / HUGE_PAGE_BYTES).clamp(PAGE_COUNT_MIN, PAGE_COUNT_MAX);
    }

    /// Returns the length of the longest lease that needs no other page.
    pub fn get_unleased_bytes(&self) -> usize {
        self.pages.back().map_or(0, |page| HUGE_PAGE_BYTES - page.leased_bytes)
    }

    /// Returns whether a reply may keep a lease until it has been sent.
    pub fn may_retain_lease(&self) -> bool {
        self.pages.iter().filter(|page| page.is_busy()).count() < self.page_count_limit / BUSY_PAGE_DIVISOR
    }

    /// Returns a range that no other lease or entry covers. `length` is block-aligned and fits in a page.
    pub fn lease_range(&mut self, length: usize, now: Instant) -> BufferLease {
        assert!(length <= HUGE_PAGE_BYTES, "length={length} exceeds a page");
        if length > self.get_unleased_bytes()
            || self.pages.back().is_none_or(|page| page.open_time + BUFFER_RETENTION <= now)
        {
            self.open_page(now);
        }
        let page = self.pages.back_mut().expect("a page is open");
        page.leased_bytes += length;
        BufferLease { buffer: Arc::clone(&page.buffer), page_id: page.id, start: page.leased_bytes - length, length }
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
        let page = &self.pages[self.locate_page(entry.page_id)];
        if page.is_expired(now, || self.is_reader_expected(key, entry)) {
            self.entries.remove(&key);
            return None;
        } else if entry.span.intersect(span) != Some(span) {
            return None;
        }
        let (start, length) = (entry.page_offset + (span.start - entry.span.start) as usize, span.length as usize);
        let lease = BufferLease { buffer: Arc::clone(&page.buffer), page_id: page.id, start, length };
        self.record_consumption(key, consumed_bytes);
        Some(lease)
    }

    fn record_consumption(&mut self, key: CacheKey, consumed_bytes: u32) {
        let entry = self.entries.get_mut(&key).expect("the caller has found the entry");
        entry.consumed_bytes = entry.consumed_bytes.saturating_add(consumed_bytes);
        // The margin is for the table at the end of a stream, which each of its readers needs.
        self.do_readers_overlap |= consumed_bytes == 0 || entry.consumed_bytes > key.fragment.length + (16 << 10);
    }

    fn locate_page(&self, id: u64) -> usize {
        self.pages.binary_search_by_key(&id, |page| page.id).expect("a page outlives its leases and its entries")
    }

    fn is_reader_expected(&self, key: CacheKey, entry: &Entry) -> bool {
        // Nobody consumes the checksums and the padding.
        let payload_bytes = key.fragment.length.saturating_sub(key.fragment.length / 2048 + 32);
        entry.span == key.fragment && (self.do_readers_overlap || entry.consumed_bytes < payload_bytes)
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

    /// Appends an empty page. The page count exceeds its limit only by busy pages, which the callers bound.
    fn open_page(&mut self, now: Instant) {
        let mut buffer = None;
        while let Some(index) = self
            .pages
            .iter()
            .position(|page| !page.is_busy() && page.is_expired(now, || self.has_expected_readers(page)))
        {
            buffer = Some(self.remove_page(index));
            self.do_readers_overlap = false;
        }
        if buffer.is_none() {
            let index = self.pages.iter().position(|page| !page.is_busy() && !self.has_expected_readers(page));
            buffer = index.map(|index| self.remove_page(index));
        }
        if buffer.is_none() && !self.try_grow(now) {
            buffer = self.evict_page();
        }
        let buffer = Arc::new(buffer.unwrap_or_else(|| IoBuffer::new(HUGE_PAGE_BYTES)));
        self.pages.push_back(CachePage {
            id: self.next_page_id,
            buffer,
            leased_bytes: 0,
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
        self.do_readers_overlap = false;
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

    /// Returns the count of misses of a reader that follows the first by 100 of 1,000 pages.
    fn count_misses(cache: &mut ReadCache, page_interval: Duration) -> usize {
        let (start_time, mut miss_count) = (Instant::now(), 0);
        for index in 0..1000 {
            let (salt, now) = (u64::from(index), start_time + page_interval * index);
            insert_page(cache, salt, HALF_BYTES, now);
            if salt >= 100 && !consume_half(cache, salt - 100, now) {
                insert_page(cache, salt - 100, HALF_BYTES, now);
                miss_count += 1;
            }
        }
        miss_count
    }

    #[test]
    fn the_cache_grows_for_readers_that_are_seconds_apart_within_its_memory_limit() {
        for (page_count_limit, milliseconds, expected_miss_counts) in
            [(300, 100, 0..=0), (300, 1, 1..=200), (40, 100, 900..=900)]
        {
            let mut cache = ReadCache::new();
            cache.set_memory_limit(page_count_limit * HUGE_PAGE_BYTES);
            let miss_count = count_misses(&mut cache, Duration::from_millis(milliseconds));
            assert!(
                expected_miss_counts.contains(&miss_count),
                "miss_count={miss_count} at {milliseconds} ms per page"
            );
            assert!(cache.pages.len() <= page_count_limit);
        }
    }
}
