//! Pushes the deletes of freed stripes to their holders.
//!
//! A push only makes reclamation prompt. One that is dropped, because the holder is down, the queue is full or the
//! leader crashes, loses nothing: the holder's sweep finds the same garbage.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use epochstore_protocol::{
    CopyId, FragmentId, FragmentRequest, Generation, GroupId, ServerId, StripeLocation, StripeScope, Threshold,
    define_threshold,
};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use smallvec::SmallVec;
use tokio::sync::Notify;

use crate::backoff::Backoff;
use crate::context::Context;
use crate::plan::is_reachable;

/// Upper bound of the fragments that are queued or in flight.
const PENDING_COUNT_MAX: u64 = 4 << 20;
/// Upper bound of the copies in one request.
const BATCH_COUNT_MAX: Threshold<usize> = define_threshold!(8192, 1..=4);
/// How long deletes accumulate before a request is sent.
const BATCH_DELAY: Duration = Duration::from_millis(20);
const ATTEMPT_COUNT_MAX: usize = 8;

#[derive(Default)]
struct State {
    queues: BTreeMap<ServerId, BTreeMap<StripeScope, Vec<FragmentId>>>,
    /// Per group, the count of fragments that are queued or in flight.
    pending_counts: BTreeMap<GroupId, u64>,
}

#[derive(Default)]
pub(crate) struct DeleteQueue {
    state: Mutex<State>,
    new_work: Notify,
}

impl DeleteQueue {
    pub fn insert_stripes(&self, scope: StripeScope, stripes: Vec<StripeLocation>) {
        let state = &mut *self.state.lock();
        let free_count = PENDING_COUNT_MAX.saturating_sub(state.pending_counts.values().sum());
        let pending_count = state.pending_counts.entry(scope.group).or_default();
        let fragments = stripes.iter().flat_map(|stripe| {
            (0..).zip(&stripe.holders).map(|(index, &holder)| (holder, FragmentId { stripe: stripe.id, index }))
        });
        for (holder, fragment) in fragments.take(free_count as usize) {
            state.queues.entry(holder).or_default().entry(scope).or_default().push(fragment);
            *pending_count += 1;
        }
        self.new_work.notify_one();
    }

    pub fn get_pending_count(&self, group: GroupId) -> u64 {
        self.state.lock().pending_counts.get(&group).copied().unwrap_or(0)
    }
}

/// Drains the queue, with at most one request in flight per holder, so that a silent holder delays no other.
pub(crate) async fn push_deletes(context: Arc<Context>) {
    let queue = &context.deletes;
    let mut busy_holders = BTreeSet::new();
    let mut pushes = FuturesUnordered::new();
    loop {
        let holders: Vec<_> = queue.state.lock().queues.keys().copied().collect();
        pushes.extend(
            holders
                .into_iter()
                .filter(|&holder| busy_holders.insert(holder))
                .map(|holder| push_to_holder(&context, holder)),
        );
        tokio::select! {
            biased;
            () = queue.new_work.notified() => {}
            Some(holder) = pushes.next() => {
                busy_holders.remove(&holder);
            }
        }
    }
}

async fn push_to_holder(context: &Context, holder: ServerId) -> ServerId {
    tokio::time::sleep(BATCH_DELAY).await;
    let scopes = context.deletes.state.lock().queues.remove(&holder).unwrap_or_default();
    for (scope, fragments) in scopes {
        for batch in fragments.chunks(BATCH_COUNT_MAX.get_value_for(fragments.len())) {
            push_batch(context, holder, scope, batch).await;
            *context.deletes.state.lock().pending_counts.entry(scope.group).or_default() -= batch.len() as u64;
        }
    }
    holder
}

async fn push_batch(context: &Context, holder: ServerId, scope: StripeScope, fragments: &[FragmentId]) {
    // A freed stripe id is never referenced again, so every generation of its copies is garbage.
    let copies: Vec<_> =
        fragments.iter().map(|&fragment| CopyId { fragment, generation: Generation(u32::MAX) }).collect();
    let mut backoff = Backoff::default();
    for _ in 0..ATTEMPT_COUNT_MAX {
        if !is_reachable(context.get_placement().get_map(), holder) {
            return;
        }
        match context.session.call_holder(holder, scope, FragmentRequest::Delete(copies.clone()), SmallVec::new()).await
        {
            Ok(_) => return,
            Err(error) => backoff.log_failure(format_args!("a delete on server {holder}"), &error),
        }
        backoff.wait_after_failure().await;
    }
}
