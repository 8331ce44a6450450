"""Threads that share an fsspec file of mode "wb" must not overwrite each other's records, as with a local file.

Threads that share one of mode "rb" must each get other bytes. In the control a lock serializes the calls.
Promises: PY3 (threads can share handles), PY14, FS1. Kind: plain use, four threads.
"""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

import fsspec

from epochstore.files import FileSystem
from support import IS_CONTROL, assert_true, run_case

THREAD_COUNT, RECORD_BYTES = 4, 4096
RECORDS = [f"{index:08}".encode() * (RECORD_BYTES // 8) for index in range(2000)]


def count_missing_records(file_system, path):
    """Return the counts of records that are missing after concurrent writes, and after concurrent reads."""
    lock = threading.Lock() if IS_CONTROL else contextlib.nullcontext()

    def call_method(method, argument):
        with lock:
            return method(argument)

    with file_system.open(path, "wb") as file, ThreadPoolExecutor(THREAD_COUNT) as threads:
        list(threads.map(lambda record: call_method(file.write, record), RECORDS))
    data = file_system.cat_file(path)
    stored = {data[offset : offset + RECORD_BYTES] for offset in range(0, len(data), RECORD_BYTES)}
    file_system.pipe_file(path, b"".join(RECORDS))
    with file_system.open(path, "rb") as file, ThreadPoolExecutor(THREAD_COUNT) as threads:
        returned = set(threads.map(lambda _: call_method(file.read, RECORD_BYTES), RECORDS))
    return len(set(RECORDS) - stored), len(set(RECORDS) - returned)


def check_behaviour(pool):
    assert_true(count_missing_records(fsspec.filesystem("file"), "local.bin") == (0, 0), "a local file loses records")
    lost_count, skipped_count = count_missing_records(FileSystem(pool.open_run()), "records.bin")
    assert_true(
        lost_count == skipped_count == 0,
        f"of {len(RECORDS)} records, {lost_count} are not in the file although write and close succeeded, and "
        f"{skipped_count} were returned by no read; a local file loses none",
    )
    return f"all {len(RECORDS)} records are stored and read"


if __name__ == "__main__":
    run_case(check_behaviour)
