"""At an upgrade, a server that gets a foreign disk instead of its first must refuse it at every start, and its owner must not.

While the pool is stopped, one server's first disk, which has the pool service's files, is exchanged with another's second. Both
servers are started three times, and the disks are returned.
The control moves no disk. It needs EPOCHSTORE_FORMAT_3_BINARY.
Promise: OP11. Kind: an operator's mistake, with no failure of a server or disk.
"""

import os

from harness.data_directories import rotate_directories
from harness.servers import ServerProcesses
from support import IS_CONTROL, MIB, assert_equal, assert_true, run_case, wait_until

MOVED_INDEXES = [4, 5]
CONTENTS = "0123456789abcdef" * 2 * MIB


def check_behaviour(pool):
    servers, indexes = ServerProcesses(pool, os.environ["EPOCHSTORE_FORMAT_3_BINARY"]), range(pool.server_count)
    options = ("--servers", pool.server_count, "--targets", 2, "--groups", 24, "--capacity", "64MiB")
    servers.run_command("cluster", "start", "--dir", pool.directory, *options)
    servers.run_command("container", "create", "run")
    servers.run_command("put", "run/array", "-", input=CONTENTS)
    servers.run_command("wait", "--all-up", "--timeout", 90)
    servers.run_command("cluster", "stop", "--dir", pool.directory)
    directories = [servers.list_directories(index)[target] for target, index in enumerate(MOVED_INDEXES)]
    servers = ServerProcesses(pool)
    if not IS_CONTROL:
        rotate_directories(directories)
        for start_index, started_indexes in enumerate([indexes, MOVED_INDEXES, MOVED_INDEXES]):
            servers.start_servers(started_indexes)
            wait_until(lambda: servers.list_exited_servers() == MOVED_INDEXES, timeout_seconds=60)
            assert_equal(servers.list_exited_servers(), MOVED_INDEXES, f"refusing servers at start {start_index}")
        servers.stop_servers()
        rotate_directories(directories)
    servers.start_servers(indexes)
    wait_until(lambda: servers.list_exited_servers() or are_all_servers_up(servers), timeout_seconds=90)
    errors = {index: servers.read_log(index)[-150:] for index in servers.list_exited_servers()}
    assert_equal(errors, {}, "errors of the servers that refused their own disks")
    servers.run_command("wait", "--all-up", "--timeout", 30)
    assert_true(servers.run_command("get", "run/array").stdout == CONTENTS, "`get run/array` returned other bytes")
    return "no server adopted a foreign disk or refused its own"


def are_all_servers_up(servers):
    return servers.run_command("wait", "--all-up", "--timeout", 5, check=False).returncode == 0


if __name__ == "__main__":
    run_case(check_behaviour, server_count=6, creates_cluster=False)
