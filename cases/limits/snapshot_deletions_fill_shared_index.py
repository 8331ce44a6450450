"""A team with a quota must leave index memory to other teams, also if it deletes values that a snapshot keeps.

The team puts small values until that is refused, creates a snapshot, and deletes their object.
Expected: the other team then writes a checkpoint.
Promises: LI7, SE2. Fault: none. The control omits the snapshot.
"""

import itertools
from concurrent.futures import ThreadPoolExecutor

import epochstore
from access_support import create_cluster_with_index_memory, create_team, get_index_memory_bytes, open_team_container
from support import IS_CONTROL, MIB, assert_success, capture_refusal, run_case, wait_until, write_checkpoint

INDEX_MEMORY_BYTES = 8 * MIB
THREAD_COUNT = 16


def check_behaviour(pool):
    create_cluster_with_index_memory(pool, INDEX_MEMORY_BYTES)
    team = open_team_container(create_team(pool, "values", "--quota", "1MiB"))
    other_path, target, indexes = create_team(pool, "other"), team.open_object(1), itertools.count()

    def put_values():
        for index in indexes:
            target.put(str(index), "value", bytes(8))

    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        list(executor.map(lambda _: capture_refusal(put_values, epochstore.NoSpaceError), range(THREAD_COUNT)))
    if not IS_CONTROL:
        team.create_snapshot("all")
    target.punch_all()
    wait_until(lambda: get_index_memory_bytes(pool) > INDEX_MEMORY_BYTES, timeout_seconds=5)
    summary = f"the deletion leaves {100 * get_index_memory_bytes(pool) // INDEX_MEMORY_BYTES}% of index_memory in use"
    with assert_success(f"{summary}, and the other team's checkpoint"):
        write_checkpoint(open_team_container(other_path), 1, 16 * MIB)
    return f"{summary}, and the other team wrote a checkpoint"


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
