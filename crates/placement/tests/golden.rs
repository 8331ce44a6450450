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
    // The extended pools have their values since format 4, and the others since format 1.
    assert_eq!(checksums, [2111154032, 2916302633, 3878765099, 2751072294, 3421219918]);
}

#[test]
fn stripes_map_to_the_released_targets() {
    let locate = |sequence| locate_target(StripeId { generation: Generation(7), client: 8, sequence }, 16);
    assert_eq!([1, 2, 3].map(locate), [12, 9, 12]);
}

/// The code of 0.4.0 computed the expected checksums.
#[test]
fn layouts_in_every_server_state_are_those_of_format_4() {
    use ServerState::{Down, Draining, Excluded, Recovered, Returning, Slow, SlowBackup, Up};
    let pools = [(5, 5, 0), (20, 20, 0), (36, 36, 9), (5, 6, 0), (6, 10, 0), (5, 24, 0), (6, 27, 9), (480, 512, 16)];
    let checksums = pools.map(|(initial_count, server_count, domain_count)| {
        let mut servers = Vec::new();
        for state in [Up, Down, Draining, Excluded, Slow, SlowBackup, Recovered, Returning] {
            let mut map = create_map(initial_count, server_count, domain_count);
            for index in [2, server_count - 1] {
                map.servers[index].state = state;
                servers.extend(compute_layouts(&map).into_iter().map(|layout| (layout.members, layout.replicas)));
            }
        }
        compute_crc32c(&encode(&servers))
    });
    assert_eq!(
        checksums,
        [352782600, 1202264585, 1102301714, 2251296099, 1634677044, 2549236650, 1059278395, 380881248]
    );
}
