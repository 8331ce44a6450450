"""After a job names a base on another branch, its earlier ancestors must not count as ancestors.

One job commits 10 and 20, then 30 with base_step=10. A second job commits 50 with base_step=20, then 40 with
base_step=30, and goes back to 30. Its ancestors are 40, 30 and 10, so the default base 20 is not one of them.
Promises: CK16, and checkpoints.md: "fails if the job goes back to a step ... whose default base is not its ancestor".
Kind: plain use. The control omits step 50.
"""

import epochstore
from support import IS_CONTROL, assert_equal, capture_refusal, run_case


def write_element(job, step, **options):
    with job.begin_checkpoint(step, **options) as checkpoint:
        checkpoint.define("total", 5, "i8", incremental=True, fill_value=0)[step // 10 - 1] = step


def check_behaviour(pool):
    first_job, second_job = pool.open_run(), pool.open_run()
    write_element(first_job, 10)
    write_element(first_job, 20)
    write_element(first_job, 30, base_step=10)
    if not IS_CONTROL:
        write_element(second_job, 50, base_step=20)
    write_element(second_job, 40, base_step=30)
    if error := capture_refusal(lambda: write_element(second_job, 30), epochstore.InvalidArgumentError):
        return f"refused: {error}"
    with pool.open_run().open_checkpoint() as latest:
        assert_equal(latest["total"][:].tolist(), [10, 0, 30, 0, 0], "repeated step 30")
    return "the step continues from step 10"


if __name__ == "__main__":
    run_case(check_behaviour)
