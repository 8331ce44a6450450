//! The command line of `epochstore bench`.

use std::io::Write;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use epochstore_transport::raise_open_file_limit;

use crate::blocks::{BlockOptions, measure_blocks};
use crate::coordinator::replay_on_hosts;
use crate::hosts::HostOptions;
use crate::network::{NetworkOptions, measure_network, run_sink};
use crate::options::ReplayOptions;
use crate::trace::Trace;
use crate::worker::run_worker;

/// The arguments of `epochstore bench`.
#[derive(Debug, Args)]
pub struct BenchArguments {
    #[command(subcommand)]
    command: BenchCommand,
}

#[derive(Debug, Subcommand)]
enum BenchCommand {
    /// Replay a trace with every rank concurrent, and verify every byte read
    Replay {
        /// CSV file with the header phase,rank,op,array,offset,length,snapshot
        trace: PathBuf,
        /// Print the results as one JSON object
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        options: Box<ReplayOptions>,
        #[command(flatten)]
        hosts: HostOptions,
    },
    /// Checkpoint one variable as unaligned blocks, restart on another decomposition, and verify every element; as JSON
    Blocks(BlockOptions),
    /// Measure the plain TCP bandwidth from the client hosts to `bench sink` on every server's host, as JSON
    Network(NetworkOptions),
    /// Receive and discard the streams of `bench network`. It has no authentication
    Sink {
        /// The address to bind
        #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7402")]
        listen: SocketAddr,
    },
    /// Run one client process of a replay
    #[command(hide = true)]
    Worker { process_index: u32 },
}

/// Runs `epochstore bench`. This blocks, and must not be called from an asynchronous task.
pub fn run_bench(arguments: BenchArguments, pool_path: Option<&Path>) -> Result<()> {
    raise_open_file_limit();
    let pool_path = pool_path.context("name the pool with --pool FILE or EPOCHSTORE_POOL");
    match arguments.command {
        BenchCommand::Worker { process_index } => run_worker(process_index),
        BenchCommand::Blocks(options) => Ok(writeln!(
            std::io::stdout(),
            "{}",
            serde_json::to_string_pretty(&measure_blocks(pool_path?, &options)?)?
        )?),
        BenchCommand::Sink { listen } => run_sink(listen),
        BenchCommand::Network(options) => match measure_network(pool_path?, &options)? {
            Some(report) => Ok(writeln!(std::io::stdout(), "{}", serde_json::to_string_pretty(&report)?)?),
            None => Ok(()),
        },
        BenchCommand::Replay { trace, json, options, hosts } => {
            let pool_path = pool_path?;
            let Some(report) = replay_on_hosts(&Trace::load(&trace)?, pool_path, &options, &hosts)? else {
                return Ok(());
            };
            let text = if json { serde_json::to_string_pretty(&report)? } else { report.to_string() };
            writeln!(std::io::stdout(), "{text}")?;
            report.check_success()
        }
    }
}
