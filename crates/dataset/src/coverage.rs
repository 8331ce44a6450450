//! Which elements of a variable were written, from metadata alone, and the rule that a commit must not lose any.

use std::collections::BTreeMap;
use std::pin::pin;

use epochstore_client::{Error, Result, Snapshot};
use futures::{StreamExt, TryStreamExt, stream};

use crate::format::{Directory, Tiling};
use crate::geometry::Union;
use crate::names::AttemptId;
use crate::variable_reader::Storage;
use crate::{CheckpointReader, Run, VariableReader};

/// A commit checks this many variables, or loads this many manifests, at once.
const CONCURRENT_LOAD_COUNT: usize = 32;
/// A commit loads the lists of at most this many scattered elements to count those of a partial variable.
const SCATTERED_COUNT_MAX: u64 = 1 << 17;

/// How much of a variable was written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Coverage {
    /// The count of all elements.
    pub element_count: u64,
    /// The count of those that read as the fill value because no rank wrote them.
    pub unwritten_count: u64,
}

/// The reasons to suspect that a rank is missing although all known writers have flushed. Each makes a commit stricter.
#[derive(Clone, Copy, Default)]
pub(crate) struct CoverageRule {
    /// The count of the writers that may have died after a flush. With any, no variable may have fewer elements than before.
    pub(crate) unclosed_count: usize,
    /// Whether fewer processes than the writer count have flushed. A new variable then needs a fill value if it is incomplete.
    pub(crate) lacks_processes: bool,
}

impl CoverageRule {
    fn describe_remedy(self) -> String {
        if self.unclosed_count > 0 {
            format!(
                "{} ranks have died after a flush, or must close their handles before the commit",
                self.unclosed_count
            )
        } else if self.lacks_processes {
            "fewer processes than writer_count have flushed, so a worker may not have started; write every element, or \
             declare a fill value"
                .into()
        } else {
            "write every element, or declare a fill value".into()
        }
    }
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
/// that has it wrote it completely, or if it violates `rule`.
pub(crate) async fn verify_coverage(
    run: &Run,
    variables: Vec<VariableReader>,
    checkpoints: BTreeMap<AttemptId, Snapshot>,
    rule: CoverageRule,
) -> Result<()> {
    let mut remaining = variables;
    remaining.retain(|variable| {
        (variable.definition.fill_value.is_none() || rule.unclosed_count > 0)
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
        match run_checks(remaining.iter().map(|variable| compare_variable(variable, &checkpoint, rule)).collect()).await
        {
            Err(Error::EpochReclaimed { .. }) if !run.load_checkpoints().await?.contains_key(&checkpoint.attempt) => {}
            // A damaged checkpoint must not keep the job from writing a complete one.
            Err(error @ (Error::DataUnreadable(_) | Error::Corrupt(_))) => {
                for variable in &remaining {
                    if variable.definition.fill_value.is_none() && !variable.is_complete().await? {
                        return Err(error);
                    }
                }
                return Ok(());
            }
            result => remaining = result?,
        }
    }
    for variable in remaining.iter().filter(|_| rule.lacks_processes) {
        if variable.definition.fill_value.is_none() && !variable.definition.is_incremental {
            reject_gap(variable, format!("and no fill value; {}", rule.describe_remedy())).await?;
        }
    }
    Ok(())
}

/// Returns the variables that `checks` yield.
async fn run_checks(checks: Vec<impl Future<Output = Result<Option<VariableReader>>>>) -> Result<Vec<VariableReader>> {
    let results: Vec<_> = stream::iter(checks).buffered(CONCURRENT_LOAD_COUNT).try_collect().await?;
    Ok(results.into_iter().flatten().collect())
}

/// Fails if `variable` lacks elements that `checkpoint` and `rule` require. Returns the variable if `checkpoint` lacks it.
async fn compare_variable(
    variable: &VariableReader,
    checkpoint: &CheckpointReader,
    rule: CoverageRule,
) -> Result<Option<VariableReader>> {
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
    let (step, remedy) = (checkpoint.get_step(), rule.describe_remedy());
    if earlier.is_complete().await? {
        reject_gap(variable, format!("although step {step} wrote it completely; {remedy}")).await?;
    } else if rule.unclosed_count > 0
        && variable.definition.shape == earlier.definition.shape
        && has_fewer_elements(variable, &earlier).await?
    {
        return Err(Error::ConditionFailed(format!(
            "step {} cannot commit: variable {:?} has unwritten elements, and step {step} wrote more elements; {remedy}",
            variable.checkpoint.get_step(),
            variable.name,
        )));
    }
    Ok(None)
}

/// Above [`SCATTERED_COUNT_MAX`], an element counts once for each different put that contains it.
async fn has_fewer_elements(variable: &VariableReader, earlier: &VariableReader) -> Result<bool> {
    if let (Storage::Streams(checkpoint, index), Storage::Streams(earlier_checkpoint, earlier_index)) =
        (&variable.storage, &earlier.storage)
    {
        let sum = checkpoint.index.sum_regions(*index).await?;
        let earlier_sum = earlier_checkpoint.index.sum_regions(*earlier_index).await?;
        if sum.scattered_count.max(earlier_sum.scattered_count) > SCATTERED_COUNT_MAX {
            return Ok(sum.element_count < earlier_sum.element_count);
        }
    }
    Ok(variable.measure_coverage(false).await?.element_count < earlier.measure_coverage(false).await?.element_count)
}

/// Fails if the incremental `variable` has unwritten elements, whose earlier values are missing because of `loss`.
pub(crate) async fn verify_rewrite(variable: &VariableReader, loss: &str) -> Result<()> {
    reject_gap(variable, format!("and {loss}; write every element")).await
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
