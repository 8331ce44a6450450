"""A pool whose servers have a `capacity` must restart, read and delete on file systems that another process has filled.

Each server has its own file system and a small log. After a restart, the operator deletes a third of the arrays,
which leaves segments partly dead, then another third, and restarts the pool again.
Promises: LI3, LI6. Kind: full file systems and a restart. Compaction copies fragments into the spare segment, which is too small
to empty any segment, and replica records then wait for space without a bound. The control leaves the free space.
"""

import time

from harness.block_devices import FaultyDisk
from harness.data_directories import fill_file_system, move_target
from harness.namespaces import enter_mount_namespace
from support import IS_CONTROL, MIB, assert_success, assert_true, describe_process, make_values, run_case

ARRAY_COUNT = 96


def check_behaviour(pool):
    pool.create_cluster("--capacity", "512MiB")
    pool.stop_servers()
    disks = [FaultyDisk(f"disk-{index}", size_mib=768) for index in range(pool.server_count)]
    for index, disk in enumerate(disks):
        move_target(pool, index, 0, disk.mount_point)
    pool.start_servers()
    run = pool.open_run(timeout=10)
    for index in range(ARRAY_COUNT):
        run.open_array(f"array-{index}", create=True).write(0, make_values(index, MIB).tobytes())
    pool.run_command("wait", "--timeout", 60)
    for disk in [] if IS_CONTROL else disks:
        fill_file_system(disk.mount_point)
    restart_pool(pool, "first")
    for index in range(0, ARRAY_COUNT, 3):
        with assert_success(f"the deletion of array-{index}"):
            run.delete_array(f"array-{index}")
    pool.run_command("wait", "--timeout", 15, check=False)
    time.sleep(3)
    for index in range(2, ARRAY_COUNT, 3):
        with assert_success(f"the deletion of array-{index}"):
            run.delete_array(f"array-{index}")
    restart_pool(pool, "second")
    with assert_success("a read after the restart"):
        actual = pool.open_run(timeout=5).open_array("array-1").read().value
    assert_true(actual == make_values(1, MIB).tobytes(), "array-1 has wrong bytes")
    return "the pool deletes, restarts and reads"


def restart_pool(pool, label):
    pool.stop_servers()
    result = pool.start_servers("--timeout", 30, check=False)
    assert_true(result.returncode == 0, f"the {label} restart failed: {describe_process(result)}")


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(check_behaviour, server_count=5, creates_cluster=False)
