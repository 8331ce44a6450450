//! `cluster`: a pool of processes on this host.

use std::fmt::Debug;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use epochstore_local_cluster::{ClusterOptions, DEFAULT_SERVER_COUNT, LocalCluster, StartOptions};
use epochstore_protocol::Error;
use epochstore_server::parse_size;

use crate::output::{print_line, start_spinner};
use crate::values::parse_duration;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start the servers that are not running, and return once the pool serves
    Start(StartArguments),
    /// Stop all servers, paused ones too, and keep the data
    Stop {
        /// The cluster's directory
        #[arg(long = "dir", value_name = "DIR")]
        directory: PathBuf,
    },
    /// Add servers to the pool, and start all that are not running
    Extend {
        /// The cluster's directory
        #[arg(long = "dir", value_name = "DIR")]
        directory: PathBuf,
        /// How many servers to add
        #[arg(long = "add", value_name = "N")]
        added_count: usize,
    },
}

#[derive(clap::Args)]
pub struct StartArguments {
    /// The cluster's directory, created on first use
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
    /// Count of servers of a new cluster [default: 20]
    #[arg(long = "servers", value_name = "N")]
    server_count: Option<usize>,
    /// Server I of a new cluster listens on this port plus I [default: free ports]
    #[arg(long, value_name = "P")]
    base_port: Option<u16>,
    /// Targets per server of a new cluster [default: 1]
    #[arg(long = "targets", value_name = "N")]
    target_count: Option<usize>,
    /// Bytes that each target of a new cluster may use [default: the file system's free space]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    capacity: Option<u64>,
    /// Count of redundancy groups of a new cluster [default: chosen from the server count]
    #[arg(long = "groups", value_name = "N")]
    group_count: Option<u16>,
    /// Servers of an existing cluster that are not started
    #[arg(long = "skip", value_name = "I,J", value_delimiter = ',')]
    skipped_indexes: Vec<usize>,
    /// Fail if the pool does not serve after this long
    #[arg(long, value_name = "SECONDS", value_parser = parse_duration, default_value = "60")]
    timeout: Duration,
}

pub fn run_command(command: Command) -> Result<()> {
    match command {
        Command::Start(arguments) => {
            let cluster = open_or_create_cluster(&arguments)?;
            start_cluster(
                &cluster,
                &StartOptions { skipped_indexes: arguments.skipped_indexes, timeout: arguments.timeout },
            )
        }
        Command::Stop { directory } => {
            let stopped_count = LocalCluster::open(&directory)?.stop()?;
            eprintln!("stopped {stopped_count} servers");
            Ok(())
        }
        Command::Extend { directory, added_count } => {
            let mut cluster = LocalCluster::open(&directory)?;
            cluster.add_servers(added_count)?;
            start_cluster(&cluster, &StartOptions::default())
        }
    }
}

fn open_or_create_cluster(arguments: &StartArguments) -> Result<LocalCluster> {
    let cluster = match LocalCluster::open(&arguments.directory) {
        Err(Error::NotFound(_)) => {
            let options = ClusterOptions {
                server_count: arguments.server_count.unwrap_or(DEFAULT_SERVER_COUNT),
                base_port: arguments.base_port,
                target_count: arguments.target_count.unwrap_or(1),
                capacity_bytes: arguments.capacity,
                group_count: arguments.group_count,
            };
            return Ok(LocalCluster::create(&arguments.directory, &options)?);
        }
        result => result?,
    };
    let options = cluster.get_options();
    check_unchanged("--servers", arguments.server_count, Some(options.server_count))?;
    check_unchanged("--base-port", arguments.base_port, options.base_port)?;
    check_unchanged("--targets", arguments.target_count, Some(options.target_count))?;
    check_unchanged("--capacity", arguments.capacity, options.capacity_bytes)?;
    check_unchanged("--groups", arguments.group_count, options.group_count)?;
    Ok(cluster)
}

fn check_unchanged<T: PartialEq + Debug>(flag: &str, requested: Option<T>, existing: Option<T>) -> Result<()> {
    let description = existing.as_ref().map_or("the default".to_owned(), |value| format!("{value:?}"));
    ensure!(
        requested.is_none() || requested == existing,
        "{flag} differs from the existing cluster, which has {description}; omit it, or choose a new --dir"
    );
    Ok(())
}

/// Prints the path of the pool file once the pool serves.
fn start_cluster(cluster: &LocalCluster, options: &StartOptions) -> Result<()> {
    let (start_time, server_count) = (Instant::now(), cluster.get_server_count());
    let spinner = start_spinner(format!("starting a pool of {server_count} servers"));
    let started_count = cluster.start(options)?;
    drop(spinner);
    let seconds = start_time.elapsed().as_secs_f64();
    eprintln!("started {started_count} of {server_count} servers in {seconds:.1} s; set EPOCHSTORE_POOL to:");
    print_line(cluster.get_pool_path().display())
}
