//! Empties sparse segments by appending their live records to the log again.
//!
//! The compactor runs inside the writer thread and never blocks it: the reader thread fetches the records, and they ride
//! in ordinary batches. A segment must be sparse in two planning passes, a delay apart, because a checkpoint that is
//! being deleted makes its segments sparse shortly before it makes them empty. But the index records that were
//! written with that checkpoint outlive it, so a nearly empty segment is compacted by an *early pass*, almost at once.
//! Otherwise the next checkpoints would find no segment to reuse.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use epochstore_protocol::{Error, compute_crc32c};
use foldhash::HashSet;
use smallvec::smallvec;

use crate::batch::{DeviceBatch, FragmentGenerations};
use crate::format::Record;
use crate::inventory::{PinnedRecord, RecordRelocation};
use crate::read_request::{ReadCallback, ReadRequest};
use crate::segments::{UsedSegment, get_footprint};
use crate::shared::Shared;
use crate::space::Pressure;

/// Upper bound of the bytes that are being read, wait for a batch or are being written, apart from one record.
const BUFFERED_BYTES_MAX: usize = 4 << 20;
/// The bytes of relocations in a batch that client fragments also wait for, while space is plentiful.
const YIELDING_BYTES_MAX: usize = 256 << 10;
/// One pass can scan the whole index, so it takes many segments: until they have this many live records.
const PLANNED_RECORD_COUNT_MAX: u32 = 1 << 16;
/// A pass takes at most this fraction of the segments, so that the sparsest go first and pins are short.
const PLANNED_SEGMENT_DIVISOR: usize = 8;
/// Early passes are this many times as frequent as the others.
const EARLY_PASS_DELAY_DIVISOR: u32 = 50;
/// An early pass is followed by a pause this many times as long, because it blocks the writer thread.
const EARLY_PASS_PAUSE_FACTOR: u32 = 20;

impl RecordRelocation {
    fn get_footprint(&self) -> usize {
        get_footprint(self.source.location.span.length as usize)
    }
}

/// The state of compaction.
pub struct Compactor {
    shared: Arc<Shared>,
    /// Read, and waiting for a batch.
    pub relocations: VecDeque<RecordRelocation>,
    /// Not read yet, in the order of their locations.
    planned: VecDeque<PinnedRecord>,
    buffered_bytes: usize,
    /// When a pass last marked the sparse segments.
    marked_at: Option<Instant>,
    next_early_pass_at: Instant,
    /// When the segments with a failed read are tried again.
    retry_at: Option<Instant>,
}

impl Compactor {
    pub fn new(shared: Arc<Shared>) -> Self {
        Self {
            shared,
            relocations: VecDeque::new(),
            planned: VecDeque::new(),
            buffered_bytes: 0,
            marked_at: None,
            next_early_pass_at: Instant::now(),
            retry_at: None,
        }
    }

    /// Plans if it is time, and starts reads. Returns when to call this again, unless a read or a batch comes first.
    /// `allocated_bytes` is the room in the head and the spare file.
    pub fn run_step(&mut self, now: Instant, allocated_bytes: u64) -> Option<Instant> {
        if self.retry_at.take_if(|retry_at| *retry_at <= now).is_some() {
            self.shared.inventory.lock().segments.resume_postponed();
        }
        let mut deadline = None;
        if self.planned.is_empty() && self.buffered_bytes == 0 {
            deadline = self.plan_pass(now, allocated_bytes);
        }
        // A deadline means that some segments may be sparse, and that nothing is planned.
        if let Some(deadline) = &mut deadline {
            if self.next_early_pass_at <= now {
                self.plan_early_pass(allocated_bytes);
            }
            *deadline = self.next_early_pass_at.min(*deadline);
        }
        self.start_reads();
        deadline.into_iter().chain(self.retry_at).min()
    }

    fn plan_early_pass(&mut self, allocated_bytes: u64) {
        let started_at = Instant::now();
        let inventory = self.shared.inventory.lock();
        let slots = select_slots(inventory.segments.used.values().filter(|segment| segment.is_nearly_empty()));
        drop(inventory);
        if !slots.is_empty() {
            self.plan_records(slots, allocated_bytes);
        }
        let interval = self.shared.tuning.compaction_delay / EARLY_PASS_DELAY_DIVISOR;
        self.next_early_pass_at = started_at + interval.max(started_at.elapsed() * EARLY_PASS_PAUSE_FACTOR);
    }

    fn plan_pass(&mut self, now: Instant, allocated_bytes: u64) -> Option<Instant> {
        let pressure = self.shared.get_space().get_pressure();
        let mut inventory = self.shared.inventory.lock();
        let segments = &mut inventory.segments;
        if segments.settled_pressure >= Some(pressure) {
            // A waiting store may have seen a higher pressure.
            self.shared.space_changed.notify_waiters();
            return None;
        }
        let urgency = if segments.damaged_count > 0 { Pressure::Critical } else { pressure };
        let delay = self.shared.tuning.compaction_delay / urgency.get_delay_divisor();
        if let Some(deadline) = self.marked_at.map(|marked_at| marked_at + delay).filter(|&deadline| deadline > now) {
            return Some(deadline);
        }

        let mut victims: Vec<_> =
            segments.used.values().filter(|segment| segment.was_sparse && segment.is_sparse(pressure)).collect();
        if victims.is_empty() {
            segments.used.values_mut().for_each(|segment| segment.was_sparse = segment.is_sparse(pressure));
            self.marked_at = Some(now);
            if segments.used.values().any(|segment| segment.was_sparse) {
                return Some(now + delay);
            }
            segments.settled_pressure = Some(pressure);
            self.shared.space_changed.notify_waiters();
            return None;
        }

        victims.sort_by_key(|segment| (segment.live_bytes << 16) / u64::from(segment.segment_bytes));
        victims.truncate(segments.used.len().div_ceil(PLANNED_SEGMENT_DIVISOR));
        let slots = select_slots(victims.into_iter());
        drop(inventory);
        self.plan_records(slots, allocated_bytes);
        self.planned.is_empty().then_some(now)
    }

    /// Removes from `slots` the segments whose live records do not fit into a full file system. A partial copy would
    /// free nothing, and take the room of replica records.
    fn postpone_oversized_segments(&mut self, slots: &mut HashSet<u32>, allocated_bytes: u64) {
        let live_bytes_max = self.shared.get_space().get_relocatable_bytes(allocated_bytes);
        let segments = &mut self.shared.inventory.lock().segments;
        for slot in Vec::from_iter(
            slots.extract_if(|slot| segments.used.get(slot).is_some_and(|segment| segment.live_bytes > live_bytes_max)),
        ) {
            segments.postpone_segment(slot);
            self.retry_at.get_or_insert(Instant::now() + self.shared.tuning.compaction_delay);
        }
    }

    /// Finds the live records of `slots` in memory, which works even if their summaries are damaged. The lock is
    /// released after each scope and lineage.
    fn plan_records(&mut self, mut slots: HashSet<u32>, allocated_bytes: u64) {
        self.postpone_oversized_segments(&mut slots, allocated_bytes);
        if slots.is_empty() {
            return;
        }
        let inventory = &self.shared.inventory;
        let is_selected = |slot| slots.contains(&slot);
        let scopes = inventory.lock().fragments.list_scopes();
        let generations = inventory.lock().segments.list_stripe_generations(slots.iter().copied());
        let lineages: Vec<u64> = inventory.lock().lineages.keys().copied().collect();
        self.planned.extend(
            scopes.into_iter().flat_map(|scope| inventory.lock().pin_fragments(scope, &generations, is_selected)),
        );
        self.planned.extend(lineages.into_iter().flat_map(|lineage| inventory.lock().pin_parts(lineage, is_selected)));
        self.planned.make_contiguous().sort_by_key(|record| record.location);
    }

    fn start_reads(&mut self) {
        let mut requests = Vec::new();
        while self.buffered_bytes < BUFFERED_BYTES_MAX
            && let Some(source) = self.planned.pop_front()
        {
            self.buffered_bytes += get_footprint(source.location.span.length as usize);
            let shared = Arc::clone(&self.shared);
            let (pin, spans) = (source.pin.clone(), smallvec![source.location.span]);
            let on_complete = move |bytes| {
                shared.signal_writer(|queues| queues.relocations.push(RecordRelocation { source, bytes }));
            };
            requests.push(ReadRequest::new(pin, spans, ReadCallback(on_complete)));
        }
        if !requests.is_empty() {
            self.shared.reader.submit_reads(requests);
        }
    }

    /// Moves relocations into `batch`, ahead of its staged fragments, so that a new copy of a fragment is always later
    /// in the log than a relocation of the old one. For that, it drops those of `pending_fragments`.
    pub fn fill_batch(
        &mut self,
        batch: &mut DeviceBatch,
        are_fragments_waiting: bool,
        pending_fragments: &FragmentGenerations,
    ) {
        let is_yielding = are_fragments_waiting && self.shared.get_space().get_pressure() == Pressure::Low;
        let mut budget_bytes = if is_yielding { YIELDING_BYTES_MAX } else { usize::MAX };
        while budget_bytes > 0
            && let Some(relocation) = self.relocations.pop_front_if(|next| batch.has_room(next.get_footprint()))
        {
            batch.relocated_bytes += relocation.get_footprint();
            budget_bytes = budget_bytes.saturating_sub(relocation.get_footprint());
            match relocation.source.record {
                Record::Fragment { scope, copy } if pending_fragments.contains_key(&(scope, copy.fragment)) => {}
                _ => self.add_relocation(batch, relocation),
            }
        }
    }

    /// Notes that `batch` is durable or had no entries. Until then a new pass would plan its records again.
    pub fn release_relocations(&mut self, batch: &DeviceBatch) {
        self.buffered_bytes -= batch.relocated_bytes;
    }

    fn add_relocation(&mut self, batch: &mut DeviceBatch, RecordRelocation { source, bytes }: RecordRelocation) {
        let verified = bytes.and_then(|bytes| match compute_crc32c(&bytes) {
            checksum if source.checksum.is_none_or(|expected| expected == checksum) => Ok((bytes, checksum)),
            checksum => Err(Error::Corrupt(format!("checksum {checksum:08x} at {:?} is wrong", source.location))),
        });
        let mut inventory = self.shared.inventory.lock();
        match verified {
            _ if !inventory.is_current(&source) => {}
            Ok((bytes, checksum)) => batch.add_payload(source.record, bytes, checksum, Some(source)),
            Err(error @ Error::Corrupt(_)) => {
                tracing::warn!(record = ?source.record, %error, "compaction found a damaged record");
                match source.record {
                    // An empty payload keeps the fragment listed as corrupt, so that it is rebuilt.
                    Record::Fragment { .. } => {
                        inventory.lost_fragment_count += 1;
                        batch.add_payload(source.record, Bytes::new(), compute_crc32c(&[]), Some(source))
                    }
                    Record::ReplicaPart { .. } => inventory.remove_record(source.record),
                }
            }
            // The record may be intact, so it stays. If it is not, the scrub has it stored again, which frees the segment.
            Err(error) => {
                inventory.segments.postpone_segment(source.location.slot);
                if self.retry_at.is_none() {
                    tracing::warn!(%error, "compaction skips a segment and will try it again");
                    self.retry_at = Some(Instant::now() + self.shared.tuning.compaction_delay);
                }
            }
        }
    }
}

/// Returns the slots of as many of the first `victims` as one pass takes.
fn select_slots<'a>(victims: impl Iterator<Item = &'a UsedSegment>) -> HashSet<u32> {
    let mut record_count = 0;
    let selected = victims.take_while(|victim| {
        let has_room = record_count < PLANNED_RECORD_COUNT_MAX;
        record_count += victim.live_record_count;
        has_room
    });
    selected.map(|victim| victim.pin.get_slot()).collect()
}
