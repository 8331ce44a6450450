"""A Zarr store whose chunks have filled the servers' index memory must be deletable, also after refused small writes.

Writers of small values continue until they get `NoSpace` too, which the control omits. Promises: LI3, and docs/operations/limits.md
(deleting keys always works). Kind: exhausted index memory. Each deletion first adds a marker, which needs one of the 32 small
commits that the container has per group.
"""

import asyncio
import itertools
from concurrent.futures import ThreadPoolExecutor

import zarr

import epochstore
from access_support import create_cluster_with_index_memory
from epochstore.zarr_store import ZarrStore
from support import IS_CONTROL, MIB, assert_success, assert_true, capture_refusal, make_values, run_case


def write_until_refused(write_item, writer_count):
    indexes = itertools.count()

    def write_items():
        for index in indexes:
            write_item(index)

    with ThreadPoolExecutor(512) as threads:
        list(threads.map(lambda _: capture_refusal(write_items, epochstore.NoSpaceError), range(writer_count)))


def check_behaviour(pool):
    create_cluster_with_index_memory(pool, 4 * MIB)
    run = pool.open_run()
    store, records = ZarrStore(run), run.open_object(1)
    array = zarr.create_array(store, name="a", shape=(MIB, 250), chunks=(1, 250), dtype="u8", compressors=None)
    write_until_refused(lambda index: array.set_basic_selection(index, make_values(index, 2000)), 16)
    write_until_refused(lambda index: records.put(str(index), "value", b"x"), 0 if IS_CONTROL else 1536)
    with assert_success("the deletion of all keys"):
        asyncio.run(store.clear())
    assert_true(asyncio.run(store.is_empty("")), "the store has keys after the deletion")
    return "the store is empty"


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
