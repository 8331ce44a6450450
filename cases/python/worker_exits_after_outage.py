"""A commit must fail if a Python worker's first put has raised in an outage, and the worker exits right after that outage.

The worker logs the exception, and exits normally without another call. The writer count of 1 does not detect it.
Promises: PY6, CK8, CK1. Kind: a temporary outage. The control has no outage.
"""

import contextlib
import pickle
import sys
from pathlib import Path

from failed_call_support import CLIENT_TIMEOUT_SECONDS, run_next_call, start_client
from harness.process_faults import pause_servers
from support import IS_CONTROL, assert_equal, assert_true, capture_refusal, run_case

WORKER_SOURCE = """
import pickle
import epochstore

field = pickle.load(open("handle", "rb"))
print(0, flush=True)
input()
try:
    field[0] = 1
    print(0, flush=True)
except epochstore.Error as error:
    print(type(error).__name__, flush=True)
input()
"""


def check_behaviour(pool):
    # The worker's copy has this timeout too.
    run = pool.open_run(timeout=CLIENT_TIMEOUT_SECONDS)
    checkpoint = run.begin_checkpoint(1, writer_count=1)
    Path("handle").write_bytes(pickle.dumps(checkpoint.define("field", 1, "i8", fill_value=-1)))
    worker = start_client(sys.executable, "-c", WORKER_SOURCE)
    with contextlib.nullcontext() if IS_CONTROL else pause_servers(pool):
        assert_equal(run_next_call(worker), "0" if IS_CONTROL else "UnavailableError", "the result of the put")
    pool.run_command("wait", "--all-up", "--timeout", 60)
    worker.communicate("\n")
    if refusal := capture_refusal(checkpoint.commit):
        assert_true(not IS_CONTROL and "UnavailableError" in str(refusal), f"the commit failed with {refusal}")
        return "the commit names the worker's failure"
    assert_true(run.open_checkpoint()["field"][0] == 1, "the checkpoint has committed without the put")
    return "the checkpoint has the put"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5)
