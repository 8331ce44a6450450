//! Rebuild, scrub and space reclamation on real server processes.

mod damage;
mod harness;
mod rebuild;
mod reclamation;
mod scrub;
