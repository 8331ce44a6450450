//! Runs workloads with tiny thresholds in the client and in real servers. See `docs/internals/thresholds.md`.

use std::collections::BTreeSet;
use std::ops::Range;

use epochstore_local_cluster::{StartOptions, TemporaryCluster};
use epochstore_protocol::{
    THRESHOLD_LOG_VARIABLE, THRESHOLD_SEED_VARIABLE, TinyThresholds, list_uncovered_sides, set_thread_thresholds,
};
// Links the server's thresholds, so that they are listed.
use epochstore_server as _;

use super::{build_cluster_options, create_cluster};

const SEEDS_VARIABLE: &str = "EPOCHSTORE_TEST_SEEDS";
const SERVER_COUNT: usize = 7;
/// Lowers the commit's budget and the size of directory pages, and keeps the default layout of streams and records.
pub const COMMIT_THRESHOLD_SEED: u64 = 47_028;

/// Returns the range in `EPOCHSTORE_TEST_SEEDS`, or else `0..default_count`.
pub fn list_seeds(default_count: u64) -> Range<u64> {
    let Ok(text) = std::env::var(SEEDS_VARIABLE) else { return 0..default_count };
    let range = text.split_once("..").and_then(|(start, end)| Some(start.parse().ok()?..end.parse().ok()?));
    range.unwrap_or_else(|| panic!("{SEEDS_VARIABLE}={text:?} is not a range such as 100..200"))
}

/// Runs `workload` on a new cluster for each seed, and asserts that both sides have run of every threshold that
/// `is_required` accepts. A shorter range than `seed_count` in `EPOCHSTORE_TEST_SEEDS` omits that assertion.
pub fn run_with_tiny_thresholds(
    seed_count: u64,
    is_required: impl Fn(&str) -> bool,
    workload: impl AsyncFn(&TemporaryCluster, u64),
) {
    let seeds = list_seeds(seed_count);
    let covered_sides = seeds.clone().flat_map(|seed| run_seed(seed, &workload)).collect();
    let uncovered = Vec::from_iter(list_uncovered_sides(&covered_sides).into_iter().filter(|side| is_required(side)));
    assert!(uncovered.is_empty() || seeds.end - seeds.start < seed_count, "no seed in {seeds:?} ran {uncovered:#?}");
}

/// Returns the sides that have run.
fn run_seed(seed: u64, workload: &impl AsyncFn(&TemporaryCluster, u64)) -> BTreeSet<String> {
    println!("threshold seed {seed}");
    let cluster = create_cluster(&build_cluster_options(SERVER_COUNT));
    let log_path = cluster.get_directory().join("thresholds.log");
    let environment =
        vec![(THRESHOLD_SEED_VARIABLE, seed.to_string().into()), (THRESHOLD_LOG_VARIABLE, log_path.clone().into())];
    (0..SERVER_COUNT).for_each(|index| cluster.set_server_environment(index, environment.clone()));
    std::fs::write(&log_path, "").unwrap();
    cluster.start(&StartOptions::default()).unwrap();

    let thresholds = TinyThresholds::new(seed);
    let worker_thresholds = thresholds.clone();
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(2).enable_all();
    builder.on_thread_start(move || set_thread_thresholds(Some(worker_thresholds.clone())));
    set_thread_thresholds(Some(thresholds.clone()));
    builder.build().unwrap().block_on(workload(&cluster, seed));
    set_thread_thresholds(None);

    // Redundancy would hide the panic of a server from the workload.
    for index in 0..SERVER_COUNT {
        let log = std::fs::read_to_string(cluster.get_log_path(index)).unwrap();
        assert!(
            cluster.find_pid(index).unwrap().is_some() && !log.contains("panicked"),
            "server {index} failed: {log}"
        );
    }
    let mut sides = thresholds.list_covered_sides();
    sides.extend(std::fs::read_to_string(log_path).unwrap().lines().map(str::to_owned));
    sides
}
