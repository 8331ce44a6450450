//! The table of which role may send which request.
//!
//! The matches have no wildcard arms, so a new request does not compile until it is assigned a right.

use std::time::Duration;

use epochstore_protocol::{
    Claims, ContainerId, Error, FragmentRequest, GroupRequest, PoolReply, PoolRequest, Request, Response, Result, Role,
    StripeScope,
};

/// The longest lifetime that a read-only credential can give a snapshot. It can renew the snapshot.
pub const READ_ONLY_SNAPSHOT_LIFETIME_MAX: Duration = Duration::from_secs(7 * 24 * 3600);

/// What a request requires of its sender.
#[derive(Clone, Copy)]
enum Right {
    Connect,
    Read(ContainerId),
    Write(ContainerId),
    Administer,
    Serve,
}

/// Returns `Error::PermissionDenied` unless the role in `claims` may send `request`.
pub fn authorize(claims: &Claims, request: &Request) -> Result<()> {
    let (operation, right) = classify_request(request);
    check_right(claims, operation, right)
}

/// Returns `Error::PermissionDenied` unless the role in `claims` may receive `response`.
///
/// `OpenContainer` carries a name, so its container is known only from the result. Every
/// [`Responder`](crate::Responder) applies this check.
pub fn authorize_response(claims: &Claims, response: &Response) -> Result<()> {
    match response {
        Response::Pool(PoolReply::Container(record)) => {
            check_right(claims, "opening a container", Right::Read(record.id)).map_err(|_| claims.make_name_refusal())
        }
        _ => Ok(()),
    }
}

fn check_right(claims: &Claims, operation: &str, right: Right) -> Result<()> {
    let is_granted = match (claims.role, right) {
        (Role::Server, _) | (_, Right::Connect) => true,
        (_, Right::Serve) => false,
        (Role::Administrator, _) => true,
        (Role::ReadWrite(own), Right::Read(container) | Right::Write(container))
        | (Role::ReadOnly(own), Right::Read(container)) => own == container,
        (Role::ReadOnly(_), Right::Write(_)) | (_, Right::Administer) => false,
    };
    if is_granted {
        return Ok(());
    }
    let requirement = match right {
        Right::Read(container) => format!("read access to container {container}"),
        Right::Write(container) => format!("write access to container {container}"),
        Right::Administer => "an administrator credential".to_owned(),
        Right::Connect | Right::Serve => "a server credential".to_owned(),
    };
    let role = match claims.role {
        Role::Server => "a server credential".to_owned(),
        Role::Administrator => "an administrator credential".to_owned(),
        Role::ReadWrite(container) => format!("limited to container {container}"),
        Role::ReadOnly(container) => format!("limited to reading container {container}"),
    };
    Err(Error::PermissionDenied(format!("{operation} requires {requirement}, but credential {} is {role}", claims.id)))
}

fn classify_request(request: &Request) -> (&'static str, Right) {
    match request {
        Request::GetMap { .. } | Request::WaitForMap { .. } => ("reading the pool map", Right::Connect),
        Request::Fragment { scope, request, .. } => classify_fragment_request(*scope, request),
        Request::Group { request, .. } => classify_group_request(request),
        Request::ReportBadFragment { scope, .. } => ("reporting a bad fragment", Right::Read(scope.container)),
        Request::ReportInventoryChange { .. } => ("reporting a changed inventory", Right::Serve),
        Request::ReportSpacePressure(_) => ("reporting a shortage of space", Right::Serve),
        Request::Pool(request) | Request::PoolUpdate(request, _) => classify_pool_request(request),
        Request::GetStatus => ("reading a server's status", Right::Administer),
        Request::GetSpace(container) => ("reading a server's space", Right::Read(*container)),
        Request::Scrub => ("starting a scrub", Right::Administer),
        Request::Sweep => ("starting a sweep", Right::Administer),
        Request::GroupPeer { .. } | Request::PoolPeer(_) => ("a peer message", Right::Serve),
    }
}

fn classify_fragment_request(scope: StripeScope, request: &FragmentRequest) -> (&'static str, Right) {
    match request {
        FragmentRequest::Store(copy, _) if copy.generation == copy.fragment.stripe.generation => {
            ("storing a fragment", Right::Write(scope.container))
        }
        FragmentRequest::Store(_, _) => ("storing a rebuilt fragment", Right::Serve),
        FragmentRequest::Fetch { .. } | FragmentRequest::Gather(_) | FragmentRequest::GatherBatch(_) => {
            ("fetching a fragment", Right::Read(scope.container))
        }
        FragmentRequest::Delete(_) => ("deleting fragments", Right::Serve),
        FragmentRequest::Repair(_) => ("ordering a repair", Right::Serve),
        FragmentRequest::RecordDamage(_) => ("recording damage", Right::Serve),
        FragmentRequest::ScheduleSweep => ("scheduling a sweep", Right::Serve),
        FragmentRequest::FindMissing(_) => ("checking an inventory", Right::Serve),
    }
}

fn classify_group_request(request: &GroupRequest) -> (&'static str, Right) {
    match request {
        GroupRequest::Commit(commit) => ("a commit", Right::Write(commit.container)),
        GroupRequest::Abort { container, .. } => ("aborting a commit", Right::Write(*container)),
        GroupRequest::Read { container, .. } => ("a read", Right::Read(*container)),
        GroupRequest::FindUnreadable(search) => ("finding unreadable data", Right::Read(search.container)),
        GroupRequest::GetLastEpoch => ("reading the last epoch", Right::Connect),
        GroupRequest::Close(_) => ("closing an epoch", Right::Connect),
        GroupRequest::VerifyCommitEpoch(_) => ("verifying an epoch", Right::Connect),
        GroupRequest::FindGarbage { .. } => ("finding garbage", Right::Serve),
        GroupRequest::CheckReclamation => ("checking for reclaimable space", Right::Serve),
        GroupRequest::EndHistoryWindow(_) => ("ending a history window", Right::Serve),
        GroupRequest::ReportQuotaRefusal { .. } => ("reporting a refused write", Right::Serve),
        GroupRequest::EstimateRetainedBytes(_) => ("estimating retained bytes", Right::Serve),
        GroupRequest::Expire(_) => ("advancing the expiry fence", Right::Serve),
    }
}

fn classify_pool_request(request: &PoolRequest) -> (&'static str, Right) {
    let is_short = |lifetime: Duration| lifetime <= READ_ONLY_SNAPSHOT_LIFETIME_MAX;
    match *request {
        PoolRequest::Format { .. } => ("formatting the pool", Right::Administer),
        PoolRequest::Extend(_)
        | PoolRequest::Drain(_)
        | PoolRequest::Exclude(_)
        | PoolRequest::Reintegrate(_)
        | PoolRequest::BeginMaintenance(..)
        | PoolRequest::EndMaintenance(_)
        | PoolRequest::SetWeight(..) => ("changing the pool's servers", Right::Administer),
        PoolRequest::GetServiceStatus => ("reading the pool service's status", Right::Administer),
        PoolRequest::ReportUnreachable { .. } => ("reporting an unreachable server", Right::Connect),
        PoolRequest::CreateContainer { .. } => ("creating a container", Right::Administer),
        PoolRequest::OpenContainer(_) => ("opening a container", Right::Connect),
        PoolRequest::GetContainer(container) => ("opening a container", Right::Read(container)),
        PoolRequest::DrawClientIndexes(_) => ("drawing a client index", Right::Connect),
        PoolRequest::DrawTicket => ("drawing a ticket", Right::Connect),
        PoolRequest::ListContainers => ("listing containers", Right::Administer),
        PoolRequest::RenameContainer(..) => ("renaming a container", Right::Administer),
        PoolRequest::DeleteContainer(_) => ("deleting a container", Right::Administer),
        PoolRequest::BeginSnapshot { container, .. } => ("beginning a snapshot", Right::Read(container)),
        PoolRequest::RecordSnapshot { container, lifetime: Some(lifetime), .. }
        | PoolRequest::RenewSnapshot { container, lifetime, .. }
        | PoolRequest::HoldLease { container, lifetime, .. }
        | PoolRequest::HoldCheckpointLease { container, lifetime, .. }
            if is_short(lifetime) =>
        {
            ("holding an expiring snapshot", Right::Read(container))
        }
        PoolRequest::RecordSnapshot { container, .. }
        | PoolRequest::RenewSnapshot { container, .. }
        | PoolRequest::HoldCheckpointLease { container, .. }
        | PoolRequest::HoldLease { container, .. } => {
            ("a snapshot that is permanent or lasts over 7 days", Right::Write(container))
        }
        PoolRequest::RecordRunMarker { container, .. }
        | PoolRequest::CreateCandidate { container, .. }
        | PoolRequest::RecordCandidate { container, .. }
        | PoolRequest::PromotePinnedCandidate { container, .. }
        | PoolRequest::PromoteCandidate { container, .. } => ("recording a checkpoint or pin", Right::Write(container)),
        // The pool service compares a read-only credential with the snapshot's owner.
        PoolRequest::DeleteSnapshot { container, .. } | PoolRequest::ReleaseLease { container, .. } => {
            ("deleting a snapshot", Right::Read(container))
        }
        // Without the pool service, no server can tell whether an administrator credential is revoked.
        PoolRequest::Recover { .. } => ("recovering the pool service", Right::Serve),
        PoolRequest::ChangeCheckpoint { container, .. } => {
            ("pinning or deleting a checkpoint", Right::Write(container))
        }
        // It only postpones deletions, and the pool service allows a read-only credential far less than its leases do.
        PoolRequest::RaiseRetentionFence(container, _) => ("reading the retention", Right::Read(container)),
        PoolRequest::SetQuota { .. } => ("setting a quota", Right::Administer),
        PoolRequest::SetCompression { .. } => ("setting the compression", Right::Administer),
        PoolRequest::ReportUsage(_) => ("reporting the usage of a quota", Right::Serve),
        PoolRequest::PublishUsage(_) => ("publishing the usage of a quota", Right::Serve),
        PoolRequest::ReportLogPositions(_) => ("reporting log positions", Right::Serve),
        PoolRequest::GetLogPositions(_) => ("reading log positions", Right::Serve),
        PoolRequest::GetTimes => ("reading the servers' time", Right::Connect),
        PoolRequest::StoreCatalog => ("storing the catalog", Right::Administer),
        PoolRequest::AdvanceHorizon { .. } => ("advancing a horizon", Right::Serve),
        PoolRequest::GetConfigurations(_) => ("reading group configurations", Right::Administer),
        PoolRequest::SwapConfigurations(_) => ("swapping group configurations", Right::Serve),
        PoolRequest::RegisterCredential { .. } => ("registering a credential", Right::Administer),
        PoolRequest::RecordCredential { .. } => ("a log entry of an earlier release", Right::Serve),
        PoolRequest::ListCredentials => ("listing credentials", Right::Administer),
        PoolRequest::RevokeCredential(_) => ("revoking a credential", Right::Administer),
    }
}
