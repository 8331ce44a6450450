//! Serves all requests of one system call at one epoch.
//!
//! The kernel divides a read into requests of 256 pages, and another host's write can commit between two. So the first request
//! determines the version of the call's whole range. No lock or buffer is held until the next one, which may never arrive.

use epochstore_files::RangeRead;
use fuser::FileHandle;
use fuser::asynchronous::{RequestContext, Result};

use crate::caller::{ReadCall, find_read_call};
use crate::inode::Inode;
use crate::state::{MountState, report_error};
use crate::write_calls::{CALL_BYTES_LIMIT, sum_lengths};

/// The call of a first request of up to this length is not identified. `execve` reads such lengths, and before Linux 5.10
/// it meanwhile holds a lock that `/proc/THREAD/syscall` needs.
const UNIDENTIFIED_REQUEST_BYTES_MAX: usize = 64 << 10;

/// A thread's identified read of which further requests may follow.
pub(crate) struct PartialRead {
    call: ReadCall,
    progress: RangeRead,
}

impl Inode {
    /// Like [`Self::read_bytes`], at one epoch with the call's earlier requests. After those, the kernel turns an error
    /// into a short count.
    pub(crate) async fn read_call_part(
        &self,
        state: &MountState,
        context: &RequestContext,
        handle: FileHandle,
        offset: u64,
        buffer: &mut [u8],
    ) -> Result<usize> {
        let reader = self.get_reader(handle)?;
        let Some(mut read) = self.find_partial_read(state, context, handle, offset, buffer.len()).await? else {
            return self.read_bytes(handle, offset, buffer).await;
        };
        let byte_count = read.progress.read_next_part(&reader, buffer).await.map_err(report_error)?;
        if byte_count == buffer.len() && !read.progress.get_remaining_range().is_empty() {
            self.store_partial_read(handle, context.pid(), read);
        }
        Ok(byte_count)
    }

    /// Continues or begins the call of a request. Returns `None` if the call is unidentified or has no other request.
    async fn find_partial_read(
        &self,
        state: &MountState,
        context: &RequestContext,
        handle: FileHandle,
        offset: u64,
        request_bytes: usize,
    ) -> Result<Option<PartialRead>> {
        if let Some(previous) = self.take_partial_read(handle, context.pid())
            && let remaining_range = previous.progress.get_remaining_range()
            && remaining_range.start == offset
            && request_bytes as u64 <= remaining_range.end - offset
            && let Some(call) = find_read_call(context, self.get_number(), 0).await
            && previous.call.is_same_call(&call, offset)
        {
            return Ok(Some(previous));
        }
        if self.is_immutable() || request_bytes <= UNIDENTIFIED_REQUEST_BYTES_MAX {
            return Ok(None);
        }
        let call = find_read_call(context, self.get_number(), request_bytes).await;
        let Some(call) = call.filter(|call| !call.has_other_target) else { return Ok(None) };
        let total_bytes = sum_lengths(&call.list_ranges(state).await.unwrap_or_default()).min(CALL_BYTES_LIMIT) as u64;
        if total_bytes <= request_bytes as u64 {
            return Ok(None);
        }
        let range = offset..offset.saturating_add(total_bytes);
        self.wait_for_writes().await;
        self.check_queue(handle)?;
        let progress = RangeRead::begin_read(&self.get_reader(handle)?, range).await.map_err(report_error)?;
        Ok(Some(PartialRead { call, progress }))
    }
}
