//! Reads that a backup answers.

use std::time::Duration;

use epochstore_protocol::{Epoch, Error, GroupId, GroupRequest, ReadEpoch};
use epochstore_simulator::Cluster;

use crate::requests::{FIRST, LATEST, Requests, SECOND, build_read, get_version, invalidate_receipt};

/// Returns the content that the first backup reads, or `None` if it refuses.
fn read_at_backup(cluster: &mut Cluster, group: GroupId, epoch: ReadEpoch) -> Option<u32> {
    let token = cluster.submit_to(cluster.get_replicas(group)[1], group, build_read(epoch));
    match cluster.wait_for_reply(token) {
        Err(Error::GroupNotReady { .. }) => None,
        reply => Some(get_version(&reply.unwrap()).unwrap().1),
    }
}

/// Returns the first epoch. The record of the second tells the backups that it is committed.
fn close_two_epochs(cluster: &mut Cluster, group: GroupId) -> Epoch {
    let [first_epoch, _] = [1, 2].map(|seconds| {
        let epoch = Epoch::from_unix_time(cluster.get_unix_time() + Duration::from_secs(seconds));
        cluster.call_group(group, GroupRequest::Close(epoch)).unwrap();
        epoch
    });
    first_epoch
}

#[test]
fn a_backup_answers_only_at_epochs_that_it_knows_to_be_committed() {
    let mut cluster = Cluster::start(1);
    let [(first_epoch, _), (second_epoch, _)] = [1, 2].map(|content| cluster.write(&[FIRST], content));
    assert_eq!(read_at_backup(&mut cluster, FIRST, LATEST), None);
    assert_eq!(read_at_backup(&mut cluster, FIRST, ReadEpoch::Issued(first_epoch)), Some(1));
    assert_eq!(read_at_backup(&mut cluster, FIRST, ReadEpoch::Issued(second_epoch)), None);

    // The first backup applies these two records, but neither is committed.
    cluster.isolate_server(cluster.get_replicas(FIRST)[2]);
    for content in [3, 4] {
        let commit = cluster.build_commit(&[FIRST], content);
        cluster.submit_request(FIRST, GroupRequest::Commit(commit));
        cluster.run_for(Duration::from_millis(20));
    }
    assert_eq!(read_at_backup(&mut cluster, FIRST, ReadEpoch::Unverified(second_epoch)), Some(2));
    assert_eq!(read_at_backup(&mut cluster, FIRST, ReadEpoch::Issued(Epoch(second_epoch.0 + 1))), None);
}

#[test]
fn a_backup_leaves_a_read_that_overlaps_an_intent_to_the_leader() {
    let mut cluster = Cluster::start(1);
    let (early_epoch, _) = cluster.write(&[SECOND], 1);
    let mut commit = cluster.build_commit(&[FIRST, SECOND, GroupId(2)], 2);
    invalidate_receipt(&mut commit, 2);
    assert!(matches!(cluster.commit(&commit), Err(Error::StaleMap { .. })));
    cluster.run_for(Duration::from_millis(20));
    let late_epoch = close_two_epochs(&mut cluster, SECOND);
    assert_eq!(read_at_backup(&mut cluster, SECOND, ReadEpoch::Issued(early_epoch)), Some(1));
    assert_eq!(read_at_backup(&mut cluster, SECOND, ReadEpoch::Issued(late_epoch)), None);
}

/// A deposed leader can be told "abort" about a commit that its successor has applied, and can send that to its backups.
#[test]
fn a_backup_does_not_rely_on_an_uncommitted_abort() {
    let mut cluster = Cluster::start(1);
    cluster.write(&[SECOND], 1);
    let mut commit = cluster.build_commit(&[FIRST, SECOND, GroupId(2)], 2);
    invalidate_receipt(&mut commit, 2);
    assert!(matches!(cluster.commit(&commit), Err(Error::StaleMap { .. })));
    cluster.run_for(Duration::from_millis(20));
    let epoch = close_two_epochs(&mut cluster, SECOND);

    let replicas = cluster.get_replicas(SECOND);
    let cut_backup = *replicas[2..].iter().find(|&&server| server != cluster.get_leader(FIRST)).unwrap();
    cluster.cut_links.insert((replicas[0], cut_backup));
    cluster.run_for(Duration::from_secs(9));
    assert!(cluster.get_view(SECOND).unwrap().index.get_intent(commit.id).is_some());
    assert_eq!(read_at_backup(&mut cluster, SECOND, ReadEpoch::Issued(epoch)), None);

    cluster.heal_network();
    cluster.run_for(Duration::from_secs(1));
    close_two_epochs(&mut cluster, SECOND);
    assert_eq!(read_at_backup(&mut cluster, SECOND, ReadEpoch::Issued(epoch)), Some(1));
}
