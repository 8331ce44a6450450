//! The epochstore server: sockets, disks and timers around the protocol state machines.
//!
//! `docs/internals/threads.md` describes its threads and locks.

#[cfg(target_env = "gnu")]
mod allocator;
mod coalescing;
mod command;
mod config;
mod data_plane;
mod devices;
mod file_system;
mod gather_batch;
mod grants;
mod group_driver;
mod group_hosts;
mod holder;
mod holder_reads;
#[cfg(feature = "fault-injection")]
mod injection;
mod log_queue;
mod memory_limit;
mod metrics;
mod process;
mod rollback_audit;
mod service;
mod speed;
mod upgrade;
mod view;

pub use command::{ServerArguments, run_server_command};
pub use config::{DEFAULT_PORT, ServerConfig, TARGET_COUNT_MAX, check_directory_syntax, parse_size};
