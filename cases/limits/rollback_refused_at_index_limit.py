"""A rollback of arrays must work while the index memory is at its limit and the reserve is unused.

A container has 200 arrays in a snapshot. Later writes to one of them reach `index_memory`.
Expected: `roll_back_arrays` of all 200 succeeds.
Promises: LI4; docs/operations/limits.md ("punching a region; rollback": yes at the limit).
Fault: none. The control rolls back only the array that was written.
"""

from access_support import create_cluster_with_index_memory, get_index_memory_bytes, link_rust_program
from support import IS_CONTROL, MIB, assert_true, run_case, run_process

TIMEOUT_SECONDS = 900
LIMIT_BYTES = 8 * MIB


def check_behaviour(pool):
    program = link_rust_program("array_rollback")
    create_cluster_with_index_memory(pool, LIMIT_BYTES)
    run_process(program, check=True)
    ratio = get_index_memory_bytes(pool) / LIMIT_BYTES
    assert_true(1 <= ratio < 1.2, f"unexpected usage of {ratio:.2f} times index_memory")
    result = run_process(program, 1 if IS_CONTROL else 200, check=True).stdout.strip()
    assert_true(result.startswith("Ok"), f"at {ratio:.2f} times index_memory, roll_back_arrays returned {result}")
    return f"the rollback succeeded at {ratio:.2f} times index_memory"


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
