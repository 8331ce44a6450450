//! Computed, balanced placement of chunks on groups and of groups on servers.
//!
//! Each group has a preference list over all servers, which depends only on the pool's parameters and fault domains.
//! Its members are the first 18 servers on the list that are up, and its index replicas are the first four. A change of
//! one server's state therefore replaces at most one member and one replica, and a backup succeeds a failed leader.
//!
//! Every result of this crate is part of the stored format. `tests/golden.rs` fails if one changes.

mod domains;
mod extension;
mod hash;
mod initial;
mod layout;
mod table;

use std::sync::{Arc, OnceLock};

use epochstore_protocol::{ContainerId, GROUP_COUNT_MAX, GroupId, ObjectId, PoolMap, ServerId, ServerState, StripeId};

use crate::hash::{choose_index, hash_bytes, hash_words};
pub use crate::layout::GroupLayout;
use crate::table::PreferenceTable;

/// A new pool has at least this many groups, so that it can grow to this many servers with a leader on each.
const GROUP_COUNT_MIN: usize = 64;

/// Returns the group count of a new pool: a multiple of `server_count`, which makes the balance exact, and otherwise
/// small, because a snapshot logs an entry in every group.
pub fn choose_group_count(server_count: usize) -> u16 {
    GROUP_COUNT_MIN.next_multiple_of(server_count.max(1)).min(GROUP_COUNT_MAX) as u16
}

/// Returns the group of an array's chunk. Consecutive chunks go to consecutive groups.
pub fn locate_chunk(group_count: u16, container: ContainerId, object: ObjectId, chunk: u64) -> GroupId {
    let group_count = u64::from(group_count.max(1));
    GroupId(((hash_object(container, object) % group_count + chunk % group_count) % group_count) as u16)
}

/// Returns the group of all values under `dkey`.
pub fn locate_dkey(group_count: u16, container: ContainerId, object: ObjectId, dkey: &[u8]) -> GroupId {
    GroupId((hash_bytes(hash_object(container, object), dkey) % u64::from(group_count.max(1))) as u16)
}

/// Returns the index of the target that stores a server's fragment of `stripe`.
pub fn locate_target(stripe: StripeId, target_count: usize) -> usize {
    // The holder rotation hashes only the first two words, so the two choices are independent.
    choose_index([stripe.client, u64::from(stripe.sequence), u64::from(stripe.generation.0)], target_count)
}

fn hash_object(container: ContainerId, object: ObjectId) -> u64 {
    hash_words([u64::from(container.0), object.0 as u64, (object.0 >> 64) as u64])
}

/// One pool map with its group layouts, which are computed on first use.
#[derive(Debug)]
pub struct Placement {
    map: Arc<PoolMap>,
    table: OnceLock<PreferenceTable>,
    layouts: Vec<OnceLock<GroupLayout>>,
}

impl Placement {
    /// Returns the placement under `map`.
    pub fn new(map: Arc<PoolMap>) -> Self {
        let layouts = (0..map.parameters.group_count).map(|_| OnceLock::new()).collect();
        Self { map, table: OnceLock::new(), layouts }
    }

    /// Returns the pool map.
    pub fn get_map(&self) -> &Arc<PoolMap> {
        &self.map
    }

    /// Returns a group's members and index replicas.
    ///
    /// # Panics
    /// If `group` is not below the map's `group_count`.
    pub fn get_layout(&self, group: GroupId) -> &GroupLayout {
        self.layouts[usize::from(group.0)]
            .get_or_init(|| self.get_table().compute_layout(group, |server| self.is_up(server)))
    }

    /// Returns the layout of a group that a disk or a peer names, or `None` if the map has no such group.
    pub fn find_layout(&self, group: GroupId) -> Option<&GroupLayout> {
        (group.0 < self.map.parameters.group_count).then(|| self.get_layout(group))
    }

    /// Returns the groups of which `server` is an index replica, in ascending order.
    pub fn list_replicated_groups(&self, server: ServerId) -> Vec<GroupId> {
        if !self.is_up(server) {
            return Vec::new();
        }
        let table = self.get_table();
        let is_replica = |group: &GroupId| {
            table.may_replicate(*group, server, |server| self.is_up(server))
                && self.get_layout(*group).replicas.contains(&server)
        };
        (0..self.map.parameters.group_count).map(GroupId).filter(is_replica).collect()
    }

    fn get_table(&self) -> &PreferenceTable {
        self.table.get_or_init(|| PreferenceTable::new(&self.map))
    }

    fn is_up(&self, server: ServerId) -> bool {
        self.map.get_server(server).is_some_and(|entry| entry.state == ServerState::Up)
    }
}
