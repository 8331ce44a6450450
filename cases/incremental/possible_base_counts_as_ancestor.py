"""A job that goes back must not continue from a checkpoint that is only one of several possible bases of its ancestor.

Job 1 commits steps 10 and 20. Job 2 opens step 10, commits 30 and 40 without the variable, and repeats 30 with it.
The first step 30 would have refused the variable. Step 20 is no ancestor of job 2, which has never opened it.
Promises: CK16, and checkpoints.md: "fails if the job goes back to a step ... whose default base is not its ancestor".
Kind: plain use. The control omits step 20.
"""

import epochstore
from support import IS_CONTROL, assert_equal, capture_refusal, run_case


def write_element(job, step, index, **options):
    with job.begin_checkpoint(step, **options) as checkpoint:
        checkpoint.define("total", 4, "i8", incremental=True, fill_value=0)[index] = step


def check_behaviour(pool):
    first_job, second_job = pool.open_run(), pool.open_run()
    write_element(first_job, 10, 0)
    if not IS_CONTROL:
        write_element(first_job, 20, 1)
    second_job.open_checkpoint(step=10).close()
    for step in (30, 40):
        second_job.begin_checkpoint(step).commit()
    if error := capture_refusal(lambda: write_element(second_job, 30, 2), epochstore.InvalidArgumentError):
        return f"refused: {error}"
    with pool.open_run().open_checkpoint() as latest:
        assert_equal(latest["total"][:].tolist(), [10, 0, 30, 0], "repeated step 30")
    return "the step continues from step 10"


if __name__ == "__main__":
    run_case(check_behaviour)
