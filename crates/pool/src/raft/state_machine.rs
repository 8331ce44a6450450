//! Applies committed entries to the `PoolState`, and passes the resulting map and catalog to the local view.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochstore_protocol::{PoolId, PoolReply, Result, decode, encode_into};
use futures::{Stream, TryStreamExt};
use openraft::alias::SnapshotOf;
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::{EntryPayload, RaftSnapshotBuilder, Snapshot};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::attempts::AttemptTable;
use super::log_store::LogStore;
use super::{Command, LogId, LoggedRequest, Membership, Operation, SnapshotMeta, Types, VoterId};
use crate::PoolState;
use crate::node::Node;
use crate::state::{AuditRecord, PoolStateV1, ServerChange, StoredHistory, StoredQuotas};
use crate::view::{MapStamp, Origin, Publication, View, compute_map_digest};

/// Begins a snapshot of disk format 3. In an earlier one, the second byte would be the tag of an `Option`.
const FORMAT_3_HEADER: &[u8] = b"state3";
/// Begins a snapshot in which the quotas follow the state.
const FORMAT_4_HEADER: &[u8] = b"state4";
/// Begins a snapshot in which the history, the origin and the attempts follow the quotas.
const FORMAT_5_HEADER: &[u8] = b"state5";
/// Begins a snapshot in which the former poll sets and the accepted loss follow the attempts.
const FORMAT_6_HEADER: &[u8] = b"state6";
/// Begins a snapshot in which the highest logged epoch follows the accepted loss.
const SNAPSHOT_HEADER: &[u8] = b"state7";

/// The content of a snapshot.
#[derive(Serialize, Deserialize)]
struct ServiceState<Pool = PoolState> {
    pool: Pool,
    stamp: MapStamp,
    /// The leader that issued the last command, and its time then.
    clock: Option<(VoterId, Duration)>,
    #[serde(skip)]
    origin: Origin,
    #[serde(skip)]
    attempts: AttemptTable,
}

impl ServiceState {
    fn new(pool: PoolId) -> Self {
        Self {
            pool: PoolState::new(pool),
            stamp: MapStamp::default(),
            clock: None,
            origin: Origin::default(),
            attempts: AttemptTable::default(),
        }
    }

    fn to_publication(&self) -> Publication {
        let (map, catalog) = (self.pool.get_map().cloned(), self.pool.get_versioned_catalog().clone());
        Publication { map, stamp: self.stamp, catalog, origin: self.origin }
    }

    fn encode_snapshot(&self) -> Bytes {
        let parts = (self, self.pool.export_quotas(), self.pool.export_history(), self.origin, &self.attempts);
        let additions = (&self.pool.former_poll_sets, &self.pool.accepted_loss);
        encode_into(&(parts, additions, self.pool.get_logged_epoch()), SNAPSHOT_HEADER.to_vec()).into()
    }

    fn decode_snapshot(bytes: &[u8]) -> Result<Self> {
        let combine_parts = |(mut state, quotas, history, origin, attempts): (Self, _, _, _, _), additions| {
            state.pool.import_quotas(quotas);
            state.pool.import_history(history);
            (state.pool.former_poll_sets, state.pool.accepted_loss) = additions;
            Self { origin, attempts, ..state }
        };
        if let Some(bytes) = bytes.strip_prefix(SNAPSHOT_HEADER) {
            let (parts, additions, logged_epoch) = decode(bytes)?;
            let mut state = combine_parts(parts, additions);
            state.pool.set_logged_epoch(logged_epoch);
            return Ok(state);
        } else if let Some(bytes) = bytes.strip_prefix(FORMAT_6_HEADER) {
            return decode(bytes).map(|(parts, additions)| combine_parts(parts, additions));
        } else if let Some(bytes) = bytes.strip_prefix(FORMAT_5_HEADER) {
            let (state, quotas, mut history, origin, attempts): (_, _, StoredHistory, _, _) = decode(bytes)?;
            history.3.clear();
            return Ok(combine_parts((state, quotas, history, origin, attempts), Default::default()));
        } else if let Some(bytes) = bytes.strip_prefix(FORMAT_4_HEADER) {
            let (mut state, quotas): (Self, StoredQuotas) = decode(bytes)?;
            state.pool.import_quotas(quotas);
            return Ok(state);
        } else if let Some(bytes) = bytes.strip_prefix(FORMAT_3_HEADER) {
            return decode(bytes);
        }
        let ServiceState::<PoolStateV1> { pool, stamp, clock, origin, attempts } = decode(bytes)?;
        Ok(Self { pool: pool.into(), stamp, clock, origin, attempts })
    }

    fn execute_request(
        &mut self,
        time: Duration,
        logged: LoggedRequest,
        audit: impl FnOnce(AuditRecord, u64),
    ) -> Result<PoolReply> {
        let LoggedRequest { sender, request, attempt, change, wall_time_seconds } = logged;
        attempt.into_iter().try_for_each(|attempt| self.attempts.begin_attempt(attempt))?;
        let (result, record) = self.pool.execute_audited(sender, &request, |pool| match &change {
            Some(change) => pool.change_servers(change).map(|()| PoolReply::Done),
            None => pool.execute_dated_request((time, wall_time_seconds), sender.caller, &request),
        });
        if let Some(record) = record {
            audit(record, wall_time_seconds);
        }
        result
    }

    /// Passes any audit record of the command to `audit`, with its wall time in seconds.
    fn apply_command(
        &mut self,
        log_id: LogId,
        Command { time, operation }: Command,
        audit: impl FnOnce(AuditRecord, u64),
    ) -> Result<PoolReply> {
        let leader = log_id.leader_id.node_id;
        let previous_catalog_version = self.pool.get_catalog().version;
        if let Operation::BeginBranch(id) = operation {
            self.pool.begin_branch(id);
        }
        let changes_history = matches!(
            operation,
            Operation::BeginBranch(_)
                | Operation::MarkVoters { .. }
                | Operation::RecoverState(..)
                | Operation::ForgetLogPositions
                | Operation::AcceptLoss(..)
                | Operation::RetainCredentials(_)
        );
        let has_lasting_effect = changes_history || operation.has_lasting_effect();
        // No leader issued the entry of a recovery, so it has no time.
        if !matches!(
            operation,
            Operation::Recover(_)
                | Operation::RecoverState(..)
                | Operation::AcceptLoss(Some(_), _)
                | Operation::AdoptConfigurations(_)
                | Operation::RetainCredentials(_)
        ) && let Some((previous_leader, previous_time)) = self.clock.replace((leader, time))
            && (previous_leader != leader || matches!(operation, Operation::RebaseClock | Operation::BeginBranch(_)))
        {
            self.pool.rebase_clock(previous_time, time);
        }
        let previous_map = self.pool.get_map().cloned();
        let previous_version = previous_map.as_ref().map(|map| map.version);
        let mut result = Ok(PoolReply::Done);
        match operation {
            Operation::Execute(request) => result = self.pool.execute_request_as(time, None, &request),
            Operation::ExecuteAs(caller, request) => {
                result = self.pool.execute_request_as(time, Some(caller), &request)
            }
            Operation::ChangeMembership(changes) => self.pool.change_membership(&changes),
            Operation::ExcludeUnused(servers) => {
                result = self.pool.change_servers(&ServerChange::ExcludeUnused(servers)).and(result)
            }
            Operation::ChangeServers(change) => result = self.pool.change_servers(&change).and(result),
            Operation::BeginAttempt(attempt) => result = self.attempts.begin_attempt(attempt).and(result),
            Operation::ExecuteAttempt(caller, request, attempt) => {
                let admission = self.attempts.begin_attempt(attempt);
                result = admission.and_then(|()| self.pool.execute_request_as(time, Some(caller), &request));
            }
            Operation::ExecuteRequest(request) => result = self.execute_request(time, *request, audit),
            Operation::ExpirePins => self.pool.expire_pins(time),
            Operation::RebaseClock | Operation::BeginBranch(_) => {}
            Operation::MarkVoters { servers, is_lagging } => self.pool.mark_voters(&servers, is_lagging),
            Operation::RecoverState(catalog, reconstruction) => self.pool.recover_state(catalog, reconstruction),
            Operation::ForgetLogPositions => self.pool.forget_log_positions(),
            Operation::AcceptLoss(recovery, loss_scope) => {
                match recovery.map(|recovery| *recovery) {
                    Some((catalog, reconstruction)) => self.pool.recover_state(catalog, Some(reconstruction)),
                    None => self.pool.forget_log_positions(),
                }
                self.pool.record_accepted_loss(loss_scope);
                self.pool.delete_candidates();
            }
            Operation::AdoptConfigurations(configurations) => self.pool.adopt_configurations(configurations),
            Operation::RetainCredentials(credentials) => self.pool.retain_credentials(&credentials),
            Operation::Recover(catalog) => self.pool.recover_catalog(catalog),
            Operation::ReleasePins(container, tokens) => self.pool.release_provisional_pins(container, &tokens),
            Operation::TrackPollSets => _ = self.pool.former_poll_sets.get_or_insert_default(),
            Operation::RemovePollSets(keys) => {
                self.pool.former_poll_sets.iter_mut().for_each(|sets| sets.remove_sets(&keys))
            }
        }
        if let Some((previous_map, map)) = previous_map.zip(self.pool.get_map().cloned())
            && previous_map.version != map.version
            && let Some(sets) = &mut self.pool.former_poll_sets
        {
            sets.record_map_change(&previous_map, &map);
        }
        // Servers ignore a lower version, so they would never receive such a change.
        assert!(self.pool.get_map().map(|map| map.version) >= previous_version, "map versions must ascend");
        assert!(self.pool.get_catalog().version >= previous_catalog_version, "catalog versions must ascend");
        if let Some(map) = self.pool.get_map().filter(|map| Some(map.version) != previous_version) {
            // The first voter's random id identifies this history.
            let lineage = previous_version.map_or(leader, |_| self.stamp.lineage);
            self.stamp = MapStamp { lineage, log_index: log_id.index, digest: compute_map_digest(map) };
            self.origin.map_entry = Some(log_id);
        }
        if let Some(map) = self.pool.get_map() {
            self.origin.map_branch = self.pool.get_versioned_catalog().get_history().find_map_branch(map.version);
        }
        if has_lasting_effect && self.pool.get_catalog().version != previous_catalog_version {
            self.origin.catalog_entry = Some(log_id);
        }
        result
    }
}

/// Returns the state after all entries in `store`, committed or not. It changes nothing.
pub(super) fn replay_log(node: &Node, store: &LogStore) -> Result<(PoolState, Publication)> {
    let (snapshot, entries) = store.copy_contents();
    let mut service = match snapshot {
        Some(bytes) => ServiceState::decode_snapshot(&bytes)?,
        None => ServiceState::new(node.options.credential.claims.pool),
    };
    for entry in entries {
        if let EntryPayload::Normal(command) = entry.payload {
            // A refusal is a result like any other.
            let _ = service.apply_command(entry.log_id, command, |_, _| {});
        }
    }
    let publication = service.to_publication();
    Ok((service.pool, publication))
}

struct AppliedState {
    last_log_id: Option<LogId>,
    membership: Membership,
    service: ServiceState,
}

/// It is not durable by itself: a restart begins at the stored snapshot.
#[derive(Clone)]
pub(crate) struct StateMachine {
    applied: Arc<Mutex<AppliedState>>,
    store: LogStore,
    view: Arc<View>,
}

impl StateMachine {
    pub(super) fn new(pool: PoolId, store: LogStore, view: Arc<View>) -> Result<Self> {
        let service = ServiceState::new(pool);
        let applied = AppliedState { last_log_id: None, membership: Membership::default(), service };
        let machine = Self { applied: Arc::new(Mutex::new(applied)), store, view };
        if let Some((meta, state)) = machine.store.get_snapshot() {
            machine.restore_snapshot(&meta, &state)?;
        }
        Ok(machine)
    }

    pub fn read_state<T>(&self, read: impl FnOnce(&PoolState) -> T) -> T {
        read(&self.applied.lock().service.pool)
    }

    pub fn get_publication(&self) -> Publication {
        self.applied.lock().service.to_publication()
    }

    fn restore_snapshot(&self, meta: &SnapshotMeta, state: &[u8]) -> Result<()> {
        let (last_log_id, membership) = (meta.last_log_id, meta.last_membership.clone());
        *self.applied.lock() = AppliedState { last_log_id, membership, service: ServiceState::decode_snapshot(state)? };
        self.update_view();
        Ok(())
    }

    fn update_view(&self) {
        let known = self.view.get_versions();
        let service = &self.applied.lock().service;
        let (map, catalog) = (service.pool.get_map(), service.pool.get_versioned_catalog());
        if map.is_some_and(|map| map.version > known.map) || catalog.get_catalog().version > known.catalog {
            self.view.offer_update(service.to_publication().compute_update(known), "the Raft log");
        }
    }
}

impl RaftStateMachine<Types> for StateMachine {
    type SnapshotData = Bytes;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, Membership)> {
        let applied = self.applied.lock();
        Ok((applied.last_log_id, applied.membership.clone()))
    }

    async fn apply<Entries>(&mut self, mut entries: Entries) -> io::Result<()>
    where
        Entries: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let mut responses = Vec::new();
        while let Some((entry, responder)) = entries.try_next().await? {
            let mut applied = self.applied.lock();
            let previous = applied.last_log_id.replace(entry.log_id);
            debug_assert!(previous.is_none_or(|id| id.index < entry.log_id.index), "an entry applies only once");
            let mut result = Ok(PoolReply::Done);
            match entry.payload {
                EntryPayload::Blank => {}
                EntryPayload::Normal(command) => {
                    // Every voter logs the record, so it survives the same failures as the change.
                    let audit =
                        |record: AuditRecord, unix_time| record.write_to_log(Some(entry.log_id.index), unix_time);
                    result = applied.service.apply_command(entry.log_id, command, audit);
                }
                EntryPayload::Membership(membership) => {
                    applied.membership = Membership::new(Some(entry.log_id), membership);
                }
            }
            responses.extend(responder.map(|responder| (responder, result)));
        }
        // Responses take their updates from the view, so it comes first.
        self.update_view();
        responses.into_iter().for_each(|(responder, result)| responder.send(result));
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, state: Bytes) -> io::Result<()> {
        self.restore_snapshot(meta, &state).map_err(io::Error::other)?;
        self.store.save_snapshot(meta.clone(), state).await
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<Types, Bytes>>> {
        Ok(self.store.get_snapshot().map(|(meta, snapshot)| Snapshot { meta, snapshot }))
    }
}

impl RaftSnapshotBuilder<Types> for StateMachine {
    type SnapshotData = Bytes;

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, Bytes>> {
        let (meta, snapshot) = {
            let applied = self.applied.lock();
            let meta = SnapshotMeta { last_log_id: applied.last_log_id, last_membership: applied.membership.clone() };
            (meta, applied.service.encode_snapshot())
        };
        self.store.save_snapshot(meta.clone(), snapshot.clone()).await?;
        Ok(Snapshot { meta, snapshot })
    }
}

#[cfg(test)]
mod tests {
    use epochstore_protocol::{ContainerId, GroupId, PoolRequest, RunMarker, SnapshotKind, UsageReport};

    use super::*;

    /// The fixture has checkpoints 1 and 2, an expiring snapshot that is named like checkpoint 99, and a named snapshot.
    #[test]
    fn snapshot_of_disk_format_2_keeps_exactly_its_real_checkpoints() {
        let mut state =
            ServiceState::decode_snapshot(include_bytes!("../../tests/fixtures/service-snapshot-format-2.bin"))
                .unwrap();
        let snapshots = &state.pool.get_catalog().containers[&ContainerId(1)].snapshots;
        let steps = snapshots.iter().map(|snapshot| match snapshot.get_kind() {
            SnapshotKind::Run(RunMarker::Checkpoint, id) => Some(id.step),
            _ => None,
        });
        assert_eq!(Vec::from_iter(steps), [Some(1), Some(2), None, None]);
        let (container, accounting_version) = (ContainerId(1), state.pool.get_catalog().version);
        let report = UsageReport { container, accounting_version, group: GroupId(0), log_position: 1, stored_bytes: 7 };
        for request in
            [PoolRequest::SetQuota { container, limit_bytes: Some(9) }, PoolRequest::ReportUsage(vec![report])]
        {
            state.pool.execute_request(Duration::ZERO, &request).unwrap();
        }
        assert_eq!(state.pool.get_catalog().quotas[&container].used_bytes, 7);
        assert_eq!(ServiceState::decode_snapshot(&state.encode_snapshot()).unwrap().pool, state.pool);
    }
}
