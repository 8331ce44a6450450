"""A read of one chunk of a sharded Zarr array must return that chunk, or raise, while another process writes other chunks.

Zarr reads the shard's index and then the chunk's byte range. Both must come from one version of the shard. The row that
is read is written once, before the reads. Some reads must succeed while the writer runs. In the control the writer
writes another array.
Promises: B2 (a read never mixes versions), PY9. Kind: plain use, one writer and one reader.
"""

import multiprocessing

import zarr

import epochstore
from epochstore.zarr_store import ZarrStore
from python_support import start_process
from support import IS_CONTROL, assert_equal, assert_true, run_case

ROW_COUNT = 200
LAST_ROW = ROW_COUNT - 1
LAST_WRITTEN_ROW, SUCCESS_COUNT_MIN = 149, 5


def write_rows(array, written_row):
    for row in range(1, LAST_WRITTEN_ROW + 1):
        array[row] = row
        written_row.value = row


def check_behaviour(pool):
    store, written_row = ZarrStore(pool.open_run()), multiprocessing.Value("i")
    array, other_array = (
        zarr.create_array(store, name=name, shape=(ROW_COUNT, 8), chunks=(1, 8), shards=(ROW_COUNT, 8), dtype="i4")
        for name in ("field", "other")
    )
    array[LAST_ROW] = LAST_ROW
    reader = zarr.open_array(store, path="field", mode="r")
    writer = start_process(write_rows, other_array if IS_CONTROL else array, written_row)
    read_count, concurrent_success_count, wrong_rows = 0, 0, []
    while writer.is_alive() or read_count < 100:
        read_count += 1
        has_writer_started = written_row.value > 0
        try:
            values = reader[LAST_ROW].tolist()
        except epochstore.ConditionFailedError:
            continue
        concurrent_success_count += has_writer_started and written_row.value < LAST_WRITTEN_ROW
        if values != [LAST_ROW] * 8:
            wrong_rows.append(values)
    assert_equal(writer.exitcode, 0, "exit status of the writer")
    assert_true(
        not wrong_rows,
        f"{len(wrong_rows)} of {read_count} reads of row {LAST_ROW}, which never changed, returned other values "
        f"without an error, such as {wrong_rows[:2]}",
    )
    description = f"{concurrent_success_count} of {read_count} reads returned row {LAST_ROW} while the writer ran"
    assert_true(concurrent_success_count >= SUCCESS_COUNT_MIN, f"only {description}")
    return description


if __name__ == "__main__":
    run_case(check_behaviour)
