//! Measures the times of a checkpoint that do not follow its bytes: the beginning, one rank's defines and close, and the
//! commit. The other ranks run in waves on all cores, so a pool on one host can have the records of 40,000.
//!
//! ```sh
//! cargo build --release -p epochstore --bins --example fixed_costs
//! TMPDIR=/dev/shm target/release/examples/fixed_costs --binary target/release/epochstore
//! ```

use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Parser;
use epochstore_client::{Pool, Selection};
use epochstore_dataset::{
    BeginOptions, CheckpointWriter, DataType, MemoryLayout, Run, VariableDefinition, VariableWriter, WriterHandle,
};
use epochstore_local_cluster::{ClusterOptions, StartOptions, TemporaryCluster};
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::{Builder, Runtime};

/// The variables have this many distinct shapes, like the fields of a staggered grid.
const SHAPE_COUNT: u64 = 7;
/// Consecutive ranks share a connection, which saves most handshakes. They then also share their first group.
const RANKS_PER_CONNECTION: u64 = 16;

#[derive(Parser)]
struct Arguments {
    /// The servers' executable.
    #[arg(long)]
    binary: PathBuf,
    #[arg(long, default_value_t = 512)]
    server_count: usize,
    /// The ranks form a square with this edge.
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u64).range(2..=1000))]
    edge: u64,
    #[arg(long, default_value_t = 400)]
    variable_count: u64,
    #[arg(long, default_value_t = 2)]
    checkpoint_count: i64,
}

/// Returns a runtime on the calling thread, since a rank has one core.
fn create_runtime() -> Result<Runtime> {
    Ok(Builder::new_current_thread().enable_all().build()?)
}

/// Prints the elapsed time of `phase`, and the processor time of this process.
async fn measure_phase<T, E>(name: &str, phase: impl Future<Output = Result<T, E>>) -> Result<T, E> {
    let read_cpu_time = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
    let (start_time, start_cpu_time) = (Instant::now(), read_cpu_time());
    let value = phase.await?;
    let [seconds, cpu_seconds] =
        [start_time.elapsed(), read_cpu_time() - start_cpu_time].map(|time| time.as_secs_f64());
    print!("{name} {seconds:.3} s ({cpu_seconds:.3} CPU s); ");
    Ok(value)
}

async fn define_variables(arguments: &Arguments, checkpoint: &CheckpointWriter) -> Result<Vec<VariableWriter>> {
    let mut variables = Vec::new();
    for index in 0..arguments.variable_count {
        let shape = [1 + index % SHAPE_COUNT, arguments.edge, arguments.edge];
        let definition = VariableDefinition::new(DataType::UInt8, &shape);
        variables.push(checkpoint.define_variable(&format!("variable_{index}"), definition).await?);
    }
    Ok(variables)
}

async fn put_columns(arguments: &Arguments, variables: &[VariableWriter], rank: u64) -> Result<()> {
    for variable in variables {
        let level_count = variable.get_definition().shape[0];
        let column = Selection::new(&[0, rank / arguments.edge, rank % arguments.edge], &[level_count, 1, 1]);
        variable.put(&column.into(), &vec![rank as u8; level_count as usize], &MemoryLayout::Dense).await?;
    }
    Ok(())
}

/// Writes the ranks from `next_rank` on, in one of the threads that share it.
fn write_ranks(arguments: &Arguments, pool_path: &Path, handle: &WriterHandle, next_rank: &AtomicU64) -> Result<()> {
    let rank_count = arguments.edge * arguments.edge;
    while let first_rank = next_rank.fetch_add(RANKS_PER_CONNECTION, Ordering::Relaxed)
        && first_rank < rank_count
    {
        create_runtime()?.block_on(async {
            let pool = Pool::connect(pool_path).await?;
            for rank in first_rank..rank_count.min(first_rank + RANKS_PER_CONNECTION) {
                let checkpoint = CheckpointWriter::attach(&pool, handle.clone())?;
                put_columns(arguments, &define_variables(arguments, &checkpoint).await?, rank).await?;
                checkpoint.close_permanently().await?;
            }
            anyhow::Ok(())
        })?;
    }
    Ok(())
}

async fn measure_checkpoint(arguments: &Arguments, pool_path: &Path, run: &Run, step: i64) -> Result<()> {
    let options = BeginOptions { all_ranks_define: true, ..BeginOptions::default() };
    let checkpoint = measure_phase("begin", run.begin_checkpoint(step, options)).await?;
    checkpoint.set_writer_count(NonZeroU32::try_from((arguments.edge * arguments.edge) as u32)?)?;
    let handle = checkpoint.export_handle();
    put_columns(arguments, &define_variables(arguments, &checkpoint).await?, 0).await?;
    checkpoint.flush().await?;

    let rank = CheckpointWriter::attach(&Pool::connect(pool_path).await?, handle.clone())?;
    let variables = measure_phase("defines", define_variables(arguments, &rank)).await?;
    measure_phase("puts", put_columns(arguments, &variables, 1)).await?;
    measure_phase("close", rank.close_permanently()).await?;

    let (next_rank, thread_count) = (AtomicU64::new(2), 4 * thread::available_parallelism()?.get());
    let write_all_ranks = async {
        thread::scope(|scope| {
            let spawn_thread = |_| scope.spawn(|| write_ranks(arguments, pool_path, &handle, &next_rank));
            let threads = Vec::from_iter((0..thread_count).map(spawn_thread));
            threads.into_iter().try_for_each(|thread| thread.join().expect("a rank has panicked"))
        })
    };
    measure_phase("other ranks", write_all_ranks).await?;
    let info = measure_phase("commit", checkpoint.commit()).await?;
    ensure!(info.snapshot.is_some(), "step {step} has no snapshot");
    println!();
    Ok(())
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let options = ClusterOptions { server_count: arguments.server_count, ..ClusterOptions::default() };
    let cluster = TemporaryCluster::create_in(&std::env::temp_dir(), &arguments.binary.canonicalize()?, &options)?;
    cluster.start(&StartOptions::default())?;
    create_runtime()?.block_on(async {
        let pool_path = cluster.get_pool_path();
        let run = Run::new(Pool::connect(&pool_path).await?.open_or_create_container("run", Default::default()).await?);
        for step in 0..arguments.checkpoint_count {
            measure_checkpoint(&arguments, &pool_path, &run, step).await?;
        }
        Ok(())
    })
}
