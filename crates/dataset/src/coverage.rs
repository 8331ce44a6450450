//! Which elements of a variable were written, from metadata alone, and the rule that a commit must not lose any.

use epochstore_client::{Error, Result};
use futures::{StreamExt, TryStreamExt, stream};

use crate::format::Tiling;
use crate::geometry::Union;
use crate::variable_reader::Storage;
use crate::{CheckpointReader, VariableReader};

/// A commit checks this many variables at once.
const CONCURRENT_VARIABLE_COUNT: usize = 32;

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
        match &self.storage {
            Storage::Streams(checkpoint, variable) if checkpoint.index.get_tiling(*variable) == Tiling::Incomplete => {
                Ok(false)
            }
            _ => Ok(self.measure_coverage(true).await?.gap.is_none()),
        }
    }

    async fn measure_coverage(&self, needs_only_gap: bool) -> Result<Union> {
        match &self.storage {
            Storage::Streams(checkpoint, variable) => checkpoint.index.measure_coverage(*variable).await,
            Storage::Array(array) => self.open_array(array).measure_coverage(&self.name, needs_only_gap).await,
        }
    }
}

/// Fails if one of `variables` has unwritten elements and no fill value, although `latest` wrote it completely.
pub(crate) async fn verify_coverage(variables: &[VariableReader], latest: &CheckpointReader) -> Result<()> {
    let checks: Vec<_> = variables.iter().map(|variable| verify_variable(variable, latest)).collect();
    stream::iter(checks).buffered(CONCURRENT_VARIABLE_COUNT).try_collect().await
}

async fn verify_variable(variable: &VariableReader, latest: &CheckpointReader) -> Result<()> {
    if variable.definition.fill_value.is_some() || variable.is_complete().await? {
        return Ok(());
    }
    let earlier = match latest.open_variable(&variable.name).await {
        Err(Error::NotFound(_)) => return Ok(()),
        result => result?,
    };
    if earlier.definition.shape.contains(&0) || !earlier.is_complete().await? {
        return Ok(());
    }
    reject_gap(variable, format!("although step {} wrote it completely", latest.get_step())).await
}

/// Fails if `variable` has unwritten elements and no fill value. It is incremental, but its last contents were deleted with
/// the checkpoint at `source_step`.
pub(crate) async fn verify_rewrite(variable: &VariableReader, source_step: i64) -> Result<()> {
    if variable.definition.fill_value.is_some() {
        return Ok(());
    }
    reject_gap(variable, format!("and step {source_step}, from which it would continue, has been deleted")).await
}

async fn reject_gap(variable: &VariableReader, reason: String) -> Result<()> {
    let Some(gap) = variable.measure_coverage(true).await?.gap else { return Ok(()) };
    let dimension_count = variable.definition.shape.len();
    Err(Error::ConditionFailed(format!(
        "step {} cannot commit: variable {:?} has unwritten elements at start={:?} count={:?}, {reason}; write every \
         element, or declare a fill value",
        variable.checkpoint.get_step(),
        variable.name,
        &gap.start[..dimension_count],
        &gap.count[..dimension_count],
    )))
}
