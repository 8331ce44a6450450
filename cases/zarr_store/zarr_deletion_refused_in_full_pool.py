"""A Zarr array whose chunks have filled the servers' index memory must be deletable.

Its group has 500 bytes of attributes, and none in the control. Promises: LI3, and docs/operations/limits.md (deleting keys always works).
Kind: exhausted index memory. The first commit of the deletion also rewrites the group's document, so it counts as a large write.
"""

import itertools
import math

import zarr

import epochstore
from access_support import create_cluster_with_index_memory
from epochstore.zarr_store import ZarrStore
from support import IS_CONTROL, MIB, assert_equal, assert_success, make_values, run_case

VALUES_SHAPE = (100, 250)


def check_behaviour(pool):
    create_cluster_with_index_memory(pool, 4 * MIB)
    group = zarr.create_group(ZarrStore(pool.open_run()), attributes={} if IS_CONTROL else {"history": "x" * 500})
    array = group.create_array("a", shape=(1000, *VALUES_SHAPE), chunks=(1, 1, 250), dtype="u8", compressors=None)
    for index in itertools.count():
        try:
            array[index] = make_values(index, 8 * math.prod(VALUES_SHAPE)).reshape(VALUES_SHAPE)
        except epochstore.NoSpaceError:
            break
    with assert_success(f"the deletion of an array with {array.nchunks_initialized} chunks"):
        del group["a"]
    assert_equal(list(group), [], "members after the deletion")
    return "the array is deleted"


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
