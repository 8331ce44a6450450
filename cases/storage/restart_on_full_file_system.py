"""A pool must restart and serve reads on file systems that another process has filled (LI3, LI6).

The run has small values, so each server's log is about 10 MiB, and for the last restart over 64 MiB. Each server has a file
system of its own.
Kind: full file systems and a restart. A failover writes new images of the log, which the spare file cannot hold, and
the servers wait for space without a bound. The control leaves the free space.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from harness.block_devices import FaultyDisk
from harness.data_directories import fill_file_system, move_target
from harness.namespaces import enter_mount_namespace
from support import (
    IS_CONTROL,
    MIB,
    assert_success,
    assert_true,
    describe_process,
    retry_call,
    run_case,
    verify_checkpoint,
    write_checkpoint,
)

# The count and size of the values that are added before each restart.
ADDED_VALUES = [(8000, 2000), (0, 0), (0, 0), (56000, 2000)]


def check_behaviour(pool):
    pool.create_cluster()
    pool.stop_servers()
    disks = [FaultyDisk(f"disk-{index}", size_mib=768) for index in range(pool.server_count)]
    for index, disk in enumerate(disks):
        move_target(pool, index, 0, disk.mount_point)
    pool.start_servers()
    run = pool.open_run()
    write_checkpoint(run, 1, 16 * MIB)
    values = run.open_object(1)
    filler_paths = []
    for restart_index, (value_count, value_bytes) in enumerate(ADDED_VALUES):
        while value_count and filler_paths:
            filler_paths.pop().unlink(missing_ok=True)

        def put_value(index):
            # The servers measure the freed space only periodically.
            retry_call(
                lambda: values.put(f"{restart_index}-{index}", "akey", os.urandom(value_bytes)),
                "a put",
                timeout_seconds=20,
            )

        with ThreadPoolExecutor(32) as executor:
            list(executor.map(put_value, range(value_count)))
        log_mib = max(server["storage"]["log_bytes"] for server in pool.get_status()["servers"]) / MIB
        pool.stop_servers()
        filler_paths += [fill_file_system(disk.mount_point) for disk in ([] if IS_CONTROL else disks)]
        result = pool.start_servers("--timeout", 45, check=False)
        label = f"restart {restart_index + 1} with a log of {log_mib:.1f} MiB"
        assert_true(result.returncode == 0, f"{label}: {describe_process(result)}")
        with assert_success(f"a read after {label}"):
            verify_checkpoint(pool.open_run(), 1)
    return f"the pool serves after {len(ADDED_VALUES)} restarts, the last with a log of {log_mib:.1f} MiB"


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(check_behaviour, creates_cluster=False)
