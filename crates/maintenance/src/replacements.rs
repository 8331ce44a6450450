//! Deletes the staging arrays of replacements whose writers have stopped renewing them.
//!
//! The leader of the group that has a container's staging entries does so as an ordinary client. It counts scans instead of
//! comparing times, so neither clock skew nor an outage expires a replacement. See `journal/array-replacement.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use epochstore_client::{Container, Pool, UnfinishedReplacement};
use epochstore_group::LeaderView;
use epochstore_protocol::{ContainerId, Epoch, QueryResult, Result};
use tokio::time::sleep;

use crate::context::Context;

const SCAN_INTERVAL: Duration = Duration::from_secs(5);
/// A writer that is paused for longer than this loses its replacement.
const IDLE_DURATION_MAX: Duration = Duration::from_secs(600);
const IDLE_DURATION_MAX_UNDER_PRESSURE: Duration = Duration::from_secs(60);

/// For the last renewal of each of a container's replacements, how long scans have found it.
type IdleDurations = BTreeMap<Epoch, Duration>;

pub(crate) async fn expire_replacements(context: Arc<Context>) {
    let mut idle_durations = BTreeMap::<ContainerId, IdleDurations>::new();
    loop {
        if idle_durations.is_empty() {
            context.replica_written.notified().await;
        }
        sleep(SCAN_INTERVAL).await;
        let (mut previous, catalog) = (std::mem::take(&mut idle_durations), context.get_catalog());
        let groups = context.hosts.list_served_groups().into_iter();
        let containers: Vec<_> =
            groups.flat_map(|group| context.read_group(group, list_staging_containers)).flatten().collect();
        for id in containers {
            let Some(record) = catalog.containers.get(&id) else { continue };
            let container = Container::from_record(&Pool::from_session(context.session.clone()), record);
            let durations = idle_durations.entry(id).or_insert(previous.remove(&id).unwrap_or_default());
            if let Err(error) = scan_container(&context, &container, durations).await {
                tracing::debug!(container = %id, %error, "a scan of unfinished replacements failed and will be retried");
            }
        }
    }
}

fn list_staging_containers(view: LeaderView<'_>) -> Vec<ContainerId> {
    let (mut containers, query) = (view.index.list_containers(), UnfinishedReplacement::build_index_query());
    containers.retain(|&container| {
        let result = view.index.run_query(container, &query, view.last_epoch);
        matches!(result, Ok(QueryResult::Keys { keys, .. }) if !keys.is_empty())
    });
    containers
}

async fn scan_container(context: &Context, container: &Container, durations: &mut IdleDurations) -> Result<()> {
    let replacements = container.list_unfinished_replacements().await?;
    let add_interval = |epoch| (epoch, durations.get(&epoch).map_or(Duration::ZERO, |&idle| idle + SCAN_INTERVAL));
    *durations = replacements.iter().map(UnfinishedReplacement::get_renewal_epoch).map(add_interval).collect();
    let duration_max =
        if context.pressure.is_under_pressure() { IDLE_DURATION_MAX_UNDER_PRESSURE } else { IDLE_DURATION_MAX };
    for replacement in replacements {
        if durations[&replacement.get_renewal_epoch()] >= duration_max {
            tracing::info!(
                container = container.get_name(),
                array = replacement.get_name(),
                "deleting an abandoned put"
            );
            replacement.delete_unless_renewed().await?;
        }
    }
    Ok(())
}
