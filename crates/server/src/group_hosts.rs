//! Routes each group's work to the target that hosts the group.

use std::sync::Arc;

use bytes::Bytes;
use epochstore_group::{Event, LeaderView, MaintenanceCommand, MemoryBudget};
use epochstore_maintenance::GroupHosts;
use epochstore_protocol::{Error, GroupId, ReplicaKey, Result, RetentionPressure, ServerInstance};
use futures::future::BoxFuture;
use tokio::sync::oneshot;

use crate::devices::locate_host;
use crate::group_driver::{DriverHandle, Input};

/// The group hosts of this server, one per target.
pub(crate) struct LocalHosts(pub(crate) Vec<Arc<DriverHandle>>);

impl LocalHosts {
    pub(crate) fn get_driver(&self, group: GroupId) -> &DriverHandle {
        &self.0[locate_host(group, self.0.len())]
    }

    pub(crate) fn deliver_messages(&self, sender: ServerInstance, messages: Vec<(GroupId, Bytes)>) {
        for (group, message) in messages {
            self.get_driver(group).submit(Input::Event(Event::Peer { sender, group, message }));
        }
    }
}

impl GroupHosts for LocalHosts {
    fn inspect_group(&self, group: GroupId, visit: &mut dyn FnMut(LeaderView<'_>)) {
        if let Some(host) = self.get_driver(group).lock_host()
            && let Some(view) = host.get_leader_view(group)
        {
            visit(view);
        }
    }

    fn list_served_groups(&self) -> Vec<GroupId> {
        self.0.iter().flat_map(|driver| driver.list_served_groups()).collect()
    }

    fn propose_command(
        &self,
        group: GroupId,
        command: MaintenanceCommand,
    ) -> BoxFuture<'static, Result<Vec<Result<()>>>> {
        let (reply, receiver) = oneshot::channel();
        self.get_driver(group).submit(Input::Command { group, command, reply });
        Box::pin(async move { receiver.await.map_err(|_| Error::OutcomeUnknown("the server is stopping".to_owned()))? })
    }

    fn rewrite_replica(&self, key: ReplicaKey) {
        self.get_driver(key.group).submit(Input::Event(Event::RewriteReplica(key)));
    }

    fn get_memory_budget(&self) -> Arc<MemoryBudget> {
        self.0[0].memory_budget.clone()
    }

    fn set_pressure(&self, retention_pressure: RetentionPressure) {
        for driver in &self.0 {
            driver.submit(Input::Event(Event::Pressure(retention_pressure)));
        }
    }
}
