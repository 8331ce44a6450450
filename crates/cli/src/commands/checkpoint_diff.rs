//! `checkpoint diff`: names the variables and attributes in which two checkpoints differ.

use anyhow::{Result, bail};
use epochstore_dataset::{CheckpointReader, Difference, DifferenceKind, ElementDifference, Run, VariableDefinition};

use super::checkpoint::{Choice, format_fill_value, format_shape};
use crate::context::Context;
use crate::output::{format_list, print_line, print_table, start_transfer_bar};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    choice: Choice,
    /// The other checkpoint's container [default: the same]
    #[arg(long)]
    other_container: Option<String>,
    /// The other checkpoint's step [default: --step in another container, and otherwise the latest checkpoint]
    #[arg(long, allow_negative_numbers = true)]
    other_step: Option<i64>,
    /// The other checkpoint's id
    #[arg(long, conflicts_with = "other_step")]
    other_id: Option<u64>,
    /// Compare only this variable and its attributes; can be repeated
    #[arg(long = "variable", value_name = "NAME")]
    variables: Vec<String>,
}

pub async fn run_command(context: &Context, arguments: &Arguments) -> Result<()> {
    let Arguments { choice, other_container, other_step, other_id, variables } = arguments;
    let other = Choice {
        container: other_container.as_ref().unwrap_or(&choice.container).clone(),
        step: other_step.or(choice.step.filter(|_| other_container.is_some() && other_id.is_none())),
        id: *other_id,
    };
    let open_checkpoint = async |choice: &Choice| -> Result<CheckpointReader> {
        Ok(Run::new(context.open_container(&choice.container).await?).open_checkpoint(choice.get_selector()).await?)
    };
    let first = open_checkpoint(choice).await?;
    let second = match open_checkpoint(&other).await {
        Ok(second) => second,
        Err(error) => {
            first.close().await;
            return Err(error);
        }
    };
    if choice.container == other.container && first.get_id() == second.get_id() {
        tokio::join!(first.close(), second.close());
        bail!(
            "both sides select step {} (id {}); name two checkpoints with --step, --id, --other-step, --other-id or \
             --other-container",
            first.get_step(),
            first.get_id()
        );
    }
    let bar = start_transfer_bar(Some(0));
    let report_progress = |byte_count, total_bytes| {
        bar.set_length(total_bytes);
        bar.inc(byte_count);
    };
    let differences = first.find_differences(&second, variables, report_progress).await;
    bar.finish_and_clear();
    tokio::join!(first.close(), second.close());
    let differences = differences?;
    let [first, second] = [(choice, first), (&other, second)].map(|(choice, checkpoint)| {
        format!("step {} (id {}) of {:?}", checkpoint.get_step(), checkpoint.get_id(), choice.container)
    });
    if differences.is_empty() {
        return print_line(format!("{first} equals {second}"));
    }
    print_table(["VARIABLE", "DIFFERENCE", "FIRST", "OTHER"], differences.iter().map(describe_difference).collect())?;
    bail!("{first} differs from {second}")
}

fn describe_difference(difference: &Difference) -> [String; 4] {
    let (subject, values) = match &difference.kind {
        DifferenceKind::Definition(pair) => {
            ("definition".to_owned(), pair.each_ref().map(|side| side.as_ref().map(describe_definition)))
        }
        DifferenceKind::Elements(ElementDifference { element_count, first_position, first_values }) => {
            let noun = if *element_count == 1 { "element" } else { "elements" };
            (
                format!("{element_count} {noun}, first at [{}]", format_list(first_position)),
                first_values.clone().map(Some),
            )
        }
        DifferenceKind::Attribute(name, pair) => {
            (format!("attribute {name}"), pair.each_ref().map(|side| side.as_ref().map(ToString::to_string)))
        }
    };
    let [first, second] = values.map(|value| value.unwrap_or_else(|| "(absent)".to_owned()));
    [difference.variable.clone().unwrap_or_else(|| "(checkpoint)".to_owned()), subject, first, second]
}

fn describe_definition(definition: &VariableDefinition) -> String {
    format!("{} {}, fill {}", definition.data_type, format_shape(definition), format_fill_value(definition))
}
