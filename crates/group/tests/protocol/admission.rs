//! Commits while a replica has exhausted a resource.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochstore_group::{Event, MemoryBudget};
use epochstore_protocol::{
    ChunkBox, ChunkRegion, CommitPart, Epoch, Error, Extent, GroupRequest, Mutation, PoolRequest, Resource, Result,
    ServerId, Span, StripeShape, UsageLevel, Value, ValueData, ValueKey,
};
use epochstore_simulator::{CONTAINER, Cluster};

use crate::requests::{ARRAY, FIRST, KEY, LATEST, Requests, SECOND};

fn set_log_space(cluster: &mut Cluster, server: ServerId, level: UsageLevel) {
    cluster.deliver_event(server, Event::Usage(Resource::LogSpace, level));
    cluster.run_for(Duration::from_millis(100));
}

fn commit_mutation(cluster: &mut Cluster, mutation: &Mutation) -> Result<Epoch> {
    let commit = cluster.build_metadata_commit(&[FIRST], mutation);
    cluster.commit(&commit)
}

fn build_put(key_number: u32, byte_count: usize) -> Mutation {
    let key = ValueKey { akey: Bytes::copy_from_slice(&key_number.to_le_bytes()), ..KEY };
    Mutation::PutValue { key, value: Value { data: ValueData::Inline(vec![1; byte_count].into()), checksum: 0 } }
}

#[test]
fn any_exhausted_replica_refuses_new_data_until_it_recovers() {
    for replica_index in 0..4 {
        let mut cluster = Cluster::start(1);
        let applied = cluster.build_commit(&[FIRST], 1);
        let epoch = cluster.commit(&applied).unwrap();
        let server = cluster.get_replicas(FIRST)[replica_index];
        set_log_space(&mut cluster, server, UsageLevel::Exhausted);

        let refused = [cluster.build_commit(&[FIRST], 2), cluster.build_commit(&[SECOND, FIRST], 3)];
        for commit in &refused {
            let Err(Error::NoSpace(message)) = cluster.commit(commit) else { panic!("expected NoSpace") };
            assert!(message.contains(&format!("server {server},")) && message.contains("log space"), "{message}");
        }
        assert_eq!(cluster.commit(&applied), Ok(epoch));
        cluster.call_group(FIRST, GroupRequest::Close(epoch.add_ticks(1))).unwrap();
        assert_eq!(cluster.read(FIRST, LATEST), Ok(Some((epoch, 1))));

        set_log_space(&mut cluster, server, UsageLevel::Available);
        let epochs = refused.map(|commit| cluster.commit(&commit).unwrap());
        assert_eq!(cluster.read(FIRST, LATEST), Ok(Some((epochs[1], 3))));
    }
}

#[test]
fn small_values_cannot_use_up_the_reserve_for_deletions() {
    let mut cluster = Cluster::start(2);
    cluster.write(&[FIRST], 1);
    let server = cluster.get_replicas(FIRST)[1];
    set_log_space(&mut cluster, server, UsageLevel::Exhausted);
    let admitted = (0..100).filter(|number| commit_mutation(&mut cluster, &build_put(*number, 8)).is_ok());
    assert_eq!(admitted.count(), 32);
    let regions = vec![ChunkRegion { chunk: 0, bounds: ChunkBox::from_byte_range(8, 16) }];
    let punch = Mutation::PunchExtents { object: ARRAY, regions };
    commit_mutation(&mut cluster, &punch).unwrap();

    set_log_space(&mut cluster, server, UsageLevel::ReserveExhausted);
    assert!(matches!(commit_mutation(&mut cluster, &punch), Err(Error::NoSpace(_))));
    for mutation in
        [build_put(0, 8), Mutation::RaiseWriteFence(7), Mutation::DestroyObject(ARRAY), Mutation::PunchValue(KEY)]
    {
        commit_mutation(&mut cluster, &mutation).unwrap();
    }
    assert_eq!(cluster.read(FIRST, LATEST), Ok(None));
}

const MEMORY_LIMIT_BYTES: u64 = 1 << 20;

fn start_with_memory_limit(seed: u64) -> Cluster {
    Cluster::start_with(seed, |options| options.memory = Arc::new(MemoryBudget::new(MEMORY_LIMIT_BYTES)))
}

#[track_caller]
fn assert_memory_refusal(result: Result<Epoch>) {
    assert!(matches!(&result, Err(Error::NoSpace(message)) if message.contains("index memory")), "{result:?}");
}

#[test]
fn index_memory_bounds_concurrent_commits_across_a_failover_and_returns_after_a_deletion() {
    let mut cluster = start_with_memory_limit(3);
    let version = cluster.write(&[FIRST], 1);
    let commits: Vec<_> =
        (0..2000).map(|number| cluster.build_metadata_commit(&[FIRST], &build_put(number, 2000))).collect();
    let tokens: Vec<_> = commits.iter().map(|commit| cluster.submit_commit(commit)).collect();
    tokens.into_iter().for_each(|token| drop(cluster.wait_for_reply(token)));
    let refused = commits.iter().find(|commit| cluster.commit(commit).is_err()).unwrap();
    let memory_bytes = cluster.get_view(FIRST).unwrap().index.get_memory_bytes() as u64;
    assert!((MEMORY_LIMIT_BYTES * 3 / 4..MEMORY_LIMIT_BYTES * 5 / 4).contains(&memory_bytes), "{memory_bytes}");

    cluster.kill_server(cluster.get_leader(FIRST));
    cluster.run_until(|cluster| cluster.get_view(FIRST).is_some());
    assert_eq!(cluster.read(FIRST, LATEST), Ok(Some(version)));
    assert_memory_refusal(cluster.commit(refused));

    commit_mutation(&mut cluster, &Mutation::PunchObject(KEY.object)).unwrap();
    cluster.run_until_idle();
    cluster.write(&[FIRST], 2);
}

#[test]
fn a_small_commit_that_would_split_too_many_extents_is_refused() {
    let mut cluster = start_with_memory_limit(4);
    let mut write_lines = |line_count: u32, dimension: usize| {
        let stripe =
            cluster.build_stripe(FIRST, StripeShape { payload_bytes: 1 << 16, data_count: 1, parity_count: 2 });
        let extents = (0..line_count).map(|start| {
            let mut bounds = ChunkBox([Span { start: 0, length: 256 }; 2][..].into());
            bounds.0[dimension] = Span { start, length: 1 };
            Extent::new(CONTAINER, ARRAY, ChunkRegion { chunk: 0, bounds }, stripe.id, start * 256)
        });
        let write = Mutation::WriteExtents { object: ARRAY, validated_epoch: Epoch::ZERO, extents: extents.collect() };
        let commit = cluster.build_commit_from_parts(vec![CommitPart {
            group: FIRST,
            stripes: vec![stripe],
            writes: vec![vec![write]],
        }]);
        cluster.commit(&commit)
    };
    write_lines(256, 0).unwrap();
    write_lines(256, 0).unwrap();
    assert_memory_refusal(write_lines(256, 1));
    write_lines(1, 1).unwrap();
}

#[test]
fn deletions_of_absent_keys_leave_nothing_and_are_bounded() {
    let mut cluster = start_with_memory_limit(5);
    cluster.write(&[FIRST], 1);
    let memory_bytes = cluster.get_view(FIRST).unwrap().index.get_memory_bytes();
    let mut punch_keys = |key_count: u32, build_punch: fn(Bytes) -> Mutation| {
        let punches = (0..key_count).map(|number| build_punch(number.to_string().into())).collect();
        let part = CommitPart { group: FIRST, stripes: Vec::new(), writes: vec![punches] };
        let commit = cluster.build_commit_from_parts(vec![part]);
        cluster.commit(&commit)
    };
    punch_keys(1000, |akey| Mutation::PunchValue(ValueKey { akey, ..KEY })).unwrap();
    assert_memory_refusal(punch_keys(10_000, |dkey| Mutation::PunchDkey { object: KEY.object, dkey }));
    assert_eq!(cluster.get_view(FIRST).unwrap().index.get_memory_bytes(), memory_bytes);
}

fn set_quota_beside_other_container(cluster: &mut Cluster) {
    let creation = PoolRequest::CreateContainer { token: 7, name: "other".into(), options: Default::default() };
    cluster.call_pool(&creation).unwrap();
    cluster.call_pool(&PoolRequest::SetQuota { container: CONTAINER, limit_bytes: Some(u64::MAX) }).unwrap();
    cluster.run_for(Duration::from_secs(1));
}

fn record_snapshot(cluster: &mut Cluster, epoch: Epoch) {
    let (token, container, name) = (epoch.0 as _, CONTAINER, epoch.to_string());
    cluster.call_pool(&PoolRequest::RecordSnapshot { token, container, name, epoch, lifetime: None }).unwrap();
    cluster.run_for(Duration::from_secs(1));
}

#[test]
fn above_its_share_a_container_changes_only_what_adds_no_index() {
    let mut cluster = start_with_memory_limit(6);
    set_quota_beside_other_container(&mut cluster);
    let (small_epoch, _) = cluster.write(&[FIRST], 1);
    record_snapshot(&mut cluster, small_epoch);
    let epochs = Vec::from_iter((0..).map_while(|number| commit_mutation(&mut cluster, &build_put(number, 8)).ok()));
    let count_admitted = |cluster: &mut Cluster, mutations: Vec<Mutation>| {
        mutations.iter().filter(|mutation| commit_mutation(cluster, mutation).is_ok()).count()
    };
    assert_eq!(count_admitted(&mut cluster, vec![build_put(0, 16); 40]), 40, "replacements of an unpinned value");
    let large_epoch = epochs[epochs.len() - 1];
    record_snapshot(&mut cluster, large_epoch);
    let replacements = (1..=40).map(|number| build_put(number, 8)).collect();
    assert_eq!(count_admitted(&mut cluster, replacements), 32, "replacements of pinned values");
    assert_memory_refusal(commit_mutation(&mut cluster, &build_put(0, 400)));

    let removal = vec![Mutation::PunchValue(KEY), build_put(100, 8)];
    let part = CommitPart { group: FIRST, stripes: Vec::new(), writes: vec![removal] };
    let commit = cluster.build_commit_from_parts(vec![part]);
    cluster.commit(&commit).unwrap();
    assert_memory_refusal(commit_mutation(&mut cluster, &Mutation::Rollback { object: None, epoch: large_epoch }));
    commit_mutation(&mut cluster, &Mutation::Rollback { object: None, epoch: small_epoch }).unwrap();
}

#[test]
fn scarce_log_space_of_any_replica_refuses_only_a_container_with_a_quota_above_its_share() {
    for replica_index in 0..4 {
        let mut cluster = Cluster::start(7);
        cluster.write(&[FIRST], 1);
        let server = cluster.get_replicas(FIRST)[replica_index];
        set_log_space(&mut cluster, server, UsageLevel::Scarce);
        assert!((0..100).all(|number| commit_mutation(&mut cluster, &build_put(number, 2000)).is_ok()));
        set_quota_beside_other_container(&mut cluster);
        let result = commit_mutation(&mut cluster, &build_put(100, 2000));
        assert!(matches!(&result, Err(Error::NoSpace(message)) if message.contains("log space")), "{result:?}");
        commit_mutation(&mut cluster, &Mutation::PunchObject(KEY.object)).unwrap();
        cluster.run_until_idle();
        commit_mutation(&mut cluster, &build_put(100, 2000)).unwrap();
    }
}

#[test]
fn a_container_with_a_quota_leaves_index_memory_to_the_others() {
    for value_bytes in [8, 2000] {
        let mut cluster = start_with_memory_limit(5);
        set_quota_beside_other_container(&mut cluster);
        let mut results = (0..).map(|number| commit_mutation(&mut cluster, &build_put(number, value_bytes)));
        assert_memory_refusal(results.find(Result::is_err).unwrap());
        let memory_bytes = cluster.get_view(FIRST).unwrap().index.get_memory_bytes() as u64;
        assert!((MEMORY_LIMIT_BYTES * 2 / 3..MEMORY_LIMIT_BYTES * 4 / 5).contains(&memory_bytes), "{memory_bytes}");

        commit_mutation(&mut cluster, &build_put(0, 8)).unwrap();
        commit_mutation(&mut cluster, &Mutation::PunchObject(KEY.object)).unwrap();
        cluster.run_until_idle();
        commit_mutation(&mut cluster, &build_put(0, 2000)).unwrap();
    }
}

#[test]
fn the_puts_of_bulk_removals_have_their_own_bounded_allowances() {
    let mut cluster = Cluster::start(2);
    let server = cluster.get_replicas(FIRST)[1];
    cluster.write(&[FIRST], 1);
    set_log_space(&mut cluster, server, UsageLevel::ReserveExhausted);
    assert!((0..100).any(|number| commit_mutation(&mut cluster, &build_put(number, 8)).is_err()));
    let punches = (0..100).map(|number| Mutation::PunchDkey { object: KEY.object, dkey: number.to_string().into() });
    let removal = CommitPart { group: SECOND, stripes: Vec::new(), writes: vec![punches.collect()] };
    let mut key_numbers = 100..;
    for (put_count, value_bytes, expected_count) in [(5, 2000, 0), (1, 2000, 32), (1, 8, 32)] {
        let admitted = (0..40).filter(|index| {
            let puts = key_numbers.by_ref().take(put_count).map(|number| build_put(number, value_bytes)).collect();
            let mut parts = vec![removal.clone(), CommitPart { group: FIRST, stripes: Vec::new(), writes: vec![puts] }];
            parts.rotate_left(index % 2);
            let commit = cluster.build_commit_from_parts(parts);
            cluster.commit(&commit).is_ok()
        });
        assert_eq!(admitted.count(), expected_count, "put_count={put_count}, value_bytes={value_bytes}");
    }
}
