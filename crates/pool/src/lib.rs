//! The pool service, server registration, dissemination of the map and catalog, and failure detection.

#[allow(dead_code, unused_imports)]
mod state;

pub use state::{MembershipChange, PoolState};
