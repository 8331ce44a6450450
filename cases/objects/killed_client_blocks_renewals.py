"""The renewal of a snapshot must not wait for a killed client whose deletion of it was superseded twice (P6).

The deleting client's requests are each delayed by 0.7 s. It is killed once its reservation has delayed a renewal by 0.5 s.
Expected: no renewal is pending for 4 s. In the control the client is not killed.
"""

import contextlib
import sys
import threading
import time

import epochstore
from harness.namespaces import enter_network_namespace
from request_delay_support import RequestDelay
from support import IS_CONTROL, assert_true, run_case

CLIENT_SOURCE = "import epochstore; epochstore.connect().container('run').delete_snapshot('shared')"
REQUEST_DELAY_SECONDS = 0.7
WAIT_SECONDS_MAX = 4


def check_behaviour(pool):
    run, delay, seconds_max = pool.open_run(), RequestDelay(pool), 0
    run.create_snapshot("shared", lifetime=600)
    delay.delay_requests(lambda _: time.sleep(REQUEST_DELAY_SECONDS))
    process = delay.start_process(sys.executable, "-c", CLIENT_SOURCE)
    while process.poll() is None:
        timer, start_time = threading.Timer(0.5, process.poll if IS_CONTROL else process.kill), time.monotonic()
        timer.start()
        with contextlib.suppress(epochstore.NotFoundError):
            run.renew_snapshot("shared", 600)
        timer.cancel()
        seconds_max = max(seconds_max, time.monotonic() - start_time)
        time.sleep(0.01)
    assert_true(seconds_max < WAIT_SECONDS_MAX, f"a renewal has waited {seconds_max:.1f} s for the killed client")
    return f"the longest renewal took {seconds_max:.1f} s, and the deleting client's exit code is {process.returncode}"


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour)
