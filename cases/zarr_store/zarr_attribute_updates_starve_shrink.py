"""A shrink must finish while another handle sets an attribute twice per second.

Expected: it takes at most 30 s plus five times as long as the same shrink without that writer, which the control omits.
Promise: PY11. Kind: plain use. Each attribute change makes the removal of the outer chunks start again at the first chunk.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import zarr

from epochstore.zarr_store import ZarrStore
from support import IS_CONTROL, assert_true, run_case


def check_behaviour(pool):
    store = ZarrStore(pool.open_run())
    reference, array = (zarr.create_array(store, name=name, shape=20_000, chunks=(1,), dtype="u1") for name in "ab")
    other_handle, start_time = zarr.open_array(store, path="b"), time.monotonic()
    reference.resize(5)
    reference_seconds = time.monotonic() - start_time
    timeout_seconds = 30 + 5 * reference_seconds
    deadline, result = time.monotonic() + timeout_seconds, ThreadPoolExecutor(1).submit(array.resize, 5)
    while not result.done() and time.monotonic() < deadline:
        time.sleep(0.5)
        if not IS_CONTROL:
            other_handle.attrs["time"] = time.time()
    assert_true(
        result.done(), f"resize still runs after {timeout_seconds:.0f} s; alone it took {reference_seconds:.1f} s"
    )
    result.result()
    return "the shrink has finished"


if __name__ == "__main__":
    run_case(check_behaviour)
