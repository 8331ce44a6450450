"""A job that goes back to a named base must not be refused because another checkpoint that it opened is deleted.

Job 1 commits 10 and 20 without incremental variables. Job 2 opens both, as a two-level time scheme does, and commits 30
and 40 with a new incremental variable. Retention deletes 10. Job 2 goes back to 30, whose base 20 exists.
Both attempts of step 30 are refused until they name it.
Promise: CK16. Kind: plain use. The control keeps all checkpoints.
"""

from support import (
    IS_CONTROL,
    assert_equal,
    assert_success,
    assert_true,
    capture_refusal,
    run_case,
    verify_checkpoint,
    write_checkpoint,
)


def write_element(job, step, index, base_step=None):
    with job.begin_checkpoint(step, base_step=base_step) as checkpoint:
        checkpoint.define("total", 3, "i8", incremental=True, fill_value=0)[index] = step


def check_behaviour(pool):
    first_job, second_job = pool.open_run(), pool.open_run()
    first_job.set_retention(None if IS_CONTROL else 3)
    for step in (10, 20):
        write_checkpoint(first_job, step)
    for step in (10, 20):
        verify_checkpoint(second_job, step)
    assert_true(capture_refusal(lambda: write_element(second_job, 30, 0)), "step 30 committed after two opens")
    write_element(second_job, 30, 0, base_step=20)
    write_element(second_job, 40, 1)
    assert_true(capture_refusal(lambda: write_element(second_job, 30, 2)), "step 30 committed after step 40")
    with assert_success("repeated step 30"):
        write_element(second_job, 30, 2, base_step=20)
    with pool.open_run().open_checkpoint() as latest:
        assert_equal(latest["total"][:].tolist(), [0, 0, 30], "repeated step 30")
    return "the repeated step commits"


if __name__ == "__main__":
    run_case(check_behaviour)
