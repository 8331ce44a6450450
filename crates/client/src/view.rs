//! Evaluates all queries of one read at one epoch.
//!
//! A read of the latest state has no epoch until its first queries run. A single query lets its leader choose. Several
//! queries first ask their groups for the epochs of their latest states and use the maximum. Later queries keep that epoch.

use std::time::Duration;

use epochstore_protocol::{
    Epoch, GroupId, GroupReply, GroupRequest, MapVersion, ObjectId, Query, QueryResult, ReadEpoch,
};
use serde::{Deserialize, Serialize};

use crate::support::{RetryTimer, reject_reply, run_requests};
use crate::{Container, Error, Result};

/// Upper bound of the times that one read follows moved data, or restarts above an advancing horizon.
const MOVE_COUNT_MAX: u32 = 256;

/// The state of a container that a read sees.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadPosition {
    /// A state that contains every write acknowledged before the read started.
    #[default]
    Latest,
    /// The writes at or below an epoch, which must be inside the history window or pinned by a snapshot.
    Epoch(Epoch),
    /// The epoch of a snapshot. Each read asks the pool service for it, so for many reads use
    /// [`Container::get_snapshot`] once and read at its epoch.
    Snapshot(String),
}

impl ReadPosition {
    /// Returns whether a sequence of reads that took its epoch from this position starts again after `error`. The
    /// latest state always exists, but aggregation can reclaim its epoch between two of the reads.
    pub fn allows_restart(&self, error: &Error, restart_count: usize) -> bool {
        const RESTART_COUNT_MAX: usize = 10;
        *self == Self::Latest && matches!(error, Error::EpochReclaimed { .. }) && restart_count < RESTART_COUNT_MAX
    }
}

/// A result with the epoch that it belongs to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Versioned<T> {
    /// The epoch.
    pub epoch: Epoch,
    /// The result.
    pub value: T,
}

/// One read in progress.
#[derive(Clone)]
pub(crate) struct View<'a> {
    pub(crate) container: &'a Container,
    epoch: ReadEpoch,
    is_latest: bool,
    /// Whether no other keys are read at the epoch of a read of values, so that it need not cover their whole object.
    pub(crate) is_limited_to_keys: bool,
    move_count: u32,
    /// By `timer`, and advanced by the duration of each lookup: one that waited for an outage to end does not predict the next attempt.
    attempt_start_time: Duration,
    /// The map under which the attempt began. Its failure predicts nothing under another.
    attempt_map_version: MapVersion,
    timer: RetryTimer,
}

/// Runs `$attempt`, an expression that reads through `$view`, until it succeeds or its error is final. This is a macro
/// because the future of an async closure that borrows its arguments cannot be required to be `Send`.
macro_rules! retry_read {
    ($view:ident, $attempt:expr) => {
        loop {
            match $attempt {
                Ok(value) => break Ok($crate::Versioned { epoch: $view.get_epoch(), value }),
                Err(error) => match $view.prepare_restart(error).await {
                    Ok(()) => {}
                    Err(error) => break Err(error),
                },
            }
        }
    };
}
pub(crate) use retry_read;

impl<'a> View<'a> {
    /// Starts a read. If it is of the latest state, its epoch is at least `minimum`, which a server issued.
    pub(crate) async fn open(container: &'a Container, position: &ReadPosition, minimum: Epoch) -> Result<Self> {
        let epoch = match position {
            ReadPosition::Latest => ReadEpoch::Latest { minimum },
            ReadPosition::Epoch(epoch) if *epoch <= container.get_session().get_seen_epoch() => {
                ReadEpoch::Issued(*epoch)
            }
            ReadPosition::Epoch(epoch) => ReadEpoch::Unverified(*epoch),
            ReadPosition::Snapshot(name) => ReadEpoch::Issued(container.get_snapshot(name).await?.epoch),
        };
        let (is_latest, mut timer) = (*position == ReadPosition::Latest, container.get_pool().start_retry_timer());
        timer.start_timeout();
        let (attempt_start_time, attempt_map_version) = (Duration::ZERO, get_map_version(container));
        Ok(Self {
            container,
            epoch,
            is_latest,
            is_limited_to_keys: false,
            move_count: 0,
            attempt_start_time,
            attempt_map_version,
            timer,
        })
    }

    /// Restarts the timeout, because a part of the read is complete.
    pub(crate) fn record_progress(&mut self) {
        self.timer.start_timeout();
        self.attempt_start_time = Duration::ZERO;
    }

    /// Returns the read's epoch. A latest read that has needed no query is valid at any epoch seen so far.
    pub(crate) fn get_epoch(&self) -> Epoch {
        match self.epoch {
            ReadEpoch::Latest { minimum } => minimum.max(self.container.get_session().get_seen_epoch()),
            ReadEpoch::Issued(epoch) | ReadEpoch::Unverified(epoch) => epoch,
        }
    }

    /// Returns the epoch that the caller chose, or `None` for a read of the latest state.
    pub(crate) fn get_fixed_epoch(&self) -> Option<Epoch> {
        (!self.is_latest).then(|| self.get_epoch())
    }

    /// Continues at the `epoch` of an earlier lookup, whose result the read uses.
    pub(crate) fn adopt_epoch(&mut self, epoch: Epoch) {
        self.epoch = ReadEpoch::Issued(epoch);
    }

    /// Chooses the epoch of a latest read that is going to query `groups`, unless it has one. `object` is the only
    /// object that it reads, if there is just one.
    pub(crate) async fn fix_epoch(&mut self, mut groups: Vec<GroupId>, object: Option<ObjectId>) -> Result<()> {
        groups.sort_unstable();
        groups.dedup();
        self.run_epoch_queries(groups.into_iter().map(|group| (group, Query::EpochOnly(object))).collect()).await
    }

    async fn run_epoch_queries(&mut self, queries: Vec<(GroupId, Query)>) -> Result<()> {
        if let ReadEpoch::Latest { minimum } = self.epoch {
            let (container, latest) = (self.container, ReadEpoch::Latest { minimum: Epoch::ZERO });
            let requests = queries.into_iter().map(|(group, query)| send_query(container, group, latest, query));
            let replies = run_requests(requests.collect()).await?;
            self.epoch = ReadEpoch::Issued(replies.iter().flatten().map(|reply| reply.epoch).fold(minimum, Epoch::max));
        }
        Ok(())
    }

    /// Runs `queries` concurrently. A result is `None` if it would be too large, and its query must be split.
    pub(crate) async fn run_splittable_queries(
        &mut self,
        queries: Vec<(GroupId, Query)>,
    ) -> Result<Vec<Option<QueryResult>>> {
        if matches!(self.epoch, ReadEpoch::Latest { .. }) && has_several_parts(&queries) {
            match make_epoch_queries(&queries, self.is_limited_to_keys) {
                Some(epoch_queries) => self.run_epoch_queries(epoch_queries).await?,
                // Callers list further keys at the epoch of a read of values, so it must cover their whole object.
                None => {
                    self.fix_epoch(queries.iter().map(|(group, _)| *group).collect(), find_only_object(&queries))
                        .await?
                }
            }
        }
        let (container, epoch) = (self.container, self.epoch);
        let requests = queries.into_iter().map(|(group, query)| send_query(container, group, epoch, query)).collect();
        let start_time = self.timer.get_used_duration();
        let replies = run_requests(requests).await?;
        container.verify_required_snapshot().await?;
        self.attempt_start_time += self.timer.get_used_duration().saturating_sub(start_time);
        if let Some(reply) = replies.iter().flatten().next() {
            self.epoch = ReadEpoch::Issued(reply.epoch);
        }
        Ok(replies.into_iter().map(|reply| reply.map(|reply| reply.value)).collect())
    }

    /// Runs `queries`, whose results are paged or bounded, concurrently.
    pub(crate) async fn run_queries(&mut self, queries: Vec<(GroupId, Query)>) -> Result<Vec<QueryResult>> {
        let results = self.run_splittable_queries(queries).await?;
        results
            .into_iter()
            .map(|result| result.ok_or_else(|| reject_reply(epochstore_protocol::Error::ResultTooLarge)))
            .collect()
    }

    /// Decides whether to fetch again after `error`, once the lookup has been repeated. Data that rebuild or
    /// aggregation has moved is fetched at once, even after the timeout: a lookup can age for that long while its read
    /// is queued behind others. The same location is tried again only within the timeout, and under the same
    /// map only if that attempt can also end within it.
    pub(crate) async fn wait_to_fetch_again(&mut self, has_moved: bool, error: Error) -> Result<()> {
        let is_allowed = if has_moved {
            self.move_count += 1;
            self.move_count <= MOVE_COUNT_MAX
        } else {
            let attempt_duration = self.timer.get_used_duration().saturating_sub(self.attempt_start_time);
            let has_new_map = get_map_version(self.container) != self.attempt_map_version;
            (has_new_map || self.timer.has_time_for(attempt_duration)) && self.timer.wait_for_retry().await
        };
        self.attempt_start_time = self.timer.get_used_duration();
        self.attempt_map_version = get_map_version(self.container);
        if is_allowed { Ok(()) } else { Err(error) }
    }

    /// Prepares to start the read again after `error`, or returns the error if it is final.
    pub(crate) async fn prepare_restart(&mut self, error: Error) -> Result<()> {
        match (&error, self.epoch) {
            (&Error::EpochReclaimed { horizon, .. }, _) if self.is_latest => {
                self.epoch = ReadEpoch::Latest { minimum: horizon };
                self.wait_to_fetch_again(true, error).await
            }
            // One group cannot tell an invented epoch from one that a server with a fast clock issued.
            (Error::EpochInFuture { .. }, ReadEpoch::Unverified(epoch)) => {
                let pool = self.container.get_pool();
                let last_epoch = pool.find_highest_epoch(&pool.list_groups(), GroupRequest::GetLastEpoch).await?;
                if epoch > last_epoch {
                    return Err(Error::EpochInFuture { epoch, last_epoch });
                }
                self.epoch = ReadEpoch::Issued(epoch);
                Ok(())
            }
            _ => Err(error),
        }
    }
}

fn get_map_version(container: &Container) -> MapVersion {
    container.get_session().get_placement().get_map().version
}

/// Returns queries that read nothing, but wait for the same cross-group commits, if `queries` read only extents, or
/// only values with `is_limited_to_keys`.
fn make_epoch_queries(queries: &[(GroupId, Query)], is_limited_to_keys: bool) -> Option<Vec<(GroupId, Query)>> {
    let convert_query = |(group, query): &(GroupId, Query)| match query {
        Query::Extents { object, regions } => Some((*group, Query::EpochOfExtents(*object, regions.clone()))),
        Query::Values(keys) if is_limited_to_keys => Some((*group, Query::EpochOfValues(keys.clone()))),
        _ => None,
    };
    queries.iter().map(convert_query).collect()
}

/// Several dkeys can be in one group by chance.
fn has_several_parts(queries: &[(GroupId, Query)]) -> bool {
    match queries {
        [(_, Query::Values(keys))] => keys.iter().any(|key| key.dkey != keys[0].dkey),
        _ => queries.len() > 1,
    }
}

/// Returns the object that `queries` read, or `None` if they read several.
fn find_only_object(queries: &[(GroupId, Query)]) -> Option<ObjectId> {
    let intersect = |left: Option<ObjectId>, right| left.filter(|_| left == right);
    let objects = queries.iter().map(|(_, query)| match query {
        Query::Extents { object, .. } | Query::ListKeys { object, .. } | Query::ListChunks { object, .. } => {
            Some(*object)
        }
        Query::Values(keys) | Query::EpochOfValues(keys) => {
            keys.iter().map(|key| Some(key.object)).reduce(intersect)?
        }
        Query::EpochOfExtents(object, _) | Query::ListValues { object, .. } => Some(*object),
        Query::LastWrite(object) => Some(*object),
        Query::Changes { .. } => None,
        Query::EpochOnly(object) => *object,
    });
    objects.reduce(intersect)?
}

async fn send_query(
    container: &Container,
    group: GroupId,
    epoch: ReadEpoch,
    query: Query,
) -> Result<Option<Versioned<QueryResult>>> {
    let request = GroupRequest::Read { container: container.get_id(), epoch, query };
    match container.get_session().call_group(group, request).await {
        Ok(GroupReply::Read { epoch, result }) => Ok(Some(Versioned { epoch, value: result })),
        Ok(other) => Err(reject_reply(other)),
        Err(epochstore_protocol::Error::ResultTooLarge) => Ok(None),
        Err(error) => Err(error.into()),
    }
}
