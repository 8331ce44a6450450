//! Runs a pool as detached processes on loopback, and injects process faults. Linux only.
//!
//! ```text
//! DIR/cluster.toml           ports and settings
//! DIR/pool.toml              seeds and the administrator credential
//! DIR/server-key.toml        seeds and the server credential
//! DIR/server-I/server.toml   outside data/, so that data/ can be deleted or replaced
//! DIR/server-I/data/
//! DIR/server-I/pid
//! DIR/server-I/log
//! ```
//!
//! Server `I` has `ServerId(I)`. All state is in the directory, so any process can open a running cluster. Every
//! method blocks, and may be called inside or outside a tokio runtime.

mod cluster;
mod files;
mod ports;
mod process;
mod start;
mod temporary;

pub use cluster::{ClusterOptions, DEFAULT_SERVER_COUNT, LocalCluster, ServerLimits};
pub use files::{POOL_FILE_NAME, SERVER_KEY_FILE_NAME, add_seed_addresses, create_private_directory, write_key_files};
pub use start::{StartOptions, wait_for_connection};
pub use temporary::TemporaryCluster;
