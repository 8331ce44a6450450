//! The path from a get to the pieces that it needs.
//!
//! | module | job |
//! |---|---|
//! | `index` | the manifest, and the caches of one checkpoint |
//! | `directory` | the streams that may have some elements |
//! | `deferred` | divides the building of deferred directories among the readers |
//! | `cache` | loads metadata once, within a bound |
//! | `table` | the pieces that a stream has of one variable |
//! | `sources` | the streams that a get reads, and which of their tables it needs |
//! | `plan` | the transfers of one variable for one decomposition |
//! | `fetch` | reads the bytes of transfers from their streams, and delivers them |
//! | `blocks` | maps logical addresses to stored ones, and decodes compressed blocks |
//! | `decoded_blocks` | keeps the blocks of which successive gets select small parts |
//! | `buffer_limit` | how many bytes may be requested and not yet delivered |
//! | `ahead` | predicts the next gets, and starts their fetches |
//! | `queue` | non-blocking gets |
//! | `exchange` | collective gets |
//! | `array` | gets of incremental variables, and of checkpoints that store each variable as an array |

mod ahead;
mod array;
mod blocks;
mod buffer_limit;
mod cache;
mod decoded_blocks;
mod deferred;
mod directory;
mod exchange;
mod fetch;
mod index;
mod plan;
mod queue;
mod sources;
mod table;

pub(crate) use ahead::StreamedCheckpoint;
pub(crate) use array::ArrayReader;
pub(crate) use cache::run_loads;
pub(crate) use deferred::remove_deferred_index;
pub(crate) use directory::DirectoryReader;
pub use exchange::{ExchangeOutput, GetExchange};
pub(crate) use fetch::Destination;
pub(crate) use index::{CheckpointIndex, open_manifest_copy};
pub(crate) use queue::GetQueue;
pub use queue::PendingGet;
pub(crate) use table::PieceOrder;
