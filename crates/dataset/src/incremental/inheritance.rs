//! What the incremental arrays were at an attempt's beginning, so that its commit can tell whether they kept their values.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use epochstore_client::{Container, Error, ObjectId, ReadPosition, Result, Snapshot};

use super::ArraySources;
use crate::names::{AttemptId, INCREMENTAL_PREFIX};
use crate::variable_reader::Storage;
use crate::{CheckpointReader, VariableDefinition, VariableReader};

/// It is loaded at the beginning, because the sources may be deleted before the commit.
#[derive(Default)]
pub(crate) struct InheritedVariables {
    objects: BTreeSet<ObjectId>,
    /// The step of each variable's source, and the definition there, with the fill value that `_FillValue` declares.
    definitions: BTreeMap<Arc<str>, (i64, Arc<VariableDefinition>)>,
}

impl InheritedVariables {
    /// Describes the arrays that were just restored from their `sources` among `checkpoints`.
    pub(crate) async fn load_restored(
        container: &Container,
        checkpoints: &BTreeMap<AttemptId, Snapshot>,
        sources: &ArraySources,
    ) -> Result<Self> {
        if sources.is_empty() {
            return Ok(Self::default());
        }
        let arrays = container.list_arrays(INCREMENTAL_PREFIX, &ReadPosition::Latest).await?.value;
        let mut definitions = BTreeMap::new();
        for source in BTreeSet::from_iter(sources.values().copied()) {
            let checkpoint = CheckpointReader::new(container, source, checkpoints[&source].clone());
            let variables = match checkpoint.list_definitions().await {
                // A damaged checkpoint must not keep the job from writing the next one.
                Err(Error::DataUnreadable(_) | Error::Corrupt(_)) => continue,
                result => result?,
            };
            for (name, definition) in variables {
                if definition.is_incremental && sources.get(&format!("{INCREMENTAL_PREFIX}{name}")) == Some(&source) {
                    definitions.insert(name, (source.step, definition));
                }
            }
        }
        Ok(Self { objects: arrays.iter().map(|array| array.get_object()).collect(), definitions })
    }

    /// Returns whether `variable` has an inherited array, and not a new one of the same name.
    pub(crate) fn contains_variable(&self, variable: &VariableReader) -> bool {
        matches!(&variable.storage, Storage::Array(array) if self.objects.contains(&array.get_object()))
    }

    /// Returns why the elements of the inherited `variable` that were never written would change their value.
    pub(crate) fn describe_fill_change(&self, variable: &VariableReader) -> Option<String> {
        let (step, inherited) = self.definitions.get(&variable.name)?;
        let [old, new] = inherited.compare_fill_values(&variable.definition)?;
        Some(format!(
            "its _FillValue={new:.200} differs from _FillValue={old:.200} of step {step}, which it continues; write every element"
        ))
    }
}
