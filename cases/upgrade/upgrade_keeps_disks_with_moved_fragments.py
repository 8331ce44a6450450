"""At an upgrade, a server must accept its own disks, also if all their fragments were deleted or rebuilt on other servers.

Each server has four disks, and most have no index replica. One server misses a deletion and a rebuild, and returns with the new release.
It needs EPOCHSTORE_FORMAT_3_BINARY. Promises: UP1, OP10. Kind: one failed server.
"""

import os
import time

from harness.servers import ServerProcesses
from support import MIB, assert_true, run_case

CONTENTS = "0123456789abcdef" * 4 * MIB


def check_behaviour(pool):
    servers, indexes = ServerProcesses(pool, os.environ["EPOCHSTORE_FORMAT_3_BINARY"]), range(pool.server_count)
    options = ("--servers", pool.server_count, "--targets", 4, "--groups", 2)
    servers.run_command("cluster", "start", "--dir", pool.directory, *options)
    servers.adopt_cluster()
    for container in ("run", "deleted"):
        servers.run_command("container", "create", container)
        servers.run_command("put", f"{container}/array", "-", input=CONTENTS)
    # A server stores a new pool map within 3 s.
    time.sleep(4)
    servers.stop_servers([7])
    servers.run_command("container", "delete", "deleted")
    servers.run_command("wait", "--timeout", 120)
    servers.stop_servers()
    servers = ServerProcesses(pool)
    servers.start_servers(indexes)
    servers.run_command("wait", "--all-up", "--timeout", 60)
    assert_true(servers.run_command("get", "run/array").stdout == CONTENTS, "the array has other contents")
    assert_true(not servers.list_exited_servers(), f"servers {servers.list_exited_servers()} have exited")
    return "all servers accept their disks"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=20, creates_cluster=False)
