//! A container of checkpoints, and their listing.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use epochstore_client::{Container, Error, Result, Snapshot};
use tokio::sync::{Mutex, RwLock};

use crate::attempt::{JobState, load_attempt_records};
use crate::names::{AttemptId, CHECKPOINT_PREFIX, PINNED_PREFIX};
use crate::record::open_run_object;

/// The checkpoints of one simulation run. A `Run` and its clones are one job.
#[derive(Clone)]
pub struct Run {
    pub(crate) shared: Arc<SharedRun>,
}

pub(crate) struct SharedRun {
    container: Container,
    pub(crate) job: parking_lot::Mutex<JobState>,
    pub(crate) begin_lock: Mutex<()>,
    /// Each commit in progress holds this for reading.
    pub(crate) commit_lock: Arc<RwLock<()>>,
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
}

impl CheckpointInfo {
    pub(crate) fn new(attempt: AttemptId, snapshot: Option<Snapshot>) -> Self {
        let is_pinned = snapshot.as_ref().is_some_and(|snapshot| snapshot.name.starts_with(PINNED_PREFIX));
        Self { id: attempt.serial, step: attempt.step, snapshot, is_pinned }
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
        let (job, begin_lock, commit_lock) = Default::default();
        Self { shared: Arc::new(SharedRun { container, job, begin_lock, commit_lock }) }
    }

    /// Returns the container.
    pub fn get_container(&self) -> &Container {
        &self.shared.container
    }

    /// Lists the complete checkpoints and the incomplete attempts, in the order in which they began.
    pub async fn list_checkpoints(&self) -> Result<Vec<CheckpointInfo>> {
        // A commit creates the snapshot before it removes the record, so this order misses no attempt.
        let records = load_attempt_records(&open_run_object(self.get_container())).await?;
        let incomplete = records.iter().filter(|record| !record.is_committed());
        let mut entries: BTreeMap<_, _> = incomplete.map(|record| (record.attempt, None)).collect();
        let complete = index_checkpoints(&self.get_container().list_snapshots().await?);
        entries.extend(complete.into_iter().map(|(attempt, snapshot)| (attempt, Some(snapshot))));
        Ok(entries.into_iter().map(|(attempt, snapshot)| CheckpointInfo::new(attempt, snapshot)).collect())
    }

    pub(crate) async fn find_checkpoint(&self, selector: CheckpointSelector) -> Result<(AttemptId, Snapshot)> {
        let checkpoints = index_checkpoints(&self.get_container().list_snapshots().await?);
        let is_selected = |attempt: &AttemptId| match selector {
            CheckpointSelector::Latest => true,
            CheckpointSelector::Step(step) => attempt.step == step,
            CheckpointSelector::Id(id) => attempt.serial == id,
        };
        let found = checkpoints.into_iter().rfind(|(attempt, _)| is_selected(attempt));
        found.ok_or_else(|| Error::NotFound(format!("run {:?} has no {selector}", self.get_container().get_name())))
    }
}

/// Returns the snapshot of each complete checkpoint: its pin if it has one.
pub(crate) fn index_checkpoints(snapshots: &[Snapshot]) -> BTreeMap<AttemptId, Snapshot> {
    let mut checkpoints = BTreeMap::new();
    for prefix in [CHECKPOINT_PREFIX, PINNED_PREFIX] {
        let parse =
            |snapshot: &Snapshot| Some((AttemptId::parse_snapshot_name(&snapshot.name, prefix)?, snapshot.clone()));
        checkpoints.extend(snapshots.iter().filter_map(parse));
    }
    checkpoints
}
