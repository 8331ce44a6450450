"""A checkpoint must not commit without its base's values if the inherited array is deleted during the attempt.

`array list` shows `incremental/NAME` like any array, and `array delete` accepts it. That is harmless between attempts.
Expected: the variable keeps the values of step 1, or the deletion, the definition or the commit is refused.
Promises: CK16, CK1, FM11 (lost data is an error, never zeros).
Fault: an operator deletes the array after the beginning of step 2. With CASE_CONTROL=1 it is deleted before.
"""

import epochstore
from support import IS_CONTROL, assert_equal, capture_refusal, run_case


def check_behaviour(pool):
    run = pool.open_run()
    with run.begin_checkpoint(1) as checkpoint:
        checkpoint.define("total", 4, "i4", incremental=True)[:] = 1

    def write_second_step():
        if IS_CONTROL:
            pool.run_command("array", "delete", "run/incremental/total", check=False)
        with run.begin_checkpoint(2) as checkpoint:
            if not IS_CONTROL:
                pool.run_command("array", "delete", "run/incremental/total", check=False)
            checkpoint.define("total", 4, "i4", incremental=True)[0] = 2

    if error := capture_refusal(write_second_step, epochstore.NotFoundError):
        return f"step 2 was refused: {error}"
    assert_equal(run.open_checkpoint(2)["total"][:].tolist(), [2, 1, 1, 1], "the values of step 2")
    return "step 2 kept the values of step 1"


if __name__ == "__main__":
    run_case(check_behaviour)
