//! Decides whether the container has room for queued writes. A queued write that is refused for lack of space is
//! reported only by a later call, whose result gfortran discards. See `journal/bugs/mount/write-back-full-quota.md`.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::state::{MountState, SPACE_LIFETIME};

/// The capacity of the mount's queues. It also leaves room for other hosts' writes since the last report.
const RESERVE_BYTES: u64 = 256 << 20;
/// The raw bytes per written byte, with three replicas.
const RAW_SIZE_FACTOR: u64 = 3;
/// An open waits this long for a report, which a hung server can delay.
const REPORT_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct FreeSpace {
    estimate: Mutex<Estimate>,
    /// Held during the wait for a report, so that concurrent opens wait for it too.
    refresh_lock: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct Estimate {
    /// The raw bytes that the last report has left, or `None` before the first.
    available_bytes: Option<u64>,
    request_time: Option<Instant>,
    /// This mount's writes since that report, and in the interval before, which the report may not include yet.
    written_bytes: [u64; 2],
}

impl FreeSpace {
    pub(crate) fn record_write(&self, byte_count: usize) {
        self.estimate.lock().written_bytes[0] += byte_count as u64;
    }

    pub(crate) fn has_room(&self) -> bool {
        let Estimate { available_bytes, written_bytes: [current_bytes, previous_bytes], .. } = *self.estimate.lock();
        available_bytes.is_none_or(|bytes| bytes >= RESERVE_BYTES + RAW_SIZE_FACTOR * (current_bytes + previous_bytes))
    }

    /// Returns whether the caller must request a report.
    fn begin_refresh(&self) -> bool {
        let mut estimate = self.estimate.lock();
        let is_due = estimate.request_time.is_none_or(|time| time.elapsed() >= SPACE_LIFETIME);
        if is_due {
            estimate.request_time = Some(Instant::now());
        }
        is_due
    }

    fn record_report(&self, available_bytes: u64) {
        let mut estimate = self.estimate.lock();
        (estimate.available_bytes, estimate.written_bytes) = (Some(available_bytes), [0, estimate.written_bytes[0]]);
    }
}

impl MountState {
    /// Updates the estimate of a `--write-back` mount, unless it is recent. After a failure the previous one remains.
    pub(crate) async fn refresh_free_space(self: &Arc<Self>) {
        if self.write_back.is_none() {
            return;
        }
        let _guard = self.free_space.refresh_lock.lock().await;
        if !self.free_space.begin_refresh() {
            return;
        }
        let state = self.clone();
        let task = tokio::spawn(async move {
            if let Ok(space) = state.file_system.get_container().get_space().await {
                state.free_space.record_report(space.available_bytes);
            }
        });
        let _ = tokio::time::timeout(REPORT_TIMEOUT, task).await;
    }

    /// Keeps the estimate recent while a file is open for writing.
    pub(crate) async fn follow_free_space(self: &Arc<Self>) -> Infallible {
        loop {
            tokio::time::sleep(SPACE_LIFETIME / 10).await;
            if self.open_files.lock().values().any(|inode| inode.has_writable_descriptor()) {
                self.refresh_free_space().await;
            }
        }
    }
}
