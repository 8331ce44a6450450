"""A Zarr `resize` that raises `ConditionFailedError` must not have deleted any element.

One process shrinks an array while another appends to it. Either the resize succeeds, or every element is kept. The
appender starts when the first truncated element disappears, or else after the resize. In the control it always starts
after the resize. The array is then grown, and the new elements must be the fill value. The second array has such a long
name that the keys of its truncated chunks exceed the 16 MiB of metadata of one commit.
Promises: PY11 (a stale resize is refused), FM10 (a refused write is never visible), PY9. Kind: plain use, two
processes.
"""

import itertools
import multiprocessing

import zarr

import epochstore
from epochstore.zarr_store import ZarrStore
from python_support import start_process
from support import IS_CONTROL, assert_equal, assert_true, run_case

NEW_LENGTH = 8
# The name and the old length of each array.
ARRAYS = {"small": ("series", 4000), "above 16 MiB": ("s" * 4000, 18_000)}


def append_values(store, name, ready_event, resize_end_event):
    array = zarr.open_array(store, path=name, mode="r+")
    ready_event.set()
    while not resize_end_event.wait(0.001) and (IS_CONTROL or array[NEW_LENGTH :: array.shape[0] // 10].all()):
        pass
    array.append([2, 2, 2, 2])


def race_resize(store, name, old_length):
    """Return whether the result is correct, and its description."""
    array = zarr.create_array(store, name=name, shape=(old_length,), chunks=(4,), dtype="i4", fill_value=0)
    array[:] = 1
    ready_event, resize_end_event = multiprocessing.Event(), multiprocessing.Event()
    appender = start_process(append_values, store, name, ready_event, resize_end_event)
    ready_event.wait()
    is_refused = False
    try:
        array.resize((NEW_LENGTH,))
    except epochstore.ConditionFailedError:
        is_refused = True
    resize_end_event.set()
    appender.join()
    assert_equal(appender.exitcode, 0, "exit status of the appender")

    array, grown_length = zarr.open_array(store, path=name, mode="r+"), old_length + 8
    length = array.shape[0]
    array.resize((grown_length,))
    runs = [(value, len(list(elements))) for value, elements in itertools.groupby(array[:].tolist())]
    kept_length = old_length if is_refused else NEW_LENGTH
    expected = [(1, kept_length), (2, 4), (0, grown_length - kept_length - 4)]
    description = (
        f"resize {'raised ConditionFailedError' if is_refused else 'succeeded'}, the length was {length}, and after growth "
        f"the (value, count) runs are {runs[:5]}"
    )
    is_correct = (length, runs) == (kept_length + 4, expected)
    return is_correct, description if is_correct else f"{description} instead of {expected}"


def check_behaviour(pool):
    store = ZarrStore(pool.open_run())
    results = {label: race_resize(store, *arguments) for label, arguments in ARRAYS.items()}
    description = "; ".join(f"{label}: {text}" for label, (_, text) in results.items())
    assert_true(all(is_correct for is_correct, _ in results.values()), description)
    return description


if __name__ == "__main__":
    run_case(check_behaviour)
