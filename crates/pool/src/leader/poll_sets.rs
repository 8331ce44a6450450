//! Removes the former poll sets whose members have a later map, so that a revocation does not need retired servers.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use epochstore_protocol::{PollSet, PoolReply, Result};
use tokio::time::sleep;

use super::Leader;
use crate::PoolState;
use crate::datagram::Probe;
use crate::node::Node;
use crate::raft::Operation;

const CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// A ping makes its receiver fetch the sender's map, so the answer to a later one has that version.
const PING_DELAY_MILLISECONDS: [u64; 6] = [10, 20, 50, 100, 300, 500];

impl Leader {
    pub(super) async fn maintain_poll_sets(&self, node: &Arc<Node>) {
        loop {
            self.remove_expired_poll_sets(node).await;
            sleep(CHECK_INTERVAL).await;
        }
    }

    pub(super) async fn remove_expired_poll_sets(&self, node: &Arc<Node>) {
        let former_sets = self.machine.read_state(PoolState::copy_former_poll_sets);
        let Ok(map) = self.get_map() else { return };
        let members = BTreeSet::from_iter(former_sets.iter_sets().flat_map(|set| &set.0));
        let get_address = |server| map.get_server(server).map(|entry| entry.address.as_str());
        let (probe, mut expired) = (Probe::new(node), Vec::new());
        let get_map_version = |server| Some(probe.get_answer(get_address(server)?)?.map_version);
        for delay in PING_DELAY_MILLISECONDS.map(Duration::from_millis) {
            if expired.len() == former_sets.iter_sets().count() {
                break;
            }
            let pending = members.iter().filter(|&&&server| get_map_version(server) < Some(map.version));
            pending.filter_map(|&&server| get_address(server)).for_each(|address| probe.send_ping(address));
            sleep(delay).await;
            expired = former_sets.list_expired_sets(&map, get_map_version);
        }
        if !expired.is_empty()
            && let Err(error) = self.commit_on_quorum(Operation::RemovePollSets(expired)).await
        {
            tracing::debug!(%error, "cannot remove the expired poll sets");
        }
    }

    /// Answers a revocation that has been applied.
    pub(super) fn describe_poll_sets(&self) -> Result<PoolReply> {
        let (map, former_sets) =
            self.machine.read_state(|state| (state.get_map().cloned(), state.copy_former_poll_sets()));
        let map = map.ok_or_else(crate::state::make_unformatted_error)?;
        let sets = [PollSet::from_map(&map)].into_iter().chain(former_sets.iter_sets().cloned()).collect();
        Ok(PoolReply::PollSets(map, sets))
    }
}
