"""Rebuild must restore the redundancy of a container that is at its quota, so that its data survives a further failure.

Two of eight servers are excluded, which makes stripes narrower. A third server is killed 30 s later.
Promises: FM1 (after rebuild two more may fail), FM8, LI7 (reads always work). Kind: ordinary faults.
CASE_CONTROL=1 removes the quota before the exclusion.
"""

import itertools

import epochstore
from support import IS_CONTROL, MIB, assert_true, capture_refusal, describe_process, run_case

WRITE_BYTES = 4 * MIB


def check_behaviour(pool):
    pool.run_command("container", "create", "run", "--quota", 49 * MIB)
    array = pool.open_run(timeout=8).open_array("array", create=True)
    for size in itertools.count(0, WRITE_BYTES):
        if capture_refusal(lambda offset=size: array.write(offset, b"x" * WRITE_BYTES), epochstore.NoSpaceError):
            break
    if IS_CONTROL:
        pool.run_command("container", "set-quota", "run", "none")
    for index in (6, 7):
        pool.kill_server(index)
    pool.run_command("pool", "exclude", 6, 7)
    result = pool.run_command("wait", "--timeout", 30, check=False)
    pool.kill_server(5)
    error = capture_refusal(lambda: array.read(0, size), epochstore.Error)
    assert_true(error is None and result.returncode == 0, f"`wait`: {describe_process(result)}; read: {error!r}")
    return f"all {size} bytes are readable"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=8)
