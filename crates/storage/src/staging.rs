//! Fragments that wait for a group commit, packed without padding in the buffers from which the device reads them.

use std::collections::VecDeque;
use std::ops::Range;

use epochstore_protocol::{CopyId, Result, StripeScope};

use crate::buffer::{BufferPool, HUGE_PAGE_BYTES, IoBuffer};

/// The memory of a staged fragment apart from its bytes, which bounds the count of tiny fragments.
const FRAGMENT_OVERHEAD_BYTES: usize = 256;

/// The staging budget of a target with little traffic. It admits the largest fragment, and needs two or three pages.
pub const STAGING_BYTES_MIN: usize = HUGE_PAGE_BYTES;

/// Receives the outcome of storing a fragment.
pub type FragmentCallback = Box<dyn FnOnce(Result<()>) + Send>;

/// Returns the share of the staging budget that a fragment of `length` bytes takes.
pub fn get_staging_cost(length: usize) -> usize {
    length + FRAGMENT_OVERHEAD_BYTES
}

/// A fragment without its bytes.
pub struct FragmentWrite {
    pub scope: StripeScope,
    pub copy: CopyId,
    pub checksum: u32,
    pub on_durable: FragmentCallback,
}

/// A huge page of adjacent fragments.
pub struct StagingBuffer {
    pub buffer: IoBuffer,
    /// The unwritten fragments and their ranges in `buffer`, in ascending order.
    pub fragments: VecDeque<(FragmentWrite, Range<usize>)>,
}

impl StagingBuffer {
    /// Returns the range that the first `count` fragments cover. `count` is at least 1.
    pub fn get_range(&self, count: usize) -> Range<usize> {
        self.fragments[0].1.start..self.fragments[count - 1].1.end
    }

    fn get_end(&self) -> usize {
        self.fragments.back().map_or(0, |(_, range)| range.end)
    }
}

/// The buffers that callers fill.
#[derive(Default)]
pub struct Staging {
    /// In submission order. Only the last one gets more fragments.
    pub buffers: VecDeque<StagingBuffer>,
    pub pool: BufferPool,
}

impl Staging {
    pub fn add_fragment(&mut self, write: FragmentWrite, bytes: &[u8]) {
        if self.buffers.back().is_none_or(|last| last.get_end() + bytes.len() > HUGE_PAGE_BYTES) {
            self.buffers.push_back(StagingBuffer { buffer: self.pool.take_buffer(), fragments: VecDeque::new() });
        }
        let last = self.buffers.back_mut().expect("a buffer was just added");
        let range = last.get_end()..last.get_end() + bytes.len();
        last.buffer[range.clone()].copy_from_slice(bytes);
        last.fragments.push_back((write, range));
    }
}
