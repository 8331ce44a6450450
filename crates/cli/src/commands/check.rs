//! `check`: records what concurrent clients observe under faults, and verifies it.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context as _, Result, bail, ensure};
use clap::ValueEnum;
use epochstore_checker::{
    FaultKind, FaultLibrary, FaultSchedule, History, Recording, Report, delete_container, inspect_final_state,
    run_worker,
};
use epochstore_local_cluster::{ClusterOptions, DEFAULT_SERVER_COUNT, LocalCluster, StartOptions, TemporaryCluster};

use crate::context::Context;
use crate::output::{print_line, start_spinner};
use crate::signals::TerminationSignals;
use crate::values::parse_duration;

#[derive(clap::Args)]
pub struct Arguments {
    /// Seeds the operations and the faults [default: random]
    #[arg(long)]
    seed: Option<u64>,
    /// How long the clients run
    #[arg(long, value_name = "SECONDS", value_parser = parse_duration, default_value = "30")]
    duration: Duration,
    /// Count of client processes, each with eight concurrent operations
    #[arg(long = "clients", value_name = "N", default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..=1024))]
    client_count: u16,
    /// The faults to inject; none if the list is empty [default: all, and with --pool those of clients]
    #[arg(long, value_name = "KIND,...", value_delimiter = ',', num_args = 0..)]
    faults: Option<Vec<FaultKind>>,
    /// Count of servers of the temporary pool
    #[arg(long = "servers", value_name = "N", default_value_t = DEFAULT_SERVER_COUNT)]
    server_count: usize,
    /// Where the temporary pool is created [default: TMPDIR, or /tmp]
    #[arg(long = "dir", value_name = "DIR")]
    parent_directory: Option<PathBuf>,
    /// Save the history. With --pool, the container that it describes is kept too
    #[arg(long = "history", value_name = "FILE")]
    history_path: Option<PathBuf>,
    /// Verify a saved history instead of recording one. With --pool, first repeat the final read and the audit
    #[arg(long = "verify", value_name = "FILE", conflicts_with_all = ["seed", "duration", "faults", "history_path"])]
    verified_path: Option<PathBuf>,
    /// How long the pool may take to recover from a fault, and to settle before the final read
    #[arg(long, value_name = "SECONDS", value_parser = parse_duration, default_value = "180")]
    settle_timeout: Duration,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
    #[arg(long, hide = true)]
    worker: bool,
}

pub async fn run_command(context: &Context, arguments: Arguments) -> Result<()> {
    if arguments.worker {
        return run_worker().await;
    }
    let mut signals = TerminationSignals::register()?;
    let run_check = async {
        match (&arguments.verified_path, &context.pool) {
            (Some(path), pool_path) => verify_saved_history(path, pool_path.as_deref(), &arguments).await,
            (None, Some(pool_path)) => check_existing_pool(pool_path, &arguments).await,
            (None, None) => check_temporary_pool(&arguments).await,
        }
    };
    let report = tokio::select! {
        biased;
        () = signals.wait_for_signal() => bail!("interrupted"),
        report = run_check => report?,
    };
    if arguments.json { print_line(serde_json::to_string(&report)?) } else { print_line(&report) }?;
    ensure!(report.violations.is_empty(), "the history of seed {} breaks a promise", report.seed);
    Ok(())
}

async fn verify_saved_history(path: &Path, pool_path: Option<&Path>, arguments: &Arguments) -> Result<Report> {
    let mut history = History::load(path)?;
    if let Some(pool_path) = pool_path {
        let _spinner = start_spinner("Reading every snapshot and auditing the fragments");
        inspect_final_state(pool_path, &mut history, arguments.settle_timeout).await?;
    }
    Ok(Report::new(&history))
}

async fn check_existing_pool(pool_path: &Path, arguments: &Arguments) -> Result<Report> {
    if let Some(kind) = arguments.faults.iter().flatten().find(|kind| !kind.is_client_fault()) {
        bail!("fault {kind:?} is injected only into a temporary pool; omit --pool and EPOCHSTORE_POOL");
    }
    let history = record_and_inspect(pool_path, None, arguments).await?;
    let report = Report::new(&history);
    if report.violations.is_empty() && arguments.history_path.is_none() {
        delete_container(pool_path, &history).await?;
    }
    Ok(report)
}

async fn check_temporary_pool(arguments: &Arguments) -> Result<Report> {
    let parent_directory = arguments.parent_directory.clone().unwrap_or_else(std::env::temp_dir);
    let options = ClusterOptions { server_count: arguments.server_count, ..ClusterOptions::default() };
    let cluster = TemporaryCluster::create_in(&parent_directory, &std::env::current_exe()?, &options)?;
    eprintln!("Starting {} servers in {}", arguments.server_count, cluster.get_directory().display());
    let _fault_library = FaultLibrary::install(&cluster)?;
    cluster.start(&StartOptions::default())?;
    let history = record_and_inspect(&cluster.get_pool_path(), Some(&cluster), arguments).await?;
    let report = Report::new(&history);
    if !report.violations.is_empty() {
        let directory = cluster.keep_directory();
        history.save(&directory.join("history.json"))?;
        eprintln!("The history, the servers' logs and their data remain in {}", directory.display());
    }
    Ok(report)
}

async fn record_and_inspect(
    pool_path: &Path,
    cluster: Option<&LocalCluster>,
    arguments: &Arguments,
) -> Result<History> {
    let Arguments { duration, client_count, .. } = *arguments;
    let seed = arguments.seed.unwrap_or_else(|| rand::random::<u32>().into());
    if let Some(path) = &arguments.history_path {
        // A path that cannot be written must not cost a whole run.
        std::fs::File::create(path).with_context(|| format!("cannot create {}", path.display()))?;
    }
    let save_history = |history: &History| arguments.history_path.iter().try_for_each(|path| history.save(path));
    eprintln!("Running {client_count} clients for {duration:?} with seed {seed}");
    let spinner = start_spinner("Recording");
    let mut recording = Recording::start(&std::env::current_exe()?, pool_path, seed, client_count.into()).await?;
    let kinds = arguments.faults.as_deref().unwrap_or(FaultKind::value_variants()).into();
    recording
        .inject_faults(cluster, &FaultSchedule { kinds, duration, recovery_timeout: arguments.settle_timeout })
        .await?;
    let mut history = recording.finish().await?;
    // Saved before the final read too, because the pool may be unreachable now.
    save_history(&history)?;
    spinner.set_message("Reading every snapshot and auditing the fragments");
    inspect_final_state(pool_path, &mut history, arguments.settle_timeout).await?;
    save_history(&history)?;
    Ok(history)
}
