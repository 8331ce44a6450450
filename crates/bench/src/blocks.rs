//! `bench blocks`: a checkpoint and a restart of one variable through the dataset layer, on the workers of a replay.

use std::fmt;
use std::num::NonZeroU32;
use std::path::Path;
use std::sync::atomic::Ordering;
use std::time::Instant;

use anyhow::Result;
use epochstore_client::{ArrayDefinition, Blocking, Pool, PoolFile};
use epochstore_dataset::{CheckpointSelector, DataType, Run, VariableDefinition};
use epochstore_server::parse_size;
use serde::Serialize;

use crate::block_grid::BlockGrid;
use crate::block_worker::BlockPhase;
use crate::coordinator::create_progress_bar;
use crate::fault::Fault;
use crate::job::{BlockJob, Job};
use crate::options::ReplayOptions;
use crate::report::GIBIBYTE;
use crate::shared_memory::SharedMemory;
use crate::trace::Trace;
use crate::usage::{ServerUsage, UsageMeter};
use crate::worker_pool::{POLL_INTERVAL, WorkerPool};

const ELEMENT_BYTES: u32 = size_of::<u32>() as u32;

/// The settings of `bench blocks`.
#[derive(Debug, clap::Args)]
pub struct BlockOptions {
    /// Count of dimensions of the variable, whose lengths are equal
    #[arg(long, value_name = "N", default_value = "3", value_parser = clap::value_parser!(u8).range(1..=8))]
    dimensions: u8,
    /// Approximate size of the variable. The workers hold it in memory
    #[arg(long, value_name = "SIZE", default_value = "4GiB", value_parser = parse_size)]
    bytes: u64,
    /// Count of ranks that write
    #[arg(long, value_name = "N", default_value = "8000")]
    ranks: NonZeroU32,
    /// Count of ranks that restart
    #[arg(long, value_name = "N", default_value = "4913")]
    restart_ranks: NonZeroU32,
    /// Count of client processes [default: half the cores, from 2 to 16]
    #[arg(long, value_name = "N")]
    processes: Option<NonZeroU32>,
    /// Upper bound of the chunk size [default: that of the dataset layer]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    chunk_size: Option<u64>,
    /// The fraction of the acknowledged bytes at which a server of a local pool is killed.
    #[arg(skip)]
    kill_at: Option<f64>,
}

impl BlockOptions {
    /// Returns the options for a volume of about `bytes`, whose restart has two thirds of `ranks`.
    pub fn with_kill(ranks: NonZeroU32, bytes: u64, kill_at: f64) -> Self {
        let restart_ranks = NonZeroU32::new(ranks.get() - ranks.get() / 3).expect("a third is less than the whole");
        Self { dimensions: 3, bytes, ranks, restart_ranks, processes: None, chunk_size: None, kill_at: Some(kill_at) }
    }
}

/// The results. They exist only if every element was read back correctly.
#[derive(Debug, Serialize)]
pub struct BlockReport {
    shape: Vec<u64>,
    verified_bytes: u64,
    process_count: u32,
    /// Begin, define, put with a copy, flush and commit.
    checkpoint: BlockPhaseReport,
    /// Open and get.
    restart: BlockPhaseReport,
    #[serde(skip_serializing_if = "Option::is_none")]
    fault: Option<String>,
}

impl fmt::Display for BlockReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, phase) in [("checkpoint", &self.checkpoint), ("restart", &self.restart)] {
            let BlockPhaseReport { rank_grid, seconds, gib_per_second, .. } = phase;
            let rank_count: u64 = rank_grid.iter().product();
            writeln!(formatter, "{name}: {rank_count} ranks, {seconds:.2} s, {gib_per_second:.2} GiB/s")?;
        }
        if let Some(fault) = &self.fault {
            writeln!(formatter, "fault: {fault}")?;
        }
        write!(formatter, "shape {:?}: {} bytes verified", self.shape, self.verified_bytes)
    }
}

#[derive(Debug, Serialize)]
struct BlockPhaseReport {
    rank_grid: Vec<u64>,
    seconds: f64,
    gib_per_second: f64,
    client_cpu_seconds: f64,
    #[serde(flatten)]
    usage: ServerUsage,
}

/// Runs the benchmark in a new container, which it deletes.
pub fn measure_blocks(pool_path: &Path, options: &BlockOptions) -> Result<BlockReport> {
    let pool = Blocking::connect(PoolFile::load(pool_path)?, Default::default())?;
    let name = format!("bench-blocks-{:08x}", rand::random::<u32>());
    let run = Run::new(pool.block_on(pool.create_container(&name, Default::default()))?);
    let report = run_phases(&pool, pool_path, &run, options);
    let deletion = pool.block_on(pool.delete_container(&name));
    report.and_then(|report| Ok(deletion.map(|()| report)?))
}

fn run_phases(pool: &Blocking<Pool>, pool_path: &Path, run: &Run, options: &BlockOptions) -> Result<BlockReport> {
    let definition = define_variable(options)?;
    let shape = definition.shape.clone();
    let byte_count = definition.select_all().get_element_count() * u64::from(ELEMENT_BYTES);
    let (write_grid, read_grid) =
        (BlockGrid::new(&shape, options.ranks.get()), BlockGrid::new(&shape, options.restart_ranks.get()));
    let (write_counts, read_counts) = (write_grid.counts.clone(), read_grid.counts.clone());

    // The workers get the handle when they start, so the beginning is timed apart and added.
    let begin_time = Instant::now();
    let checkpoint = pool.block_on(run.begin_checkpoint(0, CheckpointSelector::Latest))?;
    let begin_seconds = begin_time.elapsed().as_secs_f64();
    let replay_options = ReplayOptions { processes: options.processes, ..Default::default() };
    let process_count = replay_options.choose_process_count(options.ranks.get() as usize);
    let job = Job {
        coordinator_pid: std::process::id(),
        pool_path: pool_path.into(),
        container: run.get_container().get_name().into(),
        host_count: 1,
        host_process_count: process_count,
        phase_rows: BlockPhase::ALL.map(|_| 0..0).into(),
        blocks: Some(BlockJob {
            checkpoint: checkpoint.export_handle(),
            definition,
            write_grid,
            read_grid,
            seed: rand::random(),
        }),
        ..Default::default()
    };
    let memory_file = SharedMemory::create_file(&job, &Trace::default())?;
    let (memory, meter) = (SharedMemory::map(&memory_file)?, UsageMeter::new(pool_path));
    let step_count = u64::from(process_count) + BlockPhase::ALL.len() as u64;
    let progress = create_progress_bar("workers and phases".into(), step_count, "{pos}/{len}");
    let mut workers = WorkerPool::start(&memory, &memory_file, &progress)?;

    let write_phase = (BlockPhase::Write as u64, byte_count);
    let prepare_fault = |fraction| {
        Fault::prepare_for_phase(
            pool_path,
            &ReplayOptions { kill_at: Some(fraction), ..Default::default() },
            write_phase,
            fraction,
        )
    };
    let (mut planned_fault, mut fault) = (options.kill_at.map(prepare_fault).transpose()?, None);

    let mut run_phase = |phase: BlockPhase| {
        let counters = memory.get_counters();
        workers.release_phase(phase as usize)?;
        workers.wait_for_counter(&counters.busy_worker_count, || match &mut planned_fault {
            Some(planned) => planned.poll(phase as u64, counters.write_bytes.load(Ordering::Relaxed), &mut fault),
            None => Ok(POLL_INTERVAL),
        })?;
        progress.inc(1);
        anyhow::Ok(())
    };
    let measure_phase = |rank_grid, extra_seconds, execute: &mut dyn FnMut() -> Result<()>| {
        let (earlier_sample, start_time) = (meter.take_sample(pool), Instant::now());
        execute()?;
        let seconds = start_time.elapsed().as_secs_f64() + extra_seconds;
        anyhow::Ok(BlockPhaseReport {
            rank_grid,
            seconds,
            gib_per_second: byte_count as f64 / GIBIBYTE / seconds,
            client_cpu_seconds: memory.get_counters().cpu_nanoseconds.load(Ordering::Relaxed) as f64 / 1e9,
            usage: meter.take_sample(pool).subtract(&earlier_sample),
        })
    };
    run_phase(BlockPhase::Generate)?;
    let checkpoint = measure_phase(write_counts, begin_seconds, &mut || {
        run_phase(BlockPhase::Write)?;
        Ok(pool.block_on(checkpoint.commit()).map(drop)?)
    })?;
    run_phase(BlockPhase::Allocate)?;
    let restart = measure_phase(read_counts, 0.0, &mut || run_phase(BlockPhase::Read))?;
    run_phase(BlockPhase::Verify)?;
    Ok(BlockReport { shape, verified_bytes: byte_count, process_count, checkpoint, restart, fault })
}

/// The length is odd, so that no usual rank count or chunk size divides it.
fn define_variable(options: &BlockOptions) -> Result<VariableDefinition> {
    let element_count = (options.bytes / u64::from(ELEMENT_BYTES)) as f64;
    let shape =
        vec![element_count.powf(1.0 / f64::from(options.dimensions)).round() as u64 | 1; options.dimensions.into()];
    let mut definition = VariableDefinition::new(DataType::UInt32, &shape);
    if let Some(chunk_bytes) = options.chunk_size {
        let array = ArrayDefinition::new(&shape, ELEMENT_BYTES)?.with_chunk_bytes(chunk_bytes)?;
        definition.chunk_shape = Some(array.get_chunk_shape().to_vec());
    }
    Ok(definition)
}
