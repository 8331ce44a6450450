//! Elections that do not wait for Raft's timers: after a confirmed failure of the leader, and after a cold start.
//!
//! Followers refuse votes while the old leader's lease lasts, except in a leadership transfer. So the voter with the
//! longest log starts a transfer to itself in the old leader's name. Reads confirm the leadership with a quorum and
//! never rely on the lease, so a wrong suspicion costs only time.
//!
//! A leader that still runs can lengthen other logs between the poll and the vote, and the campaign is then lost. So the
//! failure stays in force until a successor is established. See `journal/bugs/pool/lost-campaign.md`.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use epochstore_protocol::Result;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::{TransferLeaderRequest, VoteRequest};
use tokio::time::{Instant, sleep};

use super::recovery::{POLL_INTERVAL, VoterStatus};
use super::status_poll::StatusPoller;
use super::{Membership, Raft, Vote, Voter, VoterId, is_quorum};
use crate::node::Node;

/// How long an election at a cold start may take before this voter starts another.
const CAMPAIGN_TIMEOUT: Duration = Duration::from_secs(1);
const OTHER_CAMPAIGN_TIMEOUT: Duration = Duration::from_millis(300);
/// A voter that has polled this one just before its start may campaign. Its vote request arrives within this time.
const FIRST_CAMPAIGN_DELAY: Duration = Duration::from_millis(100);
/// How long a campaign that can win is left alone after a leader's failure. It exceeds Raft's election timeout, so slow
/// disks or links get at least that much time.
const VIABLE_CAMPAIGN_TIMEOUT: Duration = Duration::from_secs(4);

/// The running voters that have answered a poll.
struct Poll {
    membership: Membership,
    statuses: BTreeMap<VoterId, VoterStatus>,
}

impl Poll {
    /// The poll also tells the other voters about `failed_leader`, so the best candidate learns of it.
    async fn collect_statuses(
        node: &Arc<Node>,
        voter: &Voter,
        poller: &mut StatusPoller,
        failed_leader: Option<Vote>,
    ) -> Self {
        let membership = voter.store.get_membership();
        let answers = poller.poll_voters(node, voter, &membership, failed_leader).await;
        let get_running = |id| Some((id, answers.get(&id)?.clone().filter(|status| status.is_running)?));
        let statuses = membership.voter_ids().filter_map(get_running).collect();
        Self { membership, statuses }
    }

    fn can_win(&self, candidate: &VoterStatus) -> bool {
        let accepts_log = |status: &VoterStatus| status.last_log_id <= candidate.last_log_id;
        is_quorum(&self.membership, |id| self.statuses.get(&id).is_some_and(accepts_log))
    }

    /// Returns an eligible voter that can win: a prompt one, since a late one would be replaced next, with the longest log.
    fn choose_candidate(&self, is_eligible: impl Fn(&VoterStatus) -> bool) -> Option<VoterId> {
        let eligible = self.statuses.iter().filter(|(_, status)| is_eligible(status) && self.can_win(status));
        eligible.max_by_key(|(id, status)| (status.is_prompt, status.last_log_id, **id)).map(|(id, _)| *id)
    }

    fn find_highest_vote(&self, is_included: impl Fn(&Vote) -> bool) -> Option<Vote> {
        let votes = self.statuses.values().filter_map(|status| status.vote).filter(is_included);
        votes.max_by_key(|vote| (vote.leader_id, vote.committed))
    }
}

/// Returns whether a voter with `vote` and `has_seen_leader` still waits for a successor of `failed_leader`.
pub(super) fn is_successor_awaited(failed_leader: Vote, vote: Option<Vote>, has_seen_leader: bool) -> bool {
    vote.is_some_and(|vote| vote == failed_leader || has_seen_leader && !vote.committed && vote > failed_leader)
}

pub(super) async fn run_elections(node: &Arc<Node>, voter: &Voter, raft: &Raft) -> Result<()> {
    let mut failed_leaders = voter.failed_leader.subscribe();
    let mut awaited_vote = voter.store.get_vote().filter(|vote| vote.committed);
    let mut defers_to_successor = voter.store.get_vote().is_some_and(|vote| vote.leader_id.node_id == voter.id);
    let (mut observed_campaign, mut poller, start_time) = (None, StatusPoller::default(), Instant::now());
    loop {
        let failed_leader = failed_leaders.borrow_and_update().filter(|&leader| voter.awaits_successor(leader));
        let delay = match failed_leader {
            Some(leader) => replace_leader(node, voter, raft, &mut poller, leader, &mut observed_campaign).await,
            None if voter.has_seen_leader.load(Ordering::Relaxed) => {
                failed_leaders.changed().await.expect("the sender is a field of voter");
                continue;
            }
            None if start_time.elapsed() < FIRST_CAMPAIGN_DELAY => POLL_INTERVAL.min(FIRST_CAMPAIGN_DELAY),
            None => {
                elect_first_leader(node, voter, raft, &mut poller, &mut awaited_vote, &mut defers_to_successor).await
            }
        };
        sleep(delay).await;
    }
}

/// Polls once, and campaigns if this voter is the best candidate. Returns the delay before the next poll.
async fn elect_first_leader(
    node: &Arc<Node>,
    voter: &Voter,
    raft: &Raft,
    poller: &mut StatusPoller,
    awaited_vote: &mut Option<Vote>,
    defers_to_successor: &mut bool,
) -> Duration {
    let poll = Poll::collect_statuses(node, voter, poller, None).await;
    if poll.statuses.values().any(|status| status.has_seen_leader) || poll.choose_candidate(|_| true) != Some(voter.id)
    {
        return POLL_INTERVAL;
    }
    // A voter that started earlier may have begun an election during the poll. A second election would depose its winner,
    // whose lease then prevents another for seconds.
    let other_vote = voter.store.get_vote().filter(|vote| vote.leader_id.node_id != voter.id);
    if other_vote.is_some() && other_vote != *awaited_vote {
        *awaited_vote = other_vote;
        return OTHER_CAMPAIGN_TIMEOUT;
    }
    // A restarted leader has announced its own failure, so the others elect a successor if they have a quorum without it.
    let is_other_running = |id| id != voter.id && poll.statuses.contains_key(&id);
    if is_quorum(&poll.membership, is_other_running) && std::mem::take(defers_to_successor) {
        return OTHER_CAMPAIGN_TIMEOUT;
    }
    start_campaign(voter, raft).await;
    CAMPAIGN_TIMEOUT
}

/// Like [`elect_first_leader`]. `observed_campaign` is the highest vote of the last poll, and when it was first seen.
async fn replace_leader(
    node: &Arc<Node>,
    voter: &Voter,
    raft: &Raft,
    poller: &mut StatusPoller,
    failed_leader: Vote,
    observed_campaign: &mut Option<(Vote, Instant)>,
) -> Duration {
    let poll = Poll::collect_statuses(node, voter, poller, Some(failed_leader)).await;
    let is_eligible = |status: &VoterStatus| is_successor_awaited(failed_leader, status.vote, status.has_seen_leader);
    let (Some(highest_vote), Some(own_status)) = (poll.find_highest_vote(|_| true), poll.statuses.get(&voter.id))
    else {
        return POLL_INTERVAL;
    };
    if highest_vote > failed_leader {
        observed_campaign.take_if(|(vote, _)| *vote != highest_vote);
        let (_, start_time) = observed_campaign.get_or_insert((highest_vote, Instant::now()));
        let is_viable = poll.statuses.get(&highest_vote.leader_id.node_id).is_none_or(|status| poll.can_win(status));
        if highest_vote.committed || is_viable && start_time.elapsed() < VIABLE_CAMPAIGN_TIMEOUT {
            return POLL_INTERVAL;
        }
    }
    if poll.choose_candidate(is_eligible) != Some(voter.id) || voter.store.get_vote() != own_status.vote {
        return POLL_INTERVAL;
    }
    // A leader that was elected below `highest_vote` is deposed by it, so its lease is void too.
    *voter.deposed_leader.lock() = poll.find_highest_vote(|vote| vote.committed);
    if own_status.vote < Some(highest_vote) {
        // The campaign needs a term above the lost one's. The response reaches nobody, so this grants no vote.
        let (last_log_id, leadership_transfer_from) = (own_status.last_log_id, own_status.vote);
        let response = raft.vote(VoteRequest { vote: highest_vote, last_log_id, leadership_transfer_from }).await;
        if !response.is_ok_and(|response| response.vote_granted) {
            return POLL_INTERVAL;
        }
        tracing::info!(term = highest_vote.leader_id.term, "repeating a lost election");
        // An error means that Raft has stopped, which the voter's main task reports.
        let _ = raft.trigger().elect(false).await;
    } else {
        start_campaign(voter, raft).await;
    }
    // The next poll must show this campaign.
    let has_begun = async {
        while voter.store.get_vote() <= Some(highest_vote) {
            sleep(POLL_INTERVAL).await;
        }
    };
    let _ = tokio::time::timeout(VIABLE_CAMPAIGN_TIMEOUT, has_begun).await;
    POLL_INTERVAL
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
