//! Measures the [`StreamTiming`] of a stream. It sends no request.

use std::cmp::Reverse;
use std::ffi::CStr;
use std::time::Duration;

use epochstore_client::{Container, Epoch, WaitTotals};
use epochstore_protocol::is_system_simulated;

use crate::format::{HOST_BYTES_MAX, SERVER_WAIT_COUNT_MAX, StreamTiming, WriterProcess};

/// Launchers store a process's rank in these. One that `srun` has started may start others, so Slurm's is last.
const RANK_VARIABLES: [&str; 4] = ["OMPI_COMM_WORLD_RANK", "PMI_RANK", "PMIX_RANK", "SLURM_PROCID"];

pub(super) struct StreamTimer {
    container: Container,
    serial: u64,
    start_totals: WaitTotals,
    first_put_milliseconds: Option<u32>,
}

impl StreamTimer {
    pub(super) fn start(container: Container, serial: u64) -> Self {
        let start_totals = container.get_pool().get_session().get_wait_totals();
        Self { container, serial, start_totals, first_put_milliseconds: None }
    }

    pub(super) fn record_put(&mut self) {
        self.first_put_milliseconds.get_or_insert_with(|| measure_attempt_age(&self.container, self.serial));
    }

    /// Returns the function to call once the stream's units are durable.
    pub(super) fn start_flush(self) -> impl FnOnce() -> StreamTiming {
        let Self { container, serial, start_totals, first_put_milliseconds } = self;
        let flush_start_milliseconds = measure_attempt_age(&container, serial);
        move || {
            let totals = container.get_pool().get_session().get_wait_totals().subtract_totals(&start_totals);
            let waits = totals.server_durations.into_iter().map(|(server, time)| (server, count_milliseconds(time)));
            let mut server_waits = Vec::from_iter(waits.filter(|&(_, milliseconds)| milliseconds > 0));
            server_waits.sort_by_key(|&(_, milliseconds)| Reverse(milliseconds));
            server_waits.truncate(SERVER_WAIT_COUNT_MAX);
            StreamTiming {
                // A simulation must send the same bytes on every host.
                process: if is_system_simulated() { WriterProcess::default() } else { identify_process() },
                first_put_milliseconds,
                flush_start_milliseconds,
                end_milliseconds: measure_attempt_age(&container, serial),
                retry_count: totals.retry_count.try_into().unwrap_or(u32::MAX),
                server_waits,
            }
        }
    }
}

/// Returns the milliseconds of pool time since the attempt with this `serial` began.
pub(crate) fn measure_attempt_age(container: &Container, serial: u64) -> u32 {
    let now = container.get_pool().get_session().get_clock().to_unix_time();
    count_milliseconds(now.saturating_sub(Epoch(serial).to_unix_time()))
}

fn count_milliseconds(duration: Duration) -> u32 {
    duration.as_millis().try_into().unwrap_or(u32::MAX)
}

pub(super) fn identify_process() -> WriterProcess {
    let mut buffer = [0u8; HOST_BYTES_MAX + 1];
    // SAFETY: the length is that of the buffer. A failure leaves the name empty.
    unsafe { libc::gethostname(buffer.as_mut_ptr().cast(), buffer.len()) };
    let host = CStr::from_bytes_until_nul(&buffer).ok().and_then(|name| name.to_str().ok()).unwrap_or_default();
    let rank = RANK_VARIABLES.iter().find_map(|name| std::env::var(name).ok()?.parse().ok());
    WriterProcess { host: host.to_owned(), process_id: std::process::id(), rank }
}
