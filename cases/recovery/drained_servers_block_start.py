"""A pool must start once all servers that were up are back, without the servers whose drain has finished.

Seven of 14 servers are drained, but not yet excluded, when the pool stops. They do not start again. The other seven have
all data and all voters. The control excludes the drained servers first.
Promises: OP5, FM8.
"""

import time

from rack_support import RackPool
from support import IS_CONTROL, MIB, assert_true, run_case, verify_checkpoint, write_checkpoint

SERVER_COUNT = 14
# Servers store a new map within this time.
MAP_STORAGE_SECONDS = 4


def check_behaviour(pool):
    servers = RackPool(pool).create_pool(list(range(SERVER_COUNT)), "--groups", SERVER_COUNT)
    write_checkpoint(pool.open_run(), 1, 4 * MIB)
    drained_servers, remaining_servers = range(SERVER_COUNT // 2), range(SERVER_COUNT // 2, SERVER_COUNT)
    pool.run_command("pool", "drain", *drained_servers)
    pool.run_command("wait", "--all-up", "--timeout", 90)
    if IS_CONTROL:
        pool.run_command("pool", "exclude", *drained_servers)
    time.sleep(MAP_STORAGE_SECONDS)
    servers.stop_servers()

    servers.start_servers(remaining_servers)
    result = pool.run_command("wait", "--timeout", 20, check=False)
    lines = [line for index in remaining_servers for line in servers.read_log(index).splitlines() if "cause=" in line]
    assert_true(
        result.returncode == 0,
        f"the pool does not start: {result.stderr} {[line.partition('cause=')[2] for line in lines[-1:]]}",
    )
    verify_checkpoint(pool.open_run(), 1)
    return "the pool started"


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
