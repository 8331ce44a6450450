"""An array from `zarr.create_hierarchy` reads as its fill value, also after a deletion of its path was killed.

Promises: PY9; docs/use/python.md: the creation or deletion of an array takes effect in one commit.
Kind: a killed client. The control uses `zarr.create_array`.
"""

import numpy
import zarr

import epochstore
from epochstore.zarr_store import ZarrStore
from python_support import start_process
from support import IS_CONTROL, assert_equal, assert_true, run_case

TIMEOUT_SECONDS = 300
CHUNK_COUNT = 8000
ARRAY_OPTIONS = {"name": "field", "chunks": (1,), "dtype": "i4", "fill_value": 0, "compressors": None}


def overwrite_group():
    zarr.open_group(ZarrStore(epochstore.connect().container("run")), mode="w")


def check_behaviour(pool):
    store = ZarrStore(pool.open_run())
    deleted = zarr.create_array(store, shape=(0,), **ARRAY_OPTIONS)
    deleted.append(numpy.full(CHUNK_COUNT, 7, "i4"))
    process = start_process(overwrite_group, start_method="spawn")
    while store.get_sync("field/zarr.json") is not None:
        assert_true(process.is_alive(), "the deleting process exited before its first commit")
    process.kill()
    process.join()
    if IS_CONTROL:
        array = zarr.create_array(store, shape=(CHUNK_COUNT,), **ARRAY_OPTIONS)
    else:
        array = dict(zarr.create_hierarchy(store=store, nodes={"field": deleted.metadata}))["field"]
    assert_equal(int(numpy.count_nonzero(array[:])), 0, "count of the deleted array's elements in the new array")
    return "the new array has only fill values"


if __name__ == "__main__":
    run_case(check_behaviour)
