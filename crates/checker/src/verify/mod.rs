//! Verifies a history. It performs no I/O.
//!
//! Every acknowledged update and every read carries an epoch, so no search over orders is needed. The epochs must
//! agree with real time (`order`), and replaying the updates in epoch order must give what each read returned
//! (`contents`). Only updates of unknown outcome lack an epoch; the reads constrain it (`uncertain`).

mod contents;
mod errors;
mod order;
mod snapshots;
#[cfg(test)]
mod tests;
mod uncertain;

use epochstore_client::Epoch;

use self::uncertain::UncertainUpdates;
use crate::history::{History, Operation, Promise, Violation};

/// Returns every violation in `history`, those observed while it was recorded included.
pub fn verify_history(history: &History) -> Vec<Violation> {
    let mut violations = Violations([&history.findings[..], &history.final_findings].concat());
    let uncertain_updates = order::verify_order(&history.operations, &mut violations);
    contents::verify_contents(&history.operations, UncertainUpdates::new(uncertain_updates), &mut violations);
    snapshots::verify_snapshots(&history.operations, &mut violations);
    errors::verify_errors(history, &mut violations);
    errors::verify_independence(history, &mut violations);
    violations.0
}

/// Returns the acknowledged writes and punches with their epochs.
fn list_acknowledged_updates(operations: &[Operation]) -> Vec<(Epoch, &Operation)> {
    let updates = operations.iter().filter(|operation| !operation.action.get_updated_regions().is_empty());
    updates.filter_map(|update| Some((update.get_committed_epoch()?, update))).collect()
}

struct Violations(Vec<Violation>);

impl Violations {
    fn add_violation(&mut self, promise: Promise, description: String) {
        self.0.push(Violation { promise, description });
    }
}
