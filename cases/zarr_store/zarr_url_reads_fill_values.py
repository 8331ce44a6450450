"""A sharded Zarr array at an `epochstore://` URL must never read as the fill value while its values are rewritten.

The writer always stores ones, and a local path never shows anything else. The reader alternates between the whole shard
and one of its chunks. A read may fail with ESTALE (FS3), but some of each kind must succeed while the writer runs. In
the control the array is in a `ZarrStore`.
Promise: PY9 (each key is replaced atomically; stored data never reads as the fill value). Kind: plain use.
"""

import collections
import errno
import multiprocessing

import zarr

import epochstore
from epochstore.zarr_store import ZarrStore
from python_support import start_process
from support import IS_CONTROL, assert_equal, assert_true, run_case

SELECTIONS = {"shard": slice(None), "chunk": slice(2, 4)}
WRITE_COUNT, SUCCESS_COUNT_MIN = 300, 5


def write_ones(store, write_count):
    array = zarr.open_array(store, mode="r+")
    for _ in range(WRITE_COUNT):
        array[:] = 1
        write_count.value += 1


def classify_read(array, selection):
    try:
        return "correct" if (array[selection] == 1).all() else "fill value"
    except Exception as error:
        return "ESTALE" if isinstance(error, OSError) and error.errno == errno.ESTALE else type(error).__name__


def check_reads(store, label):
    array = zarr.create_array(store, shape=(8,), chunks=(2,), shards=(8,), dtype="i4", fill_value=0)
    array[:] = 1
    write_count = multiprocessing.get_context("spawn").Value("i")
    writer = start_process(write_ones, store, write_count, start_method="spawn")
    outcomes = {name: collections.Counter() for name in SELECTIONS}
    while writer.is_alive():
        for name, selection in SELECTIONS.items():
            has_writer_started = write_count.value > 0
            outcome = classify_read(array, selection)
            if outcome != "correct" or (has_writer_started and write_count.value < WRITE_COUNT):
                outcomes[name][outcome] += 1
    assert_equal(writer.exitcode, 0, "exit status of the writer")
    description = (
        f"outcomes of concurrent reads of {label}: { {name: dict(counts) for name, counts in outcomes.items()} }"
    )
    assert_true(all(counts.keys() <= {"correct", "ESTALE"} for counts in outcomes.values()), description)
    success_count = min(counts["correct"] for counts in outcomes.values())
    assert_true(success_count >= SUCCESS_COUNT_MIN, f"too few reads succeeded; {description}")
    return description


def check_behaviour(pool):
    run = pool.open_run()
    check_reads("local.zarr", "a local path")
    try:
        return (
            check_reads(ZarrStore(run), "a ZarrStore")
            if IS_CONTROL
            else check_reads("epochstore://run/data.zarr", "the URL")
        )
    except epochstore.InvalidArgumentError as error:
        return f"refused: {error}"


if __name__ == "__main__":
    run_case(check_behaviour)
