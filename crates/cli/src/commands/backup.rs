//! `backup`: creation, listing, verification, restore and pruning.

use std::num::NonZeroU32;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, ensure};
use epochstore_backup::{BackupInfo, BackupSet, Progress, RestoreOptions, create_backup, restore_backup};
use epochstore_client::Redundancy;

use crate::context::Context;
use crate::output::{format_bytes, format_unix_time, print_line, print_table};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Add a backup of a container to a directory. It copies what has changed since the last one, and resumes
    Create {
        /// The container
        container: String,
        /// The directory of its backups, which is created if necessary
        directory: PathBuf,
        /// Copy all arrays, values and files, so that the backup needs no earlier one
        #[arg(long)]
        full: bool,
    },
    /// List the backups in a directory. It needs no pool
    List {
        /// The directory of the backups
        directory: PathBuf,
    },
    /// Read and check every byte that the restore of a backup needs. It needs no pool
    Verify {
        #[command(flatten)]
        choice: Choice,
    },
    /// Create a container from a backup, in any pool, or resume that
    Restore {
        #[command(flatten)]
        choice: Choice,
        /// The name of the new container
        container: String,
        /// As for `container create` [default: that of the source]
        #[arg(long)]
        redundancy: Option<Redundancy>,
    },
    /// Delete the files that the latest backups do not need. It needs no pool
    Prune {
        /// The directory of the backups
        directory: PathBuf,
        /// The count of complete backups to keep
        #[arg(long, value_name = "COUNT")]
        keep: NonZeroU32,
    },
}

#[derive(clap::Args)]
pub struct Choice {
    /// The directory of the backups
    directory: PathBuf,
    /// The backup, as `list` shows it [default: the last]
    #[arg(long)]
    number: Option<u32>,
}

pub async fn run_command(context: &Context, command: Command) -> Result<()> {
    let progress = Arc::<Progress>::default();
    let (verb, info) = match command {
        Command::Create { container, directory, full } => {
            let container = context.open_container(&container).await?;
            let creation = Box::pin(create_backup(&container, &directory, full, progress.clone()));
            ("created", progress.print_during(creation).await?)
        }
        Command::Verify { choice } => {
            let set = BackupSet::open(&choice.directory).await?;
            ("verified", progress.print_during(Box::pin(set.verify_backup(choice.number, progress.clone()))).await?)
        }
        Command::Restore { choice, container, redundancy } => {
            ensure!(
                !container.contains('/'),
                "container name {container:?} has a slash, which CONTAINER/ARRAY cannot express"
            );
            let (set, pool) = (BackupSet::open(&choice.directory).await?, context.connect_pool().await?);
            let options = RestoreOptions { number: choice.number, redundancy, progress: progress.clone() };
            ("restored", progress.print_during(Box::pin(restore_backup(&set, &pool, &container, options))).await?)
        }
        Command::List { directory } => {
            let rows = BackupSet::open(&directory).await?.list_backups().await?.into_iter().map(format_row);
            return print_table(["NUMBER", "TIME", "STATE", "BASE", "SIZE", "CHECKPOINTS"], rows.collect());
        }
        Command::Prune { directory, keep } => {
            let set = BackupSet::open(&directory).await?;
            context.confirm_action(&format!("Delete what the last {keep} backups in {directory:?} do not need"))?;
            return set.prune_backups(keep).await?.iter().try_for_each(|path| print_line(format!("deleted {path:?}")));
        }
    };
    let kind = info.base_number.map_or("full".to_owned(), |base| format!("incremental since backup {base}"));
    print_line(format!(
        "{verb} backup {} of {} ({kind}; checkpoints: {}); transferred {}",
        info.number,
        format_unix_time(info.time),
        info.checkpoint_steps.len(),
        format_bytes(progress.get_transferred_bytes())
    ))
}

fn format_row(info: BackupInfo) -> [String; 6] {
    [
        info.number.to_string(),
        format_unix_time(info.time),
        info.state.get_name().to_owned(),
        info.base_number.map_or("none".to_owned(), |base| base.to_string()),
        info.byte_count.map_or("-".to_owned(), format_bytes),
        info.checkpoint_steps.len().to_string(),
    ]
}
