"""Concurrent renames between two names in opposite directions must each succeed or fail with FileNotFoundError, as in c6b619c.

Half of the ranks rename a to b, and the others b to a, once per round. The control renames in one direction only.
Promises: FM1 and FM8 (no call fails, and every error has a documented cause), B6. Kind: plain concurrent use, no fault.
"""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

import epochstore
from epochstore.files import FileSystem
from support import IS_CONTROL, assert_true, capture_refusal, run_case

RANK_COUNT, ROUND_COUNT = 128, 15
HOST_COUNT = 8


def check_behaviour(pool):
    trees, barrier = (
        [FileSystem(pool.open_run(), skip_instance_cache=True) for _ in range(HOST_COUNT)],
        threading.Barrier(RANK_COUNT),
    )

    def rename_file(rank):
        barrier.wait()
        with contextlib.suppress(FileNotFoundError):
            trees[rank % HOST_COUNT].replace(*(names if IS_CONTROL or rank % 2 else reversed(names)))

    for round_index in range(ROUND_COUNT):
        names = [f"/a{round_index}", f"/b{round_index}"]
        for name in names:
            trees[0].pipe_file(name, b"contents")
        with ThreadPoolExecutor(RANK_COUNT) as executor:
            results = executor.map(
                lambda rank: capture_refusal(lambda: rename_file(rank), epochstore.Error, OSError), range(RANK_COUNT)
            )
        errors = [type(error).__name__ for error in results if error]
        assert_true(
            not errors, f"round {round_index}: {len(errors)} of {RANK_COUNT} renames failed: {sorted(set(errors))}"
        )
    return "every rename succeeded or found no source"


if __name__ == "__main__":
    run_case(check_behaviour)
