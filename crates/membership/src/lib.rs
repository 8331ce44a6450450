//! The decisions about which servers are down, late, slow or fit to return, and about the pool time. No I/O.
//!
//! Messages, random numbers and the time are parameters. A time is the [`std::time::Duration`] since any fixed origin.
//! The `pool` crate supplies sockets and timers, and the simulator supplies models of them.

mod clock_rounds;
mod confirmation;
mod delays;
mod exclusions;
mod failure_units;
mod investigation;
mod lateness;
mod outages;
mod probes;
pub mod speed;

pub use clock_rounds::{CLOCK_START_DELAY, ClockRequests, ClockRounds};
pub use confirmation::{Confirmation, ConfirmationEvidence};
pub use delays::{ANSWER_DELAY_MAX, DelaySamples, DelayTable, RESPONSE_TIMEOUT_MIN};
pub use exclusions::{FailureKind, SuspectTable};
pub use failure_units::FailureUnits;
pub use investigation::Investigation;
pub use lateness::{LATENESS_ROUND_INTERVAL, LatenessMonitor, LatenessOutput};
pub use outages::{OutageMessage, OutageMonitor, OutageOutput};
pub use probes::{
    PROBE_INTERVAL, PROBE_TIMEOUT, Ping, ProbeContext, ProbeStep, RANDOM_PROBE_TICK_COUNT, SUSPECT_PROBE_INDEX,
    choose_probe_target, draw_probe_interval, is_investigator,
};
