"""A voter that returns after `pool recover --lost ... --accept-loss` must exit, and must not undo what was acknowledged since.

Two of five servers are down while the others restart three times. Two of those then get old disks, the third is declared lost, and the
pool acknowledges a new container. At the next cold start the lost server boots too. The control erases its disk first.
Promises: B1, and "Accept a loss" in docs/operations/operations.md. Kind: a documented recovery, then a cold start.
"""

import shutil
import time

import epochstore
from harness.servers import ServerProcesses
from support import IS_CONTROL, assert_true, run_case

LOST_INDEX = 4


def check_behaviour(pool):
    servers, directories = ServerProcesses(pool).adopt_cluster(), pool.list_data_directories()

    def stop_settled_pool():
        pool.run_command("wait", "--timeout", 90)
        time.sleep(4)
        servers.stop_servers()

    pool.run_command("container", "create", "run")
    servers.stop_servers([0, 1])
    stop_settled_pool()
    for directory in directories[2:LOST_INDEX]:
        shutil.copytree(directory, directory.with_name("backup"))
    for _ in range(3):
        servers.start_servers([2, 3, LOST_INDEX])
        stop_settled_pool()
    for directory in directories[2:LOST_INDEX]:
        shutil.rmtree(directory)
        directory.with_name("backup").rename(directory)
    servers.start_servers(range(LOST_INDEX))
    time.sleep(7)
    address = servers.load_configuration(LOST_INDEX)["listen"]
    pool.run_command(
        "pool", "recover", "--pool", pool.directory / "server-key.toml", "--lost", address, "--accept-loss"
    )
    pool.run_command("wait", "--timeout", 90)
    pool.run_command("container", "create", "new")
    pool.run_command("put", "new/array", "-", input="current")
    stop_settled_pool()

    if IS_CONTROL:
        shutil.rmtree(directories[LOST_INDEX])
    servers.start_servers(range(pool.server_count))
    pool.run_command("wait", "--timeout", 15, check=False)
    exited_servers = servers.list_exited_servers()

    servers.stop_servers()
    shutil.rmtree(directories[LOST_INDEX], ignore_errors=True)
    servers.start_servers(range(pool.server_count))
    pool.run_command("wait", "--all-up", "--timeout", 20, check=False)
    try:
        result = bytes(epochstore.connect(timeout=10).container("new").open_array("array").read(0, 7).value)
    except epochstore.Error as error:
        result = error
    assert_true(
        result == b"current" and set(exited_servers) <= {LOST_INDEX},
        f"servers {exited_servers} exited; after the lost server was erased and all restarted, servers "
        f"{servers.list_exited_servers()} exited, and a read of the acknowledged array gives {result!r}",
    )
    return f"the array is intact, and servers {exited_servers} exited"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5, cluster_arguments=("--groups", 10))
