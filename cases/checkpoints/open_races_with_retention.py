"""An open whose checkpoint retention deletes before its lease arrives must choose again.

The network delays a reader's request for the lease of step 1, the latest. A job with a retention of 1 commits step 2
meanwhile. The step that the reader opens must be listed. Control: the request is not delayed.
Promises: CK18, FM6. Kind: one delayed message.
"""

import sys

from harness.namespaces import enter_network_namespace
from request_delay_support import LEASE_REQUESTS, RequestDelay, is_pool_update
from support import IS_CONTROL, assert_true, list_complete_steps, run_case, write_checkpoint

READER_SOURCE = """
import epochstore, sys
with epochstore.connect().container("run").open_checkpoint() as checkpoint:
    print(checkpoint.step, flush=True)
    sys.stdin.read()
"""


def check_behaviour(pool):
    run, delay = pool.open_run(), RequestDelay(pool)
    run.set_retention(1)
    write_checkpoint(run, 1)
    if not IS_CONTROL:
        delay.delay_requests(lambda message: any(is_pool_update(message, variant) for variant in LEASE_REQUESTS))
    reader = delay.start_process(sys.executable, "-c", READER_SOURCE)
    if not IS_CONTROL:
        delay.wait_for_request()
    write_checkpoint(run, 2)
    delay.release_requests()
    step, listed_steps = int(reader.stdout.readline()), list_complete_steps(run)
    reader.communicate()
    assert_true(step in listed_steps, f"step {step} is open, but the run has only steps {listed_steps}")
    return f"step {step} is open and listed"


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour)
