"""A reader must see no array of a deleted Zarr group, also if the deletion was killed after its first commit (PY9).

Kind: a killed client. The group has 4,000 documents, and 200 in the control.
"""

import asyncio

import zarr
from zarr_deletion_leaves_arrays_then_removes_them import delete_group, store_documents

from epochstore.zarr_store import ZarrStore
from python_support import start_process
from support import IS_CONTROL, LocalPool, assert_true, run_case

ARRAY_COUNT = 100 if IS_CONTROL else 2000


def is_array_readable(store: ZarrStore, index: int) -> bool:
    try:
        zarr.open_array(store, path=f"stations/{index:04}", mode="r", zarr_format=2)[:]
    except FileNotFoundError:
        return False
    return True


def check_behaviour(pool: LocalPool) -> str:
    store = ZarrStore(pool.open_run())
    zarr.create_group(store, path="stations", zarr_format=2)
    asyncio.run(store_documents(store, ARRAY_COUNT))
    process = start_process(delete_group, start_method="spawn")
    while process.is_alive() and store.get_sync("stations/.zgroup") is not None:
        pass
    process.kill()
    process.join()
    assert_true(store.get_sync("stations/.zgroup") is None, "the deleting process exited before its first commit")
    readable_count = sum(is_array_readable(store, index) for index in range(ARRAY_COUNT - 20, ARRAY_COUNT))
    description = f"{readable_count} of the last 20 arrays of the deleted group are readable"
    assert_true(readable_count == 0, description)
    return description


if __name__ == "__main__":
    run_case(check_behaviour)
