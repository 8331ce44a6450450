//! Witnesses: a backup that joins linked survivors stores every new record at once, and gets the state before them later.
//!
//! It cannot be adopted. But when all replicas have restarted, it counts as a log, and supplies the records that an
//! old disk has lost.
//!
//! The state arrives in chunks, which it appends to its log as markers. No record therefore waits for a whole image, and
//! a crash before the last chunk leaves a valid witness.

use bytes::Bytes;
use epochstore_index::GroupIndex;
use epochstore_protocol::{Error, GroupConfiguration, GroupId, ReplicaWrite, Result, Rope};

use super::{Replica, encode_marker, join_image, split_image};
use crate::HostOptions;
use crate::context::Context;
use crate::entry::{Entry, LogPosition};
use crate::message::ALL_BYTES_RECEIVED;
use crate::state::GroupState;
use crate::transfer::{ImageBuffer, ImageChunk, TransferStep};

pub(super) struct Witness {
    /// The position before `records`.
    base: LogPosition,
    records: Vec<Bytes>,
    incoming_image: ImageBuffer,
}

impl Witness {
    pub fn new(base: LogPosition) -> Self {
        Self { base, records: Vec::new(), incoming_image: ImageBuffer::default() }
    }

    pub fn add_record(&mut self, record: Bytes) {
        self.records.push(record);
    }

    pub fn encode_image(&self, group: GroupId, configuration: &GroupConfiguration) -> Rope {
        let mut state = GroupState::new(group);
        state.position = self.base;
        let chunks = self.incoming_image.get_chunks().iter().cloned().map(Entry::Backfill);
        let markers = [Entry::OmitState].into_iter().chain(chunks).map(|entry| encode_marker(self.base, &entry));
        let records = Vec::from_iter(markers.chain(self.records.iter().cloned()));
        join_image(configuration, &state, &records, GroupIndex::default().encode())
    }

    fn get_records_after(&self, position: LogPosition) -> Result<&[Bytes]> {
        let skipped_count = position.0.checked_sub(self.base.0).ok_or_else(|| {
            Error::Malformed(format!("a state at {position:?} does not reach a witness's log from {:?}", self.base))
        })?;
        Ok(self.records.get(skipped_count as usize..).unwrap_or_default())
    }
}

impl Replica {
    /// Returns the image of a witness of this configuration, whose log starts at the end of this one.
    pub fn encode_witness_image(&self) -> Rope {
        Witness::new(self.state.position).encode_image(self.state.group, &self.configuration)
    }

    pub fn is_witness(&self) -> bool {
        self.witness.is_some()
    }

    /// Returns `earlier` continued by this witness's records, or without `earlier` this replica's own state.
    pub fn continue_state(&self, earlier: Option<GroupState>, options: &HostOptions) -> Result<GroupState> {
        match (earlier, &self.witness) {
            (Some(state), Some(witness)) => {
                let records = witness.get_records_after(state.position)?;
                let mut replica = Self::new(self.configuration.clone(), state);
                records.iter().try_for_each(|record| replica.apply_record(record, options))?;
                Ok(replica.state)
            }
            (None, None) => Ok(self.state.clone()),
            _ => Err(Error::Malformed(format!("{:?} has is_witness={}", self.get_key(), self.is_witness()))),
        }
    }

    /// Adds a chunk of the leader's image, and returns the count of received bytes. That is [`ALL_BYTES_RECEIVED`] once
    /// this is no witness, from when on each write follows the image. After an error the replica must be discarded.
    pub fn handle_backfill(&mut self, chunk: &ImageChunk, context: &mut Context) -> Result<u64> {
        if self.add_image_chunk(chunk, &context.options)? {
            let marker = encode_marker(self.state.position, &Entry::Backfill(chunk.clone()));
            // The chunks count as the image, not as log.
            context.write_replica(
                self.get_key(),
                self.get_stored_key(),
                ReplicaWrite::Append(marker),
                self.state.position,
            );
            if !self.is_witness() {
                context.count_rare_event("witness backfilled");
            }
        }
        Ok(self.witness.as_ref().map_or(ALL_BYTES_RECEIVED, |witness| witness.incoming_image.get_received_bytes()))
    }

    /// Returns whether `chunk` was the next one. With the last, this replica gets its state.
    pub(super) fn add_image_chunk(&mut self, chunk: &ImageChunk, options: &HostOptions) -> Result<bool> {
        let image = match self.witness.as_mut().map(|witness| witness.incoming_image.add_chunk(chunk)) {
            None | Some(TransferStep::Ignored) => return Ok(false),
            Some(TransferStep::Advanced) => return Ok(true),
            Some(TransferStep::Complete(image)) => image,
        };
        let image_bytes = image.get_length();
        let ((_, image_state, _), index) = split_image(image)?;
        let state =
            self.continue_state(Some(GroupState { index: GroupIndex::decode(index)?, ..image_state }), options)?;
        let [actual, expected] = [&state, &self.state].map(|state| (state.group, state.position));
        if actual != expected {
            return Err(Error::Malformed(format!("a backfill ends at {actual:?}, expected {expected:?}")));
        }
        (self.state, self.witness) = (state, None);
        self.reset_stored_size(image_bytes);
        Ok(true)
    }
}
