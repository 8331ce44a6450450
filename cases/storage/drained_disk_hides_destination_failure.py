"""A disk that `status` lists as drained must be removable at full redundancy, also after a disk that got its copies has failed.

A server has three disks, and drains the third. One of the other two then fails. After `wait`, the operator removes the
drained disk as documented, and two other servers fail when it returns. The control has no disk failure.
Promises: OP7, OP9, OP16. Kind: one disk fault during a documented procedure.
"""

import time

from harness.block_devices import MODE_FAIL, FaultyDisk
from harness.data_directories import move_target
from harness.namespaces import enter_mount_namespace
from harness.servers import ServerProcesses
from storage_support import run_wait
from support import (
    IS_CONTROL,
    MIB,
    assert_success,
    assert_true,
    run_case,
    verify_checkpoint,
    wait_until,
    write_checkpoint,
)


def check_behaviour(pool):
    pool.create_cluster("--targets", 3, "--capacity", "256MiB")
    pool.stop_servers()
    disk, servers = FaultyDisk("disk", size_mib=512), ServerProcesses(pool)
    move_target(pool, 0, 1, disk.mount_point)
    servers.start_servers(range(pool.server_count))
    run_wait(pool, 60, "--all-up")
    write_checkpoint(pool.open_run(), 1, 96 * MIB)
    directories = servers.list_directories(0)
    servers.stop_servers([0])
    servers.update_configuration(0, directories=directories[:2], draining_directories=directories[2:])
    servers.start_servers([0])
    run_wait(pool, 60, "--all-up")
    is_removable = lambda: any("can be removed" in problem for problem in pool.get_status()["problems"])
    assert_true(wait_until(is_removable, 30), "unexpected timeout of the drain")
    if not IS_CONTROL:
        disk.set_faults(read_mode=MODE_FAIL, write_mode=MODE_FAIL)
    write_checkpoint(pool.open_run(), 2, 16 * MIB)
    time.sleep(8)
    has_settled, status = run_wait(pool, 40, "--all-up"), pool.get_status()
    if not (has_settled and is_removable() and status["tolerated_failure_count"] == 2):
        return f"the disk is not reported as removable: {status['problems']}"
    servers.stop_servers([0, 1, 2])
    servers.update_configuration(0, draining_directories=[])
    servers.start_servers([0])
    time.sleep(5)
    with assert_success(
        "`wait` succeeded, and `status` tolerated 2 failures without the drained disk; after 2, a read"
    ):
        verify_checkpoint(pool.open_run(timeout=15), 1)
    return "the data survives two failures without the drained disk"


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(check_behaviour, server_count=7, creates_cluster=False)
