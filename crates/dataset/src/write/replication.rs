//! Copies small variables into every copy of a large job's manifest.
//!
//! Every rank of a restart reads the model's time and vertical levels, which would otherwise all come from one group.

use std::sync::Arc;

use bytes::Bytes;
use epochstore_client::{Object, ReadPosition, Result};
use epochstore_protocol::{Threshold, define_threshold};
use futures::future::try_join_all;

use crate::format::Manifest;
use crate::read::{CheckpointIndex, Destination, StreamedCheckpoint};
use crate::{Decomposition, Hyperslab};

/// Upper bound of the total size of the replicated variables.
const REPLICATED_BYTES_MAX: Threshold<u64> = define_threshold!(256 << 10, 8..=2048);
/// The readers of a variable with more regions than this are spread over its writers' groups already.
const REGION_COUNT_MAX: Threshold<usize> = define_threshold!(16, 1..=4);

/// Returns the smallest variables that few streams have.
pub(super) fn choose_variables(manifest: &Manifest) -> Vec<u32> {
    let get_bytes = |index: &u32| manifest.variables[*index as usize].definition.get_byte_count();
    let count_regions =
        |index: &u32| manifest.directories[manifest.variables[*index as usize].directory as usize].region_count;
    let mut indexes = Vec::from_iter(0..manifest.variables.len() as u32);
    indexes.retain(|index| count_regions(index) > 0 && !REGION_COUNT_MAX.is_exceeded_by(count_regions(index)));
    indexes.sort_by_cached_key(get_bytes);
    let mut byte_count = 0u64;
    indexes.retain(|index| {
        byte_count = byte_count.saturating_add(get_bytes(index));
        !REPLICATED_BYTES_MAX.is_exceeded_by(byte_count)
    });
    indexes
}

/// Returns the concatenated elements of the replicated variables, from the streams in the attempt's `object`.
pub(super) async fn read_variables(
    object: &Object,
    manifest: &Arc<Manifest>,
    page_streams: Vec<Bytes>,
) -> Result<Vec<u8>> {
    let mut index = CheckpointIndex::new(object.clone(), ReadPosition::Latest, manifest.clone())?;
    index.directories.set_unstored_pages(page_streams);
    let checkpoint = StreamedCheckpoint::new(index);
    let reads = manifest.replicated.iter().map(|&variable| read_variable(&checkpoint, variable));
    Ok(try_join_all(Vec::from_iter(reads)).await?.concat())
}

async fn read_variable(checkpoint: &StreamedCheckpoint, variable: u32) -> Result<Vec<u8>> {
    let whole = Hyperslab::select_all(&checkpoint.index.get_variable(variable).definition.shape);
    read_hyperslab(checkpoint, variable, &whole).await
}

/// Returns the elements of the valid, non-empty `hyperslab`.
pub(super) async fn read_hyperslab(
    checkpoint: &StreamedCheckpoint,
    variable: u32,
    hyperslab: &Hyperslab,
) -> Result<Vec<u8>> {
    let definition = &checkpoint.index.get_variable(variable).definition;
    let (decomposition, element_bytes) =
        (Decomposition::from_hyperslab(&definition.shape, hyperslab), definition.get_element_bytes());
    let (mut buffer, targets) =
        (vec![0; hyperslab.get_element_count() as usize * element_bytes], decomposition.list_layouts(element_bytes));
    let destination =
        Destination { buffer: &mut buffer, targets: &targets, fill_pattern: definition.get_fill_pattern() };
    checkpoint.read_elements(variable, &decomposition, destination).await?;
    Ok(buffer)
}
