//! Which segments are in use, how much of each is live, and which are free.
//!
//! A segment becomes free when its last record dies and it is no longer the head. A reader pins the segment while it
//! looks up a location, and a pinned segment is neither reused nor deleted, so no read returns another record's bytes.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Instant;

use epochstore_protocol::{Generation, Span};
use foldhash::HashMap;
use itertools::Itertools;

use crate::format::ENTRY_BYTES;
use crate::space::Pressure;

/// Above the share of index records in a segment full of 4 KiB fragments.
const NEARLY_EMPTY_LIVE_PERCENT: u64 = 2;

/// Where a payload is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Location {
    pub slot: u32,
    pub span: Span,
}

/// Returns the bytes of a segment that a payload occupies, with its directory entry and its summary entry.
pub fn get_footprint(payload_bytes: usize) -> usize {
    payload_bytes + 2 * ENTRY_BYTES
}

/// Names a segment file, and keeps its contents from being overwritten while a clone exists outside the table.
#[derive(Clone, Debug)]
pub struct SegmentPin(Arc<u32>);

impl SegmentPin {
    pub fn new(slot: u32) -> Self {
        Self(Arc::new(slot))
    }

    pub fn get_slot(&self) -> u32 {
        *self.0
    }
}

/// A segment with live records, or the head.
pub struct UsedSegment {
    pub pin: SegmentPin,
    pub segment_bytes: u32,
    /// The salt in its header.
    pub salt: u64,
    /// The bytes that records could occupy, which compaction compares with `live_bytes`. `None` for the head.
    pub filled_bytes: Option<u32>,
    pub live_bytes: u64,
    pub live_record_count: u32,
    /// The lowest and highest generation in the stripe ids of the fragments that it ever had.
    stripe_generations: Option<(Generation, Generation)>,
    /// Whether the last planning pass of compaction found it sparse.
    pub was_sparse: bool,
    /// Whether recovery might not find its records, so that compaction must move them whatever it costs.
    is_damaged: bool,
    /// Whether compaction skips it for now, because a read of it failed.
    is_postponed: bool,
}

impl UsedSegment {
    /// Returns whether compacting the segment is worth the copying under `pressure`.
    pub fn is_sparse(&self, pressure: Pressure) -> bool {
        self.get_compactable_bytes().is_some_and(|filled| {
            self.is_damaged || self.live_bytes * 100 < u64::from(filled) * pressure.get_live_percent_max()
        })
    }

    /// Returns whether compacting the segment costs almost nothing.
    pub fn is_nearly_empty(&self) -> bool {
        self.get_compactable_bytes()
            .is_some_and(|filled| self.live_bytes * 100 < u64::from(filled) * NEARLY_EMPTY_LIVE_PERCENT)
    }

    fn get_reclaimable_bytes(&self) -> u64 {
        let is_reclaimable = self.filled_bytes.is_none() || self.is_sparse(Pressure::Critical);
        if is_reclaimable { u64::from(self.segment_bytes).saturating_sub(self.live_bytes) } else { 0 }
    }

    fn get_compactable_bytes(&self) -> Option<u32> {
        self.filled_bytes.filter(|_| !self.is_postponed)
    }
}

/// A segment file without live records.
pub struct FreeSegment {
    pub pin: SegmentPin,
    pub segment_bytes: u32,
    /// Whether its header is durably invalid, so that recovery ignores its contents.
    pub is_erased: bool,
    pub freed_at: Instant,
}

/// All segment files of a target.
#[derive(Default)]
pub struct SegmentTable {
    pub used: HashMap<u32, UsedSegment>,
    pub used_bytes: u64,
    /// The bytes without live records in the head, and in the segments that are sparse under critical pressure.
    pub reclaimable_bytes: u64,
    pub free_bytes: u64,
    /// The count of segments in use that are marked as damaged.
    pub damaged_count: usize,
    /// The highest pressure under which compaction found no work, unless a segment has become sparser since.
    pub settled_pressure: Option<Pressure>,
    /// The segments that are not erased, then the erased ones. Each list is in the order of insertion.
    free: [VecDeque<FreeSegment>; 2],
}

impl SegmentTable {
    /// Adds an empty segment, which stays in use at least until [`Self::seal_segment`].
    pub fn add_segment(&mut self, pin: SegmentPin, segment_bytes: u32, salt: u64) {
        self.used_bytes += u64::from(segment_bytes);
        let segment = UsedSegment {
            pin,
            segment_bytes,
            salt,
            filled_bytes: None,
            live_bytes: 0,
            live_record_count: 0,
            stripe_generations: None,
            was_sparse: false,
            is_damaged: false,
            is_postponed: false,
        };
        self.reclaimable_bytes += segment.get_reclaimable_bytes();
        self.used.insert(segment.pin.get_slot(), segment);
    }

    /// Notes that a segment gets no more records.
    pub fn seal_segment(&mut self, slot: u32, filled_bytes: u32) {
        self.update_segment(slot, |segment| segment.filled_bytes = Some(filled_bytes));
        self.check_liveness(slot);
    }

    /// Marks a segment for compaction if it is in use.
    pub fn mark_damaged(&mut self, slot: u32) {
        self.settled_pressure = None;
        if self.used.get(&slot).is_some_and(|segment| !segment.is_damaged) {
            self.update_segment(slot, |segment| segment.is_damaged = true);
            self.damaged_count += 1;
        }
    }

    /// Excludes a segment in use from compaction until [`Self::resume_postponed`].
    pub fn postpone_segment(&mut self, slot: u32) {
        self.update_segment(slot, |segment| segment.is_postponed = true);
    }

    pub fn resume_postponed(&mut self) {
        self.settled_pressure = None;
        self.used.values_mut().for_each(|segment| segment.is_postponed = false);
        self.reclaimable_bytes = self.used.values().map(UsedSegment::get_reclaimable_bytes).sum();
    }

    pub fn pin_segment(&self, slot: u32) -> SegmentPin {
        self.used[&slot].pin.clone()
    }

    /// Returns ascending, disjoint ranges that contain the generations of the stripes in the segments `slots`.
    pub fn list_stripe_generations(&self, slots: impl Iterator<Item = u32>) -> Vec<RangeInclusive<Generation>> {
        let ranges = slots.filter_map(|slot| self.used.get(&slot)?.stripe_generations).sorted_unstable();
        let merged =
            ranges.coalesce(
                |lower, upper| {
                    if upper.0 <= lower.1 { Ok((lower.0, lower.1.max(upper.1))) } else { Err((lower, upper)) }
                },
            );
        merged.map(|(first, last)| first..=last).collect()
    }

    /// `stripe_generation` is present for a fragment.
    pub fn add_record(&mut self, location: Location, stripe_generation: Option<Generation>) {
        self.update_segment(location.slot, |segment| {
            if let Some(generation) = stripe_generation {
                let (first, last) = segment.stripe_generations.unwrap_or((generation, generation));
                segment.stripe_generations = Some((first.min(generation), last.max(generation)));
            }
            segment.live_bytes += get_footprint(location.span.length as usize) as u64;
            segment.live_record_count += 1;
        });
    }

    pub fn remove_record(&mut self, location: Location) {
        self.update_segment(location.slot, |segment| {
            segment.live_bytes -= get_footprint(location.span.length as usize) as u64;
            segment.live_record_count -= 1;
        });
        self.check_liveness(location.slot);
    }

    fn update_segment(&mut self, slot: u32, update: impl FnOnce(&mut UsedSegment)) {
        let segment = self.used.get_mut(&slot).expect("a segment with a live record is in use");
        self.reclaimable_bytes -= segment.get_reclaimable_bytes();
        update(segment);
        self.reclaimable_bytes += segment.get_reclaimable_bytes();
    }

    fn check_liveness(&mut self, slot: u32) {
        let segment = &self.used[&slot];
        if segment.live_record_count == 0 && segment.filled_bytes.is_some() {
            self.reclaimable_bytes -= segment.get_reclaimable_bytes();
            let UsedSegment { pin, segment_bytes, is_damaged, .. } =
                self.used.remove(&slot).expect("the segment was just found");
            self.damaged_count -= usize::from(is_damaged);
            self.used_bytes -= u64::from(segment_bytes);
            debug_assert!(self.reclaimable_bytes <= self.used_bytes);
            self.add_free(FreeSegment { pin, segment_bytes, is_erased: false, freed_at: Instant::now() });
        } else if segment.is_sparse(Pressure::Critical) {
            self.settled_pressure = None;
        }
    }

    pub fn add_free(&mut self, segment: FreeSegment) {
        self.free_bytes += u64::from(segment.segment_bytes);
        self.free[usize::from(segment.is_erased)].push_back(segment);
    }

    /// Returns the free segments that are erased, or those that are not, oldest first.
    pub fn get_free(&self, is_erased: bool) -> &VecDeque<FreeSegment> {
        &self.free[usize::from(is_erased)]
    }

    /// Removes the oldest unpinned segment of at least `bytes_min` from [`Self::get_free`]. A free segment gains no
    /// pins, so the caller may overwrite or delete it.
    pub fn take_free(&mut self, is_erased: bool, bytes_min: u32) -> Option<FreeSegment> {
        let list = &mut self.free[usize::from(is_erased)];
        let index =
            list.iter().position(|free| free.segment_bytes >= bytes_min && Arc::strong_count(&free.pin.0) == 1)?;
        let segment = list.remove(index)?;
        self.free_bytes -= u64::from(segment.segment_bytes);
        Some(segment)
    }
}
