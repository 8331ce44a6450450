"""A server whose only disk hangs must be marked down and rebuilt, also while clients only read (OP9, OP17, FM8).

The block device of one server stops completing requests. A restart job reads a checkpoint, and `pool scrub` is requested.
Kind: one disk fault. Only a stalled write of the segment log counts as a hung disk, so the pool claims full redundancy,
rebuilds nothing, and the scrub never returns. In the control a client also writes, which reveals the hang.
"""

import subprocess
import time

from harness.block_devices import MODE_HANG, FaultyDisk
from harness.data_directories import move_target
from harness.namespaces import enter_mount_namespace
from storage_support import assert_down_and_rebuilt
from support import IS_CONTROL, MIB, assert_success, assert_true, run_case, verify_checkpoint, write_checkpoint

FAULTY_SERVER = 0
# After this long the pool has written all records that follow a checkpoint.
IDLE_SECONDS = 85
SCRUB_TIMEOUT_SECONDS = 45


def check_behaviour(pool):
    pool.create_cluster()
    pool.stop_servers()
    disk = FaultyDisk("disk", size_mib=512)
    move_target(pool, FAULTY_SERVER, 0, disk.mount_point)
    pool.start_servers()
    write_checkpoint(pool.open_run(), 1, 32 * MIB)
    verify_checkpoint(pool.open_run(), 1)
    time.sleep(IDLE_SECONDS)
    disk.set_faults(read_mode=MODE_HANG, write_mode=MODE_HANG)
    try:
        if IS_CONTROL:
            write_checkpoint(pool.open_run(), 2, 32 * MIB)
        verify_checkpoint(pool.open_run(), 1)
        try:
            has_returned = pool.run_command("pool", "scrub", check=False, timeout=SCRUB_TIMEOUT_SECONDS) is not None
        except subprocess.TimeoutExpired:
            has_returned = False
        status = pool.get_status()
        summary = (
            f"`pool scrub` returned within {SCRUB_TIMEOUT_SECONDS} s: {has_returned}; health={status['health']} "
            f"problems={status['problems']} tolerated_failure_count={status['tolerated_failure_count']}"
        )
        assert_true(has_returned, summary)
        assert_down_and_rebuilt(pool, FAULTY_SERVER, summary)
        for index in (1, 2):
            pool.kill_server(index)
        with assert_success(f"{summary}; after the rebuild and two more failures, a read"):
            verify_checkpoint(pool.open_run(), 1)
    finally:
        disk.clear_faults()
    return f"the server is marked down and rebuilt; {summary}"


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(check_behaviour, creates_cluster=False)
