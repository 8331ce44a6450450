"""A team with a quota must not be able to stop another team by storing small values.

Expected: the first team's puts of 2 KiB values end with `NoSpace`, and the other team then writes a checkpoint.
Promises: LI7, SE2 (a credential cannot suppress another container's writes).
Fault: none. In the control the values have 64 KiB, so the quota counts them.
"""

import itertools
from concurrent.futures import ThreadPoolExecutor

import epochstore
from access_support import create_cluster_with_index_memory, create_team, open_team_container
from support import IS_CONTROL, MIB, assert_success, capture_refusal, run_case, write_checkpoint

THREAD_COUNT = 8


def check_behaviour(pool):
    create_cluster_with_index_memory(pool, 16 * MIB)
    values_path, other_path = create_team(pool, "values", "--quota", "1MiB"), create_team(pool, "other")
    target, indexes = open_team_container(values_path).open_object(1), itertools.count()
    value = bytes(65536 if IS_CONTROL else 2048)

    def put_values():
        for index in indexes:
            target.put(str(index), "value", value)

    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        list(executor.map(lambda _: capture_refusal(put_values, epochstore.NoSpaceError), range(THREAD_COUNT)))
    with assert_success(f"the other team's checkpoint, after {next(indexes)} puts under a quota of 1 MiB,"):
        write_checkpoint(open_team_container(other_path), 1, 16 * MIB)
    return "the other team wrote a checkpoint"


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
