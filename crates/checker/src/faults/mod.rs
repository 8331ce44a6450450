//! The seeded fault schedules. Servers and clients have one each, so a client can stay paused across map changes.

mod clients;
mod clocks;
mod disk;
mod exhaustion;
mod schedule;
mod servers;

pub(crate) use self::clients::inject_client_faults;
pub use self::clocks::{set_clock_offsets, verify_pool_time};
pub use self::schedule::FaultSchedule;
pub(crate) use self::servers::inject_server_faults;
