//! The chunks of a container's arrays.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, RangeInclusive};
use std::sync::Arc;

use epochstore_protocol::{ChunkRegion, Epoch, ObjectId, Result};
use serde::{Deserialize, Serialize};

use crate::piece::{ExtentPiece, Filter, Footprint};
use crate::slab::Slab;
use crate::tree::PieceTree;
use crate::update::check_dimension_count;
use crate::view_cache::ViewCache;

/// Two intents can pass their checks and still disagree on a chunk's dimension count. Applying them cannot fail, so
/// the count is part of the key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ChunkKey {
    pub object: ObjectId,
    pub chunk: u64,
    pub dimension_count: u8,
}

impl ChunkKey {
    pub fn new(object: ObjectId, region: &ChunkRegion) -> Self {
        Self { object, chunk: region.chunk, dimension_count: region.bounds.0.len() as u8 }
    }

    /// Returns the keys from `first` to `last`, which are (object, chunk index) pairs.
    pub fn make_range(first: (ObjectId, u64), last: (ObjectId, u64)) -> RangeInclusive<Self> {
        Self { object: first.0, chunk: first.1, dimension_count: 0 }..=Self {
            object: last.0,
            chunk: last.1,
            dimension_count: u8::MAX,
        }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct MergePass {
    /// The pass waits until the horizon reaches this.
    pub due_epoch: Epoch,
    pub next_row: u32,
    pub is_final: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MergeState {
    /// The count of small writes since the last regular pass was scheduled.
    pub small_write_count: u32,
    /// The bytes that final passes may still copy.
    pub budget_bytes: u32,
    pub pass: Option<MergePass>,
    pub has_had_pass: bool,
    /// Whether a final pass could find something that the last one did not.
    pub is_unsettled: bool,
}

/// The pieces of one chunk. Hidden pieces have their own tree, so that they cost a read of the latest state nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Chunk {
    pub key: ChunkKey,
    pub latest: PieceTree,
    pub history: PieceTree,
    /// The highest epoch at which the chunk changed.
    pub last_epoch: Epoch,
    pub merge: MergeState,
    #[serde(skip)]
    pub views: ViewCache,
}

impl Chunk {
    pub fn get_tree_mut(&mut self, footprint: &Footprint) -> &mut PieceTree {
        if footprint.is_latest() { &mut self.latest } else { &mut self.history }
    }

    pub fn get_piece_count(&self) -> usize {
        self.latest.get_piece_count() + self.history.get_piece_count()
    }

    /// Returns the cached pieces that are visible at `epoch`. The latest state has a tree of its own already.
    pub fn find_view(&self, epoch: Epoch) -> Option<Arc<PieceTree>> {
        (epoch < self.last_epoch).then(|| self.views.find_view(&self.latest, &self.history, epoch))?
    }

    pub fn visit_pieces<'a>(
        &'a self,
        filter: &Filter,
        mut visit: impl FnMut(&'a ExtentPiece) -> ControlFlow<()>,
    ) -> ControlFlow<()> {
        self.latest.visit(filter, &mut visit)?;
        self.history.visit(filter, &mut visit)
    }

    /// Returns the pieces that match `filter`, in no particular order.
    pub fn find_pieces(&self, filter: &Filter) -> Vec<&ExtentPiece> {
        let mut pieces = Vec::new();
        self.latest.collect_into(filter, &mut pieces);
        self.history.collect_into(filter, &mut pieces);
        pieces
    }

    /// Returns copies of the pieces that match `filter` and `predicate`, in no particular order.
    pub fn copy_pieces(&self, filter: &Filter, predicate: impl Fn(&ExtentPiece) -> bool) -> Vec<ExtentPiece> {
        self.find_pieces(filter).into_iter().filter(|piece| predicate(piece)).cloned().collect()
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ChunkTable {
    pub slab: Slab<Chunk>,
    #[serde(skip)]
    pub slots: BTreeMap<ChunkKey, u32>,
}

impl ChunkTable {
    pub fn find_or_create_slot(&mut self, key: ChunkKey) -> u32 {
        *self.slots.entry(key).or_insert_with(|| {
            let (latest, history, last_epoch, merge, views) = Default::default();
            self.slab.insert(Chunk { key, latest, history, last_epoch, merge, views })
        })
    }

    /// Returns the chunk of `region`, or an error if that chunk has another dimension count.
    pub fn find_chunk(&self, object: ObjectId, region: &ChunkRegion) -> Result<Option<&Chunk>> {
        if let Some(&slot) = self.slots.get(&ChunkKey::new(object, region)) {
            return Ok(Some(&self.slab[slot]));
        }
        let position = (object, region.chunk);
        for (key, _) in self.slots.range(ChunkKey::make_range(position, position)) {
            check_dimension_count(object, region, key.dimension_count.into())?;
        }
        Ok(None)
    }

    /// Returns the slots of the selected chunks of one object, or of all objects, in key order.
    pub fn list_slots(
        &self,
        object: Option<ObjectId>,
        chunks: RangeInclusive<u64>,
        is_selected: impl Fn(&Chunk) -> bool,
    ) -> Vec<u32> {
        let (first, last) = (object.unwrap_or(ObjectId(0)), object.unwrap_or(ObjectId(u128::MAX)));
        self.slots
            .range(ChunkKey::make_range((first, *chunks.start()), (last, *chunks.end())))
            .map(|(_, &slot)| slot)
            .filter(|&slot| is_selected(&self.slab[slot]))
            .collect()
    }
}
