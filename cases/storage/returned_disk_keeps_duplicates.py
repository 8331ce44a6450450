"""After one disk has hung for a while and works again, the pool must accept writes and free the second copies (FM8, OP9, OB18).

Each of six servers has two disks, and the pool is 55% full. The disk hangs until the pool has rebuilt what it can.
Kind: one transient disk fault. The fragments that were rebuilt on the other disk are never deleted from either disk, so
the server stores half as much again as its share, and that disk stays full.
"""

import contextlib
import time

import epochstore
from harness.block_devices import MODE_HANG, FaultyDisk
from harness.data_directories import move_target
from harness.namespaces import enter_mount_namespace
from storage_support import describe_targets, run_wait
from support import IS_CONTROL, MIB, assert_true, run_case, wait_until, write_checkpoint

SERVER_COUNT = 6
CAPACITY_MIB = 96
FILLED_FRACTION = 0.55
FAULTY_SERVER = 0
HANG_SECONDS = 25
CHECKPOINT_COUNT = 6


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
    if not IS_CONTROL:
        disk.set_faults(read_mode=MODE_HANG, write_mode=MODE_HANG)
    with contextlib.suppress(epochstore.NoSpaceError):
        write_checkpoint(run, step + 1, 4 * MIB)
    time.sleep(HANG_SECONDS)
    disk.clear_faults()
    is_active = lambda: all(
        device["state"] == "active" for device in pool.get_status()["servers"][FAULTY_SERVER]["devices"]
    )
    assert_true(wait_until(is_active, timeout_seconds=30), "unexpected state: the disk has not returned")
    has_settled = run_wait(pool, 40)
    status = pool.get_status()
    summary = (
        f"`wait` succeeded: {has_settled}; health={status['health']}; the server stores "
        f"{describe_targets(status, FAULTY_SERVER)}, and another {describe_targets(status, 1)}"
    )
    errors = []
    for new_step in range(step + 2, step + 2 + CHECKPOINT_COUNT):
        try:
            write_checkpoint(run, new_step, 4 * MIB)
        except epochstore.NoSpaceError as error:
            errors.append(error)
    assert_true(not errors, f"{len(errors)} of {CHECKPOINT_COUNT} checkpoints of 4 MiB failed: {summary}; {errors[:1]}")
    stored_bytes = [server["storage"]["stored_bytes"] for server in status["servers"]]
    assert_true(stored_bytes[FAULTY_SERVER] < 1.15 * max(stored_bytes[1:]), f"fragments are stored twice: {summary}")
    return summary


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(check_behaviour, server_count=SERVER_COUNT, creates_cluster=False)
