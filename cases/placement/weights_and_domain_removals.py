"""Weights divide the data, a step whose data does not fit is refused, and a whole running rack can be excluded.

The pool has ten racks of two small servers. Four racks of four large servers join it.
Promises: OP6, OP26, OP27. Kind: documented procedures.
"""

import signal

from rack_support import RackPool, wait_for_status
from support import MIB, assert_true, run_case, verify_checkpoint, write_checkpoint

TIMEOUT_SECONDS = 300
SMALL_COUNT, CHECKPOINT_COUNT = 20, 8


def assert_refused(pool, text, *arguments):
    map_version = pool.get_status()["map_version"]
    result = pool.run_command("pool", *arguments, check=False)
    assert_true(result.returncode != 0 and text in result.stderr, f"{arguments}: {result}")
    assert_true(pool.get_status()["map_version"] == map_version, f"{arguments} has changed the map")


def check_behaviour(pool):
    servers = RackPool(pool).create_pool([index // 2 for index in range(SMALL_COUNT)], capacity="48MiB")
    run = pool.open_run()
    for step in range(1, CHECKPOINT_COUNT + 1):
        write_checkpoint(run, step, 32 * MIB)
    pool.run_command("wait", "--timeout", 60)
    assert_refused(pool, "would not fit", "drain", *[f"--domain=rack{rack}" for rack in range(7)])
    assert_refused(pool, "has no fault domain", "drain", "--domain=absent")
    assert_refused(pool, "expected a number from 0.01", "set-weight", 0, 0)

    servers.extend_pool([10 + index // 4 for index in range(16)])
    large_servers = range(SMALL_COUNT, SMALL_COUNT + 16)
    pool.run_command("pool", "set-weight", 0.5, *range(SMALL_COUNT))
    pool.run_command("wait", "--timeout", 60)
    status = wait_for_status(
        pool, lambda status: status["tolerated_domain_failure_count"] == 1 and len(status["problems"]) <= 1
    )
    assert_true(status["health"] == "impaired" and "imbalance" in str(status["problems"]), f"{status['problems']}")

    pool.run_command("pool", "set-weight", 0.75, "--domain=rack10", *large_servers[4:])
    pool.run_command("pool", "set-weight", 1, *range(SMALL_COUNT))
    pool.run_command("wait", "--timeout", 60)
    status = wait_for_status(pool, lambda status: status["health"] == "healthy")
    counts = [server["group_count"] for server in status["servers"]]
    assert_true({*counts[:SMALL_COUNT]} == {45}, f"group_counts={counts}")

    pool.run_command("pool", "exclude", "--domain=rack10")
    servers.stop_servers(large_servers[:4], signal.SIGKILL)
    verify_checkpoint(run, 1)
    pool.run_command("wait", "--timeout", 60)
    servers.stop_servers([0, large_servers[-1]], signal.SIGKILL)
    for step in range(1, CHECKPOINT_COUNT + 1):
        verify_checkpoint(run, step)
    return f"group_counts={counts}"


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
