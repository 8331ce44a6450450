//! The decisions about which servers are down, slow or fit to return. No I/O.
//!
//! Messages, random numbers and the time are parameters. A time is the [`std::time::Duration`] since any fixed origin.
//! The `pool` crate supplies sockets and timers, and the simulator supplies models of them.

mod delays;
mod exclusions;
mod failure_units;
mod outages;
pub mod speed;

pub use delays::{ANSWER_DELAY_MAX, DelaySamples, DelayTable, RESPONSE_TIMEOUT_MIN};
pub use exclusions::{
    FailureKind, SuspectTable, compute_confirmation_timeout, compute_extension, compute_sibling_timeout,
};
pub use failure_units::FailureUnits;
pub use outages::{OutageMessage, OutageMonitor, OutageOutput};
