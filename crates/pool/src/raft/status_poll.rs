//! Polls the voters' statuses for a restart or an election. A call outlasts its poll, so a late voter counts in a later one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use epochstore_protocol::{Error, Result};
use tokio::task::JoinSet;
use tokio::time::{Instant, interval_at, timeout_at};

use super::network::CALL_TIMEOUT;
use super::recovery::{Answers, VoterStatus};
use super::{Membership, Vote, Voter, VoterId, VoterRequest, is_quorum};
use crate::message::{PeerRequest, call_peer};
use crate::node::Node;

/// How long a poll waits for the answers of a majority.
const POLL_TIMEOUT: Duration = Duration::from_millis(250);
/// How long it then waits for the remaining ones.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(50);
/// Until the next answer arrives, the last one counts for this long plus twice its round trip.
const ANSWER_LIFETIME_MIN: Duration = Duration::from_millis(500);
/// An unanswered call is also made on a new connection at this interval, which recovers from a partition sooner.
const RECONNECT_INTERVAL: Duration = Duration::from_secs(2);

/// A result, and the time until which it counts.
type CallResult = (VoterId, Result<VoterStatus>, Instant);

#[derive(Default)]
pub(super) struct StatusPoller {
    failed_leader: Option<Vote>,
    calls: JoinSet<CallResult>,
    pending_voters: BTreeSet<VoterId>,
    answers: BTreeMap<VoterId, (Option<VoterStatus>, Instant)>,
}

impl StatusPoller {
    /// Asks all voters but `failed_leader`, and tells them of it.
    pub async fn poll_voters(
        &mut self,
        node: &Arc<Node>,
        voter: &Voter,
        membership: &Membership,
        failed_leader: Option<Vote>,
    ) -> Answers {
        if failed_leader != self.failed_leader {
            *self = Self { failed_leader, ..Self::default() };
        }
        while let Some(Ok(result)) = self.calls.try_join_next() {
            self.record_result(result);
        }
        let skipped = [Some(voter.id), failed_leader.map(|vote| vote.leader_id.node_id)];
        for id in membership.voter_ids().filter(|&id| !skipped.contains(&Some(id))) {
            let Some(host) = membership.get_node(&id).filter(|_| self.pending_voters.insert(id)) else { continue };
            let (node, address, start_time) = (node.clone(), host.address.clone(), Instant::now());
            self.calls.spawn(async move {
                let request = PeerRequest::Voter(id, VoterRequest::GetStatus { failed_leader });
                let result = fetch_status(&node, &address, &request).await;
                (id, result, Instant::now() + ANSWER_LIFETIME_MIN + 2 * start_time.elapsed())
            });
        }
        let (own_status, mut deadline) = (voter.get_status(), Instant::now() + POLL_TIMEOUT);
        while let Ok(Some(Ok(result))) = timeout_at(deadline, self.calls.join_next()).await {
            self.record_result(result);
            let has_status = |id| self.answers.get(&id).is_some_and(|(status, _)| status.is_some());
            if is_quorum(membership, |id| id == voter.id || has_status(id) && !self.pending_voters.contains(&id)) {
                deadline = Instant::now() + STRAGGLER_TIMEOUT;
            }
        }
        let voter_ids = BTreeSet::from_iter(membership.voter_ids());
        self.answers.retain(|id, (_, expiry_time)| voter_ids.contains(id) && Instant::now() < *expiry_time);
        let answers = self.answers.iter().map(|(&id, (status, _))| (id, status.clone()));
        answers.chain([(voter.id, Some(own_status))]).collect()
    }

    fn record_result(&mut self, (id, result, expiry_time): CallResult) {
        self.pending_voters.remove(&id);
        match result {
            Ok(status) => self.answers.insert(id, (Some(status), expiry_time)),
            Err(Error::NotFound(_)) => self.answers.insert(id, (None, expiry_time)),
            Err(_) => self.answers.remove(&id),
        };
    }
}

async fn fetch_status(node: &Node, address: &str, request: &PeerRequest) -> Result<VoterStatus> {
    let repeat_call = async {
        let mut timer = interval_at(Instant::now() + RECONNECT_INTERVAL, RECONNECT_INTERVAL);
        loop {
            timer.tick().await;
            if let Ok(status) = call_peer(&node.create_connector(), address, request, RECONNECT_INTERVAL).await {
                // Raft's messages share the silent connection.
                node.connector.close_connection(address);
                return Ok(status);
            }
        }
    };
    tokio::select! {
        biased;
        result = call_peer(&node.connector, address, request, CALL_TIMEOUT) => result,
        result = repeat_call => result,
    }
}
