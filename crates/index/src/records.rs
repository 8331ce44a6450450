//! The records of background work: what a leader plans, and what its log then stores.

use bytes::Bytes;
use epochstore_protocol::{
    ChunkRegion, ContainerId, Epoch, Error, Extent, FragmentId, NewStripe, ObjectId, Redundancy, Result, Retention,
    ServerId, Span, StripeId, StripeLocation, StripeSlice, ValueKey,
};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::bounds::Bounds;
use crate::expiry::Expiry;
use crate::update::{reduce_receipts, validate_location};

/// Adopts a container's retention, then does a bounded amount of the resulting work.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetentionStep {
    /// The container.
    pub container: ContainerId,
    /// The horizon and pins. The log entry must also close the horizon.
    pub retention: Retention,
    /// The fragment counts of a full-width stripe, given the container's redundancy and the group's members.
    pub redundancy: Redundancy,
}

/// Moves values of one dkey that a punch has ended, and that only pins retain, to a section of the archive.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveStep {
    pub(crate) container: ContainerId,
    /// The epoch of the punch.
    pub(crate) end: Epoch,
    pub(crate) first_key: ValueKey,
    /// The count of keys with a version at `end` that the step examines.
    pub(crate) key_count: u32,
}

/// The position of a leader's search for values to archive. The default is the start.
#[derive(Clone, Debug, Default)]
pub struct ArchiveCursor {
    /// Whether the last call reached the horizon.
    pub is_finished: bool,
    pub(crate) after: Option<Expiry>,
    /// The archive's count of emptied sections when the search started.
    pub(crate) emptied_count: u64,
    /// The same for the container's count of widened stripes.
    pub(crate) widened_count: u64,
}

/// Moves one fragment to another holder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HolderChange {
    /// The container.
    pub container: ContainerId,
    /// The fragment.
    pub fragment: FragmentId,
    /// The holder that the index must still record.
    pub old_holder: ServerId,
    /// The server that stores the new copy.
    pub new_holder: ServerId,
}

/// Describes the payload of one new stripe. Read [`Self::iter_slices`], store the result of [`Self::build_payload`], then log
/// [`Self::into_swap`].
///
/// A plan with an empty payload stores nothing. Its swap must still be logged, because it advances the planner's cursor.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RewritePlan {
    /// The container.
    pub container: ContainerId,
    pub(crate) source_boxes: Vec<SourceBox>,
    /// Each stripe that a slice names, once, in ascending id order.
    pub sources: Vec<StripeLocation>,
    /// The bytes from inline stripes, each with the count of source boxes that precede it.
    pub(crate) inline_runs: Vec<(usize, Bytes)>,
    pub(crate) targets: Vec<SwapTarget>,
    pub(crate) progress: Option<MergeProgress>,
    /// A narrower stripe would be planned again.
    pub(crate) data_count_min: u8,
}

/// A box within a stored extent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct SourceBox {
    pub stripe: StripeId,
    pub extent_offset: u32,
    pub extent_bounds: Bounds,
    pub bounds: Bounds,
}

impl SourceBox {
    pub fn list_slices(&self) -> Vec<StripeSlice> {
        let mut slices = Vec::new();
        self.bounds.to_box().visit_runs(&self.extent_bounds.to_box(), |run| {
            slices.push(StripeSlice {
                stripe: self.stripe,
                range: Span { start: self.extent_offset + run.start, ..run },
            });
        });
        slices
    }
}

impl RewritePlan {
    /// Returns the payload ranges to concatenate. Ranges of one stripe are in no particular order, and may repeat. There
    /// can be one per byte, so they are generated on demand.
    pub fn iter_slices(&self) -> Box<dyn Iterator<Item = StripeSlice> + Send + '_> {
        Box::new(self.source_boxes.iter().flat_map(SourceBox::list_slices).coalesce(|mut first, second| {
            if first.stripe != second.stripe || first.range.get_end() != second.range.start {
                return Err((first, second));
            }
            first.range.length += second.range.length;
            Ok(first)
        }))
    }

    /// Returns the length of the new payload.
    pub fn get_payload_bytes(&self) -> u32 {
        self.targets.iter().map(|target| target.bounds.get_byte_count() as u32).sum()
    }

    /// Returns the new payload, given the concatenation of the slices.
    pub fn build_payload(&self, slice_bytes: Vec<u8>) -> Vec<u8> {
        let mut payload = self.insert_inline_runs(slice_bytes);
        assert_eq!(payload.len(), self.get_payload_bytes() as usize, "slice_bytes has the length of the slices");
        let mut offset = 0;
        for target in &self.targets {
            let byte_count = target.bounds.get_byte_count() as usize;
            target.interleave_parts(&mut payload[offset..][..byte_count]);
            offset += byte_count;
        }
        payload
    }

    fn insert_inline_runs(&self, slice_bytes: Vec<u8>) -> Vec<u8> {
        if self.inline_runs.is_empty() {
            return slice_bytes;
        }
        let (mut payload, mut offset, mut copied_count) = (Vec::with_capacity(self.get_payload_bytes() as usize), 0, 0);
        for (box_count, run) in &self.inline_runs {
            let boxes = &self.source_boxes[copied_count..*box_count];
            let byte_count: usize = boxes.iter().map(|source| source.bounds.get_byte_count() as usize).sum();
            payload.extend_from_slice(&slice_bytes[offset..][..byte_count]);
            payload.extend_from_slice(run);
            (offset, copied_count) = (offset + byte_count, *box_count);
        }
        payload.extend_from_slice(&slice_bytes[offset..]);
        payload
    }

    /// Binds the plan to the stripe that stores its payload. `stripe` is `None` exactly if that is empty.
    pub fn into_swap(mut self, stripe: Option<&NewStripe>) -> Result<Swap> {
        let (expected, actual) = (self.get_payload_bytes(), stripe.map_or(0, |stripe| stripe.shape.payload_bytes));
        if actual != expected {
            let message = format!("the rewrite plan has payload_bytes={expected}, but its stripe has {actual}");
            return Err(Error::InvalidArgument(message));
        }
        let stripe = stripe.map(reduce_receipts);
        if let Some(stripe) = &stripe {
            validate_location(stripe)?;
            if stripe.shape.data_count < self.data_count_min {
                return Err(Error::Unavailable(format!(
                    "the rewrite plan needs data_count={}, but its stripe has {}",
                    self.data_count_min, stripe.shape.data_count
                )));
            }
            let mut offset = 0;
            for target in &mut self.targets {
                if let Some((object, chunk)) = target.chunk {
                    let region = ChunkRegion { chunk, bounds: target.bounds.to_box() };
                    target.checksum = Extent::new(self.container, object, region, stripe.id, offset).checksum;
                }
                offset += target.bounds.get_byte_count() as u32;
            }
        }
        Ok(Swap { container: self.container, stripe, targets: self.targets, progress: self.progress })
    }
}

/// Makes index entries reference a new stripe with the same bytes. It assigns no epoch and changes no read's result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Swap {
    pub(crate) container: ContainerId,
    pub(crate) stripe: Option<StripeLocation>,
    pub(crate) targets: Vec<SwapTarget>,
    pub(crate) progress: Option<MergeProgress>,
}

impl Swap {
    /// Returns the container.
    pub fn get_container(&self) -> ContainerId {
        self.container
    }

    /// Returns the stripe that the swap introduces.
    pub fn get_stripe(&self) -> Option<&StripeLocation> {
        self.stripe.as_ref()
    }
}

/// One extent of the new stripe. Targets are consecutive in the payload.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SwapTarget {
    /// The object and chunk index, or `None` for a slice of a single value.
    pub chunk: Option<(ObjectId, u64)>,
    pub bounds: Bounds,
    pub checksum: u32,
    /// The parts of old extents that tile `bounds`.
    pub parts: Vec<SwapPart>,
}

impl SwapTarget {
    /// Returns the dimension along which the parts adjoin.
    pub fn get_merge_dimension(&self) -> usize {
        let find_difference =
            |part: &SwapPart| part.bounds.iter().zip(self.bounds.iter()).position(|(inner, outer)| inner != outer);
        self.parts.first().and_then(find_difference).unwrap_or(0)
    }

    /// Rearranges the concatenation of the parts' dense bytes into the dense bytes of `bounds`.
    fn interleave_parts(&self, bytes: &mut [u8]) {
        if self.get_merge_dimension() == 0 {
            return;
        }
        let (source, bounds, mut offset) = (bytes.to_vec(), self.bounds.to_box(), 0);
        for part in &self.parts {
            part.bounds.to_box().visit_runs(&bounds, |run| {
                let length = run.length as usize;
                bytes[run.start as usize..][..length].copy_from_slice(&source[offset..][..length]);
                offset += length;
            });
        }
    }
}

/// A box inside an old extent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SwapPart {
    pub stripe: StripeId,
    pub extent_index: u32,
    pub bounds: Bounds,
}

/// Advances a chunk's merge pass from row `start` to row `end`, or ends it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct MergeProgress {
    pub chunk_slot: u32,
    pub start: u32,
    pub end: Option<u32>,
}

/// The position of a scan over a container's stripes. The default is the start.
///
/// A scan returns every stripe that exists throughout it once, or again if the stripe has entered or left the
/// archive meanwhile, or another has left it. It may miss stripes that are added meanwhile.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StripeCursor {
    /// The next slot of the stripe table.
    pub(crate) slot: u32,
    /// The next section id and row of the archive.
    pub(crate) archive_row: (u64, usize),
    /// The archive's count of unarchived values when the scan of the table started.
    pub(crate) unarchived_count: u64,
}

/// One page of a scan over a container's stripes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StripePage {
    /// The matching stripes. A page can be empty although another follows.
    pub stripes: Vec<StripeLocation>,
    /// Present if another page follows.
    pub cursor: Option<StripeCursor>,
}
