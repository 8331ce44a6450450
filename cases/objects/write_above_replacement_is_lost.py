"""An acknowledged write whose epoch is above that of a concurrent `put` is visible in a later snapshot, and no write is
acknowledged above the epoch of its array's deletion.

The writes are within one chunk, and across the chunks of several groups.
Promises B2 (a snapshot has exactly the writes at or below its epoch, the highest epoch winning), OB6 and OB7 (writes
through earlier handles fail with NotFound). A write that is ordered below the replacement, or refused, passes.
Fault: none. With CASE_CONTROL=1 the `put` has 1 MiB, so that it overwrites the array instead of replacing it, and the
writes end before each deletion.
"""

import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

import epochstore
from array_support import replace_array
from support import IS_CONTROL, MIB, assert_true, run_case

PUT_ROUND_COUNT, DELETION_ROUND_COUNT, THREAD_COUNT = 6, 40, 16
CHUNK_BYTES = 16 * MIB


def list_offsets(thread_index, chunk_count):
    first_chunk = 0 if chunk_count == 1 else thread_index * chunk_count
    return [(first_chunk + index) * CHUNK_BYTES + thread_index * 8 for index in range(chunk_count)]


def write_until_refused(array, thread_index, chunk_count, stop_event):
    """Return the offsets, data and epoch of the last acknowledged write."""
    offsets, data, last_write = list_offsets(thread_index, chunk_count), b"write-%02d" % thread_index, None
    while not stop_event.is_set():
        try:
            last_write = offsets, data, array.write_many([(offset, data) for offset in offsets])
        except epochstore.NotFoundError:
            break
    return last_write


def run_beside_writes(container, chunk_count, function, is_concurrent=True):
    """Return the result of `function`, and the last acknowledged write of each thread."""
    array, stop_event = container.open_array("data", create=True), threading.Event()
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        arguments = [(array, index, chunk_count, stop_event) for index in range(THREAD_COUNT)]
        futures = [executor.submit(write_until_refused, *item) for item in arguments]
        try:
            time.sleep(0.05)
            if not is_concurrent:
                stop_event.set()
                wait(futures)
            result = function()
        finally:
            stop_event.set()
    return result, [future.result() for future in futures if future.result()]


def run_put():
    if not IS_CONTROL:
        return replace_array("run/data", b"n")
    return int(subprocess.run(["epochstore", "put", "run/data", "-"], input=b"n" * MIB, capture_output=True).stdout)


def find_put_violation(container, chunk_count):
    for _ in range(PUT_ROUND_COUNT):
        put_epoch, writes = run_beside_writes(container, chunk_count, run_put)
        container.create_snapshot("after")
        array = container.open_array("data", snapshot="after")
        violations = [
            f"the write of {data!r} has an epoch {epoch - put_epoch} above the put's, but a later snapshot has {stored!r}"
            for offsets, data, epoch in writes
            for offset in offsets
            if epoch > put_epoch and (stored := array.read(offset, 8, snapshot="after").value) != data
        ]
        container.delete_snapshot("after")
        if violations:
            return violations[0]
    return None


def find_deletion_violation(container, chunk_count):
    for _ in range(DELETION_ROUND_COUNT):
        deletion_epoch, writes = run_beside_writes(
            container, chunk_count, lambda: container.delete_array("data"), is_concurrent=not IS_CONTROL
        )
        for _, data, epoch in writes:
            if epoch > deletion_epoch:
                return f"the write of {data!r} has an epoch {epoch - deletion_epoch} above the deletion's"
    return None


def check_behaviour(pool):
    container = epochstore.connect().container("run", create=True, history_window=1)
    violations = [
        f"chunk_count={chunk_count}: {violation}"
        for find_violation in (find_put_violation, find_deletion_violation)
        for chunk_count in (1, 3)
        if (violation := find_violation(container, chunk_count))
    ]
    assert_true(not violations, "; ".join(violations))
    return f"the highest epoch won in {2 * PUT_ROUND_COUNT} puts and {2 * DELETION_ROUND_COUNT} deletions"


if __name__ == "__main__":
    run_case(check_behaviour)
