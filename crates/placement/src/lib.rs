//! Computed, balanced placement of chunks on groups and of groups on servers.
//!
//! Each group has a preference list over all servers. It begins with the group's row in the map's placement table, or
//! else with the row that the pool's creation gave it. The members are the first 18 servers on the list that are up, and
//! the index replicas are the first four. A failure therefore replaces at most one member and one replica, and a backup
//! succeeds a failed leader. Up to 18 further servers are substitutes, to which a writer may move any fragment. The pool service keeps the table balanced with [`plan_table_change`].
//!
//! The groups of chunks and keys are part of the stored format. The index records the holders of stored data, so other
//! layouts would keep it readable, but move it. `tests/golden.rs` fails if either changes.

mod assignment;
mod balancer;
mod domain_tolerance;
mod domains;
mod extension;
mod hash;
mod holders;
mod home;
mod initial;
mod layout;
mod preferences;
mod rebalancing;
mod shares;
mod slow_servers;
mod spares;
mod substitutes;

use std::sync::{Arc, OnceLock};

use epochstore_protocol::{ContainerId, GROUP_COUNT_MAX, GroupId, ObjectId, PoolMap, ServerEntry, ServerId, StripeId};

use crate::hash::{choose_index, hash_bytes, hash_words};
pub use crate::holders::{FragmentState, HolderPlan, SubstitutePolicy};
pub use crate::home::{HomeCounts, HomePlacement};
pub use crate::layout::GroupLayout;
use crate::preferences::PreferenceTable;
pub use crate::rebalancing::{
    changes_only_spares, compute_final_map, create_first_table, list_reinstated_servers, plan_table_change,
};
pub use crate::shares::Balance;

/// A new pool has at least this many groups, so that it can grow to this many servers with a leader on each.
const GROUP_COUNT_MIN: usize = 64;
/// The highest byte of an object id whose next byte is its spread. Releases 1 and 2 created no such id.
const SPREAD_TAG: u8 = 0b1010_0000;
/// An array uses at least this many groups, so that in a tiny pool every target of a server has some.
const SPREAD_MIN: usize = 16;
/// In a group with fewer than twice this many stripes, writers put half of them on one substitute by chance.
const OVERLOAD_FRAGMENT_COUNT_MIN: u64 = 32;

/// Returns the group count of a new pool: a multiple of `server_count`, which makes the balance exact, and otherwise
/// small, because a snapshot logs an entry in every group.
pub fn choose_group_count(server_count: usize) -> u16 {
    GROUP_COUNT_MIN.next_multiple_of(server_count.max(1)).min(GROUP_COUNT_MAX) as u16
}

/// Returns the id of a new array's object, given a random number.
///
/// In a pool with several groups per server, the id confines the array to one group per server, the same ones for all
/// arrays of a container. That is as balanced as all groups, and more of a client's small writes share a stripe.
pub fn make_array_object(map: &PoolMap, random_number: u128) -> ObjectId {
    let spread = SPREAD_MIN.next_multiple_of(map.servers.len().max(1));
    // Only the rows of the pool's creation balance each run of one group per server.
    let is_changed = map.servers.len() != map.parameters.initial_server_count as usize || map.table.is_some();
    match u8::try_from(spread) {
        Ok(spread) if !is_changed && 2 * u16::from(spread) <= map.parameters.group_count => {
            ObjectId(u128::from(u16::from_be_bytes([SPREAD_TAG, spread])) << 112 | random_number >> 16)
        }
        _ => ObjectId(0b11 << 126 | random_number),
    }
}

/// Returns the count of groups over which the chunks of `object` rotate.
pub fn get_array_spread(group_count: u16, object: ObjectId) -> u16 {
    match object.0.to_be_bytes() {
        [SPREAD_TAG, spread, ..] => group_count.min(spread.into()).max(1),
        _ => group_count.max(1),
    }
}

/// Returns the group of an array's chunk. Consecutive chunks go to consecutive groups.
pub fn locate_chunk(group_count: u16, container: ContainerId, object: ObjectId, chunk: u64) -> GroupId {
    let spread = u64::from(get_array_spread(group_count, object));
    let first_group = u64::from(container.0) % (u64::from(group_count.max(1)) / spread) * spread;
    GroupId((first_group + (hash_object(container, object) % spread + chunk % spread) % spread) as u16)
}

/// Returns the group of all values under `dkey`.
pub fn locate_dkey(group_count: u16, container: ContainerId, object: ObjectId, dkey: &[u8]) -> GroupId {
    GroupId((hash_bytes(hash_object(container, object), dkey) % u64::from(group_count.max(1))) as u16)
}

/// Returns the index of the target that a server prefers for its fragment of `stripe`, and searches first.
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
    table: OnceLock<Arc<PreferenceTable>>,
    layouts: Vec<OnceLock<GroupLayout>>,
}

impl Placement {
    /// Returns the placement under `map`.
    pub fn new(map: Arc<PoolMap>) -> Self {
        let layouts = (0..map.parameters.group_count).map(|_| OnceLock::new()).collect();
        Self { map, table: OnceLock::new(), layouts }
    }

    /// Returns the placement under a later `map`. Most maps change only states, and keep the preference lists of all groups.
    pub fn create_successor(&self, map: Arc<PoolMap>) -> Self {
        let (old_map, successor) = (&self.map, Self::new(map));
        fn describe_server(entry: &ServerEntry) -> (bool, &str) {
            (entry.has_started(), &entry.fault_domain)
        }
        if let Some(table) = self.table.get()
            && (old_map.parameters, &old_map.table) == (successor.map.parameters, &successor.map.table)
            && old_map.servers.iter().map(describe_server).eq(successor.map.servers.iter().map(describe_server))
        {
            successor.table.get_or_init(|| table.clone());
        }
        successor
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
        self.layouts[usize::from(group.0)].get_or_init(|| self.get_table().compute_layout(group, &self.map))
    }

    /// Returns the layout of a group that a disk or a peer names, or `None` if the map has no such group.
    pub fn find_layout(&self, group: GroupId) -> Option<&GroupLayout> {
        (group.0 < self.map.parameters.group_count).then(|| self.get_layout(group))
    }

    /// Returns the groups of which `server` is an index replica, in ascending order.
    pub fn list_replicated_groups(&self, server: ServerId) -> Vec<GroupId> {
        if !self.map.get_server(server).is_some_and(|entry| entry.state.is_up()) {
            return Vec::new();
        }
        let table = self.get_table();
        let is_replica = |group: &GroupId| {
            table.may_replicate(*group, server, &self.map) && self.get_layout(*group).replicas.contains(&server)
        };
        (0..self.map.parameters.group_count).map(GroupId).filter(is_replica).collect()
    }

    /// Returns how many fault domains can fail, whichever they are, with at most `loss_count_max` of `servers` among
    /// them. The result is at most `loss_count_max`.
    pub fn count_tolerated_domain_failures(
        &self,
        servers: impl IntoIterator<Item = ServerId>,
        loss_count_max: usize,
    ) -> usize {
        self.get_table().get_domains().count_tolerated_failures(servers.into_iter(), loss_count_max)
    }

    /// Returns the most members of `group` that one fault domain has. No new stripe has more holders in one.
    pub fn count_members_per_domain(&self, group: GroupId) -> usize {
        let members = self.find_layout(group).map(|_| self.get_table().list_slot_servers(group, &self.map));
        self.get_table().get_domains().count_in_largest_domain(&members.unwrap_or_default())
    }

    /// Returns whether a substitute of `group` holds over half as many fragments as a regular member would, or less if it
    /// has a lower weight. A few fragments are no overload.
    /// `holder_lists` are the group's, with their stripe counts.
    pub fn has_overloaded_substitute<'a>(
        &self,
        group: GroupId,
        holder_lists: impl IntoIterator<Item = (&'a [ServerId], u64)>,
    ) -> bool {
        let layout = self.get_layout(group);
        if layout.get_substitutes().is_empty() {
            return false;
        }
        let mut fragment_counts = vec![0; self.map.servers.len()];
        for (holders, stripe_count) in holder_lists {
            for holder in holders {
                fragment_counts.get_mut(holder.0 as usize).into_iter().for_each(|count| *count += stripe_count);
            }
        }
        let (get_weight, members) = (|server| self.map.get_weight(server).to_number(), layout.get_regular_members());
        let mean_weight = members.iter().copied().map(get_weight).sum::<f64>() / members.len() as f64;
        let fragment_count_max = fragment_counts.iter().sum::<u64>() as f64 / members.len() as f64 / 2.0;
        layout.get_substitutes().iter().any(|&server| {
            let fragment_count = fragment_counts[server.0 as usize];
            fragment_count as f64 > fragment_count_max * (get_weight(server) / mean_weight).min(1.0)
                && fragment_count >= OVERLOAD_FRAGMENT_COUNT_MIN
        })
    }

    /// Returns whether the table has yet to restore the tolerance of a fault domain's loss, which the pool has had.
    /// `parity_count` is the highest of any container.
    pub fn is_domain_tolerance_missing(&self, parity_count: usize) -> bool {
        domain_tolerance::is_tolerance_missing(&self.map, self.get_table(), parity_count)
    }

    /// Compares the slots of the servers that are up or in maintenance with their weights.
    pub fn compute_balance(&self) -> Balance {
        Balance::new(&self.map, self.get_table().get_domains(), &self.list_slot_rows())
    }

    fn list_slot_rows(&self) -> Vec<Vec<ServerId>> {
        let groups = (0..self.map.parameters.group_count).map(GroupId);
        groups.map(|group| self.get_table().list_slot_servers(group, &self.map)).collect()
    }

    fn get_table(&self) -> &PreferenceTable {
        self.table.get_or_init(|| PreferenceTable::get_or_compute(&self.map))
    }
}
