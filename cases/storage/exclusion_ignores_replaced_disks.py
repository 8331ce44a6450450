"""`pool exclude` must refuse a server that is down if two replaced disks make it the third loss of a stripe.

Two servers get empty disks while a third is rebooting. `wait --all-up` waits for the third, so the operator excludes it, as
the manual advises, and retires it if the command succeeds. The control replaces only one disk.
Promise: OP8. Kind: a safety check ignores replaced disks; three servers are affected, one of them only briefly.
"""

import shutil
import signal
import time

from harness.servers import ServerProcesses
from support import (
    IS_CONTROL,
    MIB,
    assert_success,
    assert_true,
    describe_process,
    is_command_refusal,
    run_case,
    verify_checkpoint,
    write_checkpoint,
)


def check_behaviour(pool):
    servers = ServerProcesses(pool).adopt_cluster()
    write_checkpoint(pool.open_run(), 1, 32 * MIB)
    pool.run_command("wait", "--all-up", "--timeout", 60)
    voters = servers.get_status()["service_voters"]
    rebooting_index, *replaced_indexes = [index for index in range(pool.server_count) if index not in voters]
    replaced_indexes = replaced_indexes[: 1 if IS_CONTROL else 2]
    servers.stop_servers([rebooting_index, *replaced_indexes], signal.SIGKILL)
    for index in replaced_indexes:
        shutil.rmtree(servers.list_directories(index)[0])
    servers.start_servers(replaced_indexes)
    time.sleep(5)
    result = pool.run_command("pool", "exclude", rebooting_index, check=False)
    assert_true(result.returncode == 0 or is_command_refusal(result), f"unexpected {describe_process(result)}")
    if result.returncode != 0:
        servers.start_servers([rebooting_index])
    pool.run_command("wait", "--all-up", "--timeout", 30, check=False)
    label = f"the exclusion of server {rebooting_index} has exit status {result.returncode}"
    with assert_success(f"servers {replaced_indexes} have new disks, and {label}; a read"):
        verify_checkpoint(pool.open_run(timeout=10), 1)
    return f"{label}, and the checkpoint is intact"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=8)
