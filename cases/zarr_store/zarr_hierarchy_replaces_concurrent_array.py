"""Of concurrent creations of one Zarr array, all but one raise `ContainsArrayError`, also with `zarr.create_hierarchy`.

Two processes create an array with different types. Promises: PY11; docs/use/python.md, "Of concurrent creations of one array".
Kind: plain use. The control uses `zarr.create_array`.
"""

import multiprocessing

import zarr
from zarr.errors import ContainsArrayError

import epochstore
from epochstore.zarr_store import ZarrStore
from python_support import start_process
from support import IS_CONTROL, assert_equal, run_case

ARRAY_COUNT = 30


def create_arrays(dtype, barrier, success_count):
    store = ZarrStore(epochstore.connect().container("run"))
    metadata = zarr.create_array({}, shape=(4,), dtype=dtype).metadata
    for index in range(ARRAY_COUNT):
        barrier.wait(60)
        try:
            if IS_CONTROL:
                zarr.create_array(store, name=f"field{index}", shape=(4,), dtype=dtype)
            else:
                dict(zarr.create_hierarchy(store=store, nodes={f"field{index}": metadata}))
        except ContainsArrayError:
            continue
        with success_count.get_lock():
            success_count.value += 1


def check_behaviour(pool):
    zarr.create_group(ZarrStore(pool.open_run()))
    context = multiprocessing.get_context("spawn")
    barrier, success_count = context.Barrier(2), context.Value("i")
    processes = [
        start_process(create_arrays, dtype, barrier, success_count, start_method="spawn") for dtype in ("i4", "f4")
    ]
    for process in processes:
        process.join()
        assert_equal(process.exitcode, 0, "exit status of a creator")
    assert_equal(success_count.value, ARRAY_COUNT, "count of successful creations")
    return "each array was created once"


if __name__ == "__main__":
    run_case(check_behaviour)
