"""Servers with intact disks must not convert in a trial of the new release, also if another tried server has a damaged superblock.

A pool of ten is stopped, the new release is tried on four servers, and the old release is then started on all. The first of the four has
a zeroed superblock, and may convert. The control has no damage. It needs EPOCHSTORE_FORMAT_3_BINARY.
Promises: UP3, FM12. Kind: one damaged file on one server.
"""

import os
import time

from harness.servers import ServerProcesses
from support import IS_CONTROL, MIB, assert_true, describe_process, run_case

TRIED_INDEXES = (0, 1, 2, 3)


def check_behaviour(pool):
    servers = ServerProcesses(pool, os.environ["EPOCHSTORE_FORMAT_3_BINARY"])
    servers.run_command("cluster", "start", "--dir", pool.directory, "--servers", pool.server_count, "--groups", 10)
    servers.run_command("container", "create", "run")
    servers.run_command("put", "run/array", "-", input="x" * 8 * MIB)
    # A server stores a new pool map within 3 s.
    time.sleep(4)
    servers.run_command("cluster", "stop", "--dir", pool.directory)
    if not IS_CONTROL:
        path = servers.list_directories(TRIED_INDEXES[0])[0] / "superblock"
        path.write_bytes(bytes(path.stat().st_size))
    servers.start_servers(TRIED_INDEXES, "epochstore")
    time.sleep(8)
    servers.stop_servers()
    servers.start_servers(range(pool.server_count))
    time.sleep(5)
    exited_indexes = servers.list_exited_servers()
    result = servers.run_command("get", "run/array", check=False)
    detail = f"the old release exits on servers {exited_indexes}, and its `get` has {describe_process(result)}"
    assert_true(set(exited_indexes) <= {TRIED_INDEXES[0]}, detail)
    return detail


if __name__ == "__main__":
    run_case(check_behaviour, server_count=10, creates_cluster=False)
