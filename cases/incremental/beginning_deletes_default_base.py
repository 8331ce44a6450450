"""Retention must not delete the default base of the attempt that is beginning.

With keep_count=2, step 10 outlives steps 20 and 30 because a reader has it open. A new job restarts from step 10 and
begins step 11, whose default base is step 10. If that job dies before its commit, it must be able to restart again.
Promise: CK18 ("A beginning keeps its own base"). Kind: plain use, no fault. The control names the same base explicitly.
"""

from support import (
    IS_CONTROL,
    assert_equal,
    assert_true,
    list_complete_steps,
    run_case,
    verify_checkpoint,
    write_checkpoint,
)


def check_behaviour(pool):
    first_job = pool.open_run()
    first_job.set_retention(2)
    write_checkpoint(first_job, 10)
    with first_job.open_checkpoint(10):
        write_checkpoint(first_job, 20)
        write_checkpoint(first_job, 30)

    second_job = pool.open_run()
    verify_checkpoint(second_job, 10)
    assert_equal(list_complete_steps(second_job), [10, 20, 30], "steps before the beginning")
    attempt = second_job.begin_checkpoint(11, base_step=10 if IS_CONTROL else None)
    steps = list_complete_steps(second_job)
    assert_true(10 in steps, f"beginning step {attempt.step} deleted its base, step 10; the complete steps are {steps}")
    return f"the complete steps are {steps}"


if __name__ == "__main__":
    run_case(check_behaviour)
