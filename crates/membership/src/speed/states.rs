//! Which changes of a server's speed the pool service's leader accepts.

use std::collections::BTreeSet;

use epochstore_protocol::{
    INDEX_REPLICA_COUNT, PARITY_COUNT_MIN, PoolMap, SERVER_COUNT_MIN, ServerId, ServerState, SlowCause,
};

use crate::FailureUnits;

/// At most one in this many servers is slow. If more appear to be, the pool is busy.
const SLOW_FRACTION_DIVISOR: usize = 16;
/// In a small pool, up to this many can be slow although they exceed the fraction: one per `SERVER_COUNT_MIN` servers.
const SLOW_COUNT_ALLOWANCE: usize = 2;

/// A late server becomes slow only while at most one in this many failure units is then down or late.
const AVOIDED_UNIT_FRACTION_DIVISOR: usize = 4;
/// In a small pool, up to this many can be although they exceed the fraction: one per three units, and as many as may fail.
const AVOIDED_UNIT_ALLOWANCE: usize = 3;

/// Lasting lateness is no effect of a burst of load. It makes servers slow in up to one in this many failure units.
const LASTING_UNIT_FRACTION_DIVISOR: usize = 2;

/// Returns the next state of a server that is up, or `None` if `state` agrees with `is_slow`.
pub fn choose_next_state(state: ServerState, is_slow: bool) -> Option<ServerState> {
    match (state, is_slow) {
        (ServerState::Slow, true) => None,
        (_, true) => Some(ServerState::Slow),
        (ServerState::Slow, false) => Some(ServerState::SlowBackup),
        (ServerState::SlowBackup, false) => Some(ServerState::Recovered),
        (ServerState::Returning, false) => Some(ServerState::Up),
        (_, false) => None,
    }
}

/// Returns whether `server` may be slow for `cause`. The failure unit with the most slow servers counts as one server.
pub(super) fn is_slow_state_allowed(
    map: &PoolMap,
    units: &FailureUnits,
    server: ServerId,
    cause: SlowCause,
    is_counted: impl Fn(ServerId) -> bool,
) -> bool {
    let slow_servers =
        map.iter_servers().filter(|&(other, entry)| other == server || entry.state.is_slow() && is_counted(other));
    let mut slow_units = Vec::from_iter(slow_servers.map(|(other, _)| units.get_unit(other)));
    slow_units.sort_unstable();
    let unit_size_max = slow_units.chunk_by(|left, right| left == right).map(<[_]>::len).max().unwrap_or(0);
    let up_count = map.servers.iter().filter(|entry| entry.state.is_up()).count();
    let count_max = (up_count / SERVER_COUNT_MIN).min(SLOW_COUNT_ALLOWANCE).max(up_count / SLOW_FRACTION_DIVISOR);
    let count_max = match cause {
        // Load cannot cause a lack of space, and a full member stops all writes.
        SlowCause::AvailableSpace => usize::MAX,
        // TCP carries almost nothing over a lossy link, so any pool avoids as many such servers as may fail.
        SlowCause::PacketLoss => count_max.max(PARITY_COUNT_MIN),
        _ => count_max,
    };
    map.is_slow(server) || slow_units.len() - unit_size_max < count_max
}

fn count_member_units(map: &PoolMap, units: &FailureUnits) -> usize {
    let servers = map.iter_servers().filter(|(_, entry)| entry.has_started() && entry.state != ServerState::Excluded);
    units.count_units(servers.map(|(server, _)| server))
}

pub(super) fn count_avoided_units_max(map: &PoolMap, units: &FailureUnits) -> usize {
    let unit_count = count_member_units(map, units);
    (unit_count / 3).clamp(PARITY_COUNT_MIN, AVOIDED_UNIT_ALLOWANCE).max(unit_count / AVOIDED_UNIT_FRACTION_DIVISOR)
}

/// Returns the new states of those `late_servers` that the leader avoids, within the budget of failure units.
///
/// A late server becomes `Slow`, so that its fragments count. It becomes `Down` only if it would remain an index replica for
/// lack of others, and no stripe gets more down holders than parities. An excluded server counts as down until it is among
/// `unused_servers`. The servers whose lateness `is_lasting` have a larger budget, in which down units do not count.
pub(super) fn choose_late_states(
    map: &PoolMap,
    units: &FailureUnits,
    late_servers: &[ServerId],
    unused_servers: &BTreeSet<ServerId>,
    is_lasting: impl Fn(ServerId) -> bool,
) -> Vec<(ServerId, ServerState)> {
    let down_servers = map.iter_servers().filter(|(server, entry)| match entry.state {
        ServerState::Excluded => entry.has_started() && !unused_servers.contains(server),
        state => entry.has_started() && state == ServerState::Down,
    });
    let down_servers = Vec::from_iter(down_servers.map(|(server, _)| server));
    let is_slow = |server: &ServerId| map.servers[server.0 as usize].state == ServerState::Slow;
    let avoided_servers = late_servers.iter().filter(|server| is_slow(server)).chain(&down_servers);
    let mut avoided_units = BTreeSet::from_iter(avoided_servers.map(|&server| units.get_unit(server)));
    let mut late_units =
        BTreeSet::from_iter(late_servers.iter().filter(|server| is_slow(server)).map(|&server| units.get_unit(server)));
    let lasting_count_max = count_member_units(map, units) / LASTING_UNIT_FRACTION_DIVISOR;
    let (avoided_count_max, mut down_count) = (count_avoided_units_max(map, units), down_servers.len());
    let mut replica_count =
        map.iter_servers().filter(|(server, entry)| entry.state.is_up() && !is_slow(server)).count();
    let choose_state = |&server: &ServerId| {
        let unit = units.get_unit(server);
        let other_replica_count = replica_count - usize::from(!is_slow(&server));
        let state = if other_replica_count < INDEX_REPLICA_COUNT && down_count < PARITY_COUNT_MIN {
            down_count += 1;
            ServerState::Down
        } else {
            let is_allowed = avoided_units.contains(&unit)
                || avoided_units.len() < avoided_count_max
                || is_lasting(server)
                    && late_units.len() < lasting_count_max
                    && other_replica_count >= INDEX_REPLICA_COUNT;
            (is_allowed && !is_slow(&server) && !map.is_in_maintenance(server)).then_some(ServerState::Slow)?
        };
        replica_count = other_replica_count;
        avoided_units.insert(unit);
        late_units.insert(unit);
        Some((server, state))
    };
    late_servers.iter().filter_map(choose_state).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::failure_units::tests::build_map;

    /// Returns the servers that become down, and those that become slow.
    fn choose_states(map: &PoolMap, late_servers: &[u32], unused_servers: &[u32]) -> [Vec<u32>; 2] {
        let late_servers = Vec::from_iter(late_servers.iter().copied().map(ServerId));
        let unused_servers = unused_servers.iter().copied().map(ServerId).collect();
        let states = choose_late_states(map, &FailureUnits::new(map), &late_servers, &unused_servers, |_| false);
        [ServerState::Down, ServerState::Slow]
            .map(|expected| states.iter().filter(|(_, state)| *state == expected).map(|(server, _)| server.0).collect())
    }

    #[test]
    fn budget_counts_the_units_that_are_down_or_still_late() {
        let mut map = build_map(32, 16);
        let states = [ServerState::Down, ServerState::Slow, ServerState::Slow];
        map.servers.iter_mut().zip(states).for_each(|(entry, state)| entry.state = state);
        assert_eq!(choose_states(&map, &[1, 4, 5, 6, 16, 20], &[]), [vec![], vec![4, 5, 16, 20]]);
    }

    #[test]
    fn late_server_is_down_only_if_it_would_remain_an_index_replica() {
        assert_eq!(choose_states(&build_map(8, 8), &[0, 1, 2], &[]), [vec![], vec![0, 1]]);
        let mut map = build_map(5, 5);
        assert_eq!(choose_states(&map, &[0, 1], &[]), [vec![1], vec![0]]);
        (map.servers[0].state, map.servers[1].state) = (ServerState::Slow, ServerState::Down);
        assert_eq!(choose_states(&map, &[0], &[]), [vec![0], vec![]]);
    }

    #[test]
    fn excluded_server_counts_as_down_until_it_is_unused() {
        let mut map = build_map(6, 6);
        (map.servers[0].state, map.servers[1].state) = (ServerState::Excluded, ServerState::Down);
        assert_eq!(choose_states(&map, &[2], &[]), [vec![], vec![]]);
        assert_eq!(choose_states(&map, &[2], &[0]), [vec![2], vec![]]);
    }

    #[test]
    fn one_fault_domain_counts_as_one_slow_server() {
        let mut map = build_map(40, 10);
        let units = FailureUnits::new(&map);
        for (server, expected) in [(0, true), (10, true), (20, true), (1, true), (30, true), (11, false), (2, false)] {
            assert_eq!(
                is_slow_state_allowed(&map, &units, ServerId(server), SlowCause::SendRate, |_| true),
                expected,
                "server={server}"
            );
            if expected {
                map.servers[server as usize].state = ServerState::Slow;
            }
        }
        assert!(is_slow_state_allowed(&map, &units, ServerId(2), SlowCause::AvailableSpace, |_| true));
    }
}
