//! Seeded tests of a whole target on real files. They are unit tests because they reach into the simulated disk.

mod access;
mod crash;
mod damage;
pub(crate) mod fixture;
mod format;
mod interface;
mod overlap;
mod read_errors;
mod reclamation;
mod simulation;

pub use simulation::DiskSimulation;
