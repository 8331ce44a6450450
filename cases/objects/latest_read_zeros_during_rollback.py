"""A latest read that is concurrent with a rollback which restores a deleted array returns its bytes or NotFound.

Promises OB6 (latest reads of a deleted array fail), OB9 (a rollback is atomic) and FM11 (never zeros for data).
Fault: none. With CASE_CONTROL=1 no read runs during a rollback.
"""

import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import epochstore
from support import IS_CONTROL, assert_true, run_case

ROUND_COUNT, THREAD_COUNT = 150, 8


def read_until_stopped(array, stop_event):
    results = Counter()
    while not stop_event.is_set():
        try:
            results[array.read(0, 8).value] += 1
        except epochstore.NotFoundError:
            results["NotFound"] += 1
    return results


def check_behaviour(pool):
    container = pool.open_run()
    array = container.open_array("data", create=True)
    array.write(0, b"contents")
    container.create_snapshot("before")
    for round_index in range(ROUND_COUNT):
        container.delete_array("data")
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
        assert_true(
            set(results) <= {b"contents", "NotFound"}, f"round {round_index}: the reads returned {dict(results)}"
        )
    return f"{ROUND_COUNT} rounds returned the contents or NotFound"


if __name__ == "__main__":
    run_case(check_behaviour)
