"""One server that returns with its old disk must not make the pool forget acknowledged changes, in any start order.

Servers 3 and 4 are stopped for maintenance. Server 0 is moved to a new disk, and a container is written. After a full
stop, server 0 boots with its original disk, and servers 1 and 2 boot 15 s after the others.
Promises: FM2, OP5. Kind: one old disk. The control stops servers 3 and 4 with SIGKILL instead of SIGTERM.
"""

import signal
import time

from harness.servers import ServerProcesses
from support import IS_CONTROL, assert_true, describe_process, run_case, run_process


def check_behaviour(pool):
    servers = ServerProcesses(pool).adopt_cluster()
    for index in (3, 4):
        servers.stop_servers([index], signal.SIGKILL if IS_CONTROL else signal.SIGTERM)
        pool.run_command("wait", "--timeout", 30)
    servers.stop_servers()
    directory = servers.list_directories(0)[0]
    original_directory = directory.rename(directory.with_name("original"))
    run_process("cp", "-a", "--sparse=always", original_directory, directory, check=True)
    servers.start_servers([0, 1, 2])
    pool.run_command("wait", "--timeout", 45)
    pool.run_command("container", "create", "run")
    pool.run_command("put", "run/array", "-", input="acknowledged")
    servers.stop_servers()

    directory.rename(directory.with_name("unmounted"))
    original_directory.rename(directory)
    servers.start_servers([0, 3, 4])
    pool.run_command("wait", "--timeout", 15, check=False)
    servers.start_servers([1, 2])
    time.sleep(3)
    pool.run_command("wait", "--all-up", "--timeout", 20, check=False)
    result = pool.run_command("get", "run/array", check=False)
    detail = f"`get` has {describe_process(result)}; exited servers: {servers.list_exited_servers()}"
    assert_true(result.stdout == "acknowledged", f"the acknowledged array is lost: {detail}")
    return detail


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5, cluster_arguments=("--groups", 5))
