"""`clear` of the Zarr store at a URL must delete every key, as that of a `ZarrStore` does, which the control uses.

Promises: PY9; docs/use/python.md: a deletion takes effect in one commit, and at a URL "the same rules apply".
Kind: plain use. `DirectoryStore` inherits `FsspecStore.clear`, which returns after removing the first subdirectory.
"""

import asyncio

import numpy
import zarr

import epochstore.files  # noqa: F401
from epochstore.zarr_store import ZarrStore
from support import IS_CONTROL, CaseFailure, run_case


def check_behaviour(pool):
    run = pool.open_run()
    store = zarr.create_array(ZarrStore(run) if IS_CONTROL else "epochstore://run/data.zarr", data=numpy.ones(4)).store
    asyncio.run(store.clear())
    if not asyncio.run(store.is_empty("")):
        raise CaseFailure(f"after clear, the array of ones exists with values={zarr.open_array(store)[:].tolist()}")
    return "the store is empty"


if __name__ == "__main__":
    run_case(check_behaviour)
