"""A pool of five that was stopped cleanly, one server after another, must start although the last two do not boot.

The control starts the same three servers after a simultaneous stop.
Promises: OP5 (the pool serves with three voters), FM1. Kind: an ordinary shutdown, and two failed servers.
"""

import time

from harness.servers import ServerProcesses
from support import IS_CONTROL, assert_equal, assert_true, run_case


def check_behaviour(pool):
    servers = ServerProcesses(pool).adopt_cluster()
    pool.run_command("container", "create", "run")
    pool.run_command("put", "run/array", "-", input="data")
    for index in () if IS_CONTROL else range(pool.server_count):
        servers.stop_servers([index])
        time.sleep(2)
    servers.stop_servers()
    servers.start_servers(range(pool.server_count - 2))
    result = pool.run_command("wait", "--timeout", 20, check=False)
    cause = servers.read_log(2).rpartition("cause=")[2][:170].strip()
    assert_true(result.returncode == 0, f"three of five servers with current disks do not serve: cause={cause}")
    assert_equal(pool.run_command("get", "run/array").stdout, "data", "the array")
    return "three of five servers serve"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5, cluster_arguments=("--groups", 10))
