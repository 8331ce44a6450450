//! Error codes, the message of each thread, and the wrapper of every call, which detects forks and catches panics.

use std::any::Any;
use std::cell::RefCell;
use std::ffi::{CStr, CString, c_char, c_int};
use std::mem::ManuallyDrop;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicU32, Ordering};

use epochstore_client::{Error, HostStateGuard};

use crate::exit::{is_call_interrupted, run_body};
use crate::failures::record_interrupting_calls;

/// Success. The values of the codes never change.
pub const EPOCHSTORE_OK: c_int = 0;
/// An argument or a handle is wrong. Nothing was changed.
pub const EPOCHSTORE_ERROR_INVALID_ARGUMENT: c_int = 1;
/// The run, checkpoint, variable or attribute does not exist.
pub const EPOCHSTORE_ERROR_NOT_FOUND: c_int = 2;
/// A different definition or attribute of that name exists.
pub const EPOCHSTORE_ERROR_ALREADY_EXISTS: c_int = 3;
/// The credential is wrong, expired, revoked or insufficient.
pub const EPOCHSTORE_ERROR_PERMISSION_DENIED: c_int = 4;
/// The pool is full. Delete checkpoints or extend it.
pub const EPOCHSTORE_ERROR_NO_SPACE: c_int = 5;
/// The pool cannot serve the call now. Retry later.
pub const EPOCHSTORE_ERROR_UNAVAILABLE: c_int = 6;
/// More servers are down than the redundancy allows.
pub const EPOCHSTORE_ERROR_DATA_UNREADABLE: c_int = 7;
/// The call took effect once or not at all. List the checkpoints to find out.
pub const EPOCHSTORE_ERROR_OUTCOME_UNKNOWN: c_int = 8;
/// The checkpoint was deleted, and no open handle protected it.
pub const EPOCHSTORE_ERROR_RECLAIMED: c_int = 9;
/// The commit was refused, for example because a rank has not flushed.
pub const EPOCHSTORE_ERROR_INCOMPLETE: c_int = 10;
/// The attempt has ended, or a newer job has taken the run over. Stop writing.
pub const EPOCHSTORE_ERROR_FENCED: c_int = 11;
/// Bytes failed verification or cannot be decoded.
pub const EPOCHSTORE_ERROR_CORRUPT: c_int = 12;
/// A local file or resource failed.
pub const EPOCHSTORE_ERROR_IO: c_int = 13;
/// The process was forked from one that had opened a run.
pub const EPOCHSTORE_ERROR_FORKED: c_int = 14;
/// The library has a bug.
pub const EPOCHSTORE_ERROR_INTERNAL: c_int = 15;
/// The library and the servers have different wire formats. Install the same release on both.
pub const EPOCHSTORE_ERROR_VERSION_MISMATCH: c_int = 16;

pub(crate) const INTERRUPTION_MESSAGE: &CStr =
    c"a signal handler or its exit() has interrupted another call of this thread; set a flag in the handler instead";

/// The process that has the library's threads, or 0 before the first run is opened.
static OWNER_PROCESS_ID: AtomicU32 = AtomicU32::new(0);

thread_local! {
    static MESSAGE: RefCell<CString> = RefCell::default();
    /// Replaces `MESSAGE` once that is destroyed, as it is in an exit handler.
    static EXIT_MESSAGE: ManuallyDrop<RefCell<CString>> = ManuallyDrop::default();
}

/// Why a call failed.
#[derive(Clone)]
pub(crate) struct Failure {
    pub(crate) code: c_int,
    pub(crate) message: String,
}

pub(crate) type Result<T> = std::result::Result<T, Failure>;

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let code = match error {
            Error::InvalidArgument(_) | Error::EpochInFuture { .. } => EPOCHSTORE_ERROR_INVALID_ARGUMENT,
            Error::NotFound(_) => EPOCHSTORE_ERROR_NOT_FOUND,
            Error::AlreadyExists(_) => EPOCHSTORE_ERROR_ALREADY_EXISTS,
            Error::PermissionDenied(_) => EPOCHSTORE_ERROR_PERMISSION_DENIED,
            Error::NoSpace(_) => EPOCHSTORE_ERROR_NO_SPACE,
            Error::Unavailable(_) => EPOCHSTORE_ERROR_UNAVAILABLE,
            Error::DataUnreadable(_) => EPOCHSTORE_ERROR_DATA_UNREADABLE,
            Error::OutcomeUnknown(_) => EPOCHSTORE_ERROR_OUTCOME_UNKNOWN,
            Error::EpochReclaimed { .. } => EPOCHSTORE_ERROR_RECLAIMED,
            Error::ConditionFailed(_) => EPOCHSTORE_ERROR_INCOMPLETE,
            Error::Fenced { .. } => EPOCHSTORE_ERROR_FENCED,
            Error::Corrupt(_) | Error::Malformed(_) => EPOCHSTORE_ERROR_CORRUPT,
            Error::Io(_) => EPOCHSTORE_ERROR_IO,
            Error::VersionMismatch(_) => EPOCHSTORE_ERROR_VERSION_MISMATCH,
            Error::Internal(_) => EPOCHSTORE_ERROR_INTERNAL,
        };
        Self { code, message: error.to_string() }
    }
}

/// Returns the failure for a wrong argument.
pub(crate) fn reject_argument(message: impl Into<String>) -> Failure {
    Error::InvalidArgument(message.into()).into()
}

/// Runs the body of an exported function, and converts its result or panic to a code and a message.
pub(crate) fn run_call(body: impl FnOnce() -> Result<()>) -> c_int {
    if is_call_interrupted() {
        return EPOCHSTORE_ERROR_IO;
    }
    let _host_state = HostStateGuard::save_state();
    let body = || {
        record_interrupting_calls();
        body()
    };
    let result = catch_unwind(AssertUnwindSafe(|| check_process().and_then(|()| run_body(body))));
    match result.unwrap_or_else(|payload| Err(describe_panic(&*payload))) {
        Ok(()) => EPOCHSTORE_OK,
        Err(Failure { code, message }) => {
            store_message(CString::new(message.replace('\0', "\\0")).unwrap_or_default());
            code
        }
    }
}

/// Records that this process is about to start threads and take locks, neither of which survives a fork.
pub(crate) fn claim_process() {
    OWNER_PROCESS_ID.store(std::process::id(), Ordering::SeqCst);
}

/// Fails in a forked child. It takes no lock, since a thread that the child lacks may hold any of them.
fn check_process() -> Result<()> {
    match OWNER_PROCESS_ID.load(Ordering::SeqCst) {
        owner if owner == 0 || owner == std::process::id() => Ok(()),
        owner => Err(Failure {
            code: EPOCHSTORE_ERROR_FORKED,
            message: format!("this process was forked from process {owner} after it opened a run; fork first, or exec"),
        }),
    }
}

pub(crate) fn is_process_claimed() -> bool {
    OWNER_PROCESS_ID.load(Ordering::SeqCst) != 0
}

fn describe_panic(payload: &(dyn Any + Send)) -> Failure {
    let text = payload.downcast_ref::<String>().map(String::as_str).or(payload.downcast_ref::<&str>().copied());
    Failure { code: EPOCHSTORE_ERROR_INTERNAL, message: format!("internal error: {}", text.unwrap_or("panic")) }
}

fn access_message<T>(mut access: impl FnMut(&RefCell<CString>) -> T) -> T {
    MESSAGE.try_with(&mut access).unwrap_or_else(|_| EXIT_MESSAGE.with(|stored| access(stored)))
}

fn store_message(mut message: CString) {
    access_message(|stored| stored.replace(std::mem::take(&mut message)));
}

/// Returns the message of this thread's last failed call. It is never NULL, and valid until the thread's next failure.
#[unsafe(no_mangle)]
pub extern "C" fn epochstore_get_error_message() -> *const c_char {
    // Every call fails in this state, without storing a message.
    if is_call_interrupted() {
        return INTERRUPTION_MESSAGE.as_ptr();
    }
    access_message(|stored| stored.borrow().as_ptr())
}

/// Sets this thread's message and returns `code`, so that a layer above can report another rank's or its own failure.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn epochstore_set_error(code: c_int, message: *const c_char) -> c_int {
    // SAFETY: by the crate's contract, a message that is not NULL is NUL-terminated.
    store_message(if message.is_null() { CString::default() } else { unsafe { CStr::from_ptr(message) }.into() });
    code
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn panic_becomes_an_error_code_with_its_message() {
        assert_eq!(run_call(|| panic!("index {} is wrong", 7)), EPOCHSTORE_ERROR_INTERNAL);
        assert_eq!(MESSAGE.take().to_str(), Ok("internal error: index 7 is wrong"));
    }
}
