"""A pool that has reached its disk quotas must serve reads and deletions, and accept writes afterwards.

Each server's directory is a Btrfs subvolume with a quota, which `statvfs` does not show, like a user's quota. A job writes
checkpoints until it is refused, other jobs try smaller ones, and the first then deletes its checkpoints.
The control sets `capacity` below the quota. The case needs root.
Promises: LI2, LI3, FM8. Kind: plain use.
"""

import contextlib
import os
from pathlib import Path

import epochstore
from harness.data_directories import move_target
from harness.namespaces import enter_mount_namespace
from support import (
    IS_CONTROL,
    MIB,
    assert_true,
    describe_error,
    retry_call,
    run_case,
    run_process,
    verify_checkpoint,
    write_checkpoint,
)

QUOTA_MIB, STEP_COUNT_MAX = 128, 60


def check_behaviour(pool):
    pool.create_cluster(*(["--capacity", f"{QUOTA_MIB * 3 // 4}MiB"] if IS_CONTROL else []))
    pool.stop_servers()
    mount_point = Path("mount").absolute()
    mount_point.mkdir()
    Path("image").touch()
    os.truncate("image", 8192 * MIB)
    run_process("mkfs.btrfs", "-q", "image", check=True)
    run_process("mount", "-o", "loop,nodatacow", "image", mount_point, check=True)
    run_process("btrfs", "quota", "enable", mount_point, check=True)
    for index in range(pool.server_count):
        run_process("btrfs", "subvolume", "create", mount_point / str(index), check=True)
        run_process("btrfs", "qgroup", "limit", QUOTA_MIB * MIB, mount_point / str(index), check=True)
        move_target(pool, index, 0, mount_point / str(index))
    pool.start_servers()
    run, steps, error = pool.open_run(), [], None
    while error is None and len(steps) < STEP_COUNT_MAX:
        try:
            write_checkpoint(run, len(steps), 16 * MIB)
            steps.append(len(steps))
        except epochstore.Error as caught_error:
            error = caught_error
    assert_true(error is not None, "unexpected success beyond the quota")
    for byte_count in (16 * MIB, 4 * MIB, MIB, MIB):
        with contextlib.suppress(epochstore.Error):
            write_checkpoint(pool.open_run("other", timeout=5), 1, byte_count)
    running_count = sum(map(pool.is_server_running, range(pool.server_count)))
    summary = f"step {len(steps)} was refused with {describe_error(error)[:150]}; {running_count} servers run"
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
