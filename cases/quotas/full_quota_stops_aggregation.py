"""A punch in a container at its quota must free space: aggregation rewrites partly live stripes whatever the quota.

An array fills its quota, and three quarters of every MiB are punched. `wait` must return, and a new write must succeed.
Promises: LI7 (deletions always work), OB17 (stripes are rewritten once a container wastes over 5%). Kind: plain use.
CASE_CONTROL=1 writes only half of the quota before the punches.
"""

import itertools

import epochstore
from support import IS_CONTROL, MIB, assert_true, capture_refusal, describe_process, run_case

QUOTA_BYTES = 49 * MIB
WRITE_BYTES = 4 * MIB


def check_behaviour(pool):
    pool.run_command("container", "create", "run", "--quota", QUOTA_BYTES, "--history-window", 1)
    array = pool.open_run().open_array("array", create=True)

    def capture_write_error(offset):
        return capture_refusal(lambda: array.write(offset, b"x" * WRITE_BYTES), epochstore.NoSpaceError)

    for size in itertools.count(0, WRITE_BYTES):
        if (IS_CONTROL and size >= 16 * MIB) or capture_write_error(size):
            break
    for offset in range(0, size, MIB):
        array.punch(offset, 3 * MIB // 4)
    result = pool.run_command("wait", "--timeout", 30, check=False)
    error = capture_write_error(size)
    assert_true(
        error is None and result.returncode == 0,
        f"with {size // 4} live bytes, a write got {error!r}; `wait`: {describe_process(result)}",
    )
    return f"the punches freed the quota: {pool.get_container_status()}"


if __name__ == "__main__":
    run_case(check_behaviour)
