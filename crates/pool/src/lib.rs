//! The pool service, server registration, dissemination of the map and catalog, and failure detection.
//!
//! Every server runs one [`PoolNode`] on a control thread. It registers the process, keeps a copy of the map and the
//! catalog current, probes other servers, and forwards requests to the pool service's leader. Five of the nodes are
//! also Raft voters, which replicate a [`PoolState`]; the others hold no Raft state at all.

// The unit tests share `tests/nodes/cluster.rs`.
#[cfg(test)]
extern crate self as epochstore_pool;

mod access_lease;
mod coalescer;
mod datagram;
mod detector;
mod directory;
mod dissemination;
mod files;
mod format;
mod forwarding;
#[cfg(test)]
mod fuzz_tests;
mod handle;
mod leader;
mod leader_call;
mod message;
mod node;
mod raft;
mod registration;
mod relay;
mod repeated_message;
mod speed;
mod state;
mod stored_position;
mod timekeeping;
mod upgrade;
mod view;

pub use directory::{copy_node_files, find_foreign_entry, has_node_files, remove_node_files};
pub use epochstore_membership::speed::ServerCounters;
pub use files::probe_directory;
pub use format::{DirectoryHistory, StoredData};
pub use handle::{PoolNode, PoolNodeOptions};
pub use repeated_message::REPEATED_MESSAGE_BYTES_MAX;
pub use speed::SpeedSource;
pub use state::{Caller, LossScope, MembershipChange, PoolState, Sender};
pub use upgrade::wait_for_pool_upgrade;
