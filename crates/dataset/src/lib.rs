//! Checkpoints of named, typed variables.
//!
//! A [`Run`] is a container that holds checkpoints. One process begins an attempt and shares its [`WriterHandle`].
//! Every rank defines variables, puts its parts and flushes. Then the first process commits.
//!
//! Each attempt writes streams of its own, so an unwritten region reads as the fill value. The commit records a snapshot
//! and removes those streams from the latest state. A checkpoint is therefore complete exactly if its snapshot exists,
//! and deleting that snapshot frees its space. Only incremental variables keep one array across attempts.
//!
//! ```no_run
//! use epochstore_client::{Pool, Selection};
//! use epochstore_dataset::{CheckpointBase, DataType, MemoryLayout, Run, VariableDefinition};
//!
//! # async fn write() -> epochstore_client::Result<()> {
//! let pool = Pool::connect("pool.toml").await?;
//! let run = Run::new(pool.open_or_create_container("storm", Default::default()).await?);
//! let checkpoint = run.begin_checkpoint(100, CheckpointBase::Position).await?;
//! let definition = VariableDefinition::new(DataType::Float32, &[64, 128]);
//! let temperature = checkpoint.define_variable("temperature", definition).await?;
//! let block = vec![0u8; 8 * 128 * 4];
//! temperature.put(&Selection::new(&[0, 0], &[8, 128]).into(), &block, &MemoryLayout::Dense).await?;
//! checkpoint.commit().await?;
//! # Ok(())
//! # }
//! ```

mod attempt;
mod attempt_record;
mod attributes;
mod background;
mod commit;
mod commit_timer;
mod coverage;
mod data_type;
mod definition;
mod difference;
mod fill_value;
mod format;
mod geometry;
mod incremental;
mod lease;
mod lifecycle;
mod names;
mod read;
mod readability;
mod reader;
mod record;
mod retention;
mod run;
mod shared_commit;
mod strings;
mod timeline;
mod transfer;
mod variable_reader;
mod variable_writer;
mod write;
mod writer;

pub use attempt::{BeginOptions, CheckpointBase, RestoreGuard};
pub use attributes::{ATTRIBUTE_BYTES_MAX, Attribute, AttributeValue};
pub use background::{
    renew_exit_handler, report_background_commits, report_commits_at_exit, set_exit_hook, wait_for_background_commits,
};
pub use coverage::Coverage;
pub use data_type::DataType;
pub use definition::VariableDefinition;
pub use difference::{Difference, DifferenceKind, ElementDifference};
pub use epochstore_archive::{Part, Progress};
pub use epochstore_protocol::Compression;
pub use format::WriterProcess;
pub use geometry::{BoxList, Decomposition, Hyperslab, MemoryLayout};
pub use read::{ExchangeOutput, GetExchange, PendingGet};
pub use reader::{CheckpointReader, ReaderHandle};
pub use run::{CheckpointInfo, CheckpointSelector, Run};
pub use timeline::{Timeline, WriterTimeline};
pub use transfer::{
    RestoredIds, TransferOptions, TransferOutcome, check_archive, compute_container_digest, verify_archive,
};
pub use variable_reader::VariableReader;
pub use variable_writer::VariableWriter;
pub use write::HandleGroup;
pub use writer::{CheckpointWriter, WriterHandle};

const _: () = assert!(cfg!(target_endian = "little"), "elements are stored little-endian, and copied as they are");
