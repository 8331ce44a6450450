"""A server that was added after a backup, and runs during the restored pool's first start, must not keep the pool stopped.

The operator notices the mistake, and stops that server. The restored servers must then serve.
Promises: OP5, FM8. Kind: an operator's mistake in a restore. CASE_CONTROL=1 does not start the added server.
"""

import shutil

from harness.servers import ServerProcesses
from support import (
    IS_CONTROL,
    LocalPool,
    assert_true,
    describe_process,
    run_case,
    verify_checkpoint,
    wait_until,
    write_checkpoint,
)


def check_behaviour(pool: LocalPool) -> str:
    servers, indexes, added_index = ServerProcesses(pool), range(pool.server_count), pool.server_count
    write_checkpoint(pool.open_run(), 1)
    pool.stop_servers()
    for directory in pool.list_data_directories():
        shutil.copytree(directory, directory.with_name("backup"))
    pool.start_servers()
    pool.run_command("cluster", "extend", "--dir", pool.directory, "--add", 1)
    pool.stop_servers()
    for directory in pool.list_data_directories():
        shutil.rmtree(directory)
        directory.with_name("backup").rename(directory)
        directory.with_name("log").unlink()

    servers.start_servers([] if IS_CONTROL else [added_index])
    for index in indexes:
        servers.start_servers([index])
        # Each server must poll the added one before the first election.
        wait_until(lambda index=index: "voters" in servers.read_log(index), timeout_seconds=1)
    servers.stop_servers([added_index])
    result = pool.run_command("wait", "--timeout", 10, check=False)

    # The remedy of docs/operations/operations.md, "Restore a backup".
    servers.stop_servers()
    servers.start_servers(indexes)
    pool.run_command("wait", "--timeout", 90)
    verify_checkpoint(pool.open_run(), 1)
    assert_true(result.returncode == 0, f"`wait` after the added server's stop has {describe_process(result)}")
    return "the restored pool serves"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5, cluster_arguments=("--groups", 8))
