//! The count of `Down` servers at which automatic exclusion pauses. The pool service enforces it, and `status` predicts it.

use std::collections::{BTreeMap, BTreeSet};

use crate::{PARITY_COUNT_MIN, PoolMap, ServerId, ServerState};

/// Automatic exclusion leaves enough servers for the narrowest stripe.
pub const UP_COUNT_MIN: usize = 1 + PARITY_COUNT_MIN;
/// Automatic exclusion pauses once one in this many servers is down: the cause is then probably not in the servers.
const DOWN_FRACTION_DIVISOR: usize = 4;
/// In a small pool, this many servers can be down although they exceed the fraction.
const DOWN_COUNT_ALLOWANCE: usize = 3;

/// What one failure stops.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FailureUnit {
    /// One server.
    Server,
    /// All servers of one fault domain.
    Domain,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct DomainCounts {
    down_count: usize,
    server_count: usize,
}

/// The servers of each fault domain that have started and are not excluded, and how many of them are down.
#[derive(Clone, Debug)]
pub struct DownCounts(Vec<DomainCounts>);

impl DownCounts {
    /// Counts `failed_servers` as down, in addition to those that `map` marks.
    pub fn new(map: &PoolMap, failed_servers: &[ServerId]) -> Self {
        let mut domains = BTreeMap::<_, DomainCounts>::new();
        for (server, entry) in map.iter_servers() {
            if entry.is_reachable() || entry.has_started() && entry.state == ServerState::Down {
                let key = (&entry.fault_domain, entry.fault_domain.is_empty().then_some(server));
                let counts = domains.entry(key).or_default();
                counts.server_count += 1;
                counts.down_count += usize::from(!entry.is_reachable() || failed_servers.contains(&server));
            }
        }
        Self(domains.into_values().collect())
    }

    /// Returns whether few enough servers are down, regardless of their fault domains.
    pub fn is_within_fraction(&self) -> bool {
        self.count_down_servers() <= self.compute_down_count_max()
    }

    /// Like [`Self::is_within_fraction`], but one fault domain counts as one server. The down servers and two with old
    /// disks must still be no majority, which could start the pool from old state.
    pub fn is_within_limit(&self) -> bool {
        let down_count = self.count_down_servers();
        let domain_down_count = self.0.iter().map(|counts| counts.down_count).max().unwrap_or(0);
        self.is_within_fraction()
            || down_count - domain_down_count < self.compute_down_count_max()
                && down_count + PARITY_COUNT_MIN <= self.count_servers() / 2
    }

    /// Returns how many further failures stay within the limit, whichever they are. The result is at most `count_max`.
    pub fn count_allowed_failures(&self, unit: FailureUnit, count_max: usize) -> usize {
        let mut seen_counts = BTreeSet::new();
        let candidates = self.0.iter().enumerate().filter(|&(_, &counts)| {
            count_max > 0 && counts.down_count < counts.server_count && seen_counts.insert(counts)
        });
        let results = candidates.map(|(index, counts)| {
            let mut next = self.clone();
            next.0[index].down_count = match unit {
                FailureUnit::Server => counts.down_count + 1,
                FailureUnit::Domain => counts.server_count,
            };
            if next.is_within_limit() { 1 + next.count_allowed_failures(unit, count_max - 1) } else { 0 }
        });
        results.min().unwrap_or(0)
    }

    /// Returns an upper bound of the down servers within the limit, whichever they are.
    pub fn compute_down_count_bound(&self) -> usize {
        let (count_max, domain_sizes) =
            (self.compute_down_count_max(), self.0.iter().map(|counts| counts.server_count));
        let count_with_domain = count_max - 1 + domain_sizes.max().unwrap_or(0);
        count_max.max(count_with_domain.min((self.count_servers() / 2).saturating_sub(PARITY_COUNT_MIN)))
    }

    fn count_down_servers(&self) -> usize {
        self.0.iter().map(|counts| counts.down_count).sum()
    }

    fn count_servers(&self) -> usize {
        self.0.iter().map(|counts| counts.server_count).sum()
    }

    fn compute_down_count_max(&self) -> usize {
        DOWN_COUNT_ALLOWANCE.max(self.count_servers() / DOWN_FRACTION_DIVISOR)
    }
}
