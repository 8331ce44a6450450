"""A job whose first attempt repeats a step in the middle of a run must not skip a deleted base.

With a retention of 2, the steps 3 and 4 remain. A new job repeats step 3.
Promise: CK16. Fault: none. With CASE_CONTROL=1 the run keeps all steps.
"""

from support import IS_CONTROL, assert_equal, capture_refusal, run_case


def write_element(run, step):
    with run.begin_checkpoint(step) as checkpoint:
        checkpoint.define("total", (5,), "i8", incremental=True)[step - 1] = step


def check_behaviour(pool):
    run = pool.open_run()
    run.set_retention(None if IS_CONTROL else 2)
    for step in range(1, 5):
        write_element(run, step)
    run = pool.open_run()
    if error := capture_refusal(lambda: write_element(run, 3)):
        return f"refused: {error}"
    assert_equal(run.open_checkpoint(3)["total"][:].tolist(), [1, 2, 3, 0, 0], "`total` in the repeated step 3")
    return "the variable continued"


if __name__ == "__main__":
    run_case(check_behaviour)
