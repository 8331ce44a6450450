//! The protocol of a redundancy group: its replicated log, commits, reads, retention and failover.
//!
//! [`GroupHost`] runs the groups of one target. It has no I/O, clock or randomness of its own: a driver passes it
//! [`Event`]s and executes its [`Action`]s, so that the same code runs in the server and in a simulator.
//! `docs/internals/protocol.md` gives the protocol and its safety argument.
//!
//! | module | job |
//! |---|---|
//! | `state` | the deterministic function of a group's log: index, deduplication table, intents |
//! | `replica` | one durable copy of that log |
//! | `leader` | everything that a serving leader keeps in memory only |
//! | `activation`, `adoption` | failover: seal, adopt, install or link, record |
//! | `group` | one group on this host: its replicas and its current role |
//! | `host` | all groups of a target, with shared timers, disk writes and pool service requests |

mod activation;
mod adoption;
mod api;
mod context;
mod decoded_replica;
mod entry;
mod fault;
mod group;
mod host;
mod leader;
mod memory;
mod message;
mod pool_client;
mod replica;
mod state;
mod timer;
mod transfer;

pub use api::{Action, Event, HostOptions, LeaderView, MaintenanceCommand, Now, Relocation, StripeSwap};
pub use decoded_replica::{DecodedReplica, find_newest_replica};
#[cfg(feature = "fault-injection")]
pub use fault::InjectedFault;
pub use host::GroupHost;
pub use memory::MemoryBudget;
pub use message::find_image_bytes;
pub use replica::ImageDecoder;
