"""A job whose first commit had an ambiguous base must not go back to a step whose base has been deleted.

With a retention of 2, a job reads the steps 3 and 4, commits step 5 without `total`, and repeats step 4. Retention has deleted step 3.
Expected: the define or the commit fails, or `total` continues from step 3.
Promise: CK16. Fault: none. With CASE_CONTROL=1 the job reads only step 4.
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
    for step in [4] if IS_CONTROL else [3, 4]:
        run.open_checkpoint(step).close()
    run.begin_checkpoint(5).commit()
    if error := capture_refusal(lambda: write_element(run, 4)):
        return f"refused: {error}"
    assert_equal(run.open_checkpoint(4)["total"][:].tolist(), [1, 2, 3, 4, 0], "`total` in the repeated step 4")
    return "the variable continued"


if __name__ == "__main__":
    run_case(check_behaviour)
