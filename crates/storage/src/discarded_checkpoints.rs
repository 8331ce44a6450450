//! A model of retained checkpoints for benchmarks: their fragments are in the index, but have no bytes.
//!
//! The summaries of 100 full-size checkpoints alone would take 4 GB of each server's disk. This exists only with the
//! `discarding-device` feature, which is off because these fragments read as corrupt. Even then it is used only if the
//! target's directory has the model's file. `journal/index-size.md` has results.

use std::path::Path;

use epochstore_protocol::{
    CopyId, FragmentId, Generation, Result, Span, StripeId, StripeScope, decode, describe_io_error, encode, mix_bits,
};

use crate::fragment_page::StoredCopy;
use crate::inventory::Inventory;
use crate::segments::Location;

const FILE_NAME: &str = "discarded-checkpoints";
const FRAGMENT_BYTES: u64 = 256 << 10;
/// The count of ranks that write to one group, each in batches of 16 units, and to six other groups in between.
const RANK_COUNT: u32 = 547;

/// The checkpoints of the main job, as one of its 512 groups sees them.
#[derive(Clone, Copy, Debug)]
pub struct DiscardedCheckpoints {
    /// When the first began.
    pub first_generation: Generation,
    /// Their count.
    pub checkpoint_count: u32,
    /// The count of a group's members.
    pub width: u8,
}

impl DiscardedCheckpoints {
    /// The count of a checkpoint's stripes in one group.
    pub const UNIT_COUNT: u32 = 56_000;
    /// The seconds between the beginnings of two checkpoints.
    pub const INTERVAL_SECONDS: u32 = 900;
    /// The seconds that one checkpoint takes.
    pub const DURATION_SECONDS: u32 = 15;

    /// Returns the stripes of `checkpoint` in any group, in the order of their commits.
    pub fn iter_stripes(self, checkpoint: u32) -> impl Iterator<Item = StripeId> {
        let start = self.first_generation.0 + checkpoint * Self::INTERVAL_SECONDS;
        (0..Self::UNIT_COUNT).map(move |unit| {
            let (rank, rank_unit) = (unit % RANK_COUNT, unit / RANK_COUNT);
            let generation = Generation(start + unit * Self::DURATION_SECONDS / Self::UNIT_COUNT);
            let sequence = checkpoint * 800 + rank_unit / 16 * 7 * 16 + rank_unit % 16;
            StripeId { generation, client: mix_bits(rank.into()), sequence }
        })
    }

    /// Returns the index of the fragment of `stripe` that a group's member `member_index` holds.
    pub fn get_fragment_index(self, stripe: StripeId, member_index: u8) -> u8 {
        let rotation = mix_bits(stripe.client ^ u64::from(stripe.sequence)) >> 1;
        ((rotation + u64::from(member_index)) % u64::from(self.width)) as u8
    }

    /// Makes the target in `directory` hold the fragments of each scope's member, from its next start on.
    pub fn store_model(self, directory: &Path, member_indexes: &[(StripeScope, u8)]) -> Result<()> {
        let (path, model) =
            (directory.join(FILE_NAME), (self.first_generation, self.checkpoint_count, self.width, member_indexes));
        std::fs::write(&path, encode(&model)).map_err(|error| describe_io_error("write", &path, error))
    }
}

/// Adds the fragments of the model in `directory`, if it has one, to the segment `slot`.
pub(crate) fn load_fragments(directory: &Path, slot: u32, inventory: &mut Inventory) -> Result<()> {
    let Ok(bytes) = std::fs::read(directory.join(FILE_NAME)) else { return Ok(()) };
    let (first_generation, checkpoint_count, width, member_indexes): (_, _, _, Vec<(StripeScope, u8)>) =
        decode(&bytes)?;
    let model = DiscardedCheckpoints { first_generation, checkpoint_count, width };
    tracing::warn!(?model, "this target lists fragments that it does not store");
    for (checkpoint, &(scope, member_index)) in itertools::iproduct!(0..checkpoint_count, &member_indexes) {
        let build_copy = |stripe: StripeId| {
            let fragment = FragmentId { stripe, index: model.get_fragment_index(stripe, member_index) };
            // All 32 bits vary, which stands in for those of real slots and offsets.
            let span = Span { start: mix_bits(!stripe.client ^ u64::from(stripe.sequence)) as u32, length: 0 };
            StoredCopy { id: CopyId { fragment, generation: stripe.generation }, location: Location { slot, span } }
        };
        inventory.add_fragments(scope, &mut Vec::from_iter(model.iter_stripes(checkpoint).map(build_copy)));
        // The delay of a rebuild follows this.
        inventory.fragments.stored_bytes += u64::from(DiscardedCheckpoints::UNIT_COUNT) * FRAGMENT_BYTES;
    }
    Ok(())
}
