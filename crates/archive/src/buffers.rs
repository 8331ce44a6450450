//! Reuses the buffers of large records. The allocator would return each to the kernel, at a page fault per 4 KiB.

use std::sync::{Arc, Mutex};

use bytes::Bytes;

/// The allocator reuses smaller blocks well. Larger ones have a multiple of this size.
const CAPACITY_STEP_BYTES: usize = 128 << 10;
const FREE_BYTES_MAX: usize = 64 << 20;

/// The free buffers of one transfer.
#[derive(Clone, Default)]
pub(crate) struct BufferPool {
    buffers: Arc<Mutex<Vec<Vec<u8>>>>,
    free_bytes_max: usize,
}

struct SharedBuffer(Vec<u8>, BufferPool);

impl BufferPool {
    pub(crate) fn new(free_bytes_max: usize) -> Self {
        Self { buffers: Arc::default(), free_bytes_max: free_bytes_max.min(FREE_BYTES_MAX) }
    }

    /// Returns an empty buffer with a capacity of at least `byte_count`.
    pub(crate) fn take_buffer(&self, byte_count: usize) -> Vec<u8> {
        if byte_count < CAPACITY_STEP_BYTES {
            return Vec::with_capacity(byte_count);
        }
        let capacity = byte_count.next_multiple_of(CAPACITY_STEP_BYTES);
        let mut buffers = self.buffers.lock().expect("no holder panics");
        match buffers.iter().rposition(|buffer| (capacity..=capacity + capacity / 4).contains(&buffer.capacity())) {
            Some(index) => buffers.remove(index),
            None => Vec::with_capacity(capacity),
        }
    }

    /// The buffer returns to the pool with the last reference to the result.
    pub(crate) fn share_buffer(&self, buffer: Vec<u8>) -> Bytes {
        if buffer.len() < CAPACITY_STEP_BYTES {
            buffer.into()
        } else {
            Bytes::from_owner(SharedBuffer(buffer, self.clone()))
        }
    }
}

impl AsRef<[u8]> for SharedBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for SharedBuffer {
    fn drop(&mut self) {
        self.0.clear();
        let mut buffers = self.1.buffers.lock().expect("no holder panics");
        buffers.push(std::mem::take(&mut self.0));
        while buffers.iter().map(Vec::capacity).sum::<usize>() > self.1.free_bytes_max {
            buffers.remove(0);
        }
    }
}
