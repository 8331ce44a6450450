"""A job that goes back must not be refused because of a deleted possible base that had no incremental variable.

Job 1 commits 10 and 20 without incremental variables. Job 2 opens both, as a two-level time scheme does, and commits 30
and 40 with a new incremental variable. Retention deletes 10. Job 2 goes back to 30, whose default base 20 exists.
The history of 20 includes 10 and has no incremental variable, so both possible bases give the same values.
Promise: CK16. Kind: plain use. The control keeps all checkpoints.
"""

from support import IS_CONTROL, assert_equal, assert_success, run_case, verify_checkpoint, write_checkpoint


def write_element(job, step, index):
    with job.begin_checkpoint(step) as checkpoint:
        checkpoint.define("total", 3, "i8", incremental=True, fill_value=0)[index] = step


def check_behaviour(pool):
    first_job, second_job = pool.open_run(), pool.open_run()
    first_job.set_retention(None if IS_CONTROL else 3)
    for step in (10, 20):
        write_checkpoint(first_job, step)
    for step in (10, 20):
        verify_checkpoint(second_job, step)
    write_element(second_job, 30, 0)
    write_element(second_job, 40, 1)
    with assert_success("repeated step 30"):
        write_element(second_job, 30, 2)
    with pool.open_run().open_checkpoint() as latest:
        assert_equal(latest["total"][:].tolist(), [0, 0, 30], "repeated step 30")
    return "the repeated step commits"


if __name__ == "__main__":
    run_case(check_behaviour)
