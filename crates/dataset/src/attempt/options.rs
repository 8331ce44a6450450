//! The options of a beginning.

use epochstore_client::{Error, Result};

use crate::{CheckpointBase, CheckpointSelector};

const ALL_RANKS_DEFINE_VARIABLE: &str = "EPOCHSTORE_ALL_RANKS_DEFINE";

/// How an attempt begins. A base or a selector converts to the default options with that base.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BeginOptions {
    /// What the incremental variables continue from.
    pub base: CheckpointBase,
    /// States that every rank defines the variables that it puts, and repeats their `_FillValue`. No define then waits
    /// for a write, which saves one round trip per call: see `journal/checkpoint-fixed-costs.md`. It is off by default,
    /// because the definitions of the process that began the attempt are then visible only after its flush.
    /// `EPOCHSTORE_ALL_RANKS_DEFINE=1` also sets it.
    pub all_ranks_define: bool,
}

impl BeginOptions {
    pub(super) fn apply_environment(self) -> Result<Self> {
        match std::env::var_os(ALL_RANKS_DEFINE_VARIABLE).unwrap_or_default() {
            text if text.is_empty() || text == "0" => Ok(self),
            text if text == "1" => Ok(Self { all_ranks_define: true, ..self }),
            text => Err(Error::InvalidArgument(format!("{ALL_RANKS_DEFINE_VARIABLE}={text:?} is neither 0 nor 1"))),
        }
    }
}

impl From<CheckpointBase> for BeginOptions {
    fn from(base: CheckpointBase) -> Self {
        Self { base, ..Self::default() }
    }
}

impl From<CheckpointSelector> for BeginOptions {
    fn from(selector: CheckpointSelector) -> Self {
        CheckpointBase::from(selector).into()
    }
}
