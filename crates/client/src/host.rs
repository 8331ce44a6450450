//! Keeps the library from disturbing the program that links it.

use std::ffi::c_int;
use std::marker::PhantomData;
use std::mem::MaybeUninit;
use std::ops::RangeInclusive;
use std::panic::AssertUnwindSafe;

use epochstore_transport::{create_thread_builder, get_thread_stack_bytes};
use tokio::runtime::{Builder, Runtime};

use crate::{Error, Result};

/// Has room for the `fenv_t` of every Linux architecture.
type FloatEnvironment = [u64; 8];

/// A fault raises these in the thread that caused it. Blocking them would bypass the host's crash handlers.
const FAULT_SIGNALS: [c_int; 6] =
    [libc::SIGSEGV, libc::SIGBUS, libc::SIGFPE, libc::SIGILL, libc::SIGTRAP, libc::SIGSYS];
const THREAD_COUNT_MAX: usize = 256;

#[link(name = "m")]
unsafe extern "C" {
    fn fegetenv(environment: *mut FloatEnvironment) -> c_int;
    fn fesetenv(environment: *const FloatEnvironment) -> c_int;
}

/// Returns `FE_DFL_ENV`: no traps, no flags, and rounding to nearest.
#[cfg(not(all(target_env = "gnu", any(target_arch = "powerpc", target_arch = "powerpc64"))))]
fn get_default_float_environment() -> *const FloatEnvironment {
    std::ptr::without_provenance(usize::MAX)
}

/// Returns `FE_DFL_ENV`, which is the address of a constant here.
#[cfg(all(target_env = "gnu", any(target_arch = "powerpc", target_arch = "powerpc64")))]
fn get_default_float_environment() -> *const FloatEnvironment {
    #[link(name = "m")]
    unsafe extern "C" {
        static __fe_dfl_env: f64;
    }
    (&raw const __fe_dfl_env).cast()
}

/// Gives this thread the default floating-point environment, which Rust code requires. Dropping it restores the host
/// program's traps, exception flags, rounding mode and `errno`.
pub struct HostStateGuard {
    float_environment: FloatEnvironment,
    errno: c_int,
    _not_send: PhantomData<*const ()>,
}

impl HostStateGuard {
    /// Saves the state of this thread.
    pub fn save_state() -> Self {
        let mut float_environment = FloatEnvironment::default();
        // SAFETY: the buffer holds an `fenv_t`, and the address of `errno` is valid in this thread.
        let errno = unsafe {
            fegetenv(&raw mut float_environment);
            fesetenv(get_default_float_environment());
            *libc::__errno_location()
        };
        Self { float_environment, errno, _not_send: PhantomData }
    }
}

impl Drop for HostStateGuard {
    fn drop(&mut self) {
        // SAFETY: `fegetenv` filled the buffer, and the address of `errno` is valid in this thread.
        unsafe {
            fesetenv(&raw const self.float_environment);
            *libc::__errno_location() = self.errno;
        }
    }
}

/// Blocks the asynchronous signals in this thread, and holds the mask to restore.
struct SignalMaskGuard(libc::sigset_t);

impl SignalMaskGuard {
    fn block_signals() -> Self {
        let (mut blocked, mut previous) = (MaybeUninit::zeroed(), MaybeUninit::zeroed());
        // SAFETY: both pointers refer to signal sets, for which zeros are a valid value.
        unsafe {
            libc::sigfillset(blocked.as_mut_ptr());
            for signal in FAULT_SIGNALS {
                libc::sigdelset(blocked.as_mut_ptr(), signal);
            }
            libc::pthread_sigmask(libc::SIG_BLOCK, blocked.as_ptr(), previous.as_mut_ptr());
            Self(previous.assume_init())
        }
    }
}

impl Drop for SignalMaskGuard {
    fn drop(&mut self) {
        // SAFETY: the pointer refers to a signal set.
        unsafe { libc::pthread_sigmask(libc::SIG_SETMASK, &raw const self.0, std::ptr::null_mut()) };
    }
}

/// Starts a runtime whose threads receive none of the host program's signals and have none of its floating-point traps.
/// `configure` can make further settings.
pub fn start_runtime(worker_count: usize, configure: impl FnOnce(&mut Builder)) -> Result<Runtime> {
    check_setting("thread_count", worker_count, 1..=THREAD_COUNT_MAX)?;
    // A thread inherits both from the thread that starts it.
    let _guards = (HostStateGuard::save_state(), SignalMaskGuard::block_signals());
    let mut builder = Builder::new_multi_thread();
    builder.thread_stack_size(get_thread_stack_bytes());
    configure(builder.worker_threads(worker_count).thread_name("epochstore").enable_all());
    let describe_error = |error| Error::Io(format!("cannot start the client's threads: {error}"));
    // Tokio panics if it cannot start its first thread.
    let _ = create_thread_builder("epochstore").spawn(|| ()).map_err(describe_error)?.join();
    builder.build().map_err(describe_error)
}

/// Runs `call` on a thread that may block, or on the current one if the process cannot start another.
pub async fn run_blocking_call<T: Send + 'static>(call: impl FnOnce() -> T + Send + 'static) -> Result<T> {
    // Tokio panics if it cannot start a thread.
    let probe = {
        let _guard = SignalMaskGuard::block_signals();
        create_thread_builder("epochstore").spawn(|| ())
    };
    let Ok(probe) = probe else { return Ok(call()) };
    let _ = probe.join();
    let task = std::panic::catch_unwind(AssertUnwindSafe(|| tokio::task::spawn_blocking(call)))
        .map_err(|_| Error::Io("cannot start a thread; raise RLIMIT_NPROC or pids.max".into()))?;
    task.await.map_err(|error| match error.try_into_panic() {
        Ok(payload) => std::panic::resume_unwind(payload),
        Err(error) => Error::Io(format!("the runtime has stopped: {error}")),
    })
}

/// Returns whether this thread can no longer use a runtime. That is so in `atexit` handlers and static destructors.
pub fn are_thread_locals_destroyed() -> bool {
    tokio::runtime::Handle::try_current().is_err_and(|error| error.is_thread_local_destroyed())
}

/// Runs `body` on a new thread that receives no signals, and waits for its result.
pub fn run_on_new_thread<T: Send>(body: impl FnOnce() -> T + Send) -> Result<T> {
    std::thread::scope(|scope| {
        let thread = {
            let _guards = (HostStateGuard::save_state(), SignalMaskGuard::block_signals());
            create_thread_builder("epochstore").spawn_scoped(scope, body)
        };
        let thread = thread.map_err(|error| Error::Io(format!("cannot start a thread: {error}")))?;
        Ok(thread.join().unwrap_or_else(|payload| std::panic::resume_unwind(payload)))
    })
}

pub(crate) fn check_setting(name: &str, value: usize, range: RangeInclusive<usize>) -> Result<()> {
    if range.contains(&value) {
        return Ok(());
    }
    Err(Error::InvalidArgument(format!("{name}={value} must be from {} to {}", range.start(), range.end())))
}
