//! Repeats the swaps that old voters lack, before the server that proves them registers. A group would otherwise continue
//! from superseded logs. See `journal/bugs/recovery/quorum-lacks-failover.md`.

use epochstore_protocol::{ConfigurationSwap, GroupConfiguration, GroupId, PoolRequest, Result};

use super::Leader;
use crate::PoolState;
use crate::message::ReplicaEvidence;
use crate::raft::{Operation, has_diverged_directory};

impl Leader {
    pub(super) async fn restore_failovers(&self, evidence: &ReplicaEvidence) -> Result<()> {
        let list_swaps = || {
            let plan_swaps = |state: &PoolState| {
                let configurations = evidence.recorded_configurations.iter();
                Vec::from_iter(configurations.filter_map(|(group, proven)| plan_swap(state, *group, proven)))
            };
            self.machine.read_state(plan_swaps)
        };
        // This logs the branch that marks a cold start.
        self.get_rebased_time().await?;
        // Another server's registration can win the compare-and-swap with a lower configuration.
        while let swaps = list_swaps()
            && !swaps.is_empty()
            && !has_diverged_directory(&evidence.directory_histories, &self.machine.get_publication())
        {
            tracing::warn!(?swaps, "restoring failovers that the voters lack");
            self.commit_operation(Operation::Execute(PoolRequest::SwapConfigurations(swaps))).await?;
        }
        Ok(())
    }
}

fn plan_swap(state: &PoolState, group: GroupId, proven: &GroupConfiguration) -> Option<ConfigurationSwap> {
    let expected = state.list_configurations().get(usize::from(group.0))?.id;
    let is_lost =
        expected < proven.id && state.get_versioned_catalog().get_history().may_lack_swaps(proven.id.map_version);
    is_lost.then(|| ConfigurationSwap { group, expected, configuration: proven.clone() })
}
