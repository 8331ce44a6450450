"""A long `get` whose first request for a lease fails must keep requesting it.

Expected: the `get` has a lease once the pool service grants leases again.
Promises: OB15. Fault: other readers hold all the container's leases when the `get` starts.
"""

import subprocess
from concurrent.futures import ThreadPoolExecutor

import epochstore
from support import MIB, assert_equal, assert_true, run_case, wait_until, write_checkpoint

READER_COUNT, ARRAY_BYTES = 1300, 200 * MIB


def count_leases(pool):
    return pool.run_command("snapshot", "list", "run").stdout.count("reader-")


def check_behaviour(pool):
    run = pool.open_run()
    write_checkpoint(run, 1)
    run.open_array("data", create=True).write(ARRAY_BYTES - 1, b"x")
    with run.open_checkpoint() as checkpoint, ThreadPoolExecutor(32) as threads:
        readers = list(threads.map(run.open_checkpoint, [checkpoint.step] * READER_COUNT))
        assert_true(0 < count_leases(pool) < READER_COUNT, "unexpected success of all requests for a lease")
        get = subprocess.Popen(["epochstore", "get", "run/data"], stdout=subprocess.PIPE)
        get.stdout.read(1)
        list(threads.map(epochstore.Checkpoint.close, readers))
    assert_true(wait_until(lambda: count_leases(pool) == 1, timeout_seconds=40), "the get has no lease after 40 s")
    assert_equal((len(get.stdout.read()), get.wait()), (ARRAY_BYTES - 1, 0), "remaining bytes and status of the get")
    return "the get has acquired its lease"


if __name__ == "__main__":
    run_case(check_behaviour)
