//! Requests to the pool service, batched over the groups of a host.
//!
//! At most one lookup and one swap request are in flight; what the groups queue meanwhile forms the next batch. A
//! failed request is dropped, and the groups repeat it on their own timers.

mod position_reports;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use epochstore_protocol::{
    AcceptedLoss, Catalog, ConfigurationSwap, ContainerId, ContainerRecord, Epoch, GroupConfiguration, GroupId,
    PoolReply, PoolRequest, Result, ServerInstance, UsageReport,
};

use self::position_reports::PositionReports;
use crate::Action;
use crate::adoption::NewestSnapshot;

/// A request of which at most one is in flight.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum RequestKind {
    Lookup,
    Swap,
    Snapshots,
    Usage,
    PositionLookup,
    PositionReport,
    Horizon(ContainerId),
    Report(ServerInstance),
}

/// The horizon requests for one container.
#[derive(Default)]
struct HorizonState {
    /// The highest limit of any group, so that the rate limit starves none.
    limit: Epoch,
    last_request_time: Option<Duration>,
    record: Option<Arc<ContainerRecord>>,
}

#[derive(Default)]
pub(crate) struct PoolClient {
    lookups: BTreeSet<GroupId>,
    position_lookups: BTreeSet<GroupId>,
    pub position_reports: PositionReports,
    swaps: BTreeMap<GroupId, ConfigurationSwap>,
    horizons: BTreeMap<ContainerId, HorizonState>,
    usage_reports: BTreeMap<(ContainerId, GroupId), UsageReport>,
    ready: Vec<(u64, PoolRequest)>,
    in_flight: BTreeMap<RequestKind, u64>,
    last_token: u64,
    /// Replies up to this token confirm no log position.
    last_invalidated_token: u64,
}

impl PoolClient {
    pub fn request_lookup(&mut self, group: GroupId) {
        self.lookups.insert(group);
    }

    pub fn request_log_position(&mut self, group: GroupId) {
        self.position_lookups.insert(group);
    }

    pub fn report_due_positions(&mut self, now: Duration) {
        if let Some(reports) = self.position_reports.take_due_reports(now) {
            self.submit_request(RequestKind::PositionReport, |_| PoolRequest::ReportLogPositions(reports));
        }
    }

    /// Distrusts all confirmations of log positions so far, and that of the report in flight.
    pub fn invalidate_position_reports(&mut self) {
        self.position_reports.forget_positions();
        self.last_invalidated_token = self.last_token;
    }

    pub fn request_swap(&mut self, swap: ConfigurationSwap) {
        self.swaps.insert(swap.group, swap);
    }

    pub fn report_usage(&mut self, report: UsageReport) {
        self.usage_reports.insert((report.container, report.group), report);
    }

    pub fn request_newest_snapshot(&mut self) {
        self.submit_request(RequestKind::Snapshots, |_| PoolRequest::ListContainers);
    }

    pub fn report_unreachable(&mut self, instance: ServerInstance) {
        self.submit_report(instance, false);
    }

    /// Has `instance` pinged. Unlike a report of silence, this starts no request that overload could delay.
    pub fn request_ping(&mut self, instance: ServerInstance) {
        self.submit_report(instance, true);
    }

    fn submit_report(&mut self, instance: ServerInstance, is_refused: bool) {
        self.submit_request(RequestKind::Report(instance), |_| PoolRequest::ReportUnreachable { instance, is_refused });
    }

    /// Asks for a horizon up to `limit`, unless this host did so within `interval`.
    pub fn request_horizon(
        &mut self,
        now: Duration,
        interval: Duration,
        container: ContainerId,
        limit: Epoch,
        is_urgent: bool,
    ) {
        let state = self.horizons.entry(container).or_default();
        state.limit = state.limit.max(limit);
        if state.last_request_time.is_none_or(|time| now >= time.saturating_add(interval)) {
            state.last_request_time = Some(now);
            let limit = state.limit;
            self.submit_request(RequestKind::Horizon(container), |_| PoolRequest::AdvanceHorizon {
                container,
                limit,
                is_urgent,
            });
        }
    }

    /// Returns the record in the last answer to a horizon request.
    pub fn get_container(&self, container: ContainerId) -> Option<&Arc<ContainerRecord>> {
        self.horizons.get(&container)?.record.as_ref()
    }

    pub fn drop_deleted_containers(&mut self, catalog: &Catalog, changed_containers: &[ContainerId]) {
        for container in changed_containers.iter().filter(|container| catalog.is_deleted(**container)) {
            self.horizons.remove(container);
        }
    }

    fn submit_request(&mut self, kind: RequestKind, build_request: impl FnOnce(&mut Self) -> PoolRequest) {
        if !self.in_flight.contains_key(&kind) {
            self.last_token += 1;
            self.in_flight.insert(kind, self.last_token);
            let request = build_request(self);
            self.ready.push((self.last_token, request));
        }
    }

    pub fn flush_requests(&mut self, actions: &mut VecDeque<Action>) {
        if !self.lookups.is_empty() {
            self.submit_request(RequestKind::Lookup, |client| {
                PoolRequest::GetConfigurations(std::mem::take(&mut client.lookups).into_iter().collect())
            });
        }
        if !self.position_lookups.is_empty() {
            self.submit_request(RequestKind::PositionLookup, |client| {
                PoolRequest::GetLogPositions(std::mem::take(&mut client.position_lookups).into_iter().collect())
            });
        }
        if !self.swaps.is_empty() {
            self.submit_request(RequestKind::Swap, |client| {
                PoolRequest::SwapConfigurations(std::mem::take(&mut client.swaps).into_values().collect())
            });
        }
        if !self.usage_reports.is_empty() {
            self.submit_request(RequestKind::Usage, |client| {
                PoolRequest::ReportUsage(std::mem::take(&mut client.usage_reports).into_values().collect())
            });
        }
        actions.extend(self.ready.drain(..).map(|(token, request)| Action::Pool { token, request }));
    }

    /// Ends a request, and returns what the groups must learn from its reply.
    pub fn handle_reply(&mut self, token: u64, result: Result<PoolReply>) -> PoolUpdate {
        self.in_flight.retain(|_, in_flight_token| *in_flight_token != token);
        match result {
            Ok(PoolReply::Configurations(configurations)) => {
                for (group, recorded) in &configurations {
                    self.lookups.remove(group);
                    if self.swaps.get(group).is_some_and(|swap| swap.expected < recorded.id) {
                        self.swaps.remove(group);
                    }
                }
                PoolUpdate::Configurations(configurations)
            }
            Ok(PoolReply::Container(record)) => {
                let container = record.id;
                if let Some(state) = self.horizons.get_mut(&container) {
                    state.record = Some(record);
                }
                PoolUpdate::Retention(container)
            }
            Ok(PoolReply::Containers(records)) => PoolUpdate::NewestSnapshot(NewestSnapshot::find_in(&records)),
            Ok(PoolReply::UsageRecorded(reports)) => PoolUpdate::UsageRecorded(reports),
            Ok(PoolReply::LogPositions(positions, loss, logged_epoch)) => {
                PoolUpdate::LogPositions(positions, loss, logged_epoch)
            }
            Ok(PoolReply::LogPositionsRecorded(reports)) if token > self.last_invalidated_token => {
                self.position_reports.confirm_reports(&reports);
                PoolUpdate::Nothing
            }
            Ok(_) => PoolUpdate::Nothing,
            Err(error) => {
                tracing::debug!(%error, "a pool service request failed");
                PoolUpdate::Nothing
            }
        }
    }
}

/// The content of a pool service reply.
pub(crate) enum PoolUpdate {
    Configurations(Vec<(GroupId, GroupConfiguration)>),
    NewestSnapshot(NewestSnapshot),
    LogPositions(Vec<(GroupId, u64)>, AcceptedLoss, Epoch),
    Retention(ContainerId),
    UsageRecorded(Vec<UsageReport>),
    Nothing,
}
