//! Placement is part of the stored format: an existing pool would not find its data if these values changed.

mod common;

use common::{compute_layouts, create_map};
use epochstore_placement::{locate_chunk, locate_dkey, locate_target};
use epochstore_protocol::{ContainerId, Generation, ObjectId, ServerState, StripeId, compute_crc32c, encode};

#[test]
fn keys_map_to_the_released_groups() {
    let object = ObjectId(0x0123_4567_89ab_cdef_0011_2233_4455_6677);
    let groups = [
        locate_chunk(1000, ContainerId(1), object, 0),
        locate_chunk(144, ContainerId(2), object, 1 << 50),
        locate_dkey(1000, ContainerId(1), object, b""),
        locate_dkey(1000, ContainerId(1), object, b"temperature"),
    ];
    assert_eq!(groups.map(|group| group.0), [745, 83, 538, 15]);
}

#[test]
fn groups_map_to_the_released_servers() {
    let stripe = StripeId { generation: Generation(7), client: 8, sequence: 9 };
    let pools = [(5, 5, 0, 130), (5, 30, 0, 130), (36, 36, 0, 144), (36, 45, 9, 144), (1000, 1000, 40, 1000)];
    let checksums = pools.map(|(initial_count, server_count, domain_count, group_count)| {
        let mut map = create_map(initial_count, server_count, domain_count);
        map.parameters.group_count = group_count;
        map.servers[2].state = ServerState::Down;
        let layouts = compute_layouts(&map);
        let servers: Vec<(Vec<_>, _)> =
            layouts.iter().map(|layout| (layout.choose_holders(stripe, 18).collect(), &layout.replicas)).collect();
        compute_crc32c(&encode(&servers))
    });
    // The first pool has its value since format 1, the extended ones since format 4, and the others since format 6.
    assert_eq!(checksums, [2111154032, 2916302633, 3038093728, 2751072294, 4127806238]);
}

#[test]
fn stripes_map_to_the_released_targets() {
    let locate = |sequence| locate_target(StripeId { generation: Generation(7), client: 8, sequence }, 16);
    assert_eq!([1, 2, 3].map(locate), [12, 9, 12]);
}

fn compute_layout_checksums(states: &[ServerState]) -> [u32; 8] {
    let pools = [(5, 5, 0), (20, 20, 0), (36, 36, 9), (5, 6, 0), (6, 10, 0), (5, 24, 0), (6, 27, 9), (480, 512, 16)];
    pools.map(|(initial_count, server_count, domain_count)| {
        let mut servers = Vec::new();
        for &state in states {
            let mut map = create_map(initial_count, server_count, domain_count);
            for index in [2, server_count - 1] {
                map.servers[index].state = state;
                for mut layout in compute_layouts(&map) {
                    // The released layouts had 18 substitutes beside a slow or recovered member, and otherwise none.
                    let regular_members = layout.get_regular_members();
                    let has_substitutes =
                        regular_members.iter().any(|it| map.servers[it.0 as usize].state.has_substitutes());
                    layout.members.truncate(regular_members.len() + if has_substitutes { 18 } else { 0 });
                    servers.push((layout.members, layout.replicas));
                }
            }
        }
        compute_crc32c(&encode(&servers))
    })
}

/// A leader accepts receipts only from members, so it must agree with every writer on the substitutes.
#[test]
fn substitutes_and_their_choice_are_those_of_format_7() {
    let pools = [(20, 20, 0), (36, 36, 9), (6, 27, 9), (100, 100, 4), (480, 512, 32)];
    let checksums = pools.map(|(initial_count, server_count, domain_count)| {
        let mut servers = Vec::new();
        for state in [ServerState::Up, ServerState::Slow, ServerState::Recovered, ServerState::Down] {
            let mut map = create_map(initial_count, server_count, domain_count);
            map.servers[2].state = state;
            for (sequence, layout) in (0..).zip(compute_layouts(&map)) {
                let stripe = StripeId { generation: Generation(7), client: 8, sequence };
                let holders = Vec::from_iter(layout.choose_holders(stripe, 18));
                servers.push((layout.choose_alternative(stripe, &holders, 0, |_| false), holders, layout.members));
            }
        }
        compute_crc32c(&encode(&servers))
    });
    assert_eq!(checksums, [2837234280, 2284904684, 1442087136, 1810424392, 1862365343]);
}

#[test]
fn layouts_without_spares_are_those_of_format_4() {
    use ServerState::{Recovered, Returning, Slow, SlowBackup, Up};
    assert_eq!(
        compute_layout_checksums(&[Up, Slow, SlowBackup, Recovered, Returning]),
        [907698359, 4277960339, 3277825741, 1146087119, 1187254912, 2650398579, 1221735994, 350929727]
    );
}

#[test]
fn layouts_with_spares_are_those_of_format_6() {
    use ServerState::{Down, Draining, Excluded};
    assert_eq!(
        compute_layout_checksums(&[Down, Draining, Excluded]),
        [2139924669, 1719553028, 2031779883, 2801324489, 2151227420, 1132997529, 3264570367, 1211990767]
    );
}
