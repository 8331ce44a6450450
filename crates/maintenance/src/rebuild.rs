//! The rebuild of one group.
//!
//! Two loops run side by side, so that a long pass of one never delays the stripes without redundancy of the other. One
//! verifies restarted holders and repairs damaged stripes. The other relocates the fragments that are misplaced. Progress
//! is the group's log, so a change of the group's servers simply cancels both and starts them again. If both work on one
//! stripe, the log refuses the later relocation. Slow holders are verified beside both.
//!
//! Relocation takes the stripes without redundancy first, then those that lack a fragment or a tolerance or are being
//! drained, and last those that only unbalance the pool. These wait while their leader or destination is under load.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use epochstore_group::{LeaderView, MaintenanceCommand, Relocation};
use epochstore_index::HolderList;
use epochstore_placement::SubstitutePolicy;
use epochstore_protocol::{
    ContainerId, Error, FragmentMove, FragmentRequest, Result, ServerId, StripeLocation, StripeScope, Threshold,
    define_threshold,
};
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, future, stream};
use tokio::sync::{Notify, mpsc, watch};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::backoff::Backoff;
use crate::context::Context;
use crate::damage::{Obstacle, StripeKey};
use crate::damage_reports::forward_reports;
use crate::dispatch::{DeferrablePass, Dispatcher, ORDER_COUNT_MAX};
use crate::downtime::update_downtimes;
use crate::led_group::{GroupServers, LedGroup};
use crate::plan::{
    RepairPlan, count_unreadable_fragments, has_failed_holder, is_concentrated, is_misplaced, is_reachable,
    is_readable, plan_repair,
};
use crate::rewrite::rewrite_stripe;
use crate::throttle::WorkClass;
use crate::verify::{check_reports, verify_holders};

/// The least time for which fragments stay on a former member while their stripes have redundancy left. A server that is
/// down can get more from `downtime`.
const GRACE_PERIOD: Duration = Duration::from_secs(5);
/// Upper bound of the stripes whose relocations share a log entry.
const BATCH_STRIPE_COUNT_MAX: Threshold<usize> = define_threshold!(256, 1..=3);
/// How long a relocation waits for others to share its log entry, which costs a flush on every index replica.
const BATCH_DELAY_MAX: Duration = Duration::from_millis(100);
/// The least time between two searches for misplaced fragments among the stripes that have committed on substitutes.
const PLACEMENT_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// How often a deferred pass checks for the end of the load. Each check is a sample of that load.
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const REPORT_CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// Runs for the life of the process, and is idle while this server does not lead `group`.
pub(crate) async fn run_rebuild(context: Arc<Context>, group: Arc<LedGroup>) {
    let (mut changes, mut index_changes) = (group.watch_changes(), group.watch_changes());
    // A further change does not extend a running grace period, so an unstable server cannot postpone rebuild forever.
    let mut grace_deadline = None;
    loop {
        changes.mark_unchanged();
        let placement = context.get_placement();
        let map_version = placement.get_map().version;
        group.damage.lock().resume_reports();
        if placement.get_layout(group.id).get_leader() != Some(context.instance.server) {
            let reports = std::mem::take(&mut *group.damage.lock()).list_reports();
            if !reports.is_empty() {
                context.runtime.spawn(forward_reports(context.clone(), group.id, reports));
            }
            (grace_deadline, *group.policy.lock()) = (None, None);
        }
        match context.read_group(group.id, |view| GroupServers::new(placement, group.id, view)) {
            Ok(Some(servers)) => {
                let dispatcher = &Dispatcher::new(&context, &group);
                let rebuild = Rebuild {
                    context: &context,
                    group: &group,
                    servers: &servers,
                    dispatcher,
                    policy: SubstitutePolicy::Keep,
                    pass: None,
                };
                let damage_checked = Notify::new();
                tokio::select! {
                    biased;
                    () = context.wait_for_placement(|placement| !servers.is_valid_under(placement)) => {}
                    () = group.inventory_changed.notified() => {}
                    () = rebuild.wait_for_new_holder(&mut changes) => {}
                    () = rebuild.repair_damage(&damage_checked) => {}
                    () = rebuild.verify_slow_holders() => {}
                    () = rebuild.relocate_fragments(&mut grace_deadline, &damage_checked, &mut index_changes) => {}
                }
            }
            _ => tokio::select! {
                biased;
                _ = changes.changed() => {}
                () = group.new_damage.notified() => {}
                () = context.wait_for_placement(|placement| placement.get_map().version != map_version) => {}
            },
        }
    }
}

/// The rebuild of one group while its servers do not change.
#[derive(Clone, Copy)]
struct Rebuild<'a> {
    context: &'a Context,
    group: &'a LedGroup,
    servers: &'a GroupServers,
    dispatcher: &'a Dispatcher<'a>,
    policy: SubstitutePolicy,
    pass: Option<&'a DeferrablePass>,
}

/// A stripe whose new copies are stored, and the relocations that remain to be logged for it.
struct StoredRepair {
    stripe: StripeKey,
    relocations: Vec<Relocation>,
    /// Why some of the copies are not stored.
    error: Option<Error>,
}

impl<'a> Rebuild<'a> {
    /// Returns only when this server has stopped serving the group.
    async fn repair_damage(self, damage_checked: &Notify) {
        let mut backoff = Backoff::default();
        while self.context.read_group(self.group.id, |_| ()).is_ok() {
            // Every step runs even if an earlier one fails.
            let outcome = self
                .serve_reports_during(verify_holders(self.context, self.group, self.servers, false))
                .await
                .and(check_reports(self.context, self.group, self.servers).await)
                .and(self.repair_stripes(WorkClass::Critical, self.scan_damaged_stripes()).await)
                .and(
                    self.serve_reports_during(self.repair_stripes(WorkClass::Rebuild, self.scan_damaged_stripes()))
                        .await,
                );
            epochstore_stripe::release_buffers();
            damage_checked.notify_one();
            self.group.damage.lock().repair_obstacle = outcome.as_ref().err().cloned().map(Obstacle::Failure);
            if self.back_off_after_failure(outcome, &mut backoff).await.is_ok() {
                self.group.new_damage.notified().await;
            }
        }
    }

    /// Runs beside the repairs, which a holder that is seconds late must not delay. Returns only when this server has
    /// stopped serving the group.
    async fn verify_slow_holders(self) {
        let mut backoff = Backoff::default();
        while self.context.read_group(self.group.id, |_| ()).is_ok() {
            let outcome = verify_holders(self.context, self.group, self.servers, true).await;
            if self.back_off_after_failure(outcome, &mut backoff).await.is_ok() {
                return future::pending().await;
            }
        }
    }

    /// Returns only when this server has stopped serving the group.
    async fn relocate_fragments(
        mut self,
        grace_deadline: &mut Option<Instant>,
        damage_checked: &Notify,
        index_changes: &mut watch::Receiver<()>,
    ) {
        update_downtimes(self.context);
        let mut backoff = Backoff::default();
        let start_time = *grace_deadline.get_or_insert_with(|| Instant::now() + GRACE_PERIOD);
        loop {
            index_changes.mark_unchanged();
            let update_policy = |view: LeaderView<'_>| self.group.update_policy(&self.servers.placement, view);
            let Ok(policy) = self.context.read_group(self.group.id, update_policy) else { return };
            self.policy = policy;
            let (delays, has_started) = (self.list_delays(start_time), Instant::now() >= start_time);
            let count_unreadable =
                |holders: &[_]| count_unreadable_fragments(self.servers.placement.get_map(), holders, &[]);
            let is_critical = |HolderList { holders, parity_count, .. }: &HolderList| {
                count_unreadable(holders) == usize::from(*parity_count)
                    && has_failed_holder(self.servers.placement.get_map(), holders, &[])
            };
            let is_due = |HolderList { holders, parity_count, .. }: &HolderList| {
                count_unreadable(holders) <= usize::from(*parity_count)
                    && (holders.iter().any(|&holder| self.servers.is_former_member(holder))
                        || has_started && is_misplaced(&self.servers.placement, self.group.id, policy, holders))
                    && delays.iter().all(|(_, server)| !holders.contains(server))
            };
            let (placement, map) = (&self.servers.placement, self.servers.placement.get_map());
            let domain_member_count = placement.count_members_per_domain(self.group.id);
            let is_urgent = |list: &HolderList| {
                list.holders.iter().any(|&holder| !map.keeps_slots(holder))
                    || is_concentrated(placement, domain_member_count, list)
            };
            let outcome = (self.relocate_stripes(WorkClass::Critical, is_critical).await)
                .and(self.relocate_stripes(WorkClass::Rebuild, |list| is_due(list) && is_urgent(list)).await);
            let balancing = self.balance_stripes(|list| is_due(list) && !is_urgent(list)).await;
            let deferral_deadline = balancing.clone().ok().flatten();
            let outcome = outcome.and(balancing.map(drop));
            let next_delay = delays.into_iter().min();
            self.group.damage.lock().relocation_obstacle = outcome
                .as_ref()
                .err()
                .map(|error| Obstacle::Failure(error.clone()))
                .or(next_delay.map(|(deadline, server)| Obstacle::Delay { server, deadline }))
                .or(deferral_deadline.map(|deadline| Obstacle::ClientLoad { deadline }));
            if self.back_off_after_failure(outcome, &mut backoff).await.is_err() {
                continue;
            }
            let has_delayed_stripe = !has_started && self.has_misplaced_stripe();
            let idle_check_time = deferral_deadline.map(|_| Instant::now() + IDLE_CHECK_INTERVAL);
            let deadlines = next_delay.map(|(deadline, _)| deadline).into_iter().chain(idle_check_time);
            if let Some(deadline) = deadlines.chain(has_delayed_stripe.then_some(start_time)).min() {
                _ = timeout_at(deadline, damage_checked.notified()).await;
            } else {
                *grace_deadline = None;
                // A pass that has vacated the substitutes ends that policy before further stripes use them.
                _ = self
                    .context
                    .read_group(self.group.id, |view| self.group.update_policy(&self.servers.placement, view));
                // Whatever remains on former members is blocked until the damage or the group's servers change.
                tokio::select! {
                    biased;
                    () = damage_checked.notified() => {}
                    // A commit needs only holders that are members, and may have chosen them under an older map.
                    () = index_changes.changed().then(|_| sleep(PLACEMENT_CHECK_INTERVAL)),
                        if self.servers.has_substitutes() => {}
                }
            }
        }
    }

    /// Moves the stripes that satisfy `is_selected`, which only unbalance the pool. If client load has deferred that, it
    /// returns the latest end of the deferral.
    async fn balance_stripes(self, is_selected: impl Fn(&HolderList) -> bool + Copy + Send) -> Result<Option<Instant>> {
        if !self.has_holder_list(is_selected)? {
            return Ok(None);
        }
        let (context, pass) = (self.context, DeferrablePass::default());
        let stored_bytes = context.sum_stored_bytes();
        let deadline = context.balance_deferral.lock().begin_pass(stored_bytes, Instant::now());
        let deadline = deadline.filter(|_| !context.pressure.is_group_under_pressure(self.group));
        if deadline.is_none() || !pass.defer_under_load(context) {
            Rebuild { pass: deadline.map(|_| &pass), ..self }.relocate_stripes(WorkClass::Rebuild, is_selected).await?;
        }
        if pass.is_deferred() {
            return Ok(deadline);
        }
        context.balance_deferral.lock().finish_pass(Instant::now());
        Ok(None)
    }

    fn has_holder_list(self, is_selected: impl Fn(&HolderList) -> bool) -> Result<bool> {
        self.context.read_group(self.group.id, |view| view.index.iter_holder_lists().any(|(_, list)| is_selected(list)))
    }

    fn has_misplaced_stripe(self) -> bool {
        let is_selected =
            |list: &HolderList| is_misplaced(&self.servers.placement, self.group.id, self.policy, &list.holders);
        self.has_holder_list(is_selected) == Ok(true)
    }

    /// Awaits `step`, which can take minutes, and meanwhile repairs the stripes that new reports show to be critical.
    async fn serve_reports_during(self, step: impl Future<Output = Result<()>>) -> Result<()> {
        let step_ended = Notify::new();
        let serve_reports = async {
            while timeout(REPORT_CHECK_INTERVAL, step_ended.notified()).await.is_err() {
                if self.group.damage.lock().has_reports() {
                    // Each report has also requested another round, which repeats what fails here.
                    _ = check_reports(self.context, self.group, self.servers).await;
                    _ = self.repair_stripes(WorkClass::Critical, self.scan_damaged_stripes()).await;
                }
            }
        };
        future::join(step.inspect(|_| step_ended.notify_one()), serve_reports).await.0
    }

    /// Returns the former members whose fragments must not move yet, each with the time at which they may.
    fn list_delays(self, start_time: Instant) -> Vec<(Instant, ServerId)> {
        let (downtimes, now) = (self.context.downtimes.lock(), Instant::now());
        let get_deadline = |server| downtimes.get_rebuild_time(server).map_or(start_time, |time| time.max(start_time));
        let servers = self.servers.iter_former_members().filter(|&server| !downtimes.is_start_unknown(server));
        let delays = servers.map(|server| (get_deadline(server), server));
        delays.filter(|(deadline, _)| *deadline > now).collect()
    }

    /// Returns `outcome`, after a delay if it is an error and this server still serves the group.
    async fn back_off_after_failure(self, outcome: Result<()>, backoff: &mut Backoff) -> Result<()> {
        match &outcome {
            Err(error) if self.context.read_group(self.group.id, |_| ()).is_ok() => {
                backoff.log_failure(format_args!("rebuild of group {}", self.group.id), error);
                backoff.wait_after_failure().await;
            }
            _ => *backoff = Backoff::default(),
        }
        outcome
    }

    async fn wait_for_new_holder(self, changes: &mut watch::Receiver<()>) {
        while changes.changed().await.is_ok()
            && self.context.read_group(self.group.id, |view| self.servers.has_new_holder(view)) == Ok(false)
        {}
    }

    /// Repairs the stripes whose holders satisfy `is_selected`. It scans the index only if there are any.
    async fn relocate_stripes(
        self,
        class: WorkClass,
        is_selected: impl Fn(&HolderList) -> bool + Copy + Send,
    ) -> Result<()> {
        if !self.has_holder_list(is_selected)? {
            return Ok(());
        }
        let pages = self.context.scan_stripes(self.group.id, is_selected);
        let pages = pages.map_ok(|(scope, stripes)| stripes.into_iter().map(|stripe| (scope, stripe)).collect());
        let outcome = self.repair_stripes(class, pages).await;
        epochstore_stripe::release_buffers();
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
        class: WorkClass,
        pages: impl Stream<Item = Result<Vec<(StripeScope, StripeLocation)>>> + Send,
    ) -> Result<()> {
        let stripes = pages.map_ok(|page| stream::iter(page).map(Ok)).try_flatten();
        let stripes = stripes.take_while(|_| future::ready(!self.pass.is_some_and(DeferrablePass::is_deferred)));
        let repairs = stripes
            .map(|item: Result<_>| async move {
                let (scope, stripe) = item?;
                self.store_repair(class, scope, stripe).await
            })
            .buffer_unordered(ORDER_COUNT_MAX)
            .filter_map(|result| future::ready(result.transpose()));
        let (sender, mut receiver) = mpsc::channel(BATCH_STRIPE_COUNT_MAX.get_value());
        let store_all = async move {
            let mut repairs = pin!(repairs);
            while let Some(repair) = repairs.next().await
                && sender.send(repair).await.is_ok()
            {}
            drop(sender);
        };
        // No count of failures ends the pass, because the next one would start with the same stripes.
        let mut outcome = Ok(());
        let log_all = async {
            while let Some(batch) = receive_batch(&mut receiver).await {
                let errors = self.log_repairs(batch).await;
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
        if class == WorkClass::Critical && unreadable_count != stripe.shape.parity_count.into() {
            return Ok(None);
        }
        let mut relocations = Vec::new();
        let result = match plan_repair(placement, scope.group, self.policy, &stripe, &damaged_holders) {
            RepairPlan::Healthy => return Ok(None),
            RepairPlan::Blocked => return self.recheck_damage(scope, &stripe, &damaged_holders).await.map(|()| None),
            RepairPlan::Move(moves) => {
                let sources = (0..)
                    .zip(&stripe.holders)
                    .filter(|(_, holder)| is_readable(placement.get_map(), **holder, &damaged_holders));
                let source_indexes = sources.map(|(index, _)| index).collect();
                self.store_moves(scope, &stripe, source_indexes, moves, &mut relocations).await
            }
            RepairPlan::Rewrite(redundancy) => rewrite_stripe(self.context, class, scope, stripe.id, redundancy).await,
        };
        match result {
            Err(_) if self.context.is_stripe_freed(scope, stripe.id) => Ok(None),
            Ok(()) if relocations.is_empty() && self.pass.is_some_and(DeferrablePass::is_deferred) => Ok(None),
            result => Ok(Some(StoredRepair { stripe: key, relocations, error: result.err() })),
        }
    }

    /// Executes `moves`, and adds to `relocations`. A full destination fails only its own move.
    async fn store_moves(
        self,
        scope: StripeScope,
        stripe: &StripeLocation,
        source_indexes: Vec<u8>,
        moves: Vec<FragmentMove>,
        relocations: &mut Vec<Relocation>,
    ) -> Result<()> {
        let send_order =
            |moves| self.dispatcher.move_fragments(scope, stripe, source_indexes.clone(), moves, self.pass);
        let results = match send_order(moves.clone()).await {
            Err(Error::NoSpace(_)) if moves.len() > 1 => {
                future::join_all(moves.into_iter().map(|item| send_order(vec![item]))).await
            }
            result => vec![result],
        };
        relocations.extend(results.iter().flatten().flatten());
        results.into_iter().try_for_each(|result| result.map(drop))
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
        errors.extend(repairs.iter().filter_map(|repair| repair.error.clone()));
        repairs.sort_unstable_by_key(|repair| repair.stripe);
        for repairs in repairs.chunk_by(|a, b| a.stripe.0 == b.stripe.0) {
            let relocations = repairs.iter().flat_map(|repair| &repair.relocations).copied().collect();
            let complete_count = repairs.iter().filter(|repair| repair.error.is_none()).count();
            match self.log_relocations(repairs[0].stripe.0, relocations).await {
                Ok(()) => self.context.counters.add_rebuilt_stripes(complete_count as u64),
                Err(error) => errors.push(error),
            }
        }
        errors
    }

    async fn log_relocations(self, container: ContainerId, relocations: Vec<Relocation>) -> Result<()> {
        if relocations.is_empty() {
            return Ok(());
        }
        let old_holders = BTreeSet::from_iter(relocations.iter().map(|relocation| relocation.old_holder));
        // A former member sweeps until it has no copy left, but a member has no reason to.
        for holder in old_holders.into_iter().filter(|holder| self.servers.get_members().contains(holder)) {
            let (session, scope) = (self.context.session.clone(), StripeScope { container, group: self.group.id });
            // The request precedes the entry, so that a cancellation does not omit it. The sweep starts much later.
            self.context.runtime.spawn(async move {
                _ = session.call_holder(holder, scope, FragmentRequest::ScheduleSweep, Default::default()).await;
            });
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
