//! Keeps calls working, and finishes queued writes, while the process exits.

use std::cell::Cell;
use std::io::Write;
use std::thread::LocalKey;

use epochstore_client::{Blocking, are_thread_locals_destroyed, run_on_new_thread};
use epochstore_dataset::renew_exit_handler;
use epochstore_files::{File, FileError};

use crate::handles::{list_unsynced_files, may_have_unsynced_files};
use crate::status::Result;

thread_local! {
    // These have no destructor, so they outlive the thread's other variables. If one is set during the exit, a signal
    // handler has called `exit`, and the interrupted call never releases its locks.
    static IS_IN_CALL: Cell<bool> = const { Cell::new(false) };
    static IS_IN_SYNC: Cell<bool> = const { Cell::new(false) };
}

/// Sets a flag of this thread until it is dropped.
struct FlagGuard {
    flag: &'static LocalKey<Cell<bool>>,
    was_set: bool,
}

impl FlagGuard {
    fn set_flag(flag: &'static LocalKey<Cell<bool>>) -> Self {
        Self { flag, was_set: flag.replace(true) }
    }
}

impl Drop for FlagGuard {
    fn drop(&mut self) {
        self.flag.set(self.was_set);
    }
}

/// The body of an exported function.
struct CallBody<F>(F);

// SAFETY: a body captures only C arguments, whose memory any thread may use while the calling thread waits.
unsafe impl<F> Send for CallBody<F> {}

impl<F: FnOnce() -> Result<()>> CallBody<F> {
    fn run_body(self) -> Result<()> {
        (self.0)()
    }
}

/// Returns whether a signal handler has interrupted a call of this thread, which may hold any lock, also the allocator's.
pub(crate) fn is_call_interrupted() -> bool {
    IS_IN_CALL.get()
}

/// Runs the body of an exported function on this thread, or on a new one if this thread can no longer use a runtime.
pub(crate) fn run_body(body: impl FnOnce() -> Result<()>) -> Result<()> {
    let (_call, body) = (FlagGuard::set_flag(&IS_IN_CALL), CallBody(body));
    let result =
        if are_thread_locals_destroyed() { run_on_new_thread(move || body.run_body())? } else { body.run_body() };
    renew_exit_handler();
    result
}

/// Runs a callback of the program, which may call `exit`. The caller must hold no lock.
pub(crate) fn run_callback(callback: impl FnOnce()) {
    let _call = FlagGuard { flag: &IS_IN_CALL, was_set: IS_IN_CALL.replace(false) };
    callback();
}

/// Syncs `file`. Its writes no longer count as unsynced meanwhile, so this records the sync for the exit.
pub(crate) fn sync_file(file: &Blocking<File>) -> epochstore_files::Result<()> {
    let _sync = FlagGuard::set_flag(&IS_IN_SYNC);
    file.block_on(file.sync_writes())
}

/// Syncs the files that the program has not closed, as `exit` does for stdio. Prints failures, and then returns `false`.
pub(crate) fn sync_files_at_exit() -> bool {
    if IS_IN_CALL.get() {
        let may_lose_writes = IS_IN_SYNC.get() || may_have_unsynced_files();
        if may_lose_writes {
            print_sync_failure(
                "exit() has interrupted a call of the library; set a flag in the signal handler instead",
            );
        }
        return !may_lose_writes;
    }
    let files = list_unsynced_files();
    let sync_files = || {
        // The timeouts of all files then run concurrently.
        files.iter().for_each(|file| file.block_on(file.submit_writes()));
        let errors = files.iter().filter_map(|file| sync_file(file).err());
        errors
            .filter(|error| !matches!(error, FileError::Removed(_)))
            .inspect(|error| print_sync_failure(error))
            .count()
            == 0
    };
    files.is_empty() || run_on_new_thread(sync_files).map_err(print_sync_failure) == Ok(true)
}

fn print_sync_failure(cause: impl std::fmt::Display) {
    // Nothing else can report it if standard error is closed.
    let _ = writeln!(std::io::stderr(), "epochstore: the sync of an open file at exit failed: {cause}");
}
