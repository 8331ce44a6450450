//! Client-side I/O, for applications (through `epochstore-client`) and for the maintenance tasks of servers.
//!
//! A [`Session`] caches the pool map, routes requests by it, and retries stale maps, failovers and reconnects, so that
//! its callers see only application errors. Thousands of tasks can share one session.
//!
//! | module | job |
//! |---|---|
//! | `maps` | the cached map, and the single poller that refreshes it |
//! | `watchdog` | the session's only periodic timer; finds and reports unreachable servers |
//! | `call`, `retry` | single requests, and when to repeat them |
//! | `timeout` | when a wait has used up its timeout |
//! | `budget` | first-in, first-out admission of stripes within the memory bounds |
//! | `memory`, `memory_limits` | the bound of all buffers of the process |
//! | `write` | stripes, packing and exactly-once commits |
//! | `read`, `gather` | verified reads of whole blocks and of selected bytes |
//! | `waits` | which servers the operations have waited for |
//! | `hedge` | which holders a read decodes around |

mod budget;
mod call;
mod clock;
mod connections;
mod contact;
mod fetches;
mod gather;
mod hedge;
mod history;
mod ids;
#[cfg(feature = "fault-injection")]
mod injection;
mod lookup;
mod map_check;
mod maps;
mod memory;
mod memory_limits;
mod options;
mod pool_start;
mod read;
mod report;
mod retry;
mod session;
mod timeout;
mod waits;
mod watchdog;
mod write;

pub use gather::StripeGather;
#[cfg(feature = "fault-injection")]
pub use injection::{INJECTED_BUG_VARIABLE, SKIP_RECEIPT_CHECK};
pub use memory::{MemoryAccount, MemoryCharge, MemoryUse};
pub use memory_limits::read_shared_memory_bytes;
pub use options::SessionOptions;
pub use session::Session;
pub use timeout::{ProgressTimer, SessionTimes};
pub use waits::WaitTotals;
pub use write::{ExtentData, HandleValidator, Predecessor, Write, WriteOperation};

/// The decisions of a write, without I/O or a clock, so that a simulator can run them.
pub mod decisions {
    pub use crate::retry::RetrySchedule;
    pub use crate::write::{AttemptHistory, NextStep, ReceiptTable};
}
