"""`pool recover` must not silently remove a quota, also if no remaining server has a trace of it.

Three of five servers lose their disks, and the other two get disks from before `container set-quota`. A refusal is
accepted. In the control those two keep their current disks.
Promises: LI7, OP14. Kind: more than two failures, which the command exists for.
"""

import shutil

from harness.data_directories import restore_disk, save_disk
from harness.servers import start_server
from recovery_support import run_recovery
from support import IS_CONTROL, MIB, assert_true, describe_process, run_case, wait_until


def check_behaviour(pool):
    pool.run_command("container", "create", "run")
    pool.stop_servers()
    for index in (0, 1):
        save_disk(pool, index)
    pool.start_servers()
    pool.run_command("container", "set-quota", "run", 64 * MIB)
    pool.stop_servers()
    for index, directory in enumerate(pool.list_data_directories()):
        if index >= 2:
            shutil.rmtree(directory)
        elif not IS_CONTROL:
            restore_disk(pool, index)
        start_server(pool, index)

    results = []

    def try_recovery():
        """The command fails until all servers listen."""
        results.append(run_recovery(pool))
        return results[-1].returncode == 0 or "--accept-loss" in results[-1].stderr

    assert_true(wait_until(try_recovery, 30), f"`pool recover` has {describe_process(results[-1])}")
    if results[-1].returncode != 0:
        return f"`pool recover` reports the loss with {describe_process(results[-1])}"
    pool.run_command("wait", "--timeout", 60)
    quotas = [container["quota_bytes"] for container in pool.get_status()["containers"]]
    assert_true(quotas == [64 * MIB], f"`pool recover` succeeded, and the quota is gone: {quotas}")
    return "the quota is kept"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5, cluster_arguments=("--groups", 1))
