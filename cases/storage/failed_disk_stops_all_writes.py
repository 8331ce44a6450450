"""After one disk of one server fails in a pool that is 55% full, writes must succeed and rebuild must finish (FM1, FM8, OP9).

Each of eight servers has two disks, and the pool has more than the 30% of free space that its sizing rule asks for. The
loss of the whole server would cause no error. Afterwards two more servers may fail.
Kind: one disk fault. The server rebuilds the disk's fragments on its other disk until that is full, and keeps its share.
With CASE_CONTROL=1 no disk fails, and with CASE_CONTROL=server the whole server is killed instead.
"""

import contextlib
import os

import epochstore
from harness.block_devices import MODE_FAIL, FaultyDisk
from harness.data_directories import move_target
from harness.namespaces import enter_mount_namespace
from storage_support import describe_targets, run_wait
from support import (
    IS_CONTROL,
    MIB,
    assert_success,
    assert_true,
    retry_call,
    run_case,
    verify_checkpoint,
    write_checkpoint,
)

SERVER_COUNT = 8
CAPACITY_MIB = 96
FILLED_FRACTION = 0.55
FAULTY_SERVER = 0


def check_behaviour(pool):
    pool.create_cluster("--targets", 2, "--capacity", f"{CAPACITY_MIB}MiB")
    pool.stop_servers()
    disk = FaultyDisk("disk", size_mib=512)
    move_target(pool, FAULTY_SERVER, 1, disk.mount_point)
    pool.start_servers()
    run, step = pool.open_run(), 0
    while pool.get_status()["stored_bytes"] < FILLED_FRACTION * SERVER_COUNT * 2 * CAPACITY_MIB * MIB:
        step += 1
        write_checkpoint(run, step, 24 * MIB)
    if os.environ.get("CASE_CONTROL") == "server":
        pool.kill_server(FAULTY_SERVER)
    elif not IS_CONTROL:
        disk.set_faults(read_mode=MODE_FAIL, write_mode=MODE_FAIL)
    # This write reveals the fault. Only the state after the rebuild is judged.
    with contextlib.suppress(epochstore.NoSpaceError):
        write_checkpoint(run, step + 1, 4 * MIB)
    has_settled = run_wait(pool, 45)
    status = pool.get_status()
    summary = (
        f"`wait` succeeded: {has_settled}; health={status['health']}; server 1 stores {describe_targets(status, 1)}"
    )
    retry_call(
        lambda: write_checkpoint(run, step + 2, 4 * MIB), f"{summary}; a checkpoint of 4 MiB", timeout_seconds=30
    )
    verify_checkpoint(run, step + 2)
    assert_true(run_wait(pool, 30), f"writes succeed, but rebuild does not finish: {summary}")
    tolerated_count = pool.get_status()["tolerated_failure_count"]
    assert_true(tolerated_count == 2, f"after `wait`, tolerated_failure_count={tolerated_count}: {summary}")
    for index in (1, 2):
        pool.kill_server(index)
    with assert_success(f"{summary}; after two more failures, a read"):
        for written_step in (*range(1, step + 1), step + 2):
            verify_checkpoint(run, written_step)
    return f"{summary}; all checkpoints survive two more failures"


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(check_behaviour, server_count=SERVER_COUNT, creates_cluster=False)
