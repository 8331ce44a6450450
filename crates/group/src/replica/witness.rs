//! Witnesses: a backup that joins linked survivors stores every new record at once, and gets the state before them later.
//!
//! It cannot be adopted. But when all replicas have restarted, it counts as a log, and supplies the records that an
//! old disk has lost. Its records also continue the log of an origin, if every replica with the state has failed.
//!
//! The state arrives in chunks, which it appends to its log as markers. No record therefore waits for a whole image, and
//! a crash before the last chunk leaves a valid witness.

use epochstore_index::GroupIndex;
use epochstore_protocol::{Error, ReplicaWrite, Result, Rope};

use super::image_decoder::{ImageDecoder, decode_state};
use super::{Replica, apply_kept_records, encode_marker, join_image};
use crate::context::Context;
use crate::entry::Entry;
use crate::message::ALL_BYTES_RECEIVED;
use crate::state::GroupState;
use crate::transfer::{ImageBuffer, ImageChunk, TransferStep};
use crate::{Action, HostOptions};

impl Replica {
    /// Returns the image of a witness of this configuration that has the kept records, and has received `chunks`.
    pub fn encode_witness_image(&self, chunks: &[ImageChunk]) -> Rope {
        let (mut state, base) = (GroupState::new(self.state.group), self.records.get_base());
        state.position = base;
        let entries = [Entry::OmitState, Entry::Origins(self.origins.clone())];
        let entries = entries.into_iter().chain(self.is_restart_unlogged.then_some(Entry::AwaitRestart));
        let entries = entries.chain(chunks.iter().cloned().map(Entry::Backfill));
        let markers = entries.map(|entry| encode_marker(base, &entry));
        let records = Vec::from_iter(markers.chain(self.records.iter_after(base).into_iter().flatten().cloned()));
        join_image(&self.configuration, &state, &records, GroupIndex::default().encode())
    }

    pub fn is_witness(&self) -> bool {
        self.witness.is_some()
    }

    /// Adds a chunk of the leader's image, and returns the count of received bytes. That is [`ALL_BYTES_RECEIVED`] once
    /// this is no witness, from when on each write follows the image. After an error the replica must be discarded.
    ///
    /// The last of several chunks is accepted only when the leader repeats it after the image has been decoded.
    pub fn handle_backfill(&mut self, chunk: &ImageChunk, context: &mut Context) -> Result<u64> {
        let mut decoded_state = None;
        if let Some(incoming_image) = &self.witness
            && let Some(image) = incoming_image.join_last_chunk(chunk)
        {
            let decoder = self.image_decoder.get_or_insert_with(|| {
                let decoder = ImageDecoder::new(image, self.records.clone(), context.options.clone());
                context.actions.push_back(Action::DecodeImage(decoder.clone()));
                decoder
            });
            let Some(result) = decoder.take_result() else { return Ok(incoming_image.get_received_bytes()) };
            (self.image_decoder, decoded_state) = (None, Some(result?));
        }
        if self.add_image_chunk(chunk, decoded_state, &context.options)? {
            let marker = encode_marker(self.get_end(), &Entry::Backfill(chunk.clone()));
            // The chunks count as the image, not as log.
            context.write_replica(self.get_key(), self.get_stored_key(), ReplicaWrite::Append(marker), self.get_end());
            if !self.is_witness() {
                context.count_rare_event("witness backfilled");
            }
        }
        Ok(self.witness.as_ref().map_or(ALL_BYTES_RECEIVED, ImageBuffer::get_received_bytes))
    }

    /// Returns whether `chunk` was the next one. With the last, this replica gets its state.
    pub(super) fn add_image_chunk(
        &mut self,
        chunk: &ImageChunk,
        decoded_state: Option<GroupState>,
        options: &HostOptions,
    ) -> Result<bool> {
        let image = match self.witness.as_mut().map(|incoming_image| incoming_image.add_chunk(chunk)) {
            None | Some(TransferStep::Ignored) => return Ok(false),
            Some(TransferStep::Advanced) => return Ok(true),
            Some(TransferStep::Complete(image)) => image,
        };
        let image_bytes = image.get_length();
        let mut state = decoded_state.map_or_else(|| decode_state(image, &self.records, options), Ok)?;
        apply_kept_records(&mut state, &self.records, self.get_end(), options)?;
        let (actual, expected) = ((state.group, state.position), (self.state.group, self.get_end()));
        if actual != expected {
            return Err(Error::Malformed(format!("a backfill ends at {actual:?}, expected {expected:?}")));
        }
        (self.state, self.witness) = (state, None);
        self.reset_stored_size(image_bytes);
        Ok(true)
    }
}
