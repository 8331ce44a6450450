//! Keeps the truncations of one write from scanning a chunk again, unless the write has changed it in between.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use epochstore_protocol::{Mutation, ObjectId};

struct Truncation {
    first_chunk: u64,
    /// The chunks that have changed since they were hidden.
    changed_chunks: BTreeSet<u64>,
}

/// The chunks that the current write has hidden, by object.
#[derive(Default)]
pub struct Truncations(BTreeMap<ObjectId, Truncation>);

impl Truncations {
    pub fn record_changes(&mut self, mutation: &Mutation) {
        let mut record_chunk = |object, chunk| {
            if let Some(truncation) = self.0.get_mut(object).filter(|truncation| chunk >= truncation.first_chunk) {
                truncation.changed_chunks.insert(chunk);
            }
        };
        match mutation {
            Mutation::WriteExtents { object, extents, .. } => {
                extents.iter().for_each(|extent| record_chunk(object, extent.region.chunk));
            }
            Mutation::PunchExtents { object, regions } => {
                regions.iter().for_each(|region| record_chunk(object, region.chunk));
            }
            Mutation::Rollback { .. } | Mutation::LegacyRollback { .. } => self.0.clear(),
            _ => {}
        }
    }

    /// Returns the chunks from `first_chunk` on that the caller must hide.
    pub fn record_truncation(&mut self, object: ObjectId, first_chunk: u64) -> Vec<RangeInclusive<u64>> {
        let Some(earlier) = self.0.get_mut(&object) else {
            self.0.insert(object, Truncation { first_chunk, changed_chunks: BTreeSet::new() });
            return vec![first_chunk..=u64::MAX];
        };
        let extension = (first_chunk < earlier.first_chunk).then(|| first_chunk..=earlier.first_chunk - 1);
        earlier.first_chunk = earlier.first_chunk.min(first_chunk);
        let changed_chunks = earlier.changed_chunks.extract_if(first_chunk.., |_| true);
        extension.into_iter().chain(changed_chunks.map(|chunk| chunk..=chunk)).collect()
    }
}
