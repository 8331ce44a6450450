"""Zarr arrays at a URL must be deletable when the index memory is full and the small commits are used up.

The control leaves the small commits. Promises: LI3, and docs/operations/limits.md (deleting keys always works).
Kind: exhausted index memory. A deletion adds a record of its directory, so it must be a bulk removal.
"""

import asyncio

import numpy
import zarr
from zarr_deletion_marker_refused_in_full_pool import write_until_refused

from access_support import create_cluster_with_index_memory
from epochstore.files import FileSystem
from support import IS_CONTROL, MIB, assert_equal, make_values, run_case

SHAPES_AND_FORMATS = {"small": ((1,), 2), "flat": ((200,), 2), "nested": ((20, 1), 3), "last": ((200,), 3)}


def check_behaviour(pool):
    create_cluster_with_index_memory(pool, 4 * MIB)
    run = pool.open_run()
    records, other_values = run.open_object(1), pool.open_run("other").open_object(1)
    store = zarr.create_group("epochstore://run/data.zarr").store
    for name, (shape, zarr_format) in SHAPES_AND_FORMATS.items():
        url = f"epochstore://run/data.zarr/{name}"
        zarr.create_array(url, data=numpy.ones(shape), chunks=(1,) * len(shape), zarr_format=zarr_format)
    write_until_refused(lambda index: other_values.put(str(index), "value", make_values(index, 2000).tobytes()), 16)
    write_until_refused(lambda index: records.put(str(index), "value", b"x"), 0 if IS_CONTROL else 1536)
    for path in ("small", "flat", "nested", ""):
        asyncio.run(store.delete_dir(path))
        assert_equal(FileSystem(run).exists(f"data.zarr/{path}"), False, f"existence of the deleted path={path!r}")
    return "all deletions succeed"


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
