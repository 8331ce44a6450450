"""One team that fills its share of the catalog with snapshots must not stall another team's checkpoints.

The team copies one snapshot 14,000 times, 4,000 calls at a time, and so reaches its bound.
Expected: each checkpoint of the other team succeeds within 4 s, or within ten times its longest time before.
Promises: LI11, B6 (known bug K40).
Fault: none. The control makes as many calls, which renew one snapshot, eight at a time.
"""

import subprocess
import time

from access_support import build_rust_program, create_team, list_exited_servers, open_team_container
from support import IS_CONTROL, assert_success, assert_true, run_case, write_checkpoint

TIMEOUT_SECONDS = 900
IS_EXCLUSIVE = True

SOURCE = r"""
use epochstore_client::Pool;
use futures::{StreamExt, stream};
use std::time::Duration;

const LIFETIME: Duration = Duration::from_secs(3600);

#[tokio::main(worker_threads = 2)]
async fn main() {
    let arguments: Vec<String> = std::env::args().collect();
    let is_control = arguments.len() > 2;
    let container = &Pool::connect(&arguments[1]).await.unwrap().open_container("many").await.unwrap();
    let source = &container.create_expiring_snapshot("source", LIFETIME).await.unwrap();
    let calls = stream::iter(0..14_000).map(async |index| match is_control {
        true => container.renew_snapshot("source", LIFETIME).await.is_ok(),
        false => container.copy_snapshot(source, &format!("s{index}"), None).await.is_ok(),
    });
    let results: Vec<_> = calls.buffer_unordered(if is_control { 8 } else { 4000 }).collect().await;
    println!("{}", results.iter().filter(|&&is_ok| is_ok).count());
}
"""


def measure_checkpoint(run):
    start_time = time.monotonic()
    with assert_success("a checkpoint of the other team"):
        write_checkpoint(run, 1)
    return time.monotonic() - start_time


def check_behaviour(pool):
    program = build_rust_program("many_snapshots", SOURCE)
    many_path, run = create_team(pool, "many"), open_team_container(create_team(pool, "other"))
    run.set_retention(1)
    idle_seconds = max(measure_checkpoint(run) for _ in range(20))
    process = subprocess.Popen([program, many_path, *["control"] * IS_CONTROL], stdout=subprocess.PIPE, text=True)
    start_time, longest_seconds = time.monotonic(), 0
    while process.poll() is None:
        longest_seconds = max(longest_seconds, measure_checkpoint(run))
        time.sleep(0.2)
    summary = (
        f"{process.stdout.read().strip()} calls succeeded in {time.monotonic() - start_time:.0f} s; the other team's "
        f"longest checkpoint took {longest_seconds:.1f} s, against {idle_seconds:.2f} s before"
    )
    assert_true(not list_exited_servers(pool), f"a server exited: {summary}")
    assert_true(longest_seconds <= max(4, 10 * idle_seconds), summary)
    return summary


if __name__ == "__main__":
    run_case(check_behaviour)
