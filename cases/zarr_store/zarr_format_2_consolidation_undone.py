"""A slow consolidation of a format 2 store must not hide an append that another process has since consolidated.

One process is paused during `consolidate_metadata`. Another appends and consolidates. The first is resumed, and killed
if the append disappears. The control uses format 3.
Promises: PY11 (consolidation is atomic across processes), B3. Kind: one paused client.
"""

import os
import signal
import time

import numpy
import zarr

from epochstore.zarr_store import ZarrStore
from python_support import start_process
from support import IS_CONTROL, assert_equal, run_case

ZARR_FORMAT = 3 if IS_CONTROL else 2


def consolidate_store(store):
    zarr.consolidate_metadata(store, zarr_format=ZARR_FORMAT)


def read_consolidated_length(store):
    return zarr.open_consolidated(store, mode="r", zarr_format=ZARR_FORMAT)["a"].shape[0]


def check_behaviour(pool):
    store = ZarrStore(pool.open_run())
    group = zarr.open_group(store, mode="w", zarr_format=ZARR_FORMAT)
    array = group.create_array("a", data=numpy.ones(2))
    for index in range(300):
        group.create_array(f"b{index}", shape=1, dtype="i1")
    start_time = time.monotonic()
    consolidate_store(store)
    duration_seconds = time.monotonic() - start_time
    for fraction in (0.6, 0.4, 0.8, 0.5, 0.7):
        slow_process = start_process(consolidate_store, store)
        time.sleep(duration_seconds * fraction)
        os.kill(slow_process.pid, signal.SIGSTOP)
        (expected_length,) = array.append([2])
        consolidate_store(store)
        os.kill(slow_process.pid, signal.SIGCONT)
        while slow_process.is_alive():
            if (length := read_consolidated_length(store)) != expected_length:
                slow_process.kill()
                slow_process.join()
                label = f"consolidated length, which is {read_consolidated_length(store)} after the slow process's end"
                assert_equal(length, expected_length, label)
    return "every read shows the consolidated append"


if __name__ == "__main__":
    run_case(check_behaviour)
