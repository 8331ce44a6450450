"""An xarray append must finish beside two assignments per second to an old record. The control assigns in another chunk."""

import multiprocessing
import threading
import time

import numpy
import xarray
import zarr

import epochstore
from epochstore.zarr_store import ZarrStore
from support import IS_CONTROL, assert_equal, assert_true, run_case

WAIT_SECONDS = 60


def build_records(record_count):
    return xarray.Dataset(
        {"flag": ("time", numpy.ones(record_count)), "field": (("time", "x"), numpy.ones((record_count, 400)))}
    )


def assign_flags(started_event):
    array = zarr.open_array(ZarrStore(epochstore.connect().container("run")), path="flag")
    while multiprocessing.parent_process().is_alive():
        try:
            array[0 if IS_CONTROL else 2] = time.time()
        except epochstore.ConditionFailedError:
            pass
        started_event.set()
        time.sleep(0.5)


def check_behaviour(pool):
    store, processes = ZarrStore(pool.open_run()), multiprocessing.get_context("spawn")
    build_records(3).to_zarr(store, encoding={"flag": {"chunks": (2,)}, "field": {"chunks": (1, 1)}})
    started_event = processes.Event()
    writer = processes.Process(target=assign_flags, args=(started_event,))
    writer.start()
    assert_true(started_event.wait(60), "the writer has not started")
    thread = threading.Thread(target=lambda: build_records(4).to_zarr(store, append_dim="time"), daemon=True)
    start_time = time.monotonic()
    thread.start()
    thread.join(WAIT_SECONDS)
    writer.kill()
    assert_true(not thread.is_alive(), f"the append has not returned after {WAIT_SECONDS} s")
    assert_equal(zarr.open_array(store, path="flag").shape, (7,), "shape")
    return f"the append took {time.monotonic() - start_time:.1f} s"


if __name__ == "__main__":
    run_case(check_behaviour)
