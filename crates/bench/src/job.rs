//! What the coordinator tells its worker processes to run.

use std::ops::Range;
use std::path::PathBuf;

use epochstore_dataset::{VariableDefinition, WriterHandle};
use serde::{Deserialize, Serialize};

use crate::block_grid::BlockGrid;
use crate::options::ReplayOptions;

/// The immutable description of a replay.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Job {
    pub(crate) coordinator_pid: u32,
    pub(crate) pool_path: PathBuf,
    pub(crate) container: String,
    pub(crate) options: ReplayOptions,
    pub(crate) host_index: u32,
    pub(crate) host_count: u32,
    /// Count of workers on each host. Workers are numbered consecutively over all hosts.
    pub(crate) host_process_count: u32,
    pub(crate) array_names: Vec<String>,
    pub(crate) snapshot_names: Vec<String>,
    /// The rows of each phase, sorted by process, then rank, then line.
    pub(crate) phase_rows: Vec<Range<usize>>,
    /// The number of row 0 among all rows ever replayed into the container.
    pub(crate) first_row_number: u64,
    pub(crate) sequence_bytes: usize,
    /// What the workers of `bench blocks` do in place of rows.
    pub(crate) blocks: Option<BlockJob>,
}

impl Job {
    pub(crate) fn get_process_count(&self) -> u32 {
        self.host_count * self.host_process_count
    }

    /// Returns the indexes of a host's workers.
    pub(crate) fn get_host_processes(&self, host_index: u32) -> Range<u32> {
        host_index * self.host_process_count..(host_index + 1) * self.host_process_count
    }
}

/// The immutable description of a run of `bench blocks`.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct BlockJob {
    pub(crate) checkpoint: WriterHandle,
    pub(crate) definition: VariableDefinition,
    pub(crate) write_grid: BlockGrid,
    pub(crate) read_grid: BlockGrid,
    pub(crate) seed: u64,
}
