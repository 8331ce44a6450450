//! The writes of one checkpoint handle or open file that are still in flight: their order, memory and first failure.
//!
//! A call returns once its bytes are queued. One that fails or is cancelled after its arguments were accepted may be
//! missing in part, so the first failure is permanent. `journal/write-buffer.md` has the measurements.

mod budget;
mod first_touch;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use epochstore_session::Predecessor;
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use crate::Error;

pub use self::budget::{Reservation, WriteBudget};

/// What a queued write changes.
pub trait WriteRegion: Send + 'static {
    /// Returns whether this write must commit after the one that changes `earlier`.
    fn must_follow(&self, earlier: &Self) -> bool;
}

/// Runs writes to regions `R` in the background, and keeps their first error `E`.
pub struct WriteBuffer<R, E = Error> {
    budget: Arc<WriteBudget>,
    /// The failure after a cancellation or a panic.
    interruption_error: E,
    state: Mutex<BufferState<R, E>>,
    on_failure: Notify,
}

struct BufferState<R, E> {
    next_sequence: u64,
    pending: BTreeMap<u64, PendingWrite<R>>,
    error: Option<E>,
}

struct PendingWrite<R> {
    region: Option<R>,
    completion: Completion,
}

/// Closed when a write has ended and its data has been released.
type Completion = watch::Receiver<()>;

/// Keeps a write from counting as ended for as long as any of its data is referenced.
pub struct DataTracker(watch::Sender<()>);

struct TrackedData {
    data: Bytes,
    _on_release: watch::Sender<()>,
}

/// Makes the buffer fail if it is dropped without a result, by a cancellation or a panic.
pub struct FailureGuard<R, E: Clone = Error>(Option<Arc<WriteBuffer<R, E>>>);

impl<R, E: Clone> WriteBuffer<R, E> {
    /// Creates an empty buffer. Several can share `budget`.
    pub fn new(budget: Arc<WriteBudget>, interruption_error: E) -> Arc<Self> {
        let state = Mutex::new(BufferState { next_sequence: 0, pending: BTreeMap::new(), error: None });
        Arc::new(Self { budget, interruption_error, state, on_failure: Notify::new() })
    }

    /// Returns the budget from which the writes take their memory.
    pub fn get_budget(&self) -> &Arc<WriteBudget> {
        &self.budget
    }

    /// Returns the first failure.
    pub fn check_failure(&self) -> Result<(), E> {
        self.state.lock().error.clone().map_or(Ok(()), Err)
    }

    /// Makes `error` the permanent failure, unless there is one already.
    pub fn record_failure(&self, error: E) {
        self.state.lock().error.get_or_insert(error);
        self.on_failure.notify_waiters();
    }

    /// Returns a guard for a call that queues its bytes in several steps.
    pub fn create_guard(self: &Arc<Self>) -> FailureGuard<R, E> {
        FailureGuard(Some(self.clone()))
    }

    /// Returns the count of the writes that have not ended.
    pub fn count_pending_writes(&self) -> usize {
        self.state.lock().pending.len()
    }

    /// Returns the highest result of `get_key` for the regions of the writes that have not ended.
    pub fn find_region_maximum<K: Ord>(&self, get_key: impl Fn(&R) -> K) -> Option<K> {
        self.state.lock().pending.values().filter_map(|write| write.region.as_ref()).map(get_key).max()
    }

    /// Returns a future that waits for the writes that were started before this call, and yields the first failure.
    pub fn wait_for_writes(self: &Arc<Self>) -> impl Future<Output = Result<(), E>> + use<R, E> {
        let completions = self.state.lock().pending.values().map(|write| write.completion.clone()).collect();
        self.clone().wait_for_result(completions)
    }

    async fn wait_for_failure(&self) -> Result<(), E> {
        // The future is created before the check, so a failure between the two still wakes it.
        let failure = self.on_failure.notified();
        self.check_failure()?;
        failure.await;
        self.check_failure()
    }

    async fn wait_for_result(self: Arc<Self>, completions: Vec<Completion>) -> Result<(), E> {
        wait_for_all(completions).await;
        self.check_failure()
    }
}

impl<R: WriteRegion, E: Clone + Send + Sync + 'static> WriteBuffer<R, E> {
    /// Runs `write` as a task, after the earlier writes that `region` must follow. The first failure cancels it, so that
    /// timeouts do not add up. A cancelled write may still be applied later, unless a fence refuses it.
    pub fn start_write<F: Future<Output = Result<(), E>> + Send>(
        self: &Arc<Self>,
        region: Option<R>,
        write: impl FnOnce(DataTracker) -> F + Send + 'static,
    ) -> Result<(), E> {
        let buffer = self.clone();
        let write_in_order = async move |tracker, predecessor: Option<Predecessor>| {
            let write = async {
                if let Some(predecessor) = predecessor {
                    let _ = predecessor.await;
                    buffer.check_failure()?;
                }
                write(tracker).await
            };
            tokio::select! {
                biased;
                result = buffer.wait_for_failure() => result,
                result = write => result,
            }
        };
        self.start_pipelined_write(region, write_in_order).map(drop)
    }

    /// Runs `write` as a task at once, and returns whether it has a predecessor. `write` must commit only after that has
    /// succeeded. The predecessor's error is a placeholder: [`Self::check_failure`] returns the cause.
    pub fn start_pipelined_write<F: Future<Output = Result<(), E>> + Send>(
        self: &Arc<Self>,
        region: Option<R>,
        write: impl FnOnce(DataTracker, Option<Predecessor>) -> F + Send + 'static,
    ) -> Result<bool, E> {
        let (done, completion) = watch::channel(());
        let mut state = self.state.lock();
        // A failed write leaves `pending` only after its failure is recorded, so it is never mistaken for a success.
        state.error.clone().map_or(Ok(()), Err)?;
        let mut completions = Vec::new();
        if let Some(region) = &region {
            let is_predecessor =
                |earlier: &&PendingWrite<R>| earlier.region.as_ref().is_some_and(|earlier| region.must_follow(earlier));
            completions.extend(state.pending.values().filter(is_predecessor).map(|write| write.completion.clone()));
        }
        let sequence = state.next_sequence;
        state.next_sequence += 1;
        state.pending.insert(sequence, PendingWrite { region, completion });
        drop(state);

        let has_predecessor = !completions.is_empty();
        let predecessor = has_predecessor.then(|| {
            self.clone()
                .wait_for_result(completions)
                .map(|result| result.map_err(|_| epochstore_protocol::Error::Aborted))
                .boxed()
                .shared()
        });
        // Owned by the task in this order, so that a failure is recorded before the completion is signalled.
        let (buffer, signals) = (self.clone(), (self.create_guard(), done));
        tokio::spawn(async move {
            let signals = signals;
            let (on_release, released) = watch::channel(());
            // After one failure the other writes fail at once, so that their timeouts do not add up.
            let result = match buffer.check_failure().map(|()| write(DataTracker(on_release), predecessor)) {
                Ok(write) => write.await,
                Err(error) => Err(error),
            };
            // The caller may free a zero-copy buffer once the write has ended.
            wait_for_all(vec![released]).await;
            let _ = signals.0.record_result(result);
            let removed = buffer.state.lock().pending.remove(&sequence);
            debug_assert!(removed.is_some(), "only its own task ends a write");
        });
        Ok(has_predecessor)
    }
}

impl DataTracker {
    /// Returns `data` in a form whose release the write awaits.
    pub fn track_data(&self, data: Bytes) -> Bytes {
        Bytes::from_owner(TrackedData { data, _on_release: self.0.clone() })
    }
}

impl AsRef<[u8]> for TrackedData {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}

impl<R, E: Clone> FailureGuard<R, E> {
    /// Ends the call and returns `result`. A failure is permanent.
    pub fn record_result(mut self, result: Result<(), E>) -> Result<(), E> {
        if let (Some(buffer), Err(error)) = (self.0.take(), &result) {
            buffer.record_failure(error.clone());
        }
        result
    }
}

impl<R, E: Clone> Drop for FailureGuard<R, E> {
    fn drop(&mut self) {
        if let Some(buffer) = self.0.take() {
            buffer.record_failure(buffer.interruption_error.clone());
        }
    }
}

async fn wait_for_all(completions: Vec<Completion>) {
    for mut completion in completions {
        // Nothing is ever sent, so this returns when the last sender is dropped.
        let _ = completion.changed().await;
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;
    use std::time::Duration;

    use tokio::time::{Instant, sleep};

    use super::*;

    impl WriteRegion for Range<u32> {
        fn must_follow(&self, earlier: &Self) -> bool {
            self.start < earlier.end && earlier.start < self.end
        }
    }

    fn create_buffer() -> Arc<WriteBuffer<Range<u32>, &'static str>> {
        WriteBuffer::new(WriteBudget::new(1 << 20), "interrupted")
    }

    #[tokio::test(start_paused = true)]
    async fn only_overlapping_writes_are_ordered_and_none_follows_a_failure() {
        let (buffer, committed) = (create_buffer(), Arc::new(Mutex::new(Vec::new())));
        let writes = [(0..4, 30, Ok(())), (3..6, 1, Err("first")), (8..9, 10, Ok(())), (5..7, 1, Err("second"))];
        for (range, delay_ms, result) in writes {
            let committed = committed.clone();
            let write = async move |_| {
                sleep(Duration::from_millis(delay_ms)).await;
                committed.lock().push(range.start);
                result
            };
            buffer.start_write(Some(range), write).unwrap();
        }
        assert_eq!(buffer.find_region_maximum(|range| range.end), Some(9));
        assert_eq!(buffer.wait_for_writes().await, Err("first"));
        assert_eq!(*committed.lock(), [8, 0, 3]);
        assert_eq!(buffer.start_write(None, async |_| Ok(())), Err("first"));
    }

    #[tokio::test(start_paused = true)]
    async fn a_failure_cancels_the_other_writes() {
        let (buffer, start_time) = (create_buffer(), Instant::now());
        buffer.start_write(None, |_| sleep(Duration::from_secs(30)).map(Ok)).unwrap();
        buffer.start_write(None, |_| sleep(Duration::from_secs(1)).map(|()| Err("first"))).unwrap();
        assert_eq!((buffer.wait_for_writes().await, start_time.elapsed().as_secs()), (Err("first"), 1));
    }

    #[tokio::test(start_paused = true)]
    async fn a_write_ends_only_when_its_tracked_data_is_released() {
        let (buffer, start_time, hold_duration) = (create_buffer(), Instant::now(), Duration::from_secs(1));
        let write = async move |tracker: DataTracker| {
            let data = tracker.track_data(Bytes::from_static(b"data"));
            tokio::spawn(sleep(hold_duration).map(|()| drop(data)));
            Ok(())
        };
        buffer.start_write(None, write).unwrap();
        assert_eq!((buffer.wait_for_writes().await, start_time.elapsed()), (Ok(()), hold_duration));
        drop(buffer.create_guard());
        assert_eq!(buffer.check_failure(), Err("interrupted"));
    }
}
