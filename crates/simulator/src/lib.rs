//! A deterministic simulator that runs epochstore's production code under faults, from one seed.
//!
//! [`Cluster`] connects group hosts and the pool service's state machine through in-memory disks and a network on a
//! virtual clock. Directed protocol tests use it alone. `run_scenario` adds the production clients and background work,
//! injects faults, checks the invariants throughout, then stops the faults and requires convergence.
//! `docs/internals/simulator.md` says what is production code and what is a model.

mod cluster;
#[cfg(feature = "scenarios")]
mod scenario;

pub use cluster::{Backup, CONTAINER, Cluster, ClusterOptions, Counters, Disk, HostConfigurator, Notification, Server};
#[cfg(feature = "scenarios")]
pub use scenario::{
    DeliberateBugs, FILE_SEED_MIN, LIMITED_LINK_SEEDS, LIVE_DEVICE_FAULT_SEEDS, MAINTENANCE_SEEDS, Report, TABLE_SEEDS,
    THREE_PARITY_SEEDS, TINY_THRESHOLD_SEEDS, UNEVEN_LOAD_SEEDS, Violation, run_scenario,
};
