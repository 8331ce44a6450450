//! The validated form of a commit's part, which is what the group log stores.

use std::collections::BTreeMap;

use epochstore_protocol::{
    ChunkRegion, CommitPart, ContainerId, Epoch, Error, Extent, INLINE_STRIPE_BYTES_MAX, INLINE_VALUE_BYTES_MAX,
    InlineStripe, KEY_BYTES_MAX, Mutation, NewStripe, ObjectId, Result, Span, StripeId, StripeLocation, Value,
    ValueData, ValueKey,
};
use serde::{Deserialize, Deserializer, Serialize};

/// Upper bound of the writes in one part. Each takes one tick, so this bounds how far a commit advances the epoch.
pub const WRITE_COUNT_MAX: usize = 65_536;

/// A structurally valid [`CommitPart`] with its receipts reduced to holders. Deserialization validates it again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct IndexUpdate {
    pub(crate) container: ContainerId,
    pub(crate) stripes: Vec<StripeLocation>,
    pub(crate) writes: Vec<Vec<Mutation>>,
}

impl IndexUpdate {
    /// Validates everything about `part` that does not depend on the group's state.
    ///
    /// The caller checks that receipts name current members, and the rules that span the parts of a commit.
    pub fn new(container: ContainerId, part: CommitPart) -> Result<Self> {
        let update =
            Self { container, stripes: part.stripes.iter().map(reduce_receipts).collect(), writes: part.writes };
        update.validate()?;
        Ok(update)
    }

    /// Returns the container.
    pub fn get_container(&self) -> ContainerId {
        self.container
    }

    /// Returns the stripes with fragments that the update introduces.
    pub fn get_stripes(&self) -> &[StripeLocation] {
        &self.stripes
    }

    /// Returns the inline stripes that the update introduces.
    pub fn iter_inline_stripes(&self) -> impl Iterator<Item = &InlineStripe> {
        self.iter_mutations().filter_map(|mutation| match mutation {
            Mutation::AddInlineStripe(stripe) => Some(stripe),
            _ => None,
        })
    }

    /// Returns the count of writes, at least 1. The last write's epoch is this count minus 1 ticks after the first's.
    pub fn get_write_count(&self) -> u32 {
        self.writes.len() as u32
    }

    /// Returns the mutations of all writes, in order.
    pub fn iter_mutations(&self) -> impl Iterator<Item = &Mutation> {
        self.writes.iter().flatten()
    }

    /// Returns whether the update destroys `object`, or any object for `None`.
    pub(crate) fn destroys_object(&self, object: Option<ObjectId>) -> bool {
        self.iter_mutations().any(|mutation| {
            matches!(mutation, Mutation::DestroyObject(destroyed) if object.is_none_or(|object| object == *destroyed))
        })
    }

    /// Returns the epochs that the update's rollbacks restore.
    pub fn iter_rollback_epochs(&self) -> impl Iterator<Item = Epoch> {
        self.iter_mutations().filter_map(|mutation| match mutation {
            Mutation::Rollback { epoch, .. } | Mutation::LegacyRollback { epoch, .. } => Some(*epoch),
            _ => None,
        })
    }

    fn validate(&self) -> Result<()> {
        if !(1..=WRITE_COUNT_MAX).contains(&self.writes.len()) {
            return Err(Error::InvalidArgument(format!(
                "a commit part needs 1 to {WRITE_COUNT_MAX} writes, got {}",
                self.writes.len()
            )));
        }
        let mut validator =
            Validator { container: self.container, payloads: BTreeMap::new(), dimension_counts: BTreeMap::new() };
        self.stripes
            .iter()
            .try_for_each(|stripe| validate_location(stripe).and_then(|()| validator.add_stripe(stripe)))?;
        self.iter_mutations().try_for_each(|mutation| validator.validate_mutation(mutation))
    }
}

impl<'de> Deserialize<'de> for IndexUpdate {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (container, stripes, writes) = Deserialize::deserialize(deserializer)?;
        let update = Self { container, stripes, writes };
        update.validate().map_err(serde::de::Error::custom)?;
        Ok(update)
    }
}

pub(crate) fn reduce_receipts(stripe: &NewStripe) -> StripeLocation {
    let holders = stripe.receipts.iter().map(|receipt| receipt.server).collect();
    StripeLocation { id: stripe.id, shape: stripe.shape, holders }
}

/// Checks a stripe's shape, and that each fragment has a holder of its own.
pub(crate) fn validate_location(stripe: &StripeLocation) -> Result<()> {
    stripe.shape.validate()?;
    let (holders, width) = (&stripe.holders, stripe.shape.get_width());
    if holders.len() != width {
        let message = format!("stripe {} has {width} fragments but {} holders", stripe.id, holders.len());
        return Err(Error::InvalidArgument(message));
    }
    match (1..width).find(|&index| holders[..index].contains(&holders[index])) {
        Some(index) => Err(Error::InvalidArgument(format!(
            "server {} holds two fragments of stripe {}",
            holders[index], stripe.id
        ))),
        None => Ok(()),
    }
}

/// Checks an extent's descriptor against its checksum.
pub(crate) fn verify_extent(container: ContainerId, object: ObjectId, extent: &Extent) -> Result<()> {
    if extent.checksum == extent.compute_checksum(container, object) {
        return Ok(());
    }
    Err(Error::Corrupt(format!("checksum mismatch in the descriptor of {extent:?} of object {object}")))
}

/// How much of a stripe's payload the mutations so far reference.
struct PayloadUse {
    payload_bytes: u64,
    referenced_bytes: u64,
    is_inline: bool,
}

struct Validator {
    container: ContainerId,
    payloads: BTreeMap<StripeId, PayloadUse>,
    dimension_counts: BTreeMap<(ObjectId, u64), usize>,
}

impl Validator {
    fn add_stripe(&mut self, stripe: &StripeLocation) -> Result<()> {
        let payload = PayloadUse {
            payload_bytes: stripe.shape.payload_bytes.into(),
            referenced_bytes: 0,
            is_inline: stripe.holders.is_empty(),
        };
        match self.payloads.insert(stripe.id, payload) {
            Some(_) => Err(Error::InvalidArgument(format!("stripe {} is introduced twice", stripe.id))),
            None => Ok(()),
        }
    }

    fn validate_mutation(&mut self, mutation: &Mutation) -> Result<()> {
        match mutation {
            Mutation::WriteExtents { object, extents, .. } => extents.iter().try_for_each(|extent| {
                self.validate_region(*object, &extent.region)?;
                verify_extent(self.container, *object, extent)?;
                self.add_reference(extent.stripe, extent.offset, extent.region.bounds.get_byte_count())
            }),
            Mutation::PunchExtents { object, regions } => {
                regions.iter().try_for_each(|region| self.validate_region(*object, region))
            }
            Mutation::PutValue { key, value } => validate_key(key).and_then(|()| self.validate_value(value)),
            Mutation::PunchValue(key) | Mutation::Require { key, .. } => validate_key(key),
            Mutation::PunchDkey { dkey, .. } => validate_length("dkey", dkey, KEY_BYTES_MAX),
            Mutation::AddInlineStripe(stripe) => {
                validate_length("inline stripe", &stripe.payload, INLINE_STRIPE_BYTES_MAX)?;
                stripe.verify_payload()?;
                let location = stripe.get_location();
                location.shape.validate().and_then(|()| self.add_stripe(&location))
            }
            Mutation::PunchObject(_)
            | Mutation::PunchChunks { .. }
            | Mutation::DestroyObject(_)
            | Mutation::RaiseWriteFence(_)
            | Mutation::LegacyRollback { .. }
            | Mutation::Rollback { .. } => Ok(()),
        }
    }

    fn validate_region(&mut self, object: ObjectId, region: &ChunkRegion) -> Result<()> {
        region.bounds.validate()?;
        let expected = *self.dimension_counts.entry((object, region.chunk)).or_insert(region.bounds.0.len());
        check_dimension_count(object, region, expected)
    }

    fn validate_value(&mut self, value: &Value) -> Result<()> {
        match &value.data {
            ValueData::Inline(bytes) => validate_length("inline value", bytes, INLINE_VALUE_BYTES_MAX),
            ValueData::Striped(slices) => slices.iter().try_for_each(|slice| {
                if self.payloads.get(&slice.stripe).is_some_and(|payload| payload.is_inline) {
                    return Err(Error::InvalidArgument(format!("a value references inline stripe {}", slice.stripe)));
                }
                let Span { start, length } = slice.range;
                self.add_reference(slice.stripe, start, length.into())
            }),
        }
    }

    fn add_reference(&mut self, stripe: StripeId, offset: u32, length: u64) -> Result<()> {
        let Some(PayloadUse { payload_bytes, referenced_bytes, .. }) = self.payloads.get_mut(&stripe) else {
            return Err(Error::InvalidArgument(format!(
                "stripe {stripe} is referenced but not introduced by its part"
            )));
        };
        *referenced_bytes += length;
        if length == 0 || u64::from(offset) + length > *payload_bytes || referenced_bytes > payload_bytes {
            return Err(Error::InvalidArgument(format!(
                "a reference with offset={offset} and length={length} is empty or does not fit stripe {stripe}, \
                 which has payload_bytes={payload_bytes} and referenced_bytes={referenced_bytes}"
            )));
        }
        Ok(())
    }
}

pub(crate) fn check_dimension_count(object: ObjectId, region: &ChunkRegion, expected: usize) -> Result<()> {
    let (chunk, actual) = (region.chunk, region.bounds.0.len());
    if actual == expected {
        return Ok(());
    }
    let message = format!("chunk {chunk} of object {object} has {expected} dimensions, but a box has {actual}");
    Err(Error::InvalidArgument(message))
}

fn validate_key(key: &ValueKey) -> Result<()> {
    validate_length("dkey", &key.dkey, KEY_BYTES_MAX)?;
    validate_length("akey", &key.akey, KEY_BYTES_MAX)
}

fn validate_length(name: &str, bytes: &[u8], bytes_max: usize) -> Result<()> {
    if bytes.len() <= bytes_max {
        return Ok(());
    }
    Err(Error::InvalidArgument(format!("{name} has {} bytes; the limit is {bytes_max}", bytes.len())))
}

/// Returns the boxes that `mutation` writes or punches.
pub fn iter_mutation_regions(mutation: &Mutation) -> impl Iterator<Item = (ObjectId, &ChunkRegion)> {
    let (object, extents, regions) = match mutation {
        Mutation::WriteExtents { object, extents, .. } => (*object, &extents[..], &[][..]),
        Mutation::PunchExtents { object, regions } => (*object, &[][..], &regions[..]),
        _ => Default::default(),
    };
    extents.iter().map(|extent| &extent.region).chain(regions).map(move |region| (object, region))
}
