//! A model of a slow device for benchmarks: it serves one operation at a time at limited rates. It keeps the data, but
//! does not make it durable.
//!
//! It gives each server of one host a disk of its own. This exists only with the `discarding-device` feature, which is off
//! because the models only slow a server down or lose its data. Even then it is used only if `EPOCHSTORE_DEVICE_LIMITS` is
//! set, to `[DIRECTORY_NAME=]MIB_PER_SECOND[:OPERATIONS_PER_SECOND],...`. A target takes the last entry that has no name, or
//! that of a component of its path. `journal/slow-disks.md` has results.

use std::path::Path;
use std::time::{Duration, Instant};

use epochstore_protocol::{Error, Result};
use parking_lot::Mutex;

const LIMITS_VARIABLE: &str = "EPOCHSTORE_DEVICE_LIMITS";
/// A journaling file system needs about this many operations for an `fdatasync`.
pub const SYNC_OPERATION_COUNT: u32 = 4;
/// Like a rate limiter, the device makes up for this much idle time.
const BURST_DURATION: Duration = Duration::from_millis(20);

/// The modelled device of one target.
pub struct LimitedDevice {
    bytes_per_second: f64,
    operations_per_second: f64,
    last_completion_time: Mutex<Instant>,
}

impl LimitedDevice {
    /// Returns the device that the environment selects for the target in `directory`, if any.
    pub fn read_selection(directory: &Path) -> Result<Option<Self>> {
        let Some(value) = std::env::var_os(LIMITS_VARIABLE) else { return Ok(None) };
        let parse_rate = |text: &str| {
            text.parse::<f64>().ok().filter(|&rate| rate >= 1e-3).ok_or_else(|| {
                Error::InvalidArgument(format!(
                    "{LIMITS_VARIABLE}={value:?} must be [DIRECTORY_NAME=]MIB_PER_SECOND[:OPERATIONS_PER_SECOND],... \
                     with positive rates"
                ))
            })
        };
        let mut device = None;
        for entry in value.to_string_lossy().split(',') {
            let (name, rates) = entry.split_once('=').unwrap_or(("", entry));
            let (byte_rate, operation_rate) = rates.split_once(':').unwrap_or((rates, "inf"));
            let bytes_per_second = parse_rate(byte_rate)? * f64::from(1 << 20);
            let operations_per_second = parse_rate(operation_rate)?;
            if name.is_empty() || directory.iter().any(|component| component == name) {
                device =
                    Some(Self { bytes_per_second, operations_per_second, last_completion_time: Instant::now().into() });
            }
        }
        Ok(device)
    }

    /// Queues a transfer, and returns when it completes.
    pub fn schedule_transfer(&self, byte_count: usize, operation_count: u32) -> Instant {
        let seconds =
            (byte_count as f64 / self.bytes_per_second).max(f64::from(operation_count) / self.operations_per_second);
        let mut completion_time = self.last_completion_time.lock();
        *completion_time = (*completion_time).max(Instant::now() - BURST_DURATION) + Duration::from_secs_f64(seconds);
        *completion_time
    }
}

/// Returns `EPOCHSTORE_READ_CACHE_MIB` in bytes. It replaces the share of the memory to which a target's cache may grow, so that a
/// small benchmark has the proportions of a large pool.
pub fn read_cache_limit() -> Option<usize> {
    std::env::var("EPOCHSTORE_READ_CACHE_MIB").ok()?.parse::<usize>().ok()?.checked_mul(1 << 20)
}

pub fn sleep_until(time: Instant) {
    std::thread::sleep(time.saturating_duration_since(Instant::now()));
}
