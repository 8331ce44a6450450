//! Rebuild, scrub and space reclamation on real server processes.

mod harness;
mod rebuild;
mod reclamation;
mod scrub;
