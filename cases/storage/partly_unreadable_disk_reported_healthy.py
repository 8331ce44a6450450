"""A disk whose data blocks are unreadable must leave service although its superblock is readable, or `status` must show it.

One of a server's two disks fails every read outside its superblock and file system metadata, and accepts writes. After
a scrub and `wait`, either `status` tolerates fewer than 2 failures, or two other servers may fail.
Promises: OP9 (a disk that fails 32 reads in a row is rebuilt on the others), OP16, OP17. Kind: one disk fault.
"""

import re
import time

from harness.block_devices import FaultyDisk
from harness.data_directories import move_target
from harness.namespaces import enter_mount_namespace
from storage_support import run_wait
from support import IS_CONTROL, MIB, assert_success, run_case, run_process, verify_checkpoint, write_checkpoint

STEP_COUNT, DISK_MIB = 4, 2048


def find_block_end(path):
    """Return the highest end, in bytes on the device, of the blocks of `path`."""
    extents = re.findall(
        r"(?m)^ *\d+: +\d+\.\. *\d+: +\d+\.\. *(\d+):", run_process("filefrag", "-v", "-b4096", path, check=True).stdout
    )
    return (max(map(int, extents)) + 1) * 4096


def check_behaviour(pool):
    pool.create_cluster("--targets", 2, "--capacity", "1GiB")
    pool.stop_servers()
    disk = FaultyDisk("disk", size_mib=DISK_MIB)
    directory = move_target(pool, 0, 1, disk.mount_point)
    pool.start_servers()
    for step in range(STEP_COUNT):
        write_checkpoint(pool.open_run(), step, 64 * MIB)
    if not IS_CONTROL:
        disk.set_faults(bad_start=max(map(find_block_end, directory.glob("superblock*"))), bad_end=DISK_MIB * MIB)
    for _ in range(3):
        pool.run_command("pool", "scrub", check=False, timeout=60)
        has_settled = run_wait(pool, 20)
        time.sleep(6)
    status = pool.get_status()
    summary = (
        f"{disk.count_failed_reads()} failed reads; {pool.read_log(0).count('suspending a device')} suspensions; `wait` succeeded: "
        f"{has_settled}; health={status['health']} problems={status['problems']} tolerated_failure_count={status['tolerated_failure_count']}"
    )
    if status["tolerated_failure_count"] < 2:
        return summary
    pool.kill_server(1)
    pool.kill_server(2)
    with assert_success(f"{summary}; after two tolerated failures, a read"):
        for step in range(STEP_COUNT):
            verify_checkpoint(pool.open_run(timeout=10), step)
    return summary


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(check_behaviour, creates_cluster=False)
