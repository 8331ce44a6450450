//! Tests the pool state machine: map changes, containers, snapshots and horizons.

mod maintenance_window;
mod snapshots;

use epochstore_protocol::{
    CatalogVersion, ConfigurationId, ContainerOptions, CredentialId, Incarnation, MapVersion, NewServer, Redundancy,
    Retention, ServerId, ServerState, UsageReport, decode, encode,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::containers::PROVISIONAL_PIN_LIFETIME;
use super::*;

const NOW: Duration = Duration::from_secs(1_000_000);
const SECOND: Duration = Duration::from_secs(1);
const CONTAINER: ContainerId = ContainerId(1);

fn make_server(index: u32) -> NewServer {
    NewServer { address: format!("host-{index}:7000"), fault_domain: String::new() }
}

fn make_format(server_count: u32) -> PoolRequest {
    PoolRequest::Format { servers: (0..server_count).map(make_server).collect(), group_count: 8 }
}

fn make_instance(server: u32, incarnation: u32) -> ServerInstance {
    ServerInstance { server: ServerId(server), incarnation: Incarnation(incarnation) }
}

fn make_registration(server: u32, previous: u32, process_token: u64) -> MembershipChange {
    MembershipChange::Register { previous: make_instance(server, previous), process_token }
}

fn make_creation(token: u64, name: &str) -> PoolRequest {
    PoolRequest::CreateContainer { token, name: name.into(), options: ContainerOptions::default() }
}

fn make_recording(token: u64, name: &str, epoch: Epoch, lifetime: Option<Duration>) -> PoolRequest {
    PoolRequest::RecordSnapshot { token, container: CONTAINER, name: name.into(), epoch, lifetime }
}

fn make_ids(servers: &[u32]) -> Vec<ServerId> {
    servers.iter().copied().map(ServerId).collect()
}

/// Returns a pool with all servers up and one container.
fn create_pool(server_count: u32) -> PoolState {
    let mut state = PoolState::new(PoolId(1));
    state.execute_request(NOW, &make_format(server_count)).unwrap();
    state.change_membership(&(0..server_count).map(|server| make_registration(server, 0, 1)).collect::<Vec<_>>());
    state.execute_request(NOW, &make_creation(0, "storm")).unwrap();
    state
}

fn get_server_state(state: &PoolState, server: usize) -> ServerState {
    state.get_map().unwrap().servers[server].state
}

fn get_retention(state: &PoolState) -> &Retention {
    &state.get_catalog().containers[&CONTAINER].retention
}

fn advance_horizon(state: &mut PoolState, now: Duration, limit: Epoch, is_urgent: bool) -> Epoch {
    state.execute_request(now, &PoolRequest::AdvanceHorizon { container: CONTAINER, limit, is_urgent }).unwrap();
    get_retention(state).horizon
}

#[track_caller]
fn assert_refused(state: &mut PoolState, request: PoolRequest, expected_text: &str) {
    let before = (state.get_map().cloned(), state.get_catalog().clone());
    let message = state.execute_request(NOW, &request).unwrap_err().to_string();
    assert!(message.contains(expected_text), "{message:?} does not contain {expected_text:?}");
    assert_eq!((state.get_map().cloned(), state.get_catalog().clone()), before);
}

#[test]
fn format_is_validated_and_idempotent() {
    let mut state = PoolState::new(PoolId(1));
    assert_refused(&mut state, PoolRequest::ListContainers, "not formatted");
    assert_refused(&mut state, make_format(4), "at least 5 servers");
    assert_refused(&mut state, PoolRequest::Format { servers: vec![make_server(0); 5], group_count: 8 }, "twice");
    let mut state = create_pool(5);
    assert_eq!(state.execute_request(NOW, &make_format(5)), Ok(PoolReply::Done));
    assert_eq!(state.get_map().unwrap().version, MapVersion(2));
    assert_refused(&mut state, make_format(6), "formatted with other servers");
    let server = NewServer { address: "host".into(), fault_domain: String::new() };
    assert_refused(&mut state, PoolRequest::Extend(vec![make_server(5), server]), "host:port");
    for _ in 0..2 {
        state.execute_request(NOW, &PoolRequest::Extend(vec![make_server(5)])).unwrap();
        assert_eq!(state.get_map().unwrap().version, MapVersion(3));
    }
}

#[test]
fn delayed_changes_do_not_affect_a_newer_incarnation() {
    let mut state = create_pool(5);
    state.change_membership(&[make_registration(0, 1, 20), make_registration(0, 2, 20)]);
    state.change_membership(&[make_registration(0, 1, 10), MembershipChange::MarkDown(make_instance(0, 1))]);
    assert_eq!(state.find_registration("host-0:7000", 20), Some(make_instance(0, 2)));
    assert_eq!(state.find_registration("host-0:7000", 10), None);
    assert_eq!(get_server_state(&state, 0), ServerState::Up);
    assert_eq!(state.get_map().unwrap().version, MapVersion(3));
}

#[test]
fn automatic_exclusion_pauses_above_a_fraction() {
    for (server_count, expected_down_count) in [(5, 2), (6, 3), (18, 4), (20, 5), (1000, 250)] {
        let mut state = create_pool(server_count);
        let changes: Vec<_> = (0..server_count).map(|id| MembershipChange::MarkDown(make_instance(id, 1))).collect();
        state.change_membership(&changes);
        let down_count = state.get_map().unwrap().servers.iter().filter(|entry| !entry.is_reachable()).count();
        assert_eq!(down_count, expected_down_count, "server_count={server_count}");
    }
}

#[test]
fn one_fault_domain_counts_once_in_the_pause_except_in_old_logs() {
    type MakeChange = fn(ServerInstance) -> MembershipChange;
    let cases: [(MakeChange, u32, usize); 3] = [
        (MembershipChange::MarkDown, 8, 17),
        (MembershipChange::MarkDown, 30, 18),
        (MembershipChange::MarkDownWithinFraction, 8, 10),
    ];
    assert_eq!(encode(&MembershipChange::MarkDownWithinFraction(make_instance(0, 1)))[0], 1);
    for (make_change, rack_server_count, expected_down_count) in cases {
        let mut servers = Vec::from_iter((0..40).map(make_server));
        servers[..rack_server_count as usize].iter_mut().for_each(|server| server.fault_domain = "rack".into());
        let mut state = PoolState::new(PoolId(1));
        state.execute_request(NOW, &PoolRequest::Format { servers, group_count: 8 }).unwrap();
        state.change_membership(&Vec::from_iter((0..40).map(|server| make_registration(server, 0, 1))));
        state.change_membership(&Vec::from_iter((0..40).map(|server| make_change(make_instance(server, 1)))));
        let down_count = state.get_map().unwrap().servers.iter().filter(|entry| !entry.is_reachable()).count();
        assert_eq!(down_count, expected_down_count);
    }
}

#[test]
fn server_is_unused_until_it_is_up_again() {
    let mut state = create_pool(10);
    state.change_membership(&[7, 8, 9].map(|server| MembershipChange::MarkDown(make_instance(server, 1))));
    let version = state.get_map().unwrap().version;
    let change = ServerChange::MarkUnused([7, 8, 9].map(|server| (ServerId(server), version)).into());
    state.change_servers(&change).unwrap();
    let mut restored: PoolState = decode(&encode(&state)).unwrap();
    restored.import_history(state.export_history());
    restored.execute_request(NOW, &PoolRequest::Exclude(make_ids(&[0, 1, 7, 8, 9]))).unwrap();

    state.change_membership(&[MembershipChange::Readmit(make_instance(7, 1))]);
    state.change_membership(&[MembershipChange::MarkDown(make_instance(7, 1))]);
    state.change_servers(&change).unwrap();
    assert_refused(&mut state, PoolRequest::Exclude(make_ids(&[0, 1])), "[0, 1, 7]");
}

#[test]
fn draining_and_excluded_states_survive_failures_and_restarts() {
    let mut state = create_pool(8);
    state.execute_request(NOW, &PoolRequest::Drain(make_ids(&[0]))).unwrap();
    state.execute_request(NOW, &PoolRequest::Exclude(make_ids(&[1]))).unwrap();
    state.change_membership(&[MembershipChange::MarkDown(make_instance(0, 1))]);
    assert_eq!(get_server_state(&state, 0), ServerState::Down);
    state.change_membership(&[make_registration(0, 1, 2), make_registration(1, 1, 2)]);
    assert_eq!([0, 1].map(|server| get_server_state(&state, server)), [ServerState::Draining, ServerState::Excluded]);
    state.execute_request(NOW, &PoolRequest::Reintegrate(make_ids(&[0, 1]))).unwrap();
    state.change_membership(&[MembershipChange::Readmit(make_instance(1, 2))]);
    assert_eq!([0, 1].map(|server| get_server_state(&state, server)), [ServerState::Up; 2]);
}

#[test]
fn removal_beyond_the_redundancy_is_refused() {
    let mut state = create_pool(10);
    assert_refused(&mut state, PoolRequest::Drain(make_ids(&[0, 1, 2, 3, 4, 5])), "would leave 4 servers");
    assert_refused(&mut state, PoolRequest::Exclude(make_ids(&[0, 1, 2])), "only 2 losses");
    assert_refused(&mut state, PoolRequest::Exclude(make_ids(&[10])), "server 10");
    state.change_membership(&[7, 8, 9].map(|server| MembershipChange::MarkDown(make_instance(server, 1))));
    assert_refused(&mut state, PoolRequest::Exclude(make_ids(&[0])), "[0, 7, 8, 9]");
    state.execute_request(NOW, &PoolRequest::Exclude(make_ids(&[7, 8]))).unwrap();
    state.execute_request(NOW, &PoolRequest::Exclude(make_ids(&[0]))).unwrap();
}

#[test]
fn repeated_token_returns_the_first_result() {
    let mut state = create_pool(5);
    let first = state.execute_request(NOW, &make_creation(7, "other"));
    assert_eq!(state.execute_request(NOW, &make_creation(7, "other")), first);
    assert_refused(&mut state, make_creation(8, "other"), "already exists");

    let deletion =
        PoolRequest::DeleteSnapshot { token: 2, container: CONTAINER, name: "a".into(), is_expiring_only: false };
    state.execute_request(NOW, &make_recording(1, "a", Epoch(5), None)).unwrap();
    state.execute_request(NOW, &deletion).unwrap();
    state.execute_request(NOW, &make_recording(3, "a", Epoch(6), None)).unwrap();
    assert_eq!(state.execute_request(NOW, &deletion), Ok(PoolReply::Done));
    assert_eq!(get_retention(&state).pins, [Epoch(6)]);

    for token in 0..tokens::TOKEN_COUNT_MAX as u64 {
        state.execute_request(NOW, &make_creation(100 + token, "")).unwrap_err();
    }
    assert_refused(&mut state, make_creation(7, "other"), "already exists");
}

#[test]
fn invalid_catalog_requests_are_refused() {
    let mut state = create_pool(5);
    assert_refused(&mut state, make_creation(1, "a/b"), "'/'");
    assert_refused(&mut state, make_creation(2, "a\n"), "control character");
    let options =
        ContainerOptions { redundancy: Redundancy { data_count: 0, parity_count: 2 }, ..ContainerOptions::default() };
    assert_refused(&mut state, PoolRequest::CreateContainer { token: 3, name: "a".into(), options }, "data_count=0");
    assert_refused(&mut state, PoolRequest::DeleteContainer(ContainerId(2)), "id 2");
    state.execute_request(NOW, &make_recording(4, "a", Epoch(5), None)).unwrap();
    let deletion =
        PoolRequest::DeleteSnapshot { token: 5, container: CONTAINER, name: "a".into(), is_expiring_only: true };
    assert_refused(&mut state, deletion, "permanent");
    advance_horizon(&mut state, NOW, Epoch(9), true);
    assert_refused(&mut state, make_recording(6, "b", Epoch(6), None), "below horizon 9");
    state.execute_request(NOW, &make_recording(7, "b", Epoch(5), None)).unwrap();
}

#[test]
fn horizon_trails_by_the_history_window_and_reaches_the_limit() {
    let mut state = create_pool(5);
    let limit = Epoch(Epoch::from_unix_time(NOW - 9 * SECOND - SECOND / 2).0 + 3);
    assert_eq!(advance_horizon(&mut state, NOW, limit, false), Epoch::from_unix_time(NOW - 10 * SECOND));
    assert!(!state.is_horizon_advance_due(NOW + SECOND / 4, CONTAINER, limit, false));
    assert_eq!(advance_horizon(&mut state, NOW + SECOND * 3 / 4, limit, false), limit);
    assert_eq!(advance_horizon(&mut state, NOW, Epoch::from_unix_time(NOW), true), Epoch::from_unix_time(NOW));
}

#[test]
fn overlapping_provisional_pins_freeze_the_horizon_without_starving_it() {
    let mut state = create_pool(5);
    let begin_snapshot = |state: &mut PoolState, token| {
        state.execute_request(NOW, &PoolRequest::BeginSnapshot { token, container: CONTAINER }).unwrap()
    };
    assert_eq!(begin_snapshot(&mut state, 1), PoolReply::Horizon(Epoch::ZERO));
    assert_eq!(advance_horizon(&mut state, NOW, Epoch(50), true), Epoch::ZERO);
    assert_eq!(begin_snapshot(&mut state, 2), PoolReply::Horizon(Epoch(50)));
    assert_eq!(advance_horizon(&mut state, NOW, Epoch(90), true), Epoch::ZERO);
    state.execute_request(NOW, &make_recording(1, "a", Epoch(10), None)).unwrap();
    assert_eq!((get_retention(&state).horizon, &get_retention(&state).pins[..]), (Epoch(50), &[Epoch(10)][..]));
    assert_eq!(state.get_next_expiry(), Some(NOW + PROVISIONAL_PIN_LIFETIME));
    state.expire_pins(NOW + PROVISIONAL_PIN_LIFETIME);
    assert_eq!(get_retention(&state).horizon, Epoch(90));
    assert_refused(&mut state, make_recording(2, "b", Epoch(60), None), "below horizon");
}

#[test]
fn expiring_snapshot_keeps_its_lifetime_on_a_skewed_clock() {
    let mut state = create_pool(5);
    state.execute_request(NOW, &make_recording(1, "a", Epoch(10), Some(5 * SECOND))).unwrap();
    let renewal = PoolRequest::RenewSnapshot { container: CONTAINER, name: "a".into(), lifetime: 20 * SECOND };
    state.execute_request(NOW, &renewal).unwrap();
    let skewed = NOW + 3600 * SECOND;
    state.rebase_clock(NOW, skewed);
    state.expire_pins(skewed + 19 * SECOND);
    assert_eq!(get_retention(&state).pins, [Epoch(10)]);
    state.expire_pins(skewed + 20 * SECOND);
    assert_eq!((get_retention(&state).pins.len(), state.get_next_expiry()), (0, None));
}

#[test]
fn configuration_swap_succeeds_only_from_the_recorded_id() {
    let mut state = create_pool(5);
    let make_id = |version| ConfigurationId { map_version: MapVersion(version), attempt: 0 };
    let make_configuration = |version| GroupConfiguration { id: make_id(version), replicas: vec![make_instance(0, 1)] };
    for (expected, proposed, recorded) in [(0, 2, 2), (0, 3, 2), (2, 1, 2), (2, 4, 4)] {
        let (group, configuration) = (GroupId(7), make_configuration(proposed));
        let swaps = vec![ConfigurationSwap { group, expected: make_id(expected), configuration }];
        let reply = state.execute_request(NOW, &PoolRequest::SwapConfigurations(swaps));
        assert_eq!(reply, Ok(PoolReply::Configurations(vec![(group, make_configuration(recorded))])));
    }
    assert_refused(&mut state, PoolRequest::GetConfigurations(vec![GroupId(8)]), "group_count=8");
}

#[test]
fn catalog_delta_from_any_older_version_reproduces_the_catalog() {
    let mut random = StdRng::seed_from_u64(1);
    let mut state = create_pool(5);
    let mut history = vec![VersionedCatalog::default()];
    for token in 1..500 {
        let container = ContainerId(state.get_catalog().last_container.0.saturating_sub(random.random_range(0..3)));
        let name = format!("name-{}", random.random_range(0..20));
        let request = match random.random_range(0..6) {
            0 => make_creation(token, &name),
            1 => PoolRequest::DeleteContainer(container),
            2 => PoolRequest::RevokeCredential(CredentialId(token)),
            3 => PoolRequest::AdvanceHorizon { container, limit: Epoch(token), is_urgent: true },
            4 => PoolRequest::DeleteSnapshot { token, container, name, is_expiring_only: false },
            _ => PoolRequest::RecordSnapshot { token, container, name, epoch: Epoch(token), lifetime: None },
        };
        let _ = state.execute_request(NOW, &request);
        let mut copy = history[random.random_range(0..history.len())].clone();
        let base_version = CatalogVersion(random.random_range(0..=copy.get_catalog().version.0));
        for earlier in history.iter().rev().take(4) {
            if let Some(edits) = state.get_versioned_catalog().list_edits(earlier.get_catalog().version) {
                let mut edited = earlier.clone();
                // Datagrams can be reordered and repeated.
                edits.iter().rev().chain(&edits).for_each(|edit| _ = edited.apply_edit(edit));
                assert_eq!(&edited, state.get_versioned_catalog());
            }
        }
        if let Some(delta) = state.get_versioned_catalog().compute_delta(base_version) {
            copy.apply_delta(delta);
        }
        assert_eq!(&copy, state.get_versioned_catalog());
        history.push(copy);
    }
    // Snapshots store that epoch separately.
    state.set_logged_epoch(Epoch::ZERO);
    assert_eq!(decode::<PoolState>(&encode(&state)), Ok(state));
}

#[test]
fn recovery_adopts_a_cached_catalog_and_reuses_no_id_or_version() {
    for is_cached in [true, false] {
        let mut survivor = create_pool(5);
        let mut lost = survivor.clone();
        lost.execute_request(NOW, &make_creation(1, "newer")).unwrap();
        let mut cache = lost.get_versioned_catalog().clone();
        survivor.recover_catalog(cache.compute_delta(CatalogVersion(0)).filter(|_| is_cached));
        survivor.execute_request(NOW, &make_creation(2, "newest")).unwrap();
        let name = survivor.get_catalog().containers.get(&ContainerId(2)).map(|record| record.name.as_str());
        assert_eq!(name, is_cached.then_some("newer"));
        cache.apply_delta(survivor.get_versioned_catalog().compute_delta(cache.get_catalog().version).unwrap());
        assert_eq!(&cache, survivor.get_versioned_catalog());
    }
}

#[test]
fn few_servers_can_be_slow_and_only_a_failure_or_a_reintegration_ends_their_substitutes() {
    let set_speed = |server, state| MembershipChange::SetSpeed(make_instance(server, 1), state);
    let list_states =
        |state: &PoolState| Vec::from_iter(state.get_map().unwrap().servers.iter().map(|entry| entry.state));
    for (server_count, expected_count) in [(5, 1), (9, 1), (10, 2), (36, 2), (512, 32)] {
        let mut state = create_pool(server_count);
        state.change_membership(&Vec::from_iter((0..server_count).map(|server| set_speed(server, ServerState::Slow))));
        assert_eq!(list_states(&state).into_iter().filter(|state| state.is_slow()).count(), expected_count);
    }
    let mut state = create_pool(64);
    state.change_membership(&[0, 1, 2].map(|server| set_speed(server, ServerState::Slow)));
    state.change_membership(&[make_registration(0, 1, u64::MAX), MembershipChange::MarkDown(make_instance(1, 1))]);
    state.execute_request(NOW, &PoolRequest::Reintegrate(make_ids(&[2]))).unwrap();
    state.change_membership(&[
        set_speed(0, ServerState::Slow),
        set_speed(1, ServerState::Slow),
        set_speed(2, ServerState::Recovered),
    ]);
    assert_eq!(list_states(&state)[..3], [ServerState::Recovered, ServerState::Down, ServerState::Up]);
}

#[test]
fn a_lowered_quota_has_the_usage_that_was_too_small_to_publish() {
    let mut state = create_pool(5);
    let make_request = |limit_bytes| PoolRequest::SetQuota { container: CONTAINER, limit_bytes: Some(limit_bytes) };
    state.execute_request(NOW, &make_request(1 << 40)).unwrap();
    let accounting_version = state.get_catalog().quotas[&CONTAINER].accounting_version;
    let make_report = |group| UsageReport {
        container: CONTAINER,
        accounting_version,
        group: GroupId(group),
        log_position: 1,
        stored_bytes: 100,
    };
    state.execute_request(NOW, &PoolRequest::ReportUsage((0..8).map(make_report).collect())).unwrap();
    assert_eq!(state.get_catalog().quotas[&CONTAINER].used_bytes, 0);
    state.execute_request(NOW, &make_request(500)).unwrap();
    assert_eq!(state.get_catalog().quotas[&CONTAINER].used_bytes, 800);
}

#[test]
fn branches_of_one_state_share_no_container_id_and_verify_only_their_own_versions() {
    let mut backup = create_pool(5);
    backup.begin_branch(7);
    let common_version = backup.get_catalog().version;
    let [lost, restored] = [1000, 2000].map(|branch| {
        let mut state = backup.clone();
        state.begin_branch(branch);
        for (token, name) in [(1, "first"), (2, "second")] {
            state.execute_request(NOW, &make_creation(token, name)).unwrap();
        }
        state
    });
    let list_ids = |state: &PoolState| Vec::from_iter(state.get_catalog().containers.keys().map(|id| id.0));
    assert_eq!([list_ids(&lost), list_ids(&restored)], [[1, 1002, 1003], [1, 2002, 2003]]);
    let (history, version) = (restored.get_versioned_catalog().get_history(), lost.get_catalog().version);
    assert!(history.contains_catalog(common_version, 7) && history.contains_catalog(version, 2000));
    assert!(!history.contains_catalog(version, 1000));
}

#[test]
fn an_accepted_loss_advances_the_restored_version_once() {
    let get_history = |state: &PoolState| state.get_versioned_catalog().get_history().clone();
    for is_reconstructed in [false, true] {
        let mut state = create_pool(5);
        state.begin_branch(7);
        let (mut copied_history, map) = (get_history(&state), state.get_map().unwrap().clone());
        let (old_stamp, map_version) = (copied_history.continue_stamp(None).unwrap(), map.version);
        if is_reconstructed {
            let reconstruction = Reconstruction { map, configurations: BTreeMap::new(), last_container: CONTAINER };
            state.recover_state(None, Some(reconstruction));
        } else {
            state.forget_log_positions();
        }
        let new_stamp = get_history(&state).continue_stamp(None).unwrap();
        copied_history.apply_suffix(get_history(&state).copy_suffix(map_version, old_stamp.catalog_version));
        let map_version = state.get_map().unwrap().version;
        state.begin_branch(8);
        copied_history.apply_suffix(get_history(&state).copy_suffix(map_version, new_stamp.catalog_version));
        for history in [get_history(&state), copied_history] {
            assert!(history.continue_stamp(Some(old_stamp)).unwrap().restored_version > old_stamp.restored_version);
            assert_eq!(history.continue_stamp(Some(new_stamp)).unwrap().restored_version, new_stamp.restored_version);
        }
    }
}

#[test]
fn usage_follows_a_group_whose_new_leader_has_a_shorter_log() {
    let mut state = create_pool(5);
    state.begin_branch(7);
    state.execute_request(NOW, &PoolRequest::SetQuota { container: CONTAINER, limit_bytes: Some(100) }).unwrap();
    let (accounting_version, group) = (state.get_catalog().quotas[&CONTAINER].accounting_version, GroupId(0));
    let make_report = |log_position, stored_bytes| {
        let report = UsageReport { container: CONTAINER, accounting_version, group, log_position, stored_bytes };
        PoolRequest::ReportUsage(vec![report])
    };
    let id = ConfigurationId { map_version: MapVersion(2), attempt: 0 };
    let configuration = GroupConfiguration { id, replicas: vec![make_instance(0, 1)] };
    let swap = ConfigurationSwap { group, expected: ConfigurationId::default(), configuration };
    for request in [make_report(50, 90), PoolRequest::SwapConfigurations(vec![swap]), make_report(10, 20)] {
        state.execute_request(NOW, &request).unwrap();
    }
    assert_eq!(state.get_catalog().quotas[&CONTAINER].used_bytes, 20);
}
