"""While one server of a small pool is down, checkpoints must still be written, if the pool follows the sizing rule.

The pool has five servers. The kept checkpoints and the one that is being written take under 70% of its space. One server
crashes, and the job writes its next checkpoints after the rebuild. The control has no crash.
Promises: FM1 (if any two servers crash, no call fails), OP4; docs/operations/operations.md, "Sizing". Kind: one crash.
"""

import time

from storage_support import run_wait
from support import IS_CONTROL, MIB, retry_call, run_case, verify_checkpoint, write_checkpoint

SERVER_COUNT, CAPACITY_MIB, CHECKPOINT_MIB = 5, 256, 32
FILLED_FRACTION = 0.6


def describe_fill(pool):
    devices = [device for server in pool.get_status()["servers"] for device in server["devices"]]
    return ", ".join(f"{device['storage']['stored_bytes'] / CAPACITY_MIB / MIB:.0%}" for device in devices)


def check_behaviour(pool):
    run, step = pool.open_run(), 0
    while pool.get_status()["stored_bytes"] < FILLED_FRACTION * SERVER_COUNT * CAPACITY_MIB * MIB:
        step += 1
        write_checkpoint(run, step, CHECKPOINT_MIB * MIB)
    run.set_retention(step)
    original_fill = describe_fill(pool)
    if not IS_CONTROL:
        pool.kill_server(0)
    time.sleep(3)
    has_settled = run_wait(pool, 45)
    summary = f"servers filled to {original_fill}, then {describe_fill(pool)}; `wait` succeeded: {has_settled}"
    for step in range(step + 1, step + 4):
        retry_call(
            lambda: write_checkpoint(run, step, CHECKPOINT_MIB * MIB), f"{summary}; a checkpoint", timeout_seconds=30
        )
        verify_checkpoint(run, step)
    return summary


if __name__ == "__main__":
    run_case(check_behaviour, server_count=SERVER_COUNT, cluster_arguments=("--capacity", f"{CAPACITY_MIB}MiB"))
