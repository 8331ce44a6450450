//! A commit that every writer starts, and that completes in the background once all have closed.
//!
//! An attached handle stores its close, or its failure. The process that began the attempt polls those records, commits,
//! and stores the result, which an attached handle polls from its first test or wait on.

use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use epochstore_client::{Container, Error, KeyRange, ReadPosition, Result, Snapshot};
use epochstore_protocol::{CheckpointId, SnapshotKind};
use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, TryFutureExt};

use crate::attempt_record::{AttemptStatus, load_status};
use crate::background::{JobId, RunningCommit};
use crate::commit::Ownership;
use crate::format::open_attempt_object;
use crate::names::AttemptId;
use crate::record::{decode_record, encode_record, open_run_object};
use crate::write::{CloseWatcher, Output, WriterTable, is_outage};
use crate::writer::PendingCommit;
use crate::{CheckpointInfo, Run};

/// Holds the results of the run's latest shared commits. The akey is that of the attempt's record.
const RESULTS_DKEY: &[u8] = b"results";
const RESULT_COUNT_MAX: usize = 64;
/// The delay between two polls is the sum of the earlier delays divided by this, within the two bounds.
const POLL_DELAY_DIVISOR: u32 = 16;
const POLL_DELAY_MIN: Duration = Duration::from_millis(2);
const POLL_DELAY_MAX: Duration = Duration::from_secs(1);
/// A commit that lacks writers checks their processes at this interval.
const PROCESS_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// How long a writer waits for the stored result of an attempt that another process has ended. It names the cause.
const RESULT_TIMEOUT: Duration = Duration::from_secs(3);

/// The part of an attached handle in a shared commit.
pub(crate) struct BackgroundClose {
    output: Arc<Output>,
    attempt: AttemptId,
    job_id: JobId,
    close: Shared<BoxFuture<'static, Result<()>>>,
    /// Dropping it ends the polls.
    result: OnceLock<PendingCommit>,
}

#[derive(Default)]
struct PollTimer {
    /// The sum of the delays, which excludes any time for which the process is suspended.
    wait_duration: Duration,
}

impl PollTimer {
    async fn wait_for_next_poll(&mut self) {
        let delay = (self.wait_duration / POLL_DELAY_DIVISOR).clamp(POLL_DELAY_MIN, POLL_DELAY_MAX);
        tokio::time::sleep(delay).await;
        self.wait_duration += delay;
    }
}

impl Ownership {
    /// Returns once all writers have closed permanently. It has no timeout, and outlasts an outage of the pool. It fails once
    /// a writer is known to have failed or died.
    pub(crate) async fn wait_for_writers(&self) -> Result<()> {
        let attached_count = self.writer_count.load(Ordering::SeqCst).saturating_sub(1) as usize;
        if attached_count == 0 {
            return Ok(());
        }
        let writers = WriterTable::new(open_attempt_object(self.run.get_container(), self.attempt));
        let (mut watcher, mut timer) = (CloseWatcher::new(writers), PollTimer::default());
        let mut next_check_duration = PROCESS_CHECK_INTERVAL;
        loop {
            let result = match watcher.count_closed_writers(self.attempt.step).await {
                Ok(closed_count) if closed_count >= attached_count => return Ok(()),
                Ok(_) if timer.wait_duration >= next_check_duration => {
                    next_check_duration = timer.wait_duration + PROCESS_CHECK_INTERVAL;
                    self.verify_open().and_then(|()| watcher.verify_processes(self.attempt.step)).await
                }
                Ok(_) => self.verify_open().await,
                Err(error) => Err(error),
            };
            match result {
                Err(error) if !can_outage_end(&error) => return Err(error),
                _ => timer.wait_for_next_poll().await,
            }
        }
    }
}

impl BackgroundClose {
    /// Closes `output` permanently as `writer_id`, or reports `failure`. The process's exit waits for that.
    pub(crate) fn start(output: Arc<Output>, job_id: JobId, writer_id: Option<u64>, failure: Option<String>) -> Self {
        output.close_for_commit();
        let (attempt, name) = (output.get_attempt(), output.object.get_container().get_name());
        let description = format!("the background close of step {} of run {name:?}", attempt.step);
        let (mut running, task_output) = (RunningCommit::register(job_id, attempt.serial, description), output.clone());
        let task = tokio::spawn(async move {
            let result = close_output(task_output, attempt, writer_id, failure).await;
            running.record_result(result.clone().err());
            result
        });
        let report_stop = |error| Err(Error::OutcomeUnknown(format!("a background close stopped: {error}")));
        let close = task.map(move |result| result.unwrap_or_else(report_stop)).boxed().shared();
        Self { output, attempt, job_id, close, result: OnceLock::new() }
    }

    /// Returns the result of this handle's close, without waiting for other writers.
    pub(crate) async fn wait_for_close(&self) -> Result<()> {
        let result = self.close.clone().await;
        self.mark_reported();
        result
    }

    /// Records that a caller has received a result, so that the exit prints no failure of the close.
    pub(crate) fn mark_reported(&self) {
        self.job_id.mark_reported(self.attempt.serial);
    }

    /// Returns the result of the commit. The first call starts the polls.
    pub(crate) fn watch_result(&self) -> PendingCommit {
        let start_polls = || {
            let (task, handle) = wait_for_result(self.output.clone(), self.attempt, self.close.clone()).remote_handle();
            tokio::spawn(task);
            handle.boxed().shared()
        };
        self.result.get_or_init(start_polls).clone()
    }
}

/// Stores the result of a shared commit, and removes the oldest ones. It passes any fence, to report a takeover too.
pub(crate) async fn store_result(
    container: &Container,
    attempt: AttemptId,
    result: &Result<CheckpointInfo>,
) -> Result<()> {
    let object = open_run_object(&container.with_fence_token(u64::MAX));
    let range = KeyRange { limit: usize::MAX, ..KeyRange::default() };
    let mut batch = object.get_container().begin_batch();
    let akeys = object.list_akeys(RESULTS_DKEY, &range, &ReadPosition::Latest).await?.keys;
    for akey in &akeys[..akeys.len().saturating_sub(RESULT_COUNT_MAX - 1)] {
        batch.punch_akey(&object, RESULTS_DKEY, akey)?;
    }
    let record = encode_record(&result.as_ref().map(|info| &info.snapshot));
    batch.put_value(&object, RESULTS_DKEY, attempt.format_key().as_bytes(), record)?;
    batch.commit().await.map(drop)
}

async fn close_output(
    output: Arc<Output>,
    attempt: AttemptId,
    writer_id: Option<u64>,
    failure: Option<String>,
) -> Result<()> {
    if let Some(reason) = &failure {
        output.record_failure(reason);
    }
    if let Err(error) = output.wait_for_blocks().and_then(|()| output.close_other_handles()).await {
        output.get_group().record_failure(&error);
    }
    let Err(error) = output.flush_and_close(writer_id).await else { return Ok(()) };
    // The commit can start, and refuse a repetition of the close, before the first reply has arrived.
    if matches!(error, Error::Fenced { .. }) && is_close_stored(&output, attempt).await == Ok(true) {
        return Ok(());
    }
    output.discard().await;
    Err(output.explain_fence(error).await)
}

/// Returns the stored failure of the shared commit of `attempt`, for another call of one of its writers.
pub(crate) async fn load_commit_error(container: &Container, attempt: AttemptId) -> Option<Error> {
    match load_result(container, attempt).await.ok()??.err()? {
        error @ (Error::ConditionFailed(_) | Error::Fenced { .. }) => Some(error),
        error => Some(Error::ConditionFailed(format!("the commit of step {} has failed: {error}", attempt.step))),
    }
}

async fn load_result(container: &Container, attempt: AttemptId) -> Result<Option<Result<Option<Snapshot>>>> {
    let (object, akey) = (open_run_object(container), attempt.format_key());
    let stored = object.get(RESULTS_DKEY, akey.as_bytes(), &ReadPosition::Latest).await?.value;
    stored.map(|stored| decode_record(&stored.value)).transpose()
}

/// Repeats [`store_result`] in the background, until it is stored or refused permanently. An attempt whose abort has failed
/// too stays open, so only this ends the polls.
pub(crate) fn repeat_result_store(container: Container, attempt: AttemptId, result: Result<CheckpointInfo>) {
    tokio::spawn(async move {
        while store_result(&container, attempt, &result).await.is_err_and(|error| is_transient(&error)) {
            tokio::time::sleep(POLL_DELAY_MAX).await;
        }
    });
}

/// A commit creates its snapshot before it removes the close from the latest state, so this order misses none.
async fn is_close_stored(output: &Output, attempt: AttemptId) -> Result<bool> {
    if output.has_permanent_close(&ReadPosition::Latest).await? {
        return Ok(true);
    }
    let is_of_attempt = |snapshot: &&Snapshot| matches!(snapshot.get_kind(), SnapshotKind::Run(_, id) if id == CheckpointId::from(attempt));
    match output.object.get_container().list_snapshots().await?.iter().find(is_of_attempt) {
        Some(snapshot) => output.has_permanent_close(&ReadPosition::Epoch(snapshot.epoch)).await,
        None => Ok(false),
    }
}

async fn wait_for_result(
    output: Arc<Output>,
    attempt: AttemptId,
    close: impl Future<Output = Result<()>>,
) -> Result<CheckpointInfo> {
    let close_result = close.await;
    let run = Run::new_on_static_runtime(output.object.get_container().clone());
    let (mut timer, mut end_duration) = (PollTimer::default(), None);
    loop {
        match load_progress(&run, attempt).await {
            // A writer beyond the writer count is not part of the checkpoint.
            Ok(Progress::Ended(Ok(info))) if close_result.is_err() => match is_close_stored(&output, attempt).await {
                Ok(true) => return Ok(info),
                Err(error) if can_outage_end(&error) => {}
                _ => return close_result.and(Ok(info)),
            },
            Ok(Progress::Ended(result)) => return result,
            // To the other writers this one is missing, so only its own process can end the job.
            Ok(Progress::Pending) if output.is_report_denied() => {
                return Err(Error::PermissionDenied(format!(
                    "step {} cannot commit, and stays pending for its other writers until it is aborted, because the pool \
                     also denies this writer's failure report: {}",
                    attempt.step,
                    close_result.err().map(|error| error.to_string()).unwrap_or_default()
                )));
            }
            Ok(Progress::Abandoned)
                if timer.wait_duration > *end_duration.get_or_insert(timer.wait_duration) + RESULT_TIMEOUT =>
            {
                return Err(Error::ConditionFailed(format!(
                    "step {} has no checkpoint: an abort, a rollback, a deletion or a newer job ended the attempt",
                    attempt.step
                )));
            }
            Err(error) if !can_outage_end(&error) => return Err(error),
            _ => {}
        }
        timer.wait_for_next_poll().await;
    }
}

enum Progress {
    Pending,
    Ended(Result<CheckpointInfo>),
    /// The attempt is not open, and has neither a result nor a checkpoint.
    Abandoned,
}

/// A commit promotes its snapshot, stores its result and then changes its record, so this order misses no success.
async fn load_progress(run: &Run, attempt: AttemptId) -> Result<Progress> {
    let (object, position) = (open_run_object(run.get_container()), ReadPosition::Latest);
    let status = load_status(&object, attempt, &position).await?;
    let snapshot = match load_result(run.get_container(), attempt).await? {
        Some(Ok(snapshot)) => snapshot,
        Some(Err(error)) => return Ok(Progress::Ended(Err(error))),
        // The process that began the attempt may have died after the promotion.
        None => run.load_checkpoints().await?.remove(&attempt),
    };
    Ok(match (snapshot, status) {
        (Some(snapshot), _) => Progress::Ended(Ok(run.add_size(CheckpointInfo::new(attempt, Some(snapshot))).await?)),
        (None, Some(AttemptStatus::Open | AttemptStatus::OpenOverlapping)) => Progress::Pending,
        (None, _) => Progress::Abandoned,
    })
}

pub(crate) fn is_transient(error: &Error) -> bool {
    can_outage_end(error) || matches!(error, Error::NoSpace(_))
}

/// One server that refuses this client's history may only lag. A refusal at the end of a whole timeout is permanent.
fn can_outage_end(error: &Error) -> bool {
    is_outage(error) && !epochstore_protocol::Error::from(error.clone()).is_history_refusal()
}
