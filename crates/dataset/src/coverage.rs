//! Which elements of a variable were written, from metadata alone, and the rule that a commit must not lose any.

use std::collections::BTreeMap;
use std::pin::pin;

use epochstore_client::{Error, Result, Snapshot};
use futures::{StreamExt, TryStreamExt, stream};

use crate::format::{Directory, Tiling, open_attempt_object};
use crate::geometry::Union;
use crate::names::AttemptId;
use crate::variable_reader::Storage;
use crate::write::ArrayPuts;
use crate::{CheckpointReader, Run, VariableReader};

/// A commit checks this many variables, or loads this many manifests, at once.
const CONCURRENT_LOAD_COUNT: usize = 32;

/// How much of a variable was written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Coverage {
    /// The count of all elements.
    pub element_count: u64,
    /// The count of those that read as the fill value because no rank wrote them.
    pub unwritten_count: u64,
}

impl VariableReader {
    /// Counts the unwritten elements, from metadata alone.
    pub async fn check_coverage(&self) -> Result<Coverage> {
        let (written, element_count) =
            (self.measure_coverage(false).await?, self.definition.select_all().get_element_count());
        Ok(Coverage { element_count, unwritten_count: element_count.saturating_sub(written.element_count) })
    }

    async fn is_complete(&self) -> Result<bool> {
        let lacks_elements = self.find_directory().is_some_and(|directory| directory.tiling == Tiling::Incomplete);
        Ok(!lacks_elements && self.measure_coverage(true).await?.gap.is_none())
    }

    fn find_directory(&self) -> Option<&Directory> {
        let Storage::Streams(checkpoint, variable) = &self.storage else { return None };
        Some(checkpoint.index.directories.get_directory(*variable))
    }

    async fn measure_coverage(&self, needs_only_gap: bool) -> Result<Union> {
        match &self.storage {
            Storage::Streams(checkpoint, variable) => checkpoint.index.measure_coverage(*variable).await,
            Storage::Array(array) => self.open_array(array).measure_coverage(&self.name, needs_only_gap).await,
        }
    }
}

/// Fails if one of `variables` has unwritten elements and no fill value, although the latest of the run's `checkpoints`
/// that has it wrote it completely.
pub(crate) async fn verify_coverage(
    run: &Run,
    variables: Vec<VariableReader>,
    checkpoints: BTreeMap<AttemptId, Snapshot>,
) -> Result<()> {
    let mut remaining = variables;
    remaining.retain(|variable| {
        variable.definition.fill_value.is_none()
            && variable.find_directory().is_none_or(|directory| !directory.tiling.is_exact())
    });
    let loads = checkpoints.into_iter().rev().map(|(attempt, snapshot)| async move {
        let checkpoint = CheckpointReader::new(run.get_container(), attempt, snapshot);
        // This only loads the manifest ahead. The comparison reports a failure if it needs this checkpoint.
        let _ = checkpoint.list_definitions().await;
        checkpoint
    });
    let mut loads = Vec::from_iter(loads.take_while(|_| !remaining.is_empty())).into_iter();
    // The latest checkpoint usually has every variable, so it is loaded alone.
    let mut readers =
        pin!(stream::iter(loads.next()).buffered(1).chain(stream::iter(loads).buffered(CONCURRENT_LOAD_COUNT)));
    while !remaining.is_empty()
        && let Some(checkpoint) = readers.next().await
    {
        match run_checks(remaining.iter().map(|variable| compare_variable(variable, &checkpoint)).collect()).await {
            Err(Error::EpochReclaimed { .. }) if !run.load_checkpoints().await?.contains_key(&checkpoint.attempt) => {}
            // A damaged checkpoint must not keep the job from writing a complete one.
            Err(error @ (Error::DataUnreadable(_) | Error::Corrupt(_))) => {
                for variable in &remaining {
                    if !variable.is_complete().await? {
                        return Err(error);
                    }
                }
                return Ok(());
            }
            result => remaining = result?,
        }
    }
    Ok(())
}

/// Fails unless `candidate` has every variable of `latest`, and has itself written all elements of its variables. No less
/// suffices for an attempt that was shared without a writer count, since a writer may never have started. `array_puts` are
/// those of the process that began it.
pub(crate) async fn verify_full_coverage(
    candidate: &CheckpointReader,
    latest: Option<CheckpointReader>,
    mut array_puts: ArrayPuts,
    is_inherited: impl Fn(&VariableReader) -> bool,
) -> Result<()> {
    let reject_variable = |name: &str, reason: &str| {
        let step = candidate.get_step();
        Err(Error::ConditionFailed(format!(
            "step {step} cannot commit: variable {name:?} {reason}, and the attempt was exported, pickled or forked \
             without a writer_count, so a writer may be missing; write every element, or set writer_count"
        )))
    };
    let variables = candidate.list_variables().await?;
    if variables.iter().any(&is_inherited) {
        let object = open_attempt_object(&candidate.container, candidate.attempt);
        Box::pin(array_puts.add_stored_logs(&object, &candidate.get_position())).await?;
    }
    for variable in variables.iter().filter(|variable| !variable.definition.shape.contains(&0)) {
        if is_inherited(variable) {
            if !array_puts.has_all_elements(&variable.name, &variable.definition) {
                return reject_variable(&variable.name, "may have elements of its base");
            }
        } else if !variable.is_complete().await? {
            return reject_variable(&variable.name, "has unwritten elements");
        }
    }
    let Some(latest) = latest else { return Ok(()) };
    let names = foldhash::HashSet::from_iter(variables.iter().map(|variable| &variable.name));
    let expected_variables = match latest.list_variables().await {
        // A deleted or damaged checkpoint must not keep the job from writing a complete one.
        Err(Error::EpochReclaimed { .. } | Error::DataUnreadable(_) | Error::Corrupt(_)) => return Ok(()),
        result => result?,
    };
    match expected_variables.iter().find(|variable| !names.contains(&variable.name)) {
        Some(variable) => reject_variable(&variable.name, &format!("of step {} is missing", latest.get_step())),
        None => Ok(()),
    }
}

/// Returns the variables that `checks` yield.
async fn run_checks(checks: Vec<impl Future<Output = Result<Option<VariableReader>>>>) -> Result<Vec<VariableReader>> {
    let results: Vec<_> = stream::iter(checks).buffered(CONCURRENT_LOAD_COUNT).try_collect().await?;
    Ok(results.into_iter().flatten().collect())
}

/// Fails if `variable` is incomplete, but complete in `checkpoint`. Returns the variable if `checkpoint` lacks it.
async fn compare_variable(variable: &VariableReader, checkpoint: &CheckpointReader) -> Result<Option<VariableReader>> {
    let earlier = match checkpoint.open_variable(&variable.name).await {
        Err(Error::NotFound(_)) => return Ok(Some(variable.clone())),
        result => result?,
    };
    if earlier.definition.shape.contains(&0) {
        return Ok(Some(variable.clone()));
    }
    // A model that keeps its decomposition, ghost cells included, needs no union.
    let [fingerprint, earlier_fingerprint] = [variable, &earlier].map(|reader| reader.find_directory()?.fingerprint);
    let is_unchanged = fingerprint.is_some()
        && (fingerprint, &variable.definition.shape) == (earlier_fingerprint, &earlier.definition.shape);
    if is_unchanged || variable.is_complete().await? {
        return Ok(None);
    }
    if earlier.is_complete().await? {
        let step = checkpoint.get_step();
        let reason = format!("although step {step} wrote it completely; write every element, or declare a fill value");
        reject_gap(variable, reason).await?;
    }
    Ok(None)
}

/// Fails if the incremental `variable` has unwritten elements, whose earlier values are missing because of `loss`.
pub(crate) async fn verify_rewrite(variable: &VariableReader, loss: &str) -> Result<()> {
    reject_gap(variable, format!("and {loss}")).await
}

async fn reject_gap(variable: &VariableReader, reason: String) -> Result<()> {
    let Some(gap) = variable.measure_coverage(true).await?.gap else { return Ok(()) };
    let dimension_count = variable.definition.shape.len();
    Err(Error::ConditionFailed(format!(
        "step {} cannot commit: variable {:?} has unwritten elements at start={:?} count={:?}, {reason}",
        variable.checkpoint.get_step(),
        variable.name,
        &gap.start[..dimension_count],
        &gap.count[..dimension_count],
    )))
}
