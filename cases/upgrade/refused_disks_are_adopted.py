"""At an upgrade, two servers that have refused each other's disks must not adopt them after a restart.

All disks but the first are exchanged between two servers, which are restarted as by the systemd unit. The disks are then returned.
With MOVED_DISK_COUNT=1 they run for 90 s, which must not count as a verification either.
The control moves no disk. It needs EPOCHSTORE_FORMAT_3_BINARY.
Promise: OP11. Kind: an operator's mistake, with no failure of a server or disk.
"""

import os
import time

from pool_files_on_foreign_disk import are_all_servers_up

from harness.data_directories import rotate_directories
from harness.servers import ServerProcesses
from support import IS_CONTROL, MIB, assert_equal, assert_true, run_case, wait_until

MOVED_INDEXES = [2, 3]
MOVED_DISK_COUNT = int(os.environ.get("MOVED_DISK_COUNT", 2))
RUN_SECONDS = 90 if MOVED_DISK_COUNT == 1 else 18
CONTENTS = "0123456789abcdef" * 2 * MIB


def exchange_disks(servers):
    for directories in [] if IS_CONTROL else zip(*(servers.list_directories(index)[1:] for index in MOVED_INDEXES)):
        rotate_directories(list(directories))


def check_behaviour(pool):
    servers, indexes = ServerProcesses(pool, os.environ["EPOCHSTORE_FORMAT_3_BINARY"]), range(pool.server_count)
    options = ("--servers", pool.server_count, "--targets", 1 + MOVED_DISK_COUNT, "--groups", 1, "--capacity", "64MiB")
    servers.run_command("cluster", "start", "--dir", pool.directory, *options)
    servers.run_command("container", "create", "run")
    servers.run_command("put", "run/array", "-", input=CONTENTS)
    # A server stores a new pool map within 3 s.
    time.sleep(4)
    servers.run_command("cluster", "stop", "--dir", pool.directory)
    exchange_disks(servers)
    servers = ServerProcesses(pool)
    servers.start_servers(indexes)
    for _ in range(RUN_SECONDS // 2):
        time.sleep(2)
        servers.start_servers(servers.list_exited_servers())
    servers.stop_servers()
    exchange_disks(servers)
    servers.start_servers(indexes)
    wait_until(lambda: servers.list_exited_servers() or are_all_servers_up(servers), timeout_seconds=90)
    errors = {index: servers.read_log(index)[-100:] for index in servers.list_exited_servers()}
    assert_equal(errors, {}, "errors of the servers that refused their own disks")
    assert_true(servers.run_command("get", "run/array").stdout == CONTENTS, "`get run/array` returned other bytes")
    return "no server adopted a foreign disk"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=6, creates_cluster=False)
