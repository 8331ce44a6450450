//! `snapshot`: creation, listing and deletion.

use std::time::Duration;

use anyhow::Result;

use crate::context::Context;
use crate::output::{format_unix_time, print_line, print_table};
use crate::values::parse_duration;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Pin every write acknowledged so far, and print the epoch
    Create {
        /// The container
        container: String,
        /// The snapshot's name
        name: String,
        /// Delete the snapshot after this long, such as 12h. A read-only credential needs this
        #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
        expires_in: Option<Duration>,
    },
    /// List a container's snapshots in creation order
    List {
        /// The container
        container: String,
    },
    /// Delete a snapshot, which frees the versions that only it needed
    Delete {
        /// The container
        container: String,
        /// The snapshot's name
        name: String,
    },
}

pub async fn run_command(context: &Context, command: Command) -> Result<()> {
    match command {
        Command::Create { container, name, expires_in } => {
            let container = context.open_container(&container).await?;
            let snapshot = match expires_in {
                Some(lifetime) => container.create_expiring_snapshot(&name, lifetime).await?,
                None => container.create_snapshot(&name).await?,
            };
            print_line(snapshot.epoch)
        }
        Command::List { container } => {
            let snapshots = context.open_container(&container).await?.list_snapshots().await?;
            let rows = snapshots.into_iter().map(|snapshot| {
                let expiry = snapshot.expiry_time.map_or("never".to_owned(), format_unix_time);
                [snapshot.name, snapshot.epoch.to_string(), format_unix_time(snapshot.epoch.to_unix_time()), expiry]
            });
            print_table(["NAME", "EPOCH", "TIME", "EXPIRES"], rows.collect())
        }
        Command::Delete { container, name } => {
            let container = context.open_container(&container).await?;
            let snapshot = container.get_snapshot(&name).await?;
            context.confirm_action(&format!("Delete snapshot {name:?} of container {:?}", container.get_name()))?;
            match snapshot.expiry_time {
                Some(_) => Ok(container.delete_expiring_snapshot(&name).await?),
                None => Ok(container.delete_snapshot(&name).await?),
            }
        }
    }
}
