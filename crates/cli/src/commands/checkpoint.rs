//! `checkpoint`: the checkpoints of a run, their variables, and their retention.

use std::collections::BTreeMap;
use std::num::NonZeroU32;

use anyhow::{Result, ensure};
use epochstore_dataset::{CheckpointReader, CheckpointSelector, Run, VariableDefinition, VariableReader};
use futures::{StreamExt, TryStreamExt, stream};

use super::timeline::print_timeline;
use super::{checkpoint_diff, checkpoint_transfer};
use crate::context::Context;
use crate::output::{format_bytes, format_list, format_unix_time, print_line, print_table};

/// Upper bound of the concurrent reads of checkpoints' times.
const TIME_LOOKUP_COUNT_MAX: usize = 64;

#[derive(clap::Subcommand)]
pub enum Command {
    /// List a run's checkpoints and incomplete attempts, oldest first
    List {
        /// The run's container
        container: String,
    },
    /// Show a checkpoint's variables and attributes, and where its time went
    Describe {
        #[command(flatten)]
        choice: Choice,
        /// How many of the slowest writers to list
        #[arg(long, value_name = "COUNT", default_value_t = 5)]
        slowest: usize,
    },
    /// Fail if any element of a checkpoint was never written
    Coverage(Choice),
    /// Name the variables and attributes in which two checkpoints differ, and fail if any does
    Diff(checkpoint_diff::Arguments),
    #[command(flatten)]
    Transfer(checkpoint_transfer::Command),
    /// Exempt a checkpoint from retention
    Pin(Choice),
    /// Subject a checkpoint to retention again
    Unpin(Choice),
    /// Delete a checkpoint that is not pinned, or with --id an incomplete attempt
    Delete(Choice),
    /// Delete each unpinned checkpoint once COUNT newer ones have at least its step, now and after each commit
    Keep {
        /// The run's container
        container: String,
        /// How many to keep; 0 keeps all
        count: u32,
    },
}

/// One checkpoint.
#[derive(clap::Args)]
pub struct Choice {
    /// The run's container
    pub(super) container: String,
    /// The latest checkpoint of this step [default: the latest checkpoint]
    #[arg(long, allow_negative_numbers = true)]
    pub(super) step: Option<i64>,
    /// The checkpoint with this id, as `list` shows it
    #[arg(long, conflicts_with = "step")]
    pub(super) id: Option<u64>,
}

impl Choice {
    pub(super) fn get_selector(&self) -> CheckpointSelector {
        self.step.map(CheckpointSelector::Step).or(self.id.map(CheckpointSelector::Id)).unwrap_or_default()
    }
}

pub async fn run_command(context: &Context, command: Command) -> Result<()> {
    let open_run = async |name: &str| context.open_container(name).await.map(Run::new);
    match &command {
        Command::List { container } => print_checkpoints(&open_run(container).await?).await,
        Command::Describe { choice, .. } | Command::Coverage(choice) => {
            let run = open_run(&choice.container).await?;
            let checkpoint = run.open_checkpoint(choice.get_selector()).await?;
            let result = match command {
                Command::Describe { slowest, .. } => describe_checkpoint(&run, &checkpoint, slowest).await,
                _ => check_coverage(&checkpoint).await,
            };
            checkpoint.close().await;
            result
        }
        Command::Diff(arguments) => checkpoint_diff::run_command(context, arguments).await,
        Command::Transfer(command) => checkpoint_transfer::run_command(context, command).await,
        Command::Pin(choice) | Command::Unpin(choice) => {
            let is_pinned = matches!(command, Command::Pin(_));
            Ok(open_run(&choice.container).await?.set_pinned(choice.get_selector(), is_pinned).await?)
        }
        Command::Delete(choice) => {
            ensure!(choice.get_selector() != CheckpointSelector::Latest, "name the checkpoint with --step or --id");
            let run = open_run(&choice.container).await?;
            let subject =
                choice.id.map_or(choice.get_selector().to_string(), |id| format!("checkpoint or attempt with id={id}"));
            context.confirm_action(&format!("Delete the {subject} of run {:?}", choice.container))?;
            Ok(run.delete_checkpoint(choice.get_selector()).await?)
        }
        Command::Keep { container, count } => {
            let run = open_run(container).await?;
            if *count > 0 {
                context.confirm_action(&format!("Delete all but the last {count} checkpoints of run {container:?}"))?;
            }
            Ok(run.set_retention(NonZeroU32::new(*count)).await?)
        }
    }
}

async fn print_checkpoints(run: &Run) -> Result<()> {
    let checkpoints = run.list_checkpoints_with_sizes().await?;
    let lookups = stream::iter(&checkpoints).map(|info| run.load_begin_time(info));
    let begin_times: Vec<_> = lookups.buffered(TIME_LOOKUP_COUNT_MAX).try_collect().await?;
    let rows = checkpoints.into_iter().zip(begin_times).map(|(info, begin_time)| {
        let state = match (&info.snapshot, info.is_pinned) {
            (None, _) => "incomplete",
            (Some(_), false) => "complete",
            (Some(_), true) => "complete, pinned",
        };
        let begin_time = begin_time.map_or("-".to_owned(), format_unix_time);
        let size = info.size_bytes.map_or("-".to_owned(), format_bytes);
        let duration = info.get_duration().map_or("-".to_owned(), |time| format!("{:.3} s", time.as_secs_f64()));
        let snapshot_name = info.snapshot.map_or("-".to_owned(), |snapshot| snapshot.name);
        let [stored, ratio] = format_stored_size(info.size_bytes.unwrap_or(0), info.stored_bytes);
        [
            info.step.to_string(),
            state.to_owned(),
            begin_time,
            info.id.to_string(),
            snapshot_name,
            size,
            duration,
            stored,
            ratio,
        ]
    });
    print_table(["STEP", "STATE", "BEGAN", "ID", "SNAPSHOT", "SIZE", "DURATION", "STORED", "RATIO"], rows.collect())
}

/// Returns the stored bytes, and the ratio of `size_bytes` to them.
fn format_stored_size(size_bytes: u64, stored_bytes: Option<u64>) -> [String; 2] {
    let ratio =
        stored_bytes.filter(|&byte_count| byte_count > 0).map(|byte_count| size_bytes as f64 / byte_count as f64);
    [stored_bytes.map(format_bytes), ratio.map(|ratio| format!("{ratio:.2}"))]
        .map(|text| text.unwrap_or_else(|| "-".to_owned()))
}

async fn describe_checkpoint(run: &Run, checkpoint: &CheckpointReader, writer_count: usize) -> Result<()> {
    let (variables, attributes) = tokio::try_join!(checkpoint.list_variables(), checkpoint.list_attributes())?;
    // These need the end of every stream, and a checkpoint that has lost one must still be described.
    let stored_sizes = checkpoint.load_stored_sizes().await.unwrap_or_else(|error| {
        eprintln!("warning: the stored sizes are unknown: {error}");
        BTreeMap::new()
    });
    print_line(format!(
        "step {}, id {}, epoch {}\n",
        checkpoint.get_step(),
        checkpoint.get_id(),
        checkpoint.get_epoch()
    ))?;
    let rows =
        variables.iter().map(|variable| describe_variable(variable, stored_sizes.get(variable.get_name()).copied()));
    print_table(["VARIABLE", "TYPE", "SHAPE", "SIZE", "STORED", "RATIO", "FILL"], rows.collect())?;
    if !attributes.is_empty() {
        print_line("")?;
    }
    let rows = attributes.into_iter().map(|attribute| {
        [attribute.variable.unwrap_or_else(|| "(checkpoint)".to_owned()), attribute.name, attribute.value.to_string()]
    });
    print_table(["OWNER", "ATTRIBUTE", "VALUE"], rows.collect())?;
    let placement = run.get_container().get_pool().get_session().get_placement();
    match checkpoint.load_timeline().await {
        Ok(Some(timeline)) => print_timeline(&timeline, placement.get_map(), writer_count)?,
        Ok(None) => {}
        Err(error) => eprintln!("warning: the times are unknown: {error}"),
    }
    Ok(())
}

fn describe_variable(variable: &VariableReader, stored_bytes: Option<u64>) -> [String; 7] {
    let definition = variable.get_definition();
    let suffix = if definition.is_incremental { ", incremental" } else { "" };
    let setting = definition.compression.map_or(String::new(), |setting| format!(", compression {setting}"));
    let [stored, ratio] = format_stored_size(definition.compute_size_bytes(), stored_bytes);
    let name = variable.get_name().to_owned();
    [
        name,
        definition.data_type.to_string(),
        format_shape(definition),
        format_bytes(definition.compute_size_bytes()),
        stored,
        ratio,
        format_fill_value(definition) + suffix + &setting,
    ]
}

pub(super) fn format_shape(definition: &VariableDefinition) -> String {
    let dimensions =
        definition.shape.iter().enumerate().map(|(index, length)| match definition.dimension_names.get(index) {
            Some(name) => format!("{name}={length}"),
            None => length.to_string(),
        });
    format!("({})", format_list(dimensions))
}

pub(super) fn format_fill_value(definition: &VariableDefinition) -> String {
    definition.fill_value.as_ref().map_or("-".to_owned(), |fill| definition.data_type.format_element(fill))
}

async fn check_coverage(checkpoint: &CheckpointReader) -> Result<()> {
    let (mut rows, mut incomplete_count) = (Vec::new(), 0);
    for variable in checkpoint.list_variables().await? {
        let coverage = variable.check_coverage().await?;
        incomplete_count += usize::from(coverage.unwritten_count > 0);
        rows.push([
            variable.get_name().to_owned(),
            coverage.element_count.to_string(),
            coverage.unwritten_count.to_string(),
        ]);
    }
    print_table(["VARIABLE", "ELEMENTS", "UNWRITTEN"], rows)?;
    ensure!(incomplete_count == 0, "{incomplete_count} variables have unwritten elements");
    Ok(())
}
