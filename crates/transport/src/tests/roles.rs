//! Every role against every request, through a real connection.

use epochstore_protocol::{CheckpointId, LeaseKey, LeasePurpose, RunMarker};

use super::*;

/// The least privileged credential that may send a request about `CONTAINER`.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
enum Level {
    OtherContainer,
    ReadOnly,
    ReadWrite,
    Administrator,
    Server,
}

fn list_requests() -> Vec<(Level, Request)> {
    use Level::*;
    let (container, token, name, epoch) = (CONTAINER, 1, String::new, Epoch(1));
    let instance = ServerInstance { server: ServerId(0), incarnation: Incarnation(1) };
    let group = |request| Request::Group { map_version: MapVersion(1), group: GroupId(0), request };
    let id = CommitId { generation: Generation(1), client: 1, sequence: 1 };
    let commit = Commit { id, completed_below: 0, container, minimum_epoch: epoch, fence_token: None, parts: vec![] };
    let read = GroupRequest::Read { container, epoch: ReadEpoch::Issued(epoch), query: Query::Values(vec![]) };
    let search = epochstore_protocol::UnreadableSearch {
        container,
        epochs: vec![epoch],
        trusted_version: epochstore_protocol::MapVersion(0),
        cursor: None,
    };
    let rebuilt_copy = CopyId { fragment: FRAGMENT, generation: Generation(99) };
    let (short, long) = (Duration::from_secs(60), Duration::MAX);
    let record = |lifetime| PoolRequest::RecordSnapshot { token, container, name: name(), epoch, lifetime };
    let renew = |lifetime| PoolRequest::RenewSnapshot { container, name: name(), lifetime };
    let delete = |is_expiring_only| PoolRequest::DeleteSnapshot { token, container, name: name(), is_expiring_only };
    let (key, id) = (LeaseKey { id: 1, secret: 1 }, CheckpointId { serial: 1, step: 1 });
    let mark = |marker, lifetime| PoolRequest::RecordRunMarker { token, container, marker, id, epoch, lifetime };
    let hold = |lifetime, purpose| PoolRequest::HoldCheckpointLease { container, key, epoch, lifetime, purpose };
    let pool_requests = [
        (OtherContainer, PoolRequest::ReportUnreachable { instance, is_refused: true }),
        (ReadOnly, PoolRequest::OpenContainer(container.to_string())),
        (ReadOnly, PoolRequest::GetContainer(container)),
        (ReadOnly, PoolRequest::BeginSnapshot { token, container }),
        (ReadOnly, record(Some(short))),
        (ReadOnly, renew(short)),
        (ReadOnly, delete(true)),
        (ReadWrite, record(None)),
        (ReadWrite, record(Some(long))),
        (ReadWrite, renew(long)),
        (ReadOnly, delete(false)),
        (ReadOnly, PoolRequest::HoldLease { container, key, epoch, lifetime: short }),
        (ReadOnly, PoolRequest::ReleaseLease { container, key }),
        (ReadWrite, PoolRequest::HoldLease { container, key, epoch, lifetime: long }),
        (ReadWrite, mark(RunMarker::Candidate, Some(short))),
        (ReadWrite, mark(RunMarker::Checkpoint, None)),
        (ReadWrite, PoolRequest::CreateCandidate { token, container, id, minimum_epoch: epoch }),
        (
            ReadWrite,
            PoolRequest::ChangeCheckpoint {
                token,
                container,
                id,
                change: epochstore_protocol::CheckpointChange::Delete,
            },
        ),
        (ReadWrite, PoolRequest::PromoteCandidate { token, container, id, epoch }),
        (ReadWrite, PoolRequest::PromotePinnedCandidate { token, container, id, epoch }),
        (ReadWrite, PoolRequest::RecordCandidate { token, container, id, epoch }),
        (ReadOnly, PoolRequest::RaiseRetentionFence(container, epoch)),
        (ReadOnly, hold(short, LeasePurpose::Open(id))),
        (ReadWrite, hold(long, LeasePurpose::Transfer)),
        (Administrator, PoolRequest::Format { servers: vec![], group_count: 1 }),
        (Administrator, PoolRequest::Extend(vec![])),
        (Administrator, PoolRequest::Drain(vec![])),
        (Administrator, PoolRequest::Exclude(vec![])),
        (Administrator, PoolRequest::Reintegrate(vec![])),
        (Administrator, PoolRequest::GetServiceStatus),
        (Administrator, PoolRequest::CreateContainer { token, name: name(), options: <_>::default() }),
        (Administrator, PoolRequest::RenameContainer(container, "new".into())),
        (Administrator, PoolRequest::SetCompression { container, compression: <_>::default() }),
        (Administrator, PoolRequest::ListContainers),
        (Administrator, PoolRequest::DeleteContainer(container)),
        (Administrator, PoolRequest::GetConfigurations(vec![])),
        (Administrator, PoolRequest::ListCredentials),
        (Administrator, PoolRequest::RevokeCredential(CredentialId(1))),
        (Server, PoolRequest::AdvanceHorizon { container, limit: epoch, is_urgent: true }),
        (Server, PoolRequest::Recover { lost_servers: vec![], is_loss_accepted: true, retained_credentials: vec![] }),
        (Server, PoolRequest::PublishUsage(container)),
        (Server, PoolRequest::ReportLogPositions(vec![])),
        (Server, PoolRequest::GetLogPositions(vec![])),
        (Server, PoolRequest::SwapConfigurations(vec![])),
    ];
    let mut requests = vec![
        (OtherContainer, Request::WaitForMap { known_version: MapVersion(0), timeout: std::time::Duration::ZERO }),
        (OtherContainer, Request::GetMap { known_version: MapVersion(0), minimum_version: MapVersion(0) }),
        (OtherContainer, group(GroupRequest::GetLastEpoch)),
        (OtherContainer, group(GroupRequest::Close(epoch))),
        (ReadOnly, group(read)),
        (ReadOnly, group(GroupRequest::FindUnreadable(search))),
        (ReadOnly, create_fetch(1)),
        (ReadOnly, Request::GetSpace(container)),
        (ReadOnly, Request::ReportBadFragment { scope: SCOPE, fragment: FRAGMENT }),
        (ReadWrite, create_store()),
        (ReadWrite, group(GroupRequest::Commit(commit))),
        (Administrator, Request::GetStatus),
        (Administrator, Request::Scrub),
        (Administrator, Request::Sweep),
        (Server, group(GroupRequest::CheckReclamation)),
        (Server, group(GroupRequest::EndHistoryWindow(container))),
        (Server, group(GroupRequest::ReportQuotaRefusal { container, write_bytes: 1 })),
        (Server, group(GroupRequest::EstimateRetainedBytes(container))),
        (Server, group(GroupRequest::Expire(epochstore_protocol::Generation(1)))),
        (Server, create_fragment_request(FragmentRequest::Store(rebuilt_copy, 0))),
        (Server, create_fragment_request(FragmentRequest::Delete(vec![]))),
        (Server, create_fragment_request(FragmentRequest::FindMissing(vec![]))),
        (Server, group(GroupRequest::FindGarbage { container, holder: instance, copies: vec![] })),
        (Server, Request::GroupPeer { sender: instance, messages: vec![] }),
        (Server, Request::PoolPeer(Bytes::new())),
    ];
    requests.extend(pool_requests.map(|(level, request)| (level, Request::Pool(request))));
    requests
}

#[tokio::test]
async fn each_role_is_refused_everything_outside_it() {
    let server = TestServer::start_new_pool();
    let administrator = server.derive_administrator();
    let derive = |role| administrator.derive(role, None).unwrap();
    for (level, credential) in [
        (Level::OtherContainer, derive(Role::ReadOnly(ContainerId(2)))),
        (Level::OtherContainer, derive(Role::ReadWrite(ContainerId(2)))),
        (Level::ReadOnly, derive(Role::ReadOnly(CONTAINER))),
        (Level::ReadWrite, derive(Role::ReadWrite(CONTAINER))),
        (Level::Administrator, administrator.clone()),
        (Level::Server, server.credential.clone()),
    ] {
        let connector = Connector::new(credential);
        for (required_level, request) in list_requests() {
            connector.send_notification(&server.address, &request);
            let result = server.send_request(&connector, &request, &[]).await;
            let is_allowed = level >= required_level;
            match result {
                Ok(_) => assert!(is_allowed, "{level:?} was allowed {request:?}"),
                Err(Error::PermissionDenied(_)) => assert!(!is_allowed, "{level:?} was refused {request:?}"),
                Err(error) => panic!("{level:?} got {error} for {request:?}"),
            }
            // An open by name is refused only when its result is known.
            let is_delivered = is_allowed || matches!(request, Request::Pool(PoolRequest::OpenContainer(_)));
            let delivered_count = std::mem::take(&mut *server.service.requests.lock()).len();
            assert_eq!(delivered_count, 2 * usize::from(is_delivered), "{level:?} sent {request:?}");
        }
    }
}
