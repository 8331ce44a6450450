"""A rollback must keep the index memory within its limit and reserve, or be refused.

Expected: no server's `index_memory_bytes` exceeds 1.25 times `index_memory`, with a tolerance of 5%.
Promises: LI1, LI8.
Fault: none. The control takes the snapshots without the rollback.
"""

import time

import epochstore
from access_support import create_cluster_with_index_memory, get_index_memory_bytes, write_scattered_bytes
from support import IS_CONTROL, MIB, assert_true, capture_refusal, run_case

LIMIT_BYTES = 8 * MIB


def check_behaviour(pool):
    create_cluster_with_index_memory(pool, LIMIT_BYTES)
    run = pool.open_run()
    array, chunk_index = run.open_array("scattered", create=True), 0
    while get_index_memory_bytes(pool) < 0.9 * LIMIT_BYTES:
        write_scattered_bytes(array, chunk_index << 24, 2000)
        chunk_index += 1
    run.create_snapshot("old")
    if not IS_CONTROL:
        capture_refusal(lambda: run.roll_back("old"), epochstore.NoSpaceError)
    run.create_snapshot("new")
    time.sleep(15)
    ratio = get_index_memory_bytes(pool) / LIMIT_BYTES
    assert_true(ratio <= 1.3, f"a server uses {ratio:.2f} times index_memory 15 s after the rollback")
    return f"the fullest server uses {ratio:.2f} times index_memory"


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
