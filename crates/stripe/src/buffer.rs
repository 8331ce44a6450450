//! A bounded, process-wide pool of buffers for parity, decoded blocks and copies of application data.
//!
//! The allocator returns large freed blocks to the kernel, which then faults in and zeroes every page again. A reused
//! buffer costs neither.

use std::collections::BTreeMap;

use bytes::Bytes;
use parking_lot::Mutex;

/// Smaller buffers come from the allocator.
const POOLED_BYTES_MIN: usize = 8 << 10;
/// Upper bound of the total length of the free buffers.
const FREE_BYTES_MAX: usize = 256 << 20;
/// Lengths are rounded up to one of this many size classes per doubling. Parity is often just above a power of two.
const CLASSES_PER_DOUBLING: usize = 4;

struct Pool {
    /// The free buffers by length. No list is empty.
    classes: BTreeMap<usize, Vec<Vec<u8>>>,
    free_bytes: usize,
}

impl Pool {
    const EMPTY: Self = Self { classes: BTreeMap::new(), free_bytes: 0 };

    fn take_buffer(&mut self, length: usize) -> Option<Vec<u8>> {
        let buffers = self.classes.get_mut(&length)?;
        let buffer = buffers.pop();
        if buffers.is_empty() {
            self.classes.remove(&length);
        }
        self.free_bytes -= length;
        buffer
    }

    /// Adds `buffer`. A full pool evicts from its fullest class, so that an earlier workload's sizes cannot fill it.
    fn insert_buffer(&mut self, buffer: Vec<u8>) {
        self.free_bytes += buffer.len();
        self.classes.entry(buffer.len()).or_default().push(buffer);
        while self.free_bytes > FREE_BYTES_MAX
            && let Some((&length, _)) = self.classes.iter().max_by_key(|(length, buffers)| *length * buffers.len())
        {
            self.take_buffer(length);
        }
    }
}

/// Accessed only with `try_lock`: nobody waits, and a child process survives a `fork` that happened while it was held.
static POOL: Mutex<Pool> = Mutex::new(Pool::EMPTY);

/// Frees the pooled buffers. For a long-lived process that has become idle.
pub fn release_buffers() {
    let pool = POOL.try_lock().map(|mut pool| std::mem::replace(&mut *pool, Pool::EMPTY));
    drop(pool);
}

/// A buffer with arbitrary initial contents. The caller overwrites every byte that it publishes.
pub struct Buffer(Vec<u8>);

impl Buffer {
    /// Returns a buffer of at least `length` bytes.
    pub fn allocate(length: usize) -> Self {
        if length < POOLED_BYTES_MIN {
            return Self(vec![0; length]);
        }
        let length = length.next_multiple_of((1 << length.ilog2()) / CLASSES_PER_DOUBLING);
        let reused = POOL.try_lock().and_then(|mut pool| pool.take_buffer(length));
        Self(reused.unwrap_or_else(|| vec![0; length]))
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
        if self.0.len() >= POOLED_BYTES_MIN
            && let Some(mut pool) = POOL.try_lock()
        {
            pool.insert_buffer(std::mem::take(&mut self.0));
        }
    }
}
