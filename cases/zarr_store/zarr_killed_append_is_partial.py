"""A Zarr `append` whose process is killed must be stored entirely or not at all.

One appender is killed once its first element is visible, and others after fractions of an append's duration. Each array
then gets a short append and is grown, and the new elements must be the fill value. The keys and values of the large
appends exceed the 16 MiB of metadata of one commit. An append that is not killed must be stored. In the control every
appender finishes before it is killed.
Promises: PY11 (appends are atomic), FM5 (a killed client's writes apply entirely or not at all). Kind: one client
crash.
"""

import itertools
import multiprocessing
import time
from typing import NamedTuple

import numpy
import zarr

from epochstore.zarr_store import ZarrStore
from python_support import start_process
from support import IS_CONTROL, assert_equal, assert_true, run_case


class Layout(NamedTuple):
    name_length: int
    chunk_length: int
    chunk_count: int
    kill_fractions: tuple


LAYOUTS = {
    "small": Layout(name_length=20, chunk_length=4, chunk_count=1000, kill_fractions=(0.3, 0.6, 0.9)),
    "large": Layout(name_length=4000, chunk_length=500, chunk_count=3000, kill_fractions=(0.7,)),
}


def append_values(array, layout, connection):
    connection.send("started")
    array.append(numpy.full(layout.chunk_count * layout.chunk_length, 2, "i4"))
    connection.send("finished")


def start_append(store, label, layout):
    """Return the array's name, the appender, and a connection that is readable once the append has ended."""
    name, length = label.ljust(layout.name_length, "_"), layout.chunk_length
    array = zarr.create_array(
        store, name=name, data=numpy.ones(length, "i4"), chunks=(length,), fill_value=0, compressors=None
    )
    connection, child_connection = multiprocessing.Pipe()
    appender = start_process(append_values, array, layout, child_connection)
    child_connection.close()
    connection.recv()
    return name, appender, connection


def find_violation(store, name, layout, has_finished):
    array, length = zarr.open_array(store, path=name, mode="r+"), layout.chunk_length
    appended_count = layout.chunk_count * length
    (end,) = array.append(numpy.full(length, 3, "i4"))
    grown_length = appended_count + 3 * length
    array.resize((grown_length,))
    runs = [(value, len(list(elements))) for value, elements in itertools.groupby(array[:].tolist())]
    expected = [[(1, length), (2, appended_count), (3, length), (0, length)]]
    if not has_finished:
        expected.append([(1, length), (3, length), (0, grown_length - 2 * length)])
    if runs in expected and end == grown_length - runs[-1][1]:
        return None
    stored_count = sum(count for value, count in runs if value == 2)
    return f"{name.rstrip('_')}: {stored_count} of {appended_count} are stored, and the next append ends at {end}"


def check_behaviour(pool):
    store, arrays = ZarrStore(pool.open_run()), []
    for label, layout in LAYOUTS.items():
        name, appender, connection = start_append(store, f"{label}-finished", layout)
        start_time = time.monotonic()
        appender.join()
        append_seconds = time.monotonic() - start_time
        assert_equal(appender.exitcode, 0, f"exit status of the {label} append that is not killed")
        arrays.append((name, layout, True))
        for fraction in layout.kill_fractions:
            name, appender, connection = start_append(store, f"{label}-{fraction}", layout)
            has_finished = connection.poll(None if IS_CONTROL else fraction * append_seconds)
            appender.kill()
            appender.join()
            arrays.append((name, layout, has_finished))

    name, appender, connection = start_append(store, "small-visible", LAYOUTS["small"])
    while not connection.poll(0.01) and (IS_CONTROL or not zarr.open_array(store, path=name, mode="r")[4:5].any()):
        pass
    arrays.append((name, LAYOUTS["small"], connection.poll()))
    appender.kill()
    appender.join()

    time.sleep(5)
    violations = list(filter(None, (find_violation(store, *arguments) for arguments in arrays)))
    assert_true(
        not violations, f"partial appends in {len(violations)} of {len(arrays)} arrays: {'; '.join(violations)}"
    )
    return f"all {len(arrays)} appends are stored entirely or not at all"


if __name__ == "__main__":
    run_case(check_behaviour)
