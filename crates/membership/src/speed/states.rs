//! Which changes of a server's speed the pool service's leader accepts.

use epochstore_protocol::{PARITY_COUNT_MIN, PoolMap, SERVER_COUNT_MIN, ServerId, ServerState, SlowCause};

use crate::FailureUnits;

/// At most one in this many servers is slow. If more appear to be, the pool is busy.
const SLOW_FRACTION_DIVISOR: usize = 16;
/// In a small pool, up to this many can be slow although they exceed the fraction: one per `SERVER_COUNT_MIN` servers.
const SLOW_COUNT_ALLOWANCE: usize = 2;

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
pub fn is_slow_state_allowed(map: &PoolMap, units: &FailureUnits, server: ServerId, cause: SlowCause) -> bool {
    let slow_servers = map.iter_servers().filter(|(other, entry)| *other == server || entry.state.is_slow());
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::failure_units::tests::build_map;

    #[test]
    fn one_fault_domain_counts_as_one_slow_server() {
        let mut map = build_map(40, 10);
        let units = FailureUnits::new(&map);
        for (server, expected) in [(0, true), (10, true), (20, true), (1, true), (30, true), (11, false), (2, false)] {
            assert_eq!(
                is_slow_state_allowed(&map, &units, ServerId(server), SlowCause::SendRate),
                expected,
                "server={server}"
            );
            if expected {
                map.servers[server as usize].state = ServerState::Slow;
            }
        }
        assert!(is_slow_state_allowed(&map, &units, ServerId(2), SlowCause::AvailableSpace));
    }
}
