//! Finds corruption before a read needs the data.
//!
//! As a holder, a server rewrites the pool service's files, verifies its index replicas and its fragments' checksums,
//! and reports bad fragments to their leaders. As a leader, it encodes each stripe again and compares the parity, which
//! finds a writer that stored wrong parity under a valid checksum. Rebuild repairs what either finds.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use epochstore_protocol::{
    Error, FRAGMENT_BYTES_MAX, FragmentId, Generation, Result, StripeId, StripeLocation, StripeScope,
};
use epochstore_storage::Target;
use epochstore_stripe::{rebuild_fragments, verify_fragment};
use futures::future::{join_all, try_join_all};
use futures::stream::BoxStream;
use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep, sleep_until};

use crate::FileRewriter;
use crate::backoff::Backoff;
use crate::context::Context;
use crate::damage_reports::{inform_holder, inform_leader};
use crate::plan::is_reachable;
use crate::scrub_pacer::{ScrubPacer, ScrubSize};
use crate::throttle::WorkClass;

/// The first background scrub starts this long after the process, or after one interval if that is shorter.
const START_DELAY: Duration = Duration::from_secs(10 * 60);
/// Upper bound of the fragments of one target that are verified concurrently.
const CONCURRENT_FRAGMENT_COUNT_MAX: usize = 16;
/// The same for the stripes that a server leads, per target.
const CONCURRENT_STRIPE_COUNT_MAX: usize = 4;
/// A pass takes hours, in which some holder or leader fails. These attempts at an item outlast its failover.
const ATTEMPT_COUNT_MAX: usize = 8;
/// A requested scrub waits this long for compaction to empty the damaged segments.
const EVACUATION_TIMEOUT: Duration = Duration::from_secs(60);
const EVACUATION_POLL_INTERVAL: Duration = Duration::from_millis(20);
const INVERSE_GOLDEN_RATIO: f64 = 0.618_033_988_749_895;

pub(crate) struct ScrubState {
    interval: Option<Duration>,
    rewrite_pool_files: FileRewriter,
    /// Requested scrubs run one after another.
    requested: tokio::sync::Mutex<()>,
}

impl ScrubState {
    pub fn new(interval: Option<Duration>, rewrite_pool_files: FileRewriter) -> Self {
        Self { interval, rewrite_pool_files, requested: tokio::sync::Mutex::new(()) }
    }
}

pub(crate) async fn run_background_scrubs(context: Arc<Context>) {
    let Some(interval) = context.scrub.interval else { return };
    sleep(START_DELAY.min(interval)).await;
    loop {
        let start = Instant::now();
        if let Err(error) = Scrub::new(&context, Some(interval)).verify_all().await {
            tracing::warn!(%error, "the background scrub could not verify everything");
        }
        sleep_until(start + interval).await;
    }
}

/// Fails once this server is marked down, because the reads of a hung disk would never end.
pub(crate) async fn run_requested_scrub(context: &Context) -> Result<()> {
    let server = context.instance.server;
    tokio::select! {
        biased;
        outcome = scrub_and_evacuate(context) => outcome,
        () = context.wait_for_placement(|placement| !is_reachable(placement.get_map(), server)) => {
            Err(Error::Unavailable(format!("server {server} was marked down or excluded during its scrub")))
        }
    }
}

async fn scrub_and_evacuate(context: &Context) -> Result<()> {
    let _exclusive = context.scrub.requested.lock().await;
    let outcome = Scrub::new(context, None).verify_all().await;
    let deadline = Instant::now() + EVACUATION_TIMEOUT;
    while context.targets.iter().any(Target::has_damaged_segments) {
        if Instant::now() >= deadline {
            return Err(Error::Unavailable(format!("damaged segments remain after timeout={EVACUATION_TIMEOUT:?}")));
        }
        sleep(EVACUATION_POLL_INTERVAL).await;
    }
    outcome
}

/// One pass.
struct Scrub<'a> {
    context: &'a Context,
    /// The time that a background scrub may take.
    interval: Option<Duration>,
    /// Once an item has failed, the pass is incomplete, and no other is attempted twice.
    has_failed: AtomicBool,
}

impl<'a> Scrub<'a> {
    fn new(context: &'a Context, interval: Option<Duration>) -> Self {
        Self { context, interval, has_failed: AtomicBool::new(false) }
    }

    /// Verifies all targets and the parity concurrently. It continues after errors, and returns the first.
    async fn verify_all(&self) -> Result<()> {
        let outcome = (self.context.scrub.rewrite_pool_files)().await;
        let targets = join_all(self.context.targets.iter().map(|target| self.verify_target(target)));
        let (target_outcomes, parity_outcome) = tokio::join!(targets, self.verify_groups());
        epochstore_stripe::release_buffers();
        target_outcomes.into_iter().fold(outcome, Result::and).and(parity_outcome)?;
        self.context.counters.record_complete_scrub();
        Ok(())
    }

    async fn verify_target(&self, target: &Target) -> Result<()> {
        for replica in target.verify_replicas().await {
            tracing::warn!(group = %replica.group, "an index replica is corrupt on disk and will be rewritten");
            self.context.hosts.rewrite_replica(replica);
        }
        let get_size = || {
            let status = target.get_status();
            ScrubSize { item_count: status.fragment_count, byte_count: status.stored_bytes }
        };
        let iter_fragments = |scope| target.iter_copies(scope, Generation(0)).map(move |copy| (scope, copy.fragment));
        let scopes = self.rotate_items(target.list_scopes());
        // The pass starts inside its first scope, and ends with the rest of that.
        let start = scopes.first().and_then(|&scope| {
            let skipped_count =
                self.compute_start_position(scopes.len()).fract() * iter_fragments(scope).count() as f64;
            iter_fragments(scope).nth(skipped_count as usize)
        });
        let is_skipped =
            move |item: &(StripeScope, FragmentId)| start.is_some_and(|start| item.0 == start.0 && *item < start);
        let skipped = scopes.first().copied().into_iter().flat_map(iter_fragments).take_while(is_skipped);
        let copies =
            stream::iter(scopes.into_iter().flat_map(iter_fragments).skip_while(is_skipped).chain(skipped)).boxed();
        let verify_item = |(scope, fragment)| self.verify_copy(target, scope, fragment);
        self.verify_items(copies, CONCURRENT_FRAGMENT_COUNT_MAX, get_size, verify_item).await
    }

    async fn verify_groups(&self) -> Result<()> {
        let groups = self.rotate_items(self.context.hosts.list_served_groups());
        let get_size = || {
            let mut size = ScrubSize::default();
            for &group in &groups {
                self.context.hosts.inspect_group(group, &mut |view| {
                    for usage in view.index.list_containers().into_iter().map(|id| view.index.get_usage(id, None)) {
                        size.item_count += usage.stripe_count;
                        size.byte_count += usage.stored_bytes;
                    }
                });
            }
            size
        };
        // The next pass of a new leader covers its group.
        let scan_group = |group| {
            let pages = self.context.scan_stripes(group, |_| true);
            pages.filter(move |page| std::future::ready(page.is_ok() || self.context.is_leader(group)))
        };
        let mut scan_outcome = Ok(());
        let stripes = stream::iter(groups.clone())
            .flat_map(scan_group)
            .flat_map(|page| stream::iter(page.map_err(|error| scan_outcome = Err(error))))
            .flat_map(|(scope, stripes)| stream::iter(stripes).map(move |stripe| (scope, stripe.id)));
        let concurrent_count = CONCURRENT_STRIPE_COUNT_MAX * self.context.targets.len().max(1);
        self.verify_items(stripes.boxed(), concurrent_count, get_size, |(scope, stripe)| {
            self.verify_parity(scope, stripe)
        })
        .await?;
        scan_outcome
    }

    /// Starts at another item in each incarnation, so that frequent restarts leave no item unverified forever.
    fn rotate_items<T>(&self, mut items: Vec<T>) -> Vec<T> {
        let first_index = self.compute_start_position(items.len()) as usize;
        items.rotate_left(first_index);
        items
    }

    /// Returns a position below `item_count`. Multiples of the golden ratio spread those of any consecutive incarnations
    /// evenly, so passes that each cover 1/n of the items leave no gap after about 2n restarts.
    fn compute_start_position(&self, item_count: usize) -> f64 {
        (f64::from(self.context.instance.incarnation.0) * INVERSE_GOLDEN_RATIO).fract() * item_count as f64
    }

    /// Calls `verify_item`, which returns the bytes that it has read, for each of `items`.
    async fn verify_items<T: Copy, F: Future<Output = Result<u64>>>(
        &self,
        items: BoxStream<'_, T>,
        concurrent_count: usize,
        get_size: impl Fn() -> ScrubSize + Send + Sync,
        verify_item: impl Fn(T) -> F,
    ) -> Result<()> {
        let pacer = &self.interval.map(|interval| ScrubPacer::new(&self.context.throttle, interval, get_size));
        let verify_item = &verify_item;
        let checks = items.map(|item| async move {
            if let Some(pacer) = pacer {
                pacer.wait_for_budget().await;
            }
            let (mut result, mut backoff) = (verify_item(item).await, Backoff::default());
            for _ in 1..ATTEMPT_COUNT_MAX {
                if result.is_err() && !self.has_failed.load(Ordering::Relaxed) {
                    backoff.wait_after_failure().await;
                    result = verify_item(item).await;
                }
            }
            self.has_failed.fetch_or(result.is_err(), Ordering::Relaxed);
            if let Some(pacer) = pacer {
                pacer.record_item(*result.as_ref().unwrap_or(&FRAGMENT_BYTES_MAX.into()));
            }
            result.map(|byte_count| self.context.counters.add_scrubbed_bytes(byte_count))
        });
        let results = checks.buffer_unordered(concurrent_count);
        results.fold(Ok(()), |outcome, result| std::future::ready(outcome.and(result))).await
    }

    async fn verify_copy(&self, target: &Target, scope: StripeScope, fragment: FragmentId) -> Result<u64> {
        let permit = self.context.throttle.admit_work(WorkClass::Scrub, FRAGMENT_BYTES_MAX as usize).await;
        let stored = target.read_fragment(scope, fragment, &[]).await;
        let byte_count = stored.as_ref().map_or(0, |stored| stored.len() as u64);
        let result = stored.and_then(|stored| verify_fragment(fragment, &stored));
        drop(permit);
        match result {
            Ok(_) => target.clear_damage(scope, fragment),
            Err(Error::FragmentNotFound) if !target.contains_fragment(scope, fragment) => {}
            Err(Error::FragmentNotFound | Error::Unavailable(_)) => {
                inform_leader(self.context, scope, fragment).await?
            }
            Err(_) => {
                let outcome = target.record_damage(scope, fragment).await;
                inform_leader(self.context, scope, fragment).await.and(outcome)?;
            }
        }
        Ok(byte_count)
    }

    async fn verify_parity(&self, scope: StripeScope, stripe: StripeId) -> Result<u64> {
        // A background scrub reaches a stripe long after it listed it, so the location is read again.
        let stripe = match self.context.read_group(scope.group, |view| view.index.get_stripe(scope.container, stripe)) {
            Err(_) if !self.context.is_leader(scope.group) => None,
            stripe => stripe?,
        };
        let (Some(stripe), Some(group)) = (stripe, self.context.get_group(scope.group)) else { return Ok(0) };
        let _permit = self.context.throttle.admit_work(WorkClass::Scrub, stripe.shape.payload_bytes as usize).await;
        let mut sources = Vec::new();
        for (index, stored) in self.fetch_reachable(scope, &stripe).await? {
            match stored {
                Some(stored) => sources.push((index, stored)),
                None => group.insert_report(scope.container, FragmentId { stripe: stripe.id, index }),
            }
        }
        let byte_count = sources.iter().map(|(_, stored)| stored.len() as u64).sum();
        let parities: Vec<_> = sources.iter().filter(|(index, _)| *index >= stripe.shape.data_count).collect();
        let indexes: Vec<_> = parities.iter().map(|(index, _)| *index).collect();
        // Rebuild counts a stripe that cannot be decoded.
        let Ok(expected) = rebuild_fragments(stripe.id, stripe.shape, &sources, &indexes) else {
            return Ok(byte_count);
        };
        for ((index, stored), expected) in parities.into_iter().zip(expected) {
            if expected.parts.concat() != *stored {
                tracing::warn!(stripe = %stripe.id, index, "a parity fragment does not match the data fragments");
                self.context.counters.add_corrupt_fragment();
                let holder = stripe.holders[usize::from(*index)];
                inform_holder(self.context, holder, scope, FragmentId { stripe: stripe.id, index: *index }).await;
                group.record_damage((scope.container, stripe.id), holder);
            }
        }
        Ok(byte_count)
    }

    /// Fetches the fragments on reachable holders. `None` stands for a missing or corrupt one.
    async fn fetch_reachable(&self, scope: StripeScope, stripe: &StripeLocation) -> Result<Vec<(u8, Option<Bytes>)>> {
        let placement = self.context.get_placement();
        let indexes = (0..).zip(&stripe.holders).filter(|(_, holder)| is_reachable(placement.get_map(), **holder));
        let indexes: Vec<u8> = indexes.map(|(index, _)| index).collect();
        try_join_all(
            indexes
                .into_iter()
                .map(|index| async move { Ok((index, self.context.fetch_fragment(scope, stripe, index).await?)) }),
        )
        .await
    }
}
