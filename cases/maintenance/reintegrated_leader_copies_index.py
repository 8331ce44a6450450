"""A write must not time out when the drained leader of its group is reintegrated, however large the index is.

The pool has one group with 800,000 extents. The client's timeout is 1 s instead of 30 s, which stands for an index of 30 times
that size. The leader is reintegrated once after its drain has ended, and once directly after the drain's command.
Promises: OP7, FM8. Kind: a documented procedure fails a call.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from support import assert_success, run_case

IS_EXCLUSIVE = True
BATCH_COUNT, BATCH_EXTENT_COUNT, CLIENT_TIMEOUT_SECONDS = 8, 100_000, 1


def reintegrate_leaders(pool):
    for is_drain_awaited in (False, True):
        leader = max(pool.get_status()["servers"], key=lambda server: server["led_group_count"])["id"]
        pool.run_command("pool", "drain", leader)
        if is_drain_awaited:
            pool.run_command("wait", "--timeout", 90)
        pool.run_command("pool", "reintegrate", leader)
        pool.run_command("wait", "--timeout", 90)


def check_behaviour(pool):
    array = pool.open_run().open_array("extents", create=True)
    for batch in range(BATCH_COUNT):
        first_offset = 2 * batch * BATCH_EXTENT_COUNT
        array.write_many((first_offset + 2 * index, b"x") for index in range(BATCH_EXTENT_COUNT))
    pool.run_command("wait", "--timeout", 90)
    array, durations = pool.open_run(timeout=CLIENT_TIMEOUT_SECONDS).open_array("extents"), []
    reintegration = ThreadPoolExecutor(1).submit(reintegrate_leaders, pool)
    while not reintegration.done():
        start_time = time.monotonic()
        with assert_success("a write during the reintegration"):
            array.write(0, b"y")
        durations.append(time.monotonic() - start_time)
        time.sleep(0.02)
    reintegration.result()
    return f"the longest write took {max(durations):.1f} s"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=7, cluster_arguments=("--groups", 1))
