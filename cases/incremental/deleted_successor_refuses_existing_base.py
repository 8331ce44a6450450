"""A job must be able to go back to the checkpoint from which it restarted, whose overlapping successor has been deleted.

The steps 2 and 3 commit in reverse order, and step 3 is deleted. A second job writes the steps 3 and 4, and repeats step 3.
Promise: CK16. Fault: none. With CASE_CONTROL=1 the steps commit in order.
"""

from support import IS_CONTROL, assert_success, run_case


def check_behaviour(pool):
    run = pool.open_run()
    run.begin_checkpoint(1).commit()
    checkpoints = [run.begin_checkpoint(step) for step in (2, 3)]
    for checkpoint in checkpoints if IS_CONTROL else reversed(checkpoints):
        checkpoint.commit()
    run.delete_checkpoint(3)
    run = pool.open_run()
    for index, step in enumerate((3, 4, 3)):
        with assert_success(f"step {step} at index {index}"), run.begin_checkpoint(step) as checkpoint:
            checkpoint.define("total", (4,), "i8", incremental=True)[:] = step
    return "step 3 was repeated"


if __name__ == "__main__":
    run_case(check_behaviour)
