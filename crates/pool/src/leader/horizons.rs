//! Merges the `AdvanceHorizon` requests of all groups into few log entries.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use epochstore_protocol::{Catalog, ContainerId, Epoch, PoolRequest, Result};
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until};

use super::Leader;
use crate::coalescer::Coalescer;
use crate::raft::Operation;

/// The minimum time between two rounds of entries. Each entry is a catalog version that every server receives.
const ROUND_INTERVAL_MIN: Duration = Duration::from_millis(200);

/// The highest requested limit, by container and urgency.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct HorizonLimits(BTreeMap<(ContainerId, bool), Epoch>);

impl HorizonLimits {
    pub fn add_limit(&mut self, container: ContainerId, limit: Epoch, is_urgent: bool) {
        let highest = self.0.entry((container, is_urgent)).or_default();
        *highest = limit.max(*highest);
    }

    pub fn add_limits(&mut self, other: &Self) {
        other.iter_limits().for_each(|(container, limit, is_urgent)| self.add_limit(container, limit, is_urgent));
    }

    fn iter_limits(&self) -> impl Iterator<Item = (ContainerId, Epoch, bool)> {
        self.0.iter().map(|(&(container, is_urgent), &limit)| (container, limit, is_urgent))
    }
}

#[derive(Default)]
pub(super) struct HorizonQueue {
    rounds: Coalescer<HorizonLimits>,
    last_round_time: Mutex<Option<Instant>>,
    /// Per container, a limit that is not reached yet, and when it was first requested.
    waiting_limits: Mutex<BTreeMap<ContainerId, (Epoch, Instant)>>,
}

impl HorizonQueue {
    /// A limit that was requested a whole history window ago is that old, whatever its epoch says. It becomes urgent,
    /// so that epochs which a client has pushed beyond the pool time do not delay aggregation.
    fn promote_old_limits(&self, now: Instant, catalog: &Catalog, limits: &mut HorizonLimits) {
        let mut waiting_limits = self.waiting_limits.lock();
        waiting_limits.retain(|container, (limit, _)| {
            catalog.containers.get(container).is_some_and(|record| record.retention.horizon < *limit)
        });
        for (container, limit, _) in limits.clone().iter_limits() {
            let Some(record) = catalog.containers.get(&container) else { continue };
            let (old_limit, request_time) = *waiting_limits.entry(container).or_insert((limit, now));
            if now.duration_since(request_time) >= record.options.history_window {
                limits.add_limit(container, old_limit, true);
            }
        }
    }
}

impl Leader {
    pub(super) async fn advance_horizons(self: &Arc<Self>, mut limits: HorizonLimits) -> Result<()> {
        for (container, ..) in Vec::from_iter(limits.iter_limits().filter(|&(.., is_urgent)| is_urgent)) {
            self.release_abandoned_pins(container).await?;
        }
        self.machine
            .read_state(|state| self.horizons.promote_old_limits(Instant::now(), state.get_catalog(), &mut limits));
        let due_limits = self.list_due_limits(&limits);
        if due_limits.is_empty() {
            return Ok(());
        }
        let last_round_time = *self.horizons.last_round_time.lock();
        if let Some(time) = last_round_time {
            sleep_until(time + ROUND_INTERVAL_MIN).await;
        }
        let add_limits = |batch: &mut HorizonLimits| {
            due_limits
                .into_iter()
                .for_each(|(container, limit, is_urgent)| batch.add_limit(container, limit, is_urgent));
        };
        let leader = self.clone();
        self.horizons.rounds.join_round(add_limits, |batch| async move { leader.commit_limits(batch).await }).await
    }

    async fn commit_limits(&self, limits: HorizonLimits) -> Result<()> {
        *self.horizons.last_round_time.lock() = Some(Instant::now());
        let commits = self.list_due_limits(&limits).into_iter().map(|(container, limit, is_urgent)| {
            self.commit_operation(Operation::Execute(PoolRequest::AdvanceHorizon { container, limit, is_urgent }))
        });
        // A container can be deleted meanwhile, which each caller sees in its catalog.
        let is_failure = |error: &_| !matches!(error, epochstore_protocol::Error::NotFound(_));
        join_all(commits).await.into_iter().filter_map(Result::err).find(is_failure).map_or(Ok(()), Err)
    }

    fn list_due_limits(&self, limits: &HorizonLimits) -> Vec<(ContainerId, Epoch, bool)> {
        let now = self.clock.get_time();
        self.machine.read_state(|state| {
            let is_due =
                |&(container, limit, is_urgent): &_| state.is_horizon_advance_due(now, container, limit, is_urgent);
            limits.iter_limits().filter(is_due).collect()
        })
    }
}
