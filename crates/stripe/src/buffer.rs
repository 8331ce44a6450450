//! A bounded, process-wide pool of buffers for parity and decoded blocks.
//!
//! The allocator returns large freed blocks to the kernel, which then faults in and zeroes every page again. A reused
//! buffer costs neither.

use bytes::Bytes;
use parking_lot::Mutex;

/// Smaller buffers come from the allocator.
const POOLED_BYTES_MIN: usize = 8 << 10;
/// Upper bound of the total length of the free buffers.
const FREE_BYTES_MAX: usize = 64 << 20;
const CLASS_COUNT: usize = usize::BITS as usize;

struct Pool {
    /// Class `n` holds free buffers of `2^n` bytes.
    classes: [Vec<Vec<u8>>; CLASS_COUNT],
    free_bytes: usize,
}

impl Pool {
    const EMPTY: Self = Self { classes: [const { Vec::new() }; CLASS_COUNT], free_bytes: 0 };
}

/// Accessed only with `try_lock`: nobody waits, and a child process survives a `fork` that happened while it was held.
static POOL: Mutex<Pool> = Mutex::new(Pool::EMPTY);

/// Frees the pooled buffers. For a long-lived process that has become idle.
pub fn release_buffers() {
    let pool = POOL.try_lock().map(|mut pool| std::mem::replace(&mut *pool, Pool::EMPTY));
    drop(pool);
}

/// A buffer with arbitrary initial contents. The caller overwrites every byte that it publishes.
pub(crate) struct Buffer(Vec<u8>);

impl Buffer {
    /// Returns a buffer of at least `length` bytes.
    pub(crate) fn allocate(length: usize) -> Self {
        if length < POOLED_BYTES_MIN {
            return Self(vec![0; length]);
        }
        let length = length.next_power_of_two();
        let reused = POOL.try_lock().and_then(|mut pool| {
            let bytes = pool.classes[length.ilog2() as usize].pop()?;
            pool.free_bytes -= length;
            Some(bytes)
        });
        Self(reused.unwrap_or_else(|| vec![0; length]))
    }

    /// Returns the buffer as `Bytes`. It goes back to the pool when the last slice is dropped.
    pub(crate) fn freeze(self) -> Bytes {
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
        let length = self.0.len();
        if length >= POOLED_BYTES_MIN
            && let Some(mut pool) = POOL.try_lock()
            && pool.free_bytes + length <= FREE_BYTES_MAX
        {
            pool.free_bytes += length;
            pool.classes[length.ilog2() as usize].push(std::mem::take(&mut self.0));
        }
    }
}
