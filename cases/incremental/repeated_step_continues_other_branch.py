"""A job that repeats one of its steps must continue its incremental variables from its own ancestor, or be refused.

Job 1 commits steps 10 and 20. Job 2 restarts from step 10 as the named base, commits 25 and 40, and goes back to 25.
Step 20 is no ancestor of any checkpoint of job 2, and job 2 has never opened it.
Promises: CK16 (an ambiguous base is refused), and guarantees.md: "continues from the job's own base, or is refused".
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
    write_element(second_job, 25, 2, base_step=10)
    write_element(second_job, 40, 3)
    if error := capture_refusal(lambda: write_element(second_job, 25, 2), epochstore.InvalidArgumentError):
        return f"refused: {error}"
    with pool.open_run().open_checkpoint() as latest:
        assert_equal(latest["total"][:].tolist(), [10, 0, 25, 0], "repeated step 25")
    return "the repeated step continues from step 10"


if __name__ == "__main__":
    run_case(check_behaviour)
