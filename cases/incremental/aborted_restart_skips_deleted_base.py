"""A job that goes back before its first commit must not skip a deleted base.

With a retention of 2, the steps 3 and 4 remain. A job begins step 5 with base_step=4, aborts it, and repeats step 3.
Expected: the define or the commit fails, because step 2 has been deleted.
Promise: CK16. Fault: none. With CASE_CONTROL=1 the job commits step 5.
"""

from support import IS_CONTROL, assert_equal, capture_refusal, run_case


def write_element(run, step):
    with run.begin_checkpoint(step) as checkpoint:
        checkpoint.define("total", (5,), "i8", incremental=True)[step - 1] = step


def check_behaviour(pool):
    run = pool.open_run()
    run.set_retention(2)
    for step in range(1, 5):
        write_element(run, step)
    run = pool.open_run()
    checkpoint = run.begin_checkpoint(5, base_step=4)
    if IS_CONTROL:
        checkpoint.commit()
    else:
        checkpoint.abort()
    if error := capture_refusal(lambda: write_element(run, 3)):
        return f"refused: {error}"
    assert_equal(run.open_checkpoint(3)["total"][:].tolist(), [1, 2, 3, 0, 0], "`total` in the repeated step 3")
    return "the variable continued"


if __name__ == "__main__":
    run_case(check_behaviour)
