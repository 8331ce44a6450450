"""If the checkpoint that a job last opened has been deleted, an incremental variable must not restart as zeros.

A job restarts from step 10, deletes it, and numbers its own steps from 1. It writes one element of `total`.
Expected: the define or the commit fails, or the other elements have the values of step 10.
Promise: CK16 (with an ambiguous or deleted base, defining it fails).
Fault: none. With CASE_CONTROL=1 step 10 is not deleted.
"""

from support import IS_CONTROL, assert_equal, capture_refusal, run_case


def write_total(run, step, key):
    with run.begin_checkpoint(step) as checkpoint:
        checkpoint.define("total", (4,), "i8", incremental=True)[key] = step


def check_behaviour(pool):
    write_total(pool.open_run(), 10, ...)
    run = pool.open_run()
    run.open_checkpoint(10).close()
    if not IS_CONTROL:
        run.delete_checkpoint(10)
    if error := capture_refusal(lambda: write_total(run, 1, 0)):
        return f"refused: {error}"
    assert_equal(run.open_checkpoint(1)["total"][:].tolist(), [1, 10, 10, 10], "`total` in the committed step 1")
    return "the variable continued"


if __name__ == "__main__":
    run_case(check_behaviour)
