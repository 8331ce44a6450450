//! What clients sent and received, and its check against a model that applies the writes in epoch order.

use std::collections::BTreeMap;
use std::ops::Range;

use epochstore_protocol::{CommitId, Epoch, GroupId};

use super::data::{CELL_COUNT, Content, Item, Region, WriteId};

/// One step of a write.
#[derive(Clone, Debug)]
pub(super) enum Update {
    Put(Region),
    Punch(Region),
    /// The write is conditional on a value that the client has read with these contents, at this version.
    Require(Item, Vec<Content>, Option<Epoch>),
    Rollback(Epoch),
    RaiseFence(u64),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Outcome {
    Unknown,
    Acknowledged(Epoch),
    /// The client was told that nothing was changed.
    Refused,
}

#[derive(Debug)]
pub(super) struct WriteRecord {
    pub updates: Vec<Update>,
    /// The coordinator first.
    pub groups: Vec<GroupId>,
    pub fence_token: Option<u64>,
    /// Each id under which it was sent.
    pub commit_ids: Vec<CommitId>,
    pub outcome: Outcome,
    /// The highest epoch that was acknowledged in its groups before it started.
    minimum_epoch: Epoch,
}

struct ReadRecord {
    epoch: Epoch,
    region: Region,
    contents: Vec<Content>,
}

#[derive(Default)]
pub(super) struct History {
    /// The write with id `i` has index `i - 1`.
    writes: Vec<WriteRecord>,
    reads: Vec<ReadRecord>,
    acknowledged_epochs: BTreeMap<GroupId, Epoch>,
}

/// The contents of the items that were ever written.
#[derive(Clone, Default)]
struct State(BTreeMap<Item, [Content; CELL_COUNT]>);

impl State {
    fn get_contents(&self, region: &Region) -> Vec<Content> {
        let cells = self.0.get(&region.item).unwrap_or(&[0; CELL_COUNT]);
        region.list_cells().into_iter().map(|cell| cells[cell]).collect()
    }

    fn set_contents(&mut self, region: &Region, contents: impl Iterator<Item = Content>) {
        let cells = self.0.entry(region.item).or_default();
        region.list_cells().into_iter().zip(contents).for_each(|(cell, content)| cells[cell] = content);
    }
}

impl History {
    /// Returns the epoch that an operation on `groups` must include if it starts now.
    pub fn get_acknowledged_epoch(&self, groups: &[GroupId]) -> Epoch {
        groups.iter().filter_map(|group| self.acknowledged_epochs.get(group)).copied().max().unwrap_or_default()
    }

    /// Counts only the epochs that `group` has issued. Another group can decide a shared write while this one is stopped.
    pub fn has_acknowledged_write(&self, group: GroupId, epochs: Range<Epoch>) -> bool {
        let mut writes = self.writes.iter().filter(|write| write.groups.contains(&group));
        writes.any(|write| matches!(write.outcome, Outcome::Acknowledged(epoch) if epochs.contains(&epoch) && epoch.get_group() == group))
    }

    pub fn begin_write(&mut self, updates: Vec<Update>, groups: Vec<GroupId>, fence_token: Option<u64>) -> WriteId {
        let (minimum_epoch, outcome) = (self.get_acknowledged_epoch(&groups), Outcome::Unknown);
        self.writes.push(WriteRecord { updates, groups, fence_token, commit_ids: Vec::new(), outcome, minimum_epoch });
        self.writes.len() as WriteId
    }

    pub fn get_write(&mut self, write: WriteId) -> &mut WriteRecord {
        &mut self.writes[write as usize - 1]
    }

    pub fn iter_writes(&self) -> impl Iterator<Item = (WriteId, &WriteRecord)> {
        (1..).zip(&self.writes)
    }

    pub fn finish_write(&mut self, write: WriteId, outcome: Outcome) {
        let record = &mut self.writes[write as usize - 1];
        record.outcome = outcome;
        if let Outcome::Acknowledged(epoch) = outcome {
            for group in &record.groups {
                let acknowledged = self.acknowledged_epochs.entry(*group).or_default();
                *acknowledged = epoch.max(*acknowledged);
            }
        }
    }

    pub fn record_read(&mut self, epoch: Epoch, region: Region, contents: Vec<Content>) {
        self.reads.push(ReadRecord { epoch, region, contents });
    }

    /// Checks the whole history. `find_epoch` returns the epoch at which a group applied a write under a commit id.
    pub fn verify_operations(
        &self,
        find_epoch: impl Fn(GroupId, WriteId, CommitId) -> Option<Epoch>,
    ) -> Result<(), String> {
        let mut applied = BTreeMap::new();
        for (write, record) in self.iter_writes() {
            let epochs = record
                .commit_ids
                .iter()
                .map(|&id| record.groups.iter().map(|&group| find_epoch(group, write, id)).collect());
            if let Some(epoch) = verify_outcome(write, record, epochs.collect())?
                && let Some((other, _)) = applied.insert(epoch, (write, record))
            {
                return Err(format!("I5: writes {other} and {write} share epoch {epoch}"));
            }
        }
        let states = compute_states(&applied)?;
        for ReadRecord { epoch, region, contents } in &self.reads {
            let expected = get_state(&states, *epoch).get_contents(region);
            if *contents != expected {
                return Err(format!("I5: {region:?} at epoch {epoch} read as {contents:x?}, expected {expected:x?}"));
            }
        }
        Ok(())
    }
}

/// Returns the epoch of a write that was applied. `epochs` has one entry per commit id and group.
fn verify_outcome(
    write: WriteId,
    record: &WriteRecord,
    mut epochs: Vec<Vec<Option<Epoch>>>,
) -> Result<Option<Epoch>, String> {
    epochs.retain(|by_group| by_group.iter().any(Option::is_some));
    let epoch = match &epochs[..] {
        [] => None,
        [by_group] if by_group.iter().all(|epoch| *epoch == by_group[0]) => by_group[0],
        _ => return Err(format!("I4: write {write} has epochs {epochs:?} by commit id and group: {record:?}")),
    };
    let invariant = match record.outcome {
        Outcome::Acknowledged(_) if epoch.is_none() => "I2",
        Outcome::Acknowledged(acknowledged) if epoch != Some(acknowledged) => "I4",
        Outcome::Refused if epoch.is_some() => "I4",
        _ if epoch.is_some_and(|epoch| epoch <= record.minimum_epoch) => "I6",
        _ => return Ok(epoch),
    };
    Err(format!("{invariant}: write {write} is stored with epoch {epoch:?}: {record:?}"))
}

/// Returns the state after each write, and checks conditions and write fences on the way.
fn compute_states(applied: &BTreeMap<Epoch, (WriteId, &WriteRecord)>) -> Result<BTreeMap<Epoch, State>, String> {
    let (mut states, mut fence) = (BTreeMap::from([(Epoch::ZERO, State::default())]), 0);
    for (&epoch, &(write, record)) in applied {
        if record.fence_token.is_some_and(|token| token < fence) {
            return Err(format!("write {write} has epoch {epoch}, after write_fence={fence}: {record:?}"));
        }
        let mut state = get_state(&states, epoch).clone();
        for update in &record.updates {
            match update {
                Update::Put(region) => state.set_contents(region, region.compute_contents(write)),
                Update::Punch(region) => state.set_contents(region, std::iter::repeat(0)),
                Update::Require(item, contents, _) if state.get_contents(&item.get_whole_region()) != *contents => {
                    return Err(format!("write {write} has epoch {epoch}, where its condition is false: {record:?}"));
                }
                Update::Require(..) => {}
                Update::Rollback(restored) => state = get_state(&states, *restored).clone(),
                Update::RaiseFence(token) => fence = fence.max(*token),
            }
        }
        states.insert(epoch, state);
    }
    Ok(states)
}

fn get_state(states: &BTreeMap<Epoch, State>, epoch: Epoch) -> &State {
    states.range(..=epoch).next_back().expect("there is a state at epoch zero").1
}
