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
mod updates;
mod violations;

use self::uncertain::UncertainUpdates;
use self::violations::Violations;
use crate::history::{History, Violation};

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
