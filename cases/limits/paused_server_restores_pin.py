"""A checkpoint that `unpin_checkpoint` has unpinned must stay unpinned.

Each of 60 connections pins and unpins the checkpoint of its own run repeatedly, one call at a time. The pool service's
leader is paused. The calls in flight succeed through other servers, and each connection ends with an unpin.
The server continues.
Expected: no checkpoint is pinned.
Promises: FM6 (delayed and duplicated messages do not affect order), FM1.
Fault: SIGSTOP and SIGCONT of one server. The control pauses it only after the last unpin.
"""

import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from support import IS_CONTROL, assert_equal, run_case, write_checkpoint

CONNECTION_COUNT = 60
ROUND_COUNT = 6


def list_pinned_runs(runs):
    return [run.name for run in runs if run.list_checkpoints()[0].is_pinned]


def run_round(pool, round_index):
    # Each distinct timeout has a connection of its own, which chooses one server for its pool service requests.
    runs = [pool.open_run(f"run-{index}", timeout=30 + index + round_index / 10) for index in range(CONNECTION_COUNT)]
    stop_event, leader = threading.Event(), pool.get_status()["service_leader"]

    def toggle_pin(run):
        while not stop_event.is_set():
            run.pin_checkpoint(1)
            run.unpin_checkpoint(1)

    with ThreadPoolExecutor(CONNECTION_COUNT) as executor:
        results = executor.map(toggle_pin, runs)
        time.sleep(1)
        if not IS_CONTROL:
            pool.signal_server(leader, signal.SIGSTOP)
        stop_event.set()
        list(results)
    assert_equal(list_pinned_runs(runs), [], "unexpected pins before the server continues")
    if IS_CONTROL:
        pool.signal_server(leader, signal.SIGSTOP)
        time.sleep(3)
    pool.signal_server(leader, signal.SIGCONT)
    time.sleep(6)
    assert_equal(list_pinned_runs(runs), [], f"runs that are pinned again in round {round_index}")


def check_behaviour(pool):
    for index in range(CONNECTION_COUNT):
        write_checkpoint(pool.open_run(f"run-{index}"), 1)
    for round_index in range(ROUND_COUNT):
        run_round(pool, round_index)
    return f"no pin returned in {ROUND_COUNT} rounds"


if __name__ == "__main__":
    run_case(check_behaviour)
