"""Damage to the last acknowledged batch on all index replicas must give the right value or an error (FM11, FM12, FM17, B5).

All servers lose power directly after an acknowledged write, and one byte of that write is flipped in every segment file.
Flushes are slow, and every write that is not flushed is lost, so only what precedes the acknowledgment survives. An error must
last, and name the servers that the group waits for.
Kind: more damage than the redundancy covers. The watermark lags, so recovery takes the batch for a torn tail, and a read
returns the previous value. In the control the power loss follows 3 s later, when the watermark covers the write.
"""

import os
import re
import time

import epochstore
from harness.block_devices import FaultyDisk, cut_power
from harness.data_directories import move_target
from harness.namespaces import enter_mount_namespace
from support import IS_CONTROL, assert_equal, assert_true, describe_error, run_case

OLD_VALUE, NEW_VALUE = b"old value " * 8, b"acknowledged value " * 8
FLUSH_DELAY_MICROSECONDS = 200_000
READ_SECONDS = 30


def write_before_power_loss(pool, disks, values):
    for disk in disks:
        disk.set_faults(flush_delay_microseconds=FLUSH_DELAY_MICROSECONDS, is_loss_total=1)
    values.put("dkey", "akey", NEW_VALUE)
    time.sleep(3 if IS_CONTROL else 0)
    cut_power(pool, disks)


def flip_value_copies(directories):
    """Return the count of segment files that have the value."""
    copy_count = 0
    for path in (path for directory in directories for path in directory.glob("segment-*")):
        offset = path.read_bytes().find(NEW_VALUE)
        if offset >= 0:
            copy_count += 1
            with open(path, "r+b") as file:
                os.pwrite(file.fileno(), bytes([NEW_VALUE[0] ^ 1]), offset)
                os.fsync(file.fileno())
    return copy_count


def check_behaviour(pool):
    pool.create_cluster()
    pool.stop_servers()
    disks = [FaultyDisk(f"disk-{index}", size_mib=256) for index in range(pool.server_count)]
    directories = [move_target(pool, index, 0, disk.mount_point) for index, disk in enumerate(disks)]
    pool.start_servers()
    values = pool.open_run().open_object(1)
    values.put("dkey", "akey", OLD_VALUE)
    time.sleep(2)
    write_before_power_loss(pool, disks, values)
    copy_count = flip_value_copies(directories)
    assert_true(copy_count > 0, "after the power loss, no segment has the acknowledged value")
    pool.start_servers("--timeout", 20, check=False)
    label, deadline = f"after one flipped bit in each of {copy_count} replicas", time.monotonic() + READ_SECONDS
    while True:
        try:
            entry = pool.open_run(timeout=10).open_object(1).get("dkey", "akey").value
            break
        except epochstore.Error as error:
            if time.monotonic() > deadline:
                is_named = re.search(r"\bservers? \[?\d", str(error)) and not isinstance(
                    error, epochstore.NotFoundError
                )
                assert_true(is_named, f"{label}, the error names no replica: {describe_error(error)}")
                return f"the read fails with {describe_error(error)[:300]}"
            time.sleep(1)
    assert_equal(entry and bytes(entry.value), NEW_VALUE, f"{label}, health={pool.get_status()['health']}")
    return "the acknowledged value is readable"


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(check_behaviour, creates_cluster=False)
