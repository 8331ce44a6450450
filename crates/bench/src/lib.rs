//! Replays checkpoint traces through the public client API and verifies every byte read.
//!
//! A coordinator loads the trace, puts it in shared memory, and starts worker processes, each of which runs some ranks
//! as concurrent tasks. Per phase, it releases a barrier and takes the snapshots. Workers record the epoch and times of
//! every row, and a 64-bit digest of the bytes of every read. After the phase, outside the measured time, the
//! coordinator applies the writes to a model in epoch order and compares each digest with the model's.
//!
//! With several client hosts, the coordinator runs on host 0, and a follower runs the workers of each other host.

mod arguments;
mod block_grid;
mod block_worker;
mod blocks;
mod coordinator;
mod extent_map;
mod fault;
mod follower;
mod history;
mod hosts;
mod job;
mod model;
mod network;
mod options;
mod payload;
mod report;
mod shared_memory;
mod trace;
mod trace_parser;
mod usage;
mod worker;
mod worker_pool;

pub use arguments::{BenchArguments, run_bench};
pub use blocks::{BlockOptions, BlockReport, measure_blocks};
