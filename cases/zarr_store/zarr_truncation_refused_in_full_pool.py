"""A Zarr array whose chunks have filled the servers' index memory must be truncatable by `resize`.

The control stops writing before the limit. Promises: LI3, and docs/operations/limits.md (deleting keys works with the reserve used too).
Kind: exhausted index memory. The first commit of the shrink puts the shape and a marker, which is a large write.
"""

import itertools
import math

import zarr

import epochstore
from access_support import create_cluster_with_index_memory
from epochstore.zarr_store import ZarrStore
from support import IS_CONTROL, MIB, assert_success, assert_true, make_values, run_case

VALUES_SHAPE = (100, 250)


def check_behaviour(pool):
    create_cluster_with_index_memory(pool, 4 * MIB)
    group = zarr.create_group(ZarrStore(pool.open_run()))
    array = group.create_array("a", shape=(1000, *VALUES_SHAPE), chunks=(1, 1, 250), dtype="u8", compressors=None)
    refusal_count = 0
    for index in range(3) if IS_CONTROL else itertools.count():
        try:
            array[index] = make_values(index, 8 * math.prod(VALUES_SHAPE)).reshape(VALUES_SHAPE)
        except epochstore.NoSpaceError:
            # At the first refusal, some groups have no full replica yet.
            if (refusal_count := refusal_count + 1) == 5:
                break
    with assert_success(f"the truncation of an array with {array.nchunks_initialized} chunks"):
        array.resize((0, *VALUES_SHAPE))
    assert_true(array.nbytes_stored() < 2000, f"the empty array has nbytes_stored={array.nbytes_stored()}")
    return "the chunks are deleted"


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
