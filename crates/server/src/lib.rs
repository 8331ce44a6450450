//! The epochstore server: sockets, disks and timers around the protocol state machines.
//!
//! A server has a data runtime with one thread per target, the pool service's control thread, and each target's disk
//! threads. Connections, group drivers and background work are tasks of the data runtime.

#[cfg(target_env = "gnu")]
mod allocator;
mod coalescing;
mod config;
mod data_plane;
mod devices;
mod file_system;
mod grants;
mod group_driver;
mod group_hosts;
mod holder;
mod holder_reads;
#[cfg(feature = "fault-injection")]
mod injection;
mod memory_limit;
mod metrics;
mod process;
mod service;
mod view;

pub use config::{DEFAULT_PORT, ServerConfig, TARGET_COUNT_MAX, parse_size};
pub use process::run_server;
