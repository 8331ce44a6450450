//! The stored schemas of an attempt's streams.
//!
//! A schema's variables and its attributes are stored separately, each under its digest and beside the stream's record. So
//! a group keeps equal parts once, and an attribute that differs between ranks does not multiply their variables.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use epochstore_client::{Batch, Error, Object, ReadPosition, Result, Stream};
use foldhash::{HashMap, HashSet};
use futures::future::try_join_all;
use indexmap::IndexMap;

use crate::format::{FlushRecord, SCHEMA_DKEY_PREFIX, Schema, compress_record, compute_digest, decompress_record};
use crate::record::{put_parts, read_selected_records};

const PART_DIGEST_BYTES: usize = 16;
/// Stands for the attributes of a schema that has none. They are not stored.
const NO_ATTRIBUTES: PartDigest = [0; PART_DIGEST_BYTES];

pub(super) type PartDigest = [u8; PART_DIGEST_BYTES];

/// The variables, and the attributes if there are any.
pub(super) struct EncodedSchema(Vec<(PartDigest, Vec<u8>)>);

impl EncodedSchema {
    pub(super) fn new(Schema { variables, attributes }: &Schema) -> Self {
        let mut parts = vec![Schema { variables: variables.clone(), attributes: Vec::new() }];
        if !attributes.is_empty() {
            parts.push(Schema { variables: Vec::new(), attributes: attributes.clone() });
        }
        Self(parts.iter().map(compress_record).map(|bytes| (compute_part_digest(&bytes), bytes)).collect())
    }

    /// Returns [`FlushRecord::schema_digest`].
    pub(super) fn get_digest(&self) -> [u8; 32] {
        let mut digest = [0; 32];
        digest.as_chunks_mut().0.iter_mut().zip(&self.0).for_each(|(half, (part_digest, _))| *half = *part_digest);
        digest
    }

    pub(super) fn add_puts(&self, batch: &mut Batch<'_>, object: &Object, stream: &Stream) -> Result<()> {
        let dkey = stream.find_colocated_dkey(SCHEMA_DKEY_PREFIX);
        self.0.iter().try_for_each(|(digest, bytes)| put_parts(batch, object, &dkey, digest, bytes))
    }
}

/// Returns the digests of the variables and of the attributes of `record`.
pub(super) fn split_digest(record: &FlushRecord) -> [PartDigest; 2] {
    let halves = record.schema_digest.as_chunks().0;
    [halves[0], halves[1]]
}

/// Calls `visit` with each distinct part of the schemas of `records`, in their order, and with its digest if it is a list of
/// variables. It reads each part once, with one listing per group, and decodes one at a time.
pub(super) async fn visit_schemas(
    object: &Object,
    records: &[Arc<FlushRecord>],
    mut visit: impl FnMut(Option<PartDigest>, Schema) -> Result<()>,
) -> Result<()> {
    // Each digest is mapped to whether it is that of variables.
    let (mut digests, mut digests_by_placement) = (IndexMap::new(), BTreeMap::<_, Vec<_>>::new());
    for record in records {
        let mut placement = record.stream.id;
        placement.name = 0;
        for (digest, has_variables) in split_digest(record).into_iter().zip([true, false]) {
            if digest != NO_ATTRIBUTES && digests.insert(digest, has_variables).is_none() {
                digests_by_placement.entry(placement).or_default().push(digest);
            }
        }
    }
    let mut digests_by_dkey = BTreeMap::<_, HashSet<_>>::new();
    for (placement, digests) in digests_by_placement {
        let dkey = object.open_stream(placement).find_colocated_dkey(SCHEMA_DKEY_PREFIX);
        digests_by_dkey.entry(dkey).or_default().extend(digests);
    }
    let loads = Vec::from_iter(digests_by_dkey.into_iter().map(|(dkey, digests)| load_parts(object, dkey, digests)));
    let mut parts = HashMap::from_iter(try_join_all(loads).await?.into_iter().flatten());
    for (digest, has_variables) in digests {
        let Some(bytes) = parts.remove(&digest) else {
            return Err(Error::ConditionFailed("a rollback, a deletion or a newer job ended the attempt".into()));
        };
        if compute_part_digest(&bytes) != digest {
            return Err(Error::Corrupt(format!("a stream's schema does not match its digest {digest:02x?}")));
        }
        visit(has_variables.then_some(digest), decompress_record(&bytes)?)?;
    }
    Ok(())
}

async fn load_parts(
    object: &Object,
    dkey: Bytes,
    digests: HashSet<PartDigest>,
) -> Result<HashMap<PartDigest, Vec<u8>>> {
    let is_selected = |akey: &Bytes| akey.first_chunk().is_some_and(|digest| digests.contains(digest));
    let mut parts = HashMap::<_, Vec<u8>>::default();
    for (akey, value) in read_selected_records::<Vec<u8>>(object, dkey, "", &ReadPosition::Latest, is_selected).await? {
        parts.entry(*akey.first_chunk().expect("the akey was selected")).or_default().extend(value.value);
    }
    Ok(parts)
}

fn compute_part_digest(bytes: &[u8]) -> PartDigest {
    compute_digest(bytes).as_chunks().0[0]
}
