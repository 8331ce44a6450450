//! Measures the speed of a device, under its own load or under a probing load.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use epochstore_protocol::{DeviceCounters, SlowCause, TransferCounters};
use rustix::fs::{Mode, OFlags};

use crate::buffer::IoBuffer;
use crate::disk::Disk;
use crate::format::BLOCK_BYTES;
use crate::shared::Shared;
use crate::staging::STAGING_BYTES_MIN;

/// With less room for staging, the next full fragment waits for the device.
const BACKLOG_ROOM_BYTES: usize = 256 << 10;

impl Shared {
    /// Call it before the commit's fragments release their staging budget.
    pub fn record_commit_speed(&self, duration: Duration) {
        let has_backlog = self.has_write_backlog();
        let mut counters = self.disk.speed.commits.lock();
        counters.commit_count += 1;
        counters.commit_duration += duration;
        counters.writes.byte_count = self.disk.counters.write_bytes.load(Ordering::Relaxed);
        counters.writes.backlog_duration += duration * u32::from(has_backlog);
    }

    pub fn get_device_counters(&self) -> DeviceCounters {
        let mut counters = *self.disk.speed.commits.lock();
        let busy_since = *self.busy_since.lock();
        if let Some(start_time) = busy_since.filter(|_| self.has_write_backlog()) {
            counters.writes.pending_bytes = self.staged_bytes.load(Ordering::Relaxed);
            counters.writes.pending_duration = start_time.elapsed();
        }
        let (reads, start_time) = *self.disk.speed.reads.lock();
        let pending_duration = start_time.map_or(Duration::ZERO, |time| time.elapsed());
        DeviceCounters { reads: TransferCounters { pending_duration, ..reads }, ..counters }
    }

    fn has_write_backlog(&self) -> bool {
        self.staging_budget.available_permits() < BACKLOG_ROOM_BYTES
    }
}

/// See [`Target::run_probing_load`](crate::Target::run_probing_load). The file has no name, so a crash leaves nothing.
pub fn run_probing_load(disk: &Disk, cause: SlowCause, on_transfer: &mut dyn FnMut(usize) -> bool) -> io::Result<()> {
    *disk.speed.probing_time.lock() = Some(Instant::now());
    let result = repeat_transfers(disk, cause, on_transfer);
    *disk.speed.probing_time.lock() = None;
    result
}

fn repeat_transfers(disk: &Disk, cause: SlowCause, on_transfer: &mut dyn FnMut(usize) -> bool) -> io::Result<()> {
    let flags = OFlags::TMPFILE | OFlags::RDWR | OFlags::DIRECT | OFlags::CLOEXEC;
    let file = File::from(rustix::fs::open(&disk.path, flags, Mode::RUSR | Mode::WUSR)?);
    let mut buffer = IoBuffer::new(if cause == SlowCause::CommitLatency { BLOCK_BYTES } else { STAGING_BYTES_MIN });
    file.write_all_at(&buffer, 0)?;
    loop {
        match cause {
            SlowCause::ReadRate => file.read_exact_at(&mut buffer, 0)?,
            _ => file.write_all_at(&buffer, 0).and_then(|()| file.sync_data())?,
        }
        #[cfg(feature = "discarding-device")]
        if let Some(device) = &disk.limited_device {
            let operation_count =
                1 + crate::limited_device::SYNC_OPERATION_COUNT * u32::from(cause != SlowCause::ReadRate);
            crate::limited_device::sleep_until(device.schedule_transfer(buffer.len(), operation_count));
            std::thread::sleep(disk.modelled_sync_latency * u32::from(cause != SlowCause::ReadRate));
        }
        *disk.speed.probing_time.lock() = None;
        if !on_transfer(buffer.len()) {
            return Ok(());
        }
        *disk.speed.probing_time.lock() = Some(Instant::now());
    }
}
