//! The state of a group: a deterministic function of its log.
//!
//! Every replica applies the same entries through [`GroupState::apply_entry`] and reaches the same result, refusals
//! included. Nothing here reads a clock or the pool map.

mod commits;
mod expired_results;
mod maintenance;
mod outcomes;

use std::collections::BTreeMap;
use std::ops::Range;

use epochstore_index::GroupIndex;
use epochstore_protocol::{CommitId, ContainerId, Epoch, Error, GroupId, Result, ServerInstance, StripeLocation};
use serde::{Deserialize, Serialize};

use self::outcomes::OutcomeTable;
use crate::HostOptions;
use crate::entry::{ContainerList, Entry, LogPosition, iter_entries};
use crate::fault::InjectedFault;

/// The replicated state. A replica's image stores `index` separately, in the index's own encoding.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct GroupState {
    pub group: GroupId,
    /// The record that was applied last, or is being applied.
    pub position: LogPosition,
    /// At or above every epoch that was assigned, proposed, committed or closed here.
    pub last_epoch: Epoch,
    pub members: Vec<ServerInstance>,
    pub containers: ContainerList,
    pub outcomes: OutcomeTable,
    /// The undecided commits in which this group participates. The index holds their updates.
    pub intents: BTreeMap<CommitId, Intent>,
    /// The intents that raise a container's write fence, with the new fence.
    pub pending_write_fences: BTreeMap<CommitId, (ContainerId, u64)>,
    /// The commits that this group coordinated, until every participant has applied them.
    pub decisions: BTreeMap<CommitId, Decision>,
    /// The epochs whose writes an accepted loss may have discarded.
    #[serde(skip)]
    pub lost_epochs: Vec<Range<Epoch>>,
    /// The epochs between the last one and each restart from disks, ascending. See `leader::restart_gaps`. None is ever
    /// dropped, because another group would take that for proof that its epochs are intact.
    #[serde(skip)]
    pub restart_gaps: Vec<Range<Epoch>>,
    /// If the group has lost all its logs, the last container that existed then. No container up to it is served.
    #[serde(skip)]
    pub last_lost_container: Option<ContainerId>,
    /// `last_epoch` when this process last applied the abort of an intent. See `replica::reads`.
    #[serde(skip)]
    pub last_abort_epoch: Option<Epoch>,
    #[serde(skip)]
    pub index: GroupIndex,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Intent {
    pub coordinator: GroupId,
    pub container: ContainerId,
    /// The commit's epoch will be above this.
    pub proposal: Epoch,
    pub completed_below: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Decision {
    pub epoch: Epoch,
    pub participants: Vec<GroupId>,
}

/// The last epoch, and the memory of the index.
pub(crate) type StateFingerprint = (Epoch, u64);

/// The result of applying an entry.
pub(crate) enum Outcome {
    Done,
    /// The epoch of a commit, the proposal of an intent, or a refusal.
    Epoch(Result<Epoch>),
    /// A receipt is out of date. The commit can be retried.
    StaleReceipt,
    /// The commit depends on the outcome of these intents. It can be retried.
    Blocked(Vec<CommitId>),
    /// These intents would fence the commit. It can be retried.
    FencePending(Vec<CommitId>),
    /// One result per maintenance item. `None` is a receipt that is out of date.
    Items(Vec<Option<Result<()>>>),
}

/// The stripes that entries made unreferenced for good, by container.
#[derive(Default)]
pub(crate) struct FreedStripes(pub BTreeMap<ContainerId, Vec<StripeLocation>>);

impl FreedStripes {
    fn add_stripes(&mut self, container: ContainerId, stripes: Vec<StripeLocation>) {
        if !stripes.is_empty() {
            self.0.entry(container).or_default().extend(stripes);
        }
    }
}

impl GroupState {
    /// Returns the state of a group that has never served.
    pub fn new(group: GroupId) -> Self {
        Self { group, ..Self::default() }
    }

    /// Applies the record after `self.position`. After an error the state may have part of it, and must be discarded.
    ///
    /// Each entry is dropped before the next is decoded, which lets the allocator reuse its memory while that is cached.
    pub fn apply_record(&mut self, record: &[u8], options: &HostOptions) -> Result<()> {
        self.position = self.position.get_next();
        iter_entries(record).try_for_each(|entry| {
            self.apply_entry(entry?, options, &mut FreedStripes::default());
            Ok(())
        })
    }

    /// Applies one entry of the record at `self.position`.
    pub fn apply_entry(&mut self, entry: Entry, options: &HostOptions, freed: &mut FreedStripes) -> Outcome {
        let is_legacy =
            matches!(entry, Entry::LegacyCommit { .. } | Entry::LegacyPrepare { .. } | Entry::LegacyResolve { .. });
        self.index.set_legacy_replay(is_legacy);
        match entry {
            Entry::Commit { part, participants } | Entry::LegacyCommit { part, participants } => {
                return self.apply_commit(&part, participants, is_legacy, options, freed);
            }
            Entry::Prepare { part, coordinator } | Entry::LegacyPrepare { part, coordinator } => {
                return self.apply_prepare(part, coordinator, is_legacy, options);
            }
            Entry::InvalidateHandles { container, epoch } => {
                self.close_epoch(epoch);
                if !self.containers.is_deleted(container) {
                    self.index.invalidate_handles(container, epoch);
                }
            }
            Entry::Abort { id, error } => return self.apply_abort(id, error),
            Entry::Maintain(command) => return self.apply_maintenance(&command, options, freed),
            Entry::Resolve { id, coordinator, decision } | Entry::LegacyResolve { id, coordinator, decision } => {
                self.apply_resolve(id, coordinator, decision, freed)
            }
            Entry::Forget(ids) => {
                for id in &ids {
                    self.decisions.remove(id);
                }
            }
            Entry::Close(epoch) => self.close_epoch(epoch),
            Entry::Members(members) => self.members = members,
            Entry::Expire { fence, position } => self.outcomes.expire_outcomes(fence, position),
            Entry::ExpireCopies(fence) => self.outcomes.copy_fence = self.outcomes.copy_fence.max(fence),
            Entry::Retain(step) => {
                self.close_epoch(step.retention.horizon);
                if !self.containers.is_deleted(step.container) {
                    freed.add_stripes(step.container, self.index.apply_retention(&step));
                }
            }
            Entry::DropContainers(containers) => self.drop_containers(containers),
            Entry::Archive(step) => self.index.apply_archiving(&step),
            Entry::Link(_)
            | Entry::OmitState
            | Entry::Backfill(_)
            | Entry::Uncommitted(_)
            | Entry::Origins(_)
            | Entry::AwaitRestart => {}
            Entry::Restart(epoch) => self.record_restart(epoch, false),
        }
        Outcome::Done
    }

    /// Records the gap between the last epoch and `restart_epoch`, which it closes. An accepted loss makes it unreadable.
    pub fn record_restart(&mut self, restart_epoch: Epoch, is_loss_accepted: bool) {
        let gap = Epoch(self.last_epoch.0.saturating_add(1))..restart_epoch;
        if gap.is_empty() {
            return;
        }
        if is_loss_accepted {
            self.lost_epochs.push(gap.clone());
        }
        self.restart_gaps.push(gap);
        self.close_epoch(restart_epoch);
    }

    /// Returns values on which all replicas agree at one position.
    pub fn compute_fingerprint(&self) -> StateFingerprint {
        (self.last_epoch, self.index.get_memory_bytes() as u64)
    }

    pub fn find_restart_gap(&self, epoch: Epoch) -> Option<&Range<Epoch>> {
        let index = self.restart_gaps.partition_point(|gap| gap.end <= epoch);
        self.restart_gaps.get(index).filter(|gap| gap.contains(&epoch))
    }

    /// Refuses a lost epoch. A read of the latest state, which can get one from an idle group, restarts at `horizon`.
    pub fn check_epoch_not_lost(&self, epoch: Epoch) -> Result<()> {
        let range = self.lost_epochs.iter().find(|range| range.contains(&epoch));
        range.map_or(Ok(()), |range| Err(Error::EpochReclaimed { epoch, horizon: range.end }))
    }

    fn close_epoch(&mut self, epoch: Epoch) {
        self.last_epoch = self.last_epoch.max(epoch);
    }

    /// Holders drop a deleted container's fragments when they see the catalog, so its stripes are not reported.
    fn drop_containers(&mut self, containers: ContainerList) {
        if containers.version > self.containers.version {
            self.containers = containers;
        }
        for container in self.index.list_containers() {
            if self.containers.is_deleted(container) {
                self.index.delete_container(container);
            }
        }
        self.intents.retain(|_, intent| !self.containers.is_deleted(intent.container));
        self.pending_write_fences.retain(|id, _| self.intents.contains_key(id));
    }
}

/// Refuses a container whose part in `group` is unknown. See [`GroupState::last_lost_container`].
pub(crate) fn check_container_not_lost(
    group: GroupId,
    last_lost_container: Option<ContainerId>,
    container: ContainerId,
) -> Result<()> {
    if Some(container) > last_lost_container {
        return Ok(());
    }
    Err(Error::DataUnreadable(format!(
        "group {group} has lost its index of container {container}; copy what is readable to a new container, and delete this one"
    )))
}

/// Returns the refusal of a request to a deleted container.
pub(crate) fn build_deleted_error(container: ContainerId) -> Error {
    Error::NotFound(format!("container {container} was deleted"))
}

/// Returns whether each receipt names one of `members`, with its incarnation.
pub(crate) fn are_receipts_valid<'a>(
    members: &[ServerInstance],
    receipts: impl IntoIterator<Item = &'a ServerInstance>,
    options: &HostOptions,
) -> bool {
    options.has_fault(InjectedFault::SkipReceiptCheck) || receipts.into_iter().all(|receipt| members.contains(receipt))
}
