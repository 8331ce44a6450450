"""A commit must fail if a Python worker's first put has raised in an outage, and the worker exits before that outage ends.

The worker logs the exception, and the writer count is 1. The pool has the records of an attempt with an idle worker.
Promises: PY6, CK8, CK1. Kind: a temporary outage. The control has the exact writer count.
"""

import pickle
import sys
from pathlib import Path

from worker_exits_after_outage import WORKER_SOURCE

from failed_call_support import CLIENT_TIMEOUT_SECONDS, run_next_call, start_client
from harness.process_faults import pause_servers
from support import IS_CONTROL, assert_equal, assert_true, capture_refusal, run_case


def check_behaviour(pool):
    run = pool.open_run(timeout=CLIENT_TIMEOUT_SECONDS)
    checkpoint = run.begin_checkpoint(1, writer_count=2 if IS_CONTROL else 1)
    Path("handle").write_bytes(pickle.dumps(checkpoint.define("field", 1, "i8", fill_value=-1)))
    worker = start_client(sys.executable, "-c", WORKER_SOURCE)
    with pause_servers(pool):
        assert_equal(run_next_call(worker), "UnavailableError", "the result of the put")
        worker.communicate("\n")
    assert_equal(worker.returncode, 0, "the worker's exit status")
    pool.run_command("wait", "--all-up", "--timeout", 60)
    assert_true(capture_refusal(checkpoint.commit), "the checkpoint has committed without the put")
    return "the commit is refused"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5)
