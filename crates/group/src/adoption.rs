//! Which sealed replica's log a failover may adopt.
//!
//! A committed record is on every replica, so any replica that has not restarted will do. A restarted one may have an
//! old disk, so it takes the longest log of at least two, and of all that the map expects to answer. A slow replica
//! that is silent is passed over only with three logs, of which one is current. Those logs can all be
//! old, which is beyond the failure model. But leaders report their position to the pool service, and a snapshot is
//! recorded only after every group has logged its epoch. A log that ends below either is provably old, and is refused.
//!
//! A witness counts as a log, but has no state to adopt. If it is the longest, it continues the longest of the others.
//! Its last epoch is known only after that, so the snapshot is then compared with the result. If no replica has a
//! state, the witness continues the log of an origin.
//!
//! After an accepted loss, one log suffices if every other replica is declared lost, or has no log in the process that ran at
//! the acceptance. Without any state, the group then starts empty, and refuses the containers that existed.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use epochstore_protocol::{
    AcceptedLoss, ConfigurationId, ContainerRecord, Epoch, GroupConfiguration, GroupId, LogPositionReport, ServerId,
    ServerInstance,
};
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::entry::{LogPosition, Origin};

/// How long adoption waits for a slow replica. The detector marks a silent server down sooner.
const SLOW_REPLICA_TIMEOUT: Duration = Duration::from_secs(2);

/// The failure model has this many old disks, so one more log than this includes a current one.
const OLD_DISK_COUNT_MAX: usize = 2;

/// The end of a sealed replica's log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LogEnd {
    pub position: LogPosition,
    /// That of its state. For a witness, the position before its first record.
    pub applied_position: LogPosition,
    /// That of its state. Zero for a witness.
    pub last_epoch: Epoch,
    /// Whether it counts as a restarted replica's, even if its configuration names its process.
    pub is_restart_unlogged: bool,
    /// Present for a witness.
    pub origins: Option<Vec<Origin>>,
}

impl LogEnd {
    fn is_witness(&self) -> bool {
        self.origins.is_some()
    }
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

/// One replica's log of `configuration`, without its records after `end`.
#[derive(Clone, Copy)]
pub(crate) struct Source {
    pub instance: ServerInstance,
    pub configuration: ConfigurationId,
    pub end: LogPosition,
}

/// The logs that a failover adopts.
pub(crate) struct Sources {
    /// One with a state, and then perhaps a witness. Empty if every state is lost.
    pub logs: VecDeque<Source>,
    /// The position of their last record.
    pub end: LogPosition,
    /// Whether the last of them is in a process that has not restarted.
    pub has_survivor: bool,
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
    answers: BTreeMap<(ServerId, ConfigurationId), (ServerInstance, Option<LogEnd>)>,
    /// Those of a witness, while no replica of the predecessor has answered with a state.
    origins: Vec<Origin>,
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
    /// The position and last epoch of a collected state that was refused.
    refused_end: Option<(LogPosition, Epoch)>,
}

impl Adoption {
    pub fn new(group: GroupId, start_time: Duration, refused_end: Option<(LogPosition, Epoch)>) -> Self {
        Self { group, start_time, refused_end, ..Self::default() }
    }

    pub fn add_answer(&mut self, sender: ServerInstance, configuration: ConfigurationId, end: Option<LogEnd>) {
        let key = (sender.server, configuration);
        if self.answers.get(&key).is_none_or(|(instance, _)| *instance <= sender) {
            self.answers.insert(key, (sender, end));
        }
    }

    /// Returns false, and ignores `position`, if replicas that do not answer may still be raising it.
    pub fn record_reported_position(&mut self, position: LogPosition, loss: &AcceptedLoss) -> bool {
        self.accepted_loss = (position.0 == LogPositionReport::FORGOTTEN_POSITION).then(|| loss.clone());
        self.reported_position = Some(position).filter(|_| !self.lacks_logs || self.accepted_loss.is_some());
        self.reported_position.is_some()
    }

    pub fn has_answer(&self, server: ServerId, configuration: ConfigurationId) -> bool {
        self.answers.contains_key(&(server, configuration))
    }

    /// Iterates over the servers that are asked for the log of an origin.
    pub fn iter_origin_logs(&self) -> impl Iterator<Item = (ServerId, ConfigurationId)> {
        self.origins.iter().flat_map(|origin| origin.servers.iter().map(|&server| (server, origin.configuration)))
    }

    /// Returns a log of an origin that reaches the records of `witness`, and has applied none that were replaced.
    fn find_origin_log(&self, witness: &LogEnd, context: &Context) -> Option<Source> {
        let logs = self.origins.iter().flat_map(|origin| origin.servers.iter().map(move |&server| (origin, server)));
        let sources = logs.filter_map(|(origin, server)| {
            let (instance, end) = self.answers.get(&(server, origin.configuration))?;
            let end = end.as_ref()?;
            let is_usable =
                !end.is_witness() && end.applied_position <= origin.end && end.position >= witness.applied_position;
            is_usable.then_some(Source { instance: *instance, configuration: origin.configuration, end: origin.end })
        });
        sources.max_by_key(|source| source.instance == context.options.instance)
    }

    /// Returns the logs that together have every committed record of `predecessor`, if the answers prove that.
    pub fn choose_sources(&mut self, predecessor: &GroupConfiguration, context: &mut Context) -> Option<Sources> {
        // A server that restarted after it answered may now have another log.
        self.answers.retain(|(server, _), (instance, _)| {
            context.get_reachable_instance(*server).is_none_or(|current| current <= *instance)
        });
        (self.candidate_position, self.candidate_epoch, self.lacks_logs) = (None, None, false);
        let answers =
            predecessor.replicas.iter().filter_map(|replica| self.answers.get(&(replica.server, predecessor.id)));
        let logs: Vec<_> = answers.filter_map(|(instance, end)| Some((*instance, end.clone()?))).collect();
        let create_source = |instance| Source { instance, configuration: predecessor.id, end: LogPosition(u64::MAX) };
        let is_survivor =
            |(instance, end): &(_, LogEnd)| predecessor.replicas.contains(instance) && !end.is_restart_unlogged;
        let find_best_log = |is_witness| {
            let candidates = logs.iter().filter(|(_, end)| end.is_witness() == is_witness);
            candidates.max_by_key(|log| (is_survivor(log), log.1.position, log.0 == context.options.instance))
        };
        let (best_state, best_witness) = (find_best_log(false), find_best_log(true));
        let witness_end = best_witness.map(|(_, end)| end).filter(|_| best_state.is_none());
        self.origins = witness_end.and_then(|end| end.origins.clone()).unwrap_or_default();
        let origin_log = witness_end.and_then(|end| self.find_origin_log(end, context));
        let state_log = best_state.map(|(instance, _)| create_source(*instance)).or(origin_log);
        // The source that has the last record.
        let last_log = match (best_state, best_witness) {
            (Some(state), Some(witness)) if !is_survivor(state) && witness.1.position > state.1.position => {
                best_witness
            }
            _ => best_state.or(best_witness),
        };
        let continuation = last_log.filter(|(_, end)| end.is_witness()).map(|(instance, _)| create_source(*instance));
        let create_sources = |has_survivor, required_epoch, is_loss_accepted| Sources {
            logs: state_log.into_iter().chain(continuation).collect(),
            end: last_log.map(|(_, end)| end.position).unwrap_or_default(),
            has_survivor,
            required_epoch,
            is_loss_accepted,
        };
        if state_log.is_some() && last_log.is_some_and(is_survivor) {
            return Some(create_sources(true, Epoch::ZERO, false));
        }
        let is_awaited = |replica: &ServerInstance| {
            !self.has_answer(replica.server, predecessor.id) && context.get_reachable_instance(replica.server).is_some()
        };
        let can_skip_slow = logs.len() > OLD_DISK_COUNT_MAX
            && state_log.is_some()
            && self.accepted_loss.is_none()
            && context.now.monotonic >= self.start_time + SLOW_REPLICA_TIMEOUT;
        let is_skipped = |replica: &ServerInstance| can_skip_slow && context.is_slow(replica.server);
        if predecessor.replicas.iter().any(|replica| is_awaited(replica) && !is_skipped(replica)) {
            return None;
        }
        if logs.len() < 2 || state_log.is_none() {
            let is_answer_final = |loss: &AcceptedLoss, key| {
                self.answers.get(&key).is_some_and(|(instance, end)| end.is_some() || loss.covers_instance(*instance))
            };
            let is_loss_covered = self.accepted_loss.as_ref().is_some_and(|loss| {
                predecessor.replicas.iter().all(|replica| {
                    is_answer_final(loss, (replica.server, predecessor.id))
                        || loss.lost_servers.contains(&replica.server) && loss.covers_instance(*replica)
                }) && (state_log.is_some()
                    || self
                        .iter_origin_logs()
                        .all(|key| is_answer_final(loss, key) || loss.lost_servers.contains(&key.0)))
            });
            if !is_loss_covered {
                self.lacks_logs = true;
                return None;
            }
        }
        let Some((_, end)) = last_log.filter(|_| state_log.is_some()) else {
            if self.newest_snapshot.is_none() {
                self.candidate_epoch = Some(Epoch::ZERO);
                context.pool.request_newest_snapshot();
            }
            let required_epoch = self.newest_snapshot.as_ref()?.epoch;
            return Some(Sources {
                logs: VecDeque::new(),
                end: LogPosition::default(),
                has_survivor: false,
                required_epoch,
                is_loss_accepted: true,
            });
        };
        if self.reported_position.is_none() {
            context.pool.request_log_position(self.group);
        }
        let is_loss_accepted = self.accepted_loss.is_some();
        if !is_loss_accepted && self.reported_position.is_none_or(|reported_position| end.position < reported_position)
        {
            self.candidate_position = Some(end.position);
            return None;
        }
        // With every log present there is nothing to wait for, so an ordinary restart does not fetch the snapshots.
        // After an accepted loss, all logs may lack the writes of a snapshot.
        if !is_loss_accepted && logs.len() == predecessor.replicas.len() {
            return Some(create_sources(false, Epoch::ZERO, is_loss_accepted));
        }
        let last_epoch = if end.is_witness() || end.applied_position < end.position {
            self.refused_end.filter(|(position, _)| *position == end.position).map(|(_, epoch)| epoch)
        } else {
            Some(end.last_epoch)
        };
        self.candidate_epoch = last_epoch.or(Some(end.last_epoch));
        if self.newest_snapshot.is_none() {
            context.pool.request_newest_snapshot();
        }
        let required_epoch = self.newest_snapshot.as_ref()?.epoch;
        last_epoch
            .is_none_or(|epoch| required_epoch <= epoch)
            .then(|| create_sources(false, required_epoch, is_loss_accepted))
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
