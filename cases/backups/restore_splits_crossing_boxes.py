"""A backup that verifies must restore into the pool that holds its source, and must not stall other containers.

Every second row of an array of 2048 x 2048 bytes is written before the first backup. It is punched and written as
columns before the second, so the source never has over 2,048 extents in its latest state. Each server has 128 MiB of
index memory. A failed restore is repeated. The control writes rows both times. Promises: OP31, OP32, B6. Kind: plain
use gives a backup that cannot be restored.

The client is programs/src/rewrite_grid.rs.
"""

import concurrent.futures
import itertools
import os
import time

from access_support import link_rust_program
from support import IS_CONTROL, assert_true, describe_process, run_case, run_process

TIMEOUT_SECONDS = 900
LENGTH = 2048
PUT_SECONDS_MAX = 4
HISTORY_WINDOW_SECONDS = 10
REPETITION_COUNT = 3


def restore_beside_puts(pool):
    """Return the result of the restore, and the duration of the slowest put into another container meanwhile."""
    values, durations = pool.open_run("other").open_object(1), [0]
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        restore = executor.submit(pool.run_command, "backup", "restore", "backups", "restored", check=False)
        for index in itertools.takewhile(lambda _: not restore.done(), itertools.count()):
            start_time = time.monotonic()
            values.put(str(index), "akey", b"value")
            durations.append(time.monotonic() - start_time)
            time.sleep(0.02)
        return restore.result(), max(durations)


def check_behaviour(pool):
    client_path = link_rust_program("rewrite_grid")
    pool.create_cluster(env=os.environ | {"EPOCHSTORE_INDEX_MEMORY": "128MiB"})
    pool.run_command("container", "create", "grid")
    last_layout = "rows" if IS_CONTROL else "columns"
    for layout, stride in (("rows", 2), (last_layout, 1)):
        run_process(client_path, pool.pool_path, "grid", "write", LENGTH, layout, stride, check=True)
        pool.run_command("backup", "create", "grid", "backups")
    pool.run_command("backup", "verify", "backups")
    result, put_seconds = restore_beside_puts(pool)
    for _ in range(REPETITION_COUNT):
        if result.returncode == 0:
            break
        time.sleep(HISTORY_WINDOW_SECONDS + 2)
        result, put_seconds = restore_beside_puts(pool)
    assert_true(
        result.returncode == 0, f"the last of {1 + REPETITION_COUNT} restores ended with {describe_process(result)}"
    )
    run_process(client_path, pool.pool_path, "restored", "verify", LENGTH, last_layout, 1, check=True)
    assert_true(
        put_seconds < PUT_SECONDS_MAX, f"a put into another container took {put_seconds:.1f} s during the restore"
    )
    return f"the restored array is right; the slowest put into another container took {put_seconds:.1f} s"


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
