//! Drops what no readable epoch sees, in bounded steps.
//!
//! Everything that has ended is in one set, ordered by the epoch at which it ended. When the horizon advances from H0 to
//! H1, only what ended in (H0, H1] can become invisible. When pin P is removed, only what ended between P and the next
//! readable epoch can. Each such range is a sweep, so the cost does not depend on how much other pins retain.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use epochstore_protocol::{
    ContainerId, ContainerUsage, Epoch, MEMBER_COUNT_MAX, Redundancy, Retention, StripeLocation, Threshold,
    define_threshold,
};

use crate::bounds::Bounds;
use crate::container::Container;
use crate::coverage::count_covered_bytes;
use crate::expiry::{Expiry, PunchScope, Subject, Sweep};
use crate::piece::{Filter, Footprint, LAST_EPOCH};
use crate::stripe::ExtentRef;
use crate::value_table::Version;

/// The count of entries that one step examines.
const STEP_ENTRY_COUNT: Threshold<usize> = define_threshold!(2048, 2..=16);
/// More sweeps than this are replaced by one that covers them all.
const SWEEP_COUNT_MAX: Threshold<usize> = define_threshold!(256, 1..=2);
/// Upper bound of the entries that each of the two passes of an estimate of the retained bytes examines.
const ESTIMATE_ENTRY_COUNT_MAX: usize = 1 << 18;

impl Container {
    pub fn has_retention_work(&self, retention: &Retention, redundancy: Redundancy) -> bool {
        let first_epoch = Epoch(self.retention.horizon.0.saturating_add(1));
        let has_new_work = || {
            self.iter_removed_pins(retention).next().is_some()
                || self.find_horizon_work(first_epoch).is_some_and(|epoch| epoch <= retention.horizon)
        };
        self.has_unfinished_step()
            || redundancy.limit_width(MEMBER_COUNT_MAX) != self.stripes.waste.get_redundancy()
            || (retention.version >= self.retention.version && has_new_work())
    }

    pub fn apply_retention(&mut self, retention: Retention, redundancy: Redundancy) -> Vec<StripeLocation> {
        if retention.version >= self.retention.version {
            self.adopt_retention(retention);
        }
        if redundancy.limit_width(MEMBER_COUNT_MAX) != self.stripes.waste.get_redundancy() {
            self.stripes.set_redundancy(redundancy);
        }
        let mut examined_count = 0;
        while !STEP_ENTRY_COUNT.is_reached_by(examined_count) {
            // Measuring last examines an extent once, however many of its pieces the sweeps drop.
            if let Some(expiry) = self.find_swept_expiry() {
                // The sweep stays before the sections of an epoch until it has examined them all, one at a time.
                if expiry.1 == Subject::Sections
                    && let Some(row_count) = self.expire_section(expiry.0)
                {
                    examined_count += row_count;
                    continue;
                }
                self.sweeps[0].after = expiry.clone();
                self.expire_subject(expiry);
            } else if let Some(extent) = self.unmeasured_extents.pop_first() {
                let (pieces, search_count) = self.find_pieces_of_extent(extent);
                examined_count += search_count;
                self.stripes.set_live_bytes(extent, count_covered_bytes(pieces));
            } else {
                break;
            }
            examined_count += 1;
        }
        self.stripes.take_freed()
    }

    pub fn get_usage(&self, container: ContainerId, retention: Option<&Retention>) -> ContainerUsage {
        let removed_pin = retention
            .filter(|retention| retention.version >= self.retention.version)
            .and_then(|retention| self.iter_removed_pins(retention).next());
        let pending_epochs = [
            removed_pin,
            self.sweeps.iter().map(|sweep| sweep.after.0).min(),
            self.has_unfinished_step().then_some(self.retention.horizon),
            self.find_horizon_work(Epoch::ZERO),
            self.archive.find_narrow_stripe(&self.stripes.waste).map(|(end, _)| end),
        ];
        ContainerUsage {
            container,
            index_entry_count: self.count_entries() + self.archive.totals.stripe_count,
            stripe_count: self.stripes.get_stripe_count() as u64 + self.archive.totals.stripe_count,
            live_bytes: self.stripes.waste.live_bytes + self.archive.totals.live_bytes,
            stored_bytes: self.stripes.waste.stored_bytes + self.archive.totals.stored_bytes,
            pending_aggregation_epoch: pending_epochs.into_iter().flatten().min(),
        }
    }

    pub fn estimate_retained_bytes(&self, container: ContainerId, pins: &[Epoch]) -> u64 {
        let usage = self.get_usage(container, None);
        let live_bytes = usage.live_bytes.saturating_sub(self.count_unpinned_history_bytes(pins));
        self.stripes.waste.get_ideal_bytes(live_bytes).min(usage.stored_bytes)
    }

    /// Returns the live bytes of versions that ended above the horizon, which neither `pins` nor the latest state see.
    fn count_unpinned_history_bytes(&self, pins: &[Epoch]) -> u64 {
        let is_retained = |start: Epoch, end: Epoch| {
            pins.get(pins.partition_point(|&pin| pin < start)).copied().unwrap_or(LAST_EPOCH) < end
        };
        let get_live_bytes = |extent: &ExtentRef| u64::from(self.stripes.get_extent(*extent).live_bytes);
        let (mut unpinned_piece_counts, mut examined_keys) = (BTreeMap::new(), BTreeSet::new());
        let (mut byte_count, mut examined_count) = (0, 0);
        for (end, subject) in self.expiries.range((self.retention.horizon, Subject::Sections)..) {
            examined_count += 1;
            match subject {
                _ if examined_count > ESTIMATE_ENTRY_COUNT_MAX => break,
                // A tombstone starts at its end, and has no extent.
                Subject::ExtentPiece { chunk_slot, start, bounds, .. } if start < end && !is_retained(*start, *end) => {
                    for piece in self.chunks.slab[*chunk_slot].find_pieces(&Filter::select_visible(bounds, *start)) {
                        *unpinned_piece_counts.entry(piece.extent).or_default() += 1;
                    }
                }
                Subject::Version(key) if examined_keys.insert(key) => {
                    let Some(versions) = self.values.versions.get(key) else { continue };
                    let ends = versions.iter().skip(1).map(|version| version.epoch).chain([Epoch::MAX]);
                    let retained = versions.iter().zip(ends).filter(|(version, end)| is_retained(version.epoch, *end));
                    // After a rollback, several versions share an extent.
                    let mut extents =
                        BTreeSet::from_iter(versions.iter().flat_map(Version::get_slices).map(|slice| slice.extent));
                    for slice in retained.flat_map(|(version, _)| version.get_slices()) {
                        extents.remove(&slice.extent);
                    }
                    byte_count += extents.iter().map(get_live_bytes).sum::<u64>();
                    examined_count += versions.len();
                }
                _ => {}
            }
        }
        byte_count + self.count_unpinned_extent_bytes(unpinned_piece_counts, is_retained)
    }

    /// Returns the live bytes that no retained piece covers, of the extents in `unpinned_piece_counts`.
    fn count_unpinned_extent_bytes(
        &self,
        unpinned_piece_counts: BTreeMap<ExtentRef, u32>,
        is_retained: impl Fn(Epoch, Epoch) -> bool,
    ) -> u64 {
        let (mut byte_count, mut examined_count) = (0, 0);
        // One search per extent would be quadratic in the versions of a region, so each chunk is searched once.
        let mut searches = BTreeMap::<u32, (Bounds, BTreeMap<_, Vec<_>>)>::new();
        for (extent, piece_count) in unpinned_piece_counts {
            let stored = self.stripes.get_extent(extent);
            if piece_count == stored.reference_count {
                byte_count += u64::from(stored.live_bytes);
                continue;
            }
            let (envelope, retained_pieces) =
                searches.entry(stored.chunk_slot).or_insert_with(|| (stored.bounds.clone(), BTreeMap::new()));
            envelope.include(&stored.bounds);
            retained_pieces.insert(extent, Vec::new());
        }
        for (chunk_slot, (envelope, mut retained_pieces)) in searches {
            if examined_count > ESTIMATE_ENTRY_COUNT_MAX {
                break;
            }
            for piece in self.chunks.slab[chunk_slot].find_pieces(&Filter::new(&envelope)) {
                examined_count += 1;
                if let Some(pieces) = retained_pieces.get_mut(&piece.extent)
                    && is_retained(piece.footprint.start, piece.footprint.end)
                {
                    pieces.push(piece);
                }
            }
            for (extent, pieces) in retained_pieces {
                let live_bytes = u64::from(self.stripes.get_extent(extent).live_bytes);
                byte_count += live_bytes.saturating_sub(count_covered_bytes(pieces));
            }
        }
        byte_count
    }

    pub fn has_pending_expiries(&self, retention: &Retention, is_due: impl Fn(Epoch) -> bool) -> bool {
        !self.sweeps.is_empty()
            || (retention.version >= self.retention.version && self.iter_removed_pins(retention).next().is_some())
            || self
                .find_expiry_after(&(self.retention.horizon, Subject::Sections))
                .is_some_and(|expiry| is_due(expiry.0))
    }

    pub fn count_entries(&self) -> u64 {
        let tombstone_count = self.punches.len() + self.destroyed_objects.len();
        self.piece_count + self.values.version_count + tombstone_count as u64
    }

    fn has_unfinished_step(&self) -> bool {
        !self.sweeps.is_empty() || !self.unmeasured_extents.is_empty()
    }

    /// Returns the lowest epoch, from `first_epoch` on, that gives work once the horizon has reached it.
    fn find_horizon_work(&self, first_epoch: Epoch) -> Option<Epoch> {
        let epochs = [
            self.find_expiry_after(&(self.retention.horizon, Subject::Sections)).map(|expiry| expiry.0),
            self.merge_queue.range((first_epoch, 0)..).next().map(|&(epoch, _)| epoch),
            self.find_waste_work(first_epoch),
            self.stripes.waste.find_narrow_value(first_epoch).map(|(epoch, _)| epoch),
        ];
        epochs.into_iter().flatten().min()
    }

    /// Only the worst stripes are rewritten before the horizon has reached the last write.
    fn find_waste_work(&self, first_epoch: Epoch) -> Option<Epoch> {
        if !self.can_reduce_waste(Epoch::MAX) {
            return None;
        }
        let horizon = self.retention.horizon;
        let is_at_rest = self.is_at_rest(horizon);
        // A lone candidate below the horizon waits for a later one to be combined with.
        let first_epoch = if self.can_reduce_waste(horizon) { first_epoch } else { Epoch(horizon.0.saturating_add(1)) };
        let candidate_epoch =
            self.stripes.waste.find_candidate_epoch(first_epoch, is_at_rest, self.archive.totals.live_bytes);
        candidate_epoch.or((!is_at_rest).then_some(self.last_epoch))
    }

    fn find_expiry_after(&self, after: &Expiry) -> Option<&Expiry> {
        self.expiries.range((Bound::Excluded(after), Bound::Unbounded)).next()
    }

    fn iter_removed_pins(&self, retention: &Retention) -> impl Iterator<Item = Epoch> {
        // A run that keeps its checkpoints only appends pins.
        let pins = if retention.pins.starts_with(&self.retention.pins) { &[][..] } else { &self.retention.pins };
        pins.iter().copied().filter(|pin| retention.pins.binary_search(pin).is_err())
    }

    fn adopt_retention(&mut self, mut retention: Retention) {
        let old_horizon = self.retention.horizon;
        let removed_pins: Vec<_> = self.iter_removed_pins(&retention).collect();
        retention.horizon = retention.horizon.min(LAST_EPOCH).max(old_horizon);
        // An epoch that was unreadable once may have lost versions, so a pin cannot bring it back.
        let mut old_pins = self.retention.pins.iter();
        retention.pins.retain(|&pin| {
            pin < retention.horizon && (old_pins.next() == Some(&pin) || self.retention.is_readable(pin))
        });
        self.retention = retention;
        for &pin in &removed_pins {
            self.add_sweep(pin, self.round_up_to_readable(pin).min(old_horizon));
        }
        self.add_sweep(old_horizon, self.retention.horizon);
        if let Some(&first_pin) = removed_pins.first() {
            self.repeat_merge_passes(first_pin);
        }
    }

    fn add_sweep(&mut self, after_epoch: Epoch, last_epoch: Epoch) {
        match self.sweeps.back_mut() {
            _ if after_epoch >= last_epoch => {}
            Some(sweep) if sweep.last_epoch == after_epoch => sweep.last_epoch = last_epoch,
            _ => self.sweeps.push_back(Sweep { after: (after_epoch, Subject::Sections), last_epoch }),
        }
        if SWEEP_COUNT_MAX.is_exceeded_by(self.sweeps.len()) {
            self.sweeps =
                [Sweep { after: (Epoch::ZERO, Subject::Sections), last_epoch: self.retention.horizon }].into();
        }
    }

    /// Removes the finished sweeps, and returns the next expiry of the first remaining one.
    fn find_swept_expiry(&mut self) -> Option<Expiry> {
        loop {
            let sweep = self.sweeps.front()?;
            if let Some(expiry) =
                self.find_expiry_after(&sweep.after).filter(|expiry| expiry.0 <= sweep.last_epoch).cloned()
            {
                return Some(expiry);
            }
            self.sweeps.pop_front();
        }
    }

    fn expire_subject(&mut self, expiry: Expiry) {
        let epoch = expiry.0;
        match &expiry.1 {
            &Subject::ExtentPiece { chunk_slot, start, write_epoch, ref bounds }
                if !self.is_interval_readable(start, epoch) =>
            {
                let footprint = Footprint { bounds: bounds.clone(), start, end: epoch, write_epoch };
                if let Some(piece) = self.detach_piece(chunk_slot, &footprint).filter(|piece| !piece.is_tombstone()) {
                    self.release_extent(piece.extent, true);
                }
                self.chunks.slab[chunk_slot].views.invalidate_views(|epoch| !self.retention.is_readable(epoch));
                self.remove_chunk_if_empty(chunk_slot);
            }
            Subject::Version(key) => self.expire_version(key, epoch),
            Subject::Punch(scope) => {
                if self.punches.remove(&(PunchScope::clone(scope), epoch)) {
                    self.punch_memory_bytes -= scope.estimate_memory_bytes();
                }
                self.expiries.remove(&expiry);
            }
            Subject::Tombstone(object) => {
                self.destroyed_objects.remove(object);
                self.dropped_tombstone_epoch = self.dropped_tombstone_epoch.max(epoch);
                self.expiries.remove(&expiry);
            }
            Subject::ExtentPiece { .. } | Subject::Sections => {}
        }
    }
}
