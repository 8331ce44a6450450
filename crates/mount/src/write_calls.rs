//! Commits a whole system call at its first request.
//!
//! The kernel divides a write into requests of 256 pages, and sends each after the reply to the previous one. A commit per
//! request would limit a writer to 1 MiB per round trip, and another host's truncation or append could fall between two. So
//! the mount copies the rest from the blocked caller, and only acknowledges the call's later requests.

use std::io::IoSliceMut;
use std::sync::Arc;

use bytes::Bytes;
use epochstore_client::{Reservation, WriteBudget};
use epochstore_stripe::Buffer;

use crate::caller::{WriteCall, WriteSource};

/// The kernel shortens a longer call to just below this length.
const CALL_BYTES_LIMIT: usize = 1 << 31;

/// A thread's call of which further requests may follow.
#[derive(Clone, Copy)]
pub(crate) struct PartialCall {
    /// `None` if the call is unidentified.
    source: Option<WriteSource>,
    next_offset: u64,
    /// `usize::MAX` if it is unknown.
    remaining_bytes: usize,
    /// Otherwise each request is committed by itself.
    pub(crate) is_committed: bool,
}

/// An address and a length in the caller's memory, with the layout of `iovec`.
type MemoryRange = [usize; 2];

struct CallCopy {
    buffer: Buffer,
    _reservation: Reservation,
}

impl AsRef<[u8]> for CallCopy {
    fn as_ref(&self) -> &[u8] {
        self.buffer.as_ref()
    }
}

impl PartialCall {
    /// Describes a new call with its first `request`, and returns the bytes to commit for that.
    pub(crate) async fn begin_call(
        call: Option<&WriteCall>,
        budget: &Arc<WriteBudget>,
        offset: u64,
        request: &Bytes,
    ) -> (Self, Bytes) {
        let source = call.map(|call| call.source);
        let mut partial_call = Self { source, next_offset: offset, remaining_bytes: usize::MAX, is_committed: false };
        if let Some(call) = call
            && let Some(ranges) = call.list_ranges().await
        {
            let total_bytes = ranges.iter().fold(0_usize, |total, [_, length]| total.saturating_add(*length));
            partial_call.remaining_bytes = total_bytes;
            if total_bytes > request.len()
                && let Some(bytes) = call.copy_data(budget, offset, ranges, total_bytes).await
                // They differ if the call goes to a file system above this one that transforms its bytes.
                && bytes.starts_with(request)
            {
                return (Self { remaining_bytes: bytes.len(), is_committed: true, ..partial_call }, bytes);
            }
        }
        (partial_call, request.clone())
    }

    /// Returns whether a request of `call` at `offset` can belong to this one.
    pub(crate) fn is_continued_by(&self, call: Option<&WriteCall>, offset: u64) -> bool {
        self.next_offset == offset && self.source.zip(call).is_none_or(|(source, call)| source == call.source)
    }

    /// Returns what remains after a request of `call`.
    pub(crate) fn skip_request(self, call: Option<&WriteCall>, byte_count: usize) -> Option<Self> {
        Some(Self {
            source: self.source.or(call.map(|call| call.source)),
            next_offset: self.next_offset + byte_count as u64,
            remaining_bytes: self
                .remaining_bytes
                .checked_sub(byte_count)
                .filter(|&remaining_bytes| remaining_bytes > 0)?,
            ..self
        })
    }
}

impl WriteCall {
    /// Copies as many of the `total_bytes` in `ranges` as the kernel is going to write at `offset`.
    async fn copy_data(
        &self,
        budget: &Arc<WriteBudget>,
        offset: u64,
        ranges: Vec<MemoryRange>,
        total_bytes: usize,
    ) -> Option<Bytes> {
        let size_limit = self.get_file_size_limit()?;
        let permitted_bytes = usize::try_from(size_limit.saturating_sub(offset)).unwrap_or(usize::MAX);
        let byte_count = total_bytes.min(CALL_BYTES_LIMIT - rustix::param::page_size()).min(permitted_bytes);
        let (reservation, thread_id) = (budget.reserve_bytes(byte_count).await, self.thread_id);
        let copy_data = move || {
            let mut copy = CallCopy { buffer: Buffer::allocate(byte_count), _reservation: reservation };
            let is_complete = read_memory(thread_id, &ranges, &mut copy.buffer.as_mut()[..byte_count]);
            is_complete.then(|| Bytes::from_owner(copy).slice(..byte_count))
        };
        tokio::task::spawn_blocking(copy_data).await.ok()?
    }

    async fn list_ranges(&self) -> Option<Vec<MemoryRange>> {
        let (thread_id, address, count) = match self.source {
            WriteSource::Buffer { address, length } => return Some(vec![[address, length]]),
            WriteSource::Vectors { address, count } => (self.thread_id, address, count.min(libc::UIO_MAXIOV as usize)),
            WriteSource::Descriptor => return Some(Vec::new()),
        };
        let read_vectors = move || {
            let mut bytes = vec![0; count * size_of::<MemoryRange>()];
            read_memory(thread_id, &[[address, bytes.len()]], &mut bytes).then_some(bytes)
        };
        let bytes = tokio::task::spawn_blocking(read_vectors).await.ok()??;
        let words = Vec::from_iter(bytes.as_chunks().0.iter().copied().map(usize::from_ne_bytes));
        Some(words.as_chunks().0.to_vec())
    }

    /// The kernel ends the call at this offset.
    fn get_file_size_limit(&self) -> Option<u64> {
        let mut limit = libc::rlimit64 { rlim_cur: 0, rlim_max: 0 };
        // SAFETY: this sets no limit, and `limit` is valid for the result.
        let result = unsafe { libc::prlimit64(self.thread_id, libc::RLIMIT_FSIZE, std::ptr::null(), &raw mut limit) };
        (result == 0).then_some(limit.rlim_cur)
    }
}

/// Returns whether `target` could be filled from `ranges`. This blocks while their pages are read.
fn read_memory(thread_id: libc::pid_t, ranges: &[MemoryRange], target: &mut [u8]) -> bool {
    let mut target = IoSliceMut::new(target);
    // SAFETY: both lists have the layout of `iovec`, only `target` is written, and the kernel checks the other addresses.
    let byte_count = unsafe {
        libc::process_vm_readv(thread_id, (&raw mut target).cast(), 1, ranges.as_ptr().cast(), ranges.len() as _, 0)
    };
    usize::try_from(byte_count) == Ok(target.len())
}
