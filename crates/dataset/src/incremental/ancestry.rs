//! The link from each checkpoint to its parent, from which a restarted job learns whether an ancestor has been deleted.

use serde::{Deserialize, Serialize};

use crate::names::AttemptId;

/// Holds the [`Ancestry`], among the attempt's values in the run's object, since disk format 5.
pub(super) const ANCESTRY_AKEY: &[u8] = b"ancestry";
/// Holds the possible bases of an attempt whose base was uncertain, since disk format 5.
pub(super) const POSSIBLE_BASES_AKEY: &[u8] = b"possible_bases";

/// A summary of constant size of an attempt's ancestors.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Ancestry {
    /// The latest ancestor, or `None` if there is none or it is uncertain. It is newer than the attempt if an
    /// overlapping successor committed first.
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
