//! The counters from which a device's speed is computed.

use std::time::{Duration, Instant};

use epochstore_protocol::{DeviceCounters, TransferCounters};
use parking_lot::Mutex;

/// A read counts as at least this long, so that a device does not appear slow because its reads are small.
const READ_CHARGE_BYTES_MIN: usize = 128 << 10;

#[derive(Default)]
pub struct SpeedMeter {
    /// The counters without the reads.
    pub commits: Mutex<DeviceCounters>,
    /// With the start of the current backlog.
    pub reads: Mutex<(TransferCounters, Option<Instant>)>,
    /// When the running probing load started, or completed its last transfer.
    pub probing_time: Mutex<Option<Instant>>,
}

impl SpeedMeter {
    pub fn get_probing_stall(&self) -> Duration {
        self.probing_time.lock().map_or(Duration::ZERO, |time| time.elapsed())
    }

    pub fn record_read(&self, byte_count: usize) {
        self.reads.lock().0.byte_count += byte_count.max(READ_CHARGE_BYTES_MIN) as u64;
    }

    /// Records whether reads wait for the device from now on, behind `in_flight_bytes`.
    pub fn record_read_backlog(&self, has_backlog: bool, in_flight_bytes: usize) {
        let (counters, start_time) = &mut *self.reads.lock();
        let previous_time = std::mem::replace(start_time, has_backlog.then(Instant::now));
        counters.backlog_duration += previous_time.map_or(Duration::ZERO, |time| time.elapsed());
        counters.pending_bytes = if has_backlog { in_flight_bytes as u64 } else { 0 };
    }
}
