//! Detects sequential and evenly strided reads, and fetches their continuation in windows.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use epochstore_client::{Epoch, Error, Result, Segment, Selection, Versioned};
use epochstore_protocol::{Threshold, define_threshold};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tokio::sync::OwnedSemaphorePermit;
use tokio::task::AbortHandle;
use tokio::time::{Instant, timeout_at};

use crate::{FILE_BYTES_MAX, File};

const WINDOW_BYTES_MAX: Threshold<u64> = define_threshold!(4 << 20, 1024..=65_536);
const WINDOW_RANGE_COUNT_MAX: Threshold<u64> = define_threshold!(1024, 2..=16);
const WINDOW_COUNT_MAX: Threshold<usize> = define_threshold!(32, 1..=3);
/// A new pattern is read ahead by this multiple of its length so far, up to the initial distance.
const SEQUENTIAL_RAMP_FACTOR: u64 = 8;
const STRIDED_RAMP_FACTOR: u64 = 64;
/// Ranks that read adjacent parts of a file each fetch this much in vain, so it is small.
const INITIAL_SEQUENTIAL_DISTANCE: u64 = 2 << 20;
const INITIAL_STRIDED_DISTANCE: u64 = 8 << 20;
/// Beyond the initial distance, at most one in this many fetched bytes is wasted.
const WASTE_DIVISOR: u64 = 8;
const DISTANCE_MAX: u64 = 48 << 20;
/// Windows are kept this far behind a read, because the kernel's concurrent reads arrive in any order.
const REORDER_BYTES: u64 = 1 << 20;
/// Reads wait for a window for the session's timeout divided by this. A window may need servers that a read does not, so
/// its failure is never the read's result.
const TIMEOUT_DIVISOR: u32 = 4;
const WAIT_DURATION_MAX: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct ReadAhead {
    previous: Range<u64>,
    /// The distance between the end of a read and the start of the next.
    gap: u64,
    /// The bytes that have been read in the current pattern.
    pattern_bytes: u64,
    /// In ascending order.
    windows: VecDeque<Arc<FileReadWindow>>,
}

/// The written bytes in ascending order, with offsets in the file.
type WindowContents = Versioned<Arc<[Segment]>>;

/// Ranges of equal length that one task fetches.
pub(crate) struct FileReadWindow {
    ranges: Vec<Range<u64>>,
    segments: Shared<BoxFuture<'static, Result<WindowContents>>>,
    start_time: Instant,
    /// A later epoch with the same contents, and the start time of the lookup that returned it.
    revalidation: Mutex<Option<(Epoch, Instant)>>,
    /// Set by the first read that waits for `segments`.
    wait_deadline: OnceLock<Instant>,
    task: AbortHandle,
    _permit: OwnedSemaphorePermit,
}

impl ReadAhead {
    /// Records a read of a file of `size` bytes, and starts further windows. Returns the windows that cover `range`.
    pub(crate) fn plan_read(
        &mut self,
        file: &File,
        range: &Range<u64>,
        size: Option<u64>,
    ) -> Option<Vec<Arc<FileReadWindow>>> {
        let length = range.end - range.start;
        let overlapping =
            Vec::from_iter(self.windows.iter().filter(|window| window.count_bytes_in(range) > 0).cloned());
        let is_covered = overlapping.iter().map(|window| window.count_bytes_in(range)).sum::<u64>() == length;
        let gap = range.start.checked_sub(self.previous.end);
        let is_continuation =
            gap == Some(self.gap) && (self.gap == 0 || length == self.previous.end - self.previous.start);
        if is_continuation || is_covered {
            self.windows.retain(|window| window.get_end() + REORDER_BYTES > range.start);
            if is_continuation || self.gap == 0 {
                self.start_windows(file, range, size.unwrap_or(FILE_BYTES_MAX));
            }
        } else {
            *self = Self { gap: gap.unwrap_or(0), ..Self::default() };
        }
        self.pattern_bytes += length;
        self.previous = range.clone();
        is_covered.then_some(overlapping)
    }

    fn start_windows(&mut self, file: &File, range: &Range<u64>, size: u64) {
        let length = range.end - range.start;
        let (ramp_factor, initial_distance) = match self.gap {
            0 => (SEQUENTIAL_RAMP_FACTOR, INITIAL_SEQUENTIAL_DISTANCE),
            _ => (STRIDED_RAMP_FACTOR, INITIAL_STRIDED_DISTANCE),
        };
        let ramp_distance = self.pattern_bytes.saturating_mul(ramp_factor).min(initial_distance);
        let distance = ramp_distance.max(self.pattern_bytes / WASTE_DIVISOR).min(DISTANCE_MAX);
        if distance < length {
            return;
        }
        let window_bytes = WINDOW_BYTES_MAX.limit_size(distance.div_ceil(2));
        let (range_bytes, range_count) = match self.gap {
            // Reads of equal length then do not span two windows, which may have different epochs.
            0 if length <= window_bytes => (window_bytes / length * length, 1),
            0 => (window_bytes, 1),
            _ => (length, WINDOW_RANGE_COUNT_MAX.limit_size(window_bytes / length).max(1)),
        };
        let remainder = range.end..FILE_BYTES_MAX;
        let mut ahead_bytes: u64 = self.windows.iter().map(|window| window.count_bytes_in(&remainder)).sum();
        while ahead_bytes < distance && !WINDOW_COUNT_MAX.is_reached_by(self.windows.len()) {
            let first_start = self.windows.back().map_or(0, |window| window.get_end()).max(range.end) + self.gap;
            let starts = (first_start..size).step_by((range_bytes + self.gap) as usize).take(range_count as usize);
            let ranges = Vec::from_iter(starts.map(|start| start..start + range_bytes));
            let Some(window) = FileReadWindow::start_fetch(file, ranges, range_bytes) else { return };
            self.windows.push_back(Arc::new(window));
            ahead_bytes += range_bytes * range_count;
        }
    }
}

impl FileReadWindow {
    /// Returns `None` if there is nothing to fetch or the budget is exhausted.
    fn start_fetch(file: &File, ranges: Vec<Range<u64>>, range_bytes: u64) -> Option<Self> {
        ranges.last().filter(|last| last.end <= FILE_BYTES_MAX)?;
        let budget = file.0.file_system.read_budget.clone();
        let permit = budget.try_acquire_many_owned((range_bytes * ranges.len() as u64) as u32).ok()?;
        let selections = Vec::from_iter(ranges.iter().cloned().map(Selection::from));
        let (data, position) = (file.0.data.clone(), file.0.file_system.get_position());
        let start_time = Instant::now();
        let task = tokio::spawn(async move {
            let mut segments = Vec::new();
            let Versioned { epoch, value } = data.read_segments(&selections, &position).await?;
            for Segment { mut offset, mut bytes } in value {
                while !bytes.is_empty() {
                    let (index, skipped_bytes) = ((offset / range_bytes) as usize, offset % range_bytes);
                    let part = bytes.split_to(bytes.len().min((range_bytes - skipped_bytes) as usize));
                    offset += part.len() as u64;
                    segments.push(Segment { offset: selections[index].start[0] + skipped_bytes, bytes: part });
                }
            }
            Ok(Versioned { epoch, value: segments.into() })
        });
        let abort_handle = task.abort_handle();
        let segments =
            task.map(|result| result.map_err(|error| Error::Io(format!("a read-ahead task failed: {error}")))?);
        Some(Self {
            ranges,
            segments: segments.boxed().shared(),
            start_time,
            revalidation: Mutex::default(),
            wait_deadline: OnceLock::new(),
            task: abort_handle,
            _permit: permit,
        })
    }

    fn get_end(&self) -> u64 {
        self.ranges.last().map_or(0, |range| range.end)
    }

    fn count_bytes_in(&self, range: &Range<u64>) -> u64 {
        self.count_bytes_below(range.end) - self.count_bytes_below(range.start)
    }

    fn count_bytes_below(&self, offset: u64) -> u64 {
        let index = self.ranges.partition_point(|range| range.end <= offset);
        let partial_bytes = self.ranges.get(index).map_or(0, |range| offset.saturating_sub(range.start));
        index as u64 * (self.ranges[0].end - self.ranges[0].start) + partial_bytes
    }
}

impl Drop for FileReadWindow {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl File {
    /// Fills `buffer` with the bytes at `offset`, which `windows` cover. Returns their epoch and the highest end of the
    /// windows' written bytes, or `None` if the windows are unusable.
    pub(crate) async fn read_windows(
        &self,
        windows: &[Arc<FileReadWindow>],
        offset: u64,
        buffer: &mut [u8],
    ) -> Option<Versioned<u64>> {
        let read_time = Instant::now();
        let timeout = self.0.data.get_container().get_pool().get_session().get_options().timeout;
        let deadline = read_time + (timeout / TIMEOUT_DIVISOR).min(WAIT_DURATION_MAX);
        let (mut contents, mut is_expired) = (Vec::new(), false);
        for window in windows {
            let deadline = *window.wait_deadline.get_or_init(|| deadline);
            let Versioned { epoch, value } = timeout_at(deadline, window.segments.clone()).await.ok()?.ok()?;
            let (epoch, lookup_time) = window.revalidation.lock().unwrap_or((epoch, window.start_time));
            is_expired |= self.is_expired(lookup_time, read_time);
            contents.push(Versioned { epoch, value });
        }
        let mut epoch = contents.first()?.epoch;
        if is_expired || contents.iter().any(|segments| segments.epoch != epoch) {
            // A lookup renews the windows. In a saturated pool they expire in flight, and must not be fetched twice.
            let reads = Vec::from_iter(windows.iter().zip(&contents).map(|(window, segments)| Versioned {
                epoch: segments.epoch,
                value: window.ranges.iter().cloned().map(Selection::from).collect(),
            }));
            let lookup_time = Instant::now();
            let Ok(Ok(Some(latest_epoch))) = timeout_at(deadline, self.0.data.revalidate_reads(&reads)).await else {
                self.0
                    .cache
                    .lock()
                    .ahead
                    .windows
                    .retain(|window| !windows.iter().any(|stale| Arc::ptr_eq(stale, window)));
                return None;
            };
            epoch = latest_epoch;
            windows.iter().for_each(|window| *window.revalidation.lock() = Some((epoch, lookup_time)));
        }
        copy_segments(&contents, offset, buffer);
        let last_segment = contents.iter().rev().find_map(|segments| segments.value.last());
        Some(Versioned { epoch, value: last_segment.map_or(0, |last| last.offset + last.bytes.len() as u64) })
    }
}

/// Fills `buffer` with the bytes at `offset`. Unwritten bytes are zero.
fn copy_segments(contents: &[WindowContents], offset: u64, buffer: &mut [u8]) {
    let (end, mut filled_bytes) = (offset + buffer.len() as u64, 0);
    for Versioned { value: segments, .. } in contents {
        let first_index = segments.partition_point(|segment| segment.offset + segment.bytes.len() as u64 <= offset);
        for segment in segments[first_index..].iter().take_while(|segment| segment.offset < end) {
            let start = segment.offset.max(offset);
            let source = &segment.bytes[(start - segment.offset) as usize..];
            let (target_start, byte_count) = ((start - offset) as usize, source.len().min((end - start) as usize));
            buffer[filled_bytes..target_start].fill(0);
            filled_bytes = target_start + byte_count;
            buffer[target_start..filled_bytes].copy_from_slice(&source[..byte_count]);
        }
    }
    buffer[filled_bytes..].fill(0);
}
