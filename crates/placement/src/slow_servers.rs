//! The index replicas of a group with slow servers. See `journal/slow-members.md`.

use epochstore_protocol::{INDEX_REPLICA_COUNT, PoolMap, ServerId, ServerState};

fn get_state(map: &PoolMap, server: ServerId) -> ServerState {
    map.servers[server.0 as usize].state
}

/// Returns the index replicas among `ranked`, the members in order of preference. A slow server is one only if the
/// group would otherwise have too few. A slow or returning server leads only if all are.
pub(crate) fn choose_replicas(map: &PoolMap, mut ranked: Vec<ServerId>) -> Vec<ServerId> {
    ranked.sort_by_key(|&server| get_state(map, server) == ServerState::Slow);
    ranked.truncate(INDEX_REPLICA_COUNT);
    ranked.sort_by_key(|&server| get_state(map, server).avoids_leadership());
    ranked
}
