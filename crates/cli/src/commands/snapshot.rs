//! `snapshot`: creation, listing, comparison, rollback and deletion.

use std::time::Duration;

use anyhow::Result;
use epochstore_client::{Difference, ReadPosition};
use epochstore_protocol::{RunMarker, SnapshotKind};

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
    /// List what was written between two snapshots, from metadata alone
    Diff {
        /// The container
        container: String,
        /// The older snapshot
        base: String,
        /// The newer snapshot [default: the latest state]
        target: Option<String>,
    },
    /// Make a snapshot's state the latest state again, without copying data, and print the epoch
    Rollback {
        /// The container
        container: String,
        /// The snapshot's name
        name: String,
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
            let container = context.open_container(&container).await?;
            let (snapshots, session) = (container.list_snapshots().await?, container.get_pool().get_session());
            let (pool_time, wall_time) = (session.get_clock().to_unix_time(), session.get_wall_time());
            let rows = snapshots.into_iter().map(|snapshot| {
                let expiry = snapshot.expiry_time.map(|time| time.saturating_add(wall_time).saturating_sub(pool_time));
                let expiry = expiry.map_or("never".to_owned(), format_unix_time);
                let creation_time = format_unix_time(snapshot.get_creation_time());
                [snapshot.name, snapshot.epoch.to_string(), creation_time, expiry]
            });
            print_table(["NAME", "EPOCH", "TIME", "EXPIRES"], rows.collect())
        }
        Command::Diff { container, base, target } => {
            let container = context.open_container(&container).await?;
            let base = container.get_snapshot(&base).await?.epoch;
            let differences =
                container.diff(base, &target.map_or(ReadPosition::Latest, ReadPosition::Snapshot)).await?;
            print_table(["CHANGE", "NAME", "REGION"], differences.value.into_iter().map(describe_difference).collect())
        }
        Command::Rollback { container, name } => {
            let container = context.open_container(&container).await?;
            container.get_snapshot(&name).await?;
            context
                .confirm_action(&format!("Undo every write to {:?} since snapshot {name:?}", container.get_name()))?;
            print_line(container.roll_back(&name).await?)
        }
        Command::Delete { container, name } => {
            let container = context.open_container(&container).await?;
            let kind = describe_kind(container.get_snapshot(&name).await?.get_kind());
            context.confirm_action(&format!("Delete {kind} {name:?} of container {:?}", container.get_name()))?;
            Ok(container.delete_snapshot(&name).await?)
        }
    }
}

fn describe_kind(kind: SnapshotKind) -> &'static str {
    match kind {
        SnapshotKind::User => "snapshot",
        SnapshotKind::Lease => "reader lease",
        SnapshotKind::Run(RunMarker::Candidate, _) => "commit candidate",
        SnapshotKind::Run(RunMarker::Checkpoint, _) => "checkpoint",
        SnapshotKind::Run(RunMarker::Pin, _) => "checkpoint pin",
        SnapshotKind::Run(RunMarker::Deleted, _) => "deleted checkpoint with readers",
    }
}

fn describe_difference(difference: Difference) -> [String; 3] {
    let (change, name, region) = match difference {
        Difference::ArrayDeleted(array) => ("deleted", array, String::new()),
        Difference::ArrayCreated(array) => ("created", array, String::new()),
        Difference::Region { array, selection } => ("written", array, selection.to_string()),
        Difference::Value(key) => ("value", key.object.to_string(), format!("{:?} {:?}", key.dkey, key.akey)),
    };
    [change.to_owned(), name, region]
}
