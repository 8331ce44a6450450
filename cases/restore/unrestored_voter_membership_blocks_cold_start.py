"""A voter that missed a restoration must not keep the other four from starting, also if disks were replaced since the backup.

After the backup, two servers get empty disks, one after the other. Four of five servers are restored, and acknowledge a new container.
At the next cold start the fifth boots too, with its disk from after the backup. The control erases that disk first.
Promises: FM2, OP5, and docs/operations/operations.md: such a server exits. Kind: one old disk.
"""

import shutil
import time

from harness.servers import ServerProcesses
from support import IS_CONTROL, assert_true, run_case

UNRESTORED_INDEX = 4


def check_behaviour(pool):
    servers, directories = ServerProcesses(pool), pool.list_data_directories()
    pool.run_command("container", "create", "run")
    pool.stop_servers()
    for directory in directories:
        shutil.copytree(directory, directory.with_name("backup"))
    for directory in directories[:2]:
        shutil.rmtree(directory)
        pool.start_servers()
        pool.run_command("wait", "--all-up", "--timeout", 90)
        time.sleep(4)
        pool.stop_servers()
    for run_seconds in (0, 4):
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
    servers.stop_servers()

    if IS_CONTROL:
        shutil.rmtree(directories[UNRESTORED_INDEX])
    servers.start_servers(range(pool.server_count))
    result = pool.run_command("wait", "--timeout", 45, check=False)
    cause = servers.read_log(2).rpartition("cause=")[2][:170].partition("\n")[0]
    assert_true(
        result.returncode == 0,
        f"the pool does not start, servers {servers.list_exited_servers()} exited, cause={cause}",
    )
    assert_true(pool.run_command("get", "new/array").stdout == "current", "the array has wrong contents")
    return "the pool serves the acknowledged array"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5, cluster_arguments=("--groups", 10))
