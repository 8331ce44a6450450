//! The history of one file, and its check.
//!
//! The check enumerates the states that the updates can produce in any order that the guarantees allow. Each observation
//! must equal one such state, which has the updates that it had to see and none that began after it.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

/// One byte for each cell, or `None` for a removed file.
type Contents = Option<Vec<u8>>;
/// A bit for each update.
type UpdateSet = u128;

/// Offsets and lengths count cells.
#[derive(Clone, Debug)]
pub(super) enum Change {
    Write(Range<usize>),
    /// `end` is the result of the call.
    Append {
        length: usize,
        end: Option<usize>,
    },
    Truncate(usize),
    Remove,
}

#[derive(Debug)]
pub(super) struct Update {
    pub change: Change,
    pub start_time: Duration,
    /// Without an acknowledgment, the update takes effect at any later time or never.
    pub acknowledgment_time: Option<Duration>,
    /// The index of the queued write that this one continues.
    pub predecessor: Option<usize>,
}

#[derive(Debug)]
pub(super) enum Outcome {
    Cells { range: Range<usize>, cells: Vec<u8> },
    Size(usize),
    Removed,
}

#[derive(Debug)]
pub(super) struct Observation {
    pub outcome: Outcome,
    /// It includes the updates that were acknowledged before the start, and none that began after the end.
    pub interval: Range<Duration>,
}

#[derive(Debug, Default)]
pub(super) struct FileHistory {
    pub updates: Vec<Update>,
    pub observations: Vec<Observation>,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct State {
    applied: UpdateSet,
    contents: Contents,
    /// The index of the next append, and the size that it has read. Only writes can occur before its commit.
    next_append: Option<(usize, usize)>,
}

/// Returns the byte with which an update fills its cells.
pub(super) fn get_fill_byte(update_index: usize) -> u8 {
    update_index as u8 + 1
}

impl State {
    /// Runs the next step of the update `index`. Returns `None` if the call cannot have had its result in this state.
    fn apply_change(mut self, index: usize, change: &Change) -> Option<Self> {
        let applied = self.applied | 1 << index;
        let range = match (change, &mut self.contents) {
            (Change::Remove, _) => return Some(Self { applied, contents: None, next_append: None }),
            (_, None) => return None,
            (Change::Write(range), _) => range.clone(),
            (&Change::Append { length, end }, Some(cells)) => match self.next_append.take() {
                Some((next_index, size)) if next_index == index => size..size + length,
                _ => {
                    self.next_append = Some((index, cells.len()));
                    return end.is_none_or(|end| end == cells.len() + length).then_some(self);
                }
            },
            (&Change::Truncate(size), Some(cells)) => {
                cells.truncate(size);
                self.next_append = None;
                size..size
            }
        };
        let cells = self.contents.as_mut()?;
        cells.resize(cells.len().max(range.end), 0);
        cells[range].fill(get_fill_byte(index));
        Some(Self { applied, ..self })
    }
}

impl Change {
    /// Returns whether this change is ordered after `earlier`, which was acknowledged before it began.
    fn follows(&self, earlier: &Self) -> bool {
        let Self::Write(range) = self else { return true };
        let earlier_range = match *earlier {
            Self::Write(ref range) => range.clone(),
            Self::Append { length, end: Some(end) } => end - length..end,
            Self::Truncate(size) => size..usize::MAX,
            Self::Append { end: None, .. } | Self::Remove => 0..usize::MAX,
        };
        range.start < earlier_range.end && earlier_range.start < range.end
    }
}

impl Outcome {
    fn matches(&self, contents: &Contents) -> bool {
        match (self, contents) {
            (Self::Cells { range, cells }, Some(all)) => all.iter().take(range.end).skip(range.start).eq(cells),
            (Self::Size(size), Some(all)) => all.len() == *size,
            (outcome, contents) => matches!((outcome, contents), (Self::Removed, None)),
        }
    }
}

impl Update {
    fn is_acknowledged_before(&self, time: Duration) -> bool {
        self.acknowledgment_time.is_some_and(|acknowledgment_time| acknowledgment_time < time)
    }
}

impl FileHistory {
    pub fn verify_observations(&self) -> Result<(), String> {
        let states = self.enumerate_states();
        for observation @ Observation { outcome, interval } in &self.observations {
            let required = self.select_updates(|update| update.is_acknowledged_before(interval.start));
            let excluded = self.select_updates(|update| update.start_time > interval.end);
            let mut candidates = states.iter().filter(|state| state.applied & (required | excluded) == required);
            if !candidates.any(|state| outcome.matches(&state.contents)) {
                return Err(format!("no order of {:?} explains {observation:?}", self.updates));
            }
        }
        Ok(())
    }

    fn enumerate_states(&self) -> BTreeSet<State> {
        let dependencies = Vec::from_iter(self.updates.iter().map(|update| {
            let precedes = |earlier: &Update| {
                earlier.is_acknowledged_before(update.start_time) && update.change.follows(&earlier.change)
            };
            self.select_updates(precedes) | update.predecessor.map_or(0, |index| 1 << index)
        }));
        let mut pending = vec![State { applied: 0, contents: Some(Vec::new()), next_append: None }];
        let mut states = BTreeSet::new();
        while let Some(state) = pending.pop() {
            if !states.insert(state.clone()) {
                continue;
            }
            for (index, update) in self.updates.iter().enumerate() {
                if state.applied & (dependencies[index] | 1 << index) == dependencies[index] {
                    pending.extend(state.clone().apply_change(index, &update.change));
                }
            }
        }
        states
    }

    fn select_updates(&self, predicate: impl Fn(&Update) -> bool) -> UpdateSet {
        assert!(self.updates.len() <= UpdateSet::BITS as usize);
        self.updates.iter().enumerate().filter(|(_, update)| predicate(update)).map(|(index, _)| 1 << index).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Checks a read of the whole file after `first`, and then the two `concurrent` changes.
    fn is_accepted(first: Change, concurrent: [Change; 2], cells: &[u8]) -> bool {
        let updates = [first].into_iter().chain(concurrent).zip([0, 2, 2]).map(|(change, seconds)| Update {
            change,
            start_time: Duration::from_secs(seconds),
            acknowledgment_time: Some(Duration::from_secs(seconds + 1)),
            predecessor: None,
        });
        let outcome = Outcome::Cells { range: 0..9, cells: cells.into() };
        let observations = vec![Observation { outcome, interval: Duration::from_secs(4)..Duration::from_secs(5) }];
        FileHistory { updates: updates.collect(), observations }.verify_observations().is_ok()
    }

    #[test]
    fn a_torn_or_missing_write_is_detected() {
        let check = |cells: &[u8]| is_accepted(Change::Write(0..3), [Change::Write(2..4), Change::Truncate(1)], cells);
        assert!(check(&[1]) && check(&[1, 0, 2, 2]));
        assert!(!check(&[1, 0, 0, 2]) && !check(&[1, 1, 1]) && !check(&[1, 0, 0]));
    }

    #[test]
    fn an_overwritten_append_is_detected() {
        let append_to = |end| Change::Append { length: 1, end: Some(end) };
        assert!(is_accepted(append_to(1), [append_to(3), append_to(2)], &[1, 3, 2]));
        assert!(!is_accepted(append_to(1), [append_to(2), append_to(2)], &[1, 3]));
    }
}
