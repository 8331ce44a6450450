//! Stored stripes over seeded histories of windows, slow servers, outages, drains, weights and extensions.

mod common;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use common::{compute_layouts, create_map};
use epochstore_placement::SubstitutePolicy::{Keep, Vacate};
use epochstore_placement::{
    FragmentState, GroupLayout, Placement, create_first_table, list_reinstated_servers, plan_table_change,
};
use epochstore_protocol::ServerState::{Down, Draining, Recovered, Slow, Up};
use epochstore_protocol::{
    DomainLimits, Generation, GroupId, Incarnation, MaintenanceWindow, PoolMap, ServerEntry, ServerId, ServerState,
    StripeId, TableChange, mix_bits,
};

struct Stripe {
    group: GroupId,
    id: StripeId,
    holders: Vec<ServerId>,
}

/// A pool map, and the stripes that have been written and moved under its versions.
struct Pool {
    map: PoolMap,
    stripes: Vec<Stripe>,
    /// How many fragments of each new stripe its writer moves.
    writer_move_count: u64,
    /// The layouts at the last rebuild.
    rebuilt_layouts: Vec<GroupLayout>,
}

fn get_fragment_state(map: &PoolMap, holder: ServerId) -> FragmentState {
    match map.servers[holder.0 as usize].state {
        Down if map.is_in_maintenance(holder) => FragmentState::Deferred,
        Down => FragmentState::Missing,
        _ => FragmentState::Stored,
    }
}

fn count_in_largest_rack(map: &PoolMap, servers: &[ServerId]) -> usize {
    let get_rack = |server: &ServerId| &map.servers[server.0 as usize].fault_domain;
    servers.iter().map(|it| servers.iter().filter(|other| get_rack(other) == get_rack(it)).count()).max().unwrap()
}

impl Pool {
    fn new(rack_count: usize, rack_size: usize) -> Self {
        let mut map = create_map(rack_count * rack_size, rack_count * rack_size, rack_count);
        map.parameters.group_count = map.servers.len() as u16;
        map.change_table(&create_first_table(&map)).unwrap();
        Self { rebuilt_layouts: compute_layouts(&map), map, stripes: Vec::new(), writer_move_count: 0 }
    }

    fn list_servers(&self, is_listed: impl Fn(&ServerEntry) -> bool) -> Vec<ServerId> {
        self.map.iter_servers().filter(|(_, entry)| is_listed(entry)).map(|(server, _)| server).collect()
    }

    fn set_state(&mut self, servers: &[ServerId], state: ServerState) {
        for server in servers {
            let entry = &mut self.map.servers[server.0 as usize];
            (entry.state, entry.incarnation) = (state, Incarnation(1));
        }
    }

    fn set_window(&mut self, servers: &[ServerId]) {
        let window =
            MaintenanceWindow { servers: servers.iter().copied().collect(), end_time: Duration::MAX, is_ending: false };
        Arc::make_mut(self.map.table.as_mut().unwrap()).maintenance_window = (!servers.is_empty()).then_some(window);
    }

    fn set_member_limit(&mut self, member_count_max: u8) {
        let domain_limits = DomainLimits { member_count_max, replica_count_max: 1 };
        self.map.change_table(&TableChange { map_version: self.map.version, domain_limits, rows: Vec::new() }).unwrap();
    }

    /// Adds servers that have not started.
    fn extend_pool(&mut self, racks: &[usize]) -> Vec<ServerId> {
        let first_id = self.map.servers.len() as u32;
        for rack in racks {
            let (fault_domain, incarnation) = (format!("rack-{rack}"), Incarnation(0));
            self.map.servers.push(ServerEntry {
                fault_domain,
                state: Down,
                incarnation,
                ..self.map.servers[0].clone()
            });
        }
        (first_id..self.map.servers.len() as u32).map(ServerId).collect()
    }

    fn balance_table(&mut self) {
        for _ in 0..50 {
            let is_assigned = |server: ServerId| self.map.servers[server.0 as usize].state != Draining;
            let Some(change) = plan_table_change(&Arc::new(self.map.clone()), 2, is_assigned, |_| true) else { return };
            self.set_state(&list_reinstated_servers(&self.map, &change), Up);
            self.map.change_table(&change).unwrap();
        }
        panic!("the table's changes do not end");
    }

    fn write_stripes(&mut self) {
        for (group, layout) in (0..).map(GroupId).zip(compute_layouts(&self.map)) {
            let sequence = self.stripes.len() as u32;
            let id = StripeId { generation: Generation(1), client: 2, sequence };
            let width = [18, 18, 17, 10, 3][mix_bits(sequence.into()) as usize % 5];
            let mut holders = Vec::from_iter(layout.choose_holders(id, width));
            assert!(
                !layout.has_misplaced_fragment(Vacate, &holders, |_| FragmentState::Stored),
                "{holders:?} in {layout:?}"
            );
            for move_index in 0..self.writer_move_count {
                let index = mix_bits(u64::from(sequence) << 8 | move_index) as usize % holders.len();
                holders[index] = layout.choose_alternative(id, &holders, index, |_| false).unwrap_or(holders[index]);
            }
            assert!(
                !layout.has_misplaced_fragment(Keep, &holders, |_| FragmentState::Stored),
                "{holders:?} in {layout:?}"
            );
            self.stripes.push(Stripe { group, id, holders });
        }
    }

    /// Returns the count of the stripes that have moved. Each needs one plan, and `status` agrees with that.
    fn rebuild_stripes(&mut self) -> usize {
        let (map, layouts, mut moved_count) = (&self.map, compute_layouts(&self.map), 0);
        for Stripe { group, id, holders } in &mut self.stripes {
            let layout = &layouts[usize::from(group.0)];
            let policy =
                if layout.has_reassigned_slot(&self.rebuilt_layouts[usize::from(group.0)]) { Vacate } else { Keep };
            let states = Vec::from_iter(holders.iter().map(|&holder| get_fragment_state(map, holder)));
            let plan = layout.plan_holders_under(policy, *id, holders, |index| states[index]);
            let is_moved = !plan.iter().copied().eq(holders.iter().copied().map(Some));
            assert!(
                states.contains(&FragmentState::Missing)
                    || is_moved == layout.has_misplaced_fragment(policy, holders, |index| states[index])
            );
            assert!((0..plan.len()).all(|it| plan[it].is_none_or(|new| new == holders[it] || !holders.contains(&new))));
            let planned = plan.iter().copied().collect::<Option<Vec<_>>>();
            *holders = planned.unwrap_or_else(|| layout.choose_holders(*id, holders.len()).collect());
            moved_count += usize::from(is_moved);
            assert_eq!(BTreeSet::from_iter(&*holders).len(), holders.len());
            assert!(!layout.has_misplaced_fragment(policy, holders, |index| get_fragment_state(map, holders[index])));
        }
        self.rebuilt_layouts = layouts;
        moved_count
    }

    fn settle_and_write(&mut self) {
        self.balance_table();
        self.rebuild_stripes();
        self.write_stripes();
    }

    /// Returns whether the servers that are up allow stripes with at most two fragments per rack.
    fn can_tolerate_rack(&self) -> bool {
        let mut sizes = BTreeMap::<_, usize>::new();
        let entries = self.map.servers.iter().filter(|entry| entry.state.is_up());
        entries.for_each(|entry| *sizes.entry(&entry.fault_domain).or_default() += 1);
        sizes.values().map(|&size| size.min(2)).sum::<usize>() >= sizes.values().sum::<usize>().min(18)
    }

    fn assert_on_regular_members(&self) {
        let layouts = compute_layouts(&self.map);
        for Stripe { group, holders, .. } in &self.stripes {
            let members = layouts[usize::from(group.0)].get_regular_members();
            assert!(holders.iter().all(|holder| members.contains(holder)), "{holders:?} on {members:?}");
        }
    }

    fn count_holders_per_rack(&self) -> usize {
        self.stripes.iter().map(|stripe| count_in_largest_rack(&self.map, &stripe.holders)).max().unwrap()
    }

    fn run_window(&mut self, servers: &[ServerId], has_stop: bool) {
        self.set_window(servers);
        for state in [Slow, Down, Slow].into_iter().filter(|&state| has_stop || state == Slow) {
            self.set_state(servers, state);
            assert_eq!(self.rebuild_stripes(), 0, "a window moves nothing");
            self.write_stripes();
        }
        self.set_window(&[]);
        self.set_state(servers, Recovered);
        assert_eq!(self.rebuild_stripes(), 0, "the end of a window moves nothing");
    }

    /// Applies one event, after which all servers that are not drained are up.
    fn apply_event(&mut self, draw_number: &mut impl FnMut(usize) -> usize) {
        let up = self.list_servers(|entry| entry.state.is_up());
        let server = up[draw_number(up.len())];
        let name = self.map.servers[server.0 as usize].fault_domain.clone();
        let rack = self.list_servers(|entry| entry.fault_domain == name && entry.state.is_up());
        let part = &rack[..1 + draw_number(rack.len())];
        // Most events have a slow server beside them.
        let slow = Vec::from_iter([up[draw_number(up.len())]].into_iter().filter(|it| !rack.contains(it)));
        let event = draw_number(8);
        let slow = if event < 2 || draw_number(2) == 0 { Vec::new() } else { slow };
        self.set_state(&slow, Slow);
        self.settle_and_write();
        match event {
            0 | 1 => self.run_window([&rack, part][event], draw_number(2) == 0),
            2 | 3 => {
                for state in [Down, Up] {
                    self.set_state([&rack, part][event - 2], state);
                    self.settle_and_write();
                }
            }
            4 if up.len() - part.len() >= 12 => self.set_state(part, Draining),
            4 | 5 => self.set_state(&self.list_servers(|entry| entry.state == Draining), Up),
            6 => self.map.set_weight(part, ["0.1", "1", "2", "4"][draw_number(4)].parse().unwrap()).unwrap(),
            _ => {
                let racks = Vec::from_iter((0..=draw_number(3)).map(|_| draw_number(12)));
                for server in self.extend_pool(&racks) {
                    self.set_state(&[server], Up);
                    self.settle_and_write();
                }
            }
        }
        self.settle_and_write();
        self.set_state(&slow, Recovered);
        self.settle_and_write();
    }
}

/// `EPOCHSTORE_HISTORY_FACTOR` multiplies the count of seeds.
#[test]
fn stripes_survive_a_rack_whenever_the_servers_allow_it() {
    let factor: u64 = std::env::var("EPOCHSTORE_HISTORY_FACTOR").map_or(1, |text| text.parse().unwrap());
    let shapes = [(8, 2), (9, 2), (9, 3), (9, 5), (10, 3), (18, 2)];
    for seed in 0..24 * factor {
        let mut numbers = (seed << 32..).map(mix_bits);
        let mut draw_number = |bound: usize| numbers.next().unwrap() as usize % bound;
        let (rack_count, rack_size) = shapes[seed as usize % shapes.len()];
        let mut pool = Pool::new(rack_count, rack_size);
        pool.writer_move_count = seed / 12 % 2 * 3;
        for event in 0..16 {
            pool.apply_event(&mut draw_number);
            assert!(!Placement::new(Arc::new(pool.map.clone())).is_domain_tolerance_missing(2));
            assert!(!pool.can_tolerate_rack() || pool.count_holders_per_rack() <= 2, "seed={seed} event={event}");
            pool.stripes.retain(|_| draw_number(2) == 0);
        }
    }
}

#[test]
fn data_follows_weights_and_extensions_after_a_window_on_every_rack() {
    let mut pool = Pool::new(12, 2);
    for is_extension in [false, true] {
        for rack in 0..12 {
            pool.run_window(&pool.list_servers(|entry| entry.fault_domain == format!("rack-{rack}")), true);
        }
        match is_extension {
            false => pool.map.set_weight(&[ServerId(0)], "0.1".parse().unwrap()).unwrap(),
            true => {
                let servers = pool.extend_pool(&[12, 12, 13, 13]);
                pool.set_state(&servers, Up);
            }
        }
        pool.settle_and_write();
        pool.assert_on_regular_members();
    }
}

#[test]
fn a_reintegration_ends_the_substitutions_of_a_window() {
    let (mut pool, servers) = (Pool::new(27, 1), [ServerId(7)]);
    pool.run_window(&servers, true);
    pool.set_state(&servers, Up);
    assert_ne!(pool.rebuild_stripes(), 0);
    pool.assert_on_regular_members();
}

#[test]
fn an_extension_keeps_the_tolerance_in_any_start_order() {
    for order in [[0, 1, 2, 3], [0, 2, 1, 3], [2, 0, 1, 3], [3, 2, 1, 0]] {
        let mut pool = Pool::new(8, 2);
        let servers = pool.extend_pool(&[0, 0, 8, 8]);
        for index in order {
            pool.set_state(&servers[index..=index], Up);
            pool.write_stripes();
            assert_eq!(pool.count_holders_per_rack(), 2, "before the table's change in order={order:?}");
            pool.settle_and_write();
            assert_eq!(pool.count_holders_per_rack(), 2, "order={order:?}");
        }
        let group_counts = Placement::new(Arc::new(pool.map.clone())).compute_balance().group_counts;
        assert!(!group_counts.contains(&0), "{group_counts:?}");
    }
}

/// Release 0.6.0 recorded the limit that its rows had.
#[test]
fn a_table_that_forgot_the_tolerance_returns_to_it() {
    for (rack_count, added_racks, has_had_tolerance) in
        [(9, &[0, 0][..], true), (6, &[6, 6, 6, 7, 7, 7, 8, 8, 8, 0, 0], true), (6, &[0, 0, 6, 6, 7, 7, 8, 8], false)]
    {
        let mut pool = Pool::new(rack_count, 3);
        let servers = pool.extend_pool(added_racks);
        pool.set_state(&servers, Up);
        pool.set_state(&[ServerId(1), ServerId(1 + rack_count as u32)], Draining);
        pool.balance_table();
        pool.set_member_limit(3);
        pool.set_state(&pool.list_servers(|entry| entry.state == Draining), Up);
        assert_eq!(Placement::new(Arc::new(pool.map.clone())).is_domain_tolerance_missing(2), has_had_tolerance);
        pool.settle_and_write();
        assert_eq!(pool.count_holders_per_rack() <= 2, has_had_tolerance, "{added_racks:?}");
    }
}

#[test]
fn a_tolerance_that_the_rows_have_under_a_higher_limit_is_kept() {
    let mut pool = Pool::new(6, 3);
    let servers = pool.extend_pool(&[0, 0, 6, 6, 7, 7, 8, 8]);
    pool.set_state(&servers, Up);
    for member_count_max in [2, 3] {
        pool.set_member_limit(member_count_max);
        pool.settle_and_write();
        assert_eq!(pool.count_holders_per_rack(), 2);
    }
}
