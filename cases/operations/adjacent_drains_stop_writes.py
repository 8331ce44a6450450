"""Draining one disk on each of four consecutive servers must not stop the writes of a pool that is over 20% free.

Twelve servers have two disks each. The control drains servers 0, 3, 6 and 9 instead.
Promises: OP5, OP7, OP10. Kind: a documented procedure, without a failure.
"""

import time

import epochstore
from harness.servers import ServerProcesses
from support import IS_CONTROL, MIB, assert_true, run_case, verify_checkpoint, write_checkpoint

DRAINED_INDEXES = [0, 3, 6, 9] if IS_CONTROL else [0, 1, 2, 3]
# The control has room for 47.
STEP_COUNT = 38


def check_behaviour(pool):
    servers = ServerProcesses(pool).adopt_cluster()
    run = pool.open_run(timeout=15)
    for index in DRAINED_INDEXES:
        servers.stop_servers([index])
        remaining_directory, removed_directory = servers.load_configuration(index)["directories"]
        servers.update_configuration(index, directories=[remaining_directory], draining_directories=[removed_directory])
        servers.start_servers([index])
        servers.run_command("wait", "--all-up", "--timeout", 60)
    step = failure_count = 0
    while step < STEP_COUNT and failure_count < 3:
        try:
            write_checkpoint(run, step, 16 * MIB)
            step, failure_count = step + 1, 0
            time.sleep(0.5)
        except epochstore.NoSpaceError:
            failure_count += 1
            time.sleep(6)
    status = servers.get_status()
    slow_indexes = [index for index, server in enumerate(status["servers"]) if server.get("slow_evidence")]
    label = f"available_mib={status['available_bytes'] // MIB}, slow_indexes={slow_indexes}"
    assert_true(step == STEP_COUNT, f"step {step} failed three times with NoSpace, with {label}")
    verify_checkpoint(run, step - 1)
    return f"the pool accepts {step} checkpoints with {label}"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=12, cluster_arguments=("--capacity", "64MiB", "--targets", 2))
