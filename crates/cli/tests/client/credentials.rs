//! A container credential has no effect outside its role.

use std::time::{Duration, Instant, UNIX_EPOCH};

use epochstore_client::{KeyRange, Pool, PoolFile, ReadPosition};
use epochstore_dataset::{CheckpointSelector, Run};
use epochstore_files::{Creator, FileSystem, NewNode, Node};
use epochstore_protocol::*;
use epochstore_transport::{Connector, Credential, Payload};
use futures::StreamExt;

use crate::start_cluster;

const LIFETIME: Duration = Duration::from_secs(3600);

pub async fn connect_with_role(administrator: &PoolFile, role: Role) -> Pool {
    let issuer = Pool::connect_with(administrator.clone(), Default::default()).await.unwrap();
    let credential = issuer.create_credential(role, None, "").await.unwrap();
    Pool::connect_with(PoolFile { servers: administrator.servers.clone(), credential }, Default::default())
        .await
        .unwrap()
}

/// Commits a write without mutations, which also declares all lower sequence numbers completed.
async fn commit_empty_write(pool: &Pool, container: ContainerId, group: GroupId, id: CommitId) -> Result<Response> {
    let placement = pool.get_session().get_placement();
    let parts = vec![CommitPart { group, stripes: vec![], writes: vec![vec![]] }];
    let commit =
        Commit { id, completed_below: id.sequence, container, minimum_epoch: Epoch::ZERO, fence_token: None, parts };
    let request =
        Request::Group { map_version: placement.get_map().version, group, request: GroupRequest::Commit(commit) };
    pool.get_session().call_server(placement.get_layout(group).get_leader().unwrap(), request).await
}

#[tokio::test]
async fn ids_epochs_and_names_do_not_cross_containers() {
    let cluster = start_cluster(5);
    let pool_file = PoolFile::load(&cluster.get_pool_path()).unwrap();
    let administrator = Pool::connect(&cluster.get_pool_path()).await.unwrap();
    let storm = administrator.create_container("storm", Default::default()).await.unwrap();
    let other = administrator.create_container("other", Default::default()).await.unwrap();
    let array = storm.open_or_create_byte_array("data").await.unwrap();
    array.write_bytes(0, "old").await.unwrap();

    // A lookup shows the writer's `client` in the stripe id.
    let reader = connect_with_role(&pool_file, Role::ReadOnly(storm.get_id())).await;
    let group_count = reader.get_session().get_placement().get_map().parameters.group_count;
    let group = epochstore_placement::locate_chunk(group_count, storm.get_id(), array.get_object(), 0);
    let regions = vec![ChunkRegion { chunk: 0, bounds: ChunkBox::from_byte_range(0, 3) }];
    let query = Query::Extents { object: array.get_object(), regions };
    let request =
        GroupRequest::Read { container: storm.get_id(), epoch: ReadEpoch::Latest { minimum: Epoch::ZERO }, query };
    let reply = reader.get_session().call_group(group, request).await.unwrap();
    let GroupReply::Read { result: QueryResult::Extents { inline_stripes, .. }, .. } = reply else {
        panic!("{reply:?}")
    };
    let StripeId { generation, client, .. } = inline_stripes[0].id;

    let other_writer = connect_with_role(&pool_file, Role::ReadWrite(other.get_id())).await;
    for offset in 0..4 {
        let id = CommitId { generation: Generation(generation.0 + offset), client, sequence: 2 };
        commit_empty_write(&other_writer, other.get_id(), group, id).await.unwrap();
    }
    array.write_bytes(0, "new").await.unwrap();
    let mut actual = [0; 3];
    array.read_into(&[(0..3).into()], &ReadPosition::Latest, &mut actual, &[0]).await.unwrap();
    assert_eq!(&actual, b"new");
    for (pool, container, sequence) in [(&other_writer, &other, 2000), (&administrator, &storm, 1000)] {
        commit_empty_write(pool, container.get_id(), group, CommitId { generation, client: 1, sequence })
            .await
            .unwrap();
    }

    let container = reader.open_container("storm").await.unwrap();
    for epoch in [Epoch::from_unix_time(get_unix_time() + LIFETIME), Epoch::MAX] {
        let source = Snapshot::new(String::new(), epoch, None);
        for result in [
            container.copy_snapshot(&source, "analysis", Some(LIFETIME)).await,
            container.hold_lease(LeaseKey { id: 1, secret: 1 }, epoch, LIFETIME).await,
            other.record_checkpoint(&source, RunMarker::Checkpoint, CheckpointId { serial: 1, step: 1 }).await,
        ] {
            assert!(matches!(result, Err(epochstore_client::Error::EpochInFuture { .. })), "{result:?}");
        }
    }
    let unclosed = Snapshot::new(String::new(), Epoch::from_unix_time(get_unix_time()), None);
    reader.get_session().call_group(GroupId(1), GroupRequest::Close(unclosed.epoch)).await.unwrap();
    container.copy_snapshot(&unclosed, "analysis", Some(LIFETIME)).await.unwrap();
    let reply = reader.get_session().call_group(GroupId(2), GroupRequest::GetLastEpoch).await.unwrap();
    assert!(matches!(reply, GroupReply::Epoch(epoch) if epoch >= unclosed.epoch), "{reply:?}");
    for serial in 0..3 {
        let id = CheckpointId { serial, step: 1 };
        array.write_bytes(0, "new").await.unwrap();
        let candidate = storm.create_candidate(id).await.unwrap();
        match serial {
            0 => storm.copy_snapshot(&candidate, "copy", None).await,
            1 => storm.record_checkpoint(&candidate, RunMarker::Checkpoint, id).await,
            _ => storm.promote_candidate(&candidate, id).await,
        }
        .unwrap();
        for group in (0..group_count).map(GroupId) {
            let reply = reader.get_session().call_group(group, GroupRequest::GetLastEpoch).await.unwrap();
            assert!(matches!(reply, GroupReply::Epoch(epoch) if epoch >= candidate.epoch), "{serial}: {reply:?}");
        }
    }

    let open_name = async |name| reader.open_container(name).await.map(drop).unwrap_err();
    assert_eq!(open_name("other").await, open_name("missing").await);
}

#[tokio::test]
async fn revoked_credential_is_refused_at_once_and_throughout_a_restart() {
    let cluster = start_cluster(5);
    let administrator = Pool::connect(&cluster.get_pool_path()).await.unwrap();
    let container = administrator.create_container("storm", Default::default()).await.unwrap().get_id();
    let PoolFile { servers, credential } = PoolFile::load(&cluster.get_pool_path()).unwrap();
    let revoked = credential.derive(Role::ReadWrite(container), None).unwrap();
    administrator.revoke_credential(revoked.claims.id).await.unwrap();
    let connector = Connector::new(revoked);
    let requests = [
        Request::GetMap { known_version: MapVersion(0), minimum_version: MapVersion(0) },
        Request::Pool(PoolRequest::GetContainer(container)),
        Request::Pool(PoolRequest::BeginSnapshot { token: 1, container }),
    ];
    let is_denied_everywhere = async || {
        let mut is_denied = true;
        for address in &servers {
            for request in &requests {
                let error = connector.send_request(address, request, Payload::new()).await.unwrap_err();
                is_denied &= matches!(error, Error::PermissionDenied(_));
            }
        }
        is_denied
    };
    assert!(is_denied_everywhere().await);
    cluster.stop().unwrap();
    (0..5).for_each(|index| cluster.start_server(index).unwrap());
    let deadline = Instant::now() + Duration::from_secs(60);
    while !is_denied_everywhere().await {
        assert!(Instant::now() < deadline, "the servers did not rejoin");
    }
}

#[tokio::test]
async fn run_commits_and_opens_after_a_reader_has_taken_every_lease() {
    let cluster = start_cluster(5);
    let administrator = Pool::connect(&cluster.get_pool_path()).await.unwrap();
    let run = Run::new(administrator.create_container("storm", Default::default()).await.unwrap());
    let role = Role::ReadOnly(run.get_container().get_id());
    let reader = connect_with_role(&PoolFile::load(&cluster.get_pool_path()).unwrap(), role).await;
    let container = reader.open_container("storm").await.unwrap();
    let epoch = container.create_expiring_snapshot("analysis", LIFETIME).await.unwrap().epoch;
    let leases = (0..1250).map(|id| container.hold_lease(LeaseKey { id, secret: 0 }, epoch, LIFETIME));
    let results: Vec<_> = futures::stream::iter(leases).buffered(16).collect().await;
    assert!(matches!(results.last(), Some(Err(epochstore_client::Error::NoSpace(_)))), "{:?}", results.last());

    run.begin_checkpoint(1, CheckpointSelector::Latest).await.unwrap().commit().await.unwrap();
    for run in [run, Run::new(container)] {
        run.open_checkpoint(CheckpointSelector::Step(1)).await.unwrap();
    }
}

/// As after a restore, the credential predates the container with its id.
#[tokio::test]
async fn derived_credential_does_not_reach_a_later_container() {
    let cluster = start_cluster(5);
    let PoolFile { servers, credential: issuer } = PoolFile::load(&cluster.get_pool_path()).unwrap();
    let administrator = Pool::connect(&cluster.get_pool_path()).await.unwrap();
    let mut next_id = administrator.create_container("first", Default::default()).await.unwrap().get_id();
    next_id.0 += 1;
    let path = cluster.get_pool_path().with_file_name("writer.toml");
    PoolFile { servers, credential: issuer.derive(Role::ReadWrite(next_id), None).unwrap() }.save(&path).unwrap();
    assert_eq!(administrator.create_container("storm", Default::default()).await.unwrap().get_id(), next_id);
    let result = async { Pool::connect(&path).await?.open_container("storm").await }.await;
    assert!(matches!(result, Err(epochstore_client::Error::PermissionDenied(_))), "{:?}", result.map(drop));
}

#[tokio::test]
async fn reader_does_not_move_times_of_another_container() {
    const MARGIN: Duration = Duration::from_secs(60);
    const LEAD: Duration = Duration::from_secs(50 * 60);
    let cluster = start_cluster(5);
    let pool_file = PoolFile::load(&cluster.get_pool_path()).unwrap();
    let administrator = Pool::connect(&cluster.get_pool_path()).await.unwrap();
    let role = Role::ReadOnly(administrator.create_container("storm", Default::default()).await.unwrap().get_id());
    let other = administrator.create_container("other", Default::default()).await.unwrap();
    let array = other.open_or_create_byte_array("data").await.unwrap();
    let start_time = array.write_bytes(0, vec![1u8]).await.unwrap().to_unix_time();
    let files = FileSystem::open(other.clone(), None, Default::default()).await.unwrap();
    let create_directory = async |name: &[u8]| {
        files
            .create_observed_node(
                Node::ROOT,
                name,
                NewNode::Directory,
                Creator { mode: 0o755, user_id: 0, group_id: 0 },
            )
            .await
            .unwrap()
            .metadata
    };
    create_directory(b"before").await;
    let (reader, future_epoch) = (connect_with_role(&pool_file, role).await, Epoch::from_unix_time(start_time + LEAD));
    let object = reader.open_container("storm").await.unwrap().open_object(ObjectId(1)).unwrap();
    reader.get_session().observe_epoch(future_epoch);
    object.list_dkeys(&KeyRange::default(), &ReadPosition::Epoch(future_epoch)).await.unwrap();
    assert!(array.write_bytes(0, vec![2u8]).await.unwrap() > future_epoch);

    files.update_mode(Node::ROOT, |_| 0o700).await.unwrap();
    let root = files.get_metadata(Node::ROOT).await.unwrap();
    let created = create_directory(b"after").await;
    assert_eq!(files.get_metadata(created.node).await.unwrap(), created);
    let snapshot = other.create_snapshot("files").await.unwrap();
    // The change time of the rollback must not be that of an earlier put.
    let session = administrator.get_session();
    let time_min = created.change_time + Duration::from_millis(1500);
    tokio::time::sleep(time_min.duration_since(UNIX_EPOCH + session.get_wall_time()).unwrap_or_default()).await;
    other.roll_back("files").await.unwrap();
    let restored = files.get_metadata(created.node).await.unwrap();
    assert_eq!(restored.modification_time, created.modification_time);
    assert!(restored.change_time > time_min - Duration::from_millis(400), "{restored:?} is before {time_min:?}");
    let run = Run::new(other);
    let info = run.begin_checkpoint(1, CheckpointSelector::Latest).await.unwrap().commit().await.unwrap();
    let begin_time = UNIX_EPOCH + run.load_begin_time(&info).await.unwrap().unwrap();
    let expected = UNIX_EPOCH + start_time - MARGIN..UNIX_EPOCH + get_unix_time() + MARGIN;
    let times = [
        root.change_time,
        created.modification_time,
        created.change_time,
        begin_time,
        restored.change_time,
        UNIX_EPOCH + snapshot.get_creation_time(),
    ];
    assert!(times.iter().all(|time| expected.contains(time)), "{times:?} are not all in {expected:?}");
}

#[tokio::test]
async fn every_server_accepts_exactly_the_registered_credentials() {
    let cluster = start_cluster(5);
    let PoolFile { servers, credential: issuer } = PoolFile::load(&cluster.get_pool_path()).unwrap();
    let administrator = Pool::connect(&cluster.get_pool_path()).await.unwrap();
    let root = Pool::connect(&cluster.get_pool_path().with_file_name("server-key.toml")).await.unwrap();
    let count_refusals = async |credential: &Credential, expected: &str| {
        let request = Request::GetMap { known_version: MapVersion(0), minimum_version: MapVersion(0) };
        let connector = Connector::new(credential.clone());
        let replies = servers.iter().map(|address| connector.send_request(address, &request, Payload::new()));
        let errors = Vec::from_iter(futures::future::join_all(replies).await.into_iter().filter_map(Result::err));
        let is_expected = |error: &Error| matches!(error, Error::PermissionDenied(reason) if reason.contains(expected));
        assert!(errors.iter().all(is_expected), "{errors:?}");
        errors.len()
    };

    // Neither a repeated format nor another administrator registers an administrator credential.
    let second = root.get_session().get_credential().derive(Role::Administrator, None).unwrap();
    let new_servers = servers.iter().map(|address| NewServer { address: address.clone(), fault_domain: String::new() });
    let group_count = administrator.get_session().get_placement().get_map().parameters.group_count;
    Pool::format(second.clone(), new_servers.collect(), Some(group_count), LIFETIME).await.unwrap();
    administrator.register_credential(&second, "").await.unwrap_err();
    assert_eq!(count_refusals(&second, "credential register").await, 5);
    root.register_credential(&second, "").await.unwrap();
    assert_eq!(count_refusals(&second, "").await, 0);

    let role = Role::ReadOnly(administrator.create_container("storm", Default::default()).await.unwrap().get_id());
    let reader = issuer.derive(role, None).unwrap();
    assert_eq!(count_refusals(&reader, "credential register").await, 5);
    root.register_credential(&reader, "").await.unwrap();
    assert_eq!(count_refusals(&reader, "").await, 0);
    let record = administrator.list_credentials().await.unwrap().records.pop().unwrap();
    assert_eq!((record.claims, record.issuer), (reader.claims, Some(issuer.claims.id)));

    administrator.revoke_credential(reader.claims.id).await.unwrap();
    administrator.register_credential(&reader, "").await.unwrap_err();
    assert_eq!(count_refusals(&reader, "was revoked").await, 5);
}

#[tokio::test]
async fn write_beyond_a_quota_stores_no_fragment() {
    let cluster = start_cluster(5);
    let pool = Pool::connect(&cluster.get_pool_path()).await.unwrap();
    let container = pool.create_container("storm", Default::default()).await.unwrap();
    let array = container.open_or_create_byte_array("data").await.unwrap();
    pool.set_quota("storm", Some(4 << 20)).await.unwrap();
    let result = array.write_bytes(0, vec![1; 8 << 20]).await;
    assert!(
        matches!(&result, Err(epochstore_client::Error::NoSpace(message)) if message.contains("quota")),
        "{result:?}"
    );
    assert_eq!(pool.get_status().await.unwrap().stored_bytes, 0);
    array.write_bytes(0, vec![1; 1 << 20]).await.unwrap();
}
