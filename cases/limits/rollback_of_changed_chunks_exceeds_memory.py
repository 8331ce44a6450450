"""A rollback of changed chunks must keep the index memory within its limit and reserve, or be refused (LI1, LI8).

One byte of every chunk changes after the snapshot. Fault: none. The control leaves the rollback out.
"""

import epochstore
from access_support import create_cluster_with_index_memory, get_index_memory_bytes, write_scattered_bytes
from support import IS_CONTROL, MIB, assert_true, capture_refusal, run_case, wait_until

LIMIT_BYTES = 8 * MIB


def check_behaviour(pool):
    create_cluster_with_index_memory(pool, LIMIT_BYTES)
    run = pool.open_run()
    array, chunk_count = run.open_array("scattered", create=True), 0
    while get_index_memory_bytes(pool) < 0.8 * LIMIT_BYTES:
        write_scattered_bytes(array, chunk_count << 24, 2000)
        chunk_count += 1
    run.create_snapshot("old")
    array.write_many((index << 24, b"y") for index in range(chunk_count))
    if not IS_CONTROL:
        capture_refusal(lambda: run.roll_back("old"), epochstore.NoSpaceError)
    is_exceeded = wait_until(lambda: get_index_memory_bytes(pool) > 1.3 * LIMIT_BYTES, timeout_seconds=5)
    description = f"a server uses {get_index_memory_bytes(pool) / LIMIT_BYTES:.2f} times index_memory"
    assert_true(not is_exceeded, description)
    return description


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
