//! The `epochstore` binary: the server, and the commands that manage and use a pool.
//!
//! Results go to stdout; progress, questions and errors go to stderr. Each command group is one file in `commands/`.

mod commands;
mod context;
mod host_list;
mod output;
mod server_list;
mod signals;
mod standard_streams;
mod values;

use std::io;
use std::process::ExitCode;
use std::time::Duration;

use clap::{Parser, Subcommand};
use epochstore_bench::{BenchArguments, run_bench};
use epochstore_protocol::{get_version_text, redact_secrets};
use epochstore_server::{ServerArguments, run_server_command};

use crate::commands::{
    array, backup, check, checkpoint, cluster, container, credential, demo, get, mount, pool, put, snapshot, status,
    wait,
};
use crate::context::Context;

/// The status that a shell reports for a process ended by SIGPIPE.
const BROKEN_PIPE_EXIT_CODE: u8 = 141;

/// An epoch-versioned object store for the checkpoints of large parallel simulations.
#[derive(Parser)]
#[command(name = "epochstore", version = get_version_text())]
struct Arguments {
    #[command(flatten)]
    context: Context,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run a small checkpoint job on a temporary pool, with one server killed, and verify it
    Demo(demo::Arguments),
    /// Start, stop or extend a pool of processes on this host
    #[command(subcommand)]
    Cluster(cluster::Command),
    /// Run one server in the foreground
    Server(Box<ServerArguments>),
    /// Create a pool on real hosts, change its servers, or scrub it
    #[command(subcommand)]
    Pool(pool::Command),
    /// Show the pool's health and space
    Status(status::Arguments),
    /// Wait until all data has full redundancy and aggregation has caught up
    Wait(wait::Arguments),
    /// Create, list or delete containers, or set their quotas and compression
    #[command(subcommand)]
    Container(container::Command),
    /// Write a file to a byte array, and print the epoch
    Put(put::Arguments),
    /// Write a byte array to stdout
    Get(get::Arguments),
    /// List or delete arrays
    #[command(subcommand)]
    Array(array::Command),
    /// Create, list, compare, restore or delete snapshots
    #[command(subcommand)]
    Snapshot(snapshot::Command),
    /// List, inspect, compare, verify, export, import, copy, retain or delete the checkpoints of a run
    #[command(subcommand)]
    Checkpoint(checkpoint::Command),
    /// Back up a container while it is in use, or restore it into any pool
    #[command(subcommand)]
    Backup(backup::Command),
    /// Serve a container's files at a directory, in the foreground, until SIGTERM
    Mount(mount::Arguments),
    /// Create, register, list or revoke credentials
    #[command(subcommand)]
    Credential(credential::Command),
    /// Measure a pool with a trace
    Bench(BenchArguments),
    /// Verify what concurrent clients observe under faults, on a temporary pool or on the one that --pool names
    Check(check::Arguments),
}

fn main() -> ExitCode {
    let Arguments { context, command } = Arguments::try_parse().unwrap_or_else(|error| exit_with_usage(&error));
    epochstore_transport::raise_open_file_limit();
    match run_command(&context, command) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) if error.downcast_ref().is_some_and(is_broken_pipe) => BROKEN_PIPE_EXIT_CODE.into(),
        Err(error) => {
            eprintln!("error: {}", redact_secrets(&format!("{error:#}")));
            ExitCode::FAILURE
        }
    }
}

/// A usage error quotes the argument, which may be the text of a pool file.
fn exit_with_usage(error: &clap::Error) -> ! {
    let message = error.to_string();
    let redacted = redact_secrets(&message);
    if error.use_stderr() && redacted != message {
        eprint!("{redacted}");
        std::process::exit(error.exit_code());
    }
    error.exit()
}

fn run_command(context: &Context, command: Command) -> anyhow::Result<()> {
    match command {
        Command::Demo(arguments) => run_on_runtime(demo::run_command(arguments)),
        Command::Bench(arguments) => run_bench(arguments, context.pool.as_deref()),
        Command::Check(arguments) => run_on_runtime(check::run_command(context, arguments)),
        Command::Cluster(command) => cluster::run_command(command),
        Command::Server(arguments) => Ok(run_server_command(*arguments)?),
        Command::Pool(command) => run_on_runtime(pool::run_command(context, command)),
        Command::Status(arguments) => run_on_runtime(status::run_command(context, arguments)),
        Command::Wait(arguments) => run_on_runtime(wait::run_command(context, arguments)),
        Command::Container(command) => run_on_runtime(container::run_command(context, command)),
        Command::Put(arguments) => run_on_runtime(put::run_command(context, arguments)),
        Command::Get(arguments) => run_on_runtime(get::run_command(context, arguments)),
        Command::Array(command) => run_on_runtime(array::run_command(context, command)),
        Command::Snapshot(command) => run_on_runtime(snapshot::run_command(context, command)),
        Command::Checkpoint(command) => run_on_runtime(checkpoint::run_command(context, command)),
        Command::Backup(command) => run_on_runtime(backup::run_command(context, command)),
        Command::Mount(arguments) => {
            run_on_workers(mount::WORKER_COUNT_MAX, mount::SHUTDOWN_TIMEOUT, mount::run_command(context, arguments))
        }
        Command::Credential(command) => run_on_runtime(credential::run_command(context, command)),
    }
}

/// Runs `command` on this thread and the client's tasks on others, so `command` may block on stdin and stdout.
fn run_on_runtime(command: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    const WORKER_COUNT_MAX: usize = 4;
    run_on_workers(WORKER_COUNT_MAX, Duration::ZERO, command)
}

fn run_on_workers(
    worker_count_max: usize,
    shutdown_timeout: Duration,
    command: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    let worker_count = std::thread::available_parallelism().map_or(1, usize::from).min(worker_count_max);
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(worker_count).enable_all().build()?;
    let result = runtime.block_on(command);
    runtime.shutdown_timeout(shutdown_timeout);
    result
}

fn is_broken_pipe(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::BrokenPipe
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    #[test]
    fn argument_definitions_are_consistent() {
        super::Arguments::command().debug_assert();
    }
}
