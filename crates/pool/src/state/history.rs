//! Tells the versions that this pool service has issued from equal version numbers that a restored or lost log had.
//!
//! A log can lose committed entries only while the service has no leader. So each leader begins a *branch* with a random
//! id, and a version is identified by its number together with the id of its branch.

use std::collections::BTreeSet;

use epochstore_protocol::{CatalogVersion, ContainerId, Error, HistoryStamp, MapVersion, Result, ServerId};
use serde::{Deserialize, Serialize};

/// Older branches are dropped, and their versions are then accepted without verification.
const BRANCH_COUNT_MAX: usize = 4096;
/// The first container of a branch skips up to one in this many of the unused ids.
const CONTAINER_SKIP_DIVISOR: u32 = 1024;

pub(crate) type BranchId = u64;
/// Stands for the branch of versions that cannot be verified, such as those of disk format 4.
pub(crate) const UNKNOWN_BRANCH: BranchId = 0;
/// Set in the id of the first branch after a stop of the whole pool, whose disks may have been restored meanwhile.
const COLD_START_FLAG: BranchId = 1 << 63;
/// The id of a branch without changes that marks an accepted loss. No leader draws it.
pub(super) const ACCEPTED_LOSS_BRANCH: BranchId = COLD_START_FLAG | UNKNOWN_BRANCH;

/// The changes of one leader. The other fields are the state before the first of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Branch {
    pub id: BranchId,
    pub base_map_version: MapVersion,
    pub base_catalog_version: CatalogVersion,
    pub base_container: ContainerId,
}

/// The part of the catalog that detects old state.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct History {
    /// Oldest first.
    branches: Vec<Branch>,
    /// The reachable servers whose voters may lack an acknowledged change.
    pub lagging_voters: BTreeSet<ServerId>,
}

impl History {
    pub fn draw_branch_id(is_cold_start: bool) -> BranchId {
        rand::random_range(UNKNOWN_BRANCH + 1..COLD_START_FLAG) | if is_cold_start { COLD_START_FLAG } else { 0 }
    }

    /// Returns a history that can verify only maps, given a result of [`Self::list_ancestors`].
    pub fn from_ancestors(ancestors: &[(MapVersion, BranchId)]) -> Self {
        let branches =
            ancestors.iter().map(|&(base_map_version, id)| Branch { id, base_map_version, ..Branch::default() });
        Self { branches: branches.collect(), ..Self::default() }
    }

    /// Returns the base map version and id of the last `count` branches, after an unknown branch that stands for any others.
    pub fn list_ancestors(&self, count: usize) -> Vec<(MapVersion, BranchId)> {
        let (omitted, listed) = self.branches.split_at(self.branches.len().saturating_sub(count));
        let branches = omitted.first().map(|_| Branch::default()).into_iter().chain(listed.iter().copied());
        branches.map(|branch| (branch.base_map_version, branch.id)).collect()
    }

    pub fn get_last_branch(&self) -> Branch {
        self.branches.last().copied().unwrap_or_default()
    }

    pub(super) fn add_branch(&mut self, branch: Branch) {
        self.branches.push(branch);
        if self.branches.len() > BRANCH_COUNT_MAX {
            self.branches.splice(..2, [Branch::default()]);
        }
    }

    /// Makes all versions so far pass the verification, whatever their branch.
    pub(super) fn forget_branches(&mut self) {
        self.branches = vec![Branch::default()];
    }

    pub fn find_map_branch(&self, version: MapVersion) -> BranchId {
        self.find_branch(|branch| branch.base_map_version < version).unwrap_or(UNKNOWN_BRANCH)
    }

    pub fn contains_map(&self, version: MapVersion, id: BranchId) -> bool {
        is_same_branch(self.find_branch(|branch| branch.base_map_version < version), id)
    }

    pub fn contains_catalog(&self, version: CatalogVersion, id: BranchId) -> bool {
        is_same_branch(self.find_branch(|branch| branch.base_catalog_version < version), id)
    }

    /// Returns whether the branch `id` begins after `version`, so that a catalog of that version does not know it.
    pub fn begins_after(&self, id: BranchId, version: CatalogVersion) -> bool {
        id != UNKNOWN_BRANCH
            && self.branches.iter().find(|branch| branch.id == id).is_some_and(|it| it.base_catalog_version >= version)
    }

    fn find_branch(&self, has_begun: impl Fn(&Branch) -> bool) -> Option<BranchId> {
        self.branches.iter().rfind(|branch| has_begun(branch)).map(|branch| branch.id)
    }

    /// Returns the first version of the last branch, or fails unless this history contains the one that is `known`.
    pub fn continue_stamp(&self, known: Option<HistoryStamp>) -> Result<HistoryStamp> {
        let Branch { id: branch, base_catalog_version, .. } = self.get_last_branch();
        match known {
            Some(known) if !self.contains_catalog(known.catalog_version, known.branch) => {
                Err(Error::from_discarded_history(known.catalog_version))
            }
            _ => Ok(HistoryStamp {
                catalog_version: CatalogVersion(base_catalog_version.0.saturating_add(1)),
                branch,
                restored_version: self.find_loss_version(),
                cold_start_branch: self.find_cold_start_branch(),
            }),
        }
    }

    /// Returns the last catalog version before the latest accepted loss.
    pub fn find_loss_version(&self) -> Option<CatalogVersion> {
        Some(self.branches.iter().rfind(|branch| branch.id == ACCEPTED_LOSS_BRANCH)?.base_catalog_version)
    }

    /// Returns whether a cold start has followed the map `version`, and no accepted loss, which decides for all groups.
    pub fn may_lack_swaps(&self, version: MapVersion) -> bool {
        let mut later = self.branches.iter().filter(|branch| branch.base_map_version >= version);
        later.clone().any(|branch| branch.id & COLD_START_FLAG != 0)
            && later.all(|branch| branch.id != ACCEPTED_LOSS_BRANCH)
    }

    fn find_cold_start_branch(&self) -> Option<BranchId> {
        self.find_branch(|branch| branch.id & COLD_START_FLAG != 0)
    }

    /// Returns the part that verifies and continues the history of a holder of these versions.
    pub fn copy_suffix(&self, map_version: MapVersion, catalog_version: CatalogVersion) -> Self {
        let has_begun =
            |branch: &Branch| branch.base_map_version < map_version && branch.base_catalog_version < catalog_version;
        let start = self.branches.iter().rposition(has_begun).unwrap_or(0);
        Self { branches: self.branches[start..].to_vec(), lagging_voters: self.lagging_voters.clone() }
    }

    pub(super) fn apply_suffix(&mut self, suffix: Self) {
        if let Some(first) = suffix.branches.first() {
            self.branches.retain(|branch| branch.base_catalog_version < first.base_catalog_version);
        }
        suffix.branches.into_iter().for_each(|branch| self.add_branch(branch));
        self.lagging_voters = suffix.lagging_voters;
    }

    /// Returns the id after `last_container`. Ids ascend, because groups tell a deleted container from a new one by
    /// that. Each branch starts at a random distance, so its ids differ from those of a lost branch or an earlier format.
    pub(super) fn choose_container_id(&self, last_container: ContainerId) -> Option<ContainerId> {
        let branch = self.get_last_branch();
        let skipped_count_max = (u32::MAX - last_container.0) / CONTAINER_SKIP_DIVISOR;
        let is_first = branch.base_container == last_container;
        let skipped_count = if is_first { (branch.id % (u64::from(skipped_count_max) + 1)) as u32 } else { 0 };
        (last_container.0 + skipped_count).checked_add(1).map(ContainerId)
    }
}

/// `issuer` is `None` for a version from before the first branch.
fn is_same_branch(issuer: Option<BranchId>, id: BranchId) -> bool {
    issuer == Some(UNKNOWN_BRANCH) || issuer.unwrap_or(UNKNOWN_BRANCH) == id
}
