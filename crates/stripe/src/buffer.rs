//! A bounded, process-wide pool of buffers for parity, decoded blocks and copies of application data.
//!
//! The allocator returns large freed blocks to the kernel, which then faults in and zeroes every page again. A reused
//! buffer costs neither.

use std::collections::BTreeMap;
use std::ops::{Deref, DerefMut};
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use epochstore_protocol::{Threshold, define_threshold};
use memmap2::{Advice, MmapMut};
use parking_lot::Mutex;

/// Smaller buffers come from the allocator.
const POOLED_BYTES_MIN: usize = 8 << 10;
/// Upper bound of the total length of the free buffers.
const FREE_BYTES_MAX: usize = 256 << 20;
/// Lengths are rounded up to one of this many size classes per doubling. Parity is often just above a power of two.
const CLASSES_PER_DOUBLING: usize = 4;

/// Buffers from this size on are mapped, so that freeing one returns it to the kernel whatever the host's allocator does.
const MAPPED_BYTES_MIN: Threshold<usize> = define_threshold!(256 << 10, 8192..=16_384);

const PAGE_BYTES: usize = 4 << 10;
const HUGE_PAGE_BYTES: usize = 2 << 20;

/// The pages that a new buffer asks the kernel for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PageSize {
    /// Transparent huge pages, where they fit.
    Huge,
    /// Base pages.
    Small,
}

enum Memory {
    Heap(Vec<u8>),
    Mapped(MmapMut),
}

impl Memory {
    fn allocate(length: usize, page_size: PageSize) -> Self {
        let mapping = MAPPED_BYTES_MIN.is_reached_by(length).then(|| MmapMut::map_anon(length).ok()).flatten();
        let Some(mapping) = mapping else { return Self::Heap(vec![0; length]) };
        if length >= HUGE_PAGE_BYTES {
            // A refusal only costs speed.
            let _ = mapping.advise(if page_size == PageSize::Huge { Advice::HugePage } else { Advice::NoHugePage });
        }
        Self::Mapped(mapping)
    }
}

impl Deref for Memory {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match self {
            Self::Heap(bytes) => bytes,
            Self::Mapped(mapping) => mapping,
        }
    }
}

impl DerefMut for Memory {
    fn deref_mut(&mut self) -> &mut [u8] {
        match self {
            Self::Heap(bytes) => bytes,
            Self::Mapped(mapping) => mapping,
        }
    }
}

struct Pool {
    /// The free buffers by length. No list is empty.
    classes: BTreeMap<usize, Vec<Memory>>,
    free_bytes: usize,
}

impl Pool {
    const EMPTY: Self = Self { classes: BTreeMap::new(), free_bytes: 0 };

    fn take_buffer(&mut self, length: usize) -> Option<Memory> {
        let buffers = self.classes.get_mut(&length)?;
        let buffer = buffers.pop();
        if buffers.is_empty() {
            self.classes.remove(&length);
        }
        self.free_bytes -= length;
        buffer
    }

    /// Adds `buffer`. A full pool evicts from its fullest class, so that an earlier workload's sizes cannot fill it.
    fn insert_buffer(&mut self, buffer: Memory) {
        self.free_bytes += buffer.len();
        self.classes.entry(buffer.len()).or_default().push(buffer);
        self.evict_buffers();
    }

    fn evict_buffers(&mut self) {
        while self.free_bytes > FREE_BYTES_LIMIT.load(Ordering::Relaxed)
            && let Some((&length, _)) = self.classes.iter().max_by_key(|(length, buffers)| *length * buffers.len())
        {
            self.take_buffer(length);
        }
    }
}

/// Accessed only with `try_lock`: nobody waits, and a child process survives a `fork` that happened while it was held.
static POOL: Mutex<Pool> = Mutex::new(Pool::EMPTY);

/// A copy of `POOL`'s count, and its current limit.
static FREE_BYTES: AtomicUsize = AtomicUsize::new(0);
static FREE_BYTES_LIMIT: AtomicUsize = AtomicUsize::new(FREE_BYTES_MAX);

fn try_change_pool<T>(change: impl FnOnce(&mut Pool) -> T) -> Option<T> {
    let mut pool = POOL.try_lock()?;
    let result = change(&mut pool);
    FREE_BYTES.store(pool.free_bytes, Ordering::Relaxed);
    Some(result)
}

/// Returns the total length of the pooled buffers.
pub fn count_free_buffer_bytes() -> usize {
    FREE_BYTES.load(Ordering::Relaxed)
}

/// Keeps at most `byte_count` bytes of pooled buffers, until the next call.
pub fn limit_free_buffers(byte_count: usize) {
    let byte_count = byte_count.min(FREE_BYTES_MAX);
    // The test keeps the cache line shared between threads.
    if FREE_BYTES_LIMIT.load(Ordering::Relaxed) != byte_count {
        FREE_BYTES_LIMIT.store(byte_count, Ordering::Relaxed);
    }
    if count_free_buffer_bytes() > byte_count {
        try_change_pool(Pool::evict_buffers);
    }
}

/// Frees the pooled buffers. For a long-lived process that has become idle.
pub fn release_buffers() {
    let pool = try_change_pool(|pool| std::mem::replace(pool, Pool::EMPTY));
    drop(pool);
}

/// Returns the length of the pooled buffers that serve `length`, unless it is too small for the pool.
fn find_size_class(length: usize) -> Option<usize> {
    (length >= POOLED_BYTES_MIN).then(|| length.next_multiple_of((1 << length.ilog2()) / CLASSES_PER_DOUBLING))
}

/// A buffer with arbitrary initial contents. The caller overwrites every byte that it publishes.
pub struct Buffer(Memory);

impl Buffer {
    /// Returns a buffer of at least `length` bytes. The kernel zeroes only the new pages that the caller touches.
    pub fn allocate(length: usize) -> Self {
        let allocate_memory = || Memory::allocate(find_size_class(length).unwrap_or(length), PageSize::Huge);
        Self::try_reuse(length).unwrap_or_else(|| Self(allocate_memory()))
    }

    /// Like [`Self::allocate`], if the pool has such a buffer.
    pub fn try_reuse(length: usize) -> Option<Self> {
        let length = find_size_class(length)?;
        try_change_pool(|pool| pool.take_buffer(length))?.map(Self)
    }

    /// Like [`Self::allocate`], with memory that is not from the pool, and whose pages are all touched.
    pub fn allocate_new(length: usize, page_size: PageSize) -> Self {
        let mut memory = Memory::allocate(find_size_class(length).unwrap_or(length), page_size);
        if let Memory::Mapped(mapping) = &mut memory {
            // A fault locks only its own mapping. `MADV_POPULATE_WRITE` would lock the address space, and so stop every thread
            // that allocates, such as the one that sends the previous buffer.
            mapping.iter_mut().step_by(PAGE_BYTES).for_each(|byte| *byte = 0);
        }
        Self(memory)
    }

    /// Returns the buffer as `Bytes`. It goes back to the pool when the last slice is dropped.
    pub fn freeze(self) -> Bytes {
        Bytes::from_owner(self)
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl AsMut<[u8]> for Buffer {
    fn as_mut(&mut self) -> &mut [u8] {
        &mut self.0
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        if self.0.len() >= POOLED_BYTES_MIN {
            try_change_pool(|pool| pool.insert_buffer(std::mem::replace(&mut self.0, Memory::Heap(Vec::new()))));
        }
    }
}
