//! Commits a whole system call at its first request.
//!
//! The kernel divides a write into requests of 256 pages, and sends each after the reply to the previous one. A commit per
//! request would limit a writer to 1 MiB per round trip, and another host's truncation or append could fall between two. So
//! the mount copies the rest from the blocked caller, and only compares the call's later requests with that copy.

use std::io::IoSliceMut;
use std::sync::Arc;

use bytes::Bytes;
use epochstore_client::{Reservation, WriteBudget};
use epochstore_stripe::Buffer;

use crate::caller::{WriteCall, WriteSource};

/// The kernel shortens a longer call to just below this length.
const CALL_BYTES_LIMIT: usize = 1 << 31;

/// A thread's call of which further requests may follow.
pub(crate) struct PartialCall {
    pub(crate) next_offset: u64,
    /// The committed bytes from `next_offset` on. With `None`, each request is committed by itself.
    pub(crate) remainder: Option<Bytes>,
}

/// What a request's system call writes.
pub(crate) enum CallData {
    /// Nothing in the caller's memory follows the request.
    Request,
    /// These bytes, which start with the request's.
    Copied(Bytes),
    Unknown,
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

impl WriteCall {
    /// Returns the data of the call that has sent `request` for `offset`. It is copied only for the call's first request.
    pub(crate) async fn read_data(
        &self,
        budget: &Arc<WriteBudget>,
        offset: u64,
        request: &[u8],
        is_first: bool,
    ) -> CallData {
        let Some(ranges) = self.list_ranges().await else { return CallData::Unknown };
        let total_bytes = ranges.iter().fold(0_usize, |total, [_, length]| total.saturating_add(*length));
        if total_bytes <= request.len() {
            return CallData::Request;
        }
        let Some(size_limit) = self.get_file_size_limit().filter(|_| is_first) else { return CallData::Unknown };
        let permitted_bytes = usize::try_from(size_limit.saturating_sub(offset)).unwrap_or(usize::MAX);
        let byte_count = total_bytes.min(CALL_BYTES_LIMIT - rustix::param::page_size()).min(permitted_bytes);
        let (reservation, thread_id) = (budget.reserve_bytes(byte_count).await, self.thread_id);
        let copy_data = move || {
            let mut copy = CallCopy { buffer: Buffer::allocate(byte_count), _reservation: reservation };
            let is_complete = read_memory(thread_id, &ranges, &mut copy.buffer.as_mut()[..byte_count]);
            is_complete.then(|| Bytes::from_owner(copy).slice(..byte_count))
        };
        match tokio::task::spawn_blocking(copy_data).await {
            // The bytes differ if the call goes to a file system above this one that transforms them.
            Ok(Some(bytes)) if bytes.starts_with(request) => CallData::Copied(bytes),
            _ => CallData::Unknown,
        }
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
