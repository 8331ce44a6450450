"""A write that fits the quota succeeds although old versions of one often overwritten region take the space.

One region of 16 KiB is written 4,000 times within a history window of 1 h, which takes 55% of the quota. A write of 60% follows.
Expected: it succeeds, because the live data is 16 KiB and the index has only 4,000 entries of old versions.
Promises: LI7, and docs/operations/limits.md (a refused write that fits ends the window; the estimate covers 262,144 entries per group).
Fault: none. With CASE_CONTROL=1 the same bytes are written as 500 overwrites of 128 KiB.
"""

import os
import time

from support import MIB, assert_success, run_case

WRITE_COUNT, WRITE_BYTES = (500, 128 << 10) if os.environ.get("CASE_CONTROL") == "1" else (4000, 16 << 10)


def check_behaviour(pool):
    # 4+2 stores 1.5 bytes per byte.
    pool.run_command("container", "create", "run", "--quota", 170 * MIB, "--history-window", 3600)
    container = pool.open_run()
    array = container.open_array("array", create=True)
    for _ in range(WRITE_COUNT):
        array.write(0, b"a" * WRITE_BYTES)
    time.sleep(2)
    with assert_success(f"a write of 60% of the quota, beside {WRITE_BYTES} live bytes,"):
        container.open_array("other", create=True).write(0, b"b" * (68 * MIB))
    return "the write succeeded"


if __name__ == "__main__":
    run_case(check_behaviour)
