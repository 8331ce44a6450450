"""At an upgrade, a server must not create an index replica on another server's disk that it then refuses.

While the pool is stopped for the upgrade, the second disks of three servers are attached to the wrong hosts. The new release runs
for 40 s, with restarts as in the systemd unit, and the disks are returned.
The control moves no disk. It needs EPOCHSTORE_FORMAT_3_BINARY.
Promise: OP11. Kind: an operator's mistake, with no failure of a server or disk.
"""

import os
import shutil
import time

from harness.data_directories import rotate_directories
from harness.servers import ServerProcesses
from support import IS_CONTROL, MIB, assert_true, run_case

MOVED_INDEXES = [1, 2, 3]
CONTENTS = "0123456789abcdef" * 2 * MIB


def check_behaviour(pool, moved_indexes=MOVED_INDEXES, removes_pool_files=False):
    servers, indexes = ServerProcesses(pool, os.environ["EPOCHSTORE_FORMAT_3_BINARY"]), range(pool.server_count)
    options = ("--servers", pool.server_count, "--targets", 2, "--groups", 2, "--capacity", "64MiB")
    servers.run_command("cluster", "start", "--dir", pool.directory, *options)
    servers.run_command("container", "create", "run")
    servers.run_command("put", "run/array", "-", input=CONTENTS)
    # A server stores a new pool map within 3 s.
    time.sleep(4)
    servers.run_command("cluster", "stop", "--dir", pool.directory)
    directories = [servers.list_directories(index)[1] for index in moved_indexes]
    if not IS_CONTROL:
        rotate_directories(directories)
    if removes_pool_files:
        for index in moved_indexes:
            shutil.rmtree(servers.list_directories(index)[0] / "pool")
    servers = ServerProcesses(pool)
    servers.start_servers(indexes)
    for _ in range(20):
        time.sleep(2)
        servers.start_servers(servers.list_exited_servers())
    time.sleep(2)
    refusing_indexes = servers.list_exited_servers()
    servers.stop_servers()
    if not IS_CONTROL:
        rotate_directories(directories[::-1])
    servers.start_servers(indexes)
    servers.run_command("wait", "--all-up", "--timeout", 15, check=False)
    exited_indexes = servers.list_exited_servers()
    errors = [servers.read_log(index)[-85:] for index in exited_indexes]
    label = f"servers {refusing_indexes} refused the moved disks, and {exited_indexes} their own: {errors}"
    result = servers.run_command("get", "run/array", check=False)
    assert_true(result.stdout == CONTENTS, f"{label}; `get run/array` has stderr={result.stderr!r}")
    assert_true(not exited_indexes, label)
    return label


if __name__ == "__main__":
    run_case(check_behaviour, server_count=6, creates_cluster=False)
