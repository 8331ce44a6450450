//! The settings of a replay, and their defaults.

use std::num::{NonZeroU32, NonZeroUsize};
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Args;
use epochstore_client::{ArrayDefinition, DEFAULT_CHUNK_BYTES, SessionOptions};
use epochstore_server::parse_size;
use serde::{Deserialize, Serialize};

/// More processes mean more connections, and fewer messages per system call.
const DEFAULT_PROCESS_COUNT_MAX: usize = 16;
/// More threads gain nothing, because ranks encode their large writes on the main thread.
const DEFAULT_IO_THREAD_COUNT_MAX: usize = 2;
const TUNING_HEADING: &str = "Tuning (defaults are those of the client library)";

/// The settings of a replay.
#[derive(Clone, Debug, Default, Args, Serialize, Deserialize)]
pub struct ReplayOptions {
    /// Container to use, created if need be [default: "bench", or "bench-N" if the trace's snapshot names are taken]
    #[arg(long, value_name = "NAME")]
    pub container: Option<String>,
    /// Count of client processes on each host, at most one per rank [default: half the cores, from 2 to 16]
    #[arg(long, value_name = "N")]
    pub processes: Option<NonZeroU32>,
    /// Threads per process that send and receive beside the ranks' thread [default: up to 2 for concurrent rows]
    #[arg(long, value_name = "N")]
    pub io_threads: Option<u8>,
    /// Upper bound of one rank's outstanding rows [default: 1]
    #[arg(long, value_name = "N")]
    pub queue_depth: Option<NonZeroUsize>,
    /// On a local pool, send SIGKILL to a server at this fraction of the last write phase's bytes
    #[arg(long, value_name = "FRACTION", value_parser = parse_fraction, group = "fault", conflicts_with = "host_count")]
    pub kill_at: Option<f64>,
    /// Like --kill-at, but send SIGSTOP. The server is resumed when the replay ends
    #[arg(long, value_name = "FRACTION", value_parser = parse_fraction, group = "fault", conflicts_with = "host_count")]
    pub pause_at: Option<f64>,
    /// The servers to kill or pause [default: the middle one of those that run]
    #[arg(long, value_name = "I,J", value_delimiter = ',', requires = "fault")]
    pub victims: Vec<usize>,
    /// Fail an operation that makes no progress for this long [default: 30]
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    pub timeout: Option<Duration>,
    /// Chunk size of the arrays that the replay creates
    #[arg(long, value_name = "SIZE", value_parser = parse_size, help_heading = TUNING_HEADING)]
    pub chunk_size: Option<u64>,
    /// Minimum fragment size; smaller writes get narrower stripes
    #[arg(long, value_name = "SIZE", value_parser = parse_size, help_heading = TUNING_HEADING)]
    pub min_fragment_size: Option<u64>,
    /// Upper bound of a stripe that queued writes share; 0 disables packing
    #[arg(long, value_name = "SIZE", value_parser = parse_size, help_heading = TUNING_HEADING)]
    pub pack_size: Option<u64>,
    /// Upper bound of each process's stripe bytes that await receipts
    #[arg(long, value_name = "SIZE", value_parser = parse_size, help_heading = TUNING_HEADING)]
    pub in_flight_size: Option<u64>,
    /// Upper bound of each process's parity and fetch buffers
    #[arg(long, value_name = "SIZE", value_parser = parse_size, help_heading = TUNING_HEADING)]
    pub memory_size: Option<u64>,
    /// Decode around a server that has been silent for this long; 0 disables hedged reads
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds, help_heading = TUNING_HEADING)]
    pub hedge_delay: Option<Duration>,
}

impl ReplayOptions {
    pub(crate) fn get_queue_depth(&self) -> usize {
        self.queue_depth.map_or(1, NonZeroUsize::get)
    }

    pub(crate) fn choose_process_count(&self, rank_count: usize) -> u32 {
        let default_count = count_client_cores().clamp(2, DEFAULT_PROCESS_COUNT_MAX) as u32;
        self.processes.map_or(default_count, NonZeroU32::get).min(rank_count.max(1) as u32)
    }

    /// A process with one outstanding row has nothing to do while it waits, so other threads would only add wakeups.
    pub(crate) fn choose_io_thread_count(&self, process_count: u32, has_one_rank: bool) -> usize {
        let is_serial = has_one_rank && self.get_queue_depth() == 1;
        let spare_core_count =
            if is_serial { 0 } else { (count_client_cores() / process_count as usize).saturating_sub(1) };
        self.io_threads.map_or(spare_core_count.min(DEFAULT_IO_THREAD_COUNT_MAX), usize::from)
    }

    pub(crate) fn build_array_definition(&self) -> epochstore_client::Result<ArrayDefinition> {
        ArrayDefinition::new_byte_array().with_chunk_shape(&[self.chunk_size.unwrap_or(DEFAULT_CHUNK_BYTES)])
    }

    pub(crate) fn build_session_options(&self) -> SessionOptions {
        let mut options = SessionOptions::default();
        let saturate = |size: u64| u32::try_from(size).unwrap_or(u32::MAX);
        options.timeout = self.timeout.unwrap_or(options.timeout);
        options.fragment_bytes_min = self.min_fragment_size.map_or(options.fragment_bytes_min, saturate);
        options.pack_bytes_max = self.pack_size.map_or(options.pack_bytes_max, saturate);
        if let Some(size) = self.in_flight_size {
            (options.in_flight_bytes_max, options.in_flight_bytes_per_server) = (size as usize, usize::MAX);
        }
        options.memory_bytes_max = self.memory_size.map_or(options.memory_bytes_max, |size| size as usize);
        options.hedge_delay = self.hedge_delay.or(options.hedge_delay).filter(|delay| !delay.is_zero());
        options
    }
}

/// The other half of the cores is for the servers of a local pool.
fn count_client_cores() -> usize {
    std::thread::available_parallelism().map_or(1, NonZeroUsize::get) / 2
}

fn parse_fraction(text: &str) -> Result<f64> {
    let fraction = text.parse()?;
    ensure!((0.0..=1.0).contains(&fraction), "expected a fraction from 0 to 1");
    Ok(fraction)
}

pub(crate) fn parse_seconds(text: &str) -> Result<Duration> {
    Ok(Duration::try_from_secs_f64(text.parse()?)?)
}
