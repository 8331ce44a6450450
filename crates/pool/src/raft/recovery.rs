//! The restart of a voter, whose disk may be older than the promises that it made.
//!
//! Raft assumes that a voter never forgets a vote or an entry. A restarted voter therefore stays silent until it has
//! compared its state with enough other voters to learn everything that it can have promised. It adopts the highest
//! vote among them, so it follows no deposed leader, and it refuses to elect a log shorter than the longest among
//! them, so no committed entry is lost. See `journal/pool-service.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use epochstore_protocol::Error;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::quorum_loss::is_superseded;
use super::{LogId, Membership, Vote, Voter, VoterId, VoterRequest, is_quorum};
use crate::message::{PeerRequest, call_peer};
use crate::node::Node;

/// How long a majority waits for the remaining voters before it takes them for dead.
const GRACE_PERIOD: Duration = Duration::from_secs(5);
pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(50);
const POLL_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a poll waits for the remaining answers once it has those of a majority.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(50);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct VoterStatus {
    pub vote: Option<Vote>,
    pub last_log_id: Option<LogId>,
    pub membership: Membership,
    /// Whether it has finished its own comparison.
    pub is_running: bool,
    pub has_required_log: bool,
    pub has_seen_leader: bool,
}

/// The voters that answered, this one included. `None` means that the server no longer has that voter's state.
pub(super) type Answers = BTreeMap<VoterId, Option<VoterStatus>>;

/// The highest vote and log id among the voters.
pub(super) struct Comparison {
    pub vote: Option<Vote>,
    pub last_log_id: Option<LogId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Coverage {
    /// The answers include every promise of the restarted voter.
    Complete,
    /// They do, unless voters that have not answered hold the only copies.
    Majority,
    Insufficient,
}

pub(super) async fn poll_voters(
    node: &Node,
    voter: &Voter,
    membership: &Membership,
    failed_leader: Option<Vote>,
) -> Answers {
    let skipped = [Some(voter.id), failed_leader.map(|vote| vote.leader_id.node_id)];
    let peers = membership.voter_ids().filter(|&id| !skipped.contains(&Some(id)));
    let peers: Vec<_> = peers.filter_map(|id| Some((id, membership.get_node(&id)?.address.clone()))).collect();
    let poll_voter = |(id, address): (VoterId, String)| async move {
        let request = PeerRequest::Voter(id, VoterRequest::GetStatus { failed_leader });
        (id, call_peer(&node.connector, &address, &request, POLL_TIMEOUT).await)
    };
    let mut calls: FuturesUnordered<_> = peers.into_iter().map(poll_voter).collect();
    let mut answers = Answers::from([(voter.id, Some(voter.get_status()))]);
    loop {
        let has_quorum = is_quorum(membership, |id| answers.get(&id).is_some_and(Option::is_some));
        match timeout(if has_quorum { STRAGGLER_TIMEOUT } else { Duration::MAX }, calls.next()).await {
            Ok(Some((id, Ok(status)))) => drop(answers.insert(id, Some(status))),
            Ok(Some((id, Err(Error::NotFound(_))))) => drop(answers.insert(id, None)),
            Ok(Some(_)) => {}
            Ok(None) | Err(_) => return answers,
        }
    }
}

pub(super) fn assess_coverage(own_id: VoterId, membership: &Membership, answers: &Answers) -> Coverage {
    let get_status = |id| answers.get(&id).and_then(Option::as_ref);
    let is_current =
        |id| id != own_id && get_status(id).is_some_and(|status| status.is_running && status.has_required_log);
    if !is_quorum(membership, |id| get_status(id).is_some()) {
        Coverage::Insufficient
    } else if membership.voter_ids().all(|id| answers.contains_key(&id)) || is_quorum(membership, is_current) {
        // A majority of current voters without this one intersects every quorum that this one was part of.
        Coverage::Complete
    } else {
        Coverage::Majority
    }
}

pub(super) async fn compare_voters(node: &Arc<Node>, voter: &Voter) -> Comparison {
    let mut membership = voter.store.get_membership();
    // If this voter was the leader, the others need not wait for it.
    let failed_leader = voter.store.get_vote().filter(|vote| vote.leader_id.node_id == voter.id);
    let mut majority_time = None;
    let mut warning_time = Instant::now() + GRACE_PERIOD;
    loop {
        let answers = poll_voters(node, voter, &membership, failed_leader).await;
        let statuses = || answers.values().flatten();
        let longest = statuses().max_by_key(|status| status.last_log_id).expect("the answers include this voter");
        if longest.membership.log_id() > membership.log_id() {
            membership = longest.membership.clone();
            continue;
        }
        // Any server's map proves that the entry which created it was committed.
        let committed_index = node.view.get_state().publication.stamp.log_index;
        let has_committed_entry = longest.last_log_id.is_some_and(|log_id| log_id.index >= committed_index);
        let coverage = assess_coverage(voter.id, &membership, &answers);
        let now = Instant::now();
        majority_time = (coverage != Coverage::Insufficient).then(|| majority_time.unwrap_or(now));
        let is_grace_over = majority_time.is_some_and(|time| now >= time + GRACE_PERIOD);
        if has_committed_entry && !is_superseded(node, voter) && (coverage == Coverage::Complete || is_grace_over) {
            let vote =
                statuses().map(|status| status.vote).fold(None, |high, vote| if vote > high { vote } else { high });
            return Comparison { vote, last_log_id: longest.last_log_id };
        }
        if now >= warning_time {
            warning_time = now + GRACE_PERIOD;
            let missing = membership.voter_ids().filter(|id| !answers.contains_key(id));
            let missing: Vec<_> = missing.filter_map(|id| Some(&membership.get_node(&id)?.address)).collect();
            tracing::warn!(?missing, has_committed_entry, "the pool service is waiting for more of its voters");
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// The longest log can end with uncommitted entries of a voter that then dies, so the comparison is repeated.
pub(super) async fn wait_for_required_log(node: &Arc<Node>, voter: &Voter) {
    let catch_up = async {
        while !voter.has_required_log() {
            sleep(POLL_INTERVAL).await;
        }
    };
    let repeat_comparison = async {
        loop {
            sleep(GRACE_PERIOD).await;
            let last_log_id = compare_voters(node, voter).await.last_log_id;
            let mut required_log = voter.required_log.lock();
            *required_log = last_log_id.min(*required_log);
        }
    };
    tokio::select! {
        () = catch_up => *voter.required_log.lock() = None,
        () = repeat_comparison => {}
    }
}
