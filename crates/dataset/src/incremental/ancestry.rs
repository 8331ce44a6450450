//! The link from each checkpoint to its parent, from which a restarted job learns whether an ancestor has been deleted.

use std::collections::BTreeMap;

use epochstore_client::{Container, Error, Result, Snapshot};
use serde::{Deserialize, Serialize};

use crate::CheckpointReader;
use crate::names::AttemptId;
use crate::record::{decode_record, open_run_object};

/// Holds the [`Ancestry`], among the attempt's values in the run's object, since disk format 5.
pub(super) const ANCESTRY_AKEY: &[u8] = b"ancestry";

/// A summary of constant size of an attempt's ancestors.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Ancestry {
    /// The latest ancestor, or `None` if there is none or it is uncertain.
    pub(super) parent: Option<AttemptId>,
    /// A lower bound of the ancestors' steps.
    pub(super) lowest_step: i64,
}

impl Default for Ancestry {
    fn default() -> Self {
        Self { parent: None, lowest_step: i64::MAX }
    }
}

impl Ancestry {
    /// That of a checkpoint without [`ANCESTRY_AKEY`].
    pub(super) const UNKNOWN: Self = Self { parent: None, lowest_step: i64::MIN };

    pub(super) fn add_checkpoint(&mut self, checkpoint: AttemptId) {
        self.parent = self.parent.max(Some(checkpoint));
        self.lowest_step = self.lowest_step.min(checkpoint.step);
    }
}

/// Returns the parent of `attempt`, which is older, or `None` if `attempt` is deleted, is damaged or records none.
pub(super) async fn load_parent(
    container: &Container,
    checkpoints: &BTreeMap<AttemptId, Snapshot>,
    attempt: AttemptId,
) -> Result<Option<AttemptId>> {
    let Some(snapshot) = checkpoints.get(&attempt) else { return Ok(None) };
    let checkpoint = CheckpointReader::new(container, attempt, snapshot.clone());
    let (object, dkey) = (open_run_object(&checkpoint.container), attempt.format_values_dkey());
    let read = object.get(dkey.as_bytes(), ANCESTRY_AKEY, &checkpoint.get_position()).await;
    match read.and_then(|read| read.value.map_or(Ok(Ancestry::UNKNOWN), |stored| decode_record(&stored.value))) {
        // Overlapping attempts commit in any order.
        Ok(ancestry) => Ok(ancestry.parent.filter(|parent| *parent < attempt)),
        Err(Error::DataUnreadable(_) | Error::Corrupt(_)) => Ok(None),
        Err(error) => Err(error),
    }
}
