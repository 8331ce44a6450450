//! Lower bounds of the further failures that a pool survives. Operators stop servers on them, so whatever is unknown
//! counts as lost.

use std::ops::Bound::{self, Included, Unbounded};
use std::sync::Arc;

use epochstore_placement::Placement;
use epochstore_protocol::{
    ContainerId, ContainerRecord, DownCounts, FailureUnit, GroupStatus, PARITY_COUNT_MAX, PARITY_COUNT_MIN, ServerId,
    StripeTolerance, VOTER_COUNT,
};

use super::PoolStatus;

/// A count of servers, and one of fault domains.
type FailureCounts = [usize; 2];

impl PoolStatus {
    /// Sets the tolerated failure counts from the other fields. `unreported_count` servers have lost or regained a
    /// device without their leaders' knowledge.
    pub(super) fn set_tolerance(
        &mut self,
        placement: &Placement,
        groups: &[&GroupStatus],
        records: &[Arc<ContainerRecord>],
        unreported_count: usize,
    ) {
        // A failed server that is not marked down stops its groups.
        let map = placement.get_map();
        let absent_servers = map
            .iter_servers()
            .map(|(server, _)| server)
            .filter(|&server| map.may_stop(server) || self.unresponsive_servers.contains(&server));
        let down_counts = DownCounts::new(map, &Vec::from_iter(absent_servers));
        let allowed_down_count = down_counts.count_allowed_failures(FailureUnit::Server, PARITY_COUNT_MIN);
        if allowed_down_count < PARITY_COUNT_MIN {
            self.problems.push(format!(
                "automatic exclusion pauses after {allowed_down_count} more failures; start or exclude the down servers"
            ));
        }
        // A leader with an older map may not know of a failure or a restart.
        if self.unserved_group_count > 0 || self.stale_server_count > 0 {
            return;
        }
        let service_bounds: [_; PARITY_COUNT_MAX + 1] =
            std::array::from_fn(|parity_count| self.compute_service_bounds(placement, &down_counts, parity_count));
        // Leaders do not yet count the fragments of a server that has failed but is not marked down.
        let uncounted_count = self.unresponsive_servers.len() + unreported_count;
        let domain_member_counts =
            Vec::from_iter(groups.iter().map(|group| placement.count_members_per_domain(group.group).max(1)));
        let compute_counts = |containers: (Bound<ContainerId>, Bound<ContainerId>), parity_count: usize| {
            let group_counts = groups.iter().zip(&domain_member_counts).map(|(group, domain_member_count)| {
                // The index replicas are members, and tolerate as many losses as any new stripe.
                let new_counts = [parity_count, parity_count / domain_member_count];
                let stored_counts =
                    group.tolerances.range(containers).map(|(_, &StripeTolerance { server_count, domain_count })| {
                        [server_count.into(), domain_count.into()]
                    });
                let unknown_count = group.unverified_holder_count as usize + uncounted_count;
                stored_counts.fold(new_counts, take_minima).map(|count| count.saturating_sub(unknown_count))
            });
            group_counts.fold(service_bounds[parity_count], take_minima)
        };
        [self.tolerated_failure_count, self.tolerated_domain_failure_count] =
            compute_counts((Unbounded, Unbounded), PARITY_COUNT_MIN);
        for record in records.iter().filter(|record| !self.containers_with_lost_index.contains(&record.name)) {
            if let Ok(index) = self.containers.binary_search_by_key(&record.id, |space| space.id) {
                let (space, parity_count) = (&mut self.containers[index], record.options.redundancy.parity_count);
                [space.tolerated_failure_count_with_quorum, space.tolerated_domain_failure_count] =
                    compute_counts((Included(record.id), Included(record.id)), parity_count.into());
                space.tolerated_failure_count = space.tolerated_failure_count_with_quorum.min(VOTER_COUNT / 2);
            }
        }
    }

    /// Returns how many failures, up to `parity_count`, leave the pool serving reads and writes with that many parities.
    /// Three that all are voters do not.
    fn compute_service_bounds(
        &self,
        placement: &Placement,
        down_counts: &DownCounts,
        parity_count: usize,
    ) -> FailureCounts {
        let is_reliable = |server: &ServerId| {
            self.servers.get(server.0 as usize).is_some_and(|summary| summary.storage.is_some())
                && !placement.get_map().may_stop(*server)
        };
        let live_voters = Vec::from_iter(self.service_voters.iter().copied().filter(is_reliable));
        let spare_voter_count = live_voters.len().saturating_sub(VOTER_COUNT / 2 + 1);
        let voter_counts = [
            if live_voters.len() >= VOTER_COUNT { parity_count } else { spare_voter_count },
            placement.count_tolerated_domain_failures(live_voters, spare_voter_count),
        ];
        let members = self.servers.iter().filter(|server| server.state.is_up() && is_reliable(&server.id));
        let members = Vec::from_iter(members.map(|server| server.id));
        // The narrowest stripe has one data fragment.
        let spare_member_count = members.len().saturating_sub(1 + parity_count);
        // Tolerated domains have at most `parity_count` members of a group, so they matter only with fewer spare servers.
        let member_counts = match spare_member_count >= parity_count {
            true => [parity_count; 2],
            false => [spare_member_count, placement.count_tolerated_domain_failures(members, spare_member_count)],
        };
        let allowed_counts = [FailureUnit::Server, FailureUnit::Domain]
            .map(|unit| down_counts.count_allowed_failures(unit, parity_count));
        take_minima(take_minima(voter_counts, member_counts), allowed_counts)
    }
}

fn take_minima(left: FailureCounts, right: FailureCounts) -> FailureCounts {
    [left[0].min(right[0]), left[1].min(right[1])]
}
