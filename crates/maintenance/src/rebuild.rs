//! The rebuild loop of one group.
//!
//! A round verifies restarted holders, then repairs the stripes that have no redundancy left, then all others. Progress
//! is the group's log, so a change of the group's servers simply cancels the round and starts another, which no longer
//! finds the stripes that were relocated.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use epochstore_group::{MaintenanceCommand, Relocation};
use epochstore_protocol::{
    ContainerId, Error, PARITY_FRAGMENT_COUNT, Result, ServerId, StripeLocation, StripeScope, Threshold,
    define_threshold,
};
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, future, stream};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::backoff::Backoff;
use crate::context::Context;
use crate::damage::{DamageTable, StripeKey};
use crate::led_group::{GroupServers, LedGroup};
use crate::plan::{RepairPlan, count_unreadable_fragments, is_reachable, plan_repair};
use crate::repair::move_fragments;
use crate::rewrite::rewrite_stripe;
use crate::throttle::WorkClass;
use crate::verify::{check_reports, verify_holders};

/// How long fragments stay on a former member while their stripes have redundancy left. A server that restarts within
/// this time costs no copying.
const GRACE_PERIOD: Duration = Duration::from_secs(5);
/// Upper bound of one group's stripes in flight. The throttle bounds their bytes.
const CONCURRENT_STRIPE_COUNT_MAX: usize = 256;
/// Upper bound of the stripes whose relocations share a log entry.
const BATCH_STRIPE_COUNT_MAX: Threshold<usize> = define_threshold!(256, 1..=3);
/// How long a relocation waits for others to share its log entry, which costs a flush on every index replica.
const BATCH_DELAY_MAX: Duration = Duration::from_millis(100);
/// A pass ends after this many failed stripes, because their cause is then probably common to all.
const PASS_FAILURE_COUNT_MAX: usize = 1024;

/// Runs for the life of the process, and is idle while this server does not lead `group`.
pub(crate) async fn run_rebuild(context: Arc<Context>, group: Arc<LedGroup>) {
    let mut changes = group.watch_changes();
    // A further change does not extend a running grace period, so an unstable server cannot postpone rebuild forever.
    let mut grace_deadline = None;
    loop {
        changes.mark_unchanged();
        let placement = context.get_placement();
        let map_version = placement.get_map().version;
        if placement.get_layout(group.id).get_leader() != Some(context.instance.server) {
            *group.damage.lock() = DamageTable::default();
            grace_deadline = None;
        }
        match context.read_group(group.id, |view| GroupServers::new(placement, group.id, view)) {
            Ok(Some(servers)) => {
                let rebuild = Rebuild { context: &context, group: &group, servers: &servers };
                tokio::select! {
                    biased;
                    () = context.wait_for_placement(|placement| !servers.is_valid_under(placement)) => {}
                    () = group.inventory_changed.notified() => {}
                    () = rebuild.wait_for_new_holder(&mut changes) => {}
                    () = rebuild.run_rounds(&mut grace_deadline) => {}
                }
            }
            _ => tokio::select! {
                biased;
                _ = changes.changed() => {}
                () = context.wait_for_placement(|placement| placement.get_map().version != map_version) => {}
            },
        }
    }
}

/// The stripes that a pass repairs.
#[derive(Clone, Copy)]
struct RepairFilter {
    class: WorkClass,
    /// Whether it includes stripes without damage records that have a fragment on a former member.
    has_former_members: bool,
}

/// The rebuild of one group while its servers do not change.
#[derive(Clone, Copy)]
struct Rebuild<'a> {
    context: &'a Context,
    group: &'a LedGroup,
    servers: &'a GroupServers,
}

/// A stripe whose new copies are stored, and the relocations that remain to be logged for it.
struct StoredRepair {
    stripe: StripeKey,
    relocations: Vec<Relocation>,
}

impl<'a> Rebuild<'a> {
    /// Returns only when this server has stopped serving the group.
    async fn run_rounds(self, grace_deadline: &mut Option<Instant>) {
        let mut has_former_members = self.servers.has_former_members();
        *grace_deadline = has_former_members.then(|| grace_deadline.unwrap_or_else(|| Instant::now() + GRACE_PERIOD));
        let mut backoff = Backoff::default();
        loop {
            let is_grace_over = grace_deadline.is_some_and(|deadline| deadline <= Instant::now());
            let outcome = self.run_round(has_former_members, is_grace_over).await;
            epochstore_stripe::release_buffers();
            if self.context.read_group(self.group.id, |_| ()).is_err() {
                return;
            }
            self.group.damage.lock().rebuild_obstacle = match &outcome {
                Err(error) => Some(format!("it failed and is being retried: {error}")),
                Ok(()) if has_former_members && !is_grace_over => {
                    Some(format!("a server gets {GRACE_PERIOD:?} to return before its data moves"))
                }
                Ok(()) => None,
            };
            if let Err(error) = outcome {
                backoff.log_failure(format_args!("rebuild of group {}", self.group.id), &error);
                backoff.wait_after_failure().await;
                continue;
            }
            backoff = Backoff::default();
            if is_grace_over {
                // Whatever remains on former members is blocked until the group's servers change.
                (has_former_members, *grace_deadline) = (false, None);
            }
            tokio::select! {
                biased;
                () = self.group.new_damage.notified() => {}
                () = sleep_until(grace_deadline.unwrap_or_else(Instant::now)), if grace_deadline.is_some() => {
                    self.group.damage.lock().rebuild_obstacle = None;
                }
            }
        }
    }

    async fn wait_for_new_holder(self, changes: &mut watch::Receiver<()>) {
        while changes.changed().await.is_ok()
            && self.context.read_group(self.group.id, |view| self.servers.has_new_holder(view)) == Ok(false)
        {}
    }

    /// Runs every step even if an earlier one fails, and returns the first error.
    async fn run_round(self, has_former_members: bool, is_grace_over: bool) -> Result<()> {
        let results = [
            verify_holders(self.context, self.group, self.servers).await,
            check_reports(self.context, self.group, self.servers).await,
            self.run_pass(RepairFilter { class: WorkClass::Critical, has_former_members }).await,
            self.run_pass(RepairFilter { class: WorkClass::Rebuild, has_former_members: is_grace_over }).await,
        ];
        results.into_iter().collect()
    }

    async fn run_pass(self, filter: RepairFilter) -> Result<()> {
        let mut outcome = self.repair_stripes(filter, self.scan_damaged_stripes()).await;
        if filter.has_former_members {
            let is_selected = move |holders: &[ServerId]| {
                let unreadable_count = count_unreadable_fragments(self.servers.placement.get_map(), holders, &[]);
                holders.iter().any(|holder| !self.servers.get_members().contains(holder))
                    && (filter.class != WorkClass::Critical || unreadable_count == PARITY_FRAGMENT_COUNT)
            };
            let pages = self.context.scan_stripes(self.group.id, is_selected);
            let pages = pages.map_ok(|(scope, stripes)| stripes.into_iter().map(|stripe| (scope, stripe)).collect());
            outcome = outcome.and(self.repair_stripes(filter, pages).await);
        }
        outcome
    }

    /// Returns the damaged stripes in pages. Drops the damage records that the index has made obsolete.
    fn scan_damaged_stripes(self) -> impl Stream<Item = Result<Vec<(StripeScope, StripeLocation)>>> + Send + 'a {
        let group = self.group.id;
        stream::try_unfold(None, move |after| async move {
            let keys: Vec<_> =
                self.group.damage.lock().list_damaged_stripes(after).into_iter().map(|(key, _)| key).collect();
            let Some(&last_key) = keys.last() else { return Ok(None) };
            tokio::task::yield_now().await;
            let stripes: Vec<_> = self.context.read_group(group, |view| {
                keys.iter().map(|&(container, stripe)| view.index.get_stripe(container, stripe)).collect()
            })?;
            let mut damage = self.group.damage.lock();
            let page = keys.into_iter().zip(stripes).filter_map(|(key, stripe)| {
                damage.retain_damaged_holders(key, |holder| {
                    stripe.as_ref().is_some_and(|it| it.holders.contains(&holder))
                });
                Some((StripeScope { container: key.0, group }, stripe?))
            });
            Ok(Some((page.collect(), Some(last_key))))
        })
    }

    /// Repairs the stripes in a pipeline: read and store, then log the relocations in batches.
    async fn repair_stripes(
        self,
        filter: RepairFilter,
        pages: impl Stream<Item = Result<Vec<(StripeScope, StripeLocation)>>> + Send,
    ) -> Result<()> {
        let stripes = pages.map_ok(|page| stream::iter(page).map(Ok)).try_flatten();
        let repairs = stripes
            .map(|item: Result<_>| async move {
                let (scope, stripe) = item?;
                self.store_repair(filter.class, scope, stripe).await
            })
            .buffer_unordered(CONCURRENT_STRIPE_COUNT_MAX)
            .filter_map(|result| future::ready(result.transpose()));
        let (sender, mut receiver) = mpsc::channel(BATCH_STRIPE_COUNT_MAX.get_value());
        let store_all = async move {
            let mut repairs = pin!(repairs);
            while let Some(repair) = repairs.next().await
                && sender.send(repair).await.is_ok()
            {}
            drop(sender);
        };
        let (mut outcome, mut failure_count) = (Ok(()), 0);
        let log_all = async {
            while failure_count < PASS_FAILURE_COUNT_MAX
                && let Some(batch) = receive_batch(&mut receiver).await
            {
                let errors = self.log_repairs(batch).await;
                failure_count += errors.len();
                outcome = outcome.clone().and(errors.into_iter().next().map_or(Ok(()), Err));
            }
        };
        tokio::select! {
            biased;
            () = store_all.then(|()| future::pending()) => {}
            () = log_all => {}
        }
        outcome
    }

    /// Does the reads and writes for one stripe. Returns `None` if this pass has nothing to do for it.
    async fn store_repair(
        self,
        class: WorkClass,
        scope: StripeScope,
        stripe: StripeLocation,
    ) -> Result<Option<StoredRepair>> {
        let key = (scope.container, stripe.id);
        let placement = &self.servers.placement;
        let damaged_holders = self.group.damage.lock().get_damaged_holders(key);
        let unreadable_count = count_unreadable_fragments(placement.get_map(), &stripe.holders, &damaged_holders);
        if class == WorkClass::Critical && unreadable_count != PARITY_FRAGMENT_COUNT {
            return Ok(None);
        }
        let result = match plan_repair(placement, scope.group, &stripe, &damaged_holders) {
            RepairPlan::Healthy => return Ok(None),
            RepairPlan::Blocked => return self.recheck_damage(scope, &stripe, &damaged_holders).await.map(|()| None),
            RepairPlan::Move(moves) => move_fragments(self.context, self.group, class, scope, &stripe, &moves).await,
            RepairPlan::Rewrite { data_count_max } => {
                rewrite_stripe(self.context, class, scope, stripe.id, data_count_max).await.map(|()| Vec::new())
            }
        };
        match result {
            Ok(relocations) => Ok(Some(StoredRepair { stripe: key, relocations })),
            Err(_) if self.context.is_stripe_freed(scope, stripe.id) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Drops the damage records of a blocked stripe whose fragments can be read again. A read error that persists is returned,
    /// so that the round is repeated.
    async fn recheck_damage(
        self,
        scope: StripeScope,
        stripe: &StripeLocation,
        damaged_holders: &[ServerId],
    ) -> Result<()> {
        let map = self.servers.placement.get_map();
        let mut outcome = Ok(());
        for (index, &holder) in (0..).zip(&stripe.holders) {
            if !damaged_holders.contains(&holder) || !is_reachable(map, holder) {
                continue;
            }
            let fragment_bytes = stripe.shape.get_fragment_bytes() as usize;
            let _permit = self.context.throttle.admit_work(WorkClass::Rebuild, fragment_bytes).await;
            match self.context.try_fetch_fragment(scope, stripe, index).await {
                Ok(Some(_)) => {
                    self.group
                        .damage
                        .lock()
                        .retain_damaged_holders((scope.container, stripe.id), |other| other != holder);
                    self.group.new_damage.notify_one();
                }
                result => outcome = outcome.and(result.map(drop)),
            }
        }
        outcome
    }

    /// Logs the relocations of a batch, and returns its errors. The next pass finds the stripes that failed.
    async fn log_repairs(self, batch: Vec<Result<StoredRepair>>) -> Vec<Error> {
        let (mut repairs, mut errors) = (Vec::new(), Vec::new());
        for result in batch {
            result.map_or_else(|error| errors.push(error), |repair| repairs.push(repair));
        }
        repairs.sort_unstable_by_key(|repair| repair.stripe);
        for repairs in repairs.chunk_by(|a, b| a.stripe.0 == b.stripe.0) {
            let relocations = repairs.iter().flat_map(|repair| &repair.relocations).copied().collect();
            match self.log_relocations(repairs[0].stripe.0, relocations).await {
                Ok(()) => self.context.counters.add_rebuilt_stripes(repairs.len() as u64),
                Err(error) => errors.push(error),
            }
        }
        errors
    }

    async fn log_relocations(self, container: ContainerId, relocations: Vec<Relocation>) -> Result<()> {
        if relocations.is_empty() {
            return Ok(());
        }
        self.context.log_command(self.group.id, MaintenanceCommand::Relocate { container, relocations }).await
    }
}

/// Returns the items that arrive within [`BATCH_DELAY_MAX`] of the next one, or `None` if the channel has ended.
async fn receive_batch<T>(receiver: &mut mpsc::Receiver<T>) -> Option<Vec<T>> {
    let mut batch = vec![receiver.recv().await?];
    let deadline = Instant::now() + BATCH_DELAY_MAX;
    while !BATCH_STRIPE_COUNT_MAX.is_reached_by(batch.len())
        && let Ok(Some(item)) = timeout_at(deadline, receiver.recv()).await
    {
        batch.push(item);
    }
    Some(batch)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_batch_ends_when_it_is_full_or_due_or_the_channel_ends() {
        let (sender, mut receiver) = mpsc::channel(2 * BATCH_STRIPE_COUNT_MAX.get_value());
        (0..=BATCH_STRIPE_COUNT_MAX.get_value()).for_each(|item| sender.try_send(item).unwrap());
        let start_time = Instant::now();
        assert_eq!(receive_batch(&mut receiver).await.unwrap().len(), BATCH_STRIPE_COUNT_MAX.get_value());
        assert_eq!(start_time.elapsed(), Duration::ZERO);
        assert_eq!(receive_batch(&mut receiver).await, Some(vec![BATCH_STRIPE_COUNT_MAX.get_value()]));
        assert_eq!(start_time.elapsed(), BATCH_DELAY_MAX);
        sender.try_send(7).unwrap();
        drop(sender);
        assert_eq!(receive_batch(&mut receiver).await, Some(vec![7]));
        assert_eq!(receive_batch(&mut receiver).await, None);
        assert_eq!(start_time.elapsed(), BATCH_DELAY_MAX);
    }
}
