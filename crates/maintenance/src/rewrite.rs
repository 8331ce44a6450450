//! Executes the index's rewrite plans: for aggregation, and for stripes that are wider than their group.

mod burst;

use std::sync::Arc;

use bytes::Bytes;
use epochstore_group::{MaintenanceCommand, StripeSwap};
use epochstore_index::RewritePlan;
use epochstore_protocol::{
    ContainerId, Error, GroupId, Redundancy, Result, RetentionPressure, Span, StripeId, StripeScope, StripeSlice,
};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};

use self::burst::{BurstDetector, SAMPLE_INTERVAL};
use crate::backoff::Backoff;
use crate::context::Context;
use crate::led_group::LedGroup;
use crate::throttle::WorkClass;

/// Upper bound of the source stripes that one rewrite reads concurrently. A plan over small writes has thousands, and
/// each read takes a round trip through servers that those writes keep busy.
const CONCURRENT_SOURCE_COUNT_MAX: usize = 512;
/// Upper bound of the slices that one rewrite reads at a time. Each takes about 180 bytes of memory, whatever its length.
const BATCH_SLICE_COUNT_MAX: usize = 1 << 15;
/// A burst postpones aggregation only while the index memory is below its limit divided by this.
const BURST_MEMORY_DIVISOR: u64 = 4;

/// Runs for the life of the process, and is idle while `group` has no rewrite work on this server.
pub(crate) async fn run_aggregation(context: Arc<Context>, group: Arc<LedGroup>) {
    let mut changes = group.watch_changes();
    let mut backoff = Backoff::default();
    let mut detector = BurstDetector::new(Instant::now());
    loop {
        let is_postponed = is_postponed(&context, &group, &mut detector);
        changes.mark_unchanged();
        match aggregate_containers(&context, group.id, is_postponed).await {
            Ok(true) => backoff = Backoff::default(),
            Ok(false) if is_postponed => sleep(SAMPLE_INTERVAL).await,
            Ok(false) => {
                if changes.changed().await.is_err() {
                    return;
                }
            }
            Err(error) => {
                backoff.log_failure(format_args!("aggregation of group {}", group.id), &error);
                backoff.wait_after_failure().await;
            }
        }
    }
}

fn is_postponed(context: &Context, group: &LedGroup, detector: &mut BurstDetector) -> bool {
    let Ok(write_count) = context.read_group(group.id, |view| view.index.get_write_count()) else { return false };
    let memory = context.hosts.get_memory_budget();
    detector.detect_burst(Instant::now(), write_count, context.throttle.is_under_load())
        && !context.pressure.is_group_under_pressure(group)
        && memory.get_used_bytes() < memory.get_limit_bytes() / BURST_MEMORY_DIVISOR
}

fn get_quota_pressure(context: &Context, container: ContainerId) -> RetentionPressure {
    context.get_catalog().quotas.get(&container).map(|quota| quota.get_retention_pressure()).unwrap_or_default()
}

/// Executes one plan per container, so that none starves another. If aggregation `is_postponed`, those are only the
/// containers whose quota is short. Returns whether any made progress, and fails only if none did.
async fn aggregate_containers(context: &Context, group: GroupId, is_postponed: bool) -> Result<bool> {
    let is_due = |&id: &ContainerId| !is_postponed || get_quota_pressure(context, id) > RetentionPressure::None;
    let containers = context.read_group(group, |view| {
        let containers = view.active_containers.iter().copied().filter(is_due);
        Vec::from_iter(containers.filter(|&id| view.index.has_rewrite_work(id)))
    });
    let (mut has_progressed, mut outcome) = (false, Ok(false));
    for container in containers.unwrap_or_default() {
        match aggregate_container(context, StripeScope { container, group }).await {
            Ok(has_executed) => has_progressed |= has_executed,
            Err(error) => outcome = Err(error),
        }
    }
    if has_progressed { Ok(true) } else { outcome }
}

async fn aggregate_container(context: &Context, scope: StripeScope) -> Result<bool> {
    let Some(plan) = context.read_group(scope.group, |view| view.index.plan_rewrite(scope.container))?? else {
        return Ok(false);
    };
    let Some(record) = context.get_catalog().containers.get(&scope.container).cloned() else {
        return Err(Error::NotFound(format!("container {} is not in this server's catalog", scope.container)));
    };
    let is_space_short = context.pressure.is_under_pressure()
        || get_quota_pressure(context, scope.container) == RetentionPressure::Severe;
    let class = if is_space_short { WorkClass::Reclamation } else { WorkClass::Aggregation };
    let payload_bytes = plan.get_payload_bytes();
    execute_plan(context, class, scope, plan, record.options.redundancy).await?;
    context.counters.add_rewritten_bytes(u64::from(payload_bytes));
    Ok(true)
}

/// Moves the live bytes of `stripe` into stripes no wider than `redundancy`, which frees it.
pub(crate) async fn rewrite_stripe(
    context: &Context,
    class: WorkClass,
    scope: StripeScope,
    stripe: StripeId,
    redundancy: Redundancy,
) -> Result<()> {
    while let Some(plan) = context.read_group(scope.group, |view| {
        view.index.plan_stripe_rewrite(scope.container, stripe, redundancy.data_count)
    })?? {
        execute_plan(context, class, scope, plan, redundancy).await?;
    }
    if context.is_stripe_freed(scope, stripe) {
        return Ok(());
    }
    Err(Error::Unavailable(format!("stripe {stripe} belongs to an undecided cross-group commit")))
}

async fn execute_plan(
    context: &Context,
    class: WorkClass,
    scope: StripeScope,
    plan: RewritePlan,
    redundancy: Redundancy,
) -> Result<()> {
    let mut stripe = None;
    if plan.get_payload_bytes() > 0 {
        let _permit = context.throttle.admit_work(class, plan.get_payload_bytes() as usize).await;
        let payload = read_payload(context, scope, &plan).await?;
        context.synchronize_clock(scope.group)?;
        stripe = Some(context.session.store_stripe(scope, redundancy, payload).await?);
    }
    let swap = plan.into_swap(stripe.as_ref())?;
    let swaps = vec![StripeSwap { swap, receipts: stripe.map_or_else(Vec::new, |stripe| stripe.receipts) }];
    context.log_command(scope.group, MaintenanceCommand::Swap { container: scope.container, swaps }).await
}

/// Returns the payload of the plan's new stripe.
async fn read_payload(context: &Context, scope: StripeScope, plan: &RewritePlan) -> Result<Vec<Bytes>> {
    let (mut slices, mut payload) = (plan.iter_slices(), Vec::with_capacity(plan.get_payload_bytes() as usize));
    loop {
        let batch = Vec::from_iter(slices.by_ref().take(BATCH_SLICE_COUNT_MAX));
        if batch.is_empty() {
            return Ok(vec![plan.build_payload(payload).into()]);
        }
        read_slices(context, scope, plan, &batch, &mut payload).await?;
    }
}

/// Appends the bytes of `batch` to `payload`, with one read per source stripe.
async fn read_slices(
    context: &Context,
    scope: StripeScope,
    plan: &RewritePlan,
    batch: &[StripeSlice],
    payload: &mut Vec<u8>,
) -> Result<()> {
    // Per source, the payload offset and the range of each of its slices.
    let mut slices = vec![(Vec::new(), Vec::<Span>::new()); plan.sources.len()];
    let mut payload_bytes = payload.len();
    for slice in batch {
        let source = plan.sources.binary_search_by_key(&slice.stripe, |source| source.id);
        let (offsets, ranges) = &mut slices[source.expect("a plan lists the source of each slice")];
        offsets.push(payload_bytes);
        ranges.push(slice.range);
        payload_bytes += slice.range.length as usize;
    }
    let sources = Vec::from_iter((0..slices.len()).filter(|&source| !slices[source].1.is_empty()));
    let mut reads = stream::iter(sources)
        .map(|source| {
            let (offsets, ranges) = &slices[source];
            context.session.read_stripe(scope, &plan.sources[source], ranges).map_ok(move |pieces| (offsets, pieces))
        })
        .buffer_unordered(CONCURRENT_SOURCE_COUNT_MAX);
    // The pieces are copied at once: a piece of one byte would otherwise keep a whole fetched block in memory.
    payload.resize(payload_bytes, 0);
    while let Some((offsets, ranges)) = reads.try_next().await? {
        for (mut offset, pieces) in offsets.iter().copied().zip(ranges) {
            for piece in pieces {
                payload[offset..][..piece.len()].copy_from_slice(&piece);
                offset += piece.len();
            }
        }
    }
    Ok(())
}
