//! Sweeps through real time, and compares each operation's epoch with those acknowledged before it started.

use epochstore_client::{Epoch, Error, ReadPosition};

use super::updates::list_acknowledged_updates;
use super::violations::Violations;
use crate::dataset::{CellTable, Region};
use crate::history::{Action, Operation, Outcome, Promise};

/// Returns each update of unknown outcome with the epoch that it must exceed if it was applied.
pub(super) fn verify_order<'a>(
    operations: &'a [Operation],
    violations: &mut Violations,
) -> Vec<(&'a Operation, Epoch)> {
    let mut updates = list_acknowledged_updates(operations);
    updates.sort_by_key(|(_, update)| update.end_time);
    let mut updates = updates.into_iter().peekable();
    let mut operations: Vec<_> = operations.iter().collect();
    operations.sort_by_key(|operation| operation.start_time);

    // The highest acknowledged epoch of each cell, and of all cells.
    let (mut cell_epochs, mut last_epoch) = (CellTable::new(Epoch::ZERO), Epoch::ZERO);
    let mut uncertain_updates = Vec::new();
    for operation in operations {
        while let Some((epoch, update)) = updates.next_if(|(_, update)| update.end_time < operation.start_time) {
            last_epoch = last_epoch.max(epoch);
            for region in update.action.get_updated_regions() {
                cell_epochs.update_rows(region, |cells| cells.iter_mut().for_each(|cell| *cell = epoch.max(*cell)));
            }
        }
        let find_highest_epoch = |regions: &[Region]| {
            let rows = regions.iter().flat_map(|region| region.iter_rows().map(|row| (region.dataset, row)));
            let cells = rows.flat_map(|(dataset, row)| &cell_epochs.get_cells(dataset)[row]);
            cells.fold(Epoch::ZERO, |highest, &epoch| highest.max(epoch))
        };
        if operation.is_uncertain_update() {
            uncertain_updates.push((operation, find_highest_epoch(operation.action.get_updated_regions())));
        }
        let (promise, epoch, acknowledged_epoch) = match (&operation.action, &operation.outcome) {
            (Action::Write(regions) | Action::Punch(regions), Outcome::Committed(epoch)) => {
                (Promise::I6, *epoch, find_highest_epoch(regions))
            }
            (Action::CreateSnapshot(_), Outcome::Committed(epoch)) => (Promise::I6, *epoch, last_epoch),
            (Action::Read(region, ReadPosition::Latest), Outcome::Read(epoch, _)) => {
                (Promise::P3, *epoch, find_highest_epoch(&[*region]))
            }
            (Action::Read(_, ReadPosition::Epoch(requested)), outcome) => {
                match outcome {
                    Outcome::Read(epoch, _) if epoch != requested => {
                        violations.add_violation(Promise::P3, format!("{operation} used another epoch"));
                    }
                    Outcome::Failed(Error::EpochInFuture { .. }) if *requested <= last_epoch => {
                        let description = format!("{operation} was refused after epoch {last_epoch} was acknowledged");
                        violations.add_violation(Promise::P3, description);
                    }
                    _ => {}
                }
                continue;
            }
            _ => continue,
        };
        if epoch < acknowledged_epoch {
            let description = format!("{operation} started after the acknowledgment of epoch {acknowledged_epoch}");
            violations.add_violation(promise, description);
        }
    }
    uncertain_updates
}
