//! Commits while a replica has exhausted a resource.

use std::time::Duration;

use bytes::Bytes;
use epochstore_group::Event;
use epochstore_protocol::{
    ChunkBox, ChunkRegion, Epoch, Error, GroupRequest, Mutation, Resource, Result, ServerId, UsageLevel, Value,
    ValueData, ValueKey,
};
use epochstore_simulator::Cluster;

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
