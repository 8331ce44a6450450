"""At an upgrade, a server must verify its own disks although an extension has changed the placement of their fragments.

Under the old release, the pool is extended, server 0 fails, and its fragments are rebuilt. The added servers start the new release with
empty second disks, which costs each stripe at most one fragment. The control keeps their data.
It needs EPOCHSTORE_FORMAT_3_BINARY. Promises: OP4, OP5, UP1. Kind: one failed server, and later replaced disks.
"""

import os
import shutil
import time

from unverified_disk_is_read_only import list_unverified_directories

from harness.servers import ServerProcesses
from support import IS_CONTROL, MIB, assert_equal, assert_true, run_case, wait_until

ADDED_SERVER_COUNT = 4


def create_extended_pool(pool, contents, rebuilt_index=0, early_added_count=0):
    """Leave a stopped pool of format 3 in which no server needs a fragment of server `rebuilt_index`.

    `early_added_count` servers are added before `contents` is written.
    """
    servers = ServerProcesses(pool, os.environ["EPOCHSTORE_FORMAT_3_BINARY"])
    options = ("--servers", pool.server_count, "--targets", 2, "--groups", 1, "--capacity", "128MiB")
    servers.run_command("cluster", "start", "--dir", pool.directory, *options)
    if early_added_count:
        servers.run_command("cluster", "extend", "--dir", pool.directory, "--add", early_added_count)
    servers.run_command("container", "create", "run", "--redundancy", "4+2")
    servers.run_command("put", "run/array", "-", input=contents)
    servers.run_command("cluster", "extend", "--dir", pool.directory, "--add", ADDED_SERVER_COUNT)
    pool.server_count += early_added_count + ADDED_SERVER_COUNT
    # A server stores a new pool map within 3 s.
    time.sleep(4)
    pool.kill_server(rebuilt_index)
    assert_true(wait_until(lambda: servers.get_status()["servers_down"] == 1, 60), "the server is not marked down")
    servers.run_command("wait", "--timeout", 90)
    servers.run_command("cluster", "stop", "--dir", pool.directory)


def check_behaviour(pool):
    servers, contents = ServerProcesses(pool), os.urandom(32 * MIB).hex()
    create_extended_pool(pool, contents)
    for index in [] if IS_CONTROL else range(pool.server_count - ADDED_SERVER_COUNT, pool.server_count):
        shutil.rmtree(servers.list_directories(index)[1])
    servers.start_servers(range(pool.server_count))
    wait_until(
        lambda: (
            servers.list_exited_servers()
            or servers.run_command("wait", "--all-up", "--timeout", 5, check=False).returncode == 0
        ),
        timeout_seconds=90,
    )
    errors = {index: servers.read_log(index)[-165:] for index in servers.list_exited_servers()}
    assert_equal(errors, {}, "errors of exited servers")
    servers.run_command("wait", "--all-up", "--timeout", 60)
    assert_true(servers.run_command("get", "run/array").stdout == contents, "run/array has wrong bytes")
    wait_until(lambda: not list_unverified_directories(servers), timeout_seconds=60)
    assert_equal(list_unverified_directories(servers), [], "unverified directories")
    return "all disks are verified"


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
