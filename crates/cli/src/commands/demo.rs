//! `demo`: a small checkpoint job on a temporary pool, with one server killed.

use std::num::NonZeroU32;
use std::path::PathBuf;

use anyhow::{Context as _, Result, bail, ensure};
use epochstore_bench::{BlockOptions, measure_blocks};
use epochstore_local_cluster::{ClusterOptions, DEFAULT_SERVER_COUNT, StartOptions, TemporaryCluster};
use epochstore_server::parse_size;
use tokio::sync::oneshot;

use crate::output::{format_bytes, print_line};
use crate::signals::TerminationSignals;

/// The fraction of the checkpoint at which a server is killed.
const KILL_FRACTION: f64 = 0.4;
/// The ranks hold the checkpoint in memory. Larger jobs belong on a persistent pool.
const CHECKPOINT_BYTES_MAX: u64 = 16 << 30;

#[derive(clap::Args)]
pub struct Arguments {
    /// Count of server processes
    #[arg(long = "servers", value_name = "N", default_value_t = DEFAULT_SERVER_COUNT)]
    server_count: usize,
    /// Count of ranks
    #[arg(long = "ranks", value_name = "N", default_value = "256")]
    rank_count: NonZeroU32,
    /// The approximate size of the checkpoint
    #[arg(long = "bytes", value_name = "SIZE", value_parser = parse_size, default_value = "256MiB")]
    checkpoint_bytes: u64,
    /// Where the temporary pool is created [default: TMPDIR, or /tmp]
    #[arg(long = "dir", value_name = "DIR")]
    parent_directory: Option<PathBuf>,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let Arguments { server_count, rank_count, checkpoint_bytes, parent_directory } = arguments;
    ensure!((1 << 20..=CHECKPOINT_BYTES_MAX).contains(&checkpoint_bytes), "--bytes must be from 1MiB to 16GiB");
    let mut signals = TerminationSignals::register()?;

    let parent_directory = parent_directory.unwrap_or_else(std::env::temp_dir);
    let options = ClusterOptions { server_count, ..ClusterOptions::default() };
    let cluster = TemporaryCluster::create_in(&parent_directory, &std::env::current_exe()?, &options)?;
    eprintln!("Starting {server_count} servers in {}", cluster.get_directory().display());
    cluster.start(&StartOptions::default())?;

    eprintln!(
        "{rank_count} ranks write a checkpoint of {} into a shared variable, and a server is killed at {:.0}%. \
         The restart has another decomposition.",
        format_bytes(checkpoint_bytes),
        100.0 * KILL_FRACTION
    );
    let (pool_path, (sender, receiver)) = (cluster.get_pool_path(), oneshot::channel());
    std::thread::spawn(move || {
        let options = BlockOptions::with_kill(rank_count, checkpoint_bytes, KILL_FRACTION);
        sender.send(measure_blocks(&pool_path, &options)).is_ok()
    });
    let report = tokio::select! {
        biased;
        () = signals.wait_for_signal() => bail!("interrupted"),
        report = receiver => report.context("the job panicked")??,
    };
    print_line(&report)
}
