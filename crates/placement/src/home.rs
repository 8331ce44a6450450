//! The placements of a pool without failures.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use epochstore_protocol::{FragmentId, GroupId, PoolMap, ServerId, ServerState};

use crate::Placement;

/// Gives each fragment's *homes*: the servers on which it is placed while none is down or slow, in the pool at its creation,
/// with all extensions, also with all exclusions, and under the placement table. A rebuild does not change them.
pub struct HomePlacement(Vec<Placement>);

impl HomePlacement {
    /// Derives the earlier placements from the current `map`.
    pub fn new(map: &PoolMap) -> Self {
        let (mut extended, mut current) = (PoolMap { table: None, ..map.clone() }, map.clone());
        extended.servers.iter_mut().for_each(|entry| entry.state = ServerState::Up);
        for entry in &mut current.servers {
            if !matches!(entry.state, ServerState::Draining | ServerState::Excluded) {
                entry.state = ServerState::Up;
            }
        }
        let mut initial = extended.clone();
        initial.servers.truncate(map.parameters.initial_server_count as usize);
        let mut maps = vec![initial, extended, PoolMap { table: None, ..current.clone() }, current];
        maps.dedup();
        Self(maps.into_iter().map(Arc::new).map(Placement::new).collect())
    }

    /// Returns the homes of `fragment` in `group`.
    pub fn list_homes(&self, group: GroupId, fragment: FragmentId) -> BTreeSet<ServerId> {
        let index = usize::from(fragment.index);
        let layouts = self.0.iter().filter_map(|placement| placement.find_layout(group));
        layouts.filter_map(|layout| layout.choose_holders(fragment.stripe, index + 1).nth(index)).collect()
    }
}

/// For each server, how many copies in a sample have it as a home.
#[derive(Default)]
pub struct HomeCounts {
    sample_count: usize,
    counts: BTreeMap<ServerId, usize>,
}

impl HomeCounts {
    /// `homes` are those of up to `sample_count` copies.
    pub fn add_sample(&mut self, sample_count: usize, homes: impl IntoIterator<Item = ServerId>) {
        self.sample_count += sample_count;
        homes.into_iter().for_each(|home| *self.counts.entry(home).or_default() += 1);
    }

    /// Returns the fraction of the sample whose home is `server`, and the highest such fraction of another server.
    fn get_fractions(&self, server: ServerId) -> (f64, f64) {
        let other_count = self.counts.iter().filter(|(other, _)| **other != server).map(|(_, count)| count).max();
        let get_fraction = |count: Option<&usize>| count.map_or(0.0, |&count| count as f64 / self.sample_count as f64);
        (get_fraction(self.counts.get(&server)), get_fraction(other_count))
    }

    /// Returns whether the sample is empty, or `server` is a home of most copies, and of more than any other server.
    pub fn is_at_home(&self, server: ServerId) -> bool {
        let (own_fraction, other_fraction) = self.get_fractions(server);
        self.sample_count == 0 || own_fraction > other_fraction.max(0.5)
    }

    /// Returns whether another server is a home of more than `fraction_min` of the copies, and of more than `server`.
    pub fn has_other_home(&self, server: ServerId, fraction_min: f64) -> bool {
        let (own_fraction, other_fraction) = self.get_fractions(server);
        other_fraction > own_fraction.max(fraction_min)
    }
}
