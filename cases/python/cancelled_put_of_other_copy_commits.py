"""A commit must fail if a signal handler's exception has ended a worker's put, and that worker reaches the pool again.

Each of the worker's two tasks has its own pickled variable. An alarm ends the first task's put while the servers are stopped, and
the worker logs that. It then runs the second task, and closes. In the control, the client's timeout ends the put instead.
Promises: PY6, CK8, CK1. Kind: a temporary outage.
"""

import pickle
import sys
from pathlib import Path

from failed_call_support import CLIENT_TIMEOUT_SECONDS, run_next_call, start_client
from support import IS_CONTROL, assert_equal, assert_true, capture_refusal, run_case

WORKER_SOURCE = """
import pickle, signal, sys, time
from pathlib import Path

def raise_timeout(*_):
    raise TimeoutError

def run_call(function):
    input()
    try:
        function()
        print("ok", flush=True)
    except Exception as error:
        print(type(error).__name__, flush=True)

def put_with_alarm():
    signal.setitimer(signal.ITIMER_REAL, float(sys.argv[1]))
    first[0] = 1

def put_and_close():
    # A failure report in the background has this long to reach the pool.
    time.sleep(5)
    second[1] = 2
    second.checkpoint.close()

first, second = (pickle.loads(Path("handle").read_bytes()) for _ in range(2))
signal.signal(signal.SIGALRM, raise_timeout)
first.checkpoint.flush()
print(0, flush=True)
run_call(put_with_alarm)
run_call(put_and_close)
"""


def check_behaviour(pool):
    run = pool.open_run(timeout=CLIENT_TIMEOUT_SECONDS)
    checkpoint = run.begin_checkpoint(1, writer_count=2)
    Path("handle").write_bytes(pickle.dumps(checkpoint.define("field", 2, "i8", fill_value=-1)))
    worker = start_client(sys.executable, "-c", WORKER_SOURCE, "0" if IS_CONTROL else "0.5")
    pool.stop_servers()
    result = run_next_call(worker)
    assert_true(result != "ok", "the put has succeeded without servers")
    pool.start_servers()
    pool.run_command("wait", "--all-up", "--timeout", 60)
    run_next_call(worker)
    assert_equal(worker.wait(), 0, "the worker's exit status")
    if capture_refusal(checkpoint.commit) is None:
        with run.open_checkpoint() as latest:
            assert_equal(latest["field"][:].tolist(), [1, 2], f"the checkpoint has committed after a put's {result}")
    return "the commit is refused"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5)
