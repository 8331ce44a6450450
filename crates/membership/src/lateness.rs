//! Finds the servers that answer seconds later than the others. See `journal/late-servers.md`.
//!
//! Each voter of the pool service pings the reported servers in *rounds*, directly and through witnesses, and pings the
//! witnesses too. A server's *lag* is the count of rounds since the last one that it has answered. A verdict needs no
//! message from the suspect, and a voter whose own link is late reaches none, because its witnesses lag too.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochstore_protocol::{PoolMap, ServerId};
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
/// A verdict includes the servers of the same unit that have this many.
const SIBLING_LATE_ROUND_COUNT_MIN: usize = 3;
const WITNESS_COUNT_MIN: usize = 2;
const WITNESS_COUNT_MAX: usize = 12;
const WITNESS_LIFETIME_ROUND_COUNT: usize = 64;
const REPORT_LIFETIME_ROUND_COUNT: usize = 40;
/// With two pings per suspect and round, this bounds the traffic. Further reports are dropped, and come again.
const SUSPECT_COUNT_MAX: usize = 128;
/// A probe index has the target's id in this many low bits, and the round above them.
const SERVER_BIT_COUNT: u32 = 32;

/// What the owner of a monitor has to do.
#[derive(Debug)]
pub struct LatenessOutput {
    /// The pings to send.
    pub pings: Vec<Ping>,
    /// The servers to avoid. Each round repeats them, also once they are slow.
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
        let (last_round, mut pings, mut late_units) = (self.round, Vec::new(), BTreeSet::new());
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
            late_units.extend((suspect.late_round_count == LATE_ROUND_COUNT_MIN).then(|| units.get_unit(server)));
            pings.push(create_ping(server, None));
            let relay = prompt_witnesses.choose(rng).filter(|_| !map.is_slow(server));
            pings.extend(relay.map(|(_, relay)| create_ping(server, Some(*relay))));
            true
        });
        if self.suspects.is_empty() {
            self.witnesses.clear();
            return None;
        }
        if self.witnesses.len() < WITNESS_COUNT_MIN || last_round.is_multiple_of(WITNESS_LIFETIME_ROUND_COUNT) {
            let candidates = map.iter_servers().map(|(server, _)| server).filter(|&it| is_peer(it) && !map.is_slow(it));
            let witnesses = units.choose_outside_peers(own_server, candidates, WITNESS_COUNT_MAX, rng);
            self.witnesses = witnesses.into_iter().map(|id| (id, self.witnesses.get(&id).and_then(|it| *it))).collect();
        }
        let other_witnesses = self.witnesses.keys().filter(|witness| !self.suspects.contains_key(witness));
        pings.extend(other_witnesses.map(|&witness| create_ping(witness, None)));
        self.round += 1;
        let late_suspects = self.suspects.iter().filter(|(server, suspect)| {
            suspect.late_round_count >= SIBLING_LATE_ROUND_COUNT_MIN && late_units.contains(&units.get_unit(**server))
        });
        Some(LatenessOutput { pings, late_servers: late_suspects.map(|(&server, _)| server).collect() })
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

#[cfg(test)]
mod tests {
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
}
