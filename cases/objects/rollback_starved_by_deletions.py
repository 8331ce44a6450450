"""A rollback succeeds on a healthy pool while other clients keep creating and deleting arrays in the container.

Promises B6 (no client blocks on a peer's write), FM8 (every error has a documented cause) and OB9.
Fault: none. With CASE_CONTROL=1 the same deletions run in another container of the pool.
"""

import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import epochstore
from support import IS_CONTROL, assert_success, run_case

THREAD_COUNT, ROLLBACK_COUNT = 16, 3


def delete_until_stopped(container, name, stop_event):
    deletion_count = 0
    while not stop_event.is_set():
        container.open_array(name, create=True)
        # A rollback may remove the array first.
        with contextlib.suppress(epochstore.NotFoundError):
            container.delete_array(name)
            deletion_count += 1
    return deletion_count


def check_behaviour(pool):
    container = pool.open_run()
    container.create_snapshot("before")
    busy_container = pool.open_run("other" if IS_CONTROL else "run")
    stop_event, durations = threading.Event(), []
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        arguments = [(busy_container, f"scratch-{index}", stop_event) for index in range(THREAD_COUNT)]
        futures = [executor.submit(delete_until_stopped, *item) for item in arguments]
        try:
            for index in range(ROLLBACK_COUNT):
                time.sleep(2)
                start_time = time.monotonic()
                with assert_success(f"rollback {index}, with all servers up and {THREAD_COUNT} deleting threads,"):
                    container.roll_back("before")
                durations.append(time.monotonic() - start_time)
        finally:
            stop_event.set()
    deletion_count = sum(future.result() for future in futures)
    return f"the longest rollback took {max(durations):.1f} s, beside {deletion_count} deletions"


if __name__ == "__main__":
    run_case(check_behaviour)
