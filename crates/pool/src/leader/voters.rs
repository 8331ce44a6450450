//! Keeps five voters on servers that are up.
//!
//! A replacement joins as a learner under a new id and catches up, and one joint-consensus change then swaps it in. A
//! failed voter stays a member until it has a replacement, so the quorum never shrinks.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use epochstore_membership::RESPONSE_TIMEOUT_MIN;
use epochstore_protocol::{PoolMap, Result, ServerId, ServerState, VOTER_COUNT};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use openraft::ChangeMembers;
use openraft::async_runtime::WatchReceiver;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::Leader;
use crate::detector::{is_answering_pings, is_answering_within};
use crate::message::PeerRequest;
use crate::node::{Node, run_with_timeout};
use crate::raft::{VoterHost, VoterId, convert_raft_error};
use crate::view::ViewState;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// The further delay after a check that found five healthy voters. A new map or a lost voter ends it.
const HEALTHY_CHECK_DELAY: Duration = Duration::from_secs(4);
const JOIN_TIMEOUT: Duration = Duration::from_secs(5);
/// How long the first learner waits for the others. It would discard its state after 2 s without a membership.
const JOIN_STRAGGLER_TIMEOUT: Duration = Duration::from_millis(500);
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(10);
/// Upper bound of one attempt, which can otherwise wait forever for a quorum.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a server that failed to join is tried only after all others.
const CANDIDATE_PENALTY_PERIOD: Duration = Duration::from_secs(30);
/// How long a voter of a new pool may take to register.
const FIRST_REGISTRATION_TIMEOUT: Duration = Duration::from_secs(10);

impl Leader {
    pub(super) async fn maintain_voters(&self, node: &Arc<Node>) {
        node.view.wait_for_state(|state| state.publication.map.as_ref().map(drop)).await;
        let start_time = Instant::now();
        let mut attempt_times = HashMap::new();
        loop {
            attempt_times.retain(|_, time: &mut Instant| time.elapsed() < CANDIDATE_PENALTY_PERIOD);
            let is_new_pool = start_time.elapsed() < FIRST_REGISTRATION_TIMEOUT;
            let map_version = node.view.get_versions().map;
            let repair = self.repair_voters(node, is_new_pool, &mut attempt_times);
            let result = run_with_timeout(REPAIR_TIMEOUT, repair).await;
            if let Err(error) = &result {
                tracing::warn!(%error, "cannot replace a pool service voter");
            }
            self.publish_hint(node);
            let wait_for_next_check = async {
                sleep(CHECK_INTERVAL).await;
                if result == Ok(true) && !is_new_pool {
                    let is_newer = |state: &ViewState| state.publication.get_versions().map > map_version;
                    let map_change = node.view.wait_for_state(|state| is_newer(state).then_some(()));
                    let _ = timeout(HEALTHY_CHECK_DELAY, map_change).await;
                }
            };
            tokio::select! {
                () = wait_for_next_check => {}
                () = self.health.wait_for_loss() => {}
            }
        }
    }

    /// Returns whether no repair was needed.
    async fn repair_voters(
        &self,
        node: &Arc<Node>,
        is_new_pool: bool,
        attempt_times: &mut HashMap<ServerId, Instant>,
    ) -> Result<bool> {
        let (map, membership) = (self.get_map()?, self.get_membership());
        self.health.retain_voters(|id| membership.get_node(&id).is_some());
        // First finish or undo whatever an interrupted attempt has left.
        if let [_, voters] = membership.get_joint_config().as_slice() {
            return self.change_voters(ChangeMembers::ReplaceAllVoters(voters.clone())).await.map(|()| false);
        }
        let learners: BTreeSet<_> = membership.membership().non_write_voter_ids().collect();
        if !learners.is_empty() {
            return self.change_voters(ChangeMembers::RemoveNodes(learners)).await.map(|()| false);
        }

        // Registration starts only once there are five voters, so the first ones are on servers that are not up yet.
        let is_forming = membership.voter_ids().count() < VOTER_COUNT;
        let is_healthy = |(id, host): &(&VoterId, &VoterHost)| {
            let is_usable = map
                .get_server(host.server)
                .is_some_and(|entry| entry.state.is_up() || !entry.has_started() && (is_new_pool || is_forming));
            is_usable && !self.health.is_lost(**id)
        };
        let (mut healthy, mut unhealthy): (Vec<_>, Vec<_>) = membership.nodes().partition(is_healthy);
        // A slow server passes the leadership on. It stays a voter only until it has a replacement.
        let fast: Vec<_> = healthy.iter().copied().filter(|(_, host)| !map.is_slow(host.server)).collect();
        let successors = if fast.is_empty() { healthy.clone() } else { fast };
        let is_own = |(id, _): &(&VoterId, &VoterHost)| **id == self.leadership.1;
        let is_transfer_due = !successors.is_empty() && !successors.iter().any(is_own);
        if is_transfer_due {
            if self.transfer_leadership(node, &successors).await? {
                return Ok(false);
            }
            // Until a successor is ready, this leader stays a voter and replaces the others.
            healthy.extend(unhealthy.extract_if(.., |voter| is_own(voter)));
        }
        let mut servers: Vec<_> = healthy.iter().map(|(_, host)| host.server).collect();
        let is_eligible = |server| is_forming || map.get_server(server).is_some_and(|entry| entry.state.is_up());
        let has_failed = |server| {
            let entry = map.get_server(server);
            let is_absent =
                entry.is_none_or(|it| it.state == ServerState::Excluded || it.has_started() && !it.state.is_up());
            attempt_times.contains_key(&server) || map.is_slow(server) || is_absent
        };
        if healthy.len() >= VOTER_COUNT {
            let is_available = |server| is_eligible(server) && !has_failed(server);
            let slow_voter = healthy.iter().position(|voter| map.is_slow(voter.1.server) && !is_own(voter));
            let slow_voter =
                slow_voter.filter(|_| choose_voter_host(&map, &servers, is_available, |_| false).is_some());
            let index = slow_voter.or_else(|| find_surplus_voter(&map, &servers, is_available));
            let Some(index) = index else { return Ok(!is_transfer_due) };
            servers.remove(index);
            unhealthy.push(healthy.remove(index));
            if unhealthy.iter().any(is_own) {
                return self.transfer_leadership(node, &successors).await.map(|_| false);
            }
        }
        let candidates = &choose_candidates(node, &map, &servers, is_eligible, has_failed).await;
        if candidates.is_empty() {
            return Ok(false);
        }
        attempt_times.extend(candidates.iter().map(|&server| (server, Instant::now())));
        let learners = self.add_learners(node, &map, candidates).await?;
        attempt_times.retain(|server, _| learners.values().all(|host| host.server != *server));

        // Those that remain for lack of a replacement should be the ones that can return.
        unhealthy.sort_by_key(|(id, host)| (candidates.contains(&host.server), self.health.is_lost(**id)));
        let voters =
            healthy.iter().map(|(id, _)| *id).chain(learners.keys()).chain(unhealthy.iter().map(|(id, _)| *id));
        let voters = voters.copied().take(VOTER_COUNT).collect();
        self.change_voters(ChangeMembers::ReplaceAllVoters(voters)).await?;
        tracing::info!(voters = ?super::list_voter_servers(&self.get_membership(), |_| true), "changed the pool service's voters");
        Ok(false)
    }

    /// Returns those of `candidates` that have joined and caught up, or an error if none has.
    async fn add_learners(
        &self,
        node: &Arc<Node>,
        map: &PoolMap,
        candidates: &[ServerId],
    ) -> Result<BTreeMap<VoterId, VoterHost>> {
        self.confirm_leadership().await?;
        let leader_log = self.raft.metrics().borrow_watched().last_applied;
        let join_server = |server: ServerId| async move {
            let address = map.servers[server.0 as usize].address.clone();
            let request = PeerRequest::Join { leader_log, member_ids: self.list_member_ids() };
            let id: VoterId = node.call_server(&address, request, JOIN_TIMEOUT).await?;
            Ok((id, VoterHost { server, address }))
        };
        let mut joins = FuturesUnordered::from_iter(candidates.iter().copied().map(join_server));
        let (mut learners, mut last_error, mut deadline) = (BTreeMap::new(), None, Instant::now() + 2 * JOIN_TIMEOUT);
        while let Ok(Some(result)) = timeout_at(deadline, joins.next()).await {
            match result {
                Ok((id, host)) => {
                    learners.insert(id, host);
                    deadline = deadline.min(Instant::now() + JOIN_STRAGGLER_TIMEOUT);
                }
                Err(error) => last_error = Some(error),
            }
        }
        if learners.is_empty() {
            return Err(last_error.unwrap_or_else(|| convert_raft_error("no candidate has joined")));
        }
        self.change_voters(ChangeMembers::AddNodes(learners.clone())).await?;
        let required_log = *self.get_membership().log_id();
        let has_caught_up = |metrics: &openraft::RaftMetrics<_>, id: &VoterId| {
            metrics.replication.as_ref().and_then(|matched| *matched.get(id)?) >= required_log
        };
        let have_caught_up = |metrics: &openraft::RaftMetrics<_>| learners.keys().all(|id| has_caught_up(metrics, id));
        if let Err(error) = self.raft.wait(Some(CATCH_UP_TIMEOUT)).metrics(have_caught_up, "learners").await {
            let metrics = self.raft.metrics().borrow_watched().clone();
            learners.retain(|id, _| has_caught_up(&metrics, id));
            if learners.is_empty() {
                return Err(convert_raft_error(error));
            }
        }
        Ok(learners)
    }

    /// Returns whether a transfer has begun. It stops all commits, and only Raft's timers end one that fails. So the successor
    /// must have this leader's log and answer promptly, whatever the map says.
    async fn transfer_leadership(&self, node: &Arc<Node>, successors: &[(&VoterId, &VoterHost)]) -> Result<bool> {
        if node.voter.get_voter().is_none_or(|voter| voter.is_leader_protected()) {
            return Ok(false);
        }
        let required_log = self.raft.metrics().borrow_watched().last_applied;
        let others = successors.iter().filter(|(id, _)| **id != self.leadership.1);
        let mut checks = FuturesUnordered::from_iter(others.map(|&(&id, host)| async move {
            let has_log = |metrics: &openraft::RaftMetrics<_>| {
                metrics.replication.as_ref().and_then(|matched| *matched.get(&id)?) >= required_log
            };
            let wait = self.raft.wait(Some(RESPONSE_TIMEOUT_MIN));
            let is_ready = wait.metrics(has_log, "successor").await.is_ok()
                && is_answering_within(node, &host.address, RESPONSE_TIMEOUT_MIN).await;
            is_ready.then_some(id)
        }));
        while let Some(result) = checks.next().await {
            if let Some(successor) = result {
                tracing::info!(successor, "transferring the leadership");
                return self.raft.trigger().transfer_leader(successor).await.map(|()| true).map_err(convert_raft_error);
            }
        }
        Ok(false)
    }

    async fn change_voters(&self, change: ChangeMembers<VoterId, VoterHost>) -> Result<()> {
        self.raft.change_membership(change, false).await.map(drop).map_err(convert_raft_error)
    }
}

/// Returns the servers that complete `voters`. Those that answer no ping come last: before the registrations of a new or
/// recovered pool, the map does not show which servers run.
async fn choose_candidates(
    node: &Arc<Node>,
    map: &PoolMap,
    voters: &[ServerId],
    is_eligible: impl Fn(ServerId) -> bool,
    has_failed: impl Fn(ServerId) -> bool,
) -> Vec<ServerId> {
    let choose_servers = |silent: &BTreeSet<ServerId>| {
        let (mut servers, is_answering) = (voters.to_vec(), |server| is_eligible(server) && !silent.contains(&server));
        while servers.len() < VOTER_COUNT
            && let Some(server) = choose_voter_host(map, &servers, is_answering, &has_failed)
                .or_else(|| choose_voter_host(map, &servers, &is_eligible, &has_failed))
        {
            servers.push(server);
        }
        servers.split_off(voters.len())
    };
    let candidates = choose_servers(&BTreeSet::new());
    if list_silent_servers(node, map, candidates.clone()).await.is_empty() {
        return candidates;
    }
    let eligible = map.iter_servers().map(|(server, _)| server).filter(|&server| is_eligible(server)).collect();
    choose_servers(&list_silent_servers(node, map, eligible).await)
}

async fn list_silent_servers(node: &Arc<Node>, map: &PoolMap, servers: Vec<ServerId>) -> BTreeSet<ServerId> {
    let pings = servers.iter().map(|server| is_answering_pings(node, &map.servers[server.0 as usize].address));
    let answers = join_all(Vec::from_iter(pings)).await;
    servers.into_iter().zip(answers).filter(|(_, has_answered)| !has_answered).map(|(server, _)| server).collect()
}

fn count_voters_in_domain(map: &PoolMap, voters: &[ServerId], server: ServerId) -> usize {
    let get_domain = |server| Some(&map.get_server(server)?.fault_domain).filter(|domain| !domain.is_empty());
    voters.iter().filter(|&&voter| get_domain(voter).is_some() && get_domain(voter) == get_domain(server)).count()
}

/// Returns the index of a voter whose fault domain has two voters more than that of an available server, as after an
/// extension. Each such replacement makes the domains more even, so the replacements end.
fn find_surplus_voter(map: &PoolMap, voters: &[ServerId], is_available: impl Fn(ServerId) -> bool) -> Option<usize> {
    let count_voters = |server| count_voters_in_domain(map, voters, server);
    let index = (0..voters.len()).max_by_key(|&index| count_voters(voters[index]))?;
    let count_max = count_voters(voters[index]).checked_sub(2)?;
    (count_voters(choose_voter_host(map, voters, is_available, |_| false)?) <= count_max).then_some(index)
}

/// Prefers the fault domain with the fewest voters, and then the greatest distance in id from all `voters`, because
/// servers with adjacent ids tend to share a host, a rack or a maintenance window.
fn choose_voter_host(
    map: &PoolMap,
    voters: &[ServerId],
    is_eligible: impl Fn(ServerId) -> bool,
    has_failed: impl Fn(ServerId) -> bool,
) -> Option<ServerId> {
    let server_count = map.servers.len() as u32;
    let candidates = map.iter_servers().filter(|(server, _)| is_eligible(*server) && !voters.contains(server));
    let best = candidates.max_by_key(|(server, _)| {
        let shared_count = count_voters_in_domain(map, voters, *server);
        let distances = voters.iter().map(|voter| voter.0.abs_diff(server.0));
        let distance = distances.map(|distance| distance.min(server_count - distance)).min();
        (!has_failed(*server), std::cmp::Reverse(shared_count), distance)
    });
    best.map(|(server, _)| server)
}

#[cfg(test)]
mod tests {
    use epochstore_protocol::{NewServer, PoolId, PoolRequest};

    use super::*;
    use crate::PoolState;

    fn choose_voters(server_count: u32, get_domain: impl Fn(u32) -> String) -> Vec<u32> {
        let make_server = |index| NewServer { address: format!("host-{index}:1"), fault_domain: get_domain(index) };
        let request = PoolRequest::Format { servers: (0..server_count).map(make_server).collect(), group_count: 1 };
        let mut state = PoolState::new(PoolId(1));
        state.execute_request(Duration::ZERO, &request).unwrap();
        let mut voters = vec![ServerId(server_count / 3)];
        while voters.len() < VOTER_COUNT {
            voters.extend(choose_voter_host(state.get_map().unwrap(), &voters, |_| true, |_| false));
        }
        voters.sort();
        voters.into_iter().map(|server| server.0).collect()
    }

    #[test]
    fn voters_spread_over_ids_and_fault_domains() {
        let voters = choose_voters(1000, |_| String::new());
        assert!(voters.windows(2).all(|pair| pair[1] - pair[0] >= 125), "{voters:?}");
        let voters = choose_voters(20, |index| format!("rack-{}", index % 5));
        assert_eq!(voters.iter().map(|server| server % 5).collect::<BTreeSet<_>>().len(), 5, "{voters:?}");
    }
}
