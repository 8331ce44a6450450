"""An incremental variable whose last ancestor was deleted must not silently restart as zeros.

Step 10 has the incremental variable `total`. A second job restarts from it, deletes it, and commits step 20, which omits
`total`. A third job restarts from step 20, and writes one element of `total` in step 30.
Expected: the define or the commit of step 30 fails, or the other elements have the values of step 10.
Promise: CK17 (if the ancestor is deleted or uncertain, the commit fails unless every element is written).
Fault: none. With CASE_CONTROL=1 the second job deletes step 10 after its commit instead of before its beginning.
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
    with run.begin_checkpoint(20) as checkpoint:
        checkpoint.define("field", (4,), "i8")[...] = 20
    if IS_CONTROL:
        run.delete_checkpoint(10)
    run = pool.open_run()
    run.open_checkpoint(20).close()
    if error := capture_refusal(lambda: write_total(run, 30, 0)):
        return f"refused: {error}"
    assert_equal(run.open_checkpoint(30)["total"][:].tolist(), [30, 10, 10, 10], "`total` in the committed step 30")
    return "the variable continued"


if __name__ == "__main__":
    run_case(check_behaviour)
