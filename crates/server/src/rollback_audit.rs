//! The audit record of a rollback. It is a commit, so its coordinator logs it instead of the pool service's voters.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use epochstore_protocol::{Catalog, Claims, Epoch, GroupRequest, Mutation, Role};
use tokio::sync::watch;

/// Who restores which snapshot, and from where.
pub(crate) struct RollbackRecord {
    action: &'static str,
    container: Option<String>,
    subject: String,
    credential: String,
    label: Option<String>,
    address: Option<IpAddr>,
}

/// Returns the record that is due if `request` is a commit with a rollback, and succeeds.
pub(crate) fn describe_rollback(
    request: &GroupRequest,
    claims: &Claims,
    address: Option<IpAddr>,
    catalogs: &watch::Receiver<Arc<Catalog>>,
) -> Option<Box<RollbackRecord>> {
    let GroupRequest::Commit(commit) = request else { return None };
    let mut mutations = commit.parts.iter().flat_map(|part| &part.writes).flatten();
    let (object, epoch) = mutations.find_map(|mutation| match *mutation {
        Mutation::Rollback { object, epoch } | Mutation::LegacyRollback { object, epoch } => Some((object, epoch)),
        _ => None,
    })?;
    let catalog = catalogs.borrow().clone();
    let record = catalog.containers.get(&commit.container);
    let snapshot = record.and_then(|record| record.snapshots.iter().find(|snapshot| snapshot.epoch == epoch));
    let label = catalog.credentials.get(&claims.id).map(|record| record.label.clone());
    Some(Box::new(RollbackRecord {
        action: if object.is_none() { "rollback_container" } else { "rollback_objects" },
        container: record.map(|record| record.name.clone()),
        subject: snapshot.map_or_else(|| format!("epoch {epoch}"), |snapshot| snapshot.name.clone()),
        credential: if claims.role == Role::Server { "server-key".into() } else { claims.id.to_string() },
        label: label.filter(|label| !label.is_empty()),
        address,
    }))
}

impl RollbackRecord {
    /// `epoch` is that of the commit, which identifies it if a retry has a second record.
    pub(crate) fn write_to_log(self, Epoch(epoch): Epoch) {
        let Self { action, container, subject, credential, label, address } = self;
        let address = address.map(|address| address.to_string());
        let unix_time = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
        tracing::info!(target: "epochstore_audit", action, container, subject, credential, label, address, epoch, unix_time, "audit");
    }
}
