"""After a random sequence of faults and commands, the pool must survive as many crashes as `status` tolerates.

Promises: OP8, OP18. Kind: kills, pauses, restarts, erased, old and corrupt disks, drains, exclusions and extensions.
"""

from support import LocalPool, run_case
from tolerance_support import run_fault_sequence


def check_behaviour(pool: LocalPool) -> str:
    return run_fault_sequence(pool, seed=58)


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
