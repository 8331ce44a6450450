//! Serves reads and writes. What a request means depends on the system call that caused it.

use std::sync::Arc;

use bytes::Bytes;
use epochstore_stripe::Buffer;
use fuser::asynchronous::{RequestContext, Result};
use fuser::{Errno, FileHandle, OpenFlags};
use futures::FutureExt;

use crate::caller::{WriteCall, check_page_read, find_write_call, has_further_bytes, is_page_reading_call};
use crate::exit_lock::ExitGuard;
use crate::inode::Inode;
use crate::interrupts::{Repetition, run_cancellable, run_query, wait_for_interruption};
use crate::notifications::KernelNotifier;
use crate::state::{MountState, print_error};
use crate::write_calls::PartialCall;

/// Where the kernel puts the bytes of a read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ReadTarget {
    CallerBuffer,
    /// The page cache of the file's own inode, which `sendfile` and `splice` use too.
    OwnPages,
    BackingPages,
}

/// Where a write goes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum WriteTarget {
    Offset,
    /// The request's offset is the kernel's size, which misses other hosts' writes.
    End,
    /// The end of the file, which must be at this offset: the write may be either of those, or may continue an append.
    ExpectedEnd(u64),
}

/// A request with at least this length may have all of its 256 pages, so its call may have further bytes.
const FULL_REQUEST_BYTES_MIN: usize = 255 * 4096 + 1;

/// An append whose last request was full, and whose call has an unknown length.
#[derive(Clone, Copy)]
pub(crate) struct PartialAppend {
    handle: FileHandle,
    /// The offset that the kernel passes for the call's next request.
    next_offset: u64,
    stored_end: u64,
}

impl Inode {
    pub(crate) async fn serve_read(
        &self,
        (state, context): (&MountState, &RequestContext),
        (handle, open_flags): (FileHandle, OpenFlags),
        offset: u64,
        length: u32,
        target: ReadTarget,
    ) -> Result<Bytes> {
        let mut buffer = Buffer::allocate(length as usize);
        let bytes = &mut buffer.as_mut()[..length as usize];
        let read = async {
            state.prepare_access(self.node).await?;
            match target {
                ReadTarget::CallerBuffer if state.is_cached_read(open_flags) => {
                    return self.read_cached_bytes(handle, offset, bytes).await;
                }
                ReadTarget::CallerBuffer => return self.read_call_part(state, context, handle, offset, bytes).await,
                _ if self.is_immutable() => {}
                // No mapping causes this read. `EINVAL` makes programs use `read` instead.
                ReadTarget::OwnPages if self.has_backing_file() => return Err(Errno::EINVAL),
                _ => check_page_read(context, self.get_number(), open_flags).await?,
            }
            self.read_pages(handle, offset, bytes, target).await
        };
        let interruption = async {
            if target == ReadTarget::CallerBuffer || self.is_immutable() {
                let result = wait_for_interruption(context, Repetition::Safe).await;
                // In a snapshot, `read` uses pages too.
                if target == ReadTarget::CallerBuffer || is_page_reading_call(context, self.get_number()).await {
                    return result;
                }
            }
            // A page fault inside a system call turns `EINTR` into `EFAULT`.
            wait_for_interruption(context, Repetition::Unsafe).await
        };
        let byte_count = tokio::select! {
            biased;
            result = read => result,
            result = interruption => result,
        }?;
        Ok(buffer.freeze().slice(..byte_count))
    }

    /// FUSE omits the flags of a single call, and sends `RWF_APPEND` as a write at the kernel's size.
    fn find_write_target(&self, call: Option<&WriteCall>, open_flags: OpenFlags, offset: u64) -> Result<WriteTarget> {
        let has_append_mode = open_flags.0 & libc::O_APPEND != 0;
        let may_be_kernel_size = self.kernel_size.lock().is_candidate(offset);
        match call.map(|call| call.flags) {
            Some(flags) if flags & libc::RWF_APPEND != 0 => Ok(WriteTarget::End),
            Some(flags) if !has_append_mode || flags & libc::RWF_NOAPPEND != 0 => Ok(WriteTarget::Offset),
            None if !has_append_mode => {
                Ok(if may_be_kernel_size { WriteTarget::ExpectedEnd(offset) } else { WriteTarget::Offset })
            }
            // This is `RWF_NOAPPEND`, which older kernels refuse in the same way.
            None if !may_be_kernel_size => Err(Errno::EOPNOTSUPP),
            _ => Ok(WriteTarget::End),
        }
    }
}

impl MountState {
    pub(crate) fn is_disconnected(&self) -> bool {
        self.notifier.get().is_some_and(KernelNotifier::is_disconnected)
    }

    /// Returns once the bytes of a `request` are committed or queued.
    pub(crate) async fn serve_write(
        self: &Arc<Self>,
        context: &RequestContext,
        inode: &Arc<Inode>,
        (handle, open_flags): (FileHandle, OpenFlags),
        offset: u64,
        request: Bytes,
        clears_set_id_bits: bool,
    ) -> Result<()> {
        let previous = inode.replace_partial_call(handle, context.pid(), None);
        // The caller would append the rest of a committed call again.
        let repetition = if previous.is_some() { Repetition::Unsafe } else { Repetition::Safe };
        let is_queued = self.is_queued_write(open_flags);
        let find_call = async {
            // Only a whole call may be skipped: a later request would otherwise be taken for the call's first.
            let is_required = !is_queued || previous.is_some() || has_further_bytes(context, request.len()).await;
            Ok(if is_required { find_write_call(context, inode.get_number()).await } else { None })
        };
        let call = run_cancellable(context, repetition, find_call).await?;
        let previous = previous.filter(|previous| previous.is_continued_by(call.as_ref(), offset));
        let call = call.as_ref().filter(|call| previous.is_some() || !call.has_other_target);
        let (partial_call, data) = match previous {
            Some(_) => (previous.clone(), request.clone()),
            None => run_query(context, PartialCall::begin_call(call, self, offset, &request).map(Ok)).await?,
        };
        let mut reply_guard = None;
        if !previous.is_some_and(|previous| previous.is_committed) {
            // `call` and `data` are valid only if the caller was still blocked after they had been read.
            if (call.is_some() || !is_queued) && self.is_disconnected() {
                return Err(Errno::ENOTCONN);
            }
            if is_queued {
                let descriptor = (inode.clone(), handle);
                reply_guard = Some(self.queue_write(context, descriptor, offset, data, clears_set_id_bits).await?);
            } else {
                inode.check_queue(handle)?;
                let target = inode.find_write_target(call, open_flags, offset)?;
                let target = match (target, inode.replace_partial_append(None)) {
                    (WriteTarget::End, Some(append))
                        if call.is_none() && (append.handle, append.next_offset) == (handle, offset) =>
                    {
                        WriteTarget::ExpectedEnd(append.stored_end)
                    }
                    (target, _) => target,
                };
                let byte_count = data.len();
                let (stored_end, guard) =
                    self.commit_write(context, inode, (target, offset), data, clears_set_id_bits).await?;
                self.record_committed_write(byte_count);
                if call.is_none() && request.len() >= FULL_REQUEST_BYTES_MIN {
                    let next_offset = offset + request.len() as u64;
                    inode.replace_partial_append(Some(PartialAppend { handle, next_offset, stored_end }));
                }
                reply_guard = Some(guard);
            }
        }
        inode.replace_partial_call(
            handle,
            context.pid(),
            partial_call.and_then(|call| call.skip_request(request.len(), reply_guard)),
        );
        Ok(())
    }

    /// Commits `data`, for which the kernel has passed `offset`, and returns its end in the file. The caller
    /// finishes the increase of the kernel's size.
    pub(crate) async fn commit_write(
        self: &Arc<Self>,
        context: &RequestContext,
        inode: &Arc<Inode>,
        (target, offset): (WriteTarget, u64),
        data: Bytes,
        clears_set_id_bits: bool,
    ) -> Result<(u64, ExitGuard)> {
        inode.begin_size_increase(offset + data.len() as u64)?;
        let write = |state: Arc<Self>| {
            let inode = inode.clone();
            async move {
                match inode.write_bytes(&state.file_system, (target, offset), data, clears_set_id_bits).await? {
                    // After `stop_changes`, a success could have a short count.
                    Ok(end) => Ok(Ok((end, state.write_reply_lock.acquire_guard()?))),
                    Err(size) => Ok(Err(size)),
                }
            }
        };
        let size = match self.run_change(context, Repetition::Unsafe, &[inode.node], write).await? {
            Ok(success) => return Ok(success),
            Err(size) => size,
        };
        print_error(format_args!(
            "a write at offset={offset} of inode {} may be part of an append, but another host has changed the size to {size}. \
             The write came through io_uring or AIO, or this mount may not trace its caller",
            inode.get_number().0
        ));
        if size < offset {
            // No notification lowers the kernel's size, so a repetition would fail too.
            return Err(Errno::ESTALE);
        }
        // A repeated append then has the offset `size`, and any other write keeps its own.
        inode.raise_size_during_write(size).await?;
        Err(Errno::EINTR)
    }
}
