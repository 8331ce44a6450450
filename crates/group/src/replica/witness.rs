//! Witnesses: a backup that joins linked survivors stores every new record at once, and gets the state before them later.
//!
//! It cannot be adopted. But when all replicas have restarted, it counts as a log, and supplies the records that an
//! old disk has lost.

use bytes::Bytes;
use epochstore_index::GroupIndex;
use epochstore_protocol::{Error, GroupConfiguration, GroupId, Result};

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

    pub fn encode_image(&self, group: GroupId, configuration: &GroupConfiguration) -> Bytes {
        let mut state = GroupState::new(group);
        state.position = self.base;
        let records = [&[encode_marker(self.base, &Entry::OmitState)], &self.records[..]].concat();
        join_image(configuration, &state, &records, &GroupIndex::default().encode())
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
    pub fn encode_witness_image(&self) -> Bytes {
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
        let Some(witness) = &mut self.witness else { return Ok(ALL_BYTES_RECEIVED) };
        let TransferStep::Complete(image) = witness.incoming_image.add_chunk(chunk) else {
            return Ok(witness.incoming_image.get_received_bytes());
        };
        let ((_, image_state, _), index) = split_image(&image)?;
        // One write, because a crash between an image and the records after it would lose acknowledged ones.
        let records = witness.get_records_after(image_state.position)?;
        let complete_image = join_image(&self.configuration, &image_state, records, index);
        let complete = Self::decode_image(self.get_key(), &complete_image, &context.options)?;
        if complete.state.position != self.state.position || complete.is_witness() {
            let (actual, expected) = (complete.state.position, self.state.position);
            return Err(Error::Malformed(format!("a backfill ends at {actual:?}, expected {expected:?}")));
        }
        context.count_rare_event("witness backfilled");
        (self.state, self.witness) = (complete.state, None);
        self.write_image(complete_image, self.state.position, context);
        Ok(ALL_BYTES_RECEIVED)
    }
}
