//! `checkpoint export`, `import`, `copy` and `verify`.

use std::path::PathBuf;

use anyhow::Result;
use epochstore_client::Pool;
use epochstore_dataset::{CheckpointSelector, Part, Run, TransferOptions, TransferOutcome, verify_archive};

use super::checkpoint::Choice;
use crate::context::Context;
use crate::output::{format_bytes, print_line};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write a checkpoint to an archive, or resume that
    Export {
        #[command(flatten)]
        choice: Choice,
        /// The archive's directory, which is created if necessary
        directory: PathBuf,
        #[command(flatten)]
        share: Share,
    },
    /// Add the checkpoint of an archive to a run, or resume that
    Import {
        /// The archive's directory
        directory: PathBuf,
        /// The run's container, which must exist
        container: String,
        #[command(flatten)]
        share: Share,
        /// Fence the job that last wrote to the run
        #[arg(long)]
        take_over: bool,
    },
    /// Add a checkpoint to another run, without an archive, or resume that
    Copy {
        #[command(flatten)]
        choice: Choice,
        /// The other run's container, which must exist
        destination: String,
        /// The pool file of the destination [default: that of the source]
        #[arg(long, value_name = "FILE")]
        destination_pool: Option<PathBuf>,
        #[command(flatten)]
        share: Share,
        /// Fence the job that last wrote to the destination
        #[arg(long)]
        take_over: bool,
    },
    /// Read and check every byte of a checkpoint or of an archive
    Verify {
        /// The run's container
        #[arg(required_unless_present = "archive")]
        container: Option<String>,
        /// The latest checkpoint of this step [default: the latest checkpoint]
        #[arg(long, allow_negative_numbers = true)]
        step: Option<i64>,
        /// The checkpoint with this id, as `list` shows it
        #[arg(long, conflicts_with = "step")]
        id: Option<u64>,
        /// Check this archive, which needs no pool
        #[arg(long, value_name = "DIR", conflicts_with_all = ["container", "step", "id"])]
        archive: Option<PathBuf>,
        #[command(flatten)]
        share: Share,
    },
}

#[derive(clap::Args)]
pub struct Share {
    /// Do share I of N, from 0. Parts run in any order or at once. If the source is a run, they need --step or --id
    #[arg(long, value_name = "I/N", default_value = "0/1")]
    part: Part,
}

pub async fn run_command(context: &Context, command: &Command) -> Result<()> {
    let (verb, Share { part }, may_take_over) = match command {
        Command::Export { share, .. } => ("exported", share, false),
        Command::Import { share, take_over, .. } => ("imported", share, *take_over),
        Command::Copy { share, take_over, .. } => ("copied", share, *take_over),
        Command::Verify { share, .. } => ("verified", share, false),
    };
    let options = TransferOptions { part: *part, may_take_over, ..TransferOptions::default() };
    let outcome @ TransferOutcome { step, id, file_count, missing_file_count, .. } =
        options.progress.print_during(Box::pin(run_transfer(context, command, &options))).await?;
    let size = format_bytes(options.progress.get_transferred_bytes());
    let prefix = if *part == Part::WHOLE { String::new() } else { format!("part {part} ") };
    let suffix = match (command, missing_file_count) {
        (Command::Verify { .. }, _) => String::new(),
        (Command::Export { .. }, 0) => "; the archive is complete".to_owned(),
        (_, 0) => "; the checkpoint is complete".to_owned(),
        _ => format!("; {missing_file_count} of {file_count} files remain for other parts"),
    };
    let notice = outcome.describe_newer_checkpoint().map_or(String::new(), |notice| format!(", but {notice}"));
    print_line(format!("{prefix}{verb} {size} of step {step}, id {id}{suffix}{notice}"))
}

async fn run_transfer(context: &Context, command: &Command, options: &TransferOptions) -> Result<TransferOutcome> {
    let open_run = async |name: &str| context.open_container(name).await.map(Run::new);
    Ok(match command {
        Command::Export { choice, directory, .. } => {
            open_run(&choice.container).await?.export_checkpoint(choice.get_selector(), directory, options).await?
        }
        Command::Import { directory, container, .. } => {
            open_run(container).await?.import_checkpoint(directory, options).await?
        }
        Command::Copy { choice, destination, destination_pool, .. } => {
            let source = open_run(&choice.container).await?;
            let pool = match destination_pool {
                Some(path) => Pool::connect(path).await?,
                None => source.get_container().get_pool().clone(),
            };
            let destination = Run::new(pool.open_container(destination).await?);
            source.copy_checkpoint(choice.get_selector(), &destination, options).await?
        }
        Command::Verify { archive: Some(directory), .. } => verify_archive(directory, options).await?,
        Command::Verify { container, step, id, .. } => {
            let selector = step.map(CheckpointSelector::Step).or(id.map(CheckpointSelector::Id)).unwrap_or_default();
            let run = open_run(container.as_ref().expect("clap requires a container without --archive")).await?;
            run.verify_checkpoint(selector, options).await?
        }
    })
}
