//! Some elements of scattered patterns, by which readers guess the writers to ask where hulls tell nothing.

use epochstore_protocol::encode_into;
use serde::{Deserialize, Serialize};

use super::Pattern;

/// Ascending flat indexes, each encoded as its distance from the previous one. They are only a hint.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ElementSamples(Box<[u8]>);

impl ElementSamples {
    /// Takes up to `sample_count` evenly spaced elements of `patterns`, or none unless all are lists of runs.
    pub(crate) fn from_patterns(patterns: &[Pattern], sample_count: usize) -> Self {
        let element_count: u64 = patterns.iter().map(Pattern::get_element_count).sum();
        let spacing = element_count.div_ceil(sample_count.max(1) as u64);
        let (mut flat_indexes, mut position) = (Vec::new(), spacing / 2);
        for pattern in patterns {
            let Pattern::Runs(list) = pattern else { return Self::default() };
            // Repetitions share their cells, so each sample must have another position in the plane.
            let plane_element_count = list.get_element_count() / list.repeat_count;
            while position < list.get_element_count() {
                let (cell, repetition) = (position / list.repeat_count, position % list.repeat_count);
                flat_indexes.push(list.get_flat_index(repetition * plane_element_count + cell));
                position += spacing;
            }
            position -= list.get_element_count();
        }
        flat_indexes.truncate(sample_count);
        flat_indexes.sort_unstable();
        Self::from_flat_indexes(flat_indexes.into_iter())
    }

    fn from_flat_indexes(flat_indexes: impl Iterator<Item = u64>) -> Self {
        let mut previous = 0;
        let append_index = |bytes, index: u64| encode_into(&(index - std::mem::replace(&mut previous, index)), bytes);
        Self(flat_indexes.fold(Vec::new(), append_index).into())
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the size of the encoded indexes.
    pub(crate) fn get_byte_count(&self) -> usize {
        self.0.len()
    }

    /// Removes every other sample, and a single one.
    pub(crate) fn remove_half(&mut self) {
        *self = Self::from_flat_indexes(self.iter_flat_indexes().skip(1).step_by(2));
    }

    pub(crate) fn iter_flat_indexes(&self) -> impl Iterator<Item = u64> {
        let (mut bytes, mut flat_index) = (&self.0[..], 0u64);
        std::iter::from_fn(move || {
            let distance;
            (distance, bytes) = postcard::take_from_bytes(bytes).ok()?;
            flat_index = flat_index.checked_add(distance)?;
            Some(flat_index)
        })
    }
}
