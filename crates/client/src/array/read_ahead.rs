//! Starts a window for each prediction of a reader of an array or a file, and finds the windows of its reads.
//!
//! Any read may use a window's bytes. The state at an epoch is immutable, so a read at the window's epoch also uses its
//! lookup. A read of the latest state makes its own lookup, and therefore sees every acknowledged write, unless its
//! reader accepts lookups of a bounded age. `journal/array-read-ahead.md` has the measurements.

use std::collections::VecDeque;
use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use epochstore_protocol::Epoch;
use parking_lot::Mutex;
use smallvec::SmallVec;
use tokio::time::{Instant, timeout, timeout_at};

use super::fetch::compute_prefetch_timeout;
use super::lookup::StripeRead;
use super::plan::{ArrayPlan, Lookup};
use super::prediction::{Prediction, Ramp, Sequence};
use super::{Array, Coordinates, Selection};
use crate::{ReadExecutor, ReadPosition, ReadWindow};

/// Upper bound of the sequences that one reader tracks. The least recently used is replaced.
const SEQUENCE_COUNT_MAX: usize = 16;
/// The windows of a conservative sequence, and of an eager one, are released after this time without a read.
const CONSERVATIVE_IDLE_TIMEOUT: Duration = Duration::from_secs(2);
const EAGER_IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// Reads stop waiting for a window's lookup after this time, because it may involve groups that they do not need.
const LOOKUP_TIMEOUT: Duration = Duration::from_millis(250);
/// A window with unread elements is kept this far behind the last read.
const REORDER_BYTES: u64 = 4 << 20;

/// The sequences of reads of one reader of one array. Each array handle has one; see also [`Array::read_cached_into`].
pub struct ReadAhead {
    ramp: Ramp,
    lookup_lifetime: Duration,
    /// The most recently used is first.
    sequences: Mutex<VecDeque<TrackedSequence>>,
}

struct TrackedSequence {
    sequence: Sequence,
    /// `None` for reads of the latest state.
    epoch: Option<Epoch>,
    executor: Arc<ReadExecutor>,
    /// Their offsets are disjoint.
    windows: Vec<SequenceWindow>,
}

#[derive(Clone)]
struct SequenceWindow {
    window: Arc<ReadWindow<ArrayPlan>>,
    offsets: Range<u64>,
    unread_count: u64,
    lookup_deadline: Instant,
}

/// The windows that overlap one read.
#[derive(Default)]
pub(super) struct Windows {
    windows: SmallVec<[SequenceWindow; 2]>,
    /// The age up to which their lookups serve the read. It is zero unless they contain the whole read.
    lookup_lifetime: Duration,
}

impl ReadAhead {
    /// Returns that of an array handle.
    pub(super) fn new_conservative() -> Self {
        Self { ramp: Ramp::Conservative, lookup_lifetime: Duration::ZERO, sequences: Mutex::default() }
    }

    /// Returns one that reads ahead from the second read of a pattern on. Its reads of the latest state may use a lookup
    /// that began less than `lookup_lifetime` before them.
    pub fn new_eager(lookup_lifetime: Duration) -> Self {
        Self { ramp: Ramp::Eager, lookup_lifetime, sequences: Mutex::default() }
    }

    /// Records a read of the valid `selection` at `epoch`, or of the latest state, and starts the windows that are due.
    /// They end at `size` in the first dimension.
    pub(super) fn record_read(&self, array: &Array, selection: &Selection, epoch: Option<Epoch>, size: u64) -> Windows {
        if selection.get_element_count() == 0 {
            return Windows::default();
        }
        let mut sequences = self.sequences.lock();
        let candidates = sequences.iter_mut().enumerate().filter(|(_, tracked)| tracked.epoch == epoch);
        let found = { candidates }.find_map(|(index, TrackedSequence { sequence, windows, .. })| {
            Some((index, sequence.try_append(selection, |offsets| are_offsets_covered(windows, offsets))?))
        });
        let Some((index, offsets)) = found else {
            self.add_sequence(&mut sequences, array, selection, epoch);
            return Windows::default();
        };
        sequences.make_contiguous()[..=index].rotate_right(1);
        let tracked = &mut sequences[0];
        let lookup_lifetime = match epoch {
            _ if !are_offsets_covered(&tracked.windows, &offsets) => Duration::ZERO,
            Some(_) => Duration::MAX,
            None => self.lookup_lifetime,
        };
        let windows = tracked.consume_offsets(&offsets, array.get_definition().get_element_bytes());
        tracked.start_windows(array, size);
        Windows { windows, lookup_lifetime }
    }

    fn add_sequence(
        &self,
        sequences: &mut VecDeque<TrackedSequence>,
        array: &Array,
        selection: &Selection,
        epoch: Option<Epoch>,
    ) {
        // A program that seeks has usually left its last sequence, so only the newest one holds eager windows.
        for tracked in sequences.iter_mut() {
            if tracked.sequence.end_eager_ramp() {
                tracked.windows.clear();
            }
        }
        let previous = sequences.iter().find(|tracked| tracked.epoch == epoch).map(|tracked| &tracked.sequence);
        let sequence = Sequence::new(selection, previous, self.ramp);
        let idle_timeout = if self.ramp == Ramp::Eager { EAGER_IDLE_TIMEOUT } else { CONSERVATIVE_IDLE_TIMEOUT };
        let executor = array.get_container().get_pool().create_read_executor(idle_timeout);
        sequences.truncate(SEQUENCE_COUNT_MAX - 1);
        sequences.push_front(TrackedSequence { sequence, epoch, executor, windows: Vec::new() });
    }
}

impl fmt::Debug for ReadAhead {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("ReadAhead").field("ramp", &self.ramp).finish_non_exhaustive()
    }
}

impl TrackedSequence {
    /// Returns the windows of a read of `offsets`, and removes those that no later read is expected to need.
    fn consume_offsets(&mut self, offsets: &Range<u64>, element_bytes: u32) -> SmallVec<[SequenceWindow; 2]> {
        self.executor.record_read();
        let (read_offset, mut overlapping) = (self.sequence.get_read_offset(), SmallVec::new());
        self.windows.retain_mut(|window| {
            let common_count = window.count_common_offsets(offsets);
            overlapping.extend((common_count > 0).then(|| window.clone()));
            window.unread_count = window.unread_count.saturating_sub(common_count);
            let margin = if window.unread_count > 0 { REORDER_BYTES / u64::from(element_bytes) } else { 0 };
            window.offsets.end.saturating_add(margin) > read_offset
        });
        overlapping
    }

    /// A prediction for which the budget has no room is proposed again at the next read.
    fn start_windows(&mut self, array: &Array, size: u64) {
        let definition = array.get_definition();
        let mut shape = Coordinates::from_slice(definition.get_shape());
        shape[0] = shape[0].min(size);
        while let Some(prediction) = self.sequence.predict_reads(&shape, definition.get_element_bytes()) {
            let Prediction { selections, offsets, estimated_bytes } = prediction;
            let position = self.epoch.map_or(ReadPosition::Latest, ReadPosition::Epoch);
            let planning = ArrayPlan::create(array.clone(), selections, position);
            let Some(window) = self.executor.try_start_window(estimated_bytes, planning) else { return };
            self.sequence.accept_prediction(&offsets);
            let (unread_count, lookup_deadline) = (offsets.end - offsets.start, Instant::now() + LOOKUP_TIMEOUT);
            self.windows.push(SequenceWindow { window, offsets, unread_count, lookup_deadline });
        }
    }
}

impl SequenceWindow {
    fn count_common_offsets(&self, offsets: &Range<u64>) -> u64 {
        self.offsets.end.min(offsets.end).saturating_sub(self.offsets.start.max(offsets.start))
    }

    async fn wait_for_plan(&self) -> Option<Arc<ArrayPlan>> {
        // After the deadline, tokio's budget must not hide a plan that is ready.
        timeout_at(self.lookup_deadline, tokio::task::unconstrained(self.window.wait_for_plan())).await.ok().flatten()
    }
}

fn are_offsets_covered(windows: &[SequenceWindow], offsets: &Range<u64>) -> bool {
    windows.iter().map(|window| window.count_common_offsets(offsets)).sum::<u64>() == offsets.end - offsets.start
}

impl Windows {
    /// Makes the read use only the windows' bytes.
    pub(super) fn disable_lookups(self) -> Self {
        Self { lookup_lifetime: Duration::ZERO, ..self }
    }

    /// Returns lookups at one epoch that contain the read, or `None` if it needs a lookup of its own.
    pub(super) async fn find_lookups(&self, array: &Array) -> Option<SmallVec<[Arc<Lookup>; 2]>> {
        if self.lookup_lifetime.is_zero() {
            return None;
        }
        let mut lookups = SmallVec::<[Arc<Lookup>; 2]>::new();
        for window in &self.windows {
            let plan = window.wait_for_plan().await?;
            let renewal = plan.renew_lookup(array, self.lookup_lifetime);
            lookups.push(timeout(compute_prefetch_timeout(array.get_container()), renewal).await.ok()??);
        }
        lookups.iter().all(|lookup| lookup.epoch == lookups[0].epoch).then_some(lookups)
    }

    /// Gives each of `reads` the bytes that the windows have of its stripe.
    pub(super) async fn attach_prefetches(&self, reads: &mut [StripeRead]) {
        for window in &self.windows {
            window.wait_for_plan().await.inspect(|plan| plan.attach_prefetches(reads));
        }
    }
}
