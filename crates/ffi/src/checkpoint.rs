//! Checkpoints: beginning, opening, sharing between processes, and ending.

use std::ffi::{c_int, c_void};
use std::mem::MaybeUninit;
use std::num::NonZeroU32;

use epochstore_dataset::{CheckpointReader, CheckpointWriter, ReaderHandle, WriterHandle};

use crate::arguments::{read_slice, reset_output, store_export};
use crate::handles::{Entry, Handle, Reader, get_entry, get_run, get_writer, insert_entry, reject_kind};
use crate::run::{Selector, convert_base, convert_selector};
use crate::status::{reject_argument, run_call};

/// A buffer of this size holds any exported handle.
pub const EPOCHSTORE_EXPORT_BYTES_MAX: usize = 2048;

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
    run_call(|| {
        let (checkpoint, base) = (reset_output("checkpoint", checkpoint, 0)?, convert_base(base)?);
        *checkpoint =
            insert_entry(Entry::Writer(get_run(run)?.open(async |run| run.begin_checkpoint(step, base).await)?));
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
            Entry::Writer(writer) => [vec![WRITER_TAG], writer.export_handle().encode()].concat(),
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
        let pool = run.get_container().get_pool();
        // SAFETY: the crate's contract.
        *checkpoint = insert_entry(match unsafe { read_slice("buffer", buffer.cast::<u8>(), length) }? {
            [WRITER_TAG, bytes @ ..] => {
                Entry::Writer(run.open(async |_| CheckpointWriter::attach(pool, WriterHandle::decode(bytes)?))?)
            }
            [READER_TAG, bytes @ ..] => Entry::Reader(Reader::new(
                run.open(async |_| CheckpointReader::attach(pool, ReaderHandle::decode(bytes)?))?,
            )),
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
