//! Asks the servers what they know of the pool service, because voters cannot tell by themselves that they were replaced.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochstore_protocol::{
    DownCounts, Error, PARITY_COUNT_MIN, PoolMap, ReplicaSummary, Result, ServerEntry, ServerId, ServerInstance,
    ServerState, VOTER_COUNT,
};
use futures::future::join_all;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};

use super::loss_evidence::ReplicaBounds;
use super::recovery::{Coverage, VoterStatus};
use super::{LogId, Membership, VoterId};
use crate::DirectoryHistory;
use crate::message::{PeerRequest, call_peer};
use crate::node::Node;
use crate::state::History;
use crate::stored_position::{StoredPosition, find_leftover_incarnation};
use crate::view::{BranchedVersions, Origin, Publication, Versions};

/// Upper bound of the connections that are open at once.
pub(super) const SURVEY_COUNT_MAX: usize = 128;
pub(super) const SURVEY_TIMEOUT: Duration = Duration::from_secs(2);
/// One more than the three servers that can be marked down in a small pool and the two that can have old disks.
const ANSWER_COUNT_MIN: usize = 6;
/// Further ones are noted once these have stopped.
const UNLISTED_SERVER_COUNT_MAX: usize = 16;

/// What one server knows of the pool service.
#[derive(Serialize, Deserialize)]
pub(crate) struct Survey {
    pub(super) voter: Option<(VoterId, VoterStatus)>,
    pub(super) known: BranchedVersions,
    pub(super) replica_bounds: ReplicaBounds,
    directory_histories: BTreeSet<DirectoryHistory>,
    stored_position: StoredPosition,
    pub(super) origin: Origin,
    /// The index of the entry that created the server's map. A map of disk format 4 has no other origin.
    pub(super) committed_index: u64,
    /// Whether this process has registered, so that its catalog is not merely the stored one.
    pub is_registered: bool,
}

impl Survey {
    /// Returns whether a data directory's map neither precedes nor continues that of `committed`. The server's index
    /// replicas then prove no change of this history, and it exits once it has registered.
    pub(super) fn has_diverged_directory(&self, committed: &Publication) -> bool {
        has_diverged_directory(&self.directory_histories, committed)
    }

    /// Returns whether the server's disks lack a registration of it that `map` has.
    pub(super) fn lacks_registration(&self, map: &PoolMap) -> bool {
        let is_older = |stored: ServerInstance| {
            map.get_server(stored.server).is_some_and(|entry| stored.incarnation < entry.incarnation)
        };
        !self.is_registered && self.stored_position.instance.is_some_and(is_older)
    }

    /// Returns whether a failure explains that the server lacks changes: it is down in `map` or among `absent_servers`, and
    /// has not run again since its stored map.
    fn was_absent(&self, map: &PoolMap, absent_servers: &[ServerId]) -> bool {
        let is_marked = |ServerInstance { server, .. }| {
            absent_servers.contains(&server) || map.get_server(server).is_some_and(|entry| !entry.is_reachable())
        };
        self.stored_position.instance.is_some_and(is_marked) && !self.lacks_registration(map)
    }
}

/// Like [`Survey::has_diverged_directory`].
pub(crate) fn has_diverged_directory(histories: &BTreeSet<DirectoryHistory>, committed: &Publication) -> bool {
    let (version, branch) = (committed.get_versions().map, committed.origin.map_branch);
    !histories.iter().all(|directory| match directory.map_version <= version {
        true => committed.get_history().contains_map(directory.map_version, directory.map_branch),
        false => History::from_ancestors(&directory.ancestors).contains_map(version, branch),
    })
}

/// Returns whether this server is unregistered, and its map lacks the unregistered server at `address`, which has newer
/// `versions`. That server may have been added after a restored backup. Its updates would outlast its stop, so they are not
/// applied, and the voters ask it instead for as long as it runs.
pub(crate) fn note_unlisted_server(node: &Node, address: &str, versions: Versions) -> bool {
    let is_unlisted = node.view.get_instance().is_none()
        && versions.has_newer_part(node.view.get_versions())
        && node.view.get_map().is_some_and(|map| map.find_server(address).is_none());
    let mut unlisted_servers = node.unlisted_servers.lock();
    if is_unlisted && unlisted_servers.len() < UNLISTED_SERVER_COUNT_MAX {
        unlisted_servers.insert(address.to_owned());
    }
    is_unlisted
}

/// Returns the address of a noted server that runs, and proves an entry after `last_log_id`.
pub(super) async fn find_unlisted_server(node: &Node, last_log_id: Option<LogId>) -> Option<String> {
    let addresses = node.unlisted_servers.lock().clone();
    let check_server = |address: String| async move {
        let result =
            call_peer::<Survey>(&node.create_connector(), &address, &PeerRequest::Survey, SURVEY_TIMEOUT).await;
        let Ok(survey) = result else {
            node.unlisted_servers.lock().remove(&address);
            return None;
        };
        (survey.origin.get_last_entry() > last_log_id).then_some(address)
    };
    join_all(Vec::from_iter(addresses.into_iter().map(check_server))).await.into_iter().flatten().next()
}

/// Answers `Survey`.
pub(crate) fn describe_server(node: &Node) -> Survey {
    let voter = node.voter.get_voter().map(|voter| (voter.id, voter.get_status()));
    let state = node.view.get_state();
    Survey {
        voter,
        known: state.publication.get_branched_versions(),
        replica_bounds: ReplicaBounds::from_replicas(get_trusted_replicas(node)),
        stored_position: node.stored_position,
        directory_histories: node.options.stored_data.histories.clone(),
        origin: state.publication.origin,
        committed_index: state.publication.stamp.log_index,
        is_registered: state.instance.is_some(),
    }
}

/// Returns the stored index replicas, unless some may be left over from a discarded history.
pub(crate) fn get_trusted_replicas(node: &Node) -> &[ReplicaSummary] {
    node.stored_replicas.get().filter(|_| find_leftover_incarnation(node).is_none()).map_or(&[], Vec::as_slice)
}

/// The answers that a restarted voter has collected. Their maps and catalogs are in its view.
#[derive(Default)]
pub(super) struct SurveyResults {
    /// By address.
    answers: BTreeMap<String, Survey>,
    /// The newest membership of any voter among them.
    pub membership: Membership,
}

impl SurveyResults {
    /// Asks each server of `map` that has not answered yet.
    pub async fn collect_answers(&mut self, node: &Node, map: &PoolMap) {
        let addresses = map.servers.iter().map(|entry| entry.address.clone());
        let addresses = Vec::from_iter(addresses.filter(|address| !self.answers.contains_key(address)));
        let calls =
            stream::iter(addresses).map(|address| async move { (survey_server(node, &address).await, address) });
        let mut results = calls.buffer_unordered(SURVEY_COUNT_MAX);
        while let Some((result, address)) = results.next().await {
            let Ok(survey) = result else { continue };
            if let Some((_, status)) = &survey.voter
                && status.membership.log_id() > self.membership.log_id()
            {
                self.membership = status.membership.clone();
            }
            self.answers.insert(address, survey);
        }
    }

    /// Describes a change that `newest` lacks, and that an index replica in the history of `committed` shows.
    pub fn find_missing_change(&self, committed: &Publication, newest: &Publication) -> Option<String> {
        let (map_version, last_container) = (newest.get_versions().map, newest.catalog.get_catalog().last_container);
        self.answers.iter().find_map(|(address, survey)| {
            let change = survey.replica_bounds.find_missing_change(map_version, last_container)?;
            (!survey.has_diverged_directory(committed)).then(|| {
                format!("{change} on server {address} (after a restore, empty its disks that the backup lacks)")
            })
        })
    }

    pub fn iter_answers(&self) -> impl Iterator<Item = &Survey> {
        self.answers.values()
    }

    /// Returns the addresses of the servers whose disks have a change that `restored` lacks, if there are any, no server has
    /// registered, and the old disks outnumber both them and the tolerated failures.
    pub fn find_unrestored_minority(
        &self,
        restored: &Publication,
        newest_map: &PoolMap,
        absent_servers: &[ServerId],
    ) -> Option<Vec<&String>> {
        let (map_version, last_container) =
            (restored.get_versions().map, restored.catalog.get_catalog().last_container);
        let (newer, older): (Vec<_>, Vec<_>) = self.answers.iter().partition(|(_, survey)| {
            survey.stored_position.map_version > map_version
                || survey.replica_bounds.find_missing_change(map_version, last_container).is_some()
        });
        let old_count = older.iter().filter(|(_, survey)| !survey.was_absent(newest_map, absent_servers)).count();
        let is_minority = !newer.is_empty() && old_count > newer.len().max(PARITY_COUNT_MIN);
        (is_minority && !self.answers.values().any(|survey| survey.is_registered))
            .then(|| newer.into_iter().map(|(address, _)| address).collect())
    }

    /// Returns how many more of the reachable servers of `map` must answer before it counts as the newest map.
    pub fn count_missing_answers(&self, map: &PoolMap, coverage: Coverage) -> usize {
        count_missing_answers(map, coverage, |entry| self.answers.contains_key(&entry.address))
    }
}

/// Either enough reachable servers must answer, or every voter and enough of the servers that are not draining.
fn count_missing_answers(map: &PoolMap, coverage: Coverage, has_answered: impl Fn(&ServerEntry) -> bool) -> usize {
    let count_servers = |is_counted: &dyn Fn(&ServerEntry) -> bool| {
        let servers = map.servers.iter().filter(|entry| entry.is_reachable() && is_counted(entry));
        (servers.clone().count(), servers.filter(|entry| has_answered(entry)).count())
    };
    let (server_count, answer_count) = count_servers(&|_| true);
    let missing_count = compute_required_answer_count(server_count).saturating_sub(answer_count);
    let (up_count, up_answer_count) = count_servers(&|entry| entry.state != ServerState::Draining);
    // A silent voter can have served with the draining servers and two voters whose disks are now old. If all voters
    // answer, three have logged each later entry.
    if coverage != Coverage::Complete || up_count < VOTER_COUNT {
        return missing_count;
    }
    // Draining servers raise the limit of those that can be marked down, and so miss later maps. The answers must
    // outnumber those and two old disks, or be complete.
    let outdated_count_max = DownCounts::new(map, &[]).compute_down_count_bound() + PARITY_COUNT_MIN;
    let required_up_count = compute_required_answer_count(up_count).max(up_count.min(outdated_count_max + 1));
    missing_count.min(required_up_count.saturating_sub(up_answer_count))
}

fn compute_required_answer_count(server_count: usize) -> usize {
    (server_count / 2 + 1).max(ANSWER_COUNT_MIN).min(server_count.saturating_sub(PARITY_COUNT_MIN))
}

async fn survey_server(node: &Node, address: &str) -> Result<Survey> {
    let connector = node.create_connector();
    let survey: Survey = call_peer(&connector, address, &PeerRequest::Survey, SURVEY_TIMEOUT).await?;
    let known = node.view.get_versions();
    if survey.known.versions.has_newer_part(known) {
        node.view
            .apply_update(call_peer(&connector, address, &PeerRequest::GetUpdate(known), SURVEY_TIMEOUT).await?)?;
    }
    let is_same_history = node.view.get_state().publication.descends_from(survey.known);
    is_same_history.then_some(survey).ok_or_else(|| Error::Corrupt(format!("server {address} has another history")))
}

#[cfg(test)]
mod tests {
    use epochstore_protocol::{NewServer, PoolId, PoolRequest};

    use super::*;
    use crate::PoolState;

    /// Returns the least count of answers from servers that are up with which a pool starts without its draining ones.
    fn find_required_count(
        up_count: usize,
        draining_count: usize,
        domain_size: usize,
        coverage: Coverage,
    ) -> Option<usize> {
        let create_server = |index| NewServer {
            address: format!("127.0.0.1:{}", 1000 + index),
            fault_domain: format!("rack{}", index / domain_size),
        };
        let servers = (0..up_count + draining_count).map(create_server).collect();
        let mut state = PoolState::new(PoolId(1));
        state.execute_request(Duration::ZERO, &PoolRequest::Format { servers, group_count: 8 }).unwrap();
        let mut map = state.build_assigned_map().unwrap();
        map.servers[up_count..].iter_mut().for_each(|entry| entry.state = ServerState::Draining);
        let has_answered =
            |entry: &ServerEntry, count| map.servers[..count].iter().any(|up| up.address == entry.address);
        (0..=up_count).find(|&count| count_missing_answers(&map, coverage, |entry| has_answered(entry, count)) == 0)
    }

    #[test]
    fn a_start_without_draining_servers_needs_more_answers_than_servers_can_be_outdated() {
        assert_eq!(find_required_count(14, 0, 1, Coverage::Complete), Some(8));
        assert_eq!(find_required_count(7, 7, 1, Coverage::Complete), Some(6));
        // Ten servers can be marked down, or 13 with a rack of four.
        assert_eq!(find_required_count(20, 20, 1, Coverage::Complete), Some(13));
        assert_eq!(find_required_count(20, 20, 4, Coverage::Complete), Some(16));
        assert_eq!(find_required_count(5, 35, 1, Coverage::Complete), Some(5));
    }

    #[test]
    fn a_start_without_draining_servers_needs_every_voter() {
        assert_eq!(find_required_count(14, 0, 1, Coverage::Majority), Some(8));
        assert_eq!(find_required_count(7, 7, 1, Coverage::Majority), None);
        assert_eq!(find_required_count(5, 35, 1, Coverage::Majority), None);
    }
}
