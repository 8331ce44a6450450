//! Runs the client library and the trace replay against pools of real server processes.

mod api;
mod checkpoint_model;
mod clock_step;
#[path = "../common/mod.rs"]
pub mod common;
mod compression;
mod credentials;
mod deferred_index;
mod exchange;
mod long_units;
mod model;
mod quorum_loss;
mod read_ahead;
mod replay;
mod rollback;
mod small_writes;
mod streams;
mod thresholds;

use epochstore_local_cluster::TemporaryCluster;

use crate::common::BINARY;

fn start_cluster(server_count: usize) -> TemporaryCluster {
    common::start_cluster(&common::build_cluster_options(server_count))
}
