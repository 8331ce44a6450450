//! One copy of a group's log under one configuration: an image of the state, and the records after it.
//!
//! A backup applies each record on arrival, before it is committed. That is safe because a failover adopts a replica's whole
//! log, and a backup answers only [`reads`] that no such record affects. The leader applies committed records only.
//!
//! An applied record cannot be undone, and a successor can replace an uncommitted one. So a leader that steps down, and any
//! replica that is decoded, leaves the records unapplied that it does not know to be committed.

mod image_decoder;
mod kept_records;
mod link;
mod reads;
mod stored_size;
mod witness;

use std::collections::BTreeMap;

use bytes::Bytes;
use epochstore_index::GroupIndex;
use epochstore_protocol::{
    ConfigurationId, Epoch, Error, GroupConfiguration, RecoveredReplica, ReplicaKey, ReplicaWrite, Result,
    RetentionPressure, Rope, ServerInstance, Threshold, decode, define_threshold, encode,
};

pub use self::image_decoder::ImageDecoder;
use self::kept_records::KeptRecords;
use self::stored_size::StoredSize;
use crate::HostOptions;
use crate::adoption::LogEnd;
use crate::context::Context;
use crate::entry::{Entry, LogPosition, Origin, decode_prefix, find_committed_position, iter_entries, split_record};
use crate::message::{BackupProgress, PeerMessage};
use crate::state::GroupState;
use crate::transfer::ImageBuffer;

/// Version of the image format, which is its first byte. Version 1 lacks the length of the header. Version 3 ends the
/// header with the fence of copies, the expired results and any lost epochs.
const IMAGE_FORMAT_VERSION: u8 = 3;
/// With this many uncommitted records, a leader adds further entries to the next one.
pub(crate) const PIPELINE_DEPTH_MAX: Threshold<usize> = define_threshold!(16, 1..=3);
/// While an earlier record is missing, a backup keeps a whole pipeline of records and this many more. With less than a
/// pipeline it would drop each new record too, and the log would advance only by retransmissions.
const EXTRA_REORDERED_COUNT_MAX: Threshold<usize> = define_threshold!(16, 0..=2);

pub(crate) struct Replica {
    pub configuration: GroupConfiguration,
    pub state: GroupState,
    /// `None` until the first image is durable.
    pub durable_position: Option<LogPosition>,
    stored_size: StoredSize,
    reordered_records: BTreeMap<LogPosition, Bytes>,
    probe_round: u64,
    /// The highest last epoch of a leader's committed state that arrived with a record.
    committed_epoch: Option<Epoch>,
    /// The configuration under which the disk knows this replica: the first of those that were linked.
    stored_id: ConfigurationId,
    /// The configuration that `configuration` was linked to. Until the next record, this is that one's log too.
    predecessor: Option<ConfigurationId>,
    /// Up to the end of the log: those that are unapplied, and those that another replica or an origin may lack.
    records: KeptRecords,
    /// Every replica of `configuration` is known to have the log up to here.
    committed_position: LogPosition,
    /// Oldest first. Empty once the configuration is known to have no witness.
    origins: Vec<Origin>,
    /// Whether this log comes from a disk, or is linked to such logs, and has no record of that restart yet.
    is_restart_unlogged: bool,
    /// The chunks that a witness has received. If present, `state` has only its group and the position before `records`.
    witness: Option<ImageBuffer>,
    /// Present while a witness has all chunks, and has not accepted the last one.
    image_decoder: Option<ImageDecoder>,
    /// Kept from the first fetch of a configuration's log on, so that all chunks come from one encoding.
    sealed_images: BTreeMap<ConfigurationId, Rope>,
}

impl Replica {
    /// Returns a replica that is not yet on disk.
    pub fn new(configuration: GroupConfiguration, state: GroupState) -> Self {
        Self {
            stored_id: configuration.id,
            configuration,
            records: KeptRecords::new(state.position),
            committed_position: state.position,
            origins: Vec::new(),
            is_restart_unlogged: false,
            state,
            durable_position: None,
            stored_size: StoredSize::default(),
            reordered_records: BTreeMap::new(),
            probe_round: 0,
            committed_epoch: None,
            predecessor: None,
            witness: None,
            image_decoder: None,
            sealed_images: BTreeMap::new(),
        }
    }

    /// Restores the log of `key` from the result of [`Self::encode_image`].
    pub fn decode_image(key: ReplicaKey, image: Rope, options: &HostOptions) -> Result<Self> {
        let replica = Self::decode_any_image(image, &[], options)?;
        if replica.state.group != key.group || !replica.has_log_of(key.configuration) {
            return Err(Error::Malformed(format!("the image of {:?} was given as {key:?}", replica.get_key())));
        }
        Ok(replica)
    }

    fn decode_any_image(image: Rope, later_records: &[Bytes], options: &HostOptions) -> Result<Self> {
        let ((configuration, state, records), index) = split_image(image)?;
        let mut replica = Self::new(configuration, GroupState { index: GroupIndex::decode(index)?, ..state });
        records.iter().chain(later_records).try_for_each(|record| replica.replay_record(record, options))?;
        replica.iter_unapplied_entries().try_for_each(|entry| entry.map(drop))?;
        Ok(replica)
    }

    pub fn recover(recovered: &RecoveredReplica, options: &HostOptions) -> Result<Self> {
        let key = recovered.key;
        let mut replica = Self::decode_any_image(recovered.checkpoint.clone().into(), &recovered.records, options)?;
        if replica.state.group != key.group || replica.configuration.id < key.configuration {
            return Err(Error::Malformed(format!("the image of {:?} was stored as {key:?}", replica.get_key())));
        }
        (replica.stored_id, replica.durable_position) = (key.configuration, Some(replica.get_end()));
        replica.is_restart_unlogged = true;
        replica.reset_stored_size(recovered.checkpoint.len());
        let index_bytes = replica.state.index.get_memory_bytes();
        replica.stored_size.add_record(recovered.records.iter().map(Bytes::len).sum(), index_bytes);
        Ok(replica)
    }

    fn get_key(&self) -> ReplicaKey {
        ReplicaKey { group: self.state.group, configuration: self.configuration.id }
    }

    pub fn get_stored_key(&self) -> ReplicaKey {
        ReplicaKey { group: self.state.group, configuration: self.stored_id }
    }

    pub fn has_log_of(&self, configuration: ConfigurationId) -> bool {
        self.configuration.id == configuration || self.predecessor == Some(configuration)
    }

    /// Returns the position of the last record. A serving leader has its uncommitted records elsewhere.
    pub fn get_end(&self) -> LogPosition {
        self.records.get_end()
    }

    pub fn get_log_end(&self) -> LogEnd {
        LogEnd {
            position: self.get_end(),
            applied_position: self.state.position,
            last_epoch: self.state.last_epoch,
            is_restart_unlogged: self.is_restart_unlogged,
            origins: self.is_witness().then(|| self.origins.clone()),
        }
    }

    fn iter_unapplied_records(&self) -> impl Iterator<Item = &Bytes> {
        self.records.iter_after(self.state.position).into_iter().flatten()
    }

    /// Yields nothing for a witness.
    pub fn iter_unapplied_entries(&self) -> impl Iterator<Item = Result<Entry>> {
        self.iter_unapplied_records().filter(|_| !self.is_witness()).flat_map(|record| iter_entries(record))
    }

    /// Encodes the log, with the records that a serving leader has written but not yet applied.
    pub fn encode_image(&self, unapplied_records: &[Bytes]) -> Rope {
        if let Some(incoming_image) = &self.witness {
            return self.encode_witness_image(incoming_image.get_chunks());
        }
        let index = self.state.index.encode();
        let mut records = Vec::from_iter(self.iter_unapplied_records().chain(unapplied_records).cloned());
        let Some(id) = self.predecessor else {
            return join_image(&self.configuration, &self.state, &records, index);
        };
        records.push(encode_marker(self.get_end(), &Entry::Link(self.configuration.clone())));
        join_image(&GroupConfiguration { id, replicas: Vec::new() }, &self.state, &records, index)
    }

    pub fn get_sealed_image(&mut self, configuration: ConfigurationId) -> &Rope {
        let image = self.sealed_images.remove(&configuration).unwrap_or_else(|| self.encode_image(&[]));
        self.sealed_images.entry(configuration).or_insert(image)
    }

    /// Replaces the stored image and log in one atomic write, and returns the image.
    pub fn write_checkpoint(&mut self, unapplied_records: &[Bytes], context: &mut Context) -> Rope {
        let image = self.encode_image(unapplied_records);
        self.write_image(image.clone(), LogPosition(self.get_end().0 + unapplied_records.len() as u64), context);
        image
    }

    /// Stores `image`, which must encode this replica's log up to `position`.
    pub fn write_image(&mut self, image: Rope, position: LogPosition, context: &mut Context) {
        self.reset_stored_size(image.get_length());
        context.write_replica(self.get_key(), self.get_stored_key(), ReplicaWrite::Checkpoint(image), position);
    }

    /// Replaces the stored image and log in the background, if they have grown enough for that.
    pub fn compact_if_due(&mut self, unapplied_records: impl IntoIterator<Item = Bytes>, context: &mut Context) {
        if self.is_checkpoint_due(context) {
            let image = self.encode_image(&Vec::from_iter(unapplied_records));
            self.reset_stored_size(image.get_length());
            context.compact_replica(self.get_stored_key(), image);
        }
    }

    fn reset_stored_size(&mut self, image_bytes: usize) {
        let index = &self.state.index;
        self.stored_size = StoredSize::new(image_bytes, index.sum_archive_bytes(), index.get_memory_bytes());
    }

    pub fn write_record(&mut self, record: Bytes, position: LogPosition, context: &mut Context) {
        self.stored_size.add_record(record.len(), self.state.index.get_memory_bytes());
        context.write_replica(self.get_key(), self.get_stored_key(), ReplicaWrite::Append(record), position);
    }

    fn is_checkpoint_due(&self, context: &Context) -> bool {
        let retention_pressure =
            context.usage_levels.find_exhausted().map_or(context.retention_pressure, |_| RetentionPressure::Severe);
        let (index_bytes, change_bytes_min) =
            (self.state.index.get_memory_bytes(), context.options.checkpoint_log_bytes_min);
        !self.is_witness() && self.stored_size.is_image_due(index_bytes, change_bytes_min, retention_pressure)
    }

    /// Adds the next stored record or a marker, and applies the records that it proves to be committed.
    fn replay_record(&mut self, record: &Bytes, options: &HostOptions) -> Result<()> {
        let (position, entries) = split_record(record)?;
        if position != self.get_end() {
            self.add_record(record.clone())?;
            return self.apply_records(self.committed_position, options);
        }
        match decode(entries)? {
            Entry::Link(configuration) if !self.is_witness() => self.set_linked_configuration(configuration),
            Entry::Backfill(chunk) if self.is_witness() => _ = self.add_image_chunk(&chunk, None, options)?,
            Entry::OmitState => self.witness = Some(ImageBuffer::default()),
            Entry::AwaitRestart if self.is_witness() => self.is_restart_unlogged = true,
            Entry::Origins(origins) if self.is_witness() => self.origins = origins,
            _ => return Err(Error::Malformed(format!("a log record repeats {position:?}, but is no valid marker"))),
        }
        Ok(())
    }

    /// Adds the next record without applying it.
    fn add_record(&mut self, record: Bytes) -> Result<()> {
        let (position, expected) = (split_record(&record)?.0, self.get_end().get_next());
        if position != expected {
            return Err(Error::Malformed(format!("a log record has {position:?}, expected {expected:?}")));
        }
        self.committed_position = self.committed_position.max(find_committed_position(&record)?);
        self.forget_predecessor();
        self.records.push_record(record);
        Ok(())
    }

    /// Adds a record that this replica has written as the leader.
    pub fn add_own_record(&mut self, record: Bytes, is_committed: bool) {
        self.records.push_record(record);
        self.is_restart_unlogged = false;
        if is_committed {
            (self.state.position, self.committed_position) = (self.get_end(), self.get_end());
            self.drop_committed_records();
        }
    }

    /// Applies the records up to `position`, unless this is a witness. After an error the replica must be discarded.
    pub fn apply_records(&mut self, position: LogPosition, options: &HostOptions) -> Result<()> {
        if !self.is_witness() {
            apply_kept_records(&mut self.state, &self.records, position, options)?;
            self.drop_committed_records();
        }
        Ok(())
    }

    fn drop_committed_records(&mut self) {
        if self.origins.is_empty() {
            self.records.drop_records(self.committed_position.min(self.state.position));
        }
    }

    /// Returns a copy of the state with the records up to `end`, or that of `earlier` continued by this witness.
    pub fn continue_state(
        &self,
        earlier: Option<GroupState>,
        end: LogPosition,
        options: &HostOptions,
    ) -> Result<GroupState> {
        self.check_source(earlier.is_some(), end)?;
        let mut state = earlier.unwrap_or_else(|| self.state.clone());
        apply_kept_records(&mut state, &self.records, end, options).map(|()| state)
    }

    /// Like [`Self::continue_state`] without an earlier state, and without a copy.
    pub fn into_state(mut self, end: LogPosition, options: &HostOptions) -> Result<GroupState> {
        self.check_source(false, end)?;
        apply_kept_records(&mut self.state, &self.records, end, options).map(|()| self.state)
    }

    fn check_source(&self, is_witness: bool, end: LogPosition) -> Result<()> {
        if self.is_witness() == is_witness && self.state.position <= end {
            return Ok(());
        }
        let (key, position) = (self.get_key(), self.state.position);
        Err(Error::Malformed(format!(
            "{key:?} has is_witness={} and a state at {position:?}; expected is_witness={is_witness} and at most {end:?}",
            self.is_witness()
        )))
    }
}

/// Applies those of `records` that follow `state`, up to `end`.
fn apply_kept_records(
    state: &mut GroupState,
    records: &KeptRecords,
    end: LogPosition,
    options: &HostOptions,
) -> Result<()> {
    let (position, base) = (state.position, records.get_base());
    let later = records.iter_after(position);
    let later =
        later.ok_or_else(|| Error::Malformed(format!("a state at {position:?} does not reach a log from {base:?}")))?;
    let count = usize::try_from(end.0.saturating_sub(position.0)).unwrap_or(usize::MAX);
    later.take(count).try_for_each(|record| state.apply_record(record, options))
}

/// The duties of a backup. The caller has checked that the configuration is open.
impl Replica {
    pub fn get_leader(&self) -> Option<ServerInstance> {
        self.configuration.replicas.first().copied()
    }

    /// After an error the replica must be discarded.
    pub fn handle_append(&mut self, record: Bytes, context: &mut Context) -> Result<()> {
        let (position, _) = split_record(&record)?;
        // A former leader's last records are now part of a recorded configuration's log.
        self.apply_records(self.get_end(), &context.options)?;
        if position > self.get_end().get_next() {
            let extra_count = (self.reordered_records.len() + 1).saturating_sub(PIPELINE_DEPTH_MAX.get_value());
            if !EXTRA_REORDERED_COUNT_MAX.is_exceeded_by(extra_count) {
                self.reordered_records.insert(position, record);
            }
            return Ok(());
        }
        let mut next_record = (position > self.get_end()).then_some(record);
        while let Some(record) = next_record {
            self.append_record(record, context)?;
            self.is_restart_unlogged = false;
            next_record = self.reordered_records.remove(&self.get_end().get_next());
        }
        Ok(())
    }

    fn append_record(&mut self, record: Bytes, context: &mut Context) -> Result<()> {
        self.add_record(record.clone())?;
        self.apply_records(self.get_end(), &context.options)?;
        self.write_record(record, self.get_end(), context);
        Ok(())
    }

    pub fn handle_probe(&mut self, round: u64, committed_position: LogPosition, context: &mut Context) {
        self.committed_position = self.committed_position.max(committed_position.min(self.get_end()));
        self.drop_committed_records();
        self.probe_round = self.probe_round.max(round);
        self.send_acknowledgment(context);
    }

    pub fn send_acknowledgment(&self, context: &mut Context) {
        if let (Some(leader), Some(durable)) = (self.get_leader(), self.durable_position) {
            let progress = BackupProgress {
                round: self.probe_round,
                received: self.get_end(),
                durable,
                usage_levels: context.usage_levels,
            };
            let message = PeerMessage::Acknowledge { configuration: self.configuration.id, progress };
            context.send_message(leader.server, self.state.group, &message);
        }
    }
}

/// What precedes the index in an image: the configuration, the rest of the state, and the records after it.
type ImageHeader = (GroupConfiguration, GroupState, Vec<Bytes>);

fn join_image(configuration: &GroupConfiguration, state: &GroupState, records: &[Bytes], index: Rope) -> Rope {
    let mut image = Rope::from(Bytes::from_static(&[IMAGE_FORMAT_VERSION]));
    let header = (configuration, state, records, state.outcomes.copy_fence, &state.outcomes.expired_results);
    let header = match state.last_lost_container {
        None if state.lost_epochs.is_empty() && state.restart_gaps.is_empty() => encode(&header),
        container => encode(&(header, &state.lost_epochs, &state.restart_gaps, container)),
    };
    image.push_delimited(header.into());
    index.iter_parts().for_each(|part| image.push_part(part.clone()));
    image
}

/// Returns the header and the encoded index.
fn split_image(mut image: Rope) -> Result<(ImageHeader, Rope)> {
    let (mut header, index): (ImageHeader, Rope) = match image.take_prefix(1).map(|bytes| bytes[0]) {
        Some(1) => {
            let bytes = image.into_bytes();
            decode_prefix(&bytes).map(|(header, index)| (header, bytes.slice_ref(index).into()))?
        }
        Some(2) => (decode(&image.take_delimited().unwrap_or_default())?, image),
        Some(IMAGE_FORMAT_VERSION) => {
            let bytes = image.take_delimited().unwrap_or_default();
            let ((mut header, copy_fence, expired_results), suffix): ((ImageHeader, _, _), _) = decode_prefix(&bytes)?;
            if !suffix.is_empty() {
                let (lost_epochs, suffix) = decode_prefix(suffix)?;
                header.1.lost_epochs = lost_epochs;
                // An image of disk format 5 ends here.
                if !suffix.is_empty() {
                    (header.1.restart_gaps, header.1.last_lost_container) = decode(suffix)?;
                }
            }
            header.1.outcomes.copy_fence = copy_fence;
            header.1.outcomes.expired_results = expired_results;
            return Ok((header, image));
        }
        version => {
            return Err(Error::Malformed(format!(
                "the replica image has format version {version:?}, expected 1 to {IMAGE_FORMAT_VERSION}"
            )));
        }
    };
    header.1.outcomes.reset_expired_results();
    Ok((header, index))
}

fn encode_marker(position: LogPosition, entry: &Entry) -> Bytes {
    encode(&(position, entry)).into()
}

#[cfg(test)]
mod tests {
    use epochstore_protocol::{GroupId, MapVersion};

    use super::*;
    use crate::find_newest_replica;

    #[test]
    fn the_newest_copy_has_the_latest_configuration_and_then_the_longest_log() {
        let replica = Replica::new(GroupConfiguration::default(), GroupState::new(GroupId(1)));
        let create_copy = |checkpoint, records: &[Bytes]| RecoveredReplica {
            key: replica.get_stored_key(),
            checkpoint,
            records: records.into(),
        };
        let records = [1, 2].map(|position| Bytes::from(encode(&LogPosition(position))));
        let id = ConfigurationId { map_version: MapVersion(2), attempt: 0 };
        let marker = encode_marker(LogPosition(2), &Entry::Link(GroupConfiguration { id, replicas: Vec::new() }));
        let ascending_copies = [
            create_copy(Bytes::from_static(b"undecodable"), &records),
            create_copy(replica.encode_image(&[]).into_bytes(), &[]),
            create_copy(replica.encode_image(&[]).into_bytes(), &records[..1]),
            create_copy(replica.encode_image(&records).into_bytes(), &[]),
            create_copy(replica.encode_image(&records).into_bytes(), &[marker]),
        ];
        for pair in ascending_copies.windows(2) {
            assert_eq!(find_newest_replica(pair), 1);
            assert_eq!(find_newest_replica(&[pair[1].clone(), pair[0].clone()]), 0);
        }
    }
}
