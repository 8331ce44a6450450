//! Identifiers, epochs, extents, errors and messages shared by all epochstore crates.
//!
//! Messages and records use postcard, which has no field tags. A released layout therefore changes only together
//! with [`WIRE_FORMAT_VERSION`] or [`DISK_FORMAT_VERSION`], and a stored one only by appending enum variants.

mod backoff;
mod catalog;
mod claims;
mod codec;
mod commit;
mod compression;
mod down_limit;
mod epoch;
mod error;
mod fragment;
mod geometry;
mod ids;
mod maintenance_window;
mod message;
mod placement_table;
mod poll_set;
mod pool_clock;
mod pool_map;
mod pool_request;
mod query;
mod quota;
mod redundancy;
mod repair;
mod replica;
mod resource;
mod rope;
mod slowness;
mod status;
mod strided;
mod system;
mod threshold;
pub mod timeouts;

pub use backoff::*;
pub use catalog::*;
pub use claims::*;
pub use codec::*;
pub use commit::*;
pub use compression::*;
pub use down_limit::*;
pub use epoch::*;
pub use error::*;
pub use fragment::*;
pub use geometry::*;
pub use ids::*;
pub use maintenance_window::*;
pub use message::*;
pub use placement_table::*;
pub use poll_set::*;
pub use pool_clock::*;
pub use pool_map::*;
pub use pool_request::*;
pub use query::*;
pub use quota::*;
pub use redundancy::*;
pub use repair::*;
pub use replica::*;
pub use resource::*;
pub use rope::*;
pub use slowness::*;
pub use status::*;
pub use strided::*;
pub use system::*;
pub use threshold::*;
