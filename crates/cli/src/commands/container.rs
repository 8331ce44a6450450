//! `container`: creation, listing and deletion.

use std::time::Duration;

use anyhow::{Result, ensure};
use epochstore_client::{ContainerOptions, Redundancy};
use epochstore_protocol::DEFAULT_HISTORY_WINDOW;
use epochstore_server::parse_size;

use crate::context::Context;
use crate::output::print_table;
use crate::values::parse_duration;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create a container
    Create {
        /// The name, without a slash
        name: String,
        /// K+2 erasure coding with K from 1 to 16, or 3x for three copies
        #[arg(long, default_value_t)]
        redundancy: Redundancy,
        /// How long overwritten versions stay readable without a snapshot [default: 10]
        #[arg(long, value_name = "SECONDS", value_parser = parse_duration)]
        history_window: Option<Duration>,
        /// Store smaller writes as three copies, and encode them later. This costs disk bandwidth and saves messages
        #[arg(long, value_name = "SIZE", value_parser = parse_size, default_value = "0")]
        replicate_below: u64,
    },
    /// List the containers
    List,
    /// Delete a container with all its data and snapshots
    Delete {
        /// The name
        name: String,
    },
}

pub async fn run_command(context: &Context, command: Command) -> Result<()> {
    match command {
        Command::Create { name, redundancy, history_window, replicate_below } => {
            ensure!(!name.contains('/'), "container name {name:?} has a slash, which CONTAINER/ARRAY cannot express");
            let options = ContainerOptions {
                redundancy,
                history_window: history_window.unwrap_or(DEFAULT_HISTORY_WINDOW),
                replicate_below_bytes: u32::try_from(replicate_below).unwrap_or(u32::MAX),
            };
            Ok(context.connect_pool().await?.create_container(&name, options).await.map(drop)?)
        }
        Command::List => {
            let records = context.connect_pool().await?.list_containers().await?;
            let rows = records.iter().map(|record| {
                let ContainerOptions { redundancy, history_window, .. } = record.options;
                let history_window = humantime::format_duration(history_window).to_string();
                [record.name.clone(), redundancy.to_string(), history_window, record.snapshots.len().to_string()]
            });
            print_table(["NAME", "REDUNDANCY", "HISTORY_WINDOW", "SNAPSHOTS"], rows.collect())
        }
        Command::Delete { name } => {
            let container = context.open_container(&name).await?;
            context.confirm_action(&format!("Delete container {name:?} with all its data and snapshots"))?;
            Ok(container.get_pool().delete_container(&name).await?)
        }
    }
}
