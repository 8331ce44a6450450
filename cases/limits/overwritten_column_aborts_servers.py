"""Overwriting one column of a narrow array must not make aggregation exhaust the servers' memory.

An incremental `uint8` variable of 32 MiB has two columns. Step 2 overwrites the first, and retention deletes step 1.
Expected: no server exits under `RLIMIT_DATA` of 512 MiB, and step 2 stays readable.
Promises: LI1, LI10, FM8 (no server exits), OB17.
Fault: none. With CASE_CONTROL=1 step 2 overwrites the first half of the rows.
"""

from access_support import build_memory_limiter, list_exited_servers
from support import IS_CONTROL, MIB, assert_equal, run_case, wait_until

ROW_COUNT = 16 * MIB


def check_behaviour(pool):
    pool.create_cluster(preexec_fn=build_memory_limiter(512 * MIB))
    pool.run_command("container", "create", "run", "--history-window", 1)
    run = pool.open_run()
    run.set_retention(1)
    for step, key in [(1, ...), (2, slice(ROW_COUNT // 2) if IS_CONTROL else (slice(None), 0))]:
        with run.begin_checkpoint(step) as checkpoint:
            checkpoint.define("flags", (ROW_COUNT, 2), "u1", incremental=True)[key] = step
    wait_until(lambda: len(list_exited_servers(pool)) > 4, timeout_seconds=25)
    assert_equal(list_exited_servers(pool), [], "the servers that have exited")
    assert_equal(int(run.open_checkpoint(2)["flags"][:].sum()), 3 * ROW_COUNT, "the sum of step 2")
    return "no server exited"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=20, creates_cluster=False)
