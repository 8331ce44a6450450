"""A client whose round trip is 1.5 s must be able to delete a snapshot that another client keeps renewing.

Its ticket and its update together take longer than the reservation of the snapshot. The control has no renewals.
Kind: a late client's call fails.
"""

import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import epochstore
from harness.namespaces import enter_network_namespace
from request_delay_support import RequestDelay
from support import IS_CONTROL, assert_equal, run_case

CLIENT_SOURCE = """
import epochstore
run = epochstore.connect(timeout=10).container("run")
input("ready\\n")
run.delete_snapshot("shared")
"""
REQUEST_DELAY_SECONDS = 1.5


def renew_snapshot(run, stop_event):
    while not IS_CONTROL and not stop_event.wait(0.1):
        try:
            run.renew_snapshot("shared", 600)
        except epochstore.NotFoundError:
            return


def check_behaviour(pool):
    run, stop_event = pool.open_run(), threading.Event()
    run.create_snapshot("shared", lifetime=600)
    delay = RequestDelay(pool)
    process = delay.start_process(sys.executable, "-c", CLIENT_SOURCE)
    assert_equal(process.stdout.readline(), "ready\n", "the client's first line")
    delay.delay_requests(lambda _: time.sleep(REQUEST_DELAY_SECONDS))
    with ThreadPoolExecutor(1) as executor:
        renewal = executor.submit(renew_snapshot, run, stop_event)
        errors = process.communicate("\n")[1]
        stop_event.set()
        renewal.result()
    assert_equal(errors.splitlines()[-1:], [], "the errors of the deletion")
    return "the snapshot was deleted"


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour)
