//! Describes deletions and credential changes for the servers' logs.

use epochstore_protocol::{ContainerId, PoolRequest, Role, RunMarker, SnapshotKind};

use super::{Caller, PoolState, TokenKey};

/// Who changed what.
pub(crate) struct AuditRecord {
    pub action: &'static str,
    /// The name of the container that the change concerns.
    pub container: Option<String>,
    /// The name of the snapshot or the id of the credential that changed, or the new quota.
    pub subject: Option<String>,
    /// The id of the sender's credential, or `server-key`.
    pub credential: String,
    /// The label of the sender's credential.
    pub label: Option<String>,
}

impl PoolState {
    /// Returns the record that is due if `request` succeeds next. A repetition changes nothing, so it has none.
    pub(crate) fn prepare_audit_record(&self, caller: Caller, request: &PoolRequest) -> Option<AuditRecord> {
        let catalog = self.get_catalog();
        let get_name = |container: &ContainerId| catalog.containers.get(container).map(|record| record.name.clone());
        let (action, container, subject) = match request {
            PoolRequest::DeleteContainer(container) => ("delete_container", Some(get_name(container)?), None),
            PoolRequest::DeleteSnapshot { container, name, .. }
                if self.tokens.get_result(TokenKey::from_request(Some(caller), request)?).is_none() =>
            {
                let action = match self.containers.get_snapshot(*container, name).ok()?.get_kind() {
                    SnapshotKind::User => "delete_snapshot",
                    SnapshotKind::Lease => "delete_lease",
                    SnapshotKind::Run(RunMarker::Checkpoint, _) => "delete_checkpoint",
                    SnapshotKind::Run(RunMarker::Pin, _) => "unpin_checkpoint",
                    // An incomplete checkpoint holds no confirmed data.
                    SnapshotKind::Run(RunMarker::Candidate, _) => return None,
                };
                (action, get_name(container), Some(name.clone()))
            }
            &PoolRequest::ChangeCheckpoint { container, id, change, .. }
                if self.tokens.get_result(TokenKey::from_request(Some(caller), request)?).is_none() =>
            {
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
            PoolRequest::RecordCredential { claims, .. } | PoolRequest::RegisterCredential { claims, .. }
                if !catalog.credentials.contains_key(&claims.id) =>
            {
                let (action, container) = match &claims.role {
                    Role::ReadOnly(container) => ("create_read_only_credential", get_name(container)),
                    Role::ReadWrite(container) => ("create_read_write_credential", get_name(container)),
                    Role::Administrator | Role::Server => ("create_administrator_credential", None),
                };
                (action, container, Some(claims.id.to_string()))
            }
            PoolRequest::SetQuota { container, limit_bytes }
                if catalog.quotas.get(container).map(|quota| quota.limit_bytes) != *limit_bytes =>
            {
                let limit = limit_bytes.map_or("none".to_owned(), |limit_bytes| limit_bytes.to_string());
                ("set_quota", get_name(container), Some(limit))
            }
            PoolRequest::RevokeCredential(id) if !catalog.revoked_credentials.contains(id) => {
                ("revoke_credential", None, Some(id.to_string()))
            }
            _ => return None,
        };
        let credential = if caller == Caller::SERVER { "server-key".into() } else { caller.credential.to_string() };
        let label = catalog.credentials.get(&caller.credential).map(|record| record.label.clone());
        Some(AuditRecord { action, container, subject, credential, label: label.filter(|label| !label.is_empty()) })
    }
}
