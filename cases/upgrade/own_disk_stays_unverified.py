"""At an upgrade, the disks of a rebuilt server must become writable without an operator, also in a pool that was extended twice.

No server needs their fragments, which were written between the extensions.
It needs EPOCHSTORE_FORMAT_3_BINARY. Promise: UP1. Kind: one failed server.
"""

import os

from extended_pool_refuses_own_disk import create_extended_pool
from unverified_disk_is_read_only import list_unverified_directories

from harness.servers import ServerProcesses
from support import MIB, assert_equal, assert_true, run_case, wait_until


def check_behaviour(pool):
    servers, contents = ServerProcesses(pool), os.urandom(32 * MIB).hex()
    create_extended_pool(pool, contents, rebuilt_index=7, early_added_count=2)
    servers.start_servers(range(pool.server_count))
    servers.run_command("wait", "--all-up", "--timeout", 90)
    assert_true(servers.run_command("get", "run/array").stdout == contents, "run/array has wrong bytes")
    wait_until(lambda: not list_unverified_directories(servers), timeout_seconds=10)
    assert_equal(list_unverified_directories(servers), [], "unverified directories")
    return "all disks are verified"


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
