"""A rollback must succeed while other clients create and delete their own arrays in the container, and so must those calls.

Afterwards a client that repeats rollbacks is paused. No creation or deletion may then be pending for 4 s.

Promises: B6 (no rank blocks on a lock or a peer's write), FM5, OB9, OB12.
Kind: plain use, then a paused client. CASE_CONTROL=1 creates and deletes the arrays in another container.
"""

import contextlib
import itertools
import multiprocessing
import os
import signal
import threading
import time

import epochstore
from support import IS_CONTROL, assert_success, assert_true, describe_error, run_case, wait_until

CLIENT_COUNT = 48
ROLLBACK_COUNT = 3
PAUSE_SECONDS = 6
PENDING_SECONDS_MAX = 4


class DeletingClient:
    """Creates and deletes arrays in a thread, until a call fails."""

    def __init__(self, client_index):
        self.deletion_count, self.error, self.call_start_time = 0, None, time.monotonic()
        threading.Thread(target=self.replace_arrays, args=(client_index,), daemon=True).start()

    def replace_arrays(self, client_index):
        try:
            container = epochstore.connect().container("other" if IS_CONTROL else "run")
            for index in itertools.count():
                # A rollback may remove the array first.
                with contextlib.suppress(epochstore.NotFoundError):
                    self.call_start_time = time.monotonic()
                    container.open_array(f"scratch-{client_index}-{index}", create=True)
                    self.call_start_time = time.monotonic()
                    container.delete_array(f"scratch-{client_index}-{index}")
                    self.deletion_count += 1
                time.sleep(0.02)
        except epochstore.Error as error:
            self.error = error


def assert_progress(clients, label):
    """Require that no call has failed, and that every client completes another deletion."""
    initial_counts = [client.deletion_count for client in clients]
    count_idle = lambda: sum(client.deletion_count == count for client, count in zip(clients, initial_counts))
    wait_until(lambda: count_idle() == 0, timeout_seconds=15)
    errors = [describe_error(client.error) for client in clients if client.error]
    assert_true(not errors, f"{label}, {len(errors)} creations or deletions have failed: {errors[:1]}")
    assert_true(count_idle() == 0, f"{label}, {count_idle()} of {CLIENT_COUNT} clients deleted nothing within 15 s")


def repeat_rollbacks(connection):
    run = epochstore.connect().container("run")
    connection.send(None)
    while True:
        run.roll_back("empty")


def measure_pending_seconds_during_pause(clients):
    """Pause a client in a rollback, and return for how much of the pause any one call of `clients` was pending."""
    context = multiprocessing.get_context("spawn")
    connection, child_connection = context.Pipe()
    process = context.Process(target=repeat_rollbacks, args=(child_connection,))
    process.start()
    child_connection.close()
    connection.recv()
    time.sleep(0.3)
    os.kill(process.pid, signal.SIGSTOP)
    pause_time, pending_seconds = time.monotonic(), 0
    while (now := time.monotonic()) < pause_time + PAUSE_SECONDS:
        oldest_start_time = min(client.call_start_time for client in clients)
        pending_seconds = max(pending_seconds, now - max(pause_time, oldest_start_time))
        time.sleep(0.05)
    assert_progress(clients, "while a rollback's client is paused")
    process.kill()
    return pending_seconds


def check_behaviour(pool):
    run = pool.open_run()
    run.create_snapshot("empty")
    pool.open_run("other")
    clients = [DeletingClient(index) for index in range(CLIENT_COUNT)]
    time.sleep(1)
    durations = []
    for _ in range(ROLLBACK_COUNT):
        start_time = time.monotonic()
        with assert_success("a rollback"):
            run.roll_back("empty")
        durations.append(round(time.monotonic() - start_time, 1))
        assert_true(durations[-1] < 15, f"the rollbacks were pending for {durations} s")
        assert_progress(clients, "after a rollback")
        time.sleep(1)
    pending_seconds = measure_pending_seconds_during_pause(clients)
    description = f"while a rollback's client was paused, a call was pending for {pending_seconds:.1f} s"
    assert_true(pending_seconds < PENDING_SECONDS_MAX, description)
    return f"the rollbacks took {durations} s; {description}"


if __name__ == "__main__":
    run_case(check_behaviour)
