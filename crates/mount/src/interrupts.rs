//! Decides which signals end a blocked call, and orders later changes after those whose callers have left.
//!
//! The kernel reports every signal without its number, and ignores `SA_RESTART`. Answering each with `EINTR` would make
//! the I/O of any program with a child process or a profiling timer fail at random.

use std::time::Duration;

use fuser::Errno;
use fuser::asynchronous::{RequestContext, Result};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, join_all};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::caller::read_process_file;

/// No signal ends a call that completes within this time.
const INTERRUPTION_DELAY: Duration = Duration::from_secs(1);
/// The kernel reports only a request's first signal, so later ones are polled.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Without a handler these do not terminate a process.
const NON_FATAL_SIGNALS: u64 = build_mask(&[
    libc::SIGCHLD,
    libc::SIGCONT,
    libc::SIGSTOP,
    libc::SIGTSTP,
    libc::SIGTTIN,
    libc::SIGTTOU,
    libc::SIGURG,
    libc::SIGWINCH,
]);
const PROFILING_SIGNALS: u64 = build_mask(&[libc::SIGPROF, libc::SIGVTALRM]);

/// Whether a call may return `EINTR`, which tells a program that the call has changed nothing and can be repeated.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Repetition {
    Safe,
    /// Only a signal that terminates the process ends the call.
    Unsafe,
}

/// Returns `EINTR` once a signal should end the request.
pub(crate) async fn wait_for_interruption<T>(context: &RequestContext, repetition: Repetition) -> Result<T> {
    let deadline = tokio::time::Instant::now() + INTERRUPTION_DELAY;
    let _ = context.interruptible(std::future::pending::<()>()).await;
    tokio::time::sleep_until(deadline).await;
    loop {
        // A thread in another PID namespace has no status here. Its signal may have a handler.
        let status = read_process_file(context, "status").await.unwrap_or_default();
        if has_interrupting_signal(&status, repetition).unwrap_or(repetition == Repetition::Safe) {
            return Err(Errno::EINTR);
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Runs a call that changes nothing in the pool, and cancels it at a signal.
pub(crate) async fn run_query<T>(context: &RequestContext, query: impl Future<Output = Result<T>>) -> Result<T> {
    run_cancellable(context, Repetition::Safe, query).await
}

/// Like [`run_query`] for the signals that `repetition` selects.
pub(crate) async fn run_cancellable<T>(
    context: &RequestContext,
    repetition: Repetition,
    query: impl Future<Output = Result<T>>,
) -> Result<T> {
    tokio::select! {
        biased;
        result = query => result,
        result = wait_for_interruption(context, repetition) => result,
    }
}

/// The changes that are still in progress although their calls have returned.
#[derive(Default)]
pub(crate) struct DetachedChanges(Mutex<Vec<Shared<BoxFuture<'static, ()>>>>);

impl DetachedChanges {
    /// Runs `change` after all detached ones. If `interruption` completes first, returns its result and detaches a change
    /// that has started: cancelling it could not recall its commit, which might then overwrite a later one.
    pub(crate) async fn run_change<T: Send + 'static>(
        &self,
        interruption: impl Future<Output = Result<T>>,
        change: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let mut interruption = std::pin::pin!(interruption);
        let predecessors = {
            let mut changes = self.0.lock();
            changes.retain(|change| change.peek().is_none());
            join_all(changes.clone())
        };
        tokio::select! {
            biased;
            _ = predecessors => {}
            result = &mut interruption => return result,
        }
        let mut task = tokio::spawn(change);
        tokio::select! {
            biased;
            result = &mut task => result.unwrap_or(Err(Errno::EIO)),
            result = interruption => {
                // The result may hold a lock, so a task drops it at once.
                self.0.lock().push(tokio::spawn(task.map(drop)).map(drop).boxed().shared());
                result
            }
        }
    }
}

/// Parses the signal masks in the text of `/proc/THREAD/status`.
fn has_interrupting_signal(status: &str, repetition: Repetition) -> Option<bool> {
    let parse_mask =
        |name: &str| u64::from_str_radix(status.lines().find_map(|line| line.strip_prefix(name))?.trim(), 16).ok();
    let excluded = parse_mask("SigBlk:")? | parse_mask("SigIgn:")? | NON_FATAL_SIGNALS;
    let pending = (parse_mask("SigPnd:")? | parse_mask("ShdPnd:")?) & !excluded;
    let deferred = parse_mask("SigCgt:")? & if repetition == Repetition::Safe { PROFILING_SIGNALS } else { u64::MAX };
    Some(pending & !deferred != 0)
}

const fn build_mask(signals: &[libc::c_int]) -> u64 {
    match signals {
        [] => 0,
        [signal, remainder @ ..] => 1 << (*signal - 1) | build_mask(remainder),
    }
}
