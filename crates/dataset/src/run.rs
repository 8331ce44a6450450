//! A container of checkpoints, and their listing.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use epochstore_client::{Container, Epoch, Error, ReadPosition, Result, Snapshot};
use epochstore_protocol::{CheckpointId, RunMarker, SnapshotKind};
use futures::{StreamExt, TryStreamExt, stream};

use crate::CheckpointReader;
use crate::attempt_record::{AttemptStatus, load_attempt_records, load_begin_time};
use crate::background::{CommitWaiter, JobId};
use crate::lifecycle::SharedLifecycle;
use crate::names::AttemptId;
use crate::record::{decode_record, encode_record, open_run_object};

/// Upper bound of the checkpoints whose size a listing reads at once.
const SIZE_LOOKUP_COUNT_MAX: usize = 64;

/// The checkpoints of one simulation run. A `Run` and its clones are one job.
///
/// If a background commit fails and no caller receives its result, the next call on the run returns that error instead
/// of doing its work. Dropping the last handle of the run and its writers outside a spawned task blocks until its
/// commits have ended. That needs a multi-thread runtime; on another one, call [`Self::wait_for_commits`].
#[derive(Clone)]
pub struct Run {
    pub(crate) shared: Arc<SharedRun>,
    pub(crate) commit_waiter: Option<Arc<CommitWaiter>>,
}

pub(crate) struct SharedRun {
    container: Container,
    pub(crate) job_id: JobId,
    lifecycle: Arc<SharedLifecycle>,
}

/// Chooses a complete checkpoint.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum CheckpointSelector {
    /// The one that began last. After a restart from an older step, that need not be the highest step.
    #[default]
    Latest,
    /// The latest one with this step.
    Step(i64),
    /// The one with this [`CheckpointInfo::id`].
    Id(u64),
}

/// One entry of a run's listing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CheckpointInfo {
    /// Unique in the run, and ascending with the beginning of the attempts. It is the epoch of that beginning.
    pub id: u64,
    /// The step.
    pub step: i64,
    /// The snapshot that holds a complete checkpoint. `None` for an attempt that is in progress or was abandoned.
    pub snapshot: Option<Snapshot>,
    /// Whether retention keeps it regardless of its age.
    pub is_pinned: bool,
    /// The sum of [`VariableDefinition::compute_size_bytes`](crate::VariableDefinition::compute_size_bytes) over a
    /// complete checkpoint. Only its commit and [`Run::list_checkpoints_with_sizes`] return it.
    pub size_bytes: Option<u64>,
    /// The bytes that its ranks have stored, after compression and before parity. Incremental variables and the texts of
    /// strings do not count. `None` where `size_bytes` is, and for a checkpoint of release 0.5.0 or earlier.
    pub stored_bytes: Option<u64>,
}

impl CheckpointInfo {
    pub(crate) fn new(attempt: AttemptId, snapshot: Option<Snapshot>) -> Self {
        let is_pinned = snapshot.as_ref().is_some_and(is_pin);
        Self { id: attempt.serial, step: attempt.step, snapshot, is_pinned, size_bytes: None, stored_bytes: None }
    }

    /// Returns the pool time from the beginning of a complete checkpoint until its commit took the snapshot.
    pub fn get_duration(&self) -> Option<Duration> {
        Some(self.snapshot.as_ref()?.epoch.to_unix_time().saturating_sub(Epoch(self.id).to_unix_time()))
    }
}

impl CheckpointSelector {
    fn matches_attempt(self, attempt: AttemptId) -> bool {
        match self {
            Self::Latest => true,
            Self::Step(step) => attempt.step == step,
            Self::Id(id) => attempt.serial == id,
        }
    }
}

impl fmt::Display for CheckpointSelector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Latest => formatter.write_str("complete checkpoint"),
            Self::Step(step) => write!(formatter, "complete checkpoint with step={step}"),
            Self::Id(id) => write!(formatter, "complete checkpoint with id={id}"),
        }
    }
}

impl Run {
    /// Uses `container` as a run. An empty container is a run without checkpoints.
    pub fn new(container: Container) -> Self {
        let run = Self::new_on_static_runtime(container);
        Self { commit_waiter: Some(Arc::new(CommitWaiter(run.shared.job_id))), ..run }
    }

    /// Like [`Self::new`], for a runtime that lives until the process exits. Dropping the run never blocks.
    pub fn new_on_static_runtime(container: Container) -> Self {
        let shared = SharedRun { container, job_id: JobId::allocate(), lifecycle: Arc::default() };
        Self { shared: Arc::new(shared), commit_waiter: None }
    }

    /// Waits for the job's background commits, and returns the first failure that no other call has returned.
    pub async fn wait_for_commits(&self) -> Result<()> {
        self.get_lifecycle().wait_for_commits().await;
        self.check_background_commits()
    }

    /// Returns the job's position, for [`Self::import_position`] in another process.
    #[doc(hidden)]
    pub fn export_position(&self) -> Vec<u8> {
        encode_record(&self.get_lifecycle().read_state(|state| state.copy_position()))
    }

    /// Gives a new job the position of the one that it is a copy of.
    #[doc(hidden)]
    pub fn import_position(&self, position: &[u8]) -> Result<()> {
        let position = decode_record(position)?;
        self.get_lifecycle().update_state(|state| state.set_position(position));
        Ok(())
    }

    /// Returns the container.
    pub fn get_container(&self) -> &Container {
        &self.shared.container
    }

    /// Lists the complete checkpoints and the incomplete attempts, in the order in which they began.
    pub async fn list_checkpoints(&self) -> Result<Vec<CheckpointInfo>> {
        self.check_background_commits()?;
        // A commit creates the snapshot before it removes the record, so this order misses no attempt.
        let records = load_attempt_records(&open_run_object(self.get_container())).await?;
        let incomplete = records.iter().filter(|record| record.status != AttemptStatus::Unlisted);
        let mut entries: BTreeMap<_, _> = incomplete.map(|record| (record.attempt, None)).collect();
        let complete = self.load_checkpoints().await?;
        entries.extend(complete.into_iter().map(|(attempt, snapshot)| (attempt, Some(snapshot))));
        Ok(entries.into_iter().map(|(attempt, snapshot)| CheckpointInfo::new(attempt, snapshot)).collect())
    }

    /// Like [`Self::list_checkpoints`], with one more read per complete checkpoint for its size. A checkpoint that is
    /// deleted during the call may have none.
    pub async fn list_checkpoints_with_sizes(&self) -> Result<Vec<CheckpointInfo>> {
        let lookups = stream::iter(self.list_checkpoints().await?).map(|info| self.add_size(info));
        lookups.buffered(SIZE_LOOKUP_COUNT_MAX).try_collect().await
    }

    /// Returns when a listed checkpoint began, since 1970 by the servers' clocks, or `None` if its data has been removed.
    pub async fn load_begin_time(&self, info: &CheckpointInfo) -> Result<Option<Duration>> {
        let attempt = AttemptId { serial: info.id, step: info.step };
        let position =
            info.snapshot.as_ref().map_or(ReadPosition::Latest, |snapshot| ReadPosition::Epoch(snapshot.epoch));
        match load_begin_time(&open_run_object(self.get_container()), attempt, &position).await {
            Err(Error::EpochReclaimed { .. }) => Ok(None),
            result => result,
        }
    }

    pub(crate) async fn add_size(&self, info: CheckpointInfo) -> Result<CheckpointInfo> {
        let Some(snapshot) = info.snapshot.clone() else { return Ok(info) };
        let attempt = AttemptId { serial: info.id, step: info.step };
        match CheckpointReader::new(self.get_container(), attempt, snapshot).load_sizes().await {
            Err(Error::EpochReclaimed { .. }) => Ok(info),
            result => result.map(|(size_bytes, stored_bytes)| CheckpointInfo {
                size_bytes: Some(size_bytes),
                stored_bytes,
                ..info
            }),
        }
    }

    pub(crate) async fn find_checkpoint(&self, selector: CheckpointSelector) -> Result<(AttemptId, Snapshot)> {
        let checkpoints = self.load_checkpoints().await?;
        let attempt = self.select_checkpoint(&checkpoints, selector).await?;
        Ok((attempt, checkpoints[&attempt].clone()))
    }

    pub(crate) async fn load_checkpoints(&self) -> Result<BTreeMap<AttemptId, Snapshot>> {
        Ok(index_checkpoints(&self.get_container().list_snapshots().await?))
    }

    /// Returns the one of `checkpoints` that `selector` chooses. The error names a matching incomplete attempt.
    pub(crate) async fn select_checkpoint(
        &self,
        checkpoints: &BTreeMap<AttemptId, Snapshot>,
        selector: CheckpointSelector,
    ) -> Result<AttemptId> {
        if let Some(&attempt) = checkpoints.keys().rfind(|attempt| selector.matches_attempt(**attempt)) {
            return Ok(attempt);
        }
        let records = load_attempt_records(&open_run_object(self.get_container())).await?;
        let mut listed = records.iter().filter(|record| record.status != AttemptStatus::Unlisted);
        let detail = listed.rfind(|record| selector.matches_attempt(record.attempt)).map_or(String::new(), |record| {
            let cause = match record.status {
                AttemptStatus::Open | AttemptStatus::OpenOverlapping => "it is in progress, or its job has died",
                _ => "it failed or was aborted",
            };
            format!(
                "; the attempt with step={} and id={} is incomplete: {cause}",
                record.attempt.step, record.attempt.serial
            )
        });
        Err(Error::NotFound(format!("run {:?} has no {selector}{detail}", self.get_container().get_name())))
    }

    pub(crate) fn get_lifecycle(&self) -> &Arc<SharedLifecycle> {
        &self.shared.lifecycle
    }

    pub(crate) fn check_background_commits(&self) -> Result<()> {
        self.shared.job_id.take_failure()
    }

    /// Returns a clone that does not count as a handle of the application.
    pub(crate) fn clone_for_task(&self) -> Self {
        Self { shared: self.shared.clone(), commit_waiter: None }
    }
}

/// Returns the snapshot of each complete checkpoint: its pin if it has one.
pub(crate) fn index_checkpoints(snapshots: &[Snapshot]) -> BTreeMap<AttemptId, Snapshot> {
    let mut checkpoints = BTreeMap::new();
    for snapshot in snapshots {
        if let SnapshotKind::Run(RunMarker::Checkpoint | RunMarker::Pin, CheckpointId { serial, step }) =
            snapshot.get_kind()
        {
            let attempt = AttemptId { serial, step };
            if !checkpoints.get(&attempt).is_some_and(is_pin) {
                checkpoints.insert(attempt, snapshot.clone());
            }
        }
    }
    checkpoints
}

pub(crate) fn is_pin(snapshot: &Snapshot) -> bool {
    matches!(snapshot.get_kind(), SnapshotKind::Run(RunMarker::Pin, _))
}
