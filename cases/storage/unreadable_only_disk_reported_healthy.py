"""A server whose only disk fails every read must exit or be marked down, and be rebuilt on the others (OP9, OP16, OP17).

One server has one data directory, which is the default. Its block device returns EIO for every read and still accepts
writes. After a restart job, `pool scrub` and `wait`, the server is down, and two other servers may fail.
Kind: one disk fault. In the control the disk also fails a write, at which the server exits.
"""

import subprocess

from harness.block_devices import MODE_FAIL, FaultyDisk
from harness.data_directories import move_target
from harness.namespaces import enter_mount_namespace
from storage_support import assert_down_and_rebuilt
from support import IS_CONTROL, MIB, assert_success, run_case, verify_checkpoint, write_checkpoint

FAULTY_SERVER = 0
STEP_COUNT = 4


def check_behaviour(pool):
    pool.create_cluster()
    pool.stop_servers()
    disk = FaultyDisk("disk", size_mib=1024)
    move_target(pool, FAULTY_SERVER, 0, disk.mount_point)
    pool.start_servers()
    for step in range(STEP_COUNT):
        write_checkpoint(pool.open_run(), step, 32 * MIB)
    disk.set_faults(read_mode=MODE_FAIL)
    if IS_CONTROL:
        disk.set_faults(write_mode=MODE_FAIL)
        write_checkpoint(pool.open_run(), STEP_COUNT, 32 * MIB)
    with assert_success("a read with one unreadable disk"):
        for step in range(STEP_COUNT):
            verify_checkpoint(pool.open_run(), step)
    pool.run_command("pool", "scrub", check=False, timeout=90)
    try:
        has_settled = pool.run_command("wait", check=False, timeout=40).returncode == 0
    except subprocess.TimeoutExpired:
        has_settled = False
    status = pool.get_status()
    summary = (
        f"{disk.count_failed_reads()} failed reads; server running: {pool.is_server_running(FAULTY_SERVER)}; "
        f"`wait` succeeded: {has_settled}; health={status['health']} problems={status['problems']} "
        f"tolerated_failure_count={status['tolerated_failure_count']}"
    )
    assert_down_and_rebuilt(pool, FAULTY_SERVER, summary)
    pool.kill_server(1)
    pool.kill_server(2)
    with assert_success(f"{summary}; after the rebuild and two more failures, a read"):
        for step in range(STEP_COUNT):
            verify_checkpoint(pool.open_run(), step)
    return summary


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(check_behaviour, creates_cluster=False)
