//! The layouts of pools with slow servers.

mod common;

use std::collections::BTreeSet;
use std::sync::Arc;

use common::{compute_layouts, create_map};
use epochstore_placement::{GroupLayout, Placement};
use epochstore_protocol::{Generation, GroupId, ServerId, ServerState, StripeId};

const SLOW_SERVER: ServerId = ServerId(3);

fn iter_stripes(layout: &GroupLayout, width: usize) -> impl Iterator<Item = (StripeId, Vec<ServerId>)> {
    let stripes = (0..360).map(|sequence| StripeId { generation: Generation(1), client: 2, sequence });
    stripes.map(move |stripe| (stripe, layout.choose_holders(stripe, width).collect()))
}

#[test]
fn one_slow_server_adds_little_more_than_its_share_to_the_busiest_one() {
    for server_count in [19, 20, 24, 36, 72, 128] {
        let mut map = create_map(server_count, server_count, 0);
        map.servers[3].state = ServerState::Slow;
        let mut fragment_counts = vec![0_u32; server_count];
        for (_, holders) in compute_layouts(&map).iter().flat_map(|layout| iter_stripes(layout, 18)) {
            assert_eq!(holders.iter().collect::<BTreeSet<_>>().len(), 18);
            holders.iter().for_each(|holder| fragment_counts[holder.0 as usize] += 1);
        }
        let healthy_count = f64::from(fragment_counts.iter().sum::<u32>()) / server_count as f64;
        let excess = f64::from(*fragment_counts.iter().max().unwrap()) / healthy_count - 1.0;
        println!("server_count={server_count} excess={excess:.4}");
        assert_eq!(fragment_counts[3], 0);
        assert!(excess <= 3.0 / server_count as f64, "server_count={server_count} excess={excess}");
    }
}

#[test]
fn substitutes_and_replacements_keep_the_spread_over_fault_domains() {
    for (server_count, domain_count) in [(10, 5), (18, 9), (19, 19), (27, 9), (36, 9), (36, 18), (64, 11)] {
        let count_domain_max = |servers: &[ServerId]| {
            let count_in_domain = |domain| servers.iter().filter(|server| server.0 % domain_count == domain).count();
            (0..domain_count).map(count_in_domain).max()
        };
        let mut map = create_map(server_count, server_count, domain_count as usize);
        let healthy_layouts = compute_layouts(&map);
        [3, 4].into_iter().for_each(|index| map.servers[index].state = ServerState::Slow);
        for (layout, healthy) in compute_layouts(&map).iter().zip(&healthy_layouts) {
            assert!(layout.get_stripe_width_max() >= healthy.get_regular_members().len() - 2);
            for width in [3, 7, 18] {
                for (stripe, mut holders) in iter_stripes(layout, width).take(20) {
                    assert_eq!(holders.len(), width.min(layout.get_stripe_width_max()));
                    assert!(holders.iter().all(|&holder| !map.is_slow(holder)));
                    assert!(count_domain_max(&holders) <= count_domain_max(healthy.get_regular_members()));
                    holders[0] = layout.choose_replacement(stripe, &holders[1..]).unwrap();
                    assert!(count_domain_max(&holders) <= count_domain_max(healthy.get_regular_members()));
                }
            }
        }
    }
}

#[test]
fn each_change_of_speed_keeps_all_members_and_three_replicas_of_which_one_leads() {
    for server_count in [5, 18, 36, 100] {
        let mut map = create_map(server_count, server_count, 0);
        let healthy_layouts = compute_layouts(&map);
        let mut old_layouts = healthy_layouts.clone();
        for state in [ServerState::Slow, ServerState::SlowBackup, ServerState::Recovered] {
            map.servers[3].state = state;
            let layouts = compute_layouts(&map);
            for (old, new) in old_layouts.iter().zip(&layouts) {
                assert!(old.members.iter().all(|member| new.members.contains(member)));
                assert!(new.replicas.iter().filter(|replica| old.replicas.contains(replica)).count() >= 3);
                assert!(new.replicas.len() == 4 && old.replicas.contains(&new.replicas[0]));
                assert!(!map.is_slow(new.replicas[0]));
                assert!(state != ServerState::Slow || !new.replicas.contains(&SLOW_SERVER));
            }
            let placement = Placement::new(Arc::new(map.clone()));
            for (server, _) in map.iter_servers() {
                let groups = (0..).map(GroupId).zip(&layouts).filter(|(_, layout)| layout.replicas.contains(&server));
                assert!(groups.map(|(group, _)| group).eq(placement.list_replicated_groups(server)));
            }
            old_layouts = layouts;
        }
        for (healthy, recovered) in healthy_layouts.iter().zip(&old_layouts) {
            assert_eq!(healthy.replicas, recovered.replicas);
            assert!(iter_stripes(healthy, 18).take(9).eq(iter_stripes(recovered, 18).take(9)));
        }
    }
}

#[test]
fn slow_server_keeps_its_roles_if_too_few_others_are_up() {
    let mut map = create_map(5, 5, 0);
    (map.servers[0].state, map.servers[3].state) = (ServerState::Down, ServerState::Slow);
    for layout in compute_layouts(&map) {
        assert_eq!((layout.get_stripe_width_max(), layout.replicas.get(3)), (3, Some(&SLOW_SERVER)));
        assert!(layout.is_avoided(SLOW_SERVER));
    }
    map.servers[1].state = ServerState::Down;
    for layout in compute_layouts(&map) {
        assert_eq!((layout.get_stripe_width_max(), layout.replicas.get(2)), (3, Some(&SLOW_SERVER)));
        assert!(!layout.is_avoided(SLOW_SERVER));
    }
}
