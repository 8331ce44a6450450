//! Looks up and fetches the reads that `prediction` expects on an array handle, in *windows* of a few MiB.
//!
//! Stripes are immutable, so any read may use a window's bytes. The state at an epoch is immutable too, so a read at the
//! window's epoch also uses its lookup. A read of the latest state always makes its own lookup, and therefore sees every
//! acknowledged write. A window that fails is ignored. `journal/array-read-ahead.md` has the measurements.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use epochstore_protocol::{Epoch, GroupId, Result, StripeId, Threshold, define_threshold};
use epochstore_session::SessionOptions;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, join_all};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep, timeout_at};

use super::fetch::Prefetch;
use super::lookup::{StoredPiece, StripeRead};
use super::pieces::ChunkPiece;
use super::prediction::{Prediction, Sequence, count_common_elements};
use super::{Array, Selection};
use crate::ReadPosition;

/// Upper bound of the sequences that one handle tracks. The least recently used is replaced.
const SEQUENCE_COUNT_MAX: usize = 16;
/// A larger read gains little, because its bytes cost more than its round trips.
const READ_BYTES_MAX: Threshold<u64> = define_threshold!(2 << 20, 16..=512);
/// The windows of a process may hold the session's memory bound divided by this.
const MEMORY_DIVISOR: usize = 8;
/// A window is released this long after its bytes have arrived, even if its reads never come.
const WINDOW_LIFETIME: Duration = Duration::from_secs(2);
/// Reads stop waiting for a window's lookup after this time, because it may involve groups that they do not need.
const LOOKUP_TIMEOUT: Duration = Duration::from_millis(250);

/// Bounds the bytes in the windows of all arrays of a connection.
#[derive(Default)]
pub(super) struct ReadAheadBudget(OnceLock<Arc<Semaphore>>);

impl ReadAheadBudget {
    fn try_reserve(&self, byte_count: u64, options: &SessionOptions) -> Option<OwnedSemaphorePermit> {
        let semaphore = self.0.get_or_init(|| Arc::new(Semaphore::new(options.memory_bytes_max / MEMORY_DIVISOR)));
        Arc::clone(semaphore).try_acquire_many_owned(byte_count.try_into().ok()?).ok()
    }
}

/// The sequences of one handle, most recently used first.
#[derive(Debug, Default)]
pub(super) struct ReadAhead(Mutex<VecDeque<TrackedSequence>>);

#[derive(Debug)]
struct TrackedSequence {
    sequence: Sequence,
    /// `None` for reads of the latest state.
    epoch: Option<Epoch>,
    windows: VecDeque<WindowTask>,
}

/// The task owns the window, and dropping this ends it.
#[derive(Debug)]
struct WindowTask {
    window: Weak<ArrayReadWindow>,
    end_offset: u64,
    task: AbortHandle,
}

impl Drop for WindowTask {
    fn drop(&mut self) {
        self.task.abort();
    }
}

struct ArrayReadWindow {
    selections: Vec<Selection>,
    lookup: Shared<BoxFuture<'static, Option<Arc<WindowContents>>>>,
    lookup_deadline: Instant,
}

struct WindowContents {
    /// In ascending order of [`get_stripe_key`], each with a prefetch of its parts.
    reads: Vec<StripeRead>,
    _permit: OwnedSemaphorePermit,
}

/// The windows that overlap one read.
#[derive(Default)]
pub(super) struct Windows {
    windows: Vec<Arc<ArrayReadWindow>>,
    /// Whether they contain the whole read, and were looked up at its epoch.
    has_lookup: bool,
}

impl Array {
    /// Records a read of the valid `selection` at `epoch`, or of the latest state, and starts any window that is due.
    pub(super) fn advance_read_ahead(&self, selection: &Selection, epoch: Option<Epoch>) -> Windows {
        let (definition, element_count) = (self.get_definition(), selection.get_element_count());
        if element_count == 0
            || READ_BYTES_MAX.is_exceeded_by(element_count * u64::from(definition.get_element_bytes()))
        {
            return Windows::default();
        }
        let mut sequences = self.shared.read_ahead.0.lock();
        let index =
            sequences.iter_mut().position(|tracked| tracked.epoch == epoch && tracked.sequence.try_append(selection));
        let mut tracked = index.and_then(|index| sequences.remove(index)).unwrap_or_else(|| {
            let sequence = Sequence::new(
                selection,
                sequences.iter().find(|tracked| tracked.epoch == epoch).map(|tracked| &tracked.sequence),
            );
            TrackedSequence { sequence, epoch, windows: VecDeque::new() }
        });
        let windows = tracked.find_windows(selection);
        tracked.windows.retain(|task| task.end_offset > tracked.sequence.get_read_offset());
        if let Some(prediction) = tracked.sequence.predict_reads(definition.get_shape(), definition.get_element_bytes())
        {
            tracked.windows.push_back(self.start_window(prediction, epoch));
        }
        sequences.truncate(SEQUENCE_COUNT_MAX - 1);
        sequences.push_front(tracked);
        windows
    }

    fn start_window(&self, Prediction { selections, end_offset }: Prediction, epoch: Option<Epoch>) -> WindowTask {
        let (array, queried) = (self.clone(), selections.clone());
        let lookup = async move { array.look_up_window(&queried, epoch).await.ok().flatten().map(Arc::new) };
        let window = Arc::new(ArrayReadWindow {
            selections,
            lookup: lookup.boxed().shared(),
            lookup_deadline: Instant::now() + LOOKUP_TIMEOUT,
        });
        let weak_window = Arc::downgrade(&window);
        let task = tokio::spawn(async move {
            let Some(contents) = window.lookup.clone().await else { return };
            let prefetches = contents.reads.iter().flat_map(|read| &read.prefetches);
            join_all(Vec::from_iter(prefetches.map(|prefetch| prefetch.wait_for_result()))).await;
            sleep(WINDOW_LIFETIME).await;
        });
        WindowTask { window: weak_window, end_offset, task: task.abort_handle() }
    }

    /// Returns `None` if the budget lacks the memory for the window.
    async fn look_up_window(&self, selections: &[Selection], epoch: Option<Epoch>) -> Result<Option<WindowContents>> {
        let mut view = self.open_view(&epoch.map_or(ReadPosition::Latest, ReadPosition::Epoch)).await?;
        let mut reads = self.look_up_pieces(&mut view, self.cut_selections(selections, None)?.0).await?;
        reads.sort_unstable_by_key(get_stripe_key);
        let mut memory_bytes = 0;
        for read in &mut reads {
            memory_bytes += size_of_val(&read.parts[..]) as u64;
            if read.prefetches.is_empty() {
                let (prefetch, fetch_bytes) = Prefetch::plan_fetch(self.get_container(), read)?;
                read.prefetches.push(prefetch);
                memory_bytes += fetch_bytes;
            } else {
                memory_bytes += u64::from(read.location.shape.payload_bytes);
            }
        }
        let pool = self.get_container().get_pool();
        let permit = pool.shared.fetches.read_ahead_budget.try_reserve(memory_bytes, pool.get_session().get_options());
        Ok(permit.map(|_permit| WindowContents { reads, _permit }))
    }
}

impl TrackedSequence {
    fn find_windows(&self, selection: &Selection) -> Windows {
        let (mut windows, mut covered_count) = (Vec::new(), 0);
        for window in self.windows.iter().filter_map(|task| task.window.upgrade()) {
            let common_count: u64 = window.selections.iter().map(|other| count_common_elements(other, selection)).sum();
            covered_count += common_count;
            windows.extend((common_count > 0).then_some(window));
        }
        // The selections of a sequence's windows are disjoint, so no element is counted twice.
        Windows { windows, has_lookup: self.epoch.is_some() && covered_count == selection.get_element_count() }
    }
}

impl ArrayReadWindow {
    async fn wait_for_contents(&self) -> Option<Arc<WindowContents>> {
        timeout_at(self.lookup_deadline, self.lookup.clone()).await.ok().flatten()
    }
}

impl Windows {
    /// Returns the stored parts of the read's `pieces`, unless the read needs a lookup of its own.
    pub(super) async fn reuse_lookups(&self, pieces: &[ChunkPiece]) -> Option<Vec<StripeRead>> {
        if !self.has_lookup {
            return None;
        }
        let mut reads = Vec::new();
        for window in &self.windows {
            for read in &window.wait_for_contents().await?.reads {
                let parts: Vec<_> = read.parts.iter().filter_map(|part| intersect_part(part, pieces)).collect();
                if !parts.is_empty() {
                    let (location, prefetches) = (read.location.clone(), read.prefetches.clone());
                    reads.push(StripeRead { group: read.group, location, parts, prefetches });
                }
            }
        }
        Some(reads)
    }

    /// Gives each of `reads` the bytes that the windows have of its stripe.
    pub(super) async fn attach_prefetches(&self, mut reads: Vec<StripeRead>) -> Vec<StripeRead> {
        for window in &self.windows {
            let Some(contents) = window.wait_for_contents().await else { continue };
            for read in &mut reads {
                if let Ok(index) = contents.reads.binary_search_by_key(&get_stripe_key(read), get_stripe_key) {
                    read.prefetches.extend_from_slice(&contents.reads[index].prefetches);
                }
            }
        }
        reads
    }
}

fn get_stripe_key(read: &StripeRead) -> (GroupId, StripeId) {
    (read.group, read.location.id)
}

/// Returns what `part` has of `pieces`, which are those of one selection and so have ascending chunks.
fn intersect_part(part: &StoredPiece, pieces: &[ChunkPiece]) -> Option<StoredPiece> {
    let stored = &part.piece.region;
    let piece = &pieces[pieces.binary_search_by_key(&stored.chunk, |piece| piece.region.chunk).ok()?];
    let common = stored.bounds.intersect(&piece.region.bounds)?;
    Some(StoredPiece { source: part.source.narrow(&stored.bounds, &common), piece: piece.narrow(common) })
}
