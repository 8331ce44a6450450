//! A deterministic simulator that runs epochstore's production state machines under faults, from one seed.
//!
//! [`Cluster`] connects group hosts and the pool service's state machine through in-memory disks and a network on a
//! virtual clock. Directed protocol tests use it alone. [`run_scenario`] adds models of the parts that do I/O in
//! production, injects faults, checks the invariants throughout, then stops the faults and requires convergence.
//! `docs/simulator.md` says what is production code and what is a model.
//!
//! | module | job |
//! |---|---|
//! | `cluster` | group hosts, their disks, the peer network and the pool service |
//! | `world`, `signal` | the single-threaded executor and the state that all tasks share |
//! | `holder` | a server's stored fragments |
//! | `session` | requests of clients and of background work, with delays, losses and timeouts |
//! | `data`, `client` | the written data and the workload |
//! | `maintenance` | rebuild, rewrites, deletes and sweeps |
//! | `faults` | fault injection and failure detection |
//! | `history`, `audit` | the epoch-ordered model, and the checks of stored state |
//! | `scenario` | the parameters and phases of one run |

mod audit;
mod client;
mod cluster;
mod data;
mod faults;
mod history;
mod holder;
mod maintenance;
mod scenario;
mod session;
mod signal;
mod world;

pub use cluster::{CONTAINER, Cluster, ClusterOptions, Disk, HostConfigurator, Notification, Server};
pub use scenario::{Counters, DeliberateBugs, Report, Violation, run_scenario};
