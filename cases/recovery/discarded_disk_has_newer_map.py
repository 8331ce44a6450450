"""Like `discarded_disk_blocks_cold_start`, but restarts give the discarded disk a higher map version than the pool has.

Promises: FM2, OP5. Kind: one old disk on one server; no failure.
"""

import discarded_disk_blocks_cold_start

from support import run_case


def check_behaviour(pool):
    return discarded_disk_blocks_cold_start.check_behaviour(pool, discarded_restart_count=6)


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5, cluster_arguments=("--groups", 10))
