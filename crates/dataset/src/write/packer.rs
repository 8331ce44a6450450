//! Turns the logical units of a stream into full stored units, in the background and in order.
//!
//! The task of each logical unit receives the [`Packer`] from that of the previous one, encodes its unit, passes the packer
//! on, and writes the stored units that it has completed. So the writes of the first n tasks include every full stored unit
//! of the first n logical ones. A task keeps its unit's reservation until those writes end, and completes at most one
//! full unit. A long unit takes two logical ones, so the first half's reservation stays with it. Otherwise the unfinished
//! stored unit has none: it waits for later puts, which would wait for its memory.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use bytes::Bytes;
use epochstore_client::{DataTracker, Reservation, Result, Stream, WriteBudget};
use epochstore_codec::Effort;
use epochstore_stripe::Buffer;
use futures::future::try_join_all;

use super::encoder::{UnitContents, UnitEncoder};
use super::queue::SHORT_UNIT_COUNT;
use super::reclamation::UnitMap;
use crate::format::{BlockGroup, BlockIndex, StreamStorage, compress_record};

/// The encoder lets the runtime's other tasks run whenever it has read this many bytes.
const YIELD_INTERVAL_BYTES: u64 = 256 << 10;
/// With this many units in flight, the link stays busy while the next one is encoded.
const BUSY_UNIT_COUNT: usize = 2;
/// Below this ratio, the fastest encoding takes more processor time than it saves in checksums, parity and sockets.
const PROFITABLE_RATIO_MIN: u64 = 2;

/// Shows whether a handle's link waits for its encoder, or the reverse.
#[derive(Default)]
pub(super) struct PipelineLoad {
    /// The logical units that are queued or being encoded.
    pub(super) unencoded_count: AtomicUsize,
    /// The stored units that are being written.
    in_flight_count: AtomicUsize,
    /// Whether a stored unit has been written. Until then, an idle link does not show that it is faster than the encoder.
    has_written_unit: AtomicBool,
}

pub(super) struct Packer {
    stream: Stream,
    load: Arc<PipelineLoad>,
    unit_map: Arc<UnitMap>,
    /// The groups of each logical unit so far.
    units: Vec<Vec<BlockGroup>>,
    /// By index in the schema.
    variable_bytes: Vec<u64>,
    /// The logical and the stored size of the groups that were encoded with [`Effort::Fast`] or more. Old ones count less.
    recent_bytes: (u64, u64),
    was_last_group_encoded: bool,
    logical_length: u64,
    stored_length: u64,
    /// The unfinished stored unit is the first bytes of `buffer`, or else `parts`.
    buffer: Option<(Buffer, usize)>,
    parts: Vec<Bytes>,
    /// Each with its index.
    finished: Vec<(u64, Vec<Bytes>)>,
    /// That of the last logical unit, if it has only added to a long stored unit.
    reservation: Option<Reservation>,
}

impl PipelineLoad {
    /// Returns the effort with which the rank finishes soonest. `journal/stream-format.md` has the measurements.
    fn choose_effort(&self, (logical_bytes, stored_bytes): (u64, u64)) -> Effort {
        let is_encoder_behind =
            self.unencoded_count.load(Ordering::Relaxed) > 1 && self.has_written_unit.load(Ordering::Relaxed);
        match self.in_flight_count.load(Ordering::Relaxed) {
            BUSY_UNIT_COUNT.. => Effort::Balanced,
            0 if is_encoder_behind && logical_bytes < PROFITABLE_RATIO_MIN * stored_bytes => Effort::Constant,
            _ => Effort::Fast,
        }
    }
}

impl Packer {
    pub(super) fn new(stream: Stream, load: Arc<PipelineLoad>, unit_map: Arc<UnitMap>) -> Box<Self> {
        let (units, variable_bytes, recent_bytes, buffer, parts, finished) = Default::default();
        Box::new(Self {
            stream,
            load,
            unit_map,
            units,
            variable_bytes,
            recent_bytes,
            was_last_group_encoded: false,
            logical_length: 0,
            stored_length: 0,
            buffer,
            parts,
            finished,
            reservation: None,
        })
    }

    /// Encodes and appends the next logical unit. Returns whether any of its blocks was encoded.
    pub(super) async fn add_unit(
        &mut self,
        input: Vec<Bytes>,
        contents: UnitContents,
        budget: &WriteBudget,
        is_last: bool,
    ) -> bool {
        let (parts, groups) = self.encode_unit(UnitEncoder::new(input.clone(), contents)).await;
        self.logical_length += groups.iter().map(BlockGroup::get_logical_bytes).sum::<u64>();
        let is_encoded = groups.iter().any(|group| matches!(group, BlockGroup::Encoded { .. }));
        match (is_encoded, is_last) {
            (false, _) => self.append_references(input),
            (true, true) => self.append_references(parts),
            (true, false) => self.append_copies(&parts, budget).await,
        }
        self.units.push(groups);
        self.unit_map.add_unit(self.stored_length);
        self.load.unencoded_count.fetch_sub(1, Ordering::Relaxed);
        is_encoded
    }

    /// Appends the index and the sizes of the schema's `variable_count` variables, and ends the last stored unit.
    pub(super) fn finish_stream(&mut self, variable_count: usize) -> StreamStorage {
        let (saved_bytes, unit_bytes) = (self.logical_length - self.stored_length, Stream::UNIT_BYTES.get_value());
        let (index, pages) = BlockIndex::build(std::mem::take(&mut self.units), unit_bytes as u64).unzip();
        self.variable_bytes.resize(variable_count, 0);
        let size_list = compress_record(&self.variable_bytes);
        let size_list_bytes = size_list.len() as u64;
        self.append_references(vec![[pages.unwrap_or_default(), size_list].concat().into()]);
        if self.get_free_bytes() < self.get_unit_bytes() {
            self.finish_unit();
        }
        self.unit_map.finish_stream(self.stored_length);
        let (unit_lengths, stored_length) = (self.unit_map.lengths, self.stored_length);
        StreamStorage { unit_lengths, stored_length, saved_bytes, index, size_list_bytes }
    }

    /// Returns the write of the stored units that have been finished since the last call. `reservation` is that of the
    /// last logical unit.
    pub(super) fn take_writes(
        &mut self,
        tracker: DataTracker,
        reservation: Reservation,
    ) -> impl Future<Output = Result<()>> + use<> {
        let reservations = if self.finished.is_empty() && self.is_unit_long() {
            [self.reservation.replace(reservation), None]
        } else {
            [self.reservation.take(), Some(reservation)]
        };
        let (stream, load, units) = (self.stream.clone(), self.load.clone(), std::mem::take(&mut self.finished));
        load.in_flight_count.fetch_add(units.len(), Ordering::Relaxed);
        async move {
            let _reservations = reservations;
            let write_unit = async |(index, parts): (u64, Vec<Bytes>)| {
                stream.write_unit(index, parts.into_iter().map(|part| tracker.track_data(part)).collect()).await?;
                load.in_flight_count.fetch_sub(1, Ordering::Relaxed);
                load.has_written_unit.store(true, Ordering::Relaxed);
                Ok(())
            };
            try_join_all(Vec::from_iter(units.into_iter().map(write_unit))).await.map(drop)
        }
    }

    async fn encode_unit(&mut self, mut encoder: UnitEncoder) -> (Vec<Bytes>, Vec<BlockGroup>) {
        let mut unyielded_bytes = 0;
        loop {
            let effort = self.load.choose_effort(self.recent_bytes);
            let Some((variable, group)) = encoder.encode_group(effort, !self.was_last_group_encoded) else {
                return encoder.finish();
            };
            let (logical_bytes, stored_bytes) = (group.get_logical_bytes(), group.count_stored_bytes());
            self.variable_bytes.resize(self.variable_bytes.len().max(variable as usize + 1), 0);
            self.variable_bytes[variable as usize] += stored_bytes;
            if effort >= Effort::Fast {
                let (logical, stored) = self.recent_bytes;
                self.recent_bytes = (logical - logical / 8 + logical_bytes, stored - stored / 8 + stored_bytes);
            }
            self.was_last_group_encoded = stored_bytes < logical_bytes;
            unyielded_bytes += if self.was_last_group_encoded { logical_bytes } else { 0 };
            if unyielded_bytes >= YIELD_INTERVAL_BYTES {
                unyielded_bytes = 0;
                tokio::task::yield_now().await;
            }
        }
    }

    /// Appends `parts` without a copy. They complete the unfinished unit, or end the stream.
    fn append_references(&mut self, parts: Vec<Bytes>) {
        self.freeze_buffer();
        for mut part in parts {
            while !part.is_empty() {
                let length = part.len().min(self.get_free_bytes());
                self.parts.push(part.split_to(length));
                self.advance(length);
            }
        }
    }

    /// Copies `parts`, which are shorter than a unit, so that the stored unit keeps no other buffer allocated.
    async fn append_copies(&mut self, parts: &[Bytes], budget: &WriteBudget) {
        for mut part in parts.iter().map(|part| &part[..]) {
            while !part.is_empty() {
                let (free_bytes, unit_bytes) = (self.get_free_bytes(), self.get_unit_bytes());
                let (buffer, used_bytes) = match &mut self.buffer {
                    Some(buffer) => buffer,
                    empty => {
                        // The budget touches every page, of which a short stream fills only the first.
                        let mut buffer = match self.stored_length {
                            0 => Buffer::allocate(unit_bytes),
                            _ => budget.allocate_buffer(unit_bytes).await,
                        };
                        let mut used_bytes = 0;
                        for earlier in self.parts.drain(..) {
                            buffer.as_mut()[used_bytes..][..earlier.len()].copy_from_slice(&earlier);
                            used_bytes += earlier.len();
                        }
                        empty.insert((buffer, used_bytes))
                    }
                };
                let copied = part.split_off(..part.len().min(free_bytes)).expect("the length is within the part");
                buffer.as_mut()[*used_bytes..][..copied.len()].copy_from_slice(copied);
                *used_bytes += copied.len();
                self.advance(copied.len());
            }
        }
    }

    /// Returns whether the unfinished stored unit is longer than a logical one.
    pub(super) fn is_unit_long(&self) -> bool {
        let lengths = self.unit_map.lengths;
        lengths.later_bytes > lengths.first_bytes
            && SHORT_UNIT_COUNT.is_reached_by(lengths.find_unit(self.stored_length))
    }

    /// Returns the full length of the unfinished stored unit.
    fn get_unit_bytes(&self) -> usize {
        let lengths = self.unit_map.lengths;
        lengths.get_unit_bytes(lengths.find_unit(self.stored_length))
    }

    fn get_free_bytes(&self) -> usize {
        let lengths = self.unit_map.lengths;
        (lengths.get_unit_start(lengths.find_unit(self.stored_length) + 1) - self.stored_length) as usize
    }

    fn advance(&mut self, byte_count: usize) {
        let is_full = byte_count == self.get_free_bytes();
        self.stored_length += byte_count as u64;
        if is_full {
            self.finish_unit();
        }
    }

    fn freeze_buffer(&mut self) {
        self.parts.extend(self.buffer.take().map(|(buffer, used_bytes)| buffer.freeze().slice(..used_bytes)));
    }

    fn finish_unit(&mut self) {
        self.freeze_buffer();
        // Readers compute a byte's unit from its address, so only the last unit may be short.
        let lengths = self.unit_map.lengths;
        let (index, parts) = (lengths.find_unit(self.stored_length - 1), std::mem::take(&mut self.parts));
        let part_bytes: usize = parts.iter().map(Bytes::len).sum();
        assert_eq!(
            lengths.get_unit_start(index) + part_bytes as u64,
            self.stored_length,
            "unit {index} must start at its boundary"
        );
        self.finished.push((index, parts));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn compression_is_given_up_only_after_the_link_has_overtaken_the_encoder() {
        let (load, recent_bytes) = (PipelineLoad { unencoded_count: 2.into(), ..Default::default() }, (150, 100));
        assert_eq!(load.choose_effort(recent_bytes), Effort::Fast);
        load.has_written_unit.store(true, Ordering::Relaxed);
        assert_eq!(load.choose_effort(recent_bytes), Effort::Constant);
    }
}
