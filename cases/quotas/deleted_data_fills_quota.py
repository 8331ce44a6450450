"""A write that fits the quota succeeds after the container's only array has been deleted.

An array takes 56% of the quota, and is deleted. Then an array of the same size is written.
Expected: the write succeeds. Only the history window keeps the deleted bytes, and it ends early when space is short.
Promises: LI7 (only a write beyond the quota fails), LI3 (writes resume after a deletion), LI5.
Fault: none. With CASE_CONTROL=1 the quota is smaller, so that each array takes 70% of it.
"""

import time

from harness.data_directories import mount_file_systems
from support import IS_CONTROL, MIB, assert_success, run_case

DATA = b"x" * (32 * MIB)


def check_behaviour(pool):
    # On a file system with under 40% available, the history window would end early.
    mount_file_systems(pool, 512)
    pool.open_run("sample").open_array("array", create=True).write(0, DATA)
    stored_bytes = pool.get_container_status("sample")["stored_bytes"]
    container = pool.open_run()
    pool.run_command("container", "set-quota", "run", int(stored_bytes / (0.7 if IS_CONTROL else 0.56)))
    for index in range(2):
        with assert_success(f"write {index}, to a container without other arrays or snapshots,"):
            container.open_array(f"array-{index}", create=True).write(0, DATA)
        # The groups report their usage within 0.5 s.
        time.sleep(2)
        container.delete_array(f"array-{index}")
    return "both writes succeeded"


if __name__ == "__main__":
    run_case(check_behaviour, needs_mount_namespace=True)
