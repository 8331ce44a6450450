//! Checkpoints: beginning, opening, sharing between processes, and ending.

use std::ffi::{CStr, c_int, c_void};
use std::io::Write;
use std::mem::MaybeUninit;
use std::num::NonZeroU32;
use std::time::Duration;

use epochstore_dataset::{BeginOptions, ReaderHandle, WriterHandle};

use crate::arguments::{has_flag, read_slice, reset_output, store_export};
use crate::handles::{
    Entry, Handle, Reader, check_closes, find_handle, get_entry, get_run, get_writer, insert_entry, list_entries,
    reject_kind,
};
use crate::run::{Selector, convert_base, convert_selector};
use crate::status::{EPOCHSTORE_OK, Failure, epochstore_get_error_message, reject_argument, run_call};

/// A buffer of this size holds any exported handle.
pub const EPOCHSTORE_EXPORT_BYTES_MAX: usize = 2048;

/// The commit was still pending at the end of a wait, and continues.
pub const EPOCHSTORE_ERROR_TIMED_OUT: c_int = 17;
/// A flag of epochstore_begin_checkpoint_with_flags(): every rank defines the variables that it puts, and repeats their
/// `_FillValue`. No define then waits for a write. The environment variable EPOCHSTORE_ALL_RANKS_DEFINE=1 also sets it.
pub const EPOCHSTORE_ALL_RANKS_DEFINE: c_int = 1;

/// The first byte of an exported handle.
const WRITER_TAG: u8 = b'w';
const READER_TAG: u8 = b'r';

/// Begins an attempt to write the checkpoint of `step`. Call it in one process, and attach the others. The first call
/// on a run takes it over from earlier jobs. Incremental variables continue from `base`, or if that is NULL from the
/// job's position: the checkpoint that it last opened, committed or began from, and at first the run's latest.
#[unsafe(no_mangle)]
pub extern "C" fn epochstore_begin_checkpoint(
    run: Handle,
    step: i64,
    base: Option<&Selector>,
    checkpoint: Option<&mut MaybeUninit<Handle>>,
) -> c_int {
    epochstore_begin_checkpoint_with_flags(run, step, base, 0, checkpoint)
}

/// Like epochstore_begin_checkpoint(). `flags` is 0 or EPOCHSTORE_ALL_RANKS_DEFINE.
#[unsafe(no_mangle)]
pub extern "C" fn epochstore_begin_checkpoint_with_flags(
    run: Handle,
    step: i64,
    base: Option<&Selector>,
    flags: c_int,
    checkpoint: Option<&mut MaybeUninit<Handle>>,
) -> c_int {
    run_call(|| {
        let (checkpoint, base) = (reset_output("checkpoint", checkpoint, 0)?, convert_base(base)?);
        let options = BeginOptions { base, all_ranks_define: has_flag(flags, EPOCHSTORE_ALL_RANKS_DEFINE)? };
        *checkpoint =
            insert_entry(Entry::Writer(get_run(run)?.open(async |run| run.begin_checkpoint(step, options).await)?));
        Ok(())
    })
}

/// Makes the commit fail unless at least `writer_count` handles, this one included, have closed, also those
/// without any put. The process that began the checkpoint calls it once, before epochstore_export_checkpoint().
#[unsafe(no_mangle)]
pub extern "C" fn epochstore_set_writer_count(checkpoint: Handle, writer_count: i64) -> c_int {
    run_call(|| {
        let count = u32::try_from(writer_count).ok().and_then(NonZeroU32::new);
        let count =
            count.ok_or_else(|| reject_argument(format!("writer_count={writer_count} must be 1 to {}", u32::MAX)))?;
        Ok(get_writer(checkpoint)?.set_writer_count(count)?)
    })
}

/// Opens a complete checkpoint for reading, and keeps it from retention until it is closed. Returns
/// EPOCHSTORE_ERROR_NOT_FOUND if there is none.
#[unsafe(no_mangle)]
pub extern "C" fn epochstore_open_checkpoint(
    run: Handle,
    selector: Option<&Selector>,
    checkpoint: Option<&mut MaybeUninit<Handle>>,
) -> c_int {
    run_call(|| {
        let (checkpoint, selector) = (reset_output("checkpoint", checkpoint, 0)?, convert_selector(selector)?);
        let reader = get_run(run)?.open(async |run| run.open_checkpoint(selector).await)?;
        if let Some(warning) = reader.get_lease_warning() {
            let _ = writeln!(std::io::stderr(), "epochstore: {warning}");
        }
        *checkpoint = insert_entry(Entry::Reader(Reader::new(reader)));
        Ok(())
    })
}

/// Returns the step of a checkpoint that is open for writing or for reading.
#[unsafe(no_mangle)]
pub extern "C" fn epochstore_get_step(checkpoint: Handle, step: Option<&mut MaybeUninit<i64>>) -> c_int {
    run_call(|| {
        let step = reset_output("step", step, 0)?;
        *step = match get_entry(checkpoint)? {
            Entry::Writer(writer) => writer.get_step(),
            Entry::Reader(reader) => reader.checkpoint.get_step(),
            _ => return Err(reject_kind(checkpoint, "a checkpoint")),
        };
        Ok(())
    })
}

/// Stores in `buffer` what another process needs for epochstore_attach_checkpoint(), and its size in `length`. The
/// bytes contain no secret. Without epochstore_set_writer_count(), an exported attempt must write every element of its
/// variables, and every variable of the latest checkpoint.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn epochstore_export_checkpoint(
    checkpoint: Handle,
    buffer: *mut c_void,
    capacity: usize,
    length: Option<&mut MaybeUninit<usize>>,
) -> c_int {
    run_call(|| {
        let length = reset_output("length", length, 0)?;
        let bytes = match get_entry(checkpoint)? {
            Entry::Writer(writer) => [vec![WRITER_TAG], writer.block_on(writer.publish_handle())?.encode()].concat(),
            Entry::Reader(reader) => [vec![READER_TAG], reader.checkpoint.export_handle().encode()].concat(),
            _ => return Err(reject_kind(checkpoint, "a checkpoint")),
        };
        // SAFETY: the crate's contract.
        unsafe { store_export(&bytes, buffer, capacity, length) }
    })
}

/// Joins a checkpoint that another process exported, without any request to the pool. An attached reader is safe from
/// retention while the exporting process keeps the checkpoint open.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn epochstore_attach_checkpoint(
    run: Handle,
    buffer: *const c_void,
    length: usize,
    checkpoint: Option<&mut MaybeUninit<Handle>>,
) -> c_int {
    run_call(|| {
        let (checkpoint, run) = (reset_output("checkpoint", checkpoint, 0)?, get_run(run)?);
        // SAFETY: the crate's contract.
        *checkpoint = insert_entry(match unsafe { read_slice("buffer", buffer.cast::<u8>(), length) }? {
            [WRITER_TAG, bytes @ ..] => {
                Entry::Writer(run.open(async |run| run.attach_writer(WriterHandle::decode(bytes)?))?)
            }
            [READER_TAG, bytes @ ..] => {
                Entry::Reader(Reader::new(run.open(async |run| run.attach_reader(ReaderHandle::decode(bytes)?))?))
            }
            _ => return Err(reject_argument(format!("the buffer of length={length} is not an exported checkpoint"))),
        });
        Ok(())
    })
}

/// Returns when every earlier put through this handle is durable, or with the first failure.
#[unsafe(no_mangle)]
pub extern "C" fn epochstore_flush(checkpoint: Handle) -> c_int {
    run_call(|| {
        let writer = get_writer(checkpoint)?;
        Ok(writer.block_on(writer.flush())?)
    })
}

/// Flushes, then makes the checkpoint complete, atomically over all processes and variables. Only the process that
/// began it can commit, after all others have closed their handles. A repeated call returns the same result.
#[unsafe(no_mangle)]
pub extern "C" fn epochstore_commit(checkpoint: Handle) -> c_int {
    run_call(|| {
        let writer = get_writer(checkpoint)?;
        Ok(writer.block_on(writer.commit()).map(drop)?)
    })
}

/// Starts epochstore_commit() in the background. Call that or epochstore_close() later for the result. The next
/// checkpoint may begin meanwhile, and a normal exit waits for the commit. A failure that neither call has returned is
/// returned by the next call on the run, or else printed on stderr at exit, where the status 0 becomes 1.
#[unsafe(no_mangle)]
pub extern "C" fn epochstore_start_commit(checkpoint: Handle) -> c_int {
    run_call(|| {
        let writer = get_writer(checkpoint)?;
        Ok(writer.block_on(writer.start_commit())?)
    })
}

/// Ends this writer's part of a commit that completes in the background, once all writers of
/// epochstore_set_writer_count() have called this or closed their handles. It waits for nothing. `status` is the result
/// of this writer's defines and puts: any error fails the commit, with this thread's last message. A repetition with an
/// error is refused on an attached handle, and otherwise fails a commit that still lacks a writer.
///
/// A missing writer leaves the commit pending, and the job's next beginning waits while it is. On an attached handle,
/// epochstore_flush(), epochstore_close() and the exit wait only for that handle's data.
#[unsafe(no_mangle)]
pub extern "C" fn epochstore_start_shared_commit(checkpoint: Handle, status: c_int) -> c_int {
    // SAFETY: the message is valid until this thread's next call.
    let message = unsafe { CStr::from_ptr(epochstore_get_error_message()) }.to_string_lossy();
    let failure = (status != EPOCHSTORE_OK).then(|| format!("status={status}: {message}"));
    run_call(|| {
        let writer = get_writer(checkpoint)?;
        Ok(writer.block_on(writer.start_shared_commit(failure.as_deref()))?)
    })
}

/// Returns the first failure of this handle's puts or background close so far. It waits for nothing, and sends no request.
#[unsafe(no_mangle)]
pub extern "C" fn epochstore_check_failure(checkpoint: Handle) -> c_int {
    run_call(|| Ok(get_writer(checkpoint)?.check_failure()?))
}

/// Stores in `id` that of the oldest attempt that this process began on `run` and whose shared commit still lacks a writer
/// after `timeout_seconds`, or 0. The next beginning waits for that attempt, so the MPI helper first passes on its failures.
#[unsafe(no_mangle)]
pub extern "C" fn epochstore_find_pending_commit(
    run: Handle,
    timeout_seconds: f64,
    id: Option<&mut MaybeUninit<u64>>,
) -> c_int {
    run_call(|| {
        let (id, run) = (reset_output("id", id, 0)?, get_run(run)?);
        let timeout = Duration::try_from_secs_f64(timeout_seconds)
            .map_err(|error| reject_argument(format!("timeout_seconds={timeout_seconds}: {error}")))?;
        *id = list_entries()
            .iter()
            .find_map(|entry| match entry {
                Entry::Writer(writer) if writer.block_on(writer.is_awaiting_writers(&run, timeout)) => {
                    Some(writer.get_id())
                }
                _ => None,
            })
            .unwrap_or(0);
        Ok(())
    })
}

/// Stores in `id` that of the attempt `checkpoint`.
#[unsafe(no_mangle)]
pub extern "C" fn epochstore_get_attempt_id(checkpoint: Handle, id: Option<&mut MaybeUninit<u64>>) -> c_int {
    run_call(|| {
        let id = reset_output("id", id, 0)?;
        *id = get_writer(checkpoint)?.get_id();
        Ok(())
    })
}

/// Stores in `checkpoint` this process's oldest open handle of the attempt `id`, or 0. Returns the failure of the close of
/// another one, if there was any.
#[unsafe(no_mangle)]
pub extern "C" fn epochstore_find_attempt(id: u64, checkpoint: Option<&mut MaybeUninit<Handle>>) -> c_int {
    run_call(|| {
        let is_selected = |entry: &Entry| matches!(entry, Entry::Writer(writer) if writer.get_id() == id);
        reset_output("checkpoint", checkpoint, find_handle(is_selected).unwrap_or(0))?;
        check_closes(id)
    })
}

/// Stores in `is_done` whether the commit that this handle has started has ended, and then returns its result, which
/// is the same for all writers. It waits for nothing.
#[unsafe(no_mangle)]
pub extern "C" fn epochstore_test_commit(checkpoint: Handle, is_done: Option<&mut MaybeUninit<c_int>>) -> c_int {
    run_call(|| {
        let (is_done, writer) = (reset_output("is_done", is_done, 0)?, get_writer(checkpoint)?);
        if writer.block_on(writer.test_commit(Duration::ZERO))? {
            *is_done = 1;
            writer.block_on(writer.commit())?;
        }
        Ok(())
    })
}

/// Returns the result of the commit that this handle has started, or EPOCHSTORE_ERROR_TIMED_OUT if it is still pending
/// after `timeout_seconds`. That aborts nothing. A negative value sets no timeout.
#[unsafe(no_mangle)]
pub extern "C" fn epochstore_wait_for_commit(checkpoint: Handle, timeout_seconds: f64) -> c_int {
    run_call(|| {
        let writer = get_writer(checkpoint)?;
        if timeout_seconds.is_nan() {
            return Err(reject_argument("timeout_seconds is NaN"));
        }
        if !writer
            .block_on(writer.test_commit(Duration::try_from_secs_f64(timeout_seconds).unwrap_or(Duration::MAX)))?
        {
            let message = format!(
                "the commit of step {} is still pending after timeout_seconds={timeout_seconds}: data is in flight, or a \
                 writer has not started the commit; wait again, or abort it in the process that began it",
                writer.get_step()
            );
            return Err(Failure { code: EPOCHSTORE_ERROR_TIMED_OUT, message });
        }
        Ok(writer.block_on(writer.commit()).map(drop)?)
    })
}

/// Ends an attempt that this process began. It stays listed as incomplete, and its data is reclaimed. It does nothing
/// after a successful commit. On an attached handle, it makes the commit fail.
#[unsafe(no_mangle)]
pub extern "C" fn epochstore_abort(checkpoint: Handle) -> c_int {
    run_call(|| {
        let writer = get_writer(checkpoint)?;
        if !writer.is_attached() {
            return Ok(writer.block_on(writer.abort())?);
        }
        let result = writer.block_on(writer.report_failure("it called epochstore_abort()"));
        // This releases zero-copy buffers. The results of their puts no longer matter.
        let _ = writer.block_on(writer.flush());
        Ok(result?)
    })
}
