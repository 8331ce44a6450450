//! Tests the rules of maintenance windows.

use ServerState::{Down, Draining, Recovered, Slow, SlowBackup};
use epochstore_placement::create_first_table;

use super::*;

/// Returns a pool in which servers 0 to 2 are in a window of 10 s. Server 3 was named too, but was down.
fn create_window() -> PoolState {
    let mut state = create_pool(20);
    state.change_membership(&[MembershipChange::MarkDown(make_instance(3, 1))]);
    state.change_table(create_first_table(state.get_map().unwrap())).unwrap();
    state.execute_request(NOW, &PoolRequest::BeginMaintenance(make_ids(&[0, 1, 2, 3]), 10 * SECOND)).unwrap();
    state
}

/// Returns the states of the first three servers, and the servers of the window.
fn describe_window(state: &PoolState) -> ([ServerState; 3], Vec<u32>) {
    let window = state.get_map().unwrap().get_maintenance_window();
    let servers = window.iter().flat_map(|window| &window.servers).map(|server| server.0).collect();
    ([0, 1, 2].map(|server| get_server_state(state, server)), servers)
}

#[test]
fn running_servers_of_a_window_stay_slow_until_they_are_drained() {
    let mut state = create_window();
    state.change_membership(&[0, 1].map(|server| MembershipChange::MarkDown(make_instance(server, 1))));
    assert_eq!(describe_window(&state), ([Down, Down, Slow], vec![0, 1, 2]));
    state.change_membership(&[
        make_registration(0, 1, 2),
        MembershipChange::Readmit(make_instance(1, 1)),
        MembershipChange::SetSpeed(make_instance(2, 1), Recovered),
    ]);
    state.execute_request(NOW, &PoolRequest::Reintegrate(make_ids(&[0]))).unwrap();
    assert_eq!(describe_window(&state), ([Slow; 3], vec![0, 1, 2]));
    state.execute_request(NOW, &PoolRequest::Drain(make_ids(&[1]))).unwrap();
    assert_eq!(describe_window(&state), ([Slow, Draining, Slow], vec![0, 2]));
    assert_eq!(decode::<PoolState>(&encode(&state)).unwrap(), state);
}

#[test]
fn a_window_expires_at_its_latest_end_time_in_two_steps_that_deltas_carry() {
    let mut state = create_window();
    state.change_membership(&[MembershipChange::MarkDown(make_instance(1, 1))]);
    state.execute_request(NOW, &PoolRequest::BeginMaintenance(make_ids(&[0, 1, 2, 3]), 20 * SECOND)).unwrap();
    let mut copy = PoolMap::clone(state.get_map().unwrap());
    for (seconds, expected) in [
        (19, ([Slow, Down, Slow], vec![0, 1, 2])),
        (20, ([SlowBackup, Down, SlowBackup], vec![0, 2])),
        (20, ([Recovered, Down, Recovered], vec![])),
    ] {
        state.advance_maintenance(NOW + seconds * SECOND).unwrap();
        assert_eq!(describe_window(&state), expected);
        copy = copy.apply_delta(&state.get_map().unwrap().compute_delta(copy.version)).unwrap().unwrap_or(copy);
        assert_eq!(&copy, &**state.get_map().unwrap());
    }
}

#[test]
fn running_servers_of_a_window_do_not_count_as_remaining_after_a_drain() {
    let mut state = create_window();
    let create_drain = |last_server| PoolRequest::Drain((4..=last_server).map(ServerId).collect());
    assert_refused(&mut state, create_drain(15), "would leave 4 servers, and a pool needs 5; end the maintenance");
    state.execute_request(NOW, &create_drain(14)).unwrap();
    state.execute_request(NOW, &PoolRequest::EndMaintenance(make_ids(&[0, 1, 2]))).unwrap();
    state.execute_request(NOW, &create_drain(15)).unwrap();
}
