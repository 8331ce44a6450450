"""Concurrent writes to disjoint regions of one Zarr chunk must each be stored, or get an error.

Concurrent writes to different chunks must all succeed.
Kind: a lost update in a read-modify-write.
"""

import threading
from concurrent.futures import ThreadPoolExecutor

import zarr

from epochstore.zarr_store import ZarrStore
from support import assert_equal, assert_true, capture_refusal, run_case

WRITER_COUNT = 16


def write_concurrently(arrays):
    """Write element I through `arrays[I]`, and return the indexes of the acknowledged writes."""
    barrier = threading.Barrier(WRITER_COUNT)

    def write_element(index):
        barrier.wait()
        return capture_refusal(lambda: arrays[index].set_basic_selection(index, 1))

    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        return [index for index, refusal in enumerate(executor.map(write_element, range(WRITER_COUNT))) if not refusal]


def check_behaviour(pool):
    run = pool.open_run()
    for name, chunk_length in (("aligned", 1), ("separate_stores", WRITER_COUNT), ("shared_store", WRITER_COUNT)):
        array = zarr.create_array(ZarrStore(run), name=name, shape=(WRITER_COUNT,), chunks=(chunk_length,), dtype="i4")
        arrays = [array] * WRITER_COUNT
        if name == "separate_stores":
            arrays = [zarr.open_array(ZarrStore(pool.open_run()), path=name, mode="r+") for _ in arrays]
        indexes = write_concurrently(arrays)
        assert_true(len(indexes) >= WRITER_COUNT // chunk_length, f"{name}: only {len(indexes)} writes succeeded")
        stored_count = int(zarr.open_array(ZarrStore(run), path=name, mode="r")[:][indexes].sum())
        assert_equal(stored_count, len(indexes), f"{name}: count of acknowledged writes that are stored")
    return "every acknowledged write is stored"


if __name__ == "__main__":
    run_case(check_behaviour)
