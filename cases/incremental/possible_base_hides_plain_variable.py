"""A repeated step must refuse a partial incremental variable that the job's restart checkpoint stored as not incremental.

Step 10 has the variable, not incremental. Step 20 is on another branch, without it. A job opens 10, commits 30 and 40
without the variable, and repeats 30 with one element of it, now incremental. The first step 30 would have refused that.
Promise: CK17. Kind: plain use. The control omits step 20.
"""

from support import IS_CONTROL, assert_equal, capture_refusal, run_case


def check_behaviour(pool):
    first_job, second_job = pool.open_run(), pool.open_run()
    first_job.begin_checkpoint(0).commit()
    with first_job.begin_checkpoint(10) as checkpoint:
        checkpoint.define("total", 2, "i8", fill_value=0)[:] = 10
    if not IS_CONTROL:
        first_job.begin_checkpoint(20, base_step=0).commit()
    second_job.open_checkpoint(step=10).close()
    for step in (30, 40):
        second_job.begin_checkpoint(step).commit()

    def repeat_step():
        with second_job.begin_checkpoint(30) as checkpoint:
            checkpoint.define("total", 2, "i8", incremental=True, fill_value=0)[1] = 30

    if error := capture_refusal(repeat_step):
        return f"refused: {error}"
    with pool.open_run().open_checkpoint() as latest:
        assert_equal(latest["total"][:].tolist(), [10, 30], "repeated step 30")
    return "the step continues from step 10"


if __name__ == "__main__":
    run_case(check_behaviour)
