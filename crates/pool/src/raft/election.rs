//! Elections that do not wait for Raft's timers: after a confirmed failure of the leader, and after a cold start.
//!
//! Followers refuse votes while the old leader's lease lasts, except in a leadership transfer. So the voter with the
//! longest log starts a transfer to itself in the old leader's name. Reads confirm the leadership with a quorum and
//! never rely on the lease, so a wrong suspicion costs only time.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use epochstore_protocol::Result;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::TransferLeaderRequest;
use tokio::time::sleep;

use super::recovery::{POLL_INTERVAL, poll_voters};
use super::{Raft, Vote, Voter, is_quorum};
use crate::node::Node;

/// How long an election may take before this voter starts another.
const CAMPAIGN_TIMEOUT: Duration = Duration::from_secs(1);
const OTHER_CAMPAIGN_TIMEOUT: Duration = Duration::from_millis(300);

pub(super) async fn run_elections(node: &Arc<Node>, voter: &Voter, raft: &Raft) -> Result<()> {
    let mut failed_leaders = voter.failed_leader.subscribe();
    let mut awaited_vote = voter.store.get_vote().filter(|vote| vote.committed);
    loop {
        let failed_leader = failed_leaders.borrow_and_update().filter(|&vote| Some(vote) == voter.store.get_vote());
        if failed_leader.is_none() && voter.has_seen_leader.load(Ordering::Relaxed) {
            failed_leaders.changed().await.expect("the sender is a field of voter");
        } else if is_best_candidate(node, voter, failed_leader).await {
            // At a cold start, a voter that started earlier may have begun an election during the poll. A second election
            // would depose its winner, whose lease then prevents another for seconds.
            let other_vote = voter.store.get_vote().filter(|vote| vote.leader_id.node_id != voter.id);
            if failed_leader.is_none() && other_vote.is_some() && other_vote != awaited_vote {
                awaited_vote = other_vote;
                sleep(OTHER_CAMPAIGN_TIMEOUT).await;
                continue;
            }
            start_campaign(voter, raft).await;
            sleep(CAMPAIGN_TIMEOUT).await;
        } else {
            sleep(POLL_INTERVAL).await;
        }
    }
}

/// The poll also tells the other voters about the failure, so the best one learns of it.
async fn is_best_candidate(node: &Node, voter: &Voter, failed_leader: Option<Vote>) -> bool {
    let membership = voter.store.get_membership();
    let answers = poll_voters(node, voter, &membership, failed_leader).await;
    let get_running = |id| answers.get(&id)?.as_ref().filter(|status| status.is_running);
    let running = || membership.voter_ids().filter_map(|id| Some((id, get_running(id)?)));
    let is_election_needed = match failed_leader {
        Some(_) => voter.store.get_vote() == failed_leader && !running().any(|(_, status)| status.vote > failed_leader),
        None => !running().any(|(_, status)| status.has_seen_leader),
    };
    let best = running().map(|(id, status)| (status.last_log_id, id)).max();
    is_election_needed
        && is_quorum(&membership, |id| get_running(id).is_some())
        && best.is_some_and(|(_, id)| id == voter.id)
}

async fn start_campaign(voter: &Voter, raft: &Raft) {
    let vote = raft.metrics().borrow_watched().vote;
    tracing::info!(term = vote.leader_id.term, "starting an election");
    // An error means that Raft has stopped, which the voter's main task reports.
    if vote.committed && vote.leader_id.node_id != voter.id {
        let _ = raft.handle_transfer_leader(TransferLeaderRequest::new(vote, voter.id, None)).await;
    } else {
        let _ = raft.trigger().elect(false).await;
    }
}
