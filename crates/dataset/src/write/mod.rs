//! The path from a rank's puts to a checkpoint's manifest.
//!
//! | module | job |
//! |---|---|
//! | `queue` | the writes in flight, their memory bound and their first failure |
//! | `output` | a handle's current stream, from its registration to its flush record |
//! | `failures` | a handle's first failure, and its report to the commit |
//! | `handle_group` | the handles that are one writer |
//! | `units`, `table`, `tickets` | a stream's bytes, its piece table, and the order of its pieces among all ranks |
//! | `encoder`, `packer` | compress its logical units, and fill its stored units |
//! | `overwrites`, `reclamation` | finds and frees the units that later puts have overwritten |
//! | `string_overwrites`, `string_reclamation` | find the overwritten blobs of string variables, in a handle and at the commit |
//! | `writers` | the stored state of each stream |
//! | `timer` | when a stream was written, and what it waited for |
//! | `closes` | the evidence that the writers have finished |
//! | `processes` | whether a writer on the committing host has died |
//! | `declarations`, `publications` | definitions and attributes, and how other ranks learn of them |
//! | `schemas` | the stored definitions and attributes of each stream |
//! | `array`, `array_puts` | puts of incremental variables, and which elements they had |
//! | `summary` | the regions of a stream, for its flush record |
//! | `merge`, `replication` | the commit's merge of all flush records |
//! | `stream_set`, `grouping`, `directory`, `pages` | the directories of all variables |
//! | `deferred` | the shards of the directories that exceed the commit's budget |

mod array;
mod array_puts;
mod closes;
mod declarations;
mod deferred;
mod directory;
mod encoder;
mod failures;
mod grouping;
mod handle_group;
mod merge;
mod output;
mod overwrites;
mod packer;
mod pages;
mod processes;
mod publications;
mod queue;
mod reclamation;
mod replication;
mod schemas;
mod stream_set;
mod string_overwrites;
mod string_reclamation;
mod summary;
mod table;
mod tickets;
mod timer;
mod units;
mod writers;

pub(crate) use array::ArrayWriter;
pub(crate) use array_puts::ArrayPuts;
pub(crate) use closes::{CloseRequirements, CloseSet, CloseWatcher};
pub(crate) use declarations::Declarations;
pub(crate) use deferred::build_index_shard;
pub(crate) use failures::{build_failure_error, is_outage, is_refused_argument};
pub use handle_group::HandleGroup;
pub(crate) use merge::{count_manifest_copies, merge_records, sort_flush_records};
pub(crate) use output::{AttachOptions, Output, OutputCall};
pub(crate) use pages::{PageStreams, write_streams};
pub(crate) use processes::identify_process_namespace;
pub(crate) use reclamation::find_stored_units;
pub(crate) use string_overwrites::BlobLog;
pub(crate) use timer::measure_attempt_age;
pub(crate) use units::PutData;
pub(crate) use writers::WriterTable;
