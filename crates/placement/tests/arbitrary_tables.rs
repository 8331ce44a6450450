//! The planner on arbitrary pools, weights and states. A panic in it would end each leader of the pool service in turn.

mod common;

use std::collections::BTreeSet;
use std::sync::Arc;

use common::{compute_regular_layouts, create_map};
use epochstore_placement::{Placement, create_first_table, plan_table_change};
use epochstore_protocol::{GroupId, Incarnation, PoolMap, ServerEntry, ServerId, ServerState, mix_bits};

const WEIGHTS: [&str; 8] = ["0.01", "0.5", "0.99", "1", "1", "2", "7.3", "1000"];
const CHANGE_COUNT_MAX: usize = 100;

fn is_assigned(map: &PoolMap, server: ServerId) -> bool {
    !matches!(map.servers[server.0 as usize].state, ServerState::Draining | ServerState::Excluded)
}

/// Applies one event after which at least five servers are assigned, and three are up.
fn change_map(map: &mut PoolMap, domain_count: usize, draw_number: &mut impl FnMut(usize) -> usize) {
    use ServerState::{Down, Draining, Excluded, Returning, Up};
    let (mut changed_map, event) = (map.clone(), draw_number(8));
    let servers = Vec::from_iter((0..=draw_number(5)).map(|_| ServerId(draw_number(map.servers.len()) as u32)));
    if event < 3 && map.table.is_none() {
        changed_map.change_table(&create_first_table(map)).unwrap();
    }
    if event == 0 {
        for _ in &servers {
            let fault_domain = if domain_count == 0 { String::new() } else { format!("rack-{}", draw_number(12)) };
            let (state, incarnation) = [(Up, Incarnation(1)), (Down, Incarnation(0))][draw_number(4) / 3];
            changed_map.servers.push(ServerEntry { fault_domain, state, incarnation, ..map.servers[0].clone() });
        }
    } else if event < 3 {
        changed_map.set_weight(&servers, WEIGHTS[draw_number(WEIGHTS.len())].parse().unwrap()).unwrap();
    } else {
        let state = [Up, Up, Down, Down, Returning, Draining, Excluded][draw_number(7)];
        for server in servers {
            let entry = &mut changed_map.servers[server.0 as usize];
            (entry.state, entry.incarnation) = (state, Incarnation(1));
        }
    }
    let servers =
        changed_map.iter_servers().filter(|&(id, entry)| entry.has_started() && is_assigned(&changed_map, id));
    if servers.count() >= 5 && changed_map.servers.iter().filter(|entry| entry.state.is_up()).count() >= 3 {
        *map = PoolMap { version: changed_map.get_next_version(), ..changed_map };
    }
}

fn tolerates_domain_failure(map: &Arc<PoolMap>) -> bool {
    let placement = Placement::new(map.clone());
    (0..map.parameters.group_count).all(|group| placement.count_members_per_domain(GroupId(group)) <= 2)
}

/// Returns whether `members` are at least five, and are two of each fault domain, or all of its servers that are up.
fn is_widest_tolerant_group(map: &PoolMap, members: &[ServerId]) -> bool {
    let up_servers = Vec::from_iter(map.iter_servers().filter(|(_, entry)| entry.state.is_up()));
    members.len() >= 5
        && up_servers.iter().all(|(server, entry)| {
            let domain = &entry.fault_domain;
            let peers =
                up_servers.iter().filter(|(id, it)| id == server || !domain.is_empty() && it.fault_domain == *domain);
            peers.clone().filter(|(id, _)| members.contains(id)).count() == peers.count().min(2)
        })
}

/// Returns whether the table needed a change. Group G is ready if bit G % 64 of `ready_mask` is set.
fn apply_next_change(map: &mut Arc<PoolMap>, ready_mask: u64, parity_count: usize, label: &str) -> bool {
    let is_ready = |group: GroupId| ready_mask >> (group.0 % 64) & 1 == 1;
    let Some(change) = plan_table_change(map, parity_count, |server| is_assigned(map, server), is_ready) else {
        return false;
    };
    let old_layouts = compute_regular_layouts(map);
    let had_tolerance = tolerates_domain_failure(map);
    Arc::make_mut(map).change_table(&change).unwrap();
    let has_unstarted_server = map.servers.iter().any(|entry| !entry.has_started());
    let has_down_server = map.iter_servers().any(|(server, entry)| is_assigned(map, server) && !entry.state.is_up());
    // A row that reaches its full width takes any spare for its down members, as in every pool with too few domains up.
    let may_need_spares = has_down_server && has_unstarted_server;
    assert!(
        !had_tolerance || may_need_spares || tolerates_domain_failure(map),
        "{label}: a domain's loss is not survived"
    );
    for (group, (old, new)) in (0..).map(GroupId).zip(old_layouts.iter().zip(compute_regular_layouts(map))) {
        let added_count = new.replicas.iter().filter(|replica| !old.replicas.contains(replica)).count();
        // A group stays narrow rather than use a server that an incomplete extension would make the third of its domain.
        let is_valid = BTreeSet::from_iter(&new.members).len() == new.members.len()
            && (new.members.len() >= old.members.len()
                || has_unstarted_server && is_widest_tolerant_group(map, &new.members))
            && new.replicas.len() == old.replicas.len()
            && new.replicas.iter().all(|replica| new.members.contains(replica));
        // Returning servers lead only if all replicas are returning.
        let may_lead =
            |it: &ServerId| old.replicas.contains(it) && !map.servers[it.0 as usize].state.avoids_leadership();
        let has_indexed_leader = old.replicas.contains(&new.replicas[0]) || !new.replicas.iter().any(may_lead);
        assert!(has_indexed_leader, "{label} group={group}: {old:?} became {new:?}");
        assert!(is_valid, "{label} group={group}: {old:?} became {new:?}");
        assert!(added_count <= usize::from(is_ready(group)), "{label} group={group} added_count={added_count}");
    }
    true
}

/// `EPOCHSTORE_HISTORY_FACTOR` multiplies the count of seeds.
fn check_histories(parity_count: usize) {
    let factor: u64 = std::env::var("EPOCHSTORE_HISTORY_FACTOR").map_or(1, |text| text.parse().unwrap());
    for seed in 0..100 * factor {
        let mut numbers = (seed << 32..).map(mix_bits);
        let mut draw_number = |bound: usize| numbers.next().unwrap() as usize % bound;
        let (initial_count, domain_count) = (5 + draw_number(40), draw_number(14));
        let mut map = create_map(initial_count, initial_count + draw_number(2) * draw_number(20), domain_count);
        map.parameters.group_count = [1, 2, 7, 12, 64, map.parameters.group_count][draw_number(6)];
        let mut map = Arc::new(map);
        for event in 0..20 {
            let label = format!("seed={seed} event={event}");
            change_map(Arc::make_mut(&mut map), domain_count, &mut draw_number);
            apply_next_change(&mut map, draw_number(usize::MAX) as u64, parity_count, &label);
            if draw_number(2) == 0 {
                let has_converged =
                    (0..CHANGE_COUNT_MAX).any(|_| !apply_next_change(&mut map, u64::MAX, parity_count, &label));
                assert!(has_converged, "{label}: the table still changes after {CHANGE_COUNT_MAX} changes");
            }
            Placement::new(map.clone()).compute_balance();
        }
    }
}

#[test]
fn arbitrary_histories_converge() {
    check_histories(3);
}

#[test]
fn a_change_beside_down_servers_replaces_one_replica() {
    check_histories(2);
}
