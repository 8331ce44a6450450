//! Finds the servers that answer seconds later than the others. See `journal/late-servers.md`.
//!
//! Each voter of the pool service pings the reported servers in *rounds*, directly and through witnesses, and pings the
//! witnesses too. A server's *lag* is the count of rounds since the last one that it has answered. A verdict needs no
//! message from the suspect, and a voter whose own link is late reaches none, because its witnesses lag too.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochstore_protocol::{MEMBER_COUNT_MAX, PARITY_COUNT_MIN, PoolMap, ServerId, ServerState};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::{FailureUnits, Ping};

/// The time between two rounds. A lag counts rounds, so it omits the time in which this process did not run.
pub const LATENESS_ROUND_INTERVAL: Duration = Duration::from_millis(250);
/// A suspect is late in a round if its lag is this many times the rounds that two thirds of the witnesses need.
const LAG_FACTOR: usize = 4;
/// The shortest round trip that can be late.
pub(crate) const LATE_ROUND_TRIP_MIN: Duration = LATENESS_ROUND_INTERVAL.saturating_mul(LAG_FACTOR as u32);
/// If the witnesses lag more, the whole pool is congested, and an exclusion would only add to its load.
const WITNESS_LAG_MAX: usize = 3;
/// A verdict needs this many more late rounds than others.
const LATE_ROUND_COUNT_MIN: usize = 8;
const WITNESS_COUNT_MIN: usize = 2;
const WITNESS_COUNT_MAX: usize = 12;
const WITNESS_LIFETIME_ROUND_COUNT: usize = 64;
const REPORT_LIFETIME_ROUND_COUNT: usize = 40;
/// With two pings per suspect and round, this bounds the traffic. Further reports are dropped, and come again.
const SUSPECT_COUNT_MAX: usize = 128;
/// A late server becomes slow only while at most one in this many failure units is then down or late.
const AVOIDED_UNIT_FRACTION_DIVISOR: usize = 8;
/// In a small pool, up to this many can be although they exceed the fraction: one per three units, and as many as may fail.
const AVOIDED_UNIT_ALLOWANCE: usize = 3;
/// A probe index has the target's id in this many low bits, and the round above them.
const SERVER_BIT_COUNT: u32 = 32;

/// What the owner of a monitor has to do.
#[derive(Debug)]
pub struct LatenessOutput {
    /// The pings to send.
    pub pings: Vec<Ping>,
    /// The servers to exclude, the latest first. Each round repeats them until the map changes.
    pub late_servers: Vec<ServerId>,
}

#[derive(Default)]
struct Suspect {
    /// The last round before its first ping.
    start_round: usize,
    report_round: usize,
    answered_round: Option<usize>,
    late_round_count: usize,
}

/// One voter's measurements of the reported servers.
#[derive(Default)]
pub struct LatenessMonitor {
    /// The last round that was sent.
    round: usize,
    suspects: BTreeMap<ServerId, Suspect>,
    /// Each with the last round that it has answered.
    witnesses: BTreeMap<ServerId, Option<usize>>,
}

impl LatenessMonitor {
    /// Starts or continues to measure `suspect`, and the rest of its unit, so that a late rack costs one map version. The
    /// owner then calls [`Self::poll_round`], unless it is due to.
    pub fn record_report(&mut self, map: &PoolMap, units: &FailureUnits, suspect: ServerId) {
        let round = self.round;
        for server in [suspect].into_iter().chain(units.list_siblings(map, suspect)) {
            if self.suspects.len() < SUSPECT_COUNT_MAX || self.suspects.contains_key(&server) {
                let new = Suspect { start_round: round, ..Suspect::default() };
                self.suspects.entry(server).or_insert(new).report_round = round;
            }
        }
    }

    /// Notes the acknowledgment of a ping. Ignores a `probe_index` that this monitor has not issued.
    pub fn record_acknowledgment(&mut self, probe_index: usize) {
        let (round, server) = (probe_index >> SERVER_BIT_COUNT, ServerId(probe_index as u32));
        if round > self.round {
            return;
        }
        let suspect = self.suspects.get_mut(&server).filter(|suspect| round > suspect.start_round);
        let suspect_round = suspect.map(|suspect| &mut suspect.answered_round);
        for answered_round in suspect_round.into_iter().chain(self.witnesses.get_mut(&server)) {
            *answered_round = Some(round).max(*answered_round);
        }
    }

    /// Starts the next round of the voter on `own_server`. Returns `None` if there is no suspect.
    pub fn poll_round(
        &mut self,
        map: &PoolMap,
        units: &FailureUnits,
        own_server: ServerId,
        rng: &mut impl Rng,
    ) -> Option<LatenessOutput> {
        let is_peer = |server| server != own_server && map.get_server(server).is_some_and(|entry| entry.is_reachable());
        let (last_round, mut pings, mut late_servers) = (self.round, Vec::new(), Vec::new());
        let create_ping = |target: ServerId, relay| {
            let probe_index = (last_round + 1) << SERVER_BIT_COUNT | target.0 as usize;
            Ping { probe_index, target, relay }
        };
        self.witnesses.retain(|&witness, _| is_peer(witness));
        let mut witness_lags = Vec::from_iter(self.witnesses.iter().map(|(&witness, answered_round)| {
            (answered_round.map_or(usize::MAX, |round| last_round - round), witness)
        }));
        witness_lags.sort_unstable();
        self.suspects.retain(|&server, suspect| {
            let prompt_witnesses = list_prompt_witnesses(&witness_lags, units, server);
            let witness_lag = prompt_witnesses.last().map(|(lag, _)| *lag);
            let lag = last_round - suspect.answered_round.unwrap_or(suspect.start_round);
            let is_late = witness_lag.is_some_and(|witness_lag| lag >= LAG_FACTOR * (witness_lag + 1));
            suspect.late_round_count = (suspect.late_round_count.saturating_add_signed(if is_late { 1 } else { -1 }))
                .min(LATE_ROUND_COUNT_MIN);
            let is_refuted = suspect.answered_round.is_some() && (lag < LAG_FACTOR || suspect.late_round_count == 0);
            if is_refuted || !is_peer(server) || suspect.report_round + REPORT_LIFETIME_ROUND_COUNT <= last_round {
                return false;
            }
            if suspect.late_round_count == LATE_ROUND_COUNT_MIN {
                late_servers.push((std::cmp::Reverse(lag), server));
            }
            pings.push(create_ping(server, None));
            pings.extend(prompt_witnesses.choose(rng).map(|(_, relay)| create_ping(server, Some(*relay))));
            true
        });
        if self.suspects.is_empty() {
            self.witnesses.clear();
            return None;
        }
        if self.witnesses.len() < WITNESS_COUNT_MIN || last_round.is_multiple_of(WITNESS_LIFETIME_ROUND_COUNT) {
            let candidates = map.iter_servers().map(|(server, _)| server).filter(|&server| is_peer(server));
            let witnesses = units.choose_outside_peers(own_server, candidates, WITNESS_COUNT_MAX, rng);
            self.witnesses = witnesses.into_iter().map(|id| (id, self.witnesses.get(&id).and_then(|it| *it))).collect();
        }
        let other_witnesses = self.witnesses.keys().filter(|witness| !self.suspects.contains_key(witness));
        pings.extend(other_witnesses.map(|&witness| create_ping(witness, None)));
        self.round += 1;
        late_servers.sort_unstable();
        Some(LatenessOutput { pings, late_servers: late_servers.into_iter().map(|(_, server)| server).collect() })
    }
}

/// Returns the fastest two thirds of the witnesses outside the unit of `suspect`, or none if those are too few or too late.
/// `witness_lags` and the result are in ascending order.
fn list_prompt_witnesses(
    witness_lags: &[(usize, ServerId)],
    units: &FailureUnits,
    suspect: ServerId,
) -> Vec<(usize, ServerId)> {
    let is_outside = |(_, witness): &(usize, ServerId)| units.get_unit(*witness) != units.get_unit(suspect);
    let mut witnesses = Vec::from_iter(witness_lags.iter().copied().filter(is_outside));
    witnesses.truncate((2 * witnesses.len()).div_ceil(3));
    let is_prompt = witnesses.len() >= WITNESS_COUNT_MIN && witnesses.iter().all(|(lag, _)| *lag <= WITNESS_LAG_MAX);
    if is_prompt { witnesses } else { Vec::new() }
}

/// Returns the new states of those `late_servers` that the leader avoids, within the budget of failure units.
///
/// The fragments of a `Down` server count as lost. So a server becomes `Slow` instead, if a stripe could otherwise have
/// more down holders than parities. An excluded server counts as down until it is among `unused_servers`.
pub fn choose_late_states(
    map: &PoolMap,
    units: &FailureUnits,
    late_servers: &[ServerId],
    unused_servers: &BTreeSet<ServerId>,
) -> Vec<(ServerId, ServerState)> {
    let (mut unit_sizes, mut down_counts) = (BTreeMap::<_, usize>::new(), BTreeMap::<_, usize>::new());
    let mut remaining_units = BTreeSet::new();
    for (server, entry) in map.iter_servers().filter(|(_, entry)| entry.has_started()) {
        let is_down = match entry.state {
            ServerState::Excluded => !unused_servers.contains(&server),
            state => state == ServerState::Down,
        };
        if is_down || entry.is_reachable() {
            *unit_sizes.entry(units.get_unit(server)).or_default() += 1;
        }
        if is_down {
            *down_counts.entry(units.get_unit(server)).or_default() += 1;
        }
        if !matches!(entry.state, ServerState::Draining | ServerState::Excluded) {
            remaining_units.insert(units.get_unit(server));
        }
    }
    let server_count: usize = unit_sizes.values().sum();
    // A group's members are spread evenly over the units, or in proportion to their sizes, or by weight within the table's limit.
    let table_limit = map.table.as_ref().map_or(0, |table| table.get_domain_limits().member_count_max.into());
    let common_limit = MEMBER_COUNT_MAX.div_ceil(remaining_units.len().max(1)).max(table_limit);
    let count_holders_max =
        |unit: &ServerId| common_limit.max((MEMBER_COUNT_MAX * unit_sizes[unit]).div_ceil(server_count));
    let allowance = (unit_sizes.len() / 3).clamp(PARITY_COUNT_MIN, AVOIDED_UNIT_ALLOWANCE);
    let avoided_count_max = allowance.max(unit_sizes.len() / AVOIDED_UNIT_FRACTION_DIVISOR);
    let reachable = late_servers.iter().filter_map(|&server| {
        map.get_server(server)
            .filter(|entry| entry.is_reachable() && entry.has_started())
            .map(|entry| (server, entry.state))
    });
    let slow = reachable.clone().filter(|(_, state)| *state == ServerState::Slow);
    let slow_units = slow.map(|(server, _)| units.get_unit(server));
    let mut avoided_units = BTreeSet::from_iter(slow_units.chain(down_counts.keys().copied()));
    let choose_state = |(server, state): (ServerId, ServerState)| {
        let (unit, mut new_counts) = (units.get_unit(server), down_counts.clone());
        *new_counts.entry(unit).or_default() += 1;
        let down_holder_count: usize = new_counts.iter().map(|(unit, count)| count_holders_max(unit).min(*count)).sum();
        let new_state = if down_holder_count <= PARITY_COUNT_MIN {
            down_counts = new_counts;
            ServerState::Down
        } else {
            let is_allowed = avoided_units.contains(&unit) || avoided_units.len() < avoided_count_max;
            let is_changed = state.is_up() && state != ServerState::Slow && !map.is_in_maintenance(server);
            (is_allowed && is_changed).then_some(ServerState::Slow)?
        };
        avoided_units.insert(unit);
        Some((server, new_state))
    };
    reachable.filter_map(choose_state).collect()
}

#[cfg(test)]
mod tests {
    use epochstore_protocol::{DomainLimits, TableChange};
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;
    use crate::failure_units::tests::build_map;

    /// Reports `suspects` in each round, and returns the late servers of the last. `get_lag` gets the target and the relay.
    fn run_rounds(suspects: &[u32], get_lag: impl Fn(u32, Option<u32>) -> usize) -> Vec<u32> {
        let (map, mut monitor, rng) = (build_map(40, 10), LatenessMonitor::default(), &mut StdRng::seed_from_u64(1));
        let (units, mut answers, mut late_servers) = (FailureUnits::new(&map), Vec::new(), Vec::new());
        for round in 0..60 {
            suspects.iter().for_each(|&suspect| monitor.record_report(&map, &units, ServerId(suspect)));
            late_servers.clear();
            if let Some(output) = monitor.poll_round(&map, &units, ServerId(0), rng) {
                let get_round = |ping: &Ping| round + get_lag(ping.target.0, ping.relay.map(|relay| relay.0));
                answers.extend(output.pings.iter().map(|ping| (get_round(ping), ping.probe_index)));
                late_servers.extend(output.late_servers.iter().map(|server| server.0));
            }
            let due_answers = answers.extract_if(.., |(answer_round, _)| *answer_round == round);
            due_answers.for_each(|(_, probe_index)| monitor.record_acknowledgment(probe_index));
        }
        late_servers
    }

    #[test]
    fn server_is_late_only_relative_to_prompt_witnesses() {
        let cases = [(3, 0, false), (4, 0, true), (7, 1, false), (8, 1, true), (16, 3, true), (40, 4, false)];
        for (suspect_lag, witness_lag, expected) in cases {
            let late_servers = run_rounds(&[5], |target, _| if target == 5 { suspect_lag } else { witness_lag });
            let expected = Vec::from_iter(expected.then_some(5));
            assert_eq!(late_servers, expected, "suspect_lag={suspect_lag} witness_lag={witness_lag}");
        }
    }

    #[test]
    fn late_path_to_one_voter_is_no_late_server() {
        assert_eq!(run_rounds(&[5], |target, relay| if target == 5 && relay.is_none() { 20 } else { 0 }), []);
    }

    #[test]
    fn unknown_acknowledgments_and_servers_are_ignored() {
        let (map, mut monitor) = (build_map(40, 10), LatenessMonitor::default());
        let units = FailureUnits::new(&map);
        [0, 5, u32::MAX].into_iter().for_each(|server| monitor.record_report(&map, &units, ServerId(server)));
        monitor.record_acknowledgment(usize::MAX << SERVER_BIT_COUNT | 5);
        monitor.poll_round(&map, &units, ServerId(0), &mut StdRng::seed_from_u64(1));
        assert_eq!(Vec::from_iter(monitor.suspects.keys().map(|server| server.0)), [5, 10, 15, 20, 25, 30, 35]);
    }

    /// Returns the servers that become down, and those that become slow.
    fn choose_states(map: &PoolMap, late_servers: &[u32]) -> [Vec<u32>; 2] {
        let late_servers = Vec::from_iter(late_servers.iter().copied().map(ServerId));
        let states = choose_late_states(map, &FailureUnits::new(map), &late_servers, &BTreeSet::new());
        [ServerState::Down, ServerState::Slow]
            .map(|expected| states.iter().filter(|(_, state)| *state == expected).map(|(server, _)| server.0).collect())
    }

    #[test]
    fn budget_counts_the_units_that_are_already_down() {
        let cases = [(10, [vec![13], vec![1, 2]]), (20, [vec![1], vec![2]]), (40, [vec![1], vec![2, 13, 4]])];
        for (domain_count, expected) in cases {
            let mut map = build_map(40, domain_count);
            map.servers[3].state = ServerState::Down;
            let late_servers = if domain_count == 10 { [13, 1, 2, 3, 4, 5] } else { [1, 2, 3, 13, 4, 5] };
            assert_eq!(choose_states(&map, &late_servers), expected, "domain_count={domain_count}");
        }
    }

    #[test]
    fn no_stripe_gets_more_down_holders_than_parities() {
        // A stripe has two fragments in each of nine racks, one in each of 18, and six in each of three.
        assert_eq!(choose_states(&build_map(27, 9), &[0, 9, 18, 1, 10, 19]), [vec![0, 9, 18], vec![1, 10, 19]]);
        assert_eq!(choose_states(&build_map(36, 18), &[0, 18, 1, 19, 2]), [vec![0, 18, 1, 19], vec![2]]);
        assert_eq!(choose_states(&build_map(12, 3), &[0, 3, 6, 9]), [vec![0, 3], vec![6, 9]]);
        assert_eq!(choose_states(&build_map(8, 8), &[0, 1, 2]), [vec![0, 1], vec![]]);
    }

    #[test]
    fn excluded_server_counts_as_down_until_it_is_unused() {
        let mut map = build_map(18, 9);
        map.servers[1].state = ServerState::Excluded;
        assert_eq!(choose_states(&map, &[0, 9]), [vec![0], vec![9]]);
        let late_servers = [0, 9].map(ServerId);
        let states = choose_late_states(&map, &FailureUnits::new(&map), &late_servers, &[ServerId(1)].into());
        assert_eq!(states, late_servers.map(|server| (server, ServerState::Down)));
    }

    #[test]
    fn limit_of_a_weighted_table_raises_the_holders_per_domain() {
        let mut map = build_map(36, 18);
        assert_eq!(choose_states(&map, &[0, 18, 1]), [vec![0, 18, 1], vec![]]);
        let domain_limits = DomainLimits { member_count_max: 2, replica_count_max: 1 };
        map.change_table(&TableChange { map_version: map.version, domain_limits, rows: Vec::new() }).unwrap();
        assert_eq!(choose_states(&map, &[0, 18, 1]), [vec![0, 18], vec![1]]);
    }

    #[test]
    fn drained_domains_raise_the_holders_of_the_others() {
        let mut map = build_map(36, 18);
        [17, 35].into_iter().for_each(|index| map.servers[index].state = ServerState::Draining);
        assert_eq!(choose_states(&map, &[0, 18, 1]), [vec![0, 18], vec![1]]);
    }

    #[test]
    fn late_slow_servers_count_towards_the_budget_and_are_not_marked_again() {
        let mut map = build_map(32, 32);
        let states = [ServerState::Down, ServerState::Down, ServerState::Slow, ServerState::Slow];
        map.servers.iter_mut().zip(states).for_each(|(entry, state)| entry.state = state);
        assert_eq!(choose_states(&map, &[4, 5, 2]), [vec![], vec![4]]);
    }
}
