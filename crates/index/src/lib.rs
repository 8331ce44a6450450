//! The in-memory version index of one group: a deterministic function of the group's log.
//!
//! The index resolves overlaps when a write is applied, not when it is read. A chunk is a set of *pieces*: parts of
//! extents, each visible during one interval of epochs. The pieces that are visible at any one epoch are disjoint, so a
//! lookup is a range search in space and time that never examines a hidden version.
//!
//! Pieces reference extents, and extents belong to stripes. Retention drops the pieces that no readable epoch sees,
//! which frees stripes. A rewrite copies the live bytes of other stripes, and its swap redirects their pieces.
//!
//! Values that only pins retain, such as the units of checkpoints, move to an *archive* of packed, immutable sections.
//!
//! No result, plan or step size depends on the shape of a tree or a hash table, so a replica that was restored from an
//! image behaves exactly like one that replayed the log.

mod archive;
mod archiving;
mod arrays;
mod bounds;
mod changes;
mod checks;
mod chunk;
mod coalesce;
mod consistency;
mod container;
mod coverage;
mod expiry;
mod group_index;
mod growth;
mod holder_lists;
mod image;
mod inline;
mod intent;
mod memory;
mod merge;
mod mutations;
mod piece;
mod query;
mod records;
mod references;
mod retention;
mod rewrite;
mod scan;
mod section;
mod slab;
mod splits;
mod stripe;
mod stripes;
mod swap;
mod tree;
mod truncations;
mod update;
mod value_table;
mod values;
mod view_cache;
mod waste;

pub use group_index::GroupIndex;
pub use holder_lists::HolderList;
pub use intent::UpdatePriority;
pub use records::{
    ArchiveCursor, ArchiveStep, HolderChange, RetentionStep, RewritePlan, StripeCursor, StripePage, Swap,
};
pub use update::{IndexUpdate, WRITE_COUNT_MAX};
