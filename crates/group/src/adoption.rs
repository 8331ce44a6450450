//! Which sealed replica's log a failover may adopt.
//!
//! A committed record is on every replica, so any replica that has not restarted will do. A restarted one may have an
//! old disk, so it takes the longest log of at least two, and of all that the map expects to answer. A slow replica
//! that is silent counts as down, because a late server is marked slow where it cannot be marked down. Those logs can all be
//! old, which is beyond the failure model. But leaders report their position to the pool service, and a snapshot is
//! recorded only after every group has logged its epoch. A log that ends below either is provably old, and is refused.
//!
//! A witness counts as a log, but has no state to adopt. If it is the longest, it continues the longest of the others.
//! Its last epoch is known only after that, so the snapshot is then compared with the result.
//!
//! After an accepted loss, one log suffices if every other replica is declared lost, or has no log in the process that ran at
//! the acceptance. Without any state, the group then starts empty, and refuses the containers that existed.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use epochstore_protocol::{
    AcceptedLoss, ContainerRecord, Epoch, GroupConfiguration, GroupId, LogPositionReport, ServerId, ServerInstance,
};
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::entry::LogPosition;

/// How long adoption waits for a slow replica. The detector marks a silent server down sooner.
const SLOW_REPLICA_TIMEOUT: Duration = Duration::from_secs(2);

/// The end of a sealed replica's log.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct LogEnd {
    pub position: LogPosition,
    /// Zero for a witness.
    pub last_epoch: Epoch,
    pub is_witness: bool,
}

/// The recorded snapshot with the highest epoch. The default, at epoch zero, stands for none.
#[derive(Clone, Default)]
pub(crate) struct NewestSnapshot {
    pub epoch: Epoch,
    description: String,
}

impl NewestSnapshot {
    pub fn find_in(records: &[Arc<ContainerRecord>]) -> Self {
        let snapshots = records.iter().flat_map(|record| record.snapshots.iter().map(move |entry| (record, entry)));
        let snapshots = snapshots.filter(|(_, snapshot)| snapshot.get_kind().has_closed_epoch());
        snapshots.max_by_key(|(_, snapshot)| snapshot.epoch).map_or_else(Self::default, |(record, snapshot)| Self {
            epoch: snapshot.epoch,
            description: format!("snapshot {:?} of container {:?}", snapshot.name, record.name),
        })
    }
}

/// The replicas whose logs a failover adopts.
pub(crate) struct Sources {
    /// One with a state, and then perhaps a witness. Empty if every state is lost.
    pub replicas: VecDeque<ServerInstance>,
    /// The resulting state is old, and must be refused, if its last epoch is below this.
    pub required_epoch: Epoch,
    /// Whether the logs may lack committed records, with the operator's consent.
    pub is_loss_accepted: bool,
}

/// What a new leader has learned about the replicas of the predecessor.
#[derive(Default)]
pub(crate) struct Adoption {
    group: GroupId,
    /// When this host began to seal the predecessor.
    start_time: Duration,
    /// The answering instance, and its log unless that is missing or corrupt.
    answers: BTreeMap<ServerId, (ServerInstance, Option<LogEnd>)>,
    /// The last position that a leader has reported. `None` until the pool service has answered.
    reported_position: Option<LogPosition>,
    /// Present if the operator has accepted a loss since that report.
    pub accepted_loss: Option<AcceptedLoss>,
    /// Whether all replicas that are up have answered, and have too few logs.
    lacks_logs: bool,
    /// The position of the longest log, while that is not known to reach `reported_position`.
    candidate_position: Option<LogPosition>,
    /// `None` until the pool service has answered.
    pub newest_snapshot: Option<NewestSnapshot>,
    /// The last epoch of the log that is adopted if it reaches the newest snapshot.
    candidate_epoch: Option<Epoch>,
    /// The position and last epoch of a state that a witness continued, and that was refused.
    refused_end: Option<(LogPosition, Epoch)>,
}

impl Adoption {
    pub fn new(group: GroupId, start_time: Duration, refused_end: Option<(LogPosition, Epoch)>) -> Self {
        Self { group, start_time, refused_end, ..Self::default() }
    }

    pub fn add_answer(&mut self, sender: ServerInstance, end: Option<LogEnd>) {
        if self.answers.get(&sender.server).is_none_or(|(instance, _)| *instance <= sender) {
            self.answers.insert(sender.server, (sender, end));
        }
    }

    /// Returns false, and ignores `position`, if replicas that do not answer may still be raising it.
    pub fn record_reported_position(&mut self, position: LogPosition, loss: &AcceptedLoss) -> bool {
        self.accepted_loss = (position.0 == LogPositionReport::FORGOTTEN_POSITION).then(|| loss.clone());
        self.reported_position = Some(position).filter(|_| !self.lacks_logs || self.accepted_loss.is_some());
        self.reported_position.is_some()
    }

    pub fn has_answer(&self, server: ServerId) -> bool {
        self.answers.contains_key(&server)
    }

    /// Returns the replicas of `predecessor` that together have every committed record, if the answers prove that.
    pub fn choose_sources(&mut self, predecessor: &GroupConfiguration, context: &mut Context) -> Option<Sources> {
        // A server that restarted after it answered may now have another log.
        self.answers.retain(|server, (instance, _)| {
            context.get_reachable_instance(*server).is_none_or(|current| current <= *instance)
        });
        (self.candidate_position, self.candidate_epoch, self.lacks_logs) = (None, None, false);
        let answers = predecessor.replicas.iter().filter_map(|replica| self.answers.get(&replica.server));
        let logs: Vec<_> = answers.filter_map(|&(instance, end)| Some((instance, end?))).collect();
        let iter_states = || logs.iter().filter(|(_, end)| !end.is_witness);
        if let Some((survivor, _)) = iter_states().find(|(instance, _)| predecessor.replicas.contains(instance)) {
            return Some(Sources {
                replicas: [*survivor].into(),
                required_epoch: Epoch::ZERO,
                is_loss_accepted: false,
            });
        }
        let is_awaited = |replica: &ServerInstance| {
            !self.has_answer(replica.server) && context.get_reachable_instance(replica.server).is_some()
        };
        let can_skip_slow = logs.len() >= 2
            && iter_states().next().is_some()
            && self.accepted_loss.is_none()
            && context.now.monotonic >= self.start_time + SLOW_REPLICA_TIMEOUT;
        let is_skipped = |replica: &ServerInstance| can_skip_slow && context.is_slow(replica.server);
        if predecessor.replicas.iter().any(|replica| is_awaited(replica) && !is_skipped(replica)) {
            return None;
        }
        if logs.len() < 2 || iter_states().next().is_none() {
            let is_accounted_for = |replica: &ServerInstance| {
                let Some(loss) = &self.accepted_loss else { return false };
                let answer = self.answers.get(&replica.server);
                answer.is_some_and(|&(instance, end)| end.is_some() || loss.covers_instance(instance))
                    || loss.lost_servers.contains(&replica.server) && loss.covers_instance(*replica)
            };
            if !predecessor.replicas.iter().all(is_accounted_for) {
                self.lacks_logs = true;
                return None;
            }
        }
        if iter_states().next().is_none() {
            if self.newest_snapshot.is_none() {
                self.candidate_epoch = Some(Epoch::ZERO);
                context.pool.request_newest_snapshot();
            }
            let required_epoch = self.newest_snapshot.as_ref()?.epoch;
            return Some(Sources { replicas: VecDeque::new(), required_epoch, is_loss_accepted: true });
        }
        let own_instance = context.options.instance;
        let &(longest, end) = iter_states().max_by_key(|(instance, end)| (end.position, *instance == own_instance))?;
        let longer_witness = logs.iter().find(|(_, other)| other.position > end.position);
        let replicas = [longest].into_iter().chain(longer_witness.map(|(witness, _)| *witness)).collect();
        let position = longer_witness.map_or(end.position, |(_, witness_end)| witness_end.position);
        if self.reported_position.is_none() {
            context.pool.request_log_position(self.group);
        }
        let is_loss_accepted = self.accepted_loss.is_some();
        if !is_loss_accepted && self.reported_position.is_none_or(|reported_position| position < reported_position) {
            self.candidate_position = Some(position);
            return None;
        }
        // With every log present there is nothing to wait for, so an ordinary restart does not fetch the snapshots.
        // After an accepted loss, all logs may lack the writes of a snapshot.
        if !is_loss_accepted && logs.len() == predecessor.replicas.len() {
            return Some(Sources { replicas, required_epoch: Epoch::ZERO, is_loss_accepted });
        }
        let last_epoch = longer_witness.map_or(Some(end.last_epoch), |(_, witness_end)| {
            self.refused_end.filter(|(position, _)| *position == witness_end.position).map(|(_, epoch)| epoch)
        });
        self.candidate_epoch = last_epoch.or(Some(end.last_epoch));
        if self.newest_snapshot.is_none() {
            context.pool.request_newest_snapshot();
        }
        let required_epoch = self.newest_snapshot.as_ref()?.epoch;
        last_epoch.is_none_or(|epoch| required_epoch <= epoch).then_some(Sources {
            replicas,
            required_epoch,
            is_loss_accepted,
        })
    }

    /// Asks again while adoption depends on the answer, because the operator can accept the loss.
    pub fn repeat_pool_requests(&self, context: &mut Context) {
        if self.candidate_position.is_some() || self.lacks_logs {
            context.pool.request_log_position(self.group);
        }
        if self.candidate_epoch.is_some() {
            context.pool.request_newest_snapshot();
        }
    }

    /// Returns what adoption still needs, to tell a client.
    pub fn describe_requirement(&self) -> String {
        if let Some(LogPosition(position)) = self.candidate_position {
            return match self.reported_position {
                None => "adoption needs the group's log position from the pool service".to_owned(),
                Some(LogPosition(reported_position)) => format!(
                    "those that answered have old disks: their logs have {position} of {reported_position} committed \
                     records; start or restore another of them, or run `epochstore pool recover --accept-loss`"
                ),
            };
        }
        match (self.candidate_epoch, &self.newest_snapshot) {
            (Some(last_epoch), Some(NewestSnapshot { epoch, description })) => format!(
                "those that answered have old disks: their logs end at epoch {last_epoch}, below {description} at epoch \
                 {epoch}; start another of them, or delete the snapshots above {last_epoch} to accept the loss"
            ),
            (Some(_), None) => "adoption needs the newest snapshot's epoch from the pool service".to_owned(),
            (None, _) if self.lacks_logs => {
                "adoption needs one of them that has not restarted, or two that have their \
                data; start or restore another of them, or run `epochstore pool recover --accept-loss`"
                    .to_owned()
            }
            (None, _) => {
                "adoption needs one of them that has not restarted, or two that have their data and an answer \
                          from all that are up"
                    .to_owned()
            }
        }
    }
}
