//! Commits to a container with a quota.

use std::time::Duration;

use epochstore_protocol::{Error, GroupId, GroupRequest, Mutation, PoolRequest};
use epochstore_simulator::{CONTAINER, Cluster};

use crate::requests::{ARRAY, FIRST, Requests, SECOND, get_epoch, invalidate_receipt};

const COMMIT_COUNT: u64 = 40;

fn sum_stored_bytes(cluster: &Cluster) -> u64 {
    let get_stored_bytes = |group| cluster.get_view(group).unwrap().index.get_usage(CONTAINER, None).stored_bytes;
    cluster.list_groups().into_iter().map(get_stored_bytes).sum()
}

/// Sets a quota for [`COMMIT_COUNT`] commits after the first of them, and returns the bytes of one.
fn start_with_quota(seed: u64) -> (Cluster, u64) {
    let mut cluster = Cluster::start(seed);
    // The unfinished snapshot keeps overwritten versions.
    cluster.call_pool(&PoolRequest::BeginSnapshot { token: 1, container: CONTAINER }).unwrap();
    cluster.write(&[FIRST], 1);
    let commit_bytes = sum_stored_bytes(&cluster);
    let limit_bytes = Some(COMMIT_COUNT * commit_bytes);
    cluster.call_pool(&PoolRequest::SetQuota { container: CONTAINER, limit_bytes }).unwrap();
    cluster.run_for(Duration::from_secs(1));
    (cluster, commit_bytes)
}

/// Submits bursts of commits to `groups` until all of one burst get `NoSpace`.
fn fill_quota(cluster: &mut Cluster, groups: &[GroupId], burst_count: usize) {
    for _ in 0..1000 {
        let mut submit_commit = |&group: &GroupId| {
            let commit = cluster.build_commit(&[group], 2);
            cluster.submit_to(cluster.get_leader(group), group, GroupRequest::Commit(commit))
        };
        let tokens: Vec<_> = groups.repeat(burst_count).iter().map(&mut submit_commit).collect();
        cluster.run_for(Duration::from_millis(20));
        if tokens.iter().all(|token| matches!(cluster.replies.get(token), Some(Err(Error::NoSpace(_))))) {
            return;
        }
    }
    panic!("the quota never refused all commits");
}

#[test]
fn even_and_skewed_writers_fill_a_quota_and_exceed_it_by_at_most_one_commit_per_group() {
    for (groups, burst_count) in [(&[FIRST][..], 1), (&[SECOND], 100), (&[FIRST, SECOND], 1), (&[FIRST, SECOND], 100)] {
        let (mut cluster, commit_bytes) = start_with_quota(1);
        fill_quota(&mut cluster, groups, burst_count);
        let (actual, expected) = (sum_stored_bytes(&cluster) / commit_bytes, COMMIT_COUNT..=COMMIT_COUNT + 2);
        assert!(expected.contains(&actual), "{actual} commits in {groups:?} with burst_count={burst_count}");
    }
}

#[test]
fn commits_within_the_share_need_no_pool_service() {
    let (mut cluster, _) = start_with_quota(2);
    cluster.is_pool_available = false;
    let share_count = (COMMIT_COUNT - 1) as usize / cluster.list_groups().len();
    (0..share_count).for_each(|_| _ = cluster.write(&[SECOND], 2));
    cluster.is_pool_available = true;
    fill_quota(&mut cluster, &[SECOND], 1);
}

#[test]
fn a_full_quota_survives_a_failover_and_admits_retries_and_deletions() {
    let (mut cluster, _) = start_with_quota(3);
    let applied = cluster.build_commit(&[FIRST], 1);
    let epoch = cluster.commit(&applied).unwrap();
    fill_quota(&mut cluster, &[FIRST], 1);
    cluster.kill_server(cluster.get_leader(FIRST));
    cluster.run_for(Duration::from_secs(2));
    assert_eq!(cluster.commit(&applied), Ok(epoch));
    let refused = cluster.build_commit(&[SECOND, FIRST], 3);
    assert!(matches!(cluster.commit(&refused), Err(Error::NoSpace(message)) if message.contains("quota")));

    let deletion = cluster.build_metadata_commit(&[FIRST], &Mutation::PunchObject(ARRAY));
    cluster.commit(&deletion).unwrap();
    cluster.update_pool(|pool, _| pool.expire_pins(Duration::MAX));
    // That is less than the history window.
    cluster.run_for(Duration::from_secs(3));
    cluster.commit(&refused).unwrap();
}

#[test]
fn a_retry_is_not_charged_for_its_own_intents() {
    let (mut cluster, commit_bytes) = start_with_quota(4);
    cluster.call_pool(&PoolRequest::SetQuota { container: CONTAINER, limit_bytes: Some(3 * commit_bytes) }).unwrap();
    cluster.run_for(Duration::from_secs(1));
    let mut commit = cluster.build_commit(&[FIRST, SECOND], 2);
    invalidate_receipt(&mut commit, 0);
    assert!(matches!(cluster.commit(&commit), Err(Error::StaleMap { .. })));
    cluster.run_for(Duration::from_secs(2));
    cluster.repair_receipts(&mut commit);
    cluster.commit(&commit).unwrap();
}

#[test]
fn an_abort_gives_a_lasting_verdict_at_a_full_quota() {
    for groups in [&[FIRST][..], &[FIRST, SECOND]] {
        let (mut cluster, _) = start_with_quota(5);
        let applied = cluster.build_commit(groups, 1);
        let epoch = cluster.commit(&applied).unwrap();
        fill_quota(&mut cluster, &[FIRST], 1);
        let refused = cluster.build_commit(groups, 3);
        let results = [applied.id, refused.id]
            .map(|id| cluster.call_group(FIRST, GroupRequest::Abort { container: CONTAINER, id }).map(get_epoch));
        assert_eq!(results, [Ok(epoch), Err(Error::Aborted)]);

        cluster.call_pool(&PoolRequest::SetQuota { container: CONTAINER, limit_bytes: None }).unwrap();
        cluster.kill_server(cluster.get_leader(FIRST));
        cluster.run_for(Duration::from_secs(2));
        assert_eq!([&applied, &refused].map(|commit| cluster.commit(commit)), results);
    }
}

#[test]
fn an_abort_finds_an_expired_result_after_a_failover() {
    for groups in [&[FIRST][..], &[FIRST, SECOND]] {
        let mut cluster = Cluster::start(6);
        let commits = [1, 2].map(|content| cluster.build_commit(groups, content));
        let epoch = cluster.commit(&commits[0]).unwrap();
        cluster.run_for(Duration::from_secs(200));
        cluster.kill_server(cluster.get_leader(FIRST));
        cluster.run_for(Duration::from_secs(2));
        assert!(commits.iter().all(|commit| matches!(cluster.commit(commit), Err(Error::Expired { .. }))));
        let results = commits.map(|commit| {
            cluster.call_group(FIRST, GroupRequest::Abort { container: CONTAINER, id: commit.id }).map(get_epoch)
        });
        assert_eq!(results, [Ok(epoch), Err(Error::Aborted)]);
    }
}
