"""A voter that was off during the restoration of a backup must not replace the pool's history when it returns.

Four of five servers are restored, and acknowledge a new container. The fifth then boots with its disk from after the backup, while the
pool service's leader is paused. The control erases the fifth disk first.
Promises: B1, FM2, and docs/operations/operations.md: such a server exits. Kind: one old disk, and one paused server.
"""

import shutil
import signal
import time

import epochstore
from harness.servers import ServerProcesses
from support import IS_CONTROL, assert_true, run_case, wait_until

UNRESTORED_INDEX = 4


def check_behaviour(pool):
    servers, directories = ServerProcesses(pool), pool.list_data_directories()
    pool.run_command("container", "create", "run")
    pool.stop_servers()
    for directory in directories:
        shutil.copytree(directory, directory.with_name("backup"))
    for run_seconds in (0, 0, 0, 4):
        pool.start_servers()
        pool.run_command("put", "run/array", "-", input="discarded")
        time.sleep(run_seconds)
        pool.stop_servers()
    for directory in directories[:UNRESTORED_INDEX]:
        shutil.rmtree(directory)
        directory.with_name("backup").rename(directory)
    servers.start_servers(range(UNRESTORED_INDEX))
    pool.run_command("wait", "--timeout", 90)
    pool.run_command("container", "create", "new")
    pool.run_command("put", "new/array", "-", input="current")
    time.sleep(4)

    if IS_CONTROL:
        shutil.rmtree(directories[UNRESTORED_INDEX])
    leader = servers.processes[pool.get_status()["service_leader"]]
    leader.send_signal(signal.SIGSTOP)
    servers.start_servers([UNRESTORED_INDEX])
    wait_until(servers.list_exited_servers, timeout_seconds=30)
    leader.send_signal(signal.SIGCONT)
    time.sleep(3)
    exited_servers = servers.list_exited_servers()

    servers.stop_servers()
    shutil.rmtree(directories[UNRESTORED_INDEX], ignore_errors=True)
    servers.start_servers(range(pool.server_count))
    pool.run_command("wait", "--all-up", "--timeout", 20, check=False)
    try:
        result = bytes(epochstore.connect(timeout=10).container("new").open_array("array").read(0, 7).value)
    except epochstore.Error as error:
        result = error
    assert_true(
        result == b"current" and set(exited_servers) <= {UNRESTORED_INDEX},
        f"servers {exited_servers} exited; after the unrestored disk was erased and all servers restarted, "
        f"a read of the acknowledged array gives {result!r}",
    )
    return f"the array is intact, and servers {exited_servers} exited"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5, cluster_arguments=("--groups", 10))
