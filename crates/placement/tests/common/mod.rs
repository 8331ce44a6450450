//! Pool maps for the placement tests.

use std::sync::Arc;

use epochstore_placement::{GroupLayout, Placement, choose_group_count};
use epochstore_protocol::{
    GroupId, Incarnation, MapVersion, PoolId, PoolMap, PoolParameters, ServerEntry, ServerState,
};

/// Returns a map in which server `i` is in fault domain `i % domain_count`, or in its own if `domain_count` is 0.
pub fn create_map(initial_server_count: usize, server_count: usize, domain_count: usize) -> PoolMap {
    let create_entry = |index: usize| ServerEntry {
        address: format!("server-{index}"),
        fault_domain: index.checked_rem(domain_count).map_or(String::new(), |domain| format!("rack-{domain}")),
        state: ServerState::Up,
        incarnation: Incarnation(1),
        changed_version: MapVersion(1),
    };
    let parameters = PoolParameters {
        pool: PoolId(1),
        group_count: choose_group_count(initial_server_count),
        initial_server_count: initial_server_count as u32,
    };
    PoolMap { parameters, version: MapVersion(1), servers: (0..server_count).map(create_entry).collect(), table: None }
}

/// Returns the layouts of all groups.
pub fn compute_layouts(map: &PoolMap) -> Vec<GroupLayout> {
    let placement = Placement::new(Arc::new(map.clone()));
    (0..map.parameters.group_count).map(|group| placement.get_layout(GroupId(group)).clone()).collect()
}

/// Returns the layouts of all groups without their substitutes.
#[allow(dead_code, reason = "not every test program uses it")]
pub fn compute_regular_layouts(map: &PoolMap) -> Vec<GroupLayout> {
    let layouts = compute_layouts(map).into_iter();
    layouts.map(|layout| GroupLayout::new(layout.get_regular_members().to_vec(), layout.replicas)).collect()
}
