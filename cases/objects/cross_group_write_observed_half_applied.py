"""After any reader has seen one extent of an atomic write, every later latest read sees its other extents.

The second read is made by the same process, by another process, and by another process as a read of two chunks.
Promises FM10 (a write is atomic across chunks and groups, and follows real-time order) and OB1.
Fault: none. With CASE_CONTROL=1 all extents are in one chunk, and therefore in one group.
"""

import contextlib
import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import epochstore
from array_support import PeerProcess
from support import IS_CONTROL, MIB, assert_true, run_case

PHASE_SECONDS = 5 if IS_CONTROL else 25
CHUNK_BYTES = 16 * MIB
OFFSETS = [CHUNK_BYTES + index * (8 if IS_CONTROL else 2 * CHUNK_BYTES) for index in range(4)]


def open_array():
    return epochstore.connect().container("run").open_array("data")


def read_counter(array, offset):
    return int.from_bytes(array.read(offset, 8).value, "little")


def read_counter_with_previous_chunk(array, offset):
    start = offset - offset % CHUNK_BYTES - 8
    return int.from_bytes(array.read(start, offset + 8 - start).value[-8:], "little")


def observe_writes(array, read_second, first_offset, second_offset, stop_event):
    """Return a description of two consecutive reads of which the second has an older write, or None."""
    while not stop_event.is_set():
        first, second = read_counter(array, first_offset), read_second(second_offset)
        if second < first:
            stop_event.set()
            return f"offset {first_offset} had write {first}, and after that offset {second_offset} had write {second}"
    return None


def find_violation(array, write_numbers, second_readers):
    deadline, stop_event = time.monotonic() + PHASE_SECONDS, threading.Event()
    with ThreadPoolExecutor(len(OFFSETS)) as executor:
        arguments = zip(second_readers, OFFSETS, OFFSETS[1:] + OFFSETS[:1])
        observers = [executor.submit(observe_writes, array, *item, stop_event) for item in arguments]
        try:
            while time.monotonic() < deadline and not stop_event.is_set():
                data = next(write_numbers).to_bytes(8, "little")
                array.write_many([(offset, data) for offset in OFFSETS])
        finally:
            stop_event.set()
    return next(filter(None, [observer.result() for observer in observers]), None)


def check_behaviour(pool):
    array, write_numbers = pool.open_run().open_array("data", create=True), itertools.count(1)
    array.write_many([(offset - offset % CHUNK_BYTES - 8, b"previous") for offset in OFFSETS])
    with contextlib.ExitStack() as stack:
        peers = [stack.enter_context(PeerProcess(open_array)) for _ in OFFSETS]
        phases = {
            "same process": [lambda offset: read_counter(array, offset)] * len(OFFSETS),
            "other process": [peer.bind_function(read_counter) for peer in peers],
            "other process, two chunks": [peer.bind_function(read_counter_with_previous_chunk) for peer in peers],
        }
        results = {label: find_violation(array, write_numbers, readers) for label, readers in phases.items()}
    violations = [f"{label}: {violation}" for label, violation in results.items() if violation]
    assert_true(not violations, "; ".join(violations))
    return f"{next(write_numbers) - 1} writes were observed as a whole"


if __name__ == "__main__":
    run_case(check_behaviour)
