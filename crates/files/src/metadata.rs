//! Reads and changes the size, times and permissions of a node.

use std::sync::OnceLock;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use epochstore_client::{Array, ArrayDefinition, Epoch, Error, OwnedArray, ReadPosition, ValueKey, Versioned};
use futures::future::try_join_all;

use crate::error::reject_argument;
use crate::format::{CHANGE_AKEY, MODE_MASK, Node, NodeKind, Record, decode_dated_record};
use crate::size::FileSize;
use crate::times::{NewTime, WriteInterval, decode_exported_timestamp, find_modification_time};
use crate::{FileError, FileSystem, ObservedNode, Result};

/// The properties of a node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Metadata {
    /// The node.
    pub node: Node,
    /// The length of a file or of a link's target, and 0 for a directory.
    pub size: u64,
    /// The permission bits. They are stored and not enforced.
    pub mode: u16,
    /// The owner, if one has been set.
    pub user_id: Option<u32>,
    /// The group, if one has been set.
    pub group_id: Option<u32>,
    /// When writes were last synced or entries changed, unless a time has been set since.
    pub modification_time: SystemTime,
    /// When the contents or the attributes last changed.
    pub change_time: SystemTime,
    /// The target of a symbolic link.
    pub link_target: Bytes,
}

/// The attributes that [`FileSystem::set_attributes`] changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AttributeChanges {
    /// The permission bits.
    pub mode: Option<u16>,
    /// The owner.
    pub user_id: Option<u32>,
    /// The group.
    pub group_id: Option<u32>,
    /// A time from 1970 on.
    pub modification_time: Option<SystemTime>,
}

/// A record, which the node had at every epoch from `write_epoch` to `read_epoch`.
#[derive(Clone)]
pub(crate) struct StoredRecord {
    pub(crate) value: Record,
    pub(crate) write_epoch: Epoch,
    pub(crate) read_epoch: Epoch,
}

impl StoredRecord {
    pub(crate) fn describe_node(
        self,
        node: Node,
        file_size: u64,
        modification_time: SystemTime,
        change_time: SystemTime,
    ) -> ObservedNode {
        let Record { mode, user_id, group_id, link_target, .. } = self.value.clone();
        let size = if node.kind == NodeKind::File { file_size } else { link_target.len() as u64 };
        let metadata = Metadata { node, size, mode, user_id, group_id, modification_time, change_time, link_target };
        ObservedNode { metadata, record: self, shard_changes: Vec::new() }
    }

    pub(crate) fn decode(node: Node, read_epoch: Epoch, stored: Option<&Versioned<Bytes>>) -> Result<Self> {
        let write_epoch = stored.map_or(Epoch::ZERO, |stored| stored.epoch);
        Ok(Self { value: decode_record(node, stored)?, write_epoch, read_epoch })
    }
}

impl FileSystem {
    /// Returns the stored properties of a node. The size of a file costs a request to each group that may hold its data.
    pub async fn get_metadata(&self, node: Node) -> Result<Metadata> {
        Ok(self.observe_node(node).await?.metadata)
    }

    /// Also returns the epochs of a file's size. Without `needs_times`, the times omit the writes of attached handles.
    /// `find_change` returns the value of a shard's change key, if that needs no read.
    pub(crate) async fn read_metadata(
        &self,
        node: Node,
        needs_times: bool,
        find_change: impl Fn(usize) -> Option<Option<Versioned<Bytes>>>,
    ) -> Result<(ObservedNode, Option<FileSize>)> {
        let keys = [node.build_record_key(), node.build_time_key()];
        let change_keys =
            if node.kind == NodeKind::Directory { node.build_shard_keys(CHANGE_AKEY) } else { Vec::new() };
        // A maximum of epochs needs no common read epoch, which would cost a second round of requests.
        let change_reads = try_join_all(change_keys.into_iter().enumerate().map(|(index, key)| {
            let known_change = find_change(index);
            async move {
                match known_change {
                    Some(change) => Ok(change),
                    None => Ok(self.read_values(&[key]).await?.value.remove(0)),
                }
            }
        }));
        let (Versioned { epoch, value: mut values }, shard_changes) =
            tokio::try_join!(self.read_values(&keys), change_reads)?;
        values.extend(shard_changes.iter().cloned());
        let record = StoredRecord::decode(node, epoch, values[0].as_ref())?;
        let file_size = match node.kind {
            NodeKind::File => Some(self.find_size(node, record.clone(), Epoch::ZERO).await?),
            NodeKind::Directory | NodeKind::SymbolicLink => None,
        };
        let mut modification_time = find_modification_time(&values[1..])?;
        let mut change_time = self.load_change_time(values[0].as_ref(), &values[1..]).await?;
        if needs_times && let Some(time) = self.load_attached_write_time(node, &record, values[1].as_ref()).await? {
            modification_time = time;
            change_time = change_time.max(modification_time);
        }
        if let WriteInterval::Ended(end_time) = self.find_write_interval(values[1].as_ref(), epoch) {
            // The writer may have failed after a write that followed a reader's copy.
            modification_time = end_time.max(modification_time + Duration::from_micros(1));
            change_time = change_time.max(modification_time);
        }
        let size = file_size.map_or(0, |size| size.byte_count);
        let observed = record.describe_node(node, size, modification_time, change_time);
        Ok((ObservedNode { shard_changes, ..observed }, file_size))
    }

    /// Changes attributes atomically.
    pub async fn set_attributes(&self, node: Node, changes: AttributeChanges) -> Result<()> {
        if let Some(time) = changes.modification_time.filter(|&time| time < UNIX_EPOCH) {
            return Err(reject_argument(format!("modification_time={time:?} is before 1970")));
        }
        let update = |record: &mut Record| {
            record.mode = changes.mode.unwrap_or(record.mode) & MODE_MASK;
            record.user_id = changes.user_id.or(record.user_id);
            record.group_id = changes.group_id.or(record.group_id);
        };
        self.update_record(node, changes.modification_time.map(NewTime::Explicit), update).await.map(drop)
    }

    /// Replaces the permission bits atomically with the result of `update`.
    pub async fn update_mode(&self, node: Node, update: impl Fn(u16) -> u16) -> Result<()> {
        self.update_record(node, None, |record| record.mode = update(record.mode) & MODE_MASK).await.map(drop)
    }

    /// Applies `update` and stores `time`. An unchanged record is not put again, so identical updates do not conflict.
    /// Returns the new record, and an epoch at which the node had it.
    pub(crate) async fn update_record(
        &self,
        node: Node,
        time: Option<NewTime>,
        update: impl Fn(&mut Record),
    ) -> Result<Versioned<Record>> {
        let (keys, start_epoch) = ([node.build_record_key(), node.build_time_key()], OnceLock::new());
        self.retry_conflicts(|| async {
            let mut transaction = self.begin_transaction()?;
            let Versioned { epoch, value: values } = self.read_values(&keys).await?;
            let start_epoch = *start_epoch.get_or_init(|| epoch);
            let StoredRecord { value: old_record, write_epoch, read_epoch } =
                StoredRecord::decode(node, epoch, values[0].as_ref())?;
            // The root has no record until its first change.
            transaction.require_value(&node.build_record_key(), (write_epoch != Epoch::ZERO).then_some(write_epoch))?;
            let mut record = old_record.clone();
            update(&mut record);
            // Some puts of a time have a condition only on the record. They must not replace an export's mark unread.
            let adds_export_mark =
                matches!(time, Some(NewTime::Exported)) && decode_exported_timestamp(values[1].as_ref()).is_none();
            if record != old_record || adds_export_mark {
                transaction.put_dated_record(node, &record)?;
            }
            let has_put_time = match time {
                Some(time) => transaction.advance_time(&keys[1], values[1].as_ref(), start_epoch, time)?,
                None => false,
            };
            let epoch = if record != old_record || has_put_time { transaction.commit().await? } else { read_epoch };
            Ok(Versioned { epoch, value: record })
        })
        .await
    }

    pub(crate) async fn read_record(&self, node: Node) -> Result<StoredRecord> {
        self.read_record_at(node, &self.get_position()).await
    }

    pub(crate) async fn read_record_at(&self, node: Node, position: &ReadPosition) -> Result<StoredRecord> {
        let (dkey, akey) = node.build_record_key();
        let Versioned { epoch, value } = self.tree.get(&dkey, &akey, position).await?;
        StoredRecord::decode(node, epoch, value.as_ref())
    }

    /// Returns the part of a file's array that may have data.
    pub(crate) fn attach_reserved_data(&self, node: Node, record: &Record, validated_epoch: Epoch) -> Result<Array> {
        self.attach_data(node, node.describe(), record.chunk_bytes, record.reserved_bytes, validated_epoch)
    }

    pub(crate) fn attach_data(
        &self,
        node: Node,
        label: String,
        chunk_bytes: u64,
        length: u64,
        validated_epoch: Epoch,
    ) -> Result<Array> {
        Ok(self.get_container().attach_owned_array(self.describe_data(
            node,
            label,
            chunk_bytes,
            length,
            validated_epoch,
        )?))
    }

    pub(crate) fn describe_data(
        &self,
        node: Node,
        label: String,
        chunk_bytes: u64,
        length: u64,
        validated_epoch: Epoch,
    ) -> Result<OwnedArray> {
        let definition = ArrayDefinition::new(&[length], 1)?.with_chunk_shape(&[chunk_bytes])?;
        let (dkey, akey) = node.build_record_key();
        let owner = ValueKey { object: self.tree.get_id(), dkey, akey };
        Ok(OwnedArray { id: node.id, label, definition, owner, validated_epoch })
    }
}

pub(crate) fn decode_record(node: Node, stored: Option<&Versioned<Bytes>>) -> Result<Record> {
    match stored {
        Some(stored) => Ok(decode_dated_record(&stored.value)?.0),
        None if node == Node::ROOT => Ok(Record { mode: 0o755, ..Record::default() }),
        None => Err(FileError::Removed(node.describe())),
    }
}

/// Converts the error of an operation on a file's array.
pub(crate) fn convert_data_error(data: &Array, error: Error) -> FileError {
    match error {
        Error::NotFound(_) => FileError::Removed(data.get_name().into()),
        other => other.into(),
    }
}
