"""Makes writers move fragments to substitutes, without a new pool map."""

import contextlib
import random
import threading
from concurrent.futures import ThreadPoolExecutor

from support import IS_CONTROL, MIB, assert_true, make_values

CHUNK_BYTES = 16 * MIB
PAUSE_SECONDS = 0.15
WRITER_COUNT = 16
PASS_COUNT_MAX = 20


@contextlib.contextmanager
def pause_servers_in_turn(servers, indexes, server_count=2):
    """Pause `server_count` of `indexes` at a time, for less than the failure detector's timeout. The control pauses none."""
    stop_event, generator = threading.Event(), random.Random(1)

    def repeat_pauses():
        while not IS_CONTROL and not stop_event.is_set():
            with servers.pause_servers(generator.sample(list(indexes), server_count)):
                stop_event.wait(PAUSE_SECONDS)

    thread = threading.Thread(target=repeat_pauses)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()


def iter_writes(chunk_count, round_count, write_bytes):
    """Yield the offset and the bytes of each write. Consecutive chunks are in consecutive groups."""
    for round_index in range(round_count):
        for chunk in range(chunk_count):
            offset = chunk * CHUNK_BYTES + round_index * write_bytes
            yield offset, make_values(offset, write_bytes).tobytes()


def write_array(array, *shape):
    for offset, data in iter_writes(*shape):
        array.write(offset, data)


def write_until_moved(array, shape, has_moved):
    """Write the array until `has_moved()`. Only concurrent writes exhaust a paused server's window, and are then moved."""
    for _ in range(PASS_COUNT_MAX):
        with ThreadPoolExecutor(WRITER_COUNT) as executor:
            list(executor.map(lambda write: array.write(*write), iter_writes(*shape)))
        if IS_CONTROL or has_moved():
            return
    assert_true(False, f"too few fragments have moved in {PASS_COUNT_MAX} passes")


def verify_array(array, *shape):
    for offset, data in iter_writes(*shape):
        assert_true(array.read(offset, len(data)).value == data, f"offset {offset} has other bytes")
