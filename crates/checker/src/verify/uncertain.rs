//! Updates of unknown outcome. Each has one unknown epoch, which is infinite if it was never applied.
//!
//! Every read that overlaps such an update removes epochs from the set that it can have. An empty set means that the
//! update was applied in part, twice, or applied and then lost. Only epochs that are certainly impossible are removed,
//! so a correct history is never refused. Where several uncertain punches could each explain an empty cell, nothing is
//! concluded about them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use epochstore_client::Epoch;
use rangemap::RangeSet;

use super::updates::get_content;
use super::violations::Violations;
use crate::dataset::Region;
use crate::history::{Content, Operation, Promise, Timestamp};

/// The exclusive end of all epochs. The highest epoch stands for "never applied".
const EPOCH_END: u64 = u64::MAX;

/// What a read returned in cells that the same updates cover.
pub(super) struct Observation<'a> {
    pub(super) read: &'a Operation,
    pub(super) epoch: Epoch,
    pub(super) content: Content,
    /// The last acknowledged update of these cells at or below `epoch`.
    pub(super) base_epoch: Epoch,
    pub(super) base_content: Content,
    /// Indexes of the uncertain updates that cover these cells.
    pub(super) candidates: Vec<usize>,
}

impl Observation<'_> {
    /// Returns the epochs at which an update would hide the base update from this read.
    fn get_window(&self) -> Range<u64> {
        self.base_epoch.0.saturating_add(1)..self.epoch.0.saturating_add(1)
    }
}

struct UncertainUpdate<'a> {
    operation: &'a Operation,
    possible_epochs: RangeSet<u64>,
    /// The read that removed the last possible epoch.
    contradiction: Option<&'a Operation>,
}

pub(super) struct UncertainUpdates<'a> {
    updates: Vec<UncertainUpdate<'a>>,
    /// The observations whose consequences depend on what others imply.
    deferred: Vec<Observation<'a>>,
    /// For each pair (earlier, later) of updates, a read that shows this order.
    orders: BTreeMap<(usize, usize), &'a Operation>,
    has_changed: bool,
}

impl<'a> UncertainUpdates<'a> {
    /// Takes each update with an epoch that it must exceed.
    pub(super) fn new(updates: Vec<(&'a Operation, Epoch)>) -> Self {
        let updates = updates.into_iter().map(|(operation, epoch)| {
            let possible_epochs = std::iter::once(epoch.0.saturating_add(1).min(EPOCH_END - 1)..EPOCH_END).collect();
            UncertainUpdate { operation, possible_epochs, contradiction: None }
        });
        Self { updates: updates.collect(), deferred: Vec::new(), orders: BTreeMap::new(), has_changed: false }
    }

    /// Returns the regions that overlap `region`, of the updates that started before `time`, with each update's index.
    pub(super) fn list_overlapping(&self, region: &Region, time: Timestamp) -> Vec<(usize, Region)> {
        let started = self.updates.iter().enumerate().filter(|(_, update)| update.operation.start_time <= time);
        let regions = started.flat_map(|(index, update)| {
            update.operation.action.get_updated_regions().iter().map(move |region| (index, *region))
        });
        regions.filter(|(_, other)| other.overlaps(region)).collect()
    }

    /// Returns `false` if neither the base update nor a candidate leaves the observed content.
    pub(super) fn add_observation(&mut self, mut observation: Observation<'a>) -> bool {
        observation.candidates.dedup();
        let is_source = |&index: &usize| get_content(self.updates[index].operation) == observation.content;
        if observation.candidates.iter().any(is_source) {
            self.deferred.push(observation);
            return true;
        }
        let is_explained = observation.content == observation.base_content;
        if is_explained {
            self.apply_observation(&observation);
        }
        is_explained
    }

    /// Applies the deferred observations until nothing more follows, and reports the contradictions.
    pub(super) fn verify_consistency(mut self, violations: &mut Violations) {
        let mut deferred = std::mem::take(&mut self.deferred);
        self.has_changed = true;
        // This ends, because each round removes an interval whose bounds are among the history's epochs.
        while std::mem::take(&mut self.has_changed) {
            deferred.retain(|observation| {
                let is_explained = self.apply_observation(observation);
                if !is_explained {
                    let Observation { read, content, base_content, candidates, .. } = observation;
                    let candidates: Vec<_> = candidates.iter().map(|&index| self.updates[index].operation.id).collect();
                    let description = format!(
                        "{read} returned {content:?} instead of {base_content:?}, but other reads show that no update \
                         of unknown outcome among {candidates:?} was applied between that and the read's epoch"
                    );
                    violations.add_violation(Promise::I4, description);
                }
                is_explained
            });
        }
        for UncertainUpdate { operation, contradiction, .. } in &self.updates {
            if let Some(read) = contradiction {
                let description = format!("no single epoch of {operation} explains both {read} and the other reads");
                violations.add_violation(Promise::I4, description);
            }
        }
        if let Some(read) = self.find_order_cycle() {
            let description = format!("{read} and other reads disagree on the order of updates of unknown outcome");
            violations.add_violation(Promise::I4, description);
        }
    }

    /// Returns `false` if no update that leaves the observed content can be the visible one.
    fn apply_observation(&mut self, observation: &Observation<'a>) -> bool {
        let (window, read) = (observation.get_window(), observation.read);
        let (mut sources, others): (Vec<usize>, Vec<usize>) = (observation.candidates.iter())
            .partition(|&&index| get_content(self.updates[index].operation) == observation.content);
        sources.retain(|&index| !window.is_empty() && self.updates[index].possible_epochs.overlaps(&window));
        if observation.content != observation.base_content {
            match sources[..] {
                [] => return false,
                [source] => {
                    self.exclude_epochs(source, 0..window.start, read);
                    self.exclude_epochs(source, window.end..EPOCH_END, read);
                    for &other in &others {
                        if self.updates[other].possible_epochs.last().is_some_and(|last| last.end <= window.end) {
                            self.orders.entry((other, source)).or_insert(read);
                        }
                    }
                }
                _ => {}
            }
        }
        // No other update lies between the visible one and the read's epoch.
        let source_ends = sources.iter().flat_map(|&index| self.updates[index].possible_epochs.overlapping(&window));
        let visible_end = source_ends.map(|epochs| epochs.end).fold(window.start, u64::max);
        others.into_iter().for_each(|other| self.exclude_epochs(other, visible_end..window.end, read));
        true
    }

    fn exclude_epochs(&mut self, index: usize, epochs: Range<u64>, read: &'a Operation) {
        let update = &mut self.updates[index];
        if !epochs.is_empty() && update.contradiction.is_none() && update.possible_epochs.overlaps(&epochs) {
            let previous = update.possible_epochs.first().cloned();
            update.possible_epochs.remove(epochs);
            if update.possible_epochs.is_empty() {
                // The set is kept non-empty, so that one contradiction is not reported for every further read.
                update.possible_epochs.extend(previous);
                update.contradiction = Some(read);
            }
            self.has_changed = true;
        }
    }

    /// Removes the orders whose first update has no predecessor, until only cycles and their successors remain.
    fn find_order_cycle(&mut self) -> Option<&'a Operation> {
        loop {
            let successors: BTreeSet<_> = self.orders.keys().map(|&(_, later)| later).collect();
            let order_count = self.orders.len();
            self.orders.retain(|(earlier, _), _| successors.contains(earlier));
            if self.orders.len() == order_count {
                return self.orders.values().next().copied();
            }
        }
    }
}
