//! Runs the client library and the trace replay against pools of real server processes.

mod api;
mod model;
mod replay;

use std::path::Path;

use epochstore_local_cluster::{ClusterOptions, StartOptions, TemporaryCluster};

const BINARY: &str = env!("CARGO_BIN_EXE_epochstore");

fn start_cluster(server_count: usize) -> TemporaryCluster {
    let options = ClusterOptions { server_count, group_count: Some(2 * server_count as u16), ..Default::default() };
    let cluster = TemporaryCluster::create_in(Path::new(env!("CARGO_TARGET_TMPDIR")), Path::new(BINARY), &options);
    let cluster = cluster.unwrap();
    cluster.start(&StartOptions::default()).unwrap();
    cluster
}
