//! The work of the pool service's leader during one term. Nothing here is replicated: a new leader starts afresh.

mod abandoned_pins;
mod administration;
mod exclusion;
mod extension;
mod horizons;
mod lifetimes;
mod lost_failovers;
mod maintenance_window;
mod membership;
mod poll_sets;
mod redundancy;
mod replication;
mod speed;
mod table;
mod unused;
mod update_order;
mod voters;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use epochstore_membership::SuspectTable;
use epochstore_membership::speed::SpeedPolicy;
use epochstore_protocol::timeouts::LEADER_TIMEOUT;
use epochstore_protocol::{
    CatalogUsage, PoolMap, PoolReply, PoolRequest, Result, ServerId, ServiceStatus, SharedClock, Ticket, UpdateAttempt,
    VOTER_COUNT,
};
use openraft::ReadPolicy;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::linearizable_read::LinearizerOption;
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc};
use tokio::time::{Instant, sleep};

pub(crate) use horizons::HorizonLimits;

use self::lifetimes::{ClockBase, EXPIRY_INTERVAL_MIN};
use crate::coalescer::Coalescer;
use crate::message::{LeaderRequest, encode_reply};
use crate::node::Node;
use crate::raft::{LoggedAttempt, Membership, Operation, PeerHealth, Raft, StateMachine, VoterId, convert_raft_error};
use crate::state::{BranchId, UNKNOWN_BRANCH, make_unformatted_error};
use crate::timekeeping::start_clock;
use crate::view::LeaderHint;
use crate::{PoolState, Sender};

/// Upper bound of the membership changes that wait for a map version. Further senders wait.
const QUEUED_CHANGE_COUNT_MAX: usize = 4096;

pub(crate) struct Leader {
    /// The term and this voter.
    leadership: (u64, VoterId),
    branch: BranchId,
    raft: Raft,
    machine: StateMachine,
    health: Arc<PeerHealth>,
    clock: SharedClock,
    clock_base: tokio::sync::Mutex<Option<ClockBase>>,
    confirmation: Coalescer,
    changes: mpsc::Sender<membership::QueuedChange>,
    suspects: Mutex<SuspectTable>,
    /// Held from the checks of an administrator's change of the map until its commit.
    exclusion_lock: tokio::sync::Mutex<()>,
    /// Held while voters are being marked as lagging.
    lagging_lock: tokio::sync::Mutex<()>,
    speed_policy: Mutex<SpeedPolicy>,
    /// Signalled after `speed_policy` has recorded a request.
    speed_requested: Notify,
    horizons: horizons::HorizonQueue,
    /// Signalled after a request that can create a pin with an earlier expiry time.
    pin_created: Notify,
    pin_renewals: Mutex<abandoned_pins::PinRenewals>,
    ticket_count: AtomicU64,
    update_order: Mutex<update_order::UpdateOrder>,
    client_count: AtomicU64,
    /// The last map version whose placement table has needed no change.
    balanced_version: AtomicU64,
}

impl Leader {
    /// Returns the leader, and the queue to pass to `run_background_tasks`.
    pub fn new(
        leadership: (u64, VoterId),
        branch: BranchId,
        raft: Raft,
        machine: StateMachine,
        health: Arc<PeerHealth>,
        clock: SharedClock,
    ) -> (Arc<Self>, mpsc::Receiver<membership::QueuedChange>) {
        assert_ne!(branch, UNKNOWN_BRANCH);
        let (changes, receiver) = mpsc::channel(QUEUED_CHANGE_COUNT_MAX);
        let leader = Self {
            leadership,
            branch,
            raft,
            machine,
            health,
            clock,
            clock_base: tokio::sync::Mutex::default(),
            confirmation: Coalescer::default(),
            changes,
            suspects: Mutex::default(),
            exclusion_lock: tokio::sync::Mutex::default(),
            lagging_lock: tokio::sync::Mutex::default(),
            speed_policy: Mutex::default(),
            speed_requested: Notify::new(),
            horizons: horizons::HorizonQueue::default(),
            pin_created: Notify::new(),
            pin_renewals: Mutex::new(abandoned_pins::PinRenewals::new(Instant::now())),
            ticket_count: AtomicU64::new(0),
            update_order: Mutex::default(),
            client_count: AtomicU64::new(0),
            balanced_version: AtomicU64::new(0),
        };
        (Arc::new(leader), receiver)
    }

    /// Runs until it is dropped at the end of the term.
    pub async fn run_background_tasks(&self, node: &Arc<Node>, changes: mpsc::Receiver<membership::QueuedChange>) {
        self.publish_hint(node);
        // Until its first entry is applied, a new leader's state can be far behind its log.
        while self.confirm_leadership().await.is_err() {
            sleep(EXPIRY_INTERVAL_MIN).await;
        }
        // Only now does it surely have a map, and so the lineage.
        self.publish_hint(node);
        let run_expiry = async {
            start_clock(node).await;
            tokio::join!(self.expire_pins(), self.end_maintenance_windows(node));
        };
        tokio::join!(
            self.commit_changes(node, changes),
            self.announce_to_absent_servers(node),
            self.maintain_voters(node),
            self.unmark_voters(node),
            self.track_unused_servers(node),
            self.maintain_poll_sets(node),
            self.maintain_table(node),
            self.maintain_speeds(node),
            run_expiry
        );
    }

    pub async fn handle_request(self: &Arc<Self>, node: &Arc<Node>, request: LeaderRequest) -> Result<Bytes> {
        Ok(match request {
            LeaderRequest::Execute(sender, request) => {
                encode_reply(&self.execute_request(node, sender, request, None).await?)
            }
            LeaderRequest::ExecuteAttempt(sender, request, attempt) => {
                encode_reply(&self.execute_request(node, sender, request, Some(attempt)).await?)
            }
            LeaderRequest::Synchronize => encode_reply(&self.read_latest_map().await.map(drop)?),
            LeaderRequest::AdvanceHorizons(limits) => encode_reply(&self.advance_horizons(limits).await?),
            LeaderRequest::Register(registration) => encode_reply(&self.register_server(registration).await?),
            LeaderRequest::Readmit(instance) => encode_reply(&self.readmit_server(node, instance).await?),
            LeaderRequest::ForgetLogPositions(loss_scope) => {
                encode_reply(&self.commit_operation(Operation::AcceptLoss(None, loss_scope)).await.map(drop)?)
            }
            LeaderRequest::IsMember(id) => {
                self.confirm_leadership().await?;
                encode_reply(&self.list_member_ids().contains(&id))
            }
        })
    }

    async fn execute_request(
        &self,
        node: &Arc<Node>,
        sender: Sender,
        request: PoolRequest,
        attempt: Option<UpdateAttempt>,
    ) -> Result<PoolReply> {
        let order = self.order_update(&request, attempt)?;
        let (attempt, order) = (attempt.map(LoggedAttempt::from), order.as_ref());
        match request {
            PoolRequest::Extend(_)
            | PoolRequest::Drain(_)
            | PoolRequest::Exclude(_)
            | PoolRequest::Reintegrate(_)
            | PoolRequest::BeginMaintenance(..)
            | PoolRequest::EndMaintenance(_)
            | PoolRequest::SetWeight(..) => {
                let reply = self.change_servers(node, sender, request, attempt, order).await?;
                // The administrator may stop servers next.
                self.remove_expired_poll_sets(node).await;
                Ok(reply)
            }
            PoolRequest::GetServiceStatus => {
                let map = self.read_latest_map().await?;
                let (map_version, membership) = (map.version, self.get_membership());
                // `status` takes a listed voter for intact if its server answers.
                let is_unconfirmed = |id| {
                    let entry = membership.get_node(&id).and_then(|host| map.get_server(host.server));
                    self.health.is_disconnected(id) && entry.is_some_and(|entry| entry.is_reachable())
                };
                let leader = membership.get_node(&self.leadership.1).map(|host| host.server);
                let leader = leader.ok_or_else(|| convert_raft_error("the leader is being replaced"))?;
                let voters = list_voter_servers(&membership, |id| self.is_established_voter(id) && !is_unconfirmed(id));
                let catalog_usage = self.list_catalog_usage();
                let quotas = self.machine.read_state(|state| state.get_catalog().quotas.clone());
                let flapping_servers = self.suspects.lock().list_flapping_servers(node.detector.delays.get_time());
                Ok(PoolReply::Service(ServiceStatus {
                    leader,
                    voters,
                    map_version,
                    catalog_usage,
                    quotas,
                    flapping_servers,
                    is_rebalancing: self.balanced_version.load(Ordering::Relaxed) < map_version.0,
                }))
            }
            PoolRequest::DrawClientIndexes(count) => {
                Ok(PoolReply::ClientIndex(self.client_count.fetch_add(count.into(), Ordering::Relaxed) as u32))
            }
            PoolRequest::DrawTicket => {
                // No successor had issued a ticket when the request arrived, or a quorum would not confirm this leader.
                self.confirm_leadership().await?;
                let sequence = self.ticket_count.fetch_add(1, Ordering::Relaxed);
                Ok(PoolReply::Ticket(Ticket { leadership: self.leadership, sequence }))
            }
            PoolRequest::GetConfigurations(groups) => {
                self.read_latest_map().await?;
                self.machine.read_state(|state| state.get_configurations(groups))
            }
            PoolRequest::GetLogPositions(groups) => {
                self.read_latest_map().await?;
                Ok(self.machine.read_state(|state| state.get_log_positions(&groups)))
            }
            PoolRequest::ListCredentials => {
                self.read_latest_map().await?;
                self.machine.read_state(|state| {
                    sender.caller.verify_not_revoked(state.get_catalog()).map(|()| state.list_credentials())
                })
            }
            PoolRequest::Format { .. } => {
                let reply = self.commit_request(sender, request, None, None, None).await?;
                self.wait_for_all_voters().await.map(|()| reply)
            }
            request => {
                let creates_pin = matches!(
                    request,
                    PoolRequest::BeginSnapshot { .. }
                        | PoolRequest::RecordSnapshot { lifetime: Some(_), .. }
                        | PoolRequest::RecordRunMarker { lifetime: Some(_), .. }
                        | PoolRequest::HoldLease { .. }
                        | PoolRequest::HoldCheckpointLease { .. }
                );
                if let PoolRequest::BeginSnapshot { token, container } = request {
                    self.pin_renewals.lock().record_renewal(Instant::now(), container, token);
                }
                let is_revocation = matches!(request, PoolRequest::RevokeCredential(_));
                let result = self.commit_request(sender, request, attempt, order, None).await;
                if creates_pin {
                    self.pin_created.notify_one();
                }
                if is_revocation { result.and_then(|_| self.describe_poll_sets()) } else { result }
            }
        }
    }

    /// Returns once a quorum has confirmed this leader after the call, and the state includes all earlier commits.
    async fn confirm_leadership(&self) -> Result<()> {
        let raft = self.raft.clone();
        let run_round = |()| async move {
            // The round can follow an unanswered heartbeat, so it takes up to two round trips.
            let option = LinearizerOption::from(ReadPolicy::ReadIndex).with_wait_timeout(LEADER_TIMEOUT);
            raft.ensure_linearizable(option).await.map(drop).map_err(convert_raft_error)
        };
        self.confirmation.join_round(|()| (), run_round).await
    }

    pub fn list_catalog_usage(&self) -> Vec<CatalogUsage> {
        self.machine.read_state(PoolState::list_catalog_usage)
    }

    async fn read_latest_map(&self) -> Result<Arc<PoolMap>> {
        self.confirm_leadership().await?;
        self.get_map()
    }

    fn get_map(&self) -> Result<Arc<PoolMap>> {
        self.machine.read_state(|state| state.get_map().cloned()).ok_or_else(make_unformatted_error)
    }

    /// Returns the latest membership, committed or not.
    fn get_membership(&self) -> Arc<Membership> {
        self.raft.server_metrics().borrow_watched().membership_config.clone()
    }

    /// Returns the voters and learners of the latest and of the committed membership, with repetitions.
    fn list_member_ids(&self) -> Vec<VoterId> {
        let metrics = self.raft.server_metrics().borrow_watched().clone();
        let memberships = [metrics.membership_config, metrics.committed_membership_config];
        memberships.iter().flat_map(|membership| membership.nodes()).map(|(&id, _)| id).collect()
    }

    /// Returns whether a voter counts in every quorum that can be needed now, and has answered from its own log.
    fn is_established_voter(&self, id: VoterId) -> bool {
        let metrics = self.raft.metrics().borrow_watched().clone();
        let memberships = [&metrics.membership_config, &metrics.committed_membership_config];
        let mut configurations = memberships.into_iter().flat_map(|membership| membership.get_joint_config());
        let matched = metrics.replication.as_ref().and_then(|matched| *matched.get(&id)?);
        configurations.all(|voters| voters.contains(&id)) && matched.is_some() && !self.health.is_lost(id)
    }

    /// A new pool holds no data until its service tolerates two failures.
    async fn wait_for_all_voters(&self) -> Result<()> {
        let mut metrics = self.raft.server_metrics();
        let is_complete = |membership: &Membership| {
            membership.get_joint_config().first().is_some_and(|voters| voters.len() >= VOTER_COUNT)
        };
        while !is_complete(&metrics.borrow_watched().committed_membership_config) {
            metrics.changed().await.map_err(convert_raft_error)?;
        }
        Ok(())
    }

    fn publish_hint(&self, node: &Node) {
        let membership = self.get_membership();
        // The id of the first leader becomes the lineage.
        let lineage =
            node.view.get_map().map_or(self.leadership.1, |_| node.view.get_state().publication.stamp.lineage);
        node.view.offer_leader(LeaderHint {
            lineage,
            leadership: self.leadership,
            membership_index: membership.log_id().map_or(0, |log_id| log_id.index),
            address: node.get_address().into(),
            voters: list_voter_servers(&membership, |_| true),
        });
    }
}

fn list_voter_servers(membership: &Membership, is_listed: impl Fn(VoterId) -> bool) -> Vec<ServerId> {
    let ids = membership.voter_ids().filter(|&id| is_listed(id));
    let mut servers: Vec<_> = ids.filter_map(|id| Some(membership.get_node(&id)?.server)).collect();
    servers.sort();
    servers
}
