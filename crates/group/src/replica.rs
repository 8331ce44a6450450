//! One copy of a group's log under one configuration: an image of the state, and the records after it.
//!
//! A backup applies each record on arrival, before it is committed. That is safe because a backup answers no request:
//! its state is used only by a failover, which adopts a replica's whole log. The leader applies committed records only.

use std::collections::BTreeMap;

use bytes::Bytes;
use epochstore_index::GroupIndex;
use epochstore_protocol::{
    Error, GroupConfiguration, RecoveredReplica, ReplicaKey, ReplicaWrite, Result, ServerInstance, encode,
};

use crate::HostOptions;
use crate::adoption::LogEnd;
use crate::context::Context;
use crate::entry::{LogPosition, decode_prefix, split_record};
use crate::message::{BackupProgress, PeerMessage};
use crate::state::{FreedStripes, GroupState};

/// Version of the image format, which is its first byte.
const IMAGE_FORMAT_VERSION: u8 = 1;
/// Upper bound of the records that a backup keeps because an earlier one has not arrived.
const REORDERED_RECORD_COUNT_MAX: usize = 32;

pub(crate) struct Replica {
    pub configuration: GroupConfiguration,
    pub state: GroupState,
    /// `None` until the first image is durable.
    pub durable_position: Option<LogPosition>,
    image_bytes: usize,
    log_bytes: usize,
    reordered_records: BTreeMap<LogPosition, Bytes>,
    probe_round: u64,
    /// Kept from the first fetch on, so that all chunks come from one encoding.
    sealed_image: Option<Bytes>,
}

impl Replica {
    /// Returns a replica that is not yet on disk.
    pub fn new(configuration: GroupConfiguration, state: GroupState) -> Self {
        Self {
            configuration,
            state,
            durable_position: None,
            image_bytes: 0,
            log_bytes: 0,
            reordered_records: BTreeMap::new(),
            probe_round: 0,
            sealed_image: None,
        }
    }

    /// Restores the replica `key` from the result of [`Self::encode_image`].
    pub fn decode_image(key: ReplicaKey, image: &[u8], options: &HostOptions) -> Result<Self> {
        let (version, rest) = decode_prefix::<u8>(image)?;
        if version != IMAGE_FORMAT_VERSION {
            let message = format!("the replica image has format version {version}, expected {IMAGE_FORMAT_VERSION}");
            return Err(Error::Malformed(message));
        }
        let ((configuration, state, records), index) = decode_prefix::<(_, GroupState, Vec<Bytes>)>(rest)?;
        let mut replica = Self::new(configuration, GroupState { index: GroupIndex::decode(index)?, ..state });
        if replica.get_key() != key {
            return Err(Error::Malformed(format!("the image of {:?} was given as {key:?}", replica.get_key())));
        }
        records.iter().try_for_each(|record| replica.apply_record(record, options))?;
        Ok(replica)
    }

    pub fn recover(recovered: &RecoveredReplica, options: &HostOptions) -> Result<Self> {
        let mut replica = Self::decode_image(recovered.key, &recovered.checkpoint, options)?;
        recovered.records.iter().try_for_each(|record| replica.apply_record(record, options))?;
        replica.durable_position = Some(replica.state.position);
        Ok(replica)
    }

    pub fn get_key(&self) -> ReplicaKey {
        ReplicaKey { group: self.state.group, configuration: self.configuration.id }
    }

    pub fn get_log_end(&self) -> LogEnd {
        LogEnd { position: self.state.position, last_epoch: self.state.last_epoch }
    }

    /// Encodes the state, with the records that a leader has written but not yet applied.
    fn encode_image(&self, unapplied_records: &[Bytes]) -> Bytes {
        let mut image = encode(&(IMAGE_FORMAT_VERSION, &self.configuration, &self.state, unapplied_records));
        image.extend_from_slice(&self.state.index.encode());
        image.into()
    }

    pub fn get_sealed_image(&mut self) -> &Bytes {
        let image = self.sealed_image.take().unwrap_or_else(|| self.encode_image(&[]));
        self.sealed_image.insert(image)
    }

    /// Replaces the stored image and log in one atomic write, and returns the image.
    pub fn write_checkpoint(&mut self, unapplied_records: &[Bytes], context: &mut Context) -> Bytes {
        let image = self.encode_image(unapplied_records);
        self.write_image(image.clone(), LogPosition(self.state.position.0 + unapplied_records.len() as u64), context);
        image
    }

    /// Stores `image`, which must encode this replica's log up to `position`.
    pub fn write_image(&mut self, image: Bytes, position: LogPosition, context: &mut Context) {
        (self.image_bytes, self.log_bytes) = (image.len(), 0);
        context.write_replica(self.get_key(), ReplicaWrite::Checkpoint(image), position);
    }

    pub fn write_record(&mut self, record: Bytes, position: LogPosition, context: &mut Context) {
        self.log_bytes += record.len();
        context.write_replica(self.get_key(), ReplicaWrite::Append(record), position);
    }

    /// The log grows in proportion to the image between checkpoints, so they cost a constant per logged byte.
    pub fn is_checkpoint_due(&self, options: &HostOptions) -> bool {
        self.log_bytes > options.checkpoint_log_bytes_min.max(2 * self.image_bytes)
    }

    /// Applies the next record. After an error the state may have part of it, so the replica must be discarded.
    ///
    /// Each entry is dropped before the next is decoded, which lets the allocator reuse its memory while that is cached.
    fn apply_record(&mut self, record: &[u8], options: &HostOptions) -> Result<()> {
        let (position, mut entries) = split_record(record)?;
        let expected = self.state.position.get_next();
        if position != expected {
            return Err(Error::Malformed(format!("a log record has {position:?}, expected {expected:?}")));
        }
        self.state.position = position;
        while !entries.is_empty() {
            let (entry, rest) = decode_prefix(entries)?;
            entries = rest;
            self.state.apply_entry(entry, options, &mut FreedStripes::default());
        }
        Ok(())
    }
}

/// The duties of a backup. The caller has checked that the configuration is open.
impl Replica {
    pub fn get_leader(&self) -> Option<ServerInstance> {
        self.configuration.replicas.first().copied()
    }

    /// After an error the replica must be discarded.
    pub fn handle_append(&mut self, record: Bytes, context: &mut Context) -> Result<()> {
        let (position, _) = split_record(&record)?;
        if position > self.state.position.get_next() {
            if self.reordered_records.len() < REORDERED_RECORD_COUNT_MAX {
                self.reordered_records.insert(position, record);
            }
            return Ok(());
        }
        let mut next_record = (position > self.state.position).then_some(record);
        while let Some(record) = next_record {
            self.apply_record(&record, &context.options)?;
            self.write_record(record, self.state.position, context);
            next_record = self.reordered_records.remove(&self.state.position.get_next());
        }
        if self.is_checkpoint_due(&context.options) {
            self.write_checkpoint(&[], context);
        }
        Ok(())
    }

    pub fn handle_probe(&mut self, round: u64, context: &mut Context) {
        self.probe_round = self.probe_round.max(round);
        self.send_acknowledgment(context);
    }

    pub fn send_acknowledgment(&self, context: &mut Context) {
        if let (Some(leader), Some(durable)) = (self.get_leader(), self.durable_position) {
            let progress = BackupProgress { round: self.probe_round, received: self.state.position, durable };
            let message = PeerMessage::Acknowledge { configuration: self.configuration.id, progress };
            context.send_message(leader.server, self.state.group, &message);
        }
    }
}
