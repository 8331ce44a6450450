//! The layouts of pools with a fault domain in maintenance.

mod common;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use common::{compute_layouts, create_map};
use epochstore_placement::{Placement, create_first_table, plan_table_change};
use epochstore_protocol::{Generation, MaintenanceWindow, ServerId, ServerState, StripeId};

#[test]
fn a_stop_changes_no_other_member_and_new_stripes_keep_their_spread() {
    // The least width is that of the groups whose other domains have no room for a substitute.
    for (server_count, domain_count, width_min) in [(10, 5, 8), (36, 9, 16), (36, 18, 17), (48, 16, 18), (512, 32, 18)]
    {
        let mut map = create_map(server_count, server_count, domain_count);
        map.change_table(&create_first_table(&map)).unwrap();
        let (healthy_layouts, healthy_balance) =
            (compute_layouts(&map), Placement::new(map.clone().into()).compute_balance());
        let servers = BTreeSet::from_iter((0..server_count as u32).step_by(domain_count).map(ServerId));
        let window = MaintenanceWindow { servers: servers.clone(), end_time: Duration::MAX, is_ending: false };
        Arc::make_mut(map.table.as_mut().unwrap()).maintenance_window = Some(window);
        let [running, stopped] = [ServerState::Slow, ServerState::Down].map(|state| {
            servers.iter().for_each(|server| map.servers[server.0 as usize].state = state);
            compute_layouts(&map)
        });
        let count_domain_max = |holders: &[ServerId]| {
            let count_holders = |domain| holders.iter().filter(|it| it.0 as usize % domain_count == domain).count();
            (0..domain_count).map(count_holders).max()
        };
        for ((healthy, running), stopped) in healthy_layouts.iter().zip(running).zip(stopped) {
            let others = Vec::from_iter(running.members.iter().copied().filter(|member| !servers.contains(member)));
            assert_eq!((&stopped.members, &stopped.replicas), (&others, &running.replicas));
            assert_eq!(stopped.get_stripe_width_max(), running.get_stripe_width_max());
            assert!(stopped.get_stripe_width_max() >= width_min, "{server_count} servers: {stopped:?}");
            for sequence in 0..20 {
                let stripe = StripeId { generation: Generation(1), client: 2, sequence };
                let holders = Vec::from_iter(stopped.choose_holders(stripe, 18));
                assert_eq!(BTreeSet::from_iter(&holders).len(), stopped.get_stripe_width_max());
                assert!(holders.iter().all(|holder| others.contains(holder)));
                assert!(count_domain_max(&holders) <= count_domain_max(healthy.get_regular_members()));
            }
        }
        let map = Arc::new(map);
        assert_eq!(plan_table_change(&map, 2, |_| true, |_| true), None);
        assert_eq!(Placement::new(map).compute_balance().group_counts, healthy_balance.group_counts);
    }
}
