//! Keeps a moved fragment from reducing the failures of fault domains that its stripe survives. No I/O.
//!
//! The group's limit per domain is not enough. It is too high for a narrow stripe, and for the small domains beside a large one.

use epochstore_placement::Placement;
use epochstore_protocol::ServerId;

/// The rule for the moves of one stripe.
pub(super) struct DomainSpread<'a> {
    placement: &'a Placement,
    /// A move may raise a domain's count of fragments up to this.
    holder_count_max: usize,
}

impl<'a> DomainSpread<'a> {
    pub fn new(placement: &'a Placement, holders: &[ServerId], parity_count: usize) -> Self {
        let mut spread = Self { placement, holder_count_max: 1 };
        if placement.count_tolerated_domain_failures(holders.iter().copied(), parity_count) < 2 {
            let largest_count = holders.iter().map(|&holder| spread.count_in_domain(holders, holder)).max();
            spread.holder_count_max = largest_count.unwrap_or(1).min(parity_count);
        }
        spread
    }

    /// Returns whether a fragment may move from `holder` to `substitute`. `others` has every server that holds, or may come
    /// to hold, another fragment.
    pub fn is_move_allowed(&self, holder: ServerId, substitute: ServerId, others: &[ServerId]) -> bool {
        self.is_same_domain(holder, substitute) || self.count_in_domain(others, substitute) < self.holder_count_max
    }

    pub fn is_same_domain(&self, server: ServerId, other: ServerId) -> bool {
        self.count_in_domain(&[other], server) == 1
    }

    fn count_in_domain(&self, servers: &[ServerId], server: ServerId) -> usize {
        let get_domain = |server| self.placement.get_map().get_server(server).map(|entry| entry.fault_domain.as_str());
        let domain = get_domain(server).filter(|name| !name.is_empty());
        servers.iter().filter(|&&other| other == server || domain.is_some() && get_domain(other) == domain).count()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use epochstore_protocol::{Incarnation, MapVersion, PoolId, PoolMap, PoolParameters, ServerEntry, ServerState};

    use super::*;

    /// Server `10 * r + s` is in rack `r`. The first of `holders` moves.
    fn is_move_allowed(holders: &[u32], parity_count: usize, substitute: u32) -> bool {
        let make_entry = |server| ServerEntry {
            address: String::new(),
            fault_domain: format!("rack{}", server / 10),
            state: ServerState::Up,
            incarnation: Incarnation(1),
            changed_version: MapVersion(1),
        };
        let parameters = PoolParameters { pool: PoolId(1), group_count: 1, initial_server_count: 60 };
        let map =
            PoolMap { parameters, version: MapVersion(1), servers: (0..60).map(make_entry).collect(), table: None };
        let (placement, holders) =
            (Placement::new(Arc::new(map)), Vec::from_iter(holders.iter().copied().map(ServerId)));
        DomainSpread::new(&placement, &holders, parity_count).is_move_allowed(
            holders[0],
            ServerId(substitute),
            &holders[1..],
        )
    }

    #[test]
    fn a_narrow_stripe_keeps_its_spread() {
        assert_eq!(
            [2, 12, 30].map(|substitute| is_move_allowed(&[0, 1, 10, 11, 20, 21], 2, substitute)),
            [true, false, true]
        );
        assert_eq!([1, 11, 30].map(|substitute| is_move_allowed(&[0, 10, 20], 2, substitute)), [true, false, true]);
    }

    #[test]
    fn a_large_domain_raises_no_limit_above_the_tolerance() {
        assert_eq!(
            [22, 31].map(|substitute| is_move_allowed(&[0, 10, 11, 12, 20, 21, 30], 2, substitute)),
            [false, true]
        );
        assert_eq!([21, 40].map(|substitute| is_move_allowed(&[0, 10, 11, 20, 30], 3, substitute)), [false, true]);
    }
}
