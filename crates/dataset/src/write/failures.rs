//! The first failure of a handle, and how it reaches the commit.
//!
//! Every call that adds to an attempt runs in [`Output::run_call`]. If it fails for another reason than its arguments, its
//! part is missing, so every later call fails, and an attached handle stores the failure in the pool.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use epochstore_client::{Error, Result};
use tokio::sync::OnceCell;

use super::Output;
use crate::shared_commit::{is_transient, load_commit_error};

const REASON_BYTES_MAX: usize = 512;
const REPORT_RETRY_DELAY: Duration = Duration::from_secs(1);

/// The progress of a handle's failure report.
#[derive(Default)]
pub(super) struct FailureReport {
    /// Present if the failure came with a reason of its own.
    reason: OnceLock<String>,
    /// Whether the pool has stored the report, or refused it permanently.
    is_finished: AtomicBool,
    is_denied: AtomicBool,
    has_task: AtomicBool,
    /// The failure of the shared commit whose abort has fenced this handle.
    commit_error: OnceCell<Option<Error>>,
}

/// Records a cancellation or a panic, unless its output is taken.
struct InterruptionGuard<'a>(Option<&'a Arc<Output>>);

impl Output {
    /// Runs a whole put, declaration or lookup of a variable. Any failure other than a refused argument is permanent.
    pub(crate) async fn run_call<T, F>(self: &Arc<Self>, call: impl FnOnce() -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let mut guard = InterruptionGuard(Some(self));
        let result = match self.check_failure() {
            Err(error) if self.check_open().is_ok() => Err(error),
            _ => call().await,
        };
        guard.0 = None;
        match result {
            Err(error) if !is_refused_argument(&error) => {
                Box::pin(self.fail_call(&error)).await;
                Err(Box::pin(self.explain_fence(error)).await)
            }
            result => result,
        }
    }

    /// Makes the `error` of a call permanent. It does nothing on a closed handle, whose calls add nothing to the attempt.
    pub(crate) async fn fail_call(self: &Arc<Self>, error: &Error) {
        if self.check_open().is_err() {
            return;
        }
        self.queue.record_failure(error.clone());
        self.group.record_failure(error);
        // An unclosed stream makes the commit fail by itself. After an outage, the caller has waited for a whole timeout.
        let is_first = !self.report.has_task.load(Ordering::SeqCst);
        self.publish_failure(is_first && self.are_streams_closed() && !is_outage(error)).await;
    }

    /// Fails every later call and flush with an error that quotes `reason`. It sends no request.
    pub(crate) fn record_failure(&self, reason: &str) {
        self.report.reason.get_or_init(|| reason.into());
        self.queue.record_failure(build_failure_error(self.step, reason));
    }

    /// Fails every later call and the writes in flight, as a cancelled put does. That may precede the registration of a stream,
    /// so the writer's other handles fail too, and the failure is stored in the background.
    pub(crate) fn record_interruption(self: &Arc<Self>) {
        drop(self.queue.create_guard());
        if let (Ok(()), Err(error)) = (self.check_open(), self.check_failure()) {
            self.group.record_failure(&error);
            if !self.is_owner {
                let (output, session) = (self.clone(), self.object.get_container().get_pool().get_session());
                session.get_runtime().spawn(async move { output.publish_failure(false).await });
            }
        }
    }

    pub(crate) fn check_failure(&self) -> Result<()> {
        self.queue.check_failure()
    }

    /// Returns whether the pool has denied a failure report, so that the commit cannot learn of this handle's failure.
    pub(crate) fn is_report_denied(&self) -> bool {
        self.report.is_denied.load(Ordering::SeqCst)
    }

    /// Fails every later call, and stores `reason` so that the commit fails too.
    pub(crate) async fn report_failure(&self, reason: &str) -> Result<()> {
        self.record_failure(truncate_reason(reason));
        self.store_report(reason).await
    }

    /// Returns the failure of the shared commit if `error` is the fence that has followed it, and otherwise `error`.
    pub(crate) async fn explain_fence(&self, error: Error) -> Error {
        if !(matches!(error, Error::Fenced { .. }) && self.has_writer_count) {
            return error;
        }
        let load = || load_commit_error(self.object.get_container(), self.get_attempt());
        self.report.commit_error.get_or_init(load).await.clone().unwrap_or(error)
    }

    /// Stores the first failure of an attached handle. That continues in the background, after one awaited request if
    /// `should_wait`.
    pub(super) async fn publish_failure(self: &Arc<Self>, should_wait: bool) {
        let is_finished = |output: &Self| output.report.is_finished.load(Ordering::SeqCst);
        let reason = match self.check_failure() {
            Ok(()) | Err(Error::Fenced { .. }) => return,
            Err(_) if self.is_owner || is_finished(self) => return,
            Err(error) => self.report.reason.get().cloned().unwrap_or_else(|| error.to_string()),
        };
        if should_wait && !self.store_report(&reason).await.is_err_and(|error| is_transient(&error)) {
            return;
        }
        if !self.report.has_task.swap(true, Ordering::SeqCst) {
            let output = self.clone();
            tokio::spawn(async move {
                while !is_finished(&output) && output.store_report(&reason).await.is_err() {
                    tokio::time::sleep(REPORT_RETRY_DELAY).await;
                }
            });
        }
    }

    async fn store_report(&self, reason: &str) -> Result<()> {
        let result = self.store_failure(truncate_reason(reason)).await;
        let FailureReport { is_denied, is_finished, .. } = &self.report;
        is_denied.fetch_or(matches!(result, Err(Error::PermissionDenied(_))), Ordering::SeqCst);
        is_finished.fetch_or(!result.as_ref().is_err_and(is_transient), Ordering::SeqCst);
        result
    }
}

impl Drop for InterruptionGuard<'_> {
    fn drop(&mut self) {
        if let Some(output) = self.0.filter(|output| output.check_open().is_ok()) {
            output.record_interruption();
        }
    }
}

pub(crate) fn build_failure_error(step: i64, reason: &str) -> Error {
    Error::ConditionFailed(format!("step {step} cannot commit: a rank has failed: {reason}"))
}

/// Returns whether a call with this `error` was wrong, and has changed nothing.
pub(crate) fn is_refused_argument(error: &Error) -> bool {
    matches!(error, Error::InvalidArgument(_) | Error::AlreadyExists(_) | Error::NotFound(_))
}

pub(crate) fn is_outage(error: &Error) -> bool {
    matches!(error, Error::Unavailable(_) | Error::OutcomeUnknown(_))
}

fn truncate_reason(reason: &str) -> &str {
    &reason[..reason.floor_char_boundary(REASON_BYTES_MAX)]
}
