//! `pool recover`: a new Raft group from the longest surviving log, after a majority of the voters have lost theirs.
//!
//! The survivor takes a new id, and appends what the other servers know and a membership of itself alone in a term far above the old group's. From
//! there the ordinary paths apply: it is elected, adds voters until there are five, and the old voters discard their
//! state when they hear of it. The file is replaced atomically, so the command can be repeated after a crash.
//! See `journal/pool-service-recovery.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use epochstore_protocol::{
    ConfigurationSwap, CredentialId, CredentialRecord, Error, GroupConfiguration, GroupId, PollSet, PoolMap, PoolReply,
    PoolRequest, ReplicaSummary, Request, Result, ServerEntry, ServerId, ServerInstance, ServerState, VOTER_COUNT,
};
use epochstore_transport::Payload;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::loss_evidence::{LogSummary, ReplicaBounds, ReplicasByServer, StoredState};
use super::recovery::{VoterStatus, has_outdated_copies};
use super::survey::{SURVEY_COUNT_MAX, Survey};
use super::{LogId, Voter, VoterHost, VoterId, is_quorum};
use crate::leader_call::call_leader;
use crate::message::{LeaderRequest, PeerRequest, call_peer};
use crate::node::Node;
use crate::state::{Reconstruction, StoredCatalog};
use crate::view::{LeaderHint, Publication, Versions};
use crate::{LossScope, Sender};

const STEP_TIMEOUT: Duration = Duration::from_secs(10);
/// Exceeds the count of elections that the lost voters can have held without the survivors.
const TERM_STEP: u64 = 1 << 20;

/// Tells a survivor to become the only voter.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RecoveryPlan {
    pub(super) survivor: VoterId,
    pub(super) host: VoterHost,
    pub(super) term: u64,
    /// The newest catalog of any server, unless the survivor's log has it.
    pub(super) catalog: Option<StoredCatalog>,
    pub(super) reconstruction: Option<Reconstruction>,
    pub(super) loss_scope: LossScope,
    /// Those that running servers know to be recorded, and that the survivor's log lacks.
    pub(super) configurations: BTreeMap<GroupId, GroupConfiguration>,
    /// `None` keeps all credentials.
    pub(super) retained_credentials: Option<Vec<CredentialId>>,
}

type Surveys = [(VoterHost, Survey)];

/// Returns whether a recovery has replaced the group of `voter`. Voters that were declared lost and return must not
/// form a quorum of their own.
pub(super) fn is_superseded(node: &Node, voter: &Voter) -> bool {
    let terms = node.view.get_leader().zip(voter.store.get_vote());
    terms.is_some_and(|(leader, vote)| follows_recovery(&leader, vote.leader_id.term))
}

/// Returns whether a recovery lies between `term` and that of `leader`.
pub(crate) fn follows_recovery(leader: &LeaderHint, term: u64) -> bool {
    leader.leadership.0.saturating_sub(term) > TERM_STEP / 2
}

/// Answers `PoolRequest::Recover`. Returns the credentials that it unregisters.
pub(crate) async fn recover_service(
    node: &Arc<Node>,
    lost_servers: &[String],
    is_loss_accepted: bool,
    retained_credentials: &[CredentialId],
) -> Result<Vec<CredentialRecord>> {
    let map = node.view.get_map();
    let map = map.ok_or_else(|| Error::Unavailable(format!("server {} has no pool map", node.get_address())))?;
    let mut surveys = survey_servers(node, &map, lost_servers).await?;
    let committed = fetch_newest(node, &surveys, |survey| (survey.origin.map_entry, survey.known.versions.map)).await?;
    let newest_map = committed.map.clone().unwrap_or(map.clone());
    if newest_map.servers.len() > map.servers.len() {
        surveys = survey_servers(node, &newest_map, lost_servers).await?;
    }
    // Each server that may have a log has answered, unless it is excluded or declared lost.
    let has_answered = |server: &ServerId| surveys.iter().any(|(host, _)| host.server == *server);
    let started_servers = newest_map.iter_servers().filter(|(_, entry)| entry.has_started()).map(|(server, _)| server);
    let unregistered = surveys.iter().filter(|(_, survey)| !survey.is_registered);
    let loss_scope = LossScope {
        lost_servers: started_servers.filter(|server| !has_answered(server)).collect(),
        unregistered_servers: unregistered.map(|(host, _)| host.server).collect(),
    };
    let logs = iter_voters(&surveys).filter_map(|(host, id, status)| Some((status.last_log_id?, id, host, status)));
    let Some((last_log_id, survivor, host, status)) = logs.max_by_key(|(log_id, id, ..)| (*log_id, *id)) else {
        return Err(refuse_recovery("no server that answers has a voter's state".into()));
    };
    let find_status = |id| iter_voters(&surveys).find(|voter| voter.1 == id).map(|voter| voter.2);
    if is_quorum(&status.membership, |id| find_status(id).is_some_and(|status| status.is_running)) {
        return resume_service(node, &surveys, host, &committed, loss_scope, is_loss_accepted)
            .await
            .map(|()| Vec::new());
    }
    // Its replicas would replace those of the pool's history. By deleting the stored map, an operator accepts them.
    let is_diverged = |survey: &Survey| {
        !survey.is_registered && survey.origin.map_entry.is_some() && survey.has_diverged_directory(&committed)
    };
    if let Some((host, _)) = surveys.iter().find(|(_, survey)| is_diverged(survey)) {
        return Err(refuse_recovery(format!(
            "a data directory of server {} belongs to another history than map_version={}; stop the servers whose \
             disks are from after a restored backup, and empty those disks",
            host.address, newest_map.version
        )));
    }
    let (mut log, replicas, recorded) = fetch_stored_states(node, &surveys, host).await?;
    let configurations = log.adopt_configurations(recorded);
    let is_log_complete = configurations.is_empty()
        && surveys.iter().all(|(_, survey)| {
            !has_newer_map(survey, last_log_id)
                && survey.origin.catalog_entry <= Some(last_log_id)
                && (survey.known.versions.catalog <= log.catalog_version || survey.has_diverged_directory(&committed))
                && survey.replica_bounds.find_missing_change(log.map_version, log.last_container).is_none()
        });
    // Voters that have started since the survey commit further maps.
    let surveyed_entry = surveys.iter().filter_map(|(_, survey)| survey.origin.map_entry).max();
    let map_entry = committed.origin.map_entry.min(surveyed_entry);
    // The log's group configurations then have too few replicas, so they must be reconstructed.
    let is_restore_incomplete =
        has_outdated_copies(&status.membership, (map_entry, &newest_map), find_status, surveys.iter().map(|it| &it.1))
            && !surveys.iter().any(|(_, survey)| survey.is_registered);
    if is_restore_incomplete && is_log_complete && !is_loss_accepted {
        return Err(refuse_recovery(format!(
            "most voters have copies of disks that are older than the log on {}; repeat the restore on all servers, or \
             give up the later writes with --accept-loss",
            host.address
        )));
    }
    if is_log_complete && !is_restore_incomplete && is_quorum(&status.membership, |id| find_status(id).is_some()) {
        return resume_service(node, &surveys, host, &committed, loss_scope, is_loss_accepted)
            .await
            .map(|()| Vec::new());
    }
    if surveys.len() < VOTER_COUNT {
        return Err(refuse_recovery(format!("{} servers answer, and it needs {VOTER_COUNT}", surveys.len())));
    }

    let newest =
        fetch_newest(node, &surveys, |survey| (survey.origin.catalog_entry, survey.known.versions.catalog)).await?;
    let is_newer =
        newest.origin.catalog_entry > Some(last_log_id) || newest.get_versions().catalog > log.catalog_version;
    log.last_container = log.last_container.max(newest.catalog.get_catalog().last_container);
    // A revocation completes once half of the servers have it. Any number of stopped servers can have old disks.
    let is_running = |server| surveys.iter().any(|(host, survey)| host.server == server && survey.is_registered);
    let has_all_revocations = PollSet::from_map(&newest_map).has_majority(is_running);
    let retained_credentials = (!has_all_revocations).then(|| retained_credentials.to_vec());
    let unregistered_credentials = (retained_credentials.as_ref())
        .map_or_else(Vec::new, |retained| log.list_unretained_credentials(newest.catalog.get_catalog(), retained));
    let reconstruction =
        match describe_loss(&surveys, last_log_id, &log, &Vec::from_iter(replicas.values().flatten().cloned())) {
            None if !(is_restore_incomplete && is_loss_accepted) => None,
            Some(change) if !is_loss_accepted => {
                return Err(refuse_recovery(format!(
                    "the longest surviving log, on {}, is older than {change}; restore a newer voter, or give up the \
                 changes that only the lost voters recorded with --accept-loss",
                    host.address
                )));
            }
            _ => Some(plan_reconstruction(&surveys, newest_map, &log, &replicas)?),
        };
    let votes = iter_voters(&surveys).filter_map(|(.., status)| Some(status.vote?.leader_id.term));
    let entries = surveys.iter().filter_map(|(_, survey)| Some(survey.origin.get_last_entry()?.leader_id.term));
    let term = votes.chain(entries).fold(last_log_id.leader_id.term, u64::max).saturating_add(TERM_STEP);
    let catalog = is_newer.then(|| newest.catalog.into());
    let plan = RecoveryPlan {
        survivor,
        host: host.clone(),
        term,
        catalog,
        reconstruction,
        loss_scope,
        configurations,
        retained_credentials,
    };
    node.call_server(&host.address, PeerRequest::Recover(Box::new(plan)), STEP_TIMEOUT)
        .await
        .map(|()| unregistered_credentials)
}

/// Ends the waits of a service whose quorum has its state: for servers that may know later entries, and for longer index logs.
async fn resume_service(
    node: &Arc<Node>,
    surveys: &Surveys,
    survivor: &VoterHost,
    committed: &Publication,
    loss_scope: LossScope,
    is_loss_accepted: bool,
) -> Result<()> {
    if !is_loss_accepted {
        return Err(refuse_recovery(
            "a majority of its voters have their state, so it needs no recovery; if it or a group waits for servers \
             that will never return, give up their changes with --accept-loss"
                .into(),
        ));
    }
    let swaps = find_missing_swaps(node, surveys, survivor, committed).await?;
    for (host, ..) in Vec::from_iter(iter_voters(surveys)) {
        node.call_server::<()>(&host.address, PeerRequest::ForceStart, STEP_TIMEOUT).await?;
    }
    // This comes first, because the accepted loss lets a group replace the replicas of its recorded configuration.
    if !swaps.is_empty() {
        tracing::warn!(?swaps, "restoring failovers that the voters lack");
        let request = LeaderRequest::Execute(Sender::SERVER, PoolRequest::SwapConfigurations(swaps));
        call_leader::<PoolReply>(node, request).await?;
    }
    call_leader::<()>(node, LeaderRequest::ForgetLogPositions(loss_scope)).await?;
    let addresses = Vec::from_iter(surveys.iter().map(|(host, _)| host.address.clone()));
    stream::iter(addresses).for_each_concurrent(SURVEY_COUNT_MAX, |address| synchronize_server(node, address)).await;
    Ok(())
}

/// Returns the failovers that the log on `survivor` lacks. Old disks can have the newest map, but not the swaps after it.
async fn find_missing_swaps(
    node: &Node,
    surveys: &Surveys,
    survivor: &VoterHost,
    committed: &Publication,
) -> Result<Vec<ConfigurationSwap>> {
    let (log, mut replicas, recorded) = fetch_stored_states(node, surveys, survivor).await?;
    for (host, _) in surveys.iter().filter(|(_, survey)| survey.has_diverged_directory(committed)) {
        replicas.remove(&host.server);
    }
    let is_running = |instance: &ServerInstance| {
        let entry = committed.map.as_ref().and_then(|map| map.get_server(instance.server));
        entry.is_none_or(|entry| entry.incarnation <= instance.incarnation)
            && surveys.iter().any(|(host, survey)| host.server == instance.server && survey.is_registered)
    };
    Ok(log.plan_missing_swaps(recorded, &replicas, is_running))
}

/// Until the server at `address` knows of an accepted loss, it gives new clients a stamp that the others refuse.
async fn synchronize_server(node: &Node, address: String) {
    let reply = node.connector.send_request(&address, &Request::Pool(PoolRequest::StoreCatalog), Payload::new());
    if !matches!(timeout(STEP_TIMEOUT, reply).await, Ok(Ok(_))) {
        tracing::warn!(address, "a server has not confirmed the accepted loss");
    }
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
    Ok(surveys)
}

fn iter_voters(surveys: &Surveys) -> impl Iterator<Item = (&VoterHost, VoterId, &VoterStatus)> {
    surveys.iter().filter_map(|(host, survey)| survey.voter.as_ref().map(|(id, status)| (host, *id, status)))
}

/// Returns the map and the catalog of the server with the highest rank.
async fn fetch_newest<Rank: Ord>(
    node: &Arc<Node>,
    surveys: &Surveys,
    get_rank: fn(&Survey) -> Rank,
) -> Result<Publication> {
    let newest = surveys.iter().max_by_key(|(_, survey)| get_rank(survey));
    let (host, _) = newest.ok_or_else(|| refuse_recovery("no server answers".into()))?;
    let request = PeerRequest::GetUpdate(Versions::default());
    Publication::from_update(node.call_server(&host.address, request, STEP_TIMEOUT).await?)
}

/// Returns the end of the log on `survivor`, and the index replicas and recorded configurations of all servers.
async fn fetch_stored_states(
    node: &Node,
    surveys: &Surveys,
    survivor: &VoterHost,
) -> Result<(LogSummary, ReplicasByServer, Vec<(GroupId, GroupConfiguration)>)> {
    let (mut log, mut replicas, mut recorded) = (None, ReplicasByServer::new(), Vec::new());
    for (host, _) in surveys {
        let request = PeerRequest::DescribeStoredState;
        let state: StoredState = call_peer(&node.create_connector(), &host.address, &request, STEP_TIMEOUT).await?;
        replicas.insert(host.server, state.replicas);
        recorded.extend(state.recorded_configurations);
        log = log.or(state.log.filter(|_| host == survivor));
    }
    let log =
        log.ok_or_else(|| refuse_recovery(format!("the voter on {} was replaced meanwhile", survivor.address)))?;
    Ok((log, replicas, recorded))
}

fn has_newer_map(survey: &Survey, last_log_id: LogId) -> bool {
    survey.origin.map_entry.map_or(survey.committed_index > last_log_id.index, |entry| entry > last_log_id)
}

/// Describes a change that the surviving log lacks, if the other servers cannot supply all such changes.
fn describe_loss(
    surveys: &Surveys,
    last_log_id: LogId,
    log: &LogSummary,
    replicas: &[ReplicaSummary],
) -> Option<String> {
    // The group configurations that follow from a newer map are unknown, so a group could adopt a superseded log.
    if let Some((host, survey)) = surveys.iter().find(|(_, survey)| has_newer_map(survey, last_log_id)) {
        return Some(format!("map_version={} of server {}", survey.known.versions.map, host.address));
    }
    let change = ReplicaBounds::from_replicas(replicas).find_missing_change(log.map_version, log.last_container);
    let change =
        change.or_else(|| log.find_later_configuration().map(|group| format!("the last failover of group {group}")));
    if change.is_some() {
        return change;
    }
    // A stored catalog can lack the last seconds, unlike that of a running server.
    let running = surveys.iter().filter(|(_, survey)| survey.is_registered);
    let known_entry = running.filter_map(|(_, survey)| survey.origin.catalog_entry).fold(last_log_id, LogId::max);
    if let Some((host, survey)) = surveys.iter().find(|(_, survey)| survey.origin.catalog_entry > Some(known_entry)) {
        return Some(format!(
            "the stored catalog_version={} of server {}",
            survey.known.versions.catalog, host.address
        ));
    }
    log.find_unrecorded_failover(replicas).map(|group| format!("the last failover of group {group}"))
}

fn plan_reconstruction(
    surveys: &Surveys,
    map: Arc<PoolMap>,
    log: &LogSummary,
    replicas: &ReplicasByServer,
) -> Result<Reconstruction> {
    let running = surveys.iter().filter(|(_, survey)| survey.is_registered).map(|(host, _)| host.address.as_str());
    let running = Vec::from_iter(running).join(",");
    if !running.is_empty() {
        return Err(refuse_recovery(format!("servers {running} still use the lost state; restart them first")));
    }
    Ok(Reconstruction {
        map,
        configurations: log.choose_configurations(replicas),
        last_container: replicas.values().flatten().map(|replica| replica.last_container).max().unwrap_or_default(),
    })
}

fn refuse_recovery(reason: String) -> Error {
    Error::ConditionFailed(format!("the pool service is unchanged: {reason}"))
}
