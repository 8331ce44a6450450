"""While one disk of every server stalls writes but serves reads, stored data must stay readable (FM4, OP9).

The second data directories share a file system that `fsfreeze` freezes, as a volume snapshot or a scheduled trim would.
Kind: a correlated stall. Each server suspends its disk, which also refuses reads. The control does not freeze.
"""

import contextlib
import time

import epochstore
from harness.block_devices import FaultyDisk
from harness.data_directories import move_target
from harness.namespaces import enter_mount_namespace
from support import IS_CONTROL, MIB, assert_success, run_case, run_process, verify_checkpoint, write_checkpoint


def check_behaviour(pool):
    pool.create_cluster("--targets", 2, "--capacity", "128MiB")
    pool.stop_servers()
    disk = FaultyDisk("disk", size_mib=1536)
    for index in range(pool.server_count):
        (disk.mount_point / str(index)).mkdir()
        move_target(pool, index, 1, disk.mount_point / str(index))
    pool.start_servers()
    write_checkpoint(pool.open_run(), 1, 48 * MIB)
    if not IS_CONTROL:
        run_process("fsfreeze", "--freeze", disk.mount_point, check=True)
    try:
        with contextlib.suppress(epochstore.Error):
            write_checkpoint(pool.open_run("other", timeout=10), 1, 16 * MIB)
        time.sleep(1)
        with assert_success("a read while one disk of each server stalls only writes"):
            verify_checkpoint(pool.open_run(timeout=15), 1)
    finally:
        run_process("fsfreeze", "--unfreeze", disk.mount_point)
    return "the checkpoint is readable"


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(check_behaviour, creates_cluster=False)
