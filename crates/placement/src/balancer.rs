//! Moves the slots of one role from the servers with the most for their weight to those with the fewest.
//!
//! Every move lowers the level of a server without raising another to that level, so repeated runs end. A move is direct
//! where the fault domains allow that, and otherwise a shortest chain of replacements. See `journal/placement-table.md`.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use epochstore_protocol::ServerId;

use crate::hash::{choose_index, hash_words};
use crate::shares::{Level, Shares};

/// What it takes to give a slot to another server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum MoveCost {
    /// Nothing is stored there yet.
    Free,
    /// Fragments are copied, or the leader changes.
    Data,
    /// The group's index is copied. One such slot of a group moves in one run.
    Index,
    /// The slot can move only in a later run.
    Deferred,
    /// The slot cannot move.
    Fixed,
}

/// The replacement of the server in a slot.
#[derive(Clone, Copy)]
struct Replacement {
    group: usize,
    old: ServerId,
    new: ServerId,
}

/// How far a pass searches for a receiver.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Search {
    /// Among the servers below their target that can replace the donor.
    Direct,
    /// Also along chains.
    Chain,
    /// Also among the servers that have reached their target.
    Exhaustive,
}

pub(crate) struct Balancer<'a> {
    shares: Shares<'a>,
    domain_limit: usize,
    /// Per group, the servers that can get one of its slots. Without it, all can.
    candidates: Option<&'a [Vec<ServerId>]>,
    rows: Vec<Vec<ServerId>>,
    /// Parallel to `rows`.
    costs: Vec<Vec<MoveCost>>,
    /// The groups of each server, in pseudo-random order.
    groups: Vec<Vec<usize>>,
    targets: Vec<usize>,
    /// The servers below their target, in pseudo-random order.
    receivers: Vec<ServerId>,
    move_count: usize,
}

impl<'a> Balancer<'a> {
    pub fn new(
        shares: Shares<'a>,
        domain_limit: usize,
        candidates: Option<&'a [Vec<ServerId>]>,
        rows: Vec<Vec<ServerId>>,
        get_cost: impl Fn(usize, ServerId) -> MoveCost,
    ) -> Self {
        let list_costs = |(group, row): (usize, &Vec<_>)| row.iter().map(|&server| get_cost(group, server)).collect();
        let costs = rows.iter().enumerate().map(list_costs).collect();
        let mut groups = vec![Vec::new(); shares.weights.len()];
        for (group, row) in rows.iter().enumerate() {
            row.iter().for_each(|server| groups[server.0 as usize].push(group));
        }
        for (server, groups) in (0..).zip(&mut groups) {
            groups.sort_by_cached_key(|&group| hash_words([server, group as u64]));
        }
        let (targets, receivers) = (Vec::new(), Vec::new());
        Self { shares, domain_limit, candidates, rows, costs, groups, targets, receivers, move_count: 0 }
    }

    /// Returns the rows after filling them, restoring the limit per fault domain, and relieving the servers above
    /// `tolerated_level`. A server that gets a slot has the index of the one that it replaces.
    pub fn balance_rows(mut self, tolerated_level: Level) -> Vec<Vec<ServerId>> {
        let loads = Vec::from_iter(self.groups.iter().map(Vec::len));
        let count_fixed = |(server, groups): (ServerId, &Vec<usize>)| {
            groups.iter().filter(|&&group| self.get_cost(group, server) == MoveCost::Fixed).count()
        };
        let fixed_loads = Vec::from_iter((0..).map(ServerId).zip(&self.groups).map(count_fixed));
        self.targets = self.shares.compute_targets(self.domain_limit, &loads, &fixed_loads);
        self.receivers = self.shares.iter_servers().filter(|&server| self.is_below_target(server)).collect();
        self.receivers.sort_by_key(|server| hash_words([server.0.into()]));
        for group in 0..self.rows.len() {
            self.fill_row(group);
            self.enforce_domain_limit(group);
        }
        self.run_pass(MoveCost::Free, Search::Chain, tolerated_level);
        self.run_pass(MoveCost::Data, Search::Direct, tolerated_level);
        self.run_pass(MoveCost::Index, Search::Direct, tolerated_level);
        // A deferred slot may allow a direct move in a later run.
        if self.costs.iter().flatten().any(|&cost| cost == MoveCost::Deferred) {
            return self.rows;
        }
        self.run_pass(MoveCost::Index, Search::Chain, tolerated_level);
        if self.move_count == 0 {
            self.run_pass(MoveCost::Index, Search::Exhaustive, tolerated_level);
        }
        self.rows
    }

    fn get_load(&self, server: ServerId) -> usize {
        self.groups[server.0 as usize].len()
    }

    fn get_level(&self, server: ServerId) -> Level {
        self.shares.compute_level(server, self.get_load(server))
    }

    /// Returns the level of `server` with one more slot.
    fn get_next_level(&self, server: ServerId) -> Level {
        self.shares.compute_level(server, self.get_load(server) + 1)
    }

    fn is_below_target(&self, server: ServerId) -> bool {
        self.get_load(server) < self.targets[server.0 as usize]
    }

    fn find_slot(&self, group: usize, server: ServerId) -> usize {
        self.rows[group].iter().position(|&other| other == server).expect("`groups` lists the rows of each server")
    }

    fn get_cost(&self, group: usize, server: ServerId) -> MoveCost {
        self.costs[group][self.find_slot(group, server)]
    }

    /// Returns whether `new` can join `group` in the slot of `old`, or in a further one.
    fn can_join(&self, group: usize, old: Option<ServerId>, new: ServerId) -> bool {
        let (row, domains) = (&self.rows[group], self.shares.domains);
        !row.contains(&new)
            && (old.is_some_and(|old| domains.get_domain(old) == domains.get_domain(new))
                || domains.count_in_domain(row, new) < self.domain_limit)
    }

    /// Returns the server that is furthest below its target, among those with room in their fault domain.
    fn choose_additional_server(&self, group: usize) -> Option<ServerId> {
        let choose_from = |servers: &mut dyn Iterator<Item = ServerId>| {
            let servers =
                servers.filter(|&server| self.shares.has_weight(server) && self.can_join(group, None, server));
            servers.min_by_key(|&server| (!self.is_below_target(server), self.get_next_level(server)))
        };
        match self.candidates {
            Some(candidates) => choose_from(&mut candidates[group].iter().copied()),
            None => {
                self.find_receiver(group, None, Level::MAX).or_else(|| choose_from(&mut self.shares.iter_servers()))
            }
        }
    }

    fn fill_row(&mut self, group: usize) {
        while self.rows[group].len() < self.shares.width
            && let Some(server) = self.choose_additional_server(group)
        {
            self.rows[group].push(server);
            self.costs[group].push(MoveCost::Free);
            self.add_group(server, group);
        }
    }

    fn enforce_domain_limit(&mut self, group: usize) {
        loop {
            let row = &self.rows[group];
            let slots = row.iter().copied().zip(self.costs[group].iter().copied()).filter(|&(server, cost)| {
                cost <= MoveCost::Index && self.shares.domains.count_in_domain(row, server) > self.domain_limit
            });
            let get_surplus =
                |server: ServerId| self.get_load(server) as isize - self.targets[server.0 as usize] as isize;
            let excess = slots.min_by_key(|&(server, cost)| {
                (cost != MoveCost::Free, get_surplus(server) <= 0, cost, Reverse(get_surplus(server)))
            });
            let Some((old, _)) = excess else { return };
            let Some(new) = self.choose_additional_server(group) else { return };
            self.replace_server(Replacement { group, old, new });
        }
    }

    /// Takes slots that cost at most `cost_max` from the servers above their target, the highest level first.
    fn run_pass(&mut self, cost_max: MoveCost, search: Search, tolerated_level: Level) {
        let mut donors =
            BinaryHeap::from_iter(self.shares.iter_servers().map(|server| (self.get_level(server), server)));
        // A search that fails would also fail from any server that it has reached.
        let mut is_blocked = vec![false; self.groups.len()];
        while let Some((level, donor)) = donors.pop().filter(|(level, _)| *level > tolerated_level) {
            if self.get_load(donor) <= self.targets[donor.0 as usize] || is_blocked[donor.0 as usize] {
                continue;
            }
            let mut chain = Vec::from_iter(self.find_direct_move(donor, cost_max, level));
            if chain.is_empty() && search != Search::Direct {
                chain = self.find_chain(donor, cost_max, search, &mut is_blocked);
            }
            if !chain.is_empty() {
                chain.into_iter().for_each(|replacement| self.replace_server(replacement));
                donors.push((self.get_level(donor), donor));
            }
        }
    }

    fn iter_movable_groups(&self, server: ServerId, cost_max: MoveCost) -> impl Iterator<Item = usize> {
        self.groups[server.0 as usize].iter().copied().filter(move |&group| self.get_cost(group, server) <= cost_max)
    }

    fn find_direct_move(&self, old: ServerId, cost_max: MoveCost, level: Level) -> Option<Replacement> {
        self.iter_movable_groups(old, cost_max)
            .find_map(|group| Some(Replacement { group, old, new: self.find_receiver(group, Some(old), level)? }))
    }

    /// Returns a server below its target that can join `group`, and stays below `level` with that slot.
    fn find_receiver(&self, group: usize, old: Option<ServerId>, level: Level) -> Option<ServerId> {
        let is_eligible = |&new: &ServerId| {
            self.is_below_target(new) && self.can_join(group, old, new) && self.get_next_level(new) < level
        };
        if let Some(candidates) = self.candidates {
            return candidates[group].iter().copied().filter(is_eligible).min_by_key(|&new| self.get_next_level(new));
        }
        // Each search starts at another receiver, so that all fill at the same rate and get many different peers.
        let (wrapped, leading) = self.receivers.split_at(choose_index([self.move_count as u64], self.receivers.len()));
        leading.iter().chain(wrapped).copied().find(is_eligible)
    }

    /// Returns the replacements that move one slot from `donor` to a server with a lower level, or none.
    ///
    /// A shortest chain changes a group twice only if the second change stays inside a full fault domain, which the
    /// first one does not touch. So the replacements are valid together.
    fn find_chain(
        &self,
        donor: ServerId,
        cost_max: MoveCost,
        search: Search,
        is_blocked: &mut [bool],
    ) -> Vec<Replacement> {
        let (level, mut reached) = (self.get_level(donor), vec![donor]);
        let mut replacements = vec![None::<Replacement>; self.groups.len()];
        let mut unreached =
            Vec::from_iter(self.shares.iter_servers().filter(|&it| it != donor && !is_blocked[it.0 as usize]));
        let (mut queue, mut is_visited, mut receiver) = (VecDeque::from([donor]), vec![false; self.rows.len()], None);
        'search: while let Some(old) = queue.pop_front() {
            for group in self.iter_movable_groups(old, cost_max) {
                let is_repeated = std::mem::replace(&mut is_visited[group], true);
                if is_repeated && self.get_cost(group, old) == MoveCost::Index {
                    continue;
                }
                let domain = self.shares.domains.get_domain(old);
                // The first visit has reached the servers of all fault domains that have room.
                let is_eligible = |new: ServerId| {
                    (!is_repeated || self.shares.domains.get_domain(new) == domain)
                        && self.can_join(group, Some(old), new)
                };
                let servers = match self.candidates {
                    Some(candidates) => Vec::from_iter(candidates[group].iter().copied().filter(|&new| {
                        let index = new.0 as usize;
                        new != donor && !is_blocked[index] && replacements[index].is_none() && is_eligible(new)
                    })),
                    None => unreached.extract_if(.., |new| is_eligible(*new)).collect(),
                };
                for new in servers.into_iter().filter(|&new| self.shares.has_weight(new)) {
                    replacements[new.0 as usize] = Some(Replacement { group, old, new });
                    if self.is_below_target(new) && self.get_next_level(new) < level {
                        receiver = Some(new);
                        break 'search;
                    }
                    reached.push(new);
                    queue.push_back(new);
                }
            }
        }
        if receiver.is_none() && search == Search::Exhaustive {
            let lowest = reached.iter().copied().min_by_key(|&server| self.get_next_level(server));
            receiver = lowest.filter(|&server| self.get_next_level(server) < level);
        }
        let Some(receiver) = receiver else {
            reached.into_iter().for_each(|server| is_blocked[server.0 as usize] = true);
            return Vec::new();
        };
        std::iter::successors(replacements[receiver.0 as usize], |last| replacements[last.old.0 as usize]).collect()
    }

    fn replace_server(&mut self, Replacement { group, old, new }: Replacement) {
        let slot = self.find_slot(group, old);
        self.rows[group][slot] = new;
        if std::mem::replace(&mut self.costs[group][slot], MoveCost::Free) == MoveCost::Index {
            self.costs[group]
                .iter_mut()
                .filter(|cost| **cost == MoveCost::Index)
                .for_each(|cost| *cost = MoveCost::Deferred);
        }
        self.groups[old.0 as usize].retain(|&other| other != group);
        if self.get_load(old) + 1 == self.targets[old.0 as usize] {
            self.receivers.push(old);
        }
        self.add_group(new, group);
    }

    fn add_group(&mut self, server: ServerId, group: usize) {
        self.groups[server.0 as usize].push(group);
        if self.get_load(server) == self.targets[server.0 as usize] {
            self.receivers.retain(|&receiver| receiver != server);
        }
        self.move_count += 1;
    }
}
