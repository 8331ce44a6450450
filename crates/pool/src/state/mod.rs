//! The pool service's replicated state machine.
//!
//! It has no I/O, clock or randomness: the leader's time is a parameter of every change. A refused request changes
//! nothing, except that a refused snapshot releases its provisional pin.

mod audit;
mod caller;
mod capacity;
mod catalog;
mod containers;
mod credentials;
mod edit;
mod history;
mod quota;
mod recovery;
mod servers;
mod snapshots;
#[cfg(test)]
mod tests;
mod tokens;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use epochstore_protocol::{
    AcceptedLoss, Catalog, ConfigurationSwap, ContainerId, Epoch, Error, GroupConfiguration, GroupId,
    INDEX_REPLICA_COUNT, Incarnation, LogPositionReport, PoolId, PoolMap, PoolReply, PoolRequest, RequestToken, Result,
    ServerEntry, ServerId, ServerInstance, Snapshot, TableChange,
};
use serde::{Deserialize, Serialize};

pub(crate) use audit::AuditRecord;
use caller::OwnerTable;
pub use caller::{Caller, Sender};
use capacity::UsageBounds;
pub(crate) use catalog::{AccessDelta, CatalogDelta, StoredCatalog, VersionedCatalog};
use containers::ContainerTable;
pub(crate) use containers::validate_name;
use credentials::CredentialTable;
pub(crate) use credentials::{is_retained, validate_label};
pub(crate) use edit::RecordEdit;
pub(crate) use history::{BranchId, History, UNKNOWN_BRANCH};
pub(crate) use quota::StoredQuotas;
use quota::UsageTable;
pub(crate) use recovery::Reconstruction;
pub use servers::MembershipChange;
pub(crate) use servers::ServerChange;
use servers::ServerTable;
use tokens::{TokenKey, TokenTable};

use crate::access_lease::FormerPollSets;

/// The pool map, the catalog and the recorded group configurations.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "EncodedState", into = "EncodedState")]
pub struct PoolState {
    pool: PoolId,
    /// `None` until `Format`.
    servers: Option<ServerTable>,
    containers: ContainerTable,
    /// Indexed by group id.
    configurations: Vec<GroupConfiguration>,
    tokens: TokenTable,
    /// See [`StoredQuotas`].
    usages: UsageTable,
    usage_bounds: Cache<UsageBounds>,
    /// The highest committed log position that each group has reported. See [`StoredHistory`].
    log_positions: BTreeMap<GroupId, u64>,
    /// See `PoolRequest::RaiseRetentionFence` and [`StoredHistory`].
    retention_fences: BTreeMap<ContainerId, Epoch>,
    /// Snapshots store it separately.
    pub(crate) accepted_loss: AcceptedLoss,
    /// `None` until `Operation::TrackPollSets`. Snapshots store it separately.
    pub(crate) former_poll_sets: Option<FormerPollSets>,
}

/// The parts of a [`PoolState`] that disk format 4 lacks, and that its own encoding therefore omits. The last has the
/// retention fences. Disk format 6 leaves it empty, and disk format 5 has other numbers there.
pub(crate) type StoredHistory = (History, BTreeMap<GroupId, u64>, BTreeSet<ServerId>, BTreeMap<ContainerId, Epoch>);

/// The stored layout of [`PoolState`] since disk format 3.
#[derive(Serialize, Deserialize)]
struct EncodedState(PoolStateV1, OwnerTable, Arc<CredentialTable>);

impl From<PoolState> for EncodedState {
    fn from(state: PoolState) -> Self {
        let (owners, credentials) =
            (state.get_versioned_catalog().get_owners().clone(), state.get_catalog().credentials.clone());
        Self(
            PoolStateV1(state.pool, state.servers, state.containers, state.configurations, state.tokens),
            owners,
            credentials,
        )
    }
}

impl From<EncodedState> for PoolState {
    fn from(EncodedState(base, owners, credentials): EncodedState) -> Self {
        let (mut state, credentials) = (Self::from(base), Some(credentials));
        state.containers.get_catalog_mut().apply_access_delta(AccessDelta {
            owners,
            credentials,
            ..Default::default()
        });
        state
    }
}

/// Data that saves work and changes no result. It is not stored, and all values compare as equal.
#[derive(Clone, Debug, Default)]
struct Cache<T>(T);

impl<T> PartialEq for Cache<T> {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

/// The stored layout of [`PoolState`] in disk formats 1 and 2.
#[derive(Serialize, Deserialize)]
pub(crate) struct PoolStateV1(PoolId, Option<ServerTable>, ContainerTable, Vec<GroupConfiguration>, TokenTable);

impl From<PoolStateV1> for PoolState {
    fn from(PoolStateV1(pool, servers, containers, configurations, tokens): PoolStateV1) -> Self {
        Self { servers, containers, configurations, tokens, ..Self::new(pool) }
    }
}

/// The servers as `pool recover --accept-loss` has found them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LossScope {
    /// They have not answered, and are excluded or declared lost.
    pub lost_servers: BTreeSet<ServerId>,
    /// Their processes have answered, but have no incarnation yet.
    pub unregistered_servers: BTreeSet<ServerId>,
}

impl PoolState {
    /// Returns the state that precedes `PoolRequest::Format`.
    pub fn new(pool: PoolId) -> Self {
        Self {
            pool,
            servers: None,
            containers: ContainerTable::default(),
            configurations: Vec::new(),
            tokens: TokenTable::default(),
            usages: UsageTable::new(),
            usage_bounds: Cache::default(),
            log_positions: BTreeMap::new(),
            retention_fences: BTreeMap::new(),
            accepted_loss: AcceptedLoss::default(),
            former_poll_sets: None,
        }
    }

    /// Returns the pool map, or `None` before `Format`. All servers are `Down` until they register.
    pub fn get_map(&self) -> Option<&Arc<PoolMap>> {
        self.servers.as_ref().map(ServerTable::get_map)
    }

    /// Returns the catalog.
    pub fn get_catalog(&self) -> &Arc<Catalog> {
        self.containers.get_catalog().get_catalog()
    }

    pub(crate) fn get_versioned_catalog(&self) -> &VersionedCatalog {
        self.containers.get_catalog()
    }

    /// Executes a read or an update at the leader's time `now`, which counts from 1970.
    ///
    /// `ReportUnreachable` changes nothing, and `GetServiceStatus` is refused: both concern the surrounding service.
    pub fn execute_request(&mut self, now: Duration, request: &PoolRequest) -> Result<PoolReply> {
        self.execute_request_as(now, Some(Caller::SERVER), request)
    }

    /// Like [`Self::execute_request`], for `caller`. Log entries from before disk format 3 have none, and replay under
    /// the rules that gave their original results.
    pub fn execute_request_as(
        &mut self,
        now: Duration,
        caller: Option<Caller>,
        request: &PoolRequest,
    ) -> Result<PoolReply> {
        if self.servers.is_none() && !matches!(request, PoolRequest::Format { .. }) {
            return Err(make_unformatted_error());
        }
        caller.map_or(Ok(()), |caller| caller.verify_not_revoked(self.get_catalog()))?;
        let Some(key) = TokenKey::from_request(caller, request) else { return self.execute_once(now, caller, request) };
        if let Some(result) = self.tokens.get_result(key) {
            return result.clone();
        }
        // A refusal is remembered too, so that a delayed duplicate cannot succeed after the caller has given up.
        let result = self.execute_once(now, caller, request);
        self.tokens.insert_result(key, result.clone());
        result
    }

    /// Like [`Self::execute_request_as`]. A snapshot that the request creates gets `wall_time_seconds`.
    pub(crate) fn execute_dated_request(
        &mut self,
        (now, wall_time_seconds): (Duration, u64),
        caller: Caller,
        request: &PoolRequest,
    ) -> Result<PoolReply> {
        self.containers.request_time_seconds = Some(wall_time_seconds);
        let result = self.execute_request_as(now, Some(caller), request);
        self.containers.request_time_seconds = None;
        result
    }

    pub(crate) fn begin_branch(&mut self, id: BranchId) {
        let map_version = self.get_map().map(|map| map.version).unwrap_or_default();
        self.containers.get_catalog_mut().begin_branch(id, map_version);
    }

    /// Advances the `restored_version` that clients learn. The leader's branch continues after the mark.
    fn mark_accepted_loss(&mut self) {
        let current_branch = self.get_versioned_catalog().get_history().get_last_branch().id;
        self.begin_branch(history::ACCEPTED_LOSS_BRANCH);
        self.begin_branch(current_branch);
    }

    pub(crate) fn mark_voters(&mut self, servers: &BTreeSet<epochstore_protocol::ServerId>, is_lagging: bool) {
        self.containers.get_catalog_mut().mark_voters(servers, is_lagging);
    }

    fn mark_log_positions_forgotten(&mut self) {
        let groups = (0..=u16::MAX).take(self.configurations.len()).map(GroupId);
        self.log_positions = groups.map(|group| (group, LogPositionReport::FORGOTTEN_POSITION)).collect();
    }

    /// Lets each group adopt a log that is shorter than it has reported. The new map makes serving leaders report again.
    pub fn forget_log_positions(&mut self) {
        self.mark_log_positions_forgotten();
        self.mark_accepted_loss();
        if let Some(servers) = &mut self.servers {
            servers.advance_version();
            // A shorter log can name former holders.
            servers.unused_servers.clear();
        }
    }

    /// Completes an accepted loss. A group may then do without the logs that are missing now, even if it has no others.
    pub fn record_accepted_loss(&mut self, LossScope { lost_servers, unregistered_servers }: LossScope) {
        let get_incarnation = |(server, entry): (ServerId, &ServerEntry)| {
            Incarnation(entry.incarnation.0.saturating_add(unregistered_servers.contains(&server).into()))
        };
        let incarnations = self.get_map().iter().flat_map(|map| map.iter_servers()).map(get_incarnation).collect();
        let last_container = self.get_catalog().last_container;
        self.accepted_loss = AcceptedLoss { lost_servers, incarnations, last_container };
    }

    pub(crate) fn export_history(&self) -> StoredHistory {
        (
            self.get_versioned_catalog().get_history().clone(),
            self.log_positions.clone(),
            self.list_unused_servers(),
            self.retention_fences.clone(),
        )
    }

    pub(crate) fn import_history(&mut self, (history, log_positions, unused_servers, retention_fences): StoredHistory) {
        self.containers.get_catalog_mut().extend_history(history);
        (self.log_positions, self.retention_fences) = (log_positions, retention_fences);
        if let Some(servers) = &mut self.servers {
            servers.unused_servers = unused_servers;
        }
    }

    /// Returns the recorded configurations, indexed by group id.
    pub(crate) fn list_configurations(&self) -> &[GroupConfiguration] {
        &self.configurations
    }

    pub(crate) fn change_servers(&mut self, change: &ServerChange) -> Result<()> {
        self.get_servers_mut()?.apply_change(change)
    }

    /// Returns the servers that are known to be drained or rebuilt.
    pub(crate) fn list_unused_servers(&self) -> BTreeSet<ServerId> {
        self.servers.as_ref().map(|servers| servers.unused_servers.clone()).unwrap_or_default()
    }

    pub(crate) fn copy_former_poll_sets(&self) -> FormerPollSets {
        self.former_poll_sets.clone().unwrap_or_default()
    }

    /// Changes rows of the placement table, or creates it. Fails unless `change` is for the current map.
    pub fn change_table(&mut self, change: TableChange) -> Result<()> {
        self.change_servers(&ServerChange::ChangeTable(change))
    }

    /// Does the leader's next step at the end of a maintenance window, if one is due at `now`.
    pub fn advance_maintenance(&mut self, now: Duration) -> Result<()> {
        self.change_servers(&ServerChange::FinishMaintenance)?;
        self.change_servers(&ServerChange::ExpireMaintenance(now))
    }

    /// Returns the map in which each server has the state that the administrator chose.
    pub fn build_assigned_map(&self) -> Option<PoolMap> {
        self.servers.as_ref().map(ServerTable::build_assigned_map)
    }

    pub(crate) fn can_mark_down(&self, server: ServerId) -> bool {
        self.servers.as_ref().is_some_and(|servers| servers.can_mark_down(server))
    }

    /// Applies registrations, failures and readmissions as one map version. Stale changes are skipped.
    pub fn change_membership(&mut self, changes: &[MembershipChange]) {
        if let Some(servers) = &mut self.servers {
            servers.change_membership(changes);
        }
    }

    /// Returns the current instance of the server process that registered with `process_token`, if it is the latest.
    pub fn find_registration(&self, address: &str, process_token: u64) -> Option<ServerInstance> {
        self.servers.as_ref()?.find_registration(address, process_token)
    }

    /// Returns whether one more server, whichever it is, can be marked `Down` without an administrator.
    pub fn is_automatic_exclusion_allowed(&self) -> bool {
        self.servers.as_ref().is_some_and(ServerTable::is_automatic_exclusion_allowed)
    }

    /// Returns the earliest time at which `expire_pins` has an effect.
    pub fn get_next_expiry(&self) -> Option<Duration> {
        self.containers.get_next_expiry()
    }

    /// Removes the provisional pins and expiring snapshots whose time is at or before `now`.
    pub fn expire_pins(&mut self, now: Duration) {
        self.containers.expire_pins(now);
    }

    pub(crate) fn list_provisional_pins(&self, container: ContainerId) -> Vec<RequestToken> {
        self.containers.list_provisional_pins(container)
    }

    pub(crate) fn release_provisional_pins(&mut self, container: ContainerId, tokens: &[RequestToken]) {
        tokens.iter().for_each(|&token| self.containers.release_provisional_pin(container, token));
    }

    /// Continues on another leader's clock: each pin keeps at `new_time` the lifetime that it had at `old_time`.
    pub fn rebase_clock(&mut self, old_time: Duration, new_time: Duration) {
        self.containers.rebase_clock(old_time, new_time);
    }

    /// Returns whether `AdvanceHorizon` with these arguments would change the state.
    pub fn is_horizon_advance_due(&self, now: Duration, container: ContainerId, limit: Epoch, is_urgent: bool) -> bool {
        self.containers.compute_horizon_target(now, container, limit, is_urgent).is_some()
    }

    /// Answers `GetConfigurations`.
    pub fn get_configurations(&self, groups: impl IntoIterator<Item = GroupId>) -> Result<PoolReply> {
        let configurations = groups.into_iter().map(|group| Ok((group, self.get_configuration(group)?.clone())));
        Ok(PoolReply::Configurations(configurations.collect::<Result<_>>()?))
    }

    /// Answers `GetLogPositions`.
    pub(crate) fn get_log_positions(&self, groups: &[GroupId]) -> PoolReply {
        let get_position = |group: &GroupId| (*group, self.log_positions.get(group).copied().unwrap_or(0));
        PoolReply::LogPositions(
            groups.iter().map(get_position).collect(),
            self.accepted_loss.clone(),
            self.get_logged_epoch(),
        )
    }

    pub(crate) fn get_logged_epoch(&self) -> Epoch {
        self.containers.logged_epoch
    }

    pub(crate) fn set_logged_epoch(&mut self, epoch: Epoch) {
        self.containers.logged_epoch = epoch;
    }

    /// A successor of the report's configuration may have adopted a shorter log, with the operator's consent.
    fn record_log_position(&mut self, report: &LogPositionReport) {
        if self.get_configuration(report.group).is_ok_and(|recorded| recorded.id == report.configuration) {
            let position = self.log_positions.entry(report.group).or_default();
            if *position < report.log_position || *position == LogPositionReport::FORGOTTEN_POSITION {
                *position = report.log_position;
            }
        }
    }

    fn execute_once(&mut self, now: Duration, caller: Option<Caller>, request: &PoolRequest) -> Result<PoolReply> {
        let compute_expiry = |lifetime: Duration| now.saturating_add(lifetime);
        let sender = caller.unwrap_or(Caller::SERVER);
        match request {
            PoolRequest::Format { servers, group_count } => match &self.servers {
                Some(table) => table.verify_same_format(servers, *group_count)?,
                None => {
                    self.servers = Some(ServerTable::new(self.pool, servers, *group_count)?);
                    self.configurations = vec![GroupConfiguration::default(); usize::from(*group_count)];
                }
            },
            PoolRequest::Extend(servers) => self.get_servers_mut()?.extend_pool(servers)?,
            PoolRequest::Drain(servers) => self.get_servers_mut()?.drain_servers(servers)?,
            PoolRequest::Exclude(servers) => self.get_servers_mut()?.exclude_servers(servers)?,
            PoolRequest::Reintegrate(servers) => self.get_servers_mut()?.reintegrate_servers(servers)?,
            PoolRequest::SetWeight(servers, weight) => self.get_servers_mut()?.set_weight(servers, *weight)?,
            PoolRequest::BeginMaintenance(servers, duration) => {
                self.get_servers_mut()?.begin_maintenance(servers, now, *duration)?
            }
            PoolRequest::EndMaintenance(servers) => self.get_servers_mut()?.end_maintenance(servers)?,
            PoolRequest::GetServiceStatus
            | PoolRequest::StoreCatalog
            | PoolRequest::GetTimes
            | PoolRequest::DrawTicket
            | PoolRequest::DrawClientIndexes(_)
            | PoolRequest::Recover { .. } => {
                return Err(Error::InvalidArgument(format!("{request:?} needs running servers")));
            }
            PoolRequest::ReportUnreachable { .. } => {}
            PoolRequest::CreateContainer { name, options, .. } => {
                let admission = match caller {
                    Some(_) => self.verify_container_capacity(name),
                    None => self.verify_unattributed_capacity(name),
                };
                return self.containers.create_container(name, *options, admission).map(PoolReply::Container);
            }
            PoolRequest::RenameContainer(container, name) => self.containers.rename_container(*container, name)?,
            PoolRequest::OpenContainer(name) => return self.get_versioned_catalog().open_container(name),
            PoolRequest::GetContainer(container) => return self.get_versioned_catalog().get_container(*container),
            PoolRequest::ListContainers => return Ok(self.get_versioned_catalog().list_containers()),
            PoolRequest::DeleteContainer(container) => {
                self.containers.delete_container(*container)?;
                self.usages.remove(container);
                self.retention_fences.remove(container);
                self.usage_bounds.0.remove(&Some(*container));
            }
            PoolRequest::BeginSnapshot { token, container } => {
                return self.containers.begin_snapshot(now, caller, *token, *container).map(PoolReply::Horizon);
            }
            PoolRequest::RecordSnapshot { token, container, name, epoch, lifetime } => {
                let snapshot = Snapshot::new(name.clone(), *epoch, lifetime.map(compute_expiry));
                let result = self.record_user_snapshot(caller, *container, snapshot);
                self.containers.release_provisional_pin(*container, *token);
                return result.map(PoolReply::Snapshot);
            }
            &PoolRequest::RecordRunMarker { token, container, marker, id, epoch, lifetime } => {
                let snapshot = Snapshot::new(marker.format_name(id), epoch, lifetime.map(compute_expiry));
                let result = self.record_run_marker(sender, container, snapshot);
                self.containers.release_provisional_pin(container, token);
                return result.map(PoolReply::Snapshot);
            }
            &PoolRequest::CreateCandidate { container, id, minimum_epoch, .. } => {
                let epoch = minimum_epoch.max(self.get_versioned_catalog().get_record(container)?.retention.horizon);
                return self.record_candidate(sender, container, id, epoch).map(PoolReply::Snapshot);
            }
            &PoolRequest::RecordCandidate { token, container, id, epoch } => {
                let result = self.record_candidate(sender, container, id, epoch);
                self.containers.release_provisional_pin(container, token);
                return result.map(PoolReply::Snapshot);
            }
            &PoolRequest::PromotePinnedCandidate { container, id, epoch, .. } => {
                return self.promote_pinned_candidate(sender, container, id, epoch).map(PoolReply::Snapshot);
            }
            &PoolRequest::RaiseRetentionFence(container, epoch) => {
                self.raise_retention_fence(now, sender, container, epoch)?
            }
            &PoolRequest::PromoteCandidate { container, id, epoch, .. } => {
                return self.promote_candidate(sender, container, id, epoch).map(PoolReply::Snapshot);
            }
            &PoolRequest::ChangeCheckpoint { container, id, change, .. } => {
                self.change_checkpoint(sender, container, id, change)?
            }
            &PoolRequest::HoldLease { container, key, epoch, lifetime } => {
                return self
                    .hold_lease(sender, container, key, epoch, compute_expiry(lifetime), None)
                    .map(PoolReply::Snapshot);
            }
            &PoolRequest::HoldCheckpointLease { container, key, epoch, lifetime, purpose } => {
                return self
                    .hold_lease(sender, container, key, epoch, compute_expiry(lifetime), Some(purpose))
                    .map(PoolReply::Snapshot);
            }
            PoolRequest::ReleaseLease { container, key } => self.release_lease(*container, *key)?,
            PoolRequest::RenewSnapshot { container, name, lifetime } => {
                return self
                    .renew_snapshot(caller, *container, name, compute_expiry(*lifetime))
                    .map(PoolReply::Snapshot);
            }
            PoolRequest::DeleteSnapshot { container, name, is_expiring_only, .. } => {
                self.delete_snapshot(caller, *container, name, *is_expiring_only)?;
            }
            PoolRequest::AdvanceHorizon { container, limit, is_urgent } => {
                self.containers.advance_horizon(now, *container, *limit, *is_urgent);
                return self.get_versioned_catalog().get_container(*container);
            }
            PoolRequest::GetConfigurations(groups) => return self.get_configurations(groups.iter().copied()),
            PoolRequest::SwapConfigurations(swaps) => return self.swap_configurations(swaps),
            PoolRequest::RecordCredential { claims, label } => self.record_credential(now, sender, *claims, label)?,
            PoolRequest::RegisterCredential { claims, issuer, label } => {
                self.register_credential(now, sender, *claims, *issuer, label)?
            }
            &PoolRequest::SetQuota { container, limit_bytes } => self.set_quota(container, limit_bytes)?,
            &PoolRequest::SetCompression { container, compression } => {
                self.containers.set_compression(container, compression)?
            }
            PoolRequest::ReportUsage(reports) => {
                reports.iter().try_for_each(|&report| self.record_usage(report))?;
                return Ok(PoolReply::UsageRecorded(reports.clone()));
            }
            &PoolRequest::PublishUsage(container) => self.publish_usage(container)?,
            PoolRequest::ReportLogPositions(reports) => {
                reports.iter().for_each(|report| self.record_log_position(report));
                return Ok(PoolReply::LogPositionsRecorded(reports.clone()));
            }
            PoolRequest::GetLogPositions(groups) => return Ok(self.get_log_positions(groups)),
            PoolRequest::ListCredentials => return Ok(self.list_credentials()),
            PoolRequest::RevokeCredential(credential) => self.containers.revoke_credential(*credential)?,
        }
        Ok(PoolReply::Done)
    }

    fn get_servers_mut(&mut self) -> Result<&mut ServerTable> {
        self.servers.as_mut().ok_or_else(make_unformatted_error)
    }

    fn get_configuration(&self, group: GroupId) -> Result<&GroupConfiguration> {
        self.configurations.get(usize::from(group.0)).ok_or_else(|| {
            Error::InvalidArgument(format!("group {group} is not below group_count={}", self.configurations.len()))
        })
    }

    fn swap_configurations(&mut self, swaps: &[ConfigurationSwap]) -> Result<PoolReply> {
        // All swaps are checked before any is applied, so that a refusal changes nothing.
        for ConfigurationSwap { group, configuration, .. } in swaps {
            self.get_configuration(*group)?;
            let replica_count = configuration.replicas.len();
            if !(1..=INDEX_REPLICA_COUNT).contains(&replica_count) {
                return Err(Error::InvalidArgument(format!(
                    "the configuration of group {group} has {replica_count} replicas; expected 1 to {INDEX_REPLICA_COUNT}"
                )));
            }
        }
        for swap in swaps {
            let recorded = &mut self.configurations[usize::from(swap.group.0)];
            // Ascending ids keep a delayed duplicate from matching a second time.
            if recorded.id == swap.expected && swap.configuration.id > recorded.id {
                *recorded = swap.configuration.clone();
                self.reset_usage_positions(swap.group);
            }
        }
        self.get_configurations(swaps.iter().map(|swap| swap.group))
    }
}

pub(crate) fn make_unformatted_error() -> Error {
    Error::Unavailable("the pool is not formatted yet".into())
}
