"""After a commit has succeeded and the pool serves, the job's next attempt must be able to define an incremental variable.

Jobs commit step 1 in the background and begin step 2. All servers are killed and restarted, for longer than the jobs'
timeout. Only attempts whose predecessor has committed are judged, after the pool's return. The control has no outage.
Promises: FM4 (all recovers if the servers return), CK11. Kind: an outage beyond the timeout, just after a commit.
"""

import itertools
import signal
import threading
import time

import epochstore
from support import IS_CONTROL, assert_true, retry_call, run_case

# A job must commit within 0.7 s.
IS_EXCLUSIVE = True
JOB_COUNT, ROUND_COUNT = 12, 3 if IS_CONTROL else 15


def run_jobs(prefix, attempts):
    """Append the open attempt of each job whose first commit succeeds, until a call fails or times out."""
    for index in itertools.count():
        start_time = time.monotonic()
        try:
            run = epochstore.connect(timeout=1).container(f"{prefix}-{index}", create=True)
            first = run.begin_checkpoint(1)
            first.define("field", (4,), "i8")[:] = 1
            commit = first.start_commit()
            second = run.begin_checkpoint(2)
            commit.wait()
        except epochstore.Error:
            return
        attempts[prefix] = second
        if time.monotonic() - start_time > 1 or (IS_CONTROL and index == 3):
            return


def check_behaviour(pool):
    attempt_count = 0
    for round_index in range(ROUND_COUNT):
        attempts = {}
        threads = [
            threading.Thread(target=run_jobs, args=[f"run-{round_index}-{index}", attempts])
            for index in range(JOB_COUNT)
        ]
        for thread in threads:
            thread.start()
        time.sleep(0.7)
        for index in range(0 if IS_CONTROL else pool.server_count):
            pool.signal_server(index, signal.SIGKILL)
        for thread in threads:
            thread.join()
        pool.start_servers()
        for attempt in attempts.values():
            attempt_count += 1
            label = f"round {round_index}: step 1 has committed and the pool serves, but the define of step 2"
            retry_call(lambda: attempt.define("total", (4,), "i8", incremental=True), label, timeout_seconds=20)
    assert_true(attempt_count > 0, "unexpected failure of all jobs")
    return f"{attempt_count} attempts have defined their variable"


if __name__ == "__main__":
    run_case(check_behaviour)
