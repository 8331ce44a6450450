//! The in-memory version index of one group.
#![allow(unused_variables, dead_code)]

mod group_index;
mod records;
mod update;

pub use group_index::GroupIndex;
pub use records::{Relocation, RetentionStep, RewritePlan, StripeCursor, StripePage, Swap};
pub use update::{IndexUpdate, WRITE_COUNT_MAX};
