"""One team that fills its share of the catalog with snapshots must not stall another team's checkpoints.

The team copies one snapshot 14,000 times, 4,000 calls at a time, and so reaches its bound.
Expected: each checkpoint of the other team succeeds within 4 s, or within ten times its longest time before.
Promises: LI11, B6.
Fault: none. The control makes as many calls, which renew one snapshot, eight at a time.
"""

import subprocess
import time

from access_support import create_team, link_rust_program, list_exited_servers, open_team_container
from support import IS_CONTROL, assert_success, assert_true, run_case, write_checkpoint

TIMEOUT_SECONDS = 900
IS_EXCLUSIVE = True


def measure_checkpoint(run):
    start_time = time.monotonic()
    with assert_success("a checkpoint of the other team"):
        write_checkpoint(run, 1)
    return time.monotonic() - start_time


def check_behaviour(pool):
    program = link_rust_program("many_snapshots")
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
