"""A write that fits the quota must succeed once a deletion has freed enough of it.

Arrays take 40% and 5% of the quota, and the smaller is deleted. After `wait`, an array of 58% is written.
Promises: LI7 (only a write beyond the quota fails), LI3 (writes resume after a deletion).
Fault: none. With CASE_CONTROL=1 the smaller array is never written.
"""

import time

from support import IS_CONTROL, MIB, assert_success, run_case

# With 4+2, the quota holds 100 MiB.
QUOTA_BYTES = 150 * MIB


def check_behaviour(pool):
    pool.run_command("container", "create", "run", "--history-window", 1)
    container = pool.open_run()
    container.open_array("kept", create=True).write(0, b"a" * (40 * MIB))
    if not IS_CONTROL:
        container.open_array("deleted", create=True).write(0, b"b" * (5 * MIB))
    # The second call publishes the exact usage, as a larger write would.
    for _ in range(2):
        pool.run_command("container", "set-quota", "run", QUOTA_BYTES)
        time.sleep(2)
    if not IS_CONTROL:
        container.delete_array("deleted")
    pool.run_command("wait", "--timeout", 60)
    stored_bytes = pool.get_container_status()["stored_bytes"]
    with assert_success(f"with stored_bytes={stored_bytes}, a write that fits"):
        container.open_array("new", create=True).write(0, b"c" * (58 * MIB))
    return "the write succeeded"


if __name__ == "__main__":
    run_case(check_behaviour)
