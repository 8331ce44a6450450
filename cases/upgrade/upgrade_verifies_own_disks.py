"""At an upgrade, all disks must become writable without an operator, also those of a server that was down and rebuilt.

Most servers have no index replica, and one has lost the pool service's files.
It needs EPOCHSTORE_FORMAT_3_BINARY. Promises: UP1, OP11. Kind: one failed server, and lost files on another.
"""

import os
import shutil

from unverified_disk_is_read_only import list_unverified_directories

from harness.servers import ServerProcesses
from support import MIB, assert_equal, assert_true, run_case, wait_until

REPLICA_INDEX, REBUILT_INDEX = 0, 17


def check_behaviour(pool):
    servers, contents = ServerProcesses(pool, os.environ["EPOCHSTORE_FORMAT_3_BINARY"]), os.urandom(24 * MIB).hex()
    options = ("--servers", pool.server_count, "--targets", 3, "--groups", 1, "--capacity", "64MiB")
    servers.run_command("cluster", "start", "--dir", pool.directory, *options)
    servers.run_command("container", "create", "run")
    servers.run_command("put", "run/array", "-", input=contents)
    pool.kill_server(REBUILT_INDEX)
    assert_true(wait_until(lambda: servers.get_status()["servers_down"] == 1, 60), "the server is not marked down")
    servers.run_command("wait", "--timeout", 90)
    servers.run_command("cluster", "stop", "--dir", pool.directory)
    shutil.rmtree(servers.list_directories(REPLICA_INDEX)[0] / "pool")
    servers = ServerProcesses(pool)
    servers.start_servers(range(pool.server_count))
    servers.run_command("wait", "--all-up", "--timeout", 90)
    wait_until(lambda: not list_unverified_directories(servers), timeout_seconds=60)
    assert_equal(list_unverified_directories(servers), [], "unverified directories")
    assert_equal(servers.list_exited_servers(), [], "exited servers")
    assert_true(servers.run_command("get", "run/array").stdout == contents, "run/array has wrong bytes")
    return "all disks are verified"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=19, creates_cluster=False)
