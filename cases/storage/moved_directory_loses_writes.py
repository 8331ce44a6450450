"""A write must survive, or be refused, while the data directories are absent from their configured paths.

An operator copies each running server's directory, moves the original away, and after the write renames the copy.
The control only copies. Promises: B1, FM9. Kind: an operator's mistake on all servers.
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
    pool.run_command("wait", "--timeout", 60)
    time.sleep(3)
    for index in indexes:
        directory = servers.list_directories(index)[0]
        shutil.copytree(directory, directory.with_name("new"))
        if not IS_CONTROL:
            directory.rename(directory.with_name("old"))
    try:
        array.write(0, b"second" * 20_000)
    except epochstore.Error as error:
        assert_true(not IS_CONTROL, f"the write failed with {describe_error(error)}")
        return f"the write is refused with {describe_error(error)}"
    health = servers.get_status()["health"]
    for index in () if IS_CONTROL else indexes:
        directory = servers.list_directories(index)[0]
        directory.with_name("new").rename(directory)
    servers.stop_servers()
    servers.start_servers(indexes)
    pool.run_command("wait", "--all-up", "--timeout", 20, check=False)
    try:
        result = bytes(epochstore.connect(timeout=5).container("run").open_array("array").read(0, 6).value)
    except epochstore.Error as error:
        result = describe_error(error)
    message = f"b'second' was acknowledged with health={health}"
    assert_true(result == b"second", f"{message}, but after a restart a read gives {result!r}")
    return "the write survives the restart"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5)
