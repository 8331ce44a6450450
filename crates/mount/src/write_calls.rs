//! Commits a whole system call at its first request.
//!
//! The kernel divides a write into requests of 256 pages, and sends each after the reply to the previous one. A commit per
//! request would limit a writer to 1 MiB per round trip, and another host's truncation or append could fall between two. So
//! the mount copies the rest from the blocked caller, and only acknowledges the call's later requests.

use std::io::IoSliceMut;

use bytes::Bytes;
use epochstore_client::Reservation;
use epochstore_stripe::Buffer;

use crate::blocking_calls::run_without_descriptors;
use crate::caller::{WriteCall, WriteSource};
use crate::exit_lock::ExitGuard;
use crate::state::MountState;

/// The kernel shortens a longer call to just below this length.
pub(crate) const CALL_BYTES_LIMIT: usize = 1 << 31;

/// A thread's identified call of which further requests may follow.
#[derive(Clone)]
pub(crate) struct PartialCall {
    call: WriteCall,
    next_offset: u64,
    remaining_bytes: usize,
    /// Otherwise each request is committed by itself.
    pub(crate) is_committed: bool,
    /// Without it, an exit between two requests would make a committed call return a short count.
    reply_guard: Option<ExitGuard>,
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
        state: &MountState,
        offset: u64,
        request: &Bytes,
    ) -> (Option<Self>, Bytes) {
        let Some(&call) = call.filter(|call| !call.has_other_target) else { return (None, request.clone()) };
        let ranges = call.list_ranges(state).await;
        // A call of unknown length is recorded too, so that its next request is not taken for its first.
        let total_bytes = ranges.as_deref().map_or(CALL_BYTES_LIMIT, sum_lengths);
        let partial_call =
            Self { call, next_offset: offset, remaining_bytes: total_bytes, is_committed: false, reply_guard: None };
        if total_bytes > request.len()
            && let Some(ranges) = ranges
            && let Some(bytes) = call.copy_data(state, offset, ranges, total_bytes).await
            // They differ if the call goes to a file system above this one that transforms its bytes.
            && bytes.starts_with(request)
        {
            return (Some(Self { remaining_bytes: bytes.len(), is_committed: true, ..partial_call }), bytes);
        }
        (Some(partial_call), request.clone())
    }

    /// Returns whether a request of `call` at `offset` belongs to this one. The kernel can end a call early without
    /// any message, so the offset alone proves nothing.
    pub(crate) fn is_continued_by(&self, call: Option<&WriteCall>, offset: u64) -> bool {
        self.next_offset == offset && call.is_some_and(|call| self.call.is_same_call(call, offset))
    }

    /// Returns what remains after a request. `reply_guard` is from that request's commit, if it had one.
    pub(crate) fn skip_request(self, byte_count: usize, reply_guard: Option<ExitGuard>) -> Option<Self> {
        Some(Self {
            next_offset: self.next_offset + byte_count as u64,
            remaining_bytes: self
                .remaining_bytes
                .checked_sub(byte_count)
                .filter(|&remaining_bytes| remaining_bytes > 0)?,
            reply_guard: self.reply_guard.or(reply_guard).filter(|_| self.is_committed),
            ..self
        })
    }
}

impl WriteCall {
    /// Copies as many of the `total_bytes` in `ranges` as the kernel is going to write at `offset`.
    async fn copy_data(
        &self,
        state: &MountState,
        offset: u64,
        ranges: Vec<MemoryRange>,
        total_bytes: usize,
    ) -> Option<Bytes> {
        let size_limit = self.get_file_size_limit()?;
        let permitted_bytes = usize::try_from(size_limit.saturating_sub(offset)).unwrap_or(usize::MAX);
        let byte_count = total_bytes.min(CALL_BYTES_LIMIT - rustix::param::page_size()).min(permitted_bytes);
        let (reservation, thread_id) = (state.call_budget.reserve_bytes(byte_count).await, self.thread_id);
        let copy_data = move || {
            let mut copy = CallCopy { buffer: Buffer::allocate(byte_count), _reservation: reservation };
            let is_complete = read_memory(thread_id, &ranges, &mut copy.buffer.as_mut()[..byte_count]);
            is_complete.then(|| Bytes::from_owner(copy).slice(..byte_count))
        };
        state.blocking_calls.run_memory_read(copy_data).await?
    }

    pub(crate) async fn list_ranges(&self, state: &MountState) -> Option<Vec<MemoryRange>> {
        let (thread_id, address, count, word_bytes) = match self.source {
            WriteSource::Buffer { address, length } => return Some(vec![[address, length]]),
            WriteSource::Vectors { address, count, word_bytes } => {
                (self.thread_id, address, count.min(libc::UIO_MAXIOV as usize), word_bytes)
            }
            WriteSource::Descriptor => return Some(Vec::new()),
        };
        let read_vectors = move || {
            let mut bytes = vec![0; count * 2 * word_bytes];
            read_memory(thread_id, &[[address, bytes.len()]], &mut bytes).then_some(bytes)
        };
        let bytes = state.blocking_calls.run_memory_read(read_vectors).await??;
        let words = match word_bytes {
            4 => Vec::from_iter(bytes.as_chunks().0.iter().map(|&word| u32::from_ne_bytes(word) as usize)),
            _ => Vec::from_iter(bytes.as_chunks().0.iter().copied().map(usize::from_ne_bytes)),
        };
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

pub(crate) fn sum_lengths(ranges: &[MemoryRange]) -> usize {
    ranges.iter().fold(0, |total, [_, length]| total.saturating_add(*length))
}

/// Returns whether `target` could be filled from `ranges`. This blocks while their pages are read.
fn read_memory(thread_id: libc::pid_t, ranges: &[MemoryRange], target: &mut [u8]) -> bool {
    let mut target = IoSliceMut::new(target);
    let mut read = || {
        // SAFETY: both lists have the layout of `iovec`, only `target` is written, and the kernel checks the other addresses.
        let byte_count = unsafe {
            libc::process_vm_readv(thread_id, (&raw mut target).cast(), 1, ranges.as_ptr().cast(), ranges.len() as _, 0)
        };
        usize::try_from(byte_count) == Ok(target.len())
    };
    // SAFETY: `read` uses no descriptor. If no thread can start, this one keeps the call atomic.
    unsafe { run_without_descriptors(&mut read) }.unwrap_or_else(read)
}
