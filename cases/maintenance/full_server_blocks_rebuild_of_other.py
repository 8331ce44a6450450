"""A dead server's fragments must be rebuilt, also while another server lacks the space to rebuild a failed disk.

A pool of ten servers with two disks each is 55% full, with 4+2 stripes. One disk fails, and its server fills the other. A
second server then crashes. Stripes that lack both fragments must regain the second, because eight servers have room.
The control has no disk failure. Promises: OP4 (a stripe's second loss is rebuilt at once), FM1. Kind: a disk fault and a crash.
"""

import contextlib
import time

import epochstore
from harness.block_devices import MODE_FAIL, FaultyDisk
from harness.data_directories import move_target
from harness.namespaces import enter_mount_namespace
from storage_support import run_wait
from support import IS_CONTROL, MIB, assert_true, run_case, wait_until, write_checkpoint

SERVER_COUNT, CAPACITY_MIB, FILLED_FRACTION = 10, 80, 0.55


def check_behaviour(pool):
    pool.create_cluster("--targets", 2, "--capacity", f"{CAPACITY_MIB}MiB")
    pool.stop_servers()
    disk = FaultyDisk("disk", size_mib=512)
    move_target(pool, 0, 1, disk.mount_point)
    pool.start_servers()
    run, step = epochstore.connect().container("run", create=True, redundancy="4+2"), 0
    while pool.get_status()["stored_bytes"] < FILLED_FRACTION * SERVER_COUNT * 2 * CAPACITY_MIB * MIB:
        step += 1
        write_checkpoint(run, step, 24 * MIB)
    if not IS_CONTROL:
        disk.set_faults(read_mode=MODE_FAIL, write_mode=MODE_FAIL)
    with contextlib.suppress(epochstore.NoSpaceError):
        write_checkpoint(run, step + 1, 4 * MIB)
    run_wait(pool, 20)
    first_count = pool.get_status()["tolerated_failure_count"]
    pool.kill_server(1)
    time.sleep(5)
    is_rebuilt = wait_until(lambda: pool.get_status()["tolerated_failure_count"] >= first_count, 70)
    status = pool.get_status()
    summary = (
        f"tolerated_failure_count={first_count} before the crash, and {status['tolerated_failure_count']} after the rebuild's timeout; "
        f"rebuild_obstacle={status['rebuild_obstacle']}"
    )
    assert_true(is_rebuilt, summary)
    return summary


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(check_behaviour, server_count=SERVER_COUNT, creates_cluster=False)
