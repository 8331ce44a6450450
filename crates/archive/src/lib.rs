//! Archives: directories of large, immutable, checksummed files of [`Record`]s, whose contents only the caller interprets.
//!
//! The caller divides its records among a fixed count of data files. Independent processes each write or read one
//! [`Part`] of those, with no coordinator. A file gets its name only when it is durable, so a repetition skips the files
//! that exist. Whoever finds them all writes the manifest, without which an archive is incomplete.
//! `docs/internals/archive-format.md` describes the bytes.
//!
//! | module | job |
//! |---|---|
//! | `file` | the format of one file |
//! | `names` | tells an archive's files from others |
//! | `directory` | the header, the data files and the manifest |
//! | `part` | the count of files, and their division among processes |
//! | `plan` | the division of records among files |
//! | `pipeline` | moves records concurrently, within a memory bound |
//! | `buffers` | reuses the memory of records that were read |
//! | `progress` | the transferred bytes and the remaining time |

mod buffers;
mod directory;
mod file;
mod names;
mod part;
mod pipeline;
mod plan;
mod progress;
#[cfg(test)]
mod tests;

pub use directory::{Archive, ArchiveHeader, ArchiveId};
pub use file::{RECORD_BYTES_MAX, Record, convert_io_error, sync_directory};
pub use part::{Part, choose_file_count};
pub use pipeline::{Pipeline, RecordLoad, RecordStream, run_blocking};
pub use plan::{Loads, Plan, PlanItem};
pub use progress::Progress;
