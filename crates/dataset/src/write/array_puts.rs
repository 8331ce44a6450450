//! The elements that an attempt without a writer count has put into incremental variables. Their arrays do not show that.

use std::collections::BTreeMap;
use std::sync::Arc;

use epochstore_client::{Batch, Object, ReadPosition, Result, Stream};
use foldhash::HashMap;
use futures::future::try_join_all;

use crate::format::{compress_record, decompress_record};
use crate::geometry::{Pattern, coalesce_boxes, measure_union};
use crate::record::{put_parts, read_records};
use crate::{Hyperslab, VariableDefinition};

/// The dkeys of the attached handles' logs start with this, and their akeys with the name of a stream.
const DKEY_PREFIX: &[u8] = b"a";
/// A log forgets its puts if their distinct patterns take more memory than this, so a commit may miss a rewrite.
const LOG_BYTES_MAX: usize = 32 << 20;

/// The patterns of each variable.
#[derive(Default)]
pub(crate) struct ArrayPuts {
    patterns: BTreeMap<Arc<str>, Vec<Pattern>>,
    memory_bytes: usize,
}

impl ArrayPuts {
    pub(crate) fn add_put(&mut self, name: &Arc<str>, pattern: Pattern) {
        self.memory_bytes += pattern.get_memory_bytes();
        self.patterns.entry(name.clone()).or_default().push(pattern);
        if self.memory_bytes > LOG_BYTES_MAX {
            self.merge_patterns();
            if self.memory_bytes > LOG_BYTES_MAX / 2 {
                *self = Self::default();
            }
        }
    }

    /// Returns whether the puts have every element of the variable `name`.
    pub(crate) fn has_all_elements(&self, name: &str, definition: &VariableDefinition) -> bool {
        let (shape, patterns) = (&definition.shape, self.patterns.get(name).map_or(&[][..], Vec::as_slice));
        let is_whole = |pattern: &Pattern| *pattern == Pattern::Slab(Hyperslab::select_all(shape));
        patterns.iter().all(|pattern| pattern.is_valid(shape))
            && (patterns.iter().any(is_whole) || measure_union(patterns, shape, definition.select_all()).gap.is_none())
    }

    /// Adds the log to the `batch` that has the flush record of `stream`.
    pub(super) fn add_to_batch(mut self, batch: &mut Batch<'_>, object: &Object, stream: &Stream) -> Result<()> {
        if self.patterns.is_empty() {
            return Ok(());
        }
        self.merge_patterns();
        let (dkey, akey_prefix) = (stream.find_colocated_dkey(DKEY_PREFIX), stream.get_id().name.to_be_bytes());
        put_parts(batch, object, &dkey, &akey_prefix, &compress_record(&self.patterns))
    }

    /// Adds the logs that the attached handles have stored in the attempt's `object`.
    pub(crate) async fn add_stored_logs(&mut self, object: &Object, position: &ReadPosition) -> Result<()> {
        let loads =
            object.list_group_dkeys(DKEY_PREFIX).into_iter().map(|dkey| read_records(object, dkey, "", position));
        let mut logs = HashMap::<_, Vec<u8>>::default();
        for (akey, part) in try_join_all(Vec::from_iter(loads)).await?.into_iter().flatten() {
            logs.entry(akey.first_chunk::<8>().copied()).or_default().extend::<Vec<u8>>(part.value);
        }
        for log in logs.into_values() {
            for (name, patterns) in decompress_record::<BTreeMap<_, Vec<_>>>(&log)? {
                self.patterns.entry(name).or_default().extend(patterns);
            }
        }
        Ok(())
    }

    fn merge_patterns(&mut self) {
        for patterns in self.patterns.values_mut() {
            *patterns = coalesce_boxes(indexmap::IndexSet::<_>::from_iter(patterns.drain(..)).into_iter().collect());
        }
        self.memory_bytes = self.patterns.values().flatten().map(Pattern::get_memory_bytes).sum();
    }
}
