"""Threads that share a `Container` and each run a call on a tokio runtime of their own must all get an answer.

Expected: every `open_array` succeeds, because the runtime of `Pool::connect` keeps running. A thread whose runtime ends
after its own call has returned must not fail or block the opens of other threads.
Promises: FM8 (every call returns), OB12; docs/use/rust-api.md ("runs on any tokio runtime").
Fault: none. The control runs the same calls on the runtime of the connection.
"""

from access_support import build_rust_program
from support import IS_CONTROL, assert_true, describe_process, run_case, run_process

TIMEOUT_SECONDS = 900

SOURCE = r"""
use epochstore_client::{Pool, ReadPosition};
use std::time::Duration;
use tokio::runtime::{Builder, Runtime};

const CALL_TIMEOUT: Duration = Duration::from_secs(45);

fn main() {
    let is_control = std::env::args().nth(1).is_some();
    let main_runtime = Runtime::new().unwrap();
    let pool = main_runtime.block_on(Pool::connect(std::env::var("EPOCHSTORE_POOL").unwrap())).unwrap();
    let container = main_runtime.block_on(pool.create_container("run", Default::default())).unwrap();
    main_runtime.block_on(container.open_or_create_byte_array("field")).unwrap();
    let open_array = async || {
        match tokio::time::timeout(CALL_TIMEOUT, container.open_array("field", &ReadPosition::Latest)).await {
            Ok(Ok(_)) => return true,
            Ok(Err(error)) => println!("failed: {error}"),
            Err(_) => println!("blocked"),
        }
        false
    };
    let run_call = || match is_control {
        true => main_runtime.block_on(open_array()),
        false => Builder::new_current_thread().enable_all().build().unwrap().block_on(open_array()),
    };
    std::thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| (0..200).all(|_| run_call()));
        }
    });
    main_runtime.block_on(open_array());
}
"""


def check_behaviour(pool):
    result = run_process(build_rust_program("runtime_exit", SOURCE), *["control"] * IS_CONTROL)
    assert_true(result.returncode == 0, f"unexpected {describe_process(result)}")
    lines = result.stdout.splitlines()
    errors = [line for line in lines if line != "blocked"]
    assert_true(
        not lines,
        f"{lines.count('blocked')} opens did not return within 45 s (timeout=30 s) on a healthy pool, "
        f"and {len(errors)} failed: {sorted(set(errors))}",
    )
    return "801 opens succeeded"


if __name__ == "__main__":
    run_case(check_behaviour)
