"""An earlier job's delayed deletion must not remove the base of a later job's open attempt.

A job with a retention of 1 commits step 2, and the network delays its deletion of step 1. Another job begins an attempt
from step 1, aborts it after the deletion has arrived, and repeats it. Control: the second job begins from step 2.
Promises: CK18, FM6. Kind: one delayed message, or a job that is suspended.
"""

import sys

from delayed_retention_ignores_raised_count import JOB_SOURCE

from harness.namespaces import enter_network_namespace
from request_delay_support import CHANGE_CHECKPOINT, RequestDelay, is_pool_update
from support import IS_CONTROL, assert_equal, assert_success, list_complete_steps, run_case, write_checkpoint


def check_behaviour(pool):
    run, delay, base_step = pool.open_run(), RequestDelay(pool), 2 if IS_CONTROL else 1
    run.set_retention(1)
    write_checkpoint(run, 1)
    delay.delay_requests(lambda message: is_pool_update(message, CHANGE_CHECKPOINT))
    earlier_job = delay.start_process(sys.executable, "-c", JOB_SOURCE)
    delay.wait_for_request()
    job = pool.open_run()
    attempt = job.begin_checkpoint(3, base_step=base_step)
    delay.release_requests()
    earlier_job.communicate()
    attempt.abort()
    with assert_success("the repetition of the attempt"):
        job.begin_checkpoint(3, base_step=base_step).commit()
    assert_equal(list_complete_steps(run), [3], "steps after the commit")
    return "the base was kept until the commit"


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour)
