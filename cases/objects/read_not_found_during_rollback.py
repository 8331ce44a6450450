"""A latest read of an array that exists before and after a concurrent rollback returns the bytes of either state.

It neither fails with NotFound nor returns zeros.

Promises OB7 (earlier handles read the replacement), OB9 (a rollback is atomic), FM8 (every error has a cause) and
FM11 (never zeros for data). Fault: none. With CASE_CONTROL=1 no read runs during a rollback.
"""

import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import epochstore
from array_support import replace_array
from support import IS_CONTROL, assert_true, run_case

ROUND_COUNT, THREAD_COUNT = 100, 8


def read_until_stopped(array, stop_event):
    results = Counter()
    while not stop_event.is_set():
        try:
            results[array.read(0, 8).value] += 1
        except epochstore.NotFoundError as error:
            results["NotFound"] += 1
            results[str(error)] += 1
    return results


def check_behaviour(pool):
    container = pool.open_run()
    array = container.open_array("data", create=True)
    array.write(0, b"previous")
    container.create_snapshot("before")
    replace_array("run/data", b"n")
    container.create_snapshot("after")
    for round_index in range(ROUND_COUNT):
        container.roll_back("after")
        if IS_CONTROL:
            container.roll_back("before")
        stop_event = threading.Event()
        with ThreadPoolExecutor(THREAD_COUNT) as executor:
            futures = [executor.submit(read_until_stopped, array, stop_event) for _ in range(THREAD_COUNT)]
            try:
                stop_event.wait(0.01) if IS_CONTROL else container.roll_back("before")
            finally:
                stop_event.set()
        results = sum((future.result() for future in futures), Counter())
        assert_true(set(results) <= {b"previous", b"n" * 8}, f"round {round_index}: the reads returned {dict(results)}")
    return f"every read returned the bytes of either state in {ROUND_COUNT} rounds"


if __name__ == "__main__":
    run_case(check_behaviour)
