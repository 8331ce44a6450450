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
        copy_uncached(&mut last.buffer[range.clone()], bytes);
        last.fragments.push_back((write, range));
    }
}

/// Copies with non-temporal stores. Only the device reads `destination` next, and an ordinary store would first load each
/// of its cache lines from memory.
#[cfg(target_arch = "x86_64")]
fn copy_uncached(destination: &mut [u8], source: &[u8]) {
    use std::arch::x86_64::{__m128i, _mm_loadu_si128, _mm_sfence, _mm_stream_si128};

    /// Whole cache lines, because a partial one defeats write combining.
    #[repr(C, align(64))]
    struct CacheLine([__m128i; 4]);

    // SAFETY: every bit pattern is a valid `CacheLine`.
    let (head, lines, tail) = unsafe { destination.align_to_mut::<CacheLine>() };
    let (source_head, rest) = source.split_at(head.len());
    let (source_lines, source_tail) = rest.split_at(size_of_val(lines));
    head.copy_from_slice(source_head);
    tail.copy_from_slice(source_tail);
    // SAFETY: x86-64 has SSE2. Each load reads one 16-byte chunk, and each store writes one aligned vector. The fence
    // orders the stores before any other access to `destination`.
    unsafe {
        for (line, source_line) in lines.iter_mut().zip(source_lines.chunks_exact(size_of::<CacheLine>())) {
            for (vector, chunk) in line.0.iter_mut().zip(source_line.chunks_exact(size_of::<__m128i>())) {
                _mm_stream_si128(vector, _mm_loadu_si128(chunk.as_ptr().cast()));
            }
        }
        _mm_sfence();
    }
}

#[cfg(not(target_arch = "x86_64"))]
fn copy_uncached(destination: &mut [u8], source: &[u8]) {
    destination.copy_from_slice(source);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_uncached_copy_is_exact_at_every_alignment() {
        let source: Vec<u8> = (1..=255).collect();
        for (start, length) in (0..64).flat_map(|start| [0, 1, 63, 64, 65, 200].map(|length| (start, length))) {
            let (mut actual, mut expected) = (vec![0; 300], vec![0; 300]);
            copy_uncached(&mut actual[start..][..length], &source[3..][..length]);
            expected[start..][..length].copy_from_slice(&source[3..][..length]);
            assert_eq!(actual, expected, "start={start} length={length}");
        }
    }
}
