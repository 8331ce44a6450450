//! A serving leader.
//!
//! Every operation has the same form: append an entry with a [`Waiter`], and continue the waiter once the entry is
//! committed and applied. All that a leader says therefore follows from committed state. What it keeps beyond that
//! state is only progress and timers, which a successor rebuilds or clients repeat.

mod admission;
mod backfill;
mod commits;
mod coordinator;
mod expiry;
mod log;
mod participant;
mod priority;
mod quota;
mod reads;
mod restart_gaps;
mod retention;
mod shares;
mod time_limits;

use std::collections::BTreeSet;
use std::time::Duration;

use epochstore_protocol::{
    CommitId, ContainerId, Epoch, Error, GroupConfiguration, GroupId, GroupReply, GroupRequest, Result, ServerId,
    ServerInstance, StripeScope,
};

use self::admission::Allowances;
use self::backfill::Backfill;
use self::coordinator::{Coordinator, Inquiry};
use self::expiry::ExpirySchedule;
use self::log::ReplicatedLog;
use self::participant::Participant;
use self::priority::DeferredEntry;
use self::quota::QuotaAccounts;
use self::reads::Read;
use self::restart_gaps::GapInquiries;
use self::retention::RetentionSchedule;
use crate::activation::format_servers;
use crate::context::Context;
use crate::entry::{Entry, LogPosition};
use crate::message::{BackupProgress, PeerMessage, TransactionEnvelope, TransactionMessage};
use crate::replica::Replica;
use crate::state::{FreedStripes, Outcome, build_deleted_error, check_container_not_lost};
use crate::timer::{find_earliest, take_if_due};
use crate::{Action, LeaderView, MaintenanceCommand};

/// Interval at which unfinished cross-group commits, intents and blocked reads are checked for timeouts.
const TRANSACTION_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// An unanswered two-phase commit message is repeated after this long, and at once under a new map.
const TRANSACTION_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// Messages are most likely to be lost while connections are being replaced, so for one ordinary interval after a new
/// map or a failover they are repeated after this long.
const FAILOVER_RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// A request that waits this long for other groups is returned to its client, which retries it.
const TRANSACTION_WAIT_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) struct Leader {
    group: GroupId,
    replica: Replica,
    log: ReplicatedLog,
    /// The members at the end of the log, which may not be applied yet.
    members: Vec<ServerInstance>,
    /// Count of `Members` entries that are not applied yet. They can end with the members that are applied now.
    pending_member_change_count: usize,
    allowances: Allowances,
    /// The allowances of containers that have used their share of the index memory.
    share_allowances: Allowances,
    quota_accounts: QuotaAccounts,
    coordinator: Coordinator,
    participant: Participant,
    gap_inquiries: GapInquiries,
    deferred_entries: Vec<DeferredEntry>,
    transaction_deadline: Option<Duration>,
    /// When this leader began to serve, or last received a map.
    last_change_time: Duration,
    expiry: ExpirySchedule,
    retention: RetentionSchedule,
    /// Present until all witnesses have the index durably.
    backfill: Option<Backfill>,
}

/// What continues once an entry is applied, or leadership is confirmed.
enum Waiter {
    /// A client's commit. `participants` may have intents for it.
    Commit {
        token: u64,
        id: CommitId,
        participants: Vec<GroupId>,
    },
    /// A coordinator's `Prepare`.
    Vote {
        coordinator: GroupId,
        attempt: u64,
        id: CommitId,
    },
    /// A coordinator's `Resolve`. `coordinator` is present if it expects `Resolved`.
    Resolution {
        id: CommitId,
        coordinator: Option<GroupId>,
    },
    /// A participant's `Inquire`, for which an `Abort` or a `Close` was logged, or a confirmation requested.
    Inquiry {
        inquiry: Inquiry,
        is_abort: bool,
    },
    /// A read whose epoch the entry closes.
    Read(Box<Read>),
    /// A read at the last epoch.
    LatestRead(Box<Read>),
    /// `Close` or `GetLastEpoch`.
    LastEpoch {
        token: u64,
        minimum: Epoch,
    },
    /// An answer that holds only if this host led the group when it computed it.
    Reply {
        token: u64,
        reply: Box<GroupReply>,
    },
    Maintenance {
        token: u64,
    },
    Members,
    RetentionStep(ContainerId),
    DroppedContainers,
    Expiry,
    Backfill,
    Nothing,
}

impl Leader {
    /// Starts to serve. `replica` is installed on all replicas of its recorded configuration but `witnesses`.
    pub fn new(
        mut replica: Replica,
        witnesses: Vec<ServerInstance>,
        restart_epoch: Option<Epoch>,
        context: &mut Context,
    ) -> Self {
        assert!(!replica.is_witness() && replica.durable_position.is_some(), "a leader has its whole state durably");
        replica.forget_predecessor();
        replica
            .apply_records(replica.get_end(), &context.options)
            .expect("unapplied records were encoded or decoded here");
        let mut leader = Self {
            backfill: Backfill::plan_transfer(witnesses, &replica, context),
            group: replica.state.group,
            log: ReplicatedLog::new(&replica),
            members: replica.state.members.clone(),
            replica,
            pending_member_change_count: 0,
            allowances: Allowances::default(),
            share_allowances: Allowances::default(),
            quota_accounts: QuotaAccounts::new(),
            coordinator: Coordinator::default(),
            participant: Participant::default(),
            gap_inquiries: GapInquiries::default(),
            deferred_entries: Vec::new(),
            transaction_deadline: None,
            last_change_time: context.now.monotonic,
            expiry: ExpirySchedule::default(),
            retention: RetentionSchedule::default(),
        };
        if leader.replica.is_restart_unlogged() {
            let epoch =
                restart_epoch.expect("restarted replicas are adopted after their reported position has arrived");
            leader.append_entry(Entry::Restart(epoch), Waiter::Nothing, context);
        }
        leader.log_members(context);
        leader.resume_decisions(context);
        leader.resume_intents(context);
        leader.resume_expiry(context);
        leader.raise_limit_to_last_epoch(context);
        leader.schedule_full_retention_check(context.now.monotonic);
        context.catalog.quotas.keys().for_each(|&container| leader.schedule_usage_check(container, context));
        leader
    }

    pub fn get_configuration(&self) -> &GroupConfiguration {
        &self.replica.configuration
    }

    /// Returns the message that tells other hosts which logs they can remove.
    pub fn create_recorded_message(&self) -> PeerMessage {
        let (configuration, first_retained) = (self.get_configuration().clone(), self.replica.get_first_retained_id());
        PeerMessage::Recorded { configuration, first_retained }
    }

    /// Sends that message to the replicas of this configuration and of its origins, and to `other_servers`.
    pub fn announce_configuration(&self, other_servers: impl IntoIterator<Item = ServerId>, context: &mut Context) {
        let mut servers = BTreeSet::from_iter(other_servers);
        servers.extend(self.get_configuration().replicas.iter().map(|replica| replica.server));
        servers.extend(self.replica.get_origins().iter().flat_map(|origin| &origin.servers));
        for server in servers {
            if server != context.options.instance.server && context.get_reachable_instance(server).is_some() {
                context.send_message(server, self.group, &self.create_recorded_message());
            }
        }
    }

    /// Returns whether the state has the gap of the last restart, without which no request may be answered.
    pub fn is_ready(&self) -> bool {
        !self.replica.is_restart_unlogged()
    }

    pub fn get_committed_position(&self) -> LogPosition {
        self.replica.state.position
    }

    pub fn get_view(&self) -> LeaderView<'_> {
        let state = &self.replica.state;
        LeaderView {
            index: &state.index,
            active_containers: &self.retention.active_containers,
            members: &state.members,
            are_members_current: self.pending_member_change_count == 0,
            has_witness: self.backfill.is_some(),
            witness_count: self.backfill.as_ref().map_or(0, Backfill::count_witnesses),
            expiry_fence: state.outcomes.get_fence(),
            last_epoch: state.last_epoch,
            last_lost_container: state.last_lost_container,
        }
    }

    pub fn handle_request(&mut self, token: u64, request: GroupRequest, context: &mut Context) {
        // Other groups may be unable to tell a lost epoch from a discarded one.
        if let GroupRequest::Read { container, .. } = request
            && self.replica.state.last_lost_container.is_some()
            && let Err(error) = self.check_container(container, context)
        {
            return context.send_reply(token, Err(error));
        }
        let Some(request) = self.admit_past_gaps(token, request, context) else { return };
        let admission = self.log.check_capacity().and_then(|()| match request {
            GroupRequest::Commit(commit) => self.handle_commit(token, commit, context),
            GroupRequest::Abort { container, id } => self.handle_abort(token, container, id, context),
            GroupRequest::Read { container, epoch, query } => self.handle_read(token, container, epoch, query, context),
            GroupRequest::GetLastEpoch => self.handle_close(token, Epoch::ZERO, context),
            GroupRequest::Close(epoch) => self.handle_close(token, epoch, context),
            GroupRequest::FindGarbage { container, holder, copies } => {
                self.handle_find_garbage(token, container, holder.server, copies, context)
            }
            GroupRequest::CheckReclamation => {
                context.send_reply(token, Ok(GroupReply::IsReclaiming(self.is_reclaiming(context))));
                Ok(())
            }
            GroupRequest::EndHistoryWindow(container) => {
                self.end_history_window(container, context);
                context.send_reply(token, Ok(GroupReply::Epoch(self.replica.state.last_epoch)));
                Ok(())
            }
            GroupRequest::ReportQuotaRefusal { container, write_bytes } => {
                context.actions.push_back(Action::QuotaRefused { container, write_bytes });
                context.send_reply(token, Ok(GroupReply::Epoch(self.replica.state.last_epoch)));
                Ok(())
            }
            GroupRequest::EstimateRetainedBytes(container) => {
                let pins = context.get_container(container).map_or(&[][..], |record| &record.retention.pins);
                let retained_bytes = self.replica.state.index.estimate_retained_bytes(container, pins);
                context.send_reply(token, Ok(GroupReply::RetainedBytes(retained_bytes)));
                Ok(())
            }
            GroupRequest::VerifyCommitEpoch(epoch) => self.verify_commit_epoch(token, epoch, context),
            GroupRequest::FindUnreadable(_) => {
                Err(Error::InvalidArgument("FindUnreadable needs the server's records of damage".into()))
            }
            GroupRequest::Expire(generation) => {
                self.expire_early(generation, context);
                context.send_reply(token, Ok(GroupReply::Epoch(self.replica.state.last_epoch)));
                Ok(())
            }
        });
        if let Err(error) = admission {
            context.send_reply(token, Err(error));
        }
    }

    pub fn handle_maintenance(&mut self, token: u64, command: MaintenanceCommand, context: &mut Context) {
        match self.log.check_capacity() {
            Ok(()) => self.append_entry(Entry::Maintain(command), Waiter::Maintenance { token }, context),
            Err(error) => context.actions.push_back(Action::MaintenanceReply { token, result: Err(error) }),
        }
    }

    pub fn handle_transaction(&mut self, envelope: TransactionEnvelope, context: &mut Context) {
        // Every sender repeats its message, so dropping it is the backpressure.
        if self.log.check_capacity().is_err() {
            return;
        }
        let source = envelope.source;
        match envelope.message {
            TransactionMessage::Prepare(request) => self.handle_prepare(source, request, context),
            TransactionMessage::Vote { attempt, id, proposal } => {
                self.handle_vote(source, attempt, id, proposal, context);
            }
            TransactionMessage::Resolve { id, decision } => self.handle_resolve(source, id, decision, context),
            TransactionMessage::Resolved(id) => self.handle_resolved(source, id, context),
            TransactionMessage::Inquire { id, demand, round } => {
                self.handle_inquiry(Inquiry { participant: source, id, round }, demand, context)
            }
            TransactionMessage::Undecided { id, closed, round } => self.handle_undecided(id, closed, round),
            TransactionMessage::InquireGap(gap) => self.handle_gap_inquiry(source, gap, context),
            TransactionMessage::GapOverlaps { gap, overlaps } => {
                self.handle_gap_overlaps(source, &gap, &overlaps, context)
            }
        }
    }

    pub fn handle_acknowledgment(&mut self, sender: ServerInstance, progress: BackupProgress, context: &mut Context) {
        self.log.handle_acknowledgment(sender, progress, context);
    }

    pub fn handle_durable(&mut self, position: LogPosition) {
        self.replica.durable_position = Some(position);
    }

    /// Follows a map that keeps the group's replicas. Other groups may have new leaders.
    pub fn handle_map(&mut self, context: &mut Context) {
        self.log_members(context);
        self.last_change_time = context.now.monotonic;
        self.check_transactions(Duration::ZERO, context);
    }

    pub fn handle_timeout(&mut self, context: &mut Context) {
        self.log.handle_timeout(context);
        if take_if_due(&mut self.transaction_deadline, context.now.monotonic) {
            let is_change_recent = context.now.monotonic < self.last_change_time + TRANSACTION_RETRY_INTERVAL;
            let retry_interval = if is_change_recent { FAILOVER_RETRY_INTERVAL } else { TRANSACTION_RETRY_INTERVAL };
            self.check_transactions(retry_interval, context);
        }
        self.check_expiry(context);
        self.check_backfill(context);
    }

    /// Applies the committed records, continues what waited for them, and sends the entries that are new.
    pub fn flush(&mut self, context: &mut Context) {
        self.apply_committed_records(context);
        while let Some(waiter) = self.log.take_confirmed_waiter() {
            self.continue_waiter(waiter, Outcome::Done, context);
        }
        self.retry_unblocked_reads(context);
        self.send_inquiry_round(context);
        self.retry_deferred_entries(context);
        self.check_retention(context);
        self.log.flush(&mut self.replica, context);
        let is_idle = self.coordinator.is_idle() && self.participant.is_idle() && self.gap_inquiries.is_idle();
        if self.transaction_deadline.is_none() && !is_idle {
            self.transaction_deadline = Some(context.now.monotonic + TRANSACTION_CHECK_INTERVAL);
        }
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        let (expiry, retention) = (self.expiry.get_deadline(), self.retention.get_deadline());
        let backfill = self.backfill.as_ref().and_then(Backfill::get_deadline);
        find_earliest([self.log.get_deadline(), self.transaction_deadline, expiry, retention, backfill])
    }

    pub fn is_stalled(&self, now: Duration) -> bool {
        self.log.is_stalled(now)
    }

    pub fn write_checkpoint(&mut self, context: &mut Context) {
        self.log.write_checkpoint(&mut self.replica, context);
    }

    /// Answers every pending request, and returns the replica. The uncommitted records had no effect yet, so a successor
    /// is free to adopt or to drop them.
    pub fn step_down(self: Box<Self>, context: &mut Context) -> Replica {
        if self.backfill.is_some() {
            context.count_rare_event("leader stepped down before the backfill");
        }
        let Self { group, mut replica, log, coordinator, participant, gap_inquiries, deferred_entries, .. } = *self;
        let lagging = format_servers(log.list_lagging_servers());
        let reason = format!("its replicas are being reconfigured; it was waiting for servers [{lagging}]");
        let in_doubt = Error::OutcomeUnknown(format!("group {group} may have logged the update, but {reason}"));
        let waiters = log.end_log(&mut replica).into_iter().chain(participant.into_waiters());
        let waiters = waiters.chain(deferred_entries.into_iter().map(|deferred| deferred.waiter));
        for waiter in waiters.chain(coordinator.into_waiters()) {
            let error = match waiter {
                Waiter::Commit { .. } | Waiter::Maintenance { .. } => in_doubt.clone(),
                _ => Error::GroupNotReady { group, reason: reason.clone() },
            };
            fail_request(&waiter, error, context);
        }
        gap_inquiries.into_tokens().for_each(|token| context.send_not_ready(token, group, &reason));
        replica
    }

    fn append_entry(&mut self, entry: Entry, waiter: Waiter, context: &mut Context) {
        match self.log.append_entry(entry, waiter, &mut self.replica, context) {
            Some((Waiter::Vote { coordinator, attempt, id }, error)) => {
                let vote = TransactionMessage::Vote { attempt, id, proposal: Err(error) };
                send_transaction(self.group, coordinator, vote, context);
            }
            Some((waiter, error)) => fail_request(&waiter, error, context),
            None => {}
        }
    }

    fn log_members(&mut self, context: &mut Context) {
        let members = context.list_members(self.group);
        if members != self.members {
            self.members.clone_from(&members);
            self.pending_member_change_count += 1;
            self.append_entry(Entry::Members(members), Waiter::Members, context);
        }
    }

    fn apply_committed_records(&mut self, context: &mut Context) {
        let mut freed = FreedStripes::default();
        while let Some(batch) = self.log.take_committed_batch(&mut self.replica) {
            for (entry, waiter) in batch.entries {
                self.observe_entry(&entry, context);
                self.apply_or_defer(entry, waiter, &mut freed, context);
            }
        }
        for (container, stripes) in freed.0 {
            let scope = StripeScope { container, group: self.group };
            context.actions.push_back(Action::StripesFreed { scope, stripes });
        }
    }

    /// Schedules the background work that applying `entry` can cause.
    fn observe_entry(&mut self, entry: &Entry, context: &Context) {
        self.activate_entry_containers(entry);
        let id = match entry {
            Entry::Commit { part, .. } | Entry::Prepare { part, .. } => part.header.id,
            Entry::Resolve { id, .. } | Entry::Abort { id, .. } => *id,
            _ => return,
        };
        self.schedule_expiry(id.generation, context);
        self.retention.schedule_periodic_check(context.now.monotonic);
    }

    fn continue_waiter(&mut self, waiter: Waiter, outcome: Outcome, context: &mut Context) {
        match waiter {
            Waiter::Commit { token, id, participants } => {
                let result = self.convert_outcome(outcome, context);
                self.finish_commit(token, id, &participants, result, context);
            }
            Waiter::Vote { coordinator, attempt, id } => {
                self.watch_intent(id, context);
                let proposal = self.convert_outcome(outcome, context);
                send_transaction(self.group, coordinator, TransactionMessage::Vote { attempt, id, proposal }, context);
            }
            Waiter::Resolution { id, coordinator } => self.finish_resolution(id, coordinator, context),
            Waiter::Inquiry { inquiry, is_abort } => self.continue_inquiry(inquiry, is_abort, context),
            Waiter::Read(read) => self.evaluate_read(read, context),
            Waiter::LatestRead(read) => self.await_decided_intents(read, context),
            Waiter::LastEpoch { token, minimum } => {
                context.send_reply(token, Ok(GroupReply::Epoch(minimum.max(self.replica.state.last_epoch))));
            }
            Waiter::Reply { token, reply } => context.send_reply(token, Ok(*reply)),
            Waiter::Maintenance { token } => {
                let items = if let Outcome::Items(items) = outcome { items } else { Vec::new() };
                let stale_map = || Err(Error::StaleMap { current: context.get_map_version() });
                let result = Ok(items.into_iter().map(|item| item.unwrap_or_else(stale_map)).collect());
                context.actions.push_back(Action::MaintenanceReply { token, result });
                self.schedule_retention_check(context.now.monotonic, &[]);
            }
            Waiter::Members => {
                self.pending_member_change_count -= 1;
                context.actions.push_back(Action::GroupChanged(self.group));
                self.schedule_full_retention_check(context.now.monotonic);
            }
            Waiter::RetentionStep(container) => self.finish_retention_step(container, context),
            Waiter::DroppedContainers => self.finish_container_drop(context),
            Waiter::Expiry => self.resume_expiry(context),
            Waiter::Backfill => self.resume_backfill(context),
            Waiter::Nothing => {}
        }
    }

    /// Repeats the messages that have been unanswered for `retry_interval`, and ends overdue waits.
    fn check_transactions(&mut self, retry_interval: Duration, context: &mut Context) {
        self.check_coordinations(retry_interval, context);
        self.check_intents(retry_interval, context);
        self.check_gap_inquiries(retry_interval, context);
    }

    fn check_container(&self, container: ContainerId, context: &Context) -> Result<()> {
        if context.catalog.is_deleted(container) || self.replica.state.containers.is_deleted(container) {
            return Err(build_deleted_error(container));
        }
        check_container_not_lost(self.group, self.replica.state.last_lost_container, container)
    }
}

/// Answers the client or maintenance request of `waiter`, if it has one.
fn fail_request(waiter: &Waiter, error: Error, context: &mut Context) {
    match waiter {
        Waiter::Commit { token, .. } | Waiter::LastEpoch { token, .. } | Waiter::Reply { token, .. } => {
            context.send_reply(*token, Err(error))
        }
        Waiter::Read(read) | Waiter::LatestRead(read) => context.send_reply(read.token, Err(error)),
        Waiter::Maintenance { token } => {
            context.actions.push_back(Action::MaintenanceReply { token: *token, result: Err(error) });
        }
        _ => {}
    }
}

/// Sends `message` from the leader of `source` to the leader of `destination` under this host's map.
fn send_transaction(source: GroupId, destination: GroupId, message: TransactionMessage, context: &mut Context) {
    if let Some(leader) = context.get_leader(destination) {
        let envelope = TransactionEnvelope { source, map_version: context.get_map_version(), message };
        context.send_message(leader, destination, &PeerMessage::Transaction(envelope));
    }
}
