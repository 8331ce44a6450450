//! Checks the promises of `docs/use/guarantees.md` on real processes.
//!
//! Client processes issue overlapping operations and record each one's start, end and result, while a seeded schedule
//! injects faults. Afterwards every snapshot is read and the fragments are audited. [`verify_history`] is a pure
//! function of the resulting [`History`], and shares no code with the index or the group protocol.

mod audit;
mod clients;
mod dataset;
mod executor;
mod fault_kind;
mod fault_library;
mod faults;
mod history;
mod inspection;
mod payload;
mod recording;
mod report;
mod verify;
mod worker;
mod workload;

pub use audit::{AuditSummary, audit_container};
pub use fault_kind::FaultKind;
pub use fault_library::{DeviceFault, FaultLibrary, set_device_fault};
pub use faults::{FaultSchedule, set_clock_offsets, verify_pool_time};
pub use history::{History, Promise, Violation};
pub use inspection::{delete_container, inspect_final_state};
pub use recording::Recording;
pub use report::Report;
pub use verify::verify_history;
pub use worker::run_worker;
