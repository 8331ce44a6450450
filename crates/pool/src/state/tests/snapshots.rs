//! Tests the kinds and owners of snapshots, and the bounds of the catalog and the other tables.

use epochstore_protocol::{CatalogClass, CheckpointId, Claims, LeaseKey, Role, RunMarker, SnapshotKind};

mod retention;

use super::*;
use crate::view::{Publication, View};

const WRITER: Caller = Caller { credential: CredentialId(1), issuer: None, is_read_only: false };
const READER: Caller = Caller { credential: CredentialId(2), issuer: Some(CredentialId(9)), is_read_only: true };
const OTHER_READER: Caller = Caller { credential: CredentialId(3), ..READER };
const ID: CheckpointId = CheckpointId { serial: 7, step: 1 };
const KEY: LeaseKey = LeaseKey { id: 1, secret: 2 };
const EPOCH: Epoch = Epoch(5);

fn execute_as(state: &mut PoolState, caller: Caller, request: PoolRequest) -> Result<PoolReply> {
    state.execute_request_as(NOW, Some(caller), &request)
}

fn make_marker(marker: RunMarker) -> PoolRequest {
    let lifetime = (marker == RunMarker::Candidate).then_some(SECOND);
    PoolRequest::RecordRunMarker { token: 0, container: CONTAINER, marker, id: ID, epoch: EPOCH, lifetime }
}

fn make_candidate(token: u64, id: CheckpointId, minimum_epoch: Epoch) -> PoolRequest {
    PoolRequest::CreateCandidate { token, container: CONTAINER, id, minimum_epoch }
}

fn make_promotion(token: u64, id: CheckpointId, epoch: Epoch) -> PoolRequest {
    PoolRequest::PromoteCandidate { token, container: CONTAINER, id, epoch }
}

fn make_lease(key: LeaseKey) -> PoolRequest {
    PoolRequest::HoldLease { container: CONTAINER, key, epoch: EPOCH, lifetime: SECOND }
}

fn make_deletion(token: u64, name: &str) -> PoolRequest {
    PoolRequest::DeleteSnapshot { token, container: CONTAINER, name: name.into(), is_expiring_only: false }
}

fn list_kinds(state: &PoolState) -> Vec<SnapshotKind> {
    state.get_catalog().containers[&CONTAINER].snapshots.iter().map(|snapshot| snapshot.get_kind()).collect()
}

/// Records snapshots with long and then short names until each is refused, and returns the last refusal.
fn fill_catalog(state: &mut PoolState, caller: Caller, container: ContainerId) -> String {
    let mut tokens = caller.credential.0 * 10_000..;
    let [_, refusal] = [1024, 1].map(|width| {
        let record_snapshot = |token| {
            let (name, lifetime) = (format!("{token:width$}"), Some(SECOND));
            execute_as(state, caller, PoolRequest::RecordSnapshot { token, container, name, epoch: EPOCH, lifetime })
                .err()
        };
        tokens.find_map(record_snapshot).unwrap()
    });
    assert!(matches!(refusal, Error::NoSpace(_)), "{refusal}");
    refusal.to_string()
}

#[test]
fn no_named_request_creates_blocks_renews_or_deletes_another_kind() {
    let markers = [RunMarker::Candidate, RunMarker::Checkpoint, RunMarker::Pin];
    let cases = markers.map(|marker| (marker.format_name(ID), WRITER, make_marker(marker)));
    for (name, creator, creation) in cases.into_iter().chain([(KEY.format_name(), READER, make_lease(KEY))]) {
        let mut state = create_pool(5);
        for (token, caller, lifetime) in [(1, READER, Some(SECOND)), (2, WRITER, Some(SECOND)), (3, WRITER, None)] {
            let result = execute_as(&mut state, caller, make_recording(token, &name, EPOCH, lifetime));
            assert!(matches!(result, Err(Error::InvalidArgument(_))), "{name}: {result:?}");
        }
        let first = execute_as(&mut state, creator, creation.clone()).unwrap();
        let renewal = PoolRequest::RenewSnapshot { container: CONTAINER, name: name.clone(), lifetime: 9 * SECOND };
        for (caller, request) in [(WRITER, renewal.clone()), (READER, renewal), (READER, make_deletion(4, &name))] {
            let result = execute_as(&mut state, caller, request);
            assert!(matches!(result, Err(Error::PermissionDenied(_))), "{name}: {result:?}");
        }
        assert_eq!(execute_as(&mut state, creator, creation), Ok(first));
        assert_eq!(list_kinds(&state), [SnapshotKind::parse_name(&name)]);
    }
}

#[test]
fn a_reader_ends_only_its_own_protection() {
    let mut state = create_pool(5);
    execute_as(&mut state, READER, make_lease(KEY)).unwrap();
    execute_as(&mut state, READER, make_recording(1, "analysis", EPOCH, Some(SECOND))).unwrap();
    let make_release = |key| PoolRequest::ReleaseLease { container: CONTAINER, key };
    let wrong_key = LeaseKey { secret: 3, ..KEY };
    for (caller, request) in [
        (READER, make_release(wrong_key)),
        (READER, make_lease(wrong_key)),
        (OTHER_READER, make_deletion(2, "analysis")),
    ] {
        assert!(matches!(execute_as(&mut state, caller, request), Err(Error::PermissionDenied(_))));
    }
    let mut expired = state.clone();
    expired.expire_pins(NOW + SECOND);
    assert_eq!(*expired.get_versioned_catalog().get_owners(), OwnerTable::new());
    execute_as(&mut state, READER, make_release(KEY)).unwrap();
    execute_as(&mut state, READER, make_deletion(2, "analysis")).unwrap();
    assert_eq!(list_kinds(&state), []);
}

#[test]
fn an_earlier_log_keeps_its_checkpoints_and_its_imitations_are_harmless() {
    let mut state = create_pool(5);
    for (token, marker, lifetime) in [(1, RunMarker::Checkpoint, None), (2, RunMarker::Pin, Some(SECOND))] {
        state.execute_request_as(NOW, None, &make_recording(token, &marker.format_name(ID), EPOCH, lifetime)).unwrap();
    }
    let checkpoint = SnapshotKind::Run(RunMarker::Checkpoint, ID);
    assert_eq!(list_kinds(&state), [checkpoint, SnapshotKind::User]);
    execute_as(&mut state, WRITER, make_marker(RunMarker::Pin)).unwrap();
    assert_eq!(list_kinds(&state), [checkpoint, SnapshotKind::Run(RunMarker::Pin, ID)]);
}

#[test]
fn full_classes_block_neither_commits_nor_restarts_nor_deletions() {
    let mut state = create_pool(5);
    (2..=5).for_each(|token| drop(state.execute_request(NOW, &make_creation(token, &token.to_string())).unwrap()));
    assert!(fill_catalog(&mut state, READER, CONTAINER).contains("read-only credentials in container \"storm\""));
    let refusal = (2..).find_map(|id| execute_as(&mut state, READER, make_lease(LeaseKey { id, secret: 0 })).err());
    assert!(matches!(refusal, Some(Error::NoSpace(_))));
    for container in 1..=4 {
        assert!(fill_catalog(&mut state, WRITER, ContainerId(container)).contains("named snapshots in container"));
    }
    assert!(fill_catalog(&mut state, WRITER, ContainerId(5)).contains("named snapshots in the pool"));
    let full = state.list_catalog_usage().into_iter().filter(|usage| usage.is_full() && usage.container.is_none());
    assert_eq!(Vec::from_iter(full.map(|usage| usage.class)), [CatalogClass::Snapshots]);

    let markers = [RunMarker::Candidate, RunMarker::Checkpoint, RunMarker::Pin].map(make_marker);
    let others =
        [make_lease(KEY), make_deletion(0, &format!("{:1024}", 10_000)), make_recording(u64::MAX, "a", EPOCH, None)];
    for request in markers.into_iter().chain(others) {
        execute_as(&mut state, WRITER, request).unwrap();
    }
}

#[test]
fn a_reader_exhausts_neither_the_provisional_pins_nor_the_tokens_of_a_writer() {
    let mut state = create_pool(5);
    let make_beginning = |token| PoolRequest::BeginSnapshot { token, container: CONTAINER };
    assert_eq!((0..).find(|&token| execute_as(&mut state, READER, make_beginning(token)).is_err()), Some(1024));
    execute_as(&mut state, WRITER, make_beginning(u64::MAX)).unwrap();

    let first = execute_as(&mut state, WRITER, make_recording(1, "a", EPOCH, None)).unwrap();
    for token in 0..tokens::TOKEN_COUNT_MAX as u64 + 10 {
        execute_as(&mut state, READER, make_deletion(token, "missing")).unwrap_err();
    }
    assert_eq!(execute_as(&mut state, WRITER, make_recording(1, "a", EPOCH, None)), Ok(first));
}

#[test]
fn a_request_that_is_logged_after_a_revocation_is_refused() {
    for revoked in [READER.credential, READER.issuer.unwrap()] {
        let mut state = create_pool(5);
        state.execute_request(NOW, &PoolRequest::RevokeCredential(revoked)).unwrap();
        assert!(matches!(execute_as(&mut state, READER, make_lease(KEY)), Err(Error::PermissionDenied(_))));
        execute_as(&mut state, WRITER, make_lease(KEY)).unwrap();
    }
}

#[test]
fn update_of_a_commit_does_not_grow_with_the_kept_checkpoints() {
    let mut state = create_pool(5);
    let publish =
        |state: &PoolState| Publication { catalog: state.get_versioned_catalog().clone(), ..Default::default() };
    let view = View::new(publish(&state));
    for step in 0..500 {
        let (id, epoch) = (CheckpointId { step, ..ID }, Epoch(step as u64));
        execute_as(&mut state, WRITER, make_candidate(2 * epoch.0, id, epoch)).unwrap();
        execute_as(&mut state, WRITER, make_promotion(2 * epoch.0 + 1, id, epoch)).unwrap();
        let advance = PoolRequest::AdvanceHorizon { container: CONTAINER, limit: epoch, is_urgent: true };
        state.execute_request(NOW, &advance).unwrap();
        let update = encode(&publish(&state).compute_update(view.get_versions()));
        assert!(update.len() < 200, "step={step} has an update of {} bytes", update.len());
        view.apply_update(decode(&update).unwrap()).unwrap();
        assert_eq!(&view.get_state().publication.catalog, state.get_versioned_catalog());
    }
}

#[test]
fn a_commit_survives_a_pause_before_and_after_its_candidate() {
    let mut state = create_pool(5);
    let pause_until = |state: &mut PoolState, limit| {
        state.expire_pins(Duration::MAX);
        state
            .execute_request(NOW, &PoolRequest::AdvanceHorizon { container: CONTAINER, limit, is_urgent: true })
            .unwrap();
    };
    let make_reply =
        |marker: RunMarker| Ok(PoolReply::Snapshot(Snapshot::new(marker.format_name(ID), Epoch(10), None)));
    pause_until(&mut state, Epoch(10));
    // The second token of each pair is that of a retry whose result has been evicted.
    for token in [1, 2] {
        assert_eq!(execute_as(&mut state, WRITER, make_candidate(token, ID, EPOCH)), make_reply(RunMarker::Candidate));
        pause_until(&mut state, Epoch(20));
    }
    for token in [3, 4] {
        assert_eq!(
            execute_as(&mut state, WRITER, make_promotion(token, ID, Epoch(10))),
            make_reply(RunMarker::Checkpoint)
        );
        assert_eq!(list_kinds(&state), [SnapshotKind::Run(RunMarker::Checkpoint, ID)]);
    }
}

#[test]
fn a_revoked_candidate_is_not_promoted_although_its_epoch_is_readable() {
    let mut state = create_pool(5);
    let (creation, revocation) =
        (make_candidate(1, ID, EPOCH), make_deletion(2, &RunMarker::Candidate.format_name(ID)));
    for request in [creation.clone(), revocation, creation] {
        execute_as(&mut state, WRITER, request).unwrap();
    }
    assert!(matches!(execute_as(&mut state, WRITER, make_promotion(3, ID, EPOCH)), Err(Error::NotFound(_))));
    assert_eq!(list_kinds(&state), []);
}

#[test]
fn recovery_from_a_servers_catalog_keeps_credentials_and_owners() {
    // A server that follows each version receives edits, and another one a delta.
    for is_following in [true, false] {
        let mut survivor = create_pool(5);
        survivor.begin_branch(77);
        let (mut lost, view) = (survivor.clone(), View::new(Publication::default()));
        let claims = Claims {
            pool: PoolId(1),
            id: READER.credential,
            role: Role::ReadOnly(CONTAINER),
            expiry_unix_seconds: None,
        };
        let requests = [
            make_creation(1, "newer"),
            PoolRequest::RecordCredential { claims, label: "analyst".into() },
            make_recording(2, "deleted", EPOCH, Some(SECOND)),
            make_recording(3, "analysis", EPOCH, Some(SECOND)),
            make_deletion(4, "deleted"),
            make_lease(KEY),
        ];
        for request in requests {
            let is_published = is_following || request == make_lease(KEY);
            execute_as(&mut lost, READER, request).unwrap();
            if is_published {
                let publication = Publication { catalog: lost.get_versioned_catalog().clone(), ..Default::default() };
                view.apply_update(decode(&encode(&publication.compute_update(view.get_versions()))).unwrap()).unwrap();
            }
        }
        let cached = view.get_state().publication.catalog.clone();
        assert_eq!(&cached, lost.get_versioned_catalog());
        survivor.recover_state(Some(decode(&encode(&StoredCatalog::from(cached))).unwrap()), None);
        assert_eq!(survivor.list_credentials(), lost.list_credentials());
        execute_as(&mut survivor, READER, make_lease(KEY)).unwrap();
        assert!(execute_as(&mut survivor, OTHER_READER, make_deletion(5, "analysis")).is_err());
        execute_as(&mut survivor, READER, make_deletion(6, "analysis")).unwrap();
    }
}

#[test]
fn only_an_administrator_deletes_a_snapshot_that_an_administrator_has_named() {
    let mut state = create_pool(5);
    let [administrator, other_administrator, writer] =
        [(11, Role::Administrator), (12, Role::Administrator), (13, Role::ReadWrite(CONTAINER))].map(|(id, role)| {
            let claims = Claims { pool: state.pool, id: CredentialId(id), role, expiry_unix_seconds: None };
            let registration = PoolRequest::RegisterCredential { claims, issuer: None, label: String::new() };
            execute_as(&mut state, Caller::SERVER, registration).unwrap();
            Caller::new(&claims, None)
        });
    let make_snapshot = |token, name: &str, lifetime| PoolRequest::RecordSnapshot {
        token,
        container: CONTAINER,
        name: name.into(),
        epoch: EPOCH,
        lifetime,
    };
    for (token, lifetime) in [(10, None), (20, Some(SECOND))] {
        state.execute_dated_request((NOW, 1), administrator, &make_snapshot(token, "daily", lifetime)).unwrap();
        let refusal = execute_as(&mut state, writer, make_deletion(token + 1, "daily"));
        assert!(matches!(refusal, Err(Error::PermissionDenied(_))), "{refusal:?}");
        execute_as(&mut state, other_administrator, make_deletion(token + 2, "daily")).unwrap();
    }
    state.execute_dated_request((NOW, 1), writer, &make_snapshot(30, "own", None)).unwrap();
    execute_as(&mut state, writer, make_deletion(31, "own")).unwrap();
    // A log of disk format 5 replays with its original results.
    execute_as(&mut state, administrator, make_snapshot(40, "undated", None)).unwrap();
    execute_as(&mut state, writer, make_deletion(41, "undated")).unwrap();
}
