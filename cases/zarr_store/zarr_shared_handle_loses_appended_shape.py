"""After `append` has returned, the same Zarr handle must contain the appended elements, also if other threads share it.

One thread appends and reads its element back. The others only set attributes through that handle. In the control they have their
own handles. Promises: PY3 (threads can share handles), PY11, B3. Kind: plain use. A reload that began before the append and
ends after it gives the handle the older shape.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy
import zarr

from epochstore.zarr_store import ZarrStore
from support import IS_CONTROL, assert_equal, run_case

THREAD_COUNT = 4


def check_behaviour(pool):
    store = ZarrStore(pool.open_run())
    array = zarr.create_array(store, shape=(0,), chunks=(1,), dtype="i8")
    has_ended, deadline, length = threading.Event(), time.monotonic() + 30, 0

    def set_attributes(name):
        handle = zarr.open_array(store) if IS_CONTROL else array
        while not has_ended.wait(0.005):
            handle.attrs[name] = time.time()

    with ThreadPoolExecutor(THREAD_COUNT) as threads:
        results = threads.map(set_attributes, map(str, range(THREAD_COUNT)))
        try:
            while time.monotonic() < deadline:
                (length,) = array.append(numpy.array([length + 1]))
                assert_equal(array[length - 1 : length].tolist(), [length], f"element that append {length} has stored")
        finally:
            has_ended.set()
        list(results)
    return f"each of {length} appends was readable"


if __name__ == "__main__":
    run_case(check_behaviour)
