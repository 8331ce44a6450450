"""A thread must always find a Zarr array's attributes while another thread appends through the same handle.

Nothing changes the attributes. Each append reloads the metadata, and empties the handle's attributes before it fills
them again. In the control the array is in a local directory.
Promises: PY3 (threads can share handles), PY11. Kind: plain use, two threads.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import zarr

from epochstore.zarr_store import ZarrStore
from support import IS_CONTROL, assert_true, run_case

DURATION_SECONDS = 60
ATTRIBUTES = {"scale_factor": 0.5} | {f"station_{index}": [index, f"name {index}"] for index in range(5000)}


def check_behaviour(pool):
    store = "local.zarr" if IS_CONTROL else ZarrStore(pool.open_run())
    array = zarr.create_array(store, shape=(0,), chunks=(64,), dtype="i4", attributes=ATTRIBUTES)
    deadline, missing_count = time.monotonic() + DURATION_SECONDS, 0

    def append_values():
        while time.monotonic() < deadline and missing_count == 0:
            array.append([1])

    with ThreadPoolExecutor(1) as executor:
        appender = executor.submit(append_values)
        while not appender.done():
            missing_count += array.attrs.get("scale_factor") != 0.5
        appender.result()
    assert_true(
        missing_count == 0,
        f"{missing_count} reads of an unchanged attribute found none, during {array.shape[0]} appends",
    )
    return f"the attribute was present during {array.shape[0]} appends"


if __name__ == "__main__":
    run_case(check_behaviour)
