"""A drain that would nearly fill the other servers must be refused, or leave the pool writable.

One of six servers is drained while the stored bytes are 80% of the capacity of five.
Narrower stripes take a ninth more. The control has no drain.
Kind: an accepted command stops writes.
"""

from storage_support import run_wait
from support import IS_CONTROL, MIB, is_command_refusal, retry_call, run_case, write_checkpoint

SERVER_COUNT, CAPACITY_MIB, CHECKPOINT_MIB = 6, 256, 16
FILLED_FRACTION = 0.8


def check_behaviour(pool):
    run, step = pool.open_run(), 0
    while pool.get_status()["stored_bytes"] < FILLED_FRACTION * (SERVER_COUNT - 1) * CAPACITY_MIB * MIB:
        step += 1
        write_checkpoint(run, step, CHECKPOINT_MIB * MIB)
    if not IS_CONTROL and is_command_refusal(pool.run_command("pool", "drain", 0, check=False)):
        return "the drain was refused"
    label = f"`wait` succeeded: {run_wait(pool, 15)}; a checkpoint after the drain"
    retry_call(lambda: write_checkpoint(run, step + 1, CHECKPOINT_MIB * MIB), label, timeout_seconds=5)
    return "the pool is writable"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=SERVER_COUNT, cluster_arguments=("--capacity", f"{CAPACITY_MIB}MiB"))
