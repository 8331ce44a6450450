"""The deletion of a Zarr group takes effect in one commit, also if it has thousands of arrays.

A process is killed in `del root["stations"]`. The last array still opens and accepts a write, and the next creation of
a sibling deletes it. Promises: PY9; docs/use/python.md: the deletion of a group takes effect in one commit.
Kind: a killed client. The control has 1,000 arrays instead of 3,000.
"""

import asyncio

import zarr
from zarr.core.buffer import default_buffer_prototype

import epochstore
from epochstore.zarr_store import ZarrStore
from python_support import start_process
from support import IS_CONTROL, assert_equal, assert_true, run_case

TIMEOUT_SECONDS = 300
ARRAY_COUNT = 1000 if IS_CONTROL else 3000
ARRAY_OPTIONS = {"shape": (2,), "dtype": "i4", "zarr_format": 2}


async def store_documents(store, array_count):
    """Store what `create_array` would, with fewer requests."""
    documents = zarr.create_array({}, **ARRAY_OPTIONS).metadata.to_buffer_dict(default_buffer_prototype())
    for name, value in documents.items():
        await asyncio.gather(*(store.set(f"stations/{index:04}/{name}", value) for index in range(array_count)))


def delete_group():
    del zarr.open_group(ZarrStore(epochstore.connect().container("run")))["stations"]


def check_behaviour(pool):
    store = ZarrStore(pool.open_run())
    zarr.create_group(store, path="stations", zarr_format=2)
    asyncio.run(store_documents(store, ARRAY_COUNT))
    process = start_process(delete_group, start_method="spawn")
    while store.get_sync("stations/.zgroup") is not None:
        assert_true(process.is_alive(), "the deleting process exited before its first commit")
    process.kill()
    process.join()
    path = f"stations/{ARRAY_COUNT - 1:04}"
    array = zarr.open_array(store, path=path, mode="a", **ARRAY_OPTIONS)
    array[:] = 5
    zarr.open_array(store, path="stations/0000", mode="a", **ARRAY_OPTIONS)
    assert_true(store.get_sync(f"{path}/.zarray") is not None, f"creating a sibling deleted the written array {path!r}")
    assert_equal(array[:].tolist(), [5, 5], "values of the written array")
    return "the array that was written after the deletion is intact"


if __name__ == "__main__":
    run_case(check_behaviour)
