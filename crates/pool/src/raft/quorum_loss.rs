//! `pool recover`: a new Raft group from the longest surviving log, after a majority of the voters have lost theirs.
//!
//! The survivor takes a new id, and appends a membership of itself alone in a term far above the old group's. From
//! there the ordinary paths apply: it is elected, adds voters until there are five, and the old voters discard their
//! state when they hear of it. The file is replaced atomically, so the command can be repeated after a crash.
//! See `journal/pool-service-recovery.md`.

use std::sync::Arc;
use std::time::Duration;

use epochstore_protocol::{Error, PoolMap, Result, ServerEntry, ServerState, VOTER_COUNT};
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};

use super::recovery::VoterStatus;
use super::{Voter, VoterHost, VoterId, is_quorum};
use crate::message::{PeerRequest, call_peer};
use crate::node::Node;
use crate::state::CatalogDelta;
use crate::view::{Update, Versions};

/// Upper bound of the connections that are open at once.
const SURVEY_COUNT_MAX: usize = 128;
const STEP_TIMEOUT: Duration = Duration::from_secs(10);
/// Exceeds the count of elections that the lost voters can have held without the survivors.
const TERM_STEP: u64 = 1 << 20;

/// What one server knows of the pool service.
#[derive(Serialize, Deserialize)]
pub(crate) struct Survey {
    voter: Option<(VoterId, VoterStatus)>,
    versions: Versions,
    /// The index of the entry that created the server's map.
    committed_index: u64,
}

/// Tells a survivor to become the only voter.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RecoveryPlan {
    pub(super) survivor: VoterId,
    pub(super) host: VoterHost,
    pub(super) term: u64,
    /// The newest catalog that any server has cached.
    pub(super) catalog: Option<CatalogDelta>,
}

/// Returns whether a recovery has replaced the group of `voter`. Voters that were declared lost and return must not
/// form a quorum of their own.
pub(super) fn is_superseded(node: &Node, voter: &Voter) -> bool {
    let terms = node.view.get_leader().zip(voter.store.get_vote());
    terms.is_some_and(|(leader, vote)| leader.leadership.0.saturating_sub(vote.leader_id.term) > TERM_STEP / 2)
}

/// Answers `Survey`.
pub(crate) fn describe_server(node: &Node) -> Survey {
    let voter = node.voter.get_voter().map(|voter| (voter.id, voter.get_status()));
    let publication = &node.view.get_state().publication;
    Survey { voter, versions: publication.get_versions(), committed_index: publication.stamp.log_index }
}

/// Answers `PoolRequest::Recover`.
pub(crate) async fn recover_service(node: &Arc<Node>, lost_servers: &[String]) -> Result<()> {
    let map = node.view.get_map();
    let map = map.ok_or_else(|| Error::Unavailable(format!("server {} has no pool map", node.get_address())))?;
    let surveys = survey_servers(node, &map, lost_servers).await?;
    let mut plan = plan_recovery(&surveys)?;
    let newest = surveys.iter().max_by_key(|(_, survey)| survey.versions.catalog);
    let (source, _) = newest.expect("the plan has a survivor");
    let request = PeerRequest::GetUpdate(Versions::default());
    plan.catalog = node.call_server::<Update>(&source.address, request, STEP_TIMEOUT).await?.into_whole_catalog();
    let address = plan.host.address.clone();
    node.call_server(&address, PeerRequest::Recover(Box::new(plan)), STEP_TIMEOUT).await
}

/// A silent server may be a voter of a working service that the others have not heard of, so it must be declared lost.
async fn survey_servers(node: &Node, map: &PoolMap, lost_servers: &[String]) -> Result<Vec<(VoterHost, Survey)>> {
    if let Some(unknown) = lost_servers.iter().find(|address| map.find_server(address).is_none()) {
        return Err(Error::InvalidArgument(format!("lost server {unknown:?} is not an address in the pool map")));
    }
    let is_required = |entry: &ServerEntry| {
        entry.has_started() && entry.state != ServerState::Excluded && !lost_servers.contains(&entry.address)
    };
    let hosts = map
        .iter_servers()
        .map(|(server, entry)| (VoterHost { server, address: entry.address.clone() }, is_required(entry)));
    let survey_server = |(host, is_required): (VoterHost, bool)| async move {
        let result = call_peer(&node.create_connector(), &host.address, &PeerRequest::Survey, STEP_TIMEOUT).await;
        (host, is_required, result)
    };
    let mut results = stream::iter(Vec::from_iter(hosts)).map(survey_server).buffered(SURVEY_COUNT_MAX);
    let (mut surveys, mut silent) = (Vec::new(), Vec::new());
    while let Some((host, is_required, result)) = results.next().await {
        match result {
            Ok(survey) => surveys.push((host, survey)),
            Err(_) if is_required => silent.push(host.address),
            Err(_) => {}
        }
    }
    if !silent.is_empty() {
        let silent = silent.join(",");
        return Err(refuse_recovery(format!(
            "servers {silent} do not answer; start them, or declare them with --lost"
        )));
    }
    if surveys.len() < VOTER_COUNT {
        return Err(refuse_recovery(format!("{} servers answer, and it needs {VOTER_COUNT}", surveys.len())));
    }
    Ok(surveys)
}

fn plan_recovery(surveys: &[(VoterHost, Survey)]) -> Result<RecoveryPlan> {
    let iter_voters = || surveys.iter().filter_map(|(host, survey)| Some((host, survey.voter.as_ref()?)));
    let logs = iter_voters().filter_map(|(host, (id, status))| Some((status.last_log_id?, *id, host, status)));
    let Some((last_log_id, survivor, host, status)) = logs.max_by_key(|(log_id, id, ..)| (*log_id, *id)) else {
        return Err(refuse_recovery("no server that answers has a voter's state".into()));
    };
    // Incarnations and group configurations that follow from a newer map cannot be reconstructed, and reusing them
    // could lose acknowledged writes without an error.
    if let Some((witness, survey)) = surveys.iter().find(|(_, survey)| survey.committed_index > last_log_id.index) {
        return Err(refuse_recovery(format!(
            "the longest surviving log, on {}, is older than map_version={} of server {}; restore a newer voter",
            host.address, survey.versions.map, witness.address
        )));
    }
    if is_quorum(&status.membership, |id| iter_voters().any(|(_, voter)| voter.0 == id)) {
        return Err(refuse_recovery("a majority of its voters have their state, so it needs no recovery".into()));
    }
    let terms = iter_voters().filter_map(|(_, (_, status))| Some(status.vote?.leader_id.term));
    let term = terms.fold(last_log_id.leader_id.term, u64::max).saturating_add(TERM_STEP);
    Ok(RecoveryPlan { survivor, host: host.clone(), term, catalog: None })
}

fn refuse_recovery(reason: String) -> Error {
    Error::ConditionFailed(format!("the pool service is unchanged: {reason}"))
}
