"""A pool that was restored from a backup must keep serving when a server that was added after the backup starts.

All stopped servers' directories are copied, and the pool is then extended by one server. After the restore the pool accepts a
checkpoint. The added host then starts its server a few times, as a service manager does. That server may exit, but the others must
serve the checkpoint, also after their next restart. The control does not start the added server.
Promises: FM1, FM8, B1. Kind: one server with a pool map from a discarded history; no failure.
"""

import shutil
import time

from harness.servers import ServerProcesses
from support import (
    IS_CONTROL,
    MIB,
    assert_success,
    assert_true,
    describe_process,
    run_case,
    verify_checkpoint,
    wait_until,
    write_checkpoint,
)

START_COUNT = 4
# A server stores a new pool map within 3 s.
MAP_STORE_SECONDS = 4


def check_behaviour(pool):
    indexes, added_index = range(pool.server_count), pool.server_count
    pool.stop_servers()
    for directory in pool.list_data_directories():
        shutil.copytree(directory, directory.with_name("backup"))
    pool.start_servers()
    pool.run_command("cluster", "extend", "--dir", pool.directory, "--add", 1)
    time.sleep(MAP_STORE_SECONDS)
    pool.stop_servers()
    for directory in pool.list_data_directories():
        shutil.rmtree(directory)
        directory.with_name("backup").rename(directory)

    servers = ServerProcesses(pool)
    servers.start_servers(indexes)
    pool.run_command("wait", "--all-up", "--timeout", 90)
    write_checkpoint(pool.open_run(), 1, MIB)
    for _ in range(0 if IS_CONTROL else START_COUNT):
        servers.start_servers([added_index])
        wait_until(lambda: added_index in servers.list_exited_servers(), timeout_seconds=3)
        servers.stop_servers([added_index])
    time.sleep(MAP_STORE_SECONDS)
    exited_indexes = servers.list_exited_servers()
    first_result = pool.run_command("wait", "--timeout", 45, check=False)

    servers.stop_servers()
    servers.start_servers(indexes)
    second_result = pool.run_command("wait", "--timeout", 60, check=False)
    assert_true(
        not exited_indexes and first_result.returncode == 0 and second_result.returncode == 0,
        f"after the added server's start, servers {exited_indexes} exit and `wait` has {describe_process(first_result)}; after a "
        f"restart without it, servers {servers.list_exited_servers()} exit and `wait` has {describe_process(second_result)}",
    )
    with assert_success("a read of the checkpoint that was written after the restore"):
        verify_checkpoint(pool.open_run(), 1)
    return "the restored pool serves its checkpoint"


if __name__ == "__main__":
    run_case(check_behaviour, cluster_arguments=("--groups", 8))
