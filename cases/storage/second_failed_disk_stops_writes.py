"""After one disk fails on each of two servers in a pool that is 55% full, writes must succeed and rebuild must finish.

Each of eight servers has two disks. A disk fails at a restart, because its superblock cannot be opened. The control fails only one disk.
Promises: FM1, FM8, OP9. Kind: two disk faults, one after the other.
"""

import shutil

from harness.servers import ServerProcesses
from support import IS_CONTROL, MIB, assert_true, retry_call, run_case, write_checkpoint

SERVER_COUNT, CAPACITY_MIB, FILLED_FRACTION = 8, 64, 0.55


def check_behaviour(pool):
    servers = ServerProcesses(pool).adopt_cluster()
    run, step = pool.open_run(), 0
    while pool.get_status()["stored_bytes"] < FILLED_FRACTION * SERVER_COUNT * 2 * CAPACITY_MIB * MIB:
        step += 1
        write_checkpoint(run, step, 24 * MIB)
    for index in range(1 if IS_CONTROL else 2):
        servers.stop_servers([index])
        directory = servers.list_directories(index)[1]
        shutil.rmtree(directory)
        (directory / "superblock").mkdir(parents=True)
        servers.start_servers([index])
        pool.run_command("wait", "--all-up", "--timeout", 30, check=False)
    status = pool.get_status()
    summary = f"health={status['health']}, states {[server['state'] for server in status['servers'][:2]]}"
    retry_call(
        lambda: write_checkpoint(run, step + 1, 4 * MIB), f"{summary}; a checkpoint of 4 MiB", timeout_seconds=40
    )
    assert_true(
        pool.run_command("wait", "--timeout", 90, check=False).returncode == 0, f"{summary}; rebuild does not finish"
    )
    return summary


if __name__ == "__main__":
    run_case(check_behaviour, SERVER_COUNT, cluster_arguments=("--targets", 2, "--capacity", f"{CAPACITY_MIB}MiB"))
