//! When groups had no running replica. It is observed from outside, independently of the gaps that they record.

use std::collections::BTreeSet;

use epochstore_protocol::{Epoch, GroupId, PoolReply, ServerInstance};

use super::Cluster;

#[derive(Default)]
pub(super) struct Outages {
    stopped_groups: BTreeSet<GroupId>,
    /// The last epoch of a stopped group when it served again.
    resume_epochs: BTreeSet<(GroupId, Epoch)>,
}

impl Cluster {
    /// Returns the first epoch above `epoch` at which `group` served again after the end of all its replicas' processes.
    pub fn find_resume_epoch(&self, group: GroupId, epoch: Epoch) -> Option<Epoch> {
        self.outages.resume_epochs.iter().find(|entry| entry.0 == group && entry.1 > epoch).map(|entry| entry.1)
    }

    pub(super) fn record_stopped_groups(&mut self) {
        let Ok(PoolReply::Configurations(recorded)) = self.pool.get_configurations(self.list_groups()) else { return };
        let is_running = |replica: &ServerInstance| self.servers[replica.server.0 as usize].instance == Some(*replica);
        let stopped = recorded.iter().filter(|(_, configuration)| !configuration.replicas.iter().any(is_running));
        self.outages.stopped_groups.extend(stopped.map(|(group, _)| *group));
    }

    pub(super) fn record_resumed_groups(&mut self) {
        for group in self.outages.stopped_groups.clone() {
            if let Some(last_epoch) = self.get_recorded_view(group).map(|view| view.last_epoch) {
                self.outages.stopped_groups.remove(&group);
                self.outages.resume_epochs.insert((group, last_epoch));
            }
        }
    }
}
