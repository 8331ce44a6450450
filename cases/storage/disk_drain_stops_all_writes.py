"""The drain of one disk must not stop the writes of a pool that is over 30% free, just as the failure of that disk does not.

Eight servers have two disks each, and are about 60% full. One disk is moved to `draining_directories`, and a job then writes a small
checkpoint. The control only restarts the server.
Promises: OP5, OP7, OP10. Kind: a documented procedure, without a failure.
"""

import time

from harness.servers import ServerProcesses
from support import (
    IS_CONTROL,
    MIB,
    assert_success,
    assert_true,
    describe_process,
    run_case,
    verify_checkpoint,
    write_checkpoint,
)


def check_behaviour(pool):
    servers = ServerProcesses(pool).adopt_cluster()
    run = pool.open_run(timeout=10)
    for step in range(6):
        write_checkpoint(run, step, 64 * MIB)
    servers.stop_servers([0])
    remaining_directory, removed_directory = servers.load_configuration(0)["directories"]
    if not IS_CONTROL:
        servers.update_configuration(0, directories=[remaining_directory], draining_directories=[removed_directory])
    servers.start_servers([0])
    result = servers.run_command("wait", "--all-up", "--timeout", 20, check=False)
    time.sleep(8)
    status = servers.get_status()
    label = f"available_mib={status['available_bytes'] // MIB}, degraded_stripe_count={status['degraded_stripe_count']}"
    with assert_success(f"a checkpoint of 32 MiB with {label}"):
        write_checkpoint(run, 6, 32 * MIB)
    verify_checkpoint(run, 6)
    assert_true(result.returncode == 0, f"`wait` failed: {describe_process(result)}")
    return f"the pool accepts a checkpoint with {label}"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=8, cluster_arguments=("--capacity", "64MiB", "--targets", 2))
