//! The sets of servers whose common failure counts as one.

use std::collections::{BTreeMap, BTreeSet};

use epochstore_protocol::{PoolMap, ServerId};
use rand::Rng;
use rand::seq::SliceRandom;

/// A fault domain with more than one in this many servers is no unit: its silence is as likely to be congestion.
const UNIT_FRACTION_DIVISOR: usize = 3;

/// Maps each server to its unit: its fault domain, or itself. A unit is named by its lowest server id.
#[derive(Debug, Default)]
pub struct FailureUnits(Vec<ServerId>);

impl FailureUnits {
    /// The result depends only on the count of the map's servers, because a server's fault domain never changes.
    pub fn new(map: &PoolMap) -> Self {
        let mut domains = BTreeMap::<&str, (ServerId, usize)>::new();
        for (server, entry) in map.iter_servers().filter(|(_, entry)| !entry.fault_domain.is_empty()) {
            domains.entry(&entry.fault_domain).or_insert((server, 0)).1 += 1;
        }
        let units = map.iter_servers().map(|(server, entry)| match domains.get(entry.fault_domain.as_str()) {
            Some(&(unit, server_count)) if server_count * UNIT_FRACTION_DIVISOR <= map.servers.len() => unit,
            _ => server,
        });
        Self(units.collect())
    }

    /// Returns the count of servers in the map.
    pub fn get_server_count(&self) -> usize {
        self.0.len()
    }

    /// A server that the map lacks is its own unit.
    pub fn get_unit(&self, server: ServerId) -> ServerId {
        self.0.get(server.0 as usize).copied().unwrap_or(server)
    }

    /// Returns the count of distinct units among `servers`.
    pub fn count_units(&self, servers: impl IntoIterator<Item = ServerId>) -> usize {
        BTreeSet::from_iter(servers.into_iter().map(|server| self.get_unit(server))).len()
    }

    /// Returns the other reachable servers of the unit of `server`.
    pub fn list_siblings(&self, map: &PoolMap, server: ServerId) -> Vec<ServerId> {
        let reachable = map.iter_servers().filter(|(_, entry)| entry.is_reachable()).map(|(other, _)| other);
        reachable.filter(|&other| other != server && self.get_unit(other) == self.get_unit(server)).collect()
    }

    /// Returns up to `count` random `candidates` outside the unit of `server`, from as many units as possible.
    pub fn choose_outside_peers(
        &self,
        server: ServerId,
        candidates: impl Iterator<Item = ServerId>,
        count: usize,
        rng: &mut impl Rng,
    ) -> Vec<ServerId> {
        let mut peers = Vec::from_iter(candidates.filter(|&peer| self.get_unit(peer) != self.get_unit(server)));
        let (mut sample, mut units) = (peers.partial_shuffle(rng, 4 * count).0.to_vec(), BTreeSet::new());
        sample.sort_by_cached_key(|&peer| !units.insert(self.get_unit(peer)));
        sample.truncate(count);
        sample
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use epochstore_protocol::{Incarnation, MapVersion, PoolId, PoolParameters, ServerEntry, ServerState};
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;

    /// Server `i` is in fault domain `i % domain_count`.
    pub(crate) fn build_map(server_count: u32, domain_count: u32) -> PoolMap {
        let mut map =
            PoolMap::new(PoolParameters { pool: PoolId(1), group_count: 1, initial_server_count: server_count });
        map.servers.extend((0..server_count).map(|index| ServerEntry {
            address: format!("server-{index}:1"),
            fault_domain: format!("rack-{}", index % domain_count),
            state: ServerState::Up,
            incarnation: Incarnation(1),
            changed_version: MapVersion(1),
        }));
        map
    }

    #[test]
    fn fault_domain_is_a_unit_only_up_to_a_third_of_the_pool() {
        for (domain_count, expected) in [(1, 12), (2, 12), (3, 3), (6, 6)] {
            assert_eq!(FailureUnits::new(&build_map(12, domain_count)).count_units((0..12).map(ServerId)), expected);
        }
    }

    #[test]
    fn outside_peers_are_in_distinct_other_units() {
        let (units, rng) = (FailureUnits::new(&build_map(16, 4)), &mut StdRng::seed_from_u64(1));
        let peers = units.choose_outside_peers(ServerId(5), (0..16).map(ServerId), 3, rng);
        let actual = BTreeSet::from_iter(peers.into_iter().map(|peer| units.get_unit(peer).0));
        assert_eq!(actual, BTreeSet::from([0, 2, 3]));
    }
}
