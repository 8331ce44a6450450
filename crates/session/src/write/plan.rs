//! Cuts writes into stripes, and builds the commit's parts once the stripes are stored. No I/O.

use bytes::Bytes;
use epochstore_placement::{Placement, locate_chunk, locate_dkey};
use epochstore_protocol::{
    ChunkBox, ChunkRegion, CommitPart, ContainerId, DATA_FRAGMENT_COUNT_MAX, Epoch, Error, Extent, GroupId,
    INLINE_STRIPE_BYTES_MAX, INLINE_VALUE_BYTES_MAX, InlineStripe, LOG_ENTRY_BYTES_MAX, MEMBER_COUNT_MAX, Mutation,
    ObjectId, Redundancy, Result, Span, StripeId, StripeScope, StripeSlice, Threshold, Value, ValueData, ValueKey,
    define_threshold,
};
use foldhash::HashMap;
use serde::Serialize;
use smallvec::SmallVec;

use super::WriteOperation;
use super::commit::CommitBatch;
use super::store::PendingStripe;
use crate::call::find_layout;
use crate::options::{FRAGMENT_BYTES_TARGET, LONG_FRAGMENT_FACTOR};

/// Upper bounds of what an encoded commit spends on a stripe with its receipts, on a reference to a stripe, and on
/// the fixed fields of a mutation.
const STRIPE_RECORD_BYTES: usize = 160;
const REFERENCE_RECORD_BYTES: usize = 26;
const MUTATION_RECORD_BYTES: usize = 48;
/// A write to one group of up to this many bytes is an inline stripe.
const INLINED_WRITE_BYTES_MAX: Threshold<usize> = define_threshold!(INLINE_STRIPE_BYTES_MAX, 0..=2048);

/// A byte range of one of a part's stripes, whose id is not known yet.
#[derive(Clone, Copy)]
struct PlannedSlice {
    /// Index in `PlannedPart::stripe_indexes`.
    stripe_position: usize,
    range: Span,
}

enum PlannedMutation {
    Extents { object: ObjectId, validated_epoch: Epoch, extents: Vec<(ChunkRegion, PlannedSlice)> },
    StripedValue { key: ValueKey, checksum: u32, slices: Vec<PlannedSlice> },
    Complete(Mutation),
}

struct PlannedPart {
    group: GroupId,
    stripe_bytes_max: u32,
    /// The same for the pieces of a long value.
    long_stripe_bytes_max: u32,
    /// Indexes in `Plan::stripes`. Only the last stripe is still being filled.
    stripe_indexes: Vec<usize>,
    /// Each with the index of its write in the batch, ascending.
    mutations: Vec<(usize, PlannedMutation)>,
}

/// The stripes and mutations of one commit.
pub(super) struct Plan {
    pub stripes: Vec<PendingStripe>,
    container: ContainerId,
    parts: Vec<PlannedPart>,
    /// The id and payload of the inline stripe. With one, there is a single part and no other stripe.
    inline_stripe: Option<(StripeId, Vec<u8>)>,
}

impl Plan {
    /// Fails if the commit would be too large, before any data is sent. With `inline_id`, for which
    /// [`CommitBatch::fits_inline`] must hold, the data becomes an inline stripe.
    pub fn new(batch: &CommitBatch, placement: &Placement, inline_id: Option<StripeId>) -> Result<Self> {
        let inline_stripe = inline_id.map(|id| (id, Vec::new()));
        let plan = Self { stripes: Vec::new(), container: batch.container, parts: Vec::new(), inline_stripe };
        let mut planner = Planner { batch, placement, plan, part_indexes: HashMap::default(), commit_bytes: 0 };
        for (write_index, operations) in batch.writes.iter().enumerate() {
            for operation in operations {
                planner.add_operation(write_index, operation)?;
            }
        }
        Ok(planner.plan)
    }

    /// Returns the group that coordinates the commit, or `None` if there is nothing to commit.
    pub fn get_coordinator(&self) -> Option<GroupId> {
        self.parts.first().map(|part| part.group)
    }

    pub fn is_inline(&self) -> bool {
        self.inline_stripe.is_some()
    }

    /// # Panics
    /// Unless all stripes are stored.
    pub fn build_parts(&self) -> Vec<CommitPart> {
        let build_part = |part: &PlannedPart| {
            let stripes: Vec<_> = part.stripe_indexes.iter().map(|&index| self.stripes[index].get_stored()).collect();
            let inline_id = self.inline_stripe.iter().map(|(id, _)| *id);
            let ids: Vec<_> = inline_id.chain(stripes.iter().map(|stripe| stripe.id)).collect();
            let writes = part.mutations.chunk_by(|left, right| left.0 == right.0).map(|mutations| {
                mutations.iter().map(|(_, mutation)| mutation.build_mutation(self.container, &ids)).collect()
            });
            let mut writes: Vec<Vec<_>> = writes.collect();
            if let Some((id, payload)) = &self.inline_stripe {
                writes[0].insert(0, Mutation::AddInlineStripe(InlineStripe::new(*id, payload.clone().into())));
            }
            CommitPart { group: part.group, writes, stripes }
        };
        self.parts.iter().map(build_part).collect()
    }
}

/// The size of a batch that has only extents.
pub(super) struct ExtentTotals {
    /// Ascending.
    pub groups: SmallVec<[GroupId; 8]>,
    pub byte_count: usize,
    pub extent_count: usize,
}

impl CommitBatch {
    /// Returns `None` unless the batch has extents and no other operation, and `is_allowed` holds for their totals.
    pub fn measure_extents(
        &self,
        placement: &Placement,
        is_allowed: impl Fn(&ExtentTotals) -> bool,
    ) -> Option<ExtentTotals> {
        let group_count = placement.get_map().parameters.group_count;
        let mut totals = ExtentTotals { groups: SmallVec::new(), byte_count: 0, extent_count: 0 };
        for operation in self.writes.iter().flatten() {
            let WriteOperation::Extents { object, extents, .. } = operation else { return None };
            for (region, data) in extents {
                let group = locate_chunk(group_count, self.container, *object, region.chunk);
                if let Err(index) = totals.groups.binary_search(&group) {
                    totals.groups.insert(index, group);
                }
                totals.byte_count += data.len();
                totals.extent_count += 1;
                if !is_allowed(&totals) {
                    return None;
                }
            }
        }
        (totals.extent_count > 0).then_some(totals)
    }

    /// Returns whether the batch's data can be one inline stripe.
    pub fn fits_inline(&self, placement: &Placement) -> bool {
        let is_allowed = |totals: &ExtentTotals| {
            totals.groups.len() == 1 && !INLINED_WRITE_BYTES_MAX.is_exceeded_by(totals.byte_count)
        };
        self.measure_extents(placement, is_allowed).is_some()
    }
}

impl PlannedMutation {
    fn build_mutation(&self, container: ContainerId, stripes: &[StripeId]) -> Mutation {
        match self {
            &Self::Extents { object, validated_epoch, ref extents } => {
                let build_extent = |(region, slice): &(ChunkRegion, PlannedSlice)| {
                    Extent::new(container, object, region.clone(), stripes[slice.stripe_position], slice.range.start)
                };
                Mutation::WriteExtents { object, validated_epoch, extents: extents.iter().map(build_extent).collect() }
            }
            Self::StripedValue { key, checksum, slices } => {
                let build_slice =
                    |slice: &PlannedSlice| StripeSlice { stripe: stripes[slice.stripe_position], range: slice.range };
                let data = ValueData::Striped(slices.iter().map(build_slice).collect());
                Mutation::PutValue { key: key.clone(), value: Value { data, checksum: *checksum } }
            }
            Self::Complete(mutation) => mutation.clone(),
        }
    }
}

/// Cuts the concatenation of `buffers` into pieces of `piece_bytes`, of which the last may be shorter.
fn split_buffers(buffers: &[Bytes], piece_bytes: usize) -> Vec<Vec<Bytes>> {
    let (mut pieces, mut offset) = (Vec::<Vec<Bytes>>::new(), 0);
    for mut buffer in buffers.iter().cloned() {
        while !buffer.is_empty() {
            let length = buffer.len().min(piece_bytes - offset % piece_bytes);
            pieces.resize_with(offset / piece_bytes + 1, Vec::new);
            pieces[offset / piece_bytes].push(buffer.split_to(length));
            offset += length;
        }
    }
    pieces
}

struct Planner<'a> {
    batch: &'a CommitBatch,
    placement: &'a Placement,
    plan: Plan,
    /// Every part but the first, so that a write to one group allocates no table.
    part_indexes: HashMap<GroupId, usize>,
    /// An upper bound of the encoded commit's length.
    commit_bytes: usize,
}

impl Planner<'_> {
    fn add_operation(&mut self, write_index: usize, operation: &WriteOperation) -> Result<()> {
        let (group_count, container) = (self.placement.get_map().parameters.group_count, self.batch.container);
        match operation {
            &WriteOperation::Extents { object, validated_epoch, ref extents } => {
                for (region, data) in extents {
                    let part_index =
                        self.find_or_add_part(locate_chunk(group_count, container, object, region.chunk))?;
                    let stripe_bytes_max = self.plan.parts[part_index].stripe_bytes_max;
                    split_box(&region.bounds, stripe_bytes_max, &mut |bounds, range| {
                        let region = ChunkRegion { chunk: region.chunk, bounds };
                        self.commit_bytes += measure_encoding(&region);
                        let slice = self
                            .append_buffers(part_index, &[data.slice(range.start as usize..range.get_end() as usize)]);
                        self.add_extent(part_index, write_index, object, validated_epoch, (region, slice));
                    });
                    self.check_commit_bytes()?;
                }
            }
            &WriteOperation::Value { ref key, ref parts, checksum } => {
                let part_index = self.find_or_add_part(locate_dkey(group_count, container, key.object, &key.dkey))?;
                let byte_count = operation.get_data_bytes();
                let mutation = if byte_count <= INLINE_VALUE_BYTES_MAX {
                    self.commit_bytes += byte_count;
                    let value = Value { data: ValueData::Inline(parts.concat().into()), checksum };
                    PlannedMutation::Complete(Mutation::PutValue { key: key.clone(), value })
                } else {
                    let is_long = byte_count > DATA_FRAGMENT_COUNT_MAX * FRAGMENT_BYTES_TARGET.get_value() as usize;
                    let part = &self.plan.parts[part_index];
                    let stripe_bytes_max = if is_long { part.long_stripe_bytes_max } else { part.stripe_bytes_max };
                    let piece_bytes = divide_evenly(byte_count, stripe_bytes_max as usize);
                    let pieces = split_buffers(parts, piece_bytes);
                    let slices = pieces.iter().map(|piece| self.append_buffers(part_index, piece)).collect();
                    PlannedMutation::StripedValue { key: key.clone(), checksum, slices }
                };
                self.commit_bytes += measure_encoding(key);
                self.add_mutation(part_index, write_index, mutation);
            }
            WriteOperation::Metadata { group, mutation } => {
                let part_index = self.find_or_add_part(*group)?;
                self.commit_bytes += measure_encoding(mutation);
                self.add_mutation(part_index, write_index, PlannedMutation::Complete(mutation.clone()));
            }
        }
        self.check_commit_bytes()
    }

    fn find_or_add_part(&mut self, group: GroupId) -> Result<usize> {
        let part_index = match self.plan.get_coordinator() {
            Some(coordinator) if coordinator != group => {
                *self.part_indexes.entry(group).or_insert(self.plan.parts.len())
            }
            _ => 0,
        };
        if part_index == self.plan.parts.len() {
            let redundancy = find_layout(self.placement, group)?.limit_redundancy(self.batch.redundancy);
            let target_bytes = u32::from(redundancy.data_count) * FRAGMENT_BYTES_TARGET.get_value();
            // With a third parity the fragments are larger, so that what fills one stripe of 16+2 fits in one of 15+3.
            let full_data_count =
                Redundancy { data_count: u8::MAX, ..redundancy }.limit_width(MEMBER_COUNT_MAX).data_count;
            let part = PlannedPart {
                group,
                stripe_bytes_max: target_bytes * DATA_FRAGMENT_COUNT_MAX as u32 / u32::from(full_data_count),
                long_stripe_bytes_max: target_bytes * LONG_FRAGMENT_FACTOR,
                stripe_indexes: Vec::new(),
                mutations: Vec::new(),
            };
            self.plan.parts.push(part);
        }
        Ok(part_index)
    }

    /// Appends `buffers` to the part's last stripe, or to a new one if they do not fit.
    fn append_buffers(&mut self, part_index: usize, buffers: &[Bytes]) -> PlannedSlice {
        let Plan { stripes, container, parts, inline_stripe } = &mut self.plan;
        let part = &mut parts[part_index];
        let length = buffers.iter().map(Bytes::len).sum::<usize>() as u32;
        if let Some((_, payload)) = inline_stripe {
            let start = payload.len() as u32;
            buffers.iter().for_each(|buffer| payload.extend_from_slice(buffer));
            return PlannedSlice { stripe_position: 0, range: Span { start, length } };
        }
        let stripe_index = match part.stripe_indexes.last() {
            Some(&index) if stripes[index].get_payload_bytes() + length <= part.stripe_bytes_max => index,
            _ => {
                self.commit_bytes += STRIPE_RECORD_BYTES;
                part.stripe_indexes.push(stripes.len());
                let scope = StripeScope { container: *container, group: part.group };
                stripes.push(PendingStripe::new(scope, self.batch.redundancy));
                stripes.len() - 1
            }
        };
        self.commit_bytes += REFERENCE_RECORD_BYTES;
        let start = stripes[stripe_index].get_payload_bytes();
        buffers.iter().for_each(|buffer| stripes[stripe_index].append_bytes(buffer.clone()));
        PlannedSlice { stripe_position: part.stripe_indexes.len() - 1, range: Span { start, length } }
    }

    /// Extends the part's last mutation if possible, which preserves the order of overlapping extents.
    fn add_extent(
        &mut self,
        part_index: usize,
        write_index: usize,
        object: ObjectId,
        validated_epoch: Epoch,
        extent: (ChunkRegion, PlannedSlice),
    ) {
        if let Some((
            last_index,
            PlannedMutation::Extents { object: last_object, validated_epoch: last_epoch, extents },
        )) = self.plan.parts[part_index].mutations.last_mut()
            && (*last_index, *last_object, *last_epoch) == (write_index, object, validated_epoch)
        {
            return extents.push(extent);
        }
        let mutation = PlannedMutation::Extents { object, validated_epoch, extents: vec![extent] };
        self.add_mutation(part_index, write_index, mutation);
    }

    fn add_mutation(&mut self, part_index: usize, write_index: usize, mutation: PlannedMutation) {
        self.commit_bytes += MUTATION_RECORD_BYTES;
        self.plan.parts[part_index].mutations.push((write_index, mutation));
    }

    fn check_commit_bytes(&self) -> Result<()> {
        if self.commit_bytes <= LOG_ENTRY_BYTES_MAX {
            return Ok(());
        }
        Err(Error::InvalidArgument(format!(
            "the extents, keys and stripe records of one write exceed {LOG_ENTRY_BYTES_MAX} bytes; split the write"
        )))
    }
}

fn measure_encoding(value: &impl Serialize) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default()).expect("counting bytes cannot fail")
}

/// Returns the length of the fewest equal pieces that cover `total` and do not exceed `piece_max`. Equal pieces avoid a
/// short last stripe, which would be narrow and so cost more space per byte.
fn divide_evenly(total: usize, piece_max: usize) -> usize {
    total.div_ceil(total.div_ceil(piece_max))
}

/// Calls `visit` with boxes of at most `piece_bytes_max` bytes that partition `bounds`, each with its contiguous range
/// in the dense payload of `bounds`.
fn split_box(bounds: &ChunkBox, piece_bytes_max: u32, visit: &mut impl FnMut(ChunkBox, Span)) {
    split_dimension(bounds.clone(), 0, 0, piece_bytes_max, visit);
}

/// The dimensions of `bounds` before `dimension` have length 1, and its payload starts at `offset`.
fn split_dimension(
    bounds: ChunkBox,
    dimension: usize,
    offset: u32,
    piece_bytes_max: u32,
    visit: &mut impl FnMut(ChunkBox, Span),
) {
    let box_bytes = bounds.get_byte_count() as u32;
    if box_bytes <= piece_bytes_max {
        return visit(bounds, Span { start: offset, length: box_bytes });
    }
    let rows = bounds.0[dimension];
    let row_bytes = box_bytes / rows.length;
    let row_count = divide_evenly(rows.length as usize, (piece_bytes_max / row_bytes).max(1) as usize);
    for first_row in (0..rows.length).step_by(row_count) {
        let mut piece = bounds.clone();
        piece.0[dimension] =
            Span { start: rows.start + first_row, length: (rows.length - first_row).min(row_count as u32) };
        split_dimension(piece, dimension + 1, offset + first_row * row_bytes, piece_bytes_max, visit);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pieces_partition_a_box_in_payload_order() {
        let spans = [Span { start: 3, length: 4 }, Span { start: 1, length: 5 }, Span { start: 7, length: 9 }];
        let bounds = ChunkBox(spans.into_iter().collect());
        for piece_bytes_max in 1..=181 {
            let mut next_offset = 0;
            split_box(&bounds, piece_bytes_max, &mut |piece, range| {
                assert!(range.start == next_offset && (1..=piece_bytes_max).contains(&range.length));
                let mut runs = Vec::new();
                piece.visit_runs(&bounds, |run| runs.push(run));
                assert_eq!(runs, [range], "piece_bytes_max={piece_bytes_max}");
                next_offset = range.get_end();
            });
            assert_eq!(next_offset, 180);
        }
    }

    #[test]
    fn a_slightly_oversized_box_is_halved() {
        let mut lengths = Vec::new();
        split_box(&ChunkBox::from_byte_range(5, 1002), 1000, &mut |_, range| lengths.push(range.length));
        assert_eq!(lengths, [501, 501]);
    }
}
