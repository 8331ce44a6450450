"""A write must be refused or survive a restart, also if the servers' segment files were replaced by identical copies before it.

A tool that copies each file and renames the copy over it (a defragmenter, `rsync`) runs on the directories of idle, running servers.
A write is acknowledged 5 s later, and the servers restart. The control makes the copies but does not rename them.
Promises: B1, FM9, FM11. Kind: an operator's mistake on all servers, without a failure.
"""

import shutil
import time

import epochstore
from harness.servers import ServerProcesses
from support import IS_CONTROL, assert_true, describe_error, run_case


def check_behaviour(pool):
    servers, indexes = ServerProcesses(pool).adopt_cluster(), range(pool.server_count)
    array = pool.open_run(timeout=10).open_array("array", create=True)
    array.write(0, b"first " * 20_000)
    time.sleep(3)
    for index in indexes:
        for path in list(servers.list_directories(index)[0].glob("segment-*")):
            copy_path = shutil.copy2(path, servers.get_server_directory(index) / "copy")
            if not IS_CONTROL:
                copy_path.rename(path)
    time.sleep(5)
    try:
        array.write(0, b"second" * 20_000)
    except epochstore.Error as error:
        assert_true(not IS_CONTROL, f"the write failed with {describe_error(error)}")
        return f"the write is refused with {describe_error(error)}"
    time.sleep(3)
    health = servers.get_status()["health"]
    servers.stop_servers()
    servers.start_servers(indexes)
    pool.run_command("wait", "--all-up", "--timeout", 20, check=False)
    try:
        result = bytes(epochstore.connect(timeout=10).container("run").open_array("array").read(0, 6).value)
    except epochstore.Error as error:
        result = describe_error(error)
    assert_true(
        result == b"second",
        f"b'second' was acknowledged with health={health}, but after a restart a read gives {result!r}",
    )
    return "the write survives the restart"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5)
