"""Of two concurrent `create_array(data=...)` calls for one name without `overwrite`, at most one may succeed with other data.

In the control the second call follows the first, and raises ContainsArrayError.
Promises: PY10, PY11 (metadata changes are atomic across processes), B1. A local store has the same race. Kind: plain use.
"""

import multiprocessing

import numpy
import zarr

from epochstore.zarr_store import ZarrStore
from python_support import start_process
from support import IS_CONTROL, assert_true, run_case

ROUND_COUNT = 10


def create_arrays(run, value, barrier, results):
    for index in range(ROUND_COUNT):
        barrier.wait()
        if IS_CONTROL and value == 2:
            barrier.wait()
        try:
            zarr.create_array(ZarrStore(run), name=f"array-{index}", data=numpy.full(100, value), chunks=(10,))
            results.put(index)
        except ValueError:
            pass
        if IS_CONTROL and value == 1:
            barrier.wait()
    results.put(None)


def check_behaviour(pool):
    run, barrier, results = pool.open_run(), multiprocessing.Barrier(2), multiprocessing.SimpleQueue()
    for process in [start_process(create_arrays, run, value, barrier, results) for value in (1, 2)]:
        process.join()
        assert_true(process.exitcode == 0, f"unexpected exit status {process.exitcode}")
    indexes = [*iter(results.get, None), *iter(results.get, None)]
    contents = [
        numpy.unique(zarr.open_array(ZarrStore(run), path=f"array-{index}")[:]).tolist() for index in range(ROUND_COUNT)
    ]
    assert_true(
        len(indexes) == ROUND_COUNT,
        f"{len(indexes)} creations of {ROUND_COUNT} names have succeeded; the arrays' values: {contents}",
    )
    return "one creation of each name has succeeded"


if __name__ == "__main__":
    run_case(check_behaviour)
