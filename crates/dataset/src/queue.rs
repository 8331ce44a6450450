//! The puts of one process that are still in flight.
//!
//! A put returns once its bytes are queued. To keep a process that then dies from leaving holes in a complete
//! checkpoint, the queue is registered in the pool from its first put to its next successful flush, and a commit is
//! refused while any registration exists. A put that fails or is cancelled after its arguments were accepted may be
//! missing in part, so it fails every later flush.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use epochstore_client::{Array, Error, KeyRange, Object, ObjectId, ReadPosition, Result, Selection};
use epochstore_protocol::draw_random_id;
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, RwLock, RwLockReadGuard, Semaphore, oneshot, watch};

use crate::names::{AttemptId, WRITER_DKEY_COUNT};

/// Upper bound of the bytes that one checkpoint handle holds in copies of put buffers.
const COPY_BYTES_MAX: usize = 256 << 20;
/// Every put is charged at least this much, which bounds the count of puts in flight.
const PUT_BYTES_MIN: usize = 64 << 10;
/// The akey, beside those of the writer ids, that holds the reason of a reported failure.
const FAILURE_AKEY: &[u8] = b"failure";
const REASON_BYTES_MAX: usize = 512;

pub(crate) struct PutQueue {
    object: Object,
    attempt: AttemptId,
    budget: Arc<Semaphore>,
    /// A put holds this for reading until all its parts are queued, so that a flush sees all of them or none.
    registration: RwLock<Registration>,
    is_closed: AtomicBool,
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

/// Makes the queue fail if it is dropped without a result, by a cancellation or a panic.
struct FailureGuard(Option<Arc<PutQueue>>);

/// Data that tells when its last reference has been dropped.
struct TrackedData {
    data: Bytes,
    _on_release: oneshot::Sender<()>,
}

impl PutQueue {
    pub(crate) fn new(object: Object, attempt: AttemptId) -> Self {
        Self {
            object,
            attempt,
            budget: Arc::new(Semaphore::new(COPY_BYTES_MAX)),
            registration: RwLock::default(),
            is_closed: AtomicBool::new(false),
            state: Mutex::default(),
        }
    }

    /// Waits until `copy_bytes` may be copied.
    pub(crate) async fn reserve_bytes(&self, copy_bytes: usize) -> OwnedSemaphorePermit {
        let permit_count = copy_bytes.clamp(PUT_BYTES_MIN, COPY_BYTES_MAX) as u32;
        self.budget.clone().acquire_many_owned(permit_count).await.expect("the budget is never closed")
    }

    /// Refuses puts from now on. Those in progress continue.
    pub(crate) fn close(&self) {
        self.is_closed.store(true, Ordering::SeqCst);
    }

    pub(crate) fn check_open(&self) -> Result<()> {
        match self.is_closed.load(Ordering::SeqCst) {
            false => Ok(()),
            true => Err(Error::InvalidArgument(format!(
                "the attempt at step {} was already committed or aborted",
                self.attempt.step
            ))),
        }
    }

    /// Runs `start_writes`, which queues the parts of one put. A synchronous put then flushes.
    pub(crate) async fn run_put(
        self: &Arc<Self>,
        is_synchronous: bool,
        start_writes: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let guard = FailureGuard(Some(self.clone()));
        let (registration, result) = match self.lock_registration().await {
            Ok(None) => return guard.record_result(Ok(())).and(self.check_open()),
            Ok(registration) => (registration, start_writes.await),
            Err(error) => (None, Err(error)),
        };
        guard.record_result(result)?;
        drop(registration);
        if is_synchronous { self.flush().await } else { Ok(()) }
    }

    /// Fails every later put and flush, and stores a registration that is never removed, with `reason` as its value.
    pub(crate) async fn report_failure(&self, reason: &str) -> Result<()> {
        let reason = &reason[..reason.floor_char_boundary(REASON_BYTES_MAX)];
        self.state.lock().error.get_or_insert_with(|| build_failure_error(self.attempt, reason));
        let dkey = self.attempt.format_writer_dkey(draw_random_id()?);
        self.object.put(dkey.as_bytes(), FAILURE_AKEY, reason.to_owned()).await.map(drop)
    }

    /// Returns `None` if the queue is closed. That is checked under the lock, so the flush of a commit misses no put.
    async fn lock_registration(&self) -> Result<Option<RwLockReadGuard<'_, Registration>>> {
        let mut registration = self.registration.read().await;
        if registration.current.is_none() {
            drop(registration);
            let mut guard = self.registration.write().await;
            if guard.current.is_none() && self.check_open().is_ok() {
                let writer = draw_random_id()?;
                guard.possible.push(writer);
                self.object.put(self.attempt.format_writer_dkey(writer).as_bytes(), &writer.to_be_bytes(), "").await?;
                guard.current = Some(writer);
            }
            registration = guard.downgrade();
        }
        Ok(self.check_open().is_ok().then_some(registration))
    }

    /// Starts a write of non-empty `selections` that runs after the overlapping ones before it.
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

        let (queue, array, guard) = (self.clone(), array.clone(), FailureGuard(Some(self.clone())));
        // Owned by the task in this order, so that a failure is recorded before the completion is signalled.
        let signals = (guard, done);
        tokio::spawn(async move {
            let signals = signals;
            wait_for_all(predecessors).await;
            let (_on_release, released) = oneshot::channel();
            let (data, earlier_error) =
                (Bytes::from_owner(TrackedData { data, _on_release }), queue.state.lock().error.clone());
            // The attempt has failed after any error, so a chain of overlapping puts need not wait for a timeout each.
            let write = async move {
                earlier_error.map_or(Ok(()), Err)?;
                array.write_many(&selections, data).await
            };
            let result = write.await;
            // The caller may free a zero-copy buffer once the put has ended.
            let _ = released.await;
            let _ = signals.0.record_result(result.map(drop));
            queue.state.lock().pending.remove(&sequence);
            drop(permit);
        });
        Ok(())
    }

    /// Waits for every earlier put, also one that another task is still queuing, and returns the first failure.
    pub(crate) async fn wait_for_puts(&self) -> Result<()> {
        drop(self.registration.write().await);
        self.wait_for_writes().await
    }

    /// Waits for every earlier put, and unregisters the queue.
    pub(crate) async fn flush(&self) -> Result<()> {
        // Most of the waiting is done without the lock, so that it does not delay the puts of other tasks.
        let _ = self.wait_for_writes().await;
        let mut registration = self.registration.write().await;
        self.wait_for_writes().await?;
        while let Some(&writer) = registration.possible.last() {
            registration.current = None;
            self.object.punch_akey(self.attempt.format_writer_dkey(writer).as_bytes(), &writer.to_be_bytes()).await?;
            registration.possible.pop();
        }
        Ok(())
    }

    async fn wait_for_writes(&self) -> Result<()> {
        let completions = self.state.lock().pending.values().map(|put| put.completion.clone()).collect();
        wait_for_all(completions).await;
        self.state.lock().error.clone().map_or(Ok(()), Err)
    }
}

impl FailureGuard {
    fn record_result(mut self, result: Result<()>) -> Result<()> {
        if let (Some(queue), Err(error)) = (self.0.take(), &result) {
            queue.state.lock().error.get_or_insert_with(|| error.clone());
        }
        result
    }
}

impl Drop for FailureGuard {
    fn drop(&mut self) {
        if let Some(queue) = self.0.take() {
            let message = format!("a put of step {} was interrupted; abort the attempt", queue.attempt.step);
            queue.state.lock().error.get_or_insert(Error::OutcomeUnknown(message));
        }
    }
}

impl AsRef<[u8]> for TrackedData {
    fn as_ref(&self) -> &[u8] {
        &self.data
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

/// Checks that, at `position`, no rank has reported a failure or has unflushed puts.
pub(crate) async fn verify_writers(object: &Object, attempt: AttemptId, position: &ReadPosition) -> Result<()> {
    let range = KeyRange::default();
    let dkeys: Vec<_> = (0..WRITER_DKEY_COUNT).map(|index| attempt.format_writer_dkey(index)).collect();
    let pages = try_join_all(dkeys.iter().map(|dkey| object.list_akeys(dkey.as_bytes(), &range, position))).await?;
    let writer_count: usize = pages.iter().map(|page| page.keys.len()).sum();
    if writer_count == 0 {
        return Ok(());
    }
    let failure_keys: Vec<_> = dkeys.iter().map(|dkey| (dkey, FAILURE_AKEY)).collect();
    Err(match object.get_many(&failure_keys, position).await?.value.iter().flatten().next() {
        Some(reason) => build_failure_error(attempt, &String::from_utf8_lossy(&reason.value)),
        None => Error::ConditionFailed(format!(
            "step {} cannot commit: {writer_count} ranks have failed, died or not flushed since their last put",
            attempt.step
        )),
    })
}

fn build_failure_error(attempt: AttemptId, reason: &str) -> Error {
    Error::ConditionFailed(format!("step {} cannot commit: a rank has failed: {reason}", attempt.step))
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
