"""A paused Zarr `append` must not overwrite a later append that has been acknowledged.

The first appender is paused at a random time of its call. Another process opens the array, truncates it to its old
length and appends. Then the first is resumed. The array must equal the result of some serial order of the three calls,
in which the first append or the truncation may have been refused. In the control the pause is before or after the first
appender's call.
Promises: PY11 (appends are atomic), FM5, B3. Kind: one paused client.
"""

import itertools
import multiprocessing
import os
import random
import signal
import time

import numpy
import zarr

from epochstore.zarr_store import ZarrStore
from python_support import start_process
from support import IS_CONTROL, assert_true, capture_refusal, run_case

OLD_LENGTH, APPENDED_COUNT, TRIAL_COUNT = 4, 1000, 8
OLD_RUN, FIRST_RUN, LATER_RUN = (1, OLD_LENGTH), (2, APPENDED_COUNT), (3, APPENDED_COUNT)


def append_on_request(array, connection):
    connection.send("ready")
    connection.recv()
    refusal = capture_refusal(lambda: array.append(numpy.full(APPENDED_COUNT, 2, "i4")))
    connection.send(refusal is None)
    connection.recv()


def start_appender(store, name):
    array = zarr.create_array(store, name=name, data=numpy.ones(OLD_LENGTH, "i4"), chunks=(4,))
    connection, child_connection = multiprocessing.Pipe()
    appender = start_process(append_on_request, array, child_connection)
    child_connection.close()
    connection.recv()
    return appender, connection


def finish_appender(appender, connection):
    """Return whether the append succeeded."""
    has_succeeded = connection.recv()
    connection.send("exit")
    appender.join()
    return has_succeeded


def run_trial(store, name, pause_seconds):
    """Pause `pause_seconds` after the call's start, or after its end if that is earlier. `None` pauses before the call."""
    appender, connection = start_appender(store, name)
    if pause_seconds is not None:
        connection.send("start")
        connection.poll(pause_seconds)
    os.kill(appender.pid, signal.SIGSTOP)
    array = zarr.open_array(store, path=name, mode="r+")
    was_grown = array.shape != (OLD_LENGTH,)
    refusal = capture_refusal(lambda: array.resize((OLD_LENGTH,)))
    array.append(numpy.full(APPENDED_COUNT, 3, "i4"))
    os.kill(appender.pid, signal.SIGCONT)
    if pause_seconds is None:
        connection.send("start")
    has_succeeded = finish_appender(appender, connection)

    expected = [[OLD_RUN, FIRST_RUN, LATER_RUN], [OLD_RUN, LATER_RUN, FIRST_RUN]] if has_succeeded else []
    if not has_succeeded or (was_grown and refusal is None):
        expected.append([OLD_RUN, LATER_RUN])
    values = zarr.open_array(store, path=name, mode="r")[:].tolist()
    runs = [(value, len(list(elements))) for value, elements in itertools.groupby(values)]
    assert_true(
        runs in expected,
        f"{name}: the later append stored {APPENDED_COUNT} times 3, and the array has the (value, count) runs {runs[:8]}; "
        f"the paused append {'succeeded' if has_succeeded else 'was refused'}; refusal of resize={refusal}",
    )


def check_behaviour(pool):
    store = ZarrStore(pool.open_run())
    appender, connection = start_appender(store, "timing")
    start_time = time.monotonic()
    connection.send("start")
    connection.poll(100)
    append_seconds = time.monotonic() - start_time
    assert_true(finish_appender(appender, connection), "unexpected refusal of the only append")
    for trial in range(TRIAL_COUNT):
        pause_seconds = (
            (None, 100)[trial % 2] if IS_CONTROL else append_seconds * (trial + random.random()) / TRIAL_COUNT
        )
        run_trial(store, f"trial{trial}", pause_seconds)
    return f"the later append is kept in {TRIAL_COUNT} trials"


if __name__ == "__main__":
    run_case(check_behaviour)
