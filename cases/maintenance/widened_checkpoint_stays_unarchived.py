"""A retained checkpoint that was written during a short outage must be archived once its stripes have been widened.

The case compares the pool's index memory right after the checkpoint with that after later commits and `wait --all-up`. Two
servers are down during the checkpoint. In the control they return before it.
Promise: LI9 (retained checkpoints take a tenth of the newest one's index). Kind: two short crashes in a pool of seven.
"""

import time

from replica_support import kill_two_servers
from support import IS_CONTROL, MIB, assert_true, run_case, write_checkpoint

REMAINING_FRACTION_MAX = 0.65


def measure_index_kib(pool):
    return sum(server["index_memory_bytes"] or 0 for server in pool.get_status()["servers"]) >> 10


def check_behaviour(pool):
    run = pool.open_run()
    kill_two_servers(pool)
    if IS_CONTROL:
        pool.start_servers()
        pool.run_command("wait", "--all-up", "--timeout", 60)
    write_checkpoint(run, 1, 256 * MIB)
    initial_kib = measure_index_kib(pool)
    pool.start_servers()
    for step in range(2, 5):
        write_checkpoint(run, step)
        time.sleep(12)
        pool.run_command("wait", "--all-up", "--timeout", 60)
    final_kib, status = measure_index_kib(pool), pool.get_container_status()
    stored_ratio = status["stored_bytes"] / status["live_bytes"]
    summary = (
        f"the index memory went from {initial_kib} to {final_kib} KiB; stored bytes per live byte: {stored_ratio:.2f}"
    )
    assert_true(final_kib < REMAINING_FRACTION_MAX * initial_kib, summary)
    return summary


if __name__ == "__main__":
    run_case(check_behaviour, server_count=7, cluster_arguments=("--groups", 7))
