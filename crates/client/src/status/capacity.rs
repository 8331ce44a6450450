//! Refuses a change of the servers after which one of them could not store its share of the data.

use std::collections::BTreeMap;
use std::sync::Arc;

use epochstore_placement::{Placement, compute_final_map, create_first_table};
use epochstore_protocol::{
    ContainerId, GroupId, PARITY_COUNT_MIN, PoolMap, ServerId, ServerState, ServerStatus, find_parity_count_max,
};

use crate::{Error, Pool, Result};

/// Moving data leaves dead records, and compaction frees no segment that is live to more than this percentage.
const USABLE_PERCENTAGE: u64 = 90;

impl Pool {
    /// Fails if the stored data would not fit once `edit_map` and the rebalancing that follows it have changed the map.
    /// Servers that do not answer, and their groups, are left out. With `is_index_checked`, the indexes must fit too.
    pub(crate) async fn check_capacity(
        &self,
        is_index_checked: bool,
        edit_map: impl FnOnce(&mut PoolMap) -> Result<()>,
    ) -> Result<()> {
        let placement = self.fetch_current_placement().await?;
        let mut map = PoolMap::clone(placement.get_map());
        if map.table.is_none() {
            map.change_table(&create_first_table(&map))?;
        }
        let unchanged_map = map.clone();
        edit_map(&mut map)?;
        if map == unchanged_map {
            return Ok(());
        }
        let reports = self.fetch_server_statuses(placement.get_map()).await?;
        let records = self.list_containers().await?;
        let planned = Placement::new(balance_map(map, find_parity_count_max(&records)));
        let parity_counts = records.iter().map(|record| (record.id, record.options.redundancy.parity_count.into()));
        check_reports(&placement, &planned, &reports, &parity_counts.collect())?;
        if is_index_checked { check_index_memory(&placement, &planned, &reports) } else { Ok(()) }
    }
}

fn balance_map(map: PoolMap, parity_count: usize) -> Arc<PoolMap> {
    let states = Vec::from_iter(map.servers.iter().map(|entry| entry.state));
    compute_final_map(map, parity_count, |server| {
        !matches!(states[server.0 as usize], ServerState::Draining | ServerState::Excluded)
    })
}

/// Estimates the memory of the entries that a server gains from the pool's mean per entry.
fn check_index_memory(current: &Placement, planned: &Placement, reports: &[ServerStatus]) -> Result<()> {
    let [current_counts, planned_counts] = [current, planned].map(|placement| {
        let mut entry_counts = BTreeMap::<ServerId, f64>::new();
        for group in reports.iter().flat_map(|report| &report.groups) {
            let entry_count: f64 = group.containers.iter().map(|usage| usage.index_entry_count as f64).sum();
            let replicas = placement.find_layout(group.group).into_iter().flat_map(|layout| &layout.replicas);
            replicas.for_each(|&replica| *entry_counts.entry(replica).or_default() += entry_count);
        }
        entry_counts
    });
    let total_bytes: f64 = reports.iter().map(|report| report.index_memory_bytes as f64).sum();
    let entry_bytes = total_bytes / current_counts.values().sum::<f64>().max(1.0);
    for report in reports {
        let (server, limit_bytes) = (report.instance.server, report.index_memory_limit_bytes);
        let added_count = planned_counts.get(&server).unwrap_or(&0.0) - current_counts.get(&server).unwrap_or(&0.0);
        let needed_bytes = report.index_memory_bytes.saturating_add((added_count * entry_bytes) as u64);
        if added_count > 0.0 && needed_bytes > limit_bytes {
            return Err(Error::NoSpace(format!(
                "the indexes would not fit: server {server} would need about {needed_bytes} bytes, and has \
                 index_memory={limit_bytes}; first raise that, delete data, or choose weights that follow it"
            )));
        }
    }
    Ok(())
}

fn check_reports(
    current: &Placement,
    planned: &Placement,
    reports: &[ServerStatus],
    parity_counts: &BTreeMap<ContainerId, usize>,
) -> Result<()> {
    let groups = reports.iter().flat_map(|report| &report.groups);
    let group_usages: BTreeMap<GroupId, _> = groups.map(|group| (group.group, &group.containers)).collect();
    let [mut current_bytes, mut planned_bytes] = [(); 2].map(|()| BTreeMap::<ServerId, u64>::new());
    for (group, usages) in group_usages {
        let Some((old, new)) = current.find_layout(group).zip(planned.find_layout(group)) else { continue };
        let (old, new) = (old.get_regular_members(), new.get_regular_members());
        let (mut old_share, mut new_share) = (0, 0);
        for usage in usages {
            // Fewer members need narrower stripes, whose fragments divide the same payload.
            let parity_count = parity_counts.get(&usage.container).copied().unwrap_or(PARITY_COUNT_MIN);
            let count_data_fragments = |members: &[ServerId]| members.len().saturating_sub(parity_count).max(1) as u64;
            let share = usage.stored_bytes / old.len().max(1) as u64;
            old_share += share;
            new_share += share * count_data_fragments(old) / count_data_fragments(new);
        }
        old.iter().for_each(|&member| *current_bytes.entry(member).or_default() += old_share);
        new.iter().for_each(|&member| *planned_bytes.entry(member).or_default() += new_share);
    }
    let overflows = reports.iter().filter_map(|ServerStatus { instance, storage, .. }| {
        let needed_bytes = *planned_bytes.get(&instance.server)?;
        let capacity_bytes = storage.stored_bytes.saturating_add(storage.available_bytes) / 100 * USABLE_PERCENTAGE;
        let is_growing = Some(&needed_bytes) > current_bytes.get(&instance.server);
        (is_growing && needed_bytes > capacity_bytes)
            .then(|| (needed_bytes - capacity_bytes, instance.server, capacity_bytes))
    });
    let overflows = Vec::from_iter(overflows);
    let Some((missing_bytes, server, capacity_bytes)) = overflows.iter().max() else { return Ok(()) };
    Err(Error::NoSpace(format!(
        "the stored data would not fit on {} servers: server {server} would need {} bytes, and can store \
         {capacity_bytes}; first add servers, delete data, or choose weights that follow the servers' capacities",
        overflows.len(),
        capacity_bytes + missing_bytes
    )))
}
