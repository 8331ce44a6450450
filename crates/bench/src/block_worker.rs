//! The ranks of `bench blocks` in one worker process. Each has a checkpoint handle of its own, as an MPI rank does.

use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Result, ensure};
use epochstore_client::{Pool, Selection};
use epochstore_dataset::{CheckpointReader, CheckpointSelector, CheckpointWriter, MemoryLayout, Run};
use futures::TryStreamExt;
use futures::stream::FuturesUnordered;
use zerocopy::IntoBytes;

use crate::block_grid::BlockGrid;
use crate::job::{BlockJob, Job};

const VARIABLE_NAME: &str = "field";

#[derive(Clone, Copy)]
pub(crate) enum BlockPhase {
    Generate,
    Write,
    /// Allocates and touches the buffers of the restart, as a model has before it reads.
    Allocate,
    Read,
    Verify,
}

impl BlockPhase {
    pub(crate) const ALL: [Self; 5] = [Self::Generate, Self::Write, Self::Allocate, Self::Read, Self::Verify];
}

pub(crate) struct BlockWorker<'a> {
    job: &'a Job,
    blocks: &'a BlockJob,
    pool: &'a Pool,
    process_index: u32,
    ranks: Vec<(Selection, Vec<u32>)>,
}

impl<'a> BlockWorker<'a> {
    pub(crate) fn new(job: &'a Job, blocks: &'a BlockJob, pool: &'a Pool, process_index: u32) -> Self {
        Self { job, blocks, pool, process_index, ranks: Vec::new() }
    }

    /// Adds the bytes of each rank that has closed to `write_bytes`.
    pub(crate) async fn run_phase(&mut self, phase: BlockPhase, write_bytes: &AtomicU64) -> Result<()> {
        let BlockJob { write_grid, read_grid, seed, .. } = self.blocks;
        match phase {
            BlockPhase::Generate => self.create_ranks(write_grid, |block| write_grid.generate_values(block, *seed)),
            BlockPhase::Write => {
                let writes = self.ranks.iter().map(|(block, values)| self.write_block(block, values, write_bytes));
                writes.collect::<FuturesUnordered<_>>().try_collect::<()>().await?;
            }
            BlockPhase::Allocate => self.create_ranks(read_grid, |block| vec![1; block.get_element_count() as usize]),
            BlockPhase::Read => {
                let run = Run::new(self.pool.open_container(&self.job.container).await?);
                let checkpoint = run.open_checkpoint(CheckpointSelector::Latest).await?;
                let reads = self.ranks.iter_mut().map(|(block, values)| read_block(&checkpoint, block, values));
                reads.collect::<FuturesUnordered<_>>().try_collect::<()>().await?;
            }
            BlockPhase::Verify => {
                for (block, values) in &self.ranks {
                    ensure!(*values == read_grid.generate_values(block, *seed), "block {block} has wrong values");
                }
            }
        }
        Ok(())
    }

    /// A process has consecutive ranks, as a node of an MPI job has by default.
    fn create_ranks(&mut self, grid: &BlockGrid, create_values: impl Fn(&Selection) -> Vec<u32>) {
        let find_first_rank =
            |index| u64::from(index) * grid.get_rank_count() / u64::from(self.job.get_process_count());
        self.ranks.clear();
        for rank in find_first_rank(self.process_index)..find_first_rank(self.process_index + 1) {
            let block = grid.get_block(rank);
            let values = create_values(&block);
            self.ranks.push((block, values));
        }
    }

    async fn write_block(&self, block: &Selection, values: &[u32], write_bytes: &AtomicU64) -> Result<()> {
        let checkpoint = CheckpointWriter::attach(self.pool, self.blocks.checkpoint.clone())?;
        let variable = checkpoint.define_variable(VARIABLE_NAME, self.blocks.definition.clone()).await?;
        variable.put(&block.clone().into(), values.as_bytes(), &MemoryLayout::Dense).await?;
        checkpoint.close().await?;
        write_bytes.fetch_add(size_of_val(values) as u64, Ordering::Relaxed);
        Ok(())
    }
}

async fn read_block(checkpoint: &CheckpointReader, block: &Selection, values: &mut [u32]) -> Result<()> {
    let variable = checkpoint.open_variable(VARIABLE_NAME).await?;
    Ok(variable.get(&block.clone().into(), values.as_mut_bytes(), &MemoryLayout::Dense).await?)
}
