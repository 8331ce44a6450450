//! Replays the extensions of a pool that has no placement table yet, which gives that pool its first table.
//!
//! It adds the servers that joined after pool creation to the preference lists, one by one in id order.
//!
//! After each server, every role (member, index replica, leader) has the limit per fault domain of a new pool, and the
//! most even load that the limit allows. Nearly all slots that move go to the new server. The others are the steps of
//! augmenting paths, which reach the servers that it cannot replace directly. See `journal/placement.md`.

use std::collections::VecDeque;

use epochstore_protocol::{MEMBER_COUNT_MAX, PARITY_COUNT_MIN, ServerId};

use crate::assignment::{Assignment, Role};
use crate::domains::FaultDomains;
use crate::hash::choose_index;
use crate::initial::Ring;

/// How many groups are compared for each slot. More give fewer augmenting paths, and cost more time.
const CANDIDATE_GROUP_COUNT: usize = 8;

/// The preference lists over the first `server_count` servers.
#[derive(Clone, Debug)]
pub(crate) struct ExtensionState {
    pub rows: Vec<Vec<ServerId>>,
    pub server_count: usize,
    /// Per role, the most servers that a group has in one fault domain.
    domain_limits: [usize; Role::ALL.len()],
}

impl ExtensionState {
    pub fn new(ring: &Ring, group_count: usize, server_count: usize) -> Self {
        let domain_limits = Role::ALL.map(|_| ring.get_domain_member_count_max());
        Self { rows: ring.compute_members(group_count), server_count, domain_limits }
    }

    pub fn get_domain_member_count_max(&self) -> usize {
        self.domain_limits[Role::Member as usize]
    }

    /// Adds the servers below `server_count`. The result is the same for any division into calls.
    pub fn add_servers(&mut self, domains: &FaultDomains, server_count: usize) {
        let mut extension = Extension {
            assignment: Assignment::new(&mut self.rows, server_count),
            domains,
            server_count: 0,
            domain_servers: Vec::new(),
            domain_size_max: 0,
            domain_limits: &mut self.domain_limits,
        };
        (0..self.server_count).for_each(|_| _ = extension.count_next_server());
        (self.server_count..server_count).for_each(|_| extension.add_next_server());
        self.server_count = server_count;
    }
}

/// An [`ExtensionState`] with the indexes that changing it needs.
struct Extension<'a> {
    assignment: Assignment<'a>,
    domains: &'a FaultDomains,
    server_count: usize,
    /// The servers so far of each fault domain, in the order of the domains.
    domain_servers: Vec<Vec<ServerId>>,
    domain_size_max: usize,
    domain_limits: &'a mut [usize; Role::ALL.len()],
}

impl Extension<'_> {
    fn get_domain_limit(&self, role: Role) -> usize {
        self.domain_limits[role as usize]
    }

    /// Gives the server with the next id its share of each role.
    fn add_next_server(&mut self) {
        let (server, domain_index) = self.count_next_server();
        if self.server_count <= MEMBER_COUNT_MAX {
            self.assignment.append_member(server);
        }
        for role in Role::ALL {
            let limit = self.compute_domain_limit(role);
            let groups = if limit < std::mem::replace(&mut self.domain_limits[role as usize], limit) {
                (0..self.assignment.get_group_count()).collect()
            } else {
                // A server that has replaced another in a wider role has also taken its narrower roles.
                self.assignment.changed_groups.clone()
            };
            groups.into_iter().for_each(|group| self.enforce_domain_limit(role, group));
            // The new server goes first, so that no slot passes between older servers on its way to it.
            self.fill_domain(role, domain_index);
            for index in 0..self.domain_servers.len() {
                if self.assignment.is_balanced(role, self.server_count) {
                    break;
                }
                self.fill_domain(role, index);
            }
        }
        self.assignment.changed_groups.clear();
    }

    /// Returns the server with the next id, and the index of its fault domain.
    fn count_next_server(&mut self) -> (ServerId, usize) {
        let server = ServerId(self.server_count as u32);
        let domain = self.domains.get_domain(server);
        let index = self.domain_servers.partition_point(|servers| servers[0] < domain);
        if index == self.domain_servers.len() {
            self.domain_servers.push(Vec::new());
        }
        self.domain_servers[index].push(server);
        self.domain_size_max = self.domain_size_max.max(self.domain_servers[index].len());
        self.server_count += 1;
        (server, index)
    }

    fn compute_domain_limit(&self, role: Role) -> usize {
        let limit = (self.domain_size_max * role.get_width().min(self.server_count)).div_ceil(self.server_count);
        // A pool that survives the loss of a fault domain keeps doing so, even if one domain outgrows the others.
        let is_limit_kept = role == Role::Member
            && self.server_count > MEMBER_COUNT_MAX
            && self.get_domain_limit(role) <= PARITY_COUNT_MIN;
        if is_limit_kept { limit.min(self.get_domain_limit(role)) } else { limit }
    }

    /// Replaces servers of `group` until no fault domain exceeds the limit of `role`.
    fn enforce_domain_limit(&mut self, role: Role, group: usize) {
        let limit = self.get_domain_limit(role);
        loop {
            let servers = self.assignment.get_servers(role, group);
            let count_in_domain = |server: &ServerId| self.domains.count_in_domain(servers, *server);
            let get_load = |server: &ServerId| self.assignment.get_load(role, *server);
            let excess = servers.iter().copied().filter(|server| count_in_domain(server) > limit).max_by_key(get_load);
            let Some(excess) = excess else { return };
            let mut candidates = match role.get_wider_role() {
                Some(wider_role) => self.assignment.get_servers(wider_role, group).to_vec(),
                None => (0..self.server_count as u32).map(ServerId).collect(),
            };
            candidates.sort_by_key(get_load);
            let has_room = |server: &ServerId| !servers.contains(server) && count_in_domain(server) < limit;
            let Some(replacement) = candidates.into_iter().find(has_room) else { return };
            self.assignment.replace_server(group, excess, replacement);
        }
    }

    /// Moves slots to the servers of one fault domain until none can get one from a server that has two more.
    fn fill_domain(&mut self, role: Role, domain_index: usize) {
        let slot_count_max = self.get_domain_limit(role) * self.assignment.get_group_count();
        let mut blocked_servers = Vec::new();
        loop {
            let servers = self.domain_servers[domain_index].iter();
            let loads = servers.map(|&server| (self.assignment.get_load(role, server), server));
            let receivers = loads.clone().filter(|(_, server)| !blocked_servers.contains(server));
            let Some((load, receiver)) = receivers.min() else { return };
            // A domain that is at its limit in every group can only divide its own slots.
            let donor_load = match loads.clone().map(|(load, _)| load).sum::<usize>() < slot_count_max {
                true => self.assignment.get_load_max(role),
                false => loads.map(|(load, _)| load).fold(0, usize::max),
            };
            if donor_load < load + 2 {
                return;
            }
            if let Some((group, donor)) = self.find_donor(role, receiver, donor_load) {
                self.assignment.replace_server(group, donor, receiver);
            } else if !self.apply_augmenting_path(role, receiver, donor_load) {
                blocked_servers.push(receiver);
            }
        }
    }

    /// Returns a group and a server with `donor_load` that `receiver` can replace there. It prefers the replacement
    /// that makes the group's fault domains most even, so that a later, lower limit needs few moves.
    fn find_donor(&self, role: Role, receiver: ServerId, donor_load: usize) -> Option<(usize, ServerId)> {
        // The searches for a server's slots start at evenly spaced groups, so that runs of groups stay balanced.
        let first_group = choose_index([u64::from(receiver.0)], self.assignment.get_group_count())
            + self.assignment.get_load(role, receiver) * self.server_count / role.get_width();
        let is_always_even = self.get_domain_limit(role) == 1;
        let candidates = self.assignment.iter_eligible_groups(role, receiver, first_group).filter_map(|group| {
            let servers = self.assignment.get_servers(role, group);
            let slots = (0..servers.len()).filter(|&slot| self.assignment.get_load(role, servers[slot]) == donor_load);
            slots.clone().next()?;
            let is_replaceable = self.build_replacement_filter(role, group, receiver)?;
            let receiver_count = self.domains.count_in_domain(servers, receiver) as isize + 1;
            let get_cost = |slot: usize| {
                let is_same_domain = self.domains.get_domain(servers[slot]) == self.domains.get_domain(receiver);
                let skew = match is_same_domain || is_always_even {
                    true => 0,
                    false => receiver_count - self.domains.count_in_domain(servers, servers[slot]) as isize,
                };
                (skew, Role::ALL.iter().filter(|role| slot < role.get_width()).count())
            };
            let slots = slots.filter(|&slot| is_replaceable(servers[slot]));
            slots.map(|slot| (get_cost(slot), (group, servers[slot]))).min_by_key(|(cost, _)| *cost)
        });
        let group_count = if is_always_even { 1 } else { CANDIDATE_GROUP_COUNT };
        candidates.take(group_count).min_by_key(|(cost, _)| *cost).map(|(_, donor)| donor)
    }

    /// Moves one slot to `receiver` from the most loaded server that a chain of replacements reaches, if that has at
    /// least two more. No server has more than `load_max`. Returns whether a slot moved.
    fn apply_augmenting_path(&mut self, role: Role, receiver: ServerId, load_max: usize) -> bool {
        let get_load = |server| self.assignment.get_load(role, server);
        // For each reached server, the group in which it would be replaced, and by which server.
        let mut replacements = vec![None; self.server_count];
        let (mut queue, mut donor) = (VecDeque::from([receiver]), receiver);
        'search: while let Some(server) = queue.pop_front() {
            for group in self.assignment.iter_eligible_groups(role, server, self.server_count) {
                let Some(is_replaceable) = self.build_replacement_filter(role, group, server) else { continue };
                for &other in self.assignment.get_servers(role, group).iter().rev() {
                    if other == receiver || replacements[other.0 as usize].is_some() || !is_replaceable(other) {
                        continue;
                    }
                    replacements[other.0 as usize] = Some((group, server));
                    queue.push_back(other);
                    donor = std::cmp::max_by_key(other, donor, |&server| get_load(server));
                    if get_load(donor) >= load_max {
                        break 'search;
                    }
                }
            }
        }
        if get_load(donor) < get_load(receiver) + 2 {
            return false;
        }
        // A shortest path changes a group twice only if the first change stays inside a full fault domain, which the
        // second one does not touch. So the steps are valid together.
        while let Some((group, server)) = replacements[donor.0 as usize] {
            self.assignment.replace_server(group, donor, server);
            donor = server;
        }
        true
    }

    /// Returns a predicate for the servers with `role` in `group` that `server` can replace without exceeding the limit
    /// of its fault domain, or `None` if it has that role itself.
    fn build_replacement_filter(
        &self,
        role: Role,
        group: usize,
        server: ServerId,
    ) -> Option<impl Fn(ServerId) -> bool> {
        let (servers, domain) = (self.assignment.get_servers(role, group), self.domains.get_domain(server));
        let has_room = self.domains.count_in_domain(servers, server) < self.get_domain_limit(role);
        (!servers.contains(&server)).then_some(move |other| has_room || self.domains.get_domain(other) == domain)
    }
}
