//! The load of the servers that replace a failed server or fault domain.

mod common;

use common::{compute_regular_layouts, create_map};
use epochstore_protocol::ServerState;

#[test]
fn busiest_server_has_at_most_one_slot_above_the_mean_after_a_fault_domain_fails() {
    let pools = [(36, 0), (40, 10), (160, 10), (512, 32), (512, 16), (1000, 40)];
    let results = pools.map(|(server_count, domain_count)| {
        let unit_count = if domain_count == 0 { server_count } else { domain_count };
        let compute_excess = |failed_unit| {
            let (mut map, mut loads) =
                (create_map(server_count, server_count, domain_count), vec![0_usize; server_count]);
            map.servers
                .iter_mut()
                .skip(failed_unit)
                .step_by(unit_count)
                .for_each(|entry| entry.state = ServerState::Down);
            compute_regular_layouts(&map)
                .iter()
                .flat_map(|layout| &layout.members)
                .for_each(|member| loads[member.0 as usize] += 1);
            let up_count = server_count - server_count / unit_count;
            loads.iter().max().unwrap() - loads.iter().sum::<usize>().div_ceil(up_count)
        };
        (0..unit_count).map(compute_excess).max().unwrap()
    });
    assert!(results.iter().all(|&excess| excess <= 1), "excess={results:?} in pools={pools:?}");
}
