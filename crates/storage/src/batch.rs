//! One group commit: what it contains, its bytes, and its effect on the inventory.
//!
//! A batch starts with its directory, followed without padding by the payloads that the writer copies: replica parts,
//! relocated records, and staged fragments if they are few. Other staged fragments are written from their staging
//! buffers, as whole blocks. A buffer can therefore be split between two batches at any fragment without a copy.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use epochstore_protocol::{FragmentId, Generation, ReplicaKey, Span, StripeScope, Threshold, define_threshold};
use foldhash::HashMap;

use crate::buffer::{BufferPart, IoBuffer};
use crate::format::{
    BLOCK_BYTES, BatchDirectory, DataEntry, ENTRY_BYTES, Entry, Record, ReplicaState, align_down, align_up,
};
use crate::inventory::{Inventory, PinnedRecord};
use crate::segments::get_footprint;
use crate::staging::{FragmentWrite, SealedBuffer};

/// Up to this many staged bytes are copied behind the directory, which saves a block of padding on average.
const COPIED_FRAGMENT_BYTES_MAX: Threshold<usize> = define_threshold!(128 << 10, 0..=4096);

struct Payload {
    record: Record,
    bytes: Bytes,
    checksum: u32,
    /// The copy that compaction read, if this is a relocation.
    source: Option<PinnedRecord>,
}

/// Called once all earlier replica writes are durable.
pub type ReplicaCallback = Box<dyn FnOnce() + Send>;

/// Fragments that are being written, each with its highest generation.
pub type FragmentGenerations = HashMap<(StripeScope, FragmentId), Generation>;

/// The contents of one write.
#[derive(Default)]
pub struct DeviceBatch {
    pub replica_callbacks: Vec<ReplicaCallback>,
    pub new_lineages: Vec<(u64, ReplicaKey)>,
    pub dead_lineages: Vec<u64>,
    /// How many fragments of each of the first staging buffers belong to the batch.
    staged_counts: Vec<usize>,
    /// Those fragments and their total length, once the batch is encoded.
    pub fragments: Vec<(FragmentWrite, Range<usize>)>,
    pub fragment_bytes: usize,
    /// The footprint of the relocations that the compactor has handed over.
    pub relocated_bytes: usize,
    /// The room for further records, with their directory and summary entries.
    pub remaining_bytes: usize,
    /// See [`BatchSample::is_short`](crate::batch_limit::BatchSample::is_short).
    pub is_short: bool,
    payloads: Vec<Payload>,
    /// Only a replica's last state in the batch is written, because a batch takes effect as a whole.
    states: BTreeMap<ReplicaKey, Option<ReplicaState>>,
}

/// A batch with its position in a segment.
pub struct BatchLayout {
    /// The payloads' entries, then the staged fragments' entries, then the states, then any durable offset.
    pub directory: BatchDirectory,
    /// The length of the directory and the copied payloads, in whole blocks.
    pub prefix_bytes: usize,
    /// The blocks of each staging buffer that follow the prefix. Empty if the fragments are copied.
    staged_ranges: Vec<Range<usize>>,
}

/// The memory from which the device reads a batch.
pub struct BatchBuffers {
    pub prefix: IoBuffer,
    prefix_bytes: usize,
    /// The staging buffers of the batch's fragments.
    pub parts: Vec<Arc<BufferPart>>,
    staged_ranges: Vec<Range<usize>>,
}

impl BatchBuffers {
    pub fn iter_slices(&self) -> impl Iterator<Item = &[u8]> {
        let staged = self.parts.iter().zip(&self.staged_ranges).map(|(part, range)| &part[range.clone()]);
        [&self.prefix[..self.prefix_bytes]].into_iter().chain(staged).filter(|slice| !slice.is_empty())
    }
}

impl DeviceBatch {
    pub fn has_room(&self, bytes: usize) -> bool {
        bytes <= self.remaining_bytes
    }

    pub fn has_entries(&self) -> bool {
        !(self.payloads.is_empty() && self.states.is_empty() && self.staged_counts.is_empty())
    }

    pub fn add_payload(&mut self, record: Record, bytes: Bytes, checksum: u32, source: Option<PinnedRecord>) {
        self.remaining_bytes -= get_footprint(bytes.len());
        self.payloads.push(Payload { record, bytes, checksum, source });
    }

    pub fn set_replica_state(&mut self, key: ReplicaKey, state: Option<ReplicaState>) {
        self.remaining_bytes -= ENTRY_BYTES;
        self.states.insert(key, state);
    }

    /// Adds as many of the first staged fragments as fit, and returns whether all did.
    pub fn add_staged(&mut self, buffers: &VecDeque<SealedBuffer>) -> bool {
        for buffer in buffers {
            let padding_bytes = 2 * BLOCK_BYTES;
            self.remaining_bytes = self.remaining_bytes.saturating_sub(padding_bytes);
            let mut count = 0;
            while let Some((_, range)) = buffer.fragments.get(count)
                && self.has_room(get_footprint(range.len()))
            {
                self.remaining_bytes -= get_footprint(range.len());
                count += 1;
            }
            if count > 0 {
                self.staged_counts.push(count);
            }
            if count < buffer.fragments.len() {
                return false;
            }
        }
        true
    }

    /// Places the batch at `offset` of a segment that is durable up to `durable_offset`. Each fragment is written with the
    /// highest generation in `inventory` and `pending_fragments`, because the record with that generation is about to die.
    pub fn compute_layout(
        &self,
        (offset, durable_offset): (u32, u32),
        buffers: &VecDeque<SealedBuffer>,
        inventory: &Inventory,
        pending_fragments: &FragmentGenerations,
    ) -> BatchLayout {
        let staged = || buffers.iter().zip(self.staged_counts.iter().copied());
        let overlap = (durable_offset < offset).then_some(Entry::DurableOffset(durable_offset));
        let entry_count =
            self.payloads.len() + self.staged_counts.iter().sum::<usize>() + self.states.len() + overlap.iter().len();
        let mut entries = Vec::with_capacity(entry_count);
        let mut add_entry = |mut record, position: usize, length: usize, checksum| {
            if let Record::Fragment { scope, copy } = &mut record {
                *copy = inventory.raise_generation(*scope, *copy);
                if let Some(&generation) = pending_fragments.get(&(*scope, copy.fragment)) {
                    copy.generation = copy.generation.max(generation);
                }
            }
            let span = Span { start: offset + position as u32, length: length as u32 };
            entries.push(Entry::Data(DataEntry { record, span, checksum }));
        };

        let mut position = BatchDirectory::get_encoded_bytes(entry_count);
        for payload in &self.payloads {
            add_entry(payload.record, position, payload.bytes.len(), payload.checksum);
            position += payload.bytes.len();
        }

        let staged_bytes: usize = staged().map(|(buffer, count)| buffer.get_range(count).len()).sum();
        let is_copied = !COPIED_FRAGMENT_BYTES_MAX.is_exceeded_by(staged_bytes);
        let prefix_bytes = align_up(if is_copied { position + staged_bytes } else { position });
        if !is_copied {
            position = prefix_bytes;
        }
        let mut staged_ranges = Vec::new();
        for (buffer, count) in staged() {
            let mut written = buffer.get_range(count);
            if !is_copied {
                written = align_down(written.start)..align_up(written.end);
                staged_ranges.push(written.clone());
            }
            for (write, range) in buffer.fragments.iter().take(count) {
                let record = Record::Fragment { scope: write.scope, copy: write.copy };
                add_entry(record, position + range.start - written.start, range.len(), write.checksum);
            }
            position += written.len();
        }

        entries.extend(self.states.iter().map(|(&key, &state)| Entry::Replica(key, state)).chain(overlap));
        let span = Span { start: offset, length: align_up(position) as u32 };
        BatchLayout { directory: BatchDirectory { span, entries }, prefix_bytes, staged_ranges }
    }

    /// Fills `prefix`, which has at least `layout.prefix_bytes`, and moves the batch's fragments out of `buffers`.
    pub fn encode(
        &mut self,
        layout: BatchLayout,
        salt: u64,
        buffers: &mut VecDeque<SealedBuffer>,
        mut prefix: IoBuffer,
    ) -> (BatchDirectory, BatchBuffers) {
        let mut position = 0;
        let mut append = |bytes: &[u8]| {
            prefix[position..position + bytes.len()].copy_from_slice(bytes);
            position += bytes.len();
        };
        append(&layout.directory.encode(salt));
        self.payloads.iter().for_each(|payload| append(&payload.bytes));
        if layout.staged_ranges.is_empty() {
            for (buffer, &count) in buffers.iter().zip(&self.staged_counts) {
                append(&buffer.buffer[buffer.get_range(count)]);
            }
        }
        let BatchLayout { directory, prefix_bytes, staged_ranges } = layout;
        prefix[position..prefix_bytes].fill(0);
        let mut parts = Vec::new();
        for &count in &self.staged_counts {
            self.fragments.extend(buffers[0].fragments.drain(..count));
            parts.push(Arc::clone(&buffers[0].buffer));
            buffers.pop_front_if(|staged| staged.fragments.is_empty());
        }
        self.fragment_bytes = self.fragments.iter().map(|(_, range)| range.len()).sum();
        (directory, BatchBuffers { prefix, prefix_bytes, parts, staged_ranges })
    }

    /// Enters the durable batch in segment `slot` into the inventory.
    pub fn apply(&mut self, slot: u32, directory: &BatchDirectory, inventory: &mut Inventory) {
        self.new_lineages.iter().for_each(|&(lineage, key)| inventory.add_lineage(lineage, key));
        let mut sources = self.payloads.drain(..).map(|payload| payload.source);
        for entry in directory.entries.iter().filter_map(Entry::get_data) {
            let source = sources.next().flatten();
            if let (None, Record::Fragment { scope, copy }) = (&source, entry.record) {
                inventory.damaged_fragments.remove(&(scope, copy.fragment));
            }
            // A record that was deleted while its relocation was being written stays deleted.
            if source.is_none_or(|source| inventory.is_current(&source)) {
                inventory.add_record(slot, &entry);
            }
        }
        self.dead_lineages.iter().for_each(|&lineage| inventory.remove_lineage(lineage));
    }
}
