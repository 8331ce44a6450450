//! Balance, declustering, fault domain spread and minimal movement.

mod common;

use std::collections::BTreeSet;
use std::sync::Arc;

use common::{compute_layouts, compute_regular_layouts, create_map};
use epochstore_placement::{GroupLayout, Placement, get_array_spread, locate_chunk, make_array_object};
use epochstore_protocol::{
    ContainerId, Generation, GroupId, Incarnation, ObjectId, PoolMap, ServerId, ServerState, StripeId,
};

const SERVER_COUNTS: [usize; 7] = [5, 18, 20, 36, 64, 512, 1000];

type Role = fn(&GroupLayout) -> &[ServerId];
const MEMBERS: Role = |layout| &layout.members;
const REPLICAS: Role = |layout| &layout.replicas;
const LEADER: Role = |layout| &layout.replicas[..1];

fn count_slots(layouts: &[GroupLayout], server_count: usize, role: Role) -> Vec<usize> {
    let mut counts = vec![0; server_count];
    layouts.iter().flat_map(role).for_each(|server| counts[server.0 as usize] += 1);
    counts
}

fn get_spread(counts: &[usize]) -> usize {
    counts.iter().max().unwrap() - counts.iter().min().unwrap()
}

fn subtract_servers(left: &[ServerId], right: &[ServerId]) -> Vec<ServerId> {
    left.iter().copied().filter(|server| !right.contains(server)).collect()
}

fn count_domain_max(servers: &[ServerId], domain_count: usize) -> usize {
    let mut counts = vec![0; domain_count];
    servers.iter().for_each(|server| counts[server.0 as usize % domain_count] += 1);
    counts.into_iter().max().unwrap()
}

#[test]
fn every_role_is_exactly_balanced() {
    for (server_count, domain_count) in SERVER_COUNTS.into_iter().flat_map(|count| [0, 3, 32].map(|d| (count, d))) {
        let layouts = compute_regular_layouts(&create_map(server_count, server_count, domain_count));
        for layout in &layouts {
            assert_eq!(layout.members.iter().collect::<BTreeSet<_>>().len(), server_count.min(18));
            assert_eq!(layout.replicas, layout.members[..4]);
        }
        for role in [MEMBERS, REPLICAS, LEADER] {
            assert_eq!(get_spread(&count_slots(&layouts, server_count, role)), 0, "server_count={server_count}");
        }
    }
}

#[test]
fn runs_of_consecutive_groups_are_balanced() {
    for server_count in SERVER_COUNTS {
        let layouts = compute_regular_layouts(&create_map(server_count, server_count, 0));
        let runs = [3, 17, 64, 100].into_iter().flat_map(|length| layouts.windows(length).step_by(7));
        let spread = runs.map(|run| get_spread(&count_slots(run, server_count, MEMBERS))).max().unwrap();
        println!("server_count={server_count} run_spread={spread}");
        assert!(spread <= 4, "server_count={server_count} spread={spread}");
    }
}

#[test]
fn a_server_has_many_peers() {
    for (server_count, domain_count, expected_min) in [(36, 0, 34), (512, 18, 200), (1000, 0, 220), (1000, 500, 220)] {
        let layouts = compute_regular_layouts(&create_map(server_count, server_count, domain_count));
        for server in (0..server_count as u32).step_by(11).map(ServerId) {
            let groups = layouts.iter().filter(|layout| layout.members.contains(&server));
            let peer_count = groups.flat_map(MEMBERS).collect::<BTreeSet<_>>().len() - 1;
            assert!(peer_count >= expected_min, "server_count={server_count} peer_count={peer_count}");
        }
    }
}

#[test]
fn members_spread_over_fault_domains_also_after_a_failure() {
    for (server_count, domain_count) in [(36, 3), (36, 9), (36, 18), (512, 32), (1000, 10)] {
        let mut map = create_map(server_count, server_count, domain_count);
        for layout in compute_regular_layouts(&map) {
            assert!(count_domain_max(&layout.replicas, domain_count) <= 2);
        }
        map.servers[7].state = ServerState::Down;
        for layout in compute_regular_layouts(&map) {
            assert_eq!(layout.members.len(), 18);
            assert!(count_domain_max(&layout.members, domain_count) <= 18usize.div_ceil(domain_count));
        }
    }
}

#[test]
fn each_failure_replaces_only_the_failed_server() {
    for (initial_count, server_count, domain_count) in [(5, 5, 0), (20, 20, 0), (36, 36, 9), (10, 40, 4), (512, 512, 0)]
    {
        let mut map = create_map(initial_count, server_count, domain_count);
        let mut before = compute_regular_layouts(&map);
        for failed in (0..server_count.min(40)).map(|index| ServerId((index * 7 % server_count) as u32)) {
            map.servers[failed.0 as usize].state = ServerState::Down;
            let after = compute_regular_layouts(&map);
            let up_count = map.servers.iter().filter(|entry| entry.state == ServerState::Up).count();
            for (old, new) in before.iter().zip(&after) {
                assert_eq!(new.members.len(), up_count.min(18));
                assert!(subtract_servers(&old.members, &new.members).iter().all(|&server| server == failed));
                if domain_count == 0 {
                    assert!(new.replicas.starts_with(&subtract_servers(&old.replicas, &[failed])));
                }
                assert!(new.get_leader().is_none_or(|leader| old.replicas.contains(&leader)));
            }
            before = after;
        }
    }
}

#[test]
fn replacements_spread_evenly() {
    for (server_count, added_count_max) in [(20, 7), (36, 5), (512, 2), (1000, 2)] {
        let mut map = create_map(server_count, server_count, 0);
        let before = count_slots(&compute_regular_layouts(&map), server_count, MEMBERS)[0];
        map.servers[3].state = ServerState::Down;
        let after = count_slots(&compute_regular_layouts(&map), server_count, MEMBERS).into_iter().max().unwrap();
        println!("server_count={server_count} slots_before={before} slots_after_max={after}");
        assert!(after - before <= added_count_max, "server_count={server_count} before={before} after={after}");
    }
}

/// Returns how many slots of `role` have passed to servers that satisfy `is_counted`.
fn count_moves(before: &[GroupLayout], after: &[GroupLayout], role: Role, is_counted: impl Fn(usize) -> bool) -> usize {
    let receivers = before.iter().zip(after).flat_map(|(old, new)| subtract_servers(role(new), role(old)));
    receivers.filter(|server| is_counted(server.0 as usize)).count()
}

#[test]
fn each_added_server_balances_every_role_and_moves_little_more_than_its_share() {
    for (initial_count, final_count) in [(5, 40), (18, 24), (36, 72), (1000, 1003)] {
        let mut before = compute_regular_layouts(&create_map(initial_count, initial_count, 0));
        for server_count in initial_count + 1..=final_count {
            let mut map = create_map(initial_count, server_count, 0);
            let after = compute_regular_layouts(&map);
            // A leadership that passes between two replicas moves no data.
            for (role, other_move_count_max) in [(MEMBERS, 2), (REPLICAS, 4), (LEADER, 10)] {
                let counts = count_slots(&after, server_count, role);
                assert!(get_spread(&counts) <= 1, "initial_count={initial_count} counts={counts:?}");
                let other_move_count = count_moves(&before, &after, role, |server| server != server_count - 1);
                assert!(
                    other_move_count <= other_move_count_max,
                    "server_count={server_count} other_move_count={other_move_count}"
                );
            }
            let added = &mut map.servers[server_count - 1];
            (added.state, added.incarnation) = (ServerState::Down, Incarnation::default());
            assert!(compute_regular_layouts(&map) == before, "a server that has not started has changed a layout");
            before = after;
        }
    }
}

/// Returns a map in which server `i` is in fault domain `domains[i]`.
fn create_map_with_domains(initial_server_count: usize, domains: &[usize]) -> PoolMap {
    let mut map = create_map(initial_server_count, domains.len(), 0);
    map.servers.iter_mut().zip(domains).for_each(|(entry, domain)| entry.fault_domain = format!("rack-{domain}"));
    map
}

/// Returns the most servers that one of `lists` has in one fault domain.
fn count_list_domain_max<'a>(lists: impl Iterator<Item = &'a [ServerId]>, domains: &[usize]) -> usize {
    let count_list = |list: &[ServerId]| {
        let domain_ids: Vec<_> = list.iter().map(|server| ServerId(domains[server.0 as usize] as u32)).collect();
        count_domain_max(&domain_ids, domains.len())
    };
    lists.map(count_list).max().unwrap()
}

#[test]
fn an_extended_pool_has_the_balance_and_the_domain_spread_of_a_new_one() {
    let list_domains = |count: usize, size: usize| (0..count * size).map(move |index| index / size);
    let new_domains = [(5, 9, 4), (5, 10, 4), (9, 12, 4), (3, 9, 2), (1, 9, 5), (9, 18, 2), (16, 18, 32), (3, 9, 20)]
        .map(|(initial_count, count, size)| (initial_count * size, Vec::from_iter(list_domains(count, size))));
    let larger_domains =
        [(9, 4, 2), (3, 2, 10), (10, 4, 4), (18, 1, 1), (16, 8, 8)].map(|(count, size, added_size)| {
            (count * size, list_domains(count, size).chain(list_domains(count, added_size)).collect())
        });
    let alternating = [(36, 54, 9), (5, 40, 10)]
        .map(|(initial_count, count, domain_count)| (initial_count, (0..count).map(|i| i % domain_count).collect()));
    for (initial_count, domains) in new_domains.into_iter().chain(larger_domains).chain(alternating) {
        let case = format!("initial_count={initial_count} domains={domains:?}");
        let initial = compute_regular_layouts(&create_map_with_domains(initial_count, &domains[..initial_count]));
        let extended = compute_regular_layouts(&create_map_with_domains(initial_count, &domains));
        let new = compute_regular_layouts(&create_map_with_domains(domains.len(), &domains));
        for (role, other_move_percent_max) in [(MEMBERS, 5), (REPLICAS, 25)] {
            let [actual, expected] = [&extended, &new].map(|it| count_list_domain_max(it.iter().map(role), &domains));
            assert!(actual <= expected, "{case}");
            let counts = count_slots(&extended, domains.len(), role);
            assert!(get_spread(&counts) <= 1, "{case} counts={counts:?}");
            let other_move_count = count_moves(&initial, &extended, role, |server| server < initial_count);
            assert!(
                other_move_count * 100 <= other_move_percent_max * counts.iter().sum::<usize>(),
                "{case} other_move_count={other_move_count}"
            );
        }
        for stripe_width in [3, 6] {
            let [actual, expected] = [&extended, &new].map(|layouts| {
                count_list_domain_max(layouts.iter().flat_map(|layout| layout.members.windows(stripe_width)), &domains)
            });
            assert!(actual <= expected.max(2), "{case} stripe_width={stripe_width}");
        }
    }
}

#[test]
fn an_uneven_extension_keeps_the_tolerance_of_a_domain_failure() {
    let domains: Vec<_> = (0..36).map(|index| index / 4).chain([0; 8]).collect();
    let layouts = compute_regular_layouts(&create_map_with_domains(36, &domains));
    assert_eq!(count_list_domain_max(layouts.iter().map(MEMBERS), &domains), 2);
    let expected_counts: Vec<_> = domains.iter().map(|&domain| if domain == 0 { 12 } else { 36 }).collect();
    assert_eq!(count_slots(&layouts, domains.len(), MEMBERS), expected_counts);
}

#[test]
fn layouts_do_not_depend_on_the_maps_that_the_process_has_seen() {
    let maps = [(20, 45, 7), (20, 23, 7), (20, 30, 7), (20, 45, 9), (16, 45, 7), (20, 46, 7)]
        .map(|(initial_count, server_count, domain_count)| create_map(initial_count, server_count, domain_count));
    let mut starting_map = maps[0].clone();
    for entry in &mut starting_map.servers[33..] {
        (entry.state, entry.incarnation) = (ServerState::Down, Incarnation::default());
    }
    let maps = [&maps[..], &[starting_map]].concat();
    for map in &maps {
        compute_layouts(&create_map(5, 6, 0));
        let expected = compute_layouts(map);
        for previous_map in &maps {
            compute_layouts(previous_map);
            assert!(compute_layouts(map) == expected);
        }
    }
}

#[test]
fn tolerated_domain_failures_match_an_exhaustive_search() {
    let mut observed_counts = BTreeSet::new();
    for (initial_count, server_count, domain_count) in [(6, 6, 3), (36, 36, 8), (36, 36, 9), (36, 36, 18), (5, 40, 10)]
    {
        let map = create_map(initial_count, server_count, domain_count);
        let placement = Placement::new(Arc::new(map.clone()));
        for layout in compute_regular_layouts(&map) {
            let is_tolerated = |failed: &[usize]| {
                layout.members.iter().filter(|server| failed.contains(&(server.0 as usize % domain_count))).count() <= 2
            };
            let expected_count = usize::from((0..domain_count).all(|domain| is_tolerated(&[domain])))
                + usize::from((0..domain_count).all(|first| (0..first).all(|second| is_tolerated(&[first, second]))));
            assert_eq!(placement.count_tolerated_domain_failures(layout.members, 2), expected_count);
            observed_counts.insert(expected_count);
        }
    }
    assert_eq!(observed_counts, BTreeSet::from([0, 1, 2]));
}

#[test]
fn replicated_groups_match_the_layouts() {
    for down_count in [0, 3, 33, 40] {
        let mut map = create_map(36, 40, 0);
        map.servers.iter_mut().take(down_count).for_each(|entry| entry.state = ServerState::Down);
        let layouts = compute_regular_layouts(&map);
        let placement = Placement::new(Arc::new(map));
        for server in (0..41).map(ServerId) {
            let groups = (0..).map(GroupId).zip(&layouts).filter(|(_, layout)| layout.replicas.contains(&server));
            assert_eq!(placement.list_replicated_groups(server), groups.map(|(group, _)| group).collect::<Vec<_>>());
        }
    }
}

#[test]
fn degenerate_maps_have_valid_layouts() {
    for (initial_count, server_count) in [(0, 0), (5, 0), (0, 25), (1, 1), (3, 20), (30, 10)] {
        for layout in compute_regular_layouts(&create_map(initial_count, server_count, 2)) {
            assert_eq!(layout.members.len(), server_count.min(18));
        }
    }
}

#[test]
fn narrow_stripes_load_members_evenly() {
    let layout = compute_regular_layouts(&create_map(18, 18, 0)).remove(0);
    let mut counts = [0; 18];
    for sequence in 0..18_000 {
        let stripe = StripeId { generation: Generation(1), client: 5, sequence };
        let holders: Vec<_> = layout.choose_holders(stripe, 3).collect();
        holders.iter().for_each(|server| counts[server.0 as usize] += 1);
        assert!(layout.choose_replacement(stripe, &holders).is_some_and(|server| !holders.contains(&server)));
        assert_eq!(layout.choose_replacement(stripe, &layout.members), None);
    }
    assert!(get_spread(&counts) < 300, "counts={counts:?}");
}

#[test]
fn consecutive_chunks_go_to_consecutive_groups() {
    let locate = |chunk| locate_chunk(144, ContainerId(1), ObjectId(9), chunk).0;
    for chunk in [0, 143, 1 << 40, u64::MAX - 1] {
        assert_eq!(locate(chunk + 1), (locate(chunk) + 1) % 144);
    }
}

#[test]
fn a_group_outside_the_map_has_no_layout() {
    let placement = Placement::new(Arc::new(create_map(20, 20, 20)));
    let group_count = placement.get_map().parameters.group_count;
    let last_group = GroupId(group_count - 1);
    assert_eq!(placement.find_layout(last_group), Some(placement.get_layout(last_group)));
    assert_eq!(placement.find_layout(GroupId(group_count)), None);
}

#[test]
fn the_arrays_of_a_container_share_few_groups_that_load_all_servers_equally() {
    for (server_count, expected_spread) in [(5, 20), (18, 18), (36, 36), (63, 63), (512, 512)] {
        let map = create_map(server_count, server_count, 0);
        let (group_count, layouts) = (map.parameters.group_count, compute_regular_layouts(&map));
        for container in (1..5).map(ContainerId) {
            let mut groups = std::collections::BTreeSet::new();
            for object in [0, 1 << 70, u128::MAX].map(|number| make_array_object(&map, number)) {
                groups.extend((0..1000).map(|chunk| locate_chunk(group_count, container, object, chunk)));
            }
            assert_eq!(groups.len(), expected_spread);
            for slot in 0..server_count.min(18) {
                let mut loads = vec![0; server_count];
                groups.iter().for_each(|group| loads[layouts[usize::from(group.0)].members[slot].0 as usize] += 1);
                assert_eq!(loads, vec![expected_spread / server_count; server_count]);
            }
        }
    }
    assert_eq!(
        get_array_spread(80, make_array_object(&create_map(20, 25, 0), 1)),
        80,
        "an extended pool uses all groups"
    );
}

#[test]
fn a_successor_has_the_layouts_of_a_new_placement() {
    let changes: [fn(&mut PoolMap); 7] = [
        |map| map.servers[40].incarnation = Incarnation::default(),
        |map| map.servers[3].state = ServerState::Down,
        |map| map.servers[40].incarnation = Incarnation(1),
        |map| map.servers[5].fault_domain = "rack-0".into(),
        |map| map.change_table(&epochstore_placement::create_first_table(map)).unwrap(),
        |map| map.servers[4].state = ServerState::Down,
        |map| map.servers.push(map.servers[0].clone()),
    ];
    let mut map = create_map(40, 41, 10);
    let mut placement = Placement::new(Arc::new(map.clone()));
    for change in changes {
        change(&mut map);
        placement = placement.create_successor(Arc::new(map.clone()));
        let layouts = (0..map.parameters.group_count).map(|group| placement.get_layout(GroupId(group)).clone());
        assert_eq!(Vec::from_iter(layouts), common::compute_layouts(&map));
    }
}
