//! Finds corruption before a read needs the data.
//!
//! As a holder, a server rewrites the pool service's files, verifies its index replicas and its fragments' checksums,
//! and reports bad fragments to their leaders. As a leader, it encodes each stripe again and compares the parity, which
//! finds a writer that stored wrong parity under a valid checksum. Rebuild repairs what either finds.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochstore_protocol::{
    Error, FRAGMENT_BYTES_MAX, FragmentId, GroupId, Request, Result, StripeId, StripeLocation, StripeScope,
};
use epochstore_storage::Target;
use epochstore_stripe::{rebuild_fragments, verify_fragment};
use futures::future::try_join_all;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep, sleep_until};

use crate::FileRewriter;
use crate::context::Context;
use crate::plan::is_reachable;
use crate::throttle::WorkClass;

/// The first background scrub starts this long after the process, or after one interval if that is shorter.
const START_DELAY: Duration = Duration::from_secs(10 * 60);
/// Upper bound of the pause between two items, so that a nearly empty server finishes early.
const PAUSE_MAX: Duration = Duration::from_secs(10);
/// Upper bound of the items that a requested scrub verifies concurrently.
const CONCURRENT_ITEM_COUNT_MAX: usize = 16;
/// A requested scrub waits this long for compaction to empty the damaged segments.
const EVACUATION_TIMEOUT: Duration = Duration::from_secs(60);
const EVACUATION_POLL_INTERVAL: Duration = Duration::from_millis(20);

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
        // A server leads at most a third as many stripes as it holds fragments, so both parts fit in the interval.
        let fragment_count: u64 = context.targets.iter().map(|target| target.get_status().fragment_count).sum();
        let pause = interval.div_f64(2.0 * fragment_count.max(1) as f64).min(PAUSE_MAX);
        if let Err(error) = (Scrub { context: &context, pause: Some(pause) }).verify_all().await {
            tracing::warn!(%error, "the background scrub could not verify everything");
        }
        sleep_until(start + interval).await;
    }
}

pub(crate) async fn run_requested_scrub(context: &Context) -> Result<()> {
    let _exclusive = context.scrub.requested.lock().await;
    let outcome = Scrub { context, pause: None }.verify_all().await;
    let deadline = Instant::now() + EVACUATION_TIMEOUT;
    while context.targets.iter().any(Target::has_damaged_segments) {
        if Instant::now() >= deadline {
            return Err(Error::Unavailable(format!("damaged segments remain after timeout={EVACUATION_TIMEOUT:?}")));
        }
        sleep(EVACUATION_POLL_INTERVAL).await;
    }
    outcome
}

#[derive(Clone, Copy)]
struct Scrub<'a> {
    context: &'a Context,
    /// The pause before each item of a background scrub.
    pause: Option<Duration>,
}

impl Scrub<'_> {
    /// Continues after errors, and returns the first.
    async fn verify_all(self) -> Result<()> {
        let mut outcome = (self.context.scrub.rewrite_pool_files)().await;
        for target in &self.context.targets {
            for replica in target.verify_replicas().await {
                tracing::warn!(group = %replica.group, "an index replica is corrupt on disk and will be rewritten");
                self.context.hosts.rewrite_replica(replica);
            }
            for scope in self.rotate_items(target.list_scopes()) {
                let copies = stream::iter(target.list_copies(scope));
                let checks = copies.map(|copy| self.verify_copy(target, scope, copy.fragment));
                outcome = outcome.and(self.run_checks(checks).await);
            }
        }
        for group in self.rotate_items(self.context.hosts.list_served_groups()) {
            outcome = outcome.and(self.verify_group(group).await);
        }
        epochstore_stripe::release_buffers();
        outcome
    }

    /// Starts at another item in each incarnation, so that frequent restarts leave no item unverified forever.
    fn rotate_items<T>(self, mut items: Vec<T>) -> Vec<T> {
        let first_index = (self.context.instance.incarnation.0 as usize).checked_rem(items.len()).unwrap_or(0);
        items.rotate_left(first_index);
        items
    }

    async fn run_checks(self, checks: impl Stream<Item: Future<Output = Result<()>>>) -> Result<()> {
        let paced = checks.map(|check| async move {
            if let Some(pause) = self.pause {
                sleep(pause).await;
            }
            check.await
        });
        let results = paced.buffer_unordered(if self.pause.is_some() { 1 } else { CONCURRENT_ITEM_COUNT_MAX });
        results.fold(Ok(()), |outcome, result| std::future::ready(outcome.and(result))).await
    }

    async fn verify_copy(self, target: &Target, scope: StripeScope, fragment: FragmentId) -> Result<()> {
        let permit = self.context.throttle.admit_work(WorkClass::Scrub, FRAGMENT_BYTES_MAX as usize).await;
        let result = target.read_fragment(scope, fragment, &[]).await.and_then(|stored| {
            self.context.counters.add_scrubbed_bytes(stored.len() as u64);
            verify_fragment(fragment, &stored)
        });
        drop(permit);
        if result.is_ok() || !target.contains_fragment(scope, fragment) && result == Err(Error::FragmentNotFound) {
            return Ok(());
        }
        let leader = self.context.get_placement().find_layout(scope.group).and_then(|layout| layout.get_leader());
        let leader = leader.ok_or_else(|| Error::Unavailable(format!("group {} has no leader", scope.group)))?;
        self.context.session.call_server(leader, Request::ReportBadFragment { scope, fragment }).await.map(drop)
    }

    async fn verify_group(self, group: GroupId) -> Result<()> {
        let pages = self.context.scan_stripes(group, |_| true);
        let stripes = pages.map_ok(|(scope, stripes)| stream::iter(stripes).map(move |stripe| Ok((scope, stripe))));
        let checks = stripes.try_flatten().map(|item: Result<_>| async move {
            let (scope, stripe) = item?;
            self.verify_parity(scope, stripe.id).await
        });
        self.run_checks(checks).await
    }

    async fn verify_parity(self, scope: StripeScope, stripe: StripeId) -> Result<()> {
        // A background scrub reaches a stripe long after it listed it, so the location is read again.
        let stripe = self.context.read_group(scope.group, |view| view.index.get_stripe(scope.container, stripe))?;
        let (Some(stripe), Some(group)) = (stripe, self.context.get_group(scope.group)) else { return Ok(()) };
        let _permit = self.context.throttle.admit_work(WorkClass::Scrub, stripe.shape.payload_bytes as usize).await;
        let mut sources = Vec::new();
        for (index, stored) in self.fetch_reachable(scope, &stripe).await? {
            match stored {
                Some(stored) => sources.push((index, stored)),
                None => group.insert_report(scope.container, FragmentId { stripe: stripe.id, index }),
            }
        }
        self.context.counters.add_scrubbed_bytes(sources.iter().map(|(_, stored)| stored.len() as u64).sum());
        let parities: Vec<_> = sources.iter().filter(|(index, _)| *index >= stripe.shape.data_count).collect();
        let indexes: Vec<_> = parities.iter().map(|(index, _)| *index).collect();
        // Rebuild counts a stripe that cannot be decoded.
        let Ok(expected) = rebuild_fragments(stripe.id, stripe.shape, &sources, &indexes) else { return Ok(()) };
        for ((index, stored), expected) in parities.into_iter().zip(expected) {
            if expected.parts.concat() != *stored {
                tracing::warn!(stripe = %stripe.id, index, "a parity fragment does not match the data fragments");
                self.context.counters.add_corrupt_fragment();
                group.record_damage((scope.container, stripe.id), stripe.holders[usize::from(*index)]);
            }
        }
        Ok(())
    }

    /// Fetches the fragments on reachable holders. `None` stands for a missing or corrupt one.
    async fn fetch_reachable(self, scope: StripeScope, stripe: &StripeLocation) -> Result<Vec<(u8, Option<Bytes>)>> {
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
