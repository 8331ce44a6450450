//! Elections on five nodes without Raft's timers, so that only `run_elections` can elect a leader.

#[allow(dead_code)]
#[path = "../../../tests/nodes/cluster.rs"]
mod cluster;

use openraft::entry::RaftEntry;
use openraft::raft::AppendEntriesRequest;

use self::cluster::{Cluster, wait_until};
use super::*;
use crate::raft::{Entry, LogId};

/// Returns the cluster and its voters, with the leader first. The second voter lacks an entry, and the leader is killed.
async fn create_cluster_with_short_log() -> (Cluster, Vec<Arc<Voter>>) {
    let mut cluster = Cluster::start(5).await;
    let indexes = cluster.list_voters().await;
    let voters = Vec::from_iter(indexes.iter().map(|&index| cluster.get_node(index).node.voter.get_voter().unwrap()));
    voters.iter().for_each(|voter| get_raft(voter).runtime_config().elect(false));
    cluster.create_container("before").await;
    let has_whole_log = |voter: &Arc<Voter>| voter.store.get_last_log_id() == voters[0].store.get_last_log_id();
    wait_until("all voters have the log", || voters.iter().all(has_whole_log)).await;

    // The entry arrives after the second voter's poll and before its campaign.
    let leader_vote = voters[0].store.get_vote().unwrap();
    cluster.kill_servers([indexes[0]]).await;
    let last_log_id = voters[2..].iter().map(|voter| voter.store.get_last_log_id().unwrap()).min().unwrap();
    let entry = Entry::new_blank(LogId::new(leader_vote.leader_id, last_log_id.index + 1));
    for voter in &voters[2..] {
        let (prev_log_id, entries) = (Some(last_log_id), vec![entry.clone()]);
        let request = AppendEntriesRequest { vote: leader_vote, prev_log_id, entries, leader_commit: None };
        get_raft(voter).append_entries(request).await.unwrap().unwrap();
    }
    (cluster, voters)
}

fn get_raft(voter: &Voter) -> &Raft {
    voter.raft.get().unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lost_campaign_is_followed_by_another() {
    let (cluster, voters) = create_cluster_with_short_log().await;
    let leader_vote = voters[0].store.get_vote().unwrap();
    let transfer = TransferLeaderRequest::new(leader_vote, voters[1].id, None);
    get_raft(&voters[1]).handle_transfer_leader(transfer).await.unwrap().unwrap();
    wait_until("the campaign has begun", || voters[1].store.get_vote() > Some(leader_vote)).await;
    voters[2].suspect_leader((leader_vote.leader_id.term, voters[0].id));
    wait_until("a voter leads", || voters[1..].iter().any(|voter| voter.get_leader().is_some())).await;
    cluster.create_container("after").await;
    assert_eq!(cluster.list_container_names().await, ["before", "after"]);
}
