"""A shared commit whose rank on another host was killed after its flush must end with an error.

A process id namespace stands for that host. The client timeout is 5 s, and the owner waits for 20 s. Control: the rank is in the
owner's namespace.
Promises: B6, FM8; CK28 states the wait. Kind: a client crash.
"""

import pickle
import sys

import epochstore
from support import IS_CONTROL, assert_true, capture_refusal, run_case, run_process

WAIT_SECONDS = 20
RANK_SOURCE = """
import os, pickle, sys
with pickle.loads(bytes.fromhex(sys.argv[1])) as attempt:
    attempt["field"][1] = 2
    attempt.flush()
    os._exit(0)
"""


def check_behaviour(pool):
    attempt = pool.open_run(timeout=5).begin_checkpoint(1, writer_count=2)
    attempt.define("field", 2, "i4")[0] = 1
    prefix = [] if IS_CONTROL else ["unshare", "--pid", "--fork", "--mount-proc"]
    run_process(*prefix, sys.executable, "-c", RANK_SOURCE, pickle.dumps(attempt).hex(), check=True)
    error = capture_refusal(lambda: attempt.start_shared_commit().wait(WAIT_SECONDS), epochstore.Error)
    attempt.abort()
    assert_true(isinstance(error, epochstore.ConditionFailedError), f"the wait after the rank's death gave {error!r}")
    return "the wait has ended"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5)
