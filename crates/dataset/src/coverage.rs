//! Which elements of a variable were written, from metadata alone, and the rule that a commit must not lose any.

use epochstore_client::{Error, Result, Selection};
use futures::{StreamExt, TryStreamExt, stream};

use crate::hyperslab::PIECE_COUNT_MAX;
use crate::{CheckpointReader, Hyperslab, VariableReader};

/// Upper bound of the chunks that a count looks up. With default chunks, that is 2 PiB or more.
const CHUNK_COUNT_MAX: u64 = 1 << 28;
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
        let chunks = self.select_chunks();
        if chunks.get_element_count() > CHUNK_COUNT_MAX {
            return Err(Error::InvalidArgument(format!(
                "variable {:?} has {:?} chunks; a coverage check allows {CHUNK_COUNT_MAX}",
                self.name, chunks.count
            )));
        }
        let mut written_count = 0;
        for region in self.iter_lookup_regions() {
            written_count += count_elements(&self.find_written(&region).await?);
        }
        let element_count = self.definition.select_all().get_element_count();
        Ok(Coverage { element_count, unwritten_count: element_count.saturating_sub(written_count) })
    }

    /// Returns a box of unwritten elements, if there is any.
    async fn find_unwritten_region(&self) -> Result<Option<Selection>> {
        for region in self.iter_lookup_regions() {
            let written = self.find_written(&region).await?;
            if let Some(gap) = find_gap(region, written) {
                return Ok(Some(gap));
            }
        }
        Ok(None)
    }

    async fn find_written(&self, region: &Selection) -> Result<Vec<Selection>> {
        Ok(self.array.find_written(std::slice::from_ref(region), &self.checkpoint.get_position()).await?.written)
    }

    /// Returns the indexes of all chunks.
    fn select_chunks(&self) -> Hyperslab {
        let definition = self.array.get_definition();
        let lengths = definition.get_shape().iter().zip(definition.get_chunk_shape());
        let grid: Vec<_> = lengths.map(|(length, &chunk_length)| length.div_ceil(chunk_length)).collect();
        Selection::new(&vec![0; grid.len()], &grid).into()
    }

    /// Cuts the array into boxes of as many chunks as one lookup allows.
    fn iter_lookup_regions(&self) -> impl Iterator<Item = Selection> + Send {
        let definition = self.array.get_definition();
        let (shape, chunk_shape) = (definition.get_shape(), definition.get_chunk_shape());
        self.select_chunks().iter_slabs(|part| part.get_element_count() <= PIECE_COUNT_MAX).map(move |slab| {
            let mut region = slab.part.get_bounds();
            for (dimension, (start, count)) in region.start.iter_mut().zip(&mut region.count).enumerate() {
                *start *= chunk_shape[dimension];
                *count = count.saturating_mul(chunk_shape[dimension]).min(shape[dimension] - *start);
            }
            region
        })
    }
}

/// Fails if one of `variables` has unwritten elements and no fill value, although `latest` wrote it completely.
pub(crate) async fn verify_coverage(variables: &[VariableReader], latest: &CheckpointReader) -> Result<()> {
    let checks: Vec<_> = variables.iter().map(|variable| verify_variable(variable, latest)).collect();
    stream::iter(checks).buffered(CONCURRENT_VARIABLE_COUNT).try_collect().await
}

async fn verify_variable(variable: &VariableReader, latest: &CheckpointReader) -> Result<()> {
    if variable.definition.fill_value.is_some() {
        return Ok(());
    }
    let Some(gap) = variable.find_unwritten_region().await? else { return Ok(()) };
    let earlier = match latest.open_variable(&variable.name).await {
        Err(Error::NotFound(_)) => return Ok(()),
        result => result?,
    };
    if earlier.definition.shape.contains(&0) || earlier.find_unwritten_region().await?.is_some() {
        return Ok(());
    }
    let dimension_count = variable.definition.shape.len();
    Err(Error::ConditionFailed(format!(
        "step {} cannot commit: variable {:?} has unwritten elements at start={:?} count={:?}, although step {} wrote \
         it completely; write every element, or declare a fill value",
        variable.checkpoint.get_step(),
        variable.name,
        &gap.start[..dimension_count],
        &gap.count[..dimension_count],
        latest.get_step()
    )))
}

fn count_elements(boxes: &[Selection]) -> u64 {
    boxes.iter().map(Selection::get_element_count).fold(0, u64::saturating_add)
}

/// Returns a box in `region` that overlaps none of `written`, which are disjoint and inside `region`.
fn find_gap(mut region: Selection, mut written: Vec<Selection>) -> Option<Selection> {
    // Each round cuts the region at a face of a written box, and keeps a side that lacks elements.
    while count_elements(&written) < region.get_element_count() {
        let Some(pivot) = written.get(written.len() / 2) else { return Some(region) };
        let dimension = (0..region.count.len()).find(|&index| pivot.count[index] < region.count[index])?;
        let (start, end) = (region.start[dimension], region.start[dimension] + region.count[dimension]);
        let cut = if pivot.start[dimension] > start { pivot.start[dimension] } else { start + pivot.count[dimension] };
        let mut sides = [(start, cut), (cut, end)].into_iter().filter_map(|(low, high)| {
            let boxes: Vec<_> = written.iter().filter_map(|part| clip_box(part, dimension, low, high)).collect();
            Some((clip_box(&region, dimension, low, high)?, boxes))
        });
        (region, written) = sides.find(|(side, boxes)| count_elements(boxes) < side.get_element_count())?;
    }
    None
}

/// Returns the part of `selection` whose indexes in `dimension` are in `low..high`.
fn clip_box(selection: &Selection, dimension: usize, low: u64, high: u64) -> Option<Selection> {
    let start = selection.start[dimension].max(low);
    let end = (selection.start[dimension] + selection.count[dimension]).min(high);
    (start < end).then(|| {
        let mut clipped = selection.clone();
        (clipped.start[dimension], clipped.count[dimension]) = (start, end - start);
        clipped
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gap_is_the_block_that_a_decomposition_lacks() {
        let region = Selection::new(&[0, 0], &[6, 12]);
        let blocks: Vec<_> = (0..12).map(|index| Selection::new(&[index / 4 * 2, index % 4 * 3], &[2, 3])).collect();
        for index in 0..blocks.len() {
            let mut written = blocks.clone();
            let missing = written.swap_remove(index);
            assert_eq!(find_gap(region.clone(), written), Some(missing));
        }
        assert_eq!(find_gap(region.clone(), Vec::new()), Some(region.clone()));
        assert_eq!(find_gap(region, blocks), None);
    }
}
