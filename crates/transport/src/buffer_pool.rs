//! Reuse of large buffers.
//!
//! The allocator returns large blocks to the kernel, so each new one costs a page fault per 4 KiB. The pool keeps freed
//! buffers by size class while there is traffic, and releases those that stay unused. An empty pool runs no timer.

use std::ops::{Deref, DerefMut};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use epochstore_protocol::{Threshold, define_threshold};
use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::runtime::Handle;

/// The allocator reuses smaller blocks well.
const POOLED_BUFFER_BYTES_MIN: Threshold<usize> = define_threshold!(16 << 10, 64..=4096);
const FREE_BYTES_MAX: usize = 128 << 20;
/// A buffer that nobody took during a whole interval is freed.
const TRIM_INTERVAL: Duration = Duration::from_secs(1);

static FREE_BYTES_LIMIT: AtomicUsize = AtomicUsize::new(FREE_BYTES_MAX);

/// Lets each connector and its siblings keep at most `byte_count` bytes of free buffers.
pub fn limit_free_buffers(byte_count: usize) {
    FREE_BYTES_LIMIT.store(byte_count.min(FREE_BYTES_MAX), Ordering::Relaxed);
}

pub(crate) struct BufferPool {
    runtime: Handle,
    state: Mutex<PoolState>,
}

#[derive(Default)]
struct PoolState {
    classes: HashMap<usize, SizeClass>,
    free_bytes: usize,
    is_trim_scheduled: bool,
}

#[derive(Default)]
struct SizeClass {
    /// A stack, so that the buffer most likely to be in the CPU cache is used first.
    buffers: Vec<Box<[u8]>>,
    /// The lowest length of `buffers` since the last trim.
    unused_count: usize,
}

/// A buffer with arbitrary contents. It returns to its pool when dropped.
#[derive(Default)]
pub(crate) struct Buffer {
    bytes: Box<[u8]>,
    pool: Option<Arc<BufferPool>>,
}

impl BufferPool {
    /// Must be called inside a tokio runtime.
    pub(crate) fn new() -> Arc<Self> {
        Arc::new(Self { runtime: Handle::current(), state: Mutex::default() })
    }

    /// Returns a buffer of at least `length` bytes, and at most a quarter more.
    pub(crate) fn take_buffer(self: &Arc<Self>, length: usize) -> Buffer {
        if !POOLED_BUFFER_BYTES_MIN.is_reached_by(length) {
            return Buffer::from(vec![0; length]);
        }
        let capacity = length.next_multiple_of(length.next_power_of_two() / 8);
        let recycled = self.state.lock().pop_buffer(capacity);
        Buffer { bytes: recycled.unwrap_or_else(|| vec![0; capacity].into()), pool: Some(self.clone()) }
    }

    /// Copies `source` into a buffer that returns to the pool when the last reference to it is dropped.
    pub(crate) fn copy_bytes(self: &Arc<Self>, source: &[u8]) -> Bytes {
        if !POOLED_BUFFER_BYTES_MIN.is_reached_by(source.len()) {
            return Bytes::copy_from_slice(source);
        }
        let mut buffer = self.take_buffer(source.len());
        buffer[..source.len()].copy_from_slice(source);
        let mut bytes = Bytes::from_owner(buffer);
        bytes.truncate(source.len());
        bytes
    }

    fn return_buffer(self: &Arc<Self>, bytes: Box<[u8]>) {
        let mut state = self.state.lock();
        if state.free_bytes + bytes.len() > FREE_BYTES_LIMIT.load(Ordering::Relaxed) {
            return;
        }
        state.free_bytes += bytes.len();
        state.classes.entry(bytes.len()).or_default().buffers.push(bytes);
        if !std::mem::replace(&mut state.is_trim_scheduled, true) {
            drop(state);
            self.runtime.spawn(trim_until_empty(Arc::downgrade(self)));
        }
    }
}

impl PoolState {
    fn pop_buffer(&mut self, capacity: usize) -> Option<Box<[u8]>> {
        let class = self.classes.get_mut(&capacity)?;
        let bytes = class.buffers.pop()?;
        class.unused_count = class.unused_count.min(class.buffers.len());
        self.free_bytes -= capacity;
        Some(bytes)
    }

    fn remove_unused_buffers(&mut self) -> Vec<Box<[u8]>> {
        let mut removed = Vec::new();
        for (capacity, class) in &mut self.classes {
            self.free_bytes -= capacity * class.unused_count;
            removed.extend(class.buffers.drain(..class.unused_count));
            class.unused_count = class.buffers.len();
        }
        removed
    }
}

async fn trim_until_empty(pool: Weak<BufferPool>) {
    loop {
        tokio::time::sleep(TRIM_INTERVAL).await;
        let Some(pool) = pool.upgrade() else { return };
        let mut state = pool.state.lock();
        let removed = state.remove_unused_buffers();
        let is_empty = state.free_bytes == 0;
        state.is_trim_scheduled = !is_empty;
        // Freeing large buffers is slow, so it happens outside the lock.
        drop(state);
        removed.into_iter().for_each(|mut bytes| release_pages(&mut bytes));
        if is_empty {
            return;
        }
    }
}

/// Returns the whole pages of `bytes` to the kernel. The allocator, whose settings belong to the host program, would keep
/// them resident after they are freed.
fn release_pages(bytes: &mut [u8]) {
    let page_bytes = rustix::param::page_size();
    let offset = bytes.as_ptr().align_offset(page_bytes).min(bytes.len());
    let aligned = &mut bytes[offset..];
    // SAFETY: the pages lie inside `bytes`, and the call only zeroes them. A refusal leaves them resident.
    unsafe { libc::madvise(aligned.as_mut_ptr().cast(), aligned.len() / page_bytes * page_bytes, libc::MADV_DONTNEED) };
}

impl From<Vec<u8>> for Buffer {
    fn from(bytes: Vec<u8>) -> Self {
        Self { bytes: bytes.into(), pool: None }
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.bytes
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        if let Some(pool) = self.pool.take() {
            pool.return_buffer(std::mem::take(&mut self.bytes));
        }
    }
}
