//! Divides a device between its reads and its writes. No I/O.
//!
//! The writer never waits. Instead, a read that would delay it does not start without *credit*:
//!
//! | [`WriteDemand`] | credit | reads start without it |
//! |---|---|---|
//! | `Idle` | is not needed | always |
//! | `Commit` | one window of reads after each commit | once the commit has had the device for [`COMMIT_PAUSE_MAX`] |
//! | `Backlog` | a fraction of the written bytes | if they are small, or if the writer has stalled |
//!
//! `journal/device-shares.md` has the measurements.

use std::time::{Duration, Instant};

use crate::buffer::{DEMAND_WINDOW, HUGE_PAGE_BYTES};

/// Beside a backlog of writes, the device reads one byte per this many written ones.
const WRITTEN_BYTES_PER_READ_BYTE: u64 = 8;
/// Unused credit is kept up to this, or up to one window. Small reads may take as much in advance.
const BURST_BYTES: i64 = 1 << 20;
/// Reads of metadata, and of a few blocks.
pub const SMALL_READ_BYTES_MAX: usize = 64 << 10;
/// A longer commit probably waits for a cache flush, during which the device can read.
const COMMIT_PAUSE_MAX: Duration = Duration::from_millis(15);
/// A writer that has written nothing for this long delays no read.
const WRITE_STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// For this long after a write, further commits are expected.
const RECENT_WRITE_DURATION: Duration = Duration::from_secs(1);
/// After this many commits in a row have exceeded [`COMMIT_PAUSE_MAX`], each operation of the device probably has a high fixed
/// cost. Short reads then take as long as merged ones, and would only lower the rate.
const SLOW_COMMIT_COUNT_MIN: u8 = 2;

/// Bounds of the reads. Further ones would only wait in the device's queue, where they cannot merge, and where they delay
/// commits and other clients.
#[derive(Debug, PartialEq, Eq)]
pub struct ReadLimits {
    /// Reads start while fewer bytes are in flight.
    pub window_bytes: usize,
    pub merged_bytes_max: usize,
}

impl ReadLimits {
    /// `demand_bytes` is what the device has read in [`DEMAND_WINDOW`]. The window lasts 12 ms on a fast device. On a slow or
    /// shared one it lasts 50 ms, which covers late wakeups of the reader, or 20 ms if commits would wait for it.
    /// Reads are short only for a writer, because shorter reads lower `demand_bytes` on a device with few operations per second.
    pub fn compute(demand_bytes: usize, expected_writes: WriteDemand) -> Self {
        let count_bytes = |milliseconds: usize| demand_bytes * milliseconds / DEMAND_WINDOW.as_millis() as usize;
        let slow_window_bytes = match expected_writes {
            WriteDemand::Commit => count_bytes(20).max(128 << 10),
            WriteDemand::Idle | WriteDemand::Backlog => count_bytes(50).max(256 << 10),
        };
        Self {
            window_bytes: count_bytes(12).clamp(slow_window_bytes.min(768 << 10), 16 << 20),
            merged_bytes_max: match expected_writes {
                WriteDemand::Idle => HUGE_PAGE_BYTES,
                WriteDemand::Commit | WriteDemand::Backlog => count_bytes(25).max(256 << 10),
            },
        }
    }
}

/// What the writer needs of the device.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteDemand {
    Idle,
    /// A few dependent operations, each of which would wait for all reads in flight.
    Commit,
    /// Fragments wait for the device's bandwidth.
    Backlog,
}

/// The state of the reader thread when it asks for a read to start.
#[derive(Clone, Copy)]
pub struct ReadDemand {
    /// The length of the next read.
    pub byte_count: usize,
    /// When the last read in flight ended, or `None` while there is one.
    pub idle_since: Option<Instant>,
}

/// The answer to a [`ReadDemand`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadPermission {
    Granted,
    /// The read must not merge beyond [`SMALL_READ_BYTES_MAX`].
    SmallOnly,
    /// Ask again at this time, or when [`DeviceShare::record_writes`] returns true.
    DeferredUntil(Instant),
}

/// The state that a target's reader and writer share.
pub struct DeviceShare {
    demand: WriteDemand,
    /// When the writer last wrote, or stopped being idle.
    progress_time: Option<Instant>,
    /// Whether a deadline has passed since `progress_time`. Reads then need no credit.
    is_writer_overdue: bool,
    /// How many of the latest commits were overdue in a row.
    slow_commit_count: u8,
    total_written_bytes: u64,
    credit_bytes: i64,
    window_bytes: i64,
    is_read_deferred: bool,
}

impl DeviceShare {
    pub fn new() -> Self {
        Self {
            demand: WriteDemand::Idle,
            progress_time: None,
            is_writer_overdue: false,
            slow_commit_count: 0,
            total_written_bytes: 0,
            credit_bytes: BURST_BYTES,
            window_bytes: BURST_BYTES,
            is_read_deferred: false,
        }
    }

    /// Records the writer's state. Returns whether the reader must be woken.
    pub fn record_writes(&mut self, demand: WriteDemand, total_written_bytes: u64, now: Instant) -> bool {
        let written_bytes = total_written_bytes - std::mem::replace(&mut self.total_written_bytes, total_written_bytes);
        let old_demand = std::mem::replace(&mut self.demand, demand);
        if written_bytes == 0 && demand == old_demand {
            return false;
        }
        if written_bytes > 0 && old_demand == WriteDemand::Commit {
            self.slow_commit_count = if self.is_writer_overdue { self.slow_commit_count.saturating_add(1) } else { 0 };
        }
        if written_bytes > 0 || old_demand == WriteDemand::Idle {
            (self.progress_time, self.is_writer_overdue) = (Some(now), false);
        }
        if old_demand == WriteDemand::Backlog {
            let credit_bytes = self.credit_bytes + (written_bytes / WRITTEN_BYTES_PER_READ_BYTE) as i64;
            self.credit_bytes = credit_bytes.min(BURST_BYTES.max(self.window_bytes));
        } else if written_bytes > 0 {
            self.credit_bytes = self.window_bytes;
        }
        std::mem::take(&mut self.is_read_deferred)
    }

    /// Returns the writes that are likely to arrive behind the reads that start now, and to gain from shorter reads.
    pub fn predict_writes(&self, now: Instant) -> WriteDemand {
        let has_recent_write = self.progress_time.is_some_and(|time| now < time + RECENT_WRITE_DURATION);
        match self.demand {
            WriteDemand::Backlog => WriteDemand::Backlog,
            _ if has_recent_write && self.slow_commit_count < SLOW_COMMIT_COUNT_MIN => WriteDemand::Commit,
            _ => WriteDemand::Idle,
        }
    }

    pub fn request_read(&mut self, read: ReadDemand, now: Instant) -> ReadPermission {
        let progress_time = self.progress_time.unwrap_or(now);
        let stall_time = progress_time + WRITE_STALL_TIMEOUT;
        let deadline = match self.demand {
            WriteDemand::Idle => now,
            WriteDemand::Commit => {
                read.idle_since.map_or(stall_time, |time| stall_time.min(time.max(progress_time) + COMMIT_PAUSE_MAX))
            }
            WriteDemand::Backlog => stall_time,
        };
        self.is_writer_overdue |= now >= deadline;
        if self.is_writer_overdue || self.credit_bytes > 0 {
            ReadPermission::Granted
        } else if read.byte_count <= SMALL_READ_BYTES_MAX && self.credit_bytes > -BURST_BYTES {
            ReadPermission::SmallOnly
        } else {
            self.is_read_deferred = true;
            ReadPermission::DeferredUntil(deadline)
        }
    }

    /// Charges a read that has started. `window_bytes` is the bound of the reads in flight.
    pub fn record_read(&mut self, byte_count: usize, window_bytes: usize) {
        self.window_bytes = window_bytes as i64;
        self.credit_bytes -= byte_count as i64;
        if self.is_writer_overdue {
            self.credit_bytes = self.credit_bytes.max(0);
        }
    }

    /// Records that no read is queued or in flight. Readers that leave the device idle need not wait for a commit.
    pub fn record_idle_reader(&mut self) {
        if self.demand != WriteDemand::Backlog {
            self.credit_bytes = self.window_bytes;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WINDOW_BYTES: usize = 768 << 10;
    const FRAGMENT_BYTES: usize = 256 << 10;

    /// Starts reads of `byte_count` bytes until one is deferred, and returns their count and its deadline.
    fn start_reads(share: &mut DeviceShare, byte_count: usize, now: Instant) -> (usize, Option<Instant>) {
        for count in 0..1000 {
            match share.request_read(ReadDemand { byte_count, idle_since: None }, now) {
                ReadPermission::DeferredUntil(deadline) => return (count, Some(deadline)),
                _ => share.record_read(byte_count, WINDOW_BYTES),
            }
        }
        (1000, None)
    }

    /// Returns the share of a device whose reads have saturated it.
    fn create_share(demand: WriteDemand, now: Instant) -> DeviceShare {
        let mut share = DeviceShare::new();
        assert_eq!(start_reads(&mut share, FRAGMENT_BYTES, now), (1000, None));
        assert!(!share.record_writes(demand, 0, now));
        share
    }

    #[test]
    fn reads_get_an_eighth_of_the_bytes_of_a_backlog_and_small_ones_borrow() {
        let (now, mut read_count) = (Instant::now(), 0);
        let mut share = create_share(WriteDemand::Backlog, now);
        for batch_count in 1..=600 {
            read_count += start_reads(&mut share, FRAGMENT_BYTES, now).0;
            assert!(share.record_writes(WriteDemand::Backlog, batch_count << 20, now), "the reader must be woken");
        }
        assert_eq!(read_count, 300);
        assert_eq!(start_reads(&mut share, SMALL_READ_BYTES_MAX, now).0, 16);
        assert!(share.record_writes(WriteDemand::Idle, 600 << 20, now));
        assert_eq!(start_reads(&mut share, FRAGMENT_BYTES, now), (1000, None));
    }

    #[test]
    fn limits_follow_the_rate_and_recent_commits() {
        let now = Instant::now();
        let mut share = create_share(WriteDemand::Commit, now);
        share.record_writes(WriteDemand::Idle, 4096, now);
        assert_eq!(share.predict_writes(now), WriteDemand::Commit);
        assert_eq!(share.predict_writes(now + RECENT_WRITE_DURATION), WriteDemand::Idle);
        for (kib_per_second, expected_writes, expected_kib) in [
            (0, WriteDemand::Idle, [256, 2048]),
            (10_000, WriteDemand::Idle, [500, 2048]),
            (10_000, WriteDemand::Backlog, [500, 256]),
            (10_000, WriteDemand::Commit, [200, 256]),
            (1_000_000, WriteDemand::Commit, [12_000, 25_000]),
        ] {
            let limits = ReadLimits::compute((kib_per_second << 10) / 5, expected_writes);
            assert_eq!([limits.window_bytes >> 10, limits.merged_bytes_max >> 10], expected_kib);
        }
    }

    #[test]
    fn reads_merge_fully_while_commits_are_slow_on_an_idle_device() {
        let mut now = Instant::now();
        let mut share = create_share(WriteDemand::Commit, now);
        let commits = [(40, 256), (40, 2048), (40, 2048), (2, 256), (40, 256)];
        for (commit_count, (milliseconds, expected_kib)) in (1..).zip(commits) {
            let read = ReadDemand { byte_count: FRAGMENT_BYTES, idle_since: Some(now) };
            now += Duration::from_millis(milliseconds);
            share.request_read(read, now);
            share.record_writes(WriteDemand::Commit, commit_count * 4096, now);
            let limits = ReadLimits::compute(0, share.predict_writes(now));
            assert_eq!(limits.merged_bytes_max >> 10, expected_kib, "commit_count={commit_count}");
        }
    }

    #[test]
    fn a_stalled_writer_defers_no_read_until_it_writes_again() {
        let now = Instant::now();
        let (mut share, stall_time) = (create_share(WriteDemand::Backlog, now), now + WRITE_STALL_TIMEOUT);
        assert_eq!(start_reads(&mut share, FRAGMENT_BYTES, now), (0, Some(stall_time)));
        assert!(!share.record_writes(WriteDemand::Backlog, 0, stall_time));
        assert_eq!(start_reads(&mut share, FRAGMENT_BYTES, stall_time), (1000, None));
        share.record_writes(WriteDemand::Backlog, 1 << 20, stall_time);
        assert_eq!(start_reads(&mut share, FRAGMENT_BYTES, stall_time).0, 1);
    }

    #[test]
    fn a_commit_defers_saturating_reads_briefly_and_a_window_goes_between_commits() {
        let now = Instant::now();
        let (mut share, idle_time) = (create_share(WriteDemand::Commit, now), now + Duration::from_millis(100));
        let read = ReadDemand { byte_count: FRAGMENT_BYTES, idle_since: Some(idle_time) };
        assert_eq!(share.request_read(read, idle_time), ReadPermission::DeferredUntil(idle_time + COMMIT_PAUSE_MAX));
        let end_time = idle_time + COMMIT_PAUSE_MAX;
        assert_eq!(share.request_read(read, end_time), ReadPermission::Granted);
        assert_eq!(start_reads(&mut share, FRAGMENT_BYTES, end_time), (1000, None));
        share.record_writes(WriteDemand::Commit, 4096, end_time);
        assert_eq!(start_reads(&mut share, FRAGMENT_BYTES, end_time).0, WINDOW_BYTES / FRAGMENT_BYTES);
        share.record_idle_reader();
        assert_eq!(start_reads(&mut share, FRAGMENT_BYTES, end_time).0, WINDOW_BYTES / FRAGMENT_BYTES);
    }
}
