"""A restore that copies one server's backup over its directory, without emptying it, must not stop the pool.

`cp -a`, `tar x` and `rsync -a` keep the segment files that were created after the backup. The other servers are restored exactly.
Promises: FM12, FM2. Kind: an operator's mistake in a restore. CASE_CONTROL=1 empties every directory first.
"""

import shutil

from harness.servers import ServerProcesses
from support import (
    IS_CONTROL,
    MIB,
    LocalPool,
    assert_true,
    describe_process,
    run_case,
    verify_checkpoint,
    write_checkpoint,
)


def restore_servers(pool: LocalPool, servers: ServerProcesses, unemptied_index: int | None) -> None:
    for index, directory in enumerate(pool.list_data_directories()):
        if index != unemptied_index:
            shutil.rmtree(directory)
        shutil.copytree(directory.with_name("backup"), directory, dirs_exist_ok=True)
    servers.start_servers(range(pool.server_count))


def check_behaviour(pool: LocalPool) -> str:
    servers = ServerProcesses(pool)
    write_checkpoint(pool.open_run(), 1)
    unemptied_index = min(set(range(pool.server_count)) - set(pool.get_status()["service_voters"]))
    pool.stop_servers()
    for directory in pool.list_data_directories():
        shutil.copytree(directory, directory.with_name("backup"))
    pool.start_servers()
    pool.run_command("put", "run/array", "-", input="x" * (80 * MIB))
    for _ in range(2):
        pool.stop_servers()
        pool.start_servers()
    pool.stop_servers()
    restore_servers(pool, servers, None if IS_CONTROL else unemptied_index)
    result = pool.run_command("wait", "--timeout", 10, check=False)

    # The remedy of docs/operations/operations.md, "Restore a backup".
    servers.stop_servers()
    restore_servers(pool, servers, None)
    pool.run_command("wait", "--timeout", 90)
    verify_checkpoint(pool.open_run(), 1)
    assert_true(result.returncode == 0, f"`wait` beside the leftover segments has {describe_process(result)}")
    return "the restored pool serves"


if __name__ == "__main__":
    run_case(check_behaviour, cluster_arguments=("--capacity", "512MiB", "--groups", 16))
