//! Lower bounds of the further failures that a pool survives. Operators stop servers on them, so whatever is unknown
//! counts as lost.

use epochstore_placement::Placement;
use epochstore_protocol::{
    DownCounts, FailureUnit, GroupStatus, PARITY_COUNT_MIN, ServerId, UP_COUNT_MIN, VOTER_COUNT,
};

use super::PoolStatus;

impl PoolStatus {
    /// Sets the tolerated failure counts from the other fields. `unreported_count` servers have lost or regained a
    /// device without their leaders' knowledge.
    pub(super) fn set_tolerance(&mut self, placement: &Placement, groups: &[&GroupStatus], unreported_count: usize) {
        // A failed server that is not marked down stops its groups.
        let down_counts = DownCounts::new(placement.get_map(), &self.unresponsive_servers);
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
        let has_answered =
            |voter: &ServerId| self.servers.get(voter.0 as usize).is_some_and(|server| server.storage.is_some());
        let live_voters = Vec::from_iter(self.service_voters.iter().copied().filter(has_answered));
        let spare_voter_count = live_voters.len().saturating_sub(VOTER_COUNT / 2 + 1);
        let members = self.servers.iter().filter(|server| server.state.is_up() && server.storage.is_some());
        let members = Vec::from_iter(members.map(|server| server.id));
        let spare_member_count = members.len().saturating_sub(UP_COUNT_MIN);
        // A tolerated domain has at most two members of a group, so it matters only with fewer spare servers.
        let member_domain_count = match spare_member_count {
            PARITY_COUNT_MIN.. => PARITY_COUNT_MIN,
            _ => placement.count_tolerated_domain_failures(members, spare_member_count),
        };

        // Leaders do not yet count the fragments of a server that has failed but is not marked down.
        let uncounted_count = self.unresponsive_servers.len() + unreported_count;
        let find_minimum = |get_count: fn(&GroupStatus) -> usize| {
            let counts =
                groups.iter().map(|group| get_count(group).saturating_sub(group.unverified_holder_count as usize));
            counts.min().unwrap_or(0).saturating_sub(uncounted_count)
        };
        self.tolerated_failure_count =
            find_minimum(|group| PARITY_COUNT_MIN.saturating_sub(group.missing_fragment_count_max.into()))
                .min(spare_voter_count)
                .min(spare_member_count)
                .min(allowed_down_count);
        self.tolerated_domain_failure_count = find_minimum(|group| group.tolerated_domain_failure_count.into())
            .min(placement.count_tolerated_domain_failures(live_voters, spare_voter_count))
            .min(member_domain_count)
            .min(down_counts.count_allowed_failures(FailureUnit::Domain, PARITY_COUNT_MIN));
    }
}
