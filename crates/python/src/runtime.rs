//! Runs asynchronous calls for Python threads, in a way that survives signals and `fork`.
//!
//! Each process has one runtime, which is never shut down. A forked child starts a runtime of its own, and neither
//! uses nor drops anything that belongs to its parent's.

use std::cell::Cell;
use std::mem::ManuallyDrop;
use std::ops::Deref;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicU32, AtomicUsize, Ordering};
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};
use std::{panic, process, ptr};

use epochstore_client::{Error, HostStateGuard, Result};
use epochstore_transport::create_thread_builder;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use tokio::runtime::Runtime;
use tokio::sync::watch;

use crate::convert::convert_error;
use crate::fork::{exclude_fork, start_fork_safe_runtime};

/// Upper bound of the default thread count. A host often runs one Python process per core, so each must stay small.
const WORKER_COUNT_MAX: usize = 4;
/// A blocked call of the main thread runs Python's signal handlers within this time after a signal to that thread.
const SIGNAL_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// Another thread may receive the signal. So the call also runs them after the time for which it has waited, divided by
/// this, up to the maximum. Each check starts a thread.
const SIGNAL_CHECK_DIVISOR: u32 = 4;
const SIGNAL_CHECK_INTERVAL_MAX: Duration = Duration::from_secs(1);

/// The argument of [`set_thread_count`], or 0. A forked child inherits it.
static THREAD_COUNT: AtomicUsize = AtomicUsize::new(0);

/// A value that only the process which created it may use or drop.
///
/// In a forked child, a drop could wait for a lock whose holder was not copied, or remove a socket from the epoll
/// instance that the parent still uses. So the child leaks the value.
pub(crate) struct ProcessLocal<T> {
    value: ManuallyDrop<T>,
    process_id: u32,
}

impl<T> ProcessLocal<T> {
    fn is_inherited(&self) -> bool {
        self.process_id != process::id()
    }
}

impl<T> From<T> for ProcessLocal<T> {
    fn from(value: T) -> Self {
        Self { value: ManuallyDrop::new(value), process_id: process::id() }
    }
}

impl<T> Deref for ProcessLocal<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

impl<T> Drop for ProcessLocal<T> {
    fn drop(&mut self) {
        if !self.is_inherited() {
            // SAFETY: the value is not used after this.
            unsafe { ManuallyDrop::drop(&mut self.value) }
        }
    }
}

/// Returns this process's runtime. The GIL serializes the callers; a lock could be held at the time of a `fork`.
fn get_runtime(py: Python<'_>) -> PyResult<&'static Runtime> {
    static RUNTIME: AtomicPtr<ProcessLocal<Runtime>> = AtomicPtr::new(ptr::null_mut());
    // SAFETY: the pointer is null or comes from the leaked box below.
    if let Some(runtime) = unsafe { RUNTIME.load(Ordering::Acquire).as_ref() }
        && !runtime.is_inherited()
    {
        return Ok(runtime);
    }
    let worker_count = match THREAD_COUNT.load(Ordering::Relaxed) {
        0 => thread::available_parallelism().map_or(1, usize::from).min(WORKER_COUNT_MAX),
        thread_count => thread_count,
    };
    let runtime = start_fork_safe_runtime(worker_count).map_err(|error| convert_error(py, error))?;
    let runtime: &'static ProcessLocal<Runtime> = Box::leak(Box::new(runtime.into()));
    RUNTIME.store(ptr::from_ref(runtime).cast_mut(), Ordering::Release);
    Ok(runtime)
}

/// Starts this process's runtime with `thread_count` threads. Fails if it is running with another count.
#[pyfunction]
pub(crate) fn set_thread_count(py: Python<'_>, thread_count: usize) -> PyResult<()> {
    let previous_count = THREAD_COUNT.swap(thread_count, Ordering::Relaxed);
    let result = get_runtime(py).and_then(|runtime| match runtime.metrics().num_workers() {
        actual_count if actual_count == thread_count => Ok(()),
        actual_count => {
            let cause = format!(
                "thread_count={thread_count} is too late: {actual_count} threads are running; set it before connecting"
            );
            Err(convert_error(py, Error::InvalidArgument(cause)))
        }
    });
    result.inspect_err(|_| THREAD_COUNT.store(previous_count, Ordering::Relaxed))
}

struct ThreadWaker(Thread);

impl Wake for ThreadWaker {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

/// Unlike [`thread::park_timeout`], its wait ends when the thread handles a signal. The futex is 1 after a wakeup.
#[derive(Default)]
struct FutexWaker(AtomicU32);

impl Wake for FutexWaker {
    fn wake(self: Arc<Self>) {
        if self.0.swap(1, Ordering::Release) == 0 {
            // SAFETY: the futex is valid for the duration of the call.
            unsafe { libc::syscall(libc::SYS_futex, self.0.as_ptr(), libc::FUTEX_WAKE | libc::FUTEX_PRIVATE_FLAG, 1) };
        }
    }
}

impl FutexWaker {
    /// Waits for a wakeup, for `timeout`, which is short, or for a signal. Returns whether a signal has ended the wait.
    fn wait_for_wakeup(&self, timeout: Duration) -> bool {
        let timeout = libc::timespec { tv_sec: timeout.as_secs() as _, tv_nsec: timeout.subsec_nanos().into() };
        let operation = libc::FUTEX_WAIT | libc::FUTEX_PRIVATE_FLAG;
        // SAFETY: the futex and the timeout are valid for the duration of the call.
        let result = unsafe { libc::syscall(libc::SYS_futex, self.0.as_ptr(), operation, 0, &raw const timeout) };
        let is_interrupted = result != 0 && std::io::Error::last_os_error().kind() == std::io::ErrorKind::Interrupted;
        self.0.swap(0, Ordering::Acquire);
        is_interrupted
    }
}

/// Polls `future`, whose call began at `start_time`, until it is ready or Python's signal handlers must run.
fn poll_until_signal_check<F: Future>(mut future: Pin<&mut F>, start_time: Instant) -> Option<F::Output> {
    let (futex, now) = (Arc::new(FutexWaker::default()), Instant::now());
    let waker = Waker::from(futex.clone());
    let mut interval =
        ((now - start_time) / SIGNAL_CHECK_DIVISOR).clamp(SIGNAL_CHECK_INTERVAL, SIGNAL_CHECK_INTERVAL_MAX);
    loop {
        if let Poll::Ready(output) = exclude_fork(|| future.as_mut().poll(&mut Context::from_waker(&waker))) {
            return Some(output);
        }
        if futex.wait_for_wakeup(interval.checked_sub(now.elapsed())?) {
            interval = SIGNAL_CHECK_INTERVAL;
        }
    }
}

/// Runs `call` on this thread with the GIL released. An exception from a signal handler cancels it.
pub(crate) fn block_on<T: Send, F: Future<Output = Result<T>> + Send>(
    py: Python<'_>,
    call: impl FnOnce() -> F + Send,
) -> PyResult<T> {
    let handles_signals = is_main_thread(py);
    let runtime = get_runtime(py)?;
    let result = py.detach(|| -> PyResult<Result<T>> {
        let _guards = (HostStateGuard::save_state(), runtime.enter());
        // A signal handler may fork, and the child may return here.
        let mut future = ProcessLocal::from(Box::pin(call()));
        let start_time = Instant::now();
        let result = loop {
            let output = match handles_signals {
                true => poll_until_signal_check(Pin::as_mut(&mut future.value), start_time),
                false => poll_until(Pin::as_mut(&mut future.value), || Some(Duration::MAX)),
            };
            if let Some(result) = output {
                break Ok(result);
            }
            if let Some(result) = run_signal_handlers(runtime, Pin::as_mut(&mut future.value)).transpose() {
                break result;
            }
        };
        exclude_fork(|| drop(future));
        result
    });
    result?.map_err(|error| convert_error(py, error))
}

/// Returns whether Python runs signal handlers in this thread: the one that initialized it, or in a child the one that forked.
///
/// `signal.signal` raises `ValueError` in any other thread, before it rejects `handler=None` with `TypeError`.
/// `threading.main_thread` is no substitute: before Python 3.13, it is the thread that first imported `threading`.
fn is_main_thread(py: Python<'_>) -> bool {
    thread_local! {
        /// The process id for which the result is valid, and the result.
        static CACHED_RESULT: Cell<(u32, bool)> = const { Cell::new((0, false)) };
    }
    let process_id = process::id();
    if CACHED_RESULT.get().0 != process_id {
        // The wrapper in `signal` is Python code, which would run pending handlers.
        let result = py.import("_signal").and_then(|module| module.call_method1("signal", (libc::SIGINT, py.None())));
        CACHED_RESULT.set((process_id, !result.is_err_and(|error| error.is_instance_of::<PyValueError>(py))));
    }
    CACHED_RESULT.get().1
}

/// Polls `future` until it is ready, or until `get_timeout` returns `None`.
fn poll_until<F: Future>(mut future: Pin<&mut F>, get_timeout: impl Fn() -> Option<Duration>) -> Option<F::Output> {
    let waker = Waker::from(Arc::new(ThreadWaker(thread::current())));
    loop {
        if let Poll::Ready(output) = exclude_fork(|| future.as_mut().poll(&mut Context::from_waker(&waker))) {
            return Some(output);
        }
        thread::park_timeout(get_timeout()?);
    }
}

/// Runs Python's pending signal handlers, and returns the output of `future` if it became ready meanwhile.
///
/// A handler may call this library, and wait for a lock or for queue space that `future` holds. So another thread polls
/// `future` for as long as the handlers run.
fn run_signal_handlers<T: Send>(
    runtime: &Runtime,
    future: Pin<&mut (impl Future<Output = Result<T>> + Send)>,
) -> PyResult<Option<Result<T>>> {
    let are_handlers_running = AtomicBool::new(true);
    let poll_future = || {
        let _runtime_guard = runtime.enter();
        poll_until(future, || are_handlers_running.load(Ordering::Acquire).then_some(SIGNAL_CHECK_INTERVAL))
    };
    // SAFETY: the thread is joined below, also after a panic, except in a forked child, where it does not exist.
    // `thread::scope` would wait for it forever there.
    let poller = unsafe { create_thread_builder("epochstore").spawn_unchecked(poll_future) };
    let process_id = process::id();
    // Attaching fails only in a daemon thread while the interpreter exits.
    let handler_result = panic::catch_unwind(|| Python::try_attach(|py| py.check_signals()).transpose());
    are_handlers_running.store(false, Ordering::Release);
    let output = if process::id() == process_id {
        // At the process's thread limit there is no poller, and Ctrl-C must still work.
        poller.ok().and_then(|poller| {
            poller.thread().unpark();
            poller.join().unwrap_or_else(|payload| panic::resume_unwind(payload))
        })
    } else {
        std::mem::forget(poller);
        Some(Err(Error::OutcomeUnknown(format!(
            "a signal handler forked; this call continues in process {process_id}"
        ))))
    };
    handler_result.unwrap_or_else(|payload| panic::resume_unwind(payload)).map(|_| output)
}

/// Makes a normal exit have a nonzero status.
#[pyfunction]
pub(crate) fn fail_exit() {
    epochstore_dataset::set_exit_hook(|| false);
}

/// Waits up to `timeout` for this process's commits, then prints those that are unfinished or have unreported errors.
/// If there are any, it returns `false`, and a normal exit has a nonzero status.
#[pyfunction]
pub(crate) fn finish_commits(py: Python<'_>, timeout: Duration) -> PyResult<bool> {
    let (start_time, mut handler_result) = (Instant::now(), Ok(()));
    while handler_result.is_ok()
        && start_time.elapsed() < timeout
        && !py.detach(|| epochstore_dataset::wait_for_background_commits(SIGNAL_CHECK_INTERVAL))
    {
        handler_result = py.check_signals();
    }
    let is_successful = epochstore_dataset::report_commits_at_exit();
    handler_result.and(Ok(is_successful))
}

type TaskResult = Result<()>;

/// A commit, an abort, a failure report or the release of a reader that runs in the background.
#[pyclass(frozen, name = "Task")]
pub(crate) struct NativeTask(ProcessLocal<watch::Receiver<Option<TaskResult>>>);

impl NativeTask {
    pub(crate) fn spawn(py: Python<'_>, future: impl Future<Output = TaskResult> + Send + 'static) -> PyResult<Self> {
        let (sender, receiver) = watch::channel(None);
        get_runtime(py)?.spawn(async move { sender.send_replace(Some(future.await)) });
        Ok(Self(receiver.into()))
    }

    async fn wait_for_result(&self) -> TaskResult {
        let mut receiver = watch::Receiver::clone(&self.0);
        let result = receiver.wait_for(Option::is_some).await.ok().and_then(|result| result.clone());
        result.unwrap_or_else(|| Err(Error::OutcomeUnknown("a background task panicked".into())))
    }
}

#[pymethods]
impl NativeTask {
    fn is_done(&self) -> bool {
        self.0.borrow().is_some() || self.0.has_changed().is_err()
    }

    fn wait(&self, py: Python<'_>, timeout: Duration) -> PyResult<bool> {
        block_on(py, async || Ok(tokio::time::timeout(timeout, self.wait_for_result()).await.is_ok()))
    }

    fn get_result(&self, py: Python<'_>) -> PyResult<()> {
        block_on(py, async || self.wait_for_result().await)
    }
}
