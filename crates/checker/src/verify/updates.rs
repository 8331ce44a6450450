//! The writes and punches of a history.

use epochstore_client::Epoch;

use crate::history::{Action, Content, Operation};

/// Returns the acknowledged writes and punches with their epochs.
pub(super) fn list_acknowledged_updates(operations: &[Operation]) -> Vec<(Epoch, &Operation)> {
    let updates = operations.iter().filter(|operation| !operation.action.get_updated_regions().is_empty());
    updates.filter_map(|update| Some((update.get_committed_epoch()?, update))).collect()
}

/// Returns what a write or a punch leaves in its cells.
pub(super) fn get_content(update: &Operation) -> Content {
    if matches!(update.action, Action::Write(_)) { Content::Write(update.id) } else { Content::Empty }
}
