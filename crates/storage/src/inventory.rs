//! The location of every durable, live record, and the segment accounting that follows from it.
//!
//! The writer changes the inventory only after `fdatasync`, so a replaced record stays live until its successor is
//! durable, and everything that a reader finds is on the disk.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use bytes::Bytes;
use epochstore_protocol::{CopyId, FragmentId, Generation, ReplicaKey, Result, StripeScope};
use foldhash::HashMap;

use crate::format::{DataEntry, Record};
use crate::fragment_index::FragmentIndex;
use crate::fragment_page::StoredCopy;
use crate::segments::{Location, SegmentPin, SegmentTable};

/// A piece of a replica.
#[derive(Clone, Copy, Debug)]
pub struct ReplicaPart {
    /// `None` once the stored bytes were found damaged.
    pub location: Option<Location>,
    pub checksum: u32,
    pub ends_record: bool,
}

/// A replica's checkpoint and records.
pub struct Lineage {
    pub key: ReplicaKey,
    pub parts: Vec<ReplicaPart>,
}

/// A record as it was stored at one instant. The pin keeps its location from being reused.
#[derive(Clone, Debug)]
pub struct PinnedRecord {
    pub record: Record,
    pub location: Location,
    pub pin: SegmentPin,
    /// The expected checksum of a part. Fragments carry their own.
    pub checksum: Option<u32>,
}

/// A live record that was read from a sparse segment.
pub struct RecordRelocation {
    pub source: PinnedRecord,
    pub bytes: Result<Bytes>,
}

/// The records and segments of one target.
#[derive(Default)]
pub struct Inventory {
    pub fragments: FragmentIndex,
    /// The stored fragments that a check has found corrupt or unreadable. They stay readable, because it may have erred.
    pub damaged_fragments: BTreeSet<(StripeScope, FragmentId)>,
    pub lineages: HashMap<u64, Lineage>,
    pub segments: SegmentTable,
    /// The length of all parts.
    pub replica_bytes: u64,
    /// How many fragments compaction has found missing from their files since the start.
    pub lost_fragment_count: u64,
}

impl Inventory {
    /// Starts a lineage, whose parts must then be added in order.
    pub fn add_lineage(&mut self, lineage: u64, key: ReplicaKey) {
        self.lineages.insert(lineage, Lineage { key, parts: Vec::new() });
    }

    /// Adds a record in segment `slot`, replacing its earlier copy.
    pub fn add_record(&mut self, slot: u32, entry: &DataEntry) {
        let location = Location { slot, span: entry.span };
        match entry.record {
            Record::Fragment { scope, copy } => self.add_fragments(scope, &mut [StoredCopy { id: copy, location }]),
            Record::ReplicaPart { lineage, index, ends_record } => {
                self.segments.add_record(location, None);
                self.remove_record(entry.record);
                self.replica_bytes += u64::from(location.span.length);
                let parts = &mut self.lineages.get_mut(&lineage).expect("a lineage is added before its parts").parts;
                let part = ReplicaPart { location: Some(location), checksum: entry.checksum, ends_record };
                match parts.get_mut(index as usize) {
                    Some(existing) => *existing = part,
                    None => parts.push(part),
                }
            }
        }
    }

    /// Adds at least one fragment, in the order of the log. Each replaces its earlier copy.
    pub fn add_fragments(&mut self, scope: StripeScope, copies: &mut [StoredCopy]) {
        // Additions come first, so that a segment with both an old and a new copy does not become free in between.
        copies
            .iter()
            .for_each(|copy| self.segments.add_record(copy.location, Some(copy.id.fragment.stripe.generation)));
        self.fragments
            .insert_copies(scope, copies)
            .into_iter()
            .for_each(|replaced| self.segments.remove_record(replaced));
    }

    /// Removes a fragment up to the record's generation, or marks a part as damaged.
    pub fn remove_record(&mut self, record: Record) {
        match record {
            Record::Fragment { scope, copy } => {
                if let Some(location) = self.fragments.remove_copy(scope, copy) {
                    self.damaged_fragments.remove(&(scope, copy.fragment));
                    self.segments.remove_record(location);
                }
            }
            Record::ReplicaPart { lineage, index, .. } => {
                let part = self.lineages.get_mut(&lineage).and_then(|lineage| lineage.parts.get_mut(index as usize));
                if let Some(location) = part.and_then(|part| part.location.take()) {
                    self.release_part(location);
                }
            }
        }
    }

    /// Adds a fragment to the damaged ones if it is stored, and returns whether it is.
    pub fn mark_damaged(&mut self, scope: StripeScope, fragment: FragmentId) -> bool {
        let is_stored = self.fragments.get_copy(scope, fragment).is_some();
        self.damaged_fragments.extend(is_stored.then_some((scope, fragment)));
        is_stored
    }

    pub fn remove_lineage(&mut self, lineage: u64) {
        let parts = self.lineages.remove(&lineage).into_iter().flat_map(|lineage| lineage.parts);
        parts.filter_map(|part| part.location).for_each(|location| self.release_part(location));
    }

    fn release_part(&mut self, location: Location) {
        self.replica_bytes -= u64::from(location.span.length);
        self.segments.remove_record(location);
    }

    /// Removes some fragments of `scope`, and returns whether it had any.
    pub fn remove_fragment_page(&mut self, scope: StripeScope) -> bool {
        let locations = self.fragments.remove_page(scope);
        locations.iter().for_each(|&location| self.segments.remove_record(location));
        !locations.is_empty()
    }

    /// Returns whether `pinned` is still the live copy of its record.
    pub fn is_current(&self, pinned: &PinnedRecord) -> bool {
        let location = match pinned.record {
            Record::Fragment { scope, copy } => self.fragments.get_copy(scope, copy.fragment).map(|copy| copy.location),
            Record::ReplicaPart { lineage, index, .. } => {
                self.lineages.get(&lineage).and_then(|lineage| lineage.parts.get(index as usize)?.location)
            }
        };
        location == Some(pinned.location)
    }

    /// Returns `copy` with the highest generation under which its fragment is stored.
    pub fn raise_generation(&self, scope: StripeScope, copy: CopyId) -> CopyId {
        if copy.generation >= self.fragments.generation_max {
            return copy;
        }
        let stored = self.fragments.get_copy(scope, copy.fragment);
        CopyId {
            generation: stored.map_or(copy.generation, |stored| stored.id.generation.max(copy.generation)),
            ..copy
        }
    }

    /// Returns the fragments of `scope` in the segments that `is_selected` accepts, whose stripes have `generations`.
    pub fn pin_fragments(
        &self,
        scope: StripeScope,
        generations: &[RangeInclusive<Generation>],
        is_selected: impl Fn(u32) -> bool + Copy,
    ) -> Vec<PinnedRecord> {
        let copies = self.fragments.iter_segment_copies(scope, generations, is_selected);
        copies.map(|copy| self.pin_record(Record::Fragment { scope, copy: copy.id }, copy.location, None)).collect()
    }

    /// Returns the undamaged parts of `lineage` in the segments that `is_selected` accepts.
    pub fn pin_parts(&self, lineage: u64, is_selected: impl Fn(u32) -> bool) -> Vec<PinnedRecord> {
        let parts = self.lineages.get(&lineage).into_iter().flat_map(|lineage| (0..).zip(&lineage.parts));
        parts
            .filter_map(|(index, part)| {
                let location = part.location.filter(|location| is_selected(location.slot))?;
                let record = Record::ReplicaPart { lineage, index, ends_record: part.ends_record };
                Some(self.pin_record(record, location, Some(part.checksum)))
            })
            .collect()
    }

    fn pin_record(&self, record: Record, location: Location, checksum: Option<u32>) -> PinnedRecord {
        PinnedRecord { record, location, pin: self.segments.pin_segment(location.slot), checksum }
    }
}
