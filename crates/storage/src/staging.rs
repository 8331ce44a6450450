//! Fragments that wait for a group commit, packed without padding in the buffers from which the device reads them.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use epochstore_protocol::{CopyId, Result, StripeScope};
use foldhash::HashMap;

use crate::buffer::{BufferDemand, BufferPart, BufferPool, HUGE_PAGE_BYTES};
use crate::format::align_up;

/// The staging budget of a slow target.
pub const STAGING_BYTES_MIN: usize = 2 * HUGE_PAGE_BYTES;
/// Bounds the memory that tiny fragments take apart from their bytes.
const CHARGE_BYTES_MIN: usize = 256;

/// Returns what a fragment of `length` bytes takes from the staging budget.
pub fn get_staging_charge(length: usize) -> usize {
    length.max(CHARGE_BYTES_MIN)
}

/// Receives the outcome of storing a fragment.
pub type FragmentCallback = Box<dyn FnOnce(Result<()>) + Send>;

/// The callbacks of the staged fragments. The writer thread does not own them, because its device may hang.
#[derive(Default)]
pub struct StoreCallbacks {
    callbacks: HashMap<u64, FragmentCallback>,
    last_id: u64,
}

impl StoreCallbacks {
    pub fn add_callback(&mut self, callback: FragmentCallback) -> u64 {
        self.last_id += 1;
        self.callbacks.insert(self.last_id, callback);
        self.last_id
    }

    /// Returns `None` if [`Self::take_all`] has taken it.
    pub fn take_callback(&mut self, id: u64) -> Option<FragmentCallback> {
        self.callbacks.remove(&id)
    }

    pub fn take_all(&mut self) -> impl Iterator<Item = FragmentCallback> + use<> {
        std::mem::take(&mut self.callbacks).into_values()
    }
}

/// A fragment without its bytes.
pub struct FragmentWrite {
    pub scope: StripeScope,
    pub copy: CopyId,
    pub checksum: u32,
    /// See [`StoreCallbacks`].
    pub callback_id: u64,
}

/// Adjacent fragments in a part of a huge page, which starts at a block boundary.
pub struct StagingBuffer<B = BufferPart> {
    pub buffer: B,
    /// The unwritten fragments and their ranges in `buffer`, in ascending order.
    pub fragments: VecDeque<(FragmentWrite, Range<usize>)>,
}

/// A buffer that callers no longer fill. The batches that write its fragments share it.
pub type SealedBuffer = StagingBuffer<Arc<BufferPart>>;

impl<B> StagingBuffer<B> {
    /// Returns the range that the first `count` fragments cover. `count` is at least 1.
    pub fn get_range(&self, count: usize) -> Range<usize> {
        self.fragments[0].1.start..self.fragments[count - 1].1.end
    }

    pub fn get_end(&self) -> usize {
        self.fragments.back().map_or(0, |(_, range)| range.end)
    }
}

/// The huge pages that callers fill. The budget for their contents follows the transfer rate.
pub struct Staging {
    /// In the order of their last fragments. Only the last one can be empty.
    buffers: VecDeque<StagingBuffer>,
    pub pool: BufferPool,
    /// The size of the staging budget, used or not.
    budget_bytes: usize,
    demand: BufferDemand,
}

impl Default for Staging {
    fn default() -> Self {
        Self {
            buffers: VecDeque::new(),
            pool: BufferPool::default(),
            budget_bytes: STAGING_BYTES_MIN,
            demand: BufferDemand::new(),
        }
    }
}

impl Staging {
    /// Removes a buffer with room for `length` bytes, so that the caller can fill it without a lock. Concurrent callers
    /// get different pages.
    pub fn borrow_buffer(&mut self, length: usize) -> StagingBuffer {
        let index = self.buffers.iter().rposition(|staged| staged.get_end() + length <= staged.buffer.len());
        index.and_then(|index| self.buffers.remove(index)).unwrap_or_else(|| {
            self.release_empty_buffer();
            StagingBuffer { buffer: BufferPart::new(self.pool.take_buffer()), fragments: VecDeque::new() }
        })
    }

    /// Queues a buffer from [`Self::borrow_buffer`].
    pub fn return_buffer(&mut self, staged: StagingBuffer) {
        self.release_empty_buffer();
        self.buffers.push_back(staged);
        self.release_empty_buffer();
    }

    fn release_empty_buffer(&mut self) {
        if let Some(unused) = self.buffers.pop_back_if(|last| last.fragments.is_empty()) {
            self.release_part(unused.buffer);
        }
    }

    /// Removes the oldest fragments. Callers keep filling the rest of the last page.
    pub fn take_buffer(&mut self) -> Option<SealedBuffer> {
        let mut staged = self.buffers.pop_front_if(|first| !first.fragments.is_empty())?;
        if self.buffers.is_empty() {
            let buffer = staged.buffer.split_off(align_up(staged.get_end()));
            self.buffers.push_back(StagingBuffer { buffer, fragments: VecDeque::new() });
        }
        Some(SealedBuffer { buffer: Arc::new(staged.buffer), fragments: staged.fragments })
    }

    /// Takes back a part if this is its last user. A page without fragments starts over.
    pub fn return_part(&mut self, part: Arc<BufferPart>) {
        let Some(part) = Arc::into_inner(part) else { return };
        self.release_part(part);
        if let Some(unused) = self.buffers.pop_back_if(|last| last.fragments.is_empty() && last.buffer.is_last_part()) {
            self.release_part(unused.buffer);
        }
    }

    fn release_part(&mut self, part: BufferPart) {
        if let Some(buffer) = part.into_buffer() {
            self.pool.return_buffer(buffer);
        }
    }

    /// Adapts the budget to the rate at which fragments are written, up to `bytes_max`. Returns how many bytes become
    /// available now that `charged_bytes` are written.
    pub fn record_transfer(&mut self, charged_bytes: usize, bytes_max: usize) -> usize {
        let remaining_bytes = self.budget_bytes - charged_bytes;
        let useful_bytes = self.demand.record_transfer(charged_bytes).min(bytes_max).max(STAGING_BYTES_MIN);
        self.budget_bytes = useful_bytes.max(remaining_bytes);
        self.budget_bytes - remaining_bytes
    }
}

/// Copies with non-temporal stores. Only the device reads `destination` next, and an ordinary store would first load each
/// of its cache lines from memory.
#[cfg(target_arch = "x86_64")]
pub fn copy_uncached(destination: &mut [u8], source: &[u8]) {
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
pub fn copy_uncached(destination: &mut [u8], source: &[u8]) {
    destination.copy_from_slice(source);
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tests::fixture::{get_copy, get_scope};

    fn add_fragment(staging: &mut Staging, bytes: &[u8]) {
        let write = FragmentWrite { scope: get_scope(0), copy: get_copy(0, 1), checksum: 0, callback_id: 0 };
        let mut staged = staging.borrow_buffer(bytes.len());
        let range = staged.get_end()..staged.get_end() + bytes.len();
        staged.buffer[range.clone()].copy_from_slice(bytes);
        staged.fragments.push_back((write, range));
        staging.return_buffer(staged);
    }

    #[test]
    fn callers_fill_the_rest_of_a_page_that_is_being_written() {
        let mut staging = Staging::default();
        add_fragment(&mut staging, &[1; 5000]);
        let first = staging.take_buffer().unwrap();
        assert!(staging.take_buffer().is_none());
        add_fragment(&mut staging, &[2; 100]);
        let second = staging.take_buffer().unwrap();
        assert_eq!(second.buffer.as_ptr(), first.buffer.as_ptr().wrapping_add(8192));
        assert_eq!((&first.buffer[..5000], &second.buffer[..100]), (&[1; 5000][..], &[2; 100][..]));

        let page_start = first.buffer.as_ptr();
        staging.return_part(first.buffer);
        staging.return_part(second.buffer);
        add_fragment(&mut staging, &[3; 100]);
        assert_eq!(staging.take_buffer().unwrap().buffer.as_ptr(), page_start);
    }

    #[test]
    fn the_budget_follows_the_rate_and_shrinks_only_by_returned_bytes() {
        const UNIT: usize = STAGING_BYTES_MIN;
        let mut staging = Staging::default();
        assert_eq!(staging.record_transfer(100, 3 * UNIT), 100);
        staging.demand.record_transfer(usize::MAX);
        assert_eq!(staging.record_transfer(UNIT, 3 * UNIT), 3 * UNIT);
        assert_eq!([UNIT; 3].map(|bytes| staging.record_transfer(bytes, UNIT)), [0, 0, UNIT]);
    }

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
