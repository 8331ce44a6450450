//! The poll sets of earlier maps. Servers that are cut off with such a map still poll its set, so a revocation needs half of
//! each. A set expires once half of its members have a later map, because a poll does not count their answers.

use std::collections::BTreeMap;

use epochstore_protocol::{MapVersion, PollSet, PoolMap, ServerId};
use serde::{Deserialize, Serialize};

/// Part of the pool service's state. Each key is the first map version with another set.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct FormerPollSets(BTreeMap<MapVersion, PollSet>);

impl FormerPollSets {
    pub fn record_map_change(&mut self, previous_map: &PoolMap, map: &PoolMap) {
        let previous_set = PollSet::from_map(previous_map);
        if previous_set != PollSet::from_map(map) {
            self.0.insert(map.version, previous_set);
        }
    }

    pub fn iter_sets(&self) -> impl Iterator<Item = &PollSet> {
        self.0.values()
    }

    /// Returns the keys of the sets in which no further poll can succeed. `get_map_version` returns a version that a server
    /// is known to have. One that has never started in the current `map` gets a later map before it answers a poll.
    pub fn list_expired_sets(
        &self,
        map: &PoolMap,
        get_map_version: impl Fn(ServerId) -> Option<MapVersion>,
    ) -> Vec<MapVersion> {
        let has_started = |server| map.get_server(server).is_some_and(|entry| entry.has_started());
        let is_expired = |&(&end_version, set): &(&MapVersion, &PollSet)| {
            !set.has_majority(|server| has_started(server) && get_map_version(server) < Some(end_version))
        };
        self.0.iter().filter(is_expired).map(|(&end_version, _)| end_version).collect()
    }

    pub fn remove_sets(&mut self, end_versions: &[MapVersion]) {
        self.0.retain(|end_version, _| !end_versions.contains(end_version));
    }
}

/// Returns whether a poll under `own_version` succeeds, given the map version of each server that has answered with the same
/// revocations.
pub(super) fn is_poll_successful(
    set: &PollSet,
    own_version: MapVersion,
    get_map_version: impl Fn(ServerId) -> Option<MapVersion>,
) -> bool {
    set.has_majority(|server| get_map_version(server).is_some_and(|version| version <= own_version))
}

#[cfg(test)]
mod tests {
    use epochstore_protocol::{Incarnation, PoolId, PoolParameters, ServerEntry, ServerState};
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn add_server(map: &mut PoolMap) {
        let (address, fault_domain, changed_version) = (String::new(), String::new(), map.version);
        let (state, incarnation) = (ServerState::Up, Incarnation(1));
        map.servers.push(ServerEntry { address, fault_domain, state, incarnation, changed_version });
    }

    /// Servers are added, excluded and reintegrated, and each receives maps at random. After each step, the revocation
    /// reaches a random subset. Returns the counts of the complete revocations and of the expired sets.
    fn simulate_map_changes(seed: u64) -> (usize, usize) {
        let mut random = StdRng::seed_from_u64(seed);
        let mut map = PoolMap::new(PoolParameters { pool: PoolId(1), group_count: 1, initial_server_count: 5 });
        (0..random.random_range(5..12)).for_each(|_| add_server(&mut map));
        let (mut known_maps, mut former_sets) = (vec![map.clone(); map.servers.len()], FormerPollSets::default());
        let (mut revocation_count, mut expired_count) = (0, 0);
        for _ in 0..30 {
            let previous_map = map.clone();
            map.version.0 += 1;
            match map.servers.get_mut(random.random_range(0..previous_map.servers.len() + 3)) {
                Some(entry) if entry.state == ServerState::Up => entry.state = ServerState::Excluded,
                Some(entry) => entry.state = ServerState::Up,
                None => add_server(&mut map),
            }
            former_sets.record_map_change(&previous_map, &map);
            known_maps.resize(map.servers.len(), map.clone());
            known_maps.iter_mut().filter(|_| random.random_bool(0.1)).for_each(|known| *known = map.clone());
            let get_version = |server: ServerId| known_maps[server.0 as usize].version;
            let expired = former_sets.list_expired_sets(&map, |server| Some(get_version(server)));
            former_sets.remove_sets(&expired);
            expired_count += expired.len();

            let lacks_revocation = Vec::from_iter(known_maps.iter().map(|_| random.random_bool(0.45)));
            let is_silent = |server: ServerId| lacks_revocation[server.0 as usize];
            if !former_sets.iter_sets().chain([&PollSet::from_map(&map)]).any(|set| set.has_majority(is_silent)) {
                revocation_count += 1;
                for known in &known_maps {
                    let get_answer = |server| is_silent(server).then(|| get_version(server));
                    assert!(!is_poll_successful(&PollSet::from_map(known), known.version, get_answer), "seed={seed}");
                }
            }
        }
        (revocation_count, expired_count)
    }

    #[test]
    fn no_poll_under_any_map_succeeds_without_a_complete_revocation() {
        let counts = Vec::from_iter((0..500).map(simulate_map_changes));
        assert!(
            counts.iter().filter(|&&(revocation_count, expired_count)| revocation_count * expired_count > 0).count()
                > 400
        );
    }
}
