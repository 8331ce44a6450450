//! How many slots each server should have, given the weights and the limit per fault domain.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use epochstore_protocol::{PARITY_COUNT_MAX, PARITY_COUNT_MIN, PoolMap, ServerId};

use crate::domains::FaultDomains;
use crate::hash::hash_words;

/// A server may have this percentage of its share before spares move or a limit per fault domain rises.
const TOLERATED_PERCENTAGE: u64 = 105;
/// The failure of a fault domain with at most this many members of each group leaves all data readable.
pub(crate) const TOLERANT_DOMAIN_LIMIT: usize = PARITY_COUNT_MIN;

/// Slots per weight, as a fixed-point number that keeps all such ratios apart.
pub(crate) type Level = u64;

/// The slots of one role in all groups, and the servers that divide them.
#[derive(Clone, Copy)]
pub(crate) struct Shares<'a> {
    /// By server. Zero for one that gets no slot.
    pub weights: &'a [u32],
    pub domains: &'a FaultDomains,
    pub group_count: usize,
    /// The slots of one group.
    pub width: usize,
}

impl<'a> Shares<'a> {
    pub fn new(weights: &'a [u32], domains: &'a FaultDomains, group_count: usize, width_max: usize) -> Self {
        let width = weights.iter().filter(|&&weight| weight > 0).count().min(width_max);
        Self { weights, domains, group_count, width }
    }

    pub fn iter_servers(self) -> impl Iterator<Item = ServerId> + Clone {
        (0..).map(ServerId).zip(self.weights).filter(|(_, weight)| **weight > 0).map(|(server, _)| server)
    }

    pub fn has_weight(self, server: ServerId) -> bool {
        self.weights[server.0 as usize] > 0
    }

    pub fn count_loads(self, rows: &[impl AsRef<[ServerId]>]) -> Vec<usize> {
        let mut loads = vec![0; self.weights.len()];
        rows.iter().flat_map(AsRef::as_ref).for_each(|server| loads[server.0 as usize] += 1);
        loads
    }

    pub fn compute_level(self, server: ServerId, load: usize) -> Level {
        ((load as u64) << 40).checked_div(self.weights[server.0 as usize].into()).unwrap_or(Level::MAX)
    }

    /// Returns the loads with the lowest highest level, of which those closest to `loads`. None is below `fixed_loads`.
    pub fn compute_targets(self, domain_limit: usize, loads: &[usize], fixed_loads: &[usize]) -> Vec<usize> {
        let (mut targets, mut domain_loads) = (fixed_loads.to_vec(), vec![0; loads.len()]);
        let get_domain_index = |server| self.domains.get_domain(server).0 as usize;
        self.iter_servers().for_each(|server| domain_loads[get_domain_index(server)] += targets[server.0 as usize]);
        let create_entry = |server: ServerId, target: usize| {
            let is_move = target > loads[server.0 as usize];
            Reverse((self.compute_level(server, target), is_move, hash_words([server.0.into()]), server))
        };
        let mut next_slots = BinaryHeap::from_iter(
            self.iter_servers().map(|server| create_entry(server, targets[server.0 as usize] + 1)),
        );
        let mut slot_count: usize = targets.iter().sum();
        while slot_count < self.group_count * self.width
            && let Some(Reverse((.., server))) = next_slots.pop()
        {
            let (target, domain_load) = (&mut targets[server.0 as usize], &mut domain_loads[get_domain_index(server)]);
            if *target < self.group_count && *domain_load < domain_limit * self.group_count {
                (*target, *domain_load, slot_count) = (*target + 1, *domain_load + 1, slot_count + 1);
                next_slots.push(create_entry(server, *target + 1));
            }
        }
        targets
    }

    /// Returns the highest level that counts as balanced: 1.05 times the mean, or the lowest that whole slots allow.
    pub fn compute_tolerated_level(self) -> Level {
        let total_weight: u128 = self.weights.iter().map(|&weight| u128::from(weight)).sum();
        let scaled_slots = ((self.group_count * self.width) as u128 * u128::from(TOLERATED_PERCENTAGE)) << 40;
        ((scaled_slots / (100 * total_weight).max(1)) as Level).max(self.compute_best_level(self.width))
    }

    /// Returns the limit per fault domain that follows `current_limit`. It rises only as far as the tolerated level needs,
    /// and falls only as far as costs no balance. A limit that survives a domain's failure is kept at any imbalance.
    pub fn choose_domain_limit(self, current_limit: usize) -> usize {
        let (domains, feasible_limit) = (self.list_domain_totals(), self.find_feasible_limit());
        let total_weight = domains.iter().map(|(_, weight)| weight).sum::<usize>().max(1);
        let shares = domains.iter().map(|&(size, weight)| (weight * self.width).div_ceil(total_weight).min(size));
        let proportional_limit = shares.fold(feasible_limit, usize::max);
        let tolerated_level = self.compute_tolerated_level();
        let is_balanced = |limit: &usize| self.compute_best_level(*limit) <= tolerated_level;
        let balanced_limit = (feasible_limit..self.width).find(is_balanced).unwrap_or(self.width);
        let limit = current_limit.min(proportional_limit).max(balanced_limit);
        if current_limit.max(feasible_limit) <= TOLERANT_DOMAIN_LIMIT {
            limit.min(TOLERANT_DOMAIN_LIMIT)
        } else {
            limit
        }
    }

    /// Like [`Self::choose_domain_limit`], but also keeps a limit that survives a domain's failure with `parity_count`.
    pub fn choose_member_limit(self, current_limit: usize, parity_count: usize) -> usize {
        let limit = self.choose_domain_limit(current_limit);
        if current_limit.max(self.find_feasible_limit()) <= parity_count { limit.min(parity_count) } else { limit }
    }

    /// Returns the lowest limit per fault domain under which a group can have all its slots.
    pub fn find_feasible_limit(self) -> usize {
        let domains = self.list_domain_totals();
        let is_feasible = |limit: &usize| domains.iter().map(|(size, _)| size.min(limit)).sum::<usize>() >= self.width;
        (1..self.width).find(is_feasible).unwrap_or(self.width)
    }

    /// Returns the server count and the weight of each fault domain.
    fn list_domain_totals(self) -> Vec<(usize, usize)> {
        let mut domains = vec![(0, 0); self.weights.len()];
        for server in self.iter_servers() {
            let (size, weight) = &mut domains[self.domains.get_domain(server).0 as usize];
            (*size, *weight) = (*size + 1, *weight + self.weights[server.0 as usize] as usize);
        }
        domains
    }

    fn compute_best_level(self, domain_limit: usize) -> Level {
        let zeros = vec![0; self.weights.len()];
        self.compute_highest_level(&self.compute_targets(domain_limit, &zeros, &zeros))
    }

    pub fn compute_highest_level(self, loads: &[usize]) -> Level {
        self.iter_servers().map(|server| self.compute_level(server, loads[server.0 as usize])).max().unwrap_or(0)
    }
}

/// How evenly the groups load the servers that are up.
#[derive(Clone, Debug, PartialEq)]
pub struct Balance {
    /// By server, the count of the groups of which it is a regular member.
    pub group_counts: Vec<usize>,
    /// The server with the most groups for its weight.
    pub busiest_server: Option<ServerId>,
    /// Its count of groups, divided by its share of them.
    pub imbalance: f64,
    /// Whether `imbalance` exceeds 1.05 times the lowest value that the counts of groups and servers allow.
    pub is_excessive: bool,
    /// Whether the groups survive the failure of a fault domain, and could be balanced only by giving that up.
    pub is_caused_by_domains: bool,
    /// The servers whose count of groups causes `is_excessive`.
    pub overloaded_servers: Vec<ServerId>,
}

impl Balance {
    pub(crate) fn new(map: &PoolMap, domains: &FaultDomains, rows: &[Vec<ServerId>]) -> Self {
        let weights = list_weights(map, |server| map.keeps_slots(server));
        let shares = Shares::new(&weights, domains, rows.len(), rows.first().map_or(0, |row| row.len()));
        let group_counts = shares.count_loads(rows);
        let get_level = |server: &ServerId| shares.compute_level(*server, group_counts[server.0 as usize]);
        let busiest_server = shares.iter_servers().max_by_key(|server| (get_level(server), Reverse(*server)));
        let slots_per_weight = (rows.len() * shares.width) as f64 / weights.iter().copied().map(f64::from).sum::<f64>();
        let imbalance = busiest_server.filter(|_| slots_per_weight > 0.0).map_or(1.0, |server| {
            group_counts[server.0 as usize] as f64 / f64::from(weights[server.0 as usize]) / slots_per_weight
        });
        let tolerated_level = shares.compute_best_level(shares.width) / 100 * TOLERATED_PERCENTAGE;
        let overloaded_servers = Vec::from_iter(shares.iter_servers().filter(|it| get_level(it) > tolerated_level));
        let is_excessive = !overloaded_servers.is_empty();
        let limit = rows.iter().map(|row| domains.count_in_largest_domain(row)).fold(TOLERANT_DOMAIN_LIMIT, usize::max);
        let is_caused_by_domains =
            limit <= PARITY_COUNT_MAX && shares.compute_best_level(limit) > shares.compute_tolerated_level();
        Self { group_counts, busiest_server, imbalance, is_excessive, is_caused_by_domains, overloaded_servers }
    }
}

/// Returns the weight of each server in hundredths, or zero unless it satisfies `is_included`.
pub(crate) fn list_weights(map: &PoolMap, is_included: impl Fn(ServerId) -> bool) -> Vec<u32> {
    let get_weight = |server| if is_included(server) { map.get_weight(server).get_hundredths() } else { 0 };
    map.iter_servers().map(|(server, _)| get_weight(server)).collect()
}
