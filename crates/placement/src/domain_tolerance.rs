//! Whether a pool has ever survived the loss of a fault domain, and so returns to that as soon as it can.
//!
//! The table records it as a `member_count_max` of at most [`TOLERANT_DOMAIN_LIMIT`], which stays while too few fault
//! domains are left for it. See `journal/stripe-placement-rule.md`.

use epochstore_protocol::{GroupId, MEMBER_COUNT_MAX, PoolMap, ServerId, ServerState};

use crate::domains::FaultDomains;
use crate::preferences::PreferenceTable;
use crate::shares::{Shares, TOLERANT_DOMAIN_LIMIT, list_weights};

pub(crate) fn is_removed(map: &PoolMap, server: ServerId) -> bool {
    matches!(map.servers[server.0 as usize].state, ServerState::Draining | ServerState::Excluded)
}

/// An added server gets no slot before it starts, so no data moves twice.
pub(crate) fn has_joined(map: &PoolMap, server: ServerId) -> bool {
    server.0 < map.parameters.initial_server_count || map.servers[server.0 as usize].has_started()
}

/// Returns whether a server of an extension has yet to start.
pub(crate) fn is_extension_incomplete(map: &PoolMap) -> bool {
    map.iter_servers().any(|(server, _)| !has_joined(map, server) && !is_removed(map, server))
}

fn are_rows_tolerant(map: &PoolMap, preferences: &PreferenceTable, limit: usize) -> bool {
    let mut rows = (0..map.parameters.group_count).map(|group| preferences.get_row(GroupId(group)).members);
    rows.all(|members| preferences.get_domains().count_in_largest_domain(members) <= limit)
}

/// Returns whether the rows of `map` have, or once had, at most [`TOLERANT_DOMAIN_LIMIT`] members per fault domain.
pub(crate) fn has_had_tolerance(map: &PoolMap, preferences: &PreferenceTable) -> bool {
    preferences.get_domain_member_count_max() <= TOLERANT_DOMAIN_LIMIT
        || are_rows_tolerant(map, preferences, TOLERANT_DOMAIN_LIMIT)
        || map.table.is_some() && has_tolerant_prefix(map, preferences.get_domains())
}

/// A table of disk format 6 forgot the tolerance. But servers are only appended, so each earlier pool is a prefix of them.
fn has_tolerant_prefix(map: &PoolMap, domains: &FaultDomains) -> bool {
    let initial_count = map.parameters.initial_server_count as usize;
    let initial_servers = Vec::from_iter(map.iter_servers().take(initial_count).map(|(server, _)| server));
    let initial_size_max = domains.count_in_largest_domain(&initial_servers);
    if initial_size_max * initial_count.min(MEMBER_COUNT_MAX) <= TOLERANT_DOMAIN_LIMIT * initial_count {
        return true;
    }
    let mut domain_weights = vec![0; map.servers.len()];
    let (mut server_count, mut total_weight, mut domain_weight_max) = (0, 0, 0);
    map.iter_servers().filter(|&(server, _)| !is_removed(map, server)).any(|(server, _)| {
        let weight = map.get_weight(server).get_hundredths() as usize;
        let domain_weight = &mut domain_weights[domains.get_domain(server).0 as usize];
        *domain_weight += weight;
        (server_count, total_weight) = (server_count + 1, total_weight + weight);
        domain_weight_max = domain_weight_max.max(*domain_weight);
        server.0 as usize >= initial_count
            && server_count >= MEMBER_COUNT_MAX
            && domain_weight_max * MEMBER_COUNT_MAX <= TOLERANT_DOMAIN_LIMIT * total_weight
    })
}

/// Returns whether the rows of `map` lack a tolerance that they have had, and that its servers allow, with two
/// parities or with `parity_count`.
pub(crate) fn is_tolerance_missing(map: &PoolMap, preferences: &PreferenceTable, parity_count: usize) -> bool {
    let mut has_slot = vec![false; map.servers.len()];
    let members = (0..map.parameters.group_count).flat_map(|group| preferences.get_row(GroupId(group)).members);
    members.for_each(|member| has_slot[member.0 as usize] = true);
    // A drained server that has stopped is `Down` too, but has no slot.
    let is_assigned = |server: ServerId| map.keeps_slots(server) || has_slot[server.0 as usize];
    let weights = list_weights(map, |server| is_assigned(server) && !is_removed(map, server));
    let shares = Shares::new(&weights, preferences.get_domains(), map.parameters.group_count.into(), MEMBER_COUNT_MAX);
    let is_missing = |limit| !are_rows_tolerant(map, preferences, limit) && shares.find_feasible_limit() <= limit;
    is_missing(TOLERANT_DOMAIN_LIMIT) && has_had_tolerance(map, preferences)
        || preferences.get_domain_member_count_max() <= parity_count && is_missing(parity_count)
}

/// Clears the `weights` of the servers without a slot that would end the tolerance, if the others keep it. They get
/// their slots once the rest of their extension has started.
pub(crate) fn defer_surplus_servers(map: &PoolMap, preferences: &PreferenceTable, weights: &mut Vec<u32>) {
    let (domains, group_count) = (preferences.get_domains(), map.parameters.group_count);
    let is_feasible = |weights: &[u32]| {
        Shares::new(weights, domains, group_count.into(), MEMBER_COUNT_MAX).find_feasible_limit()
            <= TOLERANT_DOMAIN_LIMIT
    };
    if is_feasible(weights) {
        return;
    }
    let (mut kept_weights, mut domain_sizes) = (vec![0; weights.len()], vec![0; weights.len()]);
    let members = (0..group_count).flat_map(|group| preferences.get_row(GroupId(group)).members);
    let others = map.iter_servers().map(|(server, _)| (server, TOLERANT_DOMAIN_LIMIT));
    for (server, domain_size_max) in members.map(|&member| (member, usize::MAX)).chain(others) {
        let (index, domain_size) = (server.0 as usize, &mut domain_sizes[domains.get_domain(server).0 as usize]);
        if kept_weights[index] != weights[index] && *domain_size < domain_size_max {
            kept_weights[index] = weights[index];
            *domain_size += 1;
        }
    }
    if is_feasible(&kept_weights) {
        *weights = kept_weights;
    }
}
