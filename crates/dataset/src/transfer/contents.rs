//! The records of a checkpoint in an archive. They are a stored format: see `docs/internals/archive-format.md`.

use std::time::Duration;

use bytes::Bytes;
use epochstore_archive::Record;
use epochstore_client::{ArrayDefinition, Error, Result, StreamId};
use epochstore_protocol::{decode, encode_into};
use serde::{Deserialize, Serialize};

use super::arrays::StoredBox;
use crate::record::{decode_record, encode_record};

pub(super) const ARCHIVE_KIND: &str = "checkpoint";
/// Covers the stored units too, which an import does not decode. Raise it whenever an earlier release cannot read them.
const DESCRIPTION_VERSION: u8 = 2;

/// What every part of an import needs.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Description {
    pub(super) step: i64,
    /// The checkpoint's id in its run.
    pub(super) source_id: u64,
    /// Since 1970.
    pub(super) begin_time: Duration,
    pub(super) is_pinned: bool,
    /// False in disk formats 1 and 2, which store each variable as an array.
    pub(super) has_manifest: bool,
    /// In the order of their creation.
    pub(super) arrays: Vec<(ArrayName, ArrayDefinition)>,
}

/// The variable of an array.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum ArrayName {
    Incremental(String),
    /// Only without a manifest.
    Variable(String),
}

/// States what a record's payload is.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum RecordKey {
    /// The stored bytes of a unit.
    Unit { stream: StreamName, index: u64 },
    /// One copy of the manifest, with the stored [`ManifestHead`](crate::format::ManifestHead).
    Manifest { head: Bytes },
    /// A list of stored [`WriterState::Flushed`](crate::format::WriterState::Flushed).
    FlushRecords,
    /// The attempt's other values in the run's object: for each epoch in turn, a list of akeys with their values.
    AttemptValues,
    /// The texts of a put of strings.
    Texts { akey: Bytes },
    /// The concatenated elements of boxes in one chunk of an array of [`Description::arrays`].
    Boxes { array: u32, boxes: Vec<StoredBox> },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum StreamName {
    Rank(StreamId),
    Pages(u32),
    Attributes,
}

/// The payload of [`RecordKey::AttemptValues`].
pub(super) type AttemptValues = Vec<Vec<(Bytes, Bytes)>>;

impl Description {
    pub(super) fn decode(bytes: &[u8]) -> Result<Self> {
        match bytes {
            [1..=DESCRIPTION_VERSION, body @ ..] => Ok(decode(body)?),
            _ => Err(Error::Malformed(format!(
                "the archive's checkpoint has format version {:?}; this release reads versions 1 to {DESCRIPTION_VERSION}",
                bytes.first()
            ))),
        }
    }

    pub(super) fn encode(&self) -> Bytes {
        encode_into(self, vec![DESCRIPTION_VERSION]).into()
    }
}

impl RecordKey {
    pub(super) fn decode(record: &Record) -> Result<Self> {
        decode_record(&record.key)
    }

    pub(super) fn build_record(&self, payload: impl Into<Bytes>) -> Record {
        self.build_record_from_parts(vec![payload.into()])
    }

    pub(super) fn build_record_from_parts(&self, payload: Vec<Bytes>) -> Record {
        Record { key: encode_record(self).into(), payload }
    }
}
