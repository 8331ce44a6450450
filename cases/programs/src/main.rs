//! The Rust clients of the fault cases. One executable holds them all, so that the library is instantiated and linked
//! once. The name of the symbolic link through which it is started selects the client.

mod array_rollback;
mod attached_writer_exit;
mod chained_batches;
mod create_array;
mod crossing_boxes;
mod crossing_snapshots;
mod future_epoch;
mod many_snapshots;
mod missing_keys;
mod repeated_quota;
mod rewrite_grid;
mod roll_back_all_arrays;
mod rollback_above_quota;
mod runtime_exit;
mod unclosed_snapshot;
mod value_pairs;

use std::process::{ExitCode, Termination};

fn run_client<T: Termination>(client_main: fn() -> T) -> ExitCode {
    client_main().report()
}

fn main() -> ExitCode {
    let program_path = std::env::args().next().unwrap_or_default();
    match program_path.rsplit('/').next().unwrap_or_default() {
        "array_rollback" => run_client(array_rollback::main),
        "attached_writer_exit" => run_client(attached_writer_exit::main),
        "roll_back_all_arrays" => run_client(roll_back_all_arrays::main),
        "rewrite_grid" => run_client(rewrite_grid::main),
        "chained_batches" => run_client(chained_batches::main),
        "create_array" => run_client(create_array::main),
        "crossing_boxes" => run_client(crossing_boxes::main),
        "crossing_snapshots" => run_client(crossing_snapshots::main),
        "future_epoch" => run_client(future_epoch::main),
        "many_snapshots" => run_client(many_snapshots::main),
        "missing_keys" => run_client(missing_keys::main),
        "repeated_quota" => run_client(repeated_quota::main),
        "rollback_above_quota" => run_client(rollback_above_quota::main),
        "runtime_exit" => run_client(runtime_exit::main),
        "unclosed_snapshot" => run_client(unclosed_snapshot::main),
        "value_pairs" => run_client(value_pairs::main),
        name => panic!("no client has name={name:?}"),
    }
}
