"""Setting an attribute of a subgroup must not hide its arrays from a root group that has consolidated metadata.

A `MemoryStore` keeps them. The control sets no attribute.
Promises: PY9 (stored data never reads as a missing key), PY11. Kind: plain use, one process and one handle.
"""

import numpy
import zarr

from epochstore.zarr_store import ZarrStore
from support import IS_CONTROL, assert_equal, run_case


def describe_members(store, zarr_format):
    root = zarr.open_group(store, mode="w", zarr_format=zarr_format)
    root.create_group("ocean").create_array("temperature", data=numpy.arange(4))
    zarr.consolidate_metadata(store)
    root = zarr.open_group(store, mode="r+")
    if not IS_CONTROL:
        root["ocean"].attrs["title"] = "ocean"
    names = sorted(name for name, _ in root.members(max_depth=None))
    return {"members": names, "contains": "ocean/temperature" in root}


def check_behaviour(pool):
    for zarr_format in (3, 2):
        expected = describe_members(zarr.storage.MemoryStore(), zarr_format)
        actual = describe_members(ZarrStore(pool.open_run(f"format-{zarr_format}")), zarr_format)
        assert_equal(actual, expected, f"root group of zarr_format={zarr_format}")
    return "the root group lists the subgroup's array"


if __name__ == "__main__":
    run_case(check_behaviour)
