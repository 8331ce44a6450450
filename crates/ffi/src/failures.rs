//! The wrappers that record the failure of a put, a declaration or a started get in its handle.
//!
//! The dataset crate records its own failures. These add those that precede it: a lookup, a panic, a missing thread, and
//! a call from a signal handler.

use std::ffi::{CStr, c_int};
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};

use epochstore_client::{Blocking, Error};
use epochstore_dataset::CheckpointWriter;

use crate::exit::is_call_interrupted;
use crate::handles::{Entry, Handle, Reader, get_entry, get_reader, get_writer, list_entries};
use crate::status::{
    EPOCHSTORE_ERROR_ALREADY_EXISTS, EPOCHSTORE_ERROR_INVALID_ARGUMENT, EPOCHSTORE_ERROR_IO,
    EPOCHSTORE_ERROR_NOT_FOUND, EPOCHSTORE_OK, Failure, INTERRUPTION_MESSAGE, Result, epochstore_get_error_message,
    run_call,
};

/// The handle of a call that a signal handler has made during another call, [`ALL_HANDLES`] for several, or 0. A handler
/// can take no lock, so the next call of any thread records the failure.
static INTERRUPTING_HANDLE: AtomicI64 = AtomicI64::new(0);
const ALL_HANDLES: Handle = -1;

/// Runs the body of an exported function that adds to an attempt.
pub(crate) fn run_write_call(
    checkpoint: Handle,
    body: impl FnOnce(&Blocking<CheckpointWriter>) -> Result<()>,
) -> c_int {
    epochstore_record_failure(checkpoint, run_call(|| body(&get_writer(checkpoint)?)))
}

/// Runs the body of an exported function that starts a get.
pub(crate) fn run_get_start(checkpoint: Handle, body: impl FnOnce(&Arc<Reader>) -> Result<()>) -> c_int {
    let start_get = || {
        let reader = get_reader(checkpoint)?;
        reader.check_start_failure().and_then(|()| body(&reader))
    };
    epochstore_record_failure(checkpoint, run_call(start_get))
}

/// Returns `status`, the result of a put, a declaration or the start of a get in a layer above. Unless it is a success or a
/// refused argument, it becomes the failure of the handle's commit or started gets, with this thread's last message.
#[unsafe(no_mangle)]
pub extern "C" fn epochstore_record_failure(checkpoint: Handle, status: c_int) -> c_int {
    if matches!(status, EPOCHSTORE_OK | EPOCHSTORE_ERROR_INVALID_ARGUMENT | EPOCHSTORE_ERROR_ALREADY_EXISTS) {
        return status;
    }
    if is_call_interrupted() {
        let add_handle = |other| Some(if other == 0 || other == checkpoint { checkpoint } else { ALL_HANDLES });
        let _ = INTERRUPTING_HANDLE.fetch_update(Ordering::SeqCst, Ordering::SeqCst, add_handle);
        return status;
    }
    // SAFETY: the message is valid until this thread's next failure.
    let message = unsafe { CStr::from_ptr(epochstore_get_error_message()) }.to_string_lossy().into_owned();
    run_call(|| {
        get_entry(checkpoint)
            .iter()
            .for_each(|entry| record_failure(entry, Failure { code: status, message: message.clone() }));
        Ok(())
    });
    status
}

/// Records the failures of the calls that signal handlers have made during other calls.
pub(crate) fn record_interrupting_calls() {
    // The handle is cleared last, so that no other thread commits before the failure is recorded.
    while let handle @ (..=-1 | 1..) = INTERRUPTING_HANDLE.load(Ordering::SeqCst) {
        for entry in if handle == ALL_HANDLES { list_entries() } else { Vec::from_iter(get_entry(handle).ok()) } {
            let message = INTERRUPTION_MESSAGE.to_string_lossy().into_owned();
            record_failure(&entry, Failure { code: EPOCHSTORE_ERROR_IO, message });
        }
        let _ = INTERRUPTING_HANDLE.compare_exchange(handle, 0, Ordering::SeqCst, Ordering::SeqCst);
    }
}

fn record_failure(entry: &Entry, failure: Failure) {
    let is_not_found = failure.code == EPOCHSTORE_ERROR_NOT_FOUND;
    match entry {
        Entry::Writer(writer) if !is_not_found && writer.check_failure().is_ok() => {
            writer.block_on(writer.fail_call(&Error::Io(failure.message)));
        }
        // The same code reports a deleted container or array, so only the list of variables proves a wrong name.
        Entry::Reader(reader)
            if !is_not_found || reader.checkpoint.block_on(reader.checkpoint.list_variables()).is_err() =>
        {
            reader.start_failure.get_or_init(|| failure);
        }
        _ => {}
    }
}
