"""At an upgrade, a server must not adopt another server's data directory that has fragments but no index replica.

Each server has two disks, and the only group has its replicas on first disks. While the pool is stopped for the upgrade, the second disks
of three servers are attached to the wrong hosts. The new release is started and stopped, the disks are returned to their hosts, and an
array is read. The control moves no disk. It needs EPOCHSTORE_FORMAT_3_BINARY.
Promise: OP11. Kind: an operator's mistake, with no failure of a server or disk.
"""

import contextlib
import os
import subprocess
import time

from harness.data_directories import rotate_directories
from harness.servers import ServerProcesses
from support import IS_CONTROL, MIB, assert_true, run_case

MOVED_INDEXES = [0, 1, 2]
CONTENTS = "0123456789abcdef" * 2 * MIB


def check_behaviour(pool):
    servers, indexes = ServerProcesses(pool, os.environ["EPOCHSTORE_FORMAT_3_BINARY"]), range(pool.server_count)
    options = ("--servers", pool.server_count, "--targets", 2, "--groups", 1)
    servers.run_command("cluster", "start", "--dir", pool.directory, *options)
    servers.run_command("container", "create", "run")
    servers.run_command("put", "run/array", "-", input=CONTENTS)
    # A server stores a new pool map within 3 s.
    time.sleep(4)
    servers.run_command("cluster", "stop", "--dir", pool.directory)
    directories = [servers.list_directories(index)[1] for index in MOVED_INDEXES]
    if not IS_CONTROL:
        rotate_directories(directories)
    servers = ServerProcesses(pool)
    servers.start_servers(indexes)
    servers.run_command("wait", "--all-up", "--timeout", 10, check=False)
    is_written = False
    with contextlib.suppress(subprocess.TimeoutExpired):
        is_written = servers.run_command("put", "run/new", "-", input=CONTENTS, timeout=15, check=False).returncode == 0
    # The sweep deletes only copies below the expiry fence, which trails by up to 75 s.
    time.sleep(90)
    refusing_indexes = servers.list_exited_servers()
    servers.stop_servers()
    if not IS_CONTROL:
        rotate_directories(directories[::-1])
    servers.start_servers(indexes)
    servers.run_command("wait", "--all-up", "--timeout", 30, check=False)
    label = f"servers {refusing_indexes} refused the moved disks, and {servers.list_exited_servers()} their own"
    for name in ["array", "new"] if is_written else ["array"]:
        result = servers.run_command("get", f"run/{name}", check=False)
        assert_true(result.stdout == CONTENTS, f"{label}; `get run/{name}` has stderr={result.stderr!r}")
    assert_true(bool(refusing_indexes) != IS_CONTROL and not servers.list_exited_servers(), label)
    return f"{label}; is_written={is_written}"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=8, creates_cluster=False)
