//! Directories and files in a container. `docs/use/files.md` is the manual, and `journal/files.md` explains the design.
//!
//! Every change of the tree is one conditional commit, so it needs no lock and no recovery. A file's bytes are a byte
//! array that any number of processes write at once.
//!
//! ```no_run
//! use epochstore_files::{FileSystem, OpenOptions};
//!
//! # async fn run(container: epochstore_client::Container) -> epochstore_files::Result<()> {
//! let file_system = FileSystem::open(container, None, Default::default()).await?;
//! let file = file_system.open_path(b"restart.tmp", OpenOptions::CREATE).await?;
//! file.write_at(0, b"state").await?;
//! file.sync_writes().await?;
//! file_system.rename_path(b"restart.tmp", b"restart").await?;
//! # Ok(())
//! # }
//! ```

mod append;
mod byte_cache;
mod conditional;
mod creator;
mod detached;
mod directory;
mod error;
mod file;
mod file_system;
mod format;
mod metadata;
mod mount_source;
mod moves;
mod observed_node;
mod open_files;
mod outer_chunks;
mod paths;
mod range_read;
mod read;
mod reservation;
mod search;
mod size;
mod sticky;
mod times;
mod transaction;
mod unfinished_resize;
mod unlinked;
mod whole_files;
mod write_queue;
mod write_time;

pub use conditional::{ItemSlice, TreeItem};
pub use creator::Creator;
pub use directory::{DirectoryEntry, NewNode};
pub use error::{FileError, Result};
pub use file::{Creation, File, FileHandle, OpenOptions};
pub use file_system::{BufferLimits, FileSystem};
pub use format::{FILE_BYTES_MAX, NAME_BYTES_MAX, Node, NodeKind, SHARD_COUNT, is_same_shard};
pub use metadata::{AttributeChanges, Metadata};
pub use mount_source::MountSource;
pub use observed_node::ObservedNode;
pub use range_read::RangeRead;
pub use read::CACHE_LIFETIME;
pub use times::{embed_attached_write_time, embed_value_time};
pub use write_queue::QUEUED_WRITE_BYTES_MAX;
