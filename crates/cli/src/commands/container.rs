//! `container`: creation, listing, settings and deletion.

use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use epochstore_client::{ContainerOptions, Redundancy};
use epochstore_protocol::{Compression, DEFAULT_HISTORY_WINDOW};
use epochstore_server::parse_size;

use crate::context::Context;
use crate::output::{format_quota, print_table};
use crate::values::parse_duration;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create a container
    Create {
        /// The name, without a slash
        name: String,
        /// Erasure coding as K+2 (K up to 16) or K+3 (K up to 15), or 3x or 4x for that many copies
        #[arg(long, default_value_t)]
        redundancy: Redundancy,
        /// Lossless compression of checkpoints: auto (the fastest checkpoint), none, or max (the fewest bytes)
        #[arg(long, default_value_t)]
        compression: Compression,
        /// How long overwritten versions stay readable without a snapshot [default: 10]
        #[arg(long, value_name = "SECONDS", value_parser = parse_duration)]
        history_window: Option<Duration>,
        /// Store smaller writes as copies, one more than the parities, and encode them later. This costs disk bandwidth and saves messages
        #[arg(long, value_name = "SIZE", value_parser = parse_size, default_value = "0")]
        replicate_below: u64,
        /// The most bytes that it may store, parity included [default: no limit]
        #[arg(long, value_name = "SIZE", value_parser = parse_size)]
        quota: Option<u64>,
    },
    /// Set or remove the most bytes that a container may store, parity included
    SetQuota {
        /// The name
        name: String,
        /// A size such as 500TiB, or none
        quota: String,
    },
    /// Change the compression for programs that open the container afterwards
    SetCompression {
        /// The name
        name: String,
        /// auto, none or max
        compression: Compression,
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
        Command::Create { name, redundancy, compression, history_window, replicate_below, quota } => {
            ensure!(!name.contains('/'), "container name {name:?} has a slash, which CONTAINER/ARRAY cannot express");
            let options = ContainerOptions {
                redundancy,
                history_window: history_window.unwrap_or(DEFAULT_HISTORY_WINDOW),
                replicate_below_bytes: u32::try_from(replicate_below).unwrap_or(u32::MAX),
                compression,
            };
            let pool = context.connect_pool().await?;
            pool.create_container(&name, options).await?;
            if quota.is_some() {
                let describe_failure = || format!("container {name:?} was created, but may have no quota");
                pool.set_quota(&name, quota).await.with_context(describe_failure)?;
            }
            Ok(())
        }
        Command::SetQuota { name, quota } => {
            let limit_bytes = (quota != "none").then(|| parse_size(&quota)).transpose()?;
            Ok(context.connect_pool().await?.set_quota(&name, limit_bytes).await?)
        }
        Command::SetCompression { name, compression } => {
            Ok(context.connect_pool().await?.set_compression(&name, compression).await?)
        }
        Command::List => {
            let pool = context.connect_pool().await?;
            let (records, quotas) = (pool.list_containers().await?, pool.list_quotas().await?);
            let rows = records.iter().map(|record| {
                let ContainerOptions { redundancy, history_window, compression, .. } = record.options;
                let history_window = humantime::format_duration(history_window).to_string();
                let quota = format_quota(quotas.get(&record.id).copied());
                [
                    record.name.clone(),
                    redundancy.to_string(),
                    history_window,
                    record.snapshots.len().to_string(),
                    quota,
                    compression.to_string(),
                ]
            });
            print_table(["NAME", "REDUNDANCY", "HISTORY_WINDOW", "SNAPSHOTS", "QUOTA", "COMPRESSION"], rows.collect())
        }
        Command::Delete { name } => {
            let container = context.open_container(&name).await?;
            context.confirm_action(&format!("Delete container {name:?} with all its data and snapshots"))?;
            Ok(container.get_pool().delete_container(&name).await?)
        }
    }
}
