//! Describes administrative changes and deletions for the servers' logs.

use std::fmt::Display;
use std::net::IpAddr;

use epochstore_protocol::{CheckpointChange, ContainerId, PoolRequest, Result, Role, RunMarker, SnapshotKind};

use super::{Caller, PoolState, Sender};

/// Who changed what, and from where.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct AuditRecord {
    pub action: &'static str,
    /// The name of the container that the change concerns.
    pub container: Option<String>,
    /// The snapshot, credential or servers that changed, and any new setting.
    pub subject: Option<String>,
    /// The id of the sender's credential, or `server-key`.
    pub credential: String,
    /// The label of the sender's credential.
    pub label: Option<String>,
    pub address: Option<IpAddr>,
}

impl AuditRecord {
    /// `log_index` is that of the change's entry in the pool service's log, if it has one.
    pub fn write_to_log(self, log_index: Option<u64>, unix_time: u64) {
        let Self { action, container, subject, credential, label, address } = self;
        let address = address.map(|address| address.to_string());
        tracing::info!(target: "epochstore_audit", action, container, subject, credential, label, address, log_index, unix_time, "audit");
    }
}

impl PoolState {
    /// Calls `execute`, which carries out `request`, and also returns the record that is due. A refusal or a repetition
    /// changes nothing, so it has none.
    pub(crate) fn execute_audited<T>(
        &mut self,
        sender: Sender,
        request: &PoolRequest,
        execute: impl FnOnce(&mut Self) -> Result<T>,
    ) -> (Result<T>, Option<AuditRecord>) {
        let Some(record) = self.describe_request(sender, request) else { return (execute(self), None) };
        let (catalog_version, servers) = (self.get_catalog().version, self.servers.clone());
        let result = execute(self);
        let has_changed = result.is_ok() && (self.get_catalog().version != catalog_version || self.servers != servers);
        (result, has_changed.then_some(record))
    }

    /// Returns the record of `request`, if it is of a kind that has one. The match has no wildcard, so that a new kind
    /// does not compile without a decision.
    #[deny(clippy::wildcard_enum_match_arm)]
    pub(crate) fn describe_request(
        &self,
        Sender { caller, address }: Sender,
        request: &PoolRequest,
    ) -> Option<AuditRecord> {
        let catalog = self.get_catalog();
        let get_name = |container: &ContainerId| catalog.containers.get(container).map(|record| record.name.clone());
        let (action, container, subject) = match request {
            PoolRequest::Format { servers, group_count } => {
                ("format_pool", None, Some(format!("{} servers, {group_count} groups", servers.len())))
            }
            PoolRequest::Extend(servers) => {
                let names = servers.iter().map(|server| format!("{}@{}", server.address, server.fault_domain));
                ("extend_pool", None, Some(join_items(names)))
            }
            PoolRequest::Drain(servers) => ("drain_servers", None, Some(join_items(servers))),
            PoolRequest::Exclude(servers) => ("exclude_servers", None, Some(join_items(servers))),
            PoolRequest::Reintegrate(servers) => ("reintegrate_servers", None, Some(join_items(servers))),
            PoolRequest::SetWeight(servers, weight) => {
                ("set_weight", None, Some(format!("{} to {weight}", join_items(servers))))
            }
            PoolRequest::BeginMaintenance(servers, duration) => {
                ("begin_maintenance", None, Some(format!("{} for {duration:?}", join_items(servers))))
            }
            PoolRequest::EndMaintenance(servers) => ("end_maintenance", None, Some(join_items(servers))),
            PoolRequest::Recover { lost_servers, is_loss_accepted, .. } => {
                let action = if *is_loss_accepted { "accept_loss" } else { "recover_pool" };
                (action, None, Some(join_items(lost_servers)))
            }
            PoolRequest::CreateContainer { name, .. } => ("create_container", Some(name.clone()), None),
            PoolRequest::RenameContainer(container, name) => ("rename_container", get_name(container), Some(name.clone())),
            PoolRequest::DeleteContainer(container) => ("delete_container", get_name(container), None),
            PoolRequest::SetCompression { container, compression } => {
                ("set_compression", get_name(container), Some(compression.to_string()))
            }
            PoolRequest::SetQuota { container, limit_bytes } => {
                if catalog.quotas.get(container).map(|quota| quota.limit_bytes) == *limit_bytes {
                    return None;
                }
                let limit = limit_bytes.map_or("none".to_owned(), |limit_bytes| limit_bytes.to_string());
                ("set_quota", get_name(container), Some(limit))
            }
            PoolRequest::RecordSnapshot { container, name, lifetime: None, .. } => {
                ("create_snapshot", get_name(container), Some(name.clone()))
            }
            PoolRequest::DeleteSnapshot { container, name, .. } => {
                let action = match self.containers.get_snapshot(*container, name).ok()?.get_kind() {
                    SnapshotKind::User => "delete_snapshot",
                    SnapshotKind::Lease | SnapshotKind::Run(RunMarker::Deleted, _) => "delete_lease",
                    SnapshotKind::Run(RunMarker::Checkpoint, _) => "delete_checkpoint",
                    SnapshotKind::Run(RunMarker::Pin, _) => "unpin_checkpoint",
                    // An incomplete checkpoint holds no confirmed data.
                    SnapshotKind::Run(RunMarker::Candidate, _) => return None,
                };
                (action, get_name(container), Some(name.clone()))
            }
            PoolRequest::ChangeCheckpoint { container, id, change: CheckpointChange::Pin, .. } => {
                ("pin_checkpoint", get_name(container), Some(RunMarker::Pin.format_name(*id)))
            }
            &PoolRequest::PromotePinnedCandidate { container, id, .. } if self.has_checkpoint(container, id) => return None,
            PoolRequest::PromotePinnedCandidate { container, id, .. } => {
                ("pin_checkpoint", get_name(container), Some(RunMarker::Pin.format_name(*id)))
            }
            &PoolRequest::ChangeCheckpoint { container, id, change, .. } => {
                let marker = self.plan_checkpoint_change(container, id, change).ok()?.1?;
                let action = if marker == RunMarker::Pin { "unpin_checkpoint" } else { "delete_checkpoint" };
                (action, get_name(&container), Some(marker.format_name(id)))
            }
            // A container credential that registers itself was created earlier.
            PoolRequest::RecordCredential { claims, .. }
                if claims.id == caller.credential && claims.role != Role::Administrator =>
            {
                return None;
            }
            PoolRequest::RecordCredential { claims, .. } | PoolRequest::RegisterCredential { claims, .. } => {
                let (action, container) = match &claims.role {
                    _ if catalog.credentials.contains_key(&claims.id) => return None,
                    Role::ReadOnly(container) => ("create_read_only_credential", get_name(container)),
                    Role::ReadWrite(container) => ("create_read_write_credential", get_name(container)),
                    Role::Administrator | Role::Server => ("create_administrator_credential", None),
                };
                (action, container, Some(claims.id.to_string()))
            }
            PoolRequest::RevokeCredential(id) if catalog.revoked_credentials.contains(id) => return None,
            PoolRequest::RevokeCredential(id) => ("revoke_credential", None, Some(id.to_string())),
            // The steps of a job's commits and reads.
            PoolRequest::BeginSnapshot { .. }
            | PoolRequest::RecordSnapshot { lifetime: Some(_), .. }
            | PoolRequest::RenewSnapshot { .. }
            | PoolRequest::RecordRunMarker { .. }
            | PoolRequest::CreateCandidate { .. }
            | PoolRequest::PromoteCandidate { .. }
            | PoolRequest::RecordCandidate { .. }
            | PoolRequest::RaiseRetentionFence(..)
            | PoolRequest::HoldLease { .. }
            | PoolRequest::HoldCheckpointLease { .. }
            | PoolRequest::ReleaseLease { .. }
            | PoolRequest::DrawTicket
            | PoolRequest::DrawClientIndexes(_)
            // The pool's own work.
            | PoolRequest::ReportUnreachable { .. }
            | PoolRequest::AdvanceHorizon { .. }
            | PoolRequest::SwapConfigurations(_)
            | PoolRequest::ReportUsage(_)
            | PoolRequest::PublishUsage(_)
            | PoolRequest::ReportLogPositions(_)
            | PoolRequest::StoreCatalog
            // Reads.
            | PoolRequest::GetServiceStatus
            | PoolRequest::OpenContainer(_)
            | PoolRequest::GetContainer(_)
            | PoolRequest::ListContainers
            | PoolRequest::GetConfigurations(_)
            | PoolRequest::GetLogPositions(_)
            | PoolRequest::ListCredentials
            | PoolRequest::GetTimes => return None,
        };
        let credential = if caller == Caller::SERVER { "server-key".into() } else { caller.credential.to_string() };
        let label = catalog.credentials.get(&caller.credential).map(|record| record.label.clone());
        let label = label.filter(|label| !label.is_empty());
        Some(AuditRecord { action, container, subject, credential, label, address })
    }
}

fn join_items(items: impl IntoIterator<Item = impl Display>) -> String {
    Vec::from_iter(items.into_iter().map(|item| item.to_string())).join(",")
}
