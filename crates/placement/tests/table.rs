//! The placement table: its first version, its balance over seeded histories, and its encoding.

mod common;

use std::collections::BTreeSet;
use std::sync::Arc;

use common::{compute_regular_layouts, create_map};
use epochstore_placement::{GroupLayout, Placement, create_first_table, plan_table_change};
use epochstore_protocol::{
    GroupId, MapVersion, PoolMap, ServerEntry, ServerId, ServerState, TableChange, Weight, decode, encode, mix_bits,
};

/// A pool map under the changes of an administrator and of the pool service.
struct Pool {
    map: Arc<PoolMap>,
    /// A map that has received only deltas.
    client_map: PoolMap,
    change_count_max: usize,
}

fn subtract_servers(left: &[ServerId], right: &[ServerId]) -> Vec<ServerId> {
    left.iter().copied().filter(|server| !right.contains(server)).collect()
}

fn count_moves(before: &[GroupLayout], after: &[GroupLayout]) -> usize {
    before.iter().zip(after).map(|(old, new)| subtract_servers(&new.members, &old.members).len()).sum()
}

impl Pool {
    fn new(server_count: usize, domain_count: usize) -> Self {
        let map = create_map(server_count, server_count, domain_count);
        Self { client_map: map.clone(), map: Arc::new(map), change_count_max: 0 }
    }

    fn get_placement(&self) -> Placement {
        Placement::new(self.map.clone())
    }

    fn edit_map(&mut self) -> &mut PoolMap {
        let map = Arc::make_mut(&mut self.map);
        if map.table.is_none() {
            map.change_table(&create_first_table(map)).unwrap();
        }
        map
    }

    fn set_state(&mut self, servers: &[ServerId], state: ServerState) {
        let map = Arc::make_mut(&mut self.map);
        map.version = map.get_next_version();
        for server in servers {
            let entry = &mut map.servers[server.0 as usize];
            (entry.state, entry.changed_version) = (state, map.version);
        }
    }

    fn add_servers(&mut self, count: usize, fault_domain: &str, weight: &str) -> Vec<ServerId> {
        let map = self.edit_map();
        let servers = Vec::from_iter((map.servers.len()..).take(count).map(|index| ServerId(index as u32)));
        let entry = ServerEntry { fault_domain: fault_domain.into(), ..map.servers[0].clone() };
        map.servers.extend(vec![entry; count]);
        map.set_weight(&servers, weight.parse().unwrap()).unwrap();
        self.set_state(&servers, ServerState::Up);
        servers
    }

    fn list_servers(&self, is_listed: impl Fn(&ServerEntry) -> bool) -> Vec<ServerId> {
        self.map.iter_servers().filter(|(_, entry)| is_listed(entry)).map(|(server, _)| server).collect()
    }

    fn list_domain(&self, server: ServerId) -> Vec<ServerId> {
        match self.map.servers[server.0 as usize].fault_domain.as_str() {
            "" => vec![server],
            name => self.list_servers(|entry| entry.fault_domain == name && entry.state.is_up()),
        }
    }

    fn plan_change(&self, is_ready: impl Fn(GroupId) -> bool) -> Option<TableChange> {
        let is_assigned =
            |server: ServerId| matches!(self.map.servers[server.0 as usize].state, ServerState::Up | ServerState::Down);
        plan_table_change(&self.map, 2, is_assigned, is_ready)
    }

    /// Applies changes until none is needed, and checks what each does to the index replicas.
    fn balance_table(&mut self) {
        let has_down_server = !self.list_servers(|entry| entry.state == ServerState::Down).is_empty();
        let mut before = compute_regular_layouts(&self.map);
        for change_count in 0.. {
            let change = self.plan_change(|_| true);
            self.change_count_max = self.change_count_max.max(change_count);
            let Some(change) = change else { break };
            assert!(change_count < 30, "the changes do not end");
            Arc::make_mut(&mut self.map).change_table(&change).unwrap();
            let after = compute_regular_layouts(&self.map);
            for (old, new) in before.iter().zip(&after) {
                assert_eq!(BTreeSet::from_iter(&new.members).len(), old.members.len());
                // A backup that has the slot of a down replica can change in addition.
                assert!(subtract_servers(&new.replicas, &old.replicas).len() <= 1 + usize::from(has_down_server));
                assert!(has_down_server || old.replicas.contains(&new.replicas[0]));
            }
            before = after;
        }
        let delta = decode(&encode(&self.map.compute_delta(self.client_map.version))).unwrap();
        self.client_map = self.client_map.apply_delta(&delta).unwrap().unwrap_or(self.client_map.clone());
        assert!(self.client_map == *self.map);
    }

    /// Returns the highest load over its share, among the servers that have more than one slot above that share.
    fn compute_excess(&self, get_servers: fn(&GroupLayout) -> &[ServerId]) -> f64 {
        let (layouts, servers) = (compute_regular_layouts(&self.map), self.list_servers(|entry| entry.state.is_up()));
        let mut loads = vec![0.0; self.map.servers.len()];
        layouts.iter().flat_map(get_servers).for_each(|server| loads[server.0 as usize] += 1.0);
        let weights = Vec::from_iter(servers.iter().map(|&server| self.map.get_weight(server).to_number()));
        let slots_per_weight = loads.iter().sum::<f64>() / weights.iter().sum::<f64>();
        let weight_min = weights.iter().copied().fold(f64::MAX, f64::min);
        let ratios = servers.iter().zip(weights).map(|(server, weight)| {
            let (load, share) = (loads[server.0 as usize], slots_per_weight * weight);
            // One more slot on the smallest server raises the level by this much on any other.
            if load <= share + weight / weight_min { 1.0 } else { load / share }
        });
        ratios.fold(1.0, f64::max)
    }

    fn count_tolerated_domain_failures(&self) -> usize {
        let placement = self.get_placement();
        let layouts = compute_regular_layouts(&self.map).into_iter();
        layouts.map(|layout| placement.count_tolerated_domain_failures(layout.members, 2)).min().unwrap()
    }
}

#[test]
fn the_first_table_keeps_the_layouts_of_any_earlier_pool() {
    use ServerState::{Down, Draining, Excluded, Returning, Up};
    let shapes = [(5, 5, 0), (20, 20, 0), (36, 36, 9), (5, 6, 0), (6, 10, 3), (5, 24, 0), (6, 27, 9), (480, 512, 16)];
    for (initial_count, server_count, domain_count) in shapes {
        for states in [[Up, Up], [Down, Up], [Excluded, Down], [Draining, Excluded], [Down, Down], [Returning, Down]] {
            let mut map = create_map(initial_count, server_count, domain_count);
            (map.servers[2].state, map.servers[server_count - 1].state) = states.into();
            let expected = compute_regular_layouts(&map);
            map.change_table(&create_first_table(&map)).unwrap();
            assert!(compute_regular_layouts(&map) == expected, "server_count={server_count} states={states:?}");
        }
    }
}

#[test]
fn a_balanced_pool_of_an_earlier_format_moves_nothing() {
    for server_count in [5, 7, 18, 20, 36, 50, 64, 512] {
        for domain_count in [0, 3, 5, 9, 10, 16] {
            assert_eq!(
                Pool::new(server_count, domain_count).plan_change(|_| true),
                None,
                "{server_count} {domain_count}"
            );
        }
    }
    for (initial_count, server_count, domain_count) in [(5, 24, 0), (36, 54, 9), (480, 512, 16)] {
        let mut pool = Pool::new(initial_count, domain_count);
        pool.map = Arc::new(create_map(initial_count, server_count, domain_count));
        pool.client_map = PoolMap::clone(&pool.map);
        let expected = compute_regular_layouts(&pool.map);
        pool.balance_table();
        assert!(
            pool.map.table.is_some() && compute_regular_layouts(&pool.map) == expected,
            "server_count={server_count}"
        );
    }
}

#[test]
fn replacing_every_rack_moves_few_slots_and_keeps_the_balance_and_the_tolerance() {
    for (rack_count, rack_size, new_rack_size, weight) in [(9, 4, 4, "1"), (18, 4, 2, "2"), (16, 32, 16, "2.5")] {
        let mut pool = Pool::new(rack_count * rack_size, rack_count);
        for rack in 0..rack_count {
            for is_drain in [false, true] {
                let before = compute_regular_layouts(&pool.map);
                let old_counts = pool.get_placement().compute_balance().group_counts;
                match is_drain {
                    false => _ = pool.add_servers(new_rack_size, &format!("new-{rack}"), weight),
                    true => pool.set_state(&pool.list_domain(ServerId(rack as u32)), ServerState::Draining),
                }
                pool.balance_table();
                let balance = pool.get_placement().compute_balance();
                assert!(!balance.is_excessive && pool.count_tolerated_domain_failures() > 0, "{balance:?}");
                let losses = old_counts.iter().zip(&balance.group_counts).map(|(old, new)| old.saturating_sub(*new));
                let (needed_count, move_count) =
                    (losses.sum::<usize>(), count_moves(&before, &compute_regular_layouts(&pool.map)));
                assert!(move_count * 100 <= needed_count * 105, "needed_count={needed_count} move_count={move_count}");
            }
        }
    }
}

#[test]
fn a_down_server_keeps_its_slots_while_balanced_spares_have_them() {
    let mut pool = Pool::new(72, 18);
    let (healthy, servers) = (compute_regular_layouts(&pool.map), pool.list_domain(ServerId(0)));
    pool.set_state(&servers[..3], ServerState::Down);
    assert_eq!(pool.get_placement().compute_balance().group_counts[servers[3].0 as usize], 72);
    pool.balance_table();
    assert!(!pool.get_placement().compute_balance().is_excessive);
    assert_eq!(pool.count_tolerated_domain_failures(), 1);
    assert_eq!(count_moves(&healthy, &compute_regular_layouts(&pool.map)), 3 * 18);
    pool.set_state(&servers[..3], ServerState::Up);
    assert!(compute_regular_layouts(&pool.map) == healthy);
    assert_eq!(pool.plan_change(|_| true), None);
}

#[test]
fn the_tolerance_of_a_domain_failure_outranks_the_balance() {
    let mut pool = Pool::new(36, 9);
    pool.set_state(&pool.list_domain(ServerId(0))[..2], ServerState::Excluded);
    pool.balance_table();
    let balance = pool.get_placement().compute_balance();
    assert!(balance.is_caused_by_domains && balance.imbalance > 1.8, "{balance:?}");
    assert_eq!(pool.count_tolerated_domain_failures(), 1);
    pool.add_servers(4, "tenth", "1");
    pool.balance_table();
    assert!(!pool.get_placement().compute_balance().is_excessive);
}

#[test]
fn a_group_that_is_not_ready_keeps_its_index_replicas() {
    let mut pool = Pool::new(20, 0);
    pool.add_servers(20, "", "4");
    let before = compute_regular_layouts(&pool.map);
    while let Some(change) = pool.plan_change(|group| group.0 % 2 == 0) {
        pool.edit_map().change_table(&change).unwrap();
    }
    for (group, (old, new)) in before.iter().zip(compute_regular_layouts(&pool.map)).enumerate() {
        assert!(group % 2 == 0 || old.replicas == new.replicas);
    }
    assert!(pool.compute_excess(|layout| &layout.replicas) > 1.05);
    pool.balance_table();
    assert_eq!(pool.compute_excess(|layout| &layout.replicas), 1.0);
}

/// Applies one random event.
fn change_pool(pool: &mut Pool, rack_size: usize, has_racks: bool, draw_number: &mut impl FnMut(usize) -> usize) {
    let (up, down) = (pool.list_servers(|it| it.state.is_up()), pool.list_servers(|it| it.state == ServerState::Down));
    let server = up[draw_number(up.len())];
    let (domain, weight) = (pool.list_domain(server), ["1", "1", "1.5", "2"][draw_number(4)]);
    let can_shrink = up.len() - domain.len() >= pool.map.parameters.initial_server_count as usize;
    let new_name = if has_racks { format!("new-{}", pool.map.version) } else { String::new() };
    match draw_number(8) {
        0 | 1 => _ = pool.add_servers(rack_size, &new_name, weight),
        2 if can_shrink => pool.set_state(&domain, ServerState::Draining),
        2 | 3 => {
            pool.add_servers(rack_size, &new_name, weight);
            pool.set_state(&domain, ServerState::Excluded);
        }
        4 => pool.edit_map().set_weight(&domain, weight.parse().unwrap()).unwrap(),
        5 | 6 if down.len() < 3 && up.len() > 19 => {
            pool.set_state(&domain[..domain.len().min(1 + draw_number(3))], ServerState::Down)
        }
        _ => pool.set_state(&down, [ServerState::Up, ServerState::Excluded][draw_number(2)]),
    }
}

fn check_histories(server_count: usize, rack_size: usize, seed_count: u64, event_count: usize) {
    let (mut excess_max, mut change_count_max, mut conflict_count) = ([1.0_f64; 3], 0, 0);
    for seed in 0..seed_count {
        let mut numbers = (seed << 32..).map(mix_bits);
        let mut draw_number = |bound: usize| numbers.next().unwrap() as usize % bound;
        let mut pool = Pool::new(server_count, if rack_size == 1 { 0 } else { server_count / rack_size });
        for event in 0..event_count {
            change_pool(&mut pool, rack_size, rack_size > 1, &mut draw_number);
            pool.balance_table();
            let (balance, case) =
                (pool.get_placement().compute_balance(), format!("{server_count}/{rack_size} {seed} {event}"));
            assert!(server_count / rack_size < 9 || pool.count_tolerated_domain_failures() > 0, "{case}");
            conflict_count += usize::from(balance.is_caused_by_domains);
            if balance.is_caused_by_domains {
                continue;
            }
            let has_down_server = !pool.list_servers(|entry| entry.state == ServerState::Down).is_empty();
            let mut excess = vec![pool.compute_excess(|layout| &layout.members)];
            if !has_down_server {
                assert!(!balance.is_excessive, "{case} {balance:?}");
                excess.push(pool.compute_excess(|layout| &layout.replicas));
                excess.push(pool.compute_excess(|layout| &layout.replicas[..1]));
            }
            // In a small pool, a heavy server is a member of every group, and still below its share.
            let is_saturated = balance.group_counts.contains(&pool.map.parameters.group_count.into());
            // Only the slots of the down servers move, and a small pool has few groups that lack a given server.
            let bound = if has_down_server && server_count < 64 { 1.1 } else { 1.05 };
            assert!(is_saturated || excess.iter().all(|&ratio| ratio <= bound + 1e-9), "{case} excess={excess:?}");
            excess_max.iter_mut().zip(excess).filter(|_| !is_saturated).for_each(|(max, ratio)| *max = max.max(ratio));
        }
        change_count_max = change_count_max.max(pool.change_count_max);
    }
    println!(
        "server_count={server_count} rack_size={rack_size} excess_max={excess_max:.3?} \
         change_count_max={change_count_max} conflict_count={conflict_count}"
    );
}

/// `EPOCHSTORE_HISTORY_FACTOR` multiplies the count of seeds.
#[test]
fn seeded_histories_stay_balanced() {
    let factor = std::env::var("EPOCHSTORE_HISTORY_FACTOR").map_or(1, |text| text.parse().unwrap());
    for (server_count, rack_size, seed_count, event_count) in [
        (20, 1, 4, 30),
        (40, 4, 4, 30),
        (48, 8, 4, 30),
        (72, 4, 4, 30),
        (512, 32, 1, 20),
        (512, 16, 1, 20),
        (2048, 32, 1, 6),
    ] {
        check_histories(server_count, rack_size, seed_count * factor, event_count);
    }
}

#[test]
fn a_map_without_a_table_keeps_its_encoding_and_a_table_is_validated() {
    let mut pool = Pool::new(20, 0);
    let map = PoolMap::clone(&pool.map);
    assert_eq!(encode(&map), encode(&(map.parameters, map.version, &map.servers)));
    pool.add_servers(1, "", "2");
    pool.balance_table();
    assert_eq!(decode::<PoolMap>(&encode(&pool.map)).unwrap(), *pool.map);
    let mut delta = pool.map.compute_delta(MapVersion(0));
    delta.servers.pop();
    assert!(PoolMap::new(map.parameters).apply_delta(&delta).is_err());
    pool.edit_map().servers.pop();
    assert!(decode::<PoolMap>(&encode(&pool.map)).is_err());
    for text in ["0", "-1", "0.001", "1001", "nan", "inf", "large"] {
        assert!(text.parse::<Weight>().is_err(), "{text}");
    }
}
