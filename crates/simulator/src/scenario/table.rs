//! Changes of the placement table, at any time. The pool service's leader waits for the groups only to spare them a pause.

use epochstore_placement::{create_first_table, plan_table_change};
use epochstore_protocol::{PoolRequest, ServerId, ServerState, Weight, find_parity_count_max};

use super::world::World;

/// This many servers stay assigned, so that four replicas remain however many servers are marked down.
const ASSIGNED_COUNT_MIN: usize = 7;

/// Gives random servers a weight that takes all their slots, or those of others.
pub(super) fn change_weights(world: &World) {
    let weight: Weight = ["0.01", "1", "3", "1000"][world.draw_number(0..4)].parse().expect("the weight is valid");
    let servers = draw_servers(world);
    if world.read_cluster().is_pool_available {
        create_table(world);
        world.get_cluster().call_pool(&PoolRequest::SetWeight(servers, weight)).expect("the servers exist");
    }
}

/// Gives the map a table that keeps its layouts, unless it has one.
pub(super) fn create_table(world: &World) {
    let map = world.read_cluster().placement.get_map().clone();
    if map.table.is_none() {
        let change = create_first_table(&map);
        world.get_cluster().update_pool(|pool, _| pool.change_table(change)).expect("the map is current");
    }
}

/// Drains random servers at once, and reintegrates them later, which is also how an extension gives servers their slots.
pub(super) async fn drain_servers(world: &World) {
    let mut servers = draw_servers(world);
    servers.truncate(world.read_cluster().servers.len().saturating_sub(ASSIGNED_COUNT_MIN) / 2);
    let _ = world.get_cluster().call_pool(&PoolRequest::Drain(servers.clone()));
    world.sleep_for(world.draw_duration(0..8000)).await;
    let _ = world.get_cluster().call_pool(&PoolRequest::Reintegrate(servers));
    world.count_event("fault: drain of several servers");
}

/// Commits the next change, if there is one. Some groups count as not ready, as after a failover of the pool service.
pub(super) fn advance_table(world: &World) {
    let (map, groups) = (world.read_cluster().placement.get_map().clone(), world.read_cluster().list_groups());
    let ready_groups = Vec::from_iter(groups.iter().copied().filter(|_| world.draw_bool(0.8)));
    let assigned_map =
        world.get_cluster().update_pool(|pool, _| pool.build_assigned_map()).expect("the pool is formatted");
    let is_assigned = |server: ServerId| assigned_map.servers[server.0 as usize].state == ServerState::Up;
    let parity_count = find_parity_count_max(world.read_cluster().get_pool().get_catalog().containers.values());
    let change = plan_table_change(&map, parity_count, is_assigned, |group| ready_groups.contains(&group));
    let Some(change) = change.filter(|_| world.read_cluster().is_pool_available) else { return };
    let before = world.read_cluster().placement.clone();
    world.get_cluster().update_pool(|pool, _| pool.change_table(change)).expect("the map is current");
    let after = world.read_cluster().placement.clone();
    for (old, new) in groups.into_iter().map(|group| (before.get_layout(group), after.get_layout(group))) {
        if new.get_regular_members().iter().any(|member| !old.get_regular_members().contains(member)) {
            world.count_event("table: member replaced");
        }
        if new.replicas.iter().any(|replica| !old.replicas.contains(replica)) {
            world.count_event("table: index replica replaced");
        } else if new.get_leader() != old.get_leader() {
            world.count_event("table: leader replaced");
        }
    }
}

fn draw_servers(world: &World) -> Vec<ServerId> {
    let servers = world.read_cluster().list_servers();
    servers.into_iter().filter(|_| world.draw_bool(0.3)).collect()
}
