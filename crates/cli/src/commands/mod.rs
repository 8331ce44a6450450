//! One module per command group. Each defines its arguments and `run_command`.

pub mod array;
pub mod backup;
pub mod check;
pub mod checkpoint;
mod checkpoint_diff;
mod checkpoint_transfer;
pub mod cluster;
pub mod container;
pub mod credential;
pub mod demo;
pub mod get;
mod maintain;
pub mod mount;
pub mod pool;
pub mod put;
pub mod snapshot;
pub mod status;
mod timeline;
mod unreadable;
pub mod wait;
