//! The state of a whole pool, aggregated from what each reachable server reports.

mod capacity;
mod health;
mod space;
mod times;
mod tolerance;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use epochstore_placement::Placement;
use epochstore_protocol::{
    CatalogUsage, ContainerId, ContainerRecord, DeviceStatus, Epoch, GroupId, GroupStatus, PoolMap, PoolReply,
    PoolRequest, Request, Response, ServerId, ServerState, ServerStatus, ServiceStatus, SlowEvidence, StorageStatus,
    TargetSpace, find_parity_count_max,
};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

pub use self::health::Health;
use self::health::{assess_health, describe_imbalance, describe_missing_tolerance, list_problems};
pub use self::space::Space;
use self::times::describe_time_offset;
use crate::support::reject_reply;
use crate::{Error, MaintenanceSummary, Pool, Result};

/// A server or pool service that takes longer to report its status counts as unresponsive.
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);

/// The state of a pool. Counts cover the servers that answered and the groups that they serve.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PoolStatus {
    /// The pool's id, in hexadecimal.
    pub pool_id: String,
    /// Version of the pool map.
    pub map_version: u64,
    /// The overall verdict.
    pub health: Health,
    /// A description of each exhausted resource, slow server or device, and wrong clock.
    pub problems: Vec<String>,
    /// Count of servers that are up in the map, slow ones included.
    pub servers_up: usize,
    /// Count of servers that are `Down` in the map.
    pub servers_down: usize,
    /// Count of servers that are `Draining` in the map.
    pub servers_draining: usize,
    /// Count of servers that are `Excluded` in the map.
    pub servers_excluded: usize,
    /// The servers that are `Down`.
    pub down_servers: Vec<ServerId>,
    /// The servers that are `Up` or `Draining` but did not answer.
    pub unresponsive_servers: Vec<ServerId>,
    /// The servers that are slow in the map, and not in maintenance.
    pub slow_servers: Vec<ServerId>,
    /// The maintenance window, if there is one.
    pub maintenance: Option<MaintenanceSummary>,
    /// The servers that are kept `Down`, or are about to be marked so, because their links have repeated outages.
    pub flapping_servers: Vec<ServerId>,
    /// Count of `Up` servers that answered under another map version, or that precede the pool service's.
    pub stale_server_count: usize,
    /// Lower bound of the further servers that can fail at once with all data still readable and the pool still serving.
    /// The servers of a maintenance window count as stopped.
    pub tolerated_failure_count: usize,
    /// The same for whole fault domains, whichever they are.
    pub tolerated_domain_failure_count: usize,
    /// The groups of the server that has the most for its weight, divided by its share of them.
    pub imbalance: f64,
    /// Whether the pool service has yet to examine or change the placement table.
    pub is_rebalancing: bool,
    /// The leader of the pool service, if it answered.
    pub service_leader: Option<ServerId>,
    /// The voters of the pool service.
    pub service_voters: Vec<ServerId>,
    /// Count of redundancy groups.
    pub group_count: usize,
    /// Count of groups that no server serves.
    pub unserved_group_count: usize,
    /// The highest epoch of any group.
    pub last_epoch: Epoch,
    /// Count of stripes.
    pub stripe_count: u64,
    /// Count of stripes that lack a fragment.
    pub degraded_stripe_count: u64,
    /// Count of the degraded stripes that are not rebuilt, because they lack only servers that are stopped for maintenance.
    pub deferred_stripe_count: u64,
    /// Whether a stripe lacks more fragments than it has parities.
    pub has_unreadable_stripes: bool,
    /// The names of the containers of which a group has lost its index in an accepted loss.
    pub containers_with_lost_index: Vec<String>,
    /// Count of stripes with a fragment that rebuild still has to move.
    pub misplaced_stripe_count: u64,
    /// Count of (group, holder) pairs whose inventory has yet to be compared with the index.
    pub unverified_holder_count: u64,
    /// Count of unreferenced fragments that are yet to be deleted.
    pub pending_delete_count: u64,
    /// The groups that have such fragments.
    #[serde(skip)]
    pub deleting_groups: Vec<GroupId>,
    /// Count of stripes rebuilt since the servers started.
    pub rebuilt_stripe_count: u64,
    /// Recent rebuild rate.
    pub rebuilt_stripes_per_second: u64,
    /// Time until rebuild ends at that rate, while it is running.
    pub rebuild_seconds_remaining: Option<f64>,
    /// Why rebuild waits, in the waiting group with the least redundancy.
    pub rebuild_obstacle: Option<String>,
    /// The usage of each bound of the pool service's catalog.
    pub catalog_usage: Vec<CatalogUsage>,
    /// Count of index entries, once per group.
    pub index_entry_count: u64,
    /// Payload bytes that index entries reference.
    pub live_bytes: u64,
    /// Bytes of all stored fragments.
    pub stored_bytes: u64,
    /// Bytes of disk in use, dead records included.
    pub used_bytes: u64,
    /// Bytes of disk that can still be used.
    pub available_bytes: u64,
    /// Bytes written to the devices since the servers started.
    pub device_write_bytes: u64,
    /// Bytes read from the devices since the servers started.
    pub device_read_bytes: u64,
    /// Count of `fdatasync` calls since the servers started.
    pub sync_count: u64,
    /// Payload bytes that aggregation rewrote since the servers started.
    pub rewritten_bytes: u64,
    /// Bytes that the scrub verified since the servers started.
    pub scrubbed_bytes: u64,
    /// The highest `scrub_age_seconds` among the servers that have one.
    pub scrub_age_seconds: Option<u64>,
    /// Count of the servers that have not completed a scrub since they started.
    pub unscrubbed_server_count: usize,
    /// Count of fragments that failed verification since the servers started.
    pub corrupt_fragment_count: u64,
    /// The space of each container.
    pub containers: Vec<ContainerSpace>,
    /// Every server in the map.
    pub servers: Vec<ServerSummary>,
}

/// One container's share of a pool.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ContainerSpace {
    /// The container.
    pub id: ContainerId,
    /// Its name. Absent if the container is being deleted or the pool service did not answer.
    pub name: Option<String>,
    /// Its redundancy, such as `16+2`. Absent like `name`.
    pub redundancy: Option<String>,
    /// Lower bound of the further servers, whichever they are, that can fail at once with it still readable and writable.
    pub tolerated_failure_count: usize,
    /// The same if at most two of those servers are [`PoolStatus::service_voters`]. Only this count reaches 3.
    pub tolerated_failure_count_with_quorum: usize,
    /// The same for whole fault domains, whichever they are.
    pub tolerated_domain_failure_count: usize,
    /// Its history window.
    pub history_window_seconds: f64,
    /// Count of snapshots.
    pub snapshot_count: usize,
    /// Count of index entries.
    pub index_entry_count: u64,
    /// Count of stripes.
    pub stripe_count: u64,
    /// Payload bytes that index entries reference.
    pub live_bytes: u64,
    /// Bytes of all fragments.
    pub stored_bytes: u64,
    /// The bound of `stored_bytes`, if it has one.
    pub quota_bytes: Option<u64>,
    /// The lowest epoch of a write for which aggregation still has work.
    pub pending_aggregation_epoch: Option<Epoch>,
    /// The same for each group that has such work.
    #[serde(skip)]
    pub pending_group_epochs: Vec<(GroupId, Epoch)>,
}

/// One server of a pool.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ServerSummary {
    /// The server.
    pub id: ServerId,
    /// Its `host:port`.
    pub address: String,
    /// Its fault domain.
    pub fault_domain: String,
    /// Its state in the map. `SlowBackup` is reported as `Slow`. `Recovered`, `Returning` and a running server in
    /// maintenance are reported as `Up`.
    pub state: ServerState,
    /// Why it is slow, if it is and has answered.
    pub slow_evidence: Option<SlowEvidence>,
    /// Count of its process starts.
    pub incarnation: u32,
    /// Its weight.
    pub weight: f64,
    /// Count of the groups of which it is a member, and no substitute.
    pub group_count: usize,
    /// Count of the groups that it leads and serves.
    pub led_group_count: usize,
    /// Its space and I/O counters, if it answered.
    pub storage: Option<StorageStatus>,
    /// Its devices, if it answered.
    pub devices: Vec<DeviceStatus>,
    /// The estimated memory of its indexes, if it answered.
    pub index_memory_bytes: Option<u64>,
    /// The index memory from which it refuses new data, if it answered.
    pub index_memory_limit_bytes: Option<u64>,
    /// Its wall clock minus the median of the servers' clocks, if it answered.
    pub clock_offset_seconds: Option<i64>,
    /// The time since its last complete scrub ended, if it answered and has completed one since it started.
    pub scrub_age_seconds: Option<u64>,
    /// The address of its Prometheus endpoint, if it answered and has one.
    pub metrics_address: Option<String>,
}

impl Pool {
    /// Asks every reachable server for its state. Servers that do not answer are listed, and cause no error.
    pub async fn get_status(&self) -> Result<PoolStatus> {
        let session = self.get_session();
        let placement = session.refresh_map().await?;
        let map = placement.get_map();
        let start_time = Instant::now();
        let (reports, service, records, times) = tokio::join!(
            self.fetch_server_statuses(map),
            tolerate_failure(self.fetch_service_status()),
            tolerate_failure(self.list_containers()),
            tolerate_failure(self.fetch_times())
        );
        let mut reports = reports?;
        // A leader may have answered this much earlier than the holder.
        for age in reports.iter_mut().filter_map(|report| report.inventory_report_age.as_mut()) {
            *age = age.saturating_sub(start_time.elapsed());
        }
        // The server that sent the map may not have received a change that has already been acknowledged.
        let placement =
            session.wait_for_map(reports.iter().map(|report| report.map_version).fold(map.version, Ord::max)).await?;
        let mut status = aggregate_status(&placement, &reports, service?, &records?.unwrap_or_default());
        let times = times?;
        status.maintenance = MaintenanceSummary::from_map(placement.get_map(), times.map(|times| times.pool_time));
        status.problems.extend(times.and_then(describe_time_offset));
        status.health = assess_health(&status);
        Ok(status)
    }

    /// Returns the reports of the reachable servers that answer.
    async fn fetch_server_statuses(&self, map: &PoolMap) -> Result<Vec<ServerStatus>> {
        let reachable = map.iter_servers().filter(|(_, entry)| entry.is_reachable());
        let requests = Vec::from_iter(reachable.map(|(server, _)| tolerate_failure(self.fetch_server_status(server))));
        join_all(requests).await.into_iter().filter_map(Result::transpose).collect()
    }

    async fn fetch_server_status(&self, server: ServerId) -> Result<ServerStatus> {
        match self.get_session().call_server(server, Request::GetStatus).await? {
            Response::Status(status) if status.instance.server == server => Ok(*status),
            other => Err(reject_reply(other)),
        }
    }

    pub(crate) async fn fetch_service_status(&self) -> Result<ServiceStatus> {
        match self.get_session().call_pool(PoolRequest::GetServiceStatus).await? {
            PoolReply::Service(status) => Ok(status),
            other => Err(reject_reply(other)),
        }
    }
}

/// Turns a timeout, or any failure except a refused credential, into `None`.
async fn tolerate_failure<T>(request: impl Future<Output = Result<T>>) -> Result<Option<T>> {
    match timeout(STATUS_TIMEOUT, request).await {
        Ok(Ok(value)) => Ok(Some(value)),
        Ok(Err(error @ Error::PermissionDenied(_))) => Err(error),
        Ok(Err(_)) | Err(_) => Ok(None),
    }
}

fn aggregate_status(
    placement: &Placement,
    reports: &[ServerStatus],
    service: Option<ServiceStatus>,
    records: &[Arc<ContainerRecord>],
) -> PoolStatus {
    let (map, balance) = (placement.get_map(), placement.compute_balance());
    let mut status = PoolStatus {
        imbalance: balance.imbalance,
        pool_id: map.parameters.pool.to_string(),
        map_version: map.version.0,
        group_count: map.parameters.group_count.into(),
        slow_servers: map
            .iter_servers()
            .map(|(id, _)| id)
            .filter(|&id| map.is_slow(id) && !map.is_in_maintenance(id))
            .collect(),
        available_bytes: TargetSpace::sum_available_bytes(reports.iter().flat_map(|report| &report.target_spaces)),
        ..PoolStatus::default()
    };
    let latest_version = service.as_ref().map_or(map.version, |service| service.map_version.max(map.version));
    let reports_by_server: BTreeMap<_, _> = reports.iter().map(|report| (report.instance.server, report)).collect();
    for (id, entry) in map.iter_servers() {
        let report = reports_by_server.get(&id);
        match entry.state {
            ServerState::Up
            | ServerState::Slow
            | ServerState::SlowBackup
            | ServerState::Recovered
            | ServerState::Returning => {
                status.servers_up += 1;
                match report {
                    None => status.unresponsive_servers.push(id),
                    Some(report) if report.map_version == map.version && map.version == latest_version => {}
                    Some(_) => status.stale_server_count += 1,
                }
            }
            ServerState::Down => status.down_servers.push(id),
            ServerState::Draining => {
                status.servers_draining += 1;
                status.unresponsive_servers.extend(report.is_none().then_some(id));
            }
            ServerState::Excluded => status.servers_excluded += 1,
        }
        status.servers.push(ServerSummary {
            id,
            address: entry.address.clone(),
            fault_domain: entry.fault_domain.clone(),
            state: match entry.state {
                state if state.is_up() && map.is_in_maintenance(id) => ServerState::Up,
                ServerState::SlowBackup => ServerState::Slow,
                ServerState::Recovered | ServerState::Returning => ServerState::Up,
                state => state,
            },
            slow_evidence: report.and_then(|report| report.slow_evidence),
            incarnation: entry.incarnation.0,
            weight: map.get_weight(id).to_number(),
            group_count: balance.group_counts[id.0 as usize],
            led_group_count: report.map_or(0, |report| report.groups.len()),
            storage: report.map(|report| report.storage),
            devices: report.map(|report| report.devices.clone()).unwrap_or_default(),
            index_memory_bytes: report.map(|report| report.index_memory_bytes),
            index_memory_limit_bytes: report.map(|report| report.index_memory_limit_bytes),
            clock_offset_seconds: report.map(|report| report.clock_offset_seconds),
            scrub_age_seconds: report.and_then(|report| get_scrub_age_seconds(report)),
            metrics_address: report.and_then(|report| resolve_metrics_address(&report.metrics_address, &entry.address)),
        });
    }
    status.servers_down = status.down_servers.len();
    reports.iter().for_each(|report| status.add_server_counters(report));
    let unreported_count = reports.iter().filter(|report| report.inventory_report_age == Some(Duration::ZERO)).count();
    status.unverified_holder_count += unreported_count as u64;

    // During a failover two servers can report one group. The one with the newer map is right.
    let mut ordered_reports: Vec<_> = reports.iter().collect();
    ordered_reports.sort_by_key(|report| report.map_version);
    let groups: BTreeMap<_, _> =
        ordered_reports.iter().flat_map(|report| &report.groups).map(|group| (group.group, group)).collect();
    status.unserved_group_count = status.group_count.saturating_sub(groups.len());
    status.add_groups(groups.values().copied(), records);
    status.has_unreadable_stripes = groups.values().any(|group| group.has_unreadable_stripes);
    let unfinished = groups.values().filter(|group| {
        group.degraded_stripe_count + group.misplaced_stripe_count > 0 || group.unverified_holder_count > 0
    });
    let obstacles = unfinished.filter_map(|group| {
        Some(((group.has_unreadable_stripes, group.missing_fragment_count_max), group.rebuild_obstacle.as_ref()?))
    });
    status.rebuild_obstacle =
        obstacles.max_by_key(|(missing_count, _)| *missing_count).map(|(_, obstacle)| obstacle.clone());

    if let Some(service) = service {
        status.service_leader = Some(service.leader);
        status.service_voters = service.voters;
        status.is_rebalancing = service.is_rebalancing;
        status.flapping_servers = service.flapping_servers;
        status.catalog_usage = service.catalog_usage;
        for space in &mut status.containers {
            space.quota_bytes = service.quotas.get(&space.id).map(|quota| quota.limit_bytes);
        }
    }
    status.problems = list_problems(reports, &status.catalog_usage);
    status.problems.extend(describe_imbalance(&balance).filter(|_| !status.is_rebalancing));
    status.problems.extend(describe_missing_tolerance(
        placement,
        find_parity_count_max(records),
        groups.values().copied(),
    ));
    if !status.flapping_servers.is_empty() {
        let servers = Vec::from_iter(status.flapping_servers.iter().map(ServerId::to_string)).join(", ");
        status.problems.push(format!("flapping link, kept down until its outages end: server {servers}"));
    }
    let last_lost_container = groups.values().filter_map(|group| group.last_lost_container).max();
    let lost_records = records.iter().filter(|record| Some(record.id) <= last_lost_container);
    status.containers_with_lost_index = lost_records.map(|record| record.name.clone()).collect();
    if !status.containers_with_lost_index.is_empty() {
        let names = status.containers_with_lost_index.join(", ");
        status.problems.push(format!("lost index; copy what is readable to new containers, and delete these: {names}"));
    }
    status.set_tolerance(placement, &Vec::from_iter(groups.into_values()), records, unreported_count);
    status.health = assess_health(&status);
    status
}

impl PoolStatus {
    /// Returns the count of the degraded stripes that rebuild has to repair.
    pub fn count_failure_degraded_stripes(&self) -> u64 {
        self.degraded_stripe_count.saturating_sub(self.deferred_stripe_count)
    }

    fn add_server_counters(&mut self, report: &ServerStatus) {
        self.stored_bytes += report.storage.stored_bytes;
        self.used_bytes += report.storage.used_bytes;
        self.device_write_bytes += report.storage.device_write_bytes;
        self.device_read_bytes += report.storage.device_read_bytes;
        self.sync_count += report.storage.sync_count;
        self.rebuilt_stripe_count += report.maintenance.rebuilt_stripe_count;
        self.rebuilt_stripes_per_second += report.maintenance.rebuilt_stripes_per_second;
        self.rewritten_bytes += report.maintenance.rewritten_bytes;
        self.scrubbed_bytes += report.maintenance.scrubbed_bytes;
        self.scrub_age_seconds = self.scrub_age_seconds.max(get_scrub_age_seconds(report));
        self.unscrubbed_server_count += usize::from(report.maintenance.complete_scrub_count == 0);
        self.corrupt_fragment_count += report.maintenance.corrupt_fragment_count;
    }

    fn add_groups<'a>(&mut self, groups: impl Iterator<Item = &'a GroupStatus>, records: &[Arc<ContainerRecord>]) {
        let mut containers = BTreeMap::new();
        for record in records {
            let space = ContainerSpace {
                id: record.id,
                name: Some(record.name.clone()),
                redundancy: Some(record.options.redundancy.to_string()),
                history_window_seconds: record.options.history_window.as_secs_f64(),
                snapshot_count: record.snapshots.len(),
                ..ContainerSpace::default()
            };
            containers.insert(record.id, space);
        }
        for group in groups {
            self.last_epoch = self.last_epoch.max(group.last_epoch);
            self.degraded_stripe_count += group.degraded_stripe_count;
            self.deferred_stripe_count += group.deferred_stripe_count;
            self.misplaced_stripe_count += group.misplaced_stripe_count;
            self.unverified_holder_count += u64::from(group.unverified_holder_count);
            self.pending_delete_count += group.pending_delete_count;
            self.deleting_groups.extend((group.pending_delete_count > 0).then_some(group.group));
            for usage in &group.containers {
                let id = usage.container;
                let space = containers.entry(id).or_insert_with(|| ContainerSpace { id, ..ContainerSpace::default() });
                space.index_entry_count += usage.index_entry_count;
                space.stripe_count += usage.stripe_count;
                space.live_bytes += usage.live_bytes;
                space.stored_bytes += usage.stored_bytes;
                space.pending_aggregation_epoch =
                    space.pending_aggregation_epoch.into_iter().chain(usage.pending_aggregation_epoch).min();
                space.pending_group_epochs.extend(usage.pending_aggregation_epoch.map(|epoch| (group.group, epoch)));
            }
        }
        self.containers = containers.into_values().collect();
        self.index_entry_count = self.containers.iter().map(|space| space.index_entry_count).sum();
        self.stripe_count = self.containers.iter().map(|space| space.stripe_count).sum();
        self.live_bytes = self.containers.iter().map(|space| space.live_bytes).sum();
        let remaining_count = self.count_failure_degraded_stripes() + self.misplaced_stripe_count;
        self.rebuild_seconds_remaining = (remaining_count > 0 && self.rebuilt_stripes_per_second > 0)
            .then(|| remaining_count as f64 / self.rebuilt_stripes_per_second as f64);
    }
}

fn get_scrub_age_seconds(report: &ServerStatus) -> Option<u64> {
    (report.maintenance.complete_scrub_count > 0).then_some(report.maintenance.scrub_age_seconds)
}

/// Replaces a wildcard in `metrics_address` with the host of `server_address`, so that it can be scraped as shown.
fn resolve_metrics_address(metrics_address: &str, server_address: &str) -> Option<String> {
    let address: std::net::SocketAddr = metrics_address.parse().ok()?;
    let host = server_address.rsplit_once(':').map(|(host, _)| host).filter(|_| address.ip().is_unspecified());
    Some(host.map_or_else(|| address.to_string(), |host| format!("{host}:{}", address.port())))
}

#[cfg(test)]
mod tests {
    use epochstore_protocol::{
        ContainerOptions, ContainerUsage, Incarnation, MaintenanceStatus, MapVersion, PoolId, PoolParameters,
        Redundancy, Retention, ServerEntry, StripeTolerance,
    };

    use super::*;

    const MAP_VERSION: MapVersion = MapVersion(3);

    fn set_tolerance(report: &mut ServerStatus, container: u32, server_count: u8, domain_count: u8) {
        report.groups[0].tolerances.insert(ContainerId(container), StripeTolerance { server_count, domain_count });
    }

    /// Returns a healthy pool of six servers, of which each leads one group with ten index entries.
    fn make_pool() -> (PoolMap, Vec<ServerStatus>) {
        make_pool_with_servers(6)
    }

    fn make_pool_with_servers(server_count: u16) -> (PoolMap, Vec<ServerStatus>) {
        let entry = ServerEntry {
            address: String::new(),
            fault_domain: String::new(),
            state: ServerState::Up,
            incarnation: Incarnation(1),
            changed_version: MAP_VERSION,
        };
        let parameters =
            PoolParameters { pool: PoolId(1), group_count: server_count, initial_server_count: server_count.into() };
        let map = PoolMap { parameters, version: MAP_VERSION, servers: vec![entry; server_count.into()], table: None };
        let usage = ContainerUsage { container: ContainerId(1), index_entry_count: 10, ..Default::default() };
        let reports = (0..server_count).map(|index| ServerStatus {
            instance: map.get_instance(ServerId(index.into())).unwrap(),
            map_version: MAP_VERSION,
            storage: StorageStatus { commit_latency_microseconds: 20_000, ..Default::default() },
            maintenance: MaintenanceStatus::default(),
            metrics_address: Default::default(),
            target_spaces: Vec::new(),
            devices: Vec::new(),
            inventory_report_age: None,
            index_memory_bytes: 10,
            index_memory_limit_bytes: 100,
            clock_offset_seconds: 1,
            slow_evidence: None,
            groups: vec![GroupStatus { group: GroupId(index), containers: vec![usage], ..Default::default() }],
        });
        (map.clone(), reports.collect())
    }

    fn aggregate_with_service(map: &PoolMap, reports: &[ServerStatus]) -> PoolStatus {
        let voters = (0..5).map(ServerId).collect();
        let service = ServiceStatus {
            flapping_servers: vec![],
            is_rebalancing: false,
            leader: ServerId(0),
            voters,
            map_version: MAP_VERSION,
            catalog_usage: vec![],
            quotas: Arc::default(),
        };
        aggregate_status(
            &Placement::new(Arc::new(map.clone())),
            reports,
            Some(service),
            &[make_record(1, 2), make_record(2, 3)],
        )
    }

    fn make_record(id: u32, parity_count: u8) -> Arc<ContainerRecord> {
        let options = ContainerOptions { redundancy: Redundancy::new(3, parity_count), ..Default::default() };
        let (name, retention) = (format!("run-{id}"), Retention::default());
        Arc::new(ContainerRecord { id: ContainerId(id), name, options, snapshots: Vec::new(), retention })
    }

    #[test]
    fn a_container_tolerates_what_its_parities_and_the_pool_allow() {
        type InjectFault = fn(&mut PoolMap, &mut Vec<ServerStatus>);
        let faults: [(InjectFault, [usize; 3]); 6] = [
            (|_, _| (), [2, 2, 3]),
            (|_, reports| set_tolerance(&mut reports[1], 2, 2, 2), [2, 2, 2]),
            (|_, reports| set_tolerance(&mut reports[1], 2, 0, 0), [0, 2, 0]),
            (|_, reports| set_tolerance(&mut reports[1], 1, 1, 1), [1, 1, 3]),
            (|_, reports| reports[1].groups[0].unverified_holder_count = 1, [1, 1, 2]),
            (|map, _| map.servers[5].state = ServerState::Draining, [2, 2, 2]),
        ];
        for (inject_fault, expected_counts) in faults {
            let (mut map, mut reports) = make_pool_with_servers(7);
            inject_fault(&mut map, &mut reports);
            let status = aggregate_with_service(&map, &reports);
            let [two, three] = [0, 1].map(|index| status.containers[index].tolerated_failure_count_with_quorum);
            assert_eq!([status.tolerated_failure_count, two, three], expected_counts);
            // Any three servers can be three of the five voters.
            assert_eq!([0, 1].map(|index| status.containers[index].tolerated_failure_count), [two, three.min(2)]);
            assert!(status.containers[1].tolerated_domain_failure_count <= three.min(2));
        }
    }

    #[test]
    fn tolerated_failures_leave_four_servers_for_writes_with_three_parities() {
        for (server_count, expected_count) in [(5, 1), (6, 2), (7, 3)] {
            let (map, reports) = make_pool_with_servers(server_count);
            let containers = aggregate_with_service(&map, &reports).containers;
            assert_eq!([0, 1].map(|index| containers[index].tolerated_failure_count_with_quorum), [2, expected_count]);
            assert!(containers[1].tolerated_domain_failure_count <= expected_count);
        }
    }

    #[test]
    fn group_reported_by_two_leaders_is_counted_once() {
        let (map, mut reports) = make_pool();
        let superseded = GroupStatus { degraded_stripe_count: 7, ..reports[0].groups[0].clone() };
        reports[5].groups.push(superseded);
        reports[5].map_version = MapVersion(2);
        let status = aggregate_with_service(&map, &reports);
        assert_eq!((status.index_entry_count, status.degraded_stripe_count, status.stale_server_count), (60, 0, 1));
    }

    #[test]
    fn tolerated_failure_count_follows_missing_fragments_and_unserved_groups() {
        let (map, mut reports) = make_pool();
        assert_eq!(aggregate_with_service(&map, &reports).tolerated_failure_count, 2);
        set_tolerance(&mut reports[1], 1, 1, 1);
        assert_eq!(aggregate_with_service(&map, &reports).tolerated_failure_count, 1);
        let status = aggregate_with_service(&map, &reports[..5]);
        assert_eq!((status.tolerated_failure_count, status.unserved_group_count), (0, 1));
        assert_eq!(status.unresponsive_servers, [ServerId(5)]);
    }

    #[test]
    fn unknown_state_lowers_the_tolerated_failure_counts() {
        type InjectFault = fn(&mut PoolMap, &mut Vec<ServerStatus>);
        fn add_servers(map: &mut PoolMap, state: ServerState, count: usize) {
            map.servers.extend(vec![ServerEntry { state, ..map.servers[0].clone() }; count]);
        }
        let faults: [(InjectFault, usize); 8] = [
            (|map, _| add_servers(map, ServerState::Down, 1), 2),
            (|map, _| add_servers(map, ServerState::Down, 2), 1),
            (|map, _| add_servers(map, ServerState::Down, 3), 0),
            (|map, _| add_servers(map, ServerState::Draining, 1), 1),
            (|map, _| map.servers[4..].iter_mut().for_each(|entry| entry.state = ServerState::Draining), 1),
            (|_, reports| reports[1].groups[0].unverified_holder_count = 1, 1),
            (|_, reports| reports.iter_mut().for_each(|report| report.groups[0].unverified_holder_count = 1), 1),
            (|_, reports| reports[1].map_version = MapVersion(2), 0),
        ];
        let actual = faults.map(|(inject_fault, _)| {
            let (mut map, mut reports) = make_pool();
            inject_fault(&mut map, &mut reports);
            let status = aggregate_with_service(&map, &reports);
            [status.tolerated_failure_count, status.tolerated_domain_failure_count]
        });
        assert_eq!(actual, faults.map(|(_, expected_count)| [expected_count; 2]));
    }

    #[test]
    fn tolerated_domain_failure_count_is_the_minimum_over_groups_and_voters() {
        // Servers 0 to 4 are the voters.
        for (domains, group_domain_count, expected_count) in
            [("abcdef", 2, 2), ("abcdef", 1, 1), ("abcdef", 0, 0), ("aabbcc", 2, 1), ("aaabcd", 2, 0)]
        {
            let (mut map, mut reports) = make_pool();
            map.servers.iter_mut().zip(domains.chars()).for_each(|(entry, name)| entry.fault_domain = name.into());
            set_tolerance(&mut reports[3], 1, 2, group_domain_count);
            let status = aggregate_with_service(&map, &reports);
            assert_eq!(status.tolerated_domain_failure_count, expected_count, "{domains}");
            assert_eq!(aggregate_with_service(&map, &reports[..5]).tolerated_domain_failure_count, 0);
        }
    }

    #[test]
    fn incomplete_voter_set_needs_the_quorum_of_the_full_one() {
        let (map, reports) = make_pool();
        for (voter_count, expected_count) in [(3, 0), (4, 1), (5, 2)] {
            let voters = (0..voter_count).map(ServerId).collect();
            let service = ServiceStatus {
                flapping_servers: vec![],
                is_rebalancing: false,
                leader: ServerId(0),
                voters,
                map_version: MAP_VERSION,
                catalog_usage: vec![],
                quotas: Arc::default(),
            };
            let status = aggregate_status(&Placement::new(Arc::new(map.clone())), &reports, Some(service), &[]);
            assert_eq!(status.tolerated_failure_count, expected_count);
        }
    }

    #[test]
    fn free_space_of_a_shared_file_system_is_counted_once() {
        let (map, mut reports) = make_pool();
        // Three servers compete for 100 bytes. Two have a capacity of 10 bytes each on another file system.
        for (report, (file_system, available_bytes)) in
            reports.iter_mut().zip([(1, 90), (1, 90), (1, 90), (2, 10), (2, 10), (3, 90)])
        {
            report.target_spaces = vec![TargetSpace { file_system, file_system_free_bytes: 100, available_bytes }];
        }
        assert_eq!(aggregate_with_service(&map, &reports).available_bytes, 100 + 20 + 90);
    }

    #[test]
    fn an_exhausted_resource_or_a_wrong_clock_is_not_healthy() {
        type InjectFault = fn(&mut ServerStatus);
        let faults: [(InjectFault, &str); 3] = [
            (|report| report.storage.full_target_count = 1, "no space"),
            (|report| report.index_memory_bytes = 100, "index memory"),
            (|report| report.clock_offset_seconds = -3600, "-3600 s"),
        ];
        for (inject_fault, expected) in faults {
            let (map, mut reports) = make_pool();
            assert_eq!(aggregate_with_service(&map, &reports).health, Health::Healthy);
            inject_fault(&mut reports[4]);
            let PoolStatus { health, problems, .. } = aggregate_with_service(&map, &reports);
            assert_eq!((health, problems.len()), (Health::Impaired, 1));
            assert!(problems[0].contains(expected) && problems[0].contains("server 4"), "{problems:?}");
        }
        let class = epochstore_protocol::CatalogClass::Snapshots;
        let usage = CatalogUsage { class, container: Some("storm".into()), used_bytes: 9, limit_bytes: 9 };
        assert!(list_problems(&[], &[usage])[0].contains("storm"));
    }

    #[test]
    fn slow_server_is_up_and_is_named_with_its_evidence() {
        let (mut map, mut reports) = make_pool();
        (map.servers[2].state, map.servers[3].state) = (ServerState::SlowBackup, ServerState::Recovered);
        let cause = epochstore_protocol::SlowCause::WriteRate;
        reports[2].slow_evidence = Some(SlowEvidence { cause, value: 5 << 20, peer_value: 20 << 20 });
        let status = aggregate_with_service(&map, &reports);
        assert_eq!((status.health, status.servers_up, status.slow_servers), (Health::Impaired, 6, vec![ServerId(2)]));
        assert_eq!([2, 3].map(|index| status.servers[index].state), [ServerState::Slow, ServerState::Up]);
        assert_eq!(status.problems, ["slow server: server 2 (write rate 5.0 MiB/s, against 20.0 MiB/s on its peers)"]);
    }

    #[test]
    fn wildcard_metrics_address_gets_the_host_of_the_server() {
        for (address, expected) in [("0.0.0.0:9", Some("store1:9")), ("127.0.0.1:9", Some("127.0.0.1:9")), ("", None)] {
            assert_eq!(resolve_metrics_address(address, "store1:7400").as_deref(), expected);
        }
    }

    #[test]
    fn remaining_rebuild_time_is_reported() {
        let (map, mut reports) = make_pool();
        reports[3].groups[0].degraded_stripe_count = 300;
        reports[3].maintenance.rebuilt_stripes_per_second = 100;
        let status = aggregate_with_service(&map, &reports);
        assert_eq!(status.rebuild_seconds_remaining, Some(3.0));
    }
}
