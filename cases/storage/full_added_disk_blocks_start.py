"""A server must start and serve if a disk that is added to it has a full file system (OP9, OP10, FM8, LI6).

Its other disk works and has all of its data.
Kind: one full file system. The start moves half of the index replicas to the new disk, and waits for that
write without a bound or a log message. The control leaves the free space.
"""

import os

from harness.block_devices import FaultyDisk
from harness.data_directories import fill_file_system
from harness.namespaces import enter_mount_namespace
from storage_support import run_wait
from support import (
    IS_CONTROL,
    MIB,
    assert_success,
    assert_true,
    describe_process,
    run_case,
    verify_checkpoint,
    write_checkpoint,
)

EXTENDED_SERVER = 0


def check_behaviour(pool):
    pool.create_cluster()
    write_checkpoint(pool.open_run(), 1, 32 * MIB)
    disk = FaultyDisk("disk", size_mib=128)
    directory = disk.mount_point / "epochstore"
    directory.mkdir()
    if not IS_CONTROL:
        path = fill_file_system(disk.mount_point)
        os.truncate(path, path.stat().st_size - MIB)
    directories = pool.load_configuration(EXTENDED_SERVER)["directories"]
    pool.update_configuration(EXTENDED_SERVER, directories=[*directories, directory])
    pool.kill_server(EXTENDED_SERVER)
    result = pool.start_servers("--timeout", 60, check=False)
    state = "runs without serving" if pool.is_server_running(EXTENDED_SERVER) else "has exited"
    assert_true(result.returncode == 0, f"the server {state}: {describe_process(result)}")
    with assert_success("a checkpoint after the start"):
        write_checkpoint(pool.open_run(), 2, 32 * MIB)
        for step in (1, 2):
            verify_checkpoint(pool.open_run(), step)
    assert_true(run_wait(pool, 45, "--all-up"), "the server has started, but `wait --all-up` does not succeed")
    return "the server serves, and redundancy is complete"


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(check_behaviour, creates_cluster=False)
