"""At an upgrade, a server must not adopt the disk of a server whose fragments were rebuilt on it.

Under the old release, server 5 fails and is rebuilt. At the upgrade its second disk is exchanged with that of server 6, which then needs some
of its fragments. The disks are returned after one start. The control moves no disk.
It needs EPOCHSTORE_FORMAT_3_BINARY. Promise: OP11. Kind: one failed server, and an operator's mistake.
"""

import os

from unverified_disk_is_read_only import list_unverified_directories

from harness.data_directories import rotate_directories
from harness.servers import ServerProcesses
from support import IS_CONTROL, MIB, assert_equal, assert_true, run_case, wait_until


def check_behaviour(pool):
    rebuilt_index, substitute_index = pool.server_count - 2, pool.server_count - 1
    servers, contents = ServerProcesses(pool, os.environ["EPOCHSTORE_FORMAT_3_BINARY"]), os.urandom(32 * MIB).hex()
    options = ("--servers", pool.server_count, "--targets", 2, "--groups", 1, "--capacity", "128MiB")
    servers.run_command("cluster", "start", "--dir", pool.directory, *options)
    servers.run_command("container", "create", "run", "--redundancy", f"{pool.server_count - 3}+2")
    servers.run_command("put", "run/array", "-", input=contents)
    pool.kill_server(rebuilt_index)
    assert_true(wait_until(lambda: servers.get_status()["servers_down"] == 1, 60), "the server is not marked down")
    servers.run_command("wait", "--timeout", 90)
    servers.run_command("cluster", "stop", "--dir", pool.directory)
    servers = ServerProcesses(pool)
    directories = [servers.list_directories(index)[1] for index in (rebuilt_index, substitute_index)]
    for skipped_indexes in [{rebuilt_index}, set()]:
        servers.stop_servers()
        if not IS_CONTROL:
            rotate_directories(directories)
        servers.start_servers(set(range(pool.server_count)) - skipped_indexes)
        servers.run_command("wait", "--timeout", 90)
        wait_until(lambda: not list_unverified_directories(servers), timeout_seconds=10)
        assert_true(servers.run_command("get", "run/array").stdout == contents, "run/array has wrong bytes")
    assert_equal(servers.list_exited_servers(), [], "servers that refused their returned disks")
    return "both servers accept their returned disks"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=7, creates_cluster=False)
