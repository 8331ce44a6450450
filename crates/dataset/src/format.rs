//! The stored form of a checkpoint. `docs/internals/checkpoint-format.md` describes it.
//!
//! Between two flushes a rank writes one stream: its pieces, then its [`PieceTable`]. The flush ends with its [`Schema`]
//! and a [`FlushRecord`]. The commit merges those records into a [`Manifest`], which leads a reader to the streams that
//! it needs.

mod blocks;
mod directory;
mod legacy;
mod summary;
mod table;
mod timing;

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use epochstore_client::{Container, Error, Object, ObjectId, Result, Stream, StreamId, UnitLengths};
use epochstore_protocol::{Ticket, decode, encode, encode_into};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

pub(crate) use self::blocks::*;
pub(crate) use self::directory::*;
pub(crate) use self::legacy::convert_legacy_table;
pub(crate) use self::summary::*;
pub(crate) use self::table::*;
pub use self::timing::WriterProcess;
pub(crate) use self::timing::*;
use crate::names::AttemptId;
use crate::record::decode_record;
use crate::{Attribute, VariableDefinition};

/// The dkeys of [`WriterState`] values start with this. The akey is the stream's name.
pub(crate) const WRITER_DKEY_PREFIX: &[u8] = b"w";
/// The dkeys of schemas start with this, and their akeys with the digest. So each group keeps a distinct schema once.
pub(crate) const SCHEMA_DKEY_PREFIX: &[u8] = b"s";
/// The akey of the [`ManifestHead`], among the attempt's values in the run's object.
pub(crate) const MANIFEST_AKEY: &[u8] = b"manifest";
/// An attempt's object has this id plus its serial number.
const FIRST_ATTEMPT_OBJECT: u128 = (1 << 127) - (1 << 65);
/// The object of the run's [`IndexShard`] values and their pages.
const INDEX_OBJECT: ObjectId = ObjectId(FIRST_ATTEMPT_OBJECT - 1);
/// The dkeys of their copies start with this.
pub(crate) const INDEX_DKEY_PREFIX: &[u8] = b"i";
/// The first byte of a compressed record, after its decompression.
const LAYOUT_VERSION: u8 = 2;
/// LZ4 expands no input by more than this factor.
const EXPANSION_MAX: usize = 255;

/// The variables that a stream defines or has pieces of, and the attributes that it sets, each in the order of the calls.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Schema {
    pub(crate) variables: Vec<(Arc<str>, Arc<VariableDefinition>)>,
    pub(crate) attributes: Vec<Attribute>,
}

impl Schema {
    pub(crate) fn is_empty(&self) -> bool {
        self.variables.is_empty() && self.attributes.is_empty()
    }
}

/// Where a stream and its piece table are. Addresses and lengths are logical: those before compression.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct StreamLocation {
    pub(crate) id: StreamId,
    pub(crate) table_offset: u64,
    pub(crate) length: u64,
    /// The ticket of the pieces that the table has none for. It is drawn while the table is being written.
    pub(crate) last_ticket: Ticket,
    pub(crate) format: StreamFormat,
}

/// What a stream has of the features of later formats. The first two variants have the encoding of an `Option`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum StreamFormat {
    /// Disk format 3, whose tables have layout version 1.
    Format3,
    /// Disk formats 4 and 5, with [`StreamLocation::get_layout_digest`].
    Format4(ShortDigest),
    Format6(ShortDigest, Arc<StreamStorage>),
}

impl StreamLocation {
    /// Streams of one schema and one digest have pieces at the same addresses, whose patterns differ only by one
    /// translation per variable.
    pub(crate) fn get_layout_digest(&self) -> Option<ShortDigest> {
        match self.format {
            StreamFormat::Format3 => None,
            StreamFormat::Format4(digest) | StreamFormat::Format6(digest, _) => Some(digest),
        }
    }

    pub(crate) fn get_storage(&self) -> Option<&StreamStorage> {
        if let StreamFormat::Format6(_, storage) = &self.format { Some(storage) } else { None }
    }

    pub(crate) fn get_block_index(&self) -> Option<&BlockIndex> {
        self.get_storage()?.index.as_ref()
    }

    pub(crate) fn get_stored_length(&self) -> u64 {
        self.get_storage().map_or(self.length, |storage| storage.stored_length)
    }

    pub(crate) fn get_unit_lengths(&self) -> UnitLengths {
        self.get_storage().map(|storage| storage.unit_lengths).unwrap_or_default()
    }

    /// Returns the stored address of a logical one in the spill or the piece table. Those are raw, and need no index.
    pub(crate) fn locate_metadata(&self, address: u64) -> u64 {
        address.saturating_sub(self.get_storage().map_or(0, |storage| storage.saved_bytes))
    }

    /// Returns the stored address of the first index page.
    pub(crate) fn locate_block_index(&self) -> u64 {
        self.locate_metadata(self.length)
    }
}

/// What the pool knows about a stream. [`Self::Open`] and [`Self::Failed`] make the commit fail.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum WriterState {
    Open,
    Failed(String),
    Flushed(Arc<FlushRecord>),
    /// Not a stream's state, but the marker without which a group refuses the states of an overlapping attempt.
    Accepting,
    /// Only in checkpoints of format 5 or earlier.
    LegacyInBlock,
    /// Only in checkpoints of format 5 or earlier.
    LegacyIdle,
    /// Units that a handle has overwritten and removed.
    Freed(Vec<FreedUnits>),
    /// Only in checkpoints of format 5 or earlier.
    LegacyUnclosed,
    /// Only in checkpoints of format 5 or earlier.
    LegacySharedProcess,
    /// Beside the record of the last stream that it closes.
    Closed(CloseRecord),
    /// A writer has written again after a close that counted it, so that close did not prove that it had finished.
    Reopened,
    /// Beside the registration of a stream whose process has the process id namespace of the one that began the attempt.
    Process(ProcessRecord),
}

/// The process that writes a stream.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ProcessRecord {
    pub(crate) process_id: u32,
    /// The name of the handle's stream before this one. A close is beside only the last stream that it covers.
    pub(crate) previous_stream: Option<u64>,
}

impl WriterState {
    pub(crate) fn find_close(&self) -> Option<CloseRecord> {
        if let Self::Closed(record) = self { Some(*record) } else { None }
    }
}

/// An attached handle's statement that it has finished. It is stored after all the handle's data. A handle that writes again
/// needs another one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct CloseRecord {
    /// The count of the handle's [`FlushRecord`]s since its previous close.
    pub(crate) stream_count: u64,
    /// The writer count is compared with the count of distinct ids.
    pub(crate) writer_id: Option<u64>,
    /// Whether the writer cannot write again.
    pub(crate) is_permanent: bool,
    /// The last start of the whole pool that the writer knew. It has made no write that a restore at that start discarded,
    /// because servers refuse the session of such a write.
    pub(crate) cold_start_branch: Option<u64>,
}

/// Consecutive logical units that read as zeros, because later pieces have all their elements. The stored units that lie
/// within them were removed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct FreedUnits {
    pub(crate) stream: StreamId,
    pub(crate) units: Range<u64>,
}

impl FreedUnits {
    /// Sorts `ranges`, and merges those that touch.
    pub(crate) fn merge_ranges(mut ranges: Vec<Self>) -> Vec<Self> {
        ranges.sort_unstable_by_key(|range| (range.stream, range.units.start));
        ranges.dedup_by(|next, last| {
            let is_merged = next.stream == last.stream && next.units.start <= last.units.end;
            if is_merged {
                last.units.end = last.units.end.max(next.units.end);
            }
            is_merged
        });
        ranges
    }
}

/// Describes a durable stream. Its size has a fixed bound.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct FlushRecord {
    pub(crate) stream: StreamLocation,
    /// Half of the SHA-256 of the stored variables, then of the attributes, so that the commit reads equal ones once.
    pub(crate) schema_digest: [u8; 32],
    /// Whether the process that began the attempt wrote the stream.
    pub(crate) is_from_owner: bool,
    pub(crate) timing: StoredTiming,
    pub(crate) piece_count: u32,
    pub(crate) summary: Summary,
    /// The footprints of `summary`.
    pub(crate) footprints: Bytes,
    pub(crate) spill: Option<Spill>,
}

/// Locates the copies of a manifest. A checkpoint without it stores each variable as an array.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ManifestHead {
    /// Where the manifest starts in each copy. The elements of [`Manifest::replicated`] precede it.
    pub(crate) offset: u64,
    pub(crate) length: u64,
    pub(crate) copy_count: u32,
    /// See [`CheckpointInfo::size_bytes`](crate::CheckpointInfo::size_bytes). A listing reads no manifest.
    pub(crate) size_bytes: u64,
    /// See [`CheckpointInfo::stored_bytes`](crate::CheckpointInfo::stored_bytes). `None` in format 5 and earlier.
    pub(crate) stored_bytes: Option<u64>,
    /// `None` in format 5 and earlier, and after an import.
    pub(crate) timing: Option<OwnerTiming>,
}

impl ManifestHead {
    pub(crate) fn decode(bytes: &[u8]) -> Result<Self> {
        // Earlier formats end before `stored_bytes`.
        decode_record(bytes).or_else(|_| decode_record(&[bytes, &encode(&(None::<u64>, None::<OwnerTiming>))].concat()))
    }
}

/// The variables of a checkpoint, and the first level of their directories.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub(crate) variables: Vec<ManifestVariable>,
    /// The indexes of the small variables that each copy contains whole, because every rank may read them.
    pub(crate) replicated: Vec<u32>,
    /// For each distinct schema, the index in `variables` of each of its variables.
    pub(crate) schemas: Vec<Vec<u32>>,
    pub(crate) directories: Vec<Directory>,
    /// Each pair of a stream and a variable with a deferred directory is in one.
    pub(crate) index_shards: Vec<ShardScope>,
    /// The pages of the table of all streams, each with the index of its first one.
    pub(crate) stream_table: Vec<(u32, DirectoryPage)>,
    /// The length of each [`ManifestStream::Pages`].
    pub(crate) page_stream_lengths: Vec<u64>,
    /// The length of [`ManifestStream::Attributes`], which is absent if this is 0.
    pub(crate) attribute_bytes: u64,
    /// The size of the pool, from which the default chunk shapes follow.
    pub(crate) server_count: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ManifestVariable {
    pub(crate) name: Arc<str>,
    /// With the fill value that the attribute `_FillValue` declares.
    pub(crate) definition: Arc<VariableDefinition>,
    pub(crate) directory: u32,
}

/// The streams that a commit writes.
#[derive(Clone, Copy)]
pub(crate) enum ManifestStream {
    Copy(u32),
    Pages(u32),
    Attributes,
}

impl ManifestStream {
    /// Opens the stream in an attempt's `object`.
    pub(crate) fn open(self, object: &Object) -> Stream {
        self.open_at(object, Self::get_first_name(object))
    }

    /// Returns a name that differs between attempts.
    pub(crate) fn get_first_name(object: &Object) -> u64 {
        (object.get_id().0 as u64).rotate_right(14)
    }

    /// Copies and pages take names, and so groups, in opposite directions from `first_name`.
    pub(crate) fn open_at(self, object: &Object, first_name: u64) -> Stream {
        let name = match self {
            Self::Attributes => first_name,
            Self::Copy(index) => first_name.wrapping_add(1 + u64::from(index)),
            Self::Pages(index) => first_name.wrapping_sub(1 + u64::from(index)),
        };
        object.open_stream(object.get_container().get_pool().place_stream(name))
    }
}

/// Returns the object of an attempt's streams, writer states, published definitions and strings.
pub(crate) fn open_attempt_object(container: &Container, attempt: AttemptId) -> Object {
    let id = ObjectId(FIRST_ATTEMPT_OBJECT + u128::from(attempt.serial));
    container.open_object(id).expect("the id is not reserved for arrays")
}

/// Returns whether `object` is that of an attempt or of the index shards.
pub(crate) fn is_data_object(object: ObjectId) -> bool {
    (INDEX_OBJECT.0..=FIRST_ATTEMPT_OBJECT + u128::from(u64::MAX)).contains(&object.0)
}

pub(crate) fn open_index_object(container: &Container) -> Object {
    container.open_object(INDEX_OBJECT).expect("the id is not reserved for arrays")
}

/// Returns the akey of the shards of an attempt's `object`.
pub(crate) fn get_index_akey(object: &Object) -> [u8; 8] {
    (object.get_id().0 as u64).to_be_bytes()
}

pub(crate) fn compute_digest(bytes: &[u8]) -> [u8; 32] {
    Sha256::digest(bytes).into()
}

pub(crate) fn compress_record(record: &impl Serialize) -> Vec<u8> {
    lz4_flex::compress_prepend_size(&encode_into(record, vec![LAYOUT_VERSION]))
}

/// Decodes a record that is the same in all layout versions.
pub(crate) fn decompress_record<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    decompress_any_version::<T, T>(bytes)
}

pub(crate) fn decompress_manifest(bytes: &[u8]) -> Result<Manifest> {
    decompress_any_version::<_, legacy::Manifest>(bytes)
}

pub(crate) fn decompress_page(bytes: &[u8]) -> Result<PageContents> {
    decompress_any_version::<_, legacy::PageEntries>(bytes)
}

fn decompress_any_version<T: DeserializeOwned, Legacy: DeserializeOwned + Into<T>>(bytes: &[u8]) -> Result<T> {
    let decompressed = decompress_bytes(bytes)?;
    let body = &decompressed[1..];
    Ok(if decompressed[0] == LAYOUT_VERSION { decode(body)? } else { decode::<Legacy>(body)?.into() })
}

/// Returns a known layout version, followed by the encoded record.
pub(crate) fn decompress_bytes(bytes: &[u8]) -> Result<Vec<u8>> {
    let decompressed = lz4_flex::block::uncompressed_size(bytes)
        .and_then(|(length, block)| lz4_flex::decompress(block, length.min(block.len() * EXPANSION_MAX)))
        .map_err(|error| Error::Malformed(format!("a checkpoint record: {error}")))?;
    match decompressed.first() {
        Some(&(LAYOUT_VERSION | legacy::LAYOUT_VERSION)) => Ok(decompressed),
        other => Err(Error::Malformed(format!(
            "a checkpoint record has layout version {other:?}; this client reads versions up to {LAYOUT_VERSION}"
        ))),
    }
}

/// Returns `items[index]`, for an index that was read from the pool.
pub(crate) fn get_stored_item<'a, T>(items: &'a [T], index: u32, kind: &str) -> Result<&'a T> {
    let reject = || Error::Malformed(format!("a checkpoint record names {kind} {index} of {}", items.len()));
    items.get(index as usize).ok_or_else(reject)
}
