//! Rebuild, scrub and space reclamation on real server processes.

#[path = "../common/mod.rs"]
pub mod common;
mod damage;
mod devices;
mod harness;
mod rebuild;
mod reclamation;
mod scrub;
