//! The differential tests of checkpoints, arrays and values, with tiny thresholds.

use std::cell::Cell;

use epochstore_client::Pool;
use futures::future::join_all;

use crate::checkpoint_model::{JobSize, run_job};
use crate::common::thresholds::run_with_tiny_thresholds;
use crate::deferred_index::run_patch_job;

const SEED_COUNT: u64 = 8;
const JOB_COUNT_PER_SEED: u64 = 3;
const ARRAY_STEP_COUNT: usize = 30;
/// The simulator and the tests of files cover these.
const EXCLUDED_PREFIXES: [&str; 5] = ["group::", "index::", "maintenance::", "files::", "client::array::prediction::"];

#[test]
fn five_ranks_match_the_model_on_both_sides_of_every_threshold() {
    let is_required = |side: &str| !EXCLUDED_PREFIXES.iter().any(|prefix| side.starts_with(prefix));
    let index_count = Cell::new(0);
    run_with_tiny_thresholds(SEED_COUNT, is_required, async |cluster, seed| {
        let size = JobSize { rank_count: 5, cell_count: 600, step_count: 2 };
        let jobs = (0..JOB_COUNT_PER_SEED).map(|index| run_job(cluster, seed * JOB_COUNT_PER_SEED + index, size));
        let pool = Pool::connect(cluster.get_pool_path()).await.unwrap();
        let arrays = crate::model::Run::execute(pool.clone(), seed, ARRAY_STEP_COUNT);
        let (has_index, ..) = tokio::join!(run_patch_job(&pool, seed), join_all(jobs), arrays);
        index_count.update(|count| count + u64::from(has_index));
    });
    assert!(index_count.get() > 0, "no seed deferred a directory");
}
