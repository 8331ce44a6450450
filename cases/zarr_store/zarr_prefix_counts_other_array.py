"""An array's stored size and chunk count must not include another array whose name starts with its name.

The store has the arrays `t` and `time`. The control names the second array `level`. A local store is the reference.
Promise: PY9 (ZarrStore is a Zarr store). Kind: plain use.
"""

import zarr

from epochstore.zarr_store import ZarrStore
from support import IS_CONTROL, assert_equal, describe_error, run_case


def measure_array(store):
    group = zarr.create_group(store)
    array = group.create_array("t", shape=(4,), dtype="i8")
    array[:] = 1
    group.create_array("level" if IS_CONTROL else "time", shape=(4000,), chunks=(10,), dtype="i8")[:] = 1
    try:
        chunk_count = array.nchunks_initialized
    except ValueError as error:
        chunk_count = describe_error(error)
    return {"nbytes_stored": array.nbytes_stored(), "nchunks_initialized": chunk_count}


def check_behaviour(pool):
    assert_equal(measure_array(ZarrStore(pool.open_run())), measure_array("local.zarr"), "the array `t`")
    return "the results equal those of a local store"


if __name__ == "__main__":
    run_case(check_behaviour)
