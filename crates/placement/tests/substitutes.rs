//! The substitutes that every group has, and the fragments that writers move to them.

mod common;

use std::collections::BTreeSet;
use std::sync::Arc;

use common::{compute_layouts, create_map};
use epochstore_placement::{FragmentState, GroupLayout, Placement, create_first_table};
use epochstore_protocol::{Generation, GroupId, ServerId, ServerState, StripeId};

/// Returns the holders of 360 stripes whose writers have moved every fragment off the servers that satisfy `is_slow`.
fn write_stripes(layout: &GroupLayout, is_slow: impl Fn(ServerId) -> bool) -> Vec<Vec<ServerId>> {
    let write_stripe = |sequence| {
        let stripe = StripeId { generation: Generation(1), client: 2, sequence };
        let mut holders = Vec::from_iter(layout.choose_holders(stripe, 18));
        for index in 0..holders.len() {
            if is_slow(holders[index]) {
                holders[index] = layout.choose_alternative(stripe, &holders, index, &is_slow).unwrap();
            }
        }
        let plan = layout.plan_holders(stripe, &holders, |_| FragmentState::Stored);
        assert!(plan.into_iter().eq(holders.iter().copied().map(Some)));
        holders
    };
    (0..360).map(write_stripe).collect()
}

fn is_overloaded(placement: &Placement, group: GroupId, stripes: &[Vec<ServerId>]) -> bool {
    placement.has_overloaded_substitute(group, stripes.iter().map(|holders| (&holders[..], 1)))
}

#[test]
fn fragments_of_slow_racks_spread_evenly_and_stay() {
    for (server_count, rack_count, slow_count) in [(512, 32, 1), (512, 32, 4), (32, 32, 4), (64, 32, 3), (1000, 40, 2)]
    {
        let placement = Placement::new(Arc::new(create_map(server_count, server_count, rack_count)));
        let get_rack = |server: ServerId| server.0 as usize % rack_count;
        let is_slow = |server| get_rack(server) % 7 == 0 && get_rack(server) < 7 * slow_count;
        let (mut server_loads, mut rack_loads) = (vec![0_u32; server_count], vec![0_u32; rack_count]);
        for group in (0..placement.get_map().parameters.group_count).map(GroupId) {
            let stripes = write_stripes(placement.get_layout(group), is_slow);
            assert!(!is_overloaded(&placement, group, &stripes));
            assert!(BTreeSet::from_iter(&stripes).len() <= 18);
            for holders in stripes {
                assert_eq!(BTreeSet::from_iter(holders.iter().copied().map(get_rack)).len(), 18);
                holders.iter().for_each(|&holder| rack_loads[get_rack(holder)] += 1);
                holders.iter().for_each(|&holder| server_loads[holder.0 as usize] += 1);
            }
        }
        let mean_load = f64::from(rack_loads.iter().sum::<u32>()) / (rack_count - slow_count) as f64;
        let rack_excess = f64::from(*rack_loads.iter().max().unwrap()) / mean_load;
        let server_excess =
            f64::from(*server_loads.iter().max().unwrap()) / mean_load * (server_count / rack_count) as f64;
        println!("{server_count} servers, {slow_count} slow racks: {rack_excess:.3} {server_excess:.3}");
        assert!(rack_excess < 1.08 && server_excess < 1.12);
    }
}

#[test]
fn a_single_server_has_an_alternative_in_every_pool_with_a_further_server_in_its_rack() {
    for (server_count, rack_count) in [(19, 0), (27, 9), (36, 18), (40, 20), (100, 4), (144, 9), (288, 18), (30, 1)] {
        for layout in compute_layouts(&create_map(server_count, server_count, rack_count)) {
            assert!(layout.members.len() <= 36);
            write_stripes(&layout, |server| server == layout.members[5]);
        }
    }
}

#[test]
fn failures_and_returns_end_no_other_substitution() {
    for (server_count, rack_count) in [(24, 12), (100, 0), (512, 32)] {
        let mut map = create_map(server_count, server_count, rack_count);
        let healthy_layouts = compute_layouts(&map);
        for state in [ServerState::Down, ServerState::Returning, ServerState::Slow, ServerState::Recovered] {
            map.servers.iter_mut().skip(3).step_by(rack_count.max(12)).for_each(|entry| entry.state = state);
            for (layout, healthy) in compute_layouts(&map).iter().zip(&healthy_layouts) {
                let is_up = |server: &&ServerId| map.servers[server.0 as usize].state.is_up();
                assert!(healthy.members.iter().filter(is_up).all(|member| layout.members.contains(member)));
                // A writer uses only the substitutes that the healthy map has too.
                let stripes = write_stripes(layout, |server| server == layout.members[0]);
                let is_retained = |it| healthy.members.contains(it) || layout.get_regular_members().contains(it);
                assert!(stripes.iter().flatten().all(is_retained));
            }
        }
    }
}

#[test]
fn a_spare_and_a_light_substitute_are_overloaded() {
    let (mut map, group) = (create_map(24, 24, 0), GroupId(0));
    map.change_table(&create_first_table(&map)).unwrap();
    let healthy = Placement::new(Arc::new(map.clone()));
    let (layout, member) = (healthy.get_layout(group), healthy.get_layout(group).members[4]);
    let moved_stripes = write_stripes(layout, |server| server == member);
    assert!(!is_overloaded(&healthy, group, &moved_stripes));
    map.set_weight(&layout.get_substitutes()[..1], "0.1".parse().unwrap()).unwrap();
    assert!(is_overloaded(&Placement::new(Arc::new(map.clone())), group, &moved_stripes));
    let stripes = write_stripes(&compute_layouts(&map)[0], |server| server == member);
    assert!(!stripes.iter().flatten().any(|&holder| holder == layout.get_substitutes()[0]));
    map.servers[member.0 as usize].state = ServerState::Down;
    assert!(layout.has_reassigned_slot(&compute_layouts(&map)[0]));
    let spare_stripes = write_stripes(&compute_layouts(&map)[0], |_| false);
    for (stripe_count, expected) in [(31, false), (32, true)] {
        let holder_lists = [(&spare_stripes[0][..], stripe_count)];
        assert_eq!(healthy.has_overloaded_substitute(group, holder_lists), expected);
    }
}

#[test]
fn a_light_substitute_takes_no_fragment_of_a_slow_or_failed_holder() {
    let mut map = create_map(19, 19, 0);
    map.change_table(&create_first_table(&map)).unwrap();
    let healthy = compute_layouts(&map).swap_remove(0);
    let (light_server, slow_server) = (healthy.get_substitutes()[0], healthy.members[4]);
    map.set_weight(&[light_server], "0.1".parse().unwrap()).unwrap();
    map.servers[slow_server.0 as usize].state = ServerState::Slow;
    let layout = compute_layouts(&map).swap_remove(0);
    assert_eq!(layout.get_stripe_width_max(), 17);
    for holders in write_stripes(&layout, |_| false) {
        assert!(holders.len() == 17 && !holders.contains(&light_server), "{holders:?}");
    }
    let stripe = StripeId { generation: Generation(1), client: 2, sequence: 3 };
    let get_state = |index| if index == 4 { FragmentState::Missing } else { FragmentState::Stored };
    assert_eq!(layout.plan_holders(stripe, healthy.get_regular_members(), get_state)[4], None);
}

#[test]
fn only_a_return_or_a_reintegration_reassigns_a_slot() {
    use ServerState::{Down, Recovered, Returning, Slow, Up};
    let compute_layout = |state| {
        let mut map = create_map(24, 24, 0);
        let member = compute_layouts(&map)[0].members[4];
        map.servers[member.0 as usize].state = state;
        compute_layouts(&map).swap_remove(0)
    };
    for (earlier, later, expected) in [
        (Up, Slow, false),
        (Slow, Recovered, false),
        (Up, Down, false),
        (Returning, Up, false),
        (Down, Returning, true),
        (Recovered, Up, true),
        (Slow, Up, true),
    ] {
        let actual = compute_layout(later).has_reassigned_slot(&compute_layout(earlier));
        assert_eq!(actual, expected, "from {earlier:?} to {later:?}");
    }
}

#[test]
fn a_small_rack_beside_a_large_one_gets_no_third_holder() {
    let mut map = create_map(48, 48, 12);
    map.servers[..12].iter_mut().for_each(|entry| entry.fault_domain = "large".into());
    for layout in compute_layouts(&map) {
        let stripe = StripeId { generation: Generation(1), client: 2, sequence: 3 };
        let mut holders = Vec::from_iter(layout.choose_holders(stripe, 18));
        while let Some(server) = layout.choose_alternative(stripe, &holders, 0, |_| false) {
            holders.push(server);
        }
        let count_holders = |rack| holders.iter().filter(|it| it.0 >= 12 && it.0 % 12 == rack).count();
        assert!((0..12).all(|rack| count_holders(rack) <= 2), "{holders:?}");
    }
}
