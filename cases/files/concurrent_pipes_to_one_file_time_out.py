"""When every rank of a job calls fsspec's `pipe_file` once for the same path, all calls must succeed.

Promises: FM1 and FM8 (no call fails, and every error has a documented cause), B6. Kind: plain use, no fault.
CASE_CONTROL=1 gives each rank its own path.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import epochstore
from epochstore.files import FileSystem
from support import IS_CONTROL, assert_true, capture_refusal, run_case

RANK_COUNT = 128


def check_behaviour(pool):
    tree, barrier = FileSystem(pool.open_run()), threading.Barrier(RANK_COUNT)

    def publish_file(rank):
        path = f"/cache.{rank}" if IS_CONTROL else "/cache"
        barrier.wait()
        return capture_refusal(lambda: tree.pipe_file(path, b"contents"), epochstore.Error, OSError)

    start_time = time.monotonic()
    with ThreadPoolExecutor(RANK_COUNT) as executor:
        errors = list(filter(None, executor.map(publish_file, range(RANK_COUNT))))
    summary = f"{len(errors)} of {RANK_COUNT} calls failed within {time.monotonic() - start_time:.0f} s"
    assert_true(not errors, f"{summary}: {sorted({type(error).__name__ for error in errors})}")
    return summary


if __name__ == "__main__":
    run_case(check_behaviour)
