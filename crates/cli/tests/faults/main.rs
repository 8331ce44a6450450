//! Failures under load, on real processes. `docs/use/guarantees.md` maps these tests to the promises.

mod check_command;
mod checkpoint;
mod clients;
mod clocks;
#[path = "../common/mod.rs"]
pub mod common;
mod harness;
#[cfg(feature = "fault-injection")]
mod injection;
mod large_index;
mod partitions;
mod redundancy;
mod resumption;
