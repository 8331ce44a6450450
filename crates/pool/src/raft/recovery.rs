//! The restart of a voter, whose disk may be older than the promises that it made.
//!
//! Raft assumes that a voter never forgets a vote or an entry. A restarted voter therefore stays silent until it has
//! compared its state with enough other voters to learn everything that it can have promised. It adopts the highest
//! vote among them, so it follows no deposed leader, and it refuses to elect a log shorter than the longest among
//! them, so no committed entry is lost. See `journal/pool-service.md`.
//!
//! Unless a quorum is running, all that answer may be old or replaced. The voter then also needs the answers of most
//! servers, none of which may know a later entry, and enough voters that had every acknowledged change.

use std::cmp;
use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use epochstore_protocol::{PARITY_COUNT_MIN, PoolMap, Result, ServerId};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout_at};

use super::divergence::HistoryComparisons;
use super::quorum_loss::is_superseded;
use super::state_machine::replay_log;
use super::status_poll::StatusPoller;
use super::survey::{Survey, SurveyResults, find_unlisted_server};
use super::{LogId, Membership, Vote, Voter, VoterId, is_quorum};
use crate::datagram::{Body, send_to_all};
use crate::node::Node;
use crate::view::{BranchedVersions, Publication};

/// How long a majority waits for the remaining voters before it takes them for dead.
const GRACE_PERIOD: Duration = Duration::from_secs(5);
pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(50);
const SURVEY_INTERVAL: Duration = Duration::from_millis(100);
const LOSS_ADVICE: &str = "start the other servers, or run `epochstore pool recover --accept-loss`";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct VoterStatus {
    pub vote: Option<Vote>,
    pub last_log_id: Option<LogId>,
    pub membership: Membership,
    /// Those of its server.
    pub known_versions: BranchedVersions,
    /// Whether it has finished its own comparison.
    pub is_running: bool,
    pub has_required_log: bool,
    pub has_seen_leader: bool,
    /// Whether it is known not to be late.
    pub is_prompt: bool,
    /// Whether its process has registered, which proves that the pool has run since that process started.
    pub is_registered: bool,
    /// Whether its log ends where it did when a process was stopped cleanly.
    pub has_stopped_cleanly: bool,
    /// Until it has seen a leader, the servers that its log marks as down or lagging. Its stored map can lack those marks.
    pub absent_servers: Vec<ServerId>,
}

/// The voters that answered, this one included. `None` means that the server no longer has that voter's state.
pub(super) type Answers = BTreeMap<VoterId, Option<VoterStatus>>;

/// The highest vote and log id among the voters.
pub(super) struct Comparison {
    pub vote: Option<Vote>,
    pub last_log_id: Option<LogId>,
    /// Whether the whole pool may have stopped, and so may have been restored from a backup.
    pub is_cold_start: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Coverage {
    /// A majority without the restarted voter is current. It intersects every quorum that this voter was part of.
    RunningQuorum,
    /// The answers include every promise of the restarted voter.
    Complete,
    /// They do, unless voters that have not answered hold the only copies.
    Majority,
    Insufficient,
}

fn is_current(answers: &Answers, id: VoterId) -> bool {
    answers.get(&id).and_then(Option::as_ref).is_some_and(|status| status.is_running && status.has_required_log)
}

pub(super) fn assess_coverage(own_id: VoterId, membership: &Membership, answers: &Answers) -> Coverage {
    if !is_quorum(membership, |id| answers.get(&id).is_some_and(Option::is_some)) {
        Coverage::Insufficient
    } else if is_quorum(membership, |id| id != own_id && is_current(answers, id)) {
        Coverage::RunningQuorum
    } else if membership.voter_ids().all(|id| answers.contains_key(&id)) {
        Coverage::Complete
    } else {
        Coverage::Majority
    }
}

/// Returns whether the voter `id` had every acknowledged change, as of `newest`. See `leader::replication`.
fn is_unmarked(id: VoterId, membership: &Membership, newest: &Publication) -> bool {
    membership.get_node(&id).is_some_and(|host| {
        let entry = newest.map.as_ref().and_then(|map| map.get_server(host.server));
        entry.is_none_or(|entry| entry.is_reachable() || !entry.has_started())
            && !newest.get_history().lagging_voters.contains(&host.server)
    })
}

fn list_absent_servers(logged: &Publication) -> Vec<ServerId> {
    let servers = logged.map.iter().flat_map(|map| map.iter_servers());
    let down_servers = servers.filter(|(_, entry)| !entry.is_reachable()).map(|(server, _)| server);
    down_servers.chain(logged.get_history().lagging_voters.iter().copied()).collect()
}

/// Returns whether the `answers` of a majority include a log with every acknowledged change.
///
/// Three unmarked voters do even if two disks are old. With one marked voter, two must suffice if the other two are
/// silent, because a pool must start after a power loss from which two servers never return. Two also suffice if
/// they were stopped cleanly, because a shutdown of one server after another marks the first voters.
fn has_unmarked_log(membership: &Membership, answers: &Answers, newest: &Publication) -> bool {
    let is_counted = |id| answers.contains_key(&id) && is_unmarked(id, membership, newest);
    let marked_count = membership.voter_ids().filter(|&id| !is_unmarked(id, membership, newest)).count();
    let has_stopped_cleanly =
        |id| answers.get(&id).and_then(Option::as_ref).is_some_and(|status| status.has_stopped_cleanly);
    marked_count <= 1
        || membership.voter_ids().filter(|&id| is_counted(id) && has_stopped_cleanly(id)).count() >= 2
        || is_quorum(membership, is_counted)
        || membership.voter_ids().any(|id| is_counted(id) && is_current(answers, id))
}

/// Returns whether most voters wait to start from logs that lack the committed `map_entry`. A quorum had that entry, so
/// they have old disks. Beside two such voters, silent ones count too if more servers have old disks than failures explain.
pub(super) fn has_outdated_copies<'a>(
    membership: &Membership,
    (map_entry, map): (Option<LogId>, &PoolMap),
    find_status: impl Fn(VoterId) -> Option<&'a VoterStatus>,
    surveys: impl Iterator<Item = &'a Survey>,
) -> bool {
    let is_outdated = |id| {
        find_status(id)
            .is_some_and(|status| !status.is_registered && !status.is_running && status.last_log_id < map_entry)
    };
    is_quorum(membership, is_outdated)
        || membership.voter_ids().filter(|&id| is_outdated(id)).count() >= PARITY_COUNT_MIN
            && is_quorum(membership, |id| is_outdated(id) || find_status(id).is_none())
            && surveys.filter(|survey| survey.lacks_registration(map)).count() > PARITY_COUNT_MIN
}

pub(super) async fn compare_voters(node: &Arc<Node>, voter: &Voter) -> Result<Comparison> {
    let (mut histories, mut poller) = (HistoryComparisons::new(voter.id), StatusPoller::default());
    let mut membership = voter.store.get_membership();
    // If this voter was the leader, the others need not wait for it.
    let failed_leader = voter.store.get_vote().filter(|vote| vote.leader_id.node_id == voter.id);
    let mut majority_time = None;
    let mut warning_time = Instant::now() + GRACE_PERIOD;
    let (mut surveys, mut survey_time) = (SurveyResults::default(), Instant::now());
    // The server of a voter that has just started may have evidence too.
    let mut surveyed_voters = Vec::new();
    // The stored map lags the log by seconds. The start of Raft reports a log that cannot be replayed.
    let logged = LazyLock::new(|| {
        let logged = replay_log(node, &voter.store).map(|(_, logged)| logged).unwrap_or_default();
        *voter.absent_servers.lock() = list_absent_servers(&logged);
        logged
    });
    let find_newest_publication = || {
        // State of disk format 4 has no origin.
        let get_rank =
            |publication: &Publication| (publication.origin.get_last_entry(), publication.get_versions().map);
        let known = node.view.get_state().publication.clone();
        if get_rank(&logged) >= get_rank(&known) { logged.clone() } else { known }
    };
    loop {
        let known_before_poll = node.view.get_state().publication.clone();
        let entry_before_poll = known_before_poll.origin.get_last_entry();
        // Voters whose map lacks this server learn of it only from its datagrams.
        send_to_all(node, membership.nodes().map(|(_, host)| host.address.as_str()), Body::LeaderQuery);
        let mut answers = poller.poll_voters(node, voter, &membership, failed_leader).await;
        let has_majority = assess_coverage(voter.id, &membership, &answers) != Coverage::Insufficient;
        histories.remove_diverged_answers(node, &membership, &mut answers).await?;
        let statuses = || answers.values().flatten();
        let longest = statuses().max_by_key(|status| status.last_log_id).expect("the answers include this voter");
        let coverage = assess_coverage(voter.id, &membership, &answers);
        majority_time = (coverage != Coverage::Insufficient).then(|| majority_time.unwrap_or_else(Instant::now));
        let grace_end_time = majority_time.map(|time| time + GRACE_PERIOD);
        let is_verified = coverage == Coverage::RunningQuorum || voter.is_start_forced.load(Ordering::Relaxed);
        if !is_verified
            && coverage != Coverage::Insufficient
            && (Instant::now() >= survey_time || !answers.keys().eq(&surveyed_voters))
            && let Some(map) = find_newest_publication().map
        {
            // A silent server must not extend the grace period with each repetition.
            let is_repetition = answers.keys().eq(&surveyed_voters);
            match grace_end_time.filter(|&time| is_repetition && Instant::now() < time) {
                Some(time) => _ = timeout_at(time, surveys.collect_answers(node, &map)).await,
                None => surveys.collect_answers(node, &map).await,
            }
            survey_time = Instant::now() + SURVEY_INTERVAL;
            surveyed_voters = answers.keys().copied().collect();
        }
        let newest_membership = cmp::max_by_key(&longest.membership, &surveys.membership, |entry| *entry.log_id());
        if newest_membership.log_id() > membership.log_id() {
            membership = newest_membership.clone();
            continue;
        }
        let unlisted_server = if is_verified { None } else { find_unlisted_server(node, longest.last_log_id).await };
        // Any server's map and catalog prove that the entries which created them were committed. A running quorum
        // commits further ones during the poll.
        let Publication { stamp, origin, map: known_map, catalog: known_catalog } =
            if is_verified { known_before_poll } else { node.view.get_state().publication.clone() };
        let has_committed_entry = longest.last_log_id >= origin.get_last_entry()
            && longest
                .last_log_id
                .is_some_and(|log_id| origin.map_entry.is_some() || is_verified || log_id.index >= stamp.log_index);
        let now = Instant::now();
        let is_grace_over = grace_end_time.is_some_and(|time| now >= time);
        let newest = (!is_verified).then(find_newest_publication);
        let newest_map = newest.as_ref().and_then(|newest| newest.map.as_ref());
        let missing_count = newest_map.map_or(0, |map| surveys.count_missing_answers(map, coverage));
        // Only the own log is replayed, so a voter with a shorter one follows the first that runs.
        let is_first = !answers.keys().any(|&id| is_current(&answers, id));
        let missing_change = newest
            .as_ref()
            .filter(|_| is_first)
            .and_then(|newest| surveys.find_missing_change(&node.view.get_state().publication, newest));
        // A change of leases or horizons has no entry in `origin`, but a server that has it would be refused too.
        let lacks_catalog = !is_verified
            && is_first
            && logged.map.is_some()
            && logged.get_versions().catalog < known_catalog.get_catalog().version;
        let find_status = |id| answers.get(&id)?.as_ref();
        let cause = match coverage {
            _ if !has_majority => "most voters do not answer or have no state".to_owned(),
            _ if is_superseded(node, voter) => "`pool recover` has replaced this voter".to_owned(),
            Coverage::Insufficient => "too few voters confirm that they have this voter's history; start the other \
                servers, and erase those that a restoration or an accepted loss has left out"
                .to_owned(),
            // Neither is a reason to accept a loss.
            _ if longest.last_log_id < origin.get_last_entry() && longest.last_log_id >= entry_before_poll => {
                "a newer map or catalog has arrived during the poll".to_owned()
            }
            _ if has_committed_entry
                && (lacks_catalog || missing_change.is_some())
                && voter.store.get_last_log_id() < longest.last_log_id =>
            {
                "a voter with a longer log must start first".to_owned()
            }
            _ if !has_committed_entry || lacks_catalog || missing_change.is_some() => {
                let change = missing_change.as_deref().unwrap_or("a server's map or catalog");
                format!("the logs of the voters that answer are older than {change}; {LOSS_ADVICE}")
            }
            _ if let Some(address) = &unlisted_server => format!(
                "the logs of the voters that answer are older than the map of server {address}, which theirs lacks; if it was \
                 added after a restored backup, stop and erase it; otherwise {LOSS_ADVICE}"
            ),
            // Under the longest log, the restored servers would delete their index replicas as superseded.
            _ if !is_verified
                && let Some(map) = &known_map
                && has_outdated_copies(&membership, (origin.map_entry, map), find_status, surveys.iter_answers())
                && let Some(addresses) = surveys.find_unrestored_minority(&logged, map, &longest.absent_servers) =>
            {
                format!(
                    "most servers have copies of disks that are older than those of servers {addresses:?}; repeat the \
                     restore on all servers, or run `epochstore pool recover --accept-loss`"
                )
            }
            _ if missing_count > 0 => {
                format!("{missing_count} more servers must confirm that the voters were not replaced; {LOSS_ADVICE}")
            }
            Coverage::Majority if !is_grace_over => "some voters do not answer".to_owned(),
            Coverage::Majority if newest.is_some_and(|newest| !has_unmarked_log(&membership, &answers, &newest)) => {
                format!(
                    "some voters that answer were down or lagging, and the others may have old disks; {LOSS_ADVICE}"
                )
            }
            _ => {
                tracing::info!(?coverage, required_log = ?longest.last_log_id, "compared this voter with the others");
                *voter.wait_cause.lock() = None;
                let vote =
                    statuses().map(|status| status.vote).fold(None, |high, vote| if vote > high { vote } else { high });
                let is_cold_start = !statuses().any(|status| status.is_registered);
                return Ok(Comparison { vote, last_log_id: longest.last_log_id, is_cold_start });
            }
        };
        let missing = membership.voter_ids().filter(|id| !answers.contains_key(id));
        let missing: Vec<_> = missing.filter_map(|id| Some(&membership.get_node(&id)?.address)).collect();
        *voter.wait_cause.lock() = Some(format!("it is waiting, with silent_voters={missing:?}: {cause}"));
        if now >= warning_time {
            warning_time = now + GRACE_PERIOD;
            tracing::warn!(?missing, cause, "the pool service is waiting for more of its voters");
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
            // The registration refuses a server of another history.
            let Ok(Comparison { last_log_id, .. }) = compare_voters(node, voter).await else { continue };
            let mut required_log = voter.required_log.lock();
            *required_log = last_log_id.min(*required_log);
        }
    };
    tokio::select! {
        () = catch_up => *voter.required_log.lock() = None,
        () = repeat_comparison => {}
    }
    *voter.wait_cause.lock() = None;
}
