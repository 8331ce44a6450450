//! Makes `fork` wait until no other thread runs this library's code.
//!
//! A child has only the forking thread, so it could never acquire a process-wide lock that another thread held: pyo3's
//! deferred reference counts, `parking_lot`'s table, the stripe buffer pool or a lazily initialized static. See
//! `journal/python-fork.md`.

use std::cell::RefCell;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Once, PoisonError, RwLock, RwLockReadGuard, RwLockWriteGuard};
use std::thread;

use epochstore_client::{Result, start_runtime};
use tokio::runtime::Runtime;

/// Shared by the runtime's threads while they are not parked, and by other threads while they poll. Code that runs with
/// the GIL needs no share, because `os.fork` holds the GIL. No holder may wait for the GIL.
static FORK_LOCK: RwLock<()> = RwLock::new(());

thread_local! {
    static SHARED_GUARD: RefCell<Option<RwLockReadGuard<'static, ()>>> = const { RefCell::new(None) };
    static EXCLUSIVE_GUARD: RefCell<Option<RwLockWriteGuard<'static, ()>>> = const { RefCell::new(None) };
}

/// Runs `body`, which must not wait for another task, while no thread can fork.
pub(crate) fn exclude_fork<T>(body: impl FnOnce() -> T) -> T {
    let _guard = lock_shared();
    body()
}

/// Starts a runtime whose threads are parked during every `fork`.
pub(crate) fn start_fork_safe_runtime(worker_count: usize) -> Result<Runtime> {
    static REGISTRATION: Once = Once::new();
    REGISTRATION.call_once(|| {
        // SAFETY: the handlers do not unwind, and Python never unloads an extension module.
        unsafe { libc::pthread_atfork(Some(prepare_fork), Some(finish_fork), Some(finish_fork)) };
    });
    let starting_count = Arc::new(AtomicUsize::new(worker_count));
    let (remaining_count, caller) = (starting_count.clone(), thread::current());
    let runtime = start_runtime(worker_count, |builder| {
        builder.on_thread_unpark(|| SHARED_GUARD.set(Some(lock_shared()))).on_thread_park(move || {
            if SHARED_GUARD.take().is_none() {
                remaining_count.fetch_sub(1, Ordering::Release);
                caller.unpark();
            }
        });
    })?;
    // A thread has no share before it first parks, so it must get no task until then.
    while starting_count.load(Ordering::Acquire) > 0 {
        thread::park();
    }
    Ok(runtime)
}

fn lock_shared() -> RwLockReadGuard<'static, ()> {
    FORK_LOCK.read().unwrap_or_else(PoisonError::into_inner)
}

extern "C" fn prepare_fork() {
    // This fails only in an exit handler, after the thread's variables have been destroyed.
    let _ = EXCLUSIVE_GUARD
        .try_with(|guard| guard.replace(Some(FORK_LOCK.write().unwrap_or_else(PoisonError::into_inner))));
}

extern "C" fn finish_fork() {
    let _ = EXCLUSIVE_GUARD.try_with(RefCell::take);
}
