"""At an upgrade, two servers must accept their own disks after one start with exchanged ones that have no fragments.

The control moves no disk.
It needs EPOCHSTORE_FORMAT_3_BINARY. Promise: OP11. Kind: an operator's mistake.
"""

import os

from unverified_disk_is_read_only import list_unverified_directories

from harness.data_directories import rotate_directories
from harness.servers import ServerProcesses
from support import IS_CONTROL, LocalPool, assert_equal, run_case, wait_until


def check_behaviour(pool: LocalPool) -> str:
    servers, indexes = ServerProcesses(pool, os.environ["EPOCHSTORE_FORMAT_3_BINARY"]), range(pool.server_count)
    options = ("--servers", pool.server_count, "--targets", 2, "--groups", 1, "--capacity", "128MiB")
    servers.run_command("cluster", "start", "--dir", pool.directory, *options)
    servers.run_command("cluster", "stop", "--dir", pool.directory)
    servers = ServerProcesses(pool)
    directories = [servers.list_directories(index)[1] for index in indexes[-2:]]
    for _ in range(2):
        servers.stop_servers()
        if not IS_CONTROL:
            rotate_directories(directories)
        servers.start_servers(indexes)
        wait_until(
            lambda: (
                servers.list_exited_servers()
                or servers.run_command("wait", "--all-up", "--timeout", 2, check=False).returncode == 0
            ),
            timeout_seconds=90,
        )
        wait_until(lambda: not list_unverified_directories(servers), timeout_seconds=10)
    assert_equal(servers.list_exited_servers(), [], "servers that refused their returned disks")
    return "both servers accept their returned disks"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=7, creates_cluster=False)
