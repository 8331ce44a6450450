//! The transferred bytes and the remaining time of one process.

use std::convert::Infallible;
use std::fmt;
use std::io::{self, IsTerminal, Write};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

const TERMINAL_INTERVAL: Duration = Duration::from_millis(250);
/// The first interval between the lines in a log. It doubles, because a large transfer takes hours.
const LOG_INTERVAL_MIN: Duration = Duration::from_secs(1);
const LOG_INTERVAL_MAX: Duration = Duration::from_secs(30);
/// Returns to the start of a terminal's line, and clears it.
const CLEAR_LINE: &str = "\r\x1b[K";

/// The progress of one transfer. Its `Display` form is one line.
#[derive(Debug, Default)]
pub struct Progress {
    start_time: OnceLock<Instant>,
    total_bytes: AtomicU64,
    /// An estimate of the final `total_bytes`.
    expected_bytes: AtomicU64,
    transferred_bytes: AtomicU64,
}

impl Progress {
    /// Adds bytes that this process has to transfer. The first call starts the clock.
    pub fn add_total_bytes(&self, byte_count: u64) {
        self.start_time.get_or_init(Instant::now);
        self.total_bytes.fetch_add(byte_count, Ordering::Relaxed);
    }

    /// Announces the sum of the calls of [`Self::add_total_bytes`] that will follow.
    pub fn expect_bytes(&self, byte_count: u64) {
        self.expected_bytes
            .store(self.total_bytes.load(Ordering::Relaxed).saturating_add(byte_count), Ordering::Relaxed);
    }

    pub(crate) fn add_transferred_bytes(&self, byte_count: u64) {
        self.transferred_bytes.fetch_add(byte_count, Ordering::Relaxed);
    }

    /// Returns the bytes that this process has transferred.
    pub fn get_transferred_bytes(&self) -> u64 {
        self.transferred_bytes.load(Ordering::Relaxed)
    }

    /// Runs `transfer`, and prints the progress on stderr: in one line on a terminal, and otherwise in a line per interval.
    pub async fn print_during<T>(&self, transfer: impl Future<Output = T>) -> T {
        let is_terminal = io::stderr().is_terminal();
        let output = tokio::select! {
            output = transfer => output,
            never = self.print_periodically(is_terminal) => match never {},
        };
        if is_terminal {
            print_text(CLEAR_LINE);
        }
        output
    }

    async fn print_periodically(&self, is_terminal: bool) -> Infallible {
        let mut log_interval = LOG_INTERVAL_MIN;
        loop {
            tokio::time::sleep(if is_terminal { TERMINAL_INTERVAL } else { log_interval }).await;
            print_text(&if is_terminal { format!("{CLEAR_LINE}{self}") } else { format!("{self}\n") });
            log_interval = LOG_INTERVAL_MAX.min(2 * log_interval);
        }
    }
}

/// One write keeps the lines of several parts apart, and a closed stderr must not fail the transfer.
fn print_text(text: &str) {
    let _ = io::stderr().write_all(text.as_bytes());
}

fn format_bytes(byte_count: u64) -> String {
    let exponent = (byte_count.max(1).ilog2() / 10).clamp(1, 5);
    let unit = ["KiB", "MiB", "GiB", "TiB", "PiB"][exponent as usize - 1];
    format!("{:.2} {unit}", byte_count as f64 / (1u64 << (10 * exponent)) as f64)
}

impl fmt::Display for Progress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(start_time) = self.start_time.get() else { return formatter.write_str("preparing the transfer") };
        let transferred_bytes = self.get_transferred_bytes();
        let total_bytes = self
            .total_bytes
            .load(Ordering::Relaxed)
            .max(self.expected_bytes.load(Ordering::Relaxed))
            .max(transferred_bytes);
        let bytes_per_second = (transferred_bytes as f64 / start_time.elapsed().as_secs_f64()) as u64;
        let [transferred, total, rate] = [transferred_bytes, total_bytes, bytes_per_second].map(format_bytes);
        write!(formatter, "{transferred} of {total}, {rate}/s")?;
        match (total_bytes - transferred_bytes).checked_div(bytes_per_second).map(Duration::from_secs) {
            Some(remaining_time) => write!(formatter, ", {} remaining", humantime::format_duration(remaining_time)),
            None => Ok(()),
        }
    }
}
