"""While some groups are unavailable, bytes that no pending write touches must stay readable in the other groups.

Eight bytes on each side of every chunk boundary are written once. Writers update only the middles of chunks, while four of
twelve servers are killed. If both sides of a boundary can be read separately, one read of both must succeed too.
Promise: FM4 (other data stays readable). Kind: more than two failures. CASE_CONTROL=1 stops the writers before the kill.
"""

import contextlib
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import epochstore
from support import IS_CONTROL, MIB, assert_equal, assert_true, run_case

CHUNK_BYTES = 16 * MIB
CHUNK_COUNT = 64
SERVER_COUNT = 12
KILLED_COUNT = 4
WRITER_COUNT = 16
BOUNDARIES = [index * CHUNK_BYTES for index in range(1, CHUNK_COUNT)]


def write_chunk_middles(array, stop_event):
    with contextlib.suppress(epochstore.Error):
        while not stop_event.is_set():
            array.write_many([(index * CHUNK_BYTES + MIB, b"y" * 8) for index in random.sample(range(CHUNK_COUNT), 12)])


def capture_read_error(array, offset, length):
    try:
        assert_equal(array.read(offset, length).value, b"x" * length, f"the bytes at offset={offset}")
    except (epochstore.UnavailableError, epochstore.DataUnreadableError) as error:
        return error
    return None


def check_behaviour(pool):
    array = pool.open_run(timeout=4).open_array("array", create=True)
    for boundary in BOUNDARIES:
        array.write(boundary - 8, b"x" * 16)
    voters, stop_event = pool.get_status()["service_voters"], threading.Event()
    # Connections with equal options are shared, so each writer has a timeout of its own.
    handles = [pool.open_run(timeout=2 + index / 1e6).open_array("array") for index in range(WRITER_COUNT)]
    writers = [threading.Thread(target=write_chunk_middles, args=(handle, stop_event)) for handle in handles]
    for writer in writers:
        writer.start()
    time.sleep(2)
    if IS_CONTROL:
        stop_event.set()
        for writer in writers:
            writer.join()
    for index in [index for index in range(SERVER_COUNT) if index not in voters][:KILLED_COUNT]:
        pool.signal_server(index, signal.SIGKILL)
    stop_event.set()
    time.sleep(10)

    def has_readable_halves(boundary):
        return not capture_read_error(array, boundary - 8, 8) and not capture_read_error(array, boundary, 8)

    with ThreadPoolExecutor(CHUNK_COUNT) as executor:
        results = zip(BOUNDARIES, executor.map(has_readable_halves, BOUNDARIES))
        boundaries = [boundary for boundary, is_readable in results if is_readable]
        errors = list(
            filter(None, executor.map(lambda boundary: capture_read_error(array, boundary - 8, 16), boundaries))
        )
    assert_true(boundaries, "unexpected: no boundary has two readable halves")
    summary = f"{len(errors)} of {len(boundaries)} ranges whose halves are readable could not be read as a whole"
    assert_true(not errors, f"{summary}: {errors and errors[0]}")
    return summary


if __name__ == "__main__":
    run_case(check_behaviour, server_count=SERVER_COUNT)
