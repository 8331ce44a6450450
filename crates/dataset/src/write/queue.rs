//! The writes of one checkpoint handle that are still in flight.
//!
//! A put returns once its bytes are queued. One that fails or is cancelled after its arguments were accepted may be
//! missing in part, so the first failure is permanent.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use epochstore_client::{Error, ObjectId, Result, STREAM_UNIT_BYTES, Selection};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};

use crate::geometry::do_boxes_overlap;

/// Every write is charged at least this much, which bounds the count of writes in flight.
const WRITE_BYTES_MIN: usize = 64 << 10;

pub(crate) struct WriteQueue {
    step: i64,
    /// Upper bound of the bytes in copies of put buffers.
    copy_bytes_max: usize,
    budget: Arc<Semaphore>,
    state: Mutex<QueueState>,
}

#[derive(Default)]
struct QueueState {
    next_sequence: u64,
    pending: BTreeMap<u64, PendingWrite>,
    error: Option<Error>,
}

struct PendingWrite {
    /// The array and the bounding box of a write to an incremental variable.
    bounds: Option<(ObjectId, Selection)>,
    completion: Completion,
}

/// Closed when a write has ended and its data has been released.
type Completion = watch::Receiver<()>;

/// Keeps a write from counting as ended for as long as any of its data is referenced.
pub(super) struct DataTracker(watch::Sender<()>);

struct TrackedData {
    data: Bytes,
    _on_release: watch::Sender<()>,
}

/// Makes the queue fail if it is dropped without a result, by a cancellation or a panic.
pub(super) struct FailureGuard(Option<Arc<WriteQueue>>);

impl WriteQueue {
    pub(super) fn new(step: i64, copy_bytes_max: usize) -> Arc<Self> {
        Arc::new(Self {
            step,
            copy_bytes_max,
            budget: Arc::new(Semaphore::new(copy_bytes_max)),
            state: Mutex::default(),
        })
    }

    /// Waits until `copy_bytes` may be copied. A stream's unfinished unit may hold its share indefinitely.
    pub(super) async fn reserve_bytes(&self, copy_bytes: usize) -> OwnedSemaphorePermit {
        let permit_count = copy_bytes.clamp(WRITE_BYTES_MIN, self.copy_bytes_max - STREAM_UNIT_BYTES) as u32;
        self.budget.clone().acquire_many_owned(permit_count).await.expect("the budget is never closed")
    }

    /// Returns the first failure.
    pub(super) fn check_failure(&self) -> Result<()> {
        self.state.lock().error.clone().map_or(Ok(()), Err)
    }

    pub(super) fn record_failure(&self, error: Error) {
        self.state.lock().error.get_or_insert(error);
    }

    pub(super) fn create_guard(self: &Arc<Self>) -> FailureGuard {
        FailureGuard(Some(self.clone()))
    }

    /// Runs `write` as a task, after the earlier writes whose `bounds` overlap.
    pub(super) fn start_write<F: Future<Output = Result<()>> + Send>(
        self: &Arc<Self>,
        bounds: Option<(ObjectId, Selection)>,
        write: impl FnOnce(DataTracker) -> F + Send + 'static,
    ) -> Result<()> {
        let (done, completion) = watch::channel(());
        let mut state = self.state.lock();
        state.error.clone().map_or(Ok(()), Err)?;
        let mut predecessors = Vec::new();
        if let Some((array, selection)) = &bounds {
            let does_overlap =
                |other: &(ObjectId, Selection)| other.0 == *array && do_boxes_overlap(&other.1, selection);
            let overlapping =
                state.pending.values().filter(|earlier| earlier.bounds.as_ref().is_some_and(does_overlap));
            predecessors.extend(overlapping.map(|earlier| earlier.completion.clone()));
        }
        let sequence = state.next_sequence;
        state.next_sequence += 1;
        state.pending.insert(sequence, PendingWrite { bounds, completion });
        drop(state);

        // Owned by the task in this order, so that a failure is recorded before the completion is signalled.
        let (queue, signals) = (self.clone(), (self.create_guard(), done));
        tokio::spawn(async move {
            let signals = signals;
            wait_for_all(predecessors).await;
            let (on_release, released) = watch::channel(());
            // The attempt has failed after any error, so a chain of overlapping puts need not wait for a timeout each.
            let result = match queue.check_failure().map(|()| write(DataTracker(on_release))) {
                Ok(write) => write.await,
                Err(error) => Err(error),
            };
            // The caller may free a zero-copy buffer once the write has ended.
            wait_for_all(vec![released]).await;
            let _ = signals.0.record_result(result);
            queue.state.lock().pending.remove(&sequence);
        });
        Ok(())
    }

    /// Returns a future that waits for the writes that were started before this call, and yields the first failure.
    pub(super) fn wait_for_writes(self: &Arc<Self>) -> impl Future<Output = Result<()>> + use<> {
        let completions = self.state.lock().pending.values().map(|write| write.completion.clone()).collect();
        let queue = self.clone();
        async move {
            wait_for_all(completions).await;
            queue.check_failure()
        }
    }
}

impl DataTracker {
    pub(super) fn track_data(&self, data: Bytes) -> Bytes {
        Bytes::from_owner(TrackedData { data, _on_release: self.0.clone() })
    }
}

impl AsRef<[u8]> for TrackedData {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}

impl FailureGuard {
    pub(super) fn record_result(mut self, result: Result<()>) -> Result<()> {
        if let (Some(queue), Err(error)) = (self.0.take(), &result) {
            queue.record_failure(error.clone());
        }
        result
    }
}

impl Drop for FailureGuard {
    fn drop(&mut self) {
        if let Some(queue) = self.0.take() {
            let message = format!("a put of step {} was interrupted; abort the attempt", queue.step);
            queue.record_failure(Error::OutcomeUnknown(message));
        }
    }
}

async fn wait_for_all(completions: Vec<Completion>) {
    for mut completion in completions {
        // Nothing is ever sent, so this returns when the last sender is dropped.
        let _ = completion.changed().await;
    }
}
