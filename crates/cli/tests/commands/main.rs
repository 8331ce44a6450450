//! Runs the `epochstore` binary against pools of real server processes, as a user's script would.

mod access;
mod checkpoints;
#[path = "../common/mod.rs"]
pub mod common;
mod data;
mod lifecycle;
mod limits;
mod monitoring;
mod quota;
mod stored_pool;
mod support;
mod usage;
