//! Frees, at the commit, the blobs of which other handles have overwritten every string.

use std::sync::Arc;

use bytes::Bytes;
use epochstore_client::{Object, ReadPosition, Result};
use foldhash::HashMap;

use super::overwrites::COMPARISON_BYTES;
use super::replication::read_hyperslab;
use crate::format::{Manifest, Tiling};
use crate::read::{CheckpointIndex, StreamedCheckpoint};
use crate::strings::{StringStore, iter_references};
use crate::{DataType, Hyperslab};

/// A commit reads the references only if there are at most this many, as it searches only a bounded count of pieces.
const REFERENCE_COUNT_MAX: u64 = 1 << 22;
/// Upper bound of the references in one read.
const READ_REFERENCE_COUNT_MAX: u64 = 1 << 18;

/// `page_streams` are those of `manifest`, which need not be stored yet.
pub(super) async fn free_overwritten_strings(
    object: &Object,
    manifest: &Arc<Manifest>,
    page_streams: Vec<Bytes>,
) -> Result<()> {
    let variables =
        (0..).zip(&manifest.variables).filter(|(_, variable)| variable.definition.data_type == DataType::String);
    let variables = Vec::from_iter(variables.filter(|(_, variable)| !variable.definition.shape.contains(&0)));
    let reference_counts = variables.iter().map(|(_, variable)| variable.definition.select_all().get_element_count());
    if reference_counts.fold(0, u64::saturating_add) > REFERENCE_COUNT_MAX
        || variables
            .iter()
            .all(|(_, variable)| manifest.directories[variable.directory as usize].tiling == Tiling::Disjoint)
    {
        return Ok(());
    }
    let mut index = CheckpointIndex::new(object.clone(), ReadPosition::Latest, manifest.clone())?;
    index.directories.set_unstored_pages(page_streams);
    let (checkpoint, mut visible_bytes) = (StreamedCheckpoint::new(index), HashMap::<u64, u64>::default());
    for (variable_index, variable) in variables {
        let whole = Hyperslab::select_all(&variable.definition.shape);
        for slab in Vec::from_iter(whole.iter_slabs(|part| part.get_element_count() <= READ_REFERENCE_COUNT_MAX)) {
            for (blob, _, length) in iter_references(&read_hyperslab(&checkpoint, variable_index, &slab.part).await?) {
                *visible_bytes.entry(blob).or_default() += length as u64;
            }
        }
    }
    visible_bytes.remove(&0);
    // If every rank has put the same short text, the deletions would only lengthen the commit.
    if visible_bytes.values().all(|&byte_count| byte_count < COMPARISON_BYTES) {
        return Ok(());
    }
    let store = StringStore::new(object.clone());
    let mut blob_ids = store.list_blobs().await?;
    blob_ids.retain(|blob| !visible_bytes.contains_key(blob));
    store.remove_blobs(&blob_ids).await
}
