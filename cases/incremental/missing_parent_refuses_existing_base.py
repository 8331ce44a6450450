"""A restarted job must be able to go back in a run from which nothing has been deleted.

The overlapping steps 2 and 3 commit in reverse order. A second job commits step 4, and repeats step 3 with every element.
Promise: CK16. Fault: none. With CASE_CONTROL=1 the steps commit in order.
"""

from support import IS_CONTROL, assert_success, run_case


def check_behaviour(pool):
    run = pool.open_run()
    run.begin_checkpoint(1).commit()
    checkpoints = [run.begin_checkpoint(step) for step in (2, 3)]
    for checkpoint in checkpoints if IS_CONTROL else reversed(checkpoints):
        checkpoint.commit()
    run = pool.open_run()
    for step in (4, 3):
        with assert_success(f"step {step}"), run.begin_checkpoint(step) as checkpoint:
            checkpoint.define("total", (4,), "i8", incremental=True)[:] = step
    return "step 3 was repeated"


if __name__ == "__main__":
    run_case(check_behaviour)
