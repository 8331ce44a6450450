"""A Zarr assignment that has raised, after a conflict or Ctrl-C, must not overwrite a later, acknowledged one.

The first assignment covers many whole chunks. In one array it also covers part of a chunk that another process is
writing, and in another array it gets Ctrl-C. After it has raised, the same thread assigns the last chunk, and reads it
again for 40 s. In the control the refused assignment covers only the contended chunk, and Ctrl-C arrives after the
assignment.
Promises: B3, FM10 (writes follow real-time order), PY4, PY10. Kind: plain use, one documented conflict or one
interrupt.
"""

import contextlib
import multiprocessing
import signal
import threading
import time

import zarr

import epochstore
from epochstore.zarr_store import ZarrStore
from python_support import start_process
from support import IS_CONTROL, CaseFailure, assert_true, run_case, wait_until

ATTEMPT_SECONDS_MAX = 45


def write_first_element(array, stop_event):
    while not stop_event.is_set():
        with contextlib.suppress(epochstore.ConditionFailedError):
            array[0] = 9


def assign_until_refused(array):
    stop_event, deadline = multiprocessing.Event(), time.monotonic() + ATTEMPT_SECONDS_MAX
    start_process(write_first_element, array, stop_event)
    time.sleep(0.5)
    try:
        while time.monotonic() < deadline:
            array[1 : 4 if IS_CONTROL else None] = 1
    except epochstore.ConditionFailedError:
        return
    finally:
        stop_event.set()
    raise CaseFailure(f"no contended assignment raised ConditionFailedError within {ATTEMPT_SECONDS_MAX} s")


def assign_until_interrupted(array):
    signal.signal(signal.SIGINT, signal.default_int_handler)
    start_time = time.monotonic()
    array[:] = 3
    delay_seconds, deadline = (time.monotonic() - start_time) / 4, time.monotonic() + ATTEMPT_SECONDS_MAX
    try:
        threading.Timer(delay_seconds, signal.pthread_kill, (threading.get_ident(), signal.SIGINT)).start()
        while time.monotonic() < deadline:
            if IS_CONTROL:
                time.sleep(0.1)
            else:
                array[:] = 1
    except KeyboardInterrupt:
        return
    raise CaseFailure(f"SIGINT did not raise KeyboardInterrupt within {ATTEMPT_SECONDS_MAX} s")


def check_behaviour(pool):
    store, arrays, first_values = ZarrStore(pool.open_run()), {}, {}
    for name, assign_values in (
        ("ConditionFailedError", assign_until_refused),
        ("KeyboardInterrupt", assign_until_interrupted),
    ):
        array = arrays[name] = zarr.create_array(store, name=name, shape=(2000,), chunks=(4,), dtype="i4")
        assign_values(array)
        array[-4:] = 2
        first_values[name] = array[-4:].tolist()
    wait_until(lambda: all((array[-4:] != 2).any() for array in arrays.values()), timeout_seconds=40)
    last_values = {name: array[-4:].tolist() for name, array in arrays.items()}
    assert_true(
        first_values == last_values == {name: [2] * 4 for name in arrays},
        f"by the earlier assignment's exception, the last assignment, array[-4:] = 2, read back as {first_values}, "
        f"and later as {last_values}",
    )
    return f"the last assignment is kept after {' and '.join(arrays)}"


if __name__ == "__main__":
    run_case(check_behaviour)
