//! Temporary clusters and seeded data, for every test executable of this crate.

pub mod backup;
pub mod thresholds;
pub mod transfer;

use std::path::Path;
use std::time::{Duration, Instant};

use epochstore_client::{Pool, PoolStatus};
use epochstore_local_cluster::{ClusterOptions, StartOptions, TemporaryCluster};
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};

/// The `epochstore` executable under test.
pub const BINARY: &str = env!("CARGO_BIN_EXE_epochstore");
/// The parent of all temporary directories.
pub const SCRATCH_DIRECTORY: &str = env!("CARGO_TARGET_TMPDIR");

/// Returns the options of a cluster with two groups per server.
pub fn build_cluster_options(server_count: usize) -> ClusterOptions {
    ClusterOptions { server_count, group_count: Some(2 * server_count as u16), ..ClusterOptions::default() }
}

/// Creates a cluster without starting it.
pub fn create_cluster(options: &ClusterOptions) -> TemporaryCluster {
    TemporaryCluster::create_in(Path::new(SCRATCH_DIRECTORY), Path::new(BINARY), options).unwrap()
}

/// Creates a cluster, and returns once it serves.
pub fn start_cluster(options: &ClusterOptions) -> TemporaryCluster {
    let cluster = create_cluster(options);
    cluster.start(&StartOptions::default()).unwrap();
    cluster
}

/// Returns the first status that satisfies `is_expected`, and panics if there is none within `timeout`.
pub async fn poll_status(
    pool: &Pool,
    interval: Duration,
    timeout: Duration,
    is_expected: impl Fn(&PoolStatus) -> bool,
) -> PoolStatus {
    let deadline = Instant::now() + timeout;
    loop {
        match pool.get_status().await {
            Ok(status) if is_expected(&status) => return status,
            status => assert!(Instant::now() < deadline, "timeout={timeout:?} expired with {status:?}"),
        }
        tokio::time::sleep(interval).await;
    }
}

/// Returns `length` pseudorandom bytes that depend only on `seed`.
pub fn generate_bytes(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    StdRng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes
}
