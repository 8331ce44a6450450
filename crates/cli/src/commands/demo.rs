//! `demo`: a small checkpoint job on a temporary pool, with one server killed.

use std::path::PathBuf;

use anyhow::{Context as _, Result, bail, ensure};
use epochstore_bench::{ReplayOptions, Trace, replay_trace};
use epochstore_local_cluster::{ClusterOptions, DEFAULT_SERVER_COUNT, StartOptions, TemporaryCluster};
use epochstore_server::parse_size;
use tokio::sync::oneshot;

use crate::output::{format_bytes, print_line};
use crate::signals::TerminationSignals;

const CHECKPOINT_COUNT: u64 = 2;
/// The fraction of the last checkpoint at which a server is killed.
const KILL_FRACTION: f64 = 0.4;
/// The trace is built in memory. Larger jobs belong on a persistent pool, with `bench replay`.
const CHECKPOINT_BYTES_MAX: u64 = 1 << 40;

#[derive(clap::Args)]
pub struct Arguments {
    /// Count of server processes
    #[arg(long = "servers", value_name = "N", default_value_t = DEFAULT_SERVER_COUNT)]
    server_count: usize,
    /// Count of ranks
    #[arg(long = "ranks", value_name = "N", default_value_t = 256, value_parser = clap::value_parser!(u32).range(1..))]
    rank_count: u32,
    /// The size of each of the two checkpoints
    #[arg(long = "bytes", value_name = "SIZE", value_parser = parse_size, default_value = "256MiB")]
    checkpoint_bytes: u64,
    /// Where the temporary pool is created [default: TMPDIR, or /tmp]
    #[arg(long = "dir", value_name = "DIR")]
    parent_directory: Option<PathBuf>,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let Arguments { server_count, rank_count, checkpoint_bytes, parent_directory } = arguments;
    ensure!((1 << 20..=CHECKPOINT_BYTES_MAX).contains(&checkpoint_bytes), "--bytes must be from 1MiB to 1TiB");
    let mut signals = TerminationSignals::register()?;

    let parent_directory = parent_directory.unwrap_or_else(std::env::temp_dir);
    let options = ClusterOptions { server_count, ..ClusterOptions::default() };
    let cluster = TemporaryCluster::create_in(&parent_directory, &std::env::current_exe()?, &options)?;
    eprintln!("Starting {server_count} servers in {}", cluster.get_directory().display());
    cluster.start(&StartOptions::default())?;

    eprintln!(
        "{rank_count} ranks write {CHECKPOINT_COUNT} checkpoints of {} into shared arrays, and read the last one back. \
         A server is killed at {:.0}% of the last one.",
        format_bytes(checkpoint_bytes),
        100.0 * KILL_FRACTION
    );
    let (pool_path, (sender, receiver)) = (cluster.get_pool_path(), oneshot::channel());
    std::thread::spawn(move || {
        let trace = Trace::generate_standard(rank_count.into(), checkpoint_bytes, CHECKPOINT_COUNT);
        let options = ReplayOptions { kill_at: Some(KILL_FRACTION), ..ReplayOptions::default() };
        sender.send(replay_trace(&trace, &pool_path, &options)).is_ok()
    });
    let report = tokio::select! {
        biased;
        () = signals.wait_for_signal() => bail!("interrupted"),
        report = receiver => report.context("the replay panicked")??,
    };
    print_line(&report)?;
    report.check_success()
}
