//! Keeps the placement table balanced. Each change follows from the current map alone, so a new leader just continues.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use epochstore_placement::{changes_only_spares, create_first_table, list_reinstated_servers, plan_table_change};
use epochstore_protocol::{
    Error, GroupId, MapVersion, PoolMap, Result, ServerId, ServerState, TableChange, find_parity_count_max,
};
use tokio::time::{Instant, sleep};

use super::Leader;
use super::redundancy::fetch_group_statuses;
use crate::node::Node;
use crate::raft::Operation;
use crate::state::{ServerChange, make_unformatted_error};

/// The least time between two examinations of the table. It grows with the time for which a change has been waiting.
const RETRY_DELAY_MIN: Duration = Duration::from_millis(100);
const RETRY_DELAY_MAX: Duration = Duration::from_secs(1);
/// Spares move this long after a failure: after the failover, and before a rebuild stores fragments on the former ones.
const SPARE_DELAY: Duration = Duration::from_secs(3);
/// How long the next change waits for all groups to complete the last one. Then it omits their index replicas.
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(30);
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

/// What the leader remembers between examinations.
struct Progress {
    /// The version that its last change has created.
    changed_version: Option<MapVersion>,
    /// When the table was last balanced or changed.
    start_time: Instant,
}

impl Leader {
    pub(super) async fn maintain_table(&self, node: &Node) {
        let mut progress = Progress { changed_version: None, start_time: Instant::now() };
        loop {
            match self.advance_table(node, &mut progress).await {
                Ok(Some(version)) => {
                    self.balanced_version.store(version.0, Ordering::Relaxed);
                    node.view
                        .wait_for_state(|state| (state.publication.get_versions().map > version).then_some(()))
                        .await;
                    progress.start_time = Instant::now();
                }
                Ok(None) => {}
                Err(error) => tracing::debug!(%error, "cannot change the placement table"),
            }
            sleep((progress.start_time.elapsed() / 8).clamp(RETRY_DELAY_MIN, RETRY_DELAY_MAX)).await;
        }
    }

    /// Gives the map a table that keeps its layouts, unless it has one. The caller holds `exclusion_lock`.
    pub(super) async fn create_table(&self) -> Result<()> {
        let map = self.get_map()?;
        if map.table.is_some() {
            return Ok(());
        }
        self.commit_table_change(run_computation(move || create_first_table(&map)).await?, Vec::new()).await
    }

    /// Takes the drained and excluded servers out of the table at once, so that a reintegrated one returns as a backup, and
    /// not as a leader without the index. The caller holds `exclusion_lock`.
    pub(super) async fn remove_unassigned_servers(&self) -> Result<()> {
        loop {
            let (map, assigned_map) = (self.get_map()?, Arc::new(self.build_assigned_map()?));
            let planned = plan_change(&map, &assigned_map, self.find_parity_count(), BTreeSet::new()).await?;
            let Some((change, false)) = planned else { return Ok(()) };
            let old_map = map.clone();
            let (reinstated, change) =
                run_computation(move || (list_reinstated_servers(&old_map, &change), change)).await?;
            let result = self.commit_table_change(change, reinstated).await;
            if result.is_ok() || self.get_map()?.version == map.version {
                return result;
            }
        }
    }

    fn find_parity_count(&self) -> usize {
        self.machine.read_state(|state| find_parity_count_max(state.get_catalog().containers.values()))
    }

    /// Commits the next change if that is due. Returns the map's version if it needs none.
    async fn advance_table(&self, node: &Node, progress: &mut Progress) -> Result<Option<MapVersion>> {
        let maps = self.machine.read_state(|state| state.get_map().cloned().zip(state.build_assigned_map()));
        let (map, assigned_map) = maps.ok_or_else(make_unformatted_error)?;
        let assigned_map = Arc::new(assigned_map);
        let parity_count = self.find_parity_count();
        let groups = BTreeSet::from_iter((0..map.parameters.group_count).map(GroupId));
        let Some((mut change, has_only_spares)) =
            plan_change(&map, &assigned_map, parity_count, groups.clone()).await?
        else {
            return Ok(Some(map.version));
        };
        // Under congestion, a new map can take longer to reach all clients than their timeout.
        if node.detector.delays.is_pool_congested() || has_only_spares && progress.start_time.elapsed() < SPARE_DELAY {
            return Ok(None);
        }
        if !has_only_spares {
            let statuses = fetch_group_statuses(&node.create_connector(), &map, |_| true, STATUS_TIMEOUT).await;
            let ready_groups = BTreeSet::from_iter(statuses.iter().filter(|it| !it.has_witness).map(|it| it.group));
            if ready_groups != groups {
                // The first change after an administrator's must precede the rebuild, which would use spares.
                if progress.changed_version == Some(map.version) && progress.start_time.elapsed() < COMPLETION_TIMEOUT {
                    return Ok(None);
                }
                let Some((partial_change, _)) = plan_change(&map, &assigned_map, parity_count, ready_groups).await?
                else {
                    return Ok(None);
                };
                change = partial_change;
            }
        }
        let old_map = map.clone();
        let (reinstated, change) =
            run_computation(move || (list_reinstated_servers(&old_map, &change), change)).await?;
        // The checks of an exclusion need reports under one map version.
        let _exclusive = self.exclusion_lock.lock().await;
        self.commit_table_change(change, reinstated).await?;
        *progress = Progress { changed_version: Some(map.get_next_version()), start_time: Instant::now() };
        Ok(None)
    }

    async fn commit_table_change(&self, change: TableChange, reinstated: Vec<ServerId>) -> Result<()> {
        let (previous_map_version, row_count) = (change.map_version.0, change.rows.len());
        self.commit_operation(Operation::ChangeServers(ServerChange::Rebalance { change, reinstated })).await?;
        tracing::info!(previous_map_version, row_count, "changed the placement table");
        Ok(())
    }
}

/// Returns the next change, and whether it changes only spares.
async fn plan_change(
    map: &Arc<PoolMap>,
    assigned_map: &Arc<PoolMap>,
    parity_count: usize,
    ready_groups: BTreeSet<GroupId>,
) -> Result<Option<(TableChange, bool)>> {
    let (map, assigned_map) = (map.clone(), assigned_map.clone());
    run_computation(move || {
        let is_assigned = |server: ServerId| assigned_map.servers[server.0 as usize].state == ServerState::Up;
        let change = plan_table_change(&map, parity_count, is_assigned, |group| ready_groups.contains(&group))?;
        let has_only_spares = changes_only_spares(&map, &change);
        Some((change, has_only_spares))
    })
    .await
}

/// The layouts of a large pool take longer to compute than the control thread may leave probes unanswered.
pub(super) async fn run_computation<T: Send + 'static>(compute: impl FnOnce() -> T + Send + 'static) -> Result<T> {
    let result = tokio::task::spawn_blocking(compute).await;
    result.map_err(|error| Error::Unavailable(format!("cannot compute the layouts: {error}")))
}
