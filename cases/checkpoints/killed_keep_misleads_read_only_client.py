"""A checkpoint that is listed beside a raised count must not be deleted under the earlier count.

A job with a retention of 1 commits step 2, and the network delays its deletion of step 1. `checkpoint keep 10` is killed
after it has stored the count, and before it has reached the pool service. The count is read with a read-only
credential. The control repeats the command.
Promises: CK18, FM6. Kind: one delayed message, and a killed client.
"""

import sys

import epochstore
from harness.namespaces import enter_network_namespace
from request_delay_support import POOL_UPDATE, RequestDelay, is_pool_update
from support import IS_CONTROL, assert_equal, list_complete_steps, run_case, write_checkpoint

# The variant of `PoolRequest` in crates/protocol.
RAISE_RETENTION_FENCE = 47
JOB_SOURCE = """
import epochstore
from support import write_checkpoint
write_checkpoint(epochstore.connect().container("run"), 2)
"""


def check_behaviour(pool):
    run, job_delay, command_delay = pool.open_run(), RequestDelay(pool), RequestDelay(pool)
    write_checkpoint(run, 1)
    run.set_retention(1)
    reader = epochstore.connect(pool.create_credential("run", "--read-only")).container("run")
    job_delay.delay_requests(lambda message: message[0] == POOL_UPDATE and list_complete_steps(run) == [1, 2])
    job = job_delay.start_process(sys.executable, "-c", JOB_SOURCE)
    job_delay.wait_for_request()
    command_delay.delay_requests(lambda message: is_pool_update(message, RAISE_RETENTION_FENCE))
    command = command_delay.start_process("epochstore", "checkpoint", "keep", "run", 10)
    command_delay.wait_for_request()
    command.kill()
    command.wait()
    if IS_CONTROL:
        pool.run_command("checkpoint", "keep", "run", 10)
    assert_equal(
        (reader.get_retention(), list_complete_steps(run)), (10, [1, 2]), "the count and the steps after the kill"
    )
    job_delay.release_requests()
    error = job.communicate()[1]
    assert_equal(job.returncode, 0, f"exit status of the job ({error})")
    assert_equal(list_complete_steps(run), [1, 2], "steps with a retention of 10")
    return "both steps are kept"


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour)
