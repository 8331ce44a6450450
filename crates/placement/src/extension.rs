//! Adds the servers that joined after pool creation to the preference lists, one by one in id order.
//!
//! A new server takes an equal share of the member, replica and leader slots, each from the most loaded servers. No
//! slot passes between two older servers. A displaced server stays next on the list, so while the new server is down
//! (as it is until it registers) every group keeps its members, replicas and leader.

use epochstore_protocol::{INDEX_REPLICA_COUNT, MEMBER_COUNT_MAX, ServerId};

use crate::domains::FaultDomains;
use crate::hash::choose_index;

/// The counts of a server's slots.
#[derive(Clone, Copy, Default)]
struct Load {
    member_count: usize,
    replica_count: usize,
    leader_count: usize,
}

/// The preference lists and the load that they put on each server.
pub(crate) struct Extension<'a> {
    rows: &'a mut [Vec<ServerId>],
    domains: &'a FaultDomains,
    domain_member_count_max: usize,
    loads: Vec<Load>,
}

impl<'a> Extension<'a> {
    pub(crate) fn new(
        rows: &'a mut [Vec<ServerId>],
        domains: &'a FaultDomains,
        domain_member_count_max: usize,
    ) -> Self {
        let mut loads = vec![Load::default(); domains.get_server_count()];
        for (slot, server) in rows.iter().flat_map(|row| row.iter().enumerate()) {
            let load = &mut loads[server.0 as usize];
            load.member_count += 1;
            load.replica_count += usize::from(slot < INDEX_REPLICA_COUNT);
            load.leader_count += usize::from(slot == 0);
        }
        Self { rows, domains, domain_member_count_max, loads }
    }

    /// Adds `server`, after all servers with lower ids.
    pub(crate) fn add_server(&mut self, server: ServerId) {
        let server_count = server.0 as usize + 1;
        let mut groups = if server_count <= MEMBER_COUNT_MAX {
            self.rows.iter_mut().for_each(|row| row.push(server));
            (0..self.rows.len()).collect()
        } else {
            self.take_member_slots(server)
        };
        self.loads[server.0 as usize].member_count = groups.len();
        if server_count <= INDEX_REPLICA_COUNT {
            self.loads[server.0 as usize].replica_count = groups.len();
            self.loads[server.0 as usize].leader_count = if server_count == 1 { groups.len() } else { 0 };
            return;
        }
        let leader_count = self.rows.len() / server_count;
        for promotion in 0..self.rows.len() * INDEX_REPLICA_COUNT / server_count {
            let slot = if promotion < leader_count { 0 } else { 1 + promotion % (INDEX_REPLICA_COUNT - 1) };
            let Some(index) = (0..groups.len()).max_by_key(|&index| self.score_promotion(groups[index], slot)) else {
                break;
            };
            self.promote_member(groups.swap_remove(index), server, slot);
        }
    }

    /// Makes `server` a member of evenly spaced groups, so that runs of groups stay balanced. Returns those groups.
    fn take_member_slots(&mut self, server: ServerId) -> Vec<usize> {
        let group_count = self.rows.len();
        let share = group_count * MEMBER_COUNT_MAX / (server.0 as usize + 1);
        let first_group = choose_index([u64::from(server.0)], group_count);
        let mut groups = Vec::with_capacity(share);
        for group in (0..share).map(|index| (first_group + index * group_count / share) % group_count) {
            let Some(slot) = self.choose_displaced_slot(group, server) else { continue };
            let row = &mut self.rows[group];
            let displaced_load = &mut self.loads[row[slot].0 as usize];
            if displaced_load.member_count > groups.len() + 1 {
                displaced_load.member_count -= 1;
                let displaced = std::mem::replace(&mut row[slot], server);
                row.insert(MEMBER_COUNT_MAX, displaced);
                groups.push(group);
            }
        }
        groups
    }

    /// Returns the slot of the most loaded member that is no index replica and that `server` can replace without
    /// exceeding the limit of its fault domain.
    fn choose_displaced_slot(&self, group: usize, server: ServerId) -> Option<usize> {
        let members = &self.rows[group][..MEMBER_COUNT_MAX];
        let domain = self.domains.get_domain(server);
        let is_domain_full = self.domains.count_in_domain(members, server) >= self.domain_member_count_max;
        (INDEX_REPLICA_COUNT..MEMBER_COUNT_MAX)
            .filter(|&slot| !is_domain_full || self.domains.get_domain(members[slot]) == domain)
            .max_by_key(|&slot| self.loads[members[slot].0 as usize].member_count)
    }

    /// Returns the slot of the backup that is an index replica of the most groups.
    fn choose_demoted_slot(&self, group: usize) -> usize {
        (1..INDEX_REPLICA_COUNT).max_by_key(|&slot| self.get_load(group, slot).replica_count).unwrap_or(1)
    }

    /// Returns the loads of the leader and the backup that a promotion to `slot` would relieve.
    fn score_promotion(&self, group: usize, slot: usize) -> (usize, usize) {
        let leader_count = if slot == 0 { self.get_load(group, 0).leader_count } else { 0 };
        (leader_count, self.get_load(group, self.choose_demoted_slot(group)).replica_count)
    }

    /// Moves `server` up to the replica slot `slot`, and one backup down to just behind the replicas.
    fn promote_member(&mut self, group: usize, server: ServerId, slot: usize) {
        let demoted_slot = self.choose_demoted_slot(group);
        let row = &mut self.rows[group];
        if slot == 0 {
            self.loads[row[0].0 as usize].leader_count -= 1;
            self.loads[server.0 as usize].leader_count += 1;
        }
        self.loads[row[demoted_slot].0 as usize].replica_count -= 1;
        self.loads[server.0 as usize].replica_count += 1;
        row[demoted_slot..INDEX_REPLICA_COUNT].rotate_left(1);
        row.retain(|&member| member != server);
        row.insert(slot, server);
    }

    fn get_load(&self, group: usize, slot: usize) -> Load {
        self.loads[self.rows[group][slot].0 as usize]
    }
}
