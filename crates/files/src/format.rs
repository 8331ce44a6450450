//! The stored format: single values of the container's file tree object.
//!
//! A directory is [`SHARD_COUNT`] dkeys, its shards. A shard has these akeys:
//!
//! | akey | value |
//! |---|---|
//! | a name | its [`Node`]. A hash of the name selects the shard, but a subdirectory is in all shards. |
//! | [`PRESENCE_AKEY`] | empty; exists for as long as the directory does, except in the root |
//! | [`CHANGE_AKEY`] | the [`StoredTime`] of the last change of the shard's names |
//! | [`MARKER_AKEYS`] | the bytes of a [marker](crate::TreeItem::Marker); only in shard 0 |
//! | NUL, `d`, move index | empty; put by every rename of a directory with that [index](Node::get_move_index); only in shard 0 of the root |
//! | NUL, `r`, node id | the [`Record`] of a node that was created in this shard, wherever it has moved since |
//! | NUL, `t`, node id | that node's [`StoredTime`] |
//! | NUL, `a`, node id | empty; put by every append to that file |
//!
//! The files that are open without a name are the entries of [`Node::UNLINKED`].

use std::time::SystemTime;

use bytes::Bytes;
use epochstore_protocol::{Epoch, Error, Result, compute_crc32c, decode, encode_into};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// Upper bound of the length of a name.
pub const NAME_BYTES_MAX: usize = 255;
/// Upper bound of a file's size.
pub const FILE_BYTES_MAX: u64 = i64::MAX as u64;

/// The count of the parts of a directory, each of which can be in another group.
pub const SHARD_COUNT: u8 = 16;
pub(crate) const PRESENCE_AKEY: &[u8] = b"\0p";
pub(crate) const CHANGE_AKEY: &[u8] = b"\0c";
pub(crate) const TIME_AKEY_PREFIX: &[u8] = b"\0t";
pub(crate) const MARKER_AKEYS: [&[u8]; 3] = [b"\0m0", b"\0m1", b"\0m2"];
/// Below every name, and above every other akey.
pub(crate) const NAME_LOWER_BOUND: &[u8] = b"\0\xff";
pub(crate) const MODE_MASK: u16 = 0o7777;
pub(crate) const SET_USER_ID_BIT: u16 = 0o4000;
pub(crate) const SET_GROUP_ID_BIT: u16 = 0o2000;
pub(crate) const SET_ID_BITS: u16 = SET_USER_ID_BIT | SET_GROUP_ID_BIT;
const FORMAT_VERSION: u8 = 1;

/// The type of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum NodeKind {
    /// A regular file.
    File,
    /// A directory.
    Directory,
    /// A symbolic link.
    SymbolicLink,
}

/// Identifies a file, directory or symbolic link, also after a rename.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Node {
    pub(crate) id: u128,
    pub(crate) kind: NodeKind,
    /// Holds the record. It is the shard of the first name, so creating a file involves one group.
    pub(crate) record_shard: Shard,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Shard {
    directory_id: u128,
    index: u8,
}

/// A dkey and an akey.
pub(crate) type Key = (Bytes, Bytes);

/// `None` stands for the current pool time.
pub(crate) type ModificationTime = Option<SystemTime>;

/// The value of a time key or a change key. Formats up to 4 wrote the first two variants, whose epoch is their `put_time`.
/// Format 5 wrote the third, whose `put_time` is also its wall time.
#[derive(Serialize, Deserialize)]
pub(crate) enum StoredTime {
    ValueEpoch,
    Explicit(SystemTime),
    Timestamped {
        put_time: Epoch,
        explicit_time: ModificationTime,
    },
    Dated {
        timestamp: Timestamp,
        explicit_time: ModificationTime,
    },
    /// Since format 7, the time of a file that handles may change without storing another.
    Unsynced {
        timestamp: Timestamp,
        marks: Vec<WriteMark>,
    },
    /// Since format 7, an explicit time with only the mark of [`EXPORT_WRITER_ID`].
    ExplicitExported {
        timestamp: Timestamp,
        explicit_time: SystemTime,
    },
}

/// The `writer_id` of a mark that does not expire: the file has been exported, and attached handles write it without storing a
/// time. So a later epoch of its data also counts as a time.
pub(crate) const EXPORT_WRITER_ID: Option<u64> = Some(u64::MAX);

/// Precedes a handle's writes, which may then change the file for one interval.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct WriteMark {
    /// The writer whose sync removes this mark. Without one it stands for any count of writers, and only expires.
    pub(crate) writer_id: Option<u64>,
    pub(crate) timestamp: Timestamp,
}

/// When a value was put. Since format 6 it can also follow a [`Record`] in its value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Timestamp {
    /// The pool time, which orders puts.
    pub(crate) put_time: Epoch,
    /// The median of the servers' wall clocks, since 1970.
    pub(crate) wall_time_microseconds: u64,
}

/// The properties of a node. The node exists for as long as its record does.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Record {
    pub(crate) mode: u16,
    pub(crate) user_id: Option<u32>,
    pub(crate) group_id: Option<u32>,
    /// The size of a file is the maximum of this, which the last truncation set, and the end of its data.
    pub(crate) size_min: u64,
    /// This many consecutive bytes of a file belong to one group.
    pub(crate) chunk_bytes: u64,
    /// A file has no data from this offset on, so its size and its removal involve only the groups below.
    pub(crate) reserved_bytes: u64,
    /// The parent of a directory other than the root.
    pub(crate) parent: Option<Node>,
    pub(crate) link_target: Bytes,
}

impl Record {
    /// Raises `reserved_bytes` to at least `end`.
    pub(crate) fn reserve_bytes(&mut self, end: u64) {
        /// With this margin a growing file rarely updates its record.
        const RESERVATION_FACTOR: u64 = 8;
        if self.reserved_bytes < end {
            self.reserved_bytes = end.saturating_mul(RESERVATION_FACTOR).min(FILE_BYTES_MAX);
        }
    }
}

impl Node {
    /// The root directory.
    pub const ROOT: Self = Self { id: 1, kind: NodeKind::Directory, record_shard: Shard { directory_id: 1, index: 0 } };

    /// A directory without a name or a record. The akeys of its entries are node ids.
    pub(crate) const UNLINKED: Self = Self { id: 2, ..Self::ROOT };

    /// Returns the type.
    pub fn get_kind(self) -> NodeKind {
        self.kind
    }

    /// Returns a number that is the same on all hosts: 1 for the root, and random otherwise.
    pub fn get_inode_number(self) -> u64 {
        self.id as u64 & i64::MAX as u64
    }

    pub(crate) fn describe(self) -> String {
        format!("inode {}", self.get_inode_number())
    }

    pub(crate) fn get_shard(self, hash: u64) -> Shard {
        Shard { directory_id: self.id, index: (hash % u64::from(SHARD_COUNT)) as u8 }
    }

    pub(crate) fn locate_name(self, name: &[u8]) -> Shard {
        self.get_shard(compute_crc32c(name).into())
    }

    /// Returns the index of the shard in which every directory stores `name`.
    pub fn get_shard_index(name: &[u8]) -> usize {
        Self::ROOT.locate_name(name).index.into()
    }

    pub(crate) fn iter_shards(self) -> impl Iterator<Item = Shard> {
        (0..SHARD_COUNT).map(move |index| self.get_shard(index.into()))
    }

    pub(crate) fn build_shard_keys(self, akey: &[u8]) -> Vec<Key> {
        self.iter_shards().map(|shard| shard.build_key(akey)).collect()
    }

    /// Returns the keys under which this directory stores `child` as `name`.
    pub(crate) fn build_entry_keys(self, name: &[u8], child: Node) -> Vec<Key> {
        match child.kind {
            NodeKind::Directory => self.build_shard_keys(name),
            NodeKind::File | NodeKind::SymbolicLink => vec![self.locate_name(name).build_key(name)],
        }
    }

    pub(crate) fn build_marker_key(self, akey: &[u8]) -> Key {
        self.get_shard(0).build_key(akey)
    }

    pub(crate) fn build_record_key(self) -> Key {
        self.record_shard.build_key(&[b"\0r", &self.id.to_le_bytes()[..]].concat())
    }

    pub(crate) fn build_append_key(self) -> Key {
        self.record_shard.build_key(&[b"\0a", &self.id.to_le_bytes()[..]].concat())
    }

    pub(crate) fn build_time_key(self) -> Key {
        self.record_shard.build_key(&[TIME_AKEY_PREFIX, &self.id.to_le_bytes()[..]].concat())
    }

    /// Reverses [`Self::build_time_key`] for a file.
    pub(crate) fn parse_time_key(dkey: &[u8], akey: &[u8]) -> Option<Self> {
        let (directory_id, &[index]) = dkey.split_first_chunk()? else { return None };
        let id = u128::from_le_bytes(akey.strip_prefix(TIME_AKEY_PREFIX)?.try_into().ok()?);
        let record_shard = Shard { directory_id: u128::from_le_bytes(*directory_id), index };
        Some(Self { id, kind: NodeKind::File, record_shard })
    }
}

impl Shard {
    pub(crate) fn build_dkey(self) -> Bytes {
        [&self.directory_id.to_le_bytes()[..], &[self.index]].concat().into()
    }

    pub(crate) fn build_key(self, akey: &[u8]) -> Key {
        (self.build_dkey(), Bytes::copy_from_slice(akey))
    }
}

/// Returns whether a directory stores both names in one shard. A rename between them leaves the node's record there.
pub fn is_same_shard(name: &[u8], other_name: &[u8]) -> bool {
    Node::ROOT.locate_name(name) == Node::ROOT.locate_name(other_name)
}

pub(crate) fn encode_value(value: &impl Serialize) -> Vec<u8> {
    encode_into(value, vec![FORMAT_VERSION])
}

pub(crate) fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    match bytes {
        [FORMAT_VERSION, body @ ..] => decode(body),
        _ => Err(Error::Malformed(format!(
            "file metadata has format version {:?}; this client reads version {FORMAT_VERSION}",
            bytes.first()
        ))),
    }
}

/// Decodes the value of a record key. Without a timestamp, it returns the default.
pub(crate) fn decode_dated_record(bytes: &[u8]) -> Result<(Record, Timestamp)> {
    decode_value(bytes).map(|record| (record, Timestamp::default())).or_else(|_| decode_value(bytes))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn version_1_values_stay_readable() {
        let node = Node { id: 9, kind: NodeKind::Directory, record_shard: Node::ROOT.locate_name(b"123456789") };
        let (user_id, parent, link_target) = (Some(5), Some(node), "x".into());
        let expected = Record {
            mode: 7,
            user_id,
            group_id: None,
            size_min: 2,
            chunk_bytes: 3,
            reserved_bytes: 4,
            parent,
            link_target,
        };
        assert_eq!(decode_value(&[1, 7, 1, 5, 0, 2, 3, 4, 1, 9, 1, 1, 3, 1, b'x']), Ok(expected));
        assert!(matches!(decode_value::<Node>(&[2, 9, 1, 1, 3]), Err(Error::Malformed(_))));
    }
}
