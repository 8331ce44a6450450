//! Seeded differential test: random jobs write and read checkpoints, which are compared with an in-memory model.
//!
//! It uses only the public API of `epochstore_dataset`, and so holds for any stored format.

mod reading;
mod selections;
mod variables;
mod writing;

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use epochstore_client::{Error, Pool};
use epochstore_dataset::{CheckpointSelector, Run};
use epochstore_local_cluster::TemporaryCluster;
use futures::future::try_join_all;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use self::reading::verify_checkpoint;
use self::selections::count_elements;
use self::variables::{ElementKey, UNWRITTEN, Variable, generate_variables};
use self::writing::{Phase, generate_phases, write_phases};
use crate::common::thresholds::list_seeds;
use crate::common::transfer::transfer_checkpoints;

/// The ranks of a job share this many connections.
const CONNECTION_COUNT: usize = 5;

#[derive(Clone, Copy, Debug)]
pub struct JobSize {
    pub rank_count: usize,
    /// The approximate element count of a field.
    pub cell_count: usize,
    pub step_count: i64,
}

struct Job {
    random: StdRng,
    rank_count: usize,
    pools: Vec<Pool>,
    run: Run,
    variables: Arc<[Variable]>,
    /// The elements of each variable in the latest checkpoint.
    latest_contents: Option<Vec<Vec<ElementKey>>>,
}

/// Runs the job of `seed` in a new container, and panics at the first difference from the model.
pub async fn run_job(cluster: &TemporaryCluster, seed: u64, size: JobSize) {
    let pools = try_join_all((0..CONNECTION_COUNT).map(|_| Pool::connect(cluster.get_pool_path()))).await.unwrap();
    let container = pools[0].create_container(&format!("job-{seed}"), Default::default()).await.unwrap();
    let mut random = StdRng::seed_from_u64(seed);
    let variables = generate_variables(&mut random, size.cell_count).into();
    let (run, rank_count) = (Run::new(container), size.rank_count);
    let mut job = Job { random, rank_count, pools, run, variables, latest_contents: None };
    for step in 0..size.step_count {
        job.run_step(step).await.unwrap_or_else(|error| panic!("job seed {seed}, {size:?}, step {step}: {error:#}"));
    }
    job.verify_transfer().await.unwrap_or_else(|error| panic!("job seed {seed}, {size:?}, transfer: {error:#}"));
    job.pools[0].delete_container(&format!("job-{seed}")).await.unwrap();
}

impl Job {
    async fn run_step(&mut self, step: i64) -> Result<()> {
        let Self { random, rank_count, pools, run, variables, latest_contents } = self;
        let get_initial_keys = |(index, variable): (usize, &Variable)| match &latest_contents {
            Some(contents) if variable.definition.is_incremental => contents[index].clone(),
            _ => vec![UNWRITTEN; count_elements(&variable.definition.shape) as usize],
        };
        let mut contents = Vec::from_iter(variables.iter().enumerate().map(get_initial_keys));
        let mut phases = generate_phases(random, variables, *rank_count);
        phases.iter().for_each(|phase| phase.update_model(variables, &mut contents));

        // A variable without a fill value that was complete must be complete again, or the commit fails.
        let mut incomplete_indexes = Vec::from_iter((0..variables.len()).filter(|&index| {
            let was_complete = latest_contents.as_ref().is_some_and(|latest| !latest[index].contains(&UNWRITTEN));
            was_complete && variables[index].definition.fill_value.is_none() && contents[index].contains(&UNWRITTEN)
        }));
        if random.random_bool(0.75) {
            for index in incomplete_indexes.drain(..) {
                let phase = Phase::generate_whole_put(random, variables, index);
                phase.update_model(variables, &mut contents);
                phases.push(phase);
            }
        }

        let owner = run.begin_checkpoint(step, CheckpointSelector::Latest).await?;
        write_phases(random, pools, &owner, variables, *rank_count, phases).await.context("write")?;
        let result = owner.commit().await;
        if incomplete_indexes.is_empty() {
            result.context("commit")?;
            *latest_contents = Some(contents);
        } else {
            let is_refused = matches!(result, Err(Error::ConditionFailed(_)));
            ensure!(is_refused, "variables {incomplete_indexes:?} are incomplete, but the commit returned {result:?}");
        }

        let checkpoint = run.open_checkpoint(CheckpointSelector::Latest).await?;
        let contents = latest_contents.as_ref().expect("the first commit is never refused");
        let reader_count = random.random_range(1..=2 * *rank_count);
        verify_checkpoint(random, pools, &checkpoint, variables, contents, reader_count).await.context("read")?;
        checkpoint.close().await;
        Ok(())
    }

    /// Compares a copy of the latest checkpoint with the model.
    async fn verify_transfer(&mut self) -> Result<()> {
        let Self { random, rank_count, pools, run, variables, latest_contents } = self;
        let latest = run.list_checkpoints().await?.into_iter().rfind(|info| info.snapshot.is_some());
        let (latest, contents) = latest.zip(latest_contents.as_ref()).expect("the first commit is never refused");
        let destination = transfer_checkpoints(run, &[latest.id]).await?;
        let checkpoint = destination.open_checkpoint(CheckpointSelector::Latest).await?;
        verify_checkpoint(random, pools, &checkpoint, variables, contents, *rank_count).await.context("read")?;
        checkpoint.close().await;
        Ok(pools[0].delete_container(destination.get_container().get_name()).await?)
    }
}

/// Runs `seed_count` jobs with default thresholds, whose sizes cycle through `sizes`.
async fn run_jobs(seed_count: u64, sizes: &[JobSize]) {
    let cluster = crate::start_cluster(6);
    for seed in list_seeds(seed_count) {
        run_job(&cluster, seed, sizes[seed as usize % sizes.len()]).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn small_jobs_match_the_model() {
    let sizes = [1, 2, 5, 12, 70].map(|rank_count| JobSize { rank_count, cell_count: 100 * rank_count, step_count: 3 });
    run_jobs(15, &sizes).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn jobs_with_large_fields_match_the_model() {
    run_jobs(2, &[2, 5].map(|rank_count| JobSize { rank_count, cell_count: 300_000, step_count: 1 })).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn jobs_of_up_to_4096_writers_match_the_model() {
    let sizes =
        [256, 300, 1024, 4096].map(|rank_count| JobSize { rank_count, cell_count: 12 * rank_count, step_count: 1 });
    run_jobs(4, &sizes).await;
}
