//! Turns replica writes into parts and states, in submission order.
//!
//! A checkpoint or record is cut into parts, which may span batches and segments. The state entry after its last part
//! makes it take effect, so a write of any size is atomic.
//!
//! A [`ReplicaWrite::Compact`] instead builds a second lineage, a little per batch. Later records go to the first lineage
//! at once, and to the second after its checkpoint. One state entry replaces the first when the second has caught up.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use epochstore_protocol::{
    ReplicaKey, ReplicaWrite, Result, Rope, Threshold, compute_crc32c, define_threshold, draw_random_id,
};

use crate::batch::{DeviceBatch, ReplicaCallback};
use crate::format::{ENTRY_BYTES, Entry, Record, ReplicaState};
use crate::segments::get_footprint;

const PART_BYTES_MAX: Threshold<usize> = define_threshold!(256 << 10, 128..=2048);
/// What compactions add to a batch, beyond as many bytes as its own records have.
const COMPACTION_BYTES_PER_BATCH: usize = 512 << 10;

/// An element of the ordered stream of replica writes.
pub enum ReplicaRequest {
    Write(ReplicaKey, ReplicaWrite),
    Notify(ReplicaCallback),
}

impl ReplicaRequest {
    /// Returns by how much the request extends a log. A checkpoint replaces one, from the reserve.
    pub fn get_record_bytes(&self) -> u64 {
        if let Self::Write(_, ReplicaWrite::Append(record)) = self { record.len() as u64 } else { 0 }
    }
}

/// A write of which some parts are not in a batch yet.
struct PartialWrite {
    key: ReplicaKey,
    state: ReplicaState,
    remaining: Rope,
}

impl PartialWrite {
    /// Adds parts until `budget_bytes` are spent or the batch is full, and returns whether it added the last.
    fn add_parts(&mut self, batch: &mut DeviceBatch, budget_bytes: &mut usize) -> bool {
        loop {
            let part_bytes = PART_BYTES_MAX.limit_size(self.remaining.get_length());
            if *budget_bytes == 0 || !batch.has_room(get_footprint(part_bytes) + ENTRY_BYTES) {
                return false;
            }
            *budget_bytes = budget_bytes.saturating_sub(part_bytes);
            if self.state.part_count == 0 {
                batch.new_lineages.push((self.state.lineage, self.key));
            }
            let payload = self.remaining.take_prefix(part_bytes).expect("a part is within the remaining bytes");
            let (checksum, ends_record) = (compute_crc32c(&payload), self.remaining.get_length() == 0);
            let record = Record::ReplicaPart { lineage: self.state.lineage, index: self.state.part_count, ends_record };
            batch.add_payload(record, payload, checksum, None);
            self.state.add_part(checksum, ends_record);
            if ends_record {
                return true;
            }
        }
    }
}

/// A lineage that is to replace its replica's.
struct LogCompaction {
    write: PartialWrite,
    /// The records that follow `write`.
    records: VecDeque<Bytes>,
}

/// The writer thread's view of the replicas.
pub struct ReplicaQueue {
    pub requests: VecDeque<ReplicaRequest>,
    /// Includes the batch that is being built or written.
    states: BTreeMap<ReplicaKey, ReplicaState>,
    partial_write: Option<PartialWrite>,
    /// Only the first has parts. No two of the others have the same key.
    compactions: VecDeque<LogCompaction>,
}

impl ReplicaQueue {
    pub fn new(states: BTreeMap<ReplicaKey, ReplicaState>) -> Self {
        Self { requests: VecDeque::new(), states, partial_write: None, compactions: VecDeque::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.requests.is_empty() && self.partial_write.is_none() && self.compactions.is_empty()
    }

    /// Returns the entries of a segment header. No batch may be in progress.
    pub fn list_states(&self) -> Vec<Entry> {
        self.states.iter().map(|(&key, &state)| Entry::Replica(key, Some(state))).collect()
    }

    /// Moves as many requests into `batch` as fit, and returns the length of the records among them.
    pub fn fill_batch(&mut self, batch: &mut DeviceBatch) -> Result<u64> {
        let mut record_bytes = 0;
        while self.continue_write(batch) && batch.has_room(ENTRY_BYTES) {
            match self.requests.pop_front().inspect(|request| record_bytes += request.get_record_bytes()) {
                Some(ReplicaRequest::Notify(callback)) => batch.replica_callbacks.push(callback),
                Some(ReplicaRequest::Write(key, write)) => self.start_write(batch, key, write)?,
                None => {
                    self.continue_compactions(batch, COMPACTION_BYTES_PER_BATCH + record_bytes as usize);
                    break;
                }
            }
        }
        Ok(record_bytes)
    }

    fn start_write(&mut self, batch: &mut DeviceBatch, key: ReplicaKey, write: ReplicaWrite) -> Result<()> {
        let start_lineage = |remaining| {
            draw_random_id().map(|lineage| PartialWrite { key, state: ReplicaState::new(lineage), remaining })
        };
        match (write, self.states.get(&key)) {
            (ReplicaWrite::Remove, _) => self.set_state(batch, key, None),
            (ReplicaWrite::Checkpoint(image), _) => self.partial_write = Some(start_lineage(image)?),
            (ReplicaWrite::Compact(image), Some(_)) => {
                // One that has started is finished first, or a fast log could keep each from finishing.
                self.compactions.retain(|older| older.write.key != key || older.write.state.part_count > 0);
                self.compactions.push_back(LogCompaction { write: start_lineage(image)?, records: VecDeque::new() });
            }
            (ReplicaWrite::Append(record), Some(&state)) => {
                let compactions = self.compactions.iter_mut().filter(|compaction| compaction.write.key == key);
                compactions.for_each(|compaction| compaction.records.push_back(record.clone()));
                self.partial_write = Some(PartialWrite { key, state, remaining: record.into() });
            }
            (_, None) => tracing::error!(?key, "ignoring a write to a replica without a checkpoint"),
        }
        Ok(())
    }

    /// Adds the remaining parts of the partial write, and returns whether all fitted.
    fn continue_write(&mut self, batch: &mut DeviceBatch) -> bool {
        let mut budget_bytes = usize::MAX;
        if let Some(write) = self.partial_write.take_if(|write| write.add_parts(batch, &mut budget_bytes)) {
            self.set_state(batch, write.key, Some(write.state));
        }
        self.partial_write.is_none()
    }

    fn continue_compactions(&mut self, batch: &mut DeviceBatch, mut budget_bytes: usize) {
        assert!(self.partial_write.is_none(), "a record would continue a lineage that is being replaced");
        while let Some(LogCompaction { write, records }) = self.compactions.front_mut()
            && write.add_parts(batch, &mut budget_bytes)
        {
            if let Some(record) = records.pop_front() {
                write.remaining = record.into();
                continue;
            }
            let replaced = self.states.insert(write.key, write.state).expect("a removal cancels the compactions");
            batch.dead_lineages.push(replaced.lineage);
            batch.set_replica_state(write.key, Some(write.state));
            self.compactions.pop_front();
        }
    }

    /// Completes a write other than a compaction. A checkpoint or a removal cancels the replica's compactions.
    fn set_state(&mut self, batch: &mut DeviceBatch, key: ReplicaKey, state: Option<ReplicaState>) {
        let previous = match state {
            Some(state) => self.states.insert(key, state),
            None => self.states.remove(&key),
        };
        let previous_lineage = previous.map(|previous| previous.lineage);
        if previous_lineage != state.map(|state| state.lineage) {
            let cancelled = self.compactions.iter().filter(|compaction| compaction.write.key == key);
            batch
                .dead_lineages
                .extend(cancelled.map(|compaction| compaction.write.state.lineage).chain(previous_lineage));
            self.compactions.retain(|compaction| compaction.write.key != key);
        }
        batch.set_replica_state(key, state);
    }
}
