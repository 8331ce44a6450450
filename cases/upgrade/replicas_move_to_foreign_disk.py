"""At an upgrade, a server must not move its index replicas to another server's disk that it then refuses.

While the pool is stopped for the upgrade, the second disks of all servers are attached to the wrong hosts, in the first slot. The new
release is started once, all disks are returned to their original hosts and slots, and an array is read. The control only exchanges the
slots within each host. It needs EPOCHSTORE_FORMAT_3_BINARY.
Promise: OP11. Kind: an operator's mistake, with no failure of a server or disk.
"""

import os
import time

from harness.data_directories import rotate_directories
from harness.servers import ServerProcesses
from support import IS_CONTROL, MIB, assert_true, run_case

MOVED_INDEXES = range(8)
CONTENTS = "0123456789abcdef" * 2 * MIB


def check_behaviour(pool):
    servers, indexes = ServerProcesses(pool, os.environ["EPOCHSTORE_FORMAT_3_BINARY"]), range(pool.server_count)
    options = ("--servers", pool.server_count, "--targets", 2, "--groups", 1, "--capacity", "64MiB")
    servers.run_command("cluster", "start", "--dir", pool.directory, *options)
    servers.run_command("container", "create", "run")
    servers.run_command("put", "run/array", "-", input=CONTENTS)
    # A server stores a new pool map within 3 s.
    time.sleep(4)
    servers.run_command("cluster", "stop", "--dir", pool.directory)
    directories = [servers.list_directories(index)[1] for index in MOVED_INDEXES]
    if not IS_CONTROL:
        rotate_directories(directories)
    for index in MOVED_INDEXES:
        rotate_directories(servers.list_directories(index))
    servers = ServerProcesses(pool)
    servers.start_servers(indexes)
    time.sleep(15)
    refusing_indexes = servers.list_exited_servers()
    servers.stop_servers()
    for index in MOVED_INDEXES:
        rotate_directories(servers.list_directories(index))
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
    run_case(check_behaviour, server_count=8, creates_cluster=False)
