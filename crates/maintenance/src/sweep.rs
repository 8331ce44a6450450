//! A holder's search for garbage that no pushed delete reached.
//!
//! The holder lists its copies of a scope, and the group's leader classifies them. Only copies that the leader calls
//! garbage for good are deleted. A sweep is limited to the copies from some generation on, so its messages are
//! proportional to what changed:
//!
//! | cause | garbage | copies swept |
//! |---|---|---|
//! | a copy was stored | its client or its rebuild died before the commit | the new ones |
//! | this server started or was readmitted | it missed deletes | all |
//! | a group's leader or replicas changed | queued deletes were lost | all of the group |
//! | this server is not a member of a group | relocations replaced its copies | all of the group, until none is left |
//! | a leader sent `ScheduleSweep` | relocations replaced a substitute's copies | all of the scope |
//! | [`FULL_SWEEP_INTERVAL`] passed | anything else | all |
//! | a client waits for an idle pool to settle | any of these | all, with an early expiry fence |
//!
//! A server with many fragments sweeps all copies of a scope slowly and on a schedule of its own, so that those sweeps
//! delay neither a checkpoint nor the sweeps of new copies.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use epochstore_placement::Placement;
use epochstore_protocol::timeouts::REFUSAL_DELAY;
use epochstore_protocol::{
    CopyId, Error, Generation, GroupId, GroupReply, GroupRequest, Result, ServerInstance, StripeScope, Threshold,
    define_threshold,
};
use epochstore_session::Session;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until};

use crate::context::Context;

/// The delay before new, undecided or misplaced copies are swept. By then nearly every write has committed.
const REPEAT_DELAY: Duration = Duration::from_secs(20);
/// The delay before a sweep that a map change caused, which lets the failover finish.
const MAP_CHANGE_DELAY: Duration = Duration::from_secs(1);
/// A copy is scheduled when it arrives, but listed only once it is durable. A due sweep waits this long for that.
const DURABILITY_DELAY: Duration = Duration::from_secs(1);
/// An undisturbed leader decides a copy within 75 s of its first sweep.
const UNDECIDED_SECONDS_MAX: u32 = 100;
const FULL_SWEEP_INTERVAL: Duration = Duration::from_secs(60 * 60);
/// Upper bound of the copies in one request, which the leader classifies while commits wait.
pub(crate) const BATCH_COUNT_MAX: Threshold<usize> = define_threshold!(2048, 1..=4);
pub(crate) const CONCURRENT_SCOPE_COUNT_MAX: usize = 8;
/// With this many fragments, those of one full-size checkpoint, a server's sweeps of all copies are slow ones.
const SLOW_SWEEP_FRAGMENT_COUNT_MIN: u64 = 1 << 20;
/// The pause before each full request of a slow sweep, unless the target is full. A server then sweeps up to 240 million copies
/// per hour, which takes the leaders a few percent of a core.
const SLOW_BATCH_DELAY: Duration = Duration::from_millis(250);
/// Upper bound of the scheduled scopes. The full sweep covers those that do not fit.
const SCOPE_COUNT_MAX: usize = 1 << 20;
/// A requested sweep repeats at this interval while copies are undecided, for longer than an early fence takes.
const REQUESTED_REPEAT_DELAY: Duration = Duration::from_millis(250);
const REQUESTED_ROUND_COUNT_MAX: usize = 24;
const ALL_GENERATIONS: Generation = Generation(0);

type CopyFilter<'a> = dyn Fn(&CopyId) -> bool + Sync + 'a;

/// A planned sweep of one scope.
#[derive(Clone, Copy)]
struct Sweep {
    first_generation: Generation,
    deadline: Instant,
}

#[derive(Default)]
struct SweepQueue {
    sweeps: Mutex<BTreeMap<StripeScope, Sweep>>,
    new_deadline: Notify,
}

#[derive(Default)]
pub(crate) struct SweepSchedule {
    fast: SweepQueue,
    slow: SweepQueue,
    store_refused: Notify,
}

impl SweepSchedule {
    /// Costs one map lookup if `scope` is already scheduled.
    pub fn insert_new_copy(&self, scope: StripeScope, generation: Generation) {
        if let Some(sweep) = self.fast.sweeps.lock().get_mut(&scope) {
            sweep.first_generation = sweep.first_generation.min(generation);
            return;
        }
        self.fast.schedule_sweep(scope, generation, REPEAT_DELAY);
    }

    pub fn record_refusal(&self) {
        self.store_refused.notify_one();
    }
}

impl SweepQueue {
    fn schedule_sweep(&self, scope: StripeScope, first_generation: Generation, delay: Duration) {
        let deadline = Instant::now() + delay;
        let mut sweeps = self.sweeps.lock();
        if sweeps.len() < SCOPE_COUNT_MAX {
            let sweep = sweeps.entry(scope).or_insert(Sweep { first_generation, deadline });
            sweep.first_generation = sweep.first_generation.min(first_generation);
            sweep.deadline = sweep.deadline.min(deadline);
            self.new_deadline.notify_one();
        }
    }
}

fn choose_queue(context: &Context, first_generation: Generation) -> &SweepQueue {
    let count_fragments = || context.stores.iter().map(|store| store.get_status().fragment_count).sum::<u64>();
    let is_slow = first_generation == ALL_GENERATIONS && count_fragments() >= SLOW_SWEEP_FRAGMENT_COUNT_MIN;
    if is_slow { &context.sweeps.slow } else { &context.sweeps.fast }
}

/// Schedules a sweep of all copies in the groups that satisfy `is_selected`.
pub(crate) fn schedule_groups(context: &Context, is_selected: impl Fn(GroupId) -> bool) {
    let queue = choose_queue(context, ALL_GENERATIONS);
    for scope in context.stores.iter().flat_map(|store| store.list_scopes()).filter(|scope| is_selected(scope.group)) {
        queue.schedule_sweep(scope, ALL_GENERATIONS, MAP_CHANGE_DELAY);
    }
}

/// Schedules a sweep of all copies of `scope`, some of which its leader is relocating.
pub(crate) fn schedule_relocated_scope(context: &Context, scope: StripeScope) {
    choose_queue(context, ALL_GENERATIONS).schedule_sweep(scope, ALL_GENERATIONS, REPEAT_DELAY);
}

/// Schedules the sweeps that the start, map changes and the passage of time call for, and wakes the rebuilds.
pub(crate) async fn follow_placements(context: Arc<Context>) {
    let mut placements = context.placements.clone();
    let mut previous = placements.borrow_and_update().clone();
    let mut full_sweeps = tokio::time::interval(FULL_SWEEP_INTERVAL);
    loop {
        tokio::select! {
            biased;
            _ = full_sweeps.tick() => schedule_groups(&context, |_| true),
            result = placements.changed() => {
                let Ok(()) = result else { return };
                let current = placements.borrow_and_update().clone();
                schedule_groups(&context, |group| is_group_affected(&context, &previous, &current, group));
                previous = current;
                context.new_placement.notify_waiters();
            }
        }
    }
}

fn is_group_affected(context: &Context, previous: &Placement, current: &Placement, group: GroupId) -> bool {
    let (Some(old), Some(new)) = (previous.find_layout(group), current.find_layout(group)) else { return false };
    let server = context.instance.server;
    let has_changed = |&server| current.get_map().get_server(server) != previous.get_map().get_server(server);
    old.members.contains(&server) != new.members.contains(&server)
        || old.replicas != new.replicas
        || new.replicas.iter().chain([&server]).any(has_changed)
}

/// Deletes the fragments of deleted containers.
pub(crate) async fn follow_catalogs(context: Arc<Context>) {
    let mut catalogs = context.catalogs.clone();
    let mut deleted_count = 0;
    loop {
        let catalog = catalogs.borrow_and_update().clone();
        // Most catalog versions only move a horizon.
        let new_deleted_count = (catalog.last_container.0 as usize).saturating_sub(catalog.containers.len());
        if std::mem::replace(&mut deleted_count, new_deleted_count) != new_deleted_count {
            for store in &context.stores {
                let mut containers: Vec<_> = store.list_scopes().into_iter().map(|scope| scope.container).collect();
                containers.sort_unstable();
                containers.dedup();
                containers.into_iter().filter(|&id| catalog.is_deleted(id)).for_each(|id| store.delete_container(id));
            }
        }
        if catalogs.changed().await.is_err() {
            return;
        }
    }
}

/// Executes the scheduled sweeps.
pub(crate) async fn run_sweeps(context: Arc<Context>) {
    let SweepSchedule { fast, slow, .. } = &context.sweeps;
    futures::future::join(run_queue(&context, fast, None), run_queue(&context, slow, Some(SLOW_BATCH_DELAY))).await;
}

async fn run_queue(context: &Context, queue: &SweepQueue, batch_delay: Option<Duration>) {
    loop {
        let now = Instant::now();
        let due: Vec<_> = queue.sweeps.lock().extract_if(.., |_, sweep| sweep.deadline <= now).collect();
        if !due.is_empty() {
            sleep(DURABILITY_DELAY).await;
        }
        let sweep_due_scope = async |(scope, sweep): (StripeScope, Sweep)| {
            let repeated_generation =
                match sweep_scope(context, scope, sweep.first_generation, &|_| true, batch_delay).await {
                    Ok(remainder) => {
                        expire_overdue_copies(context, scope.group, remainder.first_undecided).await;
                        if remainder.has_misplaced_copies { Some(ALL_GENERATIONS) } else { remainder.first_undecided }
                    }
                    Err(error) => {
                        tracing::debug!(group = %scope.group, %error, "a sweep failed and will be retried");
                        Some(sweep.first_generation)
                    }
                };
            if let Some(generation) = repeated_generation {
                choose_queue(context, generation).schedule_sweep(scope, generation, REPEAT_DELAY);
            }
        };
        stream::iter(due).for_each_concurrent(CONCURRENT_SCOPE_COUNT_MAX, sweep_due_scope).await;
        let deadline = queue.sweeps.lock().values().map(|sweep| sweep.deadline).min();
        tokio::select! {
            biased;
            () = queue.new_deadline.notified() => {}
            () = sleep_until(deadline.unwrap_or(now)), if deadline.is_some() => {}
        }
    }
}

/// Moves the expiry fence if the leader's own timer is late, because each reconfiguration restarts that.
async fn expire_overdue_copies(context: &Context, group: GroupId, first_undecided: Option<Generation>) {
    let overdue = Generation(context.session.get_generation().0.saturating_sub(UNDECIDED_SECONDS_MAX));
    if first_undecided.is_some_and(|first| first < overdue) {
        // The next sweep repeats a failed request.
        _ = context.session.call_group(group, GroupRequest::Expire(overdue)).await;
    }
}

/// Sweeps every scope now. The copies that it leaves undecided are those of writes that started meanwhile, or that have
/// a generation from a faster clock, and the scheduled sweeps cover them.
pub(crate) async fn run_requested_sweep(context: &Context) -> Result<()> {
    let scopes: Vec<_> = context.stores.iter().flat_map(|store| store.list_scopes()).collect();
    let sweeps = stream::iter(scopes).map(Ok);
    sweeps
        .try_for_each_concurrent(CONCURRENT_SCOPE_COUNT_MAX, |scope| {
            sweep_with_early_fence(context, scope, ALL_GENERATIONS, &|_| true)
        })
        .await
}

/// Deletes the fragments of writes that failed on a full target, without waiting for the expiry window.
pub(crate) async fn sweep_after_refusals(context: Arc<Context>) {
    loop {
        context.sweeps.store_refused.notified().await;
        sleep(REFUSAL_DELAY).await;
        sweep_new_copies(&context, &|_| true).await;
    }
}

/// Sweeps the scheduled scopes now, with an early fence past the undecided copies that satisfy `is_abandoned`.
pub(crate) async fn sweep_new_copies(context: &Context, is_abandoned: &CopyFilter<'_>) {
    let scheduled = context.sweeps.fast.sweeps.lock().clone();
    let sweep_early = |(scope, sweep): (StripeScope, Sweep)| async move {
        if let Err(error) = sweep_with_early_fence(context, scope, sweep.first_generation, is_abandoned).await {
            tracing::debug!(group = %scope.group, %error, "an early sweep failed; the scheduled one follows");
        }
    };
    stream::iter(scheduled).for_each_concurrent(CONCURRENT_SCOPE_COUNT_MAX, sweep_early).await;
}

async fn sweep_with_early_fence(
    context: &Context,
    scope: StripeScope,
    first_generation: Generation,
    is_abandoned: &CopyFilter<'_>,
) -> Result<()> {
    let mut remainder = sweep_scope(context, scope, first_generation, is_abandoned, None).await?;
    let Some(last_undecided) = remainder.last_undecided else { return Ok(()) };
    for _ in 0..REQUESTED_ROUND_COUNT_MAX {
        let Some(first_undecided) = remainder.first_undecided.filter(|&first| first <= last_undecided) else { break };
        context.session.call_group(scope.group, GroupRequest::Expire(last_undecided)).await?;
        sleep(REQUESTED_REPEAT_DELAY).await;
        remainder = sweep_scope(context, scope, first_undecided, is_abandoned, None).await?;
    }
    Ok(())
}

/// The copies that a sweep leaves for a later one.
#[derive(Default)]
struct Remainder {
    /// The lowest and highest generation of the unreferenced copies that a commit can still name.
    first_undecided: Option<Generation>,
    last_undecided: Option<Generation>,
    /// Whether this server keeps copies although it is not a member of the group.
    has_misplaced_copies: bool,
}

/// Deletes the garbage among the copies from `first_generation` on. Only the undecided copies that satisfy
/// `is_selected` count for the result.
async fn sweep_scope(
    context: &Context,
    scope: StripeScope,
    first_generation: Generation,
    is_selected: &CopyFilter<'_>,
    batch_delay: Option<Duration>,
) -> Result<Remainder> {
    let mut remainder = Remainder::default();
    if context.get_catalog().is_deleted(scope.container) {
        context.stores.iter().for_each(|store| store.delete_container(scope.container));
        return Ok(remainder);
    }
    let placement = context.get_placement();
    let Some(layout) = placement.find_layout(scope.group) else { return Ok(remainder) };
    let is_member = layout.members.contains(&context.instance.server);
    for store in context.stores.iter().filter(|store| store.has_owner()) {
        let mut copies = store.iter_copies(scope, first_generation).peekable();
        while let Some(first) = copies.next() {
            let mut batch = vec![first];
            while let Some(copy) = copies.next_if(|_| !BATCH_COUNT_MAX.is_reached_by(batch.len())) {
                batch.push(copy);
            }
            if let Some(delay) = batch_delay.filter(|_| store.get_status().full_target_count == 0) {
                sleep(delay.mul_f64(batch.len() as f64 / BATCH_COUNT_MAX.get_default() as f64)).await;
            }
            let (garbage, mut undecided) = classify_copies(context, scope, &batch).await?;
            undecided.retain(is_selected);
            store.delete_copies(scope, &garbage);
            let generations = || undecided.iter().map(|copy| copy.generation);
            remainder.first_undecided = generations().chain(remainder.first_undecided).min();
            remainder.last_undecided = generations().chain(remainder.last_undecided).max();
            remainder.has_misplaced_copies |= !is_member && garbage.len() < batch.len();
        }
    }
    Ok(remainder)
}

/// Returns the garbage and the undecided ones among `copies`.
pub(crate) async fn classify_copies(
    context: &Context,
    scope: StripeScope,
    copies: &[CopyId],
) -> Result<(Vec<CopyId>, Vec<CopyId>)> {
    classify_holder_copies(&context.session, scope, context.instance, copies).await
}

/// Like [`classify_copies`], as if `holder` had `copies`.
pub(crate) async fn classify_holder_copies(
    session: &Session,
    scope: StripeScope,
    holder: ServerInstance,
    copies: &[CopyId],
) -> Result<(Vec<CopyId>, Vec<CopyId>)> {
    let request = GroupRequest::FindGarbage { container: scope.container, holder, copies: copies.to_vec() };
    match session.call_group(scope.group, request).await? {
        GroupReply::Garbage { garbage, undecided } => Ok((garbage, undecided)),
        reply => Err(Error::Malformed(format!("group {} answered FindGarbage with {reply:?}", scope.group))),
    }
}
