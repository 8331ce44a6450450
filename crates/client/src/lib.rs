//! The Rust API of epochstore.
//!
//! A [`Pool`] holds [`Container`]s. A container holds named [`Array`]s, [`Object`]s of single values, and snapshots.
//! Every write is atomic and returns its [`Epoch`]. Every read is evaluated at one epoch, which a [`ReadPosition`]
//! selects, and returns it. All handles are cheap to clone and can be shared between tasks and threads.
//!
//! ```no_run
//! use epochstore_client::{ArrayDefinition, Pool, ReadPosition, Selection};
//!
//! # async fn run() -> epochstore_client::Result<()> {
//! let pool = Pool::connect("pool.toml").await?;
//! let container = pool.open_or_create_container("storm", Default::default()).await?;
//! let array = container.create_array("temperature", ArrayDefinition::new(&[64, 128, 128], 4)?).await?;
//!
//! let block = Selection::new(&[0, 0, 0], &[8, 128, 128]);
//! array.write(block.clone(), vec![0u8; 8 * 128 * 128 * 4]).await?;
//! let snapshot = container.create_snapshot("step-100").await?;
//! let bytes = array.read(block, &ReadPosition::Epoch(snapshot.epoch)).await?.value;
//! # Ok(())
//! # }
//! ```

mod administration;
mod array;
mod batch;
mod blocking;
mod coalescer;
mod container;
mod delta;
mod directory;
mod error;
mod history;
mod host;
mod lock_lease;
mod maintenance_window;
mod object;
mod pool;
mod read_window;
mod replacement;
mod restore_checks;
pub mod run_settings;
mod snapshot;
mod status;
mod stream;
mod support;
mod unreadable;
mod values;
mod view;
mod wait;
mod write_buffer;

pub use array::{
    Array, ArrayDefinition, ArrayHandle, CachedRead, Coordinates, DEFAULT_CHUNK_BYTES, OwnedArray, ReadAhead,
    ReadSummary, RegionContents, Segment, Selection,
};
pub use batch::Batch;
pub use blocking::Blocking;
pub use bytes::Bytes;
pub use container::{Container, ContainerHandle};
pub use delta::{DeltaBatch, DeltaExclusions, DeltaReader, DeltaSlice, DeltaWriter, PendingBatch, PendingChunks};
pub use epochstore_protocol::{
    Compression, ContainerId, ContainerOptions, ContainerRecord, CredentialId, DIMENSION_COUNT_MAX, Epoch, NewServer,
    ObjectId, Redundancy, ServerId, ServerState, Snapshot, ValueKey, Weight,
};
pub use epochstore_session::{MemoryAccount, MemoryCharge, MemoryUse, Predecessor, SessionOptions, WaitTotals};
pub use epochstore_transport::PoolFile;
pub use error::{Error, Result};
pub use history::Difference;
pub use host::{HostStateGuard, are_thread_locals_destroyed, run_blocking_call, run_on_new_thread, start_runtime};
pub use lock_lease::LockLease;
pub use maintenance_window::MaintenanceSummary;
pub use object::{KeyPage, KeyRange, Object};
pub use pool::Pool;
pub use read_window::{ReadExecutor, ReadWindow, WindowPlan};
pub use replacement::{ArrayReplacement, UnfinishedReplacement};
#[doc(hidden)]
pub use restore_checks::{HistoryMonitor, WriteLog};
pub use status::{ContainerSpace, Health, PoolStatus, ServerSummary, Space};
pub use stream::{LONG_UNIT_BYTES, STREAM_UNIT_BYTES, Stream, StreamId, StreamReader, UnitLengths};
pub use support::RetryTimer;
pub use view::{ReadPosition, Versioned};
pub use write_buffer::{DataTracker, FailureGuard, Reservation, WriteBudget, WriteBuffer, WriteRegion};
