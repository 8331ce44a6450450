use super::*;
use crate::failure_units::tests::build_map;

const STEP: Duration = Duration::from_millis(100);
const SECOND: Duration = Duration::from_secs(1);
const RACK_COUNT: u32 = 12;

/// A leader of 12 racks. Server `i` is in rack `i % RACK_COUNT`, and reports its entry of `causes` in each step.
struct Leader {
    now: Duration,
    map: PoolMap,
    policy: SpeedPolicy,
    causes: BTreeMap<u32, SlowCause>,
    late_servers: Vec<u32>,
    is_congested: bool,
    busy_end: Duration,
}

/// The seconds since the start of a run, the new state, and the servers of one map version.
type Version = (u64, ServerState, Vec<u32>);

impl Leader {
    fn new() -> Self {
        Self {
            now: 100 * SECOND,
            map: build_map(4 * RACK_COUNT, RACK_COUNT),
            policy: SpeedPolicy::default(),
            causes: BTreeMap::new(),
            late_servers: Vec::new(),
            is_congested: false,
            busy_end: Duration::ZERO,
        }
    }

    fn run_for(&mut self, seconds: u32) -> Vec<Version> {
        let (start_time, mut versions) = (self.now, Vec::new());
        while self.now < start_time + seconds * SECOND {
            let (now, map) = (self.now, &self.map);
            self.late_servers.iter().for_each(|&server| self.policy.record_late_server(now, map, ServerId(server)));
            for (server, entry) in map.iter_servers() {
                let cause = self.causes.get(&server.0).copied();
                if cause.is_some() != entry.state.is_slow() {
                    self.policy.record_report(now, map, server, entry.changed_version, cause);
                }
            }
            let (units, unused_servers) = (&FailureUnits::new(map), &BTreeSet::new());
            let (is_congested, idle_duration) = (self.is_congested, now.saturating_sub(self.busy_end));
            let context = PolicyContext { now, map, units, unused_servers, is_congested, idle_duration };
            let mut servers = Vec::from_iter(self.policy.take_marks(context).iter().map(|mark| mark.server));
            let state = if servers.is_empty() { ServerState::Recovered } else { ServerState::Slow };
            if servers.is_empty() {
                servers = self.policy.list_returning_units(context).concat();
                servers.iter().for_each(|&server| self.policy.record_return(now, server));
            }
            if !servers.is_empty() {
                self.map.version = self.map.get_next_version();
                for server in &servers {
                    let entry = &mut self.map.servers[server.0 as usize];
                    (entry.state, entry.changed_version) = (state, self.map.version);
                }
                versions.push(((now - start_time).as_secs(), state, servers.iter().map(|server| server.0).collect()));
            }
            self.now += STEP;
        }
        versions
    }
}

fn list_rack(rack: u32) -> Vec<u32> {
    (0..4).map(|index| rack + index * RACK_COUNT).collect()
}

#[test]
fn two_servers_with_a_common_cause_make_their_unit_slow_in_one_version() {
    for (cause, expected) in [(SlowCause::ReceiveRate, list_rack(1)), (SlowCause::WriteRate, vec![1, 13])] {
        let mut leader = Leader::new();
        leader.causes.extend([(1, cause), (13, cause)]);
        assert_eq!(leader.run_for(10), [(0, ServerState::Slow, expected)], "cause={cause:?}");
    }
}

#[test]
fn one_late_server_is_slow_alone_and_stays_slow_while_it_is_late() {
    let mut leader = Leader { late_servers: vec![1], ..Leader::new() };
    assert_eq!(leader.run_for(300), [(0, ServerState::Slow, vec![1])]);
}

#[test]
fn hold_grows_with_each_relapse_and_decays() {
    let mut leader = Leader::new();
    for (stable_seconds, expected_seconds) in [(0, 15), (0, 60), (0, 240), (600, 30)] {
        leader.run_for(stable_seconds);
        leader.late_servers = vec![1, 13];
        assert_eq!(leader.run_for(1), [(0, ServerState::Slow, list_rack(1))]);
        leader.late_servers.clear();
        assert_eq!(
            leader.run_for(expected_seconds),
            [(u64::from(expected_seconds) - 1, ServerState::Recovered, list_rack(1))]
        );
    }
}

#[test]
fn return_waits_for_an_idle_pool_up_to_a_timeout() {
    for (busy_seconds, expected_seconds) in [(40, 48), (1000, 180)] {
        let mut leader = Leader { late_servers: vec![1, 13], ..Leader::new() };
        leader.busy_end = leader.now + busy_seconds * SECOND;
        leader.run_for(1);
        leader.late_servers.clear();
        assert_eq!(leader.run_for(200), [(expected_seconds - 1, ServerState::Recovered, list_rack(1))]);
    }
}

#[test]
fn reported_cause_has_a_hold_unless_its_test_is_reliable() {
    for (cause, expected_seconds) in [(SlowCause::WriteRate, 0), (SlowCause::ResponseDelay, 14)] {
        let mut leader = Leader { causes: [(1, cause)].into(), ..Leader::new() };
        leader.run_for(1);
        leader.causes.clear();
        assert_eq!(leader.run_for(30), [(expected_seconds, ServerState::Recovered, vec![1])], "cause={cause:?}");
    }
}

#[test]
fn pool_is_not_idle_while_another_server_is_late() {
    let mut leader = Leader { late_servers: vec![1, 2], ..Leader::new() };
    leader.run_for(1);
    leader.late_servers = vec![2];
    assert_eq!(leader.run_for(60), []);
    leader.late_servers.clear();
    assert_eq!(leader.run_for(30), [(7, ServerState::Recovered, vec![1, 2])]);
}

#[test]
fn siblings_return_without_the_servers_that_remain_slow() {
    let mut leader = Leader::new();
    leader.causes.extend([(1, SlowCause::SendRate), (13, SlowCause::SendRate)]);
    let expected = [(0, ServerState::Slow, list_rack(1)), (35, ServerState::Recovered, vec![25, 37])];
    assert_eq!(leader.run_for(300), expected);
}

#[test]
fn congestion_delays_reports_but_neither_lateness_nor_a_lack_of_space() {
    let mut leader = Leader { is_congested: true, ..Leader::new() };
    leader.causes.insert(1, SlowCause::WriteRate);
    assert_eq!(leader.run_for(1), [(0, ServerState::Slow, vec![1])]);
    leader.causes.insert(2, SlowCause::WriteRate);
    assert_eq!(leader.run_for(8), [(7, ServerState::Slow, vec![2])]);
    leader.causes.insert(3, SlowCause::AvailableSpace);
    assert_eq!(leader.run_for(1), [(0, ServerState::Slow, vec![3])]);
    leader.late_servers = list_rack(4);
    assert_eq!(leader.run_for(1), [(0, ServerState::Slow, list_rack(4))]);
}

#[test]
fn oldest_unit_returns_early_beyond_a_third_of_the_units() {
    let mut leader = Leader { busy_end: Duration::MAX, ..Leader::new() };
    for rack in 0..4 {
        leader.late_servers = list_rack(rack);
        assert_eq!(leader.run_for(4), [(0, ServerState::Slow, list_rack(rack))]);
    }
    leader.late_servers = list_rack(4);
    assert_eq!(leader.run_for(30), [(0, ServerState::Slow, list_rack(4)), (0, ServerState::Recovered, list_rack(0))]);
}

#[test]
fn new_leader_holds_the_slow_servers_that_it_finds() {
    let mut leader = Leader { late_servers: list_rack(1), ..Leader::new() };
    leader.run_for(1);
    (leader.policy, leader.late_servers) = (SpeedPolicy::default(), Vec::new());
    assert_eq!(leader.run_for(30), [(15, ServerState::Recovered, list_rack(1))]);
}
