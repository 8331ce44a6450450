//! Commits whose result no caller has received yet.
//!
//! The process has one registry of them. A failure leaves it by being reported exactly once: to a caller of the commit,
//! to the next call on its run, or on standard error and by the status at exit.

use std::collections::BTreeMap;
use std::ffi::{c_int, c_void};
use std::io::Write;
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicU64, Ordering};
use std::sync::{Condvar, Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::Duration;
use std::{process, ptr};

use epochstore_client::{Error, Result};
use epochstore_protocol::is_system_simulated;
use tokio::runtime::{Handle, RuntimeFlavor};

/// Upper bound of the wait at exit. Every request has a shorter timeout, so only a stalled runtime reaches it.
const EXIT_TIMEOUT: Duration = Duration::from_secs(600);

/// Whether the exit handler has run since it was last registered.
static HAS_EXIT_HANDLER_RUN: AtomicBool = AtomicBool::new(false);

/// Identifies a [`Run`](crate::Run) and its clones in this process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct JobId(u64);

/// It uses the standard library's locks, since those of `parking_lot` share a global table that `fork` may copy locked.
struct Registry {
    process_id: u32,
    /// By job and the attempt's serial number.
    commits: Mutex<BTreeMap<(JobId, u64), Commit>>,
    on_commit_end: Condvar,
    has_exit_failure: AtomicBool,
    exit_hook: OnceLock<fn() -> bool>,
}

struct Commit {
    description: String,
    is_running: bool,
    /// Whether its runtime has threads of its own, so that it proceeds while another thread blocks.
    has_worker_threads: bool,
    /// Whether it belongs to a simulated process, whose failures are not this process's.
    is_simulated: bool,
    error: Option<Error>,
}

/// Held by the task of a commit for as long as that runs.
pub(crate) struct RunningCommit {
    key: (JobId, u64),
    has_result: bool,
}

/// Waits for a job's commits when the application drops its last handle, since the runtime may be dropped next.
pub(crate) struct CommitWaiter(pub(crate) JobId);

/// Blocks until no commit of this process is running, and returns `false` if `timeout` passes first. It needs no
/// runtime, and does not wait for commits on a current-thread runtime, which cannot proceed meanwhile.
///
/// A normal exit calls this and [`report_commits_at_exit`]. Call both before an exit that skips `atexit` handlers.
pub fn wait_for_background_commits(timeout: Duration) -> bool {
    get_registry().wait_for_commits(None, timeout)
}

/// Prints on standard error each commit that is still running, or whose failure no call has returned, and returns their
/// count. They are neither awaited nor printed again.
pub fn report_background_commits() -> usize {
    let mut commits = std::mem::take(&mut *get_registry().lock_commits());
    commits.retain(|_, commit| !commit.is_simulated);
    for Commit { description, error, .. } in commits.values() {
        let outcome = error.as_ref().map_or("has not finished".to_owned(), |error| format!("failed: {error}"));
        // Nothing else can report it if standard error is closed.
        let _ = writeln!(std::io::stderr(), "epochstore: {description} {outcome}");
    }
    commits.len()
}

/// Like [`report_background_commits`]. If that prints a commit, this returns `false`, and a later `exit(0)` or return
/// from `main` has the status 1.
pub fn report_commits_at_exit() -> bool {
    let has_failure = report_background_commits() > 0;
    get_registry().has_exit_failure.fetch_or(has_failure, Ordering::Relaxed);
    !has_failure
}

/// Makes an exit with the status 0 call `hook`, and have the status 1 if that returns `false`. A process has one hook,
/// which is the first that it sets.
pub fn set_exit_hook(hook: fn() -> bool) {
    get_registry().exit_hook.get_or_init(|| hook);
}

/// Makes the exit wait for commits and call the hook again if it has already done so. Call it after starting such work,
/// because the program's own exit handlers can run later than the library's.
pub fn renew_exit_handler() {
    if HAS_EXIT_HANDLER_RUN.load(Ordering::SeqCst) && HAS_EXIT_HANDLER_RUN.swap(false, Ordering::SeqCst) {
        register_exit_handler();
    }
}

impl JobId {
    pub(crate) fn allocate() -> Self {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        Self(NEXT_ID.fetch_add(1, Ordering::Relaxed))
    }

    /// Returns the job's oldest unreported failure, which then counts as reported.
    pub(crate) fn take_failure(self) -> Result<()> {
        let mut commits = get_registry().lock_commits();
        let failed = commits.extract_if((self, 0)..=(self, u64::MAX), |_, commit| commit.error.is_some()).next();
        match failed {
            Some((_, Commit { description, error: Some(error), .. })) => Err(describe_failure(&description, error)),
            _ => Ok(()),
        }
    }

    /// Records that a caller has received the result of the commit of the attempt `serial`.
    pub(crate) fn mark_reported(self, serial: u64) {
        get_registry().lock_commits().remove(&(self, serial));
    }
}

impl RunningCommit {
    pub(crate) fn register(job: JobId, serial: u64, description: String) -> Self {
        let commit = Commit {
            description,
            is_running: true,
            has_worker_threads: has_worker_threads(),
            is_simulated: is_system_simulated(),
            error: None,
        };
        get_registry().lock_commits().insert((job, serial), commit);
        Self { key: (job, serial), has_result: false }
    }

    pub(crate) fn record_result(&mut self, error: Option<Error>) {
        self.has_result = true;
        if let Some(commit) = get_registry().lock_commits().get_mut(&self.key) {
            commit.error = error;
        }
    }
}

impl Drop for RunningCommit {
    fn drop(&mut self) {
        if !self.has_result {
            self.record_result(Some(Error::OutcomeUnknown(
                "its task was stopped; call Run::wait_for_commits before the runtime shuts down".into(),
            )));
        }
        let registry = get_registry();
        let mut commits = registry.lock_commits();
        match commits.get_mut(&self.key) {
            Some(commit) if commit.error.is_some() => commit.is_running = false,
            _ => drop(commits.remove(&self.key)),
        }
        registry.on_commit_end.notify_all();
    }
}

impl Drop for CommitWaiter {
    fn drop(&mut self) {
        // The end of a spawned task does not end its runtime.
        if tokio::task::try_id().is_none() {
            get_registry().wait_for_commits(Some(self.0), EXIT_TIMEOUT);
        }
    }
}

impl Registry {
    fn lock_commits(&self) -> MutexGuard<'_, BTreeMap<(JobId, u64), Commit>> {
        self.commits.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn wait_for_commits(&self, job: Option<JobId>, timeout: Duration) -> bool {
        let result = self.on_commit_end.wait_timeout_while(self.lock_commits(), timeout, |commits| {
            let mut selected = commits.iter().filter(|((owner, _), _)| job.is_none_or(|job| job == *owner));
            selected.any(|(_, commit)| commit.is_running && commit.has_worker_threads)
        });
        !result.unwrap_or_else(PoisonError::into_inner).1.timed_out()
    }
}

fn has_worker_threads() -> bool {
    Handle::current().runtime_flavor() != RuntimeFlavor::CurrentThread
}

/// Returns this process's registry. A forked child creates its own, since it has neither its parent's commits nor the
/// thread that may hold the lock.
fn get_registry() -> &'static Registry {
    static REGISTRY: AtomicPtr<Registry> = AtomicPtr::new(ptr::null_mut());
    loop {
        let (current, process_id) = (REGISTRY.load(Ordering::Acquire), process::id());
        // SAFETY: the pointer is null or comes from the leaked box below.
        if let Some(registry) = unsafe { current.as_ref() }.filter(|registry| registry.process_id == process_id) {
            return registry;
        }
        let (commits, on_commit_end, has_exit_failure, exit_hook) = Default::default();
        let created = Box::leak(Box::new(Registry { process_id, commits, on_commit_end, has_exit_failure, exit_hook }));
        if REGISTRY.compare_exchange(current, created, Ordering::AcqRel, Ordering::Acquire) == Ok(ptr::null_mut()) {
            register_exit_handler();
        }
    }
}

/// A forked child inherits the handler.
#[cfg(target_env = "gnu")]
fn register_exit_handler() {
    unsafe extern "C" {
        fn on_exit(handler: extern "C" fn(c_int, *mut c_void), argument: *mut c_void) -> c_int;
    }
    // SAFETY: the handler does not unwind, and uses only the leaked registry.
    unsafe { on_exit(finish_commits_at_exit, ptr::null_mut()) };
}

/// Other C libraries do not pass the status, so a failure replaces any status.
#[cfg(not(target_env = "gnu"))]
fn register_exit_handler() {
    extern "C" fn finish_commits() {
        finish_commits_at_exit(0, ptr::null_mut());
    }
    // SAFETY: the handler does not unwind, and uses only the leaked registry.
    unsafe { libc::atexit(finish_commits) };
}

extern "C" fn finish_commits_at_exit(status: c_int, _: *mut c_void) {
    wait_for_background_commits(EXIT_TIMEOUT);
    report_commits_at_exit();
    let Registry { exit_hook, has_exit_failure, .. } = get_registry();
    let must_fail =
        status & 0xff == 0 && (exit_hook.get().is_some_and(|hook| !hook()) || has_exit_failure.load(Ordering::Relaxed));
    // Set last, so that the calls of other threads cannot prolong the exit.
    HAS_EXIT_HANDLER_RUN.store(true, Ordering::SeqCst);
    if must_fail {
        // SAFETY: glibc supports `exit` in an exit handler, and continues with the remaining handlers. `_exit` would
        // lose the buffers of stdio and of the Fortran runtime.
        unsafe { libc::exit(libc::EXIT_FAILURE) }
    }
}

/// Names the commit in an error that another call returns. It is never [`Error::NotFound`], which a restart takes to
/// mean that the run has no checkpoint.
fn describe_failure(description: &str, error: Error) -> Error {
    let add_context = |message: String| format!("{description} failed: {message}");
    match error {
        Error::Fenced { .. } => error,
        Error::NoSpace(message) => Error::NoSpace(add_context(message)),
        Error::Unavailable(message) => Error::Unavailable(add_context(message)),
        Error::OutcomeUnknown(message) => Error::OutcomeUnknown(add_context(message)),
        Error::PermissionDenied(message) => Error::PermissionDenied(add_context(message)),
        Error::ConditionFailed(message) => Error::ConditionFailed(add_context(message)),
        other => Error::ConditionFailed(add_context(other.to_string())),
    }
}
