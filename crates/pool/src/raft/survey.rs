//! Asks the servers what they know of the pool service, because voters cannot tell by themselves that they were replaced.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochstore_protocol::{Error, PARITY_COUNT_MIN, PoolMap, Result};
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};

use super::loss_evidence::ReplicaBounds;
use super::recovery::VoterStatus;
use super::{Membership, VoterId};
use crate::DirectoryHistory;
use crate::message::{PeerRequest, call_peer};
use crate::node::Node;
use crate::state::History;
use crate::view::{BranchedVersions, Origin, Publication};

/// Upper bound of the connections that are open at once.
pub(super) const SURVEY_COUNT_MAX: usize = 128;
pub(super) const SURVEY_TIMEOUT: Duration = Duration::from_secs(2);
/// One more than the three servers that can be marked down in a small pool and the two that can have old disks.
const ANSWER_COUNT_MIN: usize = 6;

/// What one server knows of the pool service.
#[derive(Serialize, Deserialize)]
pub(crate) struct Survey {
    pub(super) voter: Option<(VoterId, VoterStatus)>,
    pub(super) known: BranchedVersions,
    pub(super) replica_bounds: ReplicaBounds,
    directory_histories: BTreeSet<DirectoryHistory>,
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
        let (version, branch) = (committed.get_versions().map, committed.origin.map_branch);
        !self.directory_histories.iter().all(|directory| match directory.map_version <= version {
            true => committed.get_history().contains_map(directory.map_version, directory.map_branch),
            false => History::from_ancestors(&directory.ancestors).contains_map(version, branch),
        })
    }
}

/// Answers `Survey`.
pub(crate) fn describe_server(node: &Node) -> Survey {
    let voter = node.voter.get_voter().map(|voter| (voter.id, voter.get_status()));
    let state = node.view.get_state();
    Survey {
        voter,
        known: state.publication.get_branched_versions(),
        replica_bounds: ReplicaBounds::from_replicas(node.stored_replicas.get().map_or(&[], Vec::as_slice)),
        directory_histories: node.options.stored_data.histories.clone(),
        origin: state.publication.origin,
        committed_index: state.publication.stamp.log_index,
        is_registered: state.instance.is_some(),
    }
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

    /// Returns the addresses of the servers whose index replicas show a change that `restored` lacks, if they are a
    /// non-empty minority and no server has registered.
    pub fn find_unrestored_minority(&self, restored: &Publication) -> Option<Vec<&String>> {
        let (map_version, last_container) =
            (restored.get_versions().map, restored.catalog.get_catalog().last_container);
        let is_newer =
            |survey: &Survey| survey.replica_bounds.find_missing_change(map_version, last_container).is_some();
        let addresses =
            Vec::from_iter(self.answers.iter().filter(|(_, survey)| is_newer(survey)).map(|(address, _)| address));
        let is_minority = (1..self.answers.len().div_ceil(2)).contains(&addresses.len());
        (is_minority && !self.answers.values().any(|survey| survey.is_registered)).then_some(addresses)
    }

    /// Returns how many more of the reachable servers of `map` must answer before it counts as the newest map.
    pub fn count_missing_answers(&self, map: &PoolMap) -> usize {
        let reachable = map.servers.iter().filter(|entry| entry.is_reachable());
        let answer_count = reachable.clone().filter(|entry| self.answers.contains_key(&entry.address)).count();
        compute_required_answer_count(reachable.count()).saturating_sub(answer_count)
    }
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
