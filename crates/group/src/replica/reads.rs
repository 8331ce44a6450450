//! A backup's answers to reads at a fixed epoch.
//!
//! Each record arrives with the last epoch of the leader's committed state, which every backup has. The state at such an epoch
//! never changes, except by the decision of an intent. An uncommitted abort can be false, because a deposed leader is told
//! "abort" about a commit that its successor has applied. It is committed once a higher last epoch is.

use epochstore_protocol::{ContainerId, Epoch, Query, QueryResult};

use super::Replica;
use crate::context::Context;
use crate::state::check_container_not_lost;

impl Replica {
    pub fn record_committed_epoch(&mut self, epoch: Epoch) {
        self.committed_epoch = self.committed_epoch.max(Some(epoch));
    }

    /// Returns `None` if only the leader can answer, which includes every error.
    pub fn try_run_query(
        &self,
        container: ContainerId,
        query: &Query,
        epoch: Epoch,
        context: &Context,
    ) -> Option<QueryResult> {
        let state = &self.state;
        let is_answerable = Some(epoch) <= self.committed_epoch
            && state.last_abort_epoch < self.committed_epoch
            && !self.is_witness()
            && state.find_restart_gap(epoch).is_none()
            && state.check_epoch_not_lost(epoch).is_ok()
            && !context.catalog.is_deleted(container)
            && !state.containers.is_deleted(container)
            && check_container_not_lost(state.group, state.last_lost_container, container).is_ok()
            && state.index.find_overlapping_intents(container, query, epoch).is_empty();
        is_answerable.then(|| state.index.run_query(container, query, epoch).ok())?
    }
}
