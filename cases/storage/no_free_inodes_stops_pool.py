"""A pool whose file systems have free blocks but no free inodes must serve reads and deletions, and then writes (LI2, LI3, FM8).

Another process uses up the inodes. A job writes checkpoints until it is refused, or 40 have succeeded, and
then deletes them.
Kind: one exhausted resource. Only free bytes count as space, so the pool keeps no reserve, and client fragments take the
spare file and the rest of the head segment. The control exhausts `capacity` instead.
"""

import itertools

import epochstore
from harness.block_devices import FaultyDisk
from harness.data_directories import move_target
from harness.namespaces import enter_mount_namespace
from support import (
    IS_CONTROL,
    MIB,
    assert_true,
    describe_error,
    retry_call,
    run_case,
    verify_checkpoint,
    write_checkpoint,
)

STEP_COUNT_MAX = 40


def exhaust_inodes(mount_point):
    for index in itertools.count():
        try:
            (mount_point / f"other_process_{index}").touch()
        except OSError:
            return


def check_behaviour(pool):
    pool.create_cluster(*(["--capacity", "64MiB"] if IS_CONTROL else []))
    pool.stop_servers()
    disks = [FaultyDisk(f"disk-{index}", size_mib=512, inode_count=1024) for index in range(pool.server_count)]
    for index, disk in enumerate(disks):
        move_target(pool, index, 0, disk.mount_point)
    pool.start_servers()
    run, steps, error = pool.open_run(), [], None
    while error is None and len(steps) < STEP_COUNT_MAX:
        if len(steps) == 4 and not IS_CONTROL:
            for disk in disks:
                exhaust_inodes(disk.mount_point)
        try:
            write_checkpoint(run, len(steps), 16 * MIB)
            steps.append(len(steps))
        except epochstore.Error as caught_error:
            error = caught_error
    assert_true(error is not None or not IS_CONTROL, "unexpected success beyond `capacity`")
    # A server that grows its existing files needs no inode.
    summary = (
        f"step {len(steps)} was refused with {describe_error(error)[:120]}"
        if error
        else f"all {len(steps)} steps succeeded"
    )
    retry_call(lambda: verify_checkpoint(pool.open_run(timeout=10), 0), f"{summary}; a read", timeout_seconds=20)
    for step in steps[1:]:
        retry_call(
            lambda: run.delete_checkpoint(step=step), f"{summary}; the deletion of step {step}", timeout_seconds=20
        )
    retry_call(
        lambda: write_checkpoint(pool.open_run(timeout=10), 100, 16 * MIB),
        f"{summary}; a write after the deletions",
        timeout_seconds=40,
    )
    return f"{summary}; reads, deletions and later writes succeed"


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(check_behaviour, creates_cluster=False)
