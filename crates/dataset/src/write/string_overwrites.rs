//! Finds the blobs of which a handle's later puts have overwritten every string. No I/O.
//!
//! Like the search for units, it may miss a blob, and never reports one that has a visible string.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};

use super::overwrites::{COMPARISON_BYTES, LOGGED_PIECE_COUNT_MAX, is_part_overwritten};
use crate::geometry::{BoxTree, Pattern};
use crate::strings::{BLOB_BYTES_TARGET, REFERENCE_BYTES, StoredBlob};

#[derive(Default)]
pub(crate) struct BlobLog {
    variables: HashMap<Arc<str>, VariableLog>,
    put_count: usize,
}

#[derive(Default)]
struct VariableLog {
    /// From the earliest to the latest, each with the blobs that may have visible strings.
    puts: Vec<(Pattern, Vec<StoredBlob>)>,
    /// The bytes that were added since the last search.
    new_bytes: usize,
}

impl BlobLog {
    /// Adds a put that wins over all earlier ones. Returns the ids of the blobs that no reader needs, each once.
    pub(crate) fn add_put(
        &mut self,
        name: &Arc<str>,
        shape: &[u64],
        pattern: Pattern,
        blobs: Vec<StoredBlob>,
    ) -> Vec<u64> {
        if LOGGED_PIECE_COUNT_MAX.is_exceeded_by(self.put_count) {
            *self = Self::default();
        }
        let variable = self.variables.entry(name.clone()).or_default();
        self.put_count -= variable.puts.len();
        variable.new_bytes += blobs.iter().map(|blob| blob.byte_count).sum::<usize>();
        variable.puts.push((pattern, blobs));
        let is_due = BLOB_BYTES_TARGET.is_reached_by(variable.new_bytes)
            && variable.new_bytes / COMPARISON_BYTES as usize >= variable.puts.len();
        let overwritten_ids = if is_due { variable.remove_overwritten_blobs(shape) } else { Vec::new() };
        self.put_count += variable.puts.len();
        overwritten_ids
    }
}

impl VariableLog {
    fn remove_overwritten_blobs(&mut self, shape: &[u64]) -> Vec<u64> {
        let tree = BoxTree::new(self.puts.iter().map(|(pattern, _)| pattern.list_intervals(shape)).collect());
        let (patterns, blobs): (Vec<_>, Vec<_>) =
            self.puts.iter_mut().map(|(pattern, blobs)| (&*pattern, blobs)).unzip();
        let (mut overwritten_ids, mut later_patterns) = (Vec::new(), HashSet::default());
        for (index, blobs) in blobs.into_iter().enumerate().rev() {
            let is_repeated = !later_patterns.insert(patterns[index]);
            let is_overwritten = |blob: &mut StoredBlob| {
                is_repeated
                    || is_part_overwritten(
                        (&patterns, &tree),
                        index,
                        blob.positions.clone(),
                        shape,
                        REFERENCE_BYTES as u64,
                    )
            };
            overwritten_ids.extend(blobs.extract_if(.., is_overwritten).map(|blob| blob.id));
        }
        self.puts.retain(|(_, blobs)| !blobs.is_empty());
        self.new_bytes = 0;
        overwritten_ids
    }
}
