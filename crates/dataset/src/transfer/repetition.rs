//! Finds the result of a complete transfer without its source checkpoint, which retention may have deleted.

use std::path::Path;

use epochstore_archive::Part;
use epochstore_client::{Container, Error, Result};
use epochstore_protocol::encode;

use super::{TransferOutcome, open_archive};
use crate::attempt::list_copies;
use crate::format::compute_digest;
use crate::names::AttemptId;
use crate::{CheckpointSelector, Run};

/// Returns a value that tells `container` from all others in any pool, also from a later one with its name.
#[doc(hidden)]
pub fn compute_container_digest(container: &Container) -> u64 {
    let digest = compute_digest(&encode(&(container.get_pool().get_id(), container.get_id())));
    u64::from_le_bytes(digest.as_chunks().0[0])
}

/// Returns the part of an archive's title that identifies its source.
pub(super) fn format_container_label(container: &Container) -> String {
    format!("(source {:016x})", compute_container_digest(container))
}

/// Returns whether `selector` identifies a result without its source. A step may have been repeated since the transfer, and
/// only parts require that it is not.
pub(super) fn identifies_result(selector: CheckpointSelector, part: Part) -> bool {
    matches!(selector, CheckpointSelector::Id(_)) || part != Part::WHOLE
}

fn is_selected(selector: CheckpointSelector, step: i64, id: u64) -> bool {
    [CheckpointSelector::Step(step), CheckpointSelector::Id(id)].contains(&selector)
}

impl Run {
    /// Returns the outcome of the export to `directory`, if that is a complete archive of the selected checkpoint.
    pub(super) async fn find_complete_export(
        &self,
        selector: CheckpointSelector,
        directory: &Path,
    ) -> Result<Option<TransferOutcome>> {
        let (archive, description) = match open_archive(directory).await {
            Err(Error::NotFound(_) | Error::InvalidArgument(_)) => return Ok(None),
            result => result?,
        };
        let (header, step, id) = (archive.get_header(), description.step, description.source_id);
        if !is_selected(selector, step, id) || !header.title.contains(&format_container_label(self.get_container())) {
            return Ok(None);
        }
        archive.check_all_files().await?;
        Ok(Some(TransferOutcome { step, id, file_count: header.file_count, missing_file_count: 0, latest_step: None }))
    }

    /// Returns the outcome of the last complete copy of the selected checkpoint to `destination`.
    pub(super) async fn find_complete_copy(
        &self,
        selector: CheckpointSelector,
        destination: &Run,
    ) -> Result<Option<TransferOutcome>> {
        let mut copies = list_copies(destination, compute_container_digest(self.get_container())).await?;
        copies.retain(|(copy, source_id)| is_selected(selector, copy.step, *source_id));
        let Some((AttemptId { serial: id, step }, _)) = copies.into_iter().max() else { return Ok(None) };
        let latest = destination.load_checkpoints().await?.into_keys().next_back();
        let latest_step = latest.filter(|latest| latest.serial > id).map(|latest| latest.step);
        Ok(Some(TransferOutcome { step, id, file_count: 0, missing_file_count: 0, latest_step }))
    }

    /// A copy within a run has the step of its source, so its repetition would select the result. Returns the selector
    /// of that result's source instead.
    pub(super) async fn resolve_own_copy(&self, selector: CheckpointSelector) -> Result<CheckpointSelector> {
        let CheckpointSelector::Step(step) = selector else { return Ok(selector) };
        let Some(selected) = self.load_checkpoints().await?.into_keys().rfind(|attempt| attempt.step == step) else {
            return Ok(selector);
        };
        let copies = list_copies(self, compute_container_digest(self.get_container())).await?;
        let own_copy = copies.into_iter().find(|(copy, _)| *copy == selected);
        Ok(CheckpointSelector::Id(own_copy.map_or(selected.serial, |(_, source_id)| source_id)))
    }
}
