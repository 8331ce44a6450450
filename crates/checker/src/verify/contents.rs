//! Replays the acknowledged updates in epoch order, and compares each read with the model at its epoch.

use std::collections::HashMap;

use epochstore_client::{Epoch, ReadPosition};

use super::uncertain::{Observation, UncertainUpdates};
use super::updates::{get_content, list_acknowledged_updates};
use super::violations::Violations;
use crate::dataset::{CellTable, Region};
use crate::history::{Action, Content, INSPECTOR_CLIENT, Operation, OperationId, Outcome, Promise, Run};

/// The cell value of the model before any update.
const NO_UPDATE: u32 = u32::MAX;

struct Replay<'a> {
    operations: HashMap<OperationId, &'a Operation>,
    /// The acknowledged updates, in epoch order.
    updates: Vec<(Epoch, &'a Operation)>,
    applied_count: usize,
    /// For each cell, the index of the last applied update that covers it.
    model: CellTable<u32>,
    uncertain: UncertainUpdates<'a>,
}

pub(super) fn verify_contents<'a>(
    operations: &'a [Operation],
    uncertain: UncertainUpdates<'a>,
    violations: &mut Violations,
) {
    let mut updates = list_acknowledged_updates(operations);
    updates.sort_by_key(|&(epoch, _)| epoch);
    for pair in updates.windows(2).filter(|pair| pair[0].0 == pair[1].0) {
        violations.add_violation(Promise::I6, format!("{} and {} share an epoch", pair[0].1, pair[1].1));
    }
    let reads = operations.iter().filter_map(|read| match (&read.action, &read.outcome) {
        (Action::Read(region, _), Outcome::Read(epoch, runs)) => Some((*epoch, read, region, runs)),
        _ => None,
    });
    let mut reads: Vec<_> = reads.collect();
    reads.sort_by_key(|&(epoch, ..)| epoch);

    let mut replay = Replay {
        operations: operations.iter().map(|operation| (operation.id, operation)).collect(),
        updates,
        applied_count: 0,
        model: CellTable::new(NO_UPDATE),
        uncertain,
    };
    for (epoch, read, region, runs) in reads {
        replay.apply_updates_through(epoch);
        if let Err((promise, cause)) = replay.compare_read(epoch, read, region, runs) {
            violations.add_violation(promise, format!("{read} {cause}"));
        }
    }
    replay.uncertain.verify_consistency(violations);
}

impl<'a> Replay<'a> {
    fn apply_updates_through(&mut self, epoch: Epoch) {
        while let Some((_, update)) = self.updates.get(self.applied_count).filter(|update| update.0 <= epoch) {
            for region in update.action.get_updated_regions() {
                self.model.update_rows(region, |cells| cells.fill(self.applied_count as u32));
            }
            self.applied_count += 1;
        }
    }

    /// Cuts the read into segments in which the result, the model and the covering uncertain updates are constant.
    /// Returns the first segment that no epochs of those updates can explain.
    fn compare_read(
        &mut self,
        epoch: Epoch,
        read: &'a Operation,
        region: &Region,
        runs: &[Run],
    ) -> Result<(), (Promise, String)> {
        let overlapping = self.uncertain.list_overlapping(region, read.end_time);
        let model = self.model.get_cells(region.dataset);
        let (mut runs, mut run) = (runs.iter().copied(), Run(Content::Invalid, 0));
        for row in region.iter_rows() {
            let covers = overlapping.iter().filter_map(|(index, region)| Some((*index, region.find_row(row.start)?)));
            let covers: Vec<_> = covers.collect();
            let mut cell = row.start;
            while cell < row.end {
                if run.1 == 0 {
                    run = runs.next().unwrap_or(Run(Content::Invalid, 1));
                    continue;
                }
                let boundaries = covers.iter().flat_map(|(_, cells)| [cells.start, cells.end]);
                let end = boundaries.filter(|&end| end > cell).fold(row.end.min(cell + run.1 as usize), usize::min);
                let length = model[cell..end].iter().take_while(|&&index| index == model[cell]).count();
                let base = self.updates.get(model[cell] as usize).copied();
                let candidates = covers.iter().filter(|(_, cells)| cells.contains(&cell)).map(|&(index, _)| index);
                let observation = Observation {
                    read,
                    epoch,
                    content: run.0,
                    base_epoch: base.map_or(Epoch::ZERO, |(epoch, _)| epoch),
                    base_content: base.map_or(Content::Empty, |(_, update)| get_content(update)),
                    candidates: candidates.collect(),
                };
                if self.is_from_future(read, run.0) || !self.uncertain.add_observation(observation) {
                    return Err(self.explain_mismatch(epoch, read, cell, run.0, base.map(|(_, update)| update)));
                }
                (cell, run.1) = (cell + length, run.1 - length as u32);
            }
        }
        Ok(())
    }

    fn find_origin(&self, content: Content) -> Option<&'a Operation> {
        match content {
            Content::Write(id) => self.operations.get(&id).copied(),
            Content::Empty | Content::Invalid => None,
        }
    }

    fn is_from_future(&self, read: &Operation, content: Content) -> bool {
        self.find_origin(content).is_some_and(|write| write.start_time > read.end_time)
    }

    fn explain_mismatch(
        &self,
        epoch: Epoch,
        read: &Operation,
        cell: usize,
        content: Content,
        expected: Option<&Operation>,
    ) -> (Promise, String) {
        let origin = self.find_origin(content);
        let is_stored_here = |write: &Operation| match (&write.action, &read.action) {
            (Action::Write(regions), Action::Read(selected, _)) => regions.iter().any(|region| {
                region.dataset == selected.dataset && region.find_row(cell).is_some_and(|row| row.contains(&cell))
            }),
            _ => false,
        };
        let promise = match (origin, origin.and_then(Operation::get_committed_epoch)) {
            _ if content != Content::Empty && !origin.is_some_and(is_stored_here) => Promise::P5,
            (Some(_), None) => Promise::I4,
            _ if matches!(read.action, Action::Read(_, ReadPosition::Snapshot(_))) => Promise::P2,
            (_, Some(write_epoch)) if write_epoch > epoch => Promise::P3,
            _ if read.id.get_client() == INSPECTOR_CLIENT => Promise::P1,
            _ => Promise::I5,
        };
        let actual = origin.map_or_else(|| format!("{content:?}"), Operation::to_string);
        let expected = expected.map_or_else(|| "Empty".into(), Operation::to_string);
        (promise, format!("returned {actual} in cell {cell}; expected {expected}"))
    }
}
