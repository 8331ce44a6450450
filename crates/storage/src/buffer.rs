//! Aligned buffers for direct I/O, backed by transparent huge pages.
//!
//! A huge page is physically contiguous, so the device transfers it as one DMA segment instead of 512. Buffers come
//! straight from `mmap`: they cost nothing until they are touched, and dropping one returns its memory to the kernel.

use std::alloc::{Layout, handle_alloc_error};
use std::collections::VecDeque;
use std::ops::{Deref, DerefMut, Range};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{ptr, slice};

use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous, munmap};

use crate::format::{BLOCK_BYTES, align_up};

/// Size of a huge page, and of every pooled buffer.
pub const HUGE_PAGE_BYTES: usize = 2 << 20;
/// How long an unused buffer stays mapped.
pub const BUFFER_RETENTION: Duration = Duration::from_secs(5);
/// Buffers hold about this much time of traffic.
pub const DEMAND_WINDOW: Duration = Duration::from_millis(200);

/// Block-aligned zeros, for writes that need no buffer of their own.
pub static ZEROS: Zeros = Zeros([0; _]);

#[repr(align(4096))]
pub struct Zeros(pub [u8; 8 * BLOCK_BYTES]);

/// A zero-initialized, block-aligned memory mapping.
pub struct IoBuffer {
    mapping: *mut u8,
    mapping_bytes: usize,
    start: *mut u8,
    length: usize,
}

// SAFETY: the buffer owns its mapping, and no other value refers to it.
unsafe impl Send for IoBuffer {}
// SAFETY: a shared reference only reads, unless its holder uses `get_pointer` in unsafe code of its own.
unsafe impl Sync for IoBuffer {}

impl IoBuffer {
    /// Maps `bytes`, rounded up to whole blocks. At least [`HUGE_PAGE_BYTES`] get huge pages if the kernel has any.
    pub fn new(bytes: usize) -> Self {
        let length = align_up(bytes.max(1));
        let alignment = if length >= HUGE_PAGE_BYTES { HUGE_PAGE_BYTES } else { BLOCK_BYTES };
        let mapping_bytes = length + alignment - BLOCK_BYTES;
        let protection = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the kernel chooses the address, so no existing mapping is replaced.
        let Ok(mapping) = (unsafe { mmap_anonymous(ptr::null_mut(), mapping_bytes, protection, MapFlags::PRIVATE) })
        else {
            handle_alloc_error(Layout::from_size_align(length, alignment).expect("alignment is a power of two"));
        };
        let mapping = mapping.cast::<u8>();
        let start = mapping.map_addr(|address| address.next_multiple_of(alignment));
        if alignment == HUGE_PAGE_BYTES {
            // SAFETY: the range is inside the new mapping. A refusal only costs speed.
            let _ = unsafe { madvise(start.cast(), length, Advice::LinuxHugepage) };
        }
        Self { mapping, mapping_bytes, start, length }
    }

    /// Returns a buffer with `bytes`, padded with zeros to whole blocks.
    pub fn copy_from(bytes: &[u8]) -> Self {
        let mut buffer = Self::new(bytes.len());
        buffer[..bytes.len()].copy_from_slice(bytes);
        buffer
    }

    /// Returns the first byte's address, for a caller that lets the kernel fill parts of the buffer concurrently.
    pub fn get_pointer(&self) -> *mut u8 {
        self.start
    }
}

impl Deref for IoBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        // SAFETY: the range is mapped and initialized for the lifetime of `self`.
        unsafe { slice::from_raw_parts(self.start, self.length) }
    }
}

impl DerefMut for IoBuffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        // SAFETY: as in `deref`, and `self` is borrowed exclusively.
        unsafe { slice::from_raw_parts_mut(self.start, self.length) }
    }
}

impl Drop for IoBuffer {
    fn drop(&mut self) {
        // SAFETY: this is the whole mapping that `new` created, and nothing borrows it any more.
        let _ = unsafe { munmap(self.mapping.cast(), self.mapping_bytes) };
    }
}

/// Exclusive access to a range of a buffer, so that one thread can fill a part while another writes the rest to disk.
pub struct BufferPart {
    buffer: Arc<IoBuffer>,
    range: Range<usize>,
}

impl BufferPart {
    pub fn new(buffer: IoBuffer) -> Self {
        Self { range: 0..buffer.len(), buffer: Arc::new(buffer) }
    }

    /// Keeps the first `length` bytes, and returns the rest.
    pub fn split_off(&mut self, length: usize) -> Self {
        assert!(length <= self.range.len(), "length={length} exceeds {:?}", self.range);
        let rest = self.range.start + length..self.range.end;
        self.range.end = rest.start;
        Self { buffer: Arc::clone(&self.buffer), range: rest }
    }

    /// Returns whether no other part of the buffer exists.
    pub fn is_last_part(&self) -> bool {
        Arc::strong_count(&self.buffer) == 1
    }

    /// Returns the whole buffer if this is its last part.
    pub fn into_buffer(self) -> Option<IoBuffer> {
        Arc::into_inner(self.buffer)
    }
}

impl Deref for BufferPart {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        // SAFETY: the range is inside the buffer, and the ranges of its parts are disjoint.
        unsafe { slice::from_raw_parts(self.buffer.start.add(self.range.start), self.range.len()) }
    }
}

impl DerefMut for BufferPart {
    fn deref_mut(&mut self) -> &mut [u8] {
        // SAFETY: as in `deref`, and `self` is borrowed exclusively.
        unsafe { slice::from_raw_parts_mut(self.buffer.start.add(self.range.start), self.range.len()) }
    }
}

/// Estimates how much buffer memory is useful, from the recent transfer rate.
///
/// The first touch of a huge page is expensive, in a virtual machine above all. A target that shares its disk with a
/// thousand others gains nothing from more than the minimum, while one that has a disk to itself needs many pages.
pub struct BufferDemand {
    /// The transferred bytes, decayed exponentially.
    recent_bytes: f64,
    updated_at: Instant,
}

impl BufferDemand {
    pub fn new() -> Self {
        Self { recent_bytes: 0.0, updated_at: Instant::now() }
    }

    /// Counts a transfer, and returns the useful buffer size.
    pub fn record_transfer(&mut self, bytes: usize) -> usize {
        let now = Instant::now();
        let decay = (-(now - self.updated_at).div_duration_f64(DEMAND_WINDOW)).exp();
        *self = Self { recent_bytes: self.recent_bytes * decay + bytes as f64, updated_at: now };
        self.recent_bytes as usize
    }
}

/// Unused huge-page buffers. Its users bound how many buffers exist.
#[derive(Default)]
pub struct BufferPool {
    /// With their expiry times, in ascending order.
    buffers: VecDeque<(Instant, IoBuffer)>,
}

impl BufferPool {
    /// Returns the most recently used buffer, so that surplus ones expire.
    pub fn take_buffer(&mut self) -> IoBuffer {
        self.buffers.pop_back().map_or_else(|| IoBuffer::new(HUGE_PAGE_BYTES), |(_, buffer)| buffer)
    }

    /// Keeps a buffer from [`Self::take_buffer`] for reuse.
    pub fn return_buffer(&mut self, buffer: IoBuffer) {
        self.buffers.push_back((Instant::now() + BUFFER_RETENTION, buffer));
    }

    /// Unmaps the expired buffers, and returns when the next one expires.
    pub fn release_expired(&mut self, now: Instant) -> Option<Instant> {
        while self.buffers.pop_front_if(|(expiry, _)| *expiry <= now).is_some() {}
        self.buffers.front().map(|&(expiry, _)| expiry)
    }
}
