//! The life of a voter: bootstrapping or joining the pool service, restarting, leading, and being discarded.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use epochstore_protocol::{Error, Result, ServerId};
use openraft::async_runtime::WatchReceiver;
use openraft::{EntryPayload, Snapshot};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::clean_stop::{self, LogEnd};
use super::log_store::LogStore;
use super::network::{AppendReply, FAILURE_TIMEOUT, Network};
use super::quorum_loss::is_superseded;
use super::recovery::{self, VoterStatus};
use super::tenure::Tenures;
use super::{
    Command, LogId, Operation, PeerHealth, Raft, RecoveryPlan, StateMachine, Vote, VoterHost, VoterId, VoterRequest,
    convert_raft_error, create_config, election,
};
use crate::format::is_formatted;
use crate::leader::Leader;
use crate::leader_call::call_leader;
use crate::message::{LeaderRequest, encode_reply};
use crate::node::Node;
use crate::state::History;
use crate::view::View;

/// A voter that hears from no leader for this long asks whether it has been replaced.
const MEMBERSHIP_CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// The voter that runs on this server, if any.
#[derive(Default)]
pub(crate) struct VoterSlot {
    voter: Mutex<Option<Arc<Voter>>>,
    /// Held while a voter is created or discarded, because all use the same file.
    transition: tokio::sync::Mutex<()>,
}

impl VoterSlot {
    pub fn get_voter(&self) -> Option<Arc<Voter>> {
        self.voter.lock().clone()
    }

    /// Stops the voter for the end of the process, and records that if its log is current.
    pub async fn stop_voter(&self, node: &Node) -> Result<()> {
        let _transition = self.transition.lock().await;
        let voter = self.get_voter().filter(|voter| voter.raft.get().is_some() && voter.has_required_log());
        let Some(voter) = voter else { return Ok(()) };
        voter.is_discarded.send_replace(true);
        voter.stop_raft().await;
        clean_stop::store_record(&node.directory, clean_stop::get_log_end(&voter.store)).await
    }

    /// Writes the state of a running voter again from memory. A restarted voter does that itself before it runs.
    pub async fn rewrite_file(&self) -> Result<()> {
        let _transition = self.transition.lock().await;
        let Some(voter) = self.get_voter().filter(|voter| voter.raft.get().is_some()) else { return Ok(()) };
        voter.store.rewrite_file(None).await.map_err(convert_store_error)
    }
}

pub(crate) struct Voter {
    pub id: VoterId,
    pub(super) store: LogStore,
    start_time: Instant,
    /// Unset until a restarted voter has compared its state with the others.
    pub(super) raft: OnceLock<Raft>,
    /// Until its log reaches this id, the voter neither campaigns nor votes for a shorter log.
    pub(super) required_log: Mutex<Option<LogId>>,
    /// A leader that is known to be gone.
    pub(super) failed_leader: watch::Sender<Option<Vote>>,
    /// The leader whose lease the vote requests of this voter override.
    pub(super) deposed_leader: Arc<Mutex<Option<Vote>>>,
    /// Whether this process has led or has heard from a leader.
    pub(super) has_seen_leader: AtomicBool,
    /// Whether the last round of this server's `LatenessMonitor` had a verdict, which proves that its own link is prompt.
    pub has_lateness_verdict: AtomicBool,
    tenures: Mutex<Tenures>,
    /// Whether `pool recover` lets this process start without the servers that do not answer.
    pub(super) is_start_forced: AtomicBool,
    /// Why the comparison with the other voters has not ended.
    pub wait_cause: Mutex<Option<String>>,
    /// Set when the comparison replays the log.
    pub absent_servers: Mutex<Vec<ServerId>>,
    /// The end of the log at the last clean stop.
    stopped_log_end: Option<LogEnd>,
    view: Arc<View>,
    has_recent_append: AtomicBool,
    leader: Mutex<Option<Arc<Leader>>>,
    is_discarded: watch::Sender<bool>,
}

impl Voter {
    /// Starts the voter whose state is in the directory, if there is one.
    pub fn restore(node: &Arc<Node>) -> Result<()> {
        let store = LogStore::load(&node.directory)?;
        // A voter that has never received a membership has never counted, so the leader adds it again. A voter
        // with another address is a misplaced file, whose original may still be voting.
        let is_own_voter = |store: &LogStore| {
            let membership = store.get_membership();
            let host = membership.get_node(&store.get_id());
            membership.log_id().is_some() && host.is_none_or(|host| host.address == node.get_address())
        };
        if let Some(store) = store.filter(is_own_voter) {
            node.spawn_critical_task(store.follow_directory(node.directory.clone()));
            Self::start(node, store, StartKind::Restart);
        }
        Ok(())
    }

    /// Answers `Bootstrap`.
    pub async fn bootstrap_service(node: &Arc<Node>, server: ServerId) -> Result<()> {
        let _transition = node.voter.transition.lock().await;
        if !is_formatted(node) {
            Self::start(node, Self::create_store(node).await?, StartKind::FirstVoter(server));
        }
        Ok(())
    }

    /// Answers `Join`. The comparison keeps a deposed leader or a delayed request from erasing a current voter.
    /// A member that the leader took for lost may have returned since, and then counts in its quorum.
    pub async fn join_service(node: &Arc<Node>, leader_log: Option<LogId>, member_ids: &[VoterId]) -> Result<VoterId> {
        let _transition = node.voter.transition.lock().await;
        if let Some(voter) = node.voter.get_voter() {
            if voter.store.get_last_log_id() > leader_log {
                return Err(Error::ConditionFailed(format!("voter {} is ahead of the leader's log", voter.id)));
            }
            let has_failed_to_start = voter.raft.get().is_none() && voter.start_time.elapsed() > FAILURE_TIMEOUT;
            if member_ids.contains(&voter.id) && !has_failed_to_start {
                return Err(Error::ConditionFailed(format!("voter {} is still a member, and has its state", voter.id)));
            }
            voter.discard_state(node).await?;
        }
        Ok(Self::start(node, Self::create_store(node).await?, StartKind::Learner))
    }

    /// Answers `Recover`. The id changes, so that voters of the old group cannot address this one.
    pub async fn recover_service(node: &Arc<Node>, plan: RecoveryPlan) -> Result<()> {
        let RecoveryPlan {
            survivor,
            host,
            term,
            catalog,
            reconstruction,
            loss_scope,
            configurations,
            retained_credentials,
        } = plan;
        let _transition = node.voter.transition.lock().await;
        let voter = node.voter.get_voter().filter(|voter| voter.id == survivor);
        let voter = voter.ok_or_else(|| Error::ConditionFailed(format!("voter {survivor} was replaced meanwhile")))?;
        let id: VoterId = rand::random();
        let membership = openraft::Membership::new(vec![[id].into()], BTreeMap::from([(id, host)]));
        let operation = match reconstruction {
            Some(reconstruction) => Operation::AcceptLoss(Some(Box::new((catalog, reconstruction))), loss_scope),
            None => Operation::RecoverState(catalog, None),
        };
        let operations = [operation, Operation::AdoptConfigurations(configurations)].into_iter();
        let operations = operations.chain(retained_credentials.map(Operation::RetainCredentials));
        let mut payloads = Vec::from_iter(
            operations.map(|operation| EntryPayload::Normal(Command { time: Duration::ZERO, operation })),
        );
        payloads.push(EntryPayload::Membership(membership.map_err(convert_store_error)?));
        tracing::warn!(term, last_log_id = ?voter.store.get_last_log_id(), "recovering the pool service from this voter");
        voter.is_discarded.send_replace(true);
        voter.stop_raft().await;
        voter.store.reassign_log(Vote::new(term, id), payloads).await.map_err(convert_store_error)?;
        Self::start(node, voter.store.clone(), StartKind::Survivor);
        Ok(())
    }

    async fn create_store(node: &Node) -> Result<LogStore> {
        let store = LogStore::create(&node.directory, rand::random())?;
        node.spawn_critical_task(store.follow_directory(node.directory.clone()));
        store.rewrite_file(None).await.map_err(convert_store_error)?;
        Ok(store)
    }

    fn start(node: &Arc<Node>, store: LogStore, kind: StartKind) -> VoterId {
        let id = store.get_id();
        tracing::info!(voter = id, "starting a voter");
        let voter = Arc::new(Self {
            id,
            store,
            start_time: Instant::now(),
            raft: OnceLock::new(),
            required_log: Mutex::default(),
            failed_leader: watch::Sender::default(),
            deposed_leader: Arc::default(),
            has_seen_leader: AtomicBool::new(matches!(kind, StartKind::Learner)),
            has_lateness_verdict: AtomicBool::new(false),
            tenures: Mutex::default(),
            is_start_forced: AtomicBool::new(matches!(kind, StartKind::Survivor)),
            wait_cause: Mutex::default(),
            absent_servers: Mutex::default(),
            stopped_log_end: clean_stop::load_record(&node.directory),
            view: node.view.clone(),
            has_recent_append: AtomicBool::new(false),
            leader: Mutex::default(),
            is_discarded: watch::Sender::default(),
        });
        *node.voter.voter.lock() = Some(voter.clone());
        let task_node = node.clone();
        node.spawn_critical_task(async move {
            let node = task_node;
            let mut is_discarded = voter.is_discarded.subscribe();
            tokio::select! {
                biased;
                _ = is_discarded.wait_for(|&is_discarded| is_discarded) => return Ok(()),
                result = voter.run_raft(&node, kind) => return result,
                () = voter.wait_for_replacement(&node) => {}
            }
            let _transition = node.voter.transition.lock().await;
            voter.discard_state(&node).await
        });
        id
    }

    /// The caller holds the slot's `transition`.
    async fn discard_state(&self, node: &Node) -> Result<()> {
        if self.is_discarded.send_replace(true) {
            return Ok(());
        }
        tracing::info!(voter = self.id, "discarding the state of a replaced voter");
        *node.voter.voter.lock() = None;
        self.stop_raft().await;
        self.store.remove_file().await.map_err(convert_store_error)
    }

    async fn stop_raft(&self) {
        if let Some(raft) = self.raft.get() {
            // An error means that it has stopped already.
            let _ = raft.shutdown().await;
        }
    }

    async fn wait_for_replacement(&self, node: &Arc<Node>) {
        loop {
            sleep(MEMBERSHIP_CHECK_INTERVAL).await;
            let is_active = self.has_recent_append.swap(false, Ordering::Relaxed) || self.get_leader().is_some();
            if (!is_active || is_superseded(node, self))
                && call_leader(node, LeaderRequest::IsMember(self.id)).await == Ok(false)
            {
                return;
            }
        }
    }

    async fn run_raft(&self, node: &Arc<Node>, kind: StartKind) -> Result<()> {
        let mut is_cold_start = false;
        if let StartKind::Restart | StartKind::Survivor = kind {
            let comparison = recovery::compare_voters(node, self).await?;
            is_cold_start = comparison.is_cold_start;
            *self.required_log.lock() = comparison.last_log_id;
            self.store.rewrite_file(comparison.vote).await.map_err(convert_store_error)?;
        }
        let machine = StateMachine::new(node.options.credential.claims.pool, self.store.clone(), node.view.clone())?;
        let health = Arc::new(PeerHealth::default());
        let network = Network {
            connector: node.connector.clone(),
            health: health.clone(),
            deposed_leader: self.deposed_leader.clone(),
        };
        let raft = Raft::new(self.id, Arc::new(create_config()), network, self.store.clone(), machine.clone()).await;
        let raft = raft.map_err(convert_store_error)?;
        let raft = self.raft.get_or_init(|| raft);
        if let StartKind::FirstVoter(server) = kind {
            let members = BTreeMap::from([(self.id, VoterHost { server, address: node.get_address().into() })]);
            raft.initialize(members).await.map_err(convert_store_error)?;
        }
        let run_elections = async {
            recovery::wait_for_required_log(node, self).await;
            raft.runtime_config().elect(true);
            election::run_elections(node, self, raft).await
        };
        tokio::select! {
            result = self.run_leaderships(node, raft, &machine, &health, is_cold_start) => result,
            result = run_elections => result,
        }
    }

    /// Runs a `Leader` for each term that this voter leads. Returns when Raft stops with an error.
    async fn run_leaderships(
        &self,
        node: &Arc<Node>,
        raft: &Raft,
        machine: &StateMachine,
        health: &Arc<PeerHealth>,
        is_cold_start: bool,
    ) -> Result<()> {
        let mut metrics = raft.server_metrics();
        let mut wait_for_change = async |current: Option<Vote>| loop {
            let leading_vote = {
                let metrics = metrics.borrow_watched();
                metrics.state.is_leader().then_some(metrics.vote)
            };
            if leading_vote != current {
                return Some(leading_vote);
            }
            metrics.changed().await.ok()?;
        };
        let mut change = Some(None::<Vote>);
        while let Some(leading_vote) = change {
            let lead = async {
                if let Some(vote) = leading_vote {
                    tracing::info!(term = vote.leader_id.term, "leading the pool service");
                    self.has_seen_leader.store(true, Ordering::Relaxed);
                    self.tenures.lock().record_leader(Instant::now(), vote);
                    let leadership = (vote.leader_id.term, self.id);
                    let clock = node.timekeeper.clock.clone();
                    // A registration follows the first branch after a cold start.
                    let branch = History::draw_branch_id(is_cold_start && node.view.get_instance().is_none());
                    let (leader, changes) =
                        Leader::new(leadership, branch, raft.clone(), machine.clone(), health.clone(), clock);
                    *self.leader.lock() = Some(leader.clone());
                    leader.run_background_tasks(node, changes).await;
                }
                std::future::pending().await
            };
            change = tokio::select! {
                biased;
                change = wait_for_change(leading_vote) => change,
                change = lead => change,
            };
            *self.leader.lock() = None;
        }
        let state = raft.metrics().borrow_watched().running_state.clone();
        Err(convert_store_error(state.err().map_or("Raft has stopped".to_owned(), |error| error.to_string())))
    }

    /// Answers `ForceStart`.
    pub fn force_start(&self) {
        self.is_start_forced.store(true, Ordering::Relaxed);
    }

    pub fn get_leader(&self) -> Option<Arc<Leader>> {
        self.leader.lock().clone()
    }

    /// Starts an election at once if this voter follows the leader `leadership`, which the detector found dead.
    pub fn suspect_leader(&self, leadership: (u64, VoterId)) {
        self.note_failed_leader(Vote::new_committed(leadership.0, leadership.1));
    }

    /// Returns whether the leadership has changed so often that a leader which still runs must keep it for now.
    pub fn is_leader_protected(&self) -> bool {
        self.tenures.lock().is_leader_protected(Instant::now())
    }

    fn note_failed_leader(&self, leader: Vote) {
        if self.awaits_successor(leader) {
            self.failed_leader.send_replace(Some(leader));
        }
    }

    pub(super) fn awaits_successor(&self, failed_leader: Vote) -> bool {
        let has_seen_leader = self.has_seen_leader.load(Ordering::Relaxed);
        election::is_successor_awaited(failed_leader, self.store.get_vote(), has_seen_leader)
    }

    pub(super) fn has_required_log(&self) -> bool {
        self.store.get_last_log_id() >= *self.required_log.lock()
    }

    pub(super) fn get_status(&self) -> VoterStatus {
        let known_versions = self.view.get_state().publication.get_branched_versions();
        VoterStatus {
            vote: self.store.get_vote(),
            last_log_id: self.store.get_last_log_id(),
            membership: self.store.get_membership(),
            known_versions,
            is_running: self.raft.get().is_some(),
            has_required_log: self.has_required_log(),
            has_seen_leader: self.has_seen_leader.load(Ordering::Relaxed),
            is_prompt: self.has_lateness_verdict.load(Ordering::Relaxed),
            is_registered: self.view.get_instance().is_some(),
            has_stopped_cleanly: self.stopped_log_end == Some(clean_stop::get_log_end(&self.store)),
            absent_servers: match self.has_seen_leader.load(Ordering::Relaxed) {
                true => Vec::new(),
                false => self.absent_servers.lock().clone(),
            },
        }
    }

    pub async fn handle_request(&self, request: VoterRequest) -> Result<Bytes> {
        let recovering_error = || Error::Unavailable(format!("voter {} is recovering", self.id));
        let get_raft = || self.raft.get().ok_or_else(recovering_error);
        Ok(match request {
            VoterRequest::GetStatus { failed_leader } => {
                failed_leader.into_iter().for_each(|leader| self.note_failed_leader(leader));
                encode_reply(&self.get_status())
            }
            VoterRequest::Append(request) => {
                let raft = get_raft()?;
                self.has_seen_leader.store(true, Ordering::Relaxed);
                self.has_recent_append.store(true, Ordering::Relaxed);
                self.tenures.lock().record_leader(Instant::now(), request.vote);
                // After a campaign, this voter refuses the failed leader, which must then be replaced.
                if Some(request.vote) >= self.store.get_vote() {
                    self.failed_leader.send_if_modified(|leader| leader.take().is_some());
                }
                encode_reply(&AppendReply::from(raft.append_entries(request).await.map_err(convert_raft_error)?))
            }
            VoterRequest::Vote { request, is_pre_vote } => {
                if request.last_log_id < *self.required_log.lock() {
                    return Err(recovering_error());
                }
                let raft = get_raft()?;
                let response = if is_pre_vote { raft.pre_vote(request).await } else { raft.vote(request).await };
                encode_reply(&response.map_err(convert_raft_error)?)
            }
            VoterRequest::InstallSnapshot { vote, meta, state } => {
                let response = get_raft()?.install_full_snapshot(vote, Snapshot { meta, snapshot: state }).await;
                encode_reply(&response.map_err(convert_raft_error)?)
            }
            VoterRequest::TransferLeader(request) => {
                encode_reply(&get_raft()?.handle_transfer_leader(request).await.map_err(convert_raft_error)?)
            }
        })
    }
}

#[derive(Clone, Copy)]
enum StartKind {
    FirstVoter(ServerId),
    Learner,
    Restart,
    /// The only voter after `pool recover`.
    Survivor,
}

fn convert_store_error(error: impl std::fmt::Display) -> Error {
    Error::Io(format!("pool service voter: {error}"))
}
