//! Sets of a variable's elements, and the copies between them. No I/O.
//!
//! | term | meaning |
//! |---|---|
//! | flat index | an element's position in the row-major order of its variable |
//! | pattern | the elements of a stored piece, which holds them in ascending flat index |
//! | target | the elements that a get asks for |
//! | transfer | what a target needs from a piece of some pattern |

mod bitmap;
mod blocks;
mod box_tree;
mod decomposition;
mod fingerprint;
mod flat_index;
mod hull;
mod hyperslab;
mod memory;
mod pattern;
mod runs;
mod samples;
#[cfg(test)]
mod tests;
mod transfer;
mod union;

pub(crate) use bitmap::CoverageBitmap;
pub(crate) use blocks::{Block, BlockGrid, SHORT_ROW_BYTES, copy_row};
pub(crate) use box_tree::{BoxArray, BoxTree, Intervals};
pub use decomposition::{BoxList, Decomposition};
pub(crate) use decomposition::{DecompositionCache, OwnedBoxList, Target};
pub(crate) use fingerprint::Fingerprint;
pub(crate) use hull::Hull;
pub use hyperslab::Hyperslab;
pub(crate) use hyperslab::{
    PIECE_COUNT_MAX, SLAB_BYTES_MAX, Slab, convert_scalar_selection, count_chunks, do_boxes_overlap,
};
pub use memory::MemoryLayout;
pub(crate) use memory::{ByteCursor, PartQueue, Strides};
pub(crate) use pattern::{Pattern, coalesce_boxes};
pub(crate) use samples::ElementSamples;
pub(crate) use transfer::{Transfer, plan_transfers};
pub(crate) use union::{Union, is_covered, measure_union};
