//! The fault domain of each server, as a number.

use std::collections::BTreeMap;

use epochstore_protocol::{PoolMap, ServerId};

use crate::layout::HolderList;

/// Maps each server to the lowest server id in its fault domain.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct FaultDomains(Vec<ServerId>);

impl FaultDomains {
    pub(crate) fn new(map: &PoolMap) -> Self {
        let mut first_servers = BTreeMap::new();
        let domains = map.iter_servers().map(|(server, entry)| match entry.fault_domain.as_str() {
            "" => server,
            name => *first_servers.entry(name).or_insert(server),
        });
        Self(domains.collect())
    }

    pub(crate) fn get_server_count(&self) -> usize {
        self.0.len()
    }

    /// Returns whether these domains are those of `earlier` and possibly of further servers.
    pub(crate) fn starts_with(&self, earlier: &Self) -> bool {
        self.0.starts_with(&earlier.0)
    }

    pub(crate) fn get_domain(&self, server: ServerId) -> ServerId {
        // A peer with a newer map can name a server that this one lacks.
        *self.0.get(server.0 as usize).unwrap_or(&server)
    }

    /// Returns how many domains can fail, whichever they are, with at most `loss_count_max` of `servers` among them.
    pub(crate) fn count_tolerated_failures(
        &self,
        servers: impl Iterator<Item = ServerId>,
        loss_count_max: usize,
    ) -> usize {
        let mut domains: Vec<_> = servers.map(|server| self.get_domain(server)).collect();
        domains.sort_unstable();
        let mut sizes: Vec<_> = domains.chunk_by(|a, b| a == b).map(<[_]>::len).collect();
        sizes.sort_unstable();
        let is_tolerated = |&count: &usize| sizes.iter().rev().take(count).sum::<usize>() <= loss_count_max;
        (1..=loss_count_max).take_while(is_tolerated).count()
    }

    /// Returns the most of `servers` that are in one fault domain.
    pub(crate) fn count_in_largest_domain(&self, servers: &[ServerId]) -> usize {
        let domains = HolderList::from_iter(servers.iter().map(|&server| self.get_domain(server)));
        domains.iter().map(|domain| domains.iter().filter(|&other| other == domain).count()).max().unwrap_or(0)
    }

    /// Returns how many of `servers` are in the fault domain of `server`.
    pub(crate) fn count_in_domain(&self, servers: &[ServerId], server: ServerId) -> usize {
        let domain = self.get_domain(server);
        servers.iter().filter(|&&other| self.get_domain(other) == domain).count()
    }
}
