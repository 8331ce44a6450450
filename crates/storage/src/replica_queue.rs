//! Turns replica writes into parts and states, in submission order.
//!
//! A checkpoint or record is cut into parts, which may span batches and segments. The state entry after its last part
//! makes it take effect, so a write of any size is atomic.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use epochstore_protocol::{
    ReplicaKey, ReplicaWrite, Result, Threshold, compute_crc32c, define_threshold, draw_random_id,
};

use crate::batch::DeviceBatch;
use crate::format::{ENTRY_BYTES, Entry, Record, ReplicaState};
use crate::segments::get_footprint;

const PART_BYTES_MAX: Threshold<usize> = define_threshold!(256 << 10, 128..=2048);

/// Called once all earlier replica writes are durable.
pub type ReplicaCallback = Box<dyn FnOnce() + Send>;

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
    remaining: Bytes,
}

/// The writer thread's view of the replicas.
pub struct ReplicaQueue {
    pub requests: VecDeque<ReplicaRequest>,
    /// Includes the batch that is being built or written.
    states: BTreeMap<ReplicaKey, ReplicaState>,
    partial_write: Option<PartialWrite>,
}

impl ReplicaQueue {
    pub fn new(states: BTreeMap<ReplicaKey, ReplicaState>) -> Self {
        Self { requests: VecDeque::new(), states, partial_write: None }
    }

    pub fn is_empty(&self) -> bool {
        self.requests.is_empty() && self.partial_write.is_none()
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
                None => break,
                Some(ReplicaRequest::Notify(callback)) => batch.replica_callbacks.push(callback),
                Some(ReplicaRequest::Write(key, ReplicaWrite::Remove)) => self.set_state(batch, key, None),
                Some(ReplicaRequest::Write(key, ReplicaWrite::Checkpoint(remaining))) => {
                    let state = ReplicaState::new(draw_random_id()?);
                    self.partial_write = Some(PartialWrite { key, state, remaining });
                }
                Some(ReplicaRequest::Write(key, ReplicaWrite::Append(remaining))) => match self.states.get(&key) {
                    Some(&state) => self.partial_write = Some(PartialWrite { key, state, remaining }),
                    None => tracing::error!(?key, "ignoring a record for a replica without a checkpoint"),
                },
            }
        }
        Ok(record_bytes)
    }

    /// Adds the remaining parts of the partial write, and returns whether all fitted.
    fn continue_write(&mut self, batch: &mut DeviceBatch) -> bool {
        while let Some(write) = &mut self.partial_write {
            let part_bytes = PART_BYTES_MAX.limit_size(write.remaining.len());
            if !batch.has_room(get_footprint(part_bytes) + ENTRY_BYTES) {
                return false;
            }
            if write.state.part_count == 0 {
                batch.new_lineages.push((write.state.lineage, write.key));
            }
            let payload = write.remaining.split_to(part_bytes);
            let (checksum, ends_record) = (compute_crc32c(&payload), write.remaining.is_empty());
            let record =
                Record::ReplicaPart { lineage: write.state.lineage, index: write.state.part_count, ends_record };
            batch.add_payload(record, payload, checksum, None);
            write.state.add_part(checksum, ends_record);
            if let Some(write) = self.partial_write.take_if(|_| ends_record) {
                self.set_state(batch, write.key, Some(write.state));
            }
        }
        true
    }

    fn set_state(&mut self, batch: &mut DeviceBatch, key: ReplicaKey, state: Option<ReplicaState>) {
        let previous = match state {
            Some(state) => self.states.insert(key, state),
            None => self.states.remove(&key),
        };
        let previous_lineage = previous.map(|previous| previous.lineage);
        if previous_lineage != state.map(|state| state.lineage) {
            batch.dead_lineages.extend(previous_lineage);
        }
        batch.set_replica_state(key, state);
    }
}
