//! The puts of one process that are still in flight.
//!
//! A put returns once its bytes are queued. To keep a process that then dies from leaving holes in a complete
//! checkpoint, the queue is registered in the pool from its first put to its next successful flush, and a commit is
//! refused while any registration exists.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use epochstore_client::{Array, Error, Object, ObjectId, Result, Selection};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, RwLock, Semaphore, watch};

use crate::names::{AttemptId, draw_random_id};

/// Upper bound of the bytes that one checkpoint handle holds in copies of put buffers.
const COPY_BYTES_MAX: usize = 256 << 20;
/// Every put is charged at least this much, which bounds the count of puts in flight.
const PUT_BYTES_MIN: usize = 64 << 10;

pub(crate) struct PutQueue {
    object: Object,
    attempt: AttemptId,
    budget: Arc<Semaphore>,
    /// A put holds this for reading while it enters the queue, so that a flush cannot unregister in between.
    registration: RwLock<Registration>,
    state: Mutex<QueueState>,
}

/// Each registration has a new key, so that a delayed punch cannot remove a later one.
#[derive(Default)]
struct Registration {
    /// The writer id whose key is known to exist.
    current: Option<u64>,
    /// The writer ids whose keys may exist, because a request was cancelled or failed.
    possible: Vec<u64>,
}

#[derive(Default)]
struct QueueState {
    next_sequence: u64,
    pending: BTreeMap<u64, PendingPut>,
    /// The first failure. It is permanent, since the attempt lacks that data.
    error: Option<Error>,
}

struct PendingPut {
    object: ObjectId,
    bounds: Selection,
    /// Closed when the put has ended.
    completion: watch::Receiver<()>,
}

impl PutQueue {
    pub(crate) fn new(object: Object, attempt: AttemptId) -> Self {
        Self {
            object,
            attempt,
            budget: Arc::new(Semaphore::new(COPY_BYTES_MAX)),
            registration: RwLock::default(),
            state: Mutex::default(),
        }
    }

    /// Waits until `copy_bytes` may be copied.
    pub(crate) async fn reserve_bytes(&self, copy_bytes: usize) -> OwnedSemaphorePermit {
        let permit_count = copy_bytes.clamp(PUT_BYTES_MIN, COPY_BYTES_MAX) as u32;
        self.budget.clone().acquire_many_owned(permit_count).await.expect("the budget is never closed")
    }

    /// Registers the queue if need be, and starts a write of non-empty `selections`.
    pub(crate) async fn enqueue_put(
        self: &Arc<Self>,
        array: &Array,
        selections: Vec<Selection>,
        data: Bytes,
        permit: OwnedSemaphorePermit,
    ) -> Result<()> {
        let mut registration = self.registration.read().await;
        if registration.current.is_none() {
            drop(registration);
            let mut guard = self.registration.write().await;
            if guard.current.is_none() {
                let writer = draw_random_id()?;
                guard.possible.push(writer);
                self.object.put(self.attempt.format_writer_dkey(writer).as_bytes(), &writer.to_be_bytes(), "").await?;
                guard.current = Some(writer);
            }
            registration = guard.downgrade();
        }
        let result = self.start_write(array, selections, data, permit);
        drop(registration);
        result
    }

    /// Starts a write that runs after the overlapping ones before it.
    pub(crate) fn start_write(
        self: &Arc<Self>,
        array: &Array,
        selections: Vec<Selection>,
        data: Bytes,
        permit: OwnedSemaphorePermit,
    ) -> Result<()> {
        let (done, completion) = watch::channel(());
        let put = PendingPut { object: array.get_object(), bounds: compute_bounds(&selections), completion };
        let mut state = self.state.lock();
        state.error.clone().map_or(Ok(()), Err)?;
        let overlapping = state.pending.values().filter(|earlier| earlier.does_overlap(&put));
        let predecessors: Vec<_> = overlapping.map(|earlier| earlier.completion.clone()).collect();
        let sequence = state.next_sequence;
        state.next_sequence += 1;
        state.pending.insert(sequence, put);
        drop(state);

        let (queue, array) = (self.clone(), array.clone());
        tokio::spawn(async move {
            wait_for_all(predecessors).await;
            let result = array.write_many(&selections, data).await;
            let mut state = queue.state.lock();
            state.pending.remove(&sequence);
            state.error = state.error.take().or(result.err());
            drop((state, permit, done));
        });
        Ok(())
    }

    /// Waits for every earlier write, and returns the first failure.
    pub(crate) async fn wait_for_writes(&self) -> Result<()> {
        let completions = self.state.lock().pending.values().map(|put| put.completion.clone()).collect();
        wait_for_all(completions).await;
        self.state.lock().error.clone().map_or(Ok(()), Err)
    }

    /// Waits for every earlier put, and unregisters the queue unless later ones have arrived.
    pub(crate) async fn flush(&self) -> Result<()> {
        self.wait_for_writes().await?;
        let mut registration = self.registration.write().await;
        let is_clean = {
            let state = self.state.lock();
            state.pending.is_empty() && state.error.is_none()
        };
        while is_clean && let Some(&writer) = registration.possible.last() {
            registration.current = None;
            self.object.punch_akey(self.attempt.format_writer_dkey(writer).as_bytes(), &writer.to_be_bytes()).await?;
            registration.possible.pop();
        }
        Ok(())
    }
}

impl PendingPut {
    fn does_overlap(&self, other: &Self) -> bool {
        let (left, right) = (&self.bounds, &other.bounds);
        self.object == other.object
            && (0..left.start.len()).all(|dimension| {
                left.start[dimension] < right.start[dimension] + right.count[dimension]
                    && right.start[dimension] < left.start[dimension] + left.count[dimension]
            })
    }
}

/// Returns the smallest box that contains all of the valid, non-empty `selections`.
fn compute_bounds(selections: &[Selection]) -> Selection {
    let mut bounds = selections[0].clone();
    for selection in &selections[1..] {
        for (dimension, (start, count)) in bounds.start.iter_mut().zip(&mut bounds.count).enumerate() {
            let end = (*start + *count).max(selection.start[dimension] + selection.count[dimension]);
            *start = selection.start[dimension].min(*start);
            *count = end - *start;
        }
    }
    bounds
}

async fn wait_for_all(completions: Vec<watch::Receiver<()>>) {
    for mut completion in completions {
        // Nothing is ever sent, so this returns when the sender is dropped.
        let _ = completion.changed().await;
    }
}
