//! The epochstore server: sockets, disks and timers around the protocol state machines.

mod config;

pub use config::{DEFAULT_PORT, ServerConfig, TARGET_COUNT_MAX, parse_size};
